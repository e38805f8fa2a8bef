//! Where the time of an iteration, or of the communication in it, goes.
//!
//! A job's critical path already divides its time into computation, late starts and communication.
//! The communication is divided further by following the messages of a sample of its collectives.

use fabric_measure::units::Nanos;
use fabric_measure::{
    CriticalPath, JobIterations, MeanIteration, Metric, RankTimes, Requirement, Step, StepSample,
    delivered_ns,
};
use fabric_model::workload::LoadKind;
use fabric_model::workload::job::{Job, OpKind};
use fabric_records::{Error, FaultKind, FaultRow, MessageRow};

use super::costs::{Costs, sample_by_weight};
use super::demand::Limit;
use super::failures::stoppage;
use super::intervals::{self, IntervalKind, MeasuredInterval};
use super::outages::describe;
use super::planned_bounds::busiest_stream;
use super::{Breakdown, Context, Miss, bounds, of_operations, time_of, time_shares};
use crate::Cause;
use crate::keys::Span;

/// The most collectives and sends whose messages are followed.
const MAX_STEPS: usize = 12;

/// The records round times to a nanosecond, and the errors of a chain of computations add up. A bound
/// gives up this share, and a nanosecond, to stay true.
const ROUNDING: f64 = 1e-4;

pub(super) fn analyse(cx: &Context, miss: &Miss) -> Result<Breakdown, Error> {
    let metric = miss.requirement.metric;
    let covers = |job: &&JobIterations| {
        miss.covers(&job.load.tag) || job.traffic_tags().into_iter().any(|tag| miss.covers(tag))
    };
    for job in cx.jobs.iter().filter(covers) {
        let of_job = |breakdown| Breakdown { job: job.load.job, ..breakdown };
        let Some(mean) = &job.mean else {
            if miss.figure.is_infinite() {
                return Ok(of_job(of_unfinished(cx, job)?));
            }
            continue;
        };
        let path = &mean.critical_path;
        match metric {
            Metric::IterationTime if mean.iteration_time_ns == miss.figure => {
                return Ok(of_job(of_iteration(cx, job, mean)?));
            }
            // Bounds on the mean do not hold for a percentile, which leaves the slowest iterations out.
            Metric::IterationP99
                if job
                    .spans_ns
                    .iter()
                    .any(|(from, until)| (until - from) as f64 == miss.figure) =>
            {
                return Ok(of_job(Breakdown { bound: None, ..of_iteration(cx, job, mean)? }));
            }
            Metric::ExposedCommunication
                if mean.most_exposed_rank.exposed_communication_ns == miss.figure =>
            {
                return Ok(of_job(of_exposure(cx, mean)?));
            }
            Metric::CriticalCollectiveTime => {
                let mut tags = job.traffic_tags().into_iter();
                if let Some(tag) = tags.find(|tag| path.time_ns(tag) == miss.figure) {
                    return Ok(of_job(of_critical_traffic(cx, path, tag)?));
                }
            }
            _ => {}
        }
    }
    of_repeated_collective(cx, miss)
}

fn of_iteration(
    cx: &Context,
    job: &JobIterations,
    mean: &MeanIteration,
) -> Result<Breakdown, Error> {
    let path = &mean.critical_path;
    let whole = format!("the {} that an iteration takes", Nanos(mean.iteration_time_ns));
    Ok(Breakdown {
        costs: costs_of_path(cx, path)?,
        whole,
        bound: least_iteration(cx, job, path)?,
        job: None,
    })
}

