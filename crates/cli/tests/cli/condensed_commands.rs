//! Commands give the same answers on a condensed run as on the run with every row.

use std::fs;

use serde_json::Value;

use crate::harness::{RunFolder, TestDir};
use crate::random_scenario;
use crate::side_by_side::check_seeds;

const CONDENSE: &str = "--set records.max_slice_rows=100";

/// Five reads that each overflow a lossy queue, beside training that makes the run a condensed one.
const LOSSY_READS: &str = "schemes = ['dcqcn']
topology = { kind = 'star', hosts = 24 }
reads = [{ servers = '0-13', clients = '19', bytes = '256KiB', count = 5, every = '50ms' }]
training = [{ ranks = '20-23', bytes = '8MiB', iterations = 2 }]
priorities = { lossless = [] }
switch = { queue_limit = '200kB' }
nic = { rto = '300us' }";

/// Small collectives that take turns on four QPs, of which some share a path with a read.
const TURNS: &str = "schemes = ['pfc-only']
topology = { kind = 'clos', leaves = 4, hosts_per_leaf = 4, spines = 8 }
switch.xoff = '50kB'
nic.qps = 4
training = [{ ranks = '0,4', bytes = '8KiB', iterations = 600 }]
reads = [{ servers = '1-2,9', clients = '5', count = 1, start = '12ms', bytes = '1MiB' }]";

/// One form of a run, and what `run --json` printed.
struct Form {
    dir: TestDir,
    json: Value,
}

impl Form {
    fn of(scenario: &str, flags: &str) -> Self {
        let dir = TestDir::with_scenario(scenario);
        let ended = dir.call(&format!("run scenario.toml --threads 1 --json --out o {flags}"));
        let json = serde_json::from_str(&ended.stdout).expect(&ended.stderr);
        Self { dir, json }
    }

    fn run(&self) -> &Value {
        &self.json["runs"][0]
    }

    fn name(&self) -> (&str, u64) {
        let summary = &self.run()["summary"];
        (summary["scheme"].as_str().unwrap(), summary["seed"].as_u64().unwrap())
    }

    fn folder(&self) -> RunFolder<'_> {
        self.dir.run_folder("o", self.name().0, self.name().1)
    }

    /// The exit code and the lines of a `command`, in which `RUN` stands for the run's folder.
    fn output(&self, command: &str) -> (Option<i32>, Vec<String>) {
        let (scheme, seed) = self.name();
        let ended = self.dir.call(&command.replace("RUN", &format!("o/{scheme}/seed-{seed}")));
        // `check` ends one line by saying how the slices were checked.
        let without_note = |line: &str| match line.contains("slices without rows") {
            true => Vec::from_iter(line.split("; ").take(2)).join("; "),
            false => line.to_owned(),
        };
        (ended.code, ended.stdout.lines().map(without_note).collect())
    }

    /// The counts that `explain` gives. What it says of slices and of other traffic is known to be rougher.
    fn explained_counts(&self) -> Vec<Option<Value>> {
        let run = fabric_records::Run::open(&self.folder().path("")).unwrap();
        let records = fabric_records::Records::read(&run).unwrap();
        let fabric = fabric_measure::Setup::of(&run).unwrap().fabric;
        let explanation = fabric_explain::Explanation::of(&run.summary, &records, Some(&fabric));
        let json = serde_json::to_value(explanation.unwrap()).unwrap();
        let counts = "/slowest/reads/drops /slowest/reads/trimmed_packets /faults/lost_packets \
                      /faults/undelivered /headroom_overflow";
        counts.split(' ').map(|it| json.pointer(it).cloned()).collect()
    }

    /// Takes away the totals of losses, which earlier versions did not keep.
    fn remove_loss_totals(&self) {
        let (folder, file) = (self.folder(), "loss_totals.parquet");
        let mut summary = folder.summary();
        summary["files"].as_object_mut().unwrap().remove(file).unwrap();
        fs::remove_file(folder.path(file)).unwrap();
        folder.doctor("summary.json", summary.to_string());
    }
}

