"""A small live fabric on loopback, for one directed case. It writes down what it is told, and judges nothing."""

import contextlib
import csv
import io
import itertools
import json
import os
import shutil
import signal
import time

from ..binary import Command
from ..lab.machine import send_signal
from ..waiting import side_by_side, until
from .fabric import PACE_NS, TOKEN
from .protocol import Connection

PATIENCE_SECONDS = 120
# How long a case waits for an answer that it does not expect.
BRIEFLY = 8
ENDINGS = ("delivered", "failed", "refused")
_addresses = itertools.count(1)


def new_address():
    """A machine of these fabrics is only a loopback address and a folder. Another audit's have other addresses."""
    high, low = divmod(os.getpid(), 256)
    return f"127.{1 + high % 250}.{low}.{1 + next(_addresses) % 250}"


class Case:
    """One directed case, with the fabrics that it has made."""

    def __init__(self, recorder, name):
        self.recorder, self.name = recorder, name
        self.folder = recorder.folder / name
        self.folder.mkdir()
        self.fabrics, self.delivered = [], set()

    def note(self, what, **fields):
        self.recorder.note(what, case=self.name, **fields)

    def fault(self, kind, *nodes):
        self.recorder.fault(kind, " ".join(map(str, [*nodes, "in", self.name])))

    def machine(self, scenario, *flags):
        """One machine's part of a fabric, which is not started yet."""
        self.fabrics.append(SmallFabric(self, f"machine{len(self.fabrics)}", scenario, flags))
        return self.fabrics[-1]

    def start(self, scenario, *flags):
        fabric = self.machine(scenario, *flags)
        fabric.up().must_succeed()
        return fabric

    def end(self):
        for fabric in self.fabrics:
            fabric.live("down")


class SmallFabric:
    def __init__(self, case, name, scenario, flags):
        self.case, self.dir = case, case.folder / name
        self.file = case.folder / f"{name}.toml"
        self.file.write_text(scenario)
        self._flags = ["--pace", f"{PACE_NS}ns", *flags]
        if "--machines" in flags:
            self._flags += ["--token", TOKEN]

    def live(self, *words):
        return Command("live", *words, "--dir", self.dir).wait()

    def up(self, wait="60s"):
        return self.live("up", self.file, *self._flags, "--wait", wait)

    def directory(self) -> dict:
        return json.loads((self.dir / "fabric.json").read_text())

    def listed(self, node):
        return self.directory()["nodes"][node]

    def status(self):
        return {row["id"]: row for row in json.loads(self.live("status", "--json").must_succeed().text)["nodes"]}

    def clock_ns(self, node):
        return self.status()[node]["fabric_time_ns"] or 0

    def await_time(self, node, ns):
        if not until(lambda: self.clock_ns(node) > ns, 600):
            raise RuntimeError(f"{self.case.name}: node {node} did not reach {ns} ns")

    def pids(self, *nodes):
        return [row["pid"] for node, row in self.status().items() if node in nodes and row["pid"]]

    def kill(self, *nodes):
        self.case.fault("kill", *nodes)
        send_signal(self.pids(*nodes), signal.SIGKILL)
        until(lambda: not self.pids(*nodes), 10, every=0.05)

    def restart(self, *nodes):
        self.case.fault("restart", *nodes)
        side_by_side(lambda node: self.live("restart", node), nodes)

    def lose_machine(self):
        self.kill(*self.status())
        shutil.rmtree(self.dir)

    def copy_of(self, host, backup):
        """What a backup has of a host's journal."""
        file = self.dir / "nodes" / str(backup) / f"backup-{host}"
        return file.read_bytes() if file.exists() else b""

    def save_disks(self, *nodes):
        for node in nodes:
            shutil.copytree(self.dir / "nodes" / str(node), self.case.folder / "saved" / str(node))

    def replace_disks(self, *nodes, with_saved=False):
        self.case.fault("saved disks" if with_saved else "empty disks", *nodes)
        for node in nodes:
            folder = self.dir / "nodes" / str(node)
            shutil.rmtree(folder)
            if with_saved:
                shutil.copytree(self.case.folder / "saved" / str(node), folder)

    def connect(self, host, seconds=BRIEFLY):
        return Connection(self.listed(host)["client"], self.directory()["token"], seconds)

    def send(self, src, dst, key, payload=b"x", must="delivered", priority=3):
        """Repeats the `send` until it `must` have been accepted, or have ended so. With None, any answer will do.

        With "end", it must end in either way.
        """
        awaited = ("accepted", *ENDINGS) if must == "accepted" else ENDINGS

        def attempt():
            with contextlib.suppress(OSError), self.connect(src) as nic:
                nic.send(key, dst, priority, payload)
                while (word := nic.hear()[0]) not in awaited:
                    pass
                return word

        word = until(attempt, PATIENCE_SECONDS if must else BRIEFLY)
        self.case.note("outcome", key=key, dst=dst, word=word, must=must)
        if word == "delivered":
            self.case.delivered.add((dst, key))

    def read_inbox(self, host, must_serve=True):
        """Reads from the start, and acknowledges nothing. It tries again while a delivered message is missing."""
        awaited, messages = {key for dst, key in self.case.delivered if dst == host}, None

        def attempt():
            nonlocal messages
            with contextlib.suppress(OSError), self.connect(host, seconds=2) as nic:
                nic.say("recv 0")
                if nic.hear()[0] == "receiving":
                    messages = []
                    while (words := nic.hear())[0] == "message":
                        nic.read(int(words[-1]))
                        messages.append({"position": int(words[1]), "key": words[5]})
            return messages is not None and awaited <= {message["key"] for message in messages}

        asked_at = time.time()
        until(attempt, PATIENCE_SECONDS / 2 if must_serve else BRIEFLY)
        self.case.note("inbox", host=host, asked_at=asked_at, messages=messages, must_serve=must_serve)

    def rows(self, table):
        text = Command("export", self.dir / "record", table).must_succeed().text
        return list(csv.DictReader(io.StringIO(text)))

    def down_and_check(self, must_break=None):
        """`must_break` is the number of a promise that the case was set up to break."""
        self.live("down").must_succeed()
        check = Command("check", self.dir / "record").wait()
        self.case.note("verdict", exit=check.exit, said=check.text, must_break=must_break)
