//! How far packets and the fluid model have drifted apart by the time at which the next span takes over.

use std::collections::BTreeMap;

use fabric_model::Experiment;
use fabric_model::ids::{MessageId, TagId};
use fabric_model::units::{Duration, Time};
use fabric_model::workload::{Load, launch_of};
use fabric_records::{Drift, Inheritance};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::ledger::{Progress, Work};
use super::units::Unit;

/// A flow file may have a tag for every message. In a run with more tags than this, all have one drift.
const MAX_TAGS: usize = 64;

/// By how many picoseconds packets are behind the fluid model. It is negative if they are ahead.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Lag(pub i64);

impl Lag {
    pub fn between(fluid: Time, packets: Time) -> Self {
        Self(packets.elapsed().as_picos().wrapping_sub(fluid.elapsed().as_picos()) as i64)
    }

    pub fn added_to(self, duration: Duration) -> Duration {
        Duration::from_picos(duration.as_picos().saturating_add_signed(self.0))
    }

    pub fn delayed(self, time: Time) -> Time {
        Time::ZERO + self.added_to(time.elapsed())
    }
}

/// What one span or several hand on about a unit that the fluid model still has under way.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Carry {
    /// How much later packets have come as far as the fluid model.
    pub lag: Lag,
    /// The part of that by which they began later.
    pub late_start: Lag,
    /// When packets first worked on it.
    pub began: Time,
}

impl Carry {
    pub const NONE: Self = Self { lag: Lag(0), late_start: Lag(0), began: Time::NEVER };

    pub fn then(self, later: Self) -> Self {
        Self {
            lag: Lag(self.lag.0 + later.lag.0),
            late_start: Lag(self.late_start.0 + later.late_start.0),
            began: self.began.min(later.began),
        }
    }

    /// Returns how much longer packets have taken.
    pub fn excess(self) -> Lag {
        Lag(self.lag.0 - self.late_start.0)
    }
}

/// One span under both engines.
pub(super) struct Comparison<'a> {
    pub experiment: &'a Experiment,
    pub from: Time,
    /// The fluid model when the next span takes over from it.
    pub fluid: &'a Progress,
    /// The packets at the same instant, and when they had caught up.
    pub packets: [&'a Progress; 2],
}

/// One unit under both engines.
pub(super) struct Compared {
    pub unit: Unit,
    pub fluid: Work,
    pub packets: Work,
    /// When each engine set about it, and when it had done the fluid model's part.
    pub starts: [Time; 2],
    pub ends: [Time; 2],
    /// The share of the packets' slices that are of that part.
    pub share: f64,
}

/// Returns when the last rank of a job began this `unit`, if all have.
pub(super) fn last_start(unit: Unit, work: &Work, loads: &[Load]) -> Option<Time> {
    let Unit::Collective(id) = unit else { return None };
    let ranks = launch_of(loads, MessageId(id))?.communicator.ranks();
    (work.ranks >= ranks).then_some(work.last_start)
}

/// Returns whether some ranks of a job wait in this `unit` for others to begin it.
pub(super) fn is_gathering(unit: Unit, work: &Work, loads: &[Load]) -> bool {
    matches!(unit, Unit::Collective(_))
        && work.ranks > 0
        && work.is_under_way
        && last_start(unit, work, loads).is_none()
}

