"""read.py WAY FILE [COPY]: copies FILE, or the data in it, to standard output or to COPY."""

import mmap
import os
import shutil
import sys
from pathlib import Path

way, path = sys.argv[1:3]
put = sys.stdout.buffer.write
if way.startswith("numpy"):
    import numpy as np

match way:
    case "read":
        with open(path, "rb") as file:
            put(file.read())
    case "read_bytes":
        put(Path(path).read_bytes())
    case "lines":
        with open(path) as file:
            sys.stdout.writelines(file)
    case "readinto":
        with open(path, "rb", buffering=0) as file:
            piece = bytearray(100_000)
            while count := file.readinto(piece):
                put(piece[:count])
    case "seek":
        with open(path, "rb") as file:
            size = file.seek(0, os.SEEK_END)
            file.seek(0)
            put(file.read(size))
    case "fstat":
        with open(path, "rb") as file:
            put(file.read(os.fstat(file.fileno()).st_size))
    case "os.fstat":
        descriptor = os.open(path, os.O_RDONLY)
        put(os.read(descriptor, os.fstat(descriptor).st_size))
    case "getsize":
        size = os.path.getsize(path)
        with open(path, "rb") as file:
            put(file.read(size))
    case "exists":
        assert os.path.exists(path)
        put(Path(path).read_bytes())
    case "mmap":
        with open(path, "rb") as file:
            put(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[:])
    case "copyfile":
        shutil.copyfile(path, sys.argv[3])
    case "tarfile":
        import tarfile

        with tarfile.open(sys.argv[3], "w") as archive:
            archive.add(path)
    case "numpy.fromfile":
        put(np.fromfile(path, np.int32))
    case "numpy.load":
        put(np.load(path))
    case "numpy.memmap":
        put(np.memmap(path, mode="r").tobytes())
    case "numpy.loadtxt":
        put(np.loadtxt(path))
    case "astropy" | "astropy-read":
        from astropy.io import fits

        put(fits.getdata(path, memmap=way == "astropy").tobytes())
    case "h5py":
        import h5py

        with h5py.File(path) as file:
            put(file["pixels"][:])
    case _:
        sys.exit("no such way")
