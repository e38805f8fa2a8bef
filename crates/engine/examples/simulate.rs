//! Simulates one run without a report, and prints its digest and its link transmissions.
//!
//! It builds several times sooner than the command, so it suits timing and profiling the packet engine:
//!
//! ```sh
//! export _RJEM_MALLOC_CONF=thp:always,narenas:1,oversize_threshold:0,bin_shards:1-14336:8    # as the command has it
//! cargo run --release -p fabric-engine --example simulate -- SCENARIO SCHEME THREADS [KEY=VALUE...]
//! ```

use std::error::Error;
use std::sync::atomic::AtomicBool;

use fabric_engine::{Placement, RunControl, RunOutput};
use fabric_records::RunWriter;
use fabric_scenario::{Request, Scenario};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [path, scheme, threads, sets @ ..] = &args[..] else {
        return Err("give a scenario, a scheme, a number of threads and any settings".into());
    };
    let (schemes, sets) = (vec![scheme.clone()], sets.to_vec());
    let request = Request { scenario: Some(path.into()), schemes, sets, ..Request::default() };
    let scenario = Scenario::load(&request)?;
    let experiment = scenario.build(scheme, scenario.seed())?;
    let summary = fabric_engine::initial_summary(&experiment, scenario.name(), scheme);
    let scratch = tempfile::tempdir()?;
    let writer = RunWriter::create(&scratch.path().join("run"), &summary, "")?;
    let control = RunControl { on_progress: &|_| {}, should_stop: &AtomicBool::new(false) };
    let (placement, output) = (Placement::Threads(threads.parse()?), RunOutput { writer, summary });
    let summary = fabric_engine::run(&experiment, &placement, output, &control)?;
    println!("{:.12} {}", summary.digest.unwrap_or_default(), summary.link_transmissions);
    Ok(())
}