/// Compares both forms of a run, and returns what the summary of the condensed one says that it left out.
fn assert_same_answers(scenario: &str, condense: &str) -> Value {
    let [whole, condensed] = ["", condense].map(|flags| Form::of(scenario, flags));
    for (name, value) in whole.run().as_object().unwrap().iter().filter(|it| it.0 != "summary") {
        assert_eq!(value, &condensed.run()[name], "{name}");
    }
    let incasts = |it: &Form| it.json["verdict"]["incasts"].as_array().cloned().unwrap_or_default();
    assert_eq!(incasts(&whole).len(), incasts(&condensed).len());
    for (right, incast) in incasts(&whole).iter().zip(&incasts(&condensed)) {
        assert_eq!(right, incast);
    }
    for command in ["check o", "export RUN counters", "export RUN hpcc-pfc", "export RUN ports"] {
        assert_eq!(whole.output(command), condensed.output(command), "{command}");
    }
    assert_eq!(whole.explained_counts(), condensed.explained_counts());
    condensed.run()["summary"]["condensed"].clone()
}

#[test]
fn drops_without_rows_count_in_incasts_counters_and_explanations() {
    let left_out = assert_same_answers(LOSSY_READS, "--set records.max_slice_rows=0");
    assert!(left_out["unlisted_drops"]["lossy"].as_u64() > Some(1000));
}

#[test]
fn drops_that_an_earlier_version_left_out_are_given_no_totals() {
    let earlier = Form::of(LOSSY_READS, "--set records.max_slice_rows=0");
    earlier.remove_loss_totals();

    earlier.dir.call("export o/dcqcn/seed-1 counters").exits(3).complains("too low");
    earlier.dir.call("check o").exits(0).prints("were not judged");
    assert_eq!(earlier.explained_counts()[0], Some(Value::Null));
    earlier.dir.call("report o").exits(0).prints("too few records of drops");
    let verdict: Value =
        serde_json::from_slice(&fs::read(earlier.dir.path("o/verdict.json")).unwrap()).unwrap();
    let answers = verdict["incasts"].as_array().unwrap().iter().map(|it| &it["answer"]);
    assert_eq!(Vec::from_iter(answers), ["too_late", "unknown", "unknown", "unknown", "unknown"]);
    assert!(fs::read_to_string(earlier.dir.path("o/report.html")).unwrap().contains("at least 64"));
}

#[test]
fn an_interrupted_condensed_run_says_that_its_export_lacks_rows() {
    let form = Form::of(TURNS, CONDENSE);
    form.folder().make_interrupted();
    for table in ["deliveries", "hpcc-fct"] {
        form.dir.call(&format!("export o/pfc-only/seed-1 {table}")).exits(3).complains("resume it");
    }
}

#[test]
fn a_connection_counts_only_for_the_collectives_that_it_carried() {
    assert!(assert_same_answers(TURNS, CONDENSE)["thinned_from_ns"]["transfers"].is_u64());
}

#[test]
fn the_detours_of_sprayed_packets_count_in_the_time_paused() {
    let scenario = "schemes = ['pfc-only']
        servers = { count = 12, gpus = 1 }
        topology = { kind = 'multi-plane', rate = '100Gbps', servers_per_leaf = 4 }
        nic = { recovery = 'selective-repeat', path_selection = 'oblivious' }
        switch = { xoff = '50kB' }
        records = { queue_floor = '1kB' }
        training = [{ ranks = 'all', collective = 'all-to-all', bytes = '1MiB', iterations = 4 }]
        faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '2020us', for = '2ms' }]
        reads = [
            { clients = '0', servers = '4-4', bytes = '1MiB', start = '2ms' },
            { clients = '1', servers = '10-11', bytes = '16MiB', start = '2ms', tag = 'other' },
        ]";
    let left_out = assert_same_answers(scenario, "--set records.max_slice_rows=400");
    assert!(left_out["thinned_from_ns"]["paths"].is_u64());
}

#[test]
fn traffic_that_failed_before_it_was_sent_has_its_slowdowns() {
    let scenario = "schemes = ['dcqcn']
        servers = { count = 2, gpus = 4 }
        topology = { kind = 'rail-optimised' }
        faults = [{ kind = 'crash', a = 0, at = '0us' }]
        [[jobs]]
        ranks = 8
        iterations = 2
        model = { parameters = 1e6, layers = 4, hidden = 64, sequence = 64, experts = 4, experts_per_token = 1, expert_parameters = 5e5 }
        parallelism = { tensor = 2, expert = 4 }";
    assert!(assert_same_answers(scenario, CONDENSE)["unlisted_failures"]["job-data"].is_u64());
}

