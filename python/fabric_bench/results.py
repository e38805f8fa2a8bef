"""What `run`, `sweep`, `advise` and `open` return.

pandas and pyarrow are imported when a frame is first asked for, because they take longer to load than a small run.
"""

from __future__ import annotations

import json
import os
import shutil
import tempfile
import weakref
from collections.abc import Iterable
from functools import cached_property
from html import escape
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from . import _varied
from ._library import native
from ._progress import Observer
from ._request import VARIED, StrPath
from .errors import InputError

if TYPE_CHECKING:
    import pandas as pd

    from . import _native

# JSON has no infinite numbers, so under these keys a verdict or an answer has "inf" or "-inf" in their place.
_FIGURES = {
    "best_possible",
    "figure",
    "interval",
    "leader",
    "margin",
    "metrics",
    "of_finished",
    "predicted_worst",
    "slowdown",
    "typical",
    "worst",
}


class Folder:
    """The folder `out`, or else a temporary one that lasts as long as this object."""

    def __init__(self, out: StrPath | None) -> None:
        self.path = Path(tempfile.mkdtemp(prefix="fabric-bench-") if out is None else out).absolute()
        if out is None:
            weakref.finalize(self, self._remove, self.path, os.getpid())

    @staticmethod
    def _remove(path: Path, owner: int) -> None:
        # A forked process must leave its parent's folder.
        if os.getpid() == owner:
            shutil.rmtree(path, ignore_errors=True)


class Run(NamedTuple):
    """One scheme on one seed, with its folder, the contents of its `summary.json` and its metrics."""

    scheme: str
    seed: int
    dir: Path
    summary: dict[str, Any]
    metrics: dict[str, float]
    basis: str
    """`packet` if the metrics are exact, and otherwise `sampled` or `fluid`."""
    intervals: dict[str, tuple[float, float]]
    """For each metric that is an estimate, the range in which a packet run's figure is expected."""


class _Displayed:
    """Displays as its `str`, at a prompt and in a notebook."""

    def __str__(self) -> str:
        raise NotImplementedError

    def __repr__(self) -> str:
        return str(self)

    def _repr_html_(self) -> str:
        return f'<pre style="line-height: 1.25; white-space: pre; overflow-x: auto">{escape(str(self))}</pre>'


class Results(_Displayed):
    """A comparison of schemes. If its folder is temporary, that is removed along with this object."""

    def __init__(self, comparison: _native.Comparison) -> None:
        self._native = comparison
        self.dir: Path = comparison.dir()
        """The folder of the results."""
        self.verdict: dict[str, Any] = _from_json(comparison.verdict_json())
        """The contents of `verdict.json`, such as `best`, `sentences` and `standings`."""
        self.runs: list[Run] = []
        """The runs, by scheme and then by seed."""
        for folder, text, metrics, basis, intervals in comparison.runs():
            summary = json.loads(text)
            scheme, seed = summary["scheme"], summary["seed"]
            self.runs.append(Run(scheme, seed, folder, summary, dict(metrics), basis, dict(intervals)))
        self.runs.sort(key=lambda run: (run.scheme, run.seed))

    @cached_property
    def metrics(self) -> pd.DataFrame:
        """A row for each run: `scheme`, `seed`, `status`, `digest` and the metrics. Times are in nanoseconds."""
        import pandas as pd

        about = ("scheme", "seed", "status", "digest")
        rows = [{key: run.summary.get(key) for key in about} | run.metrics for run in self.runs]
        if any(run.basis != "packet" for run in self.runs):
            for row, run in zip(rows, self.runs, strict=True):
                row |= {"basis": run.basis, "coverage": (run.summary.get("sampling") or {}).get("coverage")}
                for key, (low, high) in run.intervals.items():
                    row |= {f"{key}_low": low, f"{key}_high": high}
        return pd.DataFrame(rows)

    def table(self, name: str) -> pd.DataFrame:
        """Returns a table such as `messages` or `pauses` over all the runs, with columns `scheme` and `seed`."""
        import pandas as pd

        labels = pd.DataFrame([{"scheme": run.scheme, "seed": run.seed} for run in self.runs])
        return _table(name, ((run.dir, run.summary.get("digest")) for run in self.runs), labels)

    def text(self, verbose: bool = False) -> str:
        """Returns what the command prints: one screen, or every figure and assumption."""
        return self._native.text(verbose)

    def html(self) -> str:
        """Returns the report with its charts, as a web page that needs no other file."""
        return self._native.html()

    def __str__(self) -> str:
        return self.text()


