"""Programs for the tests of the preloaded library. `os.read` and `os.write` go through it."""

import ctypes
import errno
import fcntl
import functools
import mmap
import os
import platform
import random
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

MIB = 1 << 20
PAGE = 4096
NOISE = random.Random(0).randbytes(MIB + 7) * 3
LIBC = ctypes.CDLL(None, use_errno=True)
RAW_READ, RAW_WRITE, RAW_CLOSE, RAW_SEEK = (
    (0, 1, 3, 8) if platform.machine() == "x86_64" else (63, 64, 57, 62)
)
RAW_PREAD, RAW_FUTEX_WAITV = 17 if platform.machine() == "x86_64" else 67, 449
CREATE = os.O_WRONLY | os.O_CREAT | os.O_TRUNC


def pattern(offset: int, count: int) -> bytes:
    start = offset % (MIB + 7)
    return NOISE[start : start + count]


def kernel_calls(kind: str) -> int:
    """How many reads (`syscr`) or writes (`syscw`) this thread has asked of the kernel."""
    with open("/proc/thread-self/io") as counts:
        return next(int(line.split()[1]) for line in counts if line.startswith(kind))


def rings() -> list[range]:
    with open("/proc/self/maps") as maps:
        found = [line.split()[0].split("-") for line in maps if "memfd:weir-ring" in line]
    return [range(int(start, 16), int(end, 16)) for start, end in found]


def append(fd: int, count: int = PAGE) -> None:
    assert os.write(fd, pattern(os.lseek(fd, 0, os.SEEK_CUR), count)) == count


def take(fd: int, count: int = PAGE) -> int:
    offset, got = os.lseek(fd, 0, os.SEEK_CUR), os.read(fd, count)
    assert got == pattern(offset, len(got)), f"wrong bytes at {offset}"
    return len(got)


def until_in_ring(kind: str, call: Callable[[], object]) -> None:
    """Repeats a call until one has gone past the kernel."""
    for _ in range(5000):
        idle = -kernel_calls(kind) + (before := kernel_calls(kind))
        call()
        if kernel_calls(kind) - before == idle:
            return
    raise AssertionError("no call went through a ring")


def writing(path: str) -> int:
    fd = os.open(path, CREATE)
    until_in_ring("syscw", lambda: append(fd))
    return fd


def reading(path: str) -> int:
    fd = os.open(path, os.O_RDONLY)
    until_in_ring("syscr", lambda: take(fd))
    return fd


def pieces(chance: random.Random) -> list[int]:
    return [chance.choice([0, 1, chance.randrange(9000)]) for _ in range(chance.randrange(4))] + [7]


def write_vectors(path: str, size: int) -> None:
    """Now and then a raw seek makes the ring claim a range that the mount has to fill."""
    fd, chance = os.open(path, CREATE), random.Random(4)

    def put() -> None:
        at, parts = os.lseek(fd, 0, os.SEEK_CUR), []
        for count in pieces(chance):
            parts.append(pattern(at, count))
            at += count
        assert os.writev(fd, parts) == sum(map(len, parts)) and os.lseek(fd, 0, os.SEEK_CUR) == at

    while os.lseek(fd, 0, os.SEEK_CUR) < size - 2 * MIB:
        until_in_ring("syscw", put)
        for _ in range(20):
            put()
        at = LIBC.syscall(RAW_SEEK, fd, ctypes.c_long(-10), os.SEEK_CUR)
        assert os.writev(fd, [pattern(at, 3), b"", pattern(at + 3, 997)]) == 1000
    until_in_ring("syscw", put)
    assert refusal(lambda: os.writev(fd, [b"x"] * 1025)) == "EINVAL"
    fill(fd, size)
    os.close(fd)


