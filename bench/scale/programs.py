"""Plain programs that phases run as tasks. Each prints lists of figures as one line of JSON."""

import errno
import json
import os
import random
import resource
import subprocess
import sys
import time
from collections.abc import Callable

RECORD_BYTES = 16


def report(figures: dict[str, list[float]]) -> None:
    print(json.dumps(figures), flush=True)


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


def record(file: int, nth: int) -> bytes:
    return b"%07d %07d\n" % (file, nth)


def due(start: float, period: float, file: int, nth: int) -> float:
    """When a file gets its nth record, so that a poller can tell a size's age from the size."""
    return start + period * (nth + file * 0.6180339887 % 1)


def grow(folder: str, files: list[int], opens: float, start: float, period: float, rounds: int) -> None:
    """Holds a range of files open, and appends a record to each in every period."""
    os.makedirs(folder, exist_ok=True)
    sleep_until(opens)
    handles = {n: os.open(f"{folder}/{n}.dat", os.O_WRONLY | os.O_CREAT) for n in range(*files)}
    created, late = time.time() - opens, 0.0
    order = sorted(handles, key=lambda file: due(start, period, file, 0))
    for nth in range(rounds):
        for file in order:
            sleep_until(due(start, period, file, nth))
            os.write(handles[file], record(file, nth))
            late = max(late, time.time() - due(start, period, file, nth))
    for handle in handles.values():
        os.close(handle)
    report({"seconds to create all files": [created], "writer's worst lateness, s": [late]})


def poll(folder: str, files: int, begin: float, end: float, rate: float, start: float, period: float, label: str) -> None:
    """Calls stat on random files. A size trails by the time since its next record was due."""
    sizes: dict[int, int] = {}
    trails, slowest, shrank, calls = [], 0.0, 0, 0
    while (moment := begin + calls / rate) < end and time.time() < end:
        sleep_until(moment)
        file, asked = random.randrange(files), time.time()
        try:
            size = os.stat(f"{folder}/{file}.dat").st_size
        except OSError as error:
            assert error.errno == errno.EIO, error
            break
        slowest, calls = max(slowest, time.time() - asked), calls + 1
        shrank += size < sizes.get(file, 0)
        sizes[file] = size
        trails.append(max(0.0, asked - due(start, period, file, size // RECORD_BYTES)))
    report(
        {
            f"{label}: size trails by, s": [round(t, 3) for t in trails[:: max(1, calls // 100)]],
            f"{label}: slowest stat, s": [slowest],
            f"{label}: stat calls": [calls],
            "sizes that shrank": [shrank],
        }
    )


def listing(folder: str, files: int, begin: float) -> None:
    sleep_until(begin)
    os.listdir(folder)
    began = time.time()
    names = os.listdir(folder)
    listed = time.time()
    assert len(names) == files, len(names)
    subprocess.run(["ls", "-l", folder], check=True, stdout=subprocess.DEVNULL)
    report({"listing, s": [listed - began], "ls -l, s": [time.time() - listed]})


def follow(folder: str, file: int, begin: float, rounds: int, offset: float) -> None:
    """Reads a growing file to its end or its error, and checks every byte."""
    sleep_until(begin)
    got = b""
    try:
        with open(f"{folder}/{file}.dat", "rb", buffering=0) as source:
            while more := source.read(RECORD_BYTES):
                got += more
        name, whole = "end-of-file at", True
    except OSError as error:
        assert error.errno == errno.EIO, error
        name, whole = "EIO at", False
    expected = b"".join(record(file, nth) for nth in range(rounds))
    assert got == expected if whole else expected.startswith(got), "wrong bytes"
    report({name: [time.time() + offset]})


def fire(root: str, start: float, rounds: int, is_writer: bool) -> None:
    """Each second one file's close fires a directory, which all readers are waiting to list."""
    delays = []
    for nth in range(rounds):
        folder, moment = f"{root}/fire-{nth}", start + 2 * nth + 2
        if is_writer:
            os.makedirs(folder)
            with open(f"{folder}/last.dat", "wb", buffering=0) as last:
                last.write(b"x")
                os.fsync(last.fileno())
                sleep_until(moment)
        else:
            assert os.listdir(folder) == ["last.dat"]
            delays.append(1000 * (time.time() - moment))
    report({"last close to listing, ms": delays})


PROGRAMS: list[Callable[..., None]] = [grow, poll, listing, follow, fire]

if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    {program.__name__: program for program in PROGRAMS}[sys.argv[1]](**json.loads(sys.argv[2]))
