"""A live fabric on this computer, worked only through the `fabric-bench` command."""

import csv
import json
import secrets
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import network
from .load import Directory

# More than any live fabric has switches, so the last machine is dealt no node.
SPARE_MACHINES = 4096


class Broken(Exception):
    """The fabric did not do what its documents say."""


def preview(program, options):
    """The nodes that `live up` would start, from the plan of a machine that has none of them."""
    machines = ",".join(["127.0.0.1"] * SPARE_MACHINES)
    with tempfile.TemporaryDirectory() as folder:
        spread = ["--dir", folder, "--machines", machines, "--machine", str(SPARE_MACHINES - 1), "--token", "unused"]
        subprocess.run([program, "live", "up", *options, *spread], stdout=subprocess.DEVNULL, check=True)
        return Directory(Path(folder))


class Fabric:
    """Each node in `apart` has a network namespace to itself. The others share machine 0."""

    def __init__(self, program, folder, apart):
        self.program, self.folder = program, folder
        self.homes = {node: index + 1 for index, node in enumerate(apart)}
        self.machines = range(len(apart) + 1)
        self.record = self.dir(0) / "record"

    def dir(self, machine):
        return self.folder / f"machine-{machine}"

    def home(self, node):
        return self.homes.get(node, 0)

    def disk(self, node):
        return self.dir(self.home(node)) / "nodes" / str(node)

    def live(self, machine, *args, may_fail=False):
        command = [*network.prefix(machine), self.program, "live", *args, "--dir", self.dir(machine)]
        ended = subprocess.run([str(word) for word in command], capture_output=True, text=True)
        if ended.returncode and not may_fail:
            raise Broken(f"`live {args[0]}` exited with {ended.returncode}: {ended.stderr}")
        return ended.stdout

    def on_all_machines(self, work):
        with ThreadPoolExecutor(len(self.machines)) as pool:
            return list(pool.map(work, self.machines))

    def up(self, options, node_count):
        """Returns what `live up` said on machine 0."""
        if not self.homes:
            return self.live(0, "up", *options)
        for machine in self.homes.values():
            network.add(machine)
        spread = ["--machines", ",".join(map(network.address, self.machines))]
        spread += [f"--token={secrets.token_hex()}", f"--place=0-{node_count - 1}=0"]
        spread += [f"--place={node}={machine}" for node, machine in self.homes.items()]
        return self.on_all_machines(lambda it: self.live(it, "up", *options, *spread, "--machine", it))[0]

    def nodes_of(self, machine):
        return json.loads(self.live(machine, "status", "--json"))["nodes"]

    def nodes(self):
        return [node for machine in self.machines for node in self.nodes_of(machine)]

    def status(self, node):
        return next(it for it in self.nodes_of(self.home(node)) if it["id"] == node)

    def restart(self, node, may_fail=False):
        self.live(self.home(node), "restart", node, may_fail=may_fail)

    def down(self):
        self.on_all_machines(lambda machine: self.live(machine, "down", may_fail=True))

    def gather(self):
        """Once it is down, makes one record of all the machines' diaries."""
        for node in self.homes:
            shutil.copytree(self.disk(node), self.dir(0) / "nodes" / str(node))
        self.live(0, "down")

    def table(self, name):
        text = subprocess.check_output([self.program, "export", self.record, name], text=True)
        return list(csv.DictReader(text.splitlines()))
