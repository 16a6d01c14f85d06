"""The measurements. Every host runs the same phase at once, and returns lists of figures."""

import itertools
import json
import os
import selectors
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable

from host import Figures, Host, bytes_sent, gather, receive, server_folder, server_rates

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


def call_bytes(host: Host) -> int:
    return min(max(1 << (host.shape.chunk_bytes // 8).bit_length(), 4096), 1 << 20)


def night_options(host: Host) -> list[object]:
    shape = host.shape
    calibrators = shape.tasks * (host.count - host.ingesters - shape.imagers)
    return [
        *["--writers", shape.tasks * host.ingesters, "--calibrators", calibrators, "--imagers", shape.imagers],
        *["--scans", shape.scans, "--chunk", shape.chunk_bytes, "--pace", shape.chunk_bytes // shape.scan_s, "--gap", shape.gap_s],
        *["--call", call_bytes(host), "--calibrate-work", 1, "--image-work", 1, "--scheduled", "--order", "each"],
    ]


def start_night(host: Host) -> tuple[str, float, list["subprocess.Popen[str]"]]:
    """Starts this host's tasks, and gives their step and when they begin. The last hosts only image."""
    shape, imager = host.shape, host.count - 1 - host.index
    start = host.meet() + 4 + shape.tasks // 20
    step, place = ("ingest", host.index) if host.reader < 0 else ("calibrate", host.reader)
    numbers = range(shape.tasks * place, shape.tasks * (place + 1))
    if imager < shape.imagers:
        step, numbers = "image", range(imager, imager + 1)
    return step, start, [telescope(host, step, start, number, step, *night_options(host)) for number in numbers]


def align_logs(host: Host) -> None:
    """Puts the telescope's logs on the first host's clock."""
    for log in (host.out / host.run).glob("*.jsonl"):
        entries = [json.loads(line) for line in log.read_text().splitlines()]
        for entry, moment in itertools.product(entries, ["began_ns", "ended_ns", "done_ns"]):
            entry["file"][moment] += int(1e9 * host.offset_s)
        log.write_text("".join(json.dumps(entry) + "\n" for entry in entries))


def night(host: Host) -> Figures:
    """Scans of the real shape. `weir-telescope summary` reads the logs."""
    shape, sent = host.shape, bytes_sent() if host.index == 0 else 0
    step, start, tasks = start_night(host)
    figures = server_rates(step, start, shape.scans * (shape.scan_s + shape.gap_s) - shape.gap_s) | gather(tasks)
    align_logs(host)
    host.meet()
    written = 2 * shape.scans * shape.tasks * host.ingesters * shape.chunk_bytes
    return figures | {"bytes sent for each written": [(bytes_sent() - sent) / written] if host.index == 0 else []}


def orphan(host: Host) -> Figures:
    """A night with `--imagers 1`, whose server is killed in the first scan. The host before it takes over a second later."""
    _, start, tasks = start_night(host)
    time.sleep(max(0.0, start + host.shape.scan_s / 2 - time.time()))
    if host.index == host.count - 1:
        os.kill(int(server_folder().name), signal.SIGKILL)
    elif host.index == host.count - 2:
        time.sleep(1)
        tasks.append(telescope(host, "image", start, 0, "image", *night_options(host)))
    figures = gather(tasks)
    align_logs(host)
    return figures


def fan_in(host: Host, hub: int, senders: range, each_bytes: int, rounds: int) -> list[float]:
    """The seconds until a sender has the answer that `hub` gives when it has all senders' bytes, over open connections."""
    port, period = host.port + 1, 1 + each_bytes * len(senders) / 100e6
    if host.index == hub:
        with socket.create_server(("", port), backlog=len(senders)) as server, selectors.DefaultSelector() as ready:
            host.meet()
            links, buffer = [server.accept()[0] for _ in senders], bytearray(1 << 20)
            for link in links:
                ready.register(link, selectors.EVENT_READ, link)
            for _ in range(rounds):
                left = each_bytes * len(senders)
                while left:
                    left -= sum(key.data.recv_into(buffer) for key, _ in ready.select())
                for link in links:
                    link.sendall(struct.pack("d", 0))
        return []
    start, payload, times = host.meet(), bytes(each_bytes), []
    if host.index in senders:
        with socket.create_connection((host.names % hub, port)) as link:
            for moment in (start + nth * period for nth in range(rounds)):
                time.sleep(max(0.0, moment - time.time()))
                link.sendall(payload)
                receive(link)
                times.append(time.time() - moment)
    return times


def floors(host: Host) -> Figures:
    """What a scan's steps cost without weir: over plain TCP from all calibrating hosts, and on tmpfs."""
    shape, last = host.shape, host.count - 1
    senders, chunks = range(host.ingesters, host.count - shape.imagers), shape.tasks * host.ingesters
    figures = {
        "TCP: a word to one host and back, s": fan_in(host, 1, senders, 8, 3),
        "TCP: each chunk's last call, s": fan_in(host, last, senders, chunks * call_bytes(host) // len(senders), 3),
        "TCP: a scan, s": fan_in(host, last, senders, chunks * shape.chunk_bytes // len(senders), 1),
    }
    if host.index != last:
        return figures
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        times = subprocess.check_output(["weir-telescope", "floor", folder, *map(str, night_options(host))])
    return figures | {f"imaging on tmpfs, {order}, s": [seconds] for order, seconds in json.loads(times)}


def clear(host: Host) -> Figures:
    """Removes the raw files of the night with the same attempt number."""
    folder = host.mount / host.run.replace("clear", "night") / "raw"
    if host.index != host.count - 1:
        return {}
    began = time.time()
    subprocess.run(["rm", "-r", folder], check=True)
    return {"rm -r, ms a file": [1000 * (time.time() - began) / (host.shape.scans * host.shape.tasks * host.ingesters)]}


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


PHASES: list[Callable[[Host], Figures]] = [up, idle, night, orphan, floors, clear, ring, tcp, polled, fire, popular, doomed]