class _Stored(_Displayed):
    """Results that were read from their folder at one moment, so that no later call there changes them."""

    def __init__(self, folder: Folder, study: _native.Study) -> None:
        self._folder = folder
        self._study = study
        self.dir: Path = folder.path
        """The folder of the results. A temporary one is removed along with this object."""

    def html(self) -> str:
        """Returns the report, as a web page that needs no other file."""
        if self._study["page"] is None:
            raise InputError(self._study["why_no_page"])
        return self._study["page"].decode(errors="replace")

    def _file(self, name: str) -> bytes:
        if name not in self._study["files"]:
            raise InputError(f"{self.dir} has no {name}")
        return self._study["files"][name]

    def _json(self, name: str) -> Any:
        contents = self._file(name)
        try:
            return _from_json(contents)
        except ValueError as error:
            raise InputError(f"cannot read {self.dir / name}: {error}") from None

    def __str__(self) -> str:
        return self._study["text"] or self._as_stored()

    def _as_stored(self) -> str:
        """Shows a folder that lacks the command's text."""
        return json.dumps(self._json(self._study["main_file"]), indent=2, ensure_ascii=False)


class _Study(_Stored):
    """Many runs of one scenario, with other settings in each."""

    @cached_property
    def metrics(self) -> pd.DataFrame:
        """A row for each run: the varied settings, `scheme`, `seed`, `status`, the metrics and `digest`."""
        import pyarrow as pa
        import pyarrow.parquet as pq

        try:
            table = pq.ParquetFile(pa.BufferReader(self._file("sweep.parquet"))).read()
        except (pa.ArrowException, OSError) as error:
            raise InputError(f"cannot read {self.dir / 'sweep.parquet'}: {error}") from None
        names = table.column_names
        names = [_label(name, names[position + 1 :]) for position, name in enumerate(names)]
        frame: pd.DataFrame = table.rename_columns(names).to_pandas()
        return _varied.in_frame(frame, is_by_scheme=self._study["main_file"] == "tuning.json")


class SweepResults(_Study):
    """The runs of a sweep."""

    @cached_property
    def verdicts(self) -> list[dict[str, Any]]:
        """The `settings` and the `verdict` of each point. The command writes them only with `--verdicts`."""
        points = self._json("verdicts.json")
        return [it | {"settings": _varied.values(it["settings"].items())} for it in points]

    def table(self, name: str) -> pd.DataFrame:
        """Returns a table over all the runs that have a digest, with the varied settings, `scheme` and `seed`.

        Runs that a cluster has are fetched once, into a temporary folder.
        """
        runs = self.metrics.dropna(subset="digest")
        folder = self.dir / "runs"
        if cluster := self._study["cluster"]:
            folder = self._fetched.path
            native.fetch_runs(cluster, runs["run"].tolist(), folder, Observer(is_shown=False))
        folders = [folder / run for run in runs["run"]]
        if not all(it.exists() for it in folders):
            raise InputError(f"{folder} lacks the tables of some runs; searches and `metrics_only` keep none")
        return _table(name, zip(folders, runs["digest"], strict=True), runs.loc[:, :"seed"])

    @cached_property
    def _fetched(self) -> Folder:
        return Folder(None)

    def _as_stored(self) -> str:
        return str(self.metrics) if self._study["main_file"] == "sweep.parquet" else super()._as_stored()


class SearchResults(SweepResults):
    """The runs and the answer of the command `tune` or `buffer`."""

    @cached_property
    def answer(self) -> Any:
        """The contents of `tuning.json` or `buffer.json`. Each scheme's `changes` are a dict that `set` takes."""
        answer = self._json(self._study["main_file"])
        return _varied.in_tuning(answer) if self._study["main_file"] == "tuning.json" else _varied.in_buffers(answer)


