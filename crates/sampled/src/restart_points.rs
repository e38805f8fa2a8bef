//! Saved states of the fluid model, from which any time of the run is soon reached again.
//!
//! The model is deterministic, so these only save time. No result depends on which of them exist, and so the
//! clock may decide that.

use std::sync::Arc;
use std::time::Instant;

use fabric_fluid::Fluid;
use fabric_model::units::Time;
use serde::{Deserialize, Serialize};

/// The pass runs for this many times as long as a point took, before it takes the next. Points and replays then
/// cost about the same; see `journal/300-the-cost-of-a-window.md`.
const RUN_TIME_PER_POINT_TIME: u32 = 12;

/// If other machines do the windows, their points may take this share of the free memory, since a checkpoint copies them once
/// more. That has to be sent to the servers, so they take at most so many bytes. See `journal/2090-a-pass-that-waits-for-windows.md`.
const SHARE_OF_FREE_MEMORY: f64 = 0.125;
const MAX_BYTES_FOR_HELPERS: usize = 3 << 30;

/// The most bytes that points which only save replays take in a checkpoint. Fewer points only make the replays of a resumed run longer.
const MAX_SAVED_BYTES: usize = 96 << 20;

/// More points than this would save too little of the replays.
const MAX_POINTS: usize = 256;

/// States of one run, in order of time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RestartPoints {
    points: Vec<Point>,
    /// The seconds that the pass has run since the last point, times its threads.
    pub work_since: f64,
    #[serde(skip)]
    next_at: Option<Instant>,
    /// The bytes that they may take, if that is more than usual.
    #[serde(skip)]
    room: usize,
}

#[derive(Clone, Serialize, Deserialize)]
struct Point {
    at: Time,
    /// The work between the point before and this one.
    work_before: f64,
    #[serde(serialize_with = "serialize_bytes", deserialize_with = "deserialize_bytes")]
    state: Arc<[u8]>,
}

impl RestartPoints {
    /// Lets them take a share of so many `free` bytes, so that the pass can go on while other machines do many windows.
    pub fn make_room_for_helpers(&mut self, free: u64) {
        self.room = ((free as f64 * SHARE_OF_FREE_MEMORY) as usize).min(MAX_BYTES_FOR_HELPERS);
    }

    /// Takes the points of a checkpoint.
    pub fn restore(&mut self, saved: Self) {
        *self = Self { room: self.room, ..saved };
    }

    /// Returns the most memory that they take, unless a single one is larger.
    fn max_bytes(&self) -> usize {
        self.room.max(fabric_engine::MemoryNeeds::for_saved_states() as usize)
    }

    /// Keeps the state of `fluid`, if a point is due.
    pub fn offer(&mut self, fluid: &Fluid<'_>, threads: usize) {
        if self.next_at.is_none_or(|at| at <= Instant::now()) {
            self.take(fluid, threads);
        }
    }

    pub fn take(&mut self, fluid: &Fluid<'_>, threads: usize) {
        let began = Instant::now();
        self.add(fluid.now(), fluid.state().pack(threads).into());
        self.next_at = Some(Instant::now() + began.elapsed() * RUN_TIME_PER_POINT_TIME);
    }

    fn add(&mut self, at: Time, state: Arc<[u8]>) {
        self.points.push(Point { at, work_before: std::mem::take(&mut self.work_since), state });
        self.thin_to(self.max_bytes());
    }

    /// Returns those of the points that a checkpoint keeps.
    pub fn thinned(&self) -> Self {
        let mut kept = self.clone();
        kept.thin_to(MAX_SAVED_BYTES);
        kept
    }

    /// Returns whether they take more than a checkpoint should give them.
    pub fn are_many_to_save(&self) -> bool {
        self.points.iter().map(|it| it.state.len()).sum::<usize>() > MAX_SAVED_BYTES
    }

    /// Drops every point that is not the last up to one of these `times`.
    pub fn keep_for(&mut self, times: impl Iterator<Item = Time>) {
        let needed = Vec::from_iter(times.filter_map(|time| Some(self.point_for(time)?.at)));
        self.points.retain(|point| needed.contains(&point.at));
    }

    /// Drops the points that save the least work for their size, until the rest fit.
    fn thin_to(&mut self, max_bytes: usize) {
        let points = &mut self.points;
        while points.len() > MAX_POINTS
            || points.iter().map(|it| it.state.len()).sum::<usize>() > max_bytes
        {
            let worth = |[point, next]: &[Point; 2]| {
                point.work_before * next.work_before / point.state.len() as f64
            };
            let worths = points.array_windows().map(worth).enumerate();
            let Some((index, _)) = worths.min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
            let dropped = points.remove(index);
            points[index].work_before += dropped.work_before;
        }
    }

    /// Returns the packed state of the last point up to `time`, or no bytes if there is none.
    pub fn last_until(&self, time: Time) -> Arc<[u8]> {
        self.point_for(time).map(|point| point.state.clone()).unwrap_or_default()
    }

    fn point_for(&self, time: Time) -> Option<&Point> {
        self.points.iter().rfind(|point| point.at <= time)
    }

    /// Returns whether another point might make it drop one.
    pub fn is_nearly_full(&self) -> bool {
        let sizes = || self.points.iter().map(|it| it.state.len());
        sizes().sum::<usize>() + 2 * sizes().max().unwrap_or(0) > self.max_bytes()
    }
}

fn serialize_bytes<S: serde::Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

fn deserialize_bytes<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Arc<[u8]>, D::Error> {
    <&[u8]>::deserialize(from).map(Arc::from)
}

#[cfg(test)]
mod tests {
    use fabric_model::units::Duration;

    use super::*;

    #[test]
    fn the_points_that_are_kept_stay_evenly_spread_over_the_work() {
        let mut points = RestartPoints::default();
        for micros in 0..10 * MAX_POINTS as u64 {
            points.work_since += 1.0;
            points.add(Time::ZERO + Duration::from_micros(micros), Arc::new([0]));
        }
        assert_eq!(points.points.len(), MAX_POINTS);
        assert!(points.points.iter().all(|it| it.work_before <= 20.0));
    }

    #[test]
    fn the_points_of_windows_on_helpers_have_room_by_the_free_memory_also_after_a_restore() {
        let state = Arc::<[u8]>::from(vec![0; 64 << 20]);
        let held = [0, 16 << 30, 1 << 40].map(|free| {
            let (mut points, mut added) = (RestartPoints::default(), 0);
            points.make_room_for_helpers(free);
            points.restore(RestartPoints::default());
            while !points.is_nearly_full() {
                added += 1;
                points.add(Time::ZERO + Duration::from_micros(added), state.clone());
                assert_eq!(points.points.len() as u64, added);
            }
            added
        });
        assert!(held[0] <= 15 && held[1..] == [31, 47], "{held:?}");
    }
}