/// If the `run` ends with a message of a job of programs that finished, divides its time among the
/// causes, out of 1. Messages do not show a job's computations, but its critical path does.
pub(super) fn shares_of_run(cx: &Context, run: &MeasuredInterval) -> Result<Option<Costs>, Error> {
    let job = cx.jobs.iter().find(|job| job.load.operation_of(run.last.id).is_some());
    let job = job.filter(|_| delivered_ns(&run.last).is_some());
    let Some((job, mean)) = job.and_then(|job| Some((job, job.mean.as_ref()?))) else {
        return Ok(None);
    };
    let fabric_records::LoadKind::Job { start_ns, .. } = job.load.kind else { return Ok(None) };
    let (mut costs, iterations) = (Costs::default(), job.load.operations as f64);
    costs.add(Cause::LateStart, start_ns as f64, || {
        format!(
            "The run ends with a job that the scenario starts only at {}.",
            Nanos::from(start_ns)
        )
    });
    costs.add_scaled(&costs_of_path(cx, &mean.critical_path)?, iterations);
    // A job may compute after its last message, and an asynchronous write may outlast it.
    let rest_ns = run.time_ns - start_ns as f64 - iterations * mean.iteration_time_ns;
    costs.take(Cause::Compute, -rest_ns);
    if rest_ns >= 1.0 {
        let rest =
            MeasuredInterval::new(cx, &run.last, IntervalKind::Operation, rest_ns as u64, 1.0);
        costs.add_scaled(&time_shares(cx, &[rest])?, rest_ns);
    }
    let mut shares = Costs::default();
    shares.add_scaled(&costs, costs.total().recip());
    Ok(Some(shares))
}

/// Divides the time of the mean iteration among the kinds of wait, in nanoseconds.
fn costs_of_path(cx: &Context, path: &CriticalPath) -> Result<Costs, Error> {
    let mut costs = communication_costs(cx, path.steps.values())?;
    let mut compute_ns = path.compute_ns;
    for (step, weight) in &path.computations.0 {
        let overlap_ns = |fault: &FaultRow| {
            let until_ns = step.until_ns.min(fault.until_ns.unwrap_or(u64::MAX));
            until_ns.saturating_sub(step.from_ns.max(fault.from_ns))
        };
        let faults = || faults_that_stop_computation(cx).filter(|fault| fault.a == step.host);
        let Some(longest) = faults().max_by_key(|fault| overlap_ns(fault)) else { continue };
        let share =
            faults().map(overlap_ns).sum::<u64>() as f64 / (step.until_ns - step.from_ns) as f64;
        let stopped_ns = (weight * share.min(1.0)).min(compute_ns);
        compute_ns -= stopped_ns;
        costs.add(Cause::Fault, stopped_ns, || {
            format!("{} It could not compute meanwhile.", describe(longest, cx.run_index))
        });
    }
    costs.add(Cause::Compute, compute_ns, || {
        format!("The ranks on the critical path compute for {}.", Nanos(compute_ns))
    });
    costs.add(Cause::Straggler, path.late_start_ns, || {
        format!("Ranks on the critical path begin an iteration {} late.", Nanos(path.late_start_ns))
    });
    Ok(costs)
}

fn faults_that_stop_computation<'a>(cx: &Context<'a>) -> impl Iterator<Item = &'a FaultRow> {
    let faults = cx.run_index.records.faults.iter();
    faults.filter(|fault| matches!(fault.kind, FaultKind::Crash | FaultKind::Freeze))
}

/// Returns the highest of the bounds on an iteration's time, and its reason.
fn least_iteration(
    cx: &Context,
    job: &JobIterations,
    path: &CriticalPath,
) -> Result<Option<Limit>, Error> {
    let serial = Nanos(path.serial_compute_ns);
    let mut bounds = vec![Limit::of_compute(
        (serial.0 * (1.0 - ROUNDING) - 1.0).max(0.0),
        format!("computations that take {serial} in all must follow one another."),
    )];
    let given = job.load.job.and_then(|number| cx.fabric.loads.get(number as usize));
    // The records of a computation include the time for which its host was down, so they bound nothing.
    let is_rank = |node| given.is_some_and(|load| load.hosts.iter().any(|host| host.0 == node));
    if faults_that_stop_computation(cx).any(|fault| is_rank(fault.a)) {
        bounds.clear();
    }
    if let Some(LoadKind::Job(given)) = given.map(|load| &load.kind) {
        let busiest = given.programs().programs.iter().map(busiest_stream).max();
        let busiest = Nanos::from(busiest.unwrap_or_default().as_nanos());
        bounds.push(Limit::of_compute(
            busiest.0 - 1.0,
            format!("one rank alone computes for {busiest}."),
        ));
        // An asynchronous write may be sent after the last iteration, so its bytes prove nothing.
        if !has_asynchronous_writes(given) {
            bounds.push(bounds::iteration(cx, &job.load, false)?.into_limit());
        }
    }
    Ok(bounds.into_iter().max_by(|a, b| a.figure.total_cmp(&b.figure)).filter(|it| it.figure > 1.0))
}

