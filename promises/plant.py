"""Shows that the checker can fail.

Each lie is planted by itself in a copy of a real record's first seconds, before any fault, and the
checker must then name the promise that it breaks.
"""

import pickle
from collections import Counter
from collections.abc import Callable

from promises import case_lies, lies, pipeline_lies
from promises.judge.checker import Checker
from promises.record import NEVER, Json

LIES = lies.LIES | case_lies.LIES | pipeline_lies.LIES
CALM_SECONDS = 60  # Before the first fault.


def counts(entries: list[Json]) -> Counter[str]:
    return Counter(each[0] for each in Checker(entries).judge().violations)


def missed(entries: list[Json], say: Callable[[str], object] = print) -> list[str]:
    """The lies that were planted and not caught. One that finds no place in the record is skipped."""
    calm_until = min([each["t0"] for each in entries if each["type"] == "fault"] + [entries[0]["t"] + CALM_SECONDS + 5])
    calm = [each for each in entries if each.get("t1", NEVER) < calm_until]
    uncaught, skipped, honest, frozen = [], [], counts(calm), pickle.dumps(calm)
    for lie, promise in LIES.items():
        changed = pickle.loads(frozen)
        try:
            lie(changed)
        except (StopIteration, IndexError):
            skipped.append(lie.__name__)
            continue
        if counts(changed)[promise] <= honest[promise]:
            uncaught.append(lie.__name__)
    say(
        f"planted {len(LIES) - len(skipped)} of {len(LIES)} lies in the record, and missed {uncaught or 'none'}"
        + f"; no place for {skipped}" * bool(skipped)
    )
    return uncaught
