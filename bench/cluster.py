#!/usr/bin/env python3
"""Measures a local cluster, for docs/benchmarks.md. It needs Python 3.11.

bench/cluster.py throughput --workers 1000 --runs 10000
bench/cluster.py rate --workers 600 --servers 6 --server-cores 0 1 2 3 4 5
bench/cluster.py overload --workers 60 --server-cores 0
bench/cluster.py crowd --workers 1000 --runs 1500
bench/cluster.py waits --workers 2 --scenario scenarios/kestrel.toml
bench/cluster.py windows --workers 16 --scenario scenarios/llama-70b.toml
bench/cluster.py listing --runs 100000
bench/cluster.py faults
bench/cluster.py losses
bench/cluster.py shares --workers 3
bench/cluster.py uneven --speeds 1 0.6 0.33 --payloads 1024 1024 2048 4096 4096
bench/cluster.py accept --runs 500000
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import pathlib
import shutil
import signal
import statistics
import subprocess
import tempfile
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

SCENARIO = """schemes = ["dcqcn"]
[topology]
kind = "star"
hosts = 9
[[reads]]
servers = 8
clients = 1
bytes = "256KiB"
"""
# Its progress is even, and it simulates about 1 s of traffic in 1 s of CPU time.
LONG = """name = "long-{seconds}"
schemes = ["dcqcn"]
topology = {{ kind = "star", hosts = 9 }}
reads = [{{ servers = 8, clients = 1, count = {count}, within = "{seconds}s", bytes = "4MB" }}]
"""
THERE = "--cluster c/cluster.toml"
# Longer than the 15 s within which work must resume.
FAULT_SECONDS = 20
# A busy server may be missing from a status, so they are noted before the load begins.
servers: list[dict] = []


def call(args):
    done = subprocess.run([options.binary, *args.split()], check=True, stdout=subprocess.PIPE)
    return done.stdout


def timed(args):
    started = time.time()
    call(args)
    return time.time() - started


def up():
    flags = f"--servers {options.servers} --workers {options.workers} --threads 1 --as-separate-machines"
    took = timed(f"cluster up --local --dir c {flags}")
    for server, core in zip(status()["servers"], itertools.cycle(options.server_cores)):
        for pid in server["pid"], server["etcd_pid"]:
            subprocess.run(["taskset", "-a", "-c", "-p", str(core), str(pid)], check=True, stdout=subprocess.DEVNULL)
    return took


def status():
    return json.loads(call("cluster status --json --dir c"))


def all_runs():
    return json.loads(call(f"runs list --json --limit 10000000 {THERE}"))["runs"]


def commit_times(runs):
    endings = (attempt["ending"] for run in runs for attempt in run["attempts"])
    commits = (it["at"] for it in endings if it and it["cause"] == "committed")
    return sorted(datetime.fromisoformat(it).timestamp() for it in commits)


def cpu_seconds(cluster: dict) -> dict[str, float]:
    """The CPU time so far of each kind of process in a status. A worker's includes its runs, ended or not."""
    kinds = {it["pid"]: "servers" for it in cluster["servers"]} | {it["etcd_pid"]: "etcd" for it in cluster["servers"]}
    workers = {it["pid"] for it in cluster["workers"]}
    spent = dict.fromkeys(["servers", "etcd", "workers and runs"], 0.0)
    for path in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            pid, fields = int(path.name), (path / "stat").read_text().rsplit(")", 1)[1].split()
            if kind := "workers and runs" if workers & {pid, int(fields[1])} else kinds.get(pid):
                spent[kind] += sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
    return spent


