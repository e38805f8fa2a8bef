"""Two of three disks are lost for good, and the third goes on with `--last-survivor`."""

import time
from types import SimpleNamespace

from ..lab.machine import partitioned, powered_off
from ..lab.sandbox import OWN_ADDRESS
from ..waiting import until
from .drill import drill
from .team import Team


def lose_two_disks(stage, with_power=False):
    """What the survivor had not heard of may be lost. So first it becomes the only server that clients hear."""
    team, (survivor, partner, stale) = stage.team, stage.servers()

    def has_every_file():
        return set(stage.clients.confirmed.copy().values()) <= set(team.stored_files(survivor))

    stage.note("partition", stale)
    with partitioned([stale], [survivor, partner]):
        partner.mute([SimpleNamespace(address=OWN_ADDRESS)])
        stage.await_results(90)
        until(has_every_file, 60)
        off = team.servers if with_power else [partner, stale]
        stage.note("power loss", *off)
        with powered_off(off):
            stage.note("empty disks", partner, stale)
            for server in (partner, stale):
                server.disk.replace(team.data_of(server))
    with stage.without_quorum("two empty disks", partner, stale):
        team.start(*team.servers)
        time.sleep(10)
    for server in team.servers:
        team.stop(server)
    for server in (partner, stale):
        server.disk.replace(team.data_of(server))
    team.start(survivor, flags=["--last-survivor"])
    team.heal(after="--last-survivor")
    team.stop(survivor)  # The flag is given once.


def lose_two_disks_and_all_power(stage):
    lose_two_disks(stage, with_power=True)


def audit(recorder, options):
    drill(Team(recorder), [lose_two_disks, lose_two_disks_and_all_power], options)
