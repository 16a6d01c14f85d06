#!/usr/bin/env python3
"""Runs a benchmark under perf, and says where the CPU time went for each GB that crossed loopback.

    sudo bench/budget.py target/release/weir bench pairs --cores 8 --calls 64KiB --systems weir

Nothing else should use loopback meanwhile.
"""

import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

SAMPLES_PER_S = 2000
# Each sample goes to the first row that matches its "thread [k] symbol" or "thread [.] symbol".
ROWS = {
    "first touch": r"init_pages|clear_page|clear_highpage",
    "catalog": r"^(catalog|standby|log|port) ",
    "programs' own work": r"weir_telescope::|memcmp|\] (reader|writer)$",
    "cipher": r"aes|gcm|ghash",
    "checksums, and copies with them": r"crc|checksum$",
    "programs' copies": r"^(weir-telescope|weir-peers|direct) .*\[\.\].*mem(move|cpy|set)",
    "servers' copies": r"\[\.\].*mem(move|cpy|set)",
    "kernel's copies": r"_copy_(to|from)_iter|rep_movs|memcpy|copy_user|copy_folio",
    "wake-ups": r"task_switch|spin_unlock_irq|sched|futex|wake|epoll|ep_poll",
    "rest of the kernel": r"\[k\]",
    "rest": r"",
}
COUNTS = {
    "context-switches": "sleeps and preemptions",
    "raw_syscalls:sys_enter": "system calls",
    "syscalls:sys_enter_sched_yield": "of which polls",
}


def loopback_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])


def output(command: list[str]) -> str:
    return subprocess.run(command, check=True, text=True, capture_output=True).stdout


def samples_by_row(profile: Path) -> Counter[str]:
    report = ["perf", "report", "-i", str(profile), "-q", "-n", "--sort", "comm,sym"]
    rows: Counter[str] = Counter()
    for line in filter(str.strip, output(report).splitlines()):
        _share, count, *place = line.split()
        where = " ".join(place)
        rows[next(row for row, like in ROWS.items() if re.search(like, where))] += int(count)
    return rows


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    known = output(["perf", "list", "--raw-dump"]).split()
    events = [event for event in COUNTS if event in known]
    with tempfile.TemporaryDirectory() as folder:
        profile, counts = Path(folder, "profile"), Path(folder, "counts")
        record = ["perf", "record", "-q", "-e", "cpu-clock", "-F", str(SAMPLES_PER_S)]
        stat = ["perf", "stat", "-x,", "-e", ",".join(events), "-o", str(counts)]
        before = loopback_bytes()
        subprocess.run([*record, "-o", str(profile), *stat, *sys.argv[1:]], check=True)
        gb = (loopback_bytes() - before) / 1e9
        rows = samples_by_row(profile)
        counted = re.findall(r"^(\d+),,([^,]+),", counts.read_text(), re.MULTILINE)
    print(f"CPU-s/GB, over {gb:.1f} GB")
    for row in ROWS:
        print(f"{rows[row] / SAMPLES_PER_S / gb:7.3f} {row}")
    print("For each MB")
    for count, event in counted:
        print(f"{int(count) / gb / 1000:7.1f} {COUNTS[event]}")


if __name__ == "__main__":
    main()