def throughput():
    print(f"up: {up():.1f} s")
    took = timed(f"sweep scenario.toml --seeds {options.runs} --out sweep {options.flags} {THERE}")
    now = status()
    spent = cpu_seconds(now)
    print(f"{options.runs} runs in {took:.1f} s: {options.runs / took:.0f} a second")
    print("CPU ms for each run:", {k: round(1000 * v / options.runs, 1) for k, v in spent.items()})
    searches = [timed(f"runs list nothing-has-this {THERE}") for _ in range(5)]
    print(f"a search that finds nothing: {1000 * statistics.median(searches):.0f} ms")
    runs = all_runs()
    commits = commit_times(runs)
    middle = commits[len(commits) // 10 : -len(commits) // 10]
    print(f"without the first and the last tenth: {len(middle) / (middle[-1] - middle[0]):.0f} a second")
    stores = [pathlib.Path("c", it["name"], "store") for it in now["servers"]]
    fullest = max(sum(it.stat().st_size for it in store.rglob("*") if it.is_file()) for store in stores)
    print(f"the fullest store has {fullest / options.runs / 1000:.1f} kB for each run")
    attempts = [attempt for run in runs for attempt in run["attempts"]]
    print(
        f"{sum(run['result']['summary']['saved'] for run in runs)} saved, {len(attempts)} attempts,",
        f"by {len({attempt['worker'] for attempt in attempts})} workers",
    )


def report_rate(when: str) -> None:
    """Prints how many runs the sweep ends in a second, after it has had 5 s to settle."""

    def look() -> tuple[float, int, dict[str, float]]:
        sweep = json.loads(call(f"sweeps list --json {THERE}"))[0]
        return time.time(), sweep["runs"] - sweep["queued"] - sweep["running"], cpu_seconds(cluster)

    cluster = {**status(), "servers": servers}
    time.sleep(5)
    began, before, spent_before = look()
    time.sleep(15)
    now, after, spent = look()
    lost = sum(log.read_text().count("joining again") for log in pathlib.Path("c").glob("worker-*.log"))
    each = {k: round(1000 * (v - spent_before[k]) / max(after - before, 1), 1) for k, v in spent.items()}
    rate = (after - before) / (now - began)
    print(f"{when}: {rate:.0f} runs a second, {lost} leases lost, CPU ms for each: {each}", flush=True)


def rate() -> None:
    """Measures the steady rate of a sweep, which must have runs for 20 s."""
    up()
    servers.extend(status()["servers"])
    call(f"sweep scenario.toml --seeds {options.runs} --out sweep --detach {options.flags} {THERE}")
    while not status()["running"]:
        time.sleep(0.5)
    report_rate(f"{options.workers} workers")


def overload():
    """Has `--workers` saturate the servers, then three and ten times as many, and then pauses the servers for 6 s."""
    rate()
    for workers in 3 * options.workers, 10 * options.workers:
        options.workers = workers
        up()
        report_rate(f"{workers} workers")
    pids = [pid for it in servers for pid in (it["pid"], it["etcd_pid"])]
    for how, seconds in (signal.SIGSTOP, 6), (signal.SIGCONT, 0):
        for pid in pids:
            os.kill(pid, how)
        time.sleep(seconds)
    report_rate("after the pause")
    call("sweep --cancel sweep")


def runs_of(workers: set[int]) -> list[int]:
    runs: list[int] = []
    for pid in workers:
        with contextlib.suppress(OSError):
            runs += map(int, pathlib.Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
    return runs


def signal_own(pids: list[int], how: signal.Signals, min_cpu_seconds: float = 0) -> None:
    """A process may have ended, and another have its id by now. So each is opened, and must be in our folder."""
    for pid in pids:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            process = os.open(f"/proc/{pid}", os.O_DIRECTORY)
            stack.callback(os.close, process)
            with open(os.open("stat", os.O_RDONLY, dir_fd=process)) as stat:
                ticks = sum(map(int, stat.read().rsplit(")", 1)[1].split()[11:13]))
            is_ours = pathlib.Path(os.readlink("cwd", dir_fd=process)).is_relative_to(os.getcwd())
            if is_ours and ticks >= min_cpu_seconds * os.sysconf("SC_CLK_TCK"):
                signal.pidfd_send_signal(process, how)


@contextlib.contextmanager
def runs_held_back() -> Iterator[None]:
    """Stops the workers' runs for all but 10 ms in a few seconds, so that one machine can hold a thousand.
    A run is left alone for its first 0.1 s of CPU time."""
    workers, is_over = {it["pid"] for it in status()["workers"]}, threading.Event()

    def hold_back() -> None:
        for turn in itertools.cycle(range(20)):
            runs = runs_of(workers)
            signal_own(runs, signal.SIGSTOP, min_cpu_seconds=0.1)
            if is_over.wait(0.1):
                return
            signal_own(runs[turn::20], signal.SIGCONT)
            time.sleep(0.01)
            signal_own(runs[turn::20], signal.SIGSTOP, min_cpu_seconds=0.1)

    threading.Thread(target=hold_back, daemon=True).start()
    try:
        yield
    finally:
        is_over.set()


def crowd() -> None:
    """Shows what long runs on many workers cost the servers, and how long another owner's tiny run then takes.
    It needs a machine of its own."""
    print(f"up: {up():.1f} s")
    cluster = status()
    with runs_held_back():
        sweep = start(f"sweep {long_scenario(options.seconds)} --seeds {options.runs} --out sweep {THERE}")
        time.sleep(15)
        for seed in range(1, 5):
            began, before = time.time(), cpu_seconds(cluster)
            start(f"run scenario.toml --seed {seed} --out dee-{seed} {THERE}", "dee").wait()
            tiny, asked = time.time() - began, timed("cluster status --json --dir c")
            time.sleep(max(0, began + 10 - time.time()))
            took, now = time.time() - began, status()
            cores = {kind: round((spent - before[kind]) / took, 2) for kind, spent in cpu_seconds(cluster).items()}
            lost = sum(log.read_text().count("joining again") for log in pathlib.Path("c").glob("worker-*.log"))
            print(f"{now['running']} runs under way, {lost} leases lost; cores in use: {cores}")
            print(f"  a tiny run took {tiny:.2f} s and `status` {asked:.2f} s; {load()}", flush=True)
        causes = Counter(it["ending"] and it["ending"]["reason"] for run in all_runs() for it in run["attempts"])
        print("attempts, by why they ended:", dict(causes))
        sweep.kill()
        call("sweep --cancel sweep")
        time.sleep(5)


def waits():
    """Times small runs while a sweep of `--scenario` holds every worker."""
    up()
    call(f"sweep {options.scenario} --seeds 20 --metrics-only --out sweep --detach {THERE}")
    while status()["running"] < options.workers:
        time.sleep(0.5)
    os.environ["FABRIC_BENCH_USER"] = "another"
    times = sorted(timed(f"run scenario.toml --seed {seed} --out small-{seed} {THERE}") for seed in range(1, 101))
    print(f"of 100 whole commands, the median took {times[50]:.2f} s and the slowest {times[-1]:.2f} s")
    call("sweep --cancel sweep")


def windows():
    """Times a sampled run of `--scenario` on as many threads as there are workers, and then on the workers."""

    def report(out, flags):
        took = timed(f"run {options.scenario} --engine sampled {options.flags} --out {out} {flags}")
        summaries = [json.loads(it.read_text()) for it in sorted(pathlib.Path(out).glob("*/*/summary.json"))]
        print(f"{out}: {took:.1f} s,", *(f"{it['digest'][:8]} on {it['placement']}" for it in summaries), flush=True)

    report("threads", f"--threads {options.workers}")
    up()
    report("workers", THERE)
    for log in pathlib.Path("c").glob("worker-*.log"):
        print(*(line for line in log.open() if "helpers did" in line), sep="", end="")


def listing():
    """This script stands in for the workers, and commits one real run's result for every run."""
    options.workers = 1
    up()
    call(f"sweep scenario.toml --out first {THERE}")
    result, build = all_runs()[0]["result"], status()["build"]
    os.kill(status()["workers"][0]["pid"], signal.SIGTERM)
    cluster = tomllib.load(open("c/cluster.toml", "rb"))
    headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "application/json"}
    command = f"sweep scenario.toml --seeds {options.runs} --out sweep {THERE}"
    sweep = subprocess.Popen([options.binary, *command.split()], stdout=subprocess.DEVNULL)

    def work(number):
        server = http.client.HTTPConnection(cluster["servers"][number % 3].removeprefix("http://"))

        def post(path, **request):
            server.request("POST", f"/api/workers/{path}", json.dumps(request), headers)
            response = server.getresponse()
            answer = json.loads(response.read())
            return answer if response.status == 200 else None

        about = {"name": f"w{number}", "machine": "", "pid": 0, "threads": 1, "progress": []}
        while sweep.poll() is None:
            worker = post("join", build=build, status=about)
            for claim in range(100):
                given = worker and post("claim", build=build, worker=worker, claim=claim)
                if not given:
                    break
                post("commit", attempt=given["attempt"], result=result)
                if claim % 4 == 0:
                    post("heartbeat", worker=worker, attempts=[], next_claim=claim + 1)

    with ThreadPoolExecutor(90) as pool:
        list(pool.map(work, range(90)))
    print(f"the sweep ended with {sweep.returncode}; the load average is {os.getloadavg()[0]:.0f}")
    some = json.loads(call(f"runs list --json {THERE}"))["runs"][0]["key"][:12]
    for args in [
        "runs list",
        "runs list dcqcn --state finished",
        "runs list nothing-has-this",
        f"runs show {some}",
        "sweeps list",
    ]:
        median = statistics.median(timed(f"{args} {THERE}") for _ in range(5))
        print(f"{args}: {1000 * median:.0f} ms")
    call("cluster down --dir c")
    print(f"up again: {up():.1f} s")
    call("cluster down --dir c")
    shutil.rmtree("c/server-1")
    print(f"up again with one disk wiped: {up():.1f} s")


def faults():
    def server(is_leader):
        found = next(it for it in status()["servers"] if it["is_leader"] == is_leader)
        return [found["pid"], found["etcd_pid"]]

    def workers():
        return [it["pid"] for it in status()["workers"]]

    def everything():
        return [it["pid"] for it in status()["servers"]] + workers()

    up()
    call(f"sweep scenario.toml --seeds {options.runs} --out sweep --detach {THERE}")
    began = {}
    for name, how, pick in [
        ("kill a follower", signal.SIGKILL, lambda: server(False)[:1]),
        ("kill the leader", signal.SIGKILL, lambda: server(True)[:1]),
        ("stop a follower", signal.SIGSTOP, lambda: server(False)),
        ("stop the leader", signal.SIGSTOP, lambda: server(True)),
        ("stop the leader and a worker", signal.SIGSTOP, lambda: server(True) + workers()[:1]),
        ("kill everything, and start it again", signal.SIGKILL, everything),
    ]:
        pids = pick()
        began[name] = time.time()
        for pid in pids:
            os.kill(pid, how)
        if pick is everything:
            time.sleep(0.2)
            up()
        time.sleep(FAULT_SECONDS)
        for pid in pids if how == signal.SIGSTOP else []:
            os.kill(pid, signal.SIGCONT)
        print(f"{name}: whole again {up():.1f} s after it ended")
        time.sleep(3)
    call("sweep --cancel sweep")
    runs = all_runs()
    commits = commit_times(runs)
    for name, start in began.items():
        times = [start, *(it for it in commits if start < it < start + FAULT_SECONDS), start + FAULT_SECONDS]
        gap = max(later - earlier for earlier, later in zip(times, times[1:]))
        print(f"{name}: at most {gap:.1f} s without a result; {len(times) - 2} in {FAULT_SECONDS} s")


def start(args: str, owner: str = "ann") -> subprocess.Popen[bytes]:
    env, quiet = {**os.environ, "FABRIC_BENCH_USER": owner}, subprocess.DEVNULL
    return subprocess.Popen([options.binary, *args.split()], env=env, stdout=quiet, stderr=quiet, process_group=0)


def long_scenario(seconds: int, name: str = "long") -> str:
    pathlib.Path(f"{name}.toml").write_text(LONG.format(seconds=seconds, count=200 * seconds))
    return f"{name}.toml"


@contextlib.contextmanager
def worker(name: str, speed: float = 1) -> Iterator[subprocess.Popen[bytes]]:
    """A worker of one core. One of a lower speed is stopped for part of every 30 ms, along with its runs."""
    process = start(f"cluster worker --threads 1 --name {name} --machine {name} --scratch . {THERE}")

    def throttle() -> None:
        while speed < 1 and process.poll() is None:
            pids = [process.pid, *runs_of({process.pid})]
            for how, share in (signal.SIGSTOP, 1 - speed), (signal.SIGCONT, speed):
                signal_own(pids, how)
                time.sleep(0.03 * share)

    threading.Thread(target=throttle, daemon=True).start()
    try:
        yield process
    finally:
        if process.poll() and name != "first":
            print(f"{name} ended early, with {process.returncode}, so these figures do not count")
        process.kill()
        process.wait()


def spans(run: dict) -> list[tuple[float, float]]:
    """When each attempt began and ended."""

    def seconds(stamp: str | None) -> float:
        return datetime.fromisoformat(stamp).timestamp() if stamp else time.time()

    return [(seconds(it["started"]), seconds(it["ending"] and it["ending"]["at"])) for it in run["attempts"]]


def load() -> str:
    return f"the load average is {os.getloadavg()[0]:.0f}"


def losses() -> None:
    """Ends a run's worker at several times, and says how much of the run's work the next attempt repeats."""
    options.workers = 0
    up()
    for seed, (how, after) in enumerate([(signal.SIGKILL, 19), (signal.SIGKILL, 25), (signal.SIGTERM, 15)], 1):
        with worker("first") as first:
            run = start(f"run {long_scenario(60)} --seed {seed} --out {seed} {THERE}")
            time.sleep(after)
            began = time.time()
            first.send_signal(how)
            first.wait()
            took = time.time() - began
            stored = max((it.stat().st_mtime for it in pathlib.Path("c").glob("*/pending/*/*/latest")), default=0)
        with worker("second"):
            run.wait()
        summary = json.loads(pathlib.Path(f"{seed}/dcqcn/seed-{seed}/summary.json").read_text())
        lost = min(after, max(0, began - stored))
        print(f"{how.name} after {after} s: it ended in {took:.2f} s, {lost:.1f} s were lost, and the run went on from")
        print(f"  {(summary['resumed_from_ns'] or 0) / 1e9:.1f} of 60 simulated seconds; {load()}", flush=True)


def shares() -> None:
    """Ann's long `run` has every core. Bob brings a sweep of long runs, Cy one of short runs, and Dee tiny runs."""
    up()
    commands = [start(f"run {long_scenario(2000)} --seeds {options.workers + 1} --out ann {THERE}")]
    time.sleep(10)
    commands.append(start(f"sweep long.toml --seed 100 --seeds 20 --out bob {THERE}", "bob"))
    commands.append(start(f"sweep {long_scenario(1, 'short')} --seeds 2000 --out cy {THERE}", "cy"))
    time.sleep(15)
    began, waits = time.time(), []
    for seed in range(1, 21):
        asked = time.time()
        start(f"run scenario.toml --seed {seed} --out dee-{seed} {THERE}", "dee").wait()
        waits.append(time.time() - asked)
        time.sleep(max(0, began + 3 * seed - time.time()))
    ended, runs = time.time(), all_runs()
    for owner in "ann", "bob", "cy":
        own = [span for run in runs if run["owner"] == owner for span in spans(run)]
        held = sum(max(0, min(end, ended) - max(since, began)) for since, end in own)
        print(f"{owner}: {held / (ended - began):.2f} cores over {ended - began:.0f} s, in {len(own)} attempts")
    print(f"tiny commands took {statistics.median(waits):.2f} s, and at most {max(waits):.2f} s; {load()}")
    for command in commands:
        command.kill()


def uneven() -> None:
    """Times a verdict on workers of these `--speeds`, of which the slowest is there first. It has a scheme for each of
    the `--payloads`, and smaller packets cost more."""
    labels, works = [f"p{payload}-{number}" for number, payload in enumerate(options.payloads)], []
    with open(long_scenario(options.seconds), "a") as file:
        for label, payload in zip(labels, options.payloads):
            file.write(f'[scheme.{label}]\nbase = "dcqcn"\nset.packet.payload = "{payload}B"\n')
    for process in [start(f"run long.toml --scheme {label} --threads 1 --out {label}") for label in labels]:
        usage = os.wait4(process.pid, 0)[2]
        works.append(usage.ru_utime + usage.ru_stime)
    works.sort(reverse=True)
    speeds = sorted(options.speeds, reverse=True)
    options.workers = 0
    up()
    with contextlib.ExitStack() as stack:
        stack.enter_context(worker("slowest", speeds[-1]))
        began, run = time.time(), start(f"run long.toml --scheme {','.join(labels)} --seeds 1 --out there {THERE}")
        time.sleep(0.5)
        for number, speed in enumerate(speeds[:-1]):
            stack.enter_context(worker(f"worker-{number}", speed))
        run.wait()
        took, runs = time.time() - began, all_runs()
        cluster = json.loads(call(f"cluster status --json {THERE}"))
        spent = {
            it["name"]: cpu_seconds({"servers": [], "workers": [it]})["workers and runs"] for it in cluster["workers"]
        }

    def best(speeds: list[float]) -> float:
        return max(sum(works[:count]) / sum(speeds[:count]) for count in range(1, len(works) + 1))

    def seconds_busy(name: str) -> float:
        own = [span for run in runs for it, span in zip(run["attempts"], spans(run)) if it["worker"] == name]
        total = last = 0.0
        for since, end in sorted(own):
            total, last = total + max(0, end - max(since, last)), max(last, end)
        return total

    # A busy machine gives workers less than their speeds. These figures also count waits for a move as slowness.
    got = sorted((cpu / max(seconds_busy(name), 1) for name, cpu in spent.items()), reverse=True)
    print(f"runs of {', '.join(f'{it:.0f}' for it in works)} CPU seconds took {took:.1f} s; {load()}")
    print(f"  {took / best(speeds):.2f} times the best at the speeds that were asked for")
    print(f"  {took / best(got):.2f} times the best at those that the workers got:", *(f"{it:.2f}" for it in got))
    print(f"  the workers spent {sum(spent.values()):.0f} CPU seconds, against {sum(works):.0f} alone")
    for run in runs:
        steps = (f"{it['worker']} {a - began:.0f}-{b - began:.0f}" for it, (a, b) in zip(run["attempts"], spans(run)))
        print(f"  {run['scheme']}:", ", ".join(steps))
    if options.with_faults:
        uneven_with_faults(labels, took)


def uneven_with_faults(labels: list[str], usual: float) -> None:
    """Repeats that verdict under another name, and kills a fifth of the workers and a server half-way."""
    speeds, server = sorted(options.speeds), status()["servers"][0]
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(worker("first", speed)) for speed in speeds]
        began = time.time()
        run = start(f"run long.toml --set name=again --scheme {','.join(labels)} --seeds 1 --out again {THERE}")
        time.sleep(usual / 2)
        signal_own([server["pid"], *(it.pid for it in workers[2::5])], signal.SIGKILL)
        run.wait()
        took = time.time() - began

    def digests(out: str) -> list[str]:
        return [json.loads(it.read_text())["digest"] for it in sorted(pathlib.Path(out).glob("*/*/summary.json"))]

    print(f"with a server and workers of speeds {speeds[2::5]} killed: {took:.1f} s, {took / usual:.2f} times as long;")
    print(f"  the digests are {'the same' if digests('again') == digests('there') != [] else 'NOT the same'}")


