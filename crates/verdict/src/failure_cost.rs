//! The GPU-hours that failures of the network cost in a year. `docs/failure-rates.md` gives the rules.

use fabric_measure::phrases::{counted, listed};
use fabric_measure::units::Plain;
use fabric_model::Fabric;
use fabric_model::fault::{FailureKind, FailurePlan};
use fabric_model::workload::LoadKind;
use fabric_model::workload::job::OpKind;
use serde::Serialize;

use crate::expected_timeouts::Exposure;
use crate::{AnalysedRun, Termination, Variant};

const NANOS_IN_AN_HOUR: f64 = 3.6e12;
const HOURS_IN_A_YEAR: f64 = 8760.0;
/// With more failures than this in force on average, counting each in full can overstate the loss by a tenth.
const MAX_MEAN_IN_FORCE: f64 = 0.2;

/// What the failures of a scenario's `[failures]` table cost under one scheme.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FailureCost {
    /// The scheme's label.
    pub scheme: String,
    /// The GPU-hours that are lost in a year. There is no figure unless every kind has one.
    pub gpu_hours_per_year: Option<f64>,
    /// The GPUs of all jobs.
    pub gpus: u64,
    /// Each kind of failure.
    pub kinds: Vec<KindCost>,
    /// Whether some run has yet to be repeated without its failure.
    #[serde(skip)]
    lacks_controls: bool,
    /// Whether an estimate may lack most of the cost.
    #[serde(skip)]
    needs_packets: bool,
    /// Whether some job dies even without its failure.
    #[serde(skip)]
    dies_in_control: bool,
    /// Whether messages were lost in a run whose jobs all survived.
    #[serde(skip)]
    loses_other_work: bool,
}

/// What one kind of failure costs.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct KindCost {
    /// What it does, and what it strikes.
    pub kind: String,
    /// How often it happens in the whole fabric.
    pub per_year: f64,
    /// How many runs had it.
    pub runs: u64,
    /// In how many of those it ended a job.
    pub fatal_runs: u64,
    /// The GPU-hours that it costs in a year, if it was run and every such run shows its cost.
    pub gpu_hours_per_year: Option<f64>,
    /// How many such failures, or the restarts after them, are under way at an average moment.
    pub mean_in_force: f64,
}

/// A run that has a result, with the failure that was drawn for it.
struct StruckRun<'a> {
    run: &'a AnalysedRun,
    fabric: &'a Fabric,
    plan: &'a FailurePlan,
}

/// Whether the cost of the failure in `run` still needs the same run without that failure.
pub(crate) fn lacks_control(run: &AnalysedRun) -> bool {
    StruckRun::of(run).is_some() && run.control.is_none() && !run.jobs.is_empty()
}

impl FailureCost {
    /// Returns the cost under one scheme, if its runs have failures.
    pub(crate) fn of(variant: &Variant) -> Option<Self> {
        let runs = Vec::from_iter(variant.seeds.iter().filter_map(StruckRun::of));
        let first = runs.first()?;
        let gpus = first.run.jobs.iter().map(|job| u64::from(job.ranks)).sum();
        let within_a_year = |hours: f64| hours.min(gpus as f64 * HOURS_IN_A_YEAR);
        let kinds = Vec::from_iter(first.plan.kinds.iter().enumerate().map(|(index, kind)| {
            let mut cost = KindCost::of(
                kind,
                &Vec::from_iter(runs.iter().filter(|it| it.plan.drawn == index)),
            );
            if first.plan.kinds.iter().filter(|it| it.name == kind.name).count() > 1 {
                cost.kind += &format!(" in `failures.rates.{index}`");
            }
            KindCost { gpu_hours_per_year: cost.gpu_hours_per_year.map(within_a_year), ..cost }
        }));
        let sum: Option<f64> = kinds.iter().map(|it| it.gpu_hours_per_year).sum();
        Some(Self {
            scheme: variant.scheme.clone(),
            gpu_hours_per_year: sum.map(within_a_year),
            gpus,
            kinds,
            lacks_controls: variant.seeds.iter().any(lacks_control),
            needs_packets: runs.iter().any(StruckRun::needs_packets),
            dies_in_control: runs
                .iter()
                .any(|it| it.run.control.iter().flatten().any(Vec::is_empty)),
            loses_other_work: runs.iter().any(|it| it.has_lost_work() && !it.is_fatal()),
        })
    }

