"""The recommendation follows the numbers."""

import unittest

from . import recommend
from .runs import CONDITIONS, VARIANTS, Fabric

LIMIT = {"metric": "read_p99", "limit": 8e6, "written": "under 8ms"}


def standing(scheme, rank, read_ms):
    """A read time of None is a deadlock."""
    worst = "inf" if read_ms is None else read_ms * 1e6
    assessment = {"requirement": LIMIT, "worst": worst, "mark": "pass" if float(worst) < 8e6 else "fail"}
    return {"scheme": scheme, "rank": read_ms and rank, "requirements": [assessment], "typical": {}}


def recommendation(what_ifs=None, **read_ms):
    """Each scheme's read times: tuned, healthy and not, and then the same by default."""
    verdicts = {}
    for place, key in enumerate((variant, condition) for variant in VARIANTS for condition in CONDITIONS):
        order = sorted(read_ms, key=lambda scheme: read_ms[scheme][place] or float("inf"))
        standings = [standing(it, rank, read_ms[it][place]) for rank, it in enumerate(order, 1)]
        verdicts[key] = {"sentences": ["", "They are too close to call."], "standings": standings}
    tuning = {scheme: {"changes": [["gain", "0.5"]]} for scheme in read_ms}
    changed = {change: {"standings": [standing("hpcc", 1, ms)]} for change, ms in (what_ifs or {}).items()}
    return " ".join(recommend.paragraphs([Fabric("small", {}, tuning, verdicts, changed)]))


class Recommendation(unittest.TestCase):
    def test_the_fastest_scheme_loses_if_a_link_failure_makes_it_miss(self):
        said = recommendation(hpcc=[5, 9, 9, 9], swift=[7, 7, 9, 9])
        self.assertIn("choose tuned `swift`", said)
        self.assertIn("place 2, and `hpcc` is first", said)
        self.assertIn("too close to call", said)

    def test_defaults_are_chosen_if_tuning_did_harm_at_full_size(self):
        self.assertIn("choose default `hpcc`", recommendation(hpcc=[9, 9, 7, 7], swift=[9, 9, 9, 9]))

    def test_of_two_that_miss_the_nearer_is_named_even_if_it_is_not_tuned(self):
        self.assertIn("default `hpcc` comes closest", recommendation(hpcc=[12, 12, 9, 9]))

    def test_a_miss_is_stated_and_so_is_what_can_be_bought_today(self):
        said = recommendation(hpcc=[7, 9, 9, 9], dcqcn=[11, 12, 13, 14])
        self.assertIn("no scheme meets every requirement; tuned `hpcc` comes closest", said)
        self.assertIn("tuned `dcqcn` misses read p99 under 8ms (worst seed: 11 ms healthy, 12 ms link down)", said)

    def test_it_says_when_no_scheme_at_all_meets_a_requirement(self):
        self.assertIn("Out of every scheme's reach", recommendation(hpcc=[9, 9, 9, 9], swift=[9, 9, 9, 9]))
        self.assertNotIn("Out of every scheme's reach", recommendation(hpcc=[9, 9, 9, 9], swift=[9, 9, 7, 9]))

    def test_a_change_that_meets_it_is_named_unless_it_takes_load_away(self):
        said = recommendation({"no training": 6, "spraying": 7, "jobs packed": 8.5}, hpcc=[9, 9, 9, 9])
        self.assertIn("`hpcc` gives read p99 under 8ms with *spraying* (7 ms).", said)
        said = recommendation({"no training": 6, "spraying": 8.7, "jobs packed": 8.5}, hpcc=[9, 9, 9, 9])
        self.assertIn("The nearest is *jobs packed* (8.5 ms).", said)

    def test_our_own_variant_is_never_named_without_a_warning_and_an_alternative(self):
        said = recommendation(credit=[5, 5, 5, 5], nscc=[7, 7, 9, 9])
        self.assertIn("is not Ultra Ethernet's RCCC", said)
        self.assertIn("The best of the others is tuned `nscc`", said)

    def test_a_scheme_that_deadlocks_is_never_chosen(self):
        self.assertIn("`swift` comes closest", recommendation(hpcc=[5, None, 5, None], swift=[9, 9, 9, 9]))
        self.assertIn("no scheme can be recommended", recommendation(hpcc=[5, None, 5, None]))
