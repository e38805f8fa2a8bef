"""Draws the faults."""

from collections.abc import Callable

from .draw import KINDS, Draw, Table


def draw_faults(d: Draw) -> None:
    """Draws random faults, and faults of nodes that repeat."""
    r, pick, maybe, doc, span = d.random, d.pick, d.maybe, d.doc, d.span
    if maybe(0.2):
        return
    if maybe(0.85):
        doc["random_faults"] = [
            {
                "count": pick([1, 2, 3, 10, 30]),
                "within": f"{span * pick([1, 1, 3])}us",
                "longest": pick(["2us", "20us", "500us", "5ms", "30ms"]),
                "permanent": pick([0.0, 0.0, 0.0, 0.0, 0.3]),
                "strike": pick(["both", "hosts"] + ["switches"] * 2 * (d.kind != "star")),
                **pick([{}, {}, {}, {"kinds": r.sample(KINDS, 1)}, {"kinds": r.sample(KINDS, 2)}]),
            }
        ]
    if maybe(0.3):
        names = [0, 1, d.hosts - 1, "s0" if d.kind == "graph" else "leaf-0"] + ["server-0"] * bool(d.gpus)
        for _ in range(pick([1, 2, 3])):
            short = pick([0.05, 1, 5, 40, 700])
            doc.setdefault("faults", []).append(
                {
                    "kind": pick(KINDS[1:]),
                    "a": pick(names),
                    "at": f"{r.randint(0, span)}us",
                    "for": f"{short}us",
                    "every": f"{short + pick([0.05, 2, 30, 300]):.2f}us",
                    "times": pick([2, 5, 30]),
                }
            )


def draw_link_faults(d: Draw, links: Callable[[Table], list[tuple[int, int, int]]]) -> None:
    """Draws faults of single links. `links` lists those of a scenario, as (node, peer, bits a second)."""
    r, pick, maybe, doc, span = d.random, d.pick, d.maybe, d.doc, d.span
    if d.style == "weak-links" and maybe(0.6):
        doc.pop("faults", None)
        doc.pop("random_faults", None)
    if d.first_style == "weak-links" and d.outage:
        doc.get("pfc", {}).pop("quanta", None)
    if (
        d.first_style == "weak-links"
        or d.style == "planes"
        or (d.style not in ("cycles", "late", "job-outages") and maybe(0.25))
    ):
        wiring = links(doc)
        kinds = pick(
            [["slow_link"], ["bit_errors"], ["slow_link", "bit_errors"]]
            + [["link_down"], ["link_down", "slow_link"]] * 2 * (d.style == "planes")
        )
        for _ in range(
            pick([1, 1, 2, 4, 10]) * (3 if d.first_style == "weak-links" and d.outage else 1) if wiring else 0
        ):
            a, b, rate = pick(wiring)
            fault = {
                "kind": pick(kinds),
                "a": a,
                "b": b,
                "at": f"{pick([0, r.randint(0, span)])}us",
                **pick([{}, {"link": 1}]),
            }
            if fault["kind"] == "slow_link":
                fault["rate"] = f"{int(rate / pick([15.9, 15.9, 8, 2, 1.1]))}bps"
            elif fault["kind"] == "bit_errors":
                fault["ber"] = pick([1e-4, 1e-3, 1e-2, 0.1]) / (8 * d.payload)
            if maybe(0.6):
                short = pick([0.05, 1, 5, 40, 700, 20000])
                fault["for"] = f"{short}us"
                if maybe(0.5):
                    fault.update(every=f"{short + pick([0.05, 2, 30, 300]):.2f}us", times=pick([2, 5, 30]))
            doc.setdefault("faults", []).append(fault)
