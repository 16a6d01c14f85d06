"""Rules for the cases of load/declared.py."""

from errno import EACCES, EIO, ENOENT

from promises.judge.cases import Story, holds, outcome
from promises.judge.history import named
from promises.judge.nights import Nights
from promises.record import NEVER


class Declared(Nights):
    def case_awaited(self, story: Story) -> None:
        finished = min((each["t0"] for each in story.all("finish")), default=NEVER)
        self.works("declared", story, "lister", "looker", "in vain", "poller")
        for task in story.all("lister", "looker", "in vain"):
            look = task["ops"][0]
            if "err" not in look or look["err"] and not story.calm and (look["err"] != ENOENT or self.is_unmounted(task, look["t1"])):
                continue
            names = sorted(name for name, _ in look.get("names", []))
            fair = {
                "lister": not look["err"] and look["t1"] > finished and names == story.facts["names"],
                "looker": not look["err"],
                "in vain": look["err"] == ENOENT and look["t1"] > finished,
            }[task["role"]]
            why = f"{look['op']} of {look['path']} gave {names} and {outcome(look)}, {look['t1'] - finished:+.1f} s from weir finish"
            self.claim("declared", fair, story, why)

    def case_until(self, story: Story) -> None:
        self.case_skim(story, "until")

    def case_sealed(self, story: Story) -> None:
        self.works("sealed", story, "mapper")
        for task in story.all("mapper"):
            write = story.facts["writes"][task["version"]]
            for read in (each for each in task["ops"] if each["op"] == "get" and each.get("err") == 0):
                self.claim("sealed", holds(read, write), story, f"{read['path']} gave task {task['id']} {outcome(read)}, not {write['id']}")
        for opening in story.reads("meddler"):
            fair = opening["err"] == EACCES or opening["err"] and not story.calm
            self.claim("sealed", fair, story, f"a reader's open of {opening['path']} with {opening['flags']} gave {outcome(opening)}")

    def case_log(self, story: Story) -> None:
        self.works("log", story, "other")
        synced = story.facts["synced"]
        for read in (each for each in story.reads("other") if each["err"] == 0):
            several = any(fault.get("several") for fault in self.during(story.facts["t0"], story.facts["t1"]))
            enough = several or synced["len"] <= read["n"]
            fair = enough and read["n"] <= 2 * synced["len"] and (read["n"] < 4 or holds(read, {**synced, "len": read["n"]}))
            self.claim("log", fair, story, f"{synced['len']} bytes were synced, and the failed {read['path']} gave {outcome(read)}")
        for read in story.reads("listed"):
            fair = read["err"] == EIO or read["err"] and not story.calm
            self.claim("log", fair, story, f"the failed {read['path']} gave a listed reader {outcome(read)}")

    def case_mirror(self, story: Story) -> None:
        self.works("store", story, "saved")
        path, way, writes, [copy] = story.facts["path"], story.facts["way"], story.facts["writes"], story.all("copy")
        listing, *reads = copy["ops"]
        if any(each["rc"] != 0 for each in story.all("saved", "mount")) or "err" not in copy["ops"][-1]:
            return
        wanted = {name for name, _ in named(story.all("mount")[0], "list")["names"]} if "thinned" in way else set(writes)
        # A removal that a fault has interrupted may take effect after the look at the mount.
        unsure = {each["path"][-1] for each in story.all("remover")[0]["ops"] if "t0" in each and "path" in each and each.get("err") != 0}
        found = {name for name, _ in listing.get("names", [])}
        self.claim("store", found ^ wanted <= unsure, story, f"{way}, the copy of {path} has {sorted(found)}, not {sorted(wanted)}")
        gone = [name for name, write in writes.items() if not any(read["member"] == name and holds(read, write) for read in reads)]
        self.claim("store", not gone, story, f"{way}, the saved {gone} of {path} are neither there nor set aside")
