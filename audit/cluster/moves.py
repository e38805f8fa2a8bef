"""Stories of runs that are handed on, with faults in the middle of their moves."""

import contextlib
import signal
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from ..lab.machine import Machine, powered_off, send_signal, unplugged
from ..waiting import until
from .drill import drill
from .stage import LEASE_SECONDS, Stage
from .sweep import Sweep
from .team import Team

KIND = "moving"
# Any checkpoint of such a run was then made for a move.
SELDOM = ["--checkpoint-every", "1h"]
FAULTS_IN_A_STORY = 3


def teach(stage: Stage) -> None:
    stage.clients.users.add_kind(KIND, "600ms", ["hpcc"], 1)


def under_way(sweep: Sweep) -> list[list[str]]:
    """The workers of each run's open attempts, oldest first."""
    return [[it["worker"] for it in run["attempts"] if not it["ended"]] for run in sweep.runs()]


def finish(stage: Stage, sweeps: list[Sweep], commands: list[Any], **more: Any) -> None:
    exits = [command.wait(900).exit for command in commands]
    stage.recorder.note("moving", exits=exits, runs=[run for sweep in sweeps for run in sweep.runs()], **more)


@contextlib.contextmanager
def slowed(pids: Callable[[], list[int]]) -> Iterator[None]:
    """These processes get a tenth of their time."""
    is_over = threading.Event()

    def throttle() -> None:
        while not is_over.is_set():
            stopped = pids()
            send_signal(stopped, signal.SIGSTOP)
            time.sleep(0.45)
            send_signal(stopped, signal.SIGCONT)
            time.sleep(0.05)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def strike(stage: Stage, worker: Machine) -> None:
    """Kills it, cuts it off or takes its power, and sometimes kills a server too."""
    how = stage.rng.choice(["kill", "partition", "power loss"])
    server = stage.servers()[: stage.rng.randrange(2)]
    stage.note(f"{how} in a move", worker, *server)
    for machine in server:
        stage.team.stop(machine)
    if how == "kill":
        stage.team.stop(worker)
    else:
        with unplugged(worker) if how == "partition" else powered_off([worker]):
            time.sleep(stage.rng.uniform(0, 2 * LEASE_SECONDS))
    stage.team.heal(after=f"a {how} in a move")


def stop_each_worker_of_a_run(stage: Stage) -> None:
    """Two are told to stop, and so lose nothing. A third is killed while it stores its checkpoint."""
    team, run = stage.team, Sweep(stage, "ann", kind=KIND)
    command = run.start(*SELDOM)
    for is_killed in False, False, True:
        if not (workers := until(lambda: under_way(run)[0], 20)):
            break
        worker = team.worker_called(workers[0])
        time.sleep(2)
        stage.note("SIGTERM, and a kill" if is_killed else "SIGTERM", worker)
        team.commands[worker].process.terminate()
        team.commands[worker].wait(stage.rng.uniform(0, 0.05) if is_killed else 60)
        team.stop(worker)
        until(lambda worker=worker: worker.name not in under_way(run)[0], 60)
        team.start(worker)
    finish(stage, [run], [command], must_resume=True)


def lose_a_party_to_a_move(stage: Stage) -> None:
    """A run's worker is slowed until another becomes its heir. One of the two is then struck."""
    team, run = stage.team, Sweep(stage, "ann", kind=KIND)
    command = run.start(*SELDOM)
    for _ in range(FAULTS_IN_A_STORY):
        if not (workers := until(lambda: under_way(run)[0], 20)):
            break
        slow = team.worker_called(workers[0])
        stage.note("slow down", slow)
        with slowed(lambda slow=slow: list(team.children_on(slow))):
            parties = until(lambda workers=workers: (now := under_way(run)[0]) != workers and now, 40, every=0.01)
        if parties:
            strike(stage, team.worker_called(stage.rng.choice(parties)))
    finish(stage, [run], [command], must_resume=False)


def lose_workers_while_owners_take_turns(stage: Stage) -> None:
    """There are more long runs than workers. A worker is struck just as it lends its core."""
    sweeps = [Sweep(stage, owner, range(2), kind=KIND) for owner in ("ann", "bob", "cat")]
    commands = [sweep.start() for sweep in sweeps]

    def overbooked() -> list[str]:
        names = [name for sweep in sweeps for workers in under_way(sweep) for name in workers]
        return [name for name in names if names.count(name) > 1]

    for _ in range(FAULTS_IN_A_STORY):
        for name in until(overbooked, 30, every=0.01)[:1]:
            strike(stage, stage.team.worker_called(name))
    finish(stage, sweeps, commands, must_resume=False)


FAULTS = [stop_each_worker_of_a_run, lose_a_party_to_a_move, lose_workers_while_owners_take_turns]


def audit(recorder: Any, options: Any) -> None:
    drill(Team(recorder), FAULTS, options, prepare=teach)
