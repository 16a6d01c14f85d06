"""make_set.py MS: writes a MeasurementSet of 70 MB, with the four correlations that DP3 needs."""

import sys

import numpy as np
from casacore import tables

ANTENNAS, CHANNELS, TIMES = 24, 128, 60
FIRST, SECOND = np.triu_indices(ANTENNAS, 1)
SITE_M = np.array([3828763, 442449, 5064923])


def add_row(path: str, **cells: object) -> None:
    with tables.table(path, readonly=False, ack=False) as table:
        table.addrows()
        for column, value in cells.items():
            table.putcell(column, table.nrows() - 1, value)


def make(path: str) -> None:
    random, rows = np.random.default_rng(1), len(FIRST)
    positions_m = random.normal(0, 400, (ANTENNAS, 3))
    column = tables.makearrcoldesc("DATA", 0j, shape=[CHANNELS, 4], valuetype="complex")
    with tables.default_ms(path, tables.maketabdesc(column)) as table:
        for time in range(TIMES):
            data = (1 + random.normal(0, 0.1, (rows, CHANNELS, 4))).astype(np.complex64)
            columns = {
                "DATA": data,
                "FLAG": np.zeros(data.shape, bool),
                "WEIGHT": np.ones((rows, 4)),
                "UVW": positions_m[SECOND] - positions_m[FIRST],
                "TIME": np.full(rows, 5.2e9 + 10 * time),
                "INTERVAL": np.full(rows, 10.0),
                "ANTENNA1": FIRST,
                "ANTENNA2": SECOND,
            }
            table.addrows(rows)
            for name, values in columns.items():
                table.putcol(name, values, time * rows, rows)
    for number, position in enumerate(SITE_M + positions_m):
        add_row(f"{path}/ANTENNA", NAME=f"A{number}", POSITION=position, DISH_DIAMETER=12.0)
    centre, widths = np.array([[0.0, 1.0]]), np.full(CHANNELS, 1e5)
    add_row(f"{path}/FIELD", PHASE_DIR=centre, DELAY_DIR=centre, REFERENCE_DIR=centre)
    add_row(
        f"{path}/SPECTRAL_WINDOW",
        NUM_CHAN=CHANNELS,
        CHAN_FREQ=1.4e9 + widths.cumsum(),
        CHAN_WIDTH=widths,
        EFFECTIVE_BW=widths,
        RESOLUTION=widths,
        REF_FREQUENCY=1.4e9,
        MEAS_FREQ_REF=5,
    )
    add_row(f"{path}/POLARIZATION", NUM_CORR=4, CORR_TYPE=np.arange(9, 13))
    add_row(f"{path}/DATA_DESCRIPTION")
    add_row(f"{path}/OBSERVATION", TELESCOPE_NAME="example")


make(sys.argv[1])
