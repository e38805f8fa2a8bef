"""Draws the traffic."""

from .draw import Draw, Table

NCCL: Table = dict(
    algo=["ring", "tree"],
    buffsize=["32KiB", "256KiB"],
    collapse_in_domain=[False],
    ib_fifo_priority=[6, 3, 0],
    ib_qps_per_connection=[1, 2, 4],
    ib_split_data_on_qps=[True],
    ll128_buffsize=["61440B"],
    ll_buffsize=["16KiB"],
    max_nchannels=[3, 4],
    min_nchannels=[2, 3],
    nchannels_per_net_peer=[1, 4],
    network_step_latency=["0us", "50us"],
    p2p_net_chunksize=["4KiB", "512KiB"],
    proto=["ll", "ll128", "simple"],
    pxn_disable=[True],
    scale_up_step_latency=["0us", "20us"],
    schedule=["ideal", "simai"],
    start_latency=["0us", "100us"],
    wire_latency=["0us", "20us"],
)
EXPERT_ROUTING: Table = dict(dispatch_bits=[8], imbalance=[1.1, 1.5, 2.0], once_per_server=[True])
GRADIENTS: Table = dict(buckets_on_all_stages=[True], gradient_bits=[16], bucket=["20kB", "1MB"])


def draw_loads(d: Draw) -> None:
    """Draws reads, writes, background traffic, collectives and jobs."""
    r, pick, maybe, doc, hosts = d.random, d.pick, d.maybe, d.doc, d.hosts
    d.span = span = pick([100, 300, 1000])
    free = d.linked and not d.rail_only
    wanted = [k for k in ("reads", "reads", "background", "writes", "training", "training", "jobs") if maybe(0.45)]
    if d.style == "jobs":
        wanted = ["jobs"] + pick([[], [], ["reads"], ["background"], ["jobs"]])
    elif d.style == "long-jobs":
        wanted = pick([["jobs"], ["training"], ["training", "jobs"]]) + pick([[], ["reads"], ["reads"], ["background"]])
    elif d.style == "job-outages":
        wanted = [pick(["jobs", "training"])]
    wanted = [k for k in wanted if free or k in ("training", "jobs") or (d.storage and k != "background")] or [
        "reads" if free else "training"
    ]
    budget = pick([2000, 8000, 25000]) * d.payload / len(wanted)
    for index, load in enumerate(wanted):
        entry: Table = {
            "priority": 7 if 7 in d.data_priorities and not index else pick(d.data_priorities),
            "tag": f"{load}{index}",
        }
        if load in ("reads", "writes"):
            clients, count = pick([1, 1, 2]), pick([1, 2, 6, 20])
            stored = d.storage and (not free or maybe(0.6))
            fan = d.storage if stored else hosts - clients
            entry.update(
                dict(servers="storage", clients="all")
                if stored
                else dict(clients=f"0-{clients - 1}", servers=f"{clients}-{hosts - 1}")
            )
            entry.update(
                count=count, within=f"{span}us", bytes=f"{int(budget / (fan if load == 'reads' else 2) / count) + 1}B"
            )
            if load == "writes":
                entry.update(
                    stripes=pick([1, 2]),
                    replicas=pick([1, 2]) if fan > 3 else 1,
                    block=f"{pick([8, 64, 1000]) * d.payload}B",
                    depth=pick([2, 8]),
                )
        elif load == "background":
            entry.update(
                hosts=f"0-{hosts - 1}",
                duration=f"{span}us",
                load=max(0.0001, round(min(0.9, budget / (hosts * d.rate * 125 * span)), 4)),
                sizes=[["1B", 0], [f"{5 * d.payload}B", 60], [f"{250 * d.payload}B", 100]],
            )
        elif load == "training":
            collective = pick(
                ["all-reduce"] * 4
                + ["all-to-all"] * 3
                + ["all-gather", "reduce-scatter", "broadcast", "reduce", "gather", "send"]
            )
            ranks = (
                2
                if collective == "send"
                else min(hosts, pick([48, 64, 96, 128] if d.style == "large" else [2, 3, 5, 8, 12, 16, 32, 64]))
            )
            iterations = pick([1, 1, 3])
            listed = ",".join(map(str, r.sample(range(hosts), ranks))) if maybe(0.3) else f"0-{ranks - 1}"
            entry.update(
                collective=collective,
                ranks=listed,
                iterations=iterations,
                bytes=pick([f"{int(budget / 2 / ranks / iterations) + 1}B"] * 3 + ["1B", "1000B", ["17B", "100kB"]]),
            )
            if collective == "all-reduce" and maybe(0.5):
                entry["algorithm"] = pick(["ring", "tree"] + ["halving-doubling"] * (ranks & (ranks - 1) == 0))
            if maybe(0.15):
                entry["channels"] = pick([1, 2, 5])
            if maybe(0.3):
                entry["compute"] = f"{pick([5, 100])}us"
            if maybe(0.15):
                entry["stragglers"] = {"ranks": 1, "delay": "50us", "jitter": "100us"}
            if d.storage and maybe(0.4):
                entry["checkpoint"] = {
                    "bytes": f"{int(budget / 4)}B",
                    "blocking": maybe(0.5),
                    "block": f"{64 * d.payload}B",
                    "replicas": pick([1, 2]),
                }
        else:
            shapes = [
                (t, p, dp) for t in (1, 2, 4) for p in (1, 2, 4) for dp in (1, 2, 4) if 1 < t * p * dp <= min(hosts, 32)
            ]
            t, p, dp = pick(shapes)
            expert = pick([1, 1, dp])
            model = {
                "parameters": float(max(10000, int(budget / 8 / dp))),
                "layers": 4,
                "hidden": 64,
                "sequence": max(8, min(1024, int(budget / 40000 / t / dp) // 8 * 8)),
            }
            if expert > 1:
                model.update(experts=4, experts_per_token=2, expert_parameters=model["parameters"] // 2)
            entry.update(
                ranks=f"0-{t * p * dp - 1}",
                iterations=pick([1, 2]),
                model=model,
                compute={"forward": f"{pick([1, 10])}us"},
                parallelism={
                    "tensor": t,
                    "pipeline": p,
                    "expert": expert,
                    "micro_batches": pick([1, 2, 4]),
                    "sequence": maybe(0.6),
                    "sharding": pick(["none", "optimiser", "full"]),
                },
            )
            if d.storage and maybe(0.5):
                entry["checkpoint"] = {"bytes": f"{int(budget / 4)}B", "blocking": maybe(0.5)}
            if d.style == "jobs" or maybe(0.5):
                elaborate_job(d, entry, budget)
        doc.setdefault(load, []).append(entry)
    if "training" in doc or "jobs" in doc:
        doc["nccl"] = {k: pick(v) for k, v in NCCL.items() if maybe(d.wild)}


def expert_routing(d: Draw) -> Table:
    """Returns how tokens go to experts."""
    return {k: d.pick(v) for k, v in EXPERT_ROUTING.items() if d.maybe(0.4)}


def elaborate_job(d: Draw, entry: Table, budget: float) -> None:
    """Gives a job more kinds of parallelism. `budget` is roughly the bytes that it may send."""
    pick, maybe = d.pick, d.maybe
    t, c, p, dp = pick(
        [
            (t, c, p, dp)
            for t in (1, 2, 4)
            for c in (1, 1, 2, 3)
            for p in (1, 2, 3, 4)
            for dp in (1, 2, 3, 4, 8)
            if 1 < t * c * p * dp <= min(d.hosts, 48)
        ]
    )
    v = pick([1, 2, 3]) if p > 1 else 1
    expert = pick([1] + [e for e in (2, 3, 4, 8) if dp % e == 0] * 2)
    model = {
        "parameters": float(max(10000, int(budget / 16 / dp / c))),
        "layers": p * v * pick([1, 2]),
        "hidden": 64,
        "sequence": 24 * max(1, min(40, int(budget / 2e6 / t / dp / p / v))),
    }
    par = entry["parallelism"]
    par.update(
        tensor=t,
        context=c,
        pipeline=p,
        expert=expert,
        virtual_stages=v,
        micro_batches=p * pick([1, 2]) if v > 1 else pick([1, 2, 5]),
    )
    par.update({k: pick(x) for k, x in GRADIENTS.items() if maybe(0.2)})
    if expert > 1:
        model.update(
            experts=expert * pick([1, 4]), experts_per_token=pick([1, 2]), expert_parameters=model["parameters"] // 2
        )
        model.update({"servers_per_token": pick([1, 2])} if maybe(0.2) else {})
        par["overlap_experts"] = maybe(0.4)
        entry["routing"] = expert_routing(d)
    entry.update(ranks=f"0-{t * c * p * dp - 1}", model=model, iterations=pick([1, 2, 3, 5]))
    if maybe(0.2):
        entry["stragglers"] = {"ranks": 1, "delay": "50us", "jitter": "100us"}
    if maybe(0.3):
        entry["compute"]["optimiser"] = "5us"
    if "checkpoint" in entry and maybe(0.5):
        entry["checkpoint"]["every"] = pick([1, 2])


def draw_inference(d: Draw) -> None:
    """Draws a load of inference, in the styles that have one."""
    r, pick, maybe, doc, span = d.random, d.pick, d.maybe, d.doc, d.span
    if (
        d.linked
        and not d.rail_only
        and (d.style == "inference" or (d.style in ("mixed", "planes", "weak-links") and maybe(0.1)))
    ):
        decode = pick([n for n in (1, 2, 3, 4, 8, 16) if n < d.hosts])
        prefill = r.randint(1, min(8, d.hosts - decode))
        entry: Table = {
            "tag": "chat",
            "decode": f"0-{decode - 1}",
            "prefill": f"{decode}-{decode + prefill - 1}",
            "priority": pick(d.data_priorities),
            "batch": pick([1, 8, 64]),
            "tokens": pick([1, 3, 10]),
            "model": {"parameters": 1e6, "layers": pick([1, 3]), "hidden": pick([64, 1024]), "sequence": 256},
            "layer_time": pick(["1us", "20us"]),
            "count": pick([3, 5, 20]),
            "fan_in": r.randint(1, prefill),
            "prompts": pick([[], [16], [16, 64, 256]]),
            **pick([{}, {"every": "10us"}, {"within": f"{span}us"}]),
        }
        if maybe(0.8):
            entry["model"].update(experts=decode * 4, experts_per_token=pick([1, 2, 4]), expert_parameters=5e5)
            entry["routing"] = expert_routing(d) if decode > 1 else {}
        if maybe(0.3):
            entry["kv_priority"] = pick(d.data_priorities)
        doc["inference"] = [entry]
