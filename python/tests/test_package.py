"""The installed wheel, used as a user does: from a folder outside the checkout."""

import _thread
import doctest
import gc
import io
import json
import math
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import sysconfig
import threading
import time
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import fabric_bench as fb
import nbclient
import nbformat
import numpy as np
import pandas as pd
import pytest
import tomli_w

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
COMMAND = Path(sysconfig.get_path("scripts")) / "fabric-bench"
INCAST = {
    "schemes": ["dcqcn", "hpcc"],
    "topology": {"kind": "star", "hosts": 9},
    "switch": {"queue_limit": "200kB"},
    "reads": [{"servers": 8, "clients": 1, "bytes": "256KiB"}],
}
SAMPLED = {"coverage": "50%", "set": {"max_exact_work": 0}}
QPS = {"nic.qps": [1, 2]}
ENDLESS = {"reads.0.bytes": "1GB", "reads.0.count": 1000}

pytestmark = pytest.mark.filterwarnings("ignore:.*Kmin is")


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("incast.toml").write_text(tomli_w.dumps(INCAST))


def command(arguments, code=0):
    ended = subprocess.run([COMMAND, *arguments.split()], capture_output=True, text=True)
    assert ended.returncode == code, ended.stderr
    return ended


def digests(results):
    return list(results.metrics["digest"])


def saved(frame):
    """Returns the frame after it has been sorted by its settings, saved, read and put back in order."""
    frame.sort_values(list(frame.loc[:, :"scheme"])).to_parquet("saved.parquet")
    return pd.read_parquet("saved.parquet").sort_index()


def wait_for(condition):
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


@contextmanager
def interrupted_when(condition):
    """The thread that interrupts can run only if the call has released the interpreter lock."""
    thread = threading.Thread(target=lambda: (wait_for(condition), _thread.interrupt_main()), daemon=True)
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        thread.start()
        yield
    signal.signal(signal.SIGINT, handler)


def test_a_dict_and_a_path_give_the_digests_the_verdict_and_the_tables_of_the_command():
    printed = json.loads(command("run incast.toml --seeds 2 --set switch.buffer=8MB --out o --json").stdout)
    printed["runs"].sort(key=lambda run: (run["scheme"], run["seed"]))
    for scenario in (INCAST, "incast.toml", Path("incast.toml")):
        results = fb.run(scenario, seeds=2, set={"switch.buffer": "8MB"})
        assert digests(results) == [run["summary"]["digest"] for run in printed["runs"]]
        assert list(results.metrics["read_p99"]) == [run["metrics"]["read_p99"] for run in printed["runs"]]
        assert results.verdict["standings"] == printed["verdict"]["standings"]
    assert digests(fb.open("o")) == digests(results)
    for name in ("messages", "pauses"):
        exported = pd.read_csv(io.StringIO(command(f"export o/dcqcn/seed-2 {name}").stdout)).select_dtypes("number")
        ours = results.table(name).query("scheme == 'dcqcn' and seed == 2").reset_index()
        assert len(exported) > 0
        pd.testing.assert_frame_equal(ours[exported.columns], exported, check_dtype=False)
    assert "cause" in results.table("drops").columns


def test_python_values_mean_what_the_flags_do():
    flags = "--set priorities.lossless=[] --set switch.queue_limit=none --set nic.qps=2 --set nic.repace=false"
    command(f"run incast.toml --scheme dctcp --seed 4 --profile ideal {flags} --out o")
    settings = {"priorities.lossless": [], "switch.queue_limit": None, "nic": {"qps": np.int64(2), "repace": False}}
    ours = fb.run("incast.toml", "dctcp", set=settings, seed=np.int64(4), profile="ideal", engine="packet")
    assert (ours.runs[0].dir / "scenario.toml").read_text() == Path("o/dctcp/seed-4/scenario.toml").read_text()


