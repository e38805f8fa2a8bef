#!/usr/bin/env python3
"""A client of a live fabric, with nothing but Python's standard library.

    client.py DIR:HOST send DST TEXT...    prints "delivered" or "failed" for each text
    client.py DIR:HOST recv COUNT          prints each message's source and text

DIR is the fabric's folder, which has the token, and HOST is the id or the name of the host to act as.
The NIC's address may stand in for both, with the token in FABRIC_BENCH_TOKEN or FABRIC_TOKEN. As a module:

    Client.of("fabric", 0).send(5, b"hello")          # "delivered" or "failed"
    for message in Client("127.0.0.1:7005", token).receive():
        print(message.src, message.payload)

Both carry on across a NIC's restart, and neither repeats a message. A Client is for one thread.
The NIC must prove that it knows the token, and all that follows is under TLS.
docs/client-protocol.md describes the protocol.
"""

import collections
import functools
import hmac
import io
import json
import os
import re
import selectors
import socket
import ssl
import struct
import sys
import time
import uuid
import weakref
import zlib
from collections.abc import Callable
from typing import Any

Message = collections.namedtuple("Message", "position src priority sequence key payload")


class Refused(Exception):
    """The NIC said no, and trying again will not help."""


def line_of(*words: object) -> str:
    """Joins the words of a request. A space or a new line in one would make it another request."""
    for word in words:
        if not re.fullmatch("[!-~]+", str(word)):
            raise Refused(f"{word!r} must be printable ASCII characters, without spaces")
    return " ".join(map(str, words))


class WatchedSocket(io.RawIOBase):
    """Reads and writes a socket, and calls `on_silence` for each second in which that gets nowhere."""

    def __init__(self, connected):
        self.socket, self.on_silence = connected, None
        # Since when the NIC has given no sign of life although it was asked for one.
        self.away_since = None

    def readable(self):
        return True

    def readinto(self, buffer):
        return self._persist(selectors.EVENT_READ, self.socket.recv_into, buffer)

    def sendall(self, data):
        rest = memoryview(data)
        while rest:
            rest = rest[self._persist(selectors.EVENT_WRITE, self.socket.send, rest) :]

    def _persist(self, event, call, buffer):
        while True:
            try:
                count = call(buffer)
                if count:
                    self.away_since = None
                return count
            except BlockingIOError:
                with selectors.DefaultSelector() as selector:
                    selector.register(self.socket, event)
                    if not selector.select(1):
                        self.on_silence(self)


class EncryptedSocket(io.RawIOBase):
    """TLS over a watched socket, with the holder of this certificate and nobody else."""

    CHUNK_BYTES = 1 << 16

    def __init__(self, watched: WatchedSocket, certificate: bytes) -> None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=certificate)
        self.watched, self.records = watched, memoryview(bytearray(self.CHUNK_BYTES))
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_hostname="fabric-bench")
        self._persist(self.tls.do_handshake)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._persist(self.tls.read, len(buffer), buffer)

    def sendall(self, data: bytes) -> None:
        for start in range(0, len(data), self.CHUNK_BYTES):
            self.tls.write(data[start : start + self.CHUNK_BYTES])
            self.watched.sendall(self.outgoing.read())

    def _persist(self, call: Callable[..., Any], *args: object) -> Any:
        while True:
            try:
                return call(*args)
            except ssl.SSLWantReadError:
                self.watched.sendall(self.outgoing.read())
                if not (count := self.watched.readinto(self.records)):
                    raise ConnectionError("the NIC has gone") from None
                self.incoming.write(self.records[:count])


