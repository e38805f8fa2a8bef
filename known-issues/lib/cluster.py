"""A cluster of real servers on loopback addresses of its own, for one script."""

import contextlib, os, random, re, signal, ssl, subprocess, tempfile, time
from collections.abc import Callable, Iterator
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from runs import end

SCENARIO = """schemes = ["dcqcn"]
topology = { kind = "star", hosts = 5 }
reads = [{ servers = 4, clients = 1, bytes = "64KiB" }]
"""


def until(test: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not (answer := test()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return bool(answer)


class Cluster:
    """Servers are numbered from 1, and each counts as a machine."""

    def __init__(self, root: Path, count: int) -> None:
        network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.root, self.file = root, root / "team/cluster.toml"
        self.hosts = {number: f"{network}.{number}" for number in range(1, count + 1)}
        self.children: list[subprocess.Popen[bytes]] = []
        (root / "tiny.toml").write_text(SCENARIO)
        self.must(f"cluster setup --servers {','.join(self.hosts.values())} --dir team --as-separate-machines")
        text = self.file.read_text()
        self.token = re.findall(r'token = "(\w+)"', text)[0]
        self.tls = ssl.create_default_context(cadata=re.findall(r"(?s)-----BEGIN.*?END CERTIFICATE-----", text)[0])
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def call(self, words: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([os.environ["FABRIC_BENCH"], *words.split()], cwd=self.root, capture_output=True, text=True)

    def must(self, words: str) -> str:
        done = self.call(words)
        if done.returncode:
            end(2, f"`{words}` exited with {done.returncode}: {done.stderr[-300:]}")
        return done.stdout

    def start(self, words: str) -> "subprocess.Popen[bytes]":
        with open(self.root / "log", "ab") as log:
            command = [os.environ["FABRIC_BENCH"], *words.split()]
            self.children.append(subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log, start_new_session=True))
        return self.children[-1]

    def connect(self, number: int) -> HTTPSConnection:
        return HTTPSConnection(self.hosts[number], 7470, context=self.tls, timeout=30)

    def get(self, connection: HTTPSConnection, path: str) -> tuple[int, bytes]:
        try:
            connection.request("GET", f"/api/{path}", headers={"Authorization": f"Bearer {self.token}"})
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, HTTPException):
            connection.close()
            return 0, b""

    def up(self) -> None:
        for number in self.hosts:
            self.start(f"cluster server team/server-{number}.toml --dir data-{number}")
        if not until(lambda: all(self.get(self.connect(it), "health")[0] == 200 for it in self.hosts), 90):
            end(2, "the cluster did not start")

    def file_with_only(self, number: int) -> Path:
        """Returns a cluster's file with which a command or a worker first calls that server."""
        path, servers = self.root / f"only-{number}.toml", f'servers = ["https://{self.hosts[number]}:7470"]'
        path.write_text(re.sub(r"(?s)servers = \[.*?\]", servers, self.file.read_text(), count=1))
        return path


@contextlib.contextmanager
def cluster_of(count: int) -> Iterator[Cluster]:
    """Sets up a cluster, and afterwards ends all that it has started."""
    os.environ["FABRIC_BENCH_CLUSTER"] = ""
    with tempfile.TemporaryDirectory(prefix="fabric-repro-", ignore_cleanup_errors=True) as folder:
        cluster = Cluster(Path(folder), count)
        try:
            yield cluster
        finally:
            for child in cluster.children:
                if child.poll() is None:
                    os.killpg(child.pid, signal.SIGKILL)
                child.wait()
