"""Draws the settings of the switches, the NICs and the scheme."""

from .draw import PRESETS, Draw, Table, put

DCQCN: Table = dict(
    additive_increase=["1Mbps", "10Gbps"],
    alpha_period=["100ns", "1ms"],
    clamp_target=[True],
    cnp_interval=["0us", "500us"],
    cut_period=["100ns", "200us"],
    fast_recovery_steps=[0, 50],
    gain=[0.0001, 0.5, 1.0],
    hyper_increase=["1Mbps", "400Gbps"],
    increase_bytes=["0B", "64B", "10kB"],
    increase_period=["1us", "5ms"],
    initial_alpha=[0.001, 1.0],
    min_rate=["100Mbps", "10Gbps"],
    rate_on_first_cnp=["100Mbps", "50Gbps", "1600Gbps"],
    sends_cnps=[False],
)
HPCC: Table = dict(
    additive_increase=["1Mbps", "20Gbps"],
    max_stage=[0, 100],
    min_rate=["100Mbps", "10Gbps"],
    target_utilisation=[0.1, 1.0],
)
PARAMETERS: Table = {
    "dcqcn": DCQCN,
    "dcqcn-window": DCQCN,
    "hpcc": HPCC,
    "hpcc-pint": dict(HPCC, ack_stride=[2, 256], log_base=[1.001, 1.05, 2.0]),
    "pfc-only": {},
    "dcqcn-paper": {
        k: v for k, v in DCQCN.items() if k not in ("clamp_target", "cut_period", "rate_on_first_cnp", "sends_cnps")
    },
    "credit": dict(
        grant_packets=[1, 64],
        link_share=[0.3, 1.0],
        max_credit_bdps=[0.05, 20.0],
        retry_round_trips=[1, 1000],
        speculative_bdps=[0.01, 1.5],
    ),
    "rccc": dict(
        grant_packets=[1, 64],
        link_share=[0.3, 1.0],
        max_credit_bdps=[0.05, 20.0],
        retry_round_trips=[1, 1000],
        speculative_bdps=[0.0, 0.05],
        queues_repeatedly=[True],
    ),
    "dctcp": dict(
        additive_increase=["1Mbps", "10Gbps"],
        caps_window=[True],
        gain=[0.001, 1.0],
        initial_alpha=[0.001],
        min_rate=["1Mbps", "10Gbps"],
    ),
    "nscc": dict(
        adjust_after_packets=[1, 1000],
        decrease_gain=[0.01, 1.0],
        delay_weight=[0.001, 1.0],
        fair_gain=[0.0, 100.0],
        fast_below=["1ns", "100us"],
        fast_gain=[0.0, 4.0],
        max_decrease=[0.01, 0.99],
        max_window_bdps=[0.05, 20.0],
        min_window_packets=[4.0, 1000.0],
        proportional_gain=[0.0, 100.0],
        quick_adapt_below=[0.001, 1.0],
        quick_adapt_targets=[0.1, 100.0],
        steady_gain=[0.0, 10.0],
        target_delay=["100ns", "1ms"],
    ),
    "powertcp": dict(
        additive_increase=["1Mbps", "20Gbps"],
        gain=[0.01, 1.0],
        min_arrival_share=[0.01, 1.0],
        min_rate=["10Gbps"],
        target_power=[0.1, 1.0],
    ),
    "swift": dict(
        additive_increase=[0.01, 10.0],
        base_target=["5us", "1ms"],
        decrease_gain=[0.01, 1.0],
        max_decrease=[0.01, 0.99],
        max_window=[1.0, 1e5],
        min_window=[0.01, 1.0],
        per_hop=["0us", "50us"],
        reset_after_losses=[1, 100],
        scaling_max_window=[1.0, 1e4],
        scaling_min_window=[0.001],
        scaling_range=["0us", "2ms"],
    ),
    "timely": dict(
        additive_increase=["1Mbps", "20Gbps"],
        decrease_factor=[0.01, 1.0],
        gain=[0.01, 1.0],
        high_rtt=["60us", "10ms"],
        hyper_increase=["100Gbps"],
        hyper_under_low_rtt=[True],
        largest_cut=[0.01, 1.0],
        low_rtt=["1us"],
        min_rate=["10Gbps"],
        min_rtt=["1us", "1ms"],
        segment=["none", "1B", "1MB"],
        steps_before_hyper=[0, 1],
    ),
}
UNUSUAL: Table = {
    "pfc.quanta": [512, 2048, 4096, 20000],
    "pfc.expires": [False],
    "pfc.reaction": ["0ns", "3us"],
    "packet.gap": ["0B", "40B"],
    "packet.ack": ["40B", "200B"],
    "packet.cnp": ["40B", "300B"],
    "packet.header": ["30B", "120B"],
    "packet.timestamp": ["8B"],
    "packet.clock_tick": ["1ps", "100ps"],
    "telemetry.header": ["2B", "200B"],
    "telemetry.queue_unit": ["1B", "4kB"],
    "telemetry.sent_unit": ["1B", "4kB"],
    "switch.reserve": ["0B", "1kB", "64kB"],
    "switch.xon_offset": ["0B", "1B", "64KiB", "1MB"],
    "switch.xon_offset_counts": ["drained", "gap"],
    "switch.lossy_alpha": [0.02, 8.0],
    "switch.alpha_scales_with_rate": [True],
    "switch.queue_limit": ["10kB", "50kB", "200kB", "2MB"],
    "switch.alpha": [0.004, 0.02, 0.5, 2.0, 8.0, 64.0],
    "switch.xoff": ["0B", "5kB", "20kB", "100kB", "100MB"],
    "switch.shared_headroom": ["auto", "100%"],
    "switch.latency": ["0ns", "100ns", "3us", "20us"],
    "switch.cell": ["64B", "144B", "254B", "1024B"],
    "switch.slices": [2, 3, 4],
    "switch.ecn.pmax": [1e-6, 0.01, 1.0],
    "switch.ecn.kmax": ["10kB", "200kB"],
    "nic.send_latency": ["0ns", "5us", "20us"],
    "nic.receive_latency": ["0ns", "5us", "20us"],
    "nic.reaction": ["2us", "30us"],
    "nic.ack_every": [1, 2, 7, 64, 256, 65535, "1B", "16KiB", "1MB"],
    "nic.base_rtt": ["1us", "10us", "200us"],
    "nic.base_rtt_counts": ["payload"],
    "nic.cnp_interval_scope": ["port"],
    "nic.qps": [2, 3, 4, 16, "per-message", "per-message"],
    "nic.receive_buffer": ["4500B", "16kB", "40kB", "2MB"],
    "nic.repace": [False],
    "nic.rto": ["50us", "300us", "1ms", "4ms", "268ms"],
    "nic.timeout_action": ["probe"],
    "nic.window_counts": ["payload"],
    "routing.hash": ["murmur3"],
    "routing.reconvergence": ["0us", "1us", "10us", "200us", "5ms", "20ms"],
    "dependencies.out_of_band_delay": ["50ns", "100us"],
    "dependencies.receiver_learns": ["at-ack"],
    "records.queue_floor": ["1kB"],
    "records.trace_interval": ["10us"],
}
RARE: Table = {
    "nic.efficiency": [0.25, 0.6, 0.95],
    "nic.sprays_over_planes": [False],
    "nic.base_rtt_per_qp": [False],
    "records.paths": [True],
    "nccl.channel_rules": ["two-per-nic"],
    "nccl.nvls_enable": [True],
    "nccl.proto": ["^ll128", "simple;allreduce:ll"],
}
TIER: Table = {
    "preset": PRESETS + ["jericho-3"] * 3,
    "buffer": ["4MB", "64MB", "1GB"],
    "cell": ["1B", "64B", "254B", "1024B"],
    "slices": [1, 2, 4],
    "reserve": ["0B", "64kB"],
    "shared_headroom": ["auto", "100%"],
    "alpha": [0.004, 0.02, 2.0, 64.0],
    "xoff": ["0B", "5kB", "20kB", "100MB"],
    "xon_offset": ["0B", "64KiB", "1MB"],
    "xon_offset_counts": ["drained", "gap"],
    "lossy_alpha": [0.02, 8.0],
    "ecn": [{"kmin": "5kB", "kmax": "20kB"}, {"kmin": "10MB", "kmax": "40MB"}, {"pmax": 1.0}],
}


