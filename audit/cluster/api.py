"""The HTTP API of docs/cluster.md, asked of one server at a time so that each must answer for itself."""

import http.client
import json
import re
import ssl
import urllib.error
import urllib.request


class Server:
    """A call gives None if the server refuses, breaks off or is silent. With no authority, any certificate does."""

    def __init__(self, url, token, authority):
        self.url, self.token = url, token
        self.tls = ssl.create_default_context(cadata=authority)
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        if not authority:
            self.tls.check_hostname, self.tls.verify_mode = False, ssl.CERT_NONE
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)
        )

    def request(self, url, token, body=None, method=None):
        """The status and the body. The status is None without a whole answer."""
        headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {})}
        try:
            with self._opener.open(urllib.request.Request(url, body, headers, method=method), timeout=5) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, None
        except (OSError, http.client.HTTPException):
            return None, None

    def get(self, path, body=None):
        return self.request(f"{self.url}/api/{path}", self.token, body)[1]

    def page(self, path):
        return (self.request(f"{self.url}/{path}", self.token)[1] or b"").decode()

    def call(self, path, **request):
        reply = self.get(path, json.dumps(request).encode())
        return reply and json.loads(reply)

    def all_runs(self, **which):
        runs, after = [], None
        while page := self.call("runs/list", limit=200, after=after, **which):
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
