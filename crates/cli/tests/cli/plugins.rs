//! Control laws in C, built as a user builds them.

use std::path::{Path, PathBuf};
use std::process::Command;

use fabric_model::schemes::AnyScheme;
use fabric_model::schemes::conformance::check_events;
use fabric_model::schemes::plugin::Plugin;

use crate::harness::{INCAST, TestDir, wait_for};

/// Mixed traffic and an incast on two tiers, with marks and pauses.
const MIXED: &str = r#"
topology = { kind = "clos", hosts_per_leaf = 6, leaves = 3, spines = 2 }
reads = [{ servers = 8, clients = 1, bytes = "1MB" }]
background = [{ hosts = "all", bytes = "300kB", load = 0.5, duration = "1ms" }]
"#;

fn example(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/plugins").join(name)
}

fn build(source: &Path, out: &Path, flags: &[&str]) {
    let built = Command::new(example("build")).args([source, out]).args(flags).output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
}

/// Builds the example `NAME.c` as `NAME.wasm`.
pub fn build_example(test_dir: &TestDir, name: &str) {
    build(&example(&format!("{name}.c")), &test_dir.path(&format!("{name}.wasm")), &[]);
}

/// Builds `mine.wasm`, whose state has a `count`, with these `functions`.
pub fn build_mine(test_dir: &TestDir, functions: &str) {
    let head = "#include <fabric_bench.h>\nstruct state { int count; };\nFB_LAW(\"A test\")\n\
                #define QP struct state *s, struct fb_qp *qp\n";
    test_dir.write("mine.c", format!("{head}{functions}"));
    build(&test_dir.path("mine.c"), &test_dir.path("mine.wasm"), &["-Wl,--allow-undefined"]);
}

fn json_of(ended: crate::harness::Ended) -> serde_json::Value {
    serde_json::from_str(&ended.stdout).unwrap()
}

pub fn on_ack(body: &str) -> String {
    format!("void on_ack(QP, const struct fb_ack *ack) {{ {body} }}")
}

#[test]
fn dctcp_in_c_has_the_digest_of_the_built_in_scheme() {
    let test_dir = TestDir::with_scenario(MIXED);
    build_example(&test_dir, "dctcp");
    let both = |set| format!("--set scheme.dctcp.{set} --set scheme.dctcp-plugin.{set}");
    let lossy = "--set priorities.lossless=[] --set switch.queue_limit=200kB";
    let cases = [
        "--seed 1".to_owned(),
        both("gain=0.3"),
        both("additive_increase=1Gbps"),
        both("caps_window=true"),
        lossy.to_owned(),
        format!("{lossy} --set nic.recovery=selective-repeat --set switch.trimming.enabled=true"),
    ];
    let mut digests = std::collections::BTreeSet::new();
    for (index, flags) in cases.iter().enumerate() {
        let out = format!("o{index}");
        test_dir
            .call(&format!("run scenario.toml --scheme dctcp,dctcp.wasm --out {out} {flags}"))
            .exits(0);
        let digest = test_dir.run_folder(&out, "dctcp", 1).digest();
        assert_eq!(test_dir.run_folder(&out, "dctcp-plugin", 1).digest(), digest, "{flags}");
        assert!(digests.insert(digest), "{flags} changed nothing");
    }
    let results = fabric_bench::Results::open(test_dir.path("o0")).unwrap();
    assert_eq!(results.verdict().schemes.len(), 2);
}

#[test]
fn a_law_with_probes_has_one_digest_in_every_placement_and_from_its_run_folder() {
    let test_dir = TestDir::with_scenario(MIXED);
    build_example(&test_dir, "rtt_probe");
    let digest = |out: &str, args: &str| {
        test_dir.call(&format!("run {args} --out {out}")).exits(0);
        test_dir.run_folder(out, "rtt_probe", 1).digest()
    };
    let run = "scenario.toml --scheme rtt_probe.wasm";
    let expected = digest("one", &format!("{run} --threads 1"));
    assert_eq!(digest("threads", &format!("{run} --threads 4")), expected);
    assert_eq!(digest("processes", &format!("{run} --processes 3")), expected);
    // Only the answers to probes are compared with the target.
    assert_ne!(digest("other", &format!("{run} --set scheme.rtt_probe.target=2us")), expected);
    std::fs::remove_file(test_dir.path("rtt_probe.wasm")).unwrap();
    assert_eq!(digest("again", "one/rtt_probe/seed-1/scenario.toml"), expected);
    test_dir.call("check one").exits(0);
}

