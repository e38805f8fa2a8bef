"""Calls `fabric-bench`, and returns its JSON. Each call has a folder, in which it finds its finished runs again."""

import concurrent.futures
import csv
import dataclasses
import hashlib
import json
import pathlib
import re
import shutil
import subprocess
import sys
from typing import Optional

# The comparisons count their seeds from 1, so no search may use those.
FIRST_SEARCH_SEED = 1001
BAD_INPUT = 2


@dataclasses.dataclass
class Program:
    path: pathlib.Path
    out: pathlib.Path
    seeds: int
    budget: int
    threads: Optional[str]
    cluster: Optional[str]

    def together(self, calls):
        """Makes the calls of a dict, and returns their results. One call keeps a machine busy, but not a cluster."""
        if not self.cluster:
            return {name: call() for name, call in calls.items()}
        with concurrent.futures.ThreadPoolExecutor(len(calls) or 1) as pool:
            futures = {name: pool.submit(call) for name, call in calls.items()}
            return {name: future.result() for name, future in futures.items()}

    def schemes(self):
        return json.loads(self._output("schemes", "--json"))

    def run(self, name, scenario, schemes, sets, seeds=None, with_causes=False):
        """Returns what `run --json` prints. Unlike a sweep's verdict, it also follows every incast."""
        words = [*_inputs(scenario, schemes, sets), "--seed", 1, "--seeds", seeds or self.seeds]
        # A folder of `run` belongs to one command, so other inputs or another build need another folder.
        inputs = [self._output("--version"), scenario.read_text(encoding="utf-8"), *map(str, words)]
        folder = self._folder(name) / hashlib.sha256("\n".join(inputs).encode()).hexdigest()[:12]
        if self.cluster:
            # The cluster remembers the runs, and `--resume` would do them on this machine.
            shutil.rmtree(folder, ignore_errors=True)
        else:
            words.append("--resume")
        results = json.loads(self._simulate(name, "run", *words, "--json", "--out", folder))
        if with_causes:
            self._output("explain", folder, "--causes", *(["--threads", self.threads] if self.threads else []))
            results["verdict"] = json.loads((folder / "verdict.json").read_text(encoding="utf-8"))
        return results

    def compare(self, name, scenario, schemes, sets):
        """Returns the verdict on the schemes, or under "refused" why they cannot be run with these settings."""
        inputs = _inputs(scenario, schemes, sets)
        checked = subprocess.run([self.path, "describe", *inputs], capture_output=True, encoding="utf-8")
        if checked.returncode == BAD_INPUT:
            message = checked.stderr.rpartition("×")[2].split("╭")[0]
            return {"refused": " ".join(message.replace("│", " ").split()), "standings": []}
        flags = ["--seed", 1, "--seeds", self.seeds, "--metrics-only", "--verdicts", "--out", self._folder(name)]
        self._simulate(name, "sweep", *inputs, *flags)
        return json.loads((self._folder(name) / "verdicts.json").read_text(encoding="utf-8"))[0]["verdict"]

    def advise(self, name, scenario, schemes, sets, flags):
        """Returns advice.json."""
        flags = ["--seed", FIRST_SEARCH_SEED, "--budget", self.budget, *flags]
        inputs = _inputs(scenario, schemes, sets)
        advice = json.loads(self._simulate(name, "advise", *inputs, *flags, "--json", "--out", self._folder(name)))
        # How the runs divide into new and reused ones depends on interruptions, and the page must not.
        advice["runs"] += advice.pop("reused_runs")
        return advice

    def rows(self, folder, table):
        """Iterates over the rows of one table of a run."""
        return csv.DictReader(self._output("export", folder, table).splitlines())

    def advised(self, name):
        """Returns the path of the best scenario that the search of this name found."""
        return self._folder(name) / "advised.toml"

    def export(self, scenario):
        """Writes the configuration of switches and NICs, and returns what the files cannot express."""
        folder = self.out / "config"
        shutil.rmtree(folder, ignore_errors=True)
        printed = self._output("config", "export", scenario, "--out", folder)
        gaps = printed.partition("cannot express:\n")[2].split("\n\n")[0]
        return [" ".join(gap.split()) for gap in gaps.split("  - ")[1:]]

    def _folder(self, name):
        return self.out / re.sub(r"\W+", "-", name.lower()).strip("-")

    def _simulate(self, name, *words):
        for flag, value in [("--threads", self.threads), ("--cluster", self.cluster)]:
            words += (flag, value) if value else ()
        log = self._folder(name).with_suffix(".log")
        print(f"{words[0]}: {name}", flush=True)
        with open(log, "w") as progress:
            done = subprocess.run([self.path, *map(str, words)], stdout=subprocess.PIPE, stderr=progress)
        if done.returncode != 0:
            sys.exit(f'"{name}" ended with exit code {done.returncode}; see {log}. The same command goes on from here.')
        return done.stdout

    def _output(self, *words):
        done = subprocess.run([self.path, *words], capture_output=True, encoding="utf-8")
        if done.returncode != 0:
            sys.exit(done.stderr)
        return done.stdout


def _inputs(scenario, schemes, sets):
    return [scenario, "--scheme", ",".join(schemes), *(word for it in sets for word in ["--set", it])]
