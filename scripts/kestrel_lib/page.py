"""Writes the study's page. Its fixed text says what was run, and whatever it says of the outcome is worked out."""

import statistics
from collections.abc import Iterator

from . import figures, findings, standings, study
from .figures import capital, counted, listed
from .standings import of, only, outcome, passes, searched

ADVISED = "kestrel-advised.toml"


def write(results):
    sections = [_opening, _pair, _schemes, _trimming, _features, _answer, _assumptions, _method]
    return "\n\n".join(block for section in sections for block in section(results) if block) + "\n"


def requirements(results):
    return [it["requirement"] for it in results["verdicts"]["pair"]["standings"][0]["requirements"]]


def _table(results, heading, rows):
    return standings.table(heading, rows, requirements(results))


def _bullets(lines):
    return "\n".join(f"- {line}" for line in lines)


def _code(sets):
    return " ".join(f"`{it}`" for it in sets)


def _opening(results):
    yield "# The Kestrel study"
    if results["base"]:
        yield f"**This is not Kestrel's own scenario.** Every run has these changes: {_code(results['base'])}."
    yield (
        f"Kestrel Compute is about to buy {results['tested']['fabric']}. Its load is {results['tested']['load']}. "
        f"[The scenario](../scenarios/kestrel.toml) asks for {listed(list(map(figures.asked, requirements(results))))}."
    )
    yield findings.summary(results)
    yield "![Each configuration against the requirements](kestrel.svg)"
    yield (
        f"Every table gives the worst of seeds 1 to {results['seeds']}, and a figure in bold meets its requirement. "
        "The column Hardware says [whether a configuration can be bought](schemes/hardware.md)."
    )


def _pair(results):
    verdicts = results["verdicts"]
    verdict = verdicts["pair"]
    yield "## DCQCN against HPCC"
    yield " ".join(verdict["sentences"])
    yield "That verdict compares typical figures over the seeds, where the table has the worst."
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
    rows.append(("`hpcc` with its own changes and the same ones too", only(results, "hpcc with both")))
    yield _table(results, "Configuration", rows)
    yield _bullets(_fairness_to_hpcc(results))

    yield "### Do senders back off before pauses are needed?"
    yield _bullets(_incasts(verdict, scheme) for scheme in study.PAIR)
    causes = [
        f"`{standing['scheme']}`, {standings.worst(it)}. {it['evidence']}"
        for standing in verdict["standings"]
        for it in standings.misses(standing)
        if it.get("evidence")
    ]
    if causes:
        yield "### Why the default settings miss"
        yield _bullets(causes)


def _fairness_to_hpcc(results):
    verdicts = results["verdicts"]
    alone = [f"`{it['scheme']}` {outcome(it)}" for it in verdicts["tiny reads"]["standings"]]
    yield f"Reads of one byte remove the incasts, and leave every job where it was. Then {', and '.join(alone)}."
    if verdicts.get("same changes", {}).get("standings"):
        changes = findings.changes_in_words(results, study.STANDARD)
        yield (
            f"The same changes are the best that a search found for `dcqcn` on standard hardware: {changes}. "
            f"With them, {findings.lead(verdicts['same changes'])}."
        )
    if standing := searched(results, "hpcc"):
        changes = findings.changes_in_words(results, "hpcc")
        yield (
            f"Those may not suit HPCC, so it had a search of its own, on any hardware. That chose: {changes}. "
            f"The result {outcome(standing)}."
        )
    if standing := only(results, "hpcc with both"):
        yield f"With both sets of changes together, `hpcc` {outcome(standing)}."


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
    verdicts = results["verdicts"]
    yield "## The other schemes"
    yield f"{findings.schemes(results)} {verdicts['all schemes']['statements']['certainty'] or ''}".strip()
    yield _table(results, "With default settings", _by_scheme(verdicts["all schemes"]))
    if others := verdicts.get("others with the answer", {}).get("standings"):
        passing = [it for it in others if passes(it)]
        yield (
            "The other schemes that are on sale were also given the changes of [the configuration below](#the-configuration). "
            f"Every requirement is then met by {findings.names(passing) if passing else 'none of them'}."
        )
        yield _table(results, "With those changes", _by_scheme({"standings": others}))