#[test]
fn a_killed_run_of_a_law_goes_on_from_its_checkpoint() {
    let test_dir = TestDir::with_scenario(&MIXED.replace("1ms", "30ms"));
    build_example(&test_dir, "dctcp");
    let command = test_dir
        .start("run scenario.toml --scheme dctcp.wasm --threads 1 --out o --checkpoint-every 5ms");
    let run = test_dir.run_folder("o", "dctcp-plugin", 1);
    wait_for("a checkpoint", || run.path("checkpoints/latest").exists().then_some(()));
    drop(command);
    test_dir.call("run --resume o").exits(0);
    test_dir.call("run scenario.toml --scheme dctcp --out whole").exits(0);
    assert_eq!(run.digest(), test_dir.run_folder("whole", "dctcp", 1).digest());
}

#[test]
fn a_law_sees_telemetry_cnps_and_its_timer() {
    let test_dir = TestDir::with_scenario(INCAST);
    let needs =
        "void declare_needs(struct fb_needs *n) { n->telemetry = n->cnps = n->ecn_pmax = 1; }";
    let is_queued =
        "ack->hop_count == 1 && ack->hops[0].queued > 0 && ack->hops[0].rate == qp->line_rate";
    let timer = "void on_sent(QP, uint64_t bytes) { if (!s->count++) qp->timer = qp->now + 7 * FB_US; }
                 void on_timer(QP) { if (s->count > 1 && qp->timer == FB_NEVER) __builtin_trap(); }";
    for (handler, functions) in [
        ("on_ack", on_ack(&format!("if ({is_queued}) __builtin_trap();"))),
        ("on_cnp", "void on_cnp(QP) { __builtin_trap(); }".to_owned()),
        ("on_timer", timer.to_owned()),
    ] {
        build_mine(&test_dir, &format!("{needs} {functions}"));
        let ended = test_dir.call(&format!("run scenario.toml --scheme mine.wasm --out {handler}"));
        ended.exits(3).complains(&format!("`{handler}` trapped"));
    }
}

#[test]
fn a_law_that_misbehaves_ends_its_own_run_in_the_same_way_in_every_placement() {
    let test_dir = TestDir::with_scenario(INCAST);
    for (functions, problem) in [
        (on_ack("if (++s->count == 9) for (volatile int i = 0;; i++);"), "did not return within"),
        (on_ack("s->count = ack->acked / ack->hop_count;"), "`on_ack` trapped"),
        (on_ack("s[1].count = 1;"), "outside its memory"),
        (on_ack("volatile char big[9000]; big[s->count] = 1;"), "overflowed its stack"),
        (on_ack("static volatile int acks; acks++;"), "changed a global or static variable"),
        (on_ack("qp->rate = __builtin_nan(\"\");"), "set the rate to NaN"),
        (on_ack("qp->rate *= 2;"), "and the line rate of 100Gbps"),
        (on_ack("qp->window = 0;"), "set the window to 0"),
        (on_ack("qp->timer = 1;"), "a time before"),
        (
            on_ack("qp->timer = qp->now;") + "void on_timer(QP) { qp->timer = qp->now; }",
            "less than 100ns",
        ),
    ] {
        build_mine(&test_dir, &functions);
        let reasons = ["--threads 1", "--processes 3"].map(|flags| {
            let ended = test_dir
                .call(&format!("run scenario.toml --scheme mine.wasm,dctcp --out o {flags}"));
            ended.exits(3).complains(problem);
            assert_eq!(test_dir.run_folder("o", "dctcp", 1).summary()["status"], "finished");
            let summary = test_dir.run_folder("o", "mine", 1).summary();
            std::fs::remove_dir_all(test_dir.path("o")).unwrap();
            let mut fields = summary.as_object().unwrap().values().map(|it| it.to_string());
            fields.find(|it| it.contains(problem)).unwrap()
        });
        assert_eq!(reasons[0], reasons[1]);
    }
}

