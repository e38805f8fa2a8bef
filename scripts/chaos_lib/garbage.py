"""Nonsense for a node's sockets."""

import contextlib
import ipaddress
import socket
import time

from client import Connection

from .fabric import Broken

PATIENCE_SECONDS = 60
# More than a NIC keeps open.
IDLE_CONNECTIONS = 150


def dial(address):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=PATIENCE_SECONDS)


def expect_hang_up(address, nonsense):
    with dial(address) as connection:
        try:
            connection.sendall(nonsense)
            while connection.recv(4096):
                pass
        except ConnectionError:
            pass
        except socket.timeout:
            raise Broken(f"{address} did not hang up on {nonsense[:40]!r}") from None


def greet(address: str, token: str) -> Connection:
    """Returns a connection that the NIC has welcomed. A busy NIC can miss the client's own time limit."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            connection = Connection(address, token)
        except TimeoutError:
            if time.monotonic() > deadline:
                raise Broken(f"{address} did not welcome a client") from None
        else:
            connection.socket.settimeout(PATIENCE_SECONDS)
            return connection


def expect_hang_up_after_welcome(address: str, token: str, nonsense: bytes) -> None:
    try:
        with contextlib.suppress(ConnectionError), contextlib.closing(greet(address, token)) as connection:
            connection.writer.sendall(nonsense)
            connection.reader.read()
    except TimeoutError:
        raise Broken(f"{address} did not hang up on {nonsense[:40]!r}") from None


def pelt_in_the_clear(address: str, token: str, nonsense: bytes, is_torn: bool = False) -> None:
    """A NIC welcomes a client without TLS only from its own machine, and then hangs up on nonsense."""
    try:
        with dial(address) as connection, connection.makefile("rb") as replies:
            own, peer = connection.getsockname()[0], connection.getpeername()[0]
            connection.sendall(f"hello 1 {token}\n".encode())
            answer = replies.readline()
            if answer.startswith(b"welcome") != (own == peer or ipaddress.ip_address(own).is_loopback):
                raise Broken(f"{address} answered {answer!r} to a greeting in the clear from {own}")
            with contextlib.suppress(ConnectionError):
                connection.sendall(nonsense)
                if not is_torn:
                    replies.read()
    except TimeoutError:
        raise Broken(f"{address} did not hang up on {nonsense[:40]!r} in the clear") from None


def pelt(status, token, random):
    """Sends garbage to each socket of a node, which must hang up on it."""
    anywhere = [random.randbytes(100_000), b"\xff" * 2000, bytes(2000), b"GET / HTTP/1.1\r\n\r\n"]
    for address in filter(None, (status["link"], status["client"])):
        with contextlib.ExitStack() as idlers:
            for _ in range(IDLE_CONNECTIONS):
                idlers.enter_context(dial(address))
            for nonsense in anywhere:
                expect_hang_up(address, nonsense)
    if status["client"]:
        for nonsense in [*anywhere, b"send huge 0 3 99999999999999999999\n", b"ack -1\n"]:
            expect_hang_up_after_welcome(status["client"], token, nonsense)
            pelt_in_the_clear(status["client"], token, nonsense)
        # None of these may be delivered, and the judge would see it if one were.
        dst = int(status["id"] == 0)
        for hello in ("hello 1 wrong", "hello 2 nonce\nproof wrong", "hello 3 nonce\nproof wrong"):
            expect_hang_up(status["client"], f"{hello}\nsend forged {dst} 3 1\nx".encode())
        with contextlib.closing(greet(status["client"], token)) as connection:
            connection.write(f"send torn {dst} 3 100", b"half of it")
        pelt_in_the_clear(status["client"], token, f"send torn-clear {dst} 3 100\nhalf of it".encode(), is_torn=True)
