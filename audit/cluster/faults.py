"""What is done to a cluster while its users work. Each fault is healed before the next."""

import os
import re
import signal
import time
from pathlib import Path

from ..lab import disk
from ..lab.machine import partitioned, paused, powered_off, send_signal, unplugged
from ..waiting import in_background, side_by_side, until
from .drill import drill
from .stage import LEASE_SECONDS
from .team import Team


def kill_workers(stage):
    killed, off = stage.rng.sample(stage.team.workers, 2)
    stage.note("kill", killed)
    killed.kill()
    stage.note("power loss", off)
    with powered_off([off]):
        stage.expect_work_to_resume("losing workers")


def workers_outsleep_their_leases(stage):
    stopped, cut = stage.rng.sample(stage.team.workers, 2)
    stage.note("pause", stopped)
    stage.note("cut", cut)
    with paused(stopped.pids()), unplugged(cut):
        time.sleep(LEASE_SECONDS + 4)


def fill_a_workers_disk(stage):
    worker = stage.rng.choice(stage.team.workers)
    stage.note("full disk", worker)
    for _ in range(25):  # Again and again, since the worker frees what it had written.
        worker.disk.fill()
        time.sleep(0.2)
    worker.disk.free()


def kill_a_server_or_its_etcd(stage):
    server = stage.servers()[0]
    pid = stage.team.commands[server].process.pid
    is_etcd = stage.rng.random() < 0.5
    stage.note("kill etcd" if is_etcd else "kill", server)
    send_signal(stage.team.children_on(server) if is_etcd else [pid], signal.SIGKILL)
    stage.expect_work_to_resume("a kill")


def pause_a_server(stage):
    server = stage.servers()[0]
    stage.note("pause", server)
    with paused(server.pids()):
        stage.expect_work_to_resume("a pause")


def cut_off_a_server(stage, one_way=False):
    """Both ways, it lasts long enough for a command that clung to this server to give up."""
    server, *others = stage.servers()
    stage.note("one-way partition" if one_way else "partition", server)
    with partitioned([server], others, one_way), stage.without_quorum("a partition", server):
        stage.expect_work_to_resume("a partition")
        time.sleep(0 if one_way else 18)


def cut_off_a_server_one_way(stage):
    cut_off_a_server(stage, one_way=True)


def part_all_servers(stage):
    a, b, c = stage.servers()
    stage.note("partition", a, b, c)
    with partitioned([a], [b, c]), partitioned([b], [c]), stage.without_quorum("three partitions", a, b, c):
        stage.expect_to_give_up()


def return_all_but_one(stage):
    """With all power lost, a majority cannot tell a good disk from an old one. They must wait, and say for whom."""
    team, (late, *majority) = stage.team, stage.servers()
    stage.note("power loss", "everything")
    with powered_off(team.servers + team.workers):
        stage.take_census("after a power loss", needs=2)
    logged = {server: len(team.log_of(server).read_bytes()) for server in majority}
    with stage.without_quorum("a majority's return", *majority):
        team.start(*majority, *team.workers)
        saving = in_background(stage.clients.users.save_once)
        commands = [stage.clients.users.start("runs", "list").wait(60), saving.result()]
    for command in commands:
        stage.recorder.note("command_without_quorum", exit=command.exit, said=command.last_words)
    logs = [team.log_of(server).read_bytes()[start:].decode(errors="replace") for server, start in logged.items()]
    stage.recorder.note("waited", missing=late.name, said=[command.text for command in commands] + logs)
    return late, majority


def lose_all_power(stage):
    late, _ = return_all_but_one(stage)
    stage.team.start(late)
    stage.recorder.note("healed", after="the last server's return", is_well=stage.await_results(90))


def lose_all_power_and_trust_two_disks(stage):
    team, (_, majority) = stage.team, return_all_but_one(stage)
    for server in majority:
        team.stop(server)
    team.start(*majority, flags=["--trust-this-disk"])
    stage.recorder.note("healed", after="trusting a majority's disks", is_well=stage.await_results(90))
    for server in majority:  # One at a time, so that no later fault meets the flag.
        team.heal(after="trusting two disks")
        team.stop(server)


def lose_power_while_a_server_rejoins(stage):
    server = stage.servers()[0]
    stage.note("restart", server)
    server.kill()
    stage.team.start(server)
    time.sleep(stage.rng.uniform(0, 3))
    stage.note("power loss", *stage.team.servers)
    with powered_off(stage.team.servers):
        stage.take_census("after a power loss", needs=2)


def empty_disk(stage):
    server = stage.servers()[0]
    stage.note("empty disk", server)
    with powered_off([server]):
        stage.expect_work_to_resume("a power loss")
        server.disk.replace(stage.team.data_of(server))


def copy_while_paused(stage, server):
    with paused(server.pids()):
        return disk.keep_copy(stage.team.data_of(server), "old")


