//! Every command reads what a run has written, however large its figures or its scenario.

use crate::harness::TestDir;

/// Each of these reads is 1 PB inside a scale-up domain, and takes a few events.
fn reads_of_a_petabyte(count: u64) -> TestDir {
    TestDir::with_scenario(&format!(
        "schemes = ['dcqcn']\nservers = {{ count = 2, gpu = 'b200' }}\ntopology.kind = 'rail-optimised'\n\
         reads = [{{ servers = '1-1', clients = '0-0', bytes = '1000TB', count = {count} }}]\n"
    ))
}

#[test]
fn a_run_that_delivers_a_hundred_petabytes_is_read_by_every_command() {
    let test_dir = reads_of_a_petabyte(100);
    test_dir.call("run scenario.toml --out o").exits(0);
    let summary = test_dir.run_folder("o", "dcqcn", 1).summary();
    assert_eq!(summary["messages"]["delivered_bytes"], 100 * 10u64.pow(15));
    for args in ["check o", "report o", "explain o", "export o/dcqcn/seed-1 messages"] {
        test_dir.call(args).exits(0);
    }
}

#[test]
fn a_run_whose_bytes_no_total_could_hold_is_refused_unless_it_is_stopped_in_time() {
    let test_dir = reads_of_a_petabyte(10_000);
    test_dir.call("run scenario.toml --out o").exits(2).complains("would send 10.0 EB");
    assert!(!test_dir.path("o/dcqcn/seed-1").exists());
    test_dir.call("run scenario.toml --until 1ms --out o").exits(0);
}

#[test]
fn a_resolved_scenario_that_is_longer_than_any_input_is_read() {
    let fault = |second| format!("{{kind='link_down',a=32,b=36,at='{second}s',for='1ms'}},\n");
    let test_dir = TestDir::with_scenario(&format!(
        "schemes = ['dcqcn']\ntopology = {{ kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2 }}\n\
         reads = [{{ servers = 4, clients = 1, bytes = '64kB' }}]\nrequirements.read_p99 = 'under 1ms'\n\
         faults = [\n{}]\n",
        String::from_iter((1..130_000).map(fault))
    ));
    test_dir.call("run scenario.toml --threads 1 --out o").exits(0);
    let run = test_dir.run_folder("o", "dcqcn", 1);
    assert!(run.path("scenario.toml").metadata().unwrap().len() > 16 << 20);
    test_dir.call("report o").exits(0);
    let digest = run.digest();
    run.make_interrupted();
    test_dir.call("run --resume o/dcqcn/seed-1 --threads 1").exits(0);
    assert_eq!(run.digest(), digest);
}
