#!/usr/bin/env python3
"""Times fabric-bench and the simulator Days 2.0 in turn on the same loads, on one thread each, by CPU time.

  bench/days.py target/release/fabric-bench ../days/target/release/days --out results/days

Build Days from github.com/iQua/days at fdf9f73 with `cargo build --release --bin days`. This script writes the inputs
of both programs into --out, and stops if the two do not make the same number of link transmissions.
"""

import argparse
import json
import random
import re
import resource
import shutil
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

# The fabric is a full fat tree of switches with this many ports. Its links have 100 Gb/s and 1 us.
RADIX = 16
HOSTS_PER_LEAF = RADIX // 2
LEAVES = RADIX * RADIX // 2
HOSTS = HOSTS_PER_LEAF * LEAVES

# Days adds no headers, so its packets are as large as ours are on the wire.
PAYLOAD_BYTES = 1000
PACKET_BYTES = 1048

RANKS = 16
DAYS_COLLECTIVES = {"all-reduce": "RingAllReduce", "all-to-all": "AllToAll"}

# Days has the DCQCN of HPCC's ns-3, in which every packet gets an ACK that carries its mark. So has this profile.
OUR_FABRIC = f"""\
profile = "hpcc-ns3"
schemes = ["dcqcn"]
switch.ecn = {{ kmin = "400kB", kmax = "1600kB", pmax = 0.2 }}
dependencies.receiver_learns = "at-ack"

[topology]
kind = "clos"
hosts_per_leaf = {HOSTS_PER_LEAF}
leaves = {LEAVES}
spines = {LEAVES}
core = {HOSTS_PER_LEAF**2}
pods = {RADIX}
planes = {HOSTS_PER_LEAF}
leaf_uplinks = {HOSTS_PER_LEAF}
spine_uplinks = {HOSTS_PER_LEAF}
rate = "100Gbps"
delay = "1us"
"""

# Days gets queues that drop nothing, and no PFC, which would only add to its work.
DAYS_FABRIC = f"""\
seed = 1
duration = 1.0
topology = {{ category = "FatTree", fat_tree = {{ k = {RADIX}, hosts_per_edge = {HOSTS_PER_LEAF} }} }}
routing = {{ policy = "FatTreeEcmp" }}
link = {{ propagation_ns = 1000 }}

[switch]
port_rate = 100000000000
capacity = 32000
discipline = "FIFO"
drop = "TailDrop"
ecn = {{ kmin_bytes = 400000, kmax_bytes = 1600000, pmax = 0.2 }}
ecn_capacity_bytes = 33554432
"""


@dataclass
class Load:
    packets_per_message: int
    flows: list[tuple[int, int]] = field(default_factory=list)
    collectives: list[tuple[str, list[int]]] = field(default_factory=list)


def loads() -> dict[str, Load]:
    """Every host sends 2 MB to one other host, or is a rank of a collective whose messages have 100 kB."""
    hosts = random.Random(1).sample(range(HOSTS), HOSTS)
    groups = [hosts[first : first + RANKS] for first in range(0, HOSTS, RANKS)]
    return {
        "permutation": Load(2000, flows=list(zip(hosts, hosts[1:] + hosts[:1]))),
        "collectives": Load(100, collectives=list(zip(list(DAYS_COLLECTIVES) * len(groups), groups))),
    }


def write_ours(load: Load, path: Path) -> None:
    size = load.packets_per_message * PAYLOAD_BYTES
    tables = [OUR_FABRIC]
    if load.flows:
        flows = path.with_suffix(".csv")
        flows.write_text("src,dst,bytes,start_ns\n" + "".join(f"{src},{dst},{size},0\n" for src, dst in load.flows))
        tables.append(f'[[flows]]\nfile = "{flows.name}"\n')
    for collective, ranks in load.collectives:
        tables.append(
            f'[[training]]\ntag = "{collective}"\ncollective = "{collective}"\n'
            f'ranks = "{",".join(map(str, ranks))}"\nbytes = "{size * RANKS}B"\niterations = 1\n'
        )
    path.write_text("\n".join(tables))


