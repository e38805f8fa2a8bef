//! `sweep`: its points, its table, and going on after an interruption.

use parquet::file::reader::SerializedFileReader;
use rustix::process::Signal;

use crate::harness::{INCAST, Row, TestDir, names_in, signal, wait_for};

const GRID: &str = "sweep scenario.toml --out out --threads 2 --seeds 2 \
                    --vary switch.buffer=2MB,4MB --vary scheme.dcqcn.increase_period=50us..200us:3:log";

/// A quick run, and then one that would take days.
const ENDLESS: &str = "sweep scenario.toml --out out --threads 1 --scheme hpcc \
                       --vary reads.bytes=10kB,1TB";

fn table(test_dir: &TestDir) -> Vec<Row> {
    let reader = csv::Reader::from_path(test_dir.path("out/sweep.csv")).unwrap();
    reader.into_deserialize().map(Result::unwrap).collect()
}

fn column(test_dir: &TestDir, name: &str) -> Vec<String> {
    table(test_dir).into_iter().map(|row| row[name].clone()).collect()
}

/// The driver's state, once the quick run of [`ENDLESS`] is done and the other has begun.
fn halfway(test_dir: &TestDir) -> serde_json::Value {
    wait_for("the first run", || {
        let state = std::fs::read(test_dir.path("out/state.json")).ok()?;
        let state: serde_json::Value = serde_json::from_slice(&state).unwrap();
        (state["progress"]["done"] == 1 && state["progress"]["running"] == 1).then_some(state)
    })
}

fn driver(state: &serde_json::Value) -> u32 {
    state["process"].as_u64().unwrap() as u32
}

#[test]
fn a_grid_has_a_row_for_each_run_with_the_digest_that_run_gives() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call(GRID).exits(0).prints("read_p99").prints("24 of 24 runs done.");
    let rows = table(&test_dir);
    assert_eq!(rows.len(), 24);

    let row = &rows[17];
    let keys = ["switch.buffer", "scheme.dcqcn.increase_period", "scheme", "seed"];
    assert_eq!(keys.map(|key| &row[key]), ["4MB", "100us", "dcqcn", "2"]);
    let sets = "--set switch.buffer=4MB --set scheme.dcqcn.increase_period=100us";
    test_dir.call(&format!("run scenario.toml --out alone --seed 2 {sets}")).exits(0);
    assert_eq!(row["digest"], test_dir.run_folder("alone", "dcqcn", 2).digest());
    test_dir.call(&format!("check out/runs/{}", row["run"])).exits(0);

    // DCQCN's parameter makes no difference to HPCC, which is run once for all three values.
    let results = names_in(&test_dir.path("out/runs"));
    assert_eq!(results.iter().filter(|name| name.ends_with(".json")).count(), 12 + 4);

    let parquet =
        SerializedFileReader::try_from(test_dir.path("out/sweep.parquet").as_path()).unwrap();
    let same_row = parquet.into_iter().nth(17).unwrap().unwrap().to_string();
    assert!(same_row.contains(&row["digest"]) && same_row.contains("seed: 2"), "{same_row}");
    assert!(test_dir.path("out/report.html").exists());
}

#[test]
fn a_larger_sample_from_a_file_reuses_the_runs_of_a_smaller_one() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.write(
        "plan.toml",
        r#"scenario = "scenario.toml"
           schemes = ["dcqcn"]
           samples = 3
           [vary]
           switch.ecn.kmin = "10kB..200kB:log"
           "scheme.dcqcn.clamp_target" = [true, false]"#,
    );
    let sweep = "sweep --plan plan.toml --out out --threads 2 --metrics-only";
    test_dir.call(sweep).exits(0).prints("3 of 3 runs done.");
    let first = column(&test_dir, "switch.ecn.kmin");
    test_dir
        .call(&format!("{sweep} --samples 5"))
        .exits(0)
        .prints("5 of 5 runs done, 3 from before.");
    assert_eq!(column(&test_dir, "switch.ecn.kmin")[..3], first);
    assert!(!test_dir.path("out/runs").join(&column(&test_dir, "run")[0]).exists());
}

