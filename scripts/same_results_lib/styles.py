"""Bends a scenario towards the trouble that its style is named for."""

from .draw import KINDS, Draw, Table, put

EXTREME: Table = {
    "packet.pause": ["1B", "128B", "1024B"],
    "packet.ack": ["1B", "1024B"],
    "packet.cnp": ["1B", "1024B"],
    "packet.header": ["1B", "1024B"],
    "packet.gap": ["0B", "1024B"],
    "packet.timestamp": ["1024B"],
    "telemetry.header": ["0B", "1024B"],
    "pfc.quanta": [140, 300, 1100],
    "pfc.reaction": ["0ps", "100us"],
    "switch.latency": ["0ps", "200us"],
    "switch.cell": ["3B", "4096B", "40000B"],
    "switch.slices": [7, 16],
    "switch.alpha": [0.0001, 10000.0],
    "switch.reserve": ["0B", "1MB"],
    "nic.qps": [64, 1000],
    "nic.base_rtt": ["1ns", "20ms"],
    "nic.send_latency": ["0ps", "200us"],
    "nic.reaction": ["1ms"],
    "priorities.weights": [[1, 65535] * 4],
    "routing.reconvergence": ["0ps", "200ms"],
    "dependencies.out_of_band_delay": ["1ps", "50ms"],
    "watchdog.bound": ["100ms", "700ms"],
}


