"""Finds a moment at which the failure of an uplink strikes traffic. An idle link fails without harm."""

import collections

from . import standings

READS_TAG = "storage"
# The links into the leaves of this many readers are tried, at each of these shares of the way through a read.
READERS = 3
SHARES = [0.25, 0.5, 0.75]


def candidates(messages, ports, nodes):
    """Lists faults, as `--set` takes them, that each cut an uplink of a reader's leaf during its read."""
    reads = {}
    for it in messages:
        if it["tag"] == READS_TAG and it["delivered_ns"]:
            start, end = int(it["start_ns"]), int(it["delivered_ns"])
            first, last = reads.get(it["dst"], (start, end))
            reads[it["dst"]] = (min(first, start), max(last, end))
    nodes = {it["node"]: it for it in nodes}
    links = collections.defaultdict(list)
    for it in ports:
        links[it["node"]].append(it)

    faults = []
    for reader, (start, end) in sorted(reads.items(), key=lambda it: it[1])[:READERS]:
        leaf = links[reader][0]["peer"]
        uplinks = [it for it in links[leaf] if nodes[it["peer"]]["tier"] != "host"]
        busiest = sorted(uplinks, key=lambda it: -int(it["received_bytes"]))
        for share, link in zip(SHARES, busiest * len(SHARES)):
            number = [it for it in uplinks if it["peer"] == link["peer"]].index(link) + 1
            ends = f'a = "{nodes[leaf]["name"]}", b = "{nodes[link["peer"]]["name"]}", link = {number}'
            at = round(start + share * (end - start))
            faults.append(f'faults=[{{ kind = "link_down", {ends}, at = "{at}ns" }}]')
    return faults


def worst(faults, run):
    """Returns the first fault that makes the run miss, or else the one that loses most, or None if none loses a packet.

    `run` returns what `run --json` prints for one seed with a fault.
    """
    losses = {}
    for fault in faults:
        result = run(fault)
        if lost := result["runs"][0]["summary"]["drops"]["crashed_or_cut"]:
            if not standings.passes(result["verdict"]["standings"][0]):
                return fault
            losses[fault] = lost
    return max(losses, key=losses.get, default=None)


def find(program, scenario, scheme):
    """Returns the worst of the cuts that were tried on the first seed, or None if none lost a packet."""
    folder = program.run("before the cut", scenario, [scheme], [], seeds=1)["runs"][0]["dir"]
    faults = candidates(*(program.rows(folder, table) for table in ["messages", "ports", "nodes"]))
    return worst(faults, lambda fault: program.run("cuts", scenario, [scheme], [fault], seeds=1))
