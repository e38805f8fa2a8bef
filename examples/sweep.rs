//! Sweeps the switch's queue limit, and prints each run's peak queue and each point's verdict.
//!
//! Run it with `cargo run --release --example sweep`.

use fabric_bench::{Metric, Options, ScenarioBuilder, Sweep};

const INCAST: &str = r#"
topology = { kind = "star", hosts = 9 }
reads = [{ servers = 8, clients = 1, bytes = "256KiB", count = 3, within = "1ms" }]
"#;

fn main() -> fabric_bench::Result<()> {
    let scenario =
        ScenarioBuilder::from_toml(INCAST).schemes(["dcqcn", "hpcc"]).set("switch.buffer", "16MB");
    let sweep = Sweep::new(scenario).vary("switch.queue_limit", "200kB..3200kB:3:log")?;
    let results = sweep.run(&Options::new().seeds(2))?;

    for run in results.runs() {
        let limit = run.setting("switch.queue_limit").unwrap_or_default();
        match run.metrics().and_then(|metrics| metrics.get(Metric::PeakQueue)) {
            Some(bytes) => println!(
                "{limit:>7} {:5} seed {}: peak queue {:.0} kB",
                run.scheme(),
                run.seed(),
                bytes / 1e3
            ),
            None => {
                println!("{limit:>7} {}: {}", run.scheme(), run.failure().unwrap_or("no queue"))
            }
        }
    }
    for point in results.verdicts() {
        println!("\n{:?}\n  {}", point.settings, point.verdict.sentences.join(" "));
    }
    Ok(())
}
