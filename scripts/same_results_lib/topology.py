"""Draws the fabric."""

from typing import Any

from .draw import Draw, Table


def cable(d: Draw) -> Any:
    """Returns a delay or a length."""
    if d.style == "extremes" and d.maybe(0.5):
        return d.pick([{"delay": "0ps"}, {"delay": "1ps"}, {"delay": "500us"}, {"length": "100km"}, {"length": "1cm"}])
    if d.maybe(0.5):
        return {"delay": d.pick(["10ns", "100ns", "500ns", "1us", "1us", "2us", "5us", "25us"])}
    return {"length": d.pick(["1m", "3m", "30m", "100m", "2km", "2m-300m", ["1m", "50m", "500m"]])}


def draw_topology(d: Draw) -> None:
    """Draws the switches, links and servers."""
    r, pick, maybe = d.random, d.pick, d.maybe
    kind = pick(
        [
            "star",
            "two",
            "two",
            "two",
            "three",
            "three",
            "graph",
            "graph",
            "rail-optimised",
            "rail-optimised",
            "rail-only",
            "multi-plane",
            "multi-plane",
        ]
    )
    if d.style == "deadlocks":
        kind = pick(["graph", "graph", "two", "three", "rail-optimised"])
    elif d.style == "cycles":
        kind = "graph"
    elif d.style == "lasting-faults" and kind == "star":
        kind = "multi-plane"
    elif d.style == "big-incasts":
        kind = pick(["star", "two", "three"])
    elif d.style == "planes":
        kind = pick(["multi-plane"] * 5 + ["rail-optimised", "rail-only", "graph"])
    elif d.style == "mixed-switches":
        kind = pick(["two", "three", "three", "graph", "rail-optimised", "multi-plane"])
    elif d.style in ("jobs", "inference", "job-outages", "long-jobs"):
        kind = pick(
            ["rail-optimised"] * 3 + ["multi-plane", "multi-plane", "two", "star"] + ["rail-only"] * (d.style == "jobs")
        )
    elif d.style == "large":  # only these have enough ports for several threads
        kind = pick(
            ["two", "three", "graph", "rail-optimised", "rail-optimised", "rail-only", "multi-plane", "multi-plane"]
        )
    large = d.style == "large"
    big = d.style == "big-incasts" or large
    top: Table = {"rate": f"{d.rate}Gbps", **cable(d)}
    tiers = []
    if kind == "star":
        d.hosts = pick([128, 256] if big else [4, 8, 32, 64])
        top.update(kind="star", hosts=d.hosts)
    elif kind == "graph":
        n, per = (r.randint(8, 24), r.randint(6, 12)) if large else (r.randint(3, 8), r.randint(1, 4))
        d.hosts = max(4, n * per)
        pairs = [(f"h{h}", f"s{h % n}") for h in range(d.hosts)] + [(f"s{i}", f"s{(i + 1) % n}") for i in range(n)]
        chords = [r.sample(range(n), 2) for _ in range(r.randint(0, 1 if d.style == "cycles" else n))]
        pairs += [(f"s{a}", f"s{b}") for a, b in chords]
        if maybe(0.4):
            pairs += [(f"h{h}", f"s{r.randrange(n)}") for h in range(d.hosts) if maybe(0.5)]
        if d.style in ("extremes", "flow-files") and maybe(0.3):
            pairs += [("h0", "h1")] * pick([1, 2])
        mixed = maybe(0.3)
        top.update(
            kind="cables",
            devices=[
                {"role": "host", "names": [f"h{h}" for h in range(d.hosts)]},
                {"role": "switch", "names": [f"s{i}" for i in range(n)]},
            ],
            cables=[
                {"a": a, "b": b, **({"rate": f"{pick([25, 100, 400])}Gbps"} if mixed and maybe(0.4) else {})}
                for a, b in pairs
            ],
        )
    elif kind in ("two", "three"):
        pods = 1 if kind == "two" else pick([2, 3])
        per, leaves, spines, parallel = (
            pick([16, 32] if big else [2, 4, 8]),
            pick([2, 3, 4]) * (1 + large),
            pick([1, 2, 2, 3]),
            pick([1, 1, 2, 3]),
        )
        d.hosts = per * leaves * pods
        top.update(
            kind="clos", hosts_per_leaf=per, leaves=leaves * pods, spines=spines * pods, leaf_uplinks=spines * parallel
        )
        tiers = ["host_leaf", "leaf_spine"]
        if kind == "three":
            cores = pick([1, 2])
            top.update(pods=pods, core=cores * spines, planes=spines, spine_uplinks=cores * pick([1, 2]))
            tiers.append("spine_core")
    else:
        gpus, per, groups = pick([1, 2, 4, 4, 8]), pick([1, 2, 2, 4]), pick([1, 2, 2, 3, 4])
        while gpus * per * groups > 64:
            per //= 2
        if large:
            gpus, per, groups = pick([(8, 4, 4), (8, 8, 3), (4, 9, 4), (4, 18, 2), (2, 8, 8), (1, 16, 8)])
        groups = max(groups, 4 // (gpus * per), 2 // per)
        d.gpus, d.hosts, d.rail_only = gpus, gpus * per * groups, kind == "rail-only" and gpus > 1
        top.update(kind=kind, servers_per_leaf=per)
        servers = d.doc["servers"] = {"count": per * groups, "gpus": gpus}
        if maybe(0.25):
            servers["nics"] = pick([gpus * 2, max(1, gpus // 2)])
            d.linked = servers["nics"] >= gpus
        if kind != "rail-optimised" and maybe(0.4):
            top["planes"] = pick([2, 3, 4, 8])
        if groups > 1 and maybe(0.4):
            top["oversubscription"] = 2 if per > 1 else 1
        if groups % 2 == 0 and maybe(0.25):
            top["pods"] = 2
        if kind != "rail-only" and maybe(0.15):
            top["rails"] = 1
        tiers = ["host_leaf"] + ["leaf_spine"] * (groups > 1)
    if not d.gpus and kind != "graph" and maybe(0.25):
        d.gpus = pick([g for g in (2, 4) if d.hosts % g == 0])
        d.doc["servers"] = {"gpus": d.gpus}
    if d.gpus:
        servers = d.doc["servers"]
        if maybe(0.25) and d.linked and not d.rail_only:
            servers["domain"] = pick([1, max(1, d.gpus // 2), d.gpus * 2])
        if large and maybe(0.4) and d.linked and not d.rail_only:
            servers["domain"] = pick([size for size in (16, 32, 72, 96, d.gpus) if d.hosts % size == 0])
        for key, values in (
            ("gpu", ["a100", "h800", "b200"]),
            ("scale_up_latency", ["10ns", "20us"]),
            ("scale_up_rate", ["50Gbps", "14Tbps"]),
        ):
            if maybe(d.wild):
                servers[key] = pick(values)
        if "count" in servers and maybe(0.45):
            d.storage = pick([2, 4, 8])
            d.doc["storage"] = {"hosts": d.storage, "attach": pick(["own-leaves", "shared-leaves", "own-network"])}
            if maybe(0.3):
                d.doc["storage"]["rate"] = f"{pick([100, 200, 400])}Gbps"
    for tier in tiers:
        if maybe(0.2):
            top[tier] = {
                **(cable(d) if maybe(0.6) else {}),
                **({"rate": f"{pick([25, 100, 400, 800])}Gbps"} if maybe(0.7) else {}),
            }
    if kind in ("two", "three") and maybe(0.15):
        top["links"] = [
            {"a": "leaf-0", "b": "spine-0", "link": 1, **pick([{"rate": "10Gbps"}, {"length": "1km"}, {"loss": 0.02}])}
        ]
    if maybe(0.12):
        top["loss"] = pick([1e-5, 1e-4, 1e-3, 5e-3])
    d.kind, d.doc["topology"] = kind, top
