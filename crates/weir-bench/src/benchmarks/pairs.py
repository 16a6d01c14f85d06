"""The telescope's drills `write` and `read`, through Python's own buffered files. It takes their options."""

import argparse
import json
import os
import random
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

# No size of call divides it, so bytes from another offset fail the check.
PERIOD = 1_048_583


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser()
    parser.add_argument("role", choices=["write", "read"])
    for name in "root", "logs":
        parser.add_argument(f"--{name}", type=Path)
    for name in "task", "seed", "files", "size", "call":
        parser.add_argument(f"--{name}", type=int)
    for name in "gate", "uneven", "threaded", "delete", "poll":
        parser.add_argument(f"--{name}", action="store_true")
    parser.add_argument("--pace", choices=["0"])
    return parser.parse_args()


def pieces(noise: memoryview, start: int, size: int, call: int) -> Iterator[memoryview]:
    for offset in range(0, size, call):
        at = (start + offset) % PERIOD
        yield noise[at : at + min(call, size - offset)]


def write(path: Path, contents: Iterator[memoryview]) -> int:
    """Gives the time at which it began to close the file."""
    with open(path, "wb") as file:
        file.writelines(contents)
        return time.time_ns()


def read(path: Path, contents: Iterator[memoryview], call: int) -> int:
    """Gives the time of the end-of-file."""
    seen = bytearray(call)
    with open(path, "rb") as file:
        for piece in contents:
            count = file.readinto(seen)
            if (seen if count == call else seen[:count]) != piece:
                sys.exit(f"{path} has wrong bytes before offset {file.tell()}")
        if file.read(1):
            sys.exit(f"{path} is too long")
        return time.time_ns()


def main() -> None:
    args = parse()
    dice = random.Random(args.seed + args.task)
    noise = memoryview(dice.randbytes(PERIOD) * (2 + args.call // PERIOD))
    folder = args.root / f"task{args.task}"
    if args.role == "write":
        folder.mkdir(parents=True, exist_ok=True)
    if args.threaded:
        threading.Thread(target=threading.Event().wait, daemon=True).start()
    with open(args.logs / f"{args.role}-{args.task}.jsonl", "w") as log:
        if args.gate:
            sys.stdin.read()
        for index in range(args.files):
            size = round(args.size * dice.uniform(0.75, 1.25)) if args.uneven else args.size
            contents = pieces(noise, dice.randrange(PERIOD), size, args.call)
            path, began_ns = folder / f"{args.task}-{index}.dat", time.time_ns()
            while args.poll and not (path.exists() and path.stat().st_size == size):
                time.sleep(0.0005)
            ended_ns = write(path, contents) if args.role == "write" else read(path, contents, args.call)
            if args.delete:
                os.remove(path)
            timing = {"role": args.role, "series": args.task, "index": index, "bytes": size}
            timing |= {"began_ns": began_ns, "ended_ns": ended_ns, "done_ns": time.time_ns()}
            timing |= dict.fromkeys(["longest_call_ns", "create_ns", "cpu_ns", "digest"], 0)
            print(json.dumps({"file": timing}), file=log)


main()