def draw_settings(d: Draw) -> None:
    """Draws the priorities, recovery, routing and buffers, and some unusual values."""
    r, pick, maybe, doc = d.random, d.pick, d.maybe, d.doc
    lossless = sorted(r.sample([0, 1, 2, 3, 4], pick([1, 1, 1, 2, 3, 4])))
    d.data_priorities = list(lossless)
    selective = maybe(0.45) or d.style == "planes" or d.trims
    if maybe(0.3) or d.trims:
        d.data_priorities.append(7)
        if maybe(0.3):
            lossless, d.data_priorities = [], [7]
        if d.trims or (selective and maybe(0.75)):
            trimming = {"enabled": True}
            for key, values in (
                ("last_hop_factor", [0.5, 1.0, 4.0]),
                ("link_share", [0.1, 0.5]),
                ("priority", [6]),
                ("queue_limit", ["1kB", "20kB"]),
                ("selection", ["arriving-or-last"]),
                ("size", ["64B", "128B"]),
                ("threshold", ["10kB", "50kB", "1GB"]),
                ("threshold_bdps", [0.1, 4.0]),
            ):
                if maybe(0.2):
                    trimming[key] = pick(values)
            put(doc, "switch.trimming", trimming)
    put(doc, "priorities.lossless", lossless)
    if maybe(d.wild):
        put(doc, "priorities.strict", pick([[], [6, pick(d.data_priorities)], [5, 6], sorted({6, *d.data_priorities})]))
    if maybe(d.wild):
        put(doc, "priorities.weights", [pick([1, 1, 5, 20, 100]) for _ in range(8)])
    for key in "nic.ack_priority", "nic.cnp_priority":
        if maybe(d.wild):
            put(doc, key, pick(d.data_priorities + [6]))
    d.payload = pick([256, 1024, 1024, 4096, 4096, 4096, 4096, 9000] + [64, 32768] * (d.wild > 0.05))
    put(doc, "packet.payload", f"{d.payload}B")
    per_packet = selective and d.scheme not in ("hpcc", "powertcp")
    if selective:
        put(doc, "nic.recovery", "selective-repeat")
        if maybe(d.wild):
            put(doc, "nic.reorder_window", pick(["0us", "5us", "500us"]))
    if per_packet and (maybe(0.4) or d.style == "planes"):
        put(doc, "nic.path_selection", pick(["oblivious", "reps", "reps", "mixed"]))
        if maybe(0.3):
            put(doc, "nic.entropy_values", pick([2, 8, 64, 1024]))
    elif per_packet and maybe(0.6):
        put(doc, "routing.balance", pick(["spray", "adaptive-packet"]))
    elif maybe(0.3):
        put(doc, "routing.balance", pick(["flowlet", "adaptive-flowlet"]))
        put(doc, "routing.flowlet_gap", pick(["10us", "60us", "256us"]))
        if maybe(0.3):
            put(doc, "routing.flowlet_entries", pick([1, 3, 64]))
    if doc.get("routing", {}).get("balance", "").startswith("adaptive"):
        for key, values in (
            ("bands", [2, 128]),
            ("full_queue", ["1kB", "8MB"]),
            ("load_weight", [0.0, 1.0]),
            ("sampling_period", ["100ns", "1ms"]),
        ):
            if maybe(0.25):
                put(doc, "routing.adaptive." + key, pick(values))
    if maybe(0.3):
        put(doc, "switch.preset", pick(PRESETS))
    else:
        put(
            doc, "switch.buffer", pick(["500kB", "1MB", "2MB", "4MB", "32MB"])
        )  # the campaign raises it until the headroom fits
    for key, values in UNUSUAL.items():
        if maybe(d.wild):
            put(doc, key, pick(values))
    if maybe(0.5):
        put(doc, "nic.rto", pick(["500us", "1ms", "4ms"]))
    if maybe(0.5):
        put(doc, "watchdog.bound", pick(["300us", "1ms", "3ms"]))
    if maybe(0.06):
        put(doc, "watchdog.action", "drop")
    if maybe(0.15):
        put(
            doc,
            "nic.slow_receivers",
            [{"hosts": sorted({0, r.randrange(d.hosts)}), "rate": pick(["2Gbps", "10Gbps", "50Gbps"])}],
        )
    chosen = {k: pick(v) for k, v in PARAMETERS[d.scheme].items() if maybe(d.wild)}
    if chosen:
        put(doc, "scheme." + d.scheme, chosen)
    if maybe(0.1):
        doc["profile"] = "ideal"


