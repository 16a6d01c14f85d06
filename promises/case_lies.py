"""Lies about the cases, each with the rule that must catch it."""

from collections.abc import Callable
from errno import EIO, ENODATA, ENOENT, ENOTDIR

from promises.judge.cases import Story, holds
from promises.judge.history import named
from promises.load.nights import HOARD
from promises.record import Json


def find(entries: list[Json], kind: str, where: Callable[[Story], object] = lambda story: True, way: str | None = None) -> Story:
    """The first case of this kind that went as `where` says."""
    cases = (facts for facts in entries if facts["type"] == "case" and facts["kind"] == kind and way in (None, facts.get("way")))
    stories = (Story(facts, [each for each in entries if "role" in each and each["case"] == facts["case"]], True) for facts in cases)
    return next(story for story in stories if where(story))


def invent(entries: list[Json], kind: str, facts: Json, **tasks: tuple[int, list[Json]]) -> None:
    """Adds a case that only a fault brings about, from each role's status and operations."""
    entries.append({"type": "case", "kind": kind, "case": -1, "t0": 0, "t1": 9, "path": "planted", **facts})
    for t, (role, (status, ops)) in enumerate(tasks.items()):
        task = {"type": "task", "id": -1, "step": "witness", "node": "h0", "t0": t, "t1": t + 1, "rc": status, "stderr": "", "gens": []}
        entries.append({**task, "case": -1, "role": role, "ops": [{"t0": t, "t1": t, "err": 0, **each} for each in ops]})


def is_restored(story: Story) -> bool:
    return any(holds(read, story.facts["old"]) for read in story.reads("after"))


def dropped_version(entries: list[Json]) -> None:
    for read in find(entries, "Edit", lambda story: any(holds(read, story.facts["old"]) for read in story.reads("found"))).reads("found"):
        read["runs"] = []


def restored_attempt(entries: list[Json]) -> None:
    find(entries, "Edit", is_restored).reads("after")[0]["runs"].append([1, 0, 16])


def restored_with_a_new_time(entries: list[Json]) -> None:
    def times(story: Story) -> list[list[int]]:
        return [named(task, "stat")["mtime"] for task in story.all("before", "after")]

    times(find(entries, "Edit", lambda story: is_restored(story) and times(story)[0] == times(story)[1]))[1][0] += 1


def empty_failure(entries: list[Json]) -> None:
    story = find(entries, "Edit", lambda story: named(story.all("sizer")[0], "fstat").get("size") != 0, "edit")
    named(story.all("sizer")[0], "fstat")["size"] = 0


def patched_failure(entries: list[Json]) -> None:
    find(entries, "Edit", lambda story: story.all("patcher")[0]["rc"], "edit").all("patcher")[0]["rc"] = 0


def silent_why(entries: list[Json]) -> None:
    find(entries, "Edit", lambda story: "failed" in story.facts["why"][1], "edit").facts["why"][1] = "committed"


def silent_log(entries: list[Json]) -> None:
    find(entries, "Edit", lambda story: story.facts["logged"], "edit").facts["logged"] = False


def lost_slice(entries: list[Json]) -> None:
    def is_sound(story: Story) -> bool:
        ids = [named(task, "write")["id"] for task in story.all("filler") if task["rc"] == 0]
        return sorted(ids) == sorted(run[0] for run in story.reads("after")[0].get("runs", [])) and len(ids) == 3

    find(entries, "Slices", is_sound).reads("after")[0]["runs"].pop()


def rewritten_stream(entries: list[Json]) -> None:
    find(entries, "Refusal", lambda story: story.reads("after")[0]["err"] == EIO).reads("after")[0].update(err=0, runs=[])


def filled_hole(entries: list[Json]) -> None:
    find(entries, "Refusal", way="plain hole").reads("after")[0]["runs"][1][0] = 1


def emptied_scratch(entries: list[Json]) -> None:
    story = find(entries, "Scratch", lambda story: named(story.all("writer")[0], "read").get("runs") == story.facts["runs"])
    named(story.all("writer")[0], "read")["runs"].pop()


def accepted_zeros(entries: list[Json]) -> None:
    story = find(entries, "Remains", lambda story: any(holds(read, story.facts["write"]) for read in story.reads("after")))
    story.reads("after")[0]["bad"] = story.facts["write"]["len"]