#[test]
fn a_law_that_misbehaves_ends_only_its_own_run_under_the_other_engines_too() {
    let test_dir = TestDir::with_scenario(INCAST);
    build_mine(&test_dir, &on_ack("qp->window = 0;"));
    for (out, flags) in [("fluid", "--engine fluid"), ("sampled", "--coverage 50%")] {
        let command = format!("run scenario.toml --scheme mine.wasm,dctcp --out {out} {flags}");
        test_dir.call(&command).exits(3).complains("set the window to 0");
        assert_eq!(test_dir.run_folder(out, "dctcp", 1).summary()["status"], "finished");
    }
}

#[test]
fn a_law_that_fails_ends_only_its_own_sampled_run() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'clos', hosts_per_leaf = 16, leaves = 4, spines = 4 }
         switch.buffer = '16MB'
         training = [{ ranks = 16, bytes = '8MiB', iterations = 2 }]
         reads = [{ servers = 32, clients = 4, count = 8, in_turn = true, bytes = '256KiB', within = '2ms' }]
         requirements = { read_p99 = 'under 1.6ms', bus_bandwidth = 'over 4GB/s' }",
    );
    build_mine(
        &test_dir,
        "void declare_needs(struct fb_needs *n) {
             *n = (struct fb_needs){.ecn_kmin = 100000, .ecn_kmax = 400000, .ecn_pmax = 0.2, .cnps = true, .cnp_interval = 10 * FB_US};
         }
         void on_cnp(QP) { if (++s->count > 20) __builtin_trap(); }",
    );
    for coverage in ["100", "10"] {
        let command = format!(
            "run scenario.toml --scheme mine.wasm,dcqcn --out {coverage} --coverage {coverage}%"
        );
        test_dir.call(&command).exits(3).complains("`on_cnp` trapped");
        assert_eq!(test_dir.run_folder(coverage, "dcqcn", 1).summary()["status"], "finished");
    }
}

#[test]
fn the_fluid_engine_gives_a_law_its_packets_its_rare_acks_and_any_window() {
    let start = "void declare_needs(struct fb_needs *needs) { needs->ack_every = 256; }
                 void on_start(QP) { qp->rate = qp->line_rate / 8; }";
    let gain = |bps: &str| format!("if (qp->rate < qp->line_rate * 0.9) qp->rate += {bps};");
    for functions in [
        format!("{start} void on_sent(QP, uint64_t bytes) {{ {} }}", gain("40e6")),
        format!("{start} {}", on_ack(&gain("5e3 * ack->newly_acked"))),
        on_ack("qp->window = __DBL_MAX__;"),
    ] {
        let test_dir = TestDir::with_scenario(
            "topology = { kind = 'star', hosts = 2 }\nreads = [{ servers = 1, clients = 1, bytes = '100MB' }]",
        );
        build_mine(&test_dir, &functions);
        let [fluid, packet] = ["fluid", "packet"].map(|it| {
            test_dir
                .call(&format!("run scenario.toml --scheme mine.wasm --engine {it} --out {it}"))
                .exits(0);
            test_dir.run_folder(it, "mine", 1).summary()["fabric_time_ns"].as_f64().unwrap()
        });
        assert!((fluid / packet - 1.0).abs() < 0.1, "{fluid} for {packet} with {functions}");
    }
}

