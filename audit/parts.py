"""The parts of the audit. They run side by side, each in a sandbox and with a history of its own."""

import importlib
import os
import time

from .console import say
from .history import Recorder
from .lab import sandbox

# The kind of history that each leaves, and its function. Longest first, so that they end together.
PARTS = {
    "cluster": ("cluster", "cluster.faults:audit"),
    "crashes": ("cluster", "cluster.crashes:audit"),
    "queue": ("cluster", "cluster.queue:audit"),
    "moves": ("cluster", "cluster.moves:audit"),
    "live": ("live", "live.faults:audit"),
    "scenarios": ("runs", "runs.campaign:audit"),
    "five": ("cluster", "cluster.five:audit"),
    "placed": ("cluster", "cluster.five:audit_with_three_copies"),
    "limits": ("live", "live.limits:audit"),
    "layouts": ("live", "live.layouts:audit"),
    "own_etcd": ("cluster", "cluster.own_etcd:audit"),
    "survivor": ("cluster", "cluster.survivor:audit"),
    "studies": ("studies", "studies.faults:audit"),
    "impatient": ("live", "live.faults:audit_impatient"),
    "interruptions": ("runs", "runs.interruptions:audit"),
    "twin": ("live", "live.twin:audit"),
}


def run(options):
    """The folder's own history ends only when every part has had its turn, so none can be missed unseen."""
    whole = Recorder(options.out, "whole")
    waiting, running = [name for name in PARTS if name in (options.part or PARTS)], {}

    def note(what, name):
        load = round(os.getloadavg()[0], 1)
        whole.note(f"part {what}", name=name, load=load)
        say(f"{time.strftime('%T')} {name} {what}, at a load of {load}")

    say(f"Each part lists its faults in its {sandbox.LOG}.")
    while waiting or running:
        if waiting and len(running) < options.at_once:
            name = waiting.pop(0)
            note("began", name)
            running[_start(name, options)] = name
        else:
            note("ended", running.pop(os.wait()[0]))
    whole.note("ended")


def _start(name, options):
    """A part is imported only now, since some read Parquet and the clients must do without."""
    kind, place = PARTS[name]
    module, function = place.split(":")
    audit = getattr(importlib.import_module(f".{module}", __package__), function)
    return sandbox.start(audit, Recorder(options.out / name, kind), options)
