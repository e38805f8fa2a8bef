"""The functions of the package."""

from __future__ import annotations

import os
import warnings
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

from ._library import native
from ._progress import Observer
from ._request import Options, Scenario, StrPath, installed_command, names, request
from .errors import IncompleteError
from .results import Advice, DesignResults, Folder, Results, SearchResults, SweepResults

if TYPE_CHECKING:
    from typing_extensions import Unpack

    from ._native import Study

# The class for a folder, by the file that has its answer.
_KINDS: dict[str, type[SweepResults | Advice | DesignResults]] = {
    "sweep.parquet": SweepResults,
    "advice.json": Advice,
    "tuning.json": SearchResults,
    "buffer.json": SearchResults,
    "designs.json": DesignResults,
}


def run(
    scenario: Scenario | None = None,
    schemes: StrPath | Iterable[StrPath] | None = None,
    seeds: int | Literal["auto"] | None = None,
    set: Mapping[str, Any] | None = None,
    *,
    out: StrPath | None = None,
    processes: int | Literal["per-node"] | None = None,
    checkpoint_every: float | None = None,
    resume: bool = False,
    progress: bool = True,
    **options: Unpack[Options],
) -> Results:
    """Simulates each scheme on each seed, and compares them.

    Args:
        scenario: A shipped scenario's name, a TOML file's path, or a dict with the keys of such a file.
            It may be left out if `topology` and `flows` are given.
        schemes: Names, labels or paths of plug-ins. By default they are the scenario's.
        seeds: How many seeds each scheme runs on. "auto" adds seeds until the verdict is settled.
        set: Settings to change, such as `{"switch.buffer": "16MB"}`. A value means what it does in a dict.
        out: The folder for the results and the report. By default they last only as long as the returned object.
        processes: Splits each run over this many processes.
        checkpoint_every: The seconds of wall time between checkpoints.
        resume: Goes on with the interrupted runs in `out`.
        progress: Whether a long call shows a bar on standard error.
        **options: See `Options`.

    Raises:
        InputError: The scenario or an argument is wrong.
        IncompleteError: A run was lost. One that deadlocks, or whose plug-in fails, gives a warning and a result.
    """
    if processes is not None:
        # The subprocesses inherit this setting of their allocator. Most need less memory than one huge page.
        os.environ["_RJEM_MALLOC_CONF"] = "thp:default"
    asked = request(
        options,
        scenario=scenario,
        schemes=names(schemes),
        seeds=seeds,
        set=set,
        out=None if out is None else Path(out).absolute(),
        processes=processes,
        node_program=None if processes is None else installed_command(),
        checkpoint_every=checkpoint_every,
        resume=resume,
    )
    with Observer(progress) as observer:
        results = Results(native.compare(asked, observer))
    for it in results.runs:
        if it.summary["status"] != "finished":
            why = " ".join(it.summary.get("diagnosis", [])) or it.summary["reason"]
            warnings.warn(f"{it.scheme}, seed {it.seed} did not finish: {why}", stacklevel=2)
    return results


def sweep(
    scenario: Scenario | None = None,
    vary: Mapping[str, Any] | None = None,
    *,
    schemes: StrPath | Iterable[StrPath] | None = None,
    seeds: int | None = None,
    set: Mapping[str, Any] | None = None,
    samples: int | None = None,
    skip_invalid: bool = False,
    metrics_only: bool = False,
    out: StrPath | None = None,
    progress: bool = True,
    **options: Unpack[Options],
) -> SweepResults:
    """Runs a scenario at every combination of some settings. Runs that `out` holds already are reused.

    Args:
        vary: The values of each key, as a list or in the command's notation, such as `"8MB..64MB:4:log"`.
        samples: Draws this many points, in place of all the combinations.
        skip_invalid: Leaves out the points that cannot be run, which are otherwise an error.
        metrics_only: Keeps no tables, which saves disk.

    The other arguments and the exceptions are those of `run`. A run that fails is a row that says so.

    >>> reads = [{"servers": 2, "clients": 1, "bytes": "64KiB"}]
    >>> scenario = {"topology": {"kind": "star", "hosts": 3}, "reads": reads}
    >>> sweep(scenario, {"switch.buffer": "8MB..64MB:4:log"}, schemes="dcqcn").metrics["switch.buffer"].tolist()
    ['8MB', '16MB', '32MB', '64MB']
    """
    folder = Folder(out)
    asked = request(options, scenario=scenario, schemes=names(schemes), seeds=seeds, set=set, out=folder.path)
    asked |= request({}, vary=vary, samples=samples, skip_invalid=skip_invalid, metrics_only=metrics_only)
    with Observer(progress) as observer:
        native.sweep(asked, observer)
    return SweepResults(folder, _just_written(folder, "sweep.parquet"))


def advise(
    scenario: Scenario | None = None,
    vary: Mapping[str, Any] | None = None,
    *,
    schemes: StrPath | Iterable[StrPath] | None = None,
    seeds: int | None = None,
    set: Mapping[str, Any] | None = None,
    pin: str | Iterable[str] | None = None,
    budget: int | None = None,
    fresh_seeds: int | None = None,
    survive: Literal["link"] | None = None,
    out: StrPath | None = None,
    progress: bool = True,
    **options: Unpack[Options],
) -> Advice:
    """Searches for the cheapest change that meets the scenario's requirements.

    Args:
        vary: The values that each key may take, as for `sweep`. Hardware is searched only if it is listed here.
        seeds: On how many seeds a candidate must pass before it is confirmed on others.
        pin: The keys or tables to leave as they are. Those in `set` are left so too.
        budget: The most runs.
        fresh_seeds: On how many further seeds the answer must pass.
        survive: With "link", the answer must also meet the requirements with a failed link.

    The other arguments and the exceptions are those of `run`.
    """
    folder = Folder(out)
    asked = request(options, scenario=scenario, schemes=names(schemes), seeds=seeds, set=set, out=folder.path)
    asked |= request({}, vary=vary, pin=names(pin), budget=budget, fresh_seeds=fresh_seeds, survive=survive)
    with Observer(progress) as observer:
        native.advise(asked, observer)
    return Advice(folder, _just_written(folder, "advice.json"))


def open(folder: StrPath) -> Results | SweepResults | Advice | DesignResults:
    """Opens the results of the latest call or command in a folder.

    Raises:
        InputError: The folder holds no results, or they are damaged.
    """
    opened = Folder(folder)
    if study := native.open_study(opened.path):
        return _KINDS[study["main_file"]](opened, study)
    return Results(native.open_comparison(opened.path))


def _just_written(folder: Folder, main_file: str) -> Study:
    study = native.open_study(folder.path)
    if study is None or study["main_file"] != main_file:
        raise IncompleteError(f"another command has replaced the results in {folder.path}")
    return study
