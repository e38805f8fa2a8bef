"""Draws a whole scenario, and writes it as TOML."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .draw import Draw, Table
from .faults import draw_faults, draw_link_faults
from .loads import draw_inference, draw_loads
from .settings import draw_rare_settings, draw_settings, draw_tiers
from .styles import apply_style
from .topology import draw_topology

# The key under which a scenario holds the text of its flow file.
FLOWS = "flows.csv"


def draw_scenario(seed: int, links: Callable[[Table], list[tuple[int, int, int]]]) -> Table:
    d = Draw(seed)
    draw_topology(d)
    draw_settings(d)
    draw_loads(d)
    draw_faults(d)
    apply_style(d)
    draw_rare_settings(d)
    draw_inference(d)
    draw_tiers(d)
    draw_link_faults(d, links)
    return d.doc


def write_scenario(doc: Table, folder: Path) -> None:
    """Writes `scenario.toml`, and the flow file if there is one."""
    lines = [f"{key} = {inline(value)}\n" for key, value in doc.items() if value not in ({}, []) and key != FLOWS]
    (folder / "scenario.toml").write_text("".join(lines))
    if FLOWS in doc:
        (folder / FLOWS).write_text(doc[FLOWS])


def inline(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {inline(it)}" for key, it in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(inline, value)) + "]"
    return json.dumps(value)
