"""Cases of what `keep` frees: under workers while an operator steers, and only on evidence. judge/freeing.py has their rules."""

import os
import shutil
import tempfile
import time

from promises.load.nights import Skim
from promises.load.round import EXIT, op, succeeded, until
from promises.load.work import OUTPUT, Worked
from promises.record import Json, now

# It removes its old output before it opens its input. The output's bytes hold its pid.
ATTEMPT = f"""
exec "$1" unlink,path=harvest/$3/$4.out,soft=1, open,path=harvest/$3/$4.out,flags=wct, get,path=harvest/$3/$4.raw,how=r,chunk=65536, \\
    write,id=$$,off=0,len={OUTPUT},chunk=4096,how=p, close, sleep,ms=100, exit,status=0, > "$2/$4.$$"
"""
INPUT_INDEX = 2


class Harvest(Worked):
    """Before the workers, a stump is accepted as an output, or an older file is given that name. After them, the step may be reset or run again.

    Only one lane may run this, since the steps are shared.
    """

    step, each, script = "reaper", "harvest/*/*.raw", ATTEMPT

    def folder(self) -> str:
        return f"harvest/{self.number}"

    def story(self) -> Json | None:
        before, after = self.rng.choice(["nothing", "accept", "link", "rename"]), self.rng.choice(["nothing", "repeat", "reset"])
        older = f"{self.top}/older"
        if not succeeded(self.order("reset", "reset", "sower", "reaper")) or not self.commit(older):
            return None
        self.records = tempfile.mkdtemp(dir=self.world.folder)
        self.inputs = {f"{self.top}/{name}": self.write() for name in ("read", "made", "any")}
        self.together(*[(self.sow, stem) for stem in self.inputs])
        self.finish()
        output = f"{self.rng.choice(list(self.inputs))}.out"
        if before == "accept":
            self.act("stump", [op("open", path=output, flags="wct"), self.write(16), op("fsync"), self.doom()])
            self.order("accept", "accept", output)
        elif before != "nothing":
            self.act("mover", [op(before, path=older, to=output), EXIT])
        self.inspect()
        self.together((self.keep_working, None), (self.keep_working, None))
        self.inspect()
        if after == "reset":
            self.order("reset", "reset", "sower", "reaper")
            self.finish()
        if after != "nothing":
            self.keep_working(None)
            self.inspect()
        attempts = [{"id": int(name.split(".")[1]), "input": self.recorded(name).get(INPUT_INDEX, {})} for name in os.listdir(self.records)]
        shutil.rmtree(self.records)
        return None if self.over else {"way": f"{before}, then {after}", "inputs": self.inputs, "attempts": attempts}

    def sow(self, stem: str) -> None:
        ops = [*self.whole(f"{stem}.raw", self.inputs[stem]), EXIT]
        self.retry(lambda: succeeded(self.act("sower", ops, step="sower", label=stem)))

    def finish(self) -> None:
        self.retry(lambda: succeeded(self.order("finish", "finish", "sower")))

    def inspect(self) -> None:
        time.sleep(1)  # For `keep` to act.
        for stem in self.inputs:
            self.act("after", [*(self.get(f"{stem}.{end}", soft=1) for end in ("raw", "out")), EXIT], step="witness", stem=stem)


class Evidence(Skim):
    """A task reads all of a file that is kept until read, and succeeds with no result to show, or with one of two taken away."""

    def story(self) -> Json | None:
        way = self.rng.choice(["no output", "no rule", "another step's", "its own removal", "removed", "replaced", "removed in a sink"])
        step, kept, made = ("skimmer", "once", "out") if "sink" in way else ("miller", "grain", "flour")
        path, output, spare = f"{self.top}/f.{kept}", f"{self.top}/a.{made}", f"{self.top}/spare"
        if not (write := self.commit(path)) or not self.commit(spare):
            return None
        output = {"no rule": f"{self.top}/note", "another step's": f"{self.top}/a.out"}.get(way, output)
        ops = [self.get(path), *self.whole(output, self.write()) * (way != "no output")]
        if way.startswith(("removed", "replaced")):
            theft = op("rename", path=spare, to=output) if way == "replaced" else op("unlink", path=output)
            if not self.rob([*ops, *self.whole(f"{self.top}/b.{made}", self.write())], theft, step):
                return None
        else:
            self.act("idler", [*ops, *[op("unlink", path=output)] * (way == "its own removal"), EXIT], step=step)
        self.use(path, [self.get(path), *self.whole(f"{self.top}/c.{made}", self.write())], step)
        return {"path": path, "way": way, "write": write}

    def rob(self, ops: list[Json], theft: Json, step: str) -> bool:
        """Returns whether another task took the output after it was written, and before its own task ended."""
        at, seen = now() + 0.8, []
        robbed = self.world.thread(lambda: seen.append(self.act("idler", [*ops, until(at + 0.8), EXIT], step=step)))
        taken = self.act("thief", [until(at), theft, EXIT], step=self.rng.choice([step, "actor"]))["ops"][1]
        robbed.join()
        rest = seen[0]["ops"][-2]
        return bool(taken.get("err") == 0 and "t1" in rest and rest["t0"] < taken["t0"] and taken["t1"] < rest["t1"])
