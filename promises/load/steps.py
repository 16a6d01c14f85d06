"""Scenarios of steps that follow each other, and of steps that end."""

import errno
import time

from promises.load.round import EXIT, Round, op
from promises.load.rules import KIB, MIB, RAW, SCAN_FILES, STEP_TASKS, pipeline
from promises.record import Json, now


class Scan(Round):
    """ingest -> cal -> (qa, img -> pub), each step following the one before, under every rule."""

    def play(self) -> None:
        name = f"{self.number}{self.rng.choice(['', 's'])}"
        self.raw, self.cal, self.img, self.qa = dirs = [f"{top}/{name}" for top in ("raw", "cal", "img", "qa")]
        self.rules = self.rng.sample(sorted(RAW), SCAN_FILES)
        self.outputs = [f"{self.cal}/{rule}.vis" for rule in self.rules]
        if self.make(*dirs):
            jobs = [(job, rule) for rule in self.rules for job in (self.ingest, self.calibrate, self.watch)]
            self.together(*jobs, (self.image,), (self.assess,), (self.publish,), (self.done,))
            self.audit([f"{self.raw}/{rule}.vis" for rule in self.rules] + self.outputs + [f"{self.img}/out.fits"], self.cal)
        self.remove(*dirs)

    def ingest(self, rule: str) -> None:
        path = f"{self.raw}/{rule}.vis"

        def attempt() -> bool:
            ops, gens = self.writer(path, rule, pause=400, stream=["cal"] if "stream" in RAW[rule][1] else [])
            gens[0].update(
                {
                    "after": {"after": f"{self.raw}/done"},
                    "close": {"keep_reader": "cal"},
                    "bytes": {"keep_until": f"{self.cal}/bytes.vis"},
                }.get(rule, {})
            )
            task = self.run("ingest", ops, gens)
            if rule != "renamed":
                self.salvage(task)
            return task["rc"] == 0 and (rule != "after" or self.wait(path, 40))

        self.retry(attempt)

    def done(self) -> None:
        if "after" in self.rules:
            time.sleep(self.rng.uniform(0, 2))

            def attempt() -> bool:
                script = self.writer(f"{self.raw}/done", size=64, pause=100, doom=0.05)
                return bool(self.run("ingest", *script, lasting=True)["rc"] == 0)

            # Even in a round that is over: the audit reads the file that waits for this one.
            self.retry(attempt, lasting=True)

    def calibrate(self, rule: str) -> None:
        source, target = f"{self.raw}/{rule}.vis", f"{self.cal}/{rule}.vis"

        def attempt() -> bool:
            task = self.pump("cal", source, target, "exit", ["qa"])
            if task["rc"] == 0:
                return True
            if any(each.get("err") == errno.ENODATA for each in task["ops"]) and not self.over:
                if not self.wait(target, 30):
                    self.world.note("stranded", t=now(), source=source, target=target)
                    self.given_up = True
                return True
            return False

        self.retry(attempt)

    def watch(self, rule: str) -> None:
        path, choice = f"{self.raw}/{rule}.vis", self.rng.random()
        if choice < 0.4:
            self.run("watch", [op("poll", path=path, ms=4000), EXIT])
        elif choice < 0.6:
            self.wait(path, 20)
        elif "late" in RAW[rule][1]:
            # It ignores errors, writes its result and exits 0.
            get, note = self.get(path, 6 * MIB, "rpvsmf", soft=1), f"{self.qa}/{rule}.late"
            before = [*self.timer(get["how"]), *[op("stat", path=path, soft=1)] * (choice < 0.8), get]
            self.run("late", *self.after(before, *self.writer(note, size=4 * KIB, doom=0, calm=True)))
            self.audit([note])
        else:
            self.run("sizer", [op("sleep", ms=self.rng.randint(0, 600)), op("stat", path=path, soft=1), EXIT])

    def assess(self) -> None:
        self.retry(lambda: self.pump("qa", self.outputs[0], f"{self.qa}/report.txt", "close")["rc"] == 0)

    def image(self) -> None:
        path = f"{self.img}/out.fits"

        def attempt() -> bool:
            ops, gens = self.writer(path, "exit", pause=100)
            before = [op("list", path=self.cal, members=" ".join(self.outputs)), *(self.get(each, 6 * MIB, "rpv") for each in self.outputs)]
            if self.run("img", *self.after(before, ops, gens))["rc"] == 0:
                self.world.results.append((path, path))
                self.await_saved(path, gens[0]["id"])
                return True
            return False

        self.retry(attempt)

    def publish(self) -> None:
        path = f"{self.img}/out.fits"
        self.insist("pub", self.reader([op("list", path=self.img, members=path), self.get(path, 6 * MIB)]))


class Steps(Round):
    """`weir apply` adds a step of a few tasks, whose end fires a directory and ends the wait for a missing file."""

    def play(self) -> None:
        top, step = f"step/{self.number}", f"s{self.number}"
        rules = f"{self.world.folder}/applied.toml"
        with open(rules, "w") as file:
            file.write(pipeline(self.world.saved, self.world.copies, self.number))

        labelled = self.rng.random() < 0.5

        def write(index: int) -> bool:
            task = self.run(
                step,
                *self.writer(f"{top}/{index}.dat", "exit", self.size(MIB), pause=300, doom=0.15),
                counted=True,
                label=f"part{index}" if labelled else None,
            )
            return task["rc"] == 0 or any(each.get("err") == errno.EPERM for each in task["ops"])

        def gather(first: Json) -> None:
            def attempt() -> bool:
                task = self.run("gather", [first, EXIT], awaits=step)
                return task["ops"][0].get("err") in (0, errno.ENOENT) and task["rc"] in (0, 1)

            self.retry(attempt)

        if self.retry(lambda: self.command("apply", rules)["rc"] == 0) and self.make(top):
            writers = [(self.retry, lambda index=index: write(index)) for index in range(STEP_TASKS)]
            self.together(*writers, (gather, op("list", path=top)), (gather, self.get(f"{top}/never.dat")))
            self.audit([f"{top}/{index}.dat" for index in range(STEP_TASKS)], top)
        self.remove(top)
