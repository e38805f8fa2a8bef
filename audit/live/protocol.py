"""A connection to a NIC, written from docs/client-protocol.md."""

import hmac
import os
import socket
import ssl

PATIENCE_SECONDS = 10


def dial(address, seconds=PATIENCE_SECONDS):
    name, port = address.rsplit(":", 1)
    return socket.create_connection((name, int(port)), timeout=seconds)


def dial_with_tls(address: str, token: str, seconds: float = PATIENCE_SECONDS) -> ssl.SSLSocket:
    """Exchanges the proofs of `hello 3` and starts TLS. The caller then says `hello 1`."""
    with dial(address, seconds) as clear, clear.makefile("rb") as replies:
        clear.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def ask(line: str, verb: str) -> list[str]:
            clear.sendall(f"{line}\n".encode())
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
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=bytes.fromhex(certificate))
        return context.wrap_socket(clear, server_hostname="fabric-bench")


class Connection:
    """Raises OSError when the NIC hangs up or stays silent, as one that lost power does."""

    def __init__(self, address, token, seconds=PATIENCE_SECONDS):
        self._socket = dial_with_tls(address, token, seconds)
        self._replies = self._socket.makefile("rb")
        self.say(f"hello 1 {token}")
        if self.hear()[0] != "welcome":
            raise ConnectionError("not welcome")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._replies.close()
        self._socket.close()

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
