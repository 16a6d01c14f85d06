"""The case of `weir work`. judge/work.py has its rules."""

import json
import os
import shutil
import subprocess
import tempfile
import time

from promises.load.case import Case
from promises.load.round import EXIT, HANG_SECONDS, op, succeeded
from promises.load.rules import ATTEMPTS, KIB
from promises.record import Json, now

OUTPUT = 32 * KIB
# One attempt, given the actor, a folder for its record, and the wildcards of queue/SCAN/PART-FAILURES.in.
# It writes two outputs, whose bytes hold its pid, and fails until FAILURES earlier attempts have got past their input.
ATTEMPT = f"""
stem=queue/$3/$4-$5 write=write,id=$$,off=0,len={OUTPUT},chunk=4096,how=p,
tried=$(grep -ls '"i":1,' "$2/$4-$5".* | wc -l)
status=$((tried < $5 ? 3 : 0))
exec "$1" get,path=$stem.in,how=r,chunk=65536, open,path=$stem.a,flags=wct, $write close, sleep,ms=200, \\
    open,path=$stem.b,flags=wct, $write close, sleep,ms=100, exit,status=$status, > "$2/$4-$5.$$.$status"
"""
EXIT_INDEX = 9


class Worked(Case):
    """A case whose workers run `script` for each match, with the actor, a folder for records, and the wildcards."""

    step: str
    each: str
    script: str
    records: str
    parts = 0  # With any, the script is also given its part and that part's members.

    def keep_working(self, kill_at: float | None) -> None:
        """As a launcher does, it starts a worker again that has not seen its step end."""
        if kill_at is None or not self.work(kill_at):
            self.retry(lambda: self.work(None))

    def work(self, kill_at: float | None) -> bool:
        node, began, world = self.node(), now(), self.world
        words = ["work", "--node", node.name, "--step", self.step, "--each", self.each, "--slots", "2"]
        command = ["sh", "-c", self.script, "-", world.actor, self.records, *(f"{{{at + 1}}}" for at in range(self.each.count("*")))]
        if self.parts:
            words, command = [*words, "--parts", str(self.parts)], [*command, "{part}", "{files}"]
        with tempfile.TemporaryFile("w+", errors="replace") as log:
            worker = subprocess.Popen([*node.inside, world.cluster.weir, *words, "--", *command], stdin=subprocess.DEVNULL, stderr=log)
            while worker.poll() is None and not self.over and now() < (kill_at or began + HANG_SECONDS):
                time.sleep(0.05)
            hung = worker.poll() is None and not self.over and not kill_at
            worker.kill()
            status = worker.wait()
            log.seek(0)
            said = log.read()[-1500:]
        self.given_up |= hung
        world.note("command", words=words, t0=began, t1=now(), rc=None if hung else status, stderr=said, case=self.number, role="worker")
        return status in (0, 1)

    def recorded(self, name: str) -> dict[int, Json]:
        ops: dict[int, Json] = {}
        with open(f"{self.records}/{name}") as record:
            for result in map(json.loads, record):
                ops.setdefault(result.pop("i"), {}).update(result)
        return ops


class Queue(Worked):
    """Three workers share out a few inputs, whose writers and attempts may fail first. A worker may be killed, and readers wait for the outputs.

    Only one lane may run this, since the steps are shared.
    """

    step, each, script = "worker", "queue/*/*-*.in", ATTEMPT

    def folder(self) -> str:
        return f"queue/{self.number}"

    def story(self) -> Json | None:
        if not succeeded(self.order("reset", "reset", "source", "worker")):
            return None
        rng, self.records = self.rng, tempfile.mkdtemp(dir=self.world.folder)
        failures = [rng.choice([0, 0, 1, ATTEMPTS - 1]) for _ in range(4)] + [ATTEMPTS] * (rng.random() < 0.25)
        matches = {f"{self.top}/{part}-{count}": {"failures": count, "write": self.write()} for part, count in enumerate(failures)}
        kill_at = now() + rng.uniform(0.3, 1.5) if rng.random() < 0.3 else None
        threads = [self.world.thread(self.keep_working, at) for at in (kill_at, None, None)]
        threads += [self.world.thread(self.read, "follower", stem, "follower") for stem in matches]
        self.together(*[(self.produce, stem, match["write"]) for stem, match in matches.items()])
        self.retry(lambda: succeeded(self.order("finish", "finish", "source")))
        for thread in threads:
            thread.join()
        for stem in matches:
            self.read("after", stem, "witness")
        attempts = [self.attempt(name) for name in os.listdir(self.records)]
        shutil.rmtree(self.records)
        return {"matches": matches, "attempts": attempts, "killed": bool(kill_at)}

    def produce(self, stem: str, write: Json) -> None:
        if self.rng.random() < 0.25:
            ops = [*self.whole(f"{stem}.in", self.write()), op("sleep", ms=300), self.doom()]
            self.act("doomed", ops, step="source", label=stem)
        self.retry(lambda: succeeded(self.act("source", [*self.whole(f"{stem}.in", write), EXIT], step="source", label=stem)))

    def read(self, role: str, stem: str, step: str) -> None:
        self.act(role, [*(self.get(f"{stem}.{name}", soft=1) for name in "ab"), EXIT], step=step, stem=stem)

    def attempt(self, name: str) -> Json:
        stem, pid, status = name.split(".")
        ops = self.recorded(name)
        exited = ops.get(EXIT_INDEX, {}).get("t0")
        return {"stem": f"{self.top}/{stem}", "id": int(pid), "input": ops.get(0, {}), "exited_0": exited if status == "0" else None}
