"""The rule for the case of load/filling.py."""

from errno import EIO, ENOENT

from promises.judge.cases import Cases, Story, holds, outcome
from promises.record import Json


def opens(tasks: list[Json]) -> dict[str, Json]:
    return {each["path"]: each for task in tasks for each in task["ops"] if each["op"] == "open" and each.get("err") == 0}


class Filling(Cases):
    def case_filled(self, story: Story) -> None:
        [filler], rivals, [witness] = story.all("filler"), story.all("rival"), story.all("after")
        filled, taken = opens([filler]), opens(rivals)
        if not taken:
            self.works("filled", story, "filler")
        if not self.excused(filler):
            twice = [path for path in taken if path in filled and filled[path]["t1"] < taken[path]["t0"]]
            self.claim("filled", not twice, story, f"task {filler['id']} had made {twice}, and another then made them with O_EXCL")
        follower = None  # The witness goes from the last file to the first.
        for read in (each for each in witness["ops"][:-1] if "err" in each):
            path = read["path"]
            why = f"{path} gave task {witness['id']} {outcome(read)}"
            if follower and not self.is_unmounted(witness, read["t1"]):
                self.claim("filled", read["err"] != ENOENT, story, f"{why}, though {follower} was made after it and has committed")
            if holds(read, story.facts["own"]):
                follower = path
            fair = self.keeps_both(story, read, path in filled, path in taken) or read["err"] and not story.calm
            self.claim("filled", fair, story, f"{why}; the filler had opened it: {path in filled}; the rival had made it: {path in taken}")

    @staticmethod
    def keeps_both(story: Story, read: Json, is_filled: bool, is_taken: bool) -> bool:
        """Whether it has the bytes of each task that succeeded. A rival that made it wrote first."""
        own, other = story.facts["own"], story.facts["other"]
        has_failed = {task["role"]: task["rc"] != 0 for task in story.all("filler", "rival")}
        if is_taken and not has_failed["rival"]:
            if read["err"]:
                return bool(read["err"] == EIO and is_filled and has_failed["filler"])
            sizes = {other["len"] + own["len"] * is_filled, *[other["len"]] * has_failed["filler"]}
            return bool(read["n"] in sizes and read["runs"][0] == [other["id"], 0, other["len"]])
        if is_taken:
            return bool(has_failed["filler"] or read["err"] == 0 and read["n"] in (own["len"], other["len"] + own["len"]))
        return holds(read, own) or has_failed["filler"] and read["err"] == (EIO if is_filled else ENOENT)