class Connection:
    """Lines and payloads. OSError means that the connection is lost.

    Another fabric may have taken over the address, so give `fabric_id` and `host` if you know them.
    """

    def __init__(self, address, token=None, on_silence=None, fabric_id=None, host=None):
        name, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((name.strip("[]"), int(port)), timeout=5)
        if self.socket.getsockname() == self.socket.getpeername():
            # The system lent us the absent NIC's own port, and we have connected to ourselves.
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.socket.close()
            raise ConnectionRefusedError("the NIC is not there")
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # Without these, a NIC whose machine has lost power would be waited for for ever.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in ("TCP_KEEPIDLE", "TCP_KEEPINTVL"):
            if hasattr(socket, option):
                self.socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), 3)
        self.writer = self.watched = WatchedSocket(self.socket)
        self.reader = io.BufferedReader(self.watched)
        token = (token or "").encode().rstrip().decode()
        certificate = self._exchange_proofs(address, token, fabric_id, host)
        # Anyone on the path could have added to the clear text, so what was read ahead is dropped.
        self.reader.detach()
        self.writer = EncryptedSocket(self.watched, certificate)
        self.reader = io.BufferedReader(self.writer)
        self.write(f"hello 1 {token}")
        self.read()
        self.watched.on_silence = on_silence
        self.socket.setblocking(on_silence is None)

    def _exchange_proofs(self, address: str, token: str, fabric_id: "str | None", host: "int | None") -> bytes:
        """Returns the NIC's certificate, once it has proved that it knows the token."""
        nonce = os.urandom(16).hex()
        self.write(f"hello 3@{fabric_id} {nonce}" if fabric_id else f"hello 3 {nonce}")
        if (challenge := self.read())[0] != "challenge" or len(challenge) != 3:
            raise ConnectionError("that is not a NIC")
        if host is not None and challenge[1] != str(host):
            raise Refused(f"the NIC at {address} serves host {challenge[1]}, and not host {host}")

        def proof(role: str) -> str:
            text = f"{role} {challenge[1]} {nonce} {challenge[2]}"
            return hmac.digest(token.encode(), text.encode(), "sha256").hex()

        self.write(f"proof {proof('tls-client')}")
        words = self.read()
        if len(words) != 3 or not hmac.compare_digest(words[2].encode(), proof(f"tls-nic {words[1]}").encode()):
            raise Refused(f"the NIC at {address} cannot prove that it knows the token")
        return bytes.fromhex(words[1])

    def write(self, line, payload=b""):
        try:
            self.writer.sendall(line.encode() + b"\n" + payload)
        except ConnectionError:
            # A NIC that says "error" hangs up at once. Reading raises that error, if there is one.
            while True:
                if (words := self.read())[0] == "message":
                    self.read_payload(int(words[-1]))

    def read(self):
        """The words of the next reply."""
        while (line := self.reader.readline()) == b"\n":
            pass
        if not line.endswith(b"\n"):
            raise ConnectionError("the NIC has gone")
        words = line.decode().split()
        if words[0] in ("error", "refused"):
            raise Refused(" ".join(words[1:]))
        return words

    def read_payload(self, length):
        payload = self.reader.read(length)
        if len(payload) < length:
            raise ConnectionError("the NIC has gone")
        return payload

    def read_message(self, position, src, priority, sequence, key, crc, length):
        payload = self.read_payload(int(length))
        if zlib.crc32(payload) != int(crc, 16):
            raise ValueError(f"the payload at position {position} is corrupt")
        return Message(int(position), int(src), int(priority), int(sequence), key, payload)

    def close(self):
        self.reader.close()
        self.socket.close()


