"""Usage: probe_ports.py TOKEN,TOKEN... ADDRESS:PORT...

Speaks each of our protocols to each port, with and without TLS, and with each token. Prints the port
and the first line of every different answer.
"""

import base64
import hmac
import socket
import ssl
import sys
from concurrent.futures import ThreadPoolExecutor

PATHS = ["/", "/site.js", "/api/health", "/api/peer/standing", "/nowhere", "/metrics", "/version",
         "/health", "/debug/vars", "/members", "/v3/kv/range"]  # fmt: skip
TLS = ssl._create_unverified_context()
TLS_ALERT = b"\x15\x03"


def greetings(token):
    password = base64.b64encode(f"me:{token}".encode()).decode()
    credentials = [f"Authorization: {it}\r\n" for it in (f"Bearer {token}", f"Basic {password}")]
    for header in ["", *credentials]:
        lines = [f"GET {path}" for path in PATHS]
        lines += [f"{method} /api/status" for method in ("HEAD", "OPTIONS", "POST", "PUT")]
        yield from (f"{line} HTTP/1.0\r\n{header}\r\n" for line in lines)
    yield f"hello 1 {token}\n\n"


def probe(address, greeting, has_tls):
    host, port = address.rsplit(":", 1)
    try:
        link = socket.create_connection((host, int(port)), timeout=60)
        with TLS.wrap_socket(link) if has_tls else link as link:
            link.sendall(greeting.encode())
            answer = link.recv(4096)
    except OSError:
        return ""
    return "" if answer.startswith(TLS_ALERT) else answer.split(b"\n")[0].decode().strip()


def prove(address, token):
    """Returns what a live NIC answers to a proof of the token. Anyone gets its challenge."""
    host, port = address.rsplit(":", 1)
    try:
        with socket.create_connection((host, int(port)), timeout=60) as link:
            link.sendall(b"hello 3 nonce\n\n")
            challenge = link.recv(4096).split()
            if challenge[:1] != [b"challenge"]:
                return ""
            text = b"tls-client %s nonce %s" % (challenge[1], challenge[2])
            link.sendall(f"proof {hmac.digest(token.encode(), text, 'sha256').hex()}\n".encode())
            return link.recv(4096).decode().strip()
    except OSError:
        return ""


def answers(address):
    tokens = sys.argv[1].split(",")
    all_greetings = {greeting for token in tokens for greeting in greetings(token)}
    heard = {probe(address, it, has_tls) for it in all_greetings for has_tls in (False, True)}
    heard |= {prove(address, token) for token in tokens}
    return [f"{address} {answer}" for answer in heard if answer]


with ThreadPoolExecutor() as pool:
    for lines in pool.map(answers, sys.argv[2:]):
        sys.stdout.writelines(f"{line}\n" for line in lines)
