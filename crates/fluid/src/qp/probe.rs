//! Reads in-band telemetry off the links of a QP's route.

use fabric_model::random::Random;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::control::HopLoad;
use crate::board::{LinkId, QueueCell};
use crate::context::Context;

/// Telemetry hides a queue of this share of a round of turns. See `journal/313-long-steps.md`.
const HIDDEN_SHARE_OF_ROUND: f32 = 1.0 / 3.0;

/// A queue forgets a burst within so many of its rounds.
const ROUNDS_TO_FORGET: u64 = 8;

/// Tells the queues of these `links` that a QP sends for so many steps, its `stride`, at once.
pub(super) fn note_burst(links: &[LinkId], class: u8, stride: u8, cx: &Context<'_>) {
    for queue in links.iter().filter_map(|&link| cx.board.congested(link, class)) {
        queue.bursts_until.raise_to(cx.step.number + ROUNDS_TO_FORGET * u64::from(stride));
    }
}

/// Returns the drain time of a `queue`, less what the bursts of turns add to it. All QPs must see the same, or those
/// that see less would keep a queue that starves the others.
pub(crate) fn smooth_drain_time(queue: &QueueCell, cx: &Context<'_>) -> f32 {
    let steps = queue.bursts_until.get().saturating_sub(cx.step.number + 1) / ROUNDS_TO_FORGET;
    (queue.drain_time.get() - steps as f32 * HIDDEN_SHARE_OF_ROUND * cx.step.length as f32).max(0.0)
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Probe {
    /// The step of the last reading, and what each link had sent by its end.
    step: u64,
    sent: SmallVec<[u64; 5]>,
    /// Under PINT, the moving average of the utilisation. A port keeps its own only while it is served.
    smoothed: f32,
}

impl Probe {
    /// Follows a QP from its `old` links to `new` ones. A link that both have keeps its reading. Any other has none yet,
    /// and counts only by its queue until it has.
    pub fn change_links(&mut self, old: &[LinkId], new: &[LinkId]) {
        if !self.sent.is_empty() {
            let reading = |link| old.iter().zip(&self.sent).find(|it| it.0 == link).map(|it| *it.1);
            self.sent = new.iter().map(|link| reading(link).unwrap_or(u64::MAX)).collect();
        }
    }

    /// Returns the load of the busiest of these `links`, for a QP with this `base_rtt`.
    pub fn read(
        &mut self,
        links: &[LinkId],
        class: u8,
        (base_rtt, is_round): (f32, bool),
        random: &mut Random,
        cx: &Context<'_>,
    ) -> HopLoad {
        let step = cx.step.number;
        if self.sent.is_empty() {
            let meters = links.iter().map(|&link| &cx.board.link(link).load);
            self.sent =
                meters.map(|it| it.up_to(&cx.step).saturating_sub(it.in_step(&cx.step))).collect();
            self.step = step - 1;
        }
        let steps = (step - std::mem::replace(&mut self.step, step)) as i64 as f32;
        // With packets, a queue grows for one round trip before its senders slow down. Here it has a step more,
        // and would cut them too deeply if it were shown whole; see journal/316.
        let shown_share = base_rtt / (base_rtt + cx.step.length as f32);
        let (mut busiest, mut highest, mut busiest_link) = (HopLoad::default(), 0.0, None);
        for (&link, earlier) in links.iter().zip(&mut self.sent) {
            let cell = cx.board.link(link);
            let total = cell.load.up_to(&cx.step);
            let since_last = total.saturating_sub(std::mem::replace(earlier, total));
            let (sent, steps) =
                if is_round { (cell.load.in_step(&cx.step), 1.0) } else { (since_last, steps) };
            let utilisation = (sent as i64 as f32 / (cell.capacity as i64 as f32 * steps)).min(1.0);
            let queue = cx.board.congested(link, class);
            let drain_time = queue.map_or(0.0, |it| shown_share * smooth_drain_time(it, cx));
            let load = utilisation + drain_time / base_rtt;
            if load > highest {
                busiest = HopLoad { utilisation, drain_time, pint_code: 0 };
                highest = load;
                busiest_link = Some(link);
            }
        }
        if let Some(link) = busiest_link {
            let of_acks = cx.acks_on(link) as f32 / cx.board.link(link).capacity as f32;
            busiest.utilisation = (busiest.utilisation + of_acks).min(1.0);
        }
        if let Some(encoding) = cx.net.fabric.needs.pint {
            let period = cx.net.fabric.base_rtt.as_picos() as f32;
            let weight = (steps * cx.step.length as f32 / period).min(1.0);
            self.smoothed += weight * (busiest.utilisation - self.smoothed);
            // An average lags behind its queue, so it is shown whole.
            let loads = links.iter().map(|&link| {
                let [utilisation, queue] = cx.board.queue(link, class).port_load.now(cx);
                utilisation.max(self.smoothed) + queue
            });
            busiest.pint_code = encoding.encode(loads.fold(0.0, f32::max).into(), random.unit());
        }
        busiest
    }
}
