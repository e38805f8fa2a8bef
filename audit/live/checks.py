"""What docs/client-protocol.md and docs/live.md promise, judged from what the clients wrote down."""

import copy

from ..check import Check, first, grouped


def told(history, word):
    """For each key, the first reply of this kind."""
    return {reply.key: reply for reply in reversed(history["reply"]) if reply.word == word}


def inboxes(history):
    """Each host's messages by position. Reading a position again is not a second delivery."""
    seen = {(row.host, row.position): row for row in reversed(history["received"])}
    return [seen[place] for place in sorted(seen)]


def stream(sent):
    return sent.src, sent.dst, sent.priority


def figures(history):
    return {
        "messages sent": len(history["sent"]),
        "messages told delivered": len(told(history, "delivered")),
        "messages told failed": len(told(history, "failed")),
        "messages read again": len(history["received"]) - len(inboxes(history)),
        "probes answered": len(history["probe"]),
        "bad disks that a node refused": sum(row.state == "down" for row in history["bad_disk"]),
    }


@Check
def exactly_once(history):
    """A message told `delivered` is in its receiver's inbox, and no message is there twice."""
    places = grouped(inboxes(history), lambda row: row.key)
    yield from (f"{key} was told delivered and never came" for key in told(history, "delivered") if key not in places)
    yield from (f"{key} came at {[row.position for row in rows]}" for key, rows in places.items() if len(rows) > 1)


@exactly_once.forgery
def _(history):
    lost = first(told(history, "delivered"))
    history["received"][:] = [row for row in history["received"] if row.key != lost]


@exactly_once.forgery
def _(history):
    history["received"].append(copy.copy(first(history["received"])))
    history["received"][-1].position = 10**9


@Check
def intact(history):
    """Only what was sent in whole arrives: at its destination, with its source, priority, bytes and CRC."""
    sent = {row.key: (*stream(row), row.payload, row.crc) for row in history["sent"]}
    for row in history["received"]:
        if sent.get(row.key) != (row.src, row.host, row.priority, row.payload, row.crc):
            yield f"{row} was sent as {sent.get(row.key)}"


@intact.forgery
def _(history):
    first(history["received"]).payload = "other"


@intact.forgery
def _(history):
    first(history["received"]).key = "torn-0-0"


@Check
def in_order(history):
    """A stream is numbered from 0 as it was sent, in every reply, and enters the inbox in that order."""
    streams = grouped(history["sent"], stream)
    number = {sent.key: n for messages in streams.values() for n, sent in enumerate(messages)}
    for reply in history["reply"] + history["probe"]:
        if reply.word in ("accepted", "delivered", "failed") and reply.rest != str(number.get(reply.key)):
            yield f"{reply} is number {number.get(reply.key)} of its stream"
    for rows in grouped(inboxes(history), lambda row: (row.src, row.host, row.priority)).values():
        yield from (f"{row} is number {number.get(row.key)}" for row in rows if row.sequence != number.get(row.key))
        yield from (f"{b} came after {a}" for a, b in zip(rows, rows[1:]) if b.sequence <= a.sequence)


@in_order.forgery
def _(history):
    first(inboxes(history), lambda row: row.sequence == 1).position = 0


@in_order.forgery
def _(history):
    first(history["probe"], lambda probe: probe.word == "accepted").rest = "999999"


@Check
def inbox_is_stable(history):
    """A position always holds the same message, and a receiver gets every position after the one it starts from."""
    for place, rows in grouped(history["received"], lambda row: (row.host, row.position)).items():
        if len({row.key for row in rows}) > 1:
            yield f"host and position {place} held {[row.key for row in rows]}"
    read = grouped(history["received"], lambda row: (row.host, row.connection))
    for start in history["receiving"]:
        positions = [row.position for row in read.get((start.host, start.connection), [])]
        is_unbroken = positions == list(range(start.position + 1, start.position + 1 + len(positions)))
        if not is_unbroken or start.after not in (None, start.position):
            yield f"{start} was followed by {positions[:10]}"
    # Only a receiver that named no position can be overtaken by its own earlier `ack`.
    yield from (str(error) for error in history["receive_error"] if error.after is not None)


@inbox_is_stable.forgery
def _(history):
    history["received"].append(copy.copy(first(history["received"])))
    history["received"][-1].key, history["received"][-1].connection = "another", -1


@inbox_is_stable.forgery
def _(history):
    history["received"].remove(first(history["received"]))


