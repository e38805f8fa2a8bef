"""Takes a cluster through a list of faults while its users work. Each fault is healed before the next."""

import random

from .. import plan
from .clients import Clients
from .stage import Stage


def drill(team, faults, options, with_visitors=True, prepare=lambda stage: None):
    rng = random.Random(options.seed)
    team.heal(after="the start")
    clients = Clients(team.file, team.recorder, options.seed, with_visitors)
    stage = Stage(team, clients, rng)
    prepare(stage)
    for fault in plan.draw(faults, options, rng):
        team.recorder.note("healed", after=f"the wait before {fault.__name__}", is_well=stage.await_results(90))
        fault(stage)
        if not team.heal(after=fault.__name__):
            break
    clients.finish()
    stage.take_census("in the end", needs=team.copies, patience=60)
    team.note_secrets()
