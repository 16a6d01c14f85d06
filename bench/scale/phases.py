"""The measurements. Every host runs the same phase at once, and returns lists of figures."""

import json
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable

from host import Figures, Host, gather, server_rates

TASKS = 8
FILES_PER_INGESTER = 250
PERIOD_S = 2.0
RING_FILES = 24
RING_FILE_BYTES = 32_000_000


def up(host: Host) -> Figures:
    start = host.meet()
    time.sleep(max(0.0, start - time.time()))
    subprocess.run(["weir", "up"], check=True, stdout=subprocess.DEVNULL)
    list(host.mount.iterdir())
    return {"start to a working mount, s": [time.time() - start], "round trip, ms": [1000 * host.round_trip_s], "clock behind by, ms": [1000 * host.offset_s]}


def idle(host: Host) -> Figures:
    return server_rates("idle", host.meet(), 15)


def telescope(host: Host, step: str, start: float, task: int, *words: object) -> "subprocess.Popen[str]":
    logs = host.out / host.run
    logs.mkdir(exist_ok=True)
    common = ["--root", host.root, "--seed", host.seed, "--logs", logs, "--start-at", start]
    return host.task(step, "weir-telescope", *words, "--task", task, *common)


def stream(host: Host, start: float, *shape: object) -> Figures:
    """Each host writes a series of files, and the next host follows it."""
    writer = telescope(host, "write", start, host.index, "drill", "write", *shape)
    reader = telescope(host, "read", start, (host.index + 1) % host.count, "drill", "read", "--delete", *shape)
    figures = gather([writer, reader])
    lines = (host.out / host.run / f"read-{(host.index + 1) % host.count}.jsonl").read_text().splitlines()
    files = [json.loads(line)["file"] for line in lines]
    span_ns = files[-1]["done_ns"] - min(file["began_ns"] for file in files)
    return figures | {"MB/s a node": [1000 * sum(file["bytes"] for file in files) / span_ns]}


def ring(host: Host) -> Figures:
    return stream(host, host.meet(), "--files", RING_FILES, "--size", RING_FILE_BYTES, "--uneven")


def tcp(host: Host) -> Figures:
    """The ring's bytes over plain TCP, which is the network's limit for it."""
    left, port = RING_FILES * RING_FILE_BYTES, host.port + 1

    def send() -> None:
        time.sleep(max(0.0, start - time.time()))
        with server.accept()[0] as link:
            for _ in range(RING_FILES * RING_FILE_BYTES // len(block)):
                link.sendall(block)

    block, buffer = os.urandom(1_000_000), bytearray(1 << 20)
    with socket.create_server(("", port)) as server:
        start = host.meet()
        threading.Thread(target=send).start()
        with socket.create_connection((host.names % ((host.index + 1) % host.count), port), timeout=100) as link:
            while left:
                left -= link.recv_into(buffer)
    return {"MB/s a node": [RING_FILES * RING_FILE_BYTES / 1e6 / (time.time() - start)]}


def polled(host: Host) -> Figures:
    """One directory of growing files, polled first from 3 hosts, then from all that read."""
    opens, span = host.meet(), 15
    start, files, folder = opens + 25, FILES_PER_INGESTER * host.ingesters, host.root / "polled"
    timing = {"folder": folder, "start": start, "period": PERIOD_S}
    tasks = []
    if host.reader < 0:
        first = FILES_PER_INGESTER * host.index
        for n in range(TASKS):
            own = [first + n, first + FILES_PER_INGESTER, TASKS]
            tasks.append(host.program("write", "grow", files=own, opens=opens, rounds=32, **timing))
    figures: Figures = {}
    for label, begin, hosts in [("3 hosts poll", start + 4, 3), ("all poll", start + 26, host.count)]:
        time.sleep(max(0.0, begin - 4 - time.time()))
        if 0 <= host.reader < hosts:
            poll = {"files": files, "begin": begin, "end": begin + span + 2, "rate": 100, "label": label}
            tasks += [host.program("read", "poll", **poll, **timing) for _ in range(TASKS)]
        figures |= server_rates(label, begin + 2, span)
    if host.index == host.count - 1:
        tasks.append(host.program("look", "listing", folder=folder, files=files, begin=start + 46))
    return figures | gather(tasks)


def fire(host: Host) -> Figures:
    start, step = host.meet(), "write" if host.index == 1 else "read"
    if host.index != 1 and host.reader < 0:
        return {}
    return gather([host.program(step, "fire", root=host.root, start=start, rounds=6, is_writer=step == "write")])


def popular(host: Host) -> Figures:
    """Every reading host reads one file at once. Compare `weir status --json` before and after."""
    start, shape = host.meet(), ["--files", 1, "--size", "32MB"]
    if host.index == 1:
        return gather([telescope(host, "write", start - 3, 0, "drill", "write", *shape)])
    if host.reader < 0:
        return {}
    figures = gather([telescope(host, "read", start, 0, "drill", "read", *shape)])
    return figures | {"seconds to read it": [time.time() - start]}


def doomed(host: Host) -> Figures:
    """Host 1 holds 10,000 files open, and all readers follow or poll them. Destroy it meanwhile."""
    opens, files, rounds = host.meet(), 10_000, 12
    folder, start, period = host.root / "doomed", opens + 75, 10.0
    timing = {"folder": folder, "start": start, "period": period}
    if host.index == 1:
        own = [[n, files, TASKS] for n in range(TASKS)]
        return gather([host.program("write", "grow", files=part, opens=opens, rounds=rounds, **timing) for part in own])
    if host.reader < 0:
        return {}
    follow = {"folder": folder, "begin": start, "rounds": rounds, "offset": host.offset_s}
    tasks = [host.program("read", "follow", file=(host.reader * TASKS + n) * 7 % files, **follow) for n in range(TASKS)]
    tasks.append(host.program("read", "poll", files=files, begin=start, end=start + 80, rate=100, label="doomed", **timing))
    return gather(tasks)


PHASES: list[Callable[[Host], Figures]] = [up, idle, ring, tcp, polled, fire, popular, doomed]
