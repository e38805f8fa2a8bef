//! The reasons to begin a window during the pass, in a run that cannot [look back](Budget::can_look_back).
//!
//! They stand in for the `candidates`, which need the end of the pass. Reads are known in advance. Each
//! tag's traffic and the worst congestion are met as they come.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use fabric_fluid::{Fluid, Signals};
use fabric_model::Experiment;
use fabric_model::units::Time;
use fabric_model::workload::{LoadKind, Reads};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::budget::Budget;

/// The default budget has windows for so many reads of each load.
const READS: f64 = 2.0;

/// At most so many loads of reads get windows of their own, and at most so many tags get one whatever it costs.
const MAX_READ_LOADS: usize = 4;
const MAX_FIRST_WINDOWS: u32 = 12;

/// So many hosts are asked for their tags after each slot.
const HOSTS_ASKED: usize = 512;

/// A tag wants a window when it has been seen in so many slots, and again whenever that count has grown so manyfold.
const FIRST_SIGHTINGS: u64 = 2;
const GROWTH_OF_SIGHTINGS: u64 = 8;

/// Congestion wants a window if it is this many times the worst that any window has had, and is at least this share
/// of the worst so far.
const WORSE_THAN_WINDOWS: f64 = 1.25;
const SHARE_OF_WORST: f64 = 0.8;

/// What each of [`levels_of`] is a sign of.
const CONGESTION: [&str; 4] = ["lost packets", "a deep queue", "many pauses", "a long pause"];

#[derive(Serialize, Deserialize)]
pub(crate) struct Triggers {
    /// The events that are known in advance and are still to come, the last first, with the purposes of their windows.
    scheduled: Vec<(Time, String)>,
    /// The tags whose traffic is to have windows, by id.
    tags: BTreeMap<u32, Sightings>,
    first_windows: u32,
    slots: usize,
    /// The worst of each kind of [`CONGESTION`] so far, and in windows.
    worst: [f64; 4],
    worst_in_windows: [f64; 4],
}

#[derive(Serialize, Deserialize)]
struct Sightings {
    count: u64,
    /// The count at which the tag next wants a window.
    due: u64,
}

/// What the windows so far leave open.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Room {
    /// A window is open already.
    InWindow,
    /// The budget is used up, so only a tag that has had no window gets one.
    OnlyForFirsts,
    ForAny,
}

impl Triggers {
    /// The `tags` are the ids of those that can decide a requirement.
    pub fn new(experiment: &Experiment, tags: &[u32], budget: Budget) -> Self {
        let fabric = &experiment.fabric;
        let scaled = |count: f64| (count * budget.asked / budget.default).ceil() as usize;
        let mut scheduled = Vec::new();
        let reads = fabric.loads.iter().filter_map(|load| match &load.kind {
            LoadKind::Reads(reads) if tags.contains(&load.tag.0) => Some((load.tag.0, reads)),
            _ => None,
        });
        for (tag, reads) in reads.take(MAX_READ_LOADS) {
            let purpose = format!("a slow read of {}", experiment.tags[tag as usize]);
            let bursts = longest_bursts(reads, experiment).take(scaled(READS));
            scheduled.extend(bursts.map(|time| (time, purpose.clone())));
        }
        scheduled.sort_by_key(|&(time, _)| Reverse(time));
        let tags = tags.iter().map(|&tag| (tag, Sightings { count: 0, due: FIRST_SIGHTINGS }));
        let (worst, worst_in_windows) = Default::default();
        Self {
            scheduled,
            tags: tags.collect(),
            first_windows: 0,
            slots: 0,
            worst,
            worst_in_windows,
        }
    }

    /// Removes and returns the next event that is known in advance, if it comes `before` that time.
    pub fn take_scheduled(&mut self, before: Time) -> Option<(Time, String)> {
        self.scheduled.pop_if(|(time, _)| *time < before)
    }

    /// Takes note of a slot that has just ended with these `signals`. Returns the purpose of a window that is to
    /// begin now, if one is.
    pub fn after_slot(
        &mut self,
        signals: &Signals,
        fluid: &Fluid<'_>,
        room: Room,
        experiment: &Experiment,
    ) -> Option<String> {
        self.slots += 1;
        let stride = experiment.fabric.topology.node_count().div_ceil(HOSTS_ASKED);
        let seen =
            fluid.tags_under_way(stride, self.slots).map(|tag| tag.0).dedup().sorted().dedup();
        let seen = Vec::from_iter(seen.filter(|tag| self.tags.contains_key(tag)));
        let mut purpose = self.worse_congestion(signals, room).map(str::to_owned);
        for tag in &seen {
            let sightings = self.tags.get_mut(tag).expect("the others were left out");
            sightings.count += 1;
            let is_first =
                sightings.due == FIRST_SIGHTINGS && self.first_windows < MAX_FIRST_WINDOWS;
            let has_room = room == Room::ForAny || (room == Room::OnlyForFirsts && is_first);
            if purpose.is_none() && has_room && sightings.count >= sightings.due {
                self.first_windows += u32::from(is_first);
                purpose = Some(format!("traffic of {}", experiment.tags[*tag as usize]));
            }
        }
        if room == Room::InWindow || purpose.is_some() {
            for (_, sightings) in self.tags.iter_mut().filter(|(tag, _)| seen.contains(tag)) {
                sightings.due = sightings.count * GROWTH_OF_SIGHTINGS;
            }
        }
        purpose
    }

    fn worse_congestion(&mut self, signals: &Signals, room: Room) -> Option<&'static str> {
        let levels = levels_of(signals);
        for (kind, level) in levels.into_iter().enumerate() {
            self.worst[kind] = self.worst[kind].max(level);
            if room == Room::InWindow {
                self.worst_in_windows[kind] = self.worst_in_windows[kind].max(level);
            }
        }
        let wants_window = |&kind: &usize| {
            levels[kind] > self.worst_in_windows[kind] * WORSE_THAN_WINDOWS
                && levels[kind] >= self.worst[kind] * SHARE_OF_WORST
        };
        (0..levels.len())
            .find(wants_window)
            .filter(|_| room == Room::ForAny)
            .map(|it| CONGESTION[it])
    }
}

fn levels_of(signals: &Signals) -> [f64; 4] {
    let Signals { lost_packets, deepest_queue, pauses, longest_pause, .. } = *signals;
    [lost_packets, deepest_queue.0, pauses, longest_pause.as_picos()].map(|it| it as f64)
}

/// A *burst* is a series of reads that would keep one client's links busy without a break. This returns when each
/// begins, the longest first. Among equals the later comes first, because its senders have the longer history.
fn longest_bursts(reads: &Reads, experiment: &Experiment) -> impl Iterator<Item = Time> {
    let fabric = &experiment.fabric;
    let (mut bursts, mut last_of_client) = (Vec::new(), BTreeMap::new());
    for read in reads.reads.iter().take_while(|read| read.at < fabric.settings.stop_time()) {
        let ports = fabric.topology.ports(read.client);
        let on_one_port = ports[0].cable.rate.byte_time().times(reads.bytes);
        let time = on_one_port.scaled(f64::from(reads.fan_in) / ports.len() as f64);
        let (burst, until) = last_of_client.entry(read.client).or_insert((0, Time::ZERO));
        if *until <= read.at {
            *burst = bursts.len();
            bursts.push((0, read.at));
        }
        bursts[*burst].0 += 1;
        *until = read.at.max(*until) + time;
    }
    bursts.into_iter().sorted().rev().map(|(_, from)| from)
}
