"""Takes a live fabric to each limit of docs/client-protocol.md, with a loss of power at the limit.

Four hosts have the usual clients. Each story has others to itself, and leaves their queues empty.
"""

import contextlib
import itertools
import random
import re
import socket
import time

from .. import plan
from ..binary import Command
from ..waiting import side_by_side, until
from .bulk import Reader, Writer
from .clients import Clients
from .fabric import TOKEN, Fabric
from .faults import Stage, lose_power
from .protocol import ClearSocket, Connection, TlsSocket, dial

MIB = 1 << 20
# Fast enough to fill 128 MiB in seconds.
FLAGS = ["--set", "topology.rate=800Gbps", "--set", "switch.buffer=16MB"]
USUAL_HOSTS = range(4)


def address(stage, host):
    return stage.fabric.description["nodes"][host]["client"]


def black_out(stage, host):
    lose_power(stage, [stage.fabric.machine_of(host)])
    stage.fabric.heal(after="a power loss at a limit")


def ends(stage, src, dsts, count, size):
    """A writer that has begun, and for each destination a reader that has not."""
    messages = [(f"{time.time_ns()}-{number}", dsts[number % len(dsts)]) for number in range(count)]
    return Writer(address(stage, src), messages, size), [Reader(address(stage, dst)) for dst in dsts]


def drain(stage, story, writer, readers):
    for reader in readers:
        reader.begin()
    writer.await_the_end()
    received = [key for keys in side_by_side(Reader.finish, readers) for key in keys]
    stage.fabric.recorder.note("bulk", story=story, sent=writer.keys, endings=writer.endings, received=received)


def fill_a_senders_queue(stage, limit, src, dsts, count):
    """Nothing is confirmed while the receivers are dead. A restart must not make room.

    A NIC that restarts before its first message waits for every host, so it sends one while they are all up.
    """
    drain(stage, "first message", *ends(stage, src, dsts[:1], 1, 1))
    stage.kill(*dsts)
    writer, readers = ends(stage, src, dsts, count, MIB)
    writer.await_stall(writer.accepted)
    stage.note("restart", src)
    stage.fabric.restart(src)
    writer.await_stall(writer.accepted)
    stage.fabric.recorder.note("full", limit=limit, size=MIB, taken=len(writer.accepted))
    black_out(stage, src)
    drain(stage, limit, writer, readers)


def fill_a_stream(stage):
    fill_a_senders_queue(stage, "stream", 4, [8], count=24)


def fill_a_host(stage):
    fill_a_senders_queue(stage, "host", 4, list(range(5, 16)), count=140)


def fill_an_inbox(stage):
    writer, readers = ends(stage, 8, [12], 140, MIB)
    writer.await_stall(writer.endings)
    black_out(stage, 12)
    writer.await_stall(writer.endings)
    stage.fabric.recorder.note("full", limit="inbox", size=MIB, taken=len(writer.endings))
    drain(stage, "inbox", writer, readers)


def outgrow_the_keys(stage):
    """Every key is known, however many have ended since. Sent again, they must not come again."""
    writer, (reader,) = ends(stage, 9, [13], 110_000, 1)
    reader.begin()
    until(lambda: len(writer.endings) > 50_000, 180)
    black_out(stage, 9)
    writer.await_the_end()
    black_out(stage, 9)
    again = Writer(address(stage, 9), [(key, 13) for key in writer.keys], 1)
    again.await_the_end()
    stage.fabric.recorder.note(
        "sent_again", count=len(again.keys), delivered=list(again.endings.values()).count("delivered")
    )
    drain(stage, "keys", writer, [reader])


def send_the_largest_payload(stage):
    writer, readers = ends(stage, 10, [14], 3, 8 * MIB)
    until(lambda: writer.accepted, 60, every=0.01)
    black_out(stage, 10)
    drain(stage, "largest payload", writer, readers)


