"""The functions of the package."""

from __future__ import annotations

import os
import warnings
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeVar

from . import _native
from ._progress import Observer
from ._request import Options, Scenario, StrPath, arguments, axes, installed_command, names, request
from .results import Advice, Results, SweepResults

if TYPE_CHECKING:
    from typing_extensions import Unpack

_Study = TypeVar("_Study", Advice, SweepResults)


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
        set: Settings to change, such as `{"switch.buffer": "16MB"}`.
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
        scenario,
        schemes,
        seeds,
        set,
        options,
        out=None if out is None else Path(out).absolute(),
        processes=None if processes is None else str(processes),
        node_program=None if processes is None else installed_command(),
        checkpoint_every=checkpoint_every,
        resume=resume,
    )
    with Observer(progress) as observer:
        results = Results(_native.compare(asked, observer))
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
        vary: The values of each key, as a list or in the command's notation, such as `"8MB..64MB:*2"`.
        samples: Draws this many points, in place of all the combinations.
        skip_invalid: Leaves out the points that cannot be run, which are otherwise an error.
        metrics_only: Keeps no tables, which saves disk.

    The other arguments and the exceptions are those of `run`. A run that fails is a row that says so.
    """
    results = _in_folder(SweepResults, out)
    asked = request(scenario, schemes, seeds, set, options, out=results.dir)
    own = arguments(vary=axes(vary), samples=samples, skip_invalid=skip_invalid, metrics_only=metrics_only)
    with Observer(progress) as observer:
        _native.sweep(asked, own, observer)
    return results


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
    results = _in_folder(Advice, out)
    asked = request(scenario, schemes, seeds, set, options, out=results.dir)
    own = arguments(vary=axes(vary), pin=names(pin), budget=budget, fresh_seeds=fresh_seeds, survive=survive)
    with Observer(progress) as observer:
        _native.advise(asked, own, observer)
    return results


def open(folder: StrPath) -> Results | SweepResults | Advice:
    """Opens a folder that `run`, `sweep` or `advise` has written, from Python or from the command.

    Raises:
        InputError: The folder holds no results, or they are damaged.
    """
    path = Path(folder).absolute()
    if (path / "advice.json").exists():
        return Advice(path)
    if (path / "sweep.parquet").exists():
        return SweepResults(path)
    return Results(_native.open_comparison(path))


def _in_folder(kind: type[_Study], out: StrPath | None) -> _Study:
    """Returns results whose folder is `out`, or a temporary one that lasts as long as they do."""
    import shutil
    import tempfile
    import weakref

    if out is not None:
        return kind(Path(out).absolute())
    results = kind(Path(tempfile.mkdtemp(prefix="fabric-bench-")))
    weakref.finalize(results, shutil.rmtree, results.dir, ignore_errors=True)
    return results