def days_host(host: int) -> int:
    """Days numbers the first host of every leaf, then the second of every leaf, and so on."""
    leaf, place = divmod(host, HOSTS_PER_LEAF)
    return place * LEAVES + leaf


def days_traffic(packets: int) -> str:
    return (
        f'flow_type = "RoCE"\ntraffic.size = {packets * PACKET_BYTES}\n'
        'traffic.arr_dist = { type = "Uniform", low = 1, high = 1 }\n'
        f'traffic.pkt_size_dist = {{ type = "DiscreteUniform", low = {PACKET_BYTES}, high = {PACKET_BYTES} }}\n'
        'traffic.roce = { congestion_control = "dcqcn", retransmit_timeout_ns = 0, ack_size_bytes = 60 }\n'
        "traffic.dcqcn = { max_rate_gbps = 100, min_rate_gbps = 1, ai_rate_gbps = 0.02, hai_rate_gbps = 0.2, "
        "rp_timer_ns = 300000 }\n"
    )


def write_days(load: Load, path: Path) -> None:
    tables = [DAYS_FABRIC]
    for flow in load.flows:
        tables.append(f"[[flow]]\ngraph = [{list(map(days_host, flow))}]\n{days_traffic(load.packets_per_message)}")
    for collective, ranks in load.collectives:
        sources = list(map(days_host, ranks))
        sinks = f"sinks = {sources[1:] + sources[:1]}\n" if collective == "all-reduce" else ""
        tables.append(
            f'[[collective]]\ncollective_type = "{DAYS_COLLECTIVES[collective]}"\nflow_count = {RANKS}\n'
            f"sources = {sources}\n{sinks}{days_traffic(load.packets_per_message * RANKS)}"
        )
    path.write_text("\n".join(tables))


def timed(*command: object) -> tuple[float, str]:
    """Returns the CPU seconds of a whole command, and what it printed."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    done = subprocess.run(list(map(str, command)), capture_output=True, encoding="utf-8")
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    if done.returncode != 0:
        raise SystemExit(done.stderr)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, done.stdout


def run_ours(program: Path, scenario: Path) -> tuple[float, int]:
    """Returns CPU seconds and transmissions. The time includes the tables, the verdict and the report."""
    out = scenario.with_suffix("")
    shutil.rmtree(out, ignore_errors=True)
    seconds, printed = timed(program, "run", scenario, "--threads", 1, "--json", "--out", out)
    return seconds, json.loads(printed)["runs"][0]["summary"]["link_transmissions"]


def run_days(program: Path, scenario: Path, engine: str) -> tuple[float, int]:
    """Returns CPU seconds and transmissions."""
    one_thread = ["--workers", "1", "--pin-workers=never"] if engine == "multicore" else []
    seconds, printed = timed(program, scenario, "--engine", engine, *one_thread, "--digest", "parallel", "--quiet")
    return seconds, int(re.findall(r"departed_packets=(\d+)", printed)[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("ours", type=Path, help="the program fabric-bench")
    parser.add_argument("days", type=Path, help="the program days")
    parser.add_argument("--out", type=Path, required=True, help="a folder for the inputs and our results")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    for name, load in loads().items():
        ours, theirs = args.out / f"{name}.toml", args.out / f"{name}-days.toml"
        write_ours(load, ours)
        write_days(load, theirs)
        for _ in range(args.rounds):
            runs = {"fabric-bench": run_ours(args.ours, ours)}
            runs |= {f"Days, {it}": run_days(args.days, theirs, it) for it in ["multicore", "serial"]}
            for program, (seconds, transmissions) in runs.items():
                print(f"{name:12} {program:16} {seconds:7.2f} s {transmissions:12,} transmissions", flush=True)
            if len({transmissions for _, transmissions in runs.values()}) > 1:
                raise SystemExit("The programs did not make the same number of transmissions.")


if __name__ == "__main__":
    main()
