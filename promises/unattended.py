"""A night on 50 servers with nobody awake, while nodes are killed, paused and cut off, and some never come back.

usage: sudo python3 -m promises.unattended WEIR [--minutes 60] [--gap 60] [--seed 1]

Nothing here retries a task or mends a file. It does only what a service manager would: it starts a
server again when its host is back, and that server's worker. The imagers come a third of the way
through the night, so the backlog outgrows memory and spill.

It exits 0 if every scan has a saved image, made from the right bytes of every chunk whose ingest
committed and marked if it lacks one, and if no match succeeded twice.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises import unattended_steps as steps
from promises.cluster import Cluster, Node, enter_private_folder

SERVERS, INGESTERS, IMAGERS = 50, 20, 4
CHUNKS = INGESTERS * steps.CHUNKS_EACH
MOST_GONE = {"ingest": 3, "calibrate": 4, "image": 1}
SECONDS_TO_END = 600
PROGRAM = [sys.executable, "-IS", steps.__file__]
RULES = f"""
[steps.calibrate]
retry = "clean"

[steps.image]
retry = "clean"

[[files]]
path = "raw/*/*.vis"
writer = "ingest"
readers = ["calibrate"]
commit = "close"
stream = true
keep = {{ until = "cal/{{1}}/{{2}}.vis" }}

[[files]]
path = "cal/*/*.vis"
writer = "calibrate"
readers = ["image"]
commit = "close"
keep = {{ until = "images/{{1}}.fits" }}

[[directories]]
path = "cal/*"
writer = "calibrate"
readers = ["image"]
commit = {{ files = {CHUNKS}, matching = "*.vis" }}
at_least = "70%"
deadline = "45s"

