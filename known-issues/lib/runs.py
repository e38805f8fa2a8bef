"""What the scripts share that only run scenarios and read their results."""
import json, os, subprocess, sys, tempfile
from pathlib import Path
from typing import Any, NoReturn

CONTROL = os.environ.get("CONTROL") == "1"


def end(code: int, sentence: str) -> NoReturn:
    print(["OK: ", "BUG: ", "CANNOT SET UP: "][code] + sentence)
    sys.exit(code)


def run(scenario: str, *flags: str) -> Any:
    """Returns what `run --json` prints for a scenario."""
    with tempfile.TemporaryDirectory(prefix="fabric-repro-") as folder:
        path = Path(folder, "s.toml")
        path.write_text(scenario)
        words = [os.environ["FABRIC_BENCH"], "run", str(path), *flags, "--json", "--threads", "1", "--out", f"{folder}/out"]
        done = subprocess.run(words, capture_output=True, text=True, env={**os.environ, "FABRIC_BENCH_CLUSTER": ""})
    if not done.stdout:
        end(2, f"run exited with {done.returncode}: {done.stderr[-300:]}")
    return json.loads(done.stdout)


def compare_with_packets(scenario: str) -> NoReturn:
    """Ends with 1 if an estimate gives a sure mark that three packet runs, whose switches differ by 1 ns, all contradict."""

    def judged(*flags: str) -> Any:
        return run(scenario, *flags)["verdict"]["standings"][0]["requirements"][0]

    packets = [judged("--set", f"switch.latency={ns}ns") for ns in (699, 700, 701)]
    if len({it["mark"] for it in packets}) != 1:
        end(2, "the packet runs disagree")
    estimates = {"fluid": judged("--engine", "fluid"), "sampled": judged("--coverage", "10%")}
    is_wrong = any(it["mark"] not in ("unsure", packets[0]["mark"]) for it in estimates.values())
    told = [f"{name}: {it['mark']} at {it['worst']}, in {it['source'].get('interval')}" for name, it in estimates.items()]
    end(int(is_wrong), "; ".join([f"packets: {packets[0]['mark']} at {[it['worst'] for it in packets]}", *told]))
