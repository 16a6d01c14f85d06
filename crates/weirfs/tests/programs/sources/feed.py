"""feed.py THOUSANDTHS FILE...: copies that much of each file to here, and then does as it is told."""

import os
import signal
import sys
from pathlib import Path

rests = []
for source in map(Path, sys.argv[2:]):
    data = source.read_bytes()
    first = len(data) * int(sys.argv[1]) // 1000
    descriptor = os.open(source.name, os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(descriptor, data[:first])
    os.fsync(descriptor)
    rests.append((descriptor, data[first:]))
print("paused", flush=True)
if input() == "die":
    os.kill(os.getpid(), signal.SIGKILL)
for descriptor, rest in rests:
    os.write(descriptor, rest)
    os.close(descriptor)