def read_vectors(path: str) -> None:
    fd, chance = os.open(path, os.O_RDONLY), random.Random(5)

    def get() -> int:
        at = LIBC.syscall(RAW_SEEK, fd, 0, os.SEEK_CUR)
        parts = [bytearray(count) for count in pieces(chance)]
        got = os.readv(fd, parts)
        assert b"".join(parts)[:got] == pattern(at, got)
        assert os.lseek(fd, 0, os.SEEK_CUR) == at + got
        return got

    for _ in range(5):
        until_in_ring("syscr", get)
        for _ in range(20):
            get()
        LIBC.syscall(RAW_SEEK, fd, ctypes.c_long(-10), os.SEEK_CUR)
    print("reading")
    while get():
        pass
    print(os.lseek(fd, 0, os.SEEK_CUR))


def fill(fd: int, size: int, count: int = PAGE) -> None:
    while left := size - os.lseek(fd, 0, os.SEEK_CUR):
        append(fd, min(count, left))


def pause(word: str = "paused") -> None:
    print(word)
    sys.stdin.readline()


def refusal(call: Callable[[], object]) -> str:
    try:
        call()
    except OSError as error:
        return errno.errorcode[error.errno or 0]
    return "none"


def write_all(path: str, size: int, count: int = PAGE, pauses: bool = False) -> None:
    fd = os.open(path, CREATE)
    fill(fd, size, count)
    assert rings()
    if pauses:
        pause()
    os.close(fd)


def read_all(path: str, count: int = PAGE) -> None:
    read_rest(os.open(path, os.O_RDONLY), count)


def read_rest(fd: int, count: int = PAGE) -> None:
    """Prints the size, or the error that came in place of the end."""
    try:
        while take(fd, count):
            pass
        print(os.lseek(fd, 0, os.SEEK_CUR))
    except OSError as error:
        print(errno.errorcode[error.errno or 0])


def in_child(work: Callable[[], object]) -> int:
    if pid := os.fork():
        return pid
    try:
        work()
        os._exit(0)
    finally:
        os._exit(1)


def join(pid: int) -> None:
    assert os.waitpid(pid, 0)[1] == 0


def raw(number: int, fd: int, buffer: bytes | ctypes.Array[ctypes.c_char]) -> int:
    return int(LIBC.syscall(number, fd, buffer, ctypes.c_size_t(len(buffer))))


class Stdio:
    """A `FILE` that holds the pattern."""

    def __init__(self, path: str, mode: bytes) -> None:
        LIBC.fopen.restype = ctypes.c_void_p
        self.file = ctypes.c_void_p(LIBC.fopen(path.encode(), mode))

    def tell(self) -> int:
        return int(LIBC.ftell(self.file))

    def seek(self, offset: int) -> None:
        assert LIBC.fseek(self.file, ctypes.c_long(offset), os.SEEK_SET) == 0
        assert self.tell() == offset

    def put(self, count: int = 2 * PAGE) -> bool:
        at = self.tell()
        done = LIBC.fwrite(pattern(at, count), 1, count, self.file) == count
        assert not done or self.tell() == at + count
        return bool(done)

    def get(self, count: int = 2 * PAGE) -> int:
        at, buffer = self.tell(), ctypes.create_string_buffer(count)
        got = int(LIBC.fread(buffer, 1, count, self.file))
        assert buffer.raw[:got] == pattern(at, got) and self.tell() == at + got
        return got

    def error(self) -> str:
        return errno.errorcode[ctypes.get_errno()] if LIBC.ferror(self.file) else "none"


def write_by_stdio(path: str, size: int, goes_back: bool = False, pauses: bool = False) -> None:
    """Prints the stream's error. The seek makes stdio keep the offset itself."""
    stream, chance = Stdio(path, b"w"), random.Random(3)
    stream.seek(0)
    for _ in range(5):
        until_in_ring("syscw", stream.put)
        for _ in range(20):
            stream.put(chance.randrange(1, 20000))
        if goes_back:
            stream.seek(stream.tell() - 50000)
            stream.put(60000)
    while (left := size - stream.tell()) and stream.put(min(left, 1000)):
        pass
    print(stream.error())
    if pauses:
        pause()
    LIBC.fclose(stream.file)