class Advice(_Study):
    """The answer of a search for the cheapest change that meets the requirements."""

    def __init__(self, folder: Folder, study: _native.Study) -> None:
        super().__init__(folder, study)
        self._advised = _contents(self.dir / "advised.toml")

    @cached_property
    def advice(self) -> dict[str, Any]:
        """The contents of `advice.json`, with a dict that `set` takes in place of each list of `KEY=VALUE`."""
        return _varied.in_advice(self._json("advice.json"))

    @property
    def outcome(self) -> str:
        """`meets`, `impossible` or `not_found`."""
        return str(self.advice["outcome"])

    @property
    def scenario(self) -> Path:
        """The file of the best scenario that was found, which `run` takes. A later search may have moved it."""
        # The same search writes another `advice.json` when it is repeated, because that counts the runs reused.
        for name, own in ("advice.json", self._file("advice.json")), ("advised.toml", self._advised):
            for folder in self.dir, *sorted(self.dir.glob("earlier-*")):
                if _contents(folder / name) == own:
                    return folder / "advised.toml"
        raise InputError(f"{self.dir} has lost the scenario of this advice")


class DesignResults(_Stored):
    """A comparison of designs, which the command `run` makes of several scenarios."""

    def __init__(self, folder: Folder, study: _native.Study) -> None:
        super().__init__(folder, study)
        self.verdict: dict[str, Any] = self._json("designs.json")
        """The contents of `designs.json`, such as `answer` and `cheapest`."""
        names = [design["name"] for design in self.verdict["designs"]]
        self.designs: dict[str, Results] = {name: Results(native.open_comparison(self.dir / name)) for name in names}
        """Each design's own comparison of schemes, by its name."""

    @cached_property
    def metrics(self) -> pd.DataFrame:
        """The metrics of all the designs, with a column `design`."""
        return _by_design({name: it.metrics for name, it in self.designs.items()})

    def table(self, name: str) -> pd.DataFrame:
        """Returns a table over the runs of all the designs, with columns `design`, `scheme` and `seed`."""
        return _by_design({design: it.table(name) for design, it in self.designs.items()})


def _by_design(frames: dict[str, pd.DataFrame]) -> pd.DataFrame:
    import pandas as pd

    return pd.concat(frames, names=["design"]).reset_index(level="design").reset_index(drop=True)


def _contents(file: Path) -> bytes | None:
    return file.read_bytes() if file.is_file() else None


def _from_json(text: str | bytes) -> Any:
    """Reads a verdict or an answer, with its infinite figures as numbers."""

    def figure(value: Any) -> Any:
        if isinstance(value, list):
            return [figure(it) for it in value]
        if isinstance(value, dict):
            return {key: figure(it) for key, it in value.items()}
        return float(value) if value in ("inf", "-inf") else value

    return json.loads(text, object_hook=lambda it: it | {key: figure(it[key]) for key in it.keys() & _FIGURES})


def _label(key: str, columns: list[str]) -> str:
    """Returns the name of the column of a varied `key`, in a table that has these other `columns`."""
    return VARIED + key if key in columns else key


def _table(name: str, runs: Iterable[tuple[Path, str | None]], labels: pd.DataFrame) -> pd.DataFrame:
    """Joins a table of several runs, each with its digest and its row of `labels`. No row becomes a Python object."""
    import pandas as pd
    import pyarrow as pa
    import pyarrow.parquet as pq

    parts = {}
    for position, (folder, digest) in enumerate(runs):
        if file := native.table_file(folder, name, digest):
            with file.open("rb") as contents:
                parts[position] = pq.ParquetFile(contents).read()
    if not parts:
        return pd.DataFrame()
    frame: pd.DataFrame = pa.concat_tables(parts.values(), promote_options="permissive").to_pandas()
    labels = labels.iloc[pd.Index(list(parts)).repeat([len(it) for it in parts.values()])].reset_index(drop=True)
    for position, key in enumerate(labels.columns):
        frame.insert(position, _label(key, list(frame.columns)), labels[key])
    return frame