@pytest.mark.parametrize(("options", "basis"), [({"engine": "fluid"}, "fluid"), (SAMPLED, "sampled")])
def test_estimates_have_their_basis_and_intervals_in_runs_and_sweeps(options, basis):
    run = fb.run("incast.toml", "dcqcn", **options).metrics.iloc[0]
    swept = fb.sweep("incast.toml", schemes="dcqcn", vary={"nic.qps": [1, 2]}, **options).metrics.iloc[0]
    for row in run, swept:
        assert row["basis"] == basis
        assert row["read_p99_low"] < row["read_p99"] < row["read_p99_high"] == run["read_p99_high"]
        assert pd.isna(row["coverage"]) == (basis == "fluid")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"schemes": ["dcqnc"]}, "dcqcn"),
        ({"seeds": 0}, "seeds"),
        ({"threads": -1}, "threads"),
        ({"processes": "many"}, "processes"),
        ({"flows": "absent.csv"}, "cannot read absent.csv"),
    ],
)
def test_a_wrong_argument_is_named(arguments, message):
    with pytest.raises(fb.InputError, match=message):
        fb.run(INCAST, **arguments)


def test_errors_and_warnings_are_the_commands():
    with pytest.warns(UserWarning, match="not below `switch.queue_limit`"):
        fb.run(INCAST)
    with pytest.raises(ValueError) as raised:
        fb.run("incast.toml", set={"switch.bufer": "1MB"})
    complaint = command("run incast.toml --set switch.bufer=1MB", code=2).stderr
    assert all(line in complaint for line in str(raised.value).splitlines())
    with pytest.raises(TypeError, match="thread"):
        fb.run(INCAST, thread=2)
    with pytest.raises(fb.InputError, match="absent"):
        fb.open("absent")


def test_an_unknown_or_changed_table_is_refused():
    results = fb.run(INCAST, out="o")
    with pytest.raises(fb.InputError, match="mesages"):
        results.table("mesages")
    os.replace("o/hpcc/seed-1/messages.parquet", "o/dcqcn/seed-1/messages.parquet")
    with pytest.raises(fb.InputError, match="dcqcn/seed-1"):
        results.table("messages")


def test_a_table_that_lacks_rows_is_refused():
    results = fb.run("starter", "dcqcn", 1, {"records.max_slice_rows": 0})
    with pytest.raises(fb.InputError, match="max_slice_rows"):
        results.table("messages")
    assert len(results.table("ports")) > 0


def test_a_temporary_folder_lasts_as_long_as_its_results():
    kept = [fb.run(INCAST), fb.sweep(INCAST, {"nic.qps": [1, 2]})]
    folders = [results.dir for results in kept]
    assert all(folder.exists() for folder in folders)
    del kept
    gc.collect()
    assert not any(folder.exists() for folder in folders)
    assert os.listdir() == ["incast.toml"]


def test_a_sweep_has_the_commands_digests_and_labels_its_tables():
    command("sweep incast.toml --vary nic.qps=1,2 --out o")
    results = fb.sweep(INCAST, {"nic.qps": range(1, 3)})
    assert digests(results) == digests(fb.open("o"))
    assert [point["settings"] for point in results.verdicts] == [{"nic.qps": 1}, {"nic.qps": 2}]
    assert results.table("messages").groupby(["nic.qps", "scheme", "seed"]).ngroups == 4
    assert "hpcc" in str(results) and "<html" in results.html()


def test_advice_is_the_commands_and_its_scenario_runs():
    Path("incast.toml").write_text(tomli_w.dumps(INCAST | {"requirements": {"read_p99": "5ms"}}))
    command("advise incast.toml --budget 12 --fresh-seeds 2 --out o")
    advice = fb.advise("incast.toml", budget=12, fresh_seeds=2)
    assert (advice.outcome, str(advice)) == ("meets", str(fb.open("o")))
    assert digests(fb.run(advice.scenario))[0] in digests(advice)


@pytest.mark.parametrize("function", [fb.run, fb.sweep, fb.advise])
def test_a_call_shows_progress_and_stops_on_ctrl_c(function, monkeypatch):
    shown = io.StringIO()
    monkeypatch.setattr(sys, "stderr", shown)
    with interrupted_when(lambda: "%|" in shown.getvalue()):
        function(INCAST | {"requirements": {"read_p99": "1000s"}}, set=ENDLESS, threads=2)
    assert len(fb.run(INCAST).runs) == 2