    /// Says what failures cost, or what is needed to tell.
    pub(crate) fn sentence(&self) -> String {
        let Self { scheme, kinds, .. } = self;
        let Some(hours) = self.gpu_hours_per_year else {
            let need = if kinds.iter().any(|it| it.runs == 0) {
                &format!("each kind needs a seed, so run at least {} seeds", kinds.len())
            } else if self.dies_in_control {
                "a job dies even without them"
            } else if self.needs_packets {
                "only `--engine packet` shows the timeouts that a failed link causes"
            } else if self.lacks_controls {
                "`fabric-bench explain DIR --causes` repeats the runs without them, to compare"
            } else {
                "every job must end an iteration before `failures.at`, and have two more, and its last iterations must hold a whole period of its checkpoints that waits for no timeout"
            };
            return format!("What failures cost under {scheme} is not known: {need}.");
        };
        let percent = 100.0 * hours / (self.gpus as f64 * HOURS_IN_A_YEAR);
        let mut costly =
            Vec::from_iter(kinds.iter().filter_map(|it| Some((it.gpu_hours_per_year?, it))));
        costly.retain(|&(part, _)| part > hours / 100.0);
        costly.sort_by(|a, b| b.0.total_cmp(&a.0));
        let parts = costly.iter().map(|(part, it)| format!("{} to {}", Plain(*part), it.kind));
        let mut text = format!(
            "Under {scheme}, failures of the network lose {} GPU-hours a year ({}%), going by {}{}.",
            Plain(hours),
            Plain(percent),
            counted(kinds.iter().map(|it| it.runs).sum(), "simulated failure"),
            listed(parts).map(|it| format!(": {it}")).unwrap_or_default(),
        );
        if self.loses_other_work {
            text += " That leaves out the work behind lost messages that no job waited for, such as KV caches.";
        }
        if costly.iter().map(|(_, it)| it.mean_in_force).sum::<f64>() > MAX_MEAN_IN_FORCE {
            text +=
                " They would often overlap, and each is counted in full, so the loss may be less.";
        }
        text
    }
}

impl KindCost {
    /// Returns what a `kind` of failure costs, going by the `runs` that had it.
    fn of(kind: &FailureKind, runs: &[&StruckRun<'_>]) -> Self {
        let hours_per_year =
            |total_ns: f64| total_ns / runs.len().max(1) as f64 / NANOS_IN_AN_HOUR * kind.per_year;
        // Chance can make a job with a failure faster than one without, and evens out among runs that
        // did all their work. Losing work makes the rest faster too, but is no gain.
        let (lossy, whole): (Vec<&StruckRun>, Vec<_>) =
            runs.iter().partition(|it| it.has_lost_work());
        let of_whole: Option<f64> = whole.iter().map(|it| it.lost_gpu_ns()).sum();
        let parts = lossy.iter().map(|it| it.lost_gpu_ns()).chain([of_whole]);
        let total_ns: Option<f64> = parts.map(|part| Some(part?.max(0.0))).sum();
        let harm_ns = runs.iter().map(|it| match it.is_fatal() {
            true => it.plan.restart.as_nanos() as f64,
            false => kind.lasts.as_nanos() as f64,
        });
        Self {
            kind: kind.name.clone(),
            per_year: kind.per_year,
            runs: runs.len() as u64,
            fatal_runs: runs.iter().filter(|it| it.is_fatal()).count() as u64,
            gpu_hours_per_year: total_ns.filter(|_| !runs.is_empty()).map(hours_per_year),
            mean_in_force: hours_per_year(harm_ns.sum()) / HOURS_IN_A_YEAR,
        }
    }
}

impl<'a> StruckRun<'a> {
    fn of(run: &'a AnalysedRun) -> Option<Self> {
        let has_result =
            matches!(Termination::of(&run.summary), Termination::Finished | Termination::Stuck);
        let fabric = &run.setup.as_ref().ok().filter(|_| has_result)?.fabric;
        Some(Self { run, fabric, plan: fabric.failures.as_ref()? })
    }

