"""What the study runs. The result is plain data, from which the page and the picture are made."""

import dataclasses
import functools
import pathlib
import tomllib

from . import cuts, standings

SCENARIOS = pathlib.Path(__file__).resolve().parents[2] / "scenarios"
KESTREL = SCENARIOS / "kestrel.toml"
LEAN = SCENARIOS / "kestrel-lean.toml"

PAIR = ["dcqcn", "hpcc"]

# A load that is removed frees its hosts, which moves the jobs. Reads of one byte keep the placement.
TINY_READS = ["reads.bytes=1B"]

# These keys turn on what docs/schemes/hardware.md lists as special hardware.
OF_SPECIAL = [
    *["routing.balance", "switch.trimming", "switch.fast_cnp"],
    *["nic.path_selection", "nic.recovery", "nic.ack_priority"],
]

# Trimming needs selective repeat, and is meant for NSCC with spraying. Its rivals get the same NICs.
TRANSPORT_SCHEME = "nscc"
TRANSPORT = ["nic.recovery=selective-repeat", "nic.path_selection=reps"]
DROPS = ["priorities.lossless=[]"]
TRIMMING = [*DROPS, "switch.trimming.enabled=true"]
FABRICS = {"PFC": [], "trimming": TRIMMING, "drops": DROPS}

# The nearest that we have to the control of NVIDIA's newer NICs.
RTT_SCHEME = "doca-rtt"

# Features of newer switches. Each is tried alone, under DCQCN's defaults and with the study's answer.
FEATURES = {"fast CNP": ["switch.fast_cnp.enabled=true"], "credits in place of PFC": ["cbfc.enabled=true"]}


@dataclasses.dataclass
class Search:
    scheme: str
    # Completes the scheme's name in a sentence.
    title: str
    # The settings that it starts from, and how a sentence names them.
    given: list = dataclasses.field(default_factory=list)
    given_words: list = dataclasses.field(default_factory=list)
    flags: list = dataclasses.field(default_factory=list)


# Splitting NCCL's slices over 16 QPs makes 16 times the messages, and a run of several minutes on eight cores.
# So every search is given at most 4 QPs, with or without splitting.
_SPLIT = "nccl.ib_split_data_on_qps"
_SPLIT_TITLE = "4 QPs for each connection, with NCCL splitting each slice over them"
FEW_QPS = [
    *["--vary", "nic.qps=1,2,4", "--set", f'advise.pin=["{_SPLIT}"]'],
    *["--set", f'advise.options=[{{ name = "{_SPLIT_TITLE}", set = ["nic.qps=4", "{_SPLIT}=true"] }}]'],
]

# The searches, in the order in which their answers are preferred. That is by how little Kestrel must buy or give up.
STANDARD, SPECIAL = "standard", "special"
SEARCHES = {
    STANDARD: Search("dcqcn", "on standard hardware", flags=["--pin", ",".join(OF_SPECIAL)]),
    SPECIAL: Search("dcqcn", "on any hardware"),
    "trimming": Search(
        TRANSPORT_SCHEME,
        "with trimming",
        TRANSPORT + TRIMMING,
        ["spraying NICs with selective repeat", "trimming in place of PFC"],
        ["--vary", "switch.trimming.threshold_bdps=1,2,4,8"],
    ),
    "hpcc": Search("hpcc", "on any hardware"),
}


@dataclasses.dataclass
class Assumption:
    title: str
    sets: list
    # Whether DCQCN and HPCC are compared under it too, which triples its runs.
    on_pair: bool = False
    scenario: pathlib.Path = KESTREL


_NO_SPINE = 'faults=[{ kind = "link_down", a = "leaf-0", b = "spine-0", at = "0ms" }]'
# Its fault depends on where and when the answer's traffic flows.
CUT = Assumption("an uplink that fails in the middle of the run", [])

ASSUMPTIONS = [
    Assumption("the watchdog of real switches", ["watchdog.action=drop", "watchdog.detection_time=200ms"], True),
    Assumption("one CNP interval for a whole port", ["nic.cnp_interval_scope=port"], True),
    Assumption(
        "switches and NICs that take 1.4 µs each",
        ["switch.latency=1.4us", "nic.send_latency=1.4us", "nic.receive_latency=1.4us"],
        True,
    ),
    Assumption("a buffer of 32 MiB", ["switch.buffer=32MiB"], True),
    Assumption("a Tomahawk 4", ["switch.preset=tomahawk-4"]),
    Assumption("the oversubscribed fabric of `kestrel-lean`", [], True, LEAN),
    Assumption("a quarter of the ranks out of place", ["training.placement=scheduler", "training.fragmentation=0.25"]),
    Assumption("a leaf without one of its spines", [_NO_SPINE, "routing.reconvergence=0ms"]),
    CUT,
    Assumption("20% more load", ["load_scale=1.2"]),
]

# The reduced study has the same form on 64 hosts.
_SMALL = [
    *["topology.hosts_per_leaf=8", "topology.leaves=8", "topology.spines=4", "topology.core=2", "topology.pods=2"],
    *["training.jobs=2", "training.ranks=16", "training.bytes=8MiB", "training.fragmentation=0.1"],
    *["reads.servers=16", "reads.clients=4", "reads.fan_in=16", "reads.count=2", "reads.within=1ms"],
    *["background.hosts=8", "background.bytes=128KiB", "background.duration=1ms"],
]
QUICK = {KESTREL: _SMALL, LEAN: [*_SMALL, "topology.leaf_uplinks=2", "topology.spine_uplinks=4"]}