def test_the_command_stops_on_ctrl_c():
    sets = [f"--set={key}={value}" for key, value in ENDLESS.items()]
    with subprocess.Popen([COMMAND, "run", "incast.toml", "--out=o", "--threads=2", *sets]) as running:
        wait_for(Path("o/dcqcn/seed-1/summary.json").exists)
        running.send_signal(signal.SIGINT)
        assert running.wait() == 3


def test_processes_and_a_detached_sweep_start_the_installed_command():
    expected = digests(fb.run(INCAST))
    assert digests(fb.run(INCAST, processes=2)) == expected
    command("run incast.toml --processes per-node --out o")
    assert digests(fb.open("o")) == expected
    subprocess.run([sys.executable, "-m", "fabric_bench", "sweep", "incast.toml", "--detach", "--out=s"], check=True)
    wait_for(Path("s/report.html").exists)
    assert digests(fb.open("s")) == expected


@pytest.mark.parametrize("other", ["exit 2", 'echo \'{"Began": "another"}\'; sleep 60'])
def test_a_worker_ends_if_another_release_is_installed_under_it(other):
    installed, there = Path("installed").absolute(), "--cluster c/cluster.toml"
    shutil.copy(COMMAND, installed)
    command("cluster up --local --servers 1 --workers 0 --dir c")
    worker = subprocess.Popen([installed, *f"cluster worker --threads 1 --scratch w {there}".split()])
    try:
        wait_for(lambda: json.loads(command(f"cluster status --json {there}").stdout)["workers"])
        installed.write_text(f"#!/bin/sh\n{other}\n")
        with subprocess.Popen([COMMAND, *f"run incast.toml --out o {there}".split()]) as client:
            try:
                assert worker.wait(120) == 2
                runs = json.loads(command(f"runs list --json {there}").stdout)["runs"]
            finally:
                client.kill()
        assert {it["state"] for it in runs} == {"queued"}
        assert {attempt["ending"]["cause"] for it in runs for attempt in it["attempts"]} == {"released"}
    finally:
        worker.kill()
        command("cluster down --dir c")


def test_a_cluster_from_the_wheel_runs_a_plug_in():
    subprocess.run([EXAMPLES / "plugins/build", EXAMPLES / "plugins/dctcp.c", "mine.wasm"], check=True)
    command("cluster up --local --servers 3 --workers 1 --threads 1 --as-separate-machines --dir c")
    try:
        results = fb.run(INCAST, schemes=[Path("mine.wasm")], cluster="c/cluster.toml")
        swept = fb.sweep(INCAST, QPS, cluster="c/cluster.toml", out="s")
        sweep = json.loads(Path("s/state.json").read_text())["batch"]
        sweep = sweep if isinstance(sweep, str) else bytes(sweep).hex()
        printed = command(f"sweeps attach {sweep} --cluster c/cluster.toml --out a").stdout
        tables = [it.table("messages") for it in (swept, fb.open("s"), fb.open("a"))]
        command(
            "tune incast.toml --scheme dcqcn --objective read_p99 --budget 3 --seeds 1 --fresh-seeds 2 "
            "--cluster c/cluster.toml --out t"
        )
        tuned = fb.open("t")
        assert len(tuned.table("messages")) == 8 * len(tuned.metrics)
    finally:
        command("cluster down --dir c")
    assert results.runs[0].summary["saved"]
    expected = fb.sweep(INCAST, QPS).table("messages")
    assert len(expected) > 0 and all(table.equals(expected) for table in [*tables, swept.table("messages")])
    assert f"{fb.open('a')}\n" == printed
    os.remove("c/cluster.toml")
    assert fb.sweep(INCAST, QPS, out="a").table("messages").equals(expected)
    assert digests(results) == digests(fb.run(INCAST, schemes=["dctcp"]))


def test_the_example_notebook_runs_and_shows_the_verdict():
    notebook = nbclient.execute(nbformat.read(EXAMPLES / "compare.ipynb", as_version=4))
    shown = [output.get("data", {}) for cell in notebook.cells for output in cell.get("outputs", [])]
    assert any("<pre" in it.get("text/html", "") and "hpcc" in it["text/html"] for it in shown)


