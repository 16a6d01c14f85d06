#!/usr/bin/env python3
"""Times the removal of a night on a local cluster, with `rm -r` and with `weir rm -r`."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

CHUNKS = 1600
PIPELINE = """
[[files]]
path = "*/*/*.vis"
commit = "exit"
"""
WRITE = f"""
import os, sys
os.makedirs(sys.argv[1])
for chunk in range({CHUNKS}):
    with open(f"{{sys.argv[1]}}/{{chunk}}.vis", "w") as file: file.write("x" * 100)
"""


def run(*words: str | Path) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def status(weir: str) -> Any:
    return json.loads(run(weir, "status", "--json"))


def measure(weir: str, how: str, scans: int) -> None:
    nodes = status(weir)["nodes"]

    def write(scan: int) -> None:
        node = nodes[scan % len(nodes)]
        folder = f"{node['mount']}/night/{scan}"
        run(weir, "run", "--step", "w", "--node", node["name"], "--", sys.executable, "-c", WRITE, folder)

    Path(nodes[0]["mount"], "night").mkdir()
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(write, range(scans)))
    files = status(weir)["files"]["committed"]
    assert files == scans * CHUNKS
    began = time.monotonic()
    run(*([weir, "rm"] if how == "weir" else ["rm"]), "-r", f"{nodes[-1]['mount']}/night")
    seconds = time.monotonic() - began
    after = status(weir)
    assert after["healthy"] and after["files"]["committed"] == 0 and not list(Path(nodes[0]["mount"]).iterdir())
    print(f"{how}: {files} files in {seconds:.2f} s, {seconds / files * 1000:.4f} ms a file", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("how", nargs="+", choices=["rm", "weir"])
    parser.add_argument("--weir", default="target/release/weir")
    parser.add_argument("--scans", type=int, default=10, help=f"directories of {CHUNKS} files")
    parser.add_argument("--nodes", default="8")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        os.environ["WEIR_CLUSTER"] = f"{folder}/cluster"
        pipeline = Path(folder, "pipeline.toml")
        pipeline.write_text(PIPELINE)
        run(args.weir, "up", "--pipeline", pipeline, "--nodes", args.nodes, "--memory", "1GiB", "--spill", "1GiB")
        try:
            for how in args.how:
                measure(args.weir, how, args.scans)
        finally:
            run(args.weir, "down", "--discard")


if __name__ == "__main__":
    main()
