"""Runs a load on weir while nodes fail, and checks the record against weir's promises.

    WEIR=target/release/weir python3 -m promises --seed 1

Needs root, FUSE, gcc, util-linux, iproute2 and nftables. It works inside network, mount and PID
namespaces of its own, so it touches nothing else and leaves no process or mount behind.
Exits 0 only when every promise held. The scratch folder is kept only when one did not.
"""

import argparse
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable

from promises.cluster import Cluster
from promises.double_faults import DOUBLE_KINDS, DoubleFaults
from promises.judge.checker import Checker
from promises.load.attempts import Fence, Namesakes, Retry
from promises.load.changes import Edit, FolderLock, Glimpse, Refusal, Remains, Scratch, Slices
from promises.load.crashes import Rows
from promises.load.declared import Awaited, Log, Mirror, Sealed, Until
from promises.load.filling import Filled
from promises.load.freeing import Evidence, Harvest
from promises.load.handles import OldHandle
from promises.load.keeping import Archive, Results, Trickle, Vault, inspect_results
from promises.load.moving import Drift
from promises.load.names import Moves, Remade, Shuttle
from promises.load.nights import Ending, Inputs, Night, Product, Skim
from promises.load.order import Relink, Successor
from promises.load.overflow import Cellar, inspect_overflow
from promises.load.parts import Parts
from promises.load.races import Race, Stream
from promises.load.ranks import Ranks
from promises.load.round import HANG_SECONDS, Round, World, start
from promises.load.rules import MEMORY, pipeline
from promises.load.sharing import Ledger, Registers, Swap
from promises.load.short import Straggler
from promises.load.steps import Scan, Steps
from promises.load.stopping import Astray, Helper, Patient, Stopped
from promises.load.stores import Sets, Undeclared
from promises.load.wide import Wide
from promises.load.work import Queue
from promises.plant import CALM_SECONDS, missed
from promises.record import load
from promises.troubles import KINDS

HERE = os.path.dirname(os.path.abspath(__file__))
SCENARIOS: list[type[Round]] = [
    *[Trickle] * 6,
    *[Scan] * 4,
    Registers,
    Registers,
    Ledger,
    Ledger,
    Ledger,
    Moves,
    Steps,
    Archive,
    *[Stream] * 6,
    Race,
    Race,
    Shuttle,
    Swap,
    Remade,
    Results,
    Vault,
    Edit,
    Slices,
    Refusal,
    Glimpse,
    FolderLock,
    Scratch,
    Remains,
    Ending,
    Inputs,
    Skim,
    Night,
    Product,
    Retry,
    Fence,
    Namesakes,
    Awaited,
    Until,
    Mirror,
    OldHandle,
    Queue,
    Straggler,
    Cellar,
    Cellar,
    Stopped,
    Stopped,
    Patient,
    Helper,
    Astray,
    Wide,
    Filled,
    Harvest,
    Successor,
    Relink,
    Evidence,
    Drift,
    Sealed,
    Parts,
    Ranks,
    Ranks,
    Sets,
    Sets,
    Log,
    Rows,
    Undeclared,
]


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m promises", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, help="for how long new faults start; without it, each kind comes once")
    parser.add_argument("--nodes", type=int, default=6, choices=[5, 6], help="one more runs while a node is replaced")
    parser.add_argument("--faults", default=",".join(KINDS + DOUBLE_KINDS), help="some of: %(default)s; or none")
    parser.add_argument("--skip", default="", help="kinds of fault to leave out")
    parser.add_argument("--only", default="", help="scenarios to run in place of all, such as Race,Race,Ledger")
    parser.add_argument("--overflow", action="store_true", help="give the cluster an overflow, and add the faults that need one")
    parser.add_argument("--copies", type=int, default=2, choices=[2, 3], help="of each file with a rule; 3 adds faults that kill two nodes")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs even if all is well")
    parser.add_argument("--judge", metavar="RECORD", help="run nothing, and judge this record again")
    parser.add_argument("--show", type=int, default=6, help="how many violations of each rule to print")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    return parser.parse_args()


