"""The record's entries, which are JSON objects, and the clock that stamps them."""

import json
import math
import time
from typing import Any

Json = dict[str, Any]
NEVER = math.inf
now = time.monotonic


def load(path: str) -> list[Json]:
    with open(path) as file:
        return [json.loads(line) for line in file]