/// Returns a scenario of reads, training and a job, whose scheme, buffers, paths and fault are drawn.
fn random_mix(seed: u64) -> String {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut any = |options: &[&'static str]| options[random.usize(..options.len())];
    let scheme = any(&["dcqcn", "pfc-only", "hpcc"]);
    let paths = if scheme == "hpcc" { "fixed" } else { any(&["fixed", "oblivious"]) };
    let (qps, bytes) = (any(&["1", "3", "4"]), any(&["4KiB", "128KiB"]));
    let buffers = any(&[
        "switch = { xoff = '30kB' }",
        "switch = { xoff = '30kB', headroom = '10kB' }",
        "priorities.lossless = []\nswitch = { queue_limit = '60kB' }",
        "priorities.lossless = []\nswitch = { queue_limit = '60kB', trimming.enabled = true }",
    ]);
    let fault = any(&[
        "",
        "{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '1ms', for = '1ms' }",
        "{ kind = 'crash', a = 'spine-1', at = '2ms', for = '500us' }",
        "{ kind = 'crash', a = 3, at = '1500us' }",
        "{ kind = 'bit_errors', a = 'leaf-1', b = 'spine-0', at = '500us', for = '2ms', ber = 1e-5 }",
    ]);
    format!(
        "schemes = ['{scheme}']
        seed = {seed}
        servers = {{ count = 8, gpus = 2 }}
        storage = {{ hosts = 6, attach = 'own-leaves' }}
        topology = {{ kind = 'rail-optimised', rate = '100Gbps', servers_per_leaf = 4, spines = 2 }}
        records.queue_floor = '4kB'
        nic = {{ rto = '300us', qps = {qps}, recovery = 'selective-repeat', path_selection = '{paths}' }}
        {buffers}
        faults = [{fault}]
        reads = [
            {{ servers = 'storage', clients = '0-2', count = 6, within = '4ms', bytes = '256KiB' }},
            {{ servers = 'storage', clients = '0-2', count = 12, within = '4ms', bytes = '1KiB', tag = 'small' }},
        ]
        training = [{{ ranks = '0,5,10,15', bytes = '{bytes}', iterations = 80 }}]
        [[jobs]]
        ranks = '0-15'
        iterations = 3
        model = {{ parameters = 4e5, layers = 2, hidden = 64, sequence = 64 }}
        parallelism = {{ tensor = 2, pipeline = 2, micro_batches = 4 }}
        compute = {{ forward = '50us' }}"
    )
}

/// `CONDENSED_SEEDS=100..200` tries other seeds.
#[test]
fn commands_answer_alike_on_both_forms_of_random_scenarios_with_faults() {
    check_seeds("CONDENSED_SEEDS", random_scenario::seeds("CONDENSED_SEEDS", 0..8), |seed| {
        assert!(assert_same_answers(&random_mix(seed), CONDENSE).is_object());
    });
}

#[test]
fn an_incast_is_not_cleared_of_a_pause_by_qps_that_may_have_been_idle() {
    let scenario = "schemes = ['hpcc']
        profile = 'none'
        servers = { count = 8, gpus = 2 }
        storage = { hosts = 6, attach = 'own-leaves' }
        topology = { kind = 'rail-optimised', rate = '100Gbps', servers_per_leaf = 4, spines = 2 }
        records.queue_floor = '4kB'
        nic = { rto = '300us', qps = 3, recovery = 'selective-repeat', path_selection = 'fixed' }
        switch = { xoff = '15kB' }
        faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '1ms', for = '1ms' }]
        reads = [
            { servers = 'storage', clients = '0-2', count = 6, within = '4ms', bytes = '256KiB' },
            { servers = 'storage', clients = '0-2', count = 12, within = '4ms', bytes = '1KiB', tag = 'small' },
        ]
        training = [{ ranks = '0,5,10,15', bytes = '128KiB', iterations = 80 }]
        [[jobs]]
        ranks = '0-15'
        iterations = 3
        model = { parameters = 4e5, layers = 2, hidden = 64, sequence = 64 }
        parallelism = { tensor = 2, pipeline = 2, micro_batches = 4 }
        compute = { forward = '50us' }";
    for (seed, has_late_incast_in_doubt) in [(50, false), (78, true)] {
        let scenario = format!("seed = {seed}\n{scenario}");
        let [whole, condensed] = ["", "--set records.max_slice_rows=6000"].map(|flags| {
            let incasts = Form::of(&scenario, flags).json["verdict"]["incasts"].take();
            Vec::from_iter(incasts.as_array().unwrap().iter().map(|it| it["answer"].clone()))
        });
        let changed =
            Vec::from_iter(whole.iter().zip(&condensed).filter(|(right, said)| right != said));
        let is_late = changed.iter().any(|&(right, _)| right == "too_late");
        assert_eq!(is_late, has_late_incast_in_doubt, "{seed}: {changed:?}");
        assert!(changed.iter().all(|&(_, said)| said == "unknown"), "{seed}: {changed:?}");
        assert!(changed.len() < whole.len() / 4, "{seed}: {changed:?}");
    }
}

