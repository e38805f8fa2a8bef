//! What the ranks of each job compute and send.

use fabric_measure::phrases::counted;
use fabric_measure::units::{Bytes, Nanos};
use fabric_model::Experiment;
use fabric_model::workload::job::{Job, OpKind, PlannedCall, Program};
use fabric_model::workload::{Load, LoadKind};

use crate::table::table;

/// The operations of one kind of traffic, over all ranks and iterations.
#[derive(Clone, Copy, Default)]
struct Totals {
    operations: u64,
    largest: u64,
    payload: f64,
    uses_network: bool,
}

/// Returns a sentence and a table for each job.
pub fn jobs(experiment: &Experiment) -> impl Iterator<Item = String> {
    experiment.fabric.loads.iter().filter_map(|load| match &load.kind {
        LoadKind::Job(job) => Some(describe(load, job, &experiment.tags)),
        _ => None,
    })
}

fn describe(load: &Load, job: &Job, tags: &[String]) -> String {
    let programs = &job.programs().programs;
    let sentence = format!(
        "The job {} runs {} on {}. In one iteration, a rank has up to {} and computes for up to {}.",
        tags[load.tag.0 as usize],
        counted(job.iterations.into(), "iteration"),
        counted(load.hosts.len() as u64, "rank"),
        counted(programs.iter().map(|it| it.ops.len() as u64).max().unwrap_or(0), "operation"),
        Nanos(programs.iter().map(computation_ns).fold(0.0, f64::max)),
    );
    let row = |(traffic, totals): (u32, Totals)| {
        [
            tags[job.tag(load, traffic).0 as usize].clone(),
            totals.operations.to_string(),
            Bytes(totals.largest as f64).to_string(),
            Bytes(totals.payload).to_string(),
            if totals.uses_network { "yes" } else { "no" }.to_owned(),
        ]
    };
    let rows = Vec::from_iter((0..).zip(totals(job)).filter(|(_, it)| it.operations > 0).map(row));
    if rows.is_empty() {
        return format!("\n{sentence}");
    }
    let headings = ["traffic", "operations", "largest buffer", "payload", "uses the network"];
    format!("\n{sentence}\n\n{}", table(headings, rows.into_iter()))
}

fn computation_ns(program: &Program) -> f64 {
    let durations = program.ops.iter().filter_map(|op| match op.kind {
        OpKind::Compute { duration, .. } => Some(duration.as_picos() as f64 / 1e3),
        _ => None,
    });
    durations.sum()
}

/// Returns the totals of each kind of traffic.
fn totals(job: &Job) -> Vec<Totals> {
    let mut all = vec![Totals::default(); job.programs().traffic.len()];
    let mut add = |traffic: u32, count: u64, bytes: u64, payload: f64, uses_network: bool| {
        let totals = &mut all[traffic as usize];
        totals.operations += count;
        totals.largest = totals.largest.max(bytes);
        totals.payload += payload;
        totals.uses_network |= uses_network;
    };
    for PlannedCall { communicator, plan, traffic, count } in job.planned_calls() {
        let count = u64::from(count) * u64::from(job.iterations);
        let payload = plan.payload() * count as f64;
        let uses_network = !communicator.is_in_one_domain();
        add(traffic, count, plan.call().bytes.0, payload, uses_network);
    }
    for (_, op, payload) in job.writes() {
        if let OpKind::Write { bytes, every, .. } = op.kind {
            add(op.traffic, (job.iterations / every).into(), bytes.0, payload, true);
        }
    }
    all
}
