"""An etcd such as a team might have: three members on machines of their own, which ask clients for certificates."""

import base64
import json
import ssl
import subprocess
import urllib.request

from ..waiting import until
from .machine import Machine
from .sandbox import shell


class Etcd:
    def __init__(self, folder):
        self.members = [Machine(f"etcd-{number}", 20 + number) for number in (1, 2, 3)]
        self._folder = folder
        self._authority, self._cert, self._key = (folder / f"etcd-{name}.pem" for name in ("ca", "cert", "key"))
        self._make_certificates(folder / "etcd-ca-key.pem")
        self._tls = ssl.create_default_context(cafile=self._authority)
        self._tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self._tls.load_cert_chain(self._cert, self._key)
        self.setup_flags = ["--etcd", ",".join(map(self._url, self.members)), "--etcd-ca", self._authority]
        self.setup_flags += ["--etcd-cert", self._cert, "--etcd-key", self._key]

    def _make_certificates(self, authority_key):
        new = ["openssl", "req", "-x509", "-nodes", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
        shell(*new, "-subj", "/O=authority", "-keyout", authority_key, "-out", self._authority)
        names = ",".join(f"IP:{member.address}" for member in self.members)
        signed = ["-CA", self._authority, "-CAkey", authority_key, "-addext", "basicConstraints=CA:FALSE"]
        signed += ["-addext", f"subjectAltName={names}", "-addext", "extendedKeyUsage=serverAuth,clientAuth"]
        shell(*new, *signed, "-subj", "/O=team", "-keyout", self._key, "-out", self._cert)

    @staticmethod
    def _url(member):
        return f"https://{member.address}:2379"

    def start(self):
        """Those members that are not running."""
        peers = {member: f"http://{member.address}:2380" for member in self.members}
        for member in (member for member in self.members if not member.pids()):
            settings = {
                "name": member,
                "data-dir": member.disk.path / "data",
                "listen-client-urls": self._url(member),
                "advertise-client-urls": self._url(member),
                "listen-peer-urls": peers[member],
                "initial-advertise-peer-urls": peers[member],
                "initial-cluster": ",".join(f"{name}={url}" for name, url in peers.items()),
                "auto-compaction-retention": "1m",
                "client-cert-auth": "true",
                "trusted-ca-file": self._authority,
                "cert-file": self._cert,
                "key-file": self._key,
            }
            line = [*member.prefix, "etcd", *(f"--{name}={value}" for name, value in settings.items())]
            with (self._folder / f"{member}.log").open("ab") as log:
                subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            until(member.pids, 10, every=0.02)

    def _call(self, member, path, **request):
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self._tls)
        )
        try:
            with opener.open(f"{self._url(member)}/v3/{path}", json.dumps(request).encode(), timeout=10) as reply:
                return json.load(reply)
        except OSError:
            return None

    def leader(self):
        def leads(member):
            status = self._call(member, "maintenance/status")
            return status and status.get("leader") == status["header"]["member_id"]

        return until(lambda: next(filter(leads, self.members), None), 60)

    def put(self, key, value):
        self._call(self.leader(), "kv/put", key=_encode(key), value=_encode(value))

    def everything(self):
        reply = self._call(self.leader(), "kv/range", key=_encode("\0"), range_end=_encode("\0"))
        return {_decode(pair["key"]): _decode(pair.get("value", "")) for pair in reply["kvs"]}


def _encode(text):
    return base64.b64encode(text.encode()).decode()


def _decode(text):
    return base64.b64decode(text).decode(errors="replace")
