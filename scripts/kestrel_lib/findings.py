"""The study's conclusions, a sentence or two each. They open the page and the README, and lead the sections."""

from typing import Optional

from . import figures, standings, study
from .figures import capital, counted, listed
from .standings import only, outcome, passes, searched


def names(some):
    return listed([f"`{it['scheme']}`" for it in some])


def chip(results):
    return results["chip"].replace("-", " ").title()


def lead(verdict):
    """Says which scheme a verdict ranks first, and whether the seeds bear that out."""
    if not verdict.get("best"):
        return "neither can be ranked"
    how = {
        "clear": "is clearly ahead",
        "trade_off": "ranks first, but it is a trade-off",
        "unsure": "ranks first, but the seeds do not make that sure",
        "too_close": "ranks first, but the seeds leave that too close to call",
    }
    return f"`{verdict['best']}` {how.get(verdict['call'], 'ranks first')}"


def best_of_hpcc(results):
    """Returns the best of HPCC with its own changes, with DCQCN's, and with both."""
    same = standings.of(results["verdicts"].get("same changes", {"standings": []}), "hpcc")
    found = [it for it in [searched(results, "hpcc"), only(results, "hpcc with both"), same] if it]
    return min(found, key=standings.distance, default=None)


def others_with_answer(results):
    others = results["verdicts"].get("others with the answer", {}).get("standings", [])
    if not others:
        return ""
    passing = [it for it in others if passes(it)]
    text = f"Of the {len(others)} others that are on sale, {names(passing) if passing else 'none'} "
    return text + f"{'pass' if len(passing) > 1 else 'passes'} with the advised changes."


def pair(results):
    verdict = results["verdicts"]["pair"]
    total = len(verdict["standings"][0]["requirements"])
    first, second = ((it["scheme"], total - len(standings.misses(it))) for it in verdict["standings"])
    text = f"With default settings, `{first[0]}` meets {first[1]} of the {total} requirements and `{second[0]}` meets "
    text += f"{second[1]}; {lead(verdict)}."
    if changed := results["verdicts"].get("same changes", {}).get("standings"):
        outcomes = ", and ".join(f"`{it['scheme']}` {outcome(it)}" for it in changed)
        text += f" With the changes that suit `dcqcn`, {outcomes}."
    if tuned := best_of_hpcc(results):
        text += f" With the best settings that we found for it, `hpcc` {outcome(tuned)}."
    unsold = [it for it in verdict["standings"] if it["hardware"]["availability"] == "not_on_sale"]
    return text + (f" We found no NIC on sale that runs {names(unsold)}." if unsold else "")


def schemes(results):
    ranking = results["verdicts"]["all schemes"]["standings"]
    passing = [it for it in ranking if passes(it)]
    text = f"Of all {len(ranking)} schemes, {names(passing) if passing else 'none'} "
    text += f"{'meet' if len(passing) > 1 else 'meets'} every requirement with default settings. "
    best, on_sale = (results["verdicts"]["all schemes"][key] for key in ["best", "best_on_sale"])
    if best == on_sale:
        return text + (f"`{best}` ranks first, and is on sale." if best else "None can be ranked.")
    return (
        text
        + f"`{best}` ranks first but is not on sale"
        + (f"; of those on sale, `{on_sale}` does." if on_sale else ".")
    )


def trimming(results):
    lossless, trimmed = (only(results, f"fabric with {it}") for it in ["PFC", "trimming"])
    if not (lossless and trimmed):
        return "The two could not be compared."
    text = f"With `{study.TRANSPORT_SCHEME}` and spraying NICs, trimming {outcome(trimmed)}, "
    text += f"and PFC {outcome(lossless)}."
    tuned = searched(results, "trimming")
    if tuned and results["searches"]["trimming"]["best"]["changes"]:
        text += f" After a search of its own, trimming {outcome(tuned)}."
    if study.is_confirmed(results["searches"][study.STANDARD]):
        text += " A lossless fabric can meet the requirements, so trimming is not needed."
    return text


def newer(results: dict) -> list[tuple[str, Optional[dict], Optional[dict]]]:
    """Lists each newer mechanism, with its standing under default settings and with the advised changes."""
    verdicts = results["verdicts"]
    rtt = (
        standings.of(verdicts.get(it, {"standings": []}), study.RTT_SCHEME)
        for it in ["all schemes", "others with the answer"]
    )
    return [(f"`{study.RTT_SCHEME}`", *rtt)] + [
        (name, only(results, f"dcqcn with {name}"), only(results, f"answer with {name}")) for name in study.FEATURES
    ]


