"""Real faults, each of which does its harm, waits, and heals."""

import contextlib
import os
import shutil
import signal
import threading
import time
from collections import defaultdict

from . import garbage, network
from .fabric import Broken

ACTIONS = ("kill", "stop", "restart", "cut", "old-disk", "empty-disk", "garbage")
ROLES = ("target", "nic", "leaf", "spine", "switch")
EVERY_FAULT = (
    "kill:target,kill:nic,kill:leaf,kill:spine,stop:target,stop:switch,restart:nic,restart:switch,"
    "cut:nic,cut:leaf,cut:spine,old-disk:target,old-disk:nic,empty-disk:nic,"
    "garbage:target,garbage:switch"
)
PATIENCE_SECONDS = 120


def fault_list(text):
    faults = [] if text == "none" else [tuple(part.split(":")) for part in text.split(",")]
    if not all(action in ACTIONS and role in ROLES for action, role in faults):
        raise ValueError(text)
    return faults


def victim(role, directory, targets, random):
    """In a Clos fabric the first switch is host 0's leaf, and the last is in the top tier."""
    switches = [node["id"] for node in directory.nodes if node["kind"] == "switch"]
    candidates = [targets, directory.hosts, switches[:1], switches[-1:], switches]
    return random.choice(candidates[ROLES.index(role)])


def wait_for(what, ask):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not ask():
        if time.monotonic() > deadline:
            raise Broken(f"gave up waiting for {what}")
        time.sleep(0.2)


class Saboteur:
    """Faults on different nodes overlap. Those on one node take turns."""

    def __init__(self, fabric, token, log):
        self.fabric, self.token, self.log = fabric, token, log
        self.turns = defaultdict(threading.Lock)
        self.started = time.monotonic()

    def inflict(self, action, node, seconds, random):
        with self.turns[node]:
            self.note(action, node, "begins")
            outcome = getattr(self, action.replace("-", "_"))(node, seconds, random)
            self.note(action, node, outcome or "healed")

    def note(self, action, node, news):
        self.log.add(action, node=node, news=news)
        print(f"{time.monotonic() - self.started:6.1f} s  {action} {node}: {news}\n", end="")

    def signal(self, node, number):
        status = self.fabric.status(node)
        if status["pid"] is None:
            raise Broken(f"node {node} has ended by itself: {status['error']}")
        os.kill(status["pid"], number)

    def end(self, node):
        self.signal(node, signal.SIGKILL)
        wait_for(f"the end of node {node}", lambda: self.fabric.status(node)["state"] == "down")

    @contextlib.contextmanager
    def stopped(self, node):
        self.signal(node, signal.SIGSTOP)
        wait_for(f"node {node} to stop", lambda: self.fabric.status(node)["state"] == "stopped")
        yield
        self.signal(node, signal.SIGCONT)

    def kill(self, node, seconds, _):
        self.end(node)
        time.sleep(seconds)
        self.fabric.restart(node)

    def stop(self, node, seconds, _):
        with self.stopped(node):
            time.sleep(seconds)

    def restart(self, node, *_):
        self.signal(node, signal.SIGKILL)
        self.fabric.restart(node)

    def cut(self, node, seconds, _):
        network.cut(self.fabric.home(node))
        wait_for(f"node {node} to miss its links", lambda: not self.fabric.status(node)["neighbours_up"])
        time.sleep(seconds)
        network.mend(self.fabric.home(node))

    def garbage(self, node, _, random):
        garbage.pelt(self.fabric.status(node), self.token, random)
        self.signal(node, 0)
        return "it hung up, and lives"

    def old_disk(self, node, seconds, _):
        spare = self.fabric.folder / f"spare-disk-{node}"
        with self.stopped(node):
            shutil.copytree(self.fabric.disk(node), spare)
        time.sleep(seconds)
        return self.try_disk(node, spare)

    def empty_disk(self, node, *_):
        spare = self.fabric.folder / f"spare-disk-{node}"
        spare.mkdir()
        return self.try_disk(node, spare)

    def try_disk(self, node, spare):
        """The NIC must catch up from its backups. The judge decides whether it really has."""
        disk = self.fabric.disk(node)
        self.end(node)
        shutil.rmtree(disk)
        spare.rename(disk)
        self.fabric.restart(node, may_fail=True)

        def has_decided():
            status = self.fabric.status(node)
            return status["state"] == "down" or status["is_serving"]

        wait_for(f"node {node} to catch up", has_decided)
        status = self.fabric.status(node)
        if status["state"] == "down":
            raise Broken(f"node {node} ended instead of catching up: {status['error']}")
        return "it has caught up"
