"""The case of `weir work --parts`. judge/parts.py has its rule."""

import os
import shutil
import tempfile

from promises.load.round import EXIT, succeeded
from promises.load.rules import KIB, PARTS, SHARED_FILES
from promises.load.work import OUTPUT, Worked
from promises.record import Json, now

# One attempt, given the actor, a folder for its record, its scan, its part and its members.
# It reads them, and writes a plane whose bytes hold its pid. Part 1 fails the first time.
ATTEMPT = f"""
actor=$1 records=$2 scan=$3 part=$4
shift 4
tried=$(ls "$records" | grep -c "^$part[.]")
status=$((part == 1 && tried == 0 ? 3 : 0))
exec > "$records/$part.$$.$status"
echo '{{"i":-1,"members":"'"$*"'"}}'
for member; do gets="$gets get,path=${{member#"$WEIR_MOUNT"/}},how=r,chunk=65536,"; done
exec "$actor" $gets open,path=planes/$scan/$part.plane,flags=wct, write,id=$$,off=0,len={OUTPUT},chunk=4096,how=p, close, \\
    sleep,ms=200, exit,status=$status,
"""
AFTER_READS = 4  # The operations between an attempt's reads and its exit.


class Parts(Worked):
    """Three workers share out a scan whose members are of uneven sizes, and are freed once read. A worker may be killed.

    Only one lane may run this, since the steps are shared.
    """

    step, each, script, parts = "parter", "parts/*", ATTEMPT, PARTS

    def folder(self) -> str:
        return f"parts/{self.number}"

    def play(self) -> None:
        self.planes = f"planes/{self.number}"
        if succeeded(self.order("reset", "reset", "sharer", "parter")) and self.make(self.planes):
            super().play()
        self.remove(self.planes)

    def story(self) -> Json | None:
        self.records = tempfile.mkdtemp(dir=self.world.folder)
        members = {f"{index}.vis": self.write(self.size(1024 * KIB)) for index in range(SHARED_FILES)}
        kill_at = now() + self.rng.uniform(0.3, 1.5) if self.rng.random() < 0.3 else None
        workers = [self.world.thread(self.keep_working, at) for at in (kill_at, None, None)]
        self.together(*[(self.produce, f"{self.top}/{name}", write) for name, write in members.items()])
        self.retry(lambda: succeeded(self.order("finish", "finish", "sharer")))
        for worker in workers:
            worker.join()
        self.act("after", [*(self.get(f"{self.planes}/{part}.plane", soft=1, part=part) for part in range(PARTS)), EXIT], step="witness")
        attempts = [attempt for name in os.listdir(self.records) if (attempt := self.attempt(name))]
        shutil.rmtree(self.records)
        return {"members": members, "attempts": attempts, "killed": bool(kill_at)}

    def produce(self, path: str, write: Json) -> None:
        self.retry(lambda: succeeded(self.act("source", [*self.whole(path, write), EXIT], step="sharer", label=path)))

    def attempt(self, name: str) -> Json | None:
        part, pid, status = name.split(".")
        if not (ops := self.recorded(name)):
            return None
        members = [os.path.basename(path) for path in ops[-1]["members"].split()]
        exited = ops.get(len(members) + AFTER_READS, {}).get("t0") if status == "0" else None
        reads = [ops.get(index, {}) for index in range(len(members))]
        return {"part": int(part), "id": int(pid), "members": members, "reads": reads, "exited_0": exited}
