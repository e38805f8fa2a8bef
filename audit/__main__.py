"""Audits fabric-bench's promises from outside: see audit/README.md.

Exit codes: 0 all kept, 1 a promise broken or a check blind, 3 the audit did not reach its end.
"""

import argparse
import json
import os
import random
import signal
import sys
import time
from pathlib import Path

from . import binary, parts
from .cluster import clients as cluster_clients
from .console import say
from .history import Recorder
from .live import clients as live_clients

CORES_FOR_A_PART = 8


def parse():
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--seed", type=int, default=random.randrange(10**6), help="draws the load and the faults")
    common.add_argument("--out", type=Path, help="a new folder for the record (default: target/audit/SEED)")
    common.add_argument("--profile", help="simulate under this profile, such as ideal (default: the default hardware)")
    parser = argparse.ArgumentParser("scripts/audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    local = commands.add_parser("local", parents=[common], help="the default: load, harm and judge on this computer")
    local.add_argument("--part", action="append", choices=parts.PARTS, help="only this part; may be repeated")
    at_once = max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_PART)
    local.add_argument("--at-once", type=int, default=at_once, help=f"how many parts run side by side ({at_once})")
    local.add_argument("--rounds", type=int, default=1, help="how many times to go through each part's faults")
    local.add_argument("--fault", action="append", help="only the faults of this name; may be repeated")

    live = commands.add_parser("live-clients", parents=[common], help="only load and record a fabric of your own")
    live.add_argument("file", type=Path, metavar="FABRIC.json")
    # Off by default, because a failed message is otherwise a broken promise. Use it only if faults last so long that
    # messages rightly fail. It has no gain to measure, and no journal entry covers it; see audit/README.md.
    live.add_argument("--may-fail", action="store_true", help="your faults outlast nic.give_up_after")
    cluster = commands.add_parser("cluster-clients", parents=[common], help="the same for a cluster of your own")
    cluster.add_argument("file", type=Path, metavar="CLUSTER.toml")
    for clients in (live, cluster):
        clients.add_argument("--seconds", type=float, default=120, help="heal every fault by then")

    judge = commands.add_parser("judge", help="only judge the records below a folder")
    judge.add_argument("out", type=Path, metavar="DIR")
    judge.add_argument("--run", type=Path, action="append", default=[], help="a run folder too, such as a live record")

    words = sys.argv[1:]
    is_named = words and words[0] in [*commands.choices, "-h", "--help"]
    return parser.parse_args(words if is_named else ["local", *words])


def run_clients(options):
    if options.command == "live-clients":
        recorder = Recorder(options.out, "live")
        clients = live_clients.Clients(json.loads(options.file.read_text()), recorder, options.seed, options.may_fail)
    else:
        recorder = Recorder(options.out, "cluster")
        clients = cluster_clients.Clients(options.file.resolve(), recorder, options.seed)
    say("The clients have begun.")
    time.sleep(options.seconds)
    clients.finish()
    recorder.note("ended")
    return 0


def run_locally(options):
    if os.geteuid() != 0:
        say("Cutting wires and power needs root. The clients and the judge do not: see --help.")
        return 3
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    parts.run(options)
    return run_judge(options)


def run_judge(options):
    # It reads Parquet. The clients alone need only the standard library.
    from .judge import judge

    return judge(options.out, getattr(options, "run", []))


def main():
    options = parse()
    if options.command == "judge":
        return run_judge(options)
    binary.profile = options.profile
    options.out = (options.out or Path(f"target/audit/{options.seed}")).resolve()
    say(f"Seed {options.seed}. The record goes to {options.out}")
    return run_locally(options) if options.command == "local" else run_clients(options)


if __name__ == "__main__":
    sys.exit(main())