def read_by_stdio(path: str) -> None:
    """Prints the stream's error, and its offset if it has none."""
    stream = Stdio(path, b"r")
    for step in [-30000, 30000, -1, 0]:
        until_in_ring("syscr", stream.get)
        stream.seek(stream.tell() + step)
    print("reading")
    while stream.get(777) == 777:
        pass
    print(stream.error(), stream.tell() if LIBC.feof(stream.file) else "")


def by_stdio(fd: int, data: bytes) -> None:
    LIBC.fdopen.restype = ctypes.c_void_p
    stream = ctypes.c_void_p(LIBC.fdopen(os.dup(fd), b"w"))
    assert LIBC.fwrite(data, 1, len(data), stream) == len(data) and LIBC.fclose(stream) == 0


def contents(path: str) -> bytes:
    with open(path, "rb") as file:
        return file.read()


def write_as_on_disk(path: str) -> None:
    """Breaks into a ring with every other kind of call, and does the same to a local file."""
    local, chance = os.environ["SCRATCH"] + "/model", random.Random(1)
    fds = [os.open(path, CREATE), os.open(local, CREATE)]
    names = dict(zip(fds, [path, local]))
    data = b"other bytes" * 50

    def here(fd: int) -> int:
        return os.lseek(fd, 0, os.SEEK_CUR)

    def reopened(fd: int, flags: int, use: Callable[[int], object]) -> object:
        other = os.open(names[fd], flags)
        result = use(other)
        os.close(other)
        return result

    def renamed(fd: int) -> None:
        os.rename(names[fd], names[fd] + "x")
        names[fd] += "x"

    others: list[Callable[[int], object]] = [
        lambda fd: raw(RAW_WRITE, fd, data),
        lambda fd: by_stdio(fd, data),
        lambda fd: os.writev(fd, [data, data]),
        lambda fd: os.pwritev(fd, [data], -1, os.RWF_APPEND),
        lambda fd: (os.write(copy := os.dup(fd), data), os.close(copy)),
        lambda fd: join(in_child(lambda: fill(fd, here(fd) + MIB))),
        lambda fd: subprocess.run(["printf", "spawned"], stdout=fd).returncode,
        lambda fd: os.pwrite(fd, data, here(fd) - 100),
        lambda fd: os.pwrite(fd, data, here(fd) + 100),
        lambda fd: (os.lseek(fd, -5000, os.SEEK_CUR), os.write(fd, data)),
        lambda fd: (os.lseek(fd, 5000, os.SEEK_END), os.write(fd, data)),
        lambda fd: os.ftruncate(fd, here(fd) - 1000),
        lambda fd: os.ftruncate(fd, here(fd)),
        lambda fd: os.write(fd, NOISE),
        lambda fd: os.write(fd, b""),
        lambda fd: os.fsync(fd),
        lambda fd: os.fstat(fd).st_size,
        lambda fd: os.stat(names[fd]).st_size,
        lambda fd: (os.utime(fd, (5, 5)), time.sleep(0.01), os.fstat(fd).st_mtime),
        lambda fd: reopened(fd, os.O_RDONLY, lambda other: os.pread(other, PAGE, here(fd) - 999)),
        lambda fd: reopened(fd, os.O_WRONLY | os.O_APPEND, lambda other: os.write(other, data)),
        lambda fd: reopened(fd, os.O_WRONLY | os.O_TRUNC, here),
        renamed,
    ]
    for index, other in [*enumerate(others)] * 2:
        for fd in fds:
            os.lseek(fd, 0, os.SEEK_END)
        until_in_ring("syscw", lambda: append(fds[0], 1000))
        fill(fds[1], here(fds[0]))
        counts = [chance.randrange(1, 20000) for _ in range(20)]
        seen = []
        for fd in fds:
            for count in counts:
                append(fd, count)
            seen.append((other(fd), append(fd), here(fd), os.fstat(fd).st_size))
        assert seen[0] == seen[1], (index, seen)
        assert contents(names[fds[0]]) == contents(names[fds[1]]), index
    os.close(fds[0])
    assert contents(names[fds[0]]) == contents(names[fds[1]])