def apply_style(d: Draw) -> None:
    """Replaces the faults, loads and settings that the style needs otherwise."""
    d.style = d.outage or d.style
    r, pick, maybe, doc, span = d.random, d.pick, d.maybe, d.doc, d.span
    strike = pick(["both", "hosts"] + ["switches"] * 2 * (d.kind != "star"))
    kinds = pick([{}, {"kinds": r.sample(KINDS, 1)}, {"kinds": r.sample(KINDS, 2)}])
    if d.style in ("long-outages", "lasting-faults", "big-incasts"):
        doc["topology"].pop("loss", None)
        doc.get("watchdog", {}).pop("action", None)
        if maybe(0.8):
            doc.get("nic", {}).pop("rto", None)
    if d.style == "long-outages":
        doc.pop("faults", None)
        doc["random_faults"] = [
            {
                "count": pick([1, 1, 2, 5, 12]),
                "within": f"{span}us",
                "longest": pick(["150ms", "400ms", "700ms"]),
                "strike": strike,
                **kinds,
            }
        ]
    elif d.style == "job-outages":  # NCCL's timers outlast 30 s
        for key in "faults", "watchdog", "pfc", "profile":
            doc.pop(key, None)
        doc["topology"].pop("loss", None)
        doc.get("nic", {}).pop("rto", None)
        doc["nccl"].pop("schedule", None)
        for entry in doc.get("jobs", []) + doc.get("training", []):
            entry.pop("checkpoint", None)
            entry.pop("algorithm", None)
        doc["random_faults"] = [
            {
                "count": pick([1, 1, 2]),
                "within": f"{pick([30, span])}us",
                "longest": pick(["3s", "29s"]),
                "strike": strike,
                "kinds": r.sample(KINDS[:4], 2),
            }
        ]
    elif d.style == "long-jobs":  # many of a condensed run's periods, with pauses
        put(doc, *pick([("switch.xoff", "20kB"), ("switch.alpha", 0.02), ("switch.queue_limit", "100kB")]))
        if maybe(0.5):
            put(doc, "nic.slow_receivers", [{"hosts": [r.randrange(d.hosts)], "rate": f"{d.rate / 4}Gbps"}])
        if maybe(0.6):
            doc.pop("faults", None)
            doc.pop("random_faults", None)
            doc["topology"].pop("loss", None)
        for entry in doc.get("training", []):
            entry.update(iterations=pick([6, 15]), compute=pick(["1us", "300us", "2ms"]))
        for entry in doc.get("jobs", []):
            entry.update(iterations=pick([4, 10]), compute={"forward": pick(["10us", "100us"])})
        for entry in doc.get("reads", []) + doc.get("random_faults", []):
            entry["within"] = "15ms"
    elif d.style == "lasting-faults":
        doc["random_faults"] = [
            {
                "count": pick([1, 1, 2, 3, 6]),
                "within": f"{span}us",
                "longest": "1ms",
                "permanent": pick([0.6, 1.0]),
                "strike": pick(["switches"] * 3 + ["both"]),
                **kinds,
            }
        ]
    elif d.style == "deadlocks":
        doc.get("watchdog", {}).pop("action", None)
        put(doc, "routing.reconvergence", pick(["200us", "5ms", "20ms"]))
        put(doc, *pick([("switch.xoff", "20kB"), ("switch.alpha", 0.02), ("switch.queue_limit", "100kB")]))
        doc["random_faults"] = [
            {
                "count": pick([2, 5, 20, 60]),
                "within": f"{span * pick([1, 3, 20])}us",
                "longest": pick(["20us", "500us", "5ms", "30ms"]),
                "strike": pick(["switches", "switches", "both"]),
                **kinds,
            }
        ]
        if d.linked and not d.rail_only:
            doc["background"] = [
                {
                    "hosts": f"0-{d.hosts - 1}",
                    "duration": f"{max(1, int(30000 * d.payload / d.hosts / d.rate / 125 / len(d.data_priorities)))}us",
                    "load": 0.95,
                    "priority": p,
                    "bytes": f"{pick([30, 300]) * d.payload}B",
                }
                for p in d.data_priorities
            ]
    elif d.style == "big-incasts":
        doc["reads"] = [
            {
                "clients": "0",
                "servers": f"1-{d.hosts - 1}",
                "bytes": f"{pick([16, 64, 256]) * d.payload}B",
                "priority": pick(d.data_priorities),
                "count": pick([1, 2]),
            }
        ]
    elif d.style == "giving-up":
        put(doc, "nic.give_up_after", pick(["20us", "200us", "2ms", "10ms"]))
        put(doc, "nic.rto", pick(["10us", "50us", "300us", "1ms"]))
    elif d.style == "extremes":
        doc.get("nic", {}).pop("rto", None)
        doc.get("watchdog", {}).pop("bound", None)
        for key, values in EXTREME.items():
            if maybe(0.12):
                put(doc, key, pick(values))
    elif d.style == "cut-short":
        put(doc, "watchdog.action", "off")
        doc["random_faults"] = [
            {
                "count": pick([1, 2]),
                "within": f"{span}us",
                "longest": "1ms",
                "permanent": 1.0,
                "strike": strike,
                "kinds": ["pause_storm"],
            }
        ]
    elif d.style == "unsafe":  # these may drop lossless packets, and must keep every other promise
        put(
            doc,
            *pick(
                [
                    ("switch.headroom", pick(["0B", "10kB", "30%", "1bdp"])),
                    ("switch.shared_headroom", pick(["0B", "5%", "30%", "100kB"])),
                    ("nic.acks_ignore_pause", True),
                ]
            ),
        )
        put(doc, *pick([("switch.xoff", "20kB"), ("switch.alpha", 0.02), ("switch.queue_limit", "100kB")]))
        if maybe(0.3):
            doc["profile"] = pick(["hpcc-ns3", "uet-htsim", "simai"])
        if maybe(0.4):
            doc["watchdog"] = {
                "action": "drop",
                "detection_time": pick(["1ms", "20ms", "200ms"]),
                **pick([{}, {"restoration_time": pick(["0ms", "1ms", "400ms"])}]),
            }
        if maybe(0.2):
            doc["load_scale"] = pick([0.01, 1.2, 2.0])
    elif d.style == "tight-bounds":  # timed XONs and link credits, with a last message after everything has drained
        doc["watchdog"] = {"bound": pick(["100us", "200us", "500us", "1ms"])}
        put(
            doc,
            "nic.slow_receivers",
            [{"hosts": sorted({0, 1, r.randrange(d.hosts)}), "rate": pick(["1Gbps", "5Gbps", "10Gbps"])}],
        )
        put(
            doc,
            *pick(
                [
                    ("switch.xoff", "20kB"),
                    ("switch.alpha", 0.02),
                    ("switch.queue_limit", "100kB"),
                    ("switch.alpha", 4.0),
                ]
            ),
        )
        put(doc, "nic.rto", pick(["67108864ns", "268ms"]))
        if maybe(0.5):
            doc.pop("faults", None)
            doc.pop("random_faults", None)
            doc["topology"].pop("loss", None)
        if d.linked and not d.rail_only:
            doc["reads"] = [
                {
                    "clients": "0-1",
                    "servers": f"2-{d.hosts - 1}",
                    "count": 2,
                    "in_turn": True,
                    "bytes": f"{3000 * d.payload // d.hosts}B",
                    "priority": p,
                }
                for p in d.data_priorities
            ]
            doc["reads"].append(
                {
                    "clients": "0",
                    "servers": "1",
                    "bytes": "1B",
                    "start": "5s",
                    "tag": "last",
                    "priority": d.data_priorities[0],
                }
            )
    elif (
        d.style == "cycles"
    ):  # routes that wait in a cycle and stay, so that a run without a watchdog shows what was a deadlock
        doc.pop("random_faults", None)
        doc.pop("faults", None)
        doc["topology"].pop("loss", None)
        doc.get("nic", {}).pop("rto", None)
        doc.get("watchdog", {}).pop("action", None)
        if maybe(0.5):
            put(doc, "nic.slow_receivers", [{"hosts": [0, 1], "rate": pick(["1Gbps", "5Gbps"])}])
        put(doc, *pick([("switch.xoff", "20kB"), ("switch.alpha", 0.02), ("switch.queue_limit", "100kB")]))
        doc["background"] = [
            {
                "hosts": "all",
                "duration": f"{max(1, int(20000 * d.payload / d.hosts / d.rate / 125 / len(d.data_priorities)))}us",
                "load": 0.95,
                "priority": p,
                "bytes": f"{pick([30, 300]) * d.payload}B",
            }
            for p in d.data_priorities
        ]
    elif d.style == "late":  # timestamps wrap at 2^32 ns
        shift = pick([4294967 - span // 2, 2 * 4294967 - span // 2, 10**11, 9 * 10**11])
        for key in "reads", "writes", "background", "training", "jobs", "random_faults":
            for entry in doc.get(key, []):
                entry["start"] = f"{shift}us"
        for fault in doc.get("faults", []):
            fault["at"] = f"{shift + int(fault['at'][:-2])}us"
    elif d.style == "flow-files" and d.linked and not d.rail_only:
        rows = ["id,src,dst,bytes,start_ns,priority,after"]
        for n in range(pick([10, 100, 400])):
            after = " ".join(map(str, r.sample(range(n), min(n, pick([0, 0, 1, 1, 3])))))
            size = pick([0, 1, d.payload, d.payload + 1, r.randint(1, 30 * d.payload), r.randint(1, 300 * d.payload)])
            rows.append(
                ",".join(
                    map(
                        str,
                        [
                            n,
                            *r.sample(range(min(d.hosts, pick([3, 64]))), 2),
                            size,
                            pick([0, r.randint(0, 1000 * span)]) // (10 if after else 1),
                            pick(d.data_priorities),
                            after,
                        ],
                    )
                )
            )
        doc["flows"], doc["flows.csv"] = [{"file": "flows.csv"}], "\n".join(rows) + "\n"
        if maybe(0.3):
            put(doc, "nic.give_up_after", pick(["200us", "2ms"]))