#[test]
fn two_names_for_one_key_are_one_axis() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.write("plan.toml", "scenario = 'scenario.toml'\nvary.nic.qps = [1, 2, 3]");
    let sweep = "sweep --plan plan.toml --scheme dcqcn --out out --threads 2 --vary nic.qps=4";

    test_dir.call(sweep).exits(0).prints("1 of 1 runs done.");
    assert_eq!(column(&test_dir, "nic.qps"), ["4"]);
    test_dir.call(&format!("{sweep} --vary nic.qps=2")).exits(2).complains("varied twice");
}

#[test]
fn each_point_can_have_a_verdict_against_its_own_requirements() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call(
        "sweep scenario.toml --out out --threads 2 --verdicts --vary requirements.read_p99=1us,1s",
    )
    .exits(0)
    .prints("read_p99=1us\n  No scheme meets")
    .prints("2 schemes that meet");
}

#[test]
fn a_bad_point_is_refused_before_anything_runs_or_else_left_out() {
    let test_dir = TestDir::with_scenario(INCAST);
    let sweep = "sweep scenario.toml --out out --threads 2 --vary switch.buffer=4MB,1kB";
    test_dir.call(sweep).exits(2).complains("switch.buffer=1kB").complains("headroom");
    test_dir
        .call("sweep scenario.toml --out out --vary switch.bufer=4MB")
        .exits(2)
        .complains("`buffer`");
    test_dir
        .call("sweep scenario.toml --out out --vary switch.buffer=4MB..8MB")
        .exits(2)
        .complains("--samples");
    assert!(!test_dir.path("out").exists());

    test_dir
        .call(&format!("{sweep} --skip-invalid"))
        .exits(0)
        .complains("1 of 2 points are left out");
}

#[test]
fn ctrl_c_keeps_what_is_done_and_does_not_count_what_is_not() {
    let test_dir = TestDir::with_scenario(INCAST);
    let running = test_dir.start(ENDLESS);
    signal(driver(&halfway(&test_dir)), Signal::INT);
    running.wait().exits(3).prints("1 of 2 runs done.");
    assert_eq!(column(&test_dir, "status"), ["finished", "not done"]);

    let again = test_dir.start(ENDLESS);
    let state = halfway(&test_dir);
    assert_eq!(state["progress"]["reused"], 1);
    signal(driver(&state), Signal::KILL);
    again.wait();
    test_dir.call("sweep --watch out").exits(3).prints("process is gone");
}

#[test]
fn an_interrupted_sweep_never_leaves_the_table_or_the_verdicts_of_an_earlier_one() {
    let test_dir = TestDir::with_scenario(INCAST);
    let sweep = "sweep scenario.toml --out out --threads 1 --scheme hpcc --verdicts";
    test_dir.call(sweep).exits(0);
    let read = |name| std::fs::read(test_dir.path("out").join(name)).ok();
    let names = ["sweep.csv", "sweep.parquet", "report.html", "verdicts.json"];
    let (earlier, earlier_state) = (names.map(read), read("state.json"));

    // So many rows take longer than a cancelled command may compute, unless the machine is very fast.
    let running = test_dir.start(&format!("{sweep} --seeds 100000 --vary reads.bytes=1kB..4kB:4"));
    wait_for("the sweep to begin", || (read("state.json") != earlier_state).then_some(()));
    signal(running.child.id(), Signal::TERM);
    running.wait().exits(3);

    for (name, earlier) in names.into_iter().zip(earlier) {
        assert!(read(name) != earlier, "{name} is that of the earlier sweep");
    }
    test_dir.call(sweep).exits(0).prints("1 of 1 runs done");
}

