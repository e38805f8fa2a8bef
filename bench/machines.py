#!/usr/bin/env python3
"""Judges sweeps on a cluster of real machines, for docs/benchmarks.md.

`fabric-bench` must be on the path, and FABRIC_BENCH_CLUSTER must name the cluster.

    bench/machines.py witness > seen.jsonl
    fabric-bench runs list --json --limit 100000 > runs.json
    bench/machines.py scaling runs.json alone/*/
    bench/machines.py phases runs.json ticks/*
    bench/machines.py faults runs.json seen.jsonl faults.csv alone/sweep.csv
"""

import argparse
import csv
import json
import subprocess
import sys
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

# Longer than the 15 s within which work must resume.
FAULT_SECONDS = 25


def seconds(timestamp):
    return datetime.fromisoformat(timestamp).timestamp()


def commits(run):
    return [it for it in run["attempts"] if it["ending"] and it["ending"]["cause"] == "committed"]


def commit_times(runs):
    return sorted(seconds(it["ending"]["at"]) for run in runs for it in commits(run))


def witness(_):
    """Writes down each result as a user is first told that it is saved, and whenever it changes."""
    seen = {}
    while True:
        command = "fabric-bench runs list --json --state finished --limit 100000"
        listed = subprocess.run(command.split(), capture_output=True)
        if listed.returncode == 0:
            results = {it["key"]: it["result"] for it in json.loads(listed.stdout)["runs"]}
            now = {key: it["bundle"] for key, it in results.items() if it["summary"]["saved"]}
            for key in seen.keys() | now.keys():
                if seen.get(key) != now.get(key):
                    print(json.dumps({"at": time.time(), "run": key, "bundle": now.get(key)}), flush=True)
            seen = now
        time.sleep(1)


def scaling(options):
    """Each `alone` folder has one worker's runs, made there by `run --threads 1`."""
    runs = json.load(options.runs)["runs"]
    own = []
    for folder in options.alone:
        times = [json.loads(it.read_text())["wall_seconds"] for it in folder.rglob("summary.json")]
        own.append(len(times) / sum(times))
    print(
        f"{len(own)} workers, {1 / max(own):.0f} to {1 / min(own):.0f} s a run; "
        f"{3600 * sum(own):.0f} runs an hour in all"
    )
    submitted, ends = min(seconds(run["submitted"]) for run in runs), commit_times(runs)
    took = ends[-1] - submitted
    saved = sum(run["result"]["summary"]["saved"] for run in runs if run["result"])
    print(
        f"{saved} of {len(runs)} saved in {took:.0f} s: {3600 * saved / took:.0f} an hour, "
        f"{saved / took / sum(own):.1%}"
    )
    # Until the last run is handed out no worker is idle. Runs then under way count by their share of time.
    drained = max(seconds(run["attempts"][0]["started"]) for run in runs)
    spans = [(seconds(it["started"]), seconds(it["ending"]["at"])) for run in runs for it in commits(run)]
    done = sum(max(0, min(end, drained) - start) / (end - start) for start, end in spans)
    print(f"while runs were queued, {drained - submitted:.0f} s: {done / (drained - submitted) / sum(own):.1%}")
    print("attempts:", dict(Counter(it["ending"]["cause"] for run in runs for it in run["attempts"])))


def phases(options: argparse.Namespace) -> None:
    """Shows where the workers' time went during one sweep. Each of their `ticks` files has many lines of a Unix
    time and the first line of /proc/stat. Workers run under `nice`, which sets them apart from the network's work."""
    runs = json.load(options.runs)["runs"]
    submitted = min(seconds(run["submitted"]) for run in runs)
    attempts = [it for run in runs for it in run["attempts"]]
    begun: dict[str, float] = {}
    ended: dict[str, float] = {}
    for it in sorted(attempts, key=lambda it: seconds(it["started"])):
        begun.setdefault(it["worker"], seconds(it["started"]))
        ended[it["worker"]] = max(ended.get(it["worker"], 0), seconds(it["ending"]["at"]))
    for phase, times in [
        ("workers have their first run", sorted(begun.values())),
        ("runs are saved", commit_times(runs)),
        ("workers have ended their last attempt", sorted(ended.values())),
    ]:
        half, most, last = (times[int(share * (len(times) - 1))] - submitted for share in (0.5, 0.9, 1))
        print(f"{phase}: half after {half:.1f} s, 90% after {most:.1f} s, the last after {last:.1f} s")
    states = ["other programs", "workers and runs", "the kernel", "idle", "disk", "interrupts", "network", "the host"]
    samples = [[line.split() for line in it.read_text().splitlines()] for it in options.alone]
    for period, since, until in ("until 90%", 0, most), ("in the tail", most, last):
        ticks: Counter[str] = Counter()
        for lines in samples:
            first, final = (min(lines, key=lambda it: abs(float(it[0]) - submitted - at)) for at in (since, until))
            ticks.update({state: int(b) - int(a) for state, a, b in zip(states, first[2:], final[2:])})
        print(f"{period}:", ", ".join(f"{state} {count / ticks.total():.1%}" for state, count in ticks.items()))
    for run in sorted(runs, key=lambda run: commit_times([run]))[-8:]:
        spans = [(it["worker"], seconds(it["started"]), seconds(it["ending"]["at"])) for it in run["attempts"]]
        print(f"{run['scheme']}:", ", ".join(f"{name} {a - submitted:.0f}-{b - submitted:.0f}" for name, a, b in spans))


def faults(options):
    """`faults` has a Unix time and a name on each line. `alone` are the same sweeps' tables from one machine."""
    runs = {run["key"]: run for run in json.load(options.runs)["runs"]}
    digests = {row["run"]: row["digest"] for table in options.alone for row in csv.DictReader(table)}
    seen = [json.loads(line) for line in options.seen]
    final = {key: run["result"] for key, run in runs.items() if run["result"]}
    alone = {key: next((it for run, it in digests.items() if key.startswith(run)), None) for key in runs}
    broken = {
        "not saved": [key for key in runs if key not in final or not final[key]["summary"]["saved"]],
        "not committed once": [key for key, run in runs.items() if len(commits(run)) != 1],
        "another digest": [key for key, it in final.items() if it["summary"]["digest"] != alone[key]],
        "lost or changed": [it for it in seen if final.get(it["run"], {}).get("bundle", "") != it["bundle"]],
    }
    print(f"{len(runs)} runs, {len(seen)} confirmations;", {what: len(it) for what, it in broken.items()})
    ends, longest = commit_times(runs.values()), 0
    for start, name in ((float(at), name) for at, name in csv.reader(options.faults)):
        times = [start, *(it for it in ends if start < it < start + FAULT_SECONDS), start + FAULT_SECONDS]
        gap = max(later - earlier for earlier, later in zip(times, times[1:]))
        print(f"{name}: at most {gap:.1f} s without a result; {len(times) - 2} in {FAULT_SECONDS} s")
        longest = max(longest, gap)
    sys.exit(any(broken.values()) or longest > 15)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
commands = parser.add_subparsers(required=True)
for action, files, alone in [
    (witness, [], None),
    (scaling, ["runs"], Path),
    (phases, ["runs"], Path),
    (faults, ["runs", "seen", "faults"], open),
]:
    command = commands.add_parser(action.__name__, help=action.__doc__)
    command.set_defaults(action=action)
    for name in files:
        command.add_argument(name, type=open)
    if alone:
        command.add_argument("alone", type=alone, nargs="+")
options = parser.parse_args()
options.action(options)