#[test]
fn the_fluid_engine_gives_each_of_a_laws_packets_its_own_time_and_its_own_probe() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 2 }\nreads = [{ servers = '1', clients = '0', bytes = '8MiB' }]",
    );
    let after_a_break = "void on_sent(QP, uint64_t bytes) {
        qp->rate = qp->now / 1000 - s->count > 3000 ? qp->line_rate / 4 : qp->line_rate;
        s->count = qp->now / 1000;
    }";
    let by_probes = "void on_start(QP) { qp->rate = qp->line_rate / 10; }
        void on_sent(QP, uint64_t bytes) { qp->wants_rtt = true; }
        void on_rtt(QP, uint64_t rtt) { qp->rate = qp->rate < qp->line_rate / 1.01 ? qp->rate * 1.01 : qp->line_rate; }";
    for (number, law) in [after_a_break, by_probes].into_iter().enumerate() {
        build_mine(&test_dir, law);
        let [packets, fluid] = ["packet", "fluid"].map(|engine| {
            let out = format!("{engine}-{number}");
            let command = format!(
                "run scenario.toml --scheme mine.wasm --engine {engine} --json --out {out}"
            );
            json_of(test_dir.call(&command).exits(0))["runs"][0]["metrics"]["read_max"]
                .as_f64()
                .unwrap()
        });
        assert!((fluid / packets - 1.0).abs() < 0.1, "{fluid} for {packets} under {law}");
    }
}

#[test]
fn no_estimate_of_a_law_is_sure() {
    let test_dir =
        TestDir::on_default_hardware(&format!("{INCAST}[requirements]\nread_p99 = \"1s\"\n"));
    build_mine(&test_dir, "void on_cnp(QP) { qp->window = 4096; }");
    let verdict = json_of(
        test_dir
            .call("run scenario.toml --scheme mine.wasm --engine fluid --set switch.queue_limit=none --json --out o")
            .exits(0),
    );
    let judged = &verdict["verdict"]["standings"][0]["requirements"][0];
    assert_eq!(judged["mark"], "unsure");
    assert!(judged["source"]["unbounded"].as_str().unwrap().contains("a plug-in"), "{judged}");
}

#[test]
fn a_call_finds_nothing_that_an_earlier_one_left_in_memory() {
    let test_dir = TestDir::with_scenario(INCAST);
    build_mine(
        &test_dir,
        &on_ack("volatile int *spare = (int *)64; if ((*spare)++) __builtin_trap();"),
    );
    test_dir.call("run scenario.toml --scheme mine.wasm --out o").exits(0);
}

#[test]
fn a_wrong_file_or_parameter_is_bad_input() {
    let test_dir = TestDir::with_scenario(INCAST);
    build_example(&test_dir, "dctcp");
    build_mine(&test_dir, &on_ack("extern int rand(void); s->count = rand();"));
    test_dir.write("cut.wasm", &std::fs::read(test_dir.path("dctcp.wasm")).unwrap()[..500]);
    test_dir.write("text.wasm", "int main() {}");
    for (flags, problem) in [
        ("mine.wasm", "imports `rand`"),
        ("mine.c", "examples/plugins/build"),
        ("cut.wasm", "cut.wasm is not valid WebAssembly"),
        ("text.wasm", "is not a compiled WebAssembly module"),
        ("absent.wasm", "cannot read absent.wasm"),
        ("dctcp.wasm --set scheme.dctcp-plugin.gian=1", "no parameter `gian`"),
        ("dctcp.wasm --set scheme.dctcp-plugin.gain=2", "`gain` is out of range"),
        ("dctcp.wasm --set scheme.dctcp-plugin.min_rate=5us", "rate"),
    ] {
        test_dir.call(&format!("run scenario.toml --scheme {flags}")).exits(2).complains(problem);
    }
    build_mine(&test_dir, "FB_PARAMETER(gain, FB_NUMBER, 1, 0, 2, \"2..x\")");
    let ended = test_dir.call("tune scenario.toml --scheme mine.wasm --objective read_p99");
    ended.exits(2).complains("the plug-in's search range for `gain`");
}

