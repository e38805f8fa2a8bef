//! Sweeps the switch's buffer, and prints each run's peak queue and each point's verdict.
//!
//! Run it with `cargo run --release --example sweep`.

use fabric_bench::{Metric, Options, ScenarioBuilder, Sweep};

const INCAST: &str = r#"
topology = { kind = "star", hosts = 9 }
reads = [{ servers = 8, clients = 1, bytes = "256KiB", count = 3, within = "1ms" }]
"#;

fn main() -> fabric_bench::Result<()> {
    let scenario = ScenarioBuilder::from_toml(INCAST).schemes(["dcqcn", "hpcc"]);
    let sweep = Sweep::new(scenario).vary("switch.buffer", "2MB..8MB:3:log")?;
    let results = sweep.run(&Options::new().seeds(2))?;

    for run in results.runs() {
        let buffer = run.setting("switch.buffer").unwrap_or_default();
        match run.metrics().and_then(|metrics| metrics.get(Metric::PeakQueue)) {
            Some(bytes) => println!(
                "{buffer:>7} {:5} seed {}: peak queue {:.0} kB",
                run.scheme(),
                run.seed(),
                bytes / 1e3
            ),
            None => {
                println!("{buffer:>7} {}: {}", run.scheme(), run.failure().unwrap_or("no queue"))
            }
        }
    }
    for point in results.verdicts() {
        println!("\n{:?}\n  {}", point.settings, point.verdict.sentences.join(" "));
    }
    Ok(())
}