def read_with_other_calls(path: str) -> None:
    fd = os.open(path, os.O_RDONLY)
    buffer = ctypes.create_string_buffer(777)
    others: list[Callable[[int], tuple[bytes, int]]] = [
        lambda at: (buffer[: raw(RAW_READ, fd, buffer)], at + 777),
        lambda at: (os.read(os.dup(fd), 500), at + 500),
        lambda at: (join(in_child(lambda: take(fd))) or b"", at + PAGE),
        lambda at: (subprocess.check_output(["head", "-c99"], stdin=fd), at + 99),
        lambda at: (os.pread(fd, 999, at), at),
        lambda at: (b"", os.lseek(fd, -9999, os.SEEK_CUR)),
        lambda at: (b"", os.lseek(fd, 9999, os.SEEK_CUR)),
        lambda at: (os.read(fd, 2 * MIB), at + 2 * MIB),
    ]
    for other in others * 2:
        until_in_ring("syscr", lambda: take(fd, 1000))
        at = os.lseek(fd, 0, os.SEEK_CUR)
        got, end = other(at)
        assert got == pattern(at, len(got)) and os.read(fd, PAGE) == pattern(end, PAGE)
        assert os.lseek(fd, 0, os.SEEK_CUR) == end + PAGE


def reuse_descriptor(path: str) -> None:
    """Puts a local file, at the same offset, under the number of one that had a ring."""
    local = os.environ["SCRATCH"] + "/other"
    closers: list[Callable[[int], object]] = [
        lambda fd: LIBC.syscall(RAW_CLOSE, fd),
        lambda fd: os.closerange(fd, fd + 1),
    ]
    for index, close in enumerate(closers):
        fd = writing(name := f"{index}{path}")
        size = os.lseek(fd, 0, os.SEEK_CUR)
        close(fd)
        assert os.open(local, CREATE) == fd
        raw(RAW_WRITE, fd, bytes(size))
        os.write(fd, b"local")
        os.close(fd)
        assert contents(local) == bytes(size) + b"local"
        assert contents(name) == b"".join(pattern(at, PAGE) for at in range(0, size, PAGE))


def reuse_descriptor_of_dead_server(path: str) -> None:
    """The same, when no server is left to hear of the `close`."""
    local, fd = os.environ["SCRATCH"] + "/other", writing(path)
    size = os.lseek(fd, 0, os.SEEK_CUR)
    pause()
    LIBC.syscall(RAW_CLOSE, fd)
    assert os.open(local, CREATE) == fd
    raw(RAW_WRITE, fd, bytes(size))
    os.write(fd, b"local")
    assert contents(local) == bytes(size) + b"local"
    print("kept apart")


def share_an_offset(path: str) -> None:
    """Processes and threads write records through one open file. None may be lost or torn."""
    fd, count = os.open(path, CREATE), 4000

    def record(writer: int, index: int) -> bytes:
        return b"%d %05d " % (writer, index) * 40 + b"\n"

    def work(writer: int) -> None:
        for index in range(count):
            assert os.write(fd, record(writer, index)) == len(record(writer, index))
            if writer and index % 500 == 0:
                time.sleep(0.02 * writer)

    children = [in_child(lambda: work(1)), in_child(lambda: work(2))]
    thread = threading.Thread(target=work, args=[3])
    thread.start()
    work(0)
    thread.join()
    for child in children:
        join(child)
    os.close(fd)
    lines = contents(path).splitlines(keepends=True)
    assert len(lines) == 4 * count
    for writer in range(4):
        own = [line for line in lines if line.startswith(b"%d " % writer)]
        assert own == [record(writer, index) for index in range(count)]


class Alarm(Exception):
    pass


