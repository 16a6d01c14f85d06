"""Programs for the tests of sealed copies."""

import ctypes
import errno
import mmap
import os
import random
import resource
import signal
import socket
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

MIB = 1 << 20
PAGE = mmap.PAGESIZE
LIBC = ctypes.CDLL(None, use_errno=True)
WORD = ctypes.c_long
LIBC.mmap.restype = LIBC.mremap.restype = WORD
LIBC.mmap.argtypes = [WORD] * 6
LIBC.mremap.argtypes = [WORD] * 4
LIBC.munmap.argtypes = [WORD] * 2
LIBC.mprotect.argtypes = LIBC.madvise.argtypes = [WORD] * 3
MAY_MOVE = 1
READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE


def content(size: int) -> bytes:
    return (random.Random(size).randbytes(MIB + 7) * (size // MIB + 1))[:size]


def write(path: str, size: int) -> None:
    with open(path, "wb") as file:
        file.write(content(size))


def mapped(path: str, size: int = 0) -> mmap.mmap:
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), size, access=mmap.ACCESS_READ)


def is_sealed(_kept_mapped: object) -> bool:
    with open("/proc/self/maps") as maps:
        return "memfd:weir-file" in maps.read()


def hold(path: str) -> None:
    pages = mapped(path)
    print(is_sealed(pages))
    input()
    print("right" if pages[:] == content(len(pages)) else "wrong")


def refusal(call: Callable[[], object]) -> str:
    try:
        call()
    except OSError as error:
        return errno.errorcode[error.errno or 0]
    return "none"


def try_changes(path: str) -> None:
    def change(path: str) -> None:
        def open_with(flags: int) -> str:
            return refusal(lambda: os.close(os.open(path, flags)))

        opens = map(open_with, [os.O_RDWR, os.O_WRONLY | os.O_APPEND, os.O_WRONLY | os.O_TRUNC])
        print(*opens, refusal(lambda: os.truncate(path, 1)))

    change(path)
    with mapped(path) as pages:
        print(is_sealed(pages))
        os.rename(path, "renamed")
        change("renamed")
        os.link("renamed", "linked")
        os.unlink("renamed")
        change("linked")
        print(pages[:] == content(len(pages)))
    change("linked")


def send_writable(path: str) -> None:
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(os.environ["SCRATCH"] + "/socket")
        socket.send_fds(link, [b"x"], [os.open(path, os.O_RDWR)])
        link.recv(1)


def change_through_a_sent_descriptor(path: str) -> None:
    with socket.create_server(os.environ["SCRATCH"] + "/socket", family=socket.AF_UNIX) as server:
        pages = mapped(path)
        print(is_sealed(pages))
        link = server.accept()[0]
        [fd] = socket.recv_fds(link, 1, 1)[1]
    changes = [lambda: os.write(fd, b"new"), lambda: os.ftruncate(fd, 1), lambda: os.posix_fallocate(fd, 0, 99 * MIB)]

    def store() -> int:
        """Before Linux 6.6 the mapping itself is refused."""
        return refusal(lambda: mmap.mmap(fd, 0).write(b"new")) == "ENODEV"

    print(*map(refusal, changes), in_child(store) in (-signal.SIGBUS, True))
    print(os.pread(fd, 3, 0) == pages[:3])


def change_by_another_name(path: str, other: str) -> None:
    pages = mapped(path)
    print(is_sealed(pages))
    input()
    print(refusal(lambda: os.open(other, os.O_WRONLY)), refusal(lambda: os.truncate(other, 0)))


def in_child(work: Callable[[], int]) -> int:
    if (child := os.fork()) == 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        os._exit(work() % 100)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def use_once(path: str, dice: random.Random) -> list[int]:
    """Maps a file, does something to that, and returns all that it has seen."""
    size, fd = os.stat(path).st_size, os.open(path, os.O_RDONLY)
    offset = dice.choice([0, 0, dice.randrange(size // 3 // PAGE) * PAGE])
    length = size - offset - dice.choice([0, dice.randrange(MIB)])
    is_private = dice.random() < 0.5
    access, flags = (READ_WRITE, mmap.MAP_PRIVATE) if is_private else (1, mmap.MAP_SHARED)
    # These are refused.
    seen = [LIBC.mmap(0, length, READ_WRITE, mmap.MAP_SHARED, fd, offset), ctypes.get_errno()]
    seen += [LIBC.mmap(0, length, access, flags, fd, offset + 1), ctypes.get_errno()]
    at = LIBC.mmap(0, length, access, flags, fd, offset)
    assert at != -1
    seen.append(os.lseek(fd, 0, os.SEEK_CUR))
    if dice.random() < 0.5:
        with open(os.devnull) as other:
            os.dup2(other.fileno(), fd)

    def look() -> int:
        start = dice.randrange(length)
        return zlib.crc32(ctypes.string_at(at + start, min(length - start, MIB)))

    for _ in range(6):
        match dice.randrange(5):
            case 0:
                seen.append(LIBC.mprotect(at, length, READ_WRITE))
                if is_private:
                    ctypes.memset(at + dice.randrange(length - 99_999), 7, 99_999)
            case 1:
                # It shrinks to one page, and grows to one page past the file's end.
                whole = -(-(size - offset) // PAGE) * PAGE
                at = LIBC.mremap(LIBC.mremap(at, length, PAGE, 0), PAGE, whole + PAGE, MAY_MOVE)
                seen.append(in_child(lambda end=at + whole: ctypes.string_at(end, 1)[0]))  # type: ignore[misc]
                seen.append(zlib.crc32(ctypes.string_at(at + whole - PAGE, PAGE)))
                at, length = LIBC.mremap(at, whole + PAGE, whole, 0), whole
            case 2:
                seen.append(in_child(look))
            case 3:
                seen.append(LIBC.madvise(at, length, mmap.MADV_DONTNEED))
            case _:
                seen.append(in_child(lambda: os.kill(os.getpid(), signal.SIGKILL) or 0))
        seen.append(look())
    os.close(fd)
    return [*seen, look(), LIBC.munmap(at, length)]


def use(path: str, seed: int) -> None:
    print("sealed", is_sealed(mapped(path)))
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.siginterrupt(signal.SIGALRM, False)
    signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    with ThreadPoolExecutor(3) as threads:
        for seen in threads.map(lambda n: use_once(path, random.Random(seed * 99 + n)), range(12)):
            print(seen)
    signal.setitimer(signal.ITIMER_REAL, 0)
    # With no descriptor to spare, it still maps.
    fd = os.open(path, os.O_RDONLY)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
    size = os.fstat(fd).st_size
    print(zlib.crc32(ctypes.string_at(LIBC.mmap(0, size, 1, mmap.MAP_SHARED, fd, 0), size)))