def newer_hardware(results: dict) -> str:
    """Says whether a newer mechanism is enough by itself, and whether it spoils the advised configuration."""
    tried = newer(results)
    scores = [f"{standings.score(alone)} with {name}" for name, alone, _ in tried if alone]
    text = f"With default settings, the requirements met are {listed(scores)}."
    if advised := [(name, standing) for name, _, standing in tried if standing]:
        passing = [name for name, standing in advised if passes(standing)]
        clauses = [f"all are met with {listed(passing, 'or')}"] if passing else []
        clauses += [f"with {name}, it {outcome(standing)}" for name, standing in advised if not passes(standing)]
        text += f" In the advised configuration, {'; '.join(clauses)}."
    return text


def changes(results, name):
    """Lists in words all that the best of a search changes in the scenario."""
    return study.SEARCHES[name].given_words + [it["title"] for it in results["searches"][name]["best"]["changes"]]


def changes_in_words(results, name):
    return "; ".join(changes(results, name)) or "no change"


def answer(results):
    search = results["searches"][results["answer"]]
    if search["outcome"] == "impossible":
        bounds = [f"{figures.asked(it['requirement'])} (the bound is {_bound(it)})" for it in search["impossible"]]
        return f"No configuration of this fabric can give {' or '.join(bounds)}."
    best, made = search["best"], changes(results, results["answer"])
    what = f"`{best['scheme']}` " + (f"with {counted(len(made), 'change')}" if made else "as it stands")
    detail = f" The changes: {'; '.join(made)}." if made else ""
    if study.is_confirmed(search):
        seeds = len(best["confirmation"]["seeds"]) + results["seeds"]
        return f"{what} meets every requirement on {seeds} seeds that had no part in choosing it.{detail}"
    return (
        f"No configuration was confirmed, and no bound rules one out. Of the searches' results, {what} is the "
        f"nearest. On the study's seeds it {outcome(search['standing'])}.{detail}"
    )


def _bound(impossibility):
    return figures.quantity(figures.key(impossibility["requirement"]), impossibility["best_possible"])


def _unconfirmed(standing):
    """Says why the best of a search is not the answer."""
    return "passes on the study's seeds, but its search did not confirm it" if passes(standing) else outcome(standing)


def purchase(results):
    """Says what must be bought for the answer, and what standard hardware does if that is not enough."""
    best = results["searches"][results["answer"]]["best"]
    if best["hardware"]["availability"] == "standard":
        return f"It needs only standard RoCEv2 NICs and switches, so Kestrel can buy it with the {chip(results)}."
    text = f"It needs {listed(best['hardware']['needs'])}. "
    if best["hardware"]["availability"] == "not_on_sale":
        text += "We found no product that has all of that."
    elif best["hardware"]["availability"] == "other_switches":
        text += f"We have no source that says a {chip(results)} does that, so Kestrel may need other switches."
    else:
        text += f"That is special hardware, but Kestrel can keep the {chip(results)}."
    if standard := searched(results, study.STANDARD):
        text += f" The best that a search found for standard hardware {_unconfirmed(standard)}."
    return text


def varied(results):
    """Returns the assumptions under which the answer could be run, each with its standing."""
    pairs = [(it, only(results, f"answer with {it.title}")) for it in study.ASSUMPTIONS]
    return [(assumption, standing) for assumption, standing in pairs if standing]


def pairs(results: dict) -> list[tuple[study.Assumption, dict]]:
    """Returns the assumptions under which DCQCN and HPCC could be compared, each with its verdict."""
    found = [(it, results["verdicts"][f"pair with {it.title}"]) for it in study.ASSUMPTIONS if it.on_pair]
    return [(assumption, verdict) for assumption, verdict in found if verdict["standings"]]


def assumptions(results):
    """Names the assumptions that turn a pass into a miss, or a miss into a pass."""
    tried, passed = varied(results), passes(searched(results, results["answer"]))
    turning = [assumption.title for assumption, standing in tried if passes(standing) != passed]
    same, opposite = ("passes", "fails") if passed else ("fails", "passes")
    text = f"It still {same} under {len(tried) - len(turning)} of {len(tried)} other assumptions."
    text += f" It {opposite} with each of these: {'; '.join(turning)}." if turning else ""
    if study.CUT not in [assumption for assumption, _ in tried]:
        text += f" It was not tested with {study.CUT.title}."
    return text


def summary(results):
    """Returns every conclusion under its question."""
    found = {
        "DCQCN or HPCC?": pair(results),
        "Another scheme?": f"{schemes(results)} {others_with_answer(results)}".strip(),
        "Lossless or trimming?": trimming(results),
        "Newer hardware?": newer_hardware(results),
        "What should Kestrel run?": capital(answer(results)),
    }
    if results["searches"][results["answer"]]["outcome"] != "impossible":
        found["Can that be bought?"] = purchase(results)
        found["What would change that?"] = assumptions(results)
    return "\n".join(f"- **{question}** {text}" for question, text in found.items())
