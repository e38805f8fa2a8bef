"""What docs/sweeps.md, docs/tuning.md, docs/records.md and docs/web.md promise of work on one machine."""

import math
import re

from ..check import Check, first, grouped


def studies(history, *roles):
    return [study for study in history["study"] if study.role in roles]


def describe(study):
    return (
        f"{study.kind} in {study.folder} after {study.after}: exit {study.exit}, {study.said if study.exit else ''!r}"
    )


def figures(history):
    return {
        "studies compared with a reference": len(studies(history, "repeat")),
        "attempts that were cut short": sum(study.exit != 0 for study in studies(history, "attempt")),
        "results that outlasted a fault": sum(len(study.results) for study in studies(history, "attempt")),
        "messages of the long run": sum(run.messages for run in history["long_run"]),
    }


@Check
def same_answer(history):
    """Given again, a study ends with the very files of an undisturbed one. So does any attempt that exits with 0."""
    references = {study.kind: study for study in studies(history, "reference")}
    for study in history["study"]:
        if study.role != "attempt" or study.exit in (0, "hung"):
            wrong = [
                name for name, file in study.files.items() if not file or file != references[study.kind].files[name]
            ]
            if wrong or study.exit != 0:
                yield f"{wrong} differ: {describe(study)}"


@same_answer.forgery
def _(history):
    first(studies(history, "repeat"), lambda study: study.kind == "tune").files["tuned.toml"] = "other"


@same_answer.forgery
def _(history):
    first(studies(history, "repeat"), lambda study: study.after == "taking on cores").files["sweep.csv"] = "other"


@same_answer.forgery
def _(history):
    first(studies(history, "attempt"), lambda study: not all(study.files.values())).exit = 0


@Check
def no_run_is_done_twice(history):
    """A run that has a result in the folder keeps that very result, through every later fault and command."""
    for looks in grouped(history["study"], lambda study: study.folder).values():
        for earlier, later in zip(looks, looks[1:]):
            if changed := [run[:17] for run, began in earlier.results.items() if later.results.get(run) != began]:
                yield f"{changed}, there after {earlier.after}, were lost or done again: {describe(later)}"


@no_run_is_done_twice.forgery
def _(history):
    results = first(studies(history, "attempt"), lambda study: study.results).results
    results[first(results)] -= 1


@Check
def full_disks_are_explained(history):
    """A command that meets a full disk names a file that it could not write, and exits with 3."""
    for study in studies(history, "attempt"):
        is_named = study.folder in re.sub(r"[\s│]", "", study.said)  # A long message is wrapped.
        if study.after == "a full disk" and study.exit != 0 and not (study.exit == 3 and is_named):
            yield describe(study)


@full_disks_are_explained.forgery
def _(history):
    first(history["study"], lambda study: study.after == "a full disk" and study.exit == 3).exit = 101


@Check
def cancelling_holds(history):
    """`--cancel` ends a detached sweep, and keeps the runs that are done."""
    for row in history["cancelled"]:
        if row.exit != 0 or row.alive or not row.before.items() <= row.after.items():
            yield str(row)


@cancelling_holds.forgery
def _(history):
    first(history["cancelled"]).alive = [1]


@Check
def pages_tell_the_truth(history):
    """`serve` calls results finished, and dead runs incomplete. Off loopback it needs token and TLS."""
    for listing in history["listing"]:
        for run, state in listing.states.items():
            if state != ("finished" if run in listing.results else "incomplete"):
                yield f"at {listing.at:.1f} {run[:17]} is shown as {state}"
        if listing.results and not listing.states:
            yield f"at {listing.at:.1f} none of {len(listing.results)} results is shown"
        if 200 in listing.strangers:
            yield f"at {listing.at:.1f} strangers got {listing.strangers}"


@pages_tell_the_truth.forgery
def _(history):
    states = first(history["listing"], lambda listing: "incomplete" in listing.states.values()).states
    states.update(dict.fromkeys(states, "finished"))


@pages_tell_the_truth.forgery
def _(history):
    first(history["listing"]).strangers[0] = 200


@Check
def long_reports_are_exact(history):
    """A long run's report is the same with any `$TMPDIR`, leaves nothing there, and has exact percentiles."""
    for report in history["report"]:
        (run,) = history["long_run"]
        is_exact = all(math.isclose(report.said.get(name, 0), figure) for name, figure in run.exact.items())
        if report.files != run.files or report.left or not is_exact:
            yield f"{report} for {run}"


@long_reports_are_exact.forgery
def _(history):
    first(history["report"]).said["slowdown_p99"] *= 1.000001
