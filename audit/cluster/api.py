"""The HTTP API of docs/cluster.md, asked of one server at a time so that each must answer for itself."""

import http.client
import json
import re
import ssl
import urllib.request


class Server:
    """A call gives None if the server refuses, breaks off or stays silent."""

    def __init__(self, url, token, authority):
        self.url = url
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        tls = ssl.create_default_context(cadata=authority)
        tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        )

    def get(self, path, body=None):
        try:
            with self._opener.open(
                urllib.request.Request(f"{self.url}/api/{path}", body, self._headers), timeout=5
            ) as reply:
                return reply.read()
        except (OSError, http.client.HTTPException):
            return None

    def call(self, path, **request):
        reply = self.get(path, json.dumps(request).encode())
        return reply and json.loads(reply)

    def all_runs(self):
        runs, after = [], None
        while page := self.call("runs/list", limit=200, after=after):
            runs += page["runs"]
            if not (after := page["next"]):
                return runs
        return None


def servers_in(cluster_file):
    """Python 3.9 cannot read TOML, and three keys do not need it."""
    text = cluster_file.read_text()
    urls = re.findall(r'"(https?://[^"]+)"', re.search(r"^servers = \[.*?\]", text, re.MULTILINE | re.DOTALL)[0])
    authority = re.search(r"-----BEGIN.*?END CERTIFICATE-----", text, re.DOTALL)
    return [
        Server(url, re.search(r'^token = "(.*)"', text, re.MULTILINE)[1], authority and authority[0]) for url in urls
    ]