impl Comparison<'_> {
    /// Returns the units that the fluid model has worked on, in order.
    pub fn units(&self) -> Vec<Compared> {
        let all = self.fluid.units.iter().filter_map(|(&unit, &fluid)| self.compare(unit, fluid));
        let (mut all, loads) =
            (Vec::from_iter(all.sorted_by_key(|it| it.unit)), &self.experiment.fabric.loads);
        // An iteration of `[[training]]` is timed from the start of its first rank, which may then wait for the others to end the
        // iteration before. Packets are as far ahead or behind in that wait as they are in that iteration.
        let mut moving = None::<(MessageId, Lag)>;
        for it in all.iter_mut().filter(|it| it.unit.is_of_training(loads)) {
            let load = it.unit.load(loads).expect("it is of training").first_id;
            if it.uses_network() {
                moving = Some((load, it.lag()));
            } else if let Some((_, lag)) =
                moving.filter(|own| own.0 == load && it.fluid.is_under_way)
            {
                it.ends[1] = lag.delayed(it.ends[0]);
            }
        }
        all
    }

    fn compare(&self, unit: Unit, fluid: Work) -> Option<Compared> {
        let (loads, seam) = (&self.experiment.fabric.loads, self.fluid.now);
        let packets = *self.packets[1].units.get(&unit)?;
        let last_starts = [fluid, packets].map(|it| last_start(unit, &it, loads));
        let starts = match last_starts {
            [Some(fluid), Some(packets)] => [fluid, packets].map(|it| it.max(self.from)),
            _ => [fluid.posted, packets.posted],
        };
        let end = if packets.is_under_way { packets.seen } else { packets.delivered };
        let compared = |ends, share| Some(Compared { unit, fluid, packets, starts, ends, share });
        if !fluid.is_under_way {
            return compared([fluid.delivered, packets.delivered], 1.0);
        }
        if packets.bytes <= 0 {
            let share = (seam - packets.posted).ratio(end - packets.posted);
            return compared([seam; 2], if share.is_nan() { 0.0 } else { share.min(1.0) });
        }
        let share = (fluid.bytes as f64 / packets.bytes as f64).clamp(0.0, 1.0);
        if fluid.bytes <= 0 || is_gathering(unit, &fluid, loads) {
            return compared([seam; 2], share);
        }
        let start = starts[1].min(end);
        if end <= seam || start >= seam {
            return compared([seam, start + (end - start).scaled(share)], share);
        }
        let at_seam = self.packets[0].units.get(&unit).map_or(0, |it| it.bytes).max(0);
        let pace = |time: Duration, bytes: i64| time.as_picos() as f64 / bytes.max(1) as f64;
        let after = pace(end - seam, packets.bytes - at_seam);
        // Ranks may have waited for a straggler until just before the seam.
        let before = pace(seam - start, at_seam).min(after);
        let missing = (fluid.bytes - at_seam) as f64;
        let lag = Lag((missing * if missing > 0.0 { after } else { before }) as i64);
        compared([seam, lag.delayed(seam).clamp(start, end)], share)
    }
}

impl Compared {
    pub fn lag(&self) -> Lag {
        Lag::between(self.ends[0], self.ends[1])
    }

    /// Returns what the next span must know, if the fluid model has not ended the unit.
    pub fn carry(&self) -> Option<Carry> {
        let has_moved =
            self.ends[0] != self.ends[1] && self.starts.iter().all(|&it| it != Time::NEVER);
        let late_start =
            if has_moved { Lag::between(self.starts[0], self.starts[1]) } else { Lag(0) };
        let began = self.packets.began.min(self.ends[1]);
        self.fluid.is_under_way.then(|| Carry { lag: self.lag(), late_start, began })
    }

    fn uses_network(&self) -> bool {
        self.fluid.bytes > 0 && self.packets.bytes > 0
    }
}

/// Returns the drift of each tag, given how the rates differ that some have `inherited`.
pub(super) fn by_tag(
    units: &[Compared],
    inherited: &[(TagId, Inheritance)],
    Experiment { tags, fabric, .. }: &Experiment,
) -> BTreeMap<String, Drift> {
    let name = |tag: TagId| tags.get(tag.0 as usize).filter(|_| tags.len() <= MAX_TAGS);
    let groups =
        units.iter().filter(|it| it.uses_network()).into_group_map_by(|it| name(it.fluid.tag));
    let of_tag = |(tag, units): (Option<&String>, Vec<&Compared>)| {
        let times = |it: &&Compared| {
            let has_skew = it.unit.is_of_training(&fabric.loads);
            let starts = if has_skew { [it.fluid.began, it.packets.began] } else { it.starts };
            [0, 1].map(|n| (it.ends[n] - starts[n]).as_nanos())
        };
        let latest = units.iter().max_set_by_key(|it| it.ends[0]);
        let own = inherited.iter().filter(|it| name(it.0) == tag).map(|it| it.1);
        let drift = Drift {
            fluid_ns: units.iter().map(times).map(|[fluid, _]| fluid).sum(),
            packets_ns: units.iter().map(times).map(|[_, packets]| packets).sum(),
            apart_ns: units.iter().map(times).map(|[a, b]| a.abs_diff(b)).sum(),
            lag_ns: latest.iter().map(|it| it.lag().0 / 1000).sum::<i64>() / latest.len() as i64,
            inherited: own.max_by(|a, b| a.rates_apart.total_cmp(&b.rates_apart)),
        };
        (tag.cloned().unwrap_or_default(), drift)
    };
    groups.into_iter().map(of_tag).collect()
}

/// Returns the latest iteration of each load of `[[training]]`, with the first id of that load and its lag.
pub(super) fn of_training(units: &[Compared], loads: &[Load]) -> Vec<(u64, Unit, Lag)> {
    let own = units.iter().filter(|it| it.uses_network() && it.unit.is_of_training(loads));
    let latest =
        BTreeMap::from_iter(own.filter_map(|it| Some((it.unit.load(loads)?.first_id.0, it))));
    latest.into_iter().map(|(load, it)| (load, it.unit, it.lag())).collect()
}
