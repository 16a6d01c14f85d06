"""same.py MS MS: checks that two MeasurementSets have the same data, flags and model."""

import sys

import numpy as np
from casacore import tables

first, second = (tables.table(path, ack=False) for path in sys.argv[1:])
for column in ("DATA", "FLAG", "MODEL_DATA"):
    if not np.array_equal(first.getcol(column), second.getcol(column)):
        sys.exit(f"{sys.argv[2]} has another {column}.")