def kill_the_commands(stage):
    """`send` and `recv` are killed, and go on by key and by position. Then one of their NICs loses power."""
    key, count = time.time_ns(), 3000

    def command(verb, host, *words):
        return Command(verb, "--to-nic", address(stage, host), "--token", TOKEN, *words)

    def send():
        return command("send", 7, "--to", 15, "--key", key, "--count", count, "--bytes", "32KiB")

    sender, receiver = send(), command("recv", 15)
    time.sleep(stage.rng.uniform(0.5, 1.5))
    stage.note("kill", "send", "recv")
    said, heard = sender.wait(0).text, receiver.wait(0).text
    positions = re.findall(r"^received position=(\d+) .*\n", heard, re.MULTILINE)
    rest = ["--count", count - len(positions), *(["--after", positions[-1]] if positions else [])]
    sender, receiver = send(), command("recv", 15, *rest)
    black_out(stage, stage.rng.choice([7, 15]))
    said, heard = said + sender.wait(300).text, heard + receiver.wait().text
    more = command("recv", 15).wait(3).text  # A duplicate would still be there.
    endings = {key: word for word, key in re.findall(r"^(delivered|failed) .* key=(\S+) ", said, re.MULTILINE)}
    sent, received = [f"{key}-{number}" for number in range(count)], re.findall(r" key=(\S+) .*\n", heard + more)
    stage.fabric.recorder.note("bulk", story="commands", sent=sent, endings=endings, received=received)


def say_too_much_or_too_little(stage):
    hello, send = f"hello 1 {TOKEN}\n", "send stranger 1 3 1\nx"
    requests = {
        "a payload too long": f"{hello}send long 1 3 {8 * MIB + 1}\n",
        "a line too long": f"{hello}status {'k' * 1024}\n",
        "no hello": send,
        "no token": f"hello 1\n{send}",
        "most of the token": f"hello 1 {TOKEN[:-1]}\nrecv\n",
        "silence": "",
    }
    stage.note("restart", 0)
    stage.fabric.restart(0)
    ways = {
        "under TLS": lambda: TlsSocket(address(stage, 0), TOKEN),
        "in the clear": lambda: ClearSocket(address(stage, 0), stage.fabric.machine_of(0).new_socket()),
        "in the clear from afar": lambda: ClearSocket(address(stage, 0), socket.socket()),
    }
    for (way, connect), (what, request) in itertools.product(ways.items(), requests.items()):
        heard, has_hung_up = b"", True
        with connect() as nic:
            nic.sendall(request.encode())
            try:
                while more := nic.read(4096):
                    heard += more
            except OSError as error:
                has_hung_up = not isinstance(error, socket.timeout)
        words = [line.split()[0] for line in heard.decode(errors="replace").splitlines()]
        has_token = hello in request and "afar" not in way
        stage.fabric.recorder.note(
            "bad_request", request=f"{what} {way}", has_token=has_token, heard=words, has_hung_up=has_hung_up
        )


def crowd_a_nic(stage):
    """Idle callers first, which must make way for those with the token."""
    stage.note("crowd", 11)
    with contextlib.ExitStack() as crowd:
        for _ in range(200):
            crowd.enter_context(dial(address(stage, 11)))
        welcomed = 0
        for _ in range(140):
            with contextlib.suppress(OSError):
                crowd.enter_context(Connection(address(stage, 11), TOKEN))
                welcomed += 1
    stage.fabric.recorder.note("crowd", welcomed=welcomed)


FAULTS = [
    fill_a_stream,
    fill_a_host,
    fill_an_inbox,
    outgrow_the_keys,
    send_the_largest_payload,
    kill_the_commands,
    say_too_much_or_too_little,
    crowd_a_nic,
]


def audit(recorder, options):
    rng = random.Random(f"{options.seed}/limits")
    fabric = Fabric(recorder, "hpcc", "", FLAGS)
    theirs = {**fabric.description, "nodes": [fabric.description["nodes"][host] for host in USUAL_HOSTS]}
    clients = Clients(theirs, recorder, options.seed, may_fail=False)
    stage = Stage(fabric, clients.targets, rng, outage_seconds=(1, 3))
    for fault in plan.draw(FAULTS, options, rng):
        fault(stage)
    clients.finish()