fn has_asynchronous_writes(job: &Job) -> bool {
    job.writes().any(|(_, op, _)| matches!(op.kind, OpKind::Write { is_blocking: false, .. }))
}

/// Explains the time of the traffic with this `tag` on the critical path.
fn of_critical_traffic(cx: &Context, path: &CriticalPath, tag: &str) -> Result<Breakdown, Error> {
    let (time, name) = (Nanos(path.time_ns(tag)), path.name(tag));
    let whole = format!("the {time} that the critical path spends in {name}");
    Ok(Breakdown {
        costs: communication_costs(cx, path.steps.get(tag))?,
        whole,
        ..Breakdown::default()
    })
}

fn of_exposure(cx: &Context, mean: &MeanIteration) -> Result<Breakdown, Error> {
    let RankTimes { rank, exposed_communication_ns, .. } = mean.most_exposed_rank;
    let whole =
        format!("the {} of exposed communication on rank {rank}", Nanos(exposed_communication_ns));
    let mut costs = communication_costs(cx, [&mean.exposed_steps])?;
    // The rank may have no rows, if the operations are thinned.
    if mean.exposed_steps.0.is_empty() {
        costs.add(Cause::Unknown, exposed_communication_ns, || super::WITHOUT_ROWS.to_owned());
    }
    Ok(Breakdown { costs, whole, ..Breakdown::default() })
}

/// Divides the time that the `samples` stand for among the kinds of wait, in nanoseconds.
fn communication_costs<'a>(
    cx: &Context,
    samples: impl IntoIterator<Item = &'a StepSample>,
) -> Result<Costs, Error> {
    let steps = samples.into_iter().flat_map(|it| &it.0).map(|(step, time_ns)| (step, *time_ns));
    let steps = sample_by_weight(steps.collect(), MAX_STEPS);
    let (mut costs, mut intervals) = (Costs::default(), Vec::new());
    for (&(step, time_ns), last) in steps.iter().zip(last_messages(cx, &steps)?) {
        if last.is_none() && cx.run_index.summary.condensed.is_some() {
            costs.add(Cause::Unknown, time_ns, || super::WITHOUT_ROWS.to_owned());
            continue;
        }
        let end = last.as_ref().and_then(|last| end_for(step, last));
        let end_ns = end.map_or(0, |(end_ns, _)| end_ns).max(step.from_ns);
        let weight_per_ns = time_ns / (step.until_ns - step.from_ns) as f64;
        let mut after_ns = step.until_ns - end_ns;
        let after = Span { from_ns: end_ns, until_ns: step.until_ns };
        if let Some((stopped_ns, fault)) = stoppage(cx.run_index, &[step.host], after) {
            let weight = stopped_ns as f64 * weight_per_ns;
            costs.add(Cause::Fault, weight, || describe(fault, cx.run_index));
            after_ns -= stopped_ns;
        }
        costs.add(Cause::Latency, after_ns as f64 * weight_per_ns, || {
            let (host, after) = (cx.node(step.host), Nanos::from(after_ns));
            format!("An operation of {host} ends {after} after its last message does.")
        });
        if let Some((last, (_, ends_with_ack))) = last.zip(end).filter(|_| end_ns > step.from_ns) {
            let (kind, length_ns) = (IntervalKind::Operation, end_ns - step.from_ns);
            let weight = length_ns as f64 * weight_per_ns;
            let interval = MeasuredInterval::new(cx, &last, kind, length_ns, weight);
            intervals.push(MeasuredInterval { ends_with_ack, ..interval });
        }
    }
    let followed_ns = intervals.iter().map(|interval| interval.weight).sum();
    costs.add_scaled(&time_shares(cx, &intervals)?, followed_ns);
    Ok(costs)
}

