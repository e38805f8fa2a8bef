//! Sweeps that must be cut to fit a cluster's requests.

use super::Cluster;

#[test]
fn a_sweep_may_vary_a_value_that_would_not_fit_in_one_request_for_all_its_runs() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let reads = r#"{ servers = "1-4", clients = "0", bytes = "1000B" },"#.repeat(1500);
    let plan = format!("scenario = \"scenario.toml\"\nseeds = 60\n[vary]\nreads = [[{reads}]]\n");
    cluster.test_dir.write("plan.toml", &plan);
    let _sweep = cluster.start("sweep --plan plan.toml --metrics-only --out o");
    cluster.sweep_of(120);
    assert!(cluster.runs().iter().all(|run| run.varied.starts_with("reads=")));
}
