"""Stories about what the cluster runs, and for whom. Each has a fault in it."""

import os
import time

from ..binary import Command
from ..files import hashes
from ..lab.machine import partitioned, powered_off
from ..waiting import until
from .drill import drill
from .sweep import Sweep, teach
from .team import Team
from .users import SCENARIO

# A server that missed a deletion keeps the file until it is this old. The audit ages it, rather than wait.
GRACE_SECONDS = 600


def restart_the_servers(stage):
    stage.note("power loss", *stage.team.servers)
    with powered_off(stage.team.servers):
        stage.take_census("after a power loss", needs=2)
    stage.team.heal(after="a power loss")


def owners_compete(stage):
    """Ann is first, and has more sweeps than there are workers."""
    sweeps = [Sweep(stage, "ann", range(3)) for _ in range(5)] + [Sweep(stage, "bob", range(8))]
    commands = []
    for sweep in sweeps:
        commands.append(sweep.start())
        sweep.records()
    server = stage.servers()[0]
    stage.note("kill", server)
    server.kill()
    exits = [command.wait(300).exit for command in commands]
    stage.recorder.note("contest", exits=exits, runs=[run for sweep in sweeps for run in sweep.runs()])


def cancel_behind_a_servers_back(stage):
    """One server misses the cancelling, and then all lose power. Bob still wants Ann's last three runs."""
    anns = Sweep(stage, "ann", range(20))
    bobs = Sweep(stage, "bob", range(17, 20), anns.name)
    ann = anns.start()
    anns.await_finished(1)
    bob, (server, *others) = bobs.start(), stage.servers()
    until(lambda: any(len(run["wanted_by"]) > 1 for run in anns.records()), 30)
    sweep, before = anns.id(), anns.runs()
    stage.note("partition", server)
    with partitioned([server], others):
        command = stage.clients.users.start("sweeps", "cancel", sweep).wait()
        since = time.time()
    restart_the_servers(stage)
    exits = {"cancel": command.exit, "cancelled": ann.wait(120).exit, "other": bob.wait(300).exit}
    wanted = [bobs.value_at(point) for point in bobs.points]
    stage.recorder.note("cancelling", since=since, exits=exits, wanted=wanted, before=before, after=anns.runs())


def ask_for_the_same_runs(stage):
    """Two owners ask at once, and both of their commands are killed. After a power loss, a third asks again."""
    anns = Sweep(stage, "ann", range(6))
    commands = [anns.start(), Sweep(stage, "bob", range(2, 8), anns.name).start()]
    until(lambda: len(anns.records()) >= 8, 60)
    stage.note("kill", "two clients")
    for command in commands:
        command.wait(0)
    anns.await_finished(8)
    before = anns.runs()
    restart_the_servers(stage)
    again = Sweep(stage, "cat", range(8), anns.name).start().wait()
    note = {"states": ["finished"] * 8, "exits": [again.exit], "should_exit": 0}
    stage.recorder.note("asked_again", **note, before=before, after=anns.runs())


def ask_again_for_a_deadlock(stage):
    """A frozen fabric is a result, though not a finished one."""
    frozen = Sweep(stage, "ann", name=f"frozen-{time.time_ns()}")
    words = ["run", "deadlock", "--scheme", "dcqcn", "--set", "watchdog.action=off", "--set", f"name={frozen.name}"]

    def ask(out):
        return stage.clients.users.start(*words, "--out", frozen.out / out).wait(300).exit

    exits, before = [ask("first")], frozen.runs()
    restart_the_servers(stage)
    exits.append(ask("again"))
    note = {"states": ["incomplete"], "exits": exits, "should_exit": 3}
    stage.recorder.note("asked_again", **note, before=before, after=frozen.runs())


def save_and_delete(stage):
    """A result that was saved is no run of the cluster's. Both are then deleted while a server is away."""
    team, users, server = stage.team, stage.clients.users, stage.servers()[0]
    saved = Sweep(stage, "ann", name=f"saved-{time.time_ns()}")
    words = ["run", users.scenario("small"), "--scheme", "hpcc", "--set", f"name={saved.name}", "--out"]
    Command(*words, saved.out / "here", "--threads", 1).must_succeed()
    exits = [users.start("save", saved.out / "here").wait().exit, users.start(*words, saved.out / "there").wait().exit]
    runs = saved.records()
    bundles = {run["result"]["bundle"] for run in runs}

    def keepers():
        return [machine.name for machine in team.servers if bundles & set(team.stored_files(machine))]

    until(lambda: server.name in keepers(), 60)
    stage.note("power loss", server)
    with powered_off([server]):
        exits.append(users.start("runs", "delete", *(run["key"] for run in runs)).wait().exit)
        missed = list(filter(None, map(team.stored_files(server).get, bundles)))
        for file in missed:
            os.utime(file, (file.stat().st_mtime - GRACE_SECONDS,) * 2)
        server.disk.sync()
    team.heal(after="a deletion")
    until(lambda: not keepers(), 120, every=1)
    stage.recorder.note("deleting", exits=exits, bundles=len(bundles), missed=len(missed), keepers=keepers())


def tune_through_a_lost_disk(stage):
    """Its scenario has an input file, which the servers must keep too. Its command is killed, and given again."""
    users, server = stage.clients.users, stage.servers()[0]
    tuning = Sweep(stage, "ann", name=f"tuning-{time.time_ns()}")
    scenario, here, there = (tuning.out / name for name in ("scenario.toml", "here", "there"))
    tuning.out.mkdir()
    (tuning.out / "flows.csv").write_text(f"src,dst,bytes,start_ns\n0,9,{stage.rng.randrange(1, 10**7)},0\n")
    scenario.write_text(SCENARIO.format(length="2ms") + 'flows = [{ file = "flows.csv" }]\n')
    words = ["tune", scenario, "--set", f"name={tuning.name}", "--objective", "slowdown_p99", "--budget", 16]
    Command(*words, "--threads", 1, "--out", here).must_succeed()
    command = users.start(*words, "--out", there, owner=tuning.owner)
    tuning.await_finished(3)
    stage.note("empty disk", server)
    with powered_off([server]):
        server.disk.replace(stage.team.data_of(server))
        tuning.await_finished(14)
        command.wait(0)
    stage.team.start(server)
    command = users.start(*words, "--out", there, owner=tuning.owner).wait(300)
    files = {out.name: hashes(out, ["sweep.csv", "tuned.toml", "tuning.json"]) for out in (here, there)}
    stage.recorder.note("tuning", exit=command.exit, said=command.last_words, **files)


FAULTS = [
    tune_through_a_lost_disk,
    ask_again_for_a_deadlock,
    owners_compete,
    cancel_behind_a_servers_back,
    ask_for_the_same_runs,
    save_and_delete,
]


def audit(recorder, options):
    drill(Team(recorder), FAULTS, options, prepare=teach)
