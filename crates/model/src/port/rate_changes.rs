//! The rate of a port that sends more slowly than its link could, because of faults or `nic.efficiency`.

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::fault::{Fault, least_in_force};
use crate::ids::{NodeId, PortId};
use crate::units::{Duration, Time};

/// The times at which a port's rate changes, in order, each with the share of its link's rate that the port
/// has from then on.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct RateChanges(Box<[(Time, f64)]>);

impl RateChanges {
    /// Returns those of `port` of `node`.
    pub fn of(node: NodeId, port: PortId, fabric: &Fabric) -> Self {
        let own = fabric.share_of_rate(node, port, std::iter::empty());
        let share_of = |it| Some((it, Fault::share_of_rate(it, node, port, &fabric.topology)?));
        let slowing = Vec::from_iter(fabric.faults.iter().filter_map(share_of));
        if slowing.is_empty() && own == 1.0 {
            return Self::default();
        }
        let shares = least_in_force(slowing).into_iter();
        Self(shares.map(|(time, share)| (time, share.map_or(own, |it| it.min(own)))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the least share that the port has at any time from `from` to `until`, both included.
    pub fn least_share(&self, from: Time, until: Time) -> f64 {
        let (past, future) = self.0.split_at(self.0.partition_point(|&(at, _)| at <= from));
        let within = future.iter().take_while(|&&(at, _)| at <= until);
        within.map(|it| it.1).fold(past.last().map_or(1.0, |it| it.1), f64::min)
    }

    /// Returns the first time after `now` at which the rate changes.
    #[inline(always)]
    pub fn next_after(&self, now: Time) -> Time {
        self.0.get(self.0.partition_point(|&(at, _)| at <= now)).map_or(Time::NEVER, |it| it.0)
    }

    /// Returns how long a frame takes that begins `now`, if it takes `nominal` at the link's own rate.
    ///
    /// A frame that is under way changes its rate with the link. Otherwise an XOFF could wait behind a
    /// slow frame while the peer already sends at the full rate, and the headroom would not be enough.
    #[cold]
    pub fn stretched(&self, nominal: Duration, now: Time) -> Duration {
        let (past, future) = self.0.split_at(self.0.partition_point(|&(at, _)| at <= now));
        let (mut from, mut left, mut share) = (now, nominal, past.last().map_or(1.0, |it| it.1));
        for &(at, next_share) in future {
            let done = (at - from).scaled(share);
            if done >= left {
                break;
            }
            left -= done;
            from = at;
            share = next_share;
        }
        (from - now) + left.scaled(1.0 / share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_changes_its_rate_with_the_link() {
        let at = |nanos| Time::ZERO + Duration::from_nanos(nanos);
        let changes = RateChanges([(at(1000), 0.25), (at(2000), 1.0)].into());
        let time = |now| changes.stretched(Duration::from_nanos(100), at(now)).as_nanos();
        assert_eq!([0, 950, 1000, 1800, 2000].map(time), [100, 250, 400, 250, 100]);
    }
}
