"""What is timed, and what each figure should reach."""

from dataclasses import dataclass, field
from functools import cache
from typing import Callable, Optional

from . import inputs
from .builds import WORK


@dataclass(frozen=True)
class Goal:
    """A bound on a case's median: at least for yardsticks, and at most for any other figure."""

    figure: str
    must: float
    aim: Optional[float] = None
    # The figure is taken as a ratio to the best of these cases...
    over_cases: tuple = ()
    # ...or to the same case in this build.
    over_build: Optional[str] = None


@dataclass
class Case:
    name: str
    about: str
    # Cases with the same input must give the same digests.
    input: str
    # Called when the case is run, since it may have to write a file.
    arguments: Callable[[], list]
    flags: list
    goals: list = field(default_factory=list)
    # Processes that spin beside the command.
    neighbours: int = 0
    # Where it goes on the plots of scaling.
    threads: Optional[int] = None
    hosts: Optional[int] = None


def every_case(cores, is_short, reference):
    shrink = 8 if is_short else 1
    return [
        *_kestrel(cores, shrink),
        *_reference(reference / "clos2048-mixed"),
        *_uneven(shrink),
        *_pods(shrink),
        *_cables(shrink),
        *_crowded(cores, shrink),
    ]


def _flags(schemes, threads=None):
    return ["--scheme", schemes] + (["--threads", str(threads)] if threads else [])


def _on_kestrel(shrink, name, about, flags, *goals, **more):
    return Case(name, about, "kestrel", lambda: inputs.kestrel(4, shrink), flags, goals, **more)


def _kestrel(cores, shrink):
    alone = Goal("yardsticks", 0.5, 0.8)
    shared = Goal("yardsticks", 6, 12), Goal("peak_mb", 500, 250), Goal("startup_percent", 2, 1)
    for scheme in "dcqcn", "hpcc":
        is_plotted = scheme == "hpcc"
        yield _on_kestrel(
            shrink,
            f"kestrel-1-{scheme}",
            "Kestrel on one thread",
            _flags(scheme, 1),
            alone,
            threads=1 if is_plotted else None,
        )
        place = {"threads": cores, "hosts": inputs.HOSTS} if is_plotted else {}
        yield _on_kestrel(shrink, f"kestrel-{scheme}", "Kestrel on every core", _flags(scheme), *shared, **place)
    yield _on_kestrel(
        shrink, "kestrel-both", "Kestrel's two schemes on every core", _flags("dcqcn,hpcc"), Goal("yardsticks", 8, 15)
    )
    for threads in (n for n in (2, 4, 8, 16, 24, 32, 64) if n < cores):
        yield _on_kestrel(
            shrink, f"threads-{threads}", f"Kestrel on {threads} threads", _flags("hpcc", threads), threads=threads
        )
    yield _on_kestrel(
        shrink,
        "per-node",
        "Kestrel with a process for each node",
        _flags("hpcc") + ["--processes", "per-node"],
        Goal("seconds", 1 / 2, 1 / 5, over_build="baseline"),
    )


def _reference(folder):
    files = ["--topology", folder / "topology.txt", "--flows", folder / "flows.txt"]
    for scheme in ("dcqcn", "hpcc") if folder.is_dir() else ():
        yield Case(
            f"clos2048-{scheme}",
            "clos2048-mixed as HPCC's ns-3 runs it, on one thread",
            "clos2048-mixed",
            lambda: [*files, "--profile", "hpcc-ns3"],
            _flags(scheme, 1),
            [Goal("yardsticks", 0.4, 0.7)],
        )


def _uneven(shrink):
    for shape in inputs.chains, inputs.graph:
        name = f"uneven-{shape.__name__}"

        @cache
        def arguments(name=name, shape=shape):
            return [inputs.KESTREL, "--flows", inputs.written(WORK / f"{name}.csv", shape(shrink))]

        goals = [Goal("yardsticks", 3, 8), Goal("seconds", 1, over_cases=(f"{name}-1",))]
        about = "dependent messages, hot hosts and a quiet tail"
        yield Case(name, f"{about}, on every core", name, arguments, _flags("hpcc"), goals)
        yield Case(f"{name}-1", f"{about}, on one thread", name, arguments, _flags("hpcc", 1))


def _pods(shrink):
    cost = Goal("ns_per_transmission", 1.5, 1.1, over_cases=("kestrel-hpcc",))
    largest = [Goal("peak_mb", 8000, 4000), Goal("startup_percent", 2, 1)]
    for pods, goals in (16, [cost]), (64, [cost, *largest]):
        name, hosts = f"pods-{pods}", pods * inputs.HOSTS_PER_POD
        yield Case(
            name,
            f"Kestrel grown to {hosts:,} hosts",
            name,
            lambda pods=pods: inputs.kestrel(pods, shrink),
            _flags("hpcc"),
            goals,
            hosts=hosts,
        )


def _cables(shrink):
    def drawn():
        return ["--topology", inputs.written(WORK / "cables.txt", inputs.drawn_cables())]

    for name, about, cables in [
        ("cables-tiered", "5, 50 and 500 ns, by tier", inputs.tiered_cables),
        ("cables-drawn", "5 ns to hosts, and 50 to 500 ns at random between switches", drawn),
    ]:
        # A topology file takes none of the keys of a Clos.
        def arguments(cables=cables):
            return [inputs.KESTREL, *inputs.settings(inputs.load(4, shrink)), *cables()]

        yield Case(name, f"Kestrel with cables of {about}", name, arguments, _flags("hpcc"), [Goal("yardsticks", 4)])


def _crowded(cores, shrink):
    def no_cliff(*others):
        return Goal("seconds", 1.3, over_cases=others)

    yield _on_kestrel(
        shrink,
        "oversubscribed",
        "Kestrel on twice as many threads as cores",
        _flags("hpcc", 2 * cores),
        no_cliff("kestrel-hpcc", "threads-*"),
    )
    for busy in sorted({1, max(1, cores // 4), max(1, cores // 2)} - {cores}):
        name, about = f"neighbour-{busy}", f"Kestrel beside {busy} spinning"
        yield _on_kestrel(
            shrink, name, f"{about}, on every core", _flags("hpcc"), no_cliff(f"{name}-fitted"), neighbours=busy
        )
        yield _on_kestrel(
            shrink,
            f"{name}-fitted",
            f"{about}, on the cores that are left",
            _flags("hpcc", cores - busy),
            neighbours=busy,
        )
