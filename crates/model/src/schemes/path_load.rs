//! Turns the INT of successive ACKs into one smoothed load for the busiest hop. HPCC and PowerTCP
//! share this, and differ in how they measure a hop.

use serde::{Deserialize, Serialize};

use crate::telemetry::{Hop, Telemetry};
use crate::units::{Bytes, Duration, Time};

/// The samples of so many hops are kept inline. It is the most switches on a path in a three-tier Clos.
const NEAR_HOPS: usize = 5;

/// What is remembered of a [`Hop`].
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Sample {
    pub at: Time,
    pub sent: Bytes,
    pub queued: Bytes,
}

impl From<&Hop> for Sample {
    #[inline(always)]
    fn from(&Hop { at, sent, queued, .. }: &Hop) -> Self {
        Self { at, sent, queued }
    }
}

/// The samples come last, so that a short path touches only the first cache lines.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct PathLoad {
    smoothed: f64,
    /// Whether the previous ACK was the first on its path.
    has_changed_path: bool,
    /// The number of hops, and the [`Telemetry::path`], of the previous ACK.
    hops: u8,
    path: u32,
    near: [Sample; NEAR_HOPS],
    /// It takes the place of `near` if there are more hops.
    far: Box<[Sample]>,
}

impl PathLoad {
    /// Returns the initial state, which assumes that the path is exactly full.
    pub fn full() -> Self {
        let (near, far) = Default::default();
        Self { smoothed: 1.0, has_changed_path: false, hops: 0, path: 0, near, far }
    }

    /// Returns the load, or `None` before any telemetry has been seen.
    pub fn smoothed(&self) -> Option<f64> {
        self.has_previous().then_some(self.smoothed)
    }

    /// Whether any telemetry has been seen yet.
    #[inline(always)]
    pub fn has_previous(&self) -> bool {
        self.hops > 0
    }

    /// Starts the average from the busiest hop of one ACK, for a scheme that can `measure` a hop
    /// without an earlier sample. `None` if the path has no hops.
    pub fn start_from(
        &mut self,
        telemetry: &Telemetry,
        measure: impl Fn(&Hop) -> f64,
    ) -> Option<f64> {
        self.smoothed = telemetry.hops().iter().map(measure).reduce(f64::max)?;
        self.remember(telemetry);
        Some(self.smoothed)
    }

    /// Returns whether `telemetry` is from another path than the previous ACK's, so that their
    /// counters cannot be compared.
    #[inline(always)]
    pub fn is_new_path(&self, telemetry: &Telemetry) -> bool {
        self.has_previous() && telemetry.path != self.path
    }

    /// Starts afresh from the first ACK on a new path. Normally that ACK is only remembered, and the
    /// next one gives a load. But with flowlets, each packet of a slow QP may take a new path, and
    /// the QP would keep its rate for ever. So from the second change in a row, this returns the
    /// load that `measure` finds in that one ACK.
    #[cold]
    pub fn change_path(
        &mut self,
        telemetry: &Telemetry,
        measure: impl Fn(&Hop) -> f64,
    ) -> Option<f64> {
        if std::mem::replace(&mut self.has_changed_path, true) {
            return self.start_from(telemetry, measure);
        }
        self.remember(telemetry);
        None
    }