def run(program, base):
    """Does every run. `base` has, for each scenario file, the settings that apply to all its runs."""
    schemes = program.schemes()
    results = _run_scenario(program, base, [it["name"] for it in schemes])
    searches = results["searches"]
    answer = choose(searches)

    comparisons = {}
    # HPCC cannot spray, so the changes that both of the pair can be given are those of standard hardware.
    if shared := sets_of(searches[STANDARD]):
        comparisons["same changes"] = (KESTREL, PAIR, base[KESTREL] + shared)
        comparisons["hpcc with both"] = (KESTREL, ["hpcc"], base[KESTREL] + sets_of(searches["hpcc"]) + shared)
    if searches[answer]["standing"]:
        on_sale = [it["name"] for it in schemes if it["hardware"]["availability"] != "not_on_sale"]
        results["cut"] = cuts.find(program, program.advised(answer), searches[answer]["standing"]["scheme"])
        comparisons |= _of_answer(program.advised(answer), base, searches[answer], on_sale, results["cut"])
        results["not_exported"] = program.export(program.advised(answer))
        results["advised"] = program.advised(answer).read_text(encoding="utf-8")
    results["verdicts"] |= _compare(program, comparisons)

    switch = tomllib.loads(results.get("advised") or KESTREL.read_text(encoding="utf-8"))["switch"]
    about = {"chip": switch["preset"], "seeds": program.seeds, "budget": program.budget}
    return results | about | {"answer": answer, "base": base[KESTREL]}


def is_confirmed(search):
    """Returns whether a search's best passed both on the search's fresh seeds and on the study's."""
    return search["outcome"] == "meets" and standings.passes(search["standing"])


def choose(searches):
    """Names the search that gives the study's answer."""

    def distance(name):
        standing = searches[name]["standing"]
        faults = standings.distance(standing) if standing else ()
        return (not is_confirmed(searches[name]), not standing, faults)

    return min(searches, key=distance)


def sets_of(search):
    """Returns all the settings in which a search's best differs from the scenario."""
    changes = search["best"]["changes"] if search["standing"] else []
    return search["given"] + [it for change in changes for it in change["sets"]]


def _compare(program, comparisons):
    calls = {name: functools.partial(program.compare, name, *inputs) for name, inputs in comparisons.items()}
    return program.together(calls)


def _run_scenario(program, base, schemes):
    """Does the searches, and the comparisons that do not depend on them."""
    sets = base[KESTREL]
    comparisons = {"all schemes": (KESTREL, schemes, sets), "tiny reads": (KESTREL, PAIR, sets + TINY_READS)}
    for name, fabric in FABRICS.items():
        comparisons[f"fabric with {name}"] = (KESTREL, [TRANSPORT_SCHEME], sets + TRANSPORT + fabric)
    for name, feature in FEATURES.items():
        comparisons[f"dcqcn with {name}"] = (KESTREL, ["dcqcn"], sets + feature)
    for it in ASSUMPTIONS:
        if it.on_pair:
            comparisons[f"pair with {it.title}"] = (it.scenario, PAIR, base[it.scenario] + it.sets)

    # The search on special hardware is needed only if standard hardware gives no answer.
    searching = {name: functools.partial(_search, program, name, sets) for name in SEARCHES if name != SPECIAL}
    done = program.together(
        {
            "pair": lambda: program.run("pair", KESTREL, PAIR, sets, with_causes=True),
            "searches": lambda: program.together(searching),
            "verdicts": lambda: _compare(program, comparisons),
        }
    )
    searches = done["searches"]
    if not is_confirmed(searches[STANDARD]):
        searches[SPECIAL] = _search(program, SPECIAL, sets)
    return {
        "tested": done["pair"]["tested"],
        "searches": {name: searches[name] for name in SEARCHES if name in searches},
        "verdicts": {"pair": done["pair"]["verdict"]} | done["verdicts"],
    }


def _search(program, name, sets):
    """Searches, and runs the best on the study's own seeds, so that it can be compared with any other row."""
    search = SEARCHES[name]
    advice = program.advise(name, KESTREL, [search.scheme], sets + search.given, FEW_QPS + search.flags)
    standing = None
    if advice["outcome"] != "impossible":
        [standing] = program.compare(f"best of {name}", program.advised(name), [search.scheme], [])["standings"]
    return advice | {"given": search.given, "standing": standing}


def _of_answer(advised, base, search, on_sale, cut):
    """Lists runs of the answer's settings with the other schemes on sale, newer switches and other assumptions."""
    scheme, changes = search["standing"]["scheme"], sets_of(search)
    comparisons = {}
    if changes:
        others = [it for it in on_sale if it != scheme]
        comparisons["others with the answer"] = (KESTREL, others, base[KESTREL] + changes)
    for name, feature in FEATURES.items():
        comparisons[f"answer with {name}"] = (advised, [scheme], feature)
    for it in ASSUMPTIONS:
        if (it.sets and set(it.sets) <= set(changes)) or (it is CUT and not cut):
            continue
        inputs = (advised, [scheme], [cut] if it is CUT else it.sets)
        if it.scenario != KESTREL:
            inputs = (it.scenario, [scheme], base[it.scenario] + changes + it.sets)
        comparisons[f"answer with {it.title}"] = inputs
    return comparisons