#[test]
fn a_detached_sweep_outlives_its_command_and_can_be_watched_and_cancelled() {
    struct Cancels<'a>(&'a TestDir);
    impl Drop for Cancels<'_> {
        fn drop(&mut self) {
            self.0.call("sweep --cancel out");
        }
    }
    let test_dir = TestDir::with_scenario(INCAST);
    let _even_if_this_fails = Cancels(&test_dir);
    test_dir.call(&format!("{ENDLESS} --detach")).exits(0).prints("--watch out");
    halfway(&test_dir);
    test_dir.call(ENDLESS).exits(2).complains("under way");

    let watcher = test_dir.start("sweep --watch out");
    test_dir.call("sweep --cancel out").exits(0).prints("1 of 2 runs done");
    watcher.wait().exits(3).prints("not done");

    test_dir.call(&format!("{GRID} --detach")).exits(0);
    test_dir.call("sweep --watch out").exits(0).prints("24 of 24 runs done.");
}

#[test]
fn a_sweep_whose_input_is_a_pipe_is_not_detached_and_says_why() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.write("flows.csv", "src,dst,bytes,start_ns\n1,0,4096,0\n");
    test_dir.write("piped.sh", "cat flows.csv | \"$@\" 3<&0");
    test_dir.write("redirected.sh", "exec \"$@\" <flows.csv");
    let sweep = "sweep scenario.toml --scheme hpcc --threads 1 --out out --flows";
    std::os::unix::fs::symlink("/dev/stdin", test_dir.path("link.csv")).unwrap();
    for (script, path) in
        [("piped.sh", "/dev/fd/3"), ("redirected.sh", "/dev/stdin"), ("redirected.sh", "link.csv")]
    {
        let call = |flag| {
            test_dir.start_under(&format!("sh {script}"), &format!("{sweep} {path} {flag}")).wait()
        };
        call("--detach").exits(2).complains(&format!("{path} is a pipe"));
        call("").exits(0).prints("1 of 1 runs done");
    }
}

#[test]
fn a_search_can_be_cancelled_as_a_sweep_can() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 4 }\n\
         reads = [{ servers = 2, clients = 1, bytes = '1kB' }]\n\
         background = [{ hosts = 'all', bytes = '10MB', load = 0.5, duration = '1000s' }]",
    );
    let search = test_dir
        .start("tune scenario.toml --scheme dcqcn --objective read_p99 --threads 1 --out out");
    wait_for("the search to begin", || test_dir.path("out/state.json").exists().then_some(()));

    test_dir.call("sweep --cancel out").exits(0).prints("The search has ended");
    test_dir.call("sweep --watch out").exits(2).complains("is a search");

    search.wait().exits(3).complains("give the same command again");
}

#[test]
fn a_run_that_broke_a_promise_is_marked_in_the_table_and_the_verdict() {
    let test_dir = TestDir::with_scenario(INCAST);
    let args = "sweep scenario.toml --out out --scheme hpcc --metrics-only --verdicts \
                --vary switch.headroom=5kB,auto";
    test_dir.call(args).exits(0).prints("Note that hpcc dropped lossless packets");
    assert_eq!(column(&test_dir, "broken_promises"), ["promise 1 (no drops but by a fault)", ""]);
}

#[test]
fn a_sweep_does_not_leave_an_earlier_ones_verdicts_beside_its_table() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("sweep scenario.toml --verdicts --out o").exits(0);
    assert!(test_dir.path("o/verdicts.json").exists());

    test_dir.call("sweep scenario.toml --set reads.0.bytes=8KiB --out o").exits(0);
    assert!(!test_dir.path("o/verdicts.json").exists());
}

#[test]
fn the_terminal_leads_with_the_points_that_meet_the_requirements() {
    let test_dir = TestDir::with_scenario(INCAST);
    let sweep = |limit: &str| {
        let flags = "--scheme pfc-only --vary reads.bytes=40kB,10kB,900kB --threads 2 --out out";
        let required = format!("--set requirements.storage.read_max={limit}");
        test_dir.call(&format!("sweep scenario.toml {flags} {required}")).exits(0).stdout
    };
    let printed = sweep("100us");
    let headline = printed.lines().next().unwrap();
    assert!(
        headline.starts_with("2 of 3 points meet") && headline.ends_with("=10kB."),
        "{printed}"
    );
    assert_eq!(column(&test_dir, "requirements"), ["pass", "pass", "fail"]);
    assert_eq!(column(&test_dir, "storage.read_max"), column(&test_dir, "read_max"));

    let printed = sweep("1us");
    assert!(printed.contains("The nearest miss is pfc-only with reads.bytes=10kB."), "{printed}");
}

