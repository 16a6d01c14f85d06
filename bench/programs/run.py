#!/usr/bin/env python3
"""Times real programs on tmpfs and on weir, in turn, and checks that they read the same.

`scripts/setup test` installs them, but for aoflagger and python3-zarr. Writers run on one node, and readers on others.
"""

import argparse
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ENVIRONMENT = os.environ | {
    "OPENBLAS_NUM_THREADS": "1",
    "PYTHONDONTWRITEBYTECODE": "1",
    "PYTHONPATH": str(HERE.parents[1] / "examples/radio"),
}


@dataclass
class Program:
    name: str
    node: str
    # A shell line that is timed whole. Without one, the function of work.py times itself.
    line: str | None = None
    # A function of work.py that reads what the line has made.
    check: str | None = None


WSCLEAN = "wsclean -quiet -j 2 -size 256 256 -scale 5asec -niter 500 -mgain 0.8 -name sky a.ms"
# Each group works in a folder of its own. Nothing has been tuned to the last.
GROUPS = {
    "fits": [Program("fits_write", "n1"), Program("fits_spectra", "n3"), Program("fits_header", "n3")]
    + [Program("fits_read", "n2")],
    "hdf5": [Program("hdf5_append", "n1"), Program("hdf5_read", "n2")],
    "mmap": [Program("mmap_write", "n1"), Program("mmap_read", "n2")],
    "zarr": [Program("zarr_write", "n1"), Program("zarr_read", "n2")],
    "ms": [Program("ms_write", "n1"), *(Program(name, "n2") for name in ["ms_open", "ms_column", "ms_rows"])],
    "imaging": [Program("ms_write", "n1")]
    + [Program("aoflagger", "n3", "aoflagger -j 2 a.ms", "flags"), Program("wsclean", "n3", WSCLEAN, "image")],
    "untuned": [
        *(Program(name, "n1") for name in ["sqlite_bulk", "npz_write", "hdf5_groups", "fits_write"]),
        Program("fpack", "n2", "fpack -q1 4 a.fits"),
        Program("funpack", "n3", "rm a.fits; funpack a.fits.fz", "fits_read"),
        *(Program("fits_append", "n1"), Program("ms_write", "n1"), Program("ms_split", "n2")),
    ],
}


@dataclass
class Site:
    label: str
    folder: Path
    weir: str | None = None

    def run(self, node: str, line: str) -> str:
        command = ["bash", "-ec", f'cd "$WEIR_MOUNT"; {line}']
        if self.weir:
            command = [self.weir, "run", "--cluster", str(self.folder), "--step=any", "--node", node, "--", *command]
        environment = ENVIRONMENT | {"WEIR_MOUNT": str(self.folder)}
        ran = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=600, check=False)
        if ran.returncode != 0:
            sys.exit(f"{line} failed on {self.label}: {ran.stderr[-2000:]}")
        return ran.stdout

    def measure(self, program: Program) -> tuple[float, str]:
        """The seconds that it took, and the digest of what it read."""

        def work(name: str) -> tuple[float, str]:
            line = shlex.join(["/usr/bin/python3", str(HERE / "work.py"), name])
            seconds, digest = self.run(program.node, f"cd work; {line}").split()[-2:]
            return float(seconds), digest

        if program.line is None:
            return work(program.name)
        began = time.perf_counter()
        self.run(program.node, f"cd work; {program.line}")
        return time.perf_counter() - began, work(program.check)[1] if program.check else ""


@contextmanager
def cluster(label: str, weir: str) -> Iterator[Site]:
    with tempfile.TemporaryDirectory(prefix="weir-") as scratch:
        folder, rules = Path(scratch, "cluster"), Path(scratch, "rules.toml")
        rules.write_text('[[files]]\npath = "**"\ncommit = "exit"\n')
        try:
            up = [weir, "up", "--cluster", str(folder), "--pipeline", str(rules), "--memory=2GiB", "--spill=2GiB"]
            subprocess.run(up, stdout=subprocess.DEVNULL, check=True)
            yield Site(label, folder, weir)
        finally:
            subprocess.run([weir, "down", "--cluster", str(folder), "--discard"], stdout=subprocess.DEVNULL, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", metavar="GROUP", help=f"of {', '.join(GROUPS)} (default: all)")
    parser.add_argument("--weir", action="append", help="a program to measure; give it twice to compare two")
    parser.add_argument("--also", action="append", default=[], type=Path, help="a folder of another file system")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    if unknown := set(options.groups) - set(GROUPS):
        parser.error(f"there is no group {unknown.pop()}")
    times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with ExitStack() as stack:
        sites = [Site("tmpfs", Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))))]
        for folder in options.also:
            sites.append(Site(folder.name, Path(stack.enter_context(tempfile.TemporaryDirectory(dir=folder)))))
        for number, weir in enumerate(options.weir or ["weir"], 1):
            sites.append(stack.enter_context(cluster(f"weir {number}", weir)))
        for group in (options.groups or list(GROUPS)) * options.repeats:
            for site in sites:
                site.run("n1", "rm -rf work; mkdir work")
            for program in GROUPS[group]:
                digests = set()
                for site in sites:
                    seconds, digest = site.measure(program)
                    times[program.name][site.label].append(seconds)
                    digests.add(digest)
                if len(digests) > 1:
                    sys.exit(f"{program.name} read other data than on tmpfs")
    print(f"{'median':14}{'tmpfs, s':>9}", *(f"{site.label + ', times that (range)':>30}" for site in sites[1:]))
    for name, row in times.items():
        base = statistics.median(row.pop("tmpfs"))
        cells = (f"{statistics.median(s) / base:.2f} ({min(s) / base:.1f} to {max(s) / base:.1f})" for s in row.values())
        print(f"{name:14}{base:9.3f}", *(f"{cell:>30}" for cell in cells))


if __name__ == "__main__":
    main()