@Check
def acks_hold(history):
    """`recv` alone starts no earlier than what was `acked`, and no later than what the client acknowledged."""
    confirmed, asked = (grouped(history[what], lambda row: row.host) for what in ("acked", "ack"))
    for start in history["receiving"]:
        least = max((row.position for row in confirmed.get(start.host, []) if row.at < start.asked_at), default=0)
        most = max((row.position for row in asked.get(start.host, []) if row.at < start.at), default=0)
        if start.after is None and not least <= start.position <= most:
            yield f"{start} is not between {least} and {most}"


@acks_hold.forgery
def _(history):
    first(history["receiving"], lambda start: start.after is None and start.position).position = -1


@Check
def every_message_ends(history):
    """Every message ends as `delivered` or `failed`, never both. None fails unless faults outlast its patience."""
    delivered, failed = told(history, "delivered"), told(history, "failed")
    for sent in history["sent"]:
        if (sent.key in delivered) == (sent.key in failed):
            yield f"{sent} ended {'both ways' if sent.key in failed else 'neither way'}"
        elif sent.key in failed and not history["load"][0].may_fail:
            yield f"{sent} failed after {failed[sent.key].at - sent.at:.1f} s"


@every_message_ends.forgery
def _(history):
    first(told(history, "delivered").values()).word = "failed"
    history["load"][0].may_fail = False


@every_message_ends.forgery
def _(history):
    silent = first(history["sent"]).key
    history["reply"][:] = [reply for reply in history["reply"] if reply.key != silent]


@Check
def nics_remember(history):
    """A NIC never forgets a key that it accepted, or how it ended. The same key with other bytes is refused."""
    endings = {**told(history, "failed"), **told(history, "delivered")}
    for probe in history["probe"]:
        ending = endings.get(probe.key)
        states = {ending.word} if ending else {"delivered", "failed"}
        if not ending or probe.asked_at < ending.at:
            states.add("pending")
        is_right = {
            "status": probe.word == "status" and probe.rest in states,
            "repeat": probe.word == "accepted",
            "conflict": probe.word == "refused",
        }
        if not is_right[probe.ask]:
            yield f"{probe}, and it ended as {ending}"


@nics_remember.forgery
def _(history):
    first(history["probe"], lambda probe: probe.ask == "status").rest = "unknown"


@nics_remember.forgery
def _(history):
    first(history["probe"], lambda probe: probe.ask == "conflict").word = "accepted"


@Check
def bad_disks_are_explained(history):
    """A node that stops on an old, empty or corrupt disk says why. One that serves is judged like any other."""
    yield from (str(row) for row in history["bad_disk"] if row.state == "down" and not row.error)


@bad_disks_are_explained.forgery
def _(history):
    first(history["bad_disk"], lambda row: row.state == "down").error = None


@Check
def nics_catch_up(history):
    """A NIC whose journal is old, empty or corrupt catches up and serves. It refuses only if every copy is lost."""
    for row in history["bad_disk"]:
        if (row.must == "serve" and not row.is_serving) or (row.must == "refuse" and row.state != "down"):
            yield str(row)


@nics_catch_up.forgery
def _(history):
    first(history["bad_disk"], lambda row: row.must == "serve").is_serving = False


@nics_catch_up.forgery
def _(history):
    first(history["bad_disk"], lambda row: row.must == "refuse").state = "up"


@Check
def nodes_rejoin(history):
    """Once faults are healed and good disks are back, every node runs with all its links up."""
    yield from (f"after {row.after}: {row.unwell}" for row in history["healed"] if row.unwell)


@nodes_rejoin.forgery
def _(history):
    first(history["healed"]).unwell = ["a node"]


@Check
def never_ahead_of_the_clock(history):
    """Simulated time is never ahead of the wall clock times the pace."""
    for row in history["healed"]:
        if row.fabric_time_ns > (row.at - history["began"][0].at) * row.pace_ns:
            yield str(row)


@never_ahead_of_the_clock.forgery
def _(history):
    first(history["healed"]).fabric_time_ns = 10**15


@Check
def same_as_a_run(history):
    """Until something really fails, a live fabric does exactly what a measuring run does."""
    yield from (str(twin) for twin in history["twin"] if twin.live != twin.run)


@same_as_a_run.forgery
def _(history):
    first(history["twin"]).live["deliveries"] = "other"


@Check
def record_is_honest(history):
    """The fabric's own record is `incomplete`, passes `check`, and has the deliveries that clients saw."""
    for record in history["record"]:
        seen = len(inboxes(history))
        if (record.status, record.check_exit, record.deliveries) != ("incomplete", 3, seen):
            yield f"clients saw {seen} deliveries: {record}"


@record_is_honest.forgery
def _(history):
    first(history["record"]).deliveries -= 1
