"""What docs/cluster.md promises of its queue, judged from the ledger's account of each story's runs."""

import math

from ..check import Check, first

# Servers choose from counts in their memory, which may lag.
LAG_SECONDS = 1


def figures(history):
    return {"choices between owners": sum(1 for contest in history["contest"] for _ in choices(contest))}


def choices(contest):
    """Each time that a core went to one owner while the other had a run waiting: how many each had under way."""
    spans = [
        (run["owner"], attempt["started"], attempt["ended"] or math.inf)
        for run in contest.runs
        for attempt in run["attempts"]
    ]
    for owner, now, _ in spans:
        then, soon = now - LAG_SECONDS, now + LAG_SECONDS
        others = [run for run in contest.runs if run["owner"] != owner and run["submitted"] < then]
        if any(all(attempt["started"] > soon for attempt in run["attempts"]) for run in others):
            at_least = sum(name == owner and start < then and end > now for name, start, end in spans)
            at_most = sum(name != owner and start < soon and end > then for name, start, end in spans)
            yield owner, now, at_least, at_most


@Check
def owners_take_turns(history):
    """A free core never goes to an owner who has more runs under way than one who waits."""
    for contest in history["contest"]:
        if any(contest.exits):
            yield f"the sweeps ended with {contest.exits}"
        for owner, at, had, other_had in choices(contest):
            if had > other_had:
                yield f"at {at:.1f} {owner} got a core, with {had} under way against {other_had}"


@owners_take_turns.forgery
def _(history):
    """First come, first served, on three cores."""
    contest = first(history["contest"])
    for place, run in enumerate(sorted(contest.runs, key=lambda run: run["owner"])):
        run["attempts"] = [{"started": contest.at + place, "ended": contest.at + place + 3}]


@Check
def cancelling_holds(history):
    """No cancelled run starts again, even after a power loss. Results stay, and so do runs that another sweep wants."""
    for story in history["cancelling"]:
        if story.exits != {"cancel": 0, "cancelled": 3, "other": 0}:
            yield f"the commands ended with {story.exits}"
        kept = {run["key"] for run in story.before if run["state"] == "finished"}
        if len(story.after) != len(story.before):
            yield f"{len(story.before)} runs became {len(story.after)}"
        for run in story.after:
            is_wanted = run["varied"].split("=")[-1] in story.wanted
            states = ["finished"] if is_wanted or run["key"] in kept else ["finished", "cancelled"]
            began_later = any(attempt["started"] > story.since for attempt in run["attempts"])
            if run["state"] not in states or (began_later and not is_wanted):
                yield f"cancelled at {story.since:.1f}: {run}"


@cancelling_holds.forgery
def _(history):
    story = first(history["cancelling"])
    first(story.after, lambda run: run["state"] == "cancelled")["attempts"].append({"started": story.at})


@cancelling_holds.forgery
def _(history):
    story = first(history["cancelling"])
    first(story.after, lambda run: run["varied"].endswith(story.wanted[0]))["state"] = "cancelled"


@Check
def no_run_is_done_twice(history):
    """A sweep goes on without its command. Whoever asks for its runs again gets the same ones, a deadlock too."""
    for story in history["asked_again"]:
        states = [run["state"] for run in story.before]
        if set(story.exits) != {story.should_exit} or states != story.states:
            yield f"exits {story.exits}, and {states} for {story.states}"
        before, after = (
            {run["key"]: [attempt["started"] for attempt in run["attempts"]] for run in runs}
            for runs in (story.before, story.after)
        )
        if before != after:
            yield f"the attempts {before} became {after}"


@no_run_is_done_twice.forgery
def _(history):
    story = first(history["asked_again"])
    first(story.after)["attempts"].append({"started": story.at})


@Check
def tuning_is_the_same(history):
    """Tuning on a cluster ends with the files that one machine gives, though its command is killed and a disk lost."""
    yield from (str(story) for story in history["tuning"] if story.exit != 0 or story.here != story.there)


@tuning_is_the_same.forgery
def _(history):
    first(history["tuning"]).there["tuned.toml"] = "other"


@Check
def saved_is_no_run(history):
    """A result from `save` is never used in place of a run."""
    yield from (str(story) for story in history["deleting"] if any(story.exits) or story.bundles != 2)


@saved_is_no_run.forgery
def _(history):
    first(history["deleting"]).bundles = 1


@Check
def deleting_frees_every_disk(history):
    """A deleted result leaves every disk, even that of a server that had it and was away."""
    yield from (str(story) for story in history["deleting"] if story.keepers or not story.missed)


@deleting_frees_every_disk.forgery
def _(history):
    first(history["deleting"]).keepers.append("another")


@deleting_frees_every_disk.forgery
def _(history):
    first(history["deleting"]).missed = 0
