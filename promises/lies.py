"""Lies to plant in a record, each with the rule that must catch it."""

import copy
from collections.abc import Callable, Iterator
from errno import EIO, ENODATA, ENOENT
from typing import Any

from promises.judge.health import MOST_MEMORY
from promises.judge.ledgers import Ledgers
from promises.record import Json


def ops(
    entries: list[Json], name: str, steps: list[str] | None = None, where: Callable[[Json, Json], object] = lambda task, op: True
) -> Iterator[tuple[Json, Json]]:
    return (
        (task, op)
        for task in entries
        if task["type"] == "task" and "case" not in task and (not steps or task["step"] in steps) and task["rc"] == 0
        for op in task["ops"]
        if op["op"] == name and op.get("err") == 0 and where(task, op)
    )


def first(*args: Any, **keys: Any) -> Json:
    return next(ops(*args, **keys))[1]


def fail(op: Json, error: int) -> None:
    for key in ("n", "runs", "marks"):
        op.pop(key)
    op["err"] = error


def garbage(entries: list[Json]) -> None:
    first(entries, "get", ["img"])["bad"] = 4096


def splice(entries: list[Json]) -> None:
    op = first(entries, "get", ["img"])
    op["runs"].append([op["runs"][0][0] + 1, op["n"], op["n"] + 16])


def short_file(entries: list[Json]) -> None:
    op = first(entries, "get", ["audit"], lambda task, op: op["path"].startswith("trickle"))
    op["n"] -= 16
    op["runs"][0][2] -= 16


def commit_of_a_dead_writer(entries: list[Json]) -> None:
    gen = first(entries, "get", ["img"])["runs"][0][0]
    next(plan for task in entries for plan in task.get("gens", []) if plan["id"] == gen)["met"] = None


def early_bytes(entries: list[Json]) -> None:
    first(entries, "get", ["img"], lambda task, op: op["marks"])["marks"][0][0] -= 60


def lost_file(entries: list[Json]) -> None:
    fail(first(entries, "get", ["audit"], lambda task, op: op["path"].startswith("trickle")), EIO)


def vanished_file(entries: list[Json]) -> None:
    fail(first(entries, "get", ["audit"], lambda task, op: op["path"].startswith("trickle")), ENOENT)


def bare_folder(entries: list[Json]) -> None:
    """A node that is being stopped does not excuse a missing file, if its task gets 0."""
    task, op = next(ops(entries, "get", ["audit"], lambda task, op: op["path"].startswith("trickle")))
    fail(op, ENOENT)
    fault = {"type": "fault", "kind": "term", "victims": [task["node"]], "slowed": [], "stall": None, "unmounts": True}
    entries.append({**fault, **dict.fromkeys(("t0", "lifted", "t1"), op["t1"])})


def freed_without_a_rule(entries: list[Json]) -> None:
    fail(first(entries, "get", ["audit"], lambda task, op: op["path"].startswith("trickle")), ENODATA)


def stale_read(entries: list[Json]) -> None:
    reads = list(ops(entries, "get", ["look"], lambda task, op: op["path"].startswith("reg") and op["runs"]))
    made = {plan["id"]: task for task in entries for plan in task.get("gens", []) if task["rc"] == 0}
    old, new = next(
        (old, new)
        for task, new in reversed(reads)
        for _, old in reads
        if old["path"] == new["path"]
        and old["t1"] < made.get(new["runs"][0][0], {"t0": 0})["t0"]
        and made[new["runs"][0][0]]["t1"] < task["t0"]
    )
    new.update(runs=old["runs"], n=old["n"], marks=[])


def failed_run(entries: list[Json]) -> None:
    next(ops(entries, "close", ["trickle"]))[0]["rc"] = 125


def shrinking_size(entries: list[Json]) -> None:
    seen = first(
        entries, "poll", where=lambda task, op: op["seen"][-1][3] == "committed" and all(each[3] != "failed" for each in op["seen"])
    )["seen"]
    seen.append([*seen[-1][:2], seen[-1][2] - 1, "committed"])


def early_directory(entries: list[Json]) -> None:
    first(entries, "list", ["img"])["names"].pop()


def early_step(entries: list[Json]) -> None:
    first(entries, "list", ["gather"])["t1"] -= 60


def torn_copy(entries: list[Json]) -> None:
    next(task["ops"][0] for task in entries if task.get("step") == "saved" and task["ops"][0]["err"] == 0)["n"] -= 16


def two_lock_holders(entries: list[Json]) -> None:
    task, _ = next(ops(entries, "lock", ["ledger"], lambda task, op: op["kind"] == "x"))
    next(op for op in task["ops"] if op.get("frees"))["t0"] += 3