def freshest_copy_of_disk(stage, server):
    """Only until the next result is confirmed, which is often before servers next compare notes."""
    old = copy_while_paused(stage, server)
    stage.note("pause for a copy", server)
    before = len(stage.clients.confirmed)
    until(lambda: len(stage.clients.confirmed) > before, 30, every=0.005)
    return old


def barely_old_copy_of_disk(stage, server):
    old = copy_while_paused(stage, server)
    stage.await_results(30)
    return old


def copy_of_disk(stage, server):
    old = barely_old_copy_of_disk(stage, server)
    time.sleep(3)  # Servers compare notes twice a second, so one that can hear this one now knows the copy to be old.
    return old


def old_disk(stage):
    server = stage.servers()[0]
    old = copy_of_disk(stage, server)
    stage.note("old disk", server)
    server.kill()
    server.disk.replace(stage.team.data_of(server), old)


def forget_beside_a_stale_server(stage, disk_from, copy=copy_of_disk):
    """A bare majority confirms results without the stale rest. One of it forgets, and the others are away.

    The forgetful one and the stale ones are a majority, and must not act as one.
    """
    forgetful, stale, away = stage.one_and_two_halves()
    old = copy(stage, forgetful) if disk_from == "before the partition" else None
    stage.note("partition", *stale)
    with partitioned(stale, [forgetful, *away]):
        stage.expect_work_to_resume("a partition")
        if disk_from == "during the partition":
            old = copy(stage, forgetful)
        stage.note("cut", *away)
        for server in away:
            server.unplug()
        stage.note("old disk" if old else "empty disk", forgetful)
        forgetful.kill()
        forgetful.disk.replace(stage.team.data_of(forgetful), old)
    with stage.without_quorum("a forgetful majority", forgetful, *stale):
        stage.team.start(forgetful)
        time.sleep(12)
    for server in away:
        server.plug_in()


def empty_disk_beside_a_stale_server(stage):
    forget_beside_a_stale_server(stage, disk_from=None)


def old_disk_beside_a_stale_server(stage):
    forget_beside_a_stale_server(stage, disk_from="before the partition")


def old_disk_that_no_witness_can_expose(stage):
    forget_beside_a_stale_server(stage, disk_from="during the partition")


def barely_old_disk_that_no_witness_can_expose(stage):
    forget_beside_a_stale_server(stage, disk_from="during the partition", copy=barely_old_copy_of_disk)


def disk_that_lost_only_its_last_moment(stage):
    forget_beside_a_stale_server(stage, disk_from="during the partition", copy=freshest_copy_of_disk)


def power_loss_with_only_one_whole_log(stage):
    """All start again at once: one without its last moment, half of the rest stale, and half whole, with a slow etcd.

    The first two kinds are a majority, and must not elect a leader without the third.
    """
    team, (forgetful, stale, whole) = stage.team, stage.one_and_two_halves()
    stage.note("kill", *stale)
    for server in stale:
        server.kill()
    stage.expect_work_to_resume("a kill")
    old = freshest_copy_of_disk(stage, forgetful)
    stage.note("power loss", *team.servers)
    with powered_off(team.servers):
        stage.take_census("after a power loss", needs=2)
    stage.note("old disk", forgetful)
    forgetful.disk.replace(team.data_of(forgetful), old)
    team.start(*team.servers)
    etcds = side_by_side(lambda server: until(lambda: team.children_on(server), 30, every=0.005), whole)
    stage.note("pause etcd", *whole)
    with paused(set().union(*etcds)):
        time.sleep(6)


def tear(log, rng):
    """Ends one of etcd's logs with a record of which only the first sectors reached the disk."""
    with log.open("r+b") as file:
        end = 0
        while word := int.from_bytes(file.read(8), "little"):  # A record's length, with its padding in the top byte.
            end = file.seek((word & (1 << 56) - 1) + (word >> 56 & 7), os.SEEK_CUR)
        file.seek(end)  # Zeros follow, or nothing if etcd has cut a tear off before.
        file.write((4096).to_bytes(8, "little") + rng.randbytes(-(end + 8) % 512 + 512 * rng.randrange(4)))


def power_loss_that_tears_logs(stage):
    """A real power loss seldom falls inside a write, so the tears are made by hand."""
    team, torn = stage.team, stage.servers()[: stage.rng.randint(2, 3)]
    stage.note("power loss", *team.servers)
    with powered_off(team.servers):
        stage.take_census("after a power loss", needs=2)
    stage.note("torn logs", *torn)
    for server in torn:
        tear(max(team.data_of(server).glob("etcd/**/*.wal")), stage.rng)
        server.disk.sync()


def corrupt_the_ledger(stage):
    server = stage.servers()[0]
    stage.note("corrupt ledger", server)
    server.kill()
    for file in sorted(stage.team.data_of(server).glob("etcd/**/*")):
        if file.is_file():
            stage.rng.choice([disk.flip_a_bit, disk.cut_short])(file, stage.rng)


