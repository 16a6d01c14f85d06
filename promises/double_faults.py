"""Two nodes die at once. These faults come only with `--copies 3`."""

from collections.abc import Callable

from promises.load.copies import Survivors
from promises.record import now
from promises.troubles import Troubles


class DoubleFaults(Troubles):
    def kill_two(self, among: Callable[[Survivors], list[str]]) -> None:
        """Files with no rule have two copies, and may be lost as in a crash of all. The scans' files all have rules."""
        self.choose()
        case = Survivors(self.world, f"survivors/{now()}")
        case.begin()
        self.sleep(4, 5)
        names = self.rng.sample(among(case), 2)
        pair = [node for node in self.cluster.nodes if node.name in names]
        self.hurt(pair, stall=None, may_lose=True, may_hide=True, several=True, spares=[".vis", ".fits"], struck=now())
        self.cluster.kill(*pair)
        case.visit(self.others(*pair))
        self.revive(pair)
        case.end(pair)

    def fault_kill_two_holders(self) -> None:
        self.kill_two(Survivors.holders)

    def fault_kill_two_voters(self) -> None:
        self.kill_two(lambda case: self.rng.choice(self.cluster.status()["catalog"]["groups"])["nodes"][:3])


DOUBLE_KINDS = [name.removeprefix("fault_") for name in vars(DoubleFaults) if name.startswith("fault_")]