    /// Updates and returns the load, as a moving average over `base_rtt`. `measure` computes a
    /// hop's load from its current and previous INT entries.
    ///
    /// The ACK must not be from a new path. Returns `None` if it has no earlier entries to be
    /// compared with, as the first ACK has not.
    #[inline(always)]
    pub fn update(
        &mut self,
        telemetry: &Telemetry,
        base_rtt: Duration,
        measure: impl Fn(&Hop, &Sample) -> f64,
    ) -> Option<f64> {
        self.has_changed_path = false;
        let compare = |hop: &Hop, sample: &mut Sample| {
            let earlier = std::mem::replace(sample, hop.into());
            (hop.at > earlier.at).then(|| (measure(hop, &earlier), hop.at - earlier.at))
        };
        let (hops, known) = (telemetry.hops(), usize::from(self.hops));
        // The fluid engine shows one hop. Without a loop, that stays in registers from one of its ACKs to the next.
        let busiest = if let ([hop], 1) = (hops, known) {
            compare(hop, &mut self.near[0])
        } else {
            let mut busiest: Option<(f64, Duration)> = None;
            for (hop, sample) in
                hops.iter().zip(self.near.get_mut(..known).unwrap_or(&mut self.far))
            {
                if let Some((load, elapsed)) = compare(hop, sample)
                    && busiest.is_none_or(|(highest, _)| load > highest)
                {
                    busiest = Some((load, elapsed));
                }
            }
            if hops.len() != known || known == 0 {
                self.remember(telemetry);
            }
            busiest
        };
        let (load, elapsed) = busiest?;
        let weight = elapsed.min(base_rtt).ratio(base_rtt);
        self.smoothed = (1.0 - weight) * self.smoothed + weight * load;
        Some(self.smoothed)
    }

    #[cold]
    fn remember(&mut self, telemetry: &Telemetry) {
        let hops = telemetry.hops();
        (self.hops, self.path) = (hops.len() as u8, telemetry.path);
        match self.near.get_mut(..hops.len()) {
            Some(near) => near.iter_mut().zip(hops).for_each(|(sample, hop)| *sample = hop.into()),
            None => self.far = hops.iter().map(Sample::from).collect(),
        }
    }
}

/// Builds ACKs that carry INT, for the tests of schemes.
#[cfg(test)]
pub(super) mod trace {
    use super::super::{Ack, CcEvent, harness::SchemeHarness};
    use super::*;
    use crate::units::{Bytes, Rate, Time};

    /// A hop at 100 Gb/s, which carries 125,000 bytes in the base round trip of 10 µs.
    pub fn hop(micros: u64, sent: u64, queued: u64) -> Hop {
        let at = Time::ZERO + Duration::from_micros(micros);
        Hop { at, sent: Bytes(sent), queued: Bytes(queued), rate: Rate::REFERENCE }
    }

    /// Acknowledges packet `number` of a sender that has ten more in flight.
    pub fn ack_with<'a>(
        flow: &'a mut SchemeHarness,
        number: u64,
        telemetry: &Telemetry,
    ) -> &'a SchemeHarness {
        let (acked, sent) = (Bytes(number * 1000), Bytes((number + 10) * 1000));
        let telemetry = Some(telemetry);
        flow.deliver(CcEvent::Ack(&Ack { acked, sent, telemetry, ..Ack::default() }))
    }

    pub fn ack_on_path<'a>(
        flow: &'a mut SchemeHarness,
        number: u64,
        path: u32,
        hops: &[Hop],
    ) -> &'a SchemeHarness {
        ack_with(flow, number, &Telemetry::new(path, 0, hops))
    }

    pub fn ack<'a>(flow: &'a mut SchemeHarness, number: u64, hops: &[Hop]) -> &'a SchemeHarness {
        ack_on_path(flow, number, 1, hops)
    }
}

#[cfg(test)]
mod tests {
    use super::trace::hop;
    use super::*;

    #[test]
    fn each_hop_of_a_path_of_any_length_is_compared_with_its_own_last_sample() {
        let (mut load, mut micros) = (PathLoad::full(), 0);
        for count in [5, 9, 6, 1, 7] {
            let mut next = || {
                micros += 1;
                Telemetry::new(
                    count as u32,
                    0,
                    &Vec::from_iter((0..count).map(|it| hop(micros, it, 0))),
                )
            };
            load.change_path(&next(), |_| 1.0);
            for _ in 0..2 {
                let compared = std::cell::Cell::new(0);
                load.update(&next(), Duration::from_micros(10), |hop, earlier| {
                    assert_eq!(
                        (earlier.at + Duration::from_micros(1), earlier.sent),
                        (hop.at, hop.sent)
                    );
                    compared.set(compared.get() + 1);
                    1.0
                });
                assert_eq!(compared.get(), count);
            }
        }
    }
}
