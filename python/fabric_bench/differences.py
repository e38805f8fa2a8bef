"""`compare`, which shows what a change has done."""

from __future__ import annotations

import os
from collections.abc import Iterable, Mapping
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ._library import native
from ._progress import Observer
from ._request import Options, Scenario, StrPath, names, request
from .errors import InputError
from .results import Results, _Displayed, _from_json

if TYPE_CHECKING:
    import pandas as pd
    from typing_extensions import Unpack


class Differences(_Displayed):
    """What differs between two sides. It displays as the command prints it."""

    def __init__(self, data: str, text: str, page: str) -> None:
        self.data: dict[str, Any] = _from_json(data)
        """What `fabric-bench compare --json` prints."""
        self._text, self._page = text, page

    @cached_property
    def settings(self) -> pd.DataFrame:
        """A row for each setting that differs under each scheme: `scheme`, `key`, `before` and `after`."""
        import pandas as pd

        shared = self.data["settings"]
        rows = [{"scheme": it["after"]} | row for it in self.data["schemes"] for row in shared + it["settings"]]
        return pd.DataFrame(rows, columns=["scheme", "key", "before", "after"])

    @cached_property
    def metrics(self) -> pd.DataFrame:
        """A row for each scheme and metric, with its figures, their `change` and its `evidence`. Times are in ns."""
        import pandas as pd

        rows = []
        for scheme in self.data["schemes"]:
            for it in scheme["metrics"]:
                low, high = it["interval"] or (None, None)
                row = {"scheme": scheme["after"], "scheme_before": scheme["before"], "metric": it["metric"]}
                row |= {side: it[side] and it[side]["figure"] for side in ("before", "after")}
                row |= {key: it[key] for key in ("change", "relative_change", "direction", "evidence")}
                rows.append(row | {"change_low": low, "change_high": high, "paired": scheme["seeds"]["paired"]})
        return pd.DataFrame(rows)

    def html(self) -> str:
        """Returns the same as a web page that needs no other file."""
        return self._page

    def __str__(self) -> str:
        return self._text


def compare(
    before: Results | Scenario,
    after: Results | Scenario,
    *,
    schemes: StrPath | Iterable[StrPath] | None = None,
    seeds: int | None = None,
    set: Mapping[str, Any] | None = None,
    out: StrPath | None = None,
    resume: bool = False,
    progress: bool = True,
    **options: Unpack[Options],
) -> Differences:
    """Lists the settings that differ, and then each metric with whether its change exceeds the noise between seeds.

    Args:
        before: What `run` returned, a folder of results, or a scenario as for `run`, which is then run.
        after: The same for the other side.
        seeds: How many seeds a scenario runs on. By default those are the other side's, or else five.
        out: The folder for the page, and for the runs of scenarios.
        resume: Goes on with the interrupted runs in `out`, and keeps those that have ended.

    The other arguments are those of `run`, and apply to each side that is a scenario.

    Raises:
        InputError: A side or an argument is wrong, or no scheme can be compared.
        IncompleteError: A side has no run that has ended.
    """
    asked = request(options, schemes=names(schemes) or None, seeds=seeds, set=set, resume=resume or None)

    def side(given: Results | Scenario) -> bytes | dict[str, Any] | Path:
        if isinstance(given, Results):
            return given._native.side()
        if isinstance(given, (str, os.PathLike)) and Path(given).is_dir():
            return Path(given)
        if not isinstance(given, (str, os.PathLike, Mapping)):
            raise InputError(f"a side must be results, a folder or a scenario, and not {type(given).__name__}")
        return asked | request({}, scenario=given)

    first, second = side(before), side(after)
    if not isinstance(first, dict) and not isinstance(second, dict) and (unused := asked.keys() - {"threads"}):
        raise InputError(f"both sides are results, so `{min(unused)}` has nothing to change")
    where = request({}, out=None if out is None else Path(out).absolute())
    with Observer(progress) as observer:
        return Differences(*native.before_and_after(first, second, asked | where, observer))
