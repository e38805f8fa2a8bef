"""`so_far`, which shows what the runs that are under way have done."""

from __future__ import annotations

import json
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from ._library import native
from ._request import StrPath
from .results import _Displayed


class LoadSoFar(NamedTuple):
    """The payload of one load that has been acknowledged, and that of all its messages."""

    tag: str
    acked_bytes: int
    expected_bytes: int


class CertainMiss(NamedTuple):
    """A requirement that a run can no longer meet, with the best that its figure can still be."""

    key: str
    best_possible: float
    words: str


@dataclass(frozen=True, repr=False)
class SoFar(_Displayed):
    """What a run has done so far, which is no result. `docs/so-far.md` describes each field."""

    dir: Path
    scheme: str
    seed: int
    engine: str
    share_done: float
    seconds_left: float | None
    taken_unix_seconds: int
    simulated_ns: int
    loads: list[LoadSoFar]
    pauses: int
    longest_pause_ns: int
    drops: int
    trimmed_packets: int
    failed_messages: int
    certain_misses: list[CertainMiss]
    text: str

    def __str__(self) -> str:
        return self.text


def so_far(folder: StrPath) -> list[SoFar]:
    """Returns what each run that is under way in or below a folder has done so far, whichever process does it.

    Raises:
        InputError: The folder cannot be read.
    """
    runs = []
    for path, data, text in native.so_far(Path(folder).absolute()):
        fields = json.loads(data)
        fields.pop("work", None)
        fields["loads"] = [LoadSoFar(**it) for it in fields["loads"]]
        fields["certain_misses"] = [CertainMiss(**it) for it in fields["certain_misses"]]
        runs.append(SoFar(dir=path, text=text, **fields))
    return runs