#[test]
fn sweeps_and_advice_search_a_laws_parameters_and_an_edit_is_simulated_afresh() {
    let test_dir =
        TestDir::with_scenario(&format!("{INCAST}[requirements]\nread_p99 = \"400us\"\n"));
    let law = |factor| {
        format!(
            "FB_PARAMETER(pace, FB_RATE, 1e9, 1e6, 1e11, \"1Gbps..50Gbps:log\")
                 void on_start(QP) {{ qp->rate = pace * {factor}; }}"
        )
    };
    let tables = ["0.5", "1"].map(|factor| {
        build_mine(&test_dir, &law(factor));
        let sweep =
            "sweep scenario.toml --scheme mine.wasm --vary scheme.mine.pace=2Gbps,4Gbps --out s";
        test_dir.call(sweep).exits(0);
        let mut table = csv::Reader::from_path(test_dir.path("s/sweep.csv")).unwrap();
        let digest = table.headers().unwrap().iter().position(|it| it == "digest").unwrap();
        Vec::from_iter(table.records().map(|row| row.unwrap()[digest].to_owned()))
    });
    assert_ne!(tables[0][0], tables[0][1]);
    assert_eq!(tables[0][1], tables[1][0]);

    let advise = "advise scenario.toml --scheme mine.wasm --pin nic --budget 40 --fresh-seeds 2 --out a --json";
    test_dir.call(advise).exits(0).prints("\"meets\"").prints("scheme.mine.pace");
    std::fs::remove_file(test_dir.path("mine.wasm")).unwrap();
    test_dir.call("run a/advised.toml --out advised").exits(0);
}

#[test]
fn the_conformance_suite_passes_the_examples_and_names_what_a_law_does_wrong() {
    let test_dir = TestDir::new();
    for name in ["dctcp", "rtt_probe"] {
        build_example(&test_dir, name);
        test_dir.call(&format!("conformance {name}.wasm")).exits(0);
    }
    let timer = "void on_timer(QP) { qp->timer = qp->now + 50 * FB_US; }";
    build_mine(
        &test_dir,
        &format!("{timer} {}", on_ack("qp->rate = qp->line_rate / 2; on_timer(s, qp);")),
    );
    let ended = test_dir.call("conformance mine.wasm").exits(1);
    ended.prints("its timer never stops").prints("times its ideal time").prints("pass  a 256-to-1");
}

#[test]
fn conformance_fails_a_slow_timer_that_never_stops_and_gives_no_round_trip_of_zero() {
    let test_dir = TestDir::new();
    let check = |functions: &str| {
        build_mine(&test_dir, functions);
        let law = Plugin::load(&std::fs::read(test_dir.path("mine.wasm")).unwrap()).unwrap();
        check_events(&AnyScheme::Plugin(law))
    };
    let ticks = |condition: &str, seconds: u32| {
        let set = format!("qp->timer = qp->now + {seconds} * FB_US * 1000000;");
        format!("void on_timer(QP) {{ if ({condition}) {set} }}")
            + &on_ack(&format!("s->count = 0; {set}"))
    };
    for seconds in [1, 7200] {
        assert!(check(&ticks("1", seconds)).unwrap_err().contains("its timer never stops"));
    }
    assert_eq!(check(&ticks("++s->count < 9", 1)), Ok(()));
    assert_eq!(check(&on_ack("s->count = qp->base_rtt / ack->rtt;")), Ok(()));
}

#[test]
fn only_the_instructions_that_a_call_runs_count_against_it() {
    let test_dir = TestDir::with_scenario(INCAST);
    let rare = "*count = *count * 3 + 1;".repeat(300);
    for (turns, flag, code) in [(1000, 0, 0), (1000, 1, 3), (200_000, 0, 3)] {
        let body =
            format!("for (int i = 0; i < {turns}; i++) {{ ++*count; if (flag) {{ {rare} }} }}");
        let locals = format!("volatile int flag = {flag}, *count = &s->count;");
        build_mine(&test_dir, &format!("void on_start(QP) {{ {locals} {body} }}"));
        let command = format!("run scenario.toml --scheme mine.wasm --out {turns}-{flag}");
        let ended = test_dir.call(&command).exits(code);
        if code != 0 {
            ended.complains("did not return within 1000000 instructions");
        }
    }
}

