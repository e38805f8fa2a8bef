"""Two who call on each server all the time: one with a browser and the token, and a stranger without it."""

import json
import time

from .. import pages
from .users import ID_LENGTH

ETCD_PORTS_AFTER_THE_API = (1, 2)
OK, NOT_FOUND = 200, 404


def browse(note, server, key, tag):
    asked_at = time.time()
    status, page = server.request(f"{server.url}/run?run={key}", server.token)
    if status in (OK, NOT_FOUND):  # The run is a confirmed one, so "there is no such run" is an answer, and wrong.
        facts = pages.facts((page or b"").decode())
        shown = {"status": status, "state": facts.get("State"), "digest": facts.get("Digest")}
        note("page", server=server.url, asked_at=asked_at, key=key[:ID_LENGTH], **shown)
    rows = pages.listed_runs(server.page("runs"))
    finished = [run for run, name, state in rows if state == "finished" and tag in name and "doomed" not in name]
    if finished and (runs := server.call("runs/read", runs=finished)):
        note(
            "listing",
            server=server.url,
            states={key[:ID_LENGTH]: run and run["state"] for key, run in zip(finished, runs)},
        )


def intrude(note, server, rng, key, bundle):
    """The stranger knows a real run and its file. Without TLS, and at etcd's ports, it even has the token."""
    method, path, request = rng.choice(
        [
            ("GET", "api/health", None),
            ("GET", f"api/files/{bundle}", None),
            ("PUT", f"api/files/{bundle}", {}),
            ("POST", "api/status", {}),
            ("POST", "api/runs/list", {"limit": 1}),
            ("POST", "api/runs/delete", {"runs": [key]}),
            ("GET", rng.choice(["", "runs", "machines", f"run?run={key}", f"report?run={key}"]), None),
        ]
    )
    tokens = {"no token": None, "most of the token": server.token[:-1], "the token and more": f"{server.token}0"}
    ways = [(how, f"{server.url}/{path}", token) for how, token in tokens.items()]
    if server.url.startswith("https:"):
        host, port = server.url.rsplit(":", 1)
        ways.append(("no TLS", f"http{server.url[5:]}/{path}", server.token))
        etcd = f"{rng.choice([host, 'http' + host[5:]])}:{int(port) + rng.choice(ETCD_PORTS_AFTER_THE_API)}"
        ways.append(("no certificate", f"{etcd}/version", server.token))
    how, url, token = rng.choice(ways)
    body = None if request is None else json.dumps(request).encode()
    status, _ = server.request(url, token, *([] if how == "no certificate" else [body, method]))
    note("intrusion", how=how, url=url, status=status)
