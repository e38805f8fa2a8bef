"""What is done to a study on one machine, before the same command is given again."""

import random
import signal
import time

from .. import plan
from ..binary import Command
from ..lab.machine import powered_off
from ..waiting import side_by_side, until
from .reports import report_a_long_run
from .study import STUDIES, Study

# Results between faults: few enough that a study meets every fault.
RESULTS = {"sweep": 2, "tune": 8, "buffer": 2, "comparison": 2, "uneven": 3}


def kill(study):
    study.machine.kill()
    study.look("attempt", "a kill")


def kill_as_a_run_ends(study):
    """A run's summary comes before the study's own note of it."""
    before = len(study.results())
    until(lambda: len(study.results()) > before or not study.command.is_running(), 300, every=0.0005)
    study.command.process.kill()
    kill(study)


def interrupt(study):
    study.command.process.send_signal(signal.SIGINT)
    study.look("attempt", "Ctrl-C")


def lose_power(study):
    with powered_off([study.machine]):
        pass
    study.look("attempt", "a power loss")


def fill_the_disk(study):
    study.machine.disk.fill()  # Even if a short study has ended, so that there is something to free.
    while study.command.is_running():
        study.machine.disk.fill()
        time.sleep(0.02)
    study.machine.disk.free()
    study.look("attempt", "a full disk")


FAULTS = [kill, kill_as_a_run_ends, interrupt, lose_power, fill_the_disk]


def detach_and_cancel(study):
    study.start(1, "--detach")
    study.command.must_succeed()
    until(study.results, 300)
    before = study.results()
    command = Command("sweep", "--cancel", study.out, on=study.machine).wait()
    until(lambda: not study.machine.pids(), 10)
    study.note("cancelled", exit=command.exit, before=before, after=study.results(), alive=study.machine.pids())


def audit(recorder, options):
    def undisturbed(study, _rng):
        study.start(1)
        study.look("reference", "nothing")

    def with_spare_cores(study, _rng):
        study.start(4)
        study.look("repeat", "taking on cores")

    def harmed(study, rng):
        if study.kind == "sweep":
            recorder.fault("cancel", study.machine)
            detach_and_cancel(study)
        for fault in plan.draw(FAULTS, options, rng):
            study.start(rng.randint(1, 3))
            study.await_results(0 if study.kind == "uneven" and study.results() else RESULTS[study.kind])
            time.sleep(rng.uniform(0, 0.3))
            recorder.fault(fault.__name__, f"{study.kind} on {study.machine}")
            fault(study)
        study.start(2)
        study.look("repeat", "its faults")

    def follow(numbered):
        number, (story, kind) = numbered
        story(Study(recorder, kind, number), random.Random(f"{options.seed}/{number}"))

    stories = [(story, kind) for story in (undisturbed, harmed, harmed) for kind in STUDIES]
    side_by_side(follow, enumerate([*stories, (with_spare_cores, "uneven")]), at_once=3)
    report_a_long_run(recorder, random.Random(options.seed))