#[test]
fn a_changed_static_is_reported_whatever_the_linker_exports_and_wherever_the_stack_is() {
    let test_dir = TestDir::new();
    let on_stack = "__attribute__((noinline)) static void leaf(volatile int *to) { volatile int near[9]; near[*to & 7] = 1; }
        void on_cnp(QP) { volatile int far[200]; far[0] = 5; far[s->count++ & 127] = 1; leaf(far); }";
    for layout in ["-Wl,--no-entry", "-Wl,--no-entry,--stack-first"] {
        for variable in ["volatile int n = 0", "static volatile int n", "static volatile int n = 7"]
        {
            build_mine(&test_dir, &(on_ack(&format!("{variable}; n++;")) + on_stack));
            let flags = ["--target=wasm32", "-O2", "-ffreestanding", "-nostdlib", layout];
            let mut clang = Command::new("clang");
            clang
                .args(flags)
                .args(["-Wl,-z,stack-size=2048,--export=__heap_base", "-I"])
                .arg(example(""));
            clang.args(["mine.c", "-o", "bare.wasm"]).current_dir(test_dir.path(""));
            assert!(clang.status().unwrap().success());
            let law = Plugin::load(&std::fs::read(test_dir.path("bare.wasm")).unwrap()).unwrap();
            let failure = check_events(&AnyScheme::Plugin(law)).err();
            let is_reported = failure.map(|it| it.contains("`on_ack` changed a global or static"));
            assert_eq!(
                is_reported,
                variable.starts_with("static").then_some(true),
                "{layout} {variable}"
            );
        }
    }
}

#[test]
fn whatever_a_law_declares_is_read_back_swept_and_tuned() {
    let test_dir = TestDir::with_scenario(INCAST);
    build_mine(
        &test_dir,
        r#"FB_PARAMETER(period, FB_TIME, FB_NEVER, 0, FB_NEVER, "")
        FB_PARAMETER(cap, FB_SIZE, FB_NO_WINDOW, 0, FB_NO_WINDOW, "1MB..1GB:log")
        FB_PARAMETER(most, FB_RATE, 1e30, 0, 1e30, "")
        FB_PARAMETER(ratio, FB_NUMBER, FB_NO_WINDOW, 0, FB_NO_WINDOW, "")
        FB_PARAMETER(lead, FB_TIME, -1e6, -1e7, 1e7, "-5us..-1us")
        FB_PARAMETER(bias, FB_NUMBER, 0.5, -1, 1, "-1.0..1.0")
        void on_start(QP) {
            if (period != (double)FB_NEVER || most != 1e30 || ratio != FB_NO_WINDOW) __builtin_trap();
            if (lead >= 0 || (cap > 1e9 && cap != FB_NO_WINDOW)) __builtin_trap();
            qp->rate = qp->line_rate * (2 - bias) / 100;
        }"#,
    );
    let law = "scenario.toml --scheme mine.wasm";
    test_dir.call(&format!("run {law} --out o")).exits(0);
    test_dir.call("run o/mine/seed-1/scenario.toml --out again").exits(0);
    let [first, again] = ["o", "again"].map(|out| test_dir.run_folder(out, "mine", 1).digest());
    assert_eq!(first, again);
    let sweep = format!("sweep {law} --vary scheme.mine.bias=-1..1:3 --out s");
    test_dir.call(&sweep).exits(0).prints("3 of 3 runs done");
    let tune =
        format!("tune {law} --objective read_p99 --budget 12 --seeds 1 --fresh-seeds 2 --out t");
    test_dir.call(&tune).exits(0).prints("bias=").prints("lead=-");
    test_dir.call("run t/tuned.toml --out tuned").exits(0);
}