def change_figures_in_one_ledger(stage):
    """All lose power, so there is no quorum to rejoin. The records stay JSON, but a digit of each seed changes."""
    team, server = stage.team, stage.servers()[0]
    stage.note("power loss", *team.servers)
    with powered_off(team.servers):
        stage.take_census("after a power loss", needs=2)
    stage.note("corrupt ledger", server)
    database = team.data_of(server) / "etcd/data/member/snap/db"
    data = bytearray(database.read_bytes())
    for found in list(re.finditer(rb'"seed":\d+', data)):
        data[found.end() - 1] ^= 1
    database.write_bytes(data)
    server.disk.sync()


def change_figures_in_one_store(stage):
    """The same, in the records of a store, which are what the figures are served from."""
    team, server = stage.team, stage.servers()[0]
    stage.note("power loss", *team.servers)
    with powered_off(team.servers):
        stage.take_census("after a power loss", needs=2)
    stage.note("corrupt records", server)
    for record in team.data_of(server).glob("store/records/*"):
        data = bytearray(record.read_bytes())
        for found in list(re.finditer(rb'"seed":\d+', data)):
            data[found.end() - 1] ^= 1
        record.write_bytes(data)
    server.disk.sync()


def is_joining_member(pid: int) -> bool:
    """A server's first child is `etcd --version`, and pausing that may miss the member."""
    try:
        return b"--initial-cluster-state=existing" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return False


def lose_a_disk_while_a_server_rejoins(stage):
    """The server that rejoins has given up its vote, so the one that is left has no quorum."""
    team, (rejoining, lost, *_) = stage.team, stage.servers()
    stage.note("restart", rejoining)
    team.stop(rejoining)
    team.start(rejoining)
    etcd = until(lambda: list(filter(is_joining_member, team.children_on(rejoining))), 30, 0.005)
    stage.note("empty disk", lost)
    with paused(etcd or []), powered_off([lost]):
        lost.disk.replace(team.data_of(lost))


def call_a_stale_server_the_last_survivor(stage):
    """The other two have a quorum, and results that it has missed."""
    team, server = stage.team, stage.servers()[0]
    stage.note("kill", server)
    team.stop(server)
    stage.expect_work_to_resume("a kill")
    team.start(server, flags=["--last-survivor"])
    stage.expect_work_to_resume("a misplaced --last-survivor")
    team.stop(server)


def corrupt_stored_files(stage):
    """Each on two of the three servers. Half are asked for at once, and half must be found by the servers."""
    stage.take_census("before damage", needs=3, patience=60)
    victims = stage.servers()[:2]
    stage.note("corrupt files", *victims)
    results = list(stage.clients.confirmed.items())[:6]
    for (_, bundle), damage in zip(results, disk.DAMAGE * 2):
        for server in victims:
            damage(stage.team.stored_files(server)[bundle], stage.rng)
    for key, _ in results[:3]:
        stage.clients.download(stage.team.api[victims[0]], key)
        stage.clients.users.fetch(key)
    stage.take_census("after damage", needs=3, patience=120)


def lose_every_ledger(stage):
    """Every server's etcd folder is lost, so only the stores know what was saved and deleted."""
    team = stage.team
    stage.note("power loss", *team.servers)
    with powered_off(team.servers):
        stage.take_census("after a power loss", needs=2)
    stage.note("lost ledgers", *team.servers)
    for server in team.servers:
        server.disk.replace(team.data_of(server) / "etcd")


def fill_a_servers_disk(stage):
    server = stage.servers()[0]
    stage.note("full disk", server)
    server.disk.fill()
    stage.expect_work_to_resume("a full disk")
    server.disk.free()


def leave_two_servers_no_room(stage):
    """They keep room for etcd, so the ledger could commit a result that only one disk holds."""
    full = stage.servers()[:2]
    stage.note("nearly full disks", *full)
    for server in full:
        server.disk.fill(but_for=200 << 20)
    time.sleep(8)
    stage.take_census("with two disks full", needs=2)
    for server in full:
        server.disk.free()


FAULTS = [
    kill_workers,
    workers_outsleep_their_leases,
    fill_a_workers_disk,
    kill_a_server_or_its_etcd,
    pause_a_server,
    cut_off_a_server,
    cut_off_a_server_one_way,
    part_all_servers,
    lose_all_power,
    lose_all_power_and_trust_two_disks,
    lose_power_while_a_server_rejoins,
    empty_disk,
    old_disk,
    old_disk_beside_a_stale_server,
    old_disk_that_no_witness_can_expose,
    barely_old_disk_that_no_witness_can_expose,
    disk_that_lost_only_its_last_moment,
    power_loss_with_only_one_whole_log,
    power_loss_that_tears_logs,
    empty_disk_beside_a_stale_server,
    corrupt_the_ledger,
    change_figures_in_one_ledger,
    change_figures_in_one_store,
    lose_a_disk_while_a_server_rejoins,
    call_a_stale_server_the_last_survivor,
    corrupt_stored_files,
    fill_a_servers_disk,
    leave_two_servers_no_room,
    lose_every_ledger,
]


def audit(recorder, options):
    drill(Team(recorder), FAULTS, options, with_visitors=False)