def first_alarm_ends_read(fd: int, size: int, delay: float, second_alarm: float) -> bool:
    """Reads to the end of what has come, and on. The alarm is never set before that read sleeps: as on a pipe,
    one that is handled sooner ends nothing."""

    def on_alarm(*_: object) -> None:
        raise Alarm

    def send_alarms(reader: int) -> None:
        with open(f"/proc/{reader}/syscall", "rb", 0) as call:
            while os.pread(call.fileno(), 99, 0).split()[0] not in sleeps:
                time.sleep(0.0001)
        time.sleep(max(start + delay - time.monotonic(), 0))
        while True:
            os.kill(reader, signal.SIGALRM)
            time.sleep(second_alarm)

    signal.signal(signal.SIGALRM, on_alarm)
    sleeps = [b"%d" % number for number in (RAW_READ, RAW_PREAD, RAW_FUTEX_WAITV)]
    while os.lseek(fd, 0, os.SEEK_CUR) < size:
        take(fd)
    # Yama lets a child look at its parent only with leave.
    set_ptracer, anyone = 0x59616D61, ctypes.c_long(-1)
    LIBC.prctl(set_ptracer, anyone)
    start = time.monotonic()
    if not (sender := os.fork()):
        send_alarms(os.getppid())
    try:
        os.read(fd, PAGE)
        raise AssertionError("the read returned")
    except Alarm:
        os.kill(sender, signal.SIGKILL)
    os.waitpid(sender, 0)
    assert os.lseek(fd, 0, os.SEEK_CUR) == size
    return time.monotonic() - start < second_alarm


def interrupt_reads(path: str, size: int) -> None:
    """Signals end a read that waits at the end of what has come, and lose no byte."""
    for delay in [0.002, 0.005, 0.01, 0.3]:
        fd = reading(path)
        assert first_alarm_ends_read(fd, size, delay, 5), delay
    # With a second thread, its reads take turns.
    idle = threading.Thread()
    idle.start()
    idle.join()
    assert first_alarm_ends_read(fd, size, 0.002, 5)
    print("interrupted")
    while take(fd):
        pass
    print(os.lseek(fd, 0, os.SEEK_CUR))


def count_lost_alarms(path: str, size: int) -> None:
    """Sends itself a signal just as a wait in the library would be handed to the mount."""
    print(sum(not first_alarm_ends_read(reading(path), size, 0.02 + late, 2) for late in (0, 3e-5, 6e-5, 1e-4)))


def write_for_ever(path: str, count: int) -> None:
    fd = writing(path)
    print("writing")
    while True:
        append(fd, count)
        if random.random() < count / MIB:
            time.sleep(0.01)


def scribble(path: str) -> None:
    """Overwrites its rings again and again while it writes and reads."""
    chance = random.Random(2)
    for turn in range(12):
        fds = [writing(f"{turn}{path}"), reading("kept.once")]
        for _ in range(20):
            for ring in rings():
                words = chance.choices([0, 1, chance.getrandbits(20), 2**63 - 1, 2**64 - 1], k=64)
                junk = b"".join(word.to_bytes(8, "little") for word in words) + b"x" * 9000
                skip = turn % 4 * 128
                ctypes.memmove(ring.start + skip, junk, len(junk))
            time.sleep(0.002)
        for fd in fds:
            refusal(lambda: os.close(fd))


def many_files(count: int) -> None:
    """Prints how many rings it has after many small files, and after many large ones."""
    for index in range(count):
        fd = os.open(f"{index}.small", CREATE)
        fill(fd, 16 * PAGE)
        os.close(fd)
    print(len(rings()))
    fds = [os.open(f"{index}.large", CREATE) for index in range(40)]
    for _ in range(128):
        for fd in fds:
            append(fd)
    print(sum(len(ring) - PAGE for ring in rings()))
    for fd in fds:
        os.close(fd)


def watched(*paths: str) -> None:
    """Polls until `stat` on these paths no longer reaches the server."""
    for _ in range(200):
        before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        for path in paths * 50:
            os.stat(path)
        if resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw == before:
            return
    raise AssertionError("stat still goes through the mount")


