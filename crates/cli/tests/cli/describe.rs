//! `describe` shows what a scenario builds, and runs nothing.

use fabric_model::Census;
use fabric_scenario::{Request, Scenario};

use crate::harness::TestDir;

fn rows(test_dir: &TestDir, args: &str) -> Vec<String> {
    let printed = test_dir.call(args).exits(0).stdout;
    printed.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" ")).collect()
}

#[test]
fn a_clos_is_shown_tier_by_tier_with_its_ids_and_oversubscription() {
    let test_dir = TestDir::new();
    let flags = "--set topology.leaf_uplinks=4 --set topology.leaf_spine.rate=200Gbps";
    assert_eq!(
        rows(&test_dir, &format!("describe starter {flags}"))[1..4],
        [
            "host 64 0-63 host-0 to host-63 1 × 100Gbps",
            "leaf 4 64-67 leaf-0 to leaf-3 16 × 100Gbps 4 × 200Gbps 2:1",
            "spine 4 68-71 spine-0 to spine-3 4 × 200Gbps",
        ]
    );
    assert_eq!(test_dir.contents().len(), 1, "it writes nothing");
}

#[test]
fn the_switches_of_a_graph_get_a_row_for_each_way_that_they_are_wired() {
    let test_dir = TestDir::new();
    let links = "0 3 25Gbps 1us 0\n1 3 100Gbps 1us 0\n2 4 25Gbps 1us 0\n3 4 40Gbps 1us 0\n";
    test_dir.write("topology.txt", format!("5 2 4\n3 4\n{links}"));
    test_dir.write("flows.txt", "1\n0 2 3 100 5000 0\n");
    let rows = rows(&test_dir, "describe --topology topology.txt --flows flows.txt");
    assert!(rows.contains(&"host 2 0,2 host-0, host-2 1 × 25Gbps".into()), "{rows:#?}");
    assert!(
        rows.contains(&"leaf 1 3 leaf-0 1 × 25Gbps + 1 × 100Gbps 1 × 40Gbps".into()),
        "{rows:#?}"
    );
    assert!(rows.concat().contains("5 kB of payload"), "{rows:#?}");
}

#[test]
fn cables_and_latencies_are_shown() {
    let flags = "--set topology.host_leaf.length=['1m','2.5m'] --set topology.leaf_spine.delay=3us \
                 --set topology.links=[{a=64,b=68,link=1,length='100m'}] --set switch.latency=650ns";
    let rows = rows(&TestDir::new(), &format!("describe starter {flags}"));
    for row in [
        "host to leaf 64 1m to 2.5m 4.6ns to 11.5ns",
        "leaf to spine 64 100m on 1 of them 596ns to 3us",
    ] {
        assert!(rows.contains(&row.into()), "{rows:#?}");
    }
    assert!(rows.concat().contains("a packet takes 650ns to cross a switch"), "{rows:#?}");
}