/// Returns the value of the first line that sets `key` in the scenario of each row's run.
fn simulated(test_dir: &TestDir, key: &str) -> Vec<String> {
    let value = |run: String| {
        let path = test_dir.path(&format!("out/runs/{run}/scenario.toml"));
        let scenario = std::fs::read_to_string(path).unwrap();
        let line = scenario.lines().find_map(|it| it.strip_prefix(&format!("{key} = ")));
        line.unwrap().trim_matches('"').to_owned()
    };
    column(test_dir, "run").into_iter().map(value).collect()
}

#[test]
fn a_varied_chip_or_threshold_does_not_replace_the_values_that_are_given_beside_it() {
    let test_dir = TestDir::with_scenario(INCAST);
    let sweep = "sweep scenario.toml --scheme dcqcn --out out --threads 2";
    let chips = "--vary switch.preset=tomahawk-3,tomahawk-4";

    test_dir.call(&format!("{sweep} --vary switch.buffer=8MB,16MB {chips}")).exits(0);
    assert_eq!(simulated(&test_dir, "buffer"), ["8MB", "8MB", "16MB", "16MB"]);
    assert_eq!(simulated(&test_dir, "preset"), column(&test_dir, "switch.preset"));

    let fixed = "--set switch.preset=spectrum-2 --set switch.buffer=9MB";
    test_dir.call(&format!("{sweep} {fixed} {chips}")).exits(0);
    assert_eq!(simulated(&test_dir, "buffer"), ["9MB", "9MB"]);
    assert_eq!(simulated(&test_dir, "preset"), column(&test_dir, "switch.preset"));

    let test_dir = TestDir::with_scenario(
        "[topology]\nkind = 'clos'\nhosts_per_leaf = 2\nleaves = 2\nspines = 1\n\
         leaf_spine.rate = '400Gbps'\n[[reads]]\nservers = 2\nclients = 1\nbytes = '1kB'\n",
    );
    for of_one_speed in [
        "--vary switch.ecn.by_rate.100Gbps.kmin=7kB",
        "--set switch.ecn.by_rate.100Gbps={kmin='7kB'}",
        "--set switch.ecn={by_rate={100Gbps={kmin='7kB'}}}",
    ] {
        test_dir.call(&format!("{sweep} {of_one_speed} --vary switch.ecn.kmin=9kB")).exits(0);
        let run = format!("out/runs/{}/scenario.toml", column(&test_dir, "run")[0]);
        let scenario = std::fs::read_to_string(test_dir.path(&run)).unwrap();
        let has = |kmin| scenario.contains(&format!("kmin = \"{kmin}\""));
        assert!(has("7kB") && has("9kB"), "{of_one_speed}");
    }
}

#[test]
fn a_point_that_could_not_have_a_value_that_it_names_is_refused() {
    let test_dir = TestDir::with_scenario(INCAST);
    for (flags, lost) in [
        ("--vary topology.length=3m,30m --vary topology.delay=1us", "topology.length=3m"),
        ("--vary profile=ideal,none --profile ideal", "profile=ideal"),
        ("--vary reads.bytes=1kB --vary reads.0.bytes=2kB", "reads.bytes=1kB"),
        ("--vary switch.buffer=8MB --vary scheme.hpcc.set.switch.buffer=9MB", "switch.buffer=8MB"),
        ("--set switch.ecn.by_rate.100Gbps.kmin=7kB --vary switch.ecn.kmin=8kB,9kB", "kmin=8kB"),
    ] {
        let sweep = format!("sweep scenario.toml --out out {flags}");
        test_dir.call(&sweep).exits(2).complains("would not be simulated").complains(lost);
    }
    assert!(!test_dir.path("out").exists());
}

