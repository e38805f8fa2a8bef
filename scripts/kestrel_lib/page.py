"""Writes the study's page. Its fixed text says what was run, and whatever it says of the outcome is worked out."""

import statistics
from collections.abc import Iterator

from . import blocks, figures, findings, standings, study, tables
from .blocks import requirements
from .figures import capital, counted, listed
from .standings import of, only, searched

ADVISED = "kestrel-advised.toml"
TABLES = f"../validation/{tables.NAME}"


def write(results):
    sections = [_opening, _pair, _schemes, _trimming, _features, _answer, _assumptions, _method, _limits]
    return blocks.join(sections, results)


def _opening(results):
    yield "# The Kestrel study"
    yield blocks.changed_scenario(results)
    yield (
        f"Kestrel Compute is about to buy {results['tested']['fabric']}. Its load is {results['tested']['load']}. "
        f"[The scenario](../scenarios/kestrel.toml) asks for {listed(list(map(figures.asked, requirements(results))))}."
    )
    yield findings.summary(results)
    yield "![Each configuration against the requirements](kestrel.svg)"
    yield (
        f"Every table gives the worst of seeds 1 to {results['seeds']}, and a figure in bold meets its requirement. "
        "The column Hardware says [whether a configuration can be bought](schemes/hardware.md). "
        f"[The long tables]({TABLES}) have every scheme, the causes of the misses and the searches."
    )


def _pair(results):
    verdicts = results["verdicts"]
    verdict = verdicts["pair"]
    yield "## DCQCN against HPCC"
    if certainty := verdict["statements"]["certainty"]:
        yield f"With default settings, {certainty[:1].lower()}{certainty[1:]}"
    conditions = {
        "pair": "with default settings",
        "tiny reads": "with reads of one byte",
        "same changes": "with the same changes",
    }
    rows = [
        (f"`{scheme}` {words}", of(verdicts[name], scheme))
        for name, words in conditions.items()
        if name in verdicts
        for scheme in study.PAIR
    ]
    rows.append(("`hpcc` after its own search", searched(results, "hpcc")))
    rows.append(("`hpcc` with both sets of changes", only(results, "hpcc with both")))
    yield blocks.table(results, "Configuration", rows)
    yield blocks.bullets(_fairness_to_hpcc(results))

    yield "### Do senders back off before pauses are needed?"
    yield blocks.bullets(_incasts(verdict, scheme) for scheme in study.PAIR)


def _fairness_to_hpcc(results):
    yield "Reads of one byte remove the incasts, and leave every job where it was."
    if results["verdicts"].get("same changes", {}).get("standings"):
        yield (
            "The same changes are the best that a search found for `dcqcn` on standard hardware. "
            f"With them, {findings.lead(results['verdicts']['same changes'])}."
        )
    if searched(results, "hpcc"):
        yield f"HPCC's own search, on any hardware, chose: {findings.changes_in_words(results, 'hpcc')}."


def _incasts(verdict, scheme):
    incasts = [it for it in verdict["incasts"] if it["scheme"] == scheme and not it["is_minor"]]
    pausing = [it for it in incasts if it["first_pause_after_ns"] is not None]
    text = f"Under `{scheme}`, {len(pausing)} of {counted(len(incasts), 'incast')} led to pauses"
    if pausing:
        after = statistics.median(it["first_pause_after_ns"] for it in pausing) / 1000
        in_time, senders = (sum(it[key] for it in pausing) for key in ["backed_off_in_time", "senders"])
        text += f", after a median of {after:.3g} µs. By then {in_time:,} of their {senders:,} senders had backed off"
    return text + "."


def _schemes(results):
    yield "## The other schemes"
    yield f"[A long table]({TABLES}#every-scheme) ranks every scheme with its default settings."
    if others := results["verdicts"].get("others with the answer", {}).get("standings"):
        yield "The others that are on sale were also given the changes of [the configuration below](#the-configuration)."
        yield blocks.table(results, "With those changes", blocks.by_scheme(others, "schemes"))