/// Returns, for each step, the last of its operation's messages that its host sent or received.
fn last_messages(cx: &Context, steps: &[(&Step, f64)]) -> Result<Vec<Option<MessageRow>>, Error> {
    let mut lasts: Vec<Option<MessageRow>> = vec![None; steps.len()];
    cx.run_index.records.messages.for_each(|message| {
        for ((step, _), last) in steps.iter().zip(&mut lasts) {
            if step.ids.contains(&message.id)
                && [message.src, message.dst].contains(&step.host)
                && end_for(step, message) > last.as_ref().and_then(|last| end_for(step, last))
            {
                *last = Some(message.clone());
            }
        }
    })?;
    Ok(lasts)
}

/// Returns when `message` ended for the host of `step`, and whether that was with its ACK. Returns
/// `None` if it was not delivered by the end of the step.
fn end_for(step: &Step, message: &MessageRow) -> Option<(u64, bool)> {
    let delivered_ns = delivered_ns(message).filter(|&at_ns| at_ns <= step.until_ns)?;
    let acked_ns =
        message.acked_ns.filter(|&at_ns| message.src == step.host && at_ns <= step.until_ns);
    Some(acked_ns.map_or((delivered_ns, false), |at_ns| (at_ns, true)))
}

/// An iteration that never ends is explained by the job's messages that were never delivered.
fn of_unfinished(cx: &Context, job: &JobIterations) -> Result<Breakdown, Error> {
    let intervals =
        intervals::undelivered_among(cx, |message| job.load.operation_of(message.id).is_some())?;
    let whole = time_of(cx, &intervals, "an iteration");
    Ok(Breakdown { costs: time_shares(cx, &intervals)?, whole, ..Breakdown::default() })
}

/// An iteration of a `[[training]]` load is its computation, its collective and any blocking checkpoint.
fn of_repeated_collective(cx: &Context, miss: &Miss) -> Result<Breakdown, Error> {
    let requirement =
        &Requirement { metric: Metric::CollectiveTime, limit: 0.0, ..miss.requirement.clone() };
    let intervals::Training { load, checkpoints_ns, checkpoints } =
        intervals::training(cx, &Miss { requirement, ..*miss }, miss.figure)?;
    let compute_ns = load
        .and_then(|it| fabric_measure::compute_between(cx.fabric, it))
        .unwrap_or(0.0)
        .min(miss.figure);
    let figure = miss.figure - compute_ns;
    if miss.figure.is_infinite() {
        let collective = of_operations(cx, &Miss { requirement, figure, ..*miss }, load)?;
        if collective.costs.total() == 0.0 && checkpoints_ns.is_infinite() {
            let whole = time_of(cx, &checkpoints, "a checkpoint");
            return Ok(Breakdown {
                costs: time_shares(cx, &checkpoints)?,
                whole,
                ..Breakdown::default()
            });
        }
        return Ok(Breakdown { bound: None, ..collective });
    }
    let (mut costs, compute) = (Costs::default(), Nanos(compute_ns));
    let writing_ns = (checkpoints_ns / load.map_or(1.0, |it| it.operations as f64)).min(figure);
    if writing_ns > 0.0 {
        costs.add_scaled(&time_shares(cx, &checkpoints)?, writing_ns);
    }
    let figure = figure - writing_ns;
    if figure > 0.0 {
        costs.add_scaled(
            &of_operations(cx, &Miss { requirement, figure, ..*miss }, load)?.costs,
            figure,
        );
    }
    costs.add(Cause::Compute, compute_ns, || {
        format!("Each rank computes for {compute} between its collectives.")
    });
    // One rank's computation can overlap another's transfers, so the two bounds cannot be added.
    let of_compute = Limit::of_compute(compute_ns, format!("each rank computes for {compute}."));
    let bound = match load {
        Some(load) => bounds::iteration(cx, load, false)?.into_line_rate_limit(),
        None => Default::default(),
    };
    let bound = if bound.figure > compute_ns { bound } else { of_compute };
    let whole = format!("the {} that an iteration takes", Nanos(miss.figure));
    Ok(Breakdown {
        costs,
        whole,
        // A percentile may leave the slowest iterations out, and so be below a bound on the mean.
        bound: Some(bound)
            .filter(|it| it.figure > 1.0 && miss.requirement.metric != Metric::IterationP99),
        job: load.and_then(|it| it.job),
    })
}
