"""Checks that the study fails an uplink only where and when that strikes traffic."""

import unittest

from . import cuts
from .test_findings import standing


def result(lost, read_ms):
    return {"runs": [{"summary": {"drops": {"crashed_or_cut": lost}}}], "verdict": {"standings": [standing(read_ms)]}}


class Cuts(unittest.TestCase):
    def test_a_cut_is_on_the_leaf_of_a_reader_during_its_read(self):
        messages = [
            {"tag": "training", "dst": "1", "start_ns": "0", "delivered_ns": "9000"},
            {"tag": "storage", "dst": "0", "start_ns": "4000", "delivered_ns": "8000"},
        ]
        links = [("0", "2", 0), ("2", "0", 99), ("2", "3", 10), ("2", "3", 50)]
        ports = [{"node": node, "peer": peer, "received_bytes": str(it)} for node, peer, it in links]
        names = [("0", "host"), ("2", "leaf"), ("3", "spine")]
        nodes = [{"node": node, "tier": tier, "name": f"{tier}-7"} for node, tier in names]
        first = 'faults=[{ kind = "link_down", a = "leaf-7", b = "spine-7", link = 2, at = "5000ns" }]'
        self.assertEqual(cuts.candidates(messages, ports, nodes)[0], first)

    def test_a_cut_that_loses_nothing_is_no_test(self):
        results = {"idle": result(0, 4), "light": result(1, 4), "heavy": result(9, 4), "tail": result(2, 67)}
        self.assertIsNone(cuts.worst(["idle"], results.get))
        self.assertEqual(cuts.worst(["idle", "light", "heavy"], results.get), "heavy")
        self.assertEqual(cuts.worst(results, results.get), "tail")