@pytest.mark.parametrize("name", ["", "._api", ".results"])
def test_the_examples_in_docstrings_run(name):
    failed, tried = doctest.testmod(sys.modules[f"fabric_bench{name}"])
    assert failed == 0 and (tried > 0 or name == ".results")


def resolved(scenario, settings=None):
    results = fb.run(scenario, "dcqcn", set=settings)
    return (results.runs[0].dir / "scenario.toml").read_text()


def test_none_leaves_a_key_as_if_it_had_not_been_given():
    def with_all(name=None, limit=None, buffer=None, count=None, gain=None):
        return INCAST | {
            "name": name,
            "requirements": {"read_p99": limit, "overflow": "none"},
            "switch": INCAST["switch"] | {"buffer": buffer},
            "reads": [INCAST["reads"][0] | {"count": count}],
            "scheme": {"dcqcn": {"gain": gain}},
        }

    expected = resolved(INCAST | {"requirements": {"overflow": "none"}})
    full = with_all("mine", "1us", "8MB", 2, 0.5)
    keys = ["name", "requirements.read_p99", "switch.buffer", "reads.0.count", "scheme.dcqcn.gain"]
    assert resolved(with_all()) == resolved(full, dict.fromkeys(keys)) == resolved(full, with_all()) == expected
    assert "[requirements]" not in resolved(full, {"requirements": None})
    assert resolved(INCAST, {"nic": {"qps": 2}, "nic.qps": None}) == resolved(INCAST)
    points = fb.sweep(full, {"requirements.read_p99": [None, "1us"]}, schemes="dcqcn").verdicts
    assert [len(point["verdict"]["standings"][0]["requirements"]) for point in points] == [1, 2]
    for key in "switch.bufer", "requirements.read_p9", "reads.1.count":
        with pytest.raises(fb.InputError, match=key):
            fb.run(full, set={key: None})
    with pytest.raises(fb.InputError, match="not optional"):
        fb.sweep(full, {"switch.buffer": [None]})


def test_a_string_stays_that_string():
    def reading_from(servers):
        return INCAST | {"reads": [{"servers": servers, "clients": "8", "bytes": "64KiB"}]}

    assert resolved(reading_from(2), {"reads.0.servers": "5"}) == resolved(reading_from("5"))
    for name in "true", "2024-01-01", 'a, "b" = [c', " d":
        assert resolved(INCAST, {"name": name}) == resolved(INCAST | {"name": name})
    vary = {"reads.0.servers": ["0-2,7", "3", 3]}
    Path("s.toml").write_text(tomli_w.dumps(reading_from(2)))
    planned = {"reads.0.servers": ["0-2,7", '"3"', 3]}
    Path("plan.toml").write_text(tomli_w.dumps({"scenario": "s.toml", "vary": planned}))
    command("sweep --plan plan.toml --out o")
    for sweep in fb.sweep("s.toml", vary), fb.open("o"):
        senders = sweep.table("messages").groupby("reads.0.servers")["src"].nunique()
        assert senders.to_dict() == {"0-2,7": 4, "3": 1, "toml:3": 3}


def test_a_listed_string_in_a_file_is_read_as_the_flag_reads_it():
    Path("plan.toml").write_text('scenario = "incast.toml"\n[vary]\nreads.servers = ["2", "4"]\nswitch.alpha = ["0.5"]')
    command("sweep --plan plan.toml --out o")
    assert digests(fb.open("o")) == digests(fb.sweep(INCAST, {"reads.servers": [2, 4], "switch.alpha": [0.5]}))
    scenario = INCAST | {"requirements": {"read_p99": "5ms"}}
    listed = {"advise.vary": [{"key": "switch.alpha", "values": ["0.5"]}]}
    assert fb.advise(scenario, set=listed, budget=12, fresh_seeds=2).outcome == "meets"


