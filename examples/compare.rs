//! Compares DCQCN with HPCC on an incast, and reads the verdict, a metric and a table.
//!
//! Run it with `cargo run --release --example compare`.

use fabric_bench::tables::PauseRow;
use fabric_bench::{Metric, Options, Scenario};

/// Sixteen servers answer one client at once, four times over.
const INCAST: &str = r#"
schemes = ["dcqcn", "hpcc"]
topology = { kind = "star", hosts = 17 }
reads = [{ servers = 16, clients = 1, bytes = "256KiB", count = 4, within = "2ms" }]
requirements = { read_p99 = "2ms" }
"#;

fn main() -> fabric_bench::Result<()> {
    let scenario: Scenario = INCAST.parse()?;
    let results = scenario.compare(&Options::new().seeds(3))?;

    for run in results.runs() {
        let read_p99_us = run.metrics().get(Metric::ReadP99).unwrap_or(f64::NAN) / 1e3;
        let pauses = run.rows::<PauseRow>()?.collect::<Result<Vec<_>, _>>()?;
        println!(
            "{:5} seed {}: read p99 {read_p99_us:.0} µs, {} pauses, digest {:.12}",
            run.scheme(),
            run.seed(),
            pauses.len(),
            run.digest().unwrap_or("none"),
        );
    }

    let verdict = results.verdict();
    if let Some(leader) = verdict.leader() {
        println!("\n{} ranks first ({:?}, {:?}).", leader.scheme, leader.grade, verdict.certainty);
    }
    println!("\n{}", verdict.text());
    Ok(())
}
