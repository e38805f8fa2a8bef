"""Promise 4 and docs/cluster.md, judged from what users and readers wrote down."""

import functools
import os

from ..check import Check, first, grouped
from ..folders.run import fingerprints

RESUME_SECONDS = 15
GIVE_UP_SECONDS = 20


def ledger_rows(history):
    return [run for ledger in history["ledger"] for run in ledger.runs]


def figures(history):
    times = [row.at for row in history["confirmed"]]
    runs = first(history["ledger"]).runs if history["ledger"] else []
    return {
        "results confirmed": len({row.key for row in history["confirmed"] + history["told"]}),
        "split runs": sum(row.case.startswith("split") for row in history["fetched"]),
        "attempts that were cut short": sum(status != "finished" for run in runs for status, _ in run["endings"]),
        "records read back": sum(len(read.found) for read in history["read"]),
        "files read back": len(history["download"]) + len(history["fetched"]),
        "seconds without a new result, at most": round(max((b - a for a, b in zip(times, times[1:])), default=0)),
    }


@Check
def same_answer(history):
    """Every result has the digest that it has on one machine, and a fetched one has its tables too."""
    digests = {row.case: row.digest for row in history["reference"]}
    for row in history["confirmed"] + history["told"] + history["fetched"]:
        if row.case not in digests:
            yield f"nobody asked for {row}"
        elif row.digest != digests[row.case]:
            yield f"{row} should have {digests[row.case]}"
    tables = functools.cache(lambda path: fingerprints(history.folder / path))
    yield from (
        f"tables of {row}" for row in history["fetched"] if tables(row.path) != tables(f"references/{row.case}")
    )


@same_answer.forgery
def _(history):
    first(history["told"]).digest = "0" * 64


@same_answer.forgery
def _(history):
    del history["fetched"][1:]
    fetched = first(history["fetched"])
    fetched.path = "references/" + first(history["reference"], lambda row: row.case != fetched.case).case


@Check
def finished_means_saved(history):
    """What a cluster of several machines calls finished is saved, with two copies or more."""
    yield from (str(row) for row in history["confirmed"] + history["fetched"] if not row.saved or row.copies < 2)
    yield from (str(row) for row in history["told"] + history["fetched"] if row.status != "finished")


@finished_means_saved.forgery
def _(history):
    first(history["confirmed"]).copies = 1


@Check
def copies_are_on_disk(history):
    """Each confirmed result is whole on two disks, even just after a power loss, and on all of them once repaired."""
    for census in history["census"]:
        short = {key: copies for key, copies in census.copies.items() if copies < census.needs}
        if short:
            yield f"{census.when}: {len(short)} are on fewer than {census.needs} disks, as {list(short.items())[:3]}"


@copies_are_on_disk.forgery
def _(history):
    first(history["census"]).copies["another"] = 1


@Check
def nothing_confirmed_is_lost(history):
    """Once any server has confirmed a result, no server denies it or gives another in its place."""
    confirmed = {row.key: ["finished", row.bundle] for row in reversed(history["confirmed"])}
    for read in history["read"]:
        for key, found in read.found.items():
            if found != confirmed[key]:
                yield f"at {read.at:.1f} {read.server} has {key} as {found}, not {confirmed[key]}"
    for ledger in history["ledger"]:
        runs = {run["key"]: run for run in ledger.runs}
        for row in history["confirmed"] + history["told"]:
            run = runs.get(row.key)
            if not run or run["digest"] != row.digest or run["bundle"] != getattr(row, "bundle", run["bundle"]):
                yield f"in the end {ledger.server} has {run} for {row}"


@nothing_confirmed_is_lost.forgery
def _(history):
    found = first(history["read"]).found
    found[first(found)] = None


@nothing_confirmed_is_lost.forgery
def _(history):
    lost, ledger = first(history["told"]).key, first(history["ledger"])
    ledger.runs = [run for run in ledger.runs if run["key"] != lost]


@Check
def files_are_whole(history):
    """No server hands out a damaged file as if it were whole, and in the end each hands out every file."""
    digests = {row.key: row.digest for row in history["confirmed"]}
    for key, downloads in grouped(history["download"], lambda row: row.key).items():
        if len({row.sha256 for row in downloads}) > 1 or any(row.digest != digests[key] for row in downloads):
            yield f"{key}: {[(round(row.at), row.server, row.sha256) for row in downloads]}"


@files_are_whole.forgery
def _(history):
    first(history["download"]).sha256 = "other"