@pytest.mark.parametrize(
    "vary",
    [
        {"reads.servers": [2, 4], "nic.repace": [False], "switch.alpha": [0.5, 1]},
        {"reads.servers": ["3", 3], "priorities.lossless": [[], [3]], "nic": [{"qps": 2}]},
        {"nic.qps": [1, 4, "per-message"], "switch.ecn": [{"kmin": "5kB", "kmax": "50kB"}]},
        {"nic.qps": [1, 4], "switch.alpha": [0.5]},
        {"switch.buffer": ["2MB"], "switch.preset": ["tomahawk-3"]},
    ],
)
def test_the_settings_of_a_point_run_as_that_point(vary):
    sweep = fb.sweep(INCAST, vary, schemes="dcqcn")
    assert sweep.verdicts[0]["settings"] == {key: values[0] for key, values in vary.items()}
    keys = list(sweep.metrics)[: len(vary)]
    frames = [saved(frame)[keys].drop_duplicates() for frame in (sweep.metrics, sweep.table("messages"))]
    groups = [dict(zip(keys, cells, strict=True)) for cells, _ in sweep.metrics.groupby(keys, sort=False)]
    rows = [row for _, row in frames[0].iterrows()]
    for points in [it["settings"] for it in sweep.verdicts], groups, rows, frames[1].to_dict("records"):
        assert [digests(fb.run(INCAST, "dcqcn", set=point))[0] for point in points] == digests(sweep)


@pytest.mark.parametrize(
    "search",
    [
        "tune --budget 4 --seeds 1 --fresh-seeds 2 --vary nic.repace=true,false --vary nic.qps=2,per-message",
        "advise --scheme dcqcn --budget 16 --fresh-seeds 2 --vary nic.qps=1,2,4",
        "buffer --scheme dcqcn --seeds 1",
    ],
)
def test_the_rows_and_the_answer_of_a_search_run_again(search):
    scenario = INCAST | {"switch": {"preset": "tomahawk-3"}, "requirements": {"peak_queue": "900kB"}}
    scenario |= {"reads": [{"servers": 4, "clients": 1, "bytes": "500kB"}]}
    Path("s.toml").write_text(tomli_w.dumps(scenario))
    command(f"{search} s.toml --out o")
    found = fb.open("o")
    frame = saved(found.metrics)
    keys = list(frame.loc[:, :"scheme"])[:-1]
    assert keys and frame.groupby(keys, dropna=False).ngroups > 1
    for row in frame.to_dict("records"):
        if pd.isna(row.get("stress")) and row["status"] == "finished":
            again = fb.run(scenario, row["scheme"], seed=row["seed"], set={key: row[key] for key in keys})
            assert digests(again) == [row["digest"]]
    if isinstance(found, fb.Advice):
        changes = [it["sets"] for it in found.advice["best"]["changes"]]
        assert changes and all(resolved(scenario, it) != resolved(scenario) for it in changes)
    else:
        for it in found.answer["schemes"] if search.startswith("tune") else found.answer:
            assert digests(fb.run(scenario, it["scheme"], set=it["changes"]))[0] in digests(found)


def test_a_string_that_starts_like_a_cell_of_text_is_given_back_whole():
    sweep = fb.sweep(INCAST, {"name": ["toml:'toml:1'"]}, schemes="dcqcn")
    for name in sweep.metrics["name"][0], sweep.verdicts[0]["settings"]["name"]:
        assert 'name = "toml:1"' in resolved(INCAST, {"name": name})


def test_a_point_replaces_only_its_own_keys_of_what_is_set():
    assert digests(fb.sweep(INCAST, QPS, set={"nic.qps": 2})) == digests(fb.sweep(INCAST, QPS))
    links = {"topology.links": [{"a": "host-0", "b": "leaf-0", "rate": "400Gbps"}]}
    nested = {"switch": {"buffer": "8MB", "ecn": {"kmin": "5kB", "by_rate": {"400Gbps": {"kmin": "20kB"}}}}}
    expected = resolved(INCAST, links | {"switch.ecn.kmin": "6kB", "switch.ecn.by_rate.400Gbps.kmin": "20kB"})
    sweep = fb.sweep(
        INCAST, {"switch.ecn.kmin": ["6kB"]}, schemes="dcqcn", set=links | nested | {"switch.buffer": None}
    )
    assert (sweep.dir / "runs" / sweep.metrics["run"][0] / "scenario.toml").read_text() == expected


def build_window_law():
    law = """#include "fabric_bench.h"
        struct state { int n; };
        FB_LAW("A fixed window")
        FB_PARAMETER(cap, FB_SIZE, 2048, 1, __builtin_inf(), "2KiB,inf")
        void on_start(struct state *s, struct fb_qp *qp) { qp->window = cap; }"""
    Path("law.c").write_text(law)
    subprocess.run([EXAMPLES / "plugins/build", "law.c", "law.wasm"], check=True)


