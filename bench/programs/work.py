"""work.py NAME: one use of a radio astronomer's library, in the current folder.

It prints the seconds that the work took, without the imports, and then a digest of what it read.
"""

import sqlite3
import sys
import time
import zlib
from collections.abc import Callable
from typing import Any

import h5py
import numpy as np
import telescope
import zarr
from astropy.io import fits
from casacore import tables

PLANE = np.random.default_rng(0).random((256, 256), dtype="f4")
CUBE = np.tile(PLANE, (512, 1, 1))
INTEGRATIONS = 600
SPAN_S = 14400
START_S = 5.2e9


def fits_write() -> None:
    fits.writeto("a.fits", CUBE)


def fits_spectra() -> Any:
    cube = fits.getdata("a.fits")
    return [cube[:, pixel, pixel].sum() for pixel in range(0, 256, 16)]


def fits_header() -> Any:
    for number in range(5):
        fits.setval("a.fits", f"K{number}", value=number)
    return fits.getval("a.fits", "K4")


def fits_read() -> Any:
    return fits.getdata("a.fits").view("u4").sum()


def hdf5_append() -> None:
    with h5py.File("a.h5", "w") as file:
        rows = file.create_dataset("a", (0, 1024), "f4", maxshape=(None, 1024), chunks=(1, 1024))
        for start in range(0, 16384, 64):
            rows.resize(start + 64, 0)
            rows[start:] = PLANE.reshape(64, 1024) + start


def hdf5_read() -> Any:
    with h5py.File("a.h5") as file:
        return file["a"][:]


def mmap_write() -> None:
    mapped = np.lib.format.open_memmap("a.npy", "w+", "f4", CUBE.shape)
    mapped[:] = CUBE
    mapped.flush()


def mmap_read() -> Any:
    return np.load("a.npy", mmap_mode="r").view("u4").sum()


def zarr_write() -> None:
    zarr.open("a.zarr", "w", shape=CUBE.shape, chunks=(1, 128, 128), dtype="f4", compressor=None)[:] = CUBE


def zarr_read() -> Any:
    return zarr.open("a.zarr", "r")[:]


def add_row(subtable: str, **cells: Any) -> None:
    with tables.table(f"a.ms/{subtable}", readonly=False, ack=False) as table:
        table.addrows()
        for column, value in cells.items():
            table.putcell(column, table.nrows() - 1, value)


def ms_write() -> None:
    baselines, channels = len(telescope.FIRST), telescope.CHANNELS
    data = tables.makearrcoldesc(
        "DATA", 0j, shape=[channels, 4], valuetype="complex", datamanagertype="TiledColumnStMan", datamanagergroup="T"
    )
    tile = {"DEFAULTTILESHAPE": np.array([4, channels, 256], "i4")}
    managers = {"*1": {"TYPE": "TiledColumnStMan", "NAME": "T", "SPEC": tile, "COLUMNS": ["DATA"]}}
    with tables.default_ms("a.ms", tables.maketabdesc(data), managers) as table:
        for integration in range(INTEGRATIONS):
            time_s = integration * SPAN_S / INTEGRATIONS
            seen = telescope.visibilities(time_s) / telescope.BASELINE_GAINS
            columns = {
                "DATA": np.dstack([seen, 0 * seen, 0 * seen, seen]),
                "FLAG": np.zeros((baselines, channels, 4), bool),
                **dict.fromkeys(["WEIGHT", "SIGMA"], np.ones((baselines, 4))),
                "UVW": telescope.uvw_m(time_s),
                **dict.fromkeys(["TIME", "TIME_CENTROID"], np.full(baselines, START_S + time_s)),
                **dict.fromkeys(["INTERVAL", "EXPOSURE"], np.full(baselines, SPAN_S / INTEGRATIONS)),
                "ANTENNA1": telescope.FIRST,
                "ANTENNA2": telescope.SECOND,
            }
            table.addrows(baselines)
            for column, values in columns.items():
                table.putcol(column, values, integration * baselines, baselines)
    for number, position in enumerate(np.array([3828763, 442449, 5064923]) + telescope.POSITIONS_M):
        add_row("ANTENNA", NAME=f"A{number}", POSITION=position, DISH_DIAMETER=12.0)
    centre, widths = np.array([[0, telescope.DECLINATION]]), np.full(channels, 1e6)
    add_row("FIELD", PHASE_DIR=centre, DELAY_DIR=centre, REFERENCE_DIR=centre)
    band = {"CHAN_WIDTH": widths, "EFFECTIVE_BW": widths, "RESOLUTION": widths, "TOTAL_BANDWIDTH": widths.sum()}
    add_row("SPECTRAL_WINDOW", NUM_CHAN=channels, CHAN_FREQ=telescope.FREQUENCIES_HZ, REF_FREQUENCY=1.4e9, **band)
    products = np.array([[0, 0], [0, 1], [1, 0], [1, 1]])
    add_row("POLARIZATION", NUM_CORR=4, CORR_TYPE=np.arange(9, 13), CORR_PRODUCT=products)
    add_row("DATA_DESCRIPTION")
    add_row("OBSERVATION", TELESCOPE_NAME="VLA", TIME_RANGE=np.array([START_S, START_S + SPAN_S]))


def ms_open() -> Any:
    names = []
    for _ in range(20):
        with tables.table("a.ms", ack=False), tables.table("a.ms/ANTENNA", ack=False) as antennas:
            names += antennas.getcol("NAME")
    return names


def ms_column() -> Any:
    return tables.table("a.ms", ack=False).getcol("DATA")


def ms_rows() -> Any:
    table = tables.table("a.ms", ack=False)
    return [table.getcell("UVW", row) for row in range(20000)]


def flags() -> Any:
    return tables.table("a.ms", ack=False).getcol("FLAG")


def image() -> Any:
    return fits.getdata("sky-image.fits").round(1) + 0


def sqlite_bulk() -> Any:
    with sqlite3.connect("a.db") as database:
        database.execute("create table sources(id primary key, name)")
        rows = ((number * 7919 % 300_007, f"J{number:0200}") for number in range(300_000))
        database.executemany("insert into sources values(?, ?)", rows)
    return database.execute("select sum(id) from sources").fetchone()


def npz_write() -> Any:
    np.savez("a.npz", **{f"plane{number}": PLANE[:32] + number for number in range(2000)})
    return np.load("a.npz")["plane1999"]


def hdf5_groups() -> Any:
    with h5py.File("b.h5", "w") as file:
        for number in range(3000):
            file.create_dataset(f"scan{number % 50}/gain{number}", data=PLANE[:4] + number).attrs["n"] = number
        return file["scan49/gain2999"][:]


def fits_append() -> Any:
    for number in range(200):
        fits.append("planes.fits", PLANE + number, verify=False)
    return fits.getdata("planes.fits", 199)


def ms_split() -> Any:
    with tables.table("a.ms", ack=False) as table:
        table.query("ANTENNA1 < 3").copy("split.ms", deep=True).close()
    return tables.table("split.ms", ack=False).getcol("UVW")


work: Callable[[], Any] = globals()[sys.argv[1]]
began = time.perf_counter()
result = work()
seconds = time.perf_counter() - began
print(seconds, zlib.crc32(np.ascontiguousarray(0 if result is None else result)))