def _trimming(results):
    yield "## Lossless against trimming"
    yield (
        "[Trimming](trimming.md) needs NICs that resend single packets, and is designed for NSCC with spraying. "
        f"So each fabric here runs `{study.TRANSPORT_SCHEME}` with {blocks.code(study.TRANSPORT)}, and only the switches differ. "
        "A fabric without PFC cannot pause, so it always meets the requirements on pauses. A dropped packet counts as overflow, and a trimmed one does not."
    )
    rows = [(capital(name), only(results, f"fabric with {name}")) for name in study.FABRICS]
    best = results["searches"]["trimming"]["best"]
    if searched(results, "trimming") and best["changes"]:
        changes = "; ".join(it["title"] for it in best["changes"])
        rows.append((f"Trimming after its own search: {changes}", searched(results, "trimming")))
    yield blocks.table(results, "A full queue leads to", rows)
    yield (
        f"These runs keep the buffer of a {findings.chip(results)}; "
        "see [which switches are known to trim](schemes/hardware.md#settings)."
    )


def _features(results: dict) -> Iterator[str]:
    yield "## Newer switches"
    yield (
        "These switches [send CNPs themselves](fast-cnp.md) or [use credits](cbfc.md), where time without credit counts "
        "as time paused. The first rows have `dcqcn` with its default settings."
    )
    rows = [("Neither", of(results["verdicts"]["pair"], "dcqcn"))]
    rows += [(capital(name), only(results, f"dcqcn with {name}")) for name in study.FEATURES]
    rows += [(f"The advised changes, and {name}", only(results, f"answer with {name}")) for name in study.FEATURES]
    yield blocks.table(results, "With", rows)


def _answer(results):
    advice = results["searches"][results["answer"]]
    yield "## The configuration"
    if advice["outcome"] == "impossible":
        yield findings.answer(results)
        yield blocks.bullets(
            f"{capital(figures.asked(it['requirement']))}: {it['reason']}" for it in advice["impossible"]
        )
        return
    best = advice["best"]
    rows = [[it["title"], blocks.code(it["sets"]), _worth(it["worth"])] for it in best["changes"]]
    if advice["given"]:
        given = listed(study.SEARCHES[results["answer"]].given_words)
        rows.insert(0, [given, blocks.code(advice["given"]), "The search started from this"])
    if rows:
        yield standings.markdown([["Change", "Settings", "Without it, on the search's seeds"], ["---"] * 3, *rows])
    if (best.get("confirmation") or {}).get("is_marginal"):
        yield "The seeds differ by enough that an unlucky one may still miss a requirement."

    yield "### What to buy"
    yield findings.purchase(results)
    kept = results["searches"][study.STANDARD]
    if results["answer"] != study.STANDARD and kept["standing"]:
        yield (
            f"The search on standard hardware ended with: {findings.changes_in_words(results, study.STANDARD)}. "
            f"That search made {counted(kept['runs'], 'run')} and did not try every combination, so a better one may exist."
        )
    if best["hardware"]["availability"] != "standard":
        yield "We tested no product, so ask the vendor whether one NIC does all of this at once. These are our sources."
        yield blocks.bullets(best["hardware"]["sources"])

    yield f"[`{ADVISED}`]({ADVISED}) is this configuration."
    yield (
        f"```sh no_run\nfabric-bench run docs/{ADVISED} --seed 1 --seeds {results['seeds']}\n"
        f"fabric-bench config export docs/{ADVISED} --out kestrel-config\n```"
    )
    text = "The second command writes [files for switches, NICs and NCCL](configuration.md). None was loaded on a real switch."
    if results["not_exported"]:
        text += f" Before you order, read [what they cannot express]({TABLES}#what-the-files-cannot-express)."
    yield text


def _worth(worth):
    if worth["kind"] != "measured":
        return "The other changes need it" if worth["kind"] == "required" else "Not measured"
    missed = standings.misses(worth["without"])
    return f"It misses {listed(list(map(standings.worst, missed)))}" if missed else "No requirement is missed"


