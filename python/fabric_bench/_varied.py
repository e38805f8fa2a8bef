"""Turns the settings that results store as text into the keys and the values that `set` takes.

`set` applies its keys in turn, so one that stands for others, such as a preset, is put before them.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any

from ._library import native
from ._request import AS_TEXT, EXACT_FLOATS, setting

if TYPE_CHECKING:
    import pandas as pd


def values(texts: Iterable[Sequence[str]]) -> dict[str, Any]:
    """Returns the settings of a point, given each key with its text."""
    return {key: _value(text) for key, text in sorted(texts, key=lambda it: native.layer_of(it[0]))}


def in_frame(runs: pd.DataFrame, is_by_scheme: bool) -> pd.DataFrame:
    """Converts the columns before `scheme`. If `is_by_scheme`, their keys are within the table of each row's scheme."""
    import pandas as pd

    # This column of `advise` describes a run in words, so it does not belong among the settings.
    runs = runs[sorted(runs.columns, key=lambda name: name == "stress")]
    keys = list(runs.columns[: list(runs.columns).index("scheme")])
    texts = {key: runs[key] for key in keys}
    if is_by_scheme:
        schemes = runs["scheme"]
        texts = {f"scheme.{it}.{key}": runs[key].where(schemes == it) for it in schemes.unique() for key in keys}
    used = sorted((key for key in texts if texts[key].notna().any()), key=native.layer_of)
    columns = [_column(texts[key]).rename(key) for key in used]
    return pd.concat([*columns, runs.drop(columns=keys)], axis="columns")


def in_advice(advice: dict[str, Any]) -> dict[str, Any]:
    """Converts the contents of `advice.json`."""
    if best := advice["best"]:
        for part in best, best.get("failing_run") or {}, *best["changes"], *best.get("not_exported", []):
            for name in part.keys() & {"pinned", "sets", "settings"}:
                part[name] = values(it.split("=", 1) for it in part[name])
        for test in best["stress_tests"]:
            if "fault" in test:
                test["fault"] = _value(test["fault"])
    return advice


def in_tuning(tuning: dict[str, Any]) -> dict[str, Any]:
    """Converts the contents of `tuning.json`."""
    for it in tuning["schemes"]:
        it["changes"] = values((f"scheme.{it['scheme']}.{key}", text) for key, text in it["changes"])
    return tuning


def in_buffers(schemes: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Converts the contents of `buffer.json`."""
    return [it | {"changes": {"switch.buffer": f"{it['bytes']}B"} if it["bytes"] else {}} for it in schemes]


def _value(text: str) -> Any:
    value = setting(text)
    return AS_TEXT + text if isinstance(value, str) and value.startswith(AS_TEXT) else value


def _column(texts: pd.Series[Any]) -> pd.Series[Any]:
    """Returns a column of numbers, of flags or of strings, since no other can be sorted, grouped by and saved."""
    cells = {text: _value(text) for text in texts.dropna().unique()}
    are_numbers = all(type(it) is float or (type(it) is int and abs(it) < EXACT_FLOATS) for it in cells.values())
    are_flags = all(type(it) is bool for it in cells.values()) and not texts.hasnans
    if not (are_numbers or are_flags):
        cells = {text: it if isinstance(it, str) else AS_TEXT + text for text, it in cells.items()}
    return texts.map(cells)