[[files]]
path = "images/*.fits"
writer = "image"
save_to = "results"
"""


class Night:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.folder, self.draw = args, folder, random.Random(args.seed)
        self.log = (folder / "night.log").open("a", buffering=1)
        (folder / "pipeline.toml").write_text(RULES)
        (folder / "overflow").mkdir()
        os.environ[steps.FINDINGS] = str(folder / "findings")
        (folder / "findings").touch()
        flags = ["--overflow", str(folder / "overflow")]
        self.cluster = Cluster(args.weir, str(folder), SERVERS, str(folder / "pipeline.toml"), "48MiB", "16MiB", flags)
        roles = ["ingest"] * INGESTERS + ["image"] * IMAGERS + ["calibrate"] * (SERVERS - INGESTERS - IMAGERS)
        self.draw.shuffle(roles)
        self.roles = dict(zip(self.cluster.nodes, roles, strict=True))
        self.gone: set[Node] = set()
        self.scans = [f"{number:04}" for number in range(int(60 * args.minutes / steps.SCAN_SECONDS))]
        self.committed: set[str] = set()
        self.longest_call = 0.0
        self.counts: Counter[str] = Counter()
        self.dawn, self.stopped = threading.Event(), threading.Event()

    def say(self, *words: object) -> None:
        print(time.strftime("%T"), *words, file=self.log)

    def keep_worker(self, node: Node) -> None:
        """Starts the node's worker again until its step has ended."""
        step = self.roles[node]
        each, names = ("raw/*/*.vis", ["{1}", "{2}"]) if step == "calibrate" else ("cal/*", ["{1}"])
        flags = ["--node", node.name, "--step", step, "--each", each, "--slots", "4"]
        while node not in self.gone and not self.stopped.wait(1):
            words = [*node.inside, self.args.weir, "work", *flags, "--", *PROGRAM, step, *names]
            status = subprocess.run(words, stdin=subprocess.DEVNULL, stderr=self.log, check=False).returncode
            self.say(node.name, step, "worker exited with", status)
            if status in (0, 1):
                return

    def ingest(self, node: Node, share: int, scan: str, start: float) -> None:
        flags = ["--node", node.name, "--step", "ingest", "--task", f"{scan}-{share}"]
        words = ["run", *flags, "--", *PROGRAM, "ingest", scan, str(share), str(start)]
        status, output, errors = self.cluster.command(*words, timeout=SECONDS_TO_END, inside=node.inside)
        if status == 0:
            self.committed.update(f"{scan}/{chunk}" for chunk in steps.chunks_of(share))
            self.longest_call = max(self.longest_call, float(output))
            if float(output) > 1:
                self.say(node.name, "ingest of", scan, "had a call of", output.strip(), "s")
        else:
            self.counts["failed ingest tasks"] += 1
            self.say(node.name, "ingest of", scan, "gave", status, errors[-300:].strip())

    def fault(self) -> None:
        node = self.draw.choice([node for node in self.cluster.nodes if node not in self.gone])
        kind, seconds = self.draw.choice(["kill", "pause", "cut", "kill for good"]), self.draw.uniform(2, 25)
        role = self.roles[node]
        if kind == "kill for good" and sum(self.roles[other] == role for other in self.gone) == MOST_GONE[role]:
            kind = "kill"
        self.say("FAULT", kind, node.name, role, f"{seconds:.0f} s")
        self.counts[kind] += 1
        if kind == "kill for good":
            self.gone.add(node)
            self.cluster.kill(node)
        elif kind == "kill":
            self.cluster.kill(node)
            time.sleep(seconds)
            self.cluster.start(node)
        elif kind == "pause":
            node.signal(signal.SIGSTOP)
            time.sleep(seconds)
            node.signal(signal.SIGCONT)
        else:
            node.unplug(seconds)

    def faults(self) -> None:
        due = time.monotonic() + self.args.gap
        while not self.dawn.wait(max(0, due - time.monotonic())):
            self.fault()
            due += self.args.gap

    def watch(self) -> None:
        """Records the status, and the overflow's greatest size."""
        with (self.folder / "status.log").open("a", buffering=1) as log:
            while not self.stopped.wait(15):
                print(time.strftime("%T"), self.cluster.command("status")[1], file=log)
                self.counts["most MB in the overflow"] = max(self.counts["most MB in the overflow"], self.overflow_mb())

    def overflow_mb(self) -> int:
        usage = subprocess.run(["du", "-sBMB", self.folder / "overflow"], capture_output=True, text=True, check=False)
        return int(usage.stdout.split("MB")[0])

    def run(self, pool: ThreadPoolExecutor) -> None:
        limit = time.monotonic() + SECONDS_TO_END
        while not self.cluster.status()["healthy"]:
            if time.monotonic() > limit:
                raise TimeoutError("the cluster did not form")
            time.sleep(1)
        of = {step: [node for node, role in self.roles.items() if role == step] for step in MOST_GONE}
        workers = [pool.submit(self.keep_worker, node) for node in of["calibrate"]]
        pool.submit(self.watch)
        jobs, dusk = [pool.submit(self.faults)], time.monotonic() + 5
        for number, scan in enumerate(self.scans):
            start = dusk + number * steps.SCAN_SECONDS
            time.sleep(max(0, start - time.monotonic()))
            jobs += [pool.submit(self.ingest, node, share, scan, start) for share, node in enumerate(of["ingest"])]
            if number == len(self.scans) // 3:
                workers += [pool.submit(self.keep_worker, node) for node in of["image"]]
        self.dawn.set()
        for job in jobs:
            job.result()
        self.cluster.must("finish", "ingest")
        self.say("ingest has ended")
        for worker in workers:
            worker.result(SECONDS_TO_END)
        self.say("the workers have ended")
        self.cluster.must("wait", "--saved", *[f"images/{scan}.fits" for scan in self.scans])
        self.counts["MB left in the overflow"] = self.overflow_mb()

    def note_unconfirmed_commits(self) -> None:
        """A task that failed may have committed some chunks. Those that have not been freed are still listed."""
        mount = Path(next(node.mount for node in self.cluster.nodes if node not in self.gone))
        for path in [*mount.glob("raw/*/*.vis"), *mount.glob("cal/*/*.vis")]:
            if steps.is_committed(str(path)):
                self.committed.add(f"{path.parent.name}/{path.stem}")

    def problems(self) -> list[str]:
        found = (self.folder / "findings").read_text().splitlines()
        for scan in self.scans:
            image = self.folder / f"results/images/{scan}.fits"
            if not image.exists():
                found.append(f"scan {scan} has no image")
                continue
            sums = dict(line.split() for line in image.read_text().splitlines())
            self.counts.update({"images": 1, "short images": int(len(sums) < CHUNKS), "chunks imaged": len(sums)})
            if any(digest != steps.digest(steps.calibrated(steps.sky(name))) for name, digest in sums.items()):
                found.append(f"image {scan} has wrong bytes")
            if lacks := sorted(name for name in self.committed if name.startswith(scan) and name not in sums):
                found.append(f"image {scan} lacks committed chunks: {' '.join(lacks)}")
            if Path(f"{image}.weir-incomplete").exists() != (len(sums) < CHUNKS):
                found.append(f"image {scan} has {len(sums)} of {CHUNKS} chunks, and its mark says otherwise")
        return found


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m promises.unattended", description=__doc__.splitlines()[0])
    parser.add_argument("weir", type=os.path.abspath, help="the program to check")
    parser.add_argument("--minutes", type=float, default=60, help="the length of the night")
    parser.add_argument("--gap", type=float, default=60, help="the seconds from one fault's start to the next")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    folder = enter_private_folder("weir-unattended-")
    night, problems = Night(args, folder), []
    with ThreadPoolExecutor(1000) as pool:
        try:
            night.run(pool)
            night.note_unconfirmed_commits()
        except (RuntimeError, OSError) as error:
            problems.append(f"the night did not end: {error!r}")
        finally:
            night.dawn.set()
            night.stopped.set()
            night.cluster.stop()
    problems += night.problems()
    print(*problems, json.dumps({**night.counts, "longest call of a writer that succeeded": night.longest_call}), sep="\n")
    if not problems:
        shutil.rmtree(folder)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