    fn is_fatal(&self) -> bool {
        self.run.jobs.iter().any(|job| job.unfinished > 0)
    }

    fn has_lost_work(&self) -> bool {
        let messages = &self.run.summary.messages;
        self.is_fatal() || messages.delivered < messages.total
    }

    /// Returns by how much longer than the run shows the failure can stall a job. An estimate does not show whether the
    /// packets on a link that is cut cost a timeout.
    fn unseen_stall_ns(&self) -> f64 {
        let summary = &self.run.summary;
        match &summary.estimation {
            Some(estimation) => estimation.longest_stall_ns() as f64,
            None if summary.basis().is_packet() => 0.0,
            None => f64::INFINITY,
        }
    }

    /// Whether the run is an estimate that may lack most of what the failure costs a job that survives it.
    fn needs_packets(&self) -> bool {
        let survivors = (0..self.run.jobs.len()).filter(|&it| self.run.jobs[it].unfinished == 0);
        survivors.filter_map(|it| self.delay_ns(it)).any(|it| it.max(0.0) < self.unseen_stall_ns())
    }

    fn until_ns(&self) -> u64 {
        self.plan.at.as_nanos() + self.plan.kinds[self.plan.drawn].lasts.as_nanos()
    }

    /// Returns the time that the failure costs, summed over the GPUs of all jobs, if the run shows that.
    fn lost_gpu_ns(&self) -> Option<f64> {
        let each = self.run.jobs.iter().enumerate().map(|(index, job)| {
            self.run.control.as_ref()?.get(index).filter(|ends| !ends.is_empty())?;
            let lost_ns = match job.unfinished {
                0 if self.has_lost_work() => self.delay_ns(index)?.max(0.0),
                0 => self.delay_ns(index)?,
                _ => self.plan.restart.as_nanos() as f64,
            };
            Some(lost_ns * f64::from(job.ranks))
        });
        each.sum::<Option<f64>>().filter(|_| !self.needs_packets())
    }

    /// Returns by how much the whole failure delays the `job` with this index, which survives it.
    fn delay_ns(&self, job: usize) -> Option<f64> {
        let (spans, healthy) = (&self.run.jobs[job].spans_ns, self.run.control.as_ref()?.get(job)?);
        let struck = spans.partition_point(|&(_, end_ns)| end_ns <= self.plan.at.as_nanos());
        if struck == 0 || struck + 2 > spans.len() || healthy.len() != spans.len() {
            return None;
        }
        if let Some(timeouts) = &self.run.timeouts {
            let healthy = healthy[struck - 1..].array_windows().map(|[from, until]| until - from);
            let times = spans[struck..].iter().map(|(from, until)| until - from).zip(healthy);
            return Some(self.delay_by_bit_errors_ns(
                times,
                timeouts.simulated,
                timeouts.by_job[job],
            ));
        }
        let late_ns = |iteration: usize| spans[iteration].1 as f64 - healthy[iteration] as f64;
        let last = spans.len() - 1;
        if self.until_ns() <= spans[last].1 {
            return Some(late_ns(last));
        }
        // The rest of the failure is taken to be like the iterations after `settled`. Those are whole periods of the
        // job's checkpoints, and come after the timeouts and changes of routes with which most failures begin.
        let (period, timeout_ns) = self.period_and_timeout_ns(job);
        let has_checkpoint = (struck..=last).any(|it| (it + 1).is_multiple_of(period));
        if has_checkpoint && (struck..=last).all(|it| late_ns(it) == 0.0) {
            return Some(0.0);
        }
        let has_waited = |iteration: usize| {
            self.run.last_drop_ns.is_some_and(|it| it >= spans[iteration - 1].0)
                && late_ns(iteration) - late_ns(iteration - 1) > timeout_ns / 2.0
        };
        let middle = struck.midpoint(last);
        // Only timeouts that every one of several iterations waits for are taken to go on.
        let do_recur = last > struck + 1 && (struck + 1..=last).all(has_waited);
        let onset = (struck + 1..=last).rfind(|&it| has_waited(it) && !do_recur).unwrap_or(struck);
        let periods = ((last - middle.max(onset)) / period).max(1);
        let settled = last.checked_sub(periods * period).filter(|&it| it >= onset)?;
        let steady_ns = (spans[last].1 - spans[settled].1).max(1) as f64;
        let wasted_share = (late_ns(last) - late_ns(settled)) / steady_ns;
        Some(late_ns(last) + self.until_ns().saturating_sub(spans[last].1) as f64 * wasted_share)
    }