def test_a_plug_in_gets_its_fractional_default_in_a_run_and_in_its_repetition():
    Path("law.c").write_text("""#include "fabric_bench.h"
        struct state { int n; };
        FB_LAW("Checks its default")
        FB_PARAMETER(step, FB_SIZE, 0.4, 0, 8, "")
        void on_start(struct state *s, struct fb_qp *qp) { if (step != 0.4) __builtin_trap(); }""")
    subprocess.run([EXAMPLES / "plugins/build", "law.c", "law.wasm"], check=True)
    first = fb.run(INCAST, "law.wasm")
    for results in first, fb.run(first.runs[0].dir / "scenario.toml"), fb.sweep(INCAST, QPS, schemes="law.wasm"):
        assert set(results.metrics["status"]) == {"finished"}
    with pytest.warns(match="on_start"):
        fb.run(INCAST, "law.wasm", set={"scheme.law.step": "1B"})


def test_none_is_refused_for_an_unknown_scheme_or_parameter():
    build_window_law()
    scenario = INCAST | {"schemes": ["law.wasm"], "scheme": {"mine": {"base": "dctcp"}}}
    for key in "dctpc", "dctpc.gain", "dctpc.set.nic.qps", "mine.gian", "law.cpa":
        with pytest.raises(fb.InputError, match=key.split(".")[0]):
            fb.run(scenario, set={f"scheme.{key}": None})
    known = {f"scheme.{key}": None for key in ("hpcc", "dctcp.gain", "mine.gain", "mine.set.nic.qps", "law.cap")}
    assert digests(fb.run(scenario, set=known)) == digests(fb.run(scenario))


def test_a_plug_ins_parameter_can_be_set_and_tuned_to_infinity():
    build_window_law()
    flags = "--objective read_p99 --budget 6 --seeds 1 --fresh-seeds 2 --set reads.servers=1 --out o"
    assert "cap=inf" in command(f"tune incast.toml --scheme law.wasm {flags}").stdout
    sweep = fb.sweep(INCAST, {"scheme.law.cap": [math.inf]}, schemes="law.wasm")
    assert sweep.verdicts[0]["settings"] == {"scheme.law.cap": math.inf}
    assert digests(sweep) == digests(fb.run(INCAST, "law.wasm", set={"scheme.law.cap": "inf"}))
    with pytest.raises(fb.InputError, match="alpha"):
        fb.run(INCAST, set={"switch.alpha": math.inf})


def test_a_folder_opens_as_the_later_of_a_run_and_a_study():
    scenario = INCAST | {"requirements": {"read_p99": "5ms"}}
    for study in partial(fb.sweep, vary=QPS), partial(fb.advise, budget=12, fresh_seeds=2), partial(fb.sweep, vary=QPS):
        assert digests(study(scenario, out="o")) == digests(fb.open("o"))
        latest = fb.run(INCAST, set={"reads.bytes": "64KiB"}, out="o", resume=Path("o/hpcc").exists())
        assert type(fb.open("o")) is fb.Results and digests(fb.open("o")) == digests(latest)


def test_an_infinite_figure_is_a_number():
    crash = {"count": 9, "within": "1us", "longest": "1ms", "permanent": 1.0, "kinds": ["crash"], "strike": "hosts"}
    scenario = INCAST | {"random_faults": [crash], "requirements": {"read_p99": "1ms"}}
    results = fb.run(scenario, "dcqcn", set={"nic": {"give_up_after": "5ms", "rto": "1ms"}})
    assert results.runs[0].metrics["read_p99"] == results.metrics["read_p99"].max() == math.inf
    assert results.verdict["standings"][0]["requirements"][0]["worst"] == math.inf
    assert 'inf"' not in json.dumps(results.verdict)


