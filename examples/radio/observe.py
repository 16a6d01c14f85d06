"""observe.py SCAN FITS [SECONDS]: records one scan, an integration every so many seconds."""

import sys
import time

import numpy as np
import telescope
from astropy.io import fits


def observe(scan: int, path: str, pause_s: float = 0.05) -> None:
    shape = (telescope.INTEGRATIONS, len(telescope.FIRST), telescope.CHANNELS, 2)
    header = fits.PrimaryHDU(np.empty(shape, np.float32)).header
    header["SCAN"] = scan
    with fits.StreamingHDU(path, header) as stream:
        for integration in range(telescope.INTEGRATIONS):
            time.sleep(pause_s)
            seen = telescope.visibilities(telescope.seconds(scan, integration))
            stream.write(seen.astype(np.complex64).view(np.float32))


observe(int(sys.argv[1]), sys.argv[2], *map(float, sys.argv[3:]))
