"""The blocks of Markdown that the study's page and its long tables share."""

from collections.abc import Callable, Iterable
from typing import Optional

from . import standings

Rows = list[tuple[str, Optional[dict]]]


def join(sections: Iterable[Callable[[dict], Iterable[str]]], results: dict) -> str:
    """Makes a page of the blocks that the sections yield. Empty blocks are left out."""
    return "\n\n".join(block for section in sections for block in section(results) if block) + "\n"


def requirements(results: dict) -> list[dict]:
    return [it["requirement"] for it in results["verdicts"]["pair"]["standings"][0]["requirements"]]


def table(results: dict, heading: str, rows: Rows) -> str:
    return standings.table(heading, rows, requirements(results))


def by_scheme(ranking: list[dict], folder: str) -> Rows:
    """Labels each standing with a link to its scheme's page, which is in `folder`."""
    return [(f"[`{it['scheme']}`]({folder}/{it['scheme']}.md)", it) for it in ranking]


def bullets(lines: Iterable[str]) -> str:
    return "\n".join(f"- {line}" for line in lines)


def code(sets: Iterable[str]) -> str:
    return " ".join(f"`{it}`" for it in sets)


def changed_scenario(results: dict) -> str:
    """Returns a warning if the study was not of Kestrel's scenario as it stands, and otherwise nothing."""
    if not results["base"]:
        return ""
    return f"**This is not Kestrel's own scenario.** Every run has these changes: {code(results['base'])}."
