"""Scenarios with faults of their own, each run on one thread and in another placement."""

import json
import random
import shutil

from ..binary import Command
from ..waiting import side_by_side
from . import scenarios
from .outcome import note_outcome

SCENARIOS = 96
# Half of them each. With the first a message fails sooner; with the default a lasting fault has longer to do harm.
GIVE_UP_AFTER = ["200ms", "1s"]
PLACEMENTS = [("--threads", 2), ("--threads", 5), ("--processes", 2), ("--processes", 3), ("--processes", "per-node")]
LATER_SCHEMES = ["rccc"]
# Features that were added later still, each with its settings and its schemes. They get cases of their own too.
LATER_FEATURES = {
    "doca-rtt": ([], ["doca-rtt"]),
    "fast-cnp": (["switch.fast_cnp.enabled=true", "switch.ecn.kmin=20kB"], ["dcqcn", "doca-rtt"]),
    "cbfc": (["cbfc.enabled=true", "switch.queue_limit=none"], ["pfc-only", "dcqcn"]),
}
CASES_OF_A_FEATURE = 4
# Runs that must break a promise and say so. Without them, a model that cannot drop or freeze would pass.
CONTROLS = {
    "too-little-headroom": ("incast", "switch.headroom=10kB", ["folders.no_overflow"]),
    "shipping-watchdog": ("deadlock", "watchdog.action=drop", ["folders.no_overflow", "folders.healthy_nodes_stay"]),
    "no-watchdog": ("deadlock", "watchdog.action=off", ["folders.bounded_pauses"]),
    "lossless-watchdog": ("deadlock", "watchdog.action=lossless", None),
}


def audit(recorder, options):
    schemes = [scheme["name"] for scheme in json.loads(Command("schemes", "--json").must_succeed().text)]
    # A scheme that was added later gets cases of its own, so that the earlier cases keep their schemes.
    in_turn = [scheme for scheme in schemes if scheme not in [*LATER_SCHEMES, *LATER_FEATURES]]
    first_later = SCENARIOS * options.rounds
    later = range(first_later, first_later + SCENARIOS, len(in_turn))

    def drawn(number):
        choices = in_turn if number < first_later else LATER_SCHEMES
        give_up_after = GIVE_UP_AFTER[number % SCENARIOS * len(GIVE_UP_AFTER) // SCENARIOS]
        draw_and_run(number, choices[number % len(choices)], give_up_after, [])

    def with_feature(case: tuple[str, int]) -> None:
        name, number = case
        settings, choices = LATER_FEATURES[name]
        give_up_after = GIVE_UP_AFTER[number * len(GIVE_UP_AFTER) // CASES_OF_A_FEATURE]
        draw_and_run(f"{name}-{number}", choices[number % len(choices)], give_up_after, settings)

    def draw_and_run(name: int | str, scheme: str, give_up_after: str, settings: list[str]) -> None:
        rng, case = random.Random(f"{options.seed}/{name}"), f"case-{name}"
        words = [scenarios.write(recorder.folder / case, rng, scheme, give_up_after)]
        words += [word for setting in settings for word in ("--set", setting)]
        run(recorder, case, [*words, "--threads", 1], scheme, "reference", inputs=case)
        run(recorder, case, [*words, *rng.choice(PLACEMENTS)], scheme, "repeat")
        shutil.rmtree(recorder.folder / case / "repeat", ignore_errors=True)

    def control(case):
        scenario, setting, must_break = CONTROLS[case]
        words = [scenario, "--scheme", "dcqcn", "--set", setting, "--threads", 1]
        run(recorder, case, words, "dcqcn", "reference", must_break=must_break)

    of_features = [(name, number) for name in LATER_FEATURES for number in range(CASES_OF_A_FEATURE)]
    print(f"  {first_later + len(later) + len(of_features)} scenarios with faults", flush=True)
    side_by_side(control, CONTROLS, at_once=4)
    side_by_side(drawn, [*range(first_later), *later], at_once=4)
    side_by_side(with_feature, of_features, at_once=4)


def run(recorder, case, words, scheme, role, inputs=None, must_break=None):
    path = f"{case}/{role}/{scheme}/seed-1"
    command = Command("run", *words, "--out", recorder.folder / case / role).wait(600)
    summary = note_outcome(recorder, case, command, recorder.folder / path, role, must_break=must_break)
    if role == "reference" and (summary["status"] == "finished" or summary.get("reason") == "deadlock"):
        recorder.note("folder", path=path, inputs=inputs, must_break=must_break)