#[test]
fn a_varied_value_for_all_links_is_refused_if_every_tier_has_its_own() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\nreads = [{ servers = 2, clients = 1, bytes = '1kB' }]\n\
         [topology]\nkind = 'clos'\nhosts_per_leaf = 2\nleaves = 2\nspines = 1\n\
         host_leaf = { rate = '50Gbps', length = '3m', loss = 0.0 }\n\
         leaf_spine = { rate = '400Gbps', delay = '1us' }\n",
    );
    let sweep = |flags| test_dir.call(&format!("sweep scenario.toml --out out --vary {flags}"));
    for varied in ["topology.rate=100Gbps,200Gbps", "topology.length=5m,50m", "topology.delay=2us"]
    {
        sweep(varied).exits(2).complains("would not be simulated");
    }
    sweep("topology.loss=0.0,0.001").exits(0);
    sweep("topology.rate=200Gbps --set topology.leaf_spine.rate=none").exits(0);
}

#[test]
fn set_wins_over_a_plan_whose_paths_are_relative_to_itself() {
    let test_dir = TestDir::new();
    let flows = |bytes| format!("src,dst,bytes,start_ns\n0,1,{bytes},0\n");
    std::fs::create_dir(test_dir.path("study")).unwrap();
    test_dir.write("a.csv", flows(9000));
    test_dir.write("study/a.csv", flows(1000));
    let scenario = "topology = { kind = 'star', hosts = 2 }\nflows = [{ file = 'none.csv' }]";
    test_dir.write("study/s.toml", scenario);
    let vary = "[vary]\nswitch.buffer = ['8MB', '9MB']\n'flows.0.file' = ['a.csv']";
    test_dir.write("study/plan.toml", format!("scenario = 's.toml'\n{vary}"));
    let read = |flags: &str| {
        let sweep = "sweep --plan study/plan.toml --scheme dcqcn --threads 1 --out out";
        test_dir.call(&format!("{sweep} --set switch.buffer=64MB {flags}")).exits(0);
        assert_eq!(simulated(&test_dir, "buffer"), ["64MB"]);
        let run = test_dir.path("out/runs").join(&column(&test_dir, "run")[0]);
        let file = names_in(&run).into_iter().find(|name| name.ends_with(".csv")).unwrap();
        std::fs::read_to_string(run.join(file)).unwrap()
    };
    assert_eq!(read(""), flows(1000));
    assert_eq!(read("--set flows.0.file=a.csv"), flows(9000));
}

#[test]
fn a_run_folder_that_has_taken_the_name_of_another_is_not_measured_for_it() {
    let test_dir = TestDir::with_scenario(INCAST);
    let vary = "--scheme hpcc --vary topology.rate=25Gbps,100Gbps";
    let sweep = format!("sweep scenario.toml --out out --threads 2 {vary}");
    test_dir.call(&sweep).exits(0);
    let digests = column(&test_dir, "digest");
    let runs = test_dir.path("out/runs");
    let folders = names_in(&runs).into_iter().map(|it| runs.join(it)).filter(|it| it.is_dir());
    let (folders, aside) = (Vec::from_iter(folders), test_dir.path("aside"));
    for (from, to) in [(&folders[0], &aside), (&folders[1], &folders[0]), (&aside, &folders[1])] {
        std::fs::rename(from, to).unwrap();
    }

    test_dir.call(&sweep).exits(0);
    assert_eq!(column(&test_dir, "digest"), digests);
}

