"""Lies about the overflow, tasks that are ended, helpers, opening ahead, levels, filled directories and three copies, each with the rule that must catch it."""

from errno import EIO, ENOENT, ENOSPC

from promises.case_lies import find, invent
from promises.judge.cases import Story
from promises.judge.history import named
from promises.record import Json


def visit(entries: list[Json], failed: bool) -> Json:
    def reads(story: Story) -> list[Json]:
        return [read for file in story.facts["files"] if file["failed"] == failed for read in story.reads(file["path"])]

    return reads(find(entries, "Cellar", reads))[0]


def moved_and_lost(entries: list[Json]) -> None:
    visit(entries, failed=False)["err"] = EIO


def remains_cut_by_their_move(entries: list[Json]) -> None:
    visit(entries, failed=True)["runs"][0][2] -= 16


def never_moved(entries: list[Json]) -> None:
    find(entries, "Cellar", lambda story: (story.facts["new"] or {}).get("moved")).facts["new"]["moved"] = False


def flood_refused(entries: list[Json]) -> None:
    invent(entries, "Flood", {"writes": {}, "safe": []}, writer=(1, [{"op": "write", "err": ENOSPC}]))


def part_lost(entries: list[Json]) -> None:
    facts = {"writes": {"planted": {"id": 1, "len": 16}}, "safe": ["planted"]}
    invent(entries, "Flood", facts, writer=(0, [{"op": "close"}]), after=(0, [{"op": "get", "path": "planted", "err": EIO}]))


def never_swept(entries: list[Json]) -> None:
    entries.append({"type": "overflow_left", "t": 0, "names": ["planted"]})


def termed(entries: list[Json], way: str) -> Story:
    return find(entries, "Stopped", lambda story: named(story.all("task")[0], "linger").get("termed"), way)


def commit(story: Story, name: str) -> None:
    read = next(read for read in story.reads("after") if read["path"].endswith(name))
    write = story.facts["writes"][read["path"]]
    read.update(err=0, runs=[[write["id"], 0, write["len"]]])


def close_after_a_cancel(entries: list[Json]) -> None:
    commit(termed(entries, "cancelled"), "held.close")


def folder_after_a_cancel(entries: list[Json]) -> None:
    story = find(entries, "Stopped", lambda story: any(cancel["rc"] == 0 for cancel in story.all("cancel")))
    story.reads("since")[0]["names"].append(["planted", 0])


def unlisted_task(entries: list[Json]) -> None:
    termed(entries, "cancelled").facts["listed"].update(t0=1e9, states=[])


def exit_after_a_limit(entries: list[Json]) -> None:
    commit(termed(entries, "overdue"), "closed.exit")


def removal_after_a_limit(entries: list[Json]) -> None:
    termed(entries, "overdue").reads("after")[0]["err"] = ENOENT


def limit_ignored(entries: list[Json]) -> None:
    named(termed(entries, "overdue").all("task")[0], "linger")["termed"] = 0


def wait_counted_as_work(entries: list[Json]) -> None:
    find(entries, "Patient", lambda story: story.all("task")[0]["rc"] == 0).all("task")[0]["rc"] = 125


def helper_left_behind(entries: list[Json]) -> None:
    named(find(entries, "Helper", way="helper").all("writer")[0], "outlive")["ended"] = 1


def daemon_that_overwrote(entries: list[Json]) -> None:
    find(entries, "Helper", way="daemon").reads("after")[0]["runs"][0][0] = 1


def success_through_another_mount(entries: list[Json]) -> None:
    find(entries, "Astray").all("task")[0]["rc"] = 0


def stale_file_opened_ahead(entries: list[Json]) -> None:
    story = find(entries, "Wide", lambda story: story.all("reader")[0]["rc"] == 0)
    read = story.all("reader")[0]["ops"][-2]
    read["runs"][0][0], read["t0"] = story.facts["writes"][read["path"]]["id"], 1e9


def member_missing_before_its_removal(entries: list[Json]) -> None:
    story = find(entries, "Wide", lambda story: story.all("reader")[0]["rc"] == 0 and story.all("change"))
    read = story.all("reader")[0]["ops"][-2]
    read["err"], story.all("change")[0]["ops"][0]["t0"] = EIO, read["t1"] + 0.001