def _by_scheme(verdict):
    return [(f"[`{it['scheme']}`](schemes/{it['scheme']}.md)", it) for it in verdict["standings"]]


def _trimming(results):
    yield "## Lossless against trimming"
    yield (
        "[Trimming](trimming.md) needs NICs that resend single packets, and is designed for NSCC with spraying. "
        f"So each fabric here runs `{study.TRANSPORT_SCHEME}` with {_code(study.TRANSPORT)}, and only the switches differ. "
        "A fabric without PFC cannot pause, so it always meets the requirements on pauses. A dropped packet counts as overflow, and a trimmed one does not."
    )
    yield findings.trimming(results)
    rows = [(capital(name), only(results, f"fabric with {name}")) for name in study.FABRICS]
    best = results["searches"]["trimming"]["best"]
    if searched(results, "trimming") and best["changes"]:
        changes = "; ".join(it["title"] for it in best["changes"])
        rows.append((f"Trimming after its own search: {changes}", searched(results, "trimming")))
    yield _table(results, "A full queue leads to", rows)
    if trimmed := only(results, "fabric with trimming"):
        yield (
            f"Trimming needs {listed(trimmed['hardware']['needs'])}. These runs keep the buffer of a "
            f"{findings.chip(results)}; see [which switches are known to trim](schemes/hardware.md#settings)."
        )


def _features(results: dict) -> Iterator[str]:
    yield "## Newer switches"
    yield "DCQCN with its default settings, on switches that [send CNPs themselves](fast-cnp.md) or [use credits](cbfc.md)."
    usual = next((it for it in results["verdicts"]["pair"]["standings"] if it["scheme"] == "dcqcn"), None)
    rows = [(capital(name), only(results, f"dcqcn with {name}")) for name in study.FEATURES]
    yield _table(results, "With", [("Neither", usual), *rows])


def _answer(results):
    advice = results["searches"][results["answer"]]
    yield "## The configuration"
    yield capital(findings.answer(results))
    if advice["outcome"] == "impossible":
        yield _bullets(f"{capital(figures.asked(it['requirement']))}: {it['reason']}" for it in advice["impossible"])
        return
    best = advice["best"]
    rows = [[it["title"], _code(it["sets"]), _worth(it["worth"])] for it in best["changes"]]
    if advice["given"]:
        given = listed(study.SEARCHES[results["answer"]].given_words)
        rows.insert(0, [given, _code(advice["given"]), "The search started from this"])
    if rows:
        yield standings.markdown([["Change", "Settings", "Without it, on the search's seeds"], ["---"] * 3, *rows])
    if (best.get("confirmation") or {}).get("is_marginal"):
        yield "The seeds differ by enough that an unlucky one may still miss a requirement."

    yield "### What to buy"
    yield findings.purchase(results)
    rows = [(_search_title(name), it["standing"]) for name, it in results["searches"].items()]
    yield _table(results, "The best of each search", rows)
    kept = results["searches"][study.STANDARD]
    if results["answer"] != study.STANDARD and kept["standing"]:
        yield (
            f"The search on standard hardware ended with: {findings.changes_in_words(results, study.STANDARD)}. "
            f"That search made {counted(kept['runs'], 'run')} and did not try every combination, so a better one may exist."
        )
    if best["hardware"]["availability"] != "standard":
        yield "We tested no product, so ask the vendor whether one NIC does all of this at once. These are our sources."
        yield _bullets(best["hardware"]["sources"])

    yield "### The files to load"
    yield f"[`{ADVISED}`]({ADVISED}) is this configuration, with its values rounded to what hardware accepts. The best of each search was run with rounded values, and so can differ slightly from a row with the same changes."
    yield (
        f"```sh no_run\nfabric-bench run docs/{ADVISED} --seed 1 --seeds {results['seeds']}\n"
        f"fabric-bench config export docs/{ADVISED} --out kestrel-config\n```"
    )
    yield "The second command writes [files for switches, NICs and NCCL](configuration.md). None was loaded on a real switch."
    if results["not_exported"]:
        yield "It reports what they cannot express."
        yield _bullets(results["not_exported"])


def _search_title(name):
    return f"`{study.SEARCHES[name].scheme}` {study.SEARCHES[name].title}"


