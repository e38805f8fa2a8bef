"""The page of promises must be of the audit that the project has."""

import re
import unittest
from pathlib import Path

from .judge import CHECKS

PAGE = (Path(__file__).parent / "README.md").read_text()


class ThePublishedAudit(unittest.TestCase):
    def test_the_page_names_every_check_and_no_other(self):
        kinds = "|".join({name.split(".")[0] for name in CHECKS})
        self.assertEqual(set(re.findall(rf"`((?:{kinds})\.[a-z_]+)`", PAGE)), set(CHECKS))

    def test_the_figures_are_of_a_run_with_every_check(self):
        figures = PAGE.split("\n## Figures")[1]
        count = int(re.search(r"(\d+) checks", figures)[1])
        self.assertEqual(count, len(CHECKS), "run the audit again, and renew the figures")
