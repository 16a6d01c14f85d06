"""Makes the files that the readers are given. None is a whole number of pages long."""

import gzip
import lzma
import tarfile
import zipfile
from pathlib import Path

import h5py
import numpy as np
from astropy.io import fits

pixels = np.random.default_rng(1).integers(1 << 30, size=(701, 499), dtype=np.int32)
Path("raw.bin").write_bytes(pixels.tobytes())
Path("lines.txt").write_text("".join(f"{value}\n" for value in pixels.flat[:100_000]))
Path("raw.gz").write_bytes(gzip.compress(pixels.tobytes()))
Path("raw.xz").write_bytes(lzma.compress(pixels.tobytes(), preset=0))
with tarfile.open("both.tar", "w") as tar, zipfile.ZipFile("both.zip", "w") as archive:
    for name in "raw.bin", "lines.txt":
        tar.add(name)
        archive.write(name)
np.save("array.npy", pixels)
with h5py.File("array.h5", "w") as file:
    file["pixels"] = pixels
fits.writeto("image.fits", pixels, overwrite=True)
