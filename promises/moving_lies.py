"""Lies about fences without an answer and moved attempts, each with the rule that must catch it."""

from errno import EIO, ENODATA

from promises.case_lies import find
from promises.judge.cases import Story
from promises.record import Json


def drifted(entries: list[Json]) -> tuple[Story, Json]:
    """A case whose workers succeeded, and the attempt at one of its matches that did."""
    story = find(entries, "Drift", lambda story: all(worker["rc"] == 0 for worker in story.all("worker")))
    return story, next(each for each in story.facts["attempts"] if each["exited_0"] and each["stem"].endswith("quick"))


def fence_that_awaited_a_silent_node(entries: list[Json]) -> None:
    story = find(entries, "Fence", lambda story: story.all("earlier")[0]["ops"][0]["t0"] < story.all("repeat")[0]["t0"])
    story.facts["silent_until"] = 0


def moved_attempt_that_went_on(entries: list[Json]) -> None:
    story, winner = drifted(entries)
    story.facts["attempts"].append({**winner, "id": 1, "began": winner["began"] - 0.001, "exited_0": None})


def moved_attempts_output(entries: list[Json]) -> None:
    _, winner = drifted(entries)
    winner["exited_0"] = None


def moved_attempts_file_left(entries: list[Json]) -> None:
    story, winner = drifted(entries)
    story.all("inputs")[0]["ops"][-2]["names"].append([winner["stem"].rpartition("/")[2] + ".1.1.part", 0])


def freed_by_a_moved_attempt(entries: list[Json]) -> None:
    story, winner = drifted(entries)
    for task in story.all("after", "inputs"):
        for read in (each for each in task["ops"] if each.get("path", "").startswith(winner["stem"])):
            read["err"] = ENODATA if task["role"] == "inputs" else EIO


def move_that_used_an_attempt(entries: list[Json]) -> None:
    drifted(entries)[0].all("worker")[0]["rc"] = 1


def moved_twice(entries: list[Json]) -> None:
    story, winner = drifted(entries)
    story.facts["attempts"] += [{**winner, "id": 1, "creates": [], "exited_0": None}] * 2


LIES = {
    fence_that_awaited_a_silent_node: "fence",
    moved_attempt_that_went_on: "drift",
    moved_attempts_output: "outputs",
    moved_attempts_file_left: "drift",
    freed_by_a_moved_attempt: "drift",
    move_that_used_an_attempt: "drift",
    moved_twice: "drift",
}
