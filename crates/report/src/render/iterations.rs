//! The rows of the side-by-side table that say where the time of an iteration goes.

use fabric_measure::phrases::percent;
use fabric_measure::units::Nanos;
use fabric_measure::{JobIterations, MeanIteration, Metric};
use fabric_verdict::Variant;
use itertools::Itertools;

use super::rows::Section;

/// The table has rows for so many jobs, which are the slowest. `verdict.json` has them all.
const MAX_JOBS: usize = 3;

pub(super) fn rows(section: &mut Section) {
    let variants = section.variants;
    let all = || variants.iter().flat_map(|variant| &variant.seeds).flat_map(|seed| &seed.jobs);
    let time_ns =
        |it: &JobIterations| it.mean.as_ref().map_or(f64::INFINITY, |it| it.iteration_time_ns);
    let slowest_first = all().sorted_by(|a, b| time_ns(b).total_cmp(&time_ns(a)));
    let names = Vec::from_iter(slowest_first.map(|it| it.job.as_str()).unique());
    for &name in names.iter().take(MAX_JOBS) {
        let of_job = if names.len() > 1 { format!(" of {name}") } else { String::new() };
        let mut row = |label: &str, has_share, figure: &dyn Fn(&MeanIteration) -> f64| {
            section.of_load(label, Metric::IterationTime, |variant| {
                let time_ns = mean_over_seeds(variant, name, figure)?;
                let share = time_ns / mean_over_seeds(variant, name, &|it| it.iteration_time_ns)?;
                Some(match has_share && share.is_finite() {
                    true => format!("{} ({})", Nanos(time_ns), percent(share)),
                    false => Nanos(time_ns).to_string(),
                })
            });
        };
        row(&format!("Iteration time{of_job}"), false, &|it| it.iteration_time_ns);
        let means = || all().filter(|it| it.job == name).filter_map(|it| it.mean.as_ref());
        if means().next().is_none() {
            continue;
        }
        row("Most exposed rank: computing", true, &|it| it.most_exposed_rank.compute_ns);
        row("Most exposed rank: exposed communication", true, &|it| {
            it.most_exposed_rank.exposed_communication_ns
        });
        row("Most exposed rank: bubbles and other waits", true, &|it| {
            it.most_exposed_rank.waiting_ns
        });
        row("Critical path: computing", true, &|it| it.critical_path.compute_ns);
        if means().any(|it| it.critical_path.late_start_ns >= 1.0) {
            row("Critical path: late starts", true, &|it| it.critical_path.late_start_ns);
        }
        let parts = means().flat_map(|it| &it.critical_path.communication);
        let longest_first = parts.sorted_by(|a, b| b.time_ns.total_cmp(&a.time_ns));
        for (operation, tag) in longest_first.map(|it| (&it.operation, &it.tag)).unique() {
            row(&format!("Critical path: {operation} of {tag}"), true, &|it| {
                let mut parts = it.critical_path.communication.iter();
                let part = parts.find(|part| (&part.operation, &part.tag) == (operation, tag));
                part.map_or(0.0, |part| part.time_ns)
            });
        }
    }
    for &name in names.iter().take(MAX_JOBS) {
        let of_job = if names.len() > 1 { format!(" of {name}") } else { String::new() };
        section.row(format!("Checkpoint{of_job}, slowest rank's write"), |variant| {
            let jobs = variant.seeds.iter().flat_map(|seed| &seed.jobs).filter(|it| it.job == name);
            mean(jobs.filter_map(|job| Some(job.checkpoint_time_ns?.0))).map(Nanos)
        });
    }
    // Without computation, an iteration of a repeated collective is just that collective.
    if names.is_empty() && variants.iter().any(computes_between_collectives) {
        section.of_load("Iteration time, slowest job", Metric::IterationTime, |variant| {
            let figures =
                variant.seeds.iter().filter_map(|it| it.metrics.get(Metric::IterationTime));
            mean(figures).map(Nanos)
        });
    }
}

/// Returns a figure of the job that is called `name`. It is infinite if the job ever failed to finish.
fn mean_over_seeds(
    variant: &Variant,
    name: &str,
    figure: &dyn Fn(&MeanIteration) -> f64,
) -> Option<f64> {
    let jobs = variant.seeds.iter().flat_map(|seed| &seed.jobs).filter(|it| it.job == name);
    mean(jobs.map(|job| job.mean.as_ref().map_or(f64::INFINITY, figure)))
}

fn mean(figures: impl Iterator<Item = f64>) -> Option<f64> {
    let (count, sum) = figures.fold((0.0, 0.0), |(count, sum), it| (count + 1.0, sum + it));
    (count > 0.0).then(|| sum / count)
}

fn computes_between_collectives(variant: &Variant) -> bool {
    variant.seeds.iter().any(|seed| {
        let Ok(setup) = &seed.setup else { return false };
        let mut loads = seed.summary.loads.iter();
        loads.any(|load| fabric_measure::compute_between(&setup.fabric, load) > Some(0.0))
    })
}
