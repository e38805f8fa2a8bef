"""Writes the long tables and lists behind the study's page."""

from collections.abc import Iterator

from . import blocks, findings, standings, study
from .figures import capital

NAME = "kestrel-tables.md"


def write(results: dict) -> str:
    return blocks.join([_opening, _pair, _schemes, _assumptions, _searches, _answer, _scenario], results)


def _opening(results: dict) -> Iterator[str]:
    yield "# The Kestrel study's long tables"
    yield blocks.changed_scenario(results)
    yield (
        "`scripts/kestrel-study` writes this page together with [the study](../docs/kestrel.md). "
        f"Every table gives the worst of seeds 1 to {results['seeds']}, and a figure in bold meets its requirement. "
        "A verdict's sentences compare typical figures instead."
    )


def _pair(results: dict) -> Iterator[str]:
    verdict = results["verdicts"]["pair"]
    yield "## The verdict on DCQCN and HPCC"
    yield " ".join(verdict["sentences"])
    causes = [
        f"`{standing['scheme']}`, {standings.worst(it)}. {it['evidence']}"
        for standing in verdict["standings"]
        for it in standings.misses(standing)
        if it.get("evidence")
    ]
    if causes:
        yield "### Why the default settings miss"
        yield blocks.bullets(causes)


def _schemes(results: dict) -> Iterator[str]:
    verdict = results["verdicts"]["all schemes"]
    yield "## Every scheme"
    yield f"{findings.schemes(results)} {verdict['statements']['certainty'] or ''}".strip()
    yield blocks.table(results, "With default settings", blocks.by_scheme(verdict["standings"], "../docs/schemes"))


def _assumptions(results: dict) -> Iterator[str]:
    yield "## DCQCN and HPCC under other assumptions"
    rows = [
        (f"{capital(assumption.title)}: `{it['scheme']}`", it)
        for assumption, verdict in findings.pairs(results)
        for it in verdict["standings"]
    ]
    yield blocks.table(results, "With default settings, in the order of rank", rows)


def _searches(results: dict) -> Iterator[str]:
    searches = {
        f"`{study.SEARCHES[name].scheme}` {study.SEARCHES[name].title}": it for name, it in results["searches"].items()
    }
    yield "## The searches"
    yield "The study's answer is that of the first search here whose best also passes on the study's seeds."
    rows = [[title, str(it["runs"]), it["headline"]] for title, it in searches.items()]
    yield standings.markdown([["Search", "Runs", "Its answer"], ["---", "--:", "---"], *rows])
    yield blocks.table(results, "The best of each search", [(title, it["standing"]) for title, it in searches.items()])


def _answer(results: dict) -> Iterator[str]:
    if results.get("cut"):
        yield "## The failed uplink"
        yield f"It is `{results['cut']}`. Every seed has this cut, but only seed 1 was searched for a read under way."
    if results.get("not_exported"):
        yield "## What the files cannot express"
        yield "`config export` reports these settings of the advised scenario."
        yield blocks.bullets(results["not_exported"])


def _scenario(results: dict) -> Iterator[str]:
    yield "## What the scenario assumes"
    yield blocks.bullets(results["verdicts"]["pair"]["assumptions"])
