#!/usr/bin/env python3
"""What a task for each chunk costs, on local nodes. It needs `cc`, and cores on which nothing else runs.

    taskset -c 0-7 bench/attempts/attempts.py target/release/weir work

`work` calibrates each chunk of 100 KB in an attempt of `weir work`, and `run` in tasks that last all night.
`true` and `output` run 1,600 attempts that do nothing, or write two bytes.
"""

import argparse
import json
import os
import re
import resource
import statistics
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

RULES = """
steps.ingest.tasks = {ingests}
files = [
  {{ path = "raw/*/*.vis", writer = "ingest", readers = ["calibrate"], commit = "close", stream = true, keep.until = "cal/{{1}}/{{2}}.vis" }},
  {{ path = "cal/*/*.vis", writer = "calibrate", readers = ["image"], commit = "close", keep.until = "images/{{1}}.fits" }},
  {{ path = "images/*.fits", writer = "image", commit = "close" }},
  {{ path = "in/*", writer = "ingest", commit = "close" }},
]
directories = [{{ path = "cal/*", writer = "calibrate", readers = ["image"], commit = {{ files = {chunks}, matching = "*.vis" }} }}]
"""
THREADS = {"catalog": "^catalog", "log": "^log", "FUSE": "fuse", "links": "^weir$", "runtime": "tokio", "rest of servers": ""}


class Cluster:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.weir: str = options.weir
        self.steps, self.times = str(folder / "steps"), tempfile.NamedTemporaryFile("r", dir="/dev/shm")  # noqa: SIM115
        subprocess.run(["cc", "-O2", Path(__file__).with_name("steps.c"), "-o", self.steps], check=True)
        ingests = options.chunks if options.mode in ("work", "run") else 1
        (folder / "rules").write_text(RULES.format(chunks=options.chunks, ingests=ingests))
        os.environ["WEIR_CLUSTER"] = str(folder / "cluster")
        sizes = ["--nodes", str(options.nodes), "--memory", "2GiB", "--spill", "1GiB", "--log-size", "1GiB"]
        subprocess.run([self.weir, "up", *sizes, "--pipeline", folder / "rules"], check=True, capture_output=True)
        status = json.loads(subprocess.run([self.weir, "status", "--json"], stdout=subprocess.PIPE, check=False).stdout)
        self.nodes = status["nodes"]
        self.leaders = {group["name"]: group["nodes"][0] for group in status["catalog"]["groups"]}

    def run(self, node: int, step: str, *command: object) -> subprocess.Popen[bytes]:
        words = [str(word).replace("{mount}", self.nodes[node]["mount"]) for word in command]
        return subprocess.Popen([self.weir, "run", "--step", step, "--node", self.nodes[node]["name"], "--", *words])

    def work(self, node: int, step: str, each: str, slots: int, *command: object) -> subprocess.Popen[bytes]:
        options = ["--step", step, "--each", each, "--slots", str(slots), "--node", self.nodes[node]["name"]]
        return subprocess.Popen([self.weir, "work", *options, "--", *map(str, command)], stderr=subprocess.DEVNULL)

    def cpu(self) -> Counter[str]:
        """Milliseconds so far: of all our cores, of each kind of thread, and of each node's catalog thread."""
        spent = Counter[str]()
        for line in Path("/proc/stat").read_text().splitlines():
            core, *ticks = line.split()
            if re.fullmatch(r"cpu\d+", core) and int(core[3:]) in os.sched_getaffinity(0):
                spent["all"] += sum(int(ticks[column]) for column in (0, 1, 2, 5, 6)) * 10
        for node in self.nodes:
            for thread in Path(f"/proc/{node['pid']}/task").iterdir():
                try:
                    name, ms = (thread / "comm").read_text(), int((thread / "schedstat").read_text().split()[0]) // 10**6
                except OSError:
                    continue
                spent[next(kind for kind, pattern in THREADS.items() if re.search(pattern, name))] += ms
                spent[node["name"]] += ms * name.startswith("catalog")
        return spent

    def report(self, spent: Counter[str], count: int, seconds: float) -> None:
        others = spent["all"] - sum(spent[kind] for kind in THREADS)
        kinds = ", ".join(f"{kind} {spent[kind] / count:.1f}" for kind in THREADS)
        print(f"  CPU each {spent['all'] / count:.1f} ms: {kinds}, outside servers {others / count:.1f}")
        share = {node["name"]: spent[node["name"]] / seconds / 10 for node in self.nodes}
        leaders = " ".join(f"{share[name]:.0f}" for name in self.leaders.values())
        cores = spent["all"] / seconds / 10 / len(os.sched_getaffinity(0))
        print(f"  % busy: cores {cores:.0f}; catalog thread of root's and shards' leaders {leaders}, least {min(share.values()):.0f}")


def finish(tasks: list[subprocess.Popen[bytes]]) -> None:
    if failed := sum(task.wait() != 0 for task in tasks):
        raise SystemExit(f"{failed} tasks or workers have failed")


