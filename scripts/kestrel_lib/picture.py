"""The study in one picture: a panel for each requirement, and a bar for each configuration."""

import math

import matplotlib
from matplotlib.figure import Figure

from . import blocks, figures, findings, standings, study
from .standings import of, only, searched

PASS, MISS, ADVISED = "#0072b2", "#e69f00", "#d8efd8"


def rows(results):
    """Returns the labels and standings from top to bottom. A heading has no standing."""
    verdicts = results["verdicts"]
    ranking = verdicts["all schemes"]
    others = [it for it in dict.fromkeys([ranking["best"], ranking["best_on_sale"]]) if it and it not in study.PAIR]
    groups = {
        "Default settings": [(it, of(verdicts["pair"], it)) for it in study.PAIR]
        + [(it, of(ranking, it)) for it in others],
        f"{study.TRANSPORT_SCHEME} with spraying": [
            (it, only(results, f"fabric with {it}")) for it in ["PFC", "trimming"]
        ],
        "The best settings that we found": [
            (f"{it.scheme} {it.title}", findings.best_of_hpcc(results) if name == "hpcc" else searched(results, name))
            for name, it in study.SEARCHES.items()
        ],
    }
    found = []
    for heading, members in groups.items():
        if members := [(_label(label, standing), standing) for label, standing in members if standing]:
            found += [(heading, None), *members]
    return found


def _label(label, standing):
    notes = [it for it in [standings.availability(standing)] if it in ("not on sale", "other switches")]
    notes += ["ruled out"] if standings.defects(standing) else []
    return f"{label} ({', '.join(notes)})" if notes else label


def draw(results, path):
    lines = rows(results)
    # A limit of zero cannot be drawn as a bar, so such a requirement gets a panel only if something misses it.
    missed = [it["requirement"] for _, standing in lines if standing for it in standings.misses(standing)]
    shown = [it for it in blocks.requirements(results) if it["limit"] or it in missed]
    picture = Figure(figsize=(12, 1.2 + 0.25 * len(lines)), layout="constrained")
    panels = picture.subplots(1, len(shown), sharey=True, squeeze=False)[0]
    for panel, requirement in zip(panels, shown):
        _draw_panel(panel, requirement, lines)
    panels[0].set_yticks(range(len(lines)), [label for label, _ in lines])
    panels[0].set_ylim(len(lines) - 0.4, -0.4)
    for text, (_, standing) in zip(panels[0].get_yticklabels(), lines):
        text.set_fontweight("normal" if standing else "bold")
    for row, (_, standing) in enumerate(lines):
        if standing and standing is searched(results, results["answer"]):
            for panel in panels:
                panel.axhspan(row - 0.5, row + 0.5, color=ADVISED, zorder=0)
    caption = (
        f"The worst of {results['seeds']} seeds. Blue meets the requirement, which is dashed, and orange misses it."
    )
    if searched(results, results["answer"]):
        caption += " The green row is the study's answer."
    picture.supxlabel(caption, fontsize="medium", color="#555555")
    # The same numbers give the same file.
    with matplotlib.rc_context({"svg.hashsalt": "kestrel"}):
        picture.savefig(path, metadata={"Date": None})


def _draw_panel(panel, requirement, lines):
    metric = figures.key(requirement)
    limit = figures.scaled(metric, requirement["limit"])
    assessments = {
        row: it
        for row, (_, standing) in enumerate(lines)
        for it in (standing["requirements"] if standing else [])
        if it["requirement"] == requirement
    }
    values = {row: figures.scaled(metric, it["worst"]) for row, it in assessments.items()}
    longest = max([limit, *filter(math.isfinite, values.values())]) or 1
    for row, assessment in assessments.items():
        length = 0 if math.isnan(values[row]) else min(values[row], longest)
        bar = panel.barh(row, length, height=0.65, color=PASS if assessment["mark"] == "pass" else MISS)
        backing = {"facecolor": "white", "edgecolor": "none", "pad": 0.8}
        panel.bar_label(bar, [figures.number(metric, assessment["worst"])], padding=3, fontsize="small", bbox=backing)
    panel.axvline(limit, color="#333333", linestyle="--", linewidth=1, zorder=1.5)
    panel.set_xlim(0, 1.2 * longest)
    panel.set_title(f"{figures.heading(metric)}\n{requirement['written']}", fontsize="medium", loc="left")
    panel.tick_params(axis="y", length=0)
    panel.spines[["top", "right"]].set_visible(False)
