"""Check the clients' logs against the promises. Exits 1 if one is broken."""

import collections
import itertools
import math
import pathlib

from . import log

EXAMPLES = 3
ENDINGS = ("delivered", "failed")


def declare(parser):
    parser.add_argument("logs", nargs="+", type=pathlib.Path, help="folders, searched at any depth")
    declare_leniency(parser)


def declare_leniency(parser):
    # Off by default, because a failed message is otherwise a broken promise. Use it only if faults last so long that
    # messages rightly fail. It has no gain to measure, and no journal entry covers it; see audit/chaos.md.
    parser.add_argument("--allow-failed", action="store_true", help="faults outlast nic.give_up_after")


class History:
    """Every client's log, each in its own order. No check compares two machines' clocks."""

    def __init__(self, folders):
        self.sent = {}
        self.replies = collections.defaultdict(list)
        self.inboxes = collections.defaultdict(list)
        self.counts = collections.Counter()
        for folder in folders:
            for path in sorted([*folder.rglob("send-*.jsonl"), *folder.rglob("recv-*.jsonl")]):
                for entry in log.read(path):
                    self.add(entry)
        self.received = list(itertools.chain(*self.inboxes.values()))
        self.times_received = collections.Counter(entry["key"] for entry in self.received)

    def add(self, entry):
        event = entry["event"]
        self.counts[event] += 1
        if event == "send":
            self.sent[entry["key"]] = entry
        elif event == "received":
            self.inboxes[entry["dst"]].append(entry)
        elif event in ("accepted", "refused", *ENDINGS):
            self.replies[entry["key"]].append(entry)

    def told(self, key):
        return {reply["event"] for reply in self.replies[key]}

    def all_told(self, event):
        return [key for key in self.sent if event in self.told(key)]

    def spans(self):
        """When each delivered message was first sent, and when its sender was first told."""
        for key in self.all_told("delivered"):
            told = next(it for it in self.replies[key] if it["event"] == "delivered")
            yield self.sent[key]["at"], told["at"]


def stream_of(message):
    return message["src"], message["dst"], message["priority"]


def lost(history):
    """told delivered, but not received"""
    return [key for key in history.all_told("delivered") if not history.times_received[key]]


def repeated(history):
    """received more than once"""
    return [key for key, times in history.times_received.items() if times > 1]


def invented(history):
    """received, but never sent"""
    return [key for key in history.times_received if key not in history.sent]


def altered(history):
    """received with another payload, source, destination or priority"""
    for got in history.received:
        sent = history.sent.get(got["key"], got)
        fields = ("src", "dst", "priority", "bytes", "sum")
        if not got["is_crc_right"] or any(got[field] != sent[field] for field in fields):
            yield got["key"]


def reordered(history):
    """received after a later message of its stream"""
    turns = {key: turn for turn, key in enumerate(history.sent)}
    latest = collections.defaultdict(int)
    for got in history.received:
        turn, stream = turns.get(got["key"]), stream_of(got)
        if turn is None:
            continue
        if turn < latest[stream]:
            yield got["key"]
        latest[stream] = max(latest[stream], turn)


def misnumbered(history):
    """given a sequence that is not its place in its stream"""
    counters = collections.defaultdict(itertools.count)
    places = {key: next(counters[stream_of(sent)]) for key, sent in history.sent.items()}
    for entry in itertools.chain(history.received, *history.replies.values()):
        if entry["key"] in places and entry.get("sequence") not in (None, places[entry["key"]]):
            yield entry["key"]


def misplaced(history):
    """at an inbox position that is not the next"""
    for inbox in history.inboxes.values():
        positions = [0] + [got["position"] for got in inbox]
        yield from (got["key"] for last, got in zip(positions, inbox) if got["position"] != last + 1)


def unended(history):
    """neither delivered nor failed"""
    return [key for key in history.sent if history.told(key).isdisjoint(ENDINGS)]


def contradicted(history):
    """told both delivered and failed, or refused"""
    told = {key: history.told(key) for key in history.sent}
    return [key for key, it in told.items() if it.issuperset(ENDINGS) or "refused" in it]


def failed(history):
    """failed, although every fault healed in time"""
    return history.all_told("failed")


CHECKS = [lost, repeated, invented, altered, reordered, misnumbered, misplaced, unended, contradicted]


def violations(history, allow_failed=False):
    """For each check, the keys of the messages that break it."""
    checks = CHECKS if allow_failed else [*CHECKS, failed]
    return {check: sorted(set(check(history))) for check in checks}


def percentiles(waits, unit):
    waits = sorted(waits)
    shares = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "p99.9": 0.999, "max": 1} if waits else {}
    at = {name: waits[math.ceil(share * len(waits)) - 1] for name, share in shares.items()}
    figures = [f"{name} {wait:.2f} {unit}" for name, wait in at.items()]
    return ", ".join([f"{len(waits)} messages", *figures])


def report(history, allow_failed=False):
    """Prints the verdict, and says whether every promise was kept."""
    counts, delivered = history.counts, history.all_told("delivered")
    megabytes = sum(got["bytes"] for got in history.received) / 1e6
    print(
        f"{len(history.sent)} messages sent, {len(delivered)} delivered, "
        f"{len(failed(history))} failed, {len(history.received)} received ({megabytes:.1f} MB)\n"
        f"{counts['repeat']} repeated on purpose, {counts['disconnected']} connections lost, "
        f"{counts['error']} turned away\n"
        f"wait in wall time: {percentiles((end - start for start, end in history.spans()), 's')}"
    )
    found = violations(history, allow_failed)
    for check, keys in found.items():
        print(f"{'BROKEN' if keys else 'kept':6} {len(keys):6} {check.__doc__}", *keys[:EXAMPLES])
    if not delivered:
        print("BROKEN: nothing was delivered, so nothing was shown")
    return bool(delivered) and not any(found.values())


def main(args):
    return 0 if report(History(args.logs), args.allow_failed) else 1
