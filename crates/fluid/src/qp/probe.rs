//! Reads in-band telemetry off the links of a QP's route.

use std::hint::select_unpredictable;

use fabric_model::random::Random;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::telemetry::HopLoad;
use crate::board::{LinkCell, LinkId};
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

/// What telemetry shows to the ACKs of one step.
#[derive(Default)]
pub(super) struct Reading {
    pub busiest: HopLoad,
    /// Under PINT, the code of the highest load. There is then no `busiest` link.
    pub pint_code: u16,
    /// The other direction of the busiest link, whose load counts too. The next reading will probably need it again.
    pub reverse: LinkId,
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

    /// Returns the load of the busiest of these `links`, for a QP with this `base_rtt` and `stride`.
    pub fn read(
        &mut self,
        links: &[LinkId],
        class: u8,
        (base_rtt, is_round, stride): (f32, bool, u8),
        random: &mut Random,
        cx: &Context<'_>,
    ) -> Reading {
        let step = cx.step.number;
        if self.sent.is_empty() {
            self.begin(links, cx);
        }
        let steps = (step - std::mem::replace(&mut self.step, step)) as i64 as f32;
        if let Some(encoding) = cx.net.fabric.needs.pint {
            let highest = self.highest_average(links, class, (steps, is_round), cx);
            let pint_code = encoding.encode(highest.into(), random.unit());
            return Reading { pint_code, ..Reading::default() };
        }
        // Loads are not negative, so their bits have their order. Of equal loads, the first counts.
        let (mut highest, mut busiest) = (0, [0; 4]);
        for (&link, earlier) in links.iter().zip(&mut self.sent) {
            let cell = cx.board.link(link);
            let utilisation = utilisation(cell, earlier, (steps, is_round), cx);
            let least = cell.random_queue.drain_time(utilisation, cell.capacity as i64 as f32, cx);
            let mut drain_times = [if least > 0.0 { least } else { 0.0 }; 2];
            if cell.was_served(&cx.step) {
                let shown = cx.board.queue(link, class).shown.drain_times(base_rtt, cx);
                drain_times = shown.map(|it| it.max(least));
            }
            let load = (utilisation + drain_times[1] / base_rtt).to_bits();
            let hop =
                [link, utilisation.to_bits(), drain_times[0].to_bits(), drain_times[1].to_bits()];
            busiest = std::array::from_fn(|it| {
                select_unpredictable(load > highest, hop[it], busiest[it])
            });
            highest = highest.max(load);
        }
        if highest == 0 {
            return Reading::default();
        }
        let [_, since_last, drain_times @ ..] = busiest.map(f32::from_bits);
        let (link, has_had_break) = (busiest[0], steps > f32::from(stride));
        let cell = cx.board.link(link);
        let recent = match has_had_break {
            true if drain_times[1] > 0.0 && cell.was_served(&cx.step) => 1.0,
            true => cell.load.in_step(&cx.step) as f32 / cell.capacity as f32,
            false => since_last,
        };
        let of_acks = share_of_acks(link, cx);
        let [utilisation_before, utilisation] =
            [since_last, recent].map(|it| (it + of_acks).min(1.0));
        let busiest = HopLoad { utilisation_before, utilisation, drain_times };
        Reading { busiest, pint_code: 0, reverse: cell.reverse }
    }

    /// Takes the readings that the step before this one would have had.
    #[cold]
    fn begin(&mut self, links: &[LinkId], cx: &Context<'_>) {
        let meters = links.iter().map(|&link| &cx.board.link(link).load);
        self.sent =
            meters.map(|it| it.up_to(&cx.step).saturating_sub(it.in_step(&cx.step))).collect();
        self.step = cx.step.number - 1;
    }

    /// Returns the highest load of these `links` under PINT. The last reading was so many `steps` ago.
    #[inline(never)]
    fn highest_average(
        &mut self,
        links: &[LinkId],
        class: u8,
        (steps, is_round): (f32, bool),
        cx: &Context<'_>,
    ) -> f32 {
        if self.averages.len() != links.len() {
            let known = self.averages.iter().copied().chain(std::iter::repeat(0.0));
            self.averages = known.take(links.len()).collect();
        }
        let period = cx.net.fabric.base_rtt.as_picos() as f32;
        let (weight, mut highest) = ((steps * cx.step.length as f32 / period).min(1.0), 0_f32);
        for ((&link, earlier), average) in links.iter().zip(&mut self.sent).zip(&mut self.averages)
        {
            let of_data = utilisation(cx.board.link(link), earlier, (steps, is_round), cx);
            *average += weight * ((of_data + share_of_acks(link, cx)).min(1.0) - *average);
            let [when_served, of_queue] = cx.board.queue(link, class).port_load.now(cx);
            highest = highest.max(when_served.max(*average) + of_queue);
        }
        highest
    }
}

/// Returns the share of a link that data has taken in the `steps` since its `earlier` reading, and renews that. A round
/// counts only this step.
#[inline(always)]
fn utilisation(
    cell: &LinkCell,
    earlier: &mut u64,
    (steps, is_round): (f32, bool),
    cx: &Context<'_>,
) -> f32 {
    let total = cell.load.up_to(&cx.step);
    let since_last = total.saturating_sub(std::mem::replace(earlier, total));
    let (sent, over) =
        if is_round { (cell.load.in_step(&cx.step), 1.0) } else { (since_last, steps) };
    (sent as i64 as f32 / (cell.capacity as i64 as f32 * over)).min(1.0)
}

/// Returns the share of a `link` that ACKs take.
#[inline]
fn share_of_acks(link: LinkId, cx: &Context<'_>) -> f32 {
    cx.acks_on(link) as f32 / cx.board.link(link).capacity as i64 as f32
}
