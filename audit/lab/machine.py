"""A machine is a network namespace, a disk, and the processes that were started in that namespace."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from .disk import Disk
from .sandbox import BRIDGE, shell

NOBODY = "02:00:00:00:00:ff"
START_TIME = 19  # Among the fields after the name in /proc/PID/stat.


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def oldest_first(pids):
    """By start time, since pids wrap around. Those that have gone are left out."""
    starts = []
    for pid in pids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
            starts.append((int(fields[START_TIME]), pid))
    return [pid for _, pid in sorted(starts)]


@contextlib.contextmanager
def paused(pids):
    send_signal(pids, signal.SIGSTOP)
    time.sleep(0.1)  # A write that is under way ends first.
    yield
    send_signal(pids, signal.SIGCONT)


class Machine:
    def __init__(self, name, number):
        self.name = name
        self.address = f"10.0.0.{number}"
        self.disk = Disk(name)
        self.prefix = ["nsenter", f"--net=/run/netns/{name}"]
        shell("ip", "netns", "add", name)
        shell("ip", "link", "add", "name", name, "type", "veth", "peer", "name", "wire", "netns", name)
        shell("ip", "link", "set", "dev", name, "master", BRIDGE, "up")
        self._ip("address", "add", f"{self.address}/24", "dev", "wire")
        self._ip("link", "set", "dev", "wire", "up")
        self._ip("link", "set", "dev", "lo", "up")

    def __str__(self):
        return self.name

    def _ip(self, *words):
        shell(*self.prefix, "ip", *words)

    def new_socket(self) -> socket.socket:
        """A TCP socket of this machine, for a client that runs beside the server."""
        hand_over = "from socket import *; send_fds(socket(fileno=0), [b'.'], [socket().detach()])"
        ours, theirs = socket.socketpair()
        with ours, theirs:
            subprocess.run([*self.prefix, sys.executable, "-c", hand_over], stdin=theirs.fileno(), check=True)
            return socket.socket(fileno=socket.recv_fds(ours, 1, 1)[1][0])

    def pids(self):
        return [int(pid) for pid in shell("ip", "netns", "pids", self.name).split()]

    def kill(self):
        while pids := self.pids():
            send_signal(pids, signal.SIGKILL)
            time.sleep(0.1)

    def unplug(self):
        shell("ip", "link", "set", "dev", self.name, "nomaster")

    def plug_in(self):
        shell("ip", "link", "set", "dev", self.name, "master", BRIDGE)

    def mute(self, others):
        """What it sends to the others is lost in silence. It still hears them."""
        for other in others:
            self._ip("neighbour", "replace", other.address, "lladdr", NOBODY, "dev", "wire", "nud", "permanent")

    def unmute(self):
        self._ip("neighbour", "flush", "dev", "wire", "nud", "permanent")


@contextlib.contextmanager
def unplugged(machine):
    machine.unplug()
    yield
    machine.plug_in()


@contextlib.contextmanager
def powered_off(machines):
    """Their peers hear nothing, and their disks keep only what was fsynced. Nothing runs on them afterwards."""
    send_signal([pid for machine in machines for pid in machine.pids()], signal.SIGSTOP)
    for machine in machines:
        machine.unplug()
        machine.disk.lose_power()
    for machine in machines:
        machine.kill()
        time.sleep(0.3)  # A process leaves its namespace before its files are closed.
        machine.disk.remount()
    yield
    for machine in machines:
        machine.plug_in()


@contextlib.contextmanager
def partitioned(side, others, one_way=False):
    """Clients still reach both sides, so a side that should be silent has the chance to lie."""
    for machine in side:
        machine.mute(others)
    for machine in [] if one_way else others:
        machine.mute(side)
    yield
    for machine in side + others:
        machine.unmute()
