"""The case of a directory that one node fills. judge/filling.py has its rule."""

from promises.cluster import Node
from promises.load.case import Case
from promises.load.round import EXIT, op, until
from promises.record import Json, now

NAMES = 100
FILLER_BYTES, RIVAL_BYTES = 16, 32


class Filled(Case):
    """A task fills a directory, appending to one new name after another, and then writes a flag elsewhere.

    A rival on another node may run after it with `O_EXCL`, and so meets it at its newest names.
    """

    def story(self) -> Json | None:
        return self.race(self.node(), now() + 0.5, self.rng.choice([None, self.rng.uniform(0.1, 1)]))

    def stage(self, node: Node, start: float, lead: float | None) -> None:
        """Plays it once, for a fault."""
        self.top, began = self.folder(), now()
        if facts := self.race(node, start, lead):
            self.conclude(began, facts)
        self.remove(self.top)

    def race(self, node: Node, start: float, lead: float | None) -> Json | None:
        if not self.make(f"{self.top}/many"):
            return None
        paths, flag = [f"{self.top}/many/{index}.close" for index in range(NAMES)], f"{self.top}/done.close"
        own, other = self.write(FILLER_BYTES, how="w"), self.write(RIVAL_BYTES)
        fill = [each for path in [*paths, flag] for each in (op("open", path=path, flags="wca"), own, op("close"))]
        filler = self.world.thread(self.act, "filler", [until(start), *fill, EXIT], node)
        if lead:
            chase = [{**each, "soft": 1} for path in paths for each in (op("open", path=path, flags="wcx"), other, op("close"))]
            self.act("rival", [until(start + lead), *chase, EXIT], next(each for each in self.nodes(2) if each is not node))
        filler.join()
        gets = [self.get(path, ways="r", soft=1) for path in reversed([*paths, flag])]
        self.act("after", [*gets, EXIT], step="witness")
        return {"own": own, "other": other}