#[test]
fn a_repeated_sweep_writes_the_varied_values_that_a_power_loss_has_taken() {
    let test_dir = TestDir::with_scenario(INCAST);
    let sweep = "sweep scenario.toml --out out --scheme hpcc --vary topology.rate=25Gbps,100Gbps";
    test_dir.call(sweep).exits(0);
    let runs = test_dir.path("out/runs");
    let notes = names_in(&runs).into_iter().filter(|it| it.ends_with(".varied"));
    let notes = Vec::from_iter(notes.map(|it| runs.join(it)));
    let read = || Vec::from_iter(notes.iter().map(|it| std::fs::read_to_string(it).ok()));
    let values = read();
    std::fs::write(&notes[0], "").unwrap();
    std::fs::remove_file(&notes[1]).unwrap();

    test_dir.call(sweep).exits(0);
    assert_eq!(read(), values);

    std::fs::write(&notes[0], [0; 20]).unwrap();
    test_dir.call(sweep).exits(0);
    assert_eq!(read(), values);
}

#[test]
fn a_run_folder_of_another_scheme_is_not_taken_for_this_ones() {
    let test_dir = TestDir::with_scenario(INCAST);
    let swap = |a: &std::path::Path, b: &std::path::Path| {
        let aside = &*test_dir.path("aside");
        for (from, to) in [(a, aside), (b, a), (aside, b)] {
            std::fs::rename(from, to).unwrap();
        }
    };
    let sweep = "sweep scenario.toml --out out --threads 2 --vary topology.rate=100Gbps";
    test_dir.call(sweep).exits(0);
    let digests = column(&test_dir, "digest");
    let runs = test_dir.path("out/runs");
    let folders = names_in(&runs).into_iter().map(|it| runs.join(it)).filter(|it| it.is_dir());
    let folders = Vec::from_iter(folders);
    swap(&folders[0], &folders[1]);
    test_dir.call(sweep).exits(0);
    assert_eq!(column(&test_dir, "digest"), digests);

    test_dir.call("run scenario.toml --out o").exits(0);
    swap(&test_dir.path("o/dcqcn"), &test_dir.path("o/hpcc"));
    test_dir.call("run scenario.toml --out o --resume").exits(2).complains("other inputs");
}

#[test]
fn a_stored_result_that_has_taken_the_name_of_another_is_made_again() {
    for flags in ["", "--metrics-only"] {
        let test_dir = TestDir::with_scenario(INCAST);
        let vary = "--scheme hpcc --vary topology.rate=25Gbps,100Gbps";
        let sweep = format!("sweep scenario.toml --out out --threads 2 {vary} {flags}");
        test_dir.call(&sweep).exits(0);
        let digests = column(&test_dir, "digest");
        let runs = test_dir.path("out/runs");
        let stored = Vec::from_iter(names_in(&runs).into_iter().filter(|it| it.ends_with(".json")));
        std::fs::copy(runs.join(&stored[0]), runs.join(&stored[1])).unwrap();

        test_dir.call(&sweep).exits(0);
        assert_eq!(column(&test_dir, "digest"), digests, "{flags}");
    }
}

#[test]
fn a_varied_value_for_all_switches_is_refused_if_every_tier_has_its_own() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\nreads = [{ servers = 2, clients = 1, bytes = '1kB' }]\n\
         topology = { kind = 'clos', hosts_per_leaf = 2, leaves = 2, spines = 1 }\n\
         switch.leaf = { buffer = '8MB', ecn.pmax = 0.1 }\nswitch.spine.preset = 'tomahawk-3'",
    );
    let sweep = |flags| test_dir.call(&format!("sweep scenario.toml --out out --vary {flags}"));
    for varied in
        ["switch.buffer=4MB,64MB", "switch.ecn.pmax=0.2,0.3 --set switch.spine.ecn.pmax=0.1"]
    {
        sweep(varied).exits(2).complains("would not be simulated");
    }
    sweep("switch.ecn.pmax=0.2,0.3").exits(0);
    sweep("switch.preset=tomahawk-2,jericho-3 --set switch.leaf.preset=jericho-3")
        .exits(2)
        .complains("would not be simulated");
    sweep("switch.xoff=20kB,2MB --set switch.leaf.alpha=0.5 --set switch.spine.alpha=0.5")
        .exits(2)
        .complains("would not be simulated");
    let search = |words: &str| {
        test_dir.call(&format!("{words} scenario.toml --set requirements.read_max=1s"))
    };
    search("buffer --out buffer").exits(2).complains("switch.leaf.buffer");
    search("tune --budget 6 --seeds 1 --set switch.spine.ecn.pmax=0.1 --out tuned").exits(0);
    test_dir
        .call("advise scenario.toml --set requirements.read_max=1s --fresh-seeds 2 --out advice")
        .exits(0);
}

