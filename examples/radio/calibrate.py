"""calibrate.py FITS MS: takes the antennas' errors out of a scan, and writes a MeasurementSet."""

import sys

import numpy as np
import telescope
from astropy.io import fits
from casacore import tables

EPOCH_S = 5.2e9
SITE_M = np.array([3828763, 442449, 5064923])
BASELINES = len(telescope.FIRST)
RECORD_BYTES = BASELINES * telescope.CHANNELS * 8


def add_row(path: str, **cells: object) -> None:
    with tables.table(path, readonly=False, ack=False) as table:
        table.addrows()
        for column, value in cells.items():
            table.putcell(column, table.nrows() - 1, value)


def describe_telescope(path: str) -> None:
    for number, position in enumerate(SITE_M + telescope.POSITIONS_M):
        add_row(f"{path}/ANTENNA", NAME=f"A{number}", POSITION=position, DISH_DIAMETER=12.0)
    centre = np.array([[0, telescope.DECLINATION]])
    add_row(f"{path}/FIELD", PHASE_DIR=centre, DELAY_DIR=centre, REFERENCE_DIR=centre)
    widths = np.full(telescope.CHANNELS, 1e6)
    add_row(
        f"{path}/SPECTRAL_WINDOW",
        NUM_CHAN=telescope.CHANNELS,
        CHAN_FREQ=telescope.FREQUENCIES_HZ,
        CHAN_WIDTH=widths,
        REF_FREQUENCY=telescope.FREQUENCIES_HZ[0],
    )
    add_row(f"{path}/POLARIZATION", NUM_CORR=2, CORR_TYPE=np.array([9, 12]))  # XX and YY
    add_row(f"{path}/DATA_DESCRIPTION")
    add_row(f"{path}/OBSERVATION", TELESCOPE_NAME="example")


def calibrate(source: str, path: str) -> None:
    column = tables.makearrcoldesc("DATA", 0j, shape=[telescope.CHANNELS, 2], valuetype="complex")
    with open(source, "rb") as raw, tables.default_ms(path, tables.maketabdesc(column)) as table:
        header = fits.Header.fromfile(raw)
        for integration in range(header["NAXIS4"]):
            record = raw.read(RECORD_BYTES)
            if len(record) < RECORD_BYTES:
                # A scan that was cut short ends early only if the operator has accepted it.
                break
            seen = np.frombuffer(record, ">c8")
            true = seen.reshape(BASELINES, -1) / telescope.BASELINE_GAINS
            data = np.dstack([true, true])
            time_s = telescope.seconds(header["SCAN"], integration)
            columns = {
                "DATA": data,
                "FLAG": np.zeros(data.shape, bool),
                "WEIGHT": np.ones((BASELINES, 2)),
                "UVW": telescope.uvw_m(time_s),
                "TIME": np.full(BASELINES, EPOCH_S + time_s),
                "INTERVAL": np.full(BASELINES, telescope.seconds(0, 1)),
                "ANTENNA1": telescope.FIRST,
                "ANTENNA2": telescope.SECOND,
            }
            table.addrows(BASELINES)
            for name, values in columns.items():
                table.putcol(name, values, integration * BASELINES, BASELINES)
        # The padding. Only the end of a file proves that its writer has succeeded.
        raw.read()
    describe_telescope(path)


calibrate(sys.argv[1], sys.argv[2])
