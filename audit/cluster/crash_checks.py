"""What docs/cluster.md promises of a run that loses its process or worker, judged from its attempts."""

import math

from ..check import Check, first
from .stage import LEASE_SECONDS

LOSSES_TO_FAIL = {"run": 3, "worker": 6}


def figures(history):
    moved = [attempt for story in history["moving"] for run in story.runs for attempt in run["attempts"]]
    return {
        "runs that went on from a checkpoint": sum(bool(row.run["resumed_from_ns"]) for row in history["resuming"]),
        "attempts that were handed on": sum(attempt["cause"] == "released" for attempt in moved),
    }


def finished_attempt(run):
    return next((attempt for attempt in run["attempts"] if attempt["status"] == "finished"), None)


@Check
def a_crashing_run_fails_alone(history):
    """It fails with a reason after 3 crashes, on several machines, or 6 lost workers. Asked again, it finishes."""
    for story in history["poison"]:
        run, allowed = story.run, LOSSES_TO_FAIL[story.kills]
        ends = sorted(attempt["ended"] or math.inf for attempt in run["attempts"])
        is_on_time = len(ends) >= allowed and all(row["started"] < ends[allowed - 1] for row in run["attempts"])
        has_moved = story.kills == "worker" or len({attempt["worker"] for attempt in run["attempts"]}) > 1
        if not (story.exits == [3, 0] and run["state"] == "failed" and run["reason"] and is_on_time and has_moved):
            yield str(story)


@a_crashing_run_fails_alone.forgery
def _(history):
    del first(history["poison"]).run["attempts"][2:]


@Check
def runs_resume_from_checkpoints(history):
    """A run, whole or split, goes on from its checkpoint, though its worker and one of the two copies are gone."""
    for story in history["resuming"]:
        attempt = finished_attempt(story.run)
        has_restarted = attempt and attempt["started"] > story.since and not story.run["resumed_from_ns"]
        if story.exit != 0 or story.copies < 2 or not attempt or has_restarted:
            yield str(story)


def forget_a_checkpoint(history, is_split):
    def has_resumed(story):
        return bool(story.flags) == is_split and story.run["resumed_from_ns"]

    first(history["resuming"], has_resumed).run["resumed_from_ns"] = None


runs_resume_from_checkpoints.forgery(lambda history: forget_a_checkpoint(history, is_split=False))
runs_resume_from_checkpoints.forgery(lambda history: forget_a_checkpoint(history, is_split=True))


@Check
def workers_hand_runs_back(history):
    """A worker that is told to stop hands its run back, well before its lease could run out.

    A run that is handed on goes on from there, and is committed once, whoever is lost during its moves.
    """
    for story in history["moving"]:
        for run in story.runs:
            causes = [attempt["cause"] for attempt in run["attempts"]]
            has_restarted = story.must_resume and len(causes) > 1 and not run["resumed_from_ns"]
            is_settled = run["state"] == "finished" and causes.count("committed") == 1 and None not in causes
            if any(story.exits) or not is_settled or has_restarted:
                yield f"exits {story.exits}: {run}"
    for story in history["stopping"]:
        if story.exits != [0, 0] or story.attempt["ended"] > story.since + LEASE_SECONDS / 2:
            yield str(story)


@workers_hand_runs_back.forgery
def _(history):
    story = first(history["stopping"])
    story.attempt["ended"] = story.since + LEASE_SECONDS


@workers_hand_runs_back.forgery
def _(history):
    first(first(history["moving"]).runs)["attempts"].append({"cause": "committed"})


@workers_hand_runs_back.forgery
def _(history):
    story = first(history["moving"], lambda it: it.must_resume and len(it.runs[0]["attempts"]) > 1)
    story.runs[0]["resumed_from_ns"] = None