#[test]
fn more_hosts_must_not_spread_a_load_over_more_receivers() {
    for (load, role) in [
        ("reads = [{ servers = '0-3', clients = 'all', bytes = '1kB' }]", "clients"),
        ("writes = [{ clients = '0-3', servers = 'all', bytes = '1kB' }]", "storage hosts"),
    ] {
        let scenario = |hosts| {
            format!(
                "schemes = ['dcqcn']\ntopology = {{ kind = 'star', hosts = {hosts} }}\nrequirements.last_delivery = '1s'\n{load}"
            )
        };
        let test_dir = TestDir::with_scenario(&scenario(8));
        test_dir.write("large.toml", scenario(12));
        test_dir
            .call("run scenario.toml large.toml --out o")
            .exits(2)
            .complains(&format!("4 {role}"));
        test_dir
            .call("advise scenario.toml --vary topology.hosts=8,12 --out a")
            .exits(2)
            .complains(&format!("8 {role}"));
    }
}

#[test]
fn a_varied_key_that_is_in_force_nowhere_refuses_the_sweep() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
        nccl.schedule = 'nccl'
        topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 2, spines = 2 }
        training = [{ ranks = 4, bytes = '64KiB' }]",
    );
    for (index, (varied, replacing, harmless)) in [
        ("nic.qps=1,8", "nccl.ib_qps_per_connection=1", "nccl.ib_qps_per_connection=none"),
        ("switch.alpha=0.25,1.0", "switch.xoff=100kB", "switch.leaf.xoff=100kB"),
        (
            "switch.leaf.buffer=8MB,9MB",
            "switch.named.leaf-0-1.buffer=16MB",
            "switch.named.leaf-0.buffer=16MB",
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let sweep = format!("sweep scenario.toml --vary {varied} --out o{index} --set");
        test_dir.call(&format!("{sweep} {replacing}")).exits(2).complains("would not be simulated");
        test_dir.call(&format!("{sweep} {harmless}")).exits(0);
    }
}

#[test]
fn a_varied_key_with_the_name_of_another_column_gets_a_prefix() {
    let test_dir = TestDir::new();
    let flags = "--scheme dcqcn --seeds 1 --engine sampled --set max_exact_work=0";
    test_dir.call(&format!("sweep starter {flags} --vary coverage=5%,20% --out o")).exits(0);
    let table = std::fs::read_to_string(test_dir.path("o/sweep.csv")).unwrap();
    let names = Vec::from_iter(table.lines().next().unwrap().split(','));
    assert_eq!(names[0], "vary.coverage");
    assert_eq!(names.iter().filter(|&&it| it == "coverage").count(), 1);
}

#[test]
fn figures_that_a_stop_left_unknown_are_left_out_of_the_data() {
    let test_dir = TestDir::with_scenario(crate::harness::INCAST);
    let flags = "scenario.toml --scheme dcqcn --until 20us";
    let printed = test_dir.call(&format!("run {flags} --json --out r")).stdout;
    let metrics =
        &serde_json::from_str::<serde_json::Value>(&printed).unwrap()["runs"][0]["metrics"];
    assert!(metrics["peak_queue"].is_number(), "{metrics}");
    assert!(metrics["read_p99"].is_null() && metrics["fairness"].is_null(), "{metrics}");
    test_dir.call(&format!("sweep {flags} --vary nic.qps=1,2 --out s")).prints("unfinished");
    assert!(!std::fs::read_to_string(test_dir.path("s/sweep.csv")).unwrap().contains(",inf,"));
}