@Check
def every_run_is_done_once(history):
    """Each run that was asked for is in the ledger once, with one finished attempt. The others say why they ended."""
    for ledger in history["ledger"]:
        by_name = grouped(ledger.runs, lambda run: run["name"])
        for asked in history["asked"]:
            runs = by_name.get(asked.name, [])
            if len(runs) != asked.runs or len({run["case"] for run in runs}) != asked.runs:
                yield f"{ledger.server} has {len(runs)} runs for {asked}"
            for run in runs:
                others = [ending for ending in run["endings"] if ending[0] != "finished"]
                is_explained = all(status == "incomplete" and reason for status, reason in others)
                if run["state"] != "finished" or len(run["endings"]) - len(others) != 1 or not is_explained:
                    yield f"{ledger.server} has {run}"


@every_run_is_done_once.forgery
def _(history):
    first(ledger_rows(history), lambda run: run["endings"])["endings"].append(["finished", None])


@Check
def rubbish_is_not_finished(history):
    """A local run that was killed, or whose tables cannot be read, is never listed as finished after `save`."""
    finished = {run["name"] for run in ledger_rows(history) if run["state"] == "finished"}
    yield from (str(row) for row in history["rubbish"] if row.name in finished)


@rubbish_is_not_finished.forgery
def _(history):
    first(history["rubbish"]).name = first(ledger_rows(history), lambda run: run["state"] == "finished")["name"]


@Check
def deleted_stays_deleted(history):
    """A result that was deleted does not come back, whatever old disk does."""
    deleted = {row.key for row in history["deleted"]}
    yield from (str(run) for run in ledger_rows(history) if run["key"] in deleted)


@deleted_stays_deleted.forgery
def _(history):
    first(history["deleted"]).key = first(ledger_rows(history))["key"]


@Check
def commands_wait_or_say_why(history):
    """A command succeeds or, without a quorum, gives up with exit code 3. No fault makes a run `failed`."""
    answered = {int(read.at / 2) for read in history["read"]}
    for command in history["command"]:
        had_quorum = all(int((command.at - ago) / 2) in answered for ago in range(GIVE_UP_SECONDS))
        is_outage = command.exit == 3 and not had_quorum and "failed" not in command.said
        if not (command.exit == 0 or is_outage):
            yield str(command)
    yield from (str(command) for command in history["command_without_quorum"] if command.exit != 3)


@commands_wait_or_say_why.forgery
def _(history):
    first(history["command"]).exit = 101


@Check
def no_answer_without_a_quorum(history):
    """A server that has no quorum, or no quorum of good disks, does not answer from its own copy of the ledger."""
    for spell in history["no_quorum"]:
        for read in history["read"]:
            if read.server in spell.servers and spell.since < read.asked_at and read.at < spell.at:
                yield f"{read.server} answered {read.asked_at - spell.since:.1f} s into {spell.why}"


@no_answer_without_a_quorum.forgery
def _(history):
    first(history["no_quorum"]).since = 0


@Check
def waiting_servers_say_why(history):
    """While two servers wait for the third, nothing is called saved. Their logs and commands name it, and the flag."""
    yield from (str(row) for row in history["save_without_quorum"] if row.saved)
    for wait in history["waited"]:
        for said in wait.said:
            if f"{wait.missing} must answer" not in said or "--trust-this-disk" not in said:
                yield f"while {wait.missing} was away: {said[-400:]!r}"


@waiting_servers_say_why.forgery
def _(history):
    first(history["save_without_quorum"]).saved = True


@waiting_servers_say_why.forgery
def _(history):
    first(history["waited"]).missing = "another"


@Check
def work_resumes(history):
    """Within 15 s of a fault that leaves a quorum, and before it is healed, runs are saved again."""
    yield from (str(row) for row in history["resumed"] if row.seconds is None or row.seconds > RESUME_SECONDS)


@work_resumes.forgery
def _(history):
    first(history["resumed"]).seconds = RESUME_SECONDS + 1


@Check
def keeps_to_its_prefix(history):
    """In a team's own etcd, all of the cluster's keys have one prefix, and the team's key is as it was."""
    for keys in history["etcd_keys"]:
        if keys.teams != keys.put or not os.path.commonprefix(keys.others).strip("/"):
            yield f"the team's value is {keys.teams}, beside {keys.others[:1]} to {keys.others[-1:]}"


@keeps_to_its_prefix.forgery
def _(history):
    first(history["etcd_keys"]).others.append("stray")


@Check
def cluster_heals(history):
    """Once a fault is over, every server catches up and every worker returns, with no help but being started."""
    yield from (str(row) for row in history["healed"] if not row.is_well)


@cluster_heals.forgery
def _(history):
    first(history["healed"]).is_well = False
