"""Servers and four workers, each on a machine of the lab, set up and started as docs/cluster.md says."""

import hashlib
from collections import Counter

from ..binary import Command
from ..lab.machine import Machine
from ..waiting import until
from .api import servers_in
from .users import ID_LENGTH


class Team:
    def __init__(self, recorder, servers=3, copies=3, setup_flags=()):
        self.copies = copies
        self.recorder = recorder
        self.servers = [Machine(f"server-{number}", number) for number in range(1, servers + 1)]
        self.workers = [Machine(f"worker-{number}", 10 + number) for number in (1, 2, 3, 4)]
        self._settings = recorder.folder / "settings"
        addresses = ",".join(server.address for server in self.servers)
        # They share a kernel, so only this flag makes them count as three.
        flags = ["--as-separate-machines", "--copies", copies, *setup_flags]
        Command("cluster", "setup", "--servers", addresses, "--dir", self._settings, *flags).must_succeed()
        self.file = self._settings / "cluster.toml"
        self.api = dict(zip(self.servers, servers_in(self.file)))
        self.commands = {}

    @staticmethod
    def data_of(machine):
        return machine.disk.path / "data"

    def log_of(self, machine):
        return self.recorder.folder / f"{machine}.log"

    def start(self, *machines, flags=()):
        for machine in machines:
            if machine in self.commands and self.commands[machine].is_running():
                continue
            if machine in self.servers:
                words = ["server", self._settings / f"{machine}.toml", "--dir", self.data_of(machine)]
            else:
                words = ["worker", "--cluster", self.file, "--threads", 1, "--scratch", self.data_of(machine)]
                words += ["--name", machine, "--machine", machine]
            self.commands[machine] = Command("cluster", *words, *flags, on=machine, log=self.log_of(machine))

    def stop(self, machine):
        machine.kill()
        self.commands[machine].wait()

    def worker_called(self, name):
        return next(worker for worker in self.workers if worker.name == name)

    def children_on(self, machine):
        """A server's etcd, or a worker's runs."""
        return set(machine.pids()) - {self.commands[machine].process.pid}

    def status(self):
        return next(filter(None, (api.call("status") for api in self.api.values())), {"servers": [], "workers": []})

    def leader(self):
        names = until(lambda: [server["name"] for server in self.status()["servers"] if server["is_leader"]], 30)
        return next(server for server in self.servers if server.name in names)

    def heal(self, after):
        """Starts what is not running, as systemd would, and waits until no server lacks anything."""

        def is_well():
            self.start(*self.servers, *self.workers)
            if any(api.get("health") is None for api in self.api.values()):
                return False
            status = self.status()
            workers = {worker["name"] for worker in status["workers"]}
            lacking = [server["lacking"] for server in status["servers"]]
            return lacking == [0] * len(self.servers) and len(workers) == len(self.workers)

        has_healed = until(is_well, 90, every=0.5)
        self.recorder.note("healed", after=after, is_well=has_healed, status=None if has_healed else self.status())
        return has_healed

    def note_secrets(self):
        """Every log, fetched result and setting that has the token or a key, and who may read it."""
        secrets = [self.api[self.servers[0]].token.encode(), b"PRIVATE KEY"]
        files = [
            file for pattern in ("*.log", "settings/*", "fetched/**/*") for file in self.recorder.folder.glob(pattern)
        ]
        found = [file for file in files if file.is_file() and any(secret in file.read_bytes() for secret in secrets)]
        self.recorder.note("secrets", modes={str(file): file.stat().st_mode for file in found})

    def stored_files(self, server):
        return {file.name: file for file in self.data_of(server).glob("store/*/*")}

    def count_copies(self, confirmed):
        """Looks at the disks themselves. A copy counts if it has the bytes that most copies have."""
        stores = [self.stored_files(server) for server in self.servers]

        def copies(bundle):
            hashes = Counter(_hash(store[bundle]) for store in stores if bundle in store)
            return max((count for found, count in hashes.items() if found), default=0)

        return {key[:ID_LENGTH]: copies(bundle) for key, bundle in confirmed.items()}


def _hash(file):
    try:
        data = file.read_bytes()
    except FileNotFoundError:
        return None
    return data and hashlib.sha256(data).digest()
