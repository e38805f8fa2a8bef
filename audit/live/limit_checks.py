"""The limits of docs/client-protocol.md, judged from what the clients that met them wrote down."""

from collections import Counter

from ..check import Check, first

ROOM = {"stream": 16 << 20, "host": 128 << 20, "inbox": 128 << 20}
OVERHEAD = 256
CONNECTIONS = 128


def figures(history):
    return {"messages sent up to a limit": sum(len(bulk.sent) for bulk in history["bulk"])}


@Check
def queues_are_bounded(history):
    """A stream, a host and an inbox take what fits in their limits, give or take a message, even across a restart."""
    for full in history["full"]:
        if abs(full.taken - ROOM[full.limit] // (full.size + OVERHEAD)) > 1:
            yield str(full)


@queues_are_bounded.forgery
def _(history):
    first(history["full"]).taken += 3


@Check
def limits_lose_nothing(history):
    """What waited at a limit, or in a killed `send`, arrives once. All of 110,000 keys outlast a power loss."""
    for bulk in history["bulk"]:
        endings = Counter(bulk.endings.get(key) for key in bulk.sent)
        if set(endings) != {"delivered"} or sorted(bulk.received) != sorted(bulk.sent):
            came = f"{len(bulk.received)} came, {len(set(bulk.received) & set(bulk.sent))} of them distinct and intact"
            yield f"{bulk.story}: {len(bulk.sent)} ended as {dict(endings)}, and {came}"
    yield from (str(again) for again in history["sent_again"] if again.delivered != again.count)


@limits_lose_nothing.forgery
def _(history):
    bulk = first(history["bulk"], lambda bulk: bulk.story == "keys")
    bulk.received.append(bulk.sent[-100_000])


@limits_lose_nothing.forgery
def _(history):
    first(history["bulk"], lambda bulk: bulk.story == "inbox").received.pop()


@Check
def bad_callers_are_turned_away(history):
    """A NIC hangs up on too long a request or a wrong token. It serves 128 callers, whom idle ones cannot keep out."""
    for row in history["bad_request"]:
        if not row.has_hung_up or row.heard not in ([["welcome", "error"]] if row.has_token else [[], ["error"]]):
            yield str(row)
    yield from (str(crowd) for crowd in history["crowd"] if crowd.welcomed != CONNECTIONS)


@bad_callers_are_turned_away.forgery
def _(history):
    first(history["bad_request"], lambda row: not row.has_token).heard = ["welcome"]


@bad_callers_are_turned_away.forgery
def _(history):
    first(history["crowd"]).welcomed = 0