def draw_rare_settings(d: Draw) -> None:
    """Draws the settings that may depend on the loads."""
    pick, maybe, doc = d.pick, d.maybe, d.doc
    for key, values in RARE.items():
        if maybe(max(d.wild, 0.05)) and (not key.startswith("nccl") or "nccl" in doc):
            put(doc, key, pick(values))


def draw_tiers(d: Draw) -> None:
    """Gives the tiers switches and links of their own."""
    pick, maybe, doc = d.pick, d.maybe, d.doc
    if d.kind != "star" and (d.first_style == "mixed-switches" or maybe(0.1)):
        for tier in ["leaf", "spine", "core"][: 1 if d.kind == "graph" else 3 if d.kind == "three" else 2]:
            if maybe(0.6):
                put(doc, "switch." + tier, {k: pick(v) for k, v in TIER.items() if maybe(0.22)})
    if d.first_style == "mixed-switches" and maybe(0.3):
        put(doc, "nic.efficiency", pick([0.25, 0.45]))
    if d.first_style == "mixed-switches" and maybe(0.5):
        doc.get("watchdog", {}).pop("bound", None)
        far = {"length": pick(["2km", "10km", "80km"])}
        if d.kind == "graph":
            pick([c for c in doc["topology"]["cables"] if c["a"][0] == "s"]).update(far)
        else:
            doc["topology"]["spine_core" if d.kind == "three" else "leaf_spine"] = far
