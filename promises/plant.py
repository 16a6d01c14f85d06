"""Shows that the checker can fail.

Each lie is planted by itself in a copy of a real record's first minute, before any fault, and the
checker must then name the promise that it breaks.
"""

import pickle
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from promises import case_lies, crash_lies, lies, loss_lies, moving_lies, operating_lies, pipeline_lies, whole_lies
from promises.judge.checker import Checker
from promises.record import NEVER, Json

LIES = lies.LIES | case_lies.LIES | pipeline_lies.LIES | operating_lies.LIES | loss_lies.LIES | moving_lies.LIES | whole_lies.LIES
LIES |= crash_lies.LIES
CALM_SECONDS = 60  # Before the first fault.
CORES = 4


def counts(entries: list[Json]) -> Counter[str]:
    return Counter(each[0] for each in Checker(entries).judge().violations)


def counts_with(frozen: bytes, lie: Callable[[list[Json]], None]) -> Counter[str] | None:
    """The violations once the lie is planted, or None if it finds no place."""
    entries = pickle.loads(frozen)
    try:
        lie(entries)
    except (StopIteration, IndexError):
        return None
    return counts(entries)


def missed(entries: list[Json], say: Callable[[str], object] = print) -> list[str]:
    """The lies that were planted and not caught. One that finds no place in the record is skipped."""
    calm_until = min([each["t0"] for each in entries if each["type"] == "fault"] + [entries[0]["t"] + CALM_SECONDS + 5])
    calm = [each for each in entries if each.get("t1", NEVER) < calm_until]
    honest = counts(calm)
    with ProcessPoolExecutor(CORES) as pool:
        found = dict(zip(LIES, pool.map(partial(counts_with, pickle.dumps(calm)), LIES)))
    skipped = [lie.__name__ for lie, broken in found.items() if broken is None]
    uncaught = [lie.__name__ for lie, broken in found.items() if broken is not None and broken[LIES[lie]] <= honest[LIES[lie]]]
    say(
        f"planted {len(LIES) - len(skipped)} of {len(LIES)} lies in the record, and missed {uncaught or 'none'}"
        + f"; no place for {skipped}" * bool(skipped)
    )
    return uncaught