#[test]
fn an_incast_is_not_excused_by_a_pause_that_its_queue_only_took_over() {
    let scenario = "schemes = ['dcqcn']
        profile = 'none'
        seed = 167
        servers = { count = 8, gpus = 2 }
        storage = { hosts = 6, attach = 'own-leaves' }
        topology = { kind = 'rail-optimised', rate = '100Gbps', servers_per_leaf = 4, spines = 2 }
        records.queue_floor = '4kB'
        nic = { rto = '300us', qps = 3 }
        switch = { xoff = '15kB' }
        reads = [
            { servers = 'storage', clients = '0-2', count = 8, within = '2ms', bytes = '256KiB' },
            { servers = 'storage', clients = '0-2', count = 12, within = '2ms', bytes = '1KiB', tag = 'small' },
        ]
        training = [{ ranks = '0-15', bytes = '1024KiB', iterations = 15 }]";
    let [whole, condensed] = ["", "--set records.max_slice_rows=20000"].map(|flags| {
        let incasts = Form::of(scenario, flags).json["verdict"]["incasts"].take();
        let answer = |it: &serde_json::Value| (it["start_ns"].clone(), it["answer"].clone());
        Vec::from_iter(incasts.as_array().unwrap().iter().map(answer))
    });
    assert!(whole.contains(&(1_344_018.into(), "too_late".into())), "{whole:?}");
    assert_eq!(whole, condensed);
}

/// What `explain` prints for a run of `scenario` with all its rows, and for a condensed one.
fn explained_whole_and_condensed(scenario: &str) -> [String; 2] {
    let test_dir = TestDir::on_default_hardware(scenario);
    [1_000_000, 1000].map(|rows| {
        test_dir
            .call(&format!("run scenario.toml --set records.max_slice_rows={rows} --out {rows}"))
            .exits(0);
        let printed = test_dir.call(&format!("explain {rows}")).exits(0).stdout;
        Vec::from_iter(printed.split_whitespace()).join(" ")
    })
}

#[test]
fn an_episode_of_a_condensed_run_does_not_count_the_senders_that_had_backed_off() {
    let [whole, condensed] = explained_whole_and_condensed(
        "schemes = ['dctcp']
        topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 8, spines = 1, leaf_uplinks = 1 }
        switch.xoff = '50kB'
        nccl = { schedule = 'nccl', buffsize = '256KiB' }
        training = [{ ranks = '0,8', bytes = '64MiB' }, { tag = 'other', ranks = '1,9', bytes = '64MiB' }]
        reads = [{ servers = '2-7', clients = '9', start = '3ms', bytes = '1MiB' }]",
    );
    let words = "At the first pause";
    assert!(whole.contains(words) && !condensed.contains(words), "{whole}\n\n{condensed}");
}

#[test]
fn an_episode_of_a_condensed_run_gives_no_counts_or_slowdowns_that_only_slices_could_show() {
    let [whole, condensed] = explained_whole_and_condensed(
        "schemes = ['pfc-only']
        topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 8, spines = 1, leaf_uplinks = 4 }
        switch.xoff = '50kB'
        nccl.buffsize = '256KiB'
        training = [{ ranks = '0,8', bytes = '128MiB' }]
        reads = [{ servers = '1-7', clients = '9', start = '3ms', bytes = '1MiB' }]",
    );
    let words = "`training` message";
    assert!(whole.contains(words) && !condensed.contains(words), "{whole}\n\n{condensed}");
    assert!(condensed.contains("`training` traffic (the condensed run"), "{condensed}");
}
