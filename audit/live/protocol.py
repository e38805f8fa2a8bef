"""A connection to a NIC, written from docs/client-protocol.md."""

import contextlib
import hmac
import io
import os
import socket
import ssl
import threading
from collections.abc import Callable
from typing import Any

PATIENCE_SECONDS = 10


def dial(address, seconds=PATIENCE_SECONDS):
    name, port = address.rsplit(":", 1)
    return socket.create_connection((name, int(port)), timeout=seconds)


class ClearSocket(socket.SocketIO):
    """A connection without TLS, which a NIC allows only from its own machine."""

    def __init__(self, address: str, unconnected: socket.socket) -> None:
        super().__init__(unconnected, "rb")
        self._socket = unconnected
        name, port = address.rsplit(":", 1)
        unconnected.settimeout(PATIENCE_SECONDS)
        unconnected.connect((name, int(port)))

    def sendall(self, data: bytes) -> None:
        self._socket.sendall(data)

    def close(self) -> None:
        super().close()
        self._socket.close()


class TlsSocket(io.RawIOBase):
    """One thread may write while another reads, which an `ssl.SSLSocket` does not allow."""

    def __init__(self, address: str, token: str, seconds: float = PATIENCE_SECONDS) -> None:
        """Exchanges the proofs of `hello 3` and starts TLS. The caller then says `hello 1`."""
        with contextlib.ExitStack() as on_failure:
            self._socket = on_failure.enter_context(dial(address, seconds))
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.load_verify_locations(cadata=self._learn_certificate(token))
            self._incoming, self._outgoing, self._lock = ssl.MemoryBIO(), ssl.MemoryBIO(), threading.Lock()
            self._tls = context.wrap_bio(self._incoming, self._outgoing, server_hostname="fabric-bench")
            self._feed(self._shake_hands)
            on_failure.pop_all()

    def _learn_certificate(self, token: str) -> bytes:
        def ask(line: str, verb: str) -> list[str]:
            self._socket.sendall(f"{line}\n".encode())
            with self._socket.makefile("rb") as replies:
                words = replies.readline().decode(errors="replace").split()
            if len(words) != 3 or words[0] != verb:
                raise ConnectionError("not welcome")
            return words[1:]

        def proof(role: str) -> str:
            return hmac.digest(token.encode(), f"{role} {host} {ours} {theirs}".encode(), "sha256").hex()

        ours = os.urandom(16).hex()
        host, theirs = ask(f"hello 3 {ours}", "challenge")
        certificate, given = ask(f"proof {proof('tls-client')}", "certificate")
        if given != proof(f"tls-nic {certificate}"):
            raise ConnectionError("a wrong proof")
        return bytes.fromhex(certificate)

    def _shake_hands(self) -> None:
        try:
            self._tls.do_handshake()
        finally:
            self._socket.sendall(self._outgoing.read())

    def _feed(self, call: Callable[[], Any]) -> Any:
        """Repeats `call` until it has had enough records. Returns 0 if the NIC hangs up first."""
        while True:
            with self._lock, contextlib.suppress(ssl.SSLWantReadError):
                return call()
            if not (records := self._socket.recv(1 << 16)):
                return 0
            with self._lock:
                self._incoming.write(records)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._feed(lambda: self._tls.read(len(buffer), buffer))

    def sendall(self, data: bytes) -> None:
        with self._lock:
            if data:
                self._tls.write(data)
            records = self._outgoing.read()
        self._socket.sendall(records)

    def close(self) -> None:
        if hasattr(self, "_socket"):
            self._socket.close()
        super().close()


class Connection:
    """Raises OSError when the NIC hangs up or stays silent, as one that lost power does."""

    def __init__(self, address, token, seconds=PATIENCE_SECONDS):
        self._socket = TlsSocket(address, token, seconds)
        self._replies = io.BufferedReader(self._socket)
        self.say(f"hello 1 {token}")
        if self.hear()[0] != "welcome":
            raise ConnectionError("not welcome")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._replies.close()

    def say(self, line, payload=b""):
        self._socket.sendall(line.encode() + b"\n" + payload)

    def send(self, key, dst, priority, payload):
        self.say(f"send {key} {dst} {priority} {len(payload)}", payload)

    def hear(self):
        line = self._replies.readline()
        if not line.endswith(b"\n"):
            raise ConnectionError("hung up")
        return line.decode(errors="replace").split() or self.hear()

    def read(self, length):
        payload = self._replies.read(length)
        if len(payload) < length:
            raise ConnectionError("hung up")
        return payload
