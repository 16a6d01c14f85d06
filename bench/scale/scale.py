#!/usr/bin/env python3
"""Measures a cluster of many hosts. journal/earlier-figures.md says how to run it."""

import argparse
import json
from collections import defaultdict
from pathlib import Path

from host import Host
from phases import PHASES


def run_phase(arguments: argparse.Namespace) -> None:
    run = f"{arguments.phase}{arguments.attempt}"
    host = Host(arguments.index, arguments.count, arguments.names, arguments.port, arguments.mount, arguments.out, run)
    figures = {phase.__name__: phase for phase in PHASES}[arguments.phase](host)
    (host.out / f"{run}.{host.index}.figures").write_text(json.dumps(figures))


def summarise(arguments: argparse.Namespace) -> None:
    values: dict[tuple[str, str], list[tuple[float, str]]] = defaultdict(list)
    for path in sorted(arguments.folder.rglob(f"{arguments.only}*.figures")):
        run, index = path.stem.split(".")
        for name, numbers in json.loads(path.read_text()).items():
            values[run, name] += [(number, index) for number in numbers]
    print(f"{'':56}{'count':>7}{'least':>11}{'median':>11}{'p99':>11}{'most':>11}  on host")
    for (run, name), found in sorted(values.items()):
        found.sort()
        picks = [found[int(share * (len(found) - 1))][0] for share in (0, 0.5, 0.99, 1) if found]
        columns = "".join(f" {pick:10.3f}" for pick in picks)
        print(f"{run + ', ' + name:56}{len(found):7}{columns}  {' '.join(host for _, host in found[:-4:-1])}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    actions = parser.add_subparsers(required=True)
    run = actions.add_parser("run", help="play this host's part in a phase")
    run.add_argument("phase", choices=[phase.__name__ for phase in PHASES])
    run.add_argument("--index", type=int, required=True, help="this host's place, from 0")
    run.add_argument("--count", type=int, required=True, help="how many hosts there are")
    run.add_argument("--names", required=True, help="the hosts' names, with %%d for the index")
    run.add_argument("--port", type=int, default=7745, help="this port and the next must be free")
    run.add_argument("--mount", type=Path, required=True)
    run.add_argument("--out", type=Path, required=True, help="a local folder for the figures")
    run.add_argument("--attempt", type=int, default=1, help="use a new one to repeat a phase")
    run.set_defaults(action=run_phase)
    summary = actions.add_parser("summary", help="sum up all hosts' figures")
    summary.add_argument("folder", type=Path)
    summary.add_argument("--only", default="", help="a phase")
    summary.set_defaults(action=summarise)
    arguments = parser.parse_args()
    arguments.action(arguments)


if __name__ == "__main__":
    main()
