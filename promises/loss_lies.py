"""Lies about freed inputs, `read_only` files, killed lock holders and links, each with the rule that must catch it."""

from errno import EIO, ENODATA

from promises.case_lies import find, invent
from promises.judge.cases import Story
from promises.judge.order import took_over
from promises.record import Json


def output_of_a_freed_input(entries: list[Json]) -> Json:
    def outputs(story: Story) -> list[Json]:
        """Only those that an attempt made, since the others break the rule already."""
        makers = [each["id"] for each in story.facts["attempts"]]
        freed = [task["ops"][1] for task in story.all("after") if task["ops"][0].get("err") == ENODATA]
        return [output for output in freed if output.get("runs") and output["runs"][0][0] in makers]

    return outputs(find(entries, "Harvest", outputs))[0]


def freed_for_a_failed_output(entries: list[Json]) -> None:
    output_of_a_freed_input(entries)["err"] = EIO


def freed_for_an_older_output(entries: list[Json]) -> None:
    output_of_a_freed_input(entries)["runs"][0][0] = 0


def freed_without_a_result(entries: list[Json]) -> None:
    find(entries, "Evidence", lambda story: story.reads("kept")[0]["err"] == 0).reads("kept")[0]["err"] = ENODATA


def kept_despite_a_result(entries: list[Json]) -> None:
    find(entries, "Evidence", lambda story: story.all("freed")).reads("freed")[-1]["err"] = 0


def old_version_mapped(entries: list[Json]) -> None:
    first, second, _ = find(entries, "Sealed").reads("mapper")
    second["runs"] = first["runs"]


def read_only_file_opened_to_write(entries: list[Json]) -> None:
    find(entries, "Sealed").reads("meddler")[0]["err"] = 0


def rename_after_a_death(entries: list[Json]) -> None:
    find(entries, "Successor", took_over).reads("after")[0]["runs"][0][0] += 1


def write_lost_behind_a_link(entries: list[Json]) -> None:
    read = {"op": "get", "path": "planted", "n": 16, "runs": [[1, 0, 16]]}
    invent(entries, "Relink", {"ids": [1, 2], "size": 32}, writer=(0, [{"op": "exit", "status": 0}]), after=(0, [read]))


LIES = {
    freed_for_a_failed_output: "consumed",
    freed_for_an_older_output: "consumed",
    freed_without_a_result: "evidence",
    kept_despite_a_result: "evidence",
    old_version_mapped: "sealed",
    read_only_file_opened_to_write: "sealed",
    rename_after_a_death: "usurped",
    write_lost_behind_a_link: "linked",
}
