"""Reduces the arguments to plain Python values, for `crates/python/src/request.rs`."""

import os
from collections.abc import Iterable, Mapping
from typing import Any, Literal, TypedDict

from .errors import InputError

StrPath = str | os.PathLike[str]
Scenario = StrPath | Mapping[str, Any]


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


class Written(str):
    """A list or a table as its text, by which a frame can be grouped. As an argument it is that `value`."""

    value: Any


def request(options: Options, **own: object) -> dict[str, Any]:
    """Returns those of the `options`, and of a function's `own` arguments, that are not None."""
    for name in options.keys() - Options.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument '{name}'")
    return {name: _plain(value) for name, value in {**options, **own}.items() if value is not None}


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


def _plain(value: Any) -> Any:
    """Returns `value` as None, a string, a bool, a number, or a list or a dict of those."""
    if isinstance(value, Written):
        return value.value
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
