#!/usr/bin/env python3
"""Starts a local cluster, and says what its servers cost while they have nothing to do.

    bench/idle.py target/release/weir 300

It measures them as they start, and again once each has written a file.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

# Longer than a spare thread stays.
SETTLE_S = 12


class Thread(NamedTuple):
    name: str
    cpu_ns: int
    runs: int


def threads(pids: list[int]) -> dict[Path, Thread]:
    found = {}
    for folder in (it for pid in pids for it in Path(f"/proc/{pid}/task").iterdir()):
        with suppress(FileNotFoundError, ProcessLookupError):
            cpu_ns, _, runs = map(int, (folder / "schedstat").read_text().split())
            found[folder] = Thread((folder / "comm").read_text().rstrip("-0123456789\n"), cpu_ns, runs)
    return found


def measure(title: str, pids: list[int], seconds: float) -> None:
    time.sleep(SETTLE_S)
    began, before = time.monotonic(), threads(pids)
    time.sleep(seconds)
    span, after = time.monotonic() - began, threads(pids)
    cpu_ns, runs = Counter[str](), Counter[str]()
    for key, thread in after.items():
        old = before.get(key, Thread("", 0, 0))
        cpu_ns[thread.name] += thread.cpu_ns - old.cpu_ns
        runs[thread.name] += thread.runs - old.runs
    counts, each = Counter(thread.name for thread in after.values()), span * len(pids)
    print(f"{title}: {cpu_ns.total() / span / 1e9:.3f} cores; for each server,", end=" ")
    print(f"{len(after) / len(pids):.1f} threads and {runs.total() / each:.1f} wake-ups a second")
    for name, spent in cpu_ns.most_common():
        print(f"  {name:16}{counts[name] / len(pids):5.1f} threads{runs[name] / each:7.1f} wake-ups{spent / each / 1e3:7.0f} us")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("weir", type=Path)
    parser.add_argument("nodes", type=int)
    parser.add_argument("--seconds", type=float, default=5)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:

        def weir(*words: str) -> bytes:
            return subprocess.check_output([arguments.weir, *words], env={**os.environ, "WEIR_CLUSTER": f"{folder}/c"})

        Path(folder, "p.toml").touch()
        try:
            weir("up", f"--pipeline={folder}/p.toml", f"--nodes={arguments.nodes}", "--memory=32MiB", "--spill=1MiB")
            nodes = json.loads(weir("status", "--json"))["nodes"]
            pids = [node["pid"] for node in nodes]
            measure("New", pids, arguments.seconds)
            for node in nodes:
                Path(node["mount"], node["name"]).write_text("x")
            measure("Used", pids, arguments.seconds)
        finally:
            weir("down", "--discard")


if __name__ == "__main__":
    main()
