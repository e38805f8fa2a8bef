//! Runs the fluid engine alone, and prints a hash of its records, its link transmissions and when each tag last delivered.
//!
//! It builds several times sooner than the command, so it suits timing and profiling:
//!
//! ```sh
//! export _RJEM_MALLOC_CONF=thp:always,narenas:1,oversize_threshold:0,bin_shards:1-14336:8,dirty_decay_ms:-1    # keeps huge pages whole, as the command does
//! cargo run --release -p fabric-fluid --example pass -- SCENARIO SCHEME THREADS [KEY=VALUE...]
//! ```

use std::collections::BTreeMap;
use std::error::Error;
use std::hash::Hasher;
use std::time::Instant;

use fabric_fluid::Fluid;
use fabric_model::ids::TagId;
use fabric_model::record::{Event, Record};
use fabric_model::units::{Duration, Time};
use fabric_scenario::{Request, Scenario};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SLOT: Duration = Duration::from_micros(500);
const BETWEEN_REPORTS: Duration = Duration::from_millis(100);

fn main() -> Result<(), Box<dyn Error>> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [path, scheme, threads, sets @ ..] = &args[..] else {
        return Err("give a scenario, a scheme, a number of threads and any settings".into());
    };
    let (schemes, sets) = (vec![scheme.clone()], sets.to_vec());
    let request = Request { scenario: Some(path.into()), schemes, sets, ..Request::default() };
    let scenario = Scenario::load(&request)?;
    let experiment = scenario.build(scheme, scenario.seed())?;
    let (mut fluid, stop) = (Fluid::new(&experiment)?, experiment.fabric.settings.stop_time());
    let (began, mut next_report) = (Instant::now(), Time::ZERO + BETWEEN_REPORTS);
    let (mut hash, mut ends) = (rustc_hash::FxHasher::default(), BTreeMap::new());
    let (mut records, mut transmissions) = (Vec::new(), 0);
    while !fluid.is_idle() && fluid.now() < stop {
        let until = fluid.next_event().max(fluid.now()).next_multiple(SLOT).min(stop);
        transmissions += fluid.advance(until, threads.parse()?, &mut records).transmissions;
        hash.write(&postcard::to_stdvec(&records)?);
        note_ends(&mut records, &mut ends);
        if fluid.now() >= next_report {
            println!("{} after {:.1?}: {transmissions}", fluid.now().elapsed(), began.elapsed());
            next_report = fluid.now() + BETWEEN_REPORTS;
        }
    }
    note_ends(&mut fluid.pending_records(), &mut ends);
    for (tag, end) in ends {
        println!("{} ends at {}", experiment.tags[tag.0 as usize], end.elapsed());
    }
    let (step, seconds) = (fluid.step(), began.elapsed().as_secs_f64());
    println!(
        "{:016x} {transmissions} in steps of {step} to {}, {seconds:.2} s",
        hash.finish(),
        fluid.now().elapsed()
    );
    Ok(())
}

/// Takes the `records` away, and notes when each tag has last delivered.
fn note_ends(records: &mut Vec<Record>, ends: &mut BTreeMap<TagId, Time>) {
    for record in records.drain(..) {
        let (tag, at) = match record.event {
            Event::Ended { message, .. } => (message.tag, record.at),
            Event::SlicesEnded(slices) => (slices.first.tag, slices.delivered),
            _ => continue,
        };
        ends.entry(tag).and_modify(|end| *end = at.max(*end)).or_insert(at);
    }
}
