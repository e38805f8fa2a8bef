"""Five servers, of which any two may be away."""

from ..lab.machine import partitioned, paused, powered_off
from . import faults
from .drill import drill
from .team import Team


def two_lose_power(stage):
    off = stage.servers()[:2]
    stage.note("power loss", *off)
    with powered_off(off):
        stage.expect_work_to_resume("two power losses")


def one_is_paused_and_one_cut_off(stage):
    stopped, cut, *others = stage.servers()
    stage.note("pause", stopped)
    stage.note("partition", cut)
    with paused(stopped.pids()), partitioned([cut], [stopped, *others]), stage.without_quorum("a partition", cut):
        stage.expect_work_to_resume("a pause and a partition")


def part_into_minorities(stage):
    """Two of the sides have two disks each, which would be enough to call a result saved."""
    servers = stage.servers()
    a, b, c = servers[:2], servers[2:4], servers[4:]
    stage.note("partition", *servers)
    with partitioned(a, b + c), partitioned(b, c), stage.without_quorum("three minorities", *servers):
        stage.expect_to_give_up()


FAULTS = [
    two_lose_power,
    one_is_paused_and_one_cut_off,
    part_into_minorities,
    faults.lose_all_power,
    faults.empty_disk_beside_a_stale_server,
    faults.disk_that_lost_only_its_last_moment,
    faults.power_loss_with_only_one_whole_log,
]


def audit(recorder, options):
    drill(Team(recorder, servers=5, copies=5), FAULTS, options)


def audit_with_three_copies(recorder, options):
    drill(Team(recorder, servers=5), FAULTS, options)
