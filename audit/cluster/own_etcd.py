"""Three servers that keep their ledger in a team's own etcd, which fails apart from them."""

import time

from ..lab import disk
from ..lab.etcd import Etcd
from ..lab.machine import partitioned, paused, powered_off
from . import faults
from .drill import drill
from .team import Team

TEAMS_KEY, TEAMS_VALUE = "/another-service/setting", "not the cluster's"


class TeamWithEtcd(Team):
    def __init__(self, recorder):
        self.etcd = Etcd(recorder.folder)
        super().__init__(recorder, setup_flags=self.etcd.setup_flags)

    def leader(self):
        """None of its servers."""

    def heal(self, after):
        self.etcd.start()
        return super().heal(after)


def etcds_leader_loses_power(stage):
    leader = stage.team.etcd.leader()
    stage.note("power loss", leader)
    with powered_off([leader]):
        stage.expect_work_to_resume("etcd's leader lost power")


def pause_etcds_leader(stage):
    leader = stage.team.etcd.leader()
    stage.note("pause", leader)
    with paused(leader.pids()):
        stage.expect_work_to_resume("etcd's leader was paused")


def cut_off_etcds_leader(stage):
    """Servers still reach it, and must not believe what it remembers."""
    leader = stage.team.etcd.leader()
    stage.note("partition", leader)
    with partitioned([leader], [member for member in stage.team.etcd.members if member != leader]):
        stage.expect_work_to_resume("etcd's leader was cut off")


def cut_a_server_off_from_etcd(stage):
    server = stage.servers()[0]
    stage.note("partition from etcd", server)
    with partitioned([server], stage.team.etcd.members), stage.without_quorum("no etcd", server, may_relay=True):
        stage.expect_work_to_resume("a server lost etcd")


def part_all_of_etcd(stage):
    a, b, c = stage.team.etcd.members
    stage.note("partition", a, b, c)
    with partitioned([a], [b, c]), partitioned([b], [c]), stage.without_quorum("etcd's parting", *stage.team.servers):
        stage.expect_to_give_up()


def etcd_and_servers_lose_power(stage):
    machines = stage.team.etcd.members + stage.team.servers
    stage.note("power loss", *machines)
    with powered_off(machines):
        stage.take_census("after a power loss", needs=2)


def restore_etcd_from_a_backup(stage):
    """The servers keep running, and their stores have what has been saved and deleted since."""
    etcd = stage.team.etcd
    with paused(set().union(*(member.pids() for member in etcd.members))):
        backups = [disk.keep_copy(member.disk.path / "data", f"backup-{member}") for member in etcd.members]
    stage.await_results(90)
    time.sleep(5)
    stage.note("old disks", *etcd.members)
    for member in etcd.members:
        member.kill()
    for member, backup in zip(etcd.members, backups):
        member.disk.replace(member.disk.path / "data", backup)


FAULTS = [
    etcds_leader_loses_power,
    pause_etcds_leader,
    cut_off_etcds_leader,
    cut_a_server_off_from_etcd,
    part_all_of_etcd,
    etcd_and_servers_lose_power,
    restore_etcd_from_a_backup,
    faults.empty_disk,
    faults.old_disk,
]


def audit(recorder, options):
    team = TeamWithEtcd(recorder)
    team.etcd.start()
    team.etcd.put(TEAMS_KEY, TEAMS_VALUE)
    drill(team, FAULTS, options)
    found = team.etcd.everything()
    recorder.note("etcd_keys", put=TEAMS_VALUE, teams=found.pop(TEAMS_KEY, None), others=list(found))
