"""A sweep or a single run that a fault's story follows, beside those of the usual users."""

import itertools
import json
from datetime import datetime

from ..waiting import until
from .users import ID_LENGTH

KIND = "long"
_numbers = itertools.count()


def teach(stage):
    stage.clients.users.add_kind(KIND, "60ms", ["hpcc"], 1)


def _seconds(stamp):
    whole, _, fraction = stamp.rstrip("Z").partition(".")
    return datetime.fromisoformat(f"{whole}+00:00").timestamp() + float(f"0.{fraction}0")


def _timeline(run):
    def attempt(worker, started, ending, **_):
        ending = ending or {}
        ended = _seconds(ending["at"]) if ending else None
        how = {name: ending.get(name) for name in ("status", "cause")}
        return {"worker": worker, "started": _seconds(started), "ended": ended, **how}

    return {
        "key": run["key"][:ID_LENGTH],
        "submitted": _seconds(run["submitted"]),
        "attempts": [attempt(**row) for row in run["attempts"]],
        "resumed_from_ns": run["result"] and run["result"]["summary"]["resumed_from_ns"],
        **{name: run[name] for name in ("owner", "varied", "state", "reason")},
    }


class Sweep:
    """Its points differ in a setting that never matters, so all have one digest, which the usual readers check.

    Two of one name share the runs at the points that both have.
    """

    def __init__(self, stage, owner, points=(), name=None, kind=KIND):
        self.stage, self.owner, self.points, self.users = stage, owner, points, stage.clients.users
        number, self.kind = next(_numbers), kind
        self.name = name or f"{kind}-{self.users.tag}-story{number}x"
        self.out = self.users.folder / f"story-{number}"

    @staticmethod
    def value_at(point):
        return f"{2001 + point}ms"

    def start(self, *flags):
        """Without points it is a `run`."""
        words = [
            self.users.scenario(self.kind),
            "--scheme",
            "hpcc",
            "--set",
            f"name={self.name}",
            "--out",
            self.out,
            *flags,
        ]
        if not self.points:
            return self.users.start("run", *words, owner=self.owner)
        values = ",".join(map(self.value_at, self.points))
        return self.users.start("sweep", *words, "--vary", f"nic.give_up_after={values}", owner=self.owner)

    def _ask(self, question):
        def answer():
            return next((found for found in map(question, self.stage.clients.servers) if found is not None), None)

        return until(answer, 60) or []

    def records(self):
        """Of every sweep of this name. It waits until there are some."""
        return self._ask(lambda server: server.all_runs(search=self.name))

    def runs(self):
        return [_timeline(run) for run in self.records()]

    def await_finished(self, count, seconds=180):
        until(lambda: sum(run["state"] == "finished" for run in self.records()) >= count, seconds, every=0.5)

    def id(self):
        listed = json.loads(self.users.start("sweeps", "list", "--json", "--limit", 500).must_succeed().text)
        return next(sweep["id"] for sweep in listed if (sweep["name"], sweep["owner"]) == (self.name, self.owner))

    def key(self):
        """Of a single run."""
        return self.records()[0]["key"]
