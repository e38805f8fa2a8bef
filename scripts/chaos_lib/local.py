"""Bring up a fabric here, load it, do it real harm, shut it down and judge it.

Cuts need root and iproute2. The seed decides the traffic, and the faults' order, victims and
lengths, but not how the system schedules processes. Exits 1 if a promise is broken.
"""

import json
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import judge, network
from .fabric import Broken, Fabric, preview
from .faults import ACTIONS, EVERY_FAULT, ROLES, Saboteur, fault_list, victim, wait_for
from .load import Directory, Load, Traffic, declare_traffic
from .log import Log

RELEASE_BUILD = Path(__file__).resolve().parents[2] / "target/release/fabric-bench"
EXIT_INCOMPLETE = 3


def declare(parser):
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="a new folder, for the fabric and the logs")
    add("--program", type=Path, default=RELEASE_BUILD, help="fabric-bench (the release build)")
    add(
        "--faults",
        type=fault_list,
        default=EVERY_FAULT,
        metavar="ACTION:ROLE,...",
        help=f"or none. Actions: {', '.join(ACTIONS)}. Roles: {', '.join(ROLES)} (some of each)",
    )
    add("--outage", type=float, default=4, help="a fault lasts from half of this to all of it (4)")
    declare_traffic(parser)
    judge.declare_leniency(parser)
    add("up", nargs="*", help="after --, a scenario and options for `live up`")


def draw_faults(args, directory):
    """Each one's action, node, length and own random stream, in order."""
    draws, targets = random.Random(args.seed), Traffic(directory.hosts, args).targets
    return [
        (
            action,
            victim(role, directory, targets, draws),
            draws.uniform(args.outage / 2, args.outage),
            random.Random(draws.random()),
        )
        for action, role in draws.sample(args.faults, len(args.faults))
    ]


def is_whole(fabric):
    nodes = fabric.nodes()
    for node in nodes:
        if node["state"] == "down":
            raise Broken(f"node {node['id']} has ended by itself: {node['error']}")
    return all(it["is_serving"] and it["neighbours_up"] == it["neighbours"] for it in nodes)


def storm(fabric, faults, args):
    """Spreads the faults evenly over the load, and waits until all is well again."""
    directory = Directory(fabric.dir(0))
    load = Load(directory, directory.hosts, args.dir / "logs", args)
    saboteur = Saboteur(fabric, directory.token, Log(args.dir / "logs/faults.jsonl"))
    with ThreadPoolExecutor(len(faults) + 1) as pool:
        inflicted = []
        for fault in faults:
            time.sleep(args.seconds / (len(faults) + 1))
            inflicted.append(pool.submit(saboteur.inflict, *fault))
        for fault in inflicted:
            fault.result()
    is_drained = load.drain(args.drain)
    wait_for("every node to rejoin", lambda: is_whole(fabric))
    if not is_drained:
        raise Broken(f"the load did not drain within {args.drain} s")


def check_record(fabric, history):
    """The fabric's own record must keep the promises, and agree with the clients."""
    checked = subprocess.run([fabric.program, "check", fabric.record])
    summary = json.loads((fabric.record / "summary.json").read_text())
    rows = [it for it in fabric.table("messages") if it["tag"] == "client" and it["acked_ns"]]
    waits = [(int(it["acked_ns"]) - int(it["start_ns"])) / 1000 for it in rows]
    print(f"wait in simulated time: {judge.percentiles(waits, 'us')}")
    print(f"{len(fabric.table('faults'))} times a node saw a link go down")
    claims = {
        "`check` finds it incomplete and nothing worse": checked.returncode == EXIT_INCOMPLETE,
        "it has readable tables": summary["reason"] == "live",
        "no buffer overflowed": summary["drops"]["overflow"] == 0,
        "it has the deliveries that the clients saw": len(rows) == len(history.all_told("delivered")),
    }
    for claim, is_true in claims.items():
        print(f"{'kept' if is_true else 'BROKEN':6} the record: {claim}")
    return all(claims.values())


def main(args):
    why_no_cuts = network.enter()
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if why_no_cuts:
        print(f"Cuts are skipped, for want of network namespaces: {why_no_cuts}")
        args.faults = [fault for fault in args.faults if fault[0] != "cut"]
    directory = preview(args.program, args.up)
    faults = draw_faults(args, directory)
    args.dir.mkdir(parents=True)
    apart = sorted({node for action, node, *_ in faults if action == "cut"})
    fabric = Fabric(args.program, args.dir, apart)
    try:
        print(fabric.up(args.up, len(directory.nodes)))
        storm(fabric, faults, args)
        is_sound = True
    except Broken as error:
        print(f"BROKEN: {error}")
        is_sound = False
    finally:
        fabric.down()
    fabric.gather()
    history = judge.History([args.dir / "logs"])
    is_kept = all([is_sound, judge.report(history, args.allow_failed), check_record(fabric, history)])
    verdict = "every promise was kept" if is_kept else "FAILED"
    print(f"Seed {args.seed}, {len(faults)} faults: {verdict}. The logs are in {args.dir}")
    return 0 if is_kept else 1
