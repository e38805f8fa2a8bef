//! Reads in-band telemetry off the links of a QP's route.

use fabric_model::random::Random;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::telemetry::HopLoad;
use crate::board::LinkId;
use crate::context::Context;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Probe {
    /// The step of the last reading, and what each link had sent by its end.
    step: u64,
    sent: SmallVec<[u64; 5]>,
    /// Under PINT, the moving average of each link's utilisation. Its port knows only the steps in which it was served.
    ///
    /// A packet carries the highest average. The average of the highest would be higher, if links are busy in turn.
    averages: Box<[f32]>,
}

fn of_place<T: Copy>(readings: &[T], place: Option<usize>) -> Option<T> {
    readings.get(place?).copied()
}

impl Probe {
    /// Follows a QP from its `old` links to `new` ones. A link that both have keeps its reading. Any other has none yet,
    /// and counts only by its queue until it has.
    pub fn change_links(&mut self, old: &[LinkId], new: &[LinkId]) {
        if !self.sent.is_empty() {
            let places = new.iter().map(|link| old.iter().position(|it| it == link));
            (self.sent, self.averages) = (
                places.clone().map(|it| of_place(&self.sent, it).unwrap_or(u64::MAX)).collect(),
                match self.averages.is_empty() {
                    true => Box::default(),
                    false => places.map(|it| of_place(&self.averages, it).unwrap_or(0.0)).collect(),
                },
            );
        }
    }

    /// Returns the load of the busiest of these `links`, for a QP with this `base_rtt` and `stride`. Under PINT it returns
    /// that load's code instead.
    pub fn read(
        &mut self,
        links: &[LinkId],
        class: u8,
        (base_rtt, is_round, stride): (f32, bool, u8),
        random: &mut Random,
        cx: &Context<'_>,
    ) -> (HopLoad, u16) {
        let step = cx.step.number;
        if self.sent.is_empty() {
            let meters = links.iter().map(|&link| &cx.board.link(link).load);
            self.sent =
                meters.map(|it| it.up_to(&cx.step).saturating_sub(it.in_step(&cx.step))).collect();
            self.step = step - 1;
        }
        let steps = (step - std::mem::replace(&mut self.step, step)) as i64 as f32;
        let (pint, has_had_break) = (cx.net.fabric.needs.pint, steps > f32::from(stride));
        if pint.is_some() && self.averages.len() != links.len() {
            let known = self.averages.iter().copied().chain(std::iter::repeat(0.0));
            self.averages = known.take(links.len()).collect();
        }
        let (mut busiest, mut highest) = (None, 0.0);
        for (hop, (&link, earlier)) in links.iter().zip(&mut self.sent).enumerate() {
            let cell = cx.board.link(link);
            let total = cell.load.up_to(&cx.step);
            let since_last = total.saturating_sub(std::mem::replace(earlier, total));
            let (sent, over) =
                if is_round { (cell.load.in_step(&cx.step), 1.0) } else { (since_last, steps) };
            let utilisation = (sent as i64 as f32 / (cell.capacity as i64 as f32 * over)).min(1.0);
            let (queue, mut drain_times) = (cx.board.queue(link, class), [0.0; 2]);
            let load = if let Some(average) = self.averages.get_mut(hop) {
                let period = cx.net.fabric.base_rtt.as_picos() as f32;
                let weight = (steps * cx.step.length as f32 / period).min(1.0);
                *average += weight * (with_acks(utilisation, link, cx) - *average);
                let [when_served, of_queue] = queue.port_load.now(cx);
                when_served.max(*average) + of_queue
            } else {
                if cell.was_served(&cx.step) {
                    drain_times = queue.shown.drain_times(base_rtt, cx);
                }
                let least = cell.random_queue.drain_time(utilisation, cell.capacity, cx);
                drain_times = drain_times.map(|it| it.max(least));
                utilisation + drain_times[1] / base_rtt
            };
            if load > highest {
                (busiest, highest) = (Some((link, utilisation, drain_times)), load);
            }
        }
        if let Some(encoding) = pint {
            return (HopLoad::default(), encoding.encode(highest.into(), random.unit()));
        }
        let Some((link, since_last, drain_times)) = busiest else { return Default::default() };
        let cell = cx.board.link(link);
        let recent = match has_had_break {
            true if drain_times[1] > 0.0 && cell.was_served(&cx.step) => 1.0,
            true => cell.load.in_step(&cx.step) as f32 / cell.capacity as f32,
            false => since_last,
        };
        let [utilisation_before, utilisation] =
            [since_last, recent].map(|it| with_acks(it, link, cx));
        (HopLoad { utilisation_before, utilisation, drain_times }, 0)
    }
}

/// Adds the share of a `link` that ACKs take to the `utilisation` by its data.
#[inline]
fn with_acks(utilisation: f32, link: LinkId, cx: &Context<'_>) -> f32 {
    (utilisation + cx.acks_on(link) as f32 / cx.board.link(link).capacity as f32).min(1.0)
}