def _worth(worth):
    if worth["kind"] != "measured":
        return "The other changes need it" if worth["kind"] == "required" else "Not measured"
    missed = standings.misses(worth["without"])
    return f"It misses {listed(list(map(standings.worst, missed)))}" if missed else "No requirement is missed"


def _assumptions(results):
    yield "## What would change the answer"
    if tried := findings.varied(results):
        yield f"The configuration was run again with one assumption changed at a time. {findings.assumptions(results)}"
        rows = [("As assumed", searched(results, results["answer"]))]
        yield _table(results, "With", rows + [(capital(it.title), standing) for it, standing in tried])
        as_assumed = [it["worst"] for it in rows[0][1]["requirements"]]
        idle = [it.title for it, standing in tried if [one["worst"] for one in standing["requirements"]] == as_assumed]
        if idle:
            yield f"These left every figure exactly as it was, so this load hardly tests them: {'; '.join(idle)}."
        if results["cut"]:
            yield (
                "Uplinks of readers' leaves were cut one at a time, in the middle of a read on seed 1. The table has the first cut "
                f"with which the configuration missed, or else the one that lost the most packets: `{results['cut']}`. "
                "The other seeds have the same cut, but their reads come at other times."
            )
        else:
            yield "No uplink that was cut in the middle of the run lost a packet, so that failure was not tested."
    for assumption, standing in tried:
        if assumption.scenario != study.KESTREL:
            asked = listed([figures.asked(it["requirement"]) for it in standing["requirements"]])
            yield f"`{assumption.scenario.stem}` is held to its own requirements: {asked}."

    leader = results["verdicts"]["pair"]["best"]
    pairs = [(it, results["verdicts"][f"pair with {it.title}"]) for it in study.ASSUMPTIONS if it.on_pair]
    pairs = [(it, verdict) for it, verdict in pairs if verdict["standings"]]
    clear = [f"`{verdict['best']}` with {it.title}" for it, verdict in pairs if verdict["call"] == "clear"]
    reversing = [it.title for it, verdict in pairs if verdict["best"] != leader]
    yield (
        f"DCQCN and HPCC, with default settings, were compared again under {len(pairs)} of the assumptions. "
        + (
            f"Their order changes with each of these: {'; '.join(reversing)}. "
            if reversing
            else "None changes their order. "
        )
        + (f"The lead is clear for {listed(clear)}." if clear else "Under none of them is the lead clear.")
    )
    rows = [
        (f"{capital(assumption.title)}: `{it['scheme']}`", it)
        for assumption, verdict in pairs
        for it in verdict["standings"]
    ]
    yield _table(results, "With, in the order of rank", rows)


def _method(results):
    verdicts, searches = results["verdicts"].values(), results["searches"]
    rows = sum(len(it["standings"]) for it in verdicts) + sum(bool(it["standing"]) for it in searches.values())
    of_searches = sum(it["runs"] for it in searches.values())
    yield "## How this page is made"
    yield (
        f"`scripts/kestrel-study` writes it from {rows * results['seeds'] + of_searches} runs, of which {of_searches} belong to the searches. "
        "A few more look for an uplink to cut. "
        "It goes on where it stopped, and takes `--cluster`, whose servers need about 25 GB each. With `--quick` it does the same on 64 hosts, and with `--set` it "
        "changes the scenario; the page then stays in `results/`."
    )
    yield (
        f"Each search is one call of [`advise`](advise.md), with a budget of {results['budget']} runs, at most 4 QPs, and other seeds than the study's. "
        "The answer is that of the first search in this table whose best also passes on the study's seeds."
    )
    rows = [[_search_title(name), str(it["runs"]), it["headline"]] for name, it in searches.items()]
    yield standings.markdown([["Search", "Runs", "Its answer"], ["---", "--:", "---"], *rows])
    refused = [f"{capital(name)}: {it['refused']}" for name, it in results["verdicts"].items() if "refused" in it]
    if refused:
        yield "These could not be run."
        yield _bullets(refused)
    yield "Every figure is simulated. [Validation](validation.md) says how far the model was checked against hardware. The scenario assumes the following."
    yield _bullets(results["verdicts"]["pair"]["assumptions"])
