"""The state of one scenario while it is being drawn."""

import random
from collections.abc import Sequence
from typing import Any

Table = dict[str, Any]

SCHEMES = "dcqcn dcqcn-paper dcqcn-window hpcc hpcc-pint timely dctcp swift powertcp nscc credit rccc pfc-only".split()
PRESETS = "tomahawk-2 tomahawk-3 tomahawk-4 tomahawk-5 spectrum-2 spectrum-3 spectrum-4".split()
KINDS = "link_down crash isolate freeze pause_storm".split()
# The millions of a seed choose its style.
STYLES = [
    "mixed",
    "long-outages",
    "lasting-faults",
    "deadlocks",
    "big-incasts",
    "giving-up",
    "extremes",
    "cut-short",
    "flow-files",
    "unsafe",
    "late",
    "tight-bounds",
    "cycles",
    "planes",
    "weak-links",
    "mixed-switches",
    "jobs",
    "inference",
    "job-outages",
    "plane-outages",
    "mixed-stress",
    "long-jobs",
    "large",
    "weak-stress",
    "trimmed-incasts",
]
# These styles have the fabrics and the settings of one style, and the faults of one of some others.
COMBINED = {
    "plane-outages": ("planes", ["long-outages", "lasting-faults", "deadlocks"]),
    "mixed-stress": ("mixed-switches", ["tight-bounds", "deadlocks"]),
    "weak-stress": ("weak-links", ["tight-bounds", "deadlocks", "cycles"]),
}


def put(doc: Table, key: str, value: Any) -> None:
    """Sets the value of a dotted key."""
    *tables, last = key.split(".")
    for name in tables:
        doc = doc.setdefault(name, {})
    doc[last] = value


class Draw:
    """`doc` is the scenario so far, and `wild` is the chance of each unusual setting."""

    hosts: int
    kind: str
    payload: int
    data_priorities: list[int]
    # The microseconds within which the loads start.
    span: int

    def __init__(self, seed: int) -> None:
        self.random, self.style = random.Random(seed), STYLES[seed // 1000000 % len(STYLES)]
        self.outage, self.trims = "", self.style == "trimmed-incasts"
        if self.trims:
            self.style = "big-incasts"
        if self.style in COMBINED:
            self.style, outages = COMBINED[self.style]
            self.outage = self.pick(outages)
        self.first_style = self.style
        self.wild = self.pick([0.0, 0.04, 0.1, 0.2])
        self.scheme = self.pick(SCHEMES + ["dcqcn", "hpcc", "pfc-only"])
        while self.style == "planes" and self.scheme in ("hpcc", "powertcp"):
            self.scheme = self.pick(SCHEMES)
        self.doc: Table = {"schemes": [self.scheme], "seed": seed}
        self.rate = self.pick([10, 25, 100, 100, 100, 200, 400, 400, 800])
        if self.style == "extremes":
            self.rate = self.pick([0.1, 1, 2.5, 33.333, 100, 1600, 3200, 50000])
        self.gpus, self.storage, self.rail_only, self.linked = 0, 0, False, True

    def pick(self, values: Sequence[Any]) -> Any:
        return self.random.choice(values)

    def maybe(self, chance: float) -> bool:
        return self.random.random() < chance