def by_mount(path: str) -> os.stat_result:
    return os.stat(os.path.dirname(path) + "/./" + os.path.basename(path))


def poll_growing(path: str) -> None:
    """Mixes answers from the board and from the mount until the file has reached 1 MiB."""
    watched(path)
    print("watching")
    size = 0
    while size < MIB:
        for found in [os.stat(path), by_mount(path), os.stat(path)]:
            assert found.st_size >= size and found.st_blocks == (found.st_size + 511) // 512
            size = found.st_size
    watched(path)
    assert os.stat(path) == by_mount(path)


def poll_own_changes() -> None:
    os.makedirs("top/dir")
    path = "top/dir/a"

    def write(name: str, size: int) -> None:
        with open(name, "wb") as file:
            file.write(bytes(size))

    changes: list[Callable[[], object]] = [
        lambda: write(path, 7),
        lambda: os.chmod(path, 0o600),
        lambda: os.utime(path, (5, 5)),
        lambda: (write("top/dir/b", 9), os.rename("top/dir/b", path)),
        lambda: os.unlink(path),
        lambda: (os.rename("top", "moved"), os.makedirs("top/dir")),
    ]
    for index, change in enumerate(changes):
        write(path, 3)
        watched(path, os.path.abspath(path))
        old = os.stat(path)
        change()
        assert refusal(lambda: os.stat(path)) == refusal(lambda: by_mount(path)), index
        assert not os.path.exists(path) or old != os.stat(path) == by_mount(path), index
    write(path, 3)
    os.symlink("top", "link")
    for _ in range(200):
        assert os.stat("link/dir/a").st_size == 3
    watched(path)
    os.unlink("link")
    os.chdir("top")
    assert refusal(lambda: os.stat("../link/dir/a")) == refusal(lambda: os.stat(path)) == "ENOENT"


def append_raw(path: str) -> None:
    fd = os.open(path, os.O_WRONLY | os.O_CREAT)
    until_in_ring("syscw", lambda: append(fd, 1000))
    end = ctypes.create_string_buffer(b"END")
    part = (ctypes.c_size_t * 2)(ctypes.addressof(end), 3)
    pwritev2, zero = 328 if RAW_READ == 0 else 287, ctypes.c_long(0)
    assert LIBC.syscall(pwritev2, fd, part, 1, zero, zero, os.RWF_APPEND) == 3
    print(os.lseek(fd, 0, os.SEEK_CUR) + 3)


