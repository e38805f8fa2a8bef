"""What is done to a live fabric while its clients run. Each fault is healed before the next."""

import random
import signal
import time

from .. import plan
from ..lab import disk
from ..lab.machine import partitioned, paused, powered_off, send_signal
from ..waiting import in_background, side_by_side, until
from .clients import Clients
from .fabric import HOSTS, LEAVES, SPINES, Fabric, leaf_of

SCHEMES = ["hpcc", "dcqcn", "pfc-only", "swift", "credit", "dctcp"]
# Six seconds of patience, which the outages outlast, and faults of the scenario on top of the real ones.
IMPATIENT = """\
nic.give_up_after = "1200us"
random_faults = [{ count = 10, start = "1ms", within = "10ms", longest = "400us" }]
"""


class Stage:
    """The fabric, and the draws that faults make."""

    def __init__(self, fabric, targets, rng, outage_seconds):
        self.fabric, self.rng = fabric, rng
        self._targets, self._outage_seconds = targets, outage_seconds

    def host(self):
        """Often one of those that most messages go to."""
        return self.rng.choice(self.rng.choice([self._targets, HOSTS]))

    def nodes(self):
        return [self.host(), self.rng.choice(LEAVES), self.rng.choice(SPINES)]

    def machine(self):
        return self.fabric.machine_of(self.host())

    def sides(self):
        machines, cut = self.rng.sample(self.fabric.machines, 4), self.rng.randint(1, 3)
        return machines[:cut], machines[cut:]

    def outage(self):
        time.sleep(self.rng.uniform(*self._outage_seconds))

    def note(self, kind, *targets):
        self.fabric.recorder.fault(kind, " ".join(map(str, targets)))

    def kill(self, *nodes):
        self.note("kill", *nodes)
        send_signal(self.fabric.pids(*nodes), signal.SIGKILL)
        until(lambda: not self.fabric.pids(*nodes), 10, every=0.05)


def kill_nodes(stage):
    stage.kill(*stage.nodes())
    stage.outage()


def kill_every_spine(stage):
    stage.kill(*SPINES)
    stage.outage()


def restart_in_a_flurry(stage):
    def restart(nodes):
        for node in nodes:
            stage.note("restart", node)
            stage.fabric.restart(node)

    nodes = list(dict.fromkeys(node for _ in range(8) for node in stage.nodes()))
    side_by_side(restart, [nodes[lane::3] * 2 for lane in range(3)])


def pause_nodes(stage):
    nodes = stage.nodes()
    stage.note("pause", *nodes)
    with paused(stage.fabric.pids(*nodes)):
        stage.outage()


def partition(stage, one_way=False):
    side, others = stage.sides()
    stage.note("one-way partition" if one_way else "partition", *side)
    with partitioned(side, others, one_way):
        stage.outage()


def partition_one_way(stage):
    partition(stage, one_way=True)


def lose_power(stage, machines=None):
    machines = machines or [stage.machine()]
    stage.note("power loss", *machines)
    with powered_off(machines):
        stage.outage()


def lose_all_power(stage):
    lose_power(stage, stage.fabric.machines)


def lose_power_in_a_partition(stage):
    side, others = stage.sides()
    stage.note("partition", *side)
    with partitioned(side, others):
        time.sleep(1)
        lose_power(stage)


def fill_a_disk(stage):
    machine = stage.machine()
    stage.note("full disk", machine)
    machine.disk.fill()
    stage.outage()
    machine.disk.free()


def come_back_on(stage, kind, node, spoil, with_leaf_down=False, must="serve"):
    """Restarts a node on a spoilt disk. It `must` then "serve" or "refuse", or may do either if that is None.

    If it refuses, it gets its latest folder back, as the documents say.
    """
    fabric, folder = stage.fabric, stage.fabric.folder_of(node)
    stage.kill(node, *([leaf_of(node)] if with_leaf_down else []))
    latest = disk.keep_copy(folder, "latest")
    stage.note(kind, node)
    spoil(folder)
    restarting = in_background(fabric.restart, node)
    if with_leaf_down:
        time.sleep(4)
        fabric.restart(leaf_of(node))
    restarting.result()
    until(lambda: (status := fabric.status(node))["state"] == "down" or status["is_serving"], 60)
    until(lambda: fabric.status(node)["state"] == "down", 4)
    status = fabric.status(node)
    outcome = {key: status[key] for key in ("state", "error", "is_serving")}
    fabric.recorder.note("bad_disk", kind=kind, node=node, must=must, **outcome)
    if status["state"] == "down":
        fabric.machine_of(node).disk.replace(folder, latest)


def old_nic_disk(stage, with_leaf_down=False, meanwhile=None):
    host = stage.host()
    with paused(stage.fabric.pids(host)):
        old = disk.keep_copy(stage.fabric.folder_of(host), "old")
    time.sleep(stage.rng.choice([0.1, 0.5, 2]))
    if meanwhile:
        meanwhile(host)
    own_disk = stage.fabric.machine_of(host).disk
    come_back_on(stage, "old disk", host, lambda folder: own_disk.replace(folder, old), with_leaf_down)


def old_nic_disk_while_its_leaf_is_down(stage):
    old_nic_disk(stage, with_leaf_down=True)


