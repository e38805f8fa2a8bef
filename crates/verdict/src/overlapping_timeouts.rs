//! How often a job waits for a timeout, given the losses that its collectives and sends must expect.
//!
//! The timeouts of one call run at the same time, so several cost no more than one.

/// A figure for the QPs that carry data, and one for those that carry clear-to-sends, which lose far fewer packets.
pub(crate) type ByKindOfQp = [f64; 2];

/// A collective or a send that crosses bad links, before any of its QPs has moved.
#[derive(Default)]
pub(crate) struct ExposedCall {
    /// How often an iteration makes it.
    count: f64,
    /// The mean number of its losses that only a timeout repairs.
    losses: ByKindOfQp,
    /// The mean number of its QPs that have such a loss, if they can move.
    struck_qps: ByKindOfQp,
}

impl ExposedCall {
    pub fn new(count: u32) -> Self {
        Self { count: count.into(), ..Self::default() }
    }

    /// Adds a connection with these `losses`, which so many movable `qps` share.
    pub fn add(&mut self, losses: ByKindOfQp, qps: ByKindOfQp) {
        for kind in [0, 1] {
            self.losses[kind] += losses[kind];
            if qps[kind] > 0.0 {
                self.struck_qps[kind] += qps[kind] * chance_of_any(losses[kind] / qps[kind]);
            }
        }
    }

    pub fn has_losses(&self) -> bool {
        self.losses != [0.0; 2]
    }
}

/// Returns the chance of at least one of some independent events, given their `mean` number.
fn chance_of_any(mean: f64) -> f64 {
    -(-mean).exp_m1()
}

/// Returns how many `calls` of one iteration wait for a timeout, while these `shares` of their QPs have not moved.
pub(crate) fn waits_per_iteration(calls: &[ExposedCall], shares: ByKindOfQp) -> f64 {
    let losses = |it: &ExposedCall| shares[0] * it.losses[0] + shares[1] * it.losses[1];
    calls.iter().map(|it| it.count * chance_of_any(losses(it))).sum()
}

/// Returns how many `calls` wait for a timeout until so many `qps` have moved. Each moves all the QPs that it struck.
pub(crate) fn waits_until_moved(calls: &[ExposedCall], qps: ByKindOfQp) -> f64 {
    let struck =
        [0, 1].map(|kind| calls.iter().map(|it| it.count * it.struck_qps[kind]).sum::<f64>());
    let (mut left, mut waits) =
        ([0, 1].map(|it| if struck[it] > 0.0 { qps[it] } else { 0.0 }), 0.0);
    while left[0] + left[1] > 1.0 {
        let shares = [0, 1].map(|it| if left[it] > 0.0 { left[it] / qps[it] } else { 0.0 });
        let moving = [0, 1].map(|it| shares[it] * struck[it]);
        // A wait moves at least one QP.
        let per_iteration = waits_per_iteration(calls, shares).min(moving[0] + moving[1]);
        left = [0, 1].map(|it| (left[it] - moving[it] / per_iteration).max(0.0));
        waits += 1.0;
    }
    waits + left[0] + left[1]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn qps_wait_one_by_one_if_their_losses_are_rare_and_together_if_they_are_certain() {
        for (losses, expected) in [([1e-9, 1e-9], 16.0), ([1e3, 1e-9], 9.0), ([1e3, 1e3], 1.0)] {
            let mut call = ExposedCall::new(2);
            call.add(losses, [8.0; 2]);
            assert!((waits_until_moved(&[call], [8.0; 2]) - expected).abs() < 0.01, "{losses:?}");
        }
    }
}
