"""Lies about retries, declared waits, stores, handles, workers and short firings, each with the rule that must catch it."""

from errno import EIO, ENODATA, ENOENT

from promises.case_lies import find, invent
from promises.judge.cases import Story, holds
from promises.judge.history import named
from promises.load.rules import AT_LEAST, DEADLINE
from promises.record import Json


def retried(entries: list[Json], *ways: str) -> Story:
    return find(entries, "Retry", lambda story: story.facts["way"] in ways and "err" in story.all("after")[0]["ops"][2])


def undone_unasked(entries: list[Json]) -> None:
    retried(entries, "look", "append", "skip").all("after")[0]["ops"][2]["err"] = ENOENT


def retry_that_left_a_failure(entries: list[Json]) -> None:
    retried(entries, "append", "skip").all("retry")[0]["rc"] = 0


def restore_that_kept_an_append(entries: list[Json]) -> None:
    retried(entries, "clean").all("retry")[0]["ops"][1]["runs"].append([1, 0, 16])


def restore_that_revoked_a_commit(entries: list[Json]) -> None:
    retried(entries, "clean").all("retry")[0]["ops"][0]["err"] = ENOENT


def inexact_restore(entries: list[Json]) -> None:
    retried(entries, "clean after a removal").all("after")[0]["ops"][2]["err"] = ENOENT


def fenced(entries: list[Json]) -> Story:
    def is_sound(story: Story) -> bool:
        [earlier], [repeat] = story.all("earlier"), story.all("repeat")
        return bool(
            repeat["rc"] == 0 and earlier["ops"][0].get("t0", repeat["t0"]) < repeat["t0"] and named(earlier, "unlink").get("err", 0) != 0
        )

    return find(entries, "Fence", is_sound)


def change_past_a_fence(entries: list[Json]) -> None:
    named(fenced(entries).all("earlier")[0], "unlink").update(err=0, t0=1e9)


def folder_that_came_late(entries: list[Json]) -> None:
    named(fenced(entries).all("after")[0], "list")["names"].append(["planted", 0])


def namesakes(entries: list[Json], *ways: str) -> Json:
    story = find(entries, "Namesakes", lambda story: story.facts["way"] in ways and all(part["rc"] == 0 for part in story.all("part")))
    return story.all("probe")[0]


def namesakes_counted_apart(entries: list[Json]) -> None:
    namesakes(entries, "in turn")["rc"] = 0


def ranks_counted_once(entries: list[Json]) -> None:
    namesakes(entries, "ranks", "ids")["rc"] = 1


def listing_ended_by_a_lull(entries: list[Json]) -> None:
    story = find(entries, "Awaited")
    story.reads("lister")[0]["t1"] = story.all("finish")[0]["t0"] - 0.1


def folder_missed_too_soon(entries: list[Json]) -> None:
    find(entries, "Awaited").reads("looker")[0]["err"] = ENOENT


def freed_unopened(entries: list[Json]) -> None:
    find(entries, "Until", lambda story: story.reads("kept")[0]["err"] == 0).reads("kept")[0]["err"] = ENODATA


def kept_past_its_output(entries: list[Json]) -> None:
    find(entries, "Until", lambda story: story.reads("freed") and story.reads("freed")[-1]["err"] == ENODATA).reads("freed")[-1]["err"] = 0


def thinned(entries: list[Json]) -> Json:
    return find(entries, "Mirror", lambda story: story.facts["way"] == "thinned" and story.all("remover")[0]["rc"] == 0).all("copy")[0]


def removal_left_in_a_copy(entries: list[Json]) -> None:
    thinned(entries)["ops"][0]["names"].append(["b", 0])


def copy_deleted_for_good(entries: list[Json]) -> None:
    for read in thinned(entries)["ops"][1:]:
        if read["member"] == "b":
            read["err"] = ENOENT