def edit_as_on_disk(path: str, seed: int) -> None:
    """Seeks, reads and writes at random, among calls that the library never sees, and does the same to a local file."""
    names = [path, os.environ["SCRATCH"] + "/model"]
    fds, chance = [os.open(name, os.O_RDWR | os.O_CREAT) for name in names], random.Random(seed)

    def sent(fd: int, at: int) -> bytes:
        with tempfile.TemporaryFile() as to:
            while os.sendfile(to.fileno(), fd, at + to.seek(0, os.SEEK_END), MIB):
                pass
            return os.pread(to.fileno(), 9 * MIB, 0)

    def by_another(fd: int, at: int, data: bytes) -> None:
        with open(names[fds.index(fd)], "r+b") as other:
            os.pwrite(other.fileno(), data, at)

    def appended(fd: int, data: bytes) -> None:
        fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)
        os.write(fd, data)
        fcntl.fcntl(fd, fcntl.F_SETFL, 0)
        os.lseek(fd, 0, os.SEEK_END)

    usual: list[Callable[[int, int, bytes], object]] = [
        lambda fd, at, data: (os.lseek(fd, at, os.SEEK_SET), os.write(fd, data)),
        lambda fd, at, data: (os.lseek(fd, at, os.SEEK_SET), os.read(fd, len(data))),
        lambda fd, at, data: os.pwrite(fd, data, at),
        lambda fd, at, data: os.pread(fd, len(data), at),
        lambda fd, at, data: os.writev(fd, [data[:5], data[5:]]),
        lambda fd, at, data: (os.readv(fd, parts := [bytearray(3), bytearray(len(data))]), parts),
        lambda fd, at, data: os.read(fd, len(data)),
    ]
    rare: list[Callable[[int, int, bytes], object]] = [
        lambda fd, at, data: raw(RAW_WRITE, fd, data),
        lambda fd, at, data: (raw(RAW_READ, fd, got := ctypes.create_string_buffer(len(data))), got.raw),
        lambda fd, at, data: LIBC.syscall(RAW_SEEK, fd, ctypes.c_long(at), os.SEEK_SET),
        lambda fd, at, data: os.ftruncate(fd, at),
        lambda fd, at, data: os.fstat(fd).st_size,
        lambda fd, at, data: os.lseek(fd, 0, os.SEEK_END),
        lambda fd, at, data: os.pread(fd, MIB, at),
        lambda fd, at, data: os.pwrite(fd, NOISE, at),
        lambda fd, at, data: join(in_child(lambda: os.write(fd, data))),
        lambda fd, at, data: appended(fd, data),
        by_another,
    ]
    at, reads, writes = 0, kernel_calls("syscr"), kernel_calls("syscw")
    for turn in range(turns := 30_000):
        at = chance.randrange(3 * MIB) if chance.random() < 0.02 else abs(at + chance.randrange(-9000, 9000))
        data = pattern(turn, chance.choice([1, 100, 4228, chance.randrange(1, 40_000)]))
        call = chance.choice(rare if chance.random() < 0.002 else usual)
        seen = [(call(fd, at, data), os.lseek(fd, 0, os.SEEK_CUR)) for fd in fds]
        assert seen[0] == seen[1], turn
    # The local file alone takes one call a turn.
    assert kernel_calls("syscr") - reads + kernel_calls("syscw") - writes < 1.6 * turns
    for fd in fds:
        os.lseek(fd, 0, os.SEEK_END)
    until_in_ring("syscw", lambda: append(fds[0], 1000))
    fill(fds[1], os.lseek(fds[0], 0, os.SEEK_CUR))
    assert sent(fds[0], 777) == sent(fds[1], 777)
    # Once the kernel has pages of it, they must follow each write.
    with mmap.mmap(fds[0], 0, mmap.MAP_PRIVATE) as mapped:
        for turn in range(500):
            for fd in fds:
                os.pwrite(fd, pattern(turn, 9), 0)
            assert mapped[:9] == pattern(turn, 9)
    for fd in fds:
        os.close(fd)


def read_here_and_there(path: str) -> None:
    fd, chance, size = os.open(path, os.O_RDWR), random.Random(6), os.stat(path).st_size

    def get() -> None:
        os.lseek(fd, at := size - chance.randrange(20) * 1000, os.SEEK_SET)
        assert take(fd) == min(PAGE, size - at)

    for _ in range(20):
        until_in_ring("syscr", get)
    os.pwrite(fd, b"new", size - 1000)
    assert os.pread(fd, 3, size - 1000) == b"new"


def lock_again(path: str) -> None:
    """A lock is taken again without the mount only while the process really holds it."""
    fd = os.open(path, os.O_RDWR | os.O_CREAT)

    def lock() -> None:
        fcntl.lockf(fd, fcntl.LOCK_EX, 1)

    def is_held() -> bool:
        return os.waitpid(in_child(lambda: fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)), 0)[1] != 0

    def sleeps_in_locking() -> bool:
        before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        for _ in range(20):
            lock()
        return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw != before

    other = os.open(path, os.O_RDWR)
    endings: list[Callable[[], object]] = [
        lambda: fcntl.lockf(fd, fcntl.LOCK_UN, 1),
        lambda: fcntl.lockf(other, fcntl.LOCK_UN, 1),
        lambda: LIBC.syscall(RAW_CLOSE, other),
    ]
    for ending in endings:
        until_in_ring("syscw", lambda: append(fd, 10))
        assert not all(sleeps_in_locking() for _ in range(200))
        ending()
        lock()
        assert is_held()