def accept() -> None:
    """Times a large sweep until the cluster has accepted it."""
    options.workers = 0
    up()
    values = ",".join(f"{8000 + it}kB" for it in range(options.runs // 100))
    began = time.time()
    sweep = start(f"sweep scenario.toml --vary switch.buffer={values} --seeds 100 --out sweep {THERE}")
    while sweep.poll() is None and not json.loads(call(f"sweeps list --json {THERE}")):
        time.sleep(0.5)
    took = time.time() - began
    time.sleep(5)
    os.kill(sweep.pid, signal.SIGKILL)
    usage = os.wait4(sweep.pid, 0)[2]
    print(f"accepted after {took:.1f} s; the client took {usage.ru_utime + usage.ru_stime:.1f} CPU seconds and")
    print(f"  {usage.ru_maxrss / 1e6:.2f} GB; the others' CPU seconds: {cpu_seconds(status())}; {load()}")


OF_SHORT_RUNS = throughput, rate, overload, waits, listing, faults, accept
TRIALS = {trial.__name__: trial for trial in (*OF_SHORT_RUNS, crowd, windows, losses, shares, uneven)}
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("what", choices=TRIALS)
parser.add_argument("--servers", type=int, default=3)
parser.add_argument("--server-cores", type=int, nargs="*", default=[], help="give these to the servers, in turn")
parser.add_argument("--scenario", type=os.path.abspath)
parser.add_argument("--flags", default="", help="for the sweep or the run, as in --flags=--metrics-only")
parser.add_argument("--workers", type=int, default=4)
parser.add_argument("--speeds", type=float, nargs="+", default=[1, 0.6, 0.33], help="of workers, up to 1")
parser.add_argument("--with-faults", action="store_true", help="repeat an uneven verdict with faults")
parser.add_argument("--payloads", type=int, nargs="+", default=[1024, 1024, 2048, 4096, 4096])
parser.add_argument("--seconds", type=int, default=20, help="of traffic")
parser.add_argument("--runs", type=int, default=50000)
parser.add_argument("--binary", type=os.path.abspath, default="target/release/fabric-bench")
options = parser.parse_args()
os.sched_setaffinity(0, os.sched_getaffinity(0) - set(options.server_cores))
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    open("scenario.toml", "w").write(SCENARIO)
    try:
        TRIALS[options.what]()
    finally:
        call("cluster down --dir c")
