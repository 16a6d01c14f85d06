"""calls.py CALL...: makes file calls in the current folder, and prints what each gave.

A handle stays on its generation, which a disk does not have. So a file that is open is neither
opened again nor truncated by name.
"""

import errno
import mmap
import os
import random
import stat
import sys
import zlib

handles: dict[int, int] = {}


def is_open(path: str) -> bool:
    inodes = {os.fstat(descriptor).st_ino for descriptor in handles.values()}
    return os.path.isfile(path) and os.stat(path).st_ino in inodes


def describe(status: os.stat_result) -> tuple[str, int]:
    return stat.filemode(status.st_mode), 0 if stat.S_ISDIR(status.st_mode) else status.st_size


def digest(data: bytes) -> tuple[int, int]:
    return len(data), zlib.crc32(data)


def survey(folder: str) -> list[object]:
    found: list[object] = []
    for name in sorted(os.listdir(folder)):
        path = f"{folder}/{name}"
        found += [path, describe(os.lstat(path))]
        if os.path.islink(path):
            found.append(os.readlink(path))
        elif os.path.isdir(path):
            found += survey(path)
        else:
            with open(path, "rb") as file:
                found.append(digest(file.read()))
    return found


def on_handle(verb: str, slot: int, offset: int, count: int) -> object:
    descriptor, data = handles[slot], random.Random(offset).randbytes(count)
    match verb:
        case "close":
            return os.close(handles.pop(slot))
        case "read":
            return digest(os.read(descriptor, count))
        case "pread":
            return digest(os.pread(descriptor, count, offset))
        case "write":
            return os.write(descriptor, data)
        case "pwrite":
            return os.pwrite(descriptor, data, offset)
        case "ftruncate":
            return os.ftruncate(descriptor, offset)
        case "fallocate":
            return os.posix_fallocate(descriptor, offset, count + 1)
        case "seek":
            return os.lseek(descriptor, offset, os.SEEK_SET)
        case "seek-end":
            return os.lseek(descriptor, 0, os.SEEK_END)
        case "fsync":
            return os.fsync(descriptor)
        case "fstat":
            return describe(os.fstat(descriptor))
        case "map-read" | "map-write" if os.fstat(descriptor).st_size:
            access = mmap.ACCESS_READ if verb == "map-read" else mmap.ACCESS_WRITE
            with mmap.mmap(descriptor, 0, access=access) as mapped:
                start = offset % len(mapped)
                if verb == "map-write":
                    mapped[start : start + count] = data[: len(mapped) - start]
                return digest(mapped[:])
    return None


def call(words: list[str]) -> object:
    match words:
        case ["open", slot, path, flags] if not is_open(path) and not os.path.isdir(path):
            if int(slot) in handles:
                os.close(handles.pop(int(slot)))
            how = sum(getattr(os, f"O_{flag}") for flag in flags.split("|"))
            handles[int(slot)] = os.open(path, how, 0o644)
        case ["truncate", path, size] if not is_open(path):
            os.truncate(path, int(size))
        case ["chmod", path, mode]:
            os.chmod(path, int(mode))
        case ["mkdir" | "rmdir" | "unlink" | "readlink" | "rename" | "symlink" as verb, *paths]:
            return getattr(os, verb)(*paths)
        case ["stat", path]:
            return describe(os.stat(path))
        case ["list", path]:
            return sorted(os.listdir(path))
        case ["survey"]:
            return survey(".")
        case ["handle", verb, slot, offset, count] if int(slot) in handles:
            return on_handle(verb, int(slot), int(offset), int(count))
    return None


for line in sys.argv[1:]:
    try:
        print(line, "->", call(line.split()))
    except OSError as error:
        print(line, "->", errno.errorcode[error.errno])
