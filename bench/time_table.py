#!/usr/bin/env python3
"""Shows where the time of one `fabric-bench run` goes on this machine, which should be idle.

  bench/time_table.py record TRACE -- fabric-bench run SCENARIO --out RESULTS ...
  bench/time_table.py show TRACE

`record` needs Linux and `perf`, with the right to sample the whole machine.
"""

import argparse
import json
import os
import re
import subprocess
import time
from collections import Counter
from math import ceil
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# A sample belongs to the first part whose pattern matches its function.
PARTS = {
    "Spinning for other threads": r"fabric_forkjoin.*(help|wait|spin)|sched_yield",
    "The fluid model": r"fabric_fluid",
    "Switches and inboxes": r"fabric_model::(switch|port|inboxes|ecmp|node::event)|fabric_engine::scheduler",
    "NICs and schemes": r"fabric_model::(nic|schemes|node|timer_queue)",
    "Workloads and messages": r"fabric_model::(workload|runner|host|tally)",
    "The recorder and tables": r"fabric_engine::recorder|fabric_records|parquet|snap::",
    "Saving and restoring state": r"postcard|serde|blake3|checkpoint",
    "Allocating and copying": r"_rjem|je_|memcpy|memmove|memset|alloc::|drop_in_place",
    "The kernel": r"\[kernel",
}
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def cpu_ticks() -> list[int]:
    return [int(word) for word in Path("/proc/stat").read_text().split()[1 : len(STATES) + 1]]


def runs_in(results: Path, start: float) -> list[Json]:
    """Returns when each run's tables and summary were last written, with that summary."""
    runs = []
    for summary in sorted(results.rglob("summary.json")):
        tables = [it.stat().st_mtime for it in summary.parent.glob("*.parquet")]
        end = summary.stat().st_mtime
        times = {"tables": max(tables, default=end) - start, "end": end - start}
        runs.append(
            {"name": str(summary.parent.relative_to(results)), **times, "summary": json.loads(summary.read_text())}
        )
    return runs


def functions_by_second(data: Path, start: float) -> dict[int, Counter[str]]:
    fields = ["perf", "script", "-i", str(data), "-F", "pid,time,ip,sym,dso"]
    seconds: dict[int, Counter[str]] = {}
    for line in subprocess.run(fields, capture_output=True, text=True, check=True).stdout.splitlines():
        pid, at, _, function = line.split(maxsplit=3)
        if pid != "0":
            seconds.setdefault(int(float(at.rstrip(":")) - start), Counter())[function] += 1
    return seconds


def record(trace: Path, command: list[str]) -> None:
    data = trace.with_suffix(".perf")
    sample = ["perf", "record", "-q", "-a", "-e", "cpu-clock", "-F", "7", "-k", "monotonic", "-o", str(data)]
    perf = subprocess.Popen(sample)
    start, since, ticks = time.time(), time.monotonic(), [cpu_ticks()]
    child = subprocess.Popen(command)
    resident_gb = []
    while not (ended := os.wait4(child.pid, os.WNOHANG))[0]:
        time.sleep(max(0, since + len(ticks) - time.monotonic()))
        ticks.append(cpu_ticks())
        pages = int(Path(f"/proc/{child.pid}/statm").read_text().split()[1])
        resident_gb.append(pages * os.sysconf("SC_PAGE_SIZE") / 1e9)
    wall = time.monotonic() - since
    perf.terminate()
    perf.wait()
    runs = runs_in(Path(command[command.index("--out") + 1]), start)
    totals = {"wall": wall, "exit": os.waitstatus_to_exitcode(ended[1]), "peak_gb": ended[2].ru_maxrss * 1024 / 1e9}
    functions = functions_by_second(data, since)
    trace.write_text(
        json.dumps(
            {
                **totals,
                "cores": os.cpu_count(),
                "ticks": ticks,
                "resident_gb": resident_gb,
                "runs": runs,
                "functions": functions,
            }
        )
    )


def quantiles(times: list[float]) -> list[float]:
    return [sorted(times)[ceil(share * len(times)) - 1] for share in (0.5, 0.9, 1)]


def shares(trace: Json, first: int, last: int) -> dict[str, float]:
    """Returns how the cores spent these seconds. The kernel's counters give the busy time, and the samples divide it."""
    spent = dict(zip(STATES, (b - a for a, b in zip(trace["ticks"][first], trace["ticks"][last]))))
    waits = {"Idle": spent["idle"], "Waiting for the disk": spent["iowait"], "Waiting for the host": spent["steal"]}
    total = sum(spent.values())
    parts: Counter[str] = Counter()
    for second in range(first, last):
        for function, count in trace["functions"].get(str(second), {}).items():
            parts[next((name for name, it in PARTS.items() if re.search(it, function)), "Other functions")] += count
    busy = (total - sum(waits.values())) / max(1, parts.total())
    return {
        name: ticks / total for name, ticks in ({name: count * busy for name, count in parts.items()} | waits).items()
    }


def show(trace: Json) -> None:
    print(
        f"{trace['wall']:.0f} s on {trace['cores']} cores, in {trace['peak_gb']:.1f} GB, with exit code {trace['exit']}.\n"
    )
    print("| Phase | Half of the runs, s | 90% | The last |\n|---|--:|--:|--:|")
    for phase, key in [("The tables are written", "tables"), ("The run has ended", "end")]:
        print(f"| {phase} | " + " | ".join(f"{it:.0f}" for it in quantiles([run[key] for run in trace["runs"]])) + " |")
    most, end = int(quantiles([run["end"] for run in trace["runs"]])[1]), len(trace["ticks"]) - 1
    before, after = shares(trace, 0, most), shares(trace, most, end)
    print("\n| The cores' time | Until 90% have ended | After that |\n|---|--:|--:|")
    for name in sorted(before | after, key=lambda it: -before.get(it, 0)):
        print(f"| {name} | {before.get(name, 0):.1%} | {after.get(name, 0):.1%} |")
    print("\n| Run | Tables written, s | Ended, s |\n|---|--:|--:|")
    for run in sorted(trace["runs"], key=lambda it: it["end"]):
        print(f"| `{run['name']}` | {run['tables']:.0f} | {run['end']:.0f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["record", "show"])
    parser.add_argument("trace", type=Path)
    parser.add_argument("command", nargs="*")
    args = parser.parse_args()
    if args.action == "record":
        if "--out" not in args.command:
            parser.error("the command needs --out, which says where its runs are")
        record(args.trace, args.command)
    show(json.loads(args.trace.read_text()))


if __name__ == "__main__":
    main()
