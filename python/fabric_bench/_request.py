"""Reduces the arguments to plain Python values, for `crates/python/src/request.rs`."""

import json
import math
import os
from collections.abc import Iterable, Mapping
from typing import Any, Literal, TypedDict

from ._library import native
from .errors import InputError

StrPath = str | os.PathLike[str]
Scenario = StrPath | Mapping[str, Any]

# A string that starts with this stands for the value that `--set` reads from the rest of it.
AS_TEXT = "toml:"
# This comes before a varied key that has the name of another column.
VARIED = "vary."
# A float holds every whole number below this.
EXACT_FLOATS = 2**53


class Options(TypedDict, total=False):
    """The further keywords of `run`, `sweep` and `advise`. Each does what the flag of its name does."""

    engine: Literal["packet", "fluid", "sampled"]
    coverage: float | str
    profile: str
    topology: StrPath
    flows: StrPath
    faults: StrPath
    seed: int
    threads: int
    cluster: StrPath


def setting(text: str) -> Any:
    """Returns the value that `--set` reads from this `text`, which is how stored results name it."""
    return float(text) if text in ("inf", "-inf") else json.loads(native.setting_json(text))


def request(options: Options, **own: object) -> dict[str, Any]:
    """Returns those of the `options`, and of a function's `own` arguments, that are not None."""
    for name in options.keys() - Options.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument '{name}'")
    given = {name: value for name, value in {**options, **own}.items() if value is not None}
    return {name: _row(value) if name == "set" else _plain(value) for name, value in given.items()}


def names(given: StrPath | Iterable[StrPath] | None) -> list[str]:
    """Returns a list of names. One string may hold several, with commas between them."""
    if isinstance(given, str):
        return given.split(",")
    if isinstance(given, os.PathLike):
        return [os.fspath(given)]
    return [] if given is None else [os.fspath(name) for name in given]


def installed_command() -> str:
    """Returns the path of the `fabric-bench` script that was installed with this module."""
    from importlib.metadata import files

    for file in files("fabric-bench") or []:
        if file.name == "fabric-bench" and os.path.isfile(str(file.locate())):
            return os.path.realpath(str(file.locate()))
    raise InputError("this installation lacks the `fabric-bench` command, which subprocesses are started as")


def _row(settings: Any) -> Any:
    """Returns `set`, which may be a row of a frame. There a gap is NaN, and a count may have become a float."""
    if not hasattr(settings, "items"):
        raise InputError("`set` is wrong: it must be a dict")
    row = {}
    for column, value in _plain(dict(settings.items())).items():
        key = column.removeprefix(VARIED)
        if not isinstance(value, float):
            row[key] = value
        elif not math.isnan(value):
            row[key] = int(value) if value.is_integer() and abs(value) < EXACT_FLOATS else value
    return row


def _plain(value: Any) -> Any:
    """Returns `value` as None, a string, a bool, a number, or a list or a dict of those."""
    if isinstance(value, str) and value.startswith(AS_TEXT):
        return setting(value.removeprefix(AS_TEXT))
    if hasattr(value, "tolist"):  # NumPy's numbers and arrays, and pandas' series
        value = value.tolist()
    if value is None or isinstance(value, (str, bool, int, float)):
        return value
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if isinstance(value, Mapping):
        return {str(key): _plain(it) for key, it in value.items()}
    if isinstance(value, Iterable):
        return [_plain(it) for it in value]
    raise TypeError(f"a scenario cannot hold {value!r}")
