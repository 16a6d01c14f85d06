"""Lies about clean tasks' files, crashes of all nodes, salvaged stores and undeclared folders, each with the rule that must catch it."""

from errno import EIO, ENODATA, ENOENT, EPERM

from promises.case_lies import find, invent
from promises.judge.cases import Story, gets
from promises.record import Json
from promises.whole_lies import give


def half_a_clean_task(entries: list[Json]) -> None:
    story = find(entries, "Rows", lambda story: story.all("first")[0]["rc"] == 0)
    story.all("first")[0]["rc"] = 125
    story.reads("after")[0]["err"] = EIO


def row_appended_twice(entries: list[Json]) -> None:
    story = find(entries, "Rows", lambda story: story.reads("retried"))
    first = story.facts["rows"]["first"]
    story.reads("retried")[0]["runs"].insert(0, [first["id"], 0, first["len"]])


def input_and_heir_both_lost(entries: list[Json]) -> None:
    facts = {"way": "its reader", "write": {"id": 1, "len": 16}}
    freed: list[Json] = [{"op": "get", "path": "planted", "err": ENODATA}]
    invent(entries, "Heir", facts, freed=(0, freed), after=(0, [{**freed[0], "err": EIO}]))


def lost_store_unnamed(entries: list[Json]) -> None:
    invent(entries, "Owed", {}, after=(0, [{"op": "get", "path": "planted/a", "err": EIO}]))


def salvaged(entries: list[Json]) -> Story:
    return find(entries, "Sets", lambda story: story.all("salvaged"))


def failed_change_salvaged(entries: list[Json]) -> None:
    story = salvaged(entries)
    give(story.all("salvaged")[0], next(task for task in story.all("writer") if task["rc"]), 1)


def salvage_without_a_member(entries: list[Json]) -> None:
    gets(salvaged(entries).all("salvaged")[0])[0]["err"] = ENOENT


def refused(entries: list[Json]) -> Story:
    return find(entries, "Undeclared", lambda story: story.reads("maker")[0]["err"] == EPERM)


def undeclared_folder_made(entries: list[Json]) -> None:
    refused(entries).reads("maker")[0]["err"] = 0


def refused_folder_left(entries: list[Json]) -> None:
    refused(entries).reads("after")[0]["err"] = 0


LIES = {
    half_a_clean_task: "rows",
    row_appended_twice: "rows",
    input_and_heir_both_lost: "heirs",
    lost_store_unnamed: "owed",
    failed_change_salvaged: "sets",
    salvage_without_a_member: "sets",
    undeclared_folder_made: "folders",
    refused_folder_left: "folders",
}