def empty_growing_file(entries: list[Json]) -> None:
    def stat(story: Story) -> Json:
        return named(story.all("looker")[0], "stat")

    stat(find(entries, "Glimpse", lambda story: stat(story).get("size"))).update(size=0, t0=1e9)


def two_folder_holders(entries: list[Json]) -> None:
    story = find(entries, "FolderLock", lambda story: all(task["library"] and task["rc"] == 0 for task in story.all("holder")))
    for task in story.all("holder"):
        named(task, "close")["t0"] += 60


def two_folder_users(entries: list[Json]) -> None:
    two_folder_holders(entries)


def cancelled_success(entries: list[Json]) -> None:
    find(entries, "Ending", lambda story: story.all("writer")[0]["rc"], "cancelled").all("writer")[0]["rc"] = 0


def growing_after_its_proof(entries: list[Json]) -> None:
    def is_sound(story: Story) -> bool:
        [writer] = story.all("writer")
        return writer["rc"] == 0 and named(writer, "outlive").get("ended") == 0 and named(writer, "write")["t1"] < writer["ops"][0]["t0"] + 0.2

    named(find(entries, "Ending", is_sound, "outlived").all("writer")[0], "outlive").update(ended=1, state="growing")


def folder_taken_for_a_file(entries: list[Json]) -> None:
    next(read for read in find(entries, "Inputs").reads("reader") if read["err"] == 0)["err"] = ENOTDIR


def freed_by_a_peek(entries: list[Json]) -> None:
    find(entries, "Skim", lambda story: story.reads("kept")[0]["err"] == 0).reads("kept")[0]["err"] = ENODATA


def never_freed(entries: list[Json]) -> None:
    find(entries, "Skim", lambda story: story.reads("freed") and story.reads("freed")[-1]["err"] == ENODATA).reads("freed")[-1]["err"] = 0


def repeat_counted_twice(entries: list[Json]) -> None:
    find(entries, "Night", lambda story: story.all("probe")[0]["rc"]).all("probe")[0]["rc"] = 0


def mixed_product(entries: list[Json]) -> None:
    def is_sound(story: Story) -> bool:
        listing, *reads = story.all("copy")[0]["ops"]
        return len(listing.get("names", [])) == len(reads) and all(map(holds, reads, story.facts["writes"].values()))

    find(entries, "Product", is_sound).reads("copy")[0]["names"].append(["old chunk", 0])


def result_removed_by_a_lost_task(entries: list[Json]) -> None:
    after = [{"op": "get", "path": "planted", "err": ENOENT}]
    invent(entries, "Lost", {"write": {"id": 1, "len": 16}}, lost=(125, [{"op": "until"}]), retry=(0, [{"op": "close"}]), after=(0, after))


def input_freed_by_a_lost_task(entries: list[Json]) -> None:
    read = {"op": "get", "path": "planted"}
    invent(
        entries, "Consumers", {"writes": {"planted": {"id": 1, "len": 16}}}, consumer=(125, [read]), retry=(1, [{**read, "err": ENODATA}])
    )


def open_file_that_did_not_fail(entries: list[Json]) -> None:
    invent(entries, "Hoard", {}, holder=(125, [{"op": "hoard"}]), survey=(0, [{"op": "survey", "failed": HOARD - 1}]))


def dead_server(entries: list[Json]) -> None:
    entries.append({"type": "died", "t": 0, "what": "a planted server"})


LIES = {
    dropped_version: "restore",
    restored_attempt: "restore",
    restored_with_a_new_time: "restore",
    empty_failure: "failed",
    patched_failure: "failed",
    silent_why: "why",
    silent_log: "why",
    lost_slice: "update",
    rewritten_stream: "refused",
    filled_hole: "refused",
    emptied_scratch: "own",
    accepted_zeros: "accept",
    empty_growing_file: "empty",
    two_folder_holders: "dirlock",
    two_folder_users: "lock",
    cancelled_success: "exit",
    growing_after_its_proof: "exit",
    folder_taken_for_a_file: "inputs",
    freed_by_a_peek: "freed",
    never_freed: "freed",
    repeat_counted_twice: "night",
    mixed_product: "product",
    result_removed_by_a_lost_task: "lost",
    input_freed_by_a_lost_task: "retry",
    open_file_that_did_not_fail: "mass",
    dead_server: "live",
}
