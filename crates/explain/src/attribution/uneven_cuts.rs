//! Finds the fullest link of a cut over which a transfer's packets were spread.
//!
//! The mean use of a cut hides a link that is slower than the others, or is given more. A message
//! is complete only when its last packet arrives, so that link sets its pace. The records do not
//! say which link each packet took, but the ports' counters say how the whole run's bytes divided.

use super::Context;
use super::cuts::Cut;
use super::transfer::Transfer;
use crate::run_index::{Link, PortKey, Span};
use crate::shortest_paths::ports_between;

/// A random spread is never quite even, so a link must be this much fuller than the mean to count.
const MIN_IMBALANCE: f64 = 1.1;

/// Returns the link of `cut` that was busy for longest and its share of the cut's bytes, if it was
/// clearly fuller than the mean and the transfer has no one link of its own there.
pub(super) fn fullest_link(cx: &Context, transfer: &Transfer, cut: Cut) -> Option<(PortKey, f64)> {
    let keys = || cx.cuts.links(cut);
    if transfer.is_ack || keys().any(|port_key| transfer.path.contains(&port_key)) {
        return None;
    }
    let links = || keys().filter_map(|port_key| Some((port_key, cx.run_index.link(port_key)?)));
    let total_bytes: f64 = links().map(|(_, link)| link.row.sent_bytes as f64).sum();
    // A link that carried more because another had failed says nothing about the routing.
    let run = Span { from_ns: 0, until_ns: cx.run_index.summary.simulated_time_ns };
    let has_failures = keys().any(|port_key| cx.outages.during(port_key, run).is_some());
    let max_share = if has_failures { (keys().len() as f64).recip() } else { 1.0 };
    let share = |link: &Link| (link.row.sent_bytes as f64 / total_bytes.max(1.0)).min(max_share);
    let imbalance =
        |link: &Link| share(link) * cx.cuts.bytes_per_ns(cut) / (link.row.rate_bps as f64 / 8e9);

    let mut fuller = Vec::from_iter(links().filter(|(_, link)| imbalance(link) >= MIN_IMBALANCE));
    if !fuller.is_empty() {
        let (src, dst) = transfer.hosts();
        let usable = ports_between(cx.run_index, src, dst);
        fuller.retain(|(port_key, _)| usable.contains(port_key));
    }
    let fullest = fuller.into_iter().max_by(|a, b| imbalance(a.1).total_cmp(&imbalance(b.1)));
    fullest.map(|(port_key, link)| (port_key, share(link)))
}