class Client:
    """Talks to one NIC, and waits `patience` seconds for it whenever it is away."""

    def __init__(self, address, token=None, patience=60, fabric_id=None, host=None):
        self.address, self.token, self.patience = address, token, patience
        self.fabric_id, self.host = fabric_id, host
        self.connection = None

    @classmethod
    def of(cls, folder: "str | os.PathLike", host: "int | str", patience: float = 60) -> "Client":
        """The client of a host, given by its id or its name, of the fabric in this folder."""
        deadline = time.monotonic() + patience
        while True:
            with open(os.path.join(folder, "fabric.json"), encoding="utf-8") as file:
                fabric = json.load(file)
            # The id is null until the machines have met, and without it any fabric would pass for this one.
            if fabric.get("id", "") is not None:
                break
            if time.monotonic() > deadline:
                raise TimeoutError(f"the fabric in {folder} has no id yet; run `live up` on every machine")
            time.sleep(0.1)
        for node in fabric["nodes"]:
            if node["client"] and str(host) in (str(node["id"]), node.get("name")):
                return cls(node["client"], fabric["token"], patience, fabric.get("id"), node["id"])
        raise Refused(f"the fabric in {folder} has no host {host}")

    def send(self, dst, payload, priority=3, key=None):
        """Returns "delivered" or "failed". The key is what makes a retry harmless."""
        # An array's length counts its items, and its bytes could change before a retry.
        payload = memoryview(payload).tobytes()
        line = line_of("send", uuid.uuid4().hex if key in (None, "") else key, dst, priority, len(payload))
        return self._ask(line, payload, answers=("delivered", "failed"))[0]

    def status(self, key):
        """Returns "unknown", "pending", "delivered" or "failed"."""
        return self._ask(line_of("status", key), answers=("status",))[2]

    def acknowledge(self, position):
        """Frees the inbox up to `position`."""
        self._ask(line_of("ack", position), answers=("acked",))

    def receive(self, count=None, after=None):
        """Yields messages. Each is acknowledged when the caller comes back for the next.

        `after` is the last position that the caller has had. All up to it are freed as well.
        """
        messages = self._messages(after)
        while count != 0:
            message = next(messages)
            yield message
            self.acknowledge(message.position)
            count = count and count - 1

    def _messages(self, after):
        connection = None
        while True:
            connection = self._connect(lost=connection)
            try:
                # The NIC refuses this "ack" if it would free a message that no client has been sent.
                # No message is yielded before that is known, since its own "ack" would free them too.
                connection.write("recv" if after is None else f"recv {after}\nack {after}")
                may_yield, held = after is None, collections.deque()
                after = int(connection.read()[1])
                while True:
                    kind, *words = connection.read()
                    if kind == "acked":
                        may_yield = True
                    else:
                        held.append(connection.read_message(*words))
                    while may_yield and held:
                        after = held[0].position
                        yield held.popleft()
            except OSError:
                time.sleep(0.05)
            finally:
                connection.close()

    def _ask(self, line, payload=b"", *, answers):
        """Repeats a request, on new connections, until one of `answers` comes."""
        connection = None
        while True:
            connection, self.connection = self.connection or self._connect(lost=connection), None
            try:
                connection.write(line, payload)
                while (words := connection.read())[0] not in answers:
                    pass
                self.connection = connection
                return words
            except OSError:
                time.sleep(0.05)
            finally:
                if self.connection is None:
                    connection.close()

    def _greet(self, silent):
        """Tells a NIC that has nothing to say from one that is away, by saying hello on a second connection."""
        # Only the second of silence just now counts. Before it, this process may have been stopped.
        silent_since = time.monotonic() - 1
        # A NIC that hangs up, as one with too many connections does, is there. One that is killed does so only once.
        for _ in range(2):
            try:
                Connection(self.address, self.token, None, self.fabric_id, self.host).close()
                break
            except OSError as error:
                if isinstance(error, ConnectionRefusedError) or not isinstance(error, ConnectionError):
                    silent.away_since = silent.away_since or silent_since
                    if time.monotonic() > silent.away_since + self.patience:
                        raise
                    return
        silent.away_since = None

    def _connect(self, lost):
        """The time for which the NIC was away before a connection was `lost` counts against the patience."""
        deadline = (lost and lost.watched.away_since or time.monotonic()) + self.patience
        # A connection that kept its client alive would stay open when the caller drops that client.
        greet = functools.partial(Client._greet, weakref.proxy(self))
        while True:
            try:
                return Connection(self.address, self.token, greet, self.fabric_id, self.host)
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.05)


def client_at(place: str) -> Client:
    """Returns the client for DIR:HOST, or for a NIC's address."""
    name, _, last = place.rpartition(":")
    if os.path.exists(os.path.join(name, "fabric.json")):
        return Client.of(name, last)
    if not is_address(name.strip("[]"), last):
        raise Refused(f"{os.path.join(name, 'fabric.json')} does not exist, and {place} is not an address")
    return Client(place, os.environ.get("FABRIC_TOKEN") or os.environ.get("FABRIC_BENCH_TOKEN"))


def is_address(name: str, port: str) -> bool:
    try:
        return os.sep not in name and 0 < int(port) < 1 << 16 and bool(socket.getaddrinfo(name, port))
    except (socket.gaierror, ValueError):
        return False


def main(args):
    if len(args) < 3 or args[1] not in ("send", "recv") or not args[2].isdigit():
        print(__doc__, file=sys.stderr)
        return 2
    if args[1] == "recv" and sys.stdout is None:
        raise Refused("standard output is closed, so messages would be lost")
    client = client_at(args[0])
    number = int(args[2])
    status = 0
    if args[1] == "send":
        for text in args[3:]:
            outcome = client.send(number, os.fsencode(text))
            print(outcome, flush=True)
            status = 3 if outcome == "failed" else status
    else:
        for message in client.receive(number):
            print(f"from {message.src}: {message.payload.decode(errors='replace')}", flush=True)
    return status


if __name__ == "__main__":
    try:
        sys.exit(main(sys.argv[1:]))
    except (Refused, OSError) as error:
        print(error, file=sys.stderr)
        sys.exit(2 if isinstance(error, Refused) else 3)
