//! What the reader must know before trusting any figure: runs that did not finish, checks that
//! failed, and messages that never arrived.

use std::collections::BTreeSet;

use fabric_check::Promise;
use fabric_measure::phrases::{breach, counted, listed_briefly};
use fabric_measure::text::{MAX_NAME_WIDTH, shortened};
use fabric_measure::units::Nanos;
use fabric_records::Summary;
use fabric_verdict::Comparison;
use itertools::Itertools;
use thousands::Separable;

/// One kind of trouble.
pub struct Alert {
    /// What kind it is, as in "Incomplete".
    pub label: &'static str,
    /// A sentence that follows the label, and so starts in lower case.
    pub text: String,
}

pub fn alerts(comparison: &Comparison) -> Vec<Alert> {
    let runs = || comparison.variants.iter().flat_map(|variant| &variant.seeds);
    let mut alerts = Vec::new();

    let scope = &comparison.verdict.scope;
    let begun = BTreeSet::from_iter(comparison.summaries().map(|run| (&run.scheme, run.seed)));
    let absent = scope.missing.iter().filter(|run| !begun.contains(&(&run.scheme, run.seed)));
    let is_at_limit = |run: &&Summary| run.why_incomplete() == Some(Summary::TIME_LIMIT);
    let (at_limit, others): (Vec<_>, Vec<_>) = comparison.summaries().partition(is_at_limit);
    alerts.extend(stopped_at_limit(&at_limit));
    let stopped = others.into_iter().filter_map(|run| Some((&run.scheme, run.why_incomplete()?)));
    let incomplete = Vec::from_iter(stopped.chain(absent.map(|run| (&run.scheme, "no result"))));
    if let Some(schemes) = names(incomplete.iter().map(|&(scheme, _)| scheme)) {
        let reasons = incomplete.iter().map(|(_, reason)| reason).unique().join(", ");
        let all = counted((scope.runs.len() + scope.missing.len()) as u64, "run");
        let text =
            format!("{} of {all} did not finish ({reasons}), under {schemes}.", incomplete.len());
        alerts.push(Alert { label: "Incomplete", text });
    }
    for promise in Promise::ALL.map(|promise| promise.to_string()) {
        let broken = runs().filter(|run| run.promises.broken().contains(&promise));
        if let Some(schemes) = names(broken.map(|run| &run.summary.scheme)) {
            let text = format!("the fabric {}, under {schemes}.", breach(&promise));
            alerts.push(Alert { label: "Check failed", text });
        }
    }
    let lossy = Vec::from_iter(comparison.summaries().filter(|run| run.messages.failed > 0));
    if let Some(schemes) = names(lossy.iter().map(|run| &run.scheme)) {
        let messages = counted(lossy.iter().map(|run| run.messages.failed).sum(), "message");
        let text = format!("senders gave up on {messages}, under {schemes}.");
        alerts.push(Alert { label: "Undelivered", text });
    }
    alerts
}

/// Says what the `runs` that the setting `until` stopped had left to do.
fn stopped_at_limit(runs: &[&Summary]) -> Option<Alert> {
    let schemes = names(runs.iter().map(|run| &run.scheme))?;
    let all: u64 = runs.iter().map(|run| run.messages.total).sum();
    let left: u64 = runs.iter().map(|run| run.messages.unfinished()).sum();
    let (time, all) = (Nanos::from(runs[0].simulated_time_ns), counted(all, "message"));
    let left = left.separate_with_commas();
    let text = format!("at {time}, {left} of {all} had not been delivered, under {schemes}.");
    Some(Alert { label: "Unfinished", text })
}

fn names<'a>(schemes: impl Iterator<Item = &'a String>) -> Option<String> {
    listed_briefly(schemes.unique().map(|scheme| shortened(scheme, MAX_NAME_WIDTH)))
}