def lost_append(entries: list[Json]) -> None:
    op = [op for _, op in ops(entries, "get", ["ledger"], lambda task, op: len(op["runs"]) > 8)][-1]
    del op["runs"][-4:]


def both_names(entries: list[Json]) -> None:
    first(entries, "list", ["look"], lambda task, op: "moves" in task)["names"].append(["last", 0])


def stall(entries: list[Json]) -> None:
    first(entries, "close", ["trickle"])["slow"][0] -= 6


def two_writers(entries: list[Json]) -> None:
    task, _ = next(ops(entries, "close", ["trickle"]))
    twin = copy.deepcopy(task)
    twin["gens"][0]["id"] = -1
    entries.append(twin)


def early_wait(entries: list[Json]) -> None:
    command = next(
        each
        for each in entries
        if each["type"] == "command"
        and each["words"][0] == "wait"
        and each["rc"] == 0
        and "case" not in each
        and each["words"][1] != "--saved"
    )
    command["t0"] = command["t1"] = 0


def unsynced_bytes(entries: list[Json]) -> None:
    next(task for task in entries if task.get("step") == "salvaged")["synced"] += 1 << 30


def hang(entries: list[Json]) -> None:
    next(ops(entries, "close"))[0]["hung"] = []


def tasks(entries: list[Json], where: Callable[[Json], object]) -> Iterator[Json]:
    return (task for task in entries if task["type"] == "task" and where(task))


def ignored_error(entries: list[Json]) -> None:
    fail(first(entries, "get", ["look"], lambda task, op: op["path"].startswith("reg")), EIO)


def interrupted_write(entries: list[Json]) -> None:
    first(entries, "write", ["trickle"])["eintr"] = 1


def size_so_far(entries: list[Json]) -> None:
    first(entries, "stat")["size"] -= 16


def two_exclusive_creates(entries: list[Json]) -> None:
    task = next(tasks(entries, lambda task: task.get("race") == "wcx" and task["rc"] == 0 and "t0" in task["ops"][-1]))
    entries.append({**copy.deepcopy(task), "id": -1})
    next(op for op in entries[-1]["ops"] if op["op"] == "write")["id"] = -1


def lost_blind_append(entries: list[Json]) -> None:
    groups = {task["group"] for task in tasks(entries, lambda task: task.get("race") == "wca" and task["rc"] == 0)}
    first(entries, "get", ["audit"], lambda task, op: task.get("group") in groups)["runs"].pop()


def two_claims(entries: list[Json]) -> None:
    for task in tasks(entries, lambda task: task.get("claim") and task["rc"] == 0 and task["ops"][1]["err"] == 0):
        entries += [{**task, "id": twin, "gens": [], "group": "planted"} for twin in (-1, -2)]
        return
    raise StopIteration


def unclean_retry(entries: list[Json]) -> None:
    fail(first(entries, "get", ["swap"]), EIO)


def hidden_failure(entries: list[Json]) -> None:
    task = next(tasks(entries, lambda task: "stranger" in task and task["ops"][0].get("err") == EIO))
    task["ops"][0]["err"] = ENOENT


def cut_listing(entries: list[Json]) -> None:
    first(entries, "list", ["lister"]).update(err=ENOENT, names=[])


def unsaved_result(entries: list[Json]) -> None:
    fail(next(tasks(entries, lambda task: task.get("final") and task["ops"][0]["err"] == 0))["ops"][0], ENOENT)


def result_lost_for_no_cause(entries: list[Json]) -> None:
    task = next(tasks(entries, lambda task: task["step"] == "result" and task["rc"] == 0))
    entries.append({"type": "lost_result", "t": task["t1"], "path": task["gens"][0]["path"]})


def lost_old_file(entries: list[Json]) -> None:
    """A crash of all nodes does not excuse what had been kept for long enough."""
    task, op = next(ops(entries, "get", ["audit"], lambda task, op: op["path"].startswith("trickle")))
    fail(op, EIO)
    entries.append(
        {
            "type": "fault",
            "kind": "kill_all",
            "victims": [],
            "slowed": [],
            "stall": None,
            "may_lose": True,
            **dict.fromkeys(("t0", "struck", "lifted", "t1"), op["t1"] + 100),
        }
    )
    for each in (task, *task["ops"]):
        each.update({key: each[key] + 200 for key in ("t0", "t1", "t_end") if key in each})


def slow_crowd(entries: list[Json]) -> None:
    task, op = next(ops(entries, "close", ["trickle"]))
    task["crowd"], op["slow"][0] = True, op["slow"][0] - 6


def shared_beside_exclusive(entries: list[Json]) -> None:
    task, lock = next(ops(entries, "lock", ["ledger"], lambda task, op: op["kind"] == "x"))
    entries.append(
        {
            **task,
            "id": -1,
            "node": "another",
            "ops": [{**lock, "kind": "s"}, next(op for op in task["ops"] if op.get("frees")), task["ops"][-1]],
        }
    )