def record(args: argparse.Namespace, weir: str, folder: str) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    actor, rules = f"{folder}/actor", f"{folder}/pipeline.toml"
    subprocess.run(["gcc", "-O2", "-pthread", "-o", actor, f"{HERE}/actor.c"], check=True)
    with open(rules, "w") as file:
        file.write(pipeline(f"{folder}/saved", args.copies))
    overflow = f"{folder}/overflow" if args.overflow else ""
    if overflow:
        os.mkdir(overflow)
    flags = ["--overflow", overflow] * bool(overflow)
    cluster = Cluster(weir, folder, args.nodes, rules, memory=str(MEMORY), spill="448MiB", flags=flags)
    try:
        world = World(cluster, actor, folder, args.seed, overflow, args.copies)
        world.note("clock", t=time.monotonic(), wall=time.time())
        nemesis = DoubleFaults(world)
        if not nemesis.await_spare():
            return
        named = {scenario.__name__: scenario for scenario in SCENARIOS}
        lanes = start(world, [named[name] for name in args.only.split(",")] if args.only else SCENARIOS)
        world.thread(nemesis.watch)
        world.thread(nemesis.watch_disk)
        time.sleep(CALM_SECONDS)
        for node in cluster.nodes:
            node.copy_disk()
        if args.faults == "none":
            time.sleep(args.seconds or 0)
        else:
            skipped = args.skip.split(",") + DOUBLE_KINDS * (args.copies < 3)
            kinds = [kind for kind in args.faults.split(",") if kind not in skipped]
            nemesis.run(args.seconds, [kind for kind in kinds if overflow or "overflow" not in kind])
        world.ending = True
        deadline = time.monotonic() + 2 * HANG_SECONDS
        for lane in lanes:
            lane.join(max(0, deadline - time.monotonic()))
        inspect_results(world)
        if overflow:
            inspect_overflow(world)
        stuck = sum(lane.is_alive() for lane in lanes)
        world.note("end", t=time.monotonic(), stuck=stuck, status=cluster.status())
    finally:
        cluster.stop()


def as_init(work: Callable[..., object]) -> int:
    """Runs `work` in a child, and reaps orphans until that ends."""
    child = os.fork()
    if not child:
        work()
        sys.stdout.flush()
        os._exit(0)
    while (ended := os.wait())[0] != child:
        pass
    return os.waitstatus_to_exitcode(ended[1])


def judge(path: str, show: int) -> tuple[bool, str]:
    """Reports on a record. Returns whether every promise held and every lie was caught, and a summary."""
    entries = load(path)
    verdict = Checker(entries).judge()
    verdict.report(show)
    uncaught = missed(entries)
    return not verdict.violations and not uncaught, verdict.summary() + f", {len(uncaught)} planted lies missed" * bool(uncaught)


def main() -> int:
    args = options()
    if args.judge:
        held, summary = judge(args.judge, args.show)
        print(summary)
        return 0 if held else 1
    weir = shutil.which(os.environ.get("WEIR", "weir"))
    if not weir:
        sys.exit("FAILED: set WEIR to the weir program")
    if args.inside:
        return as_init(lambda: record(args, weir, args.inside))
    os.environ["WEIR"] = os.path.abspath(weir)
    folder = os.path.realpath(tempfile.mkdtemp(prefix="weir-promises-"))
    print(f"seed {args.seed}, scratch in {folder}", flush=True)
    status = subprocess.run(
        [
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            sys.executable,
            "-Bm",
            "promises",
            *sys.argv[1:],
            "--inside",
            folder,
        ],
        cwd=os.path.dirname(HERE),
        check=False,
    ).returncode
    for bulky in ("cluster/data", "old", "saved", "overflow"):
        shutil.rmtree(f"{folder}/{bulky}", ignore_errors=True)
    if not os.path.exists(f"{folder}/record.jsonl"):
        sys.exit(f"FAILED: the cluster did not start; see {folder}")
    held, summary = judge(f"{folder}/record.jsonl", args.show)
    held = held and status == 0
    if held and not args.keep:
        shutil.rmtree(folder)
    summary += ", the harness failed" * bool(status) + f"; see {folder}" * (not held)
    print(f"{'PASSED' if held else 'FAILED'}: seed {args.seed}, {summary}")
    return 0 if held else 1


if __name__ == "__main__":
    sys.exit(main())