#[test]
fn the_estimated_counts_are_close_to_those_of_a_run_for_every_kind_of_load() {
    const RAILS: &str = "servers.count = 4\nstorage.hosts = 4\n\
                         topology = { kind = 'rail-optimised', servers_per_leaf = 2 }\n";
    const LOADS: [&str; 8] = [
        "servers.nics = 2\n[[training]]\nranks = 32\nbytes = '1kB'\ncheckpoint = { bytes = '4MB', block = '16kB' }",
        "[[training]]\nranks = 32\nbytes = ['1MB', '8MB']\ncheckpoint.bytes = '10MB'",
        "nccl.schedule = 'ideal'\n[[training]]\nranks = 32\nbytes = '4MB'\niterations = 2",
        "[[jobs]]\nranks = 32\nparallelism = { tensor = 4, pipeline = 2, data = 4 }\n\
         model = { parameters = 1e7, layers = 4, hidden = 256, sequence = 256 }\n\
         checkpoint = { bytes = '20MB', replicas = 2 }",
        "[[reads]]\nservers = 4\nclients = 8\ncount = 20\nwithin = '5ms'\nbytes = '100kB'",
        "[[writes]]\nservers = 4\nclients = 8\ncount = 9\nbytes = '5MB'\nreplicas = 2",
        "[[background]]\nhosts = 'all'\nsizes = [['1B', 0], ['20kB', 100]]\nload = 0.1\n\
         duration = '5ms'",
        "[[flows]]\nfile = 'flows.csv'",
    ];
    for load in LOADS {
        let test_dir =
            TestDir::with_scenario(&format!("schemes = ['dcqcn', 'hpcc']\n{RAILS}{load}"));
        test_dir.write("flows.csv", "src,dst,bytes,start_ns\n0,1,900000,0\n0,31,500000,0\n");
        test_dir.call("describe scenario.toml").exits(0).prints("These are estimates");
        test_dir.call("run scenario.toml --out out --threads 1").exits(0);
        let request =
            Request { scenario: Some(test_dir.path("scenario.toml")), ..Request::default() };
        let scenario = Scenario::load(&request).unwrap();
        for scheme in ["dcqcn", "hpcc"] {
            let census = Census::of(&scenario.build(scheme, 1).unwrap());
            let summary = test_dir.run_folder("out", scheme, 1).summary();
            for (estimate, actual) in [
                (census.link_transmissions, &summary["link_transmissions"]),
                (census.messages, &summary["messages"]["total"]),
            ] {
                let error = estimate / actual.as_f64().unwrap() - 1.0;
                assert!(error.abs() < 0.06, "{estimate} for {actual} under {scheme}: {load}");
            }
        }
    }
}

#[test]
fn the_census_of_a_stopped_run_counts_what_it_sends_by_then() {
    for load in [
        "background = [{ hosts = 'all', bytes = '16KiB', load = 0.2, duration = '1s' }]",
        "training = [{ collective = 'all-reduce', ranks = 16, bytes = '1GiB' }]",
    ] {
        let fabric = "topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 4, spines = 4 }";
        let test_dir =
            TestDir::with_scenario(&format!("schemes = ['hpcc']\nuntil = '1ms'\n{fabric}\n{load}"));
        test_dir.call("run scenario.toml --out out --threads 1");
        let request =
            Request { scenario: Some(test_dir.path("scenario.toml")), ..Request::default() };
        let experiment = Scenario::load(&request).unwrap().build("hpcc", 1).unwrap();
        let sent = test_dir.run_folder("out", "hpcc", 1).summary()["link_transmissions"].as_f64();
        let ratio = Census::until_stopped(&experiment).link_transmissions / sent.unwrap();
        // `describe` promises a factor of two. The whole loads are over a hundred times as large.
        assert!((0.9..2.0).contains(&ratio), "{ratio} for {load}");
    }
}

#[test]
fn a_stopped_job_is_counted_even_if_a_rank_has_no_nic() {
    let [early, late] = ["100us", "10ms"].map(|until| {
        let text = format!(
            "until = '{until}'\n\
             servers = {{ count = 2, gpus = 2, nics = 1 }}\n\
             topology = {{ kind = 'rail-optimised', servers_per_leaf = 1 }}\n\
             [[jobs]]\nranks = '0-3'\ncompute.forward = '10us'\n\
             model = {{ parameters = 2e4, layers = 4, hidden = 64, sequence = 8 }}\n\
             parallelism = {{ pipeline = 4, micro_batches = 8 }}"
        );
        let request = Request { text: Some(text), ..Request::default() };
        let experiment = Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
        Census::until_stopped(&experiment).messages / Census::of(&experiment).messages
    });
    assert!(0.0 < early && early < 1.0 && late == 1.0, "{early}, {late}");
}

