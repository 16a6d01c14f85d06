"""write.py WAY FILE: writes FILE, the same each time."""

import os
import signal
import sqlite3
import sys

import numpy as np

way, path = sys.argv[1:3]
pixels = np.random.default_rng(2).random((700, 500), np.float32)
if way.startswith("astropy"):
    from astropy.io import fits


def write_measurement_set() -> None:
    from casacore import tables

    column = tables.makearrcoldesc("DATA", 0j, shape=[125, 2], valuetype="complex")
    with tables.default_ms(path, tables.maketabdesc(column)) as table:
        table.addrows(700)
        table.putcol("DATA", pixels.view(np.complex64).reshape(700, 125, 2))
        table.flush()
        table.putcol("TIME", np.arange(700.0))
    with tables.table(path, readonly=False, ack=False) as table:
        table.putcol("ANTENNA1", np.arange(700) % 7)
        table.putkeyword("CALIBRATED", True)


def crash(how: str) -> None:
    if how == "exception":
        raise RuntimeError("half-way")
    os.kill(os.getpid(), signal.SIGINT if how == "interrupt" else signal.SIGKILL)


match way:
    case "astropy-writeto":
        fits.writeto(path, pixels)
    case "astropy-streaming":
        stream = fits.StreamingHDU(path, fits.PrimaryHDU(pixels).header)
        for row in pixels:
            stream.write(row)
        stream.close()
    case "astropy-append":
        for plane in range(3):
            fits.append(path, pixels + plane)
    case "astropy-update":
        fits.writeto(path, pixels)
        with fits.open(path, "update") as units:
            units[0].data[350] = 0
            units[0].header["OBJECT"] = "3C 286"
    case "save":
        with open(path, "wb") as file:
            np.save(file, pixels)
    case "tofile":
        with open(path, "wb") as file:
            for row in pixels:
                row.tofile(file)
    case "savez":
        with open(path, "wb") as file:
            np.savez(file, first=pixels, second=pixels.T)
    case "memmap":
        np.lib.format.open_memmap(path, "w+", pixels.dtype, pixels.shape)[:] = pixels
        np.lib.format.open_memmap(path, "r+")[350] = 0
    case "h5py":
        import h5py

        with h5py.File(path, "w") as file:
            file.create_dataset("plain", data=pixels, track_times=False)
            rows = file.create_dataset("rows", (700, 500), "f", chunks=True, track_times=False)
            rows[100:200] = pixels[100:200]
    case "casacore":
        write_measurement_set()
    case "sqlite":
        database = sqlite3.connect(path)
        database.execute("create table rows (pixels)")
        for part in np.split(pixels, 7):
            with database:
                database.executemany("insert into rows values (?)", [[bytes(r)] for r in part])
        database.close()
    case "exception" | "interrupt":
        with open(path, "wb") as file:
            file.write(pixels[:350])
            crash(way)
    case "exception-unclosed":
        file = open(path, "wb")  # noqa: SIM115
        file.write(pixels[:350])
        crash("exception")
    case "mapped-kill" | "mapped-exception":
        mapped = np.memmap(path, pixels.dtype, "w+", shape=pixels.shape)
        mapped[:350] = pixels[:350]
        crash(way.removeprefix("mapped-"))
    case _:
        sys.exit("no such way")