def night(cluster: Cluster, options: argparse.Namespace) -> None:
    chunks, scans, period = options.chunks, options.scans, options.seconds + options.gap
    writers, last = options.nodes * 2 // 5, options.nodes - 1
    calibrators, common = range(writers, last), (scans, cluster.times.name)
    calibrate, image = (cluster.steps, "calibrate", "{mount}"), (cluster.steps, "image", "{mount}", chunks, *common)
    start = time.time() + 2 + chunks / (130 if options.mode == "run" else 260)
    if options.mode == "work":
        places = [calibrators[worker % len(calibrators)] for worker in range(options.workers or len(calibrators))]
        slots = -(-chunks * (1 if options.gap else 2) // len(places))
        tasks = [cluster.work(node, "calibrate", "raw/*/*.vis", slots, *calibrate, "{2}", *common, "{1}") for node in places]
        tasks.append(cluster.work(last, "image", "cal/*", 2, *image, "{1}"))
    else:
        tasks = [cluster.run(last, "image", *image, scan) for scan in range(scans)]
        tasks += [cluster.run(calibrators[chunk % len(calibrators)], "calibrate", *calibrate, chunk, *common) for chunk in range(chunks)]
    pace = (*common, start, options.seconds, period)
    tasks += [cluster.run(chunk % writers, "ingest", cluster.steps, "ingest", "{mount}", chunk, *pace) for chunk in range(chunks)]

    def sample(scan: int) -> tuple[float, Counter[str]]:
        time.sleep(max(0, start + period * scan - 0.3 - time.time()))
        return time.time(), cluster.cpu()

    # The first scan starts the runners, and the last ends the tasks.
    (began, before), (ended, after) = sample(1), sample(scans - 1)
    finish(tasks)
    times: dict[tuple[str, int], float] = defaultdict(float)
    for what, scan, at in map(str.split, cluster.times):
        times[what, int(scan)] = max(times[what, int(scan)], float(at))

    def span(what: str) -> str:
        ms = [(times[what, scan] - times["closed", scan]) * 1000 for scan in range(1, scans - 1)]
        return f"{statistics.median(ms):.0f} ({min(ms):.0f}-{max(ms):.0f})"

    late = max(times["closed", scan] - (start + period * scan + options.seconds) for scan in range(1, scans - 1))
    print(f"{options.mode}: ms to the firing {span('fired')}, to the image {span('imaged')}; closes up to {late * 1000:.0f} late")
    cluster.report(after - before, chunks * (scans - 2), ended - began)


def rate(cluster: Cluster, options: argparse.Namespace) -> None:
    fill = f"cd {{mount}}; mkdir in out; for name in $(seq {options.chunks}); do echo > in/$name; done"
    finish([cluster.run(0, "ingest", "sh", "-ec", fill)])
    command = ["true"] if options.mode == "true" else [cluster.steps, "make", "{mount}/out/{1}"]
    began, before = time.time(), cluster.cpu()
    finish([cluster.work(node, "step", "in/*", options.slots, *command) for node in range(1, options.nodes)])
    seconds = time.time() - began
    print(f"{options.mode}: {options.chunks / seconds:.0f} tasks a second")
    cluster.report(cluster.cpu() - before, options.chunks, seconds)


def count_requests(logs: Path, count: int) -> None:
    kinds = Counter[str]()
    for log in logs.glob("*.log"):
        for request in re.findall(r" request=(.*)", log.read_text()):
            words = [word for word in re.findall("[A-Za-z]+", re.sub('".*?"|ShardId|TaskId|Incarnation', "", request[:200])) if word != "Queue"]
            kinds[" ".join(words[:2])] += 1
    print(f"  requests each {kinds.total() / count:.2f}:", ", ".join(f"{k} {n / count:.2f}" for k, n in kinds.most_common() if n > count / 50))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("weir")
    parser.add_argument("mode", choices=["work", "run", "true", "output"])
    for name, default in {"nodes": 5, "chunks": 1600, "scans": 4, "seconds": 5, "gap": 3, "slots": 8}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--workers", type=int, help="how many calibrate [default: one on each calibration node]")
    parser.add_argument("--count", action="store_true", help="count the catalog's requests, which spoils the times")
    parser.add_argument("--keep", type=Path, help="move the servers' logs to this folder")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if options.count:
        os.environ.setdefault("WEIR_LOG", "warn,weir_catalog::client=trace")
    is_night = options.mode in ("work", "run")
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        cluster = Cluster(options, Path(folder))
        try:
            (night if is_night else rate)(cluster, options)
        finally:
            subprocess.run([options.weir, "down", "--discard"], capture_output=True, check=False)
        logs = Path(folder, "cluster/logs")
        if options.count:
            count_requests(logs, options.chunks * (options.scans if is_night else 1))
        if options.keep:
            logs.rename(options.keep)


if __name__ == "__main__":
    main()
