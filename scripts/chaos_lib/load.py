"""Run a sender and a receiver on each host, through any failure, and log what they see.

Started again with the same --logs, it carries on from them. On several machines, end with
`--seconds 0` on each once all have finished, to collect what arrived after its receivers left.
Exits 3 if some message had not ended, or not been received, after --drain seconds more.
"""

import json
import pathlib
import resource
import time

from .clients import Receiver, Sender

LOSSLESS_PRIORITY, LOSSY_PRIORITY = 3, 1
INCAST_SHARE = 0.75
# Receivers stay until nothing has come for this long, so that late repeats are seen too.
QUIET_SECONDS = 2


def host_list(text):
    """As in 0-7,12 or, for every 16th, 0-2047/16."""
    hosts = []
    for part in text.split(","):
        span, _, step = part.partition("/")
        first, _, last = span.partition("-")
        hosts += range(int(first), int(last or first) + 1, int(step or 1))
    return hosts


def declare(parser):
    add = parser.add_argument
    add("--dir", type=pathlib.Path, required=True, help="the folder that holds fabric.json")
    add("--logs", type=pathlib.Path, required=True, help="where the clients' logs go")
    add(
        "--hosts",
        type=host_list,
        help="whose clients to run, as in 0-7,12 (default: this machine's hosts, or all if it has none)",
    )
    declare_traffic(parser)


def declare_traffic(parser):
    add = parser.add_argument
    add("--seconds", type=float, default=30, help="how long to send for (30)")
    add("--drain", type=float, default=180, help="the longest wait for the last messages (180)")
    add("--targets", type=int, default=3, help="how many hosts get 3 messages in 4 (3)")
    add("--window", type=int, default=4, help="messages under way from each host (4)")
    add("--bytes", type=int, default=65536, help="payloads are from 0 to this long (65536)")
    # Off by default, and no reason is recorded. Set it to test delivery on a priority that may drop packets too. No
    # gain was measured, and no journal entry covers it; see audit/chaos.md.
    add("--lossy", type=float, default=0, help="the share sent on a lossy priority (0)")
    add("--seed", type=int, default=1)


class Directory:
    """What fabric.json says."""

    def __init__(self, folder):
        listed = json.loads((folder / "fabric.json").read_text())
        self.token, self.nodes = listed["token"], listed["nodes"]
        self.clients = {node["id"]: node["client"] for node in self.nodes if node["client"]}
        self.hosts = sorted(self.clients)


class Traffic:
    """An incast onto a few hosts, and some messages from all to all."""

    def __init__(self, hosts, args):
        self.hosts, self.args = hosts, args
        self.seed, self.window = args.seed, args.window
        self.targets = [hosts[n * len(hosts) // args.targets] for n in range(args.targets)]
        self.until = time.monotonic() + args.seconds

    def is_over(self):
        return time.monotonic() >= self.until

    def draw(self, src, random):
        """The next message's destination, priority and length."""
        dst = src
        while dst == src:
            dst = random.choice(self.targets if random.random() < INCAST_SHARE else self.hosts)
        priority = LOSSY_PRIORITY if random.random() < self.args.lossy else LOSSLESS_PRIORITY
        return dst, priority, random.randint(0, self.args.bytes)


class Load:
    """Clients that run from now on, in the background."""

    def __init__(self, fabric, hosts, logs, args):
        allow_many_files()
        logs.mkdir(parents=True, exist_ok=True)
        self.traffic = Traffic(fabric.hosts, args)
        self.receivers = {host: Receiver(host, fabric, logs) for host in hosts}
        self.senders = [Sender(host, fabric, logs, self.traffic) for host in hosts]
        self.clients = [*self.receivers.values(), *self.senders]
        for client in self.clients:
            client.start()

    def drain(self, seconds):
        """Waits until sending is over, and up to `seconds` more. Says whether all was done."""
        time.sleep(max(0, self.traffic.until - time.monotonic()))
        deadline = time.monotonic() + seconds
        while not (is_drained := self.is_drained()) and time.monotonic() < deadline:
            time.sleep(0.2)
        for client in self.clients:
            client.is_dismissed = True
        return is_drained

    def is_drained(self):
        quiet_since = time.monotonic() - QUIET_SECONDS
        return (
            not any(sender.is_alive() for sender in self.senders)
            and all(it.is_connected and it.heard_at < quiet_since for it in self.receivers.values())
            and all(
                dst not in self.receivers or key in self.receivers[dst].keys
                for sender in self.senders
                for key, dst in sender.delivered.items()
            )
        )


def allow_many_files():
    """Each host takes two sockets and two logs."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most != resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def main(args):
    fabric = Directory(args.dir)
    here = [host for host in fabric.hosts if (args.dir / "nodes" / str(host)).exists()]
    load = Load(fabric, args.hosts or here or fabric.hosts, args.logs, args)
    is_drained = load.drain(args.drain)
    sent = sum(len(sender.sent) for sender in load.senders)
    pending = sum(len(sender.pending) for sender in load.senders)
    received = sum(len(receiver.keys) for receiver in load.receivers.values())
    print(f"{sent} sent, of which {pending} have not ended; {received} received")
    return 0 if is_drained else 3
