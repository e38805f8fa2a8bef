"""Stories of one run whose process or worker is lost: when it is given up, and where it goes on from."""

import math
import signal
import time

from ..lab.machine import oldest_first, powered_off, send_signal
from ..waiting import until
from .drill import drill
from .sweep import Sweep, teach
from .team import Team

OFTEN, NEVER = ["--checkpoint-every", "300ms"], ["--checkpoint-every", "never"]


def poison(stage, what, harm, again_after=math.inf):
    """A run that brings down whatever runs it, until it is given up. Then it is asked for again, and left alone."""
    run = Sweep(stage, "ann")
    command, next_harm = run.start(*NEVER), {}
    deadline = time.monotonic() + 240
    while command.is_running() and time.monotonic() < deadline:
        for attempt in run.runs()[0]["attempts"]:
            if not attempt["ended"] and time.monotonic() >= next_harm.get(attempt["started"], 0):
                worker = stage.team.worker_called(attempt["worker"])
                until(lambda worker=worker: stage.team.children_on(worker), 2, every=0.01)
                next_harm[attempt["started"]] = time.monotonic() + again_after
                stage.note(f"kill a {what}", worker)
                harm(worker)
        time.sleep(0.05)
    failing, given_up = command.wait(0), run.runs()[0]
    again = Sweep(stage, "ann", name=run.name).start(*NEVER).wait(300)
    stage.recorder.note("poison", kills=what, exits=[failing.exit, again.exit], run=given_up)


def a_run_always_crashes(stage):
    def abort(worker):
        """Its youngest process, since another may be a share of someone's split run."""
        send_signal(oldest_first(stage.team.children_on(worker))[-1:], signal.SIGABRT)

    poison(stage, "run", abort, again_after=1)  # The first signal may meet a repeat that was making way.


def a_run_always_kills_its_worker(stage):
    def kill(worker):
        stage.team.stop(worker)
        stage.team.start(worker)

    poison(stage, "worker", kill)


def a_machine_crashes_every_run(stage):
    """The usual users' commands must not fail for it."""
    worker, deadline = stage.rng.choice(stage.team.workers), time.monotonic() + 15
    stage.note("crash every run", worker)
    while time.monotonic() < deadline:
        send_signal(stage.team.children_on(worker), signal.SIGABRT)


def resume_after(stage, loss, *flags):
    """`loss` is given the run's own worker and the others, and says which lose power. So does a server with a copy."""
    team, run = stage.team, Sweep(stage, "ann")
    command, key = run.start(*OFTEN, *flags), run.key()

    def keepers():
        found = [server for server in team.servers if any(team.data_of(server).glob(f"pending/{key}/**/latest"))]
        return found if len(found) > 1 else []

    kept_by = until(keepers, 120, every=0.02)
    own = [team.worker_called(attempt["worker"]) for attempt in run.runs()[0]["attempts"] if not attempt["ended"]]
    off, since = loss(own, [worker for worker in team.workers if worker not in own]) + kept_by[:1], time.time()
    stage.note("power loss", *off)
    with powered_off(off):
        until(lambda: any(attempt["started"] > since for attempt in run.runs()[0]["attempts"]), 60)
    team.start(*off)
    command.wait(300)
    stage.recorder.note("resuming", flags=flags, since=since, copies=len(kept_by), exit=command.exit, run=run.runs()[0])


def lose_a_worker_after_a_checkpoint(stage):
    resume_after(stage, lambda own, _: own)


def lose_the_host_of_a_split_run(stage):
    resume_after(stage, lambda own, _: own, "--processes", 2)


def lose_the_guest_of_a_split_run(stage):
    resume_after(stage, lambda _, others: others, "--processes", 2)


def tell_a_worker_to_stop(stage):
    run = Sweep(stage, "ann")
    command = run.start()
    worker = stage.team.worker_called(until(lambda: run.runs()[0]["attempts"], 120)[0]["worker"])
    stage.note("SIGTERM", worker)
    since = time.time()
    stage.team.commands[worker].process.terminate()
    exits = [stage.team.commands[worker].wait(60).exit, command.wait(300).exit]
    stage.recorder.note("stopping", since=since, exits=exits, attempt=run.runs()[0]["attempts"][0])


FAULTS = [
    a_run_always_crashes,
    a_run_always_kills_its_worker,
    a_machine_crashes_every_run,
    lose_a_worker_after_a_checkpoint,
    lose_the_host_of_a_split_run,
    lose_the_guest_of_a_split_run,
    tell_a_worker_to_stop,
]


def audit(recorder, options):
    drill(Team(recorder), FAULTS, options, prepare=teach)
