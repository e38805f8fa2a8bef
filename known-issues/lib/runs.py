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
