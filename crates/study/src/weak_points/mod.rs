//! What the failure of one link between switches can do to a run, judged from the run without it.
//!
//! A link that fails loses the packets that are on it or queued for it, and until routes change it sends
//! later ones on detours, which can form a loop. Only a simulation shows what that costs, so `points`
//! lists the links and times that are worth one.
//!
//! One cost is known beforehand. A NAK soon repairs most losses, but the last packet of a message has
//! nothing behind it and waits for a whole timeout. A cut takes that packet only within a microsecond or
//! so, which no list of points can be sure to hit, so `lost_tails` works out that cost.

mod links;
mod lost_tails;
mod parts;
mod points;
mod sole_links;

use fabric_measure::{Metrics, Setup};
use fabric_records::{Error, Records, Summary};
use serde::{Deserialize, Serialize};

pub(crate) use lost_tails::with_harm;

/// A link between two switches, and a time at which its failure may matter.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WeakPoint {
    /// The switch at one end.
    pub node: u32,
    /// The link's port on that switch, counted from 1.
    pub port: u16,
    /// The time.
    pub at_ns: u64,
}

/// Returns the weak points of a run, the most promising first, and the [harm](with_harm) of a lost last
/// packet to each figure that a requirement limits. Only a run that was asked to record paths has either.
pub(crate) fn survey(
    summary: &Summary,
    records: &Records,
    setup: &Setup,
    metrics: &Metrics,
) -> Result<(Vec<WeakPoint>, Metrics), Error> {
    if setup.fabric.settings.records.paths != Some(true) {
        return Ok(Default::default());
    }
    let parts = parts::that_cross(summary, records, &setup.fabric)?;
    let tails = lost_tails::LostTails::new(summary, setup, metrics);
    let fatal = sole_links::fatal_link(records, setup)?;
    let points = points::of(summary, records, setup, &parts, &tails)?;
    Ok((fatal.into_iter().chain(points).collect(), tails.harms(&parts)))
}
