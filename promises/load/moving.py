"""The case of attempts that `weir work` moves. judge/moving.py has its rule."""

import os
import shutil
import tempfile

from promises.load.round import EXIT, op, succeeded
from promises.load.work import OUTPUT, Worked
from promises.record import Json

MATCHES, WORKERS, PARTS = 8, 5, 8
# One attempt at drift/SCAN/N-WAY.in. It ignores SIGTERM, and goes on making files with its pid in their names when they are refused.
# A `long` match is always slow. A `late` one is slow at first, and fails once if it is moved.
ATTEMPT = f"""
stem=drift/$3/$4-$5 write=write,id=$$,off=0,len={OUTPUT},chunk=4096,how=p, pause=80 status=0 parts=
case $5$(grep -ls '"i":2,' "$2/$4-$5".* | wc -l) in long*|late0) pause=900;; late1) status=3;; esac
for part in $(seq {PARTS}); do parts="$parts open,path=$stem.$$.$part.part,flags=wcx,soft=1, close,soft=1, sleep,ms=$pause,"; done
exec "$1" mask, get,path=$stem.in,how=r,chunk=65536, open,path=$stem.a,flags=wcx, $write close, $parts \\
    open,path=$stem.b,flags=wcx, $write close, exit,status=$status, > "$2/$4-$5.$$.$status"
"""
CREATES = [2, *range(5, 5 + 3 * PARTS + 1, 3)]
EXIT_INDEX = CREATES[-1] + 3


class Drift(Worked):
    """Workers of a step that retries clean share out inputs that are kept until read. Faults move their attempts, and one may be slow.

    Only one lane may run this, since the steps are shared.
    """

    step, each, script = "drifter", "drift/*/*-*.in", ATTEMPT

    def folder(self) -> str:
        return f"drift/{self.number}"

    def story(self) -> Json | None:
        if not succeeded(self.order("reset", "reset", "spring", "drifter")):
            return None
        self.records = tempfile.mkdtemp(dir=self.world.folder)
        ways = ["quick"] * (MATCHES - 1) + [self.rng.choice(["quick"] * 4 + ["late", "late", "long"])]
        inputs = {f"{self.top}/{index}-{way}": self.write() for index, way in enumerate(ways)}
        threads = [self.world.thread(self.keep_working, None) for _ in range(WORKERS)]
        threads += [self.world.thread(self.read, "follower", stem, "follower") for stem in self.rng.sample(list(inputs), 3)]
        for stem, write in inputs.items():
            self.produce(stem, write)
        self.retry(lambda: succeeded(self.order("finish", "finish", "spring")))
        for thread in threads:
            thread.join()
        for stem in inputs:
            self.read("after", stem, "witness")
        self.act("inputs", [*(self.get(f"{stem}.in", soft=1) for stem in inputs), op("list", path=self.top, soft=1), EXIT], step="witness")
        attempts = [self.attempt(name) for name in os.listdir(self.records)]
        shutil.rmtree(self.records)
        return None if self.over else {"inputs": inputs, "attempts": attempts}

    def produce(self, stem: str, write: Json) -> None:
        self.retry(lambda: succeeded(self.act("source", [*self.whole(f"{stem}.in", write), EXIT], step="spring", label=stem)))

    def read(self, role: str, stem: str, step: str) -> None:
        self.act(role, [*(self.get(f"{stem}.{end}", soft=1) for end in "ab"), EXIT], step=step, stem=stem)

    def attempt(self, name: str) -> Json:
        stem, pid, status = name.split(".")
        ops = self.recorded(name)
        return {
            "stem": f"{self.top}/{stem}",
            "id": int(pid),
            "began": ops.get(0, {}).get("t0"),
            "input": ops.get(1, {}),
            "creates": [ops[index] for index in CREATES if index in ops],
            "exited_0": ops.get(EXIT_INDEX, {}).get("t0") if status == "0" else None,
        }
