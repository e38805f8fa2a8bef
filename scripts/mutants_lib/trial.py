"""Runs tests against one mutant, each in a process of its own."""

import os
import re
import signal
import subprocess
import tempfile
import threading
from dataclasses import dataclass, field
from pathlib import Path

from .build import JUDGES

# A mutant may loop, or fill the memory or the disk. Its time is CPU time, so that a busy machine
# cannot make it seem to hang.
CPU_FACTOR, CPU_EXTRA_S, WALL_EXTRA_S = 5, 3, 20
MOST_BYTES = 4 << 30
STEADY = {
    "PROPTEST_RNG_SEED": "1",
    "PROPTEST_MAX_SHRINK_ITERS": "0",
    "PROPTEST_DISABLE_FAILURE_PERSISTENCE": "1",
    "CAMPAIGN_THREADS": "1",
    "RAYON_NUM_THREADS": "2",
    "RUST_BACKTRACE": "0",
}


@dataclass
class Test:
    program: str
    name: str
    path: str
    folder: Path
    # With no mutant: the CPU time that it takes, and the functions that it enters.
    cpu_s: float = 600
    sites: set = field(default_factory=set)

    def __str__(self):
        return f"{self.program} {self.name}"

    @property
    def cost_s(self):
        """Tests over sockets take little CPU, but fail by waiting."""
        return self.cpu_s + 10 * (self.program == "messaging/sockets")

    def judges(self, file):
        judges = JUDGES[file.split("/src/")[0]]
        return self.program in judges and re.match(judges[self.program], self.name)

    def measure(self):
        with tempfile.NamedTemporaryFile("r") as sites:
            outcome, self.cpu_s = self.run({"MUTANT": "0", "MUTANT_SITES": sites.name})
            self.sites = set(sites.read().split())
        return outcome

    def try_on(self, mutant):
        """A failure must come twice, since a few tests use the wall clock."""
        switch = {"MUTANT": str(mutant.number)}
        outcome, _ = self.run(switch)
        return self.run(switch)[0] if outcome == "caught" else outcome

    def run(self, variables):
        cpu_s = int(self.cpu_s * CPU_FACTOR) + CPU_EXTRA_S
        limits = [f"--cpu={cpu_s}:", f"--data={MOST_BYTES}", f"--fsize={MOST_BYTES}", "--core=0"]
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
            process = subprocess.Popen(
                ["prlimit", *limits, self.path, "--exact", self.name],
                cwd=self.folder,
                env=os.environ | STEADY | variables | {"TMPDIR": scratch},
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                start_new_session=True,
            )
            alarm = threading.Timer(4 * cpu_s + WALL_EXTRA_S, os.killpg, (process.pid, signal.SIGXCPU))
            alarm.start()
            _, status, usage = os.wait4(process.pid, 0)
            alarm.cancel()
            process.returncode = os.waitstatus_to_exitcode(status)
        outcome = {0: "missed", -signal.SIGXCPU: "timed out"}.get(process.returncode, "caught")
        return outcome, usage.ru_utime + usage.ru_stime


def list_tests(programs, tree, files):
    tests = []
    for program, path in programs.items():
        listing = subprocess.check_output([path, "--list", "--format=terse"], text=True)
        names = [line.removesuffix(": test") for line in listing.splitlines()]
        folder = tree / "crates" / program.split("/")[0]
        tests += [Test(program, name, path, folder) for name in names]
    return [test for test in tests if any(map(test.judges, files))]