def member_missing_that_may_come_back(entries: list[Json]) -> None:
    story = find(entries, "Wide", lambda story: story.all("reader")[0]["rc"] == 0 and story.all("change"))
    read, removal = story.all("reader")[0]["ops"][-2], story.all("change")[0]["ops"][0]
    read.update(err=ENOENT, t0=removal["t1"], t1=removal["t1"])


def fallen_level(entries: list[Json]) -> None:
    [each for each in entries if each["type"] == "status" and each["healthy"]][-1]["level"] -= 1


def cancelled_without_a_signal(entries: list[Json]) -> None:
    def is_due(story: Story) -> bool:
        [task] = story.all("task")
        return bool(named(task, "linger").get("termed") and task["ops"][0]["t1"] < story.facts["listed"]["t0"])

    named(find(entries, "Stopped", is_due, "cancelled").all("task")[0], "linger")["termed"] = 0


def two_died(entries: list[Json], **tasks: tuple[int, list[Json]]) -> None:
    files = {"planted": {"id": 1, "len": 32}}
    invent(entries, "Survivors", {"committed": files, "synced": files, "dead": ["h1", "h2"]}, **tasks)


def commit_lost_with_two_nodes(entries: list[Json]) -> None:
    two_died(entries, after=(0, [{"op": "get", "path": "planted", "err": EIO}, {"op": "exit", "status": 0}]))


def sync_lost_with_two_nodes(entries: list[Json]) -> None:
    two_died(entries, planted=(0, [{"op": "get", "path": "planted", "runs": [[1, 0, 16]]}]))


def writer_failed_by_two_others(entries: list[Json]) -> None:
    two_died(entries, writer=(1, [{"op": "write", "err": EIO}]))


def filled(entries: list[Json]) -> Story:
    return find(entries, "Filled", lambda story: story.all("filler")[0]["rc"] == 0)


def filled_name_made_twice(entries: list[Json]) -> None:
    [filler] = filled(entries).all("filler")
    again = {**named(filler, "open"), "flags": "wcx", "t0": filler["t1"], "t1": filler["t1"]}
    entries.append({**filler, "id": -1, "role": "rival", "rc": 1, "ops": [again, {"op": "exit", "status": 1, "t0": filler["t1"]}]})


def gap_before_a_filled_commit(entries: list[Json]) -> None:
    reads: list[Json] = [{"op": "get", "path": "later", "runs": [[1, 0, 16]]}, {"op": "get", "path": "earlier", "err": ENOENT}, {"op": "exit", "status": 0}]
    invent(entries, "Filled", {"own": {"id": 1, "len": 16}, "other": {}}, filler=(1, [{"op": "close"}]), after=(0, reads))


def filled_file_emptied(entries: list[Json]) -> None:
    filled(entries).all("after")[0]["ops"][1].update(n=0, runs=[])


LIES = {
    moved_and_lost: "moved",
    remains_cut_by_their_move: "moved",
    part_lost: "moved",
    never_moved: "overflow",
    flood_refused: "overflow",
    never_swept: "overflow",
    close_after_a_cancel: "cancel",
    folder_after_a_cancel: "cancel",
    cancelled_without_a_signal: "cancel",
    unlisted_task: "cancel",
    exit_after_a_limit: "overdue",
    removal_after_a_limit: "overdue",
    limit_ignored: "overdue",
    wait_counted_as_work: "overdue",
    helper_left_behind: "helper",
    daemon_that_overwrote: "helper",
    success_through_another_mount: "astray",
    stale_file_opened_ahead: "opened",
    member_missing_before_its_removal: "opened",
    member_missing_that_may_come_back: "opened",
    fallen_level: "level",
    filled_name_made_twice: "filled",
    gap_before_a_filled_commit: "filled",
    filled_file_emptied: "filled",
    commit_lost_with_two_nodes: "copies",
    sync_lost_with_two_nodes: "copies",
    writer_failed_by_two_others: "copies",
}