def has_window() -> bool:
    with open("/proc/self/maps") as maps:
        return "memfd:weir-file" in maps.read()


def peek(fd: int, offset: int, count: int) -> None:
    assert os.pread(fd, count, offset) == pattern(offset, count)


def scatter(fd: int, end: int) -> None:
    """Reads here and there below `end`, until that goes through a window."""
    dice = random.Random(end)
    for _ in range(20_000):
        peek(fd, dice.randrange(end - 99), 99)
        if has_window():
            return until_in_ring("syscr", lambda: peek(fd, dice.randrange(end - 99), 99))
    raise AssertionError("no window was lent")


def windowed(path: str, end: int = 4 * MIB) -> int:
    scatter(fd := os.open(path, os.O_RDONLY), end)
    return fd


def wander(path: str, shared: int, seed: int) -> tuple[int, int]:
    """Gives a sum of all that it has seen, and how many of its reads went past the kernel."""
    dice, fd, size, seen = random.Random(seed), os.open(path, os.O_RDONLY), os.fstat(shared).st_size, 0
    before, calls = kernel_calls("syscr"), 6000
    for _ in range(calls):
        offset = dice.choice([dice.randrange(size), size - dice.randrange(-99, 9000)])
        count, kind = dice.choice([1, 100, 5000, 70_001]), dice.randrange(1000)
        if kind < 500:
            got = os.pread(shared, count, offset)
        elif kind < 997:
            if kind < 850:
                os.lseek(fd, offset, os.SEEK_SET)
            parts = [bytearray(7), bytearray(count)]
            length = os.readv(fd, parts)
            got = b"".join(parts)[:length]
        elif kind == 997:
            join(in_child(functools.partial(os.read, fd, 333)))
            got = os.read(fd, count)
        elif kind == 998:
            os.dup2(other := os.open(path, os.O_RDONLY), fd)
            os.close(other)
            got = os.read(fd, count)
        else:
            got = refusal(lambda: os.pread(shared, 1, -1)).encode() + refusal(functools.partial(os.write, fd, b"x")).encode()
        seen = zlib.crc32(got + b"%d" % os.lseek(fd, 0, os.SEEK_CUR), seen)
    return seen, calls - (kernel_calls("syscr") - before)


def wander_in_threads(path: str, seed: int) -> None:
    shared = os.open(path, os.O_RDONLY)
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.003, 0.003)
    with ThreadPoolExecutor(3) as threads:
        sums, spared = zip(*threads.map(lambda n: wander(path, shared, seed * 3 + n), range(3)))
    signal.setitimer(signal.ITIMER_REAL, 0)
    print(*sums, "past the kernel" if sum(spared) > 1000 else "by the kernel")


def read_backwards(path: str, skipped: int) -> None:
    """Reads all but `skipped` bytes, which lie at 5 MiB, and ends without a `close`."""
    fd, size = windowed(path), os.stat(path).st_size
    for first, end in [(5 * MIB + skipped, size), (0, 5 * MIB)]:
        for offset in reversed(range(first, end, 300)):
            peek(fd, offset, min(300, end - offset))
    os._exit(0)


def change_beside_a_window(path: str) -> None:
    fd = windowed(path)
    os.pwrite(os.open(path, os.O_WRONLY), b"new", PAGE)
    print(os.pread(fd, 3, PAGE))


def lock_beside_a_window(path: str) -> None:
    fd = windowed(path)
    print("reading")
    while not os.path.exists(os.environ["SCRATCH"] + "/changed"):
        peek(fd, PAGE, 3)
        time.sleep(0.001)
    fcntl.flock(fd, fcntl.LOCK_SH)
    print(os.pread(fd, 3, PAGE))


def close_a_window(path: str) -> None:
    os.close(windowed(path))
    pause(str(has_window()))
