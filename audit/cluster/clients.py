"""Keeps users busy on a cluster, and asks each server all the time about results that any of them confirmed."""

import hashlib
import io
import itertools
import json
import random
import tarfile
import threading
import time

from ..waiting import in_background, side_by_side, until
from . import visitors
from .api import servers_in
from .users import ID_LENGTH, Users, case_of

DRAIN_SECONDS = 180


def in_brief(run):
    result = run["result"] or {}
    summary = result.get("summary", {})
    endings = [attempt["ending"] or {} for attempt in run["attempts"]]
    return {
        "key": run["key"][:ID_LENGTH],
        "name": run["name"],
        "case": case_of(run["name"], run["scheme"], run["seed"]),
        "state": run["state"],
        "bundle": result.get("bundle", "")[:ID_LENGTH],
        "endings": [[ending.get("status"), ending.get("reason")] for ending in endings],
        **{name: summary.get(name) for name in ("digest", "saved", "copies")},
    }


def digest_in(bundle):
    try:
        with tarfile.open(fileobj=io.BytesIO(bundle)) as files:
            return json.load(files.extractfile("summary.json"))["digest"]
    except (tarfile.TarError, KeyError, ValueError):
        return None


class Clients:
    def __init__(self, cluster_file, recorder, seed, with_visitors=True):
        self.note, self.seed = recorder.note, seed
        self.servers = servers_in(cluster_file)
        self.users = Users(cluster_file, recorder, seed)
        self.confirmed = {}  # The bundle of each run that a server has listed as finished, oldest first.
        self._is_draining, self._is_over = threading.Event(), threading.Event()
        habits = [self.users.sweep, self.users.sweep, self.users.split, self.users.save, self.users.save_rubbish]
        self._users_at_work = [in_background(self._repeat, habit, user) for user, habit in enumerate(habits)]
        self._readers = [in_background(self._keep_reading, server) for server in self.servers]
        if with_visitors:
            self._readers += [in_background(self._keep_visiting, server) for server in self.servers]

    def _repeat(self, habit, user):
        rng = random.Random(f"{self.seed}/{user}")
        for number in itertools.count():
            if self._is_draining.is_set():
                return
            habit(f"{user}x{number}", rng)

    def _is_ours(self, run):
        return self.users.tag in run["name"]

    def _keep_reading(self, server):
        rng = random.Random(f"{self.seed}/{server.url}")
        while not self._is_over.wait(0.2):
            if keys := list(self.confirmed):
                self._read(server, list({*keys[-6:], *rng.choices(keys, k=3)}))
                self.download(server, rng.choice(keys[-6:]))
            self._list(server)

    def _keep_visiting(self, server):
        rng = random.Random(f"{self.seed}/{server.url}/visitor")
        while not self._is_over.wait(0.5):
            if results := list(self.confirmed.items()):
                key, bundle = rng.choice(results[-6:])
                visitors.intrude(self.note, server, rng, key, bundle)
                visitors.browse(self.note, server, key, self.users.tag)

    def _list(self, server):
        page = server.call("runs/list", limit=60, state="finished")
        for run in page["runs"] if page else []:
            if self._is_ours(run) and "doomed" not in run["name"] and run["key"] not in self.confirmed:
                self.note("confirmed", server=server.url, **in_brief(run))
                self.confirmed[run["key"]] = run["result"]["bundle"]

    def _read(self, server, keys):
        asked_at = time.time()
        if runs := server.call("runs/read", runs=keys):
            found = {key[:ID_LENGTH]: run and [run["state"], in_brief(run)["bundle"]] for key, run in zip(keys, runs)}
            self.note("read", server=server.url, asked_at=asked_at, found=found)

    def download(self, server, key, is_last=False):
        def get():
            return server.get(f"files/{self.confirmed[key]}")

        bundle = until(get, 10) if is_last else get()
        if bundle is not None or is_last:
            found = {
                "sha256": bundle and hashlib.sha256(bundle).hexdigest()[:16],
                "digest": bundle and digest_in(bundle),
            }
            self.note("download", server=server.url, key=key[:ID_LENGTH], **found)
        return bundle is not None

    def finish(self):
        """Call it once every fault is healed. Each server must then have every result."""
        self.users.give_up_at = time.time() + DRAIN_SECONDS
        self._is_draining.set()
        for user in self._users_at_work:
            user.result()
        self._is_over.set()
        for reader in self._readers:
            reader.result()
        side_by_side(self._take_stock, self.servers)

    def _take_stock(self, server):
        runs = until(server.all_runs, 30) or []
        self.note("ledger", server=server.url, runs=[in_brief(run) for run in runs if self._is_ours(run)])
        missing = (key for key in self.confirmed if not self.download(server, key, is_last=True))
        list(itertools.islice(missing, 5))  # Each of those takes long, and five make the point.
