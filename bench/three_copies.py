#!/usr/bin/env python3
"""What a third copy costs, and what it is for. Each mode starts a cluster of its own on this host.

cost:   times the same writes with each number of copies in turn, and checks every byte.
losses: kills two nodes at once under writers, wipes their disks, and reads every committed file.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

MIB = 1 << 20
BLOCK = random.Random(0).randbytes(MIB)
SIZES = [0, 100, 8000, 8000, 300_000, 3 * MIB]


class Cluster:
    def __init__(self, weir: Path, folder: Path) -> None:
        self.command = [str(weir.resolve()), "--cluster", str(folder)]

    def weir(self, *args: str) -> str:
        return subprocess.run([*self.command, *args], check=True, text=True, stdout=subprocess.PIPE).stdout

    def wait_healthy(self) -> list[Any]:
        """Returns its nodes."""
        deadline = time.monotonic() + 120
        while not (status := json.loads(self.weir("status", "--json")))["healthy"]:
            if time.monotonic() > deadline:
                sys.exit(f"the cluster stays unhealthy: {status['problems']}")
            time.sleep(0.1)
        return list(status["nodes"])


def content(name: str) -> bytes:
    rng = random.Random(name)
    return rng.randbytes(rng.choice(SIZES))


def is_whole(path: Path) -> bool:
    try:
        found = path.read_bytes()
    except OSError:
        return False
    if found != content(path.name):
        raise AssertionError(f"{path} has wrong bytes")
    return True


def write_until(stop: threading.Event, folder: Path, prefix: str) -> list[str]:
    """Returns the files that were read to their ends, and so were committed."""
    names: list[str] = []
    with contextlib.suppress(OSError):
        while not stop.is_set():
            path = folder / f"{prefix}-{len(names)}"
            draft = path if len(names) % 4 else folder.parent.parent / path.name
            draft.write_bytes(content(path.name))
            draft.rename(path)
            if not is_whole(path):
                break
            names.append(f"{folder.name}/{path.name}")
    return names


def losses(cluster: Cluster, copies: int, seeds: range) -> int:
    """Each trial also reads the files of the one before, whose copies repair has made."""
    earlier: list[str] = []
    failures = 0
    nodes = cluster.wait_healthy()
    for seed in seeds:
        rng, stop = random.Random(seed), threading.Event()
        tops = [Path(node["mount"], str(copies)) for node in nodes]
        *victims, reader = rng.sample(range(len(nodes)), 3)
        for top in tops:
            (top / str(seed)).mkdir(parents=True, exist_ok=True)
        with ThreadPoolExecutor(len(nodes)) as pool:
            writers = [pool.submit(write_until, stop, top / str(seed), f"{seed}-{nth}") for nth, top in enumerate(tops)]
            time.sleep(rng.uniform(0.2, 1))
            for which in signal.SIGSTOP, signal.SIGKILL:
                for victim in victims:
                    os.kill(nodes[victim]["pid"], which)
            killed = time.monotonic()
            stop.set()
        names = [name for writer in writers for name in writer.result()]
        lost = [name for name in earlier + names if not is_whole(tops[reader] / name)]
        read = time.monotonic()
        shutil.rmtree(tops[reader] / str(seed - 1), ignore_errors=True)
        # These are outside the rule, and would leave the cluster unhealthy if they were lost.
        for draft in tops[reader].parent.glob(f"{seed}-*"):
            draft.unlink()
        for victim in victims:
            shutil.rmtree(nodes[victim]["data_dir"])
        cluster.weir("up")
        nodes = cluster.wait_healthy()
        print(f"seed {seed}: {len(lost)} of {len(earlier + names)} lost, all read {read - killed:.1f} s after the kill, "
              f"healthy {time.monotonic() - read:.1f} s later", flush=True)
        earlier, failures = [name for name in names if name not in lost], failures + bool(lost)
    print(f"with {copies} copies, {failures} of {len(seeds)} trials lost a committed file")
    return failures


def write_large(folders: list[Path]) -> str:
    """1 GiB in all. Outside a task, a close returns once every copy is confirmed."""
    paths, blocks = [folder / f"large-{nth}" for nth, folder in enumerate(folders)], 1024 // len(folders)

    def write(path: Path) -> None:
        with path.open("wb", buffering=0) as file:
            file.writelines([BLOCK] * blocks)

    began = time.monotonic()
    with ThreadPoolExecutor(len(paths)) as pool:
        list(pool.map(write, paths))
    seconds = time.monotonic() - began
    for path in paths:
        with path.open("rb") as file:
            if not all(file.read(MIB) == block for block in [BLOCK] * blocks + [b""]):
                raise AssertionError(f"{path} has wrong bytes")
    return f"{len(paths) * blocks * MIB / seconds / 1e9:.2f} GB/s"


def each_small(folder: Path, act: Callable[[Path], object]) -> str:
    paths, began = [folder / f"small-{nth}" for nth in range(300)], time.monotonic()
    for path in paths:
        act(path)
    seconds = time.monotonic() - began
    if any(path.read_bytes() != BLOCK[:8000] for path in paths):
        raise AssertionError(f"a file in {folder} has wrong bytes")
    return f"{seconds / len(paths) * 1e3:.2f} ms"


def cost(cluster: Cluster, copies: int) -> None:
    folders = [Path(node["mount"], str(copies)) for node in cluster.wait_healthy()]
    drafts = folders[0].parent / "drafts"
    for folder in [*folders, drafts]:
        folder.mkdir(exist_ok=True)
    one, every = write_large(folders[:1]), write_large(folders)
    small, _ = (each_small(folder, lambda path: path.write_bytes(BLOCK[:8000])) for folder in (folders[0], drafts))
    (folders[0] / "renamed").mkdir()
    rename = each_small(folders[0] / "renamed", lambda path: (drafts / path.name).rename(path))
    print(f"{copies} copies: one writer {one}, one on each node {every}, a small file {small}, a rename {rename}", flush=True)
    shutil.rmtree(folders[0])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["cost", "losses"])
    parser.add_argument("weir", type=Path)
    parser.add_argument("--copies", type=int, nargs="+", choices=[2, 3], help="default: both for cost, 3 for losses")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--first", type=int, default=0, help="the first seed of losses")
    parser.add_argument("--count", type=int, help="default: 4 rounds of cost, 100 trials of losses")
    args = parser.parse_args()
    counts = args.copies or ([2, 3] if args.mode == "cost" else [3])
    with tempfile.TemporaryDirectory() as scratch:
        cluster, rules = Cluster(args.weir, Path(scratch, "cluster")), Path(scratch, "rules.toml")
        rules.write_text("".join(f'[[files]]\npath = "{n}/**"\ncommit = "close"\n' + "copies = 3\n" * (n == 3) for n in counts))
        memory = "4GiB" if args.mode == "cost" else "512MiB"
        cluster.weir("up", "--nodes", str(args.nodes), "--pipeline", str(rules), "--memory", memory, "--spill", "1GiB")
        try:
            if args.mode == "losses":
                seeds = range(args.first, args.first + (args.count or 100))
                return int(sum(losses(cluster, copies, seeds) for copies in counts) > 0)
            for copies in counts * (args.count or 4):
                cost(cluster, copies)
            return 0
        finally:
            cluster.weir("down", "--discard")


if __name__ == "__main__":
    sys.exit(main())