def file_in_no_folder(entries: list[Json]) -> None:
    task = next(tasks(entries, lambda task: "shuttle" in task and "gen" in task and task["ops"][0]["path"] == task["shuttle"][0]))
    for op in task["ops"]:
        if [run[0] for run in op.get("runs", [])] == [task["gen"]]:
            fail(op, ENOENT)


def late_error(entries: list[Json]) -> None:
    task, op = next(ops(entries, "get", ["use"], lambda task, op: op["runs"]))
    writer = next(tasks(entries, lambda each: any(plan["id"] == op["runs"][0][0] for plan in each["gens"])))
    entries.append(
        {
            "type": "fault",
            "kind": "kill",
            "victims": [writer["node"]],
            "slowed": [],
            "stall": 5,
            "told": 2,
            **dict.fromkeys(("t0", "struck", "lifted", "t1"), op["t1"]),
        }
    )
    task["node"] = "another"
    op.update(err=EIO, t_last=op["t1"], t1=op["t1"] + 3)


def false_health(entries: list[Json]) -> None:
    next(each for each in entries if each["type"] == "status" and each["healthy"])["gone"] = ["h0"]


def fat_server(entries: list[Json]) -> None:
    next(each for each in entries if each["type"] == "status")["memory"]["planted"] = MOST_MEMORY + 1


def full_for_good(entries: list[Json]) -> None:
    entries.append({"type": "stuck_full", "t0": 0, "t1": 46, "node": "h0", "used": {"h0": 0.55, "h1": 0.1}})


def slow_fsync(entries: list[Json]) -> None:
    """On a disk that was not slow."""
    first(entries, "fsync", ["trickle"])["slow"][0] -= 6
    entries[:] = [each for each in entries if each["type"] != "slow_disk"]


def failed_claimants(entries: list[Json]) -> None:
    group = next(tasks(entries, lambda task: task.get("claim") == "idle" and task["rc"] == 0 and task["ops"][1]["err"] == 0))["group"]
    for task in tasks(entries, lambda task: task.get("group") == group):
        task["rc"] = 125


def update_dropped_with_a_partner(entries: list[Json]) -> None:
    """A task that got 0 keeps its update, even if the next lock holder dies and the file is restored."""
    reader, op = next(
        ops(
            entries,
            "get",
            ["ledger"],
            lambda task, op: (
                not task["ledger"].endswith("c/log")
                and len(task["ops"]) == 2
                and len(op["runs"]) > 1
                and any(
                    tasks(
                        entries,
                        lambda each: each["rc"] == 0 and each["t1"] < task["t0"] and Ledgers.append_of(each).get("id") == op["runs"][-1][0],
                    )
                )
            ),
        )
    )
    gen = op["runs"].pop()[0]
    writer = next(tasks(entries, lambda task: Ledgers.append_of(task).get("id") == gen))
    entries.append(
        {
            **writer,
            "id": -1,
            "rc": 137,
            "ops": [{**each, "id": -1} for each in writer["ops"] if each.get("changes")] + [{"op": "die", "signal": 9, "t0": writer["t1"]}],
        }
    )
    entries.append(
        {"type": "command", "words": ["salvage"], "t0": writer["t1"], "t1": reader["t0"], "rc": 0, "stderr": "", "ledger": reader["ledger"]}
    )


LIES = {
    garbage: "bytes",
    splice: "bytes",
    short_file: "eof",
    commit_of_a_dead_writer: "eof",
    early_bytes: "early",
    lost_file: "durable",
    vanished_file: "fresh",
    bare_folder: "fresh",
    stale_read: "fresh",
    freed_without_a_rule: "keep",
    failed_run: "writer",
    shrinking_size: "size",
    early_directory: "listing",
    early_step: "step",
    torn_copy: "save",
    two_lock_holders: "lock",
    lost_append: "append",
    both_names: "move",
    stall: "stall",
    two_writers: "busy",
    early_wait: "wait",
    unsynced_bytes: "fsync",
    hang: "live",
    ignored_error: "taint",
    interrupted_write: "signal",
    size_so_far: "size",
    two_exclusive_creates: "ahead",
    lost_blind_append: "ahead",
    two_claims: "claim",
    unclean_retry: "clean",
    hidden_failure: "clean",
    cut_listing: "remade",
    unsaved_result: "save",
    result_lost_for_no_cause: "save",
    lost_old_file: "durable",
    slow_crowd: "crowd",
    shared_beside_exclusive: "lock",
    file_in_no_folder: "move",
    late_error: "told",
    false_health: "status",
    fat_server: "memory",
    full_for_good: "room",
    slow_fsync: "stall",
    failed_claimants: "claim",
    update_dropped_with_a_partner: "append",
}