#[test]
fn every_command_says_how_a_law_failed() {
    let scenario = format!("{INCAST}[requirements]\nread_p99 = \"1s\"\n");
    let test_dir = TestDir::with_scenario(&scenario);
    test_dir.write("other.toml", scenario);
    build_mine(&test_dir, &on_ack("qp->window = 0;"));
    let mistake = "mine, seed 1: the plug-in's `on_ack` set the window to 0";
    let call = |command: &str, schemes: &str, out: &str| {
        test_dir.call(&format!("{command} scenario.toml --scheme {schemes} --out {out}"))
    };
    let ended = call("sweep --vary nic.qps=1,2 --metrics-only", "mine.wasm,dctcp", "s");
    ended.exits(3).prints(mistake).prints("2 of 4 runs done, 2 failed");
    let table = std::fs::read_to_string(test_dir.path("s/sweep.csv")).unwrap();
    assert_eq!(table.matches("failed: the plug-in's `on_ack`").count(), 2, "{table}");
    let advise = "advise --budget 8 --fresh-seeds 2";
    for command in [advise, "tune --objective read_p99 --budget 4", "buffer", "run other.toml"] {
        call(command, "mine.wasm", &command[..3]).exits(3).complains(mistake);
    }
    call(advise, "mine.wasm,dctcp", "both").exits(0).complains(mistake);
}

#[test]
fn a_law_that_fails_makes_the_gate_incomplete_whatever_the_other_schemes_do() {
    let scenario = format!("{INCAST}[requirements]\nread_p99 = \"1s\"\n");
    let test_dir = TestDir::with_scenario(&scenario);
    test_dir.write("other.toml", scenario);
    build_mine(&test_dir, &on_ack("__builtin_trap();"));
    for words in [
        "scenario.toml --scheme mine.wasm --out alone",
        "scenario.toml --scheme mine.wasm,dctcp --out o",
        "scenario.toml --scheme mine.wasm,dctcp --out o --resume",
        "o --resume",
        "scenario.toml other.toml --scheme mine.wasm,dctcp --out designs",
    ] {
        test_dir.call(&format!("run {words} --require")).exits(3).complains("`on_ack` trapped");
    }
    test_dir.call("run scenario.toml --scheme dctcp --out o --resume --require").exits(0);
}

#[test]
fn no_hop_is_later_than_its_ack_under_the_fluid_engine() {
    let test_dir = TestDir::with_scenario(MIXED);
    for pmax in [0, 1] {
        let needs = format!(
            "void declare_needs(struct fb_needs *n) {{ n->telemetry = 1; n->ecn_pmax = {pmax}; }}"
        );
        build_mine(
            &test_dir,
            &(needs + &on_ack("if (ack->hops[0].at > qp->now) __builtin_trap();")),
        );
        test_dir
            .call(&format!("run scenario.toml --scheme mine.wasm --engine fluid --out {pmax}"))
            .exits(0);
    }
}

#[test]
fn the_librarys_conformance_check_keeps_each_run_in_a_folder_of_its_own() {
    let test_dir = TestDir::new();
    let options = fabric_bench::Options::new().out(test_dir.path("o")).threads(1);
    fabric_bench::check_conformance("dctcp", &["reads.bytes=4kB".into()], &options).unwrap();
    assert_eq!(fabric_bench::find_runs(test_dir.path("o")).unwrap().len(), 3);
}

#[test]
fn a_varied_module_replaces_the_one_that_gave_a_plug_in_its_label() {
    let test_dir = TestDir::with_scenario(MIXED);
    build_example(&test_dir, "dctcp");
    let vary = "--vary scheme.dctcp-plugin.base=dctcp.wasm,hpcc";
    test_dir.call(&format!("sweep scenario.toml --scheme dctcp.wasm {vary} --out s")).exits(0);
    test_dir.call("run scenario.toml --scheme dctcp,hpcc --out o").exits(0);
    let table = std::fs::read_to_string(test_dir.path("s/sweep.csv")).unwrap();
    for scheme in ["dctcp", "hpcc"] {
        assert!(table.contains(&test_dir.run_folder("o", scheme, 1).digest()), "{table}");
    }
}