def old_nic_disk_after_its_leaf_lost_its_own(stage):
    def replace_leaf(host):
        empty_switch_disk(stage, leaf_of(host))
        stage.fabric.heal(after="a leaf lost its disk")

    old_nic_disk(stage, meanwhile=replace_leaf)


def old_disks_at_a_nic_and_its_leaf(stage):
    """Neither of the two can then know what the other has forgotten."""
    fabric, host = stage.fabric, stage.host()
    nodes = [host, leaf_of(host)]
    with paused(fabric.pids(*nodes)):
        old = {node: disk.keep_copy(fabric.folder_of(node), f"old-{node}") for node in nodes}
    time.sleep(2)

    def spoil(_):
        for node in nodes:
            fabric.machine_of(node).disk.replace(fabric.folder_of(node), old[node])

    come_back_on(stage, "old disk, and its leaf's too", host, spoil, with_leaf_down=True)


def lose_every_copy_of_a_journal(stage):
    fabric, host = stage.fabric, stage.host()
    backups = fabric.description["nodes"][host]["backups"]

    def spoil(folder):
        stage.kill(*backups)
        fabric.machine_of(host).disk.replace(folder)
        for node in backups:
            (fabric.folder_of(node) / f"backup-{host}").unlink(missing_ok=True)
        side_by_side(fabric.restart, backups)

    come_back_on(stage, "empty disk, and no copy", host, spoil, must="refuse")


def three_old_disks_while_two_backups_are_down(stage):
    """If one backup were enough to confirm a change, these disks would be the only ones that knew of it."""
    fabric, host = stage.fabric, stage.host()
    first, *others = fabric.description["nodes"][host]["backups"]
    nodes = [host, leaf_of(host), first]
    with paused(fabric.pids(*nodes)):
        old = {node: disk.keep_copy(fabric.folder_of(node), f"old-{node}") for node in nodes}
    stage.kill(*others)
    stage.outage()
    stage.kill(*nodes)
    stage.note("old disks", *nodes)
    for node in nodes:
        fabric.machine_of(node).disk.replace(fabric.folder_of(node), old[node])


def empty_disks_at_a_nic_and_its_leaf(stage):
    """The two meet at time zero, as in a new fabric."""
    fabric, host = stage.fabric, stage.host()
    nodes = [host, leaf_of(host)]
    stage.kill(*nodes)
    stage.note("empty disks", *nodes)
    for node in nodes:
        fabric.machine_of(node).disk.replace(fabric.folder_of(node))


def empty_nic_disk(stage):
    host = stage.host()
    come_back_on(stage, "empty disk", host, stage.fabric.machine_of(host).disk.replace)


def corrupt_journal(stage):
    host = stage.host()
    come_back_on(stage, "flipped bit", host, lambda folder: disk.flip_a_bit(folder / "journal", stage.rng))


def corrupt_end_of_journal(stage):
    """It looks like a torn write, which a journal may drop, but it may have been confirmed."""
    host = stage.host()
    come_back_on(stage, "flipped last bit", host, lambda folder: disk.flip_a_bit(folder / "journal", stage.rng, last=8))


def corrupt_other_files(stage):
    def spoil(folder):
        for file in sorted(folder.iterdir()):
            if file.name != "journal":
                disk.flip_a_bit(file, stage.rng)

    come_back_on(stage, "flipped bits beside the journal", stage.host(), spoil, must=None)
    stage.fabric.heal(after="a NIC's files were corrupt")
    come_back_on(stage, "flipped bits in every file", stage.rng.choice(LEAVES), spoil, must=None)


def empty_switch_disk(stage, switch=None):
    switch = switch or stage.rng.choice(SPINES)
    stage.kill(switch)
    stage.note("empty disk", switch)
    stage.fabric.machine_of(switch).disk.replace(stage.fabric.folder_of(switch))


OUTAGES = [kill_nodes, kill_every_spine, pause_nodes, partition, partition_one_way, lose_power]
FAULTS = [
    *OUTAGES,
    restart_in_a_flurry,
    lose_all_power,
    lose_power_in_a_partition,
    fill_a_disk,
    old_nic_disk,
    old_nic_disk_while_its_leaf_is_down,
    old_nic_disk_after_its_leaf_lost_its_own,
    empty_nic_disk,
    corrupt_other_files,
    corrupt_journal,
    corrupt_end_of_journal,
    empty_switch_disk,
    old_disks_at_a_nic_and_its_leaf,
    lose_every_copy_of_a_journal,
    three_old_disks_while_two_backups_are_down,
    empty_disks_at_a_nic_and_its_leaf,
]


def audit(recorder, options, faults=FAULTS, settings="", outage_seconds=(1, 5)):
    rng = random.Random(f"{options.seed}/{recorder.folder.name}")
    fabric = Fabric(recorder, rng.choice(SCHEMES), settings)
    clients = Clients(fabric.description, recorder, options.seed, may_fail=settings == IMPATIENT)
    stage = Stage(fabric, clients.targets, rng, outage_seconds)
    for fault in plan.draw(faults, options, rng):
        time.sleep(2)
        fault(stage)
        if not fabric.heal(after=fault.__name__):
            break
    clients.finish()
    fabric.gather()


def audit_impatient(recorder, options):
    audit(recorder, options, OUTAGES, IMPATIENT, outage_seconds=(7, 10))