def _assumptions(results):
    yield "## What would change the answer"
    if tried := findings.varied(results):
        yield "The configuration was run again with one assumption changed at a time."
        rows = [("As assumed", searched(results, results["answer"]))]
        yield blocks.table(results, "With", rows + [(capital(it.title), standing) for it, standing in tried])
        as_assumed = [it["worst"] for it in rows[0][1]["requirements"]]
        idle = [it.title for it, standing in tried if [one["worst"] for one in standing["requirements"]] == as_assumed]
        if idle:
            yield f"These left every figure exactly as it was, so this load hardly tests them: {'; '.join(idle)}."
        if results["cut"]:
            yield (
                "Uplinks of readers' leaves were cut one at a time, in the middle of a read on seed 1. The table has "
                f"[the first cut]({TABLES}#the-failed-uplink) with which the configuration missed, or else the one that lost the most packets. "
                "The search did not allow for a failed link; `advise --survive link` does."
            )
        else:
            yield "No uplink that was cut in the middle of the run lost a packet, so that failure was not tested."
    for assumption, standing in tried:
        if assumption.scenario != study.KESTREL:
            asked = listed([figures.asked(it["requirement"]) for it in standing["requirements"]])
            yield f"`{assumption.scenario.stem}` is held to its own requirements: {asked}."

    leader = results["verdicts"]["pair"]["best"]
    pairs = findings.pairs(results)
    clear = [f"for `{verdict['best']}` with {it.title}" for it, verdict in pairs if verdict["call"] == "clear"]
    reversing = [it.title for it, verdict in pairs if verdict["best"] != leader]
    yield (
        f"DCQCN and HPCC, with default settings, were [compared again]({TABLES}#dcqcn-and-hpcc-under-other-assumptions) under {len(pairs)} of the assumptions. "
        + (f"Their order changes with {', and with '.join(reversing)}. " if reversing else "None changes their order. ")
        + (f"The verdict is clear {', and '.join(clear)}." if clear else "Under none of them is the verdict clear.")
    )


def _method(results):
    verdicts, searches = results["verdicts"].values(), results["searches"]
    rows = sum(len(it["standings"]) for it in verdicts) + sum(bool(it["standing"]) for it in searches.values())
    of_searches = sum(it["runs"] for it in searches.values())
    yield "## How this page is made"
    yield (
        f"`scripts/kestrel-study` writes it from {rows * results['seeds'] + of_searches} runs, and a few more that look for causes and for an uplink to cut. "
        "It goes on where it stopped. With `--set` it changes the scenario, and with `--quick` it does the same on 64 hosts; the page then stays in `results/`."
    )
    yield (
        f"[Each search]({TABLES}#the-searches) is one call of [`advise`](advise.md), with a budget of {results['budget']} runs, at most 4 QPs, and other seeds than the study's. "
        "The answer is that of the search on standard hardware, unless only another's passes on the study's seeds too. "
        "A search rounds values to what hardware accepts, so two rows with the same changes can differ slightly."
    )
    refused = [f"{capital(name)}: {it['refused']}" for name, it in results["verdicts"].items() if "refused" in it]
    if refused:
        yield "These could not be run."
        yield blocks.bullets(refused)


def _limits(results: dict) -> Iterator[str]:
    yield "## Limits"
    yield blocks.bullets(
        [
            "Every figure is simulated. Congestion control [agrees with hardware](validation.md) only in direction and "
            "rough size, so a difference of 10% between two schemes may not hold on real NICs.",
            "NVIDIA calls ZTR-RTT the default of its NICs. That law is not public, and "
            f"[`{study.RTT_SCHEME}`](schemes/{study.RTT_SCHEME}.md) only follows NVIDIA's open example.",
            "A search does not try every combination, so a cheaper answer may exist.",
            f"The scenario's [assumptions]({TABLES}#what-the-scenario-assumes) include its switches' buffers and "
            "latencies, and hosts whose memory and CPUs never slow a NIC.",
        ]
    )