#[test]
fn the_census_of_a_stopped_job_allows_for_its_computation_and_its_pipeline() {
    for until in ["until=2ms", "until=5ms", "until=20ms"] {
        let test_dir = TestDir::new();
        test_dir.call(&format!("run experts --set {until} --out out --threads 1"));
        let (scenario, sets) = (Some("experts".into()), vec![until.into()]);
        let request = Request { scenario, sets, ..Request::default() };
        let experiment = Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
        let sent = test_dir.run_folder("out", "dcqcn", 1).summary()["link_transmissions"].as_f64();
        let ratio = Census::until_stopped(&experiment).link_transmissions / sent.unwrap();
        assert!((0.5..2.0).contains(&ratio), "{ratio} for {until}");
    }
}

#[test]
fn a_run_that_cannot_fit_in_memory_is_refused_before_it_starts() {
    let test_dir = TestDir::new();
    let run = |memory: &str| {
        let wrapper = format!("env FABRIC_BENCH_MEMORY={memory}");
        test_dir.start_under(&wrapper, "run starter --scheme dcqcn --out out --threads 1").wait()
    };
    run("50MB").exits(2).complains("GB of memory, but only").complains("FABRIC_BENCH_MEMORY");
    run("plenty").exits(2).complains("FABRIC_BENCH_MEMORY");
    assert!(!test_dir.path("out/dcqcn/seed-1").exists());
    run("1GB").exits(0);
}

#[test]
fn a_quarter_of_a_million_gpus_in_two_planes_with_a_trillion_messages_are_described() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\nservers = { count = 32768, gpus = 8 }\nswitch.preset = 'tomahawk-5'\n\
         topology = { kind = 'multi-plane', planes = 2, rate = '400Gbps', servers_per_leaf = 64, pods = 64 }\n\
         [[training]]\nranks = 262144\nplacement = 'packed'\nbytes = '1GiB'\nalgorithm = 'tree'\niterations = 800",
    );
    test_dir.call("describe scenario.toml").exits(0).prints("dcqcn       966 billion");
}

#[test]
fn a_sprayed_job_needs_no_memory_for_the_switches_that_it_cannot_reach() {
    let bytes = |placement: &str| {
        let text = format!(
            "schemes = ['nscc']
            servers = {{ count = 4096, gpus = 4 }}
            topology = {{ kind = 'multi-plane', planes = 8, rate = '100Gbps', servers_per_leaf = 256 }}
            switch.preset = 'spectrum-4'
            training = [{{ ranks = 32, placement = '{placement}', bytes = '1MiB' }}]"
        );
        let scenario = Scenario::load(&Request { text: Some(text), ..Request::default() }).unwrap();
        let experiment = scenario.build("nscc", 1).unwrap();
        fabric_engine::MemoryNeeds::of(&experiment, &Census::of(&experiment)).bytes
    };
    // The packed job takes 0.4 GB.
    let [packed, spread] = ["packed", "spread"].map(bytes);
    assert!((4e8..8e8).contains(&packed) && spread > 1.5 * packed, "{packed} {spread}");
}

#[test]
fn the_ports_of_a_large_fabric_count_in_the_fluid_model_and_in_each_window() {
    // These are the megabytes that the runs took on one thread.
    for (engine, measured) in [
        ("engine = 'fluid'", 337.0),
        ("engine = 'sampled'\ncoverage = '10%'", 676.0),
        ("engine = 'sampled'\ncoverage = '100%'", 1198.0),
    ] {
        let text = format!(
            "schemes = ['dcqcn']\n{engine}\nswitch.buffer = '500MB'
            topology = {{ kind = 'clos', hosts_per_leaf = 256, leaves = 256, spines = 8, leaf_uplinks = 8 }}
            reads = [{{ servers = 16, clients = 4, bytes = '640kB', count = 100, every = '2ms' }}]"
        );
        let scenario = Scenario::load(&Request { text: Some(text), ..Request::default() }).unwrap();
        let experiment = scenario.build("dcqcn", 1).unwrap();
        let needs = fabric_engine::MemoryNeeds::of(&experiment, &Census::of(&experiment));
        let ratio = needs.bytes / 1e6 / measured;
        assert!((0.8..1.25).contains(&ratio), "{ratio} for {engine}");
    }
}
