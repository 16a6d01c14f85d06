"""The case of workers whose inputs `keep` frees, while an operator steers. judge/freeing.py has its rule."""

import os
import shutil
import tempfile
import time

from promises.load.round import EXIT, op, succeeded
from promises.load.work import OUTPUT, Worked
from promises.record import Json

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
