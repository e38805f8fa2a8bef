#!/usr/bin/env python3
"""Times the whole commands and the slices of docs/benchmarks.md once, on 32 cores that should be idle.

To compare two builds, run it for each in turn, three times. Each line has a case's wall seconds and CPU seconds.
"""

import argparse
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import geometric_mean
from typing import NamedTuple

SCENARIOS = Path(__file__).resolve().parent / "scenarios"
COMMANDS = {
    "kestrel": "run kestrel --seeds auto",
    "kestrel-real": "run kestrel-real.toml --seeds 5",
    "kestrel-split": "run kestrel-split.toml",
    "kestrel-pinned": "run kestrel-pinned --profile ideal",
    "incast": "run incast --scheme pfc-only --set reads.bytes=32MiB",
    "llama-slice": "run llama-slice.toml",
    "moe-slice": "run moe-slice.toml",
    "llama-70b sampled": "run llama-70b --engine sampled",
    "llama-70b fluid": "run llama-70b --engine fluid",
    "advise": "advise kestrel-real.toml",
}
SCHEMES = ["dcqcn", "hpcc", "sprayed", "trimmed"]
# Four runs of eight threads fill the machine.
SLICES_ON_THREADS = ["hall-alltoall", "hall-gradients", "hall-quiet", "hall-rings"]
# These say that a run ended, that a requirement was missed, and that a run stopped at `until`.
ORDINARY_EXIT_CODES = {0, 1, 3}


class Times(NamedTuple):
    wall: float
    cpu: float


def timed(program: Path, command: str) -> Times:
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as log:
        start = time.monotonic()
        arguments = [str(program), *command.split(), "--out", f"{folder}/out"]
        child = subprocess.Popen(arguments, cwd=SCENARIOS, stdout=log, stderr=log)
        _, status, usage = os.wait4(child.pid, 0)
        wall = time.monotonic() - start
        child.returncode = os.waitstatus_to_exitcode(status)
        if child.returncode not in ORDINARY_EXIT_CODES or not any(Path(folder).glob("out/*.json")):
            log.seek(0)
            raise SystemExit(f"`{command}` exited with {child.returncode}:\n{log.read()}")
    return Times(wall, usage.ru_utime + usage.ru_stime)


def slices_side_by_side(program: Path, names: list[str], schemes: list[str], threads: int) -> list[Times]:
    commands = [
        f"run slices/{name}.toml --scheme {scheme} --threads {threads} --checkpoint-every never"
        for name in names
        for scheme in schemes
    ]
    with ThreadPoolExecutor(len(commands)) as pool:
        return list(pool.map(lambda command: timed(program, command), commands))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the fabric-bench to time")
    program = parser.parse_args().program.resolve()

    for name, command in COMMANDS.items():
        wall, cpu = timed(program, command)
        print(f"{name}: {wall:.2f} {cpu:.0f}", flush=True)

    for threads in (1, 8):
        for name, (wall, cpu) in zip(
            SLICES_ON_THREADS, slices_side_by_side(program, SLICES_ON_THREADS, ["dcqcn"], threads)
        ):
            print(f"{name} on {threads}: {wall:.2f} {cpu:.0f}", flush=True)

    names = sorted(path.stem for path in (SCENARIOS / "slices").glob("*.toml"))
    seconds = [times.cpu for times in slices_side_by_side(program, names, SCHEMES, 1)]
    print("CPU seconds under", *SCHEMES)
    for index, name in enumerate(names):
        print(f"{name}:", *(f"{cpu:.1f}" for cpu in seconds[index * len(SCHEMES) : (index + 1) * len(SCHEMES)]))
    print(f"geometric mean: {geometric_mean(seconds):.2f}")


if __name__ == "__main__":
    main()