def test_results_keep_the_figures_of_their_own_call():
    larger = {"reads.0.bytes": "512KiB"}
    first, second = (fb.sweep(INCAST, QPS, set=settings, out="s") for settings in (None, larger))
    assert digests(first) == digests(fb.sweep(INCAST, QPS)) != digests(second)
    assert first.verdicts != second.verdicts and first.html() != second.html() and str(first) != str(second)
    scenarios = (INCAST | {"requirements": {"read_p99": limit}} for limit in ("5ms", "1us"))
    easy, hard = (fb.advise(scenario, budget=12, fresh_seeds=2, out="a") for scenario in scenarios)
    assert (easy.outcome, hard.outcome) == ("meets", "impossible")
    assert 'read_p99 = "5ms"' in easy.scenario.read_text()
    fb.sweep(INCAST, QPS, out="a")
    assert type(fb.open("a")) is fb.SweepResults
    replaced = fb.run(INCAST, out="r")
    shutil.rmtree("r")
    fb.run(INCAST, set=larger, out="r")
    with pytest.raises(fb.InputError, match="another run"):
        replaced.table("messages")


def test_a_damaged_sweep_is_refused():
    fb.sweep(INCAST, QPS, out="s")
    for file in Path("s/verdicts.json"), Path("s/sweep.parquet"), Path("s/report.html"):
        whole = file.read_bytes()
        file.write_bytes(whole.replace(b"1", b"3", 1))
        with pytest.raises(fb.InputError, match=file.name):
            fb.open("s").html()
        file.write_bytes(whole)
    os.remove("s/.fabric-bench-outputs")
    assert len(fb.open("s").metrics) == 4
    os.truncate("s/sweep.parquet", 500)
    with pytest.raises(fb.InputError, match="cannot read"):
        len(fb.open("s").metrics)


@pytest.mark.parametrize(
    "words", ["tune --budget 4 --fresh-seeds 2", "buffer --from 8MB --to 9MB --seeds 1", "run b.toml --seeds 1"]
)
def test_a_folder_of_another_command_displays_as_that_printed_it(words):
    for name in "a.toml", "b.toml":
        Path(name).write_text(tomli_w.dumps(INCAST | {"requirements": {"read_p99": "5ms"}}))
    printed = command(f"{words} a.toml --scheme hpcc --out o").stdout
    results = fb.open("o")
    assert printed.startswith(f"{results}\n\n") and "<html" in results.html()
    assert set(results.metrics["scheme"]) == {"hpcc"}
    os.remove("o/.fabric-bench-printed")
    assert "hpcc" in str(fb.open("o"))


def test_a_varied_key_may_have_the_name_of_a_column():
    vary = {"name": ["a", "b"], "coverage": ["50%"], "max_exact_work": [0]}
    sweep = fb.sweep(INCAST, vary, schemes="dcqcn", engine="sampled")
    assert list(sweep.metrics["vary.coverage"]) == ["50%", "50%"]
    assert set(sweep.table("nodes")["vary.name"]) == {"a", "b"}
    row = sweep.metrics.iloc[0]
    again = fb.run(INCAST, set=row.loc[:"scheme"].iloc[:-1], schemes="dcqcn", engine="sampled")
    assert again.metrics["digest"][0] == row["digest"]


def test_a_sweep_warns_of_a_plug_in_that_fails():
    law = "void on_start(struct state *s, struct fb_qp *qp) { qp->window = 0; }"
    Path("law.c").write_text(f'#include "fabric_bench.h"\nstruct state {{ int n; }};\nFB_LAW("Fails")\n{law}')
    subprocess.run([EXAMPLES / "plugins/build", "law.c", "law.wasm"], check=True)
    with pytest.warns(UserWarning, match="`on_start` set the window to 0"):
        assert fb.sweep(INCAST, QPS, schemes="law.wasm").metrics["status"].str.startswith("failed: ").all()


@pytest.mark.filterwarnings("ignore:.*multi-threaded")
def test_a_forked_process_can_call_and_leaves_its_parents_results():
    def in_fork(depth):
        process = multiprocessing.get_context("fork").Process(target=work, args=[depth])
        process.start()
        process.join(300 * depth)
        process.kill()
        assert process.exitcode == 0

    def work(depth):
        assert [digests(fb.run(INCAST)), digests(fb.sweep(INCAST, QPS))] == expected
        assert all("hpcc" in str(it) and "<html" in it.html() and len(it.table("ports")) for it in inherited)
        assert list(fb.compare(inherited[0], INCAST, set={"nic.qps": 2}).settings["key"].unique()) == ["nic.qps"]
        if depth > 1:
            in_fork(depth - 1)
        inherited.clear()

    inherited = [fb.run(INCAST), fb.sweep(INCAST, QPS)]
    expected = [digests(it) for it in inherited]
    in_fork(2)
    assert all(it.dir.exists() for it in inherited)