    /// Returns after how many iterations the checkpoints of the `job` with this index repeat, and its shortest timeout.
    fn period_and_timeout_ns(&self, job: usize) -> (usize, f64) {
        let (settings, measured) = (&self.fabric.settings, &self.run.jobs[job]);
        let load = measured.load.job.and_then(|it| self.fabric.loads.get(it as usize));
        let writes = load.into_iter().flat_map(|load| match &load.kind {
            LoadKind::Job(job) => Vec::from_iter(job.writes()),
            _ => Vec::new(),
        });
        let periods = writes.filter_map(|(_, op, _)| match op.kind {
            OpKind::Write { every, .. } => Some(every as usize),
            _ => None,
        });
        let period = periods.filter(|&every| every <= measured.spans_ns.len()).max();
        let of_writes = period.map(|_| settings.nic.rto);
        let timeout = of_writes.into_iter().fold(settings.job_timers().rto, Ord::min);
        (period.unwrap_or(1), timeout.as_nanos() as f64)
    }

    /// Does what [`Self::delay_ns`] does for bit errors, given the `times` of the iterations since those began, each with that of the control.
    ///
    /// How many timeouts a run has `simulated` is luck. So those are taken out of its iterations, and each iteration
    /// gets the `expected` number instead.
    fn delay_by_bit_errors_ns(
        &self,
        times: impl Iterator<Item = (u64, u64)>,
        mut simulated: u64,
        expected: Exposure,
    ) -> f64 {
        let timeout_ns = self.fabric.settings.job_timers().rto.as_nanos().max(1);
        let lasts_ns = self.plan.kinds[self.plan.drawn].lasts.as_nanos();
        let (mut elapsed_ns, mut working_ns, mut waiting_ns, mut healthy_ns) = (0, 0.0, 0.0, 0.0);
        let mut iterations = 0.0;
        for (own_ns, control_ns) in times {
            iterations += 1.0;
            let stalls =
                simulated.min((own_ns.saturating_sub(control_ns) + timeout_ns / 2) / timeout_ns);
            simulated -= stalls;
            // Computation may have hidden a part of a timeout.
            let least_ns = own_ns.min(control_ns);
            working_ns += own_ns.saturating_sub(stalls * timeout_ns).max(least_ns) as f64;
            waiting_ns += expected.per_iteration * timeout_ns as f64;
            healthy_ns += control_ns as f64;
            elapsed_ns += own_ns;
            if elapsed_ns >= lasts_ns {
                break;
            }
        }
        let (lasts_ns, timeout_ns, working_ns) =
            (lasts_ns as f64, timeout_ns as f64, f64::max(working_ns, 1.0));
        // A timeout runs to its end even if the link is repaired. A failure that is shorter causes at most one.
        if lasts_ns < timeout_ns {
            let chance = -(-waiting_ns / working_ns * lasts_ns / timeout_ns).exp_m1();
            return chance * timeout_ns
                + (1.0 - chance) * lasts_ns * (1.0 - healthy_ns / working_ns);
        }
        let all_ns = working_ns + waiting_ns;
        let after_repair_ns = (waiting_ns / all_ns).powi(2) * timeout_ns / 2.0;
        let staying_ns = lasts_ns * (1.0 - healthy_ns / all_ns) + after_repair_ns;
        let Some(waits) = expected.until_moved else { return staying_ns };
        // Once each QP has had its timeout, the job only lacks that link.
        let moving_ns = waits * timeout_ns * all_ns / waiting_ns;
        if moving_ns >= lasts_ns {
            return staying_ns;
        }
        let displaced_ns = iterations * expected.displaced_ns;
        moving_ns * (1.0 - healthy_ns / all_ns)
            + (lasts_ns - moving_ns) * displaced_ns / (healthy_ns + displaced_ns)
    }
}
