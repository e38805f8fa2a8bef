"""Checks that the conclusions change when the results do."""

import unittest

from . import findings, study

READS = {"metric": "read_p99", "load": None, "limit": 5e6, "written": "under 5ms"}


def standing(read_ms, scheme="dcqcn", **fields):
    mark = "pass" if read_ms < 5 else "fail"
    return {
        "scheme": scheme,
        "grade": "passes" if mark == "pass" else "fails",
        "requirements": [{"requirement": READS, "mark": mark, "worst": read_ms * 1e6}],
        "broken_promises": [],
        "undelivered": 0,
    } | fields


def search(outcome, read_ms, sets=(), availability="standard"):
    best = {
        "scheme": "dcqcn",
        "changes": [{"title": it, "sets": [it]} for it in sets],
        "hardware": {"availability": availability, "needs": ["something"]},
        "confirmation": {"seeds": [1, 2, 3]},
    }
    return {"outcome": outcome, "best": best, "given": [], "standing": standing(read_ms)}


def results(standard, special=None, **fields):
    searches = {study.STANDARD: standard} | ({study.SPECIAL: special} if special else {})
    return {"searches": searches, "answer": study.choose(searches), "seeds": 2, "chip": "tomahawk-3"} | fields


class Findings(unittest.TestCase):
    def test_standard_hardware_is_preferred_if_it_passes(self):
        found = results(search("meets", 4), search("meets", 1, ["nic.path_selection=reps"], "special"))
        self.assertIn("meets every requirement on 5 seeds", findings.answer(found))
        self.assertIn("only standard", findings.purchase(found))

    def test_special_nics_keep_the_chip_and_special_switches_may_not(self):
        for availability, expected in [
            ("special", "can keep the Tomahawk 3"),
            ("other_switches", "may need other switches"),
        ]:
            text = findings.purchase(results(search("not_found", 7), search("meets", 4, ["x=1"], availability)))
            self.assertIn(expected, text)
            self.assertIn("standard hardware misses read p99 (7 ms)", text)

    def test_an_answer_that_fails_on_the_seeds_of_the_study_is_not_confirmed(self):
        self.assertIn("No configuration was confirmed", findings.answer(results(search("meets", 6))))
        self.assertEqual(results(search("meets", 6), search("meets", 4))["answer"], study.SPECIAL)

    def test_a_miss_or_a_defect_under_an_assumption_is_named(self):
        outcomes = [standing(4), standing(6), standing(4, undelivered=1), standing(4, grade="deadlocked")]
        verdicts = {f"answer with {it.title}": {"standings": [one]} for it, one in zip(study.ASSUMPTIONS, outcomes)}
        text = findings.assumptions(results(search("meets", 4), verdicts=verdicts))
        self.assertIn("still passes under 1 of 4", text)
        self.assertEqual([it.title in text for it in study.ASSUMPTIONS[:4]], [False, True, True, True])

    def test_the_summary_says_if_no_cut_struck_traffic(self):
        text = findings.assumptions(results(search("meets", 4), verdicts={}))
        self.assertIn("not tested with an uplink that fails", text)

    def test_the_best_settings_for_hpcc_may_be_those_that_suit_dcqcn(self):
        verdicts = {
            "same changes": {"standings": [standing(7), standing(4, "hpcc")]},
            "hpcc with both": {"standings": [standing(6, "hpcc")]},
        }
        found = {"searches": {"hpcc": {"standing": standing(8, "hpcc")}}, "verdicts": verdicts}
        self.assertEqual(findings.best_of_hpcc(found), standing(4, "hpcc"))

    def test_a_newer_mechanism_is_judged_alone_and_with_the_advised_changes(self):
        fast_cnp, credits = study.FEATURES
        verdicts = {
            "all schemes": [standing(6), standing(4, "doca-rtt")],
            "others with the answer": [standing(4, "doca-rtt")],
            f"dcqcn with {fast_cnp}": [standing(6)],
            f"answer with {fast_cnp}": [standing(4)],
            f"answer with {credits}": [standing(7)],
        }
        text = findings.newer_hardware({"verdicts": {name: {"standings": it} for name, it in verdicts.items()}})
        self.assertIn("are 1 of 1 with `doca-rtt` and 0 of 1 with fast CNP.", text)
        self.assertIn("all are met with `doca-rtt` or fast CNP;", text)
        self.assertIn(f"with {credits}, it misses read p99 (7 ms)", text)

    def test_a_lead_is_called_clear_only_if_the_verdict_does(self):
        self.assertEqual(findings.lead({"best": "hpcc", "call": "clear"}), "`hpcc` is clearly ahead")
        self.assertIn("too close to call", findings.lead({"best": "hpcc", "call": "too_close"}))