def test_a_folders_name_need_not_be_utf_8():
    assert len(fb.run(INCAST, out=os.fsdecode(b"\xff")).table("ports")) > 0


def test_compare_goes_on_with_the_runs_in_its_folder(tmp_path: Path) -> None:
    faster = INCAST | {"topology": {"kind": "star", "hosts": 9, "rate": "400Gbps"}}
    first = fb.compare(INCAST, faster, seeds=2, out=tmp_path)
    shutil.rmtree(tmp_path / "after")
    assert fb.compare(INCAST, faster, seeds=2, out=tmp_path, resume=True).data == first.data


def test_compare_takes_results_folders_and_scenarios(tmp_path: Path) -> None:
    before = fb.run(INCAST, seeds=3, out=tmp_path / "before")
    faster = INCAST | {"topology": {"kind": "star", "hosts": 9, "rate": "400Gbps"}}
    differences = fb.compare(before, faster, out=tmp_path / "compared")
    assert "topology.rate" in set(differences.settings["key"])
    reads = differences.metrics.query("metric == 'read_p99'")
    assert list(reads["evidence"]) == ["beyond_noise"] * 2
    assert (reads["after"] < reads["before"]).all()
    assert (reads["change_high"] < 0).all()
    assert fb.compare(tmp_path / "before", str(tmp_path / "compared/after")).data == differences.data
    assert "better, beyond noise" in str(differences)
    assert differences.html() == (tmp_path / "compared/compare.html").read_text()
    with pytest.raises(fb.InputError, match="`seeds` has nothing to change"):
        fb.compare(before, before, seeds=3)
    with pytest.raises(fb.InputError, match="nowhere"):
        fb.compare(before, "nowhere")


def test_so_far_shows_a_run_only_while_it_is_alive(tmp_path: Path) -> None:
    (tmp_path / "s.toml").write_text(tomli_w.dumps(INCAST | {"requirements": {"read_max": "under 1us"}}))
    sets = ["--set", "reads.0.count=1000000", "--set", "reads.0.within=500s"]
    with subprocess.Popen([COMMAND, "run", "s.toml", "--scheme", "hpcc", *sets, "--out", "o"], cwd=tmp_path) as run:
        try:
            while not ((runs := fb.so_far(tmp_path)) and runs[0].certain_misses):
                assert run.poll() is None
                time.sleep(0.1)
        finally:
            run.kill()
    assert (runs[0].scheme, runs[0].certain_misses[0].key) == ("hpcc", "read_max")
    assert runs[0].loads[0].acked_bytes > 0
    assert "is under way" in str(runs[0])
    assert fb.so_far(tmp_path) == []


def test_no_mark_is_sure_in_a_sweep_of_an_earlier_releases_estimates(tmp_path: Path) -> None:
    archive = EXAMPLES.parent / "crates/cli/tests/cli/cluster/earlier/265ee6e6.tar.gz"
    subprocess.run(["tar", "--no-same-owner", "-xzf", archive, "swept"], cwd=tmp_path, check=True)
    stored = pd.read_parquet(tmp_path / "swept/sweep.parquet")
    assert list(stored["requirements"]) == ["pass", "pass"]

    sweep = fb.open(tmp_path / "swept")
    assert isinstance(sweep, fb.SweepResults)
    assert list(sweep.metrics["requirements"]) == ["unsure", "unsure"]
    assert list(sweep.metrics["read_p99_high"]) == [math.inf, math.inf]
    assert list(sweep.metrics["read_p99"]) == list(stored["read_p99"])
    assert [it["verdict"]["standings"][0]["grade"] for it in sweep.verdicts] == ["unsure", "unsure"]
    assert "unsure" in str(sweep)
    assert "pass" not in str(sweep)
