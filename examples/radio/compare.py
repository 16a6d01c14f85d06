"""compare.py FITS [FITS]: checks that an image shows the sky, and that another is the same."""

import sys

import numpy as np
import telescope
from astropy.io import fits

first, *others = (fits.getdata(path).squeeze() for path in sys.argv[1:])
if not all(np.array_equal(first, other) for other in others):
    sys.exit("The images differ.")
centre = len(first) // 2
for east, north, flux in telescope.SOURCES:
    found = first[centre + north, centre - east]
    print(f"A source of {flux} Jy shows as {found:.2f}.")
    if abs(found - flux) > 0.1:
        sys.exit("That is wrong.")
if others:
    print("The images are the same.")