def old_bytes_after_a_change(entries: list[Json]) -> None:
    story = find(entries, "OldHandle", lambda story: story.facts["way"] != "lock" and "err" in story.all("reader")[0]["ops"][-2])
    story.all("reader")[0]["ops"][-2].update(err=0, runs=[[1, 0, story.facts["write"]["len"]]])


def write_under_a_lost_lock(entries: list[Json]) -> None:
    holder: list[Json] = [{"op": "lock"}, {"op": "until", "t1": 8}, {"op": "write"}]
    invent(entries, "LostLock", {"writes": {"planted": {"id": 1, "len": 16}}}, holder=(0, holder), successor=(0, [{"op": "lock"}]))
    for task in entries[-2:]:
        task["guards"] = "planted"


def worked(entries: list[Json]) -> tuple[Story, Json, Json]:
    """A queue whose workers all gave 0, with the last look at one match's outputs and the attempt that wrote them."""
    story = find(entries, "Queue", lambda story: all(worker["rc"] == 0 for worker in story.all("worker")) and not story.facts["killed"])
    after = story.all("after")[0]
    return (
        story,
        after,
        next(each for each in story.facts["attempts"] if holds(after["ops"][0], {"id": each["id"], "len": after["ops"][0]["n"]})),
    )


def output_of_a_failed_attempt(entries: list[Json]) -> None:
    worked(entries)[2]["exited_0"] = None


def one_output_of_two(entries: list[Json]) -> None:
    worked(entries)[1]["ops"][1]["err"] = EIO


def second_success(entries: list[Json]) -> None:
    story, after, attempt = worked(entries)
    story.facts["attempts"].append({**attempt, "id": -1})
    after["ops"][1]["runs"][0][0] = -1


def forgotten_match(entries: list[Json]) -> None:
    for read in worked(entries)[1]["ops"][:-1]:
        read["err"] = ENOENT


def error_before_a_retry(entries: list[Json]) -> None:
    worked(entries)[0].reads("follower")[0]["err"] = EIO


def fired_short(entries: list[Json]) -> Story:
    return find(entries, "Straggler", lambda story: len(story.reads("imager")[0].get("names", [])) == AT_LEAST)


def late_member_shown(entries: list[Json]) -> None:
    fired_short(entries).reads("imager")[1]["names"].append([f"{AT_LEAST}.vis", 0])


def fired_before_its_deadline(entries: list[Json]) -> None:
    story = fired_short(entries)
    exits = sorted(task["ops"][-1]["t0"] for task in story.all("member") if task["rc"] == 0)
    story.reads("imager")[0]["t1"] = exits[AT_LEAST - 1] + DEADLINE / 2


def late_member_dropped(entries: list[Json]) -> None:
    fired_short(entries).reads("late")[0]["err"] = ENOENT


def unmarked_output(entries: list[Json]) -> None:
    fired_short(entries).reads("mark")[1]["err"] = ENODATA


def saved_without_its_note(entries: list[Json]) -> None:
    fired_short(entries).reads("note")[0]["err"] = ENOENT


LIES = {
    undone_unasked: "undo",
    retry_that_left_a_failure: "undo",
    restore_that_kept_an_append: "clean",
    restore_that_revoked_a_commit: "clean",
    inexact_restore: "clean",
    change_past_a_fence: "fence",
    folder_that_came_late: "fence",
    namesakes_counted_apart: "name",
    ranks_counted_once: "name",
    listing_ended_by_a_lull: "declared",
    folder_missed_too_soon: "declared",
    freed_unopened: "until",
    kept_past_its_output: "until",
    removal_left_in_a_copy: "store",
    copy_deleted_for_good: "store",
    old_bytes_after_a_change: "handle",
    write_under_a_lost_lock: "holder",
    output_of_a_failed_attempt: "outputs",
    one_output_of_two: "outputs",
    second_success: "once",
    forgotten_match: "queue",
    error_before_a_retry: "queue",
    late_member_shown: "short",
    fired_before_its_deadline: "short",
    late_member_dropped: "short",
    unmarked_output: "marked",
    saved_without_its_note: "marked",
}
