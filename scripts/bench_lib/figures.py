"""Turns runs into medians, ranges and verdicts, as Markdown."""

from collections import defaultdict
from fnmatch import fnmatch
from statistics import median

TITLES = {
    "seconds": "Wall time, s",
    "yardsticks": "Yardsticks",
    "ns_per_transmission": "ns a transmission",
    "peak_mb": "Peak memory, MB",
    "startup_percent": "Start-up, %",
}


def builds_of(runs):
    return list(dict.fromkeys(run["build"] for run in runs))


def values(runs, case, build, figure):
    return [run[figure] for run in runs if (run["case"], run["build"]) == (case, build) and figure in run]


def number(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def line(run):
    head = f"{run['case']:22} {run['build']:10}"
    if "error" in run:
        return f"{head} {run['error']}"
    return (
        f"{head} {run['seconds']:7.2f} s, {run['cpu_seconds']:7.1f} s of CPU,"
        f" {run['yardsticks']:6.3f} yardsticks of {run['yardstick_per_second'] / 1e6:.1f} M/s,"
        f" {run['peak_mb']:5.0f} MB, start-up {run['startup_seconds']:.3f} s,"
        f" {_short(run['digests'])}"
    )


def table(cases, runs):
    """Each figure's median and range."""
    rows = []
    for case in cases:
        for build in builds_of(runs):
            if digests := values(runs, case.name, build, "digests"):
                cells = [_spread(values(runs, case.name, build, figure)) for figure in TITLES]
                rows.append([case.name, build, *cells, _short(digests[0])])
    return _markdown(["Case", "Build", *TITLES.values(), "Digests"], rows)


def goals(cases, runs):
    """The first build against every goal for which there are runs."""
    rows = []
    for case in cases:
        for goal in case.goals:
            value = _measure(goal, case, cases, runs)
            if value is not None:
                over = " or ".join(goal.over_cases) or goal.over_build
                title = TITLES[goal.figure] + (f", over that of {over}" if over else "")
                bounds = [number(goal.must), number(goal.aim) if goal.aim else ""]
                rows.append([case.name, title, number(value), *bounds, _verdict(goal, value)])
    return _markdown(["Case", "Figure", "Median", "Must", "Aim", ""], rows)


def problems(runs):
    found = [f"{run['case']} failed in {run['build']}" for run in runs if "error" in run]
    seen = defaultdict(lambda: defaultdict(list))
    for run in runs:
        for scheme, digest in run.get("digests", {}).items():
            seen[run["build"], run["input"], scheme][digest[:12]].append(run["case"])
    for (build, input, scheme), digests in seen.items():
        if len(digests) > 1:
            found.append(f"{build} gave several digests for {input}, {scheme}: {dict(digests)}")
    return found


def _measure(goal, case, cases, runs):
    def medians(names, build):
        each = (values(runs, name, build, goal.figure) for name in names)
        return [median(found) for found in each if found]

    build = builds_of(runs)[0]
    own, others = medians([case.name], build), [1]
    if goal.over_build:
        others = medians([case.name], goal.over_build)
    elif goal.over_cases:
        names = [c.name for c in cases if any(fnmatch(c.name, p) for p in goal.over_cases)]
        others = medians(names, build)
    return own[0] / min(others) if own and others else None


def _verdict(goal, value):
    def reaches(bound):
        return value >= bound if goal.figure == "yardsticks" else value <= bound

    if not reaches(goal.must):
        return "MISSED"
    return "aim met" if goal.aim and reaches(goal.aim) else "met"


def _spread(found):
    ends = f" ({number(min(found))} to {number(max(found))})" if len(found) > 1 else ""
    return number(median(found)) + ends


def _short(digests):
    return " ".join(digest[:8] for _, digest in sorted(digests.items()))


def _markdown(titles, rows):
    widths = [max(3, *map(len, column)) for column in zip(titles, *rows)]
    lines = [titles, ["-" * width for width in widths], *rows]
    return "\n".join("| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in lines)
