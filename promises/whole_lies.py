"""Lies about parts, ranks, declared stores, supervised servers and `diagnostic` files, each with the rule that must catch it."""

from errno import EIO

from promises.case_lies import find, invent
from promises.judge.cases import Story, gets
from promises.load.stores import KEPT
from promises.record import Json


def shared_out(entries: list[Json]) -> Story:
    return find(entries, "Parts", lambda story: any(worker["rc"] == 0 for worker in story.all("worker")))


def attempts_at(story: Story, part: int) -> list[Json]:
    return [each for each in story.facts["attempts"] if each["part"] == part]


def member_in_two_parts(entries: list[Json]) -> None:
    story = shared_out(entries)
    for each in attempts_at(story, 0):
        each["members"] = sorted(each["members"] + attempts_at(story, 1)[0]["members"][:1])
        each["reads"] = []


def member_in_no_part(entries: list[Json]) -> None:
    story = shared_out(entries)
    for each in attempts_at(story, max(story.facts["attempts"], key=lambda each: len(each["members"]))["part"]):
        each["members"].pop()


def retry_with_other_members(entries: list[Json]) -> None:
    story = shared_out(entries)
    attempts_at(story, 1)[1].update(members=attempts_at(story, 0)[0]["members"], reads=[])


def plane_of_a_failed_attempt(entries: list[Json]) -> None:
    for each in attempts_at(shared_out(entries), 1):
        each["exited_0"] = None


def joined(entries: list[Json]) -> Story:
    return find(entries, "Ranks", lambda story: story.all("lead")[0]["rc"] == 0, "sound")


def some_ranks_committed(entries: list[Json]) -> None:
    joined(entries).reads("after")[0]["err"] = EIO


def rank_committed_at_its_close(entries: list[Json]) -> None:
    story = joined(entries)
    next(read for read in story.reads("early") if read["err"] == 0)["t_end"] = story.all("lead")[0]["ops"][-2]["t0"]


def success_with_a_failed_rank(entries: list[Json]) -> None:
    find(entries, "Ranks", lambda story: story.all("lead")[0]["rc"], "rank fails").all("lead")[0]["rc"] = 0


def rank_of_an_ended_task(entries: list[Json]) -> None:
    joined(entries).all("late")[0]["rc"] = 0


def changed(entries: list[Json]) -> tuple[Story, list[Json]]:
    """A case whose store was saved, and the writers that succeeded."""
    story = find(entries, "Sets", lambda story: story.all("copy") and all(task["rc"] == 0 for task in story.all("after")))
    return story, [task for task in story.all("writer") if task["rc"] == 0]


def give(task: Json, writer: Json, most: int | None = None) -> None:
    """Has a task read this writer's version, or that many files of it."""
    for read in [each for each in gets(task) if each["member"] != KEPT][:most]:
        read["runs"] = [[writer["version"], 0, writer["writes"][read["member"]]["len"]]]


def two_versions_of_a_store(entries: list[Json]) -> None:
    story, writers = changed(entries)
    story.all("after")[-1]["t0"] = writers[0]["t0"]
    give(story.all("after")[-1], writers[0], 1)


def store_read_before_its_commit(entries: list[Json]) -> None:
    story, writers = changed(entries)
    give(story.all("after")[0], writers[-1])


def old_store_saved(entries: list[Json]) -> None:
    story, writers = changed(entries)
    give(story.all("copy")[0], writers[0])


def store_lost_to_a_failed_change(entries: list[Json]) -> None:
    find(entries, "Sets", lambda story: any(task["rc"] == 0 for task in story.all("restored"))).all("restored")[0]["rc"] = 1


def failed_log_for_a_listed_reader(entries: list[Json]) -> None:
    find(entries, "Log", lambda story: story.reads("listed")[0]["err"] == EIO).reads("listed")[0].update(err=0, runs=[])


def log_without_its_synced_bytes(entries: list[Json]) -> None:
    find(entries, "Log", lambda story: story.reads("other")[0].get("n")).reads("other")[0].update(n=0, runs=[])


def survivor(entries: list[Json], role: str, status: int) -> None:
    ops: list[Json] = [{"op": "until"}, {"op": "exit", "status": 0}]
    invent(entries, "Revived", {"struck": 0.5, "writes": {}}, **{role: (status, ops)})


def ordinary_task_that_went_on(entries: list[Json]) -> None:
    survivor(entries, "ordinary", 0)


def success_with_a_lost_file(entries: list[Json]) -> None:
    survivor(entries, "loser", 0)


def handler_that_did_not_go_on(entries: list[Json]) -> None:
    survivor(entries, "handler", 125)


LIES = {
    member_in_two_parts: "parts",
    member_in_no_part: "parts",
    retry_with_other_members: "parts",
    plane_of_a_failed_attempt: "parts",
    some_ranks_committed: "ranks",
    rank_committed_at_its_close: "ranks",
    success_with_a_failed_rank: "ranks",
    rank_of_an_ended_task: "ranks",
    two_versions_of_a_store: "sets",
    store_read_before_its_commit: "sets",
    old_store_saved: "sets",
    store_lost_to_a_failed_change: "sets",
    failed_log_for_a_listed_reader: "log",
    log_without_its_synced_bytes: "log",
    ordinary_task_that_went_on: "revived",
    success_with_a_lost_file: "revived",
    handler_that_did_not_go_on: "revived",
}
