"""Rules for the cases of load/order.py."""

from promises.judge.cases import Cases, Story, holds, outcome
from promises.judge.history import named
from promises.record import NEVER


def took_over(story: Story) -> bool:
    """Whether the heir succeeded, with a lock that the doomed task had had first."""
    (doomed,), (heir,) = story.all("doomed"), story.all("heir")
    return bool(heir["rc"] == 0 and named(doomed, "lock").get("t1", NEVER) < named(heir, "lock")["t1"])


class Order(Cases):
    def case_successor(self, story: Story) -> None:
        self.works("usurped", story, "heir")
        for read in story.reads("after") if took_over(story) else []:
            fair = holds(read, story.facts["write"]) or read["err"] and not story.calm
            self.claim("usurped", fair, story, f"the next holder got 0, and {read['path']} gave {outcome(read)}")

    def case_relink(self, story: Story) -> None:
        facts = story.facts
        for read in story.reads("after"):
            is_whole = read["err"] == 0 and "bad" not in read and [run[0] for run in read["runs"]] == facts["ids"] and read["n"] == facts["size"]
            fair = is_whole or story.all("writer")[0]["rc"] != 0 or read["err"] and not story.calm
            self.claim("linked", fair, story, f"its writer got 0, and {read['path']} gave {outcome(read)}")
