"""Puts a scheme's standing in a verdict into words and table rows."""

from . import figures


def of(verdict, scheme):
    return next((it for it in verdict["standings"] if it["scheme"] == scheme), None)


def only(results, name):
    """Returns the standing in a comparison of one scheme, or None if that was not run."""
    return next(iter(results["verdicts"].get(name, {}).get("standings", [])), None)


def searched(results, name):
    """Returns the standing of a search's best on the study's seeds, or None if there is none."""
    return results["searches"].get(name, {}).get("standing")


def availability(standing):
    return standing["hardware"]["availability"].replace("_", " ")


def misses(standing):
    return [it for it in standing["requirements"] if it["mark"] != "pass"]


def defects(standing):
    """Lists what rules a configuration out, whatever its figures are."""
    found = [standing["grade"]] if standing["grade"] not in ("passes", "fails") else []
    if standing["broken_promises"]:
        found.append("breaks [a promise](../docs/check.md)")
    if standing["undelivered"]:
        found.append(f"leaves {figures.counted(standing['undelivered'], 'message')} undelivered")
    return found


def passes(standing):
    return not misses(standing) and not defects(standing)


def distance(standing):
    """Orders configurations from the nearest to passing."""
    return (len(defects(standing)), len(misses(standing)))


def worst(assessment):
    """Names a requirement's metric with its figure on the worst seed, as in "read p99 (10.1 ms)"."""
    metric = figures.key(assessment["requirement"])
    return f"{figures.title(metric)} ({figures.quantity(metric, assessment['worst'])})"


def outcome(standing):
    """Completes a sentence whose subject is the configuration."""
    missed = [f"misses {figures.listed(list(map(worst, misses(standing))))}"] if misses(standing) else []
    faults = [f"is {it}" if it == standing["grade"] else it for it in defects(standing)]
    return ", and ".join(missed + faults) or "meets every requirement"


def score(standing: dict) -> str:
    """Counts the requirements that are met, as in "2 of 5"."""
    total = len(standing["requirements"])
    return f"{total - len(misses(standing))} of {total}"


def table(first_heading, rows, requirements):
    """Makes a table from pairs of a label and a standing. Pairs without a standing are left out."""
    metrics = [figures.key(it) for it in requirements]
    lines = [[first_heading, *map(figures.heading, metrics), "Met", "Hardware"], ["---", *["--:"] * len(metrics)]]
    lines[1] += ["---", "---"]
    for label, standing in rows:
        if standing:
            by_metric = {figures.key(it["requirement"]): it for it in standing["requirements"]}
            cells = [_cell(metric, by_metric.get(metric)) for metric in metrics]
            lines.append([label, *cells, "; ".join([score(standing), *defects(standing)]), availability(standing)])
    return markdown(lines)


def markdown(lines):
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)


def _cell(metric, assessment):
    if not assessment:
        return "not required"
    number = figures.number(metric, assessment["worst"])
    return f"**{number}**" if assessment["mark"] == "pass" else number
