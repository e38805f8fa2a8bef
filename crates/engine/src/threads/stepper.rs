//! One thread's shard, kept in step with the others.
//!
//! There is no meeting. Each band runs as far as the clocks of the bands that it hears from allow
//! (Chandy and Misra, 1979), so a short cable holds back only those at its two ends.

use std::sync::atomic::{AtomicBool, Ordering};

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::topology::Tier;
use fabric_model::units::{Duration, Time};

use super::hearing::Hearing;
use super::patience::Patience;
use super::post::Post;
use super::seat::Seat;
use super::stopwatch::Stopwatch;
use crate::lookahead::{BANDS, HOSTS};
use crate::origin::Origin;
use crate::partition::Partition;
use crate::shard::Shard;

pub(super) struct Stepper<'a> {
    pub shard: Shard<'a>,
    post: Post,
    seat: Seat,
    hearing: [Hearing; BANDS.len()],
    /// A band whose cables are much longer than another's has time in hand. It runs when there is
    /// nothing else to do, in slices this long, so that those who wait for the other need not.
    slices: [Option<Duration>; BANDS.len()],
    announced: [Time; BANDS.len()],
    /// Set if another thread has panicked, and will never catch up.
    is_abandoned: &'a AtomicBool,
}

impl<'a> Stepper<'a> {
    pub fn new(
        fabric: &'a Fabric,
        partition: &Partition,
        nodes: Vec<(NodeId, Origin)>,
        post: Post,
        is_abandoned: &'a AtomicBool,
    ) -> Self {
        let shard = Shard::new(fabric, partition, nodes);
        let hearing = std::array::from_fn(|band| Hearing::new(shard.outside_sources(band)));
        let mut lookaheads = hearing.each_ref().map(Hearing::shortest_lookahead);
        // Hosts keep in step with their leaves, whoever else they hear from.
        lookaheads[HOSTS] = None;
        let slice = lookaheads.iter().flatten().min().map(|&shortest| shortest * 2);
        let slices = lookaheads.map(|own| slice.filter(|&slice| own > Some(slice * 2)));
        Self {
            seat: Seat::default(),
            shard,
            post,
            hearing,
            slices,
            announced: BANDS.map(|_| Time::ZERO),
            is_abandoned,
        }
    }

    /// Runs until `until`, and takes in all that the others send until then. Nothing is due
    /// anywhere before `from`. Returns how long it was at work.
    pub fn run(&mut self, from: Time, until: Time) -> std::time::Duration {
        self.seat.settle();
        self.shard.skip_idle_time(from.min(until));
        let (mut patience, mut stopwatch) = (Patience::default(), Stopwatch::default());
        stopwatch.start();
        while !self.shard.has_reached(until) {
            let mut has_worked = false;
            for band in 0..BANDS.len() {
                let end = match self.slices[band] {
                    None => self.next_window(band, from, until),
                    Some(_) if has_worked => None,
                    Some(slice) => self.next_slice(band, from, until, slice),
                };
                if let Some(end) = end {
                    stopwatch.start();
                    has_worked |=
                        self.shard.advance(band, end, &mut |to, it| self.post.send(to, it));
                }
                self.announce(band);
            }
            if has_worked {
                patience = Patience::default();
            } else {
                if self.post.parts() > 1 {
                    stopwatch.stop();
                }
                let limit = self.hearing.iter().map(Hearing::limit).fold(until, Time::min);
                self.shard.skip_idle_time(limit);
                self.wait(&mut patience);
            }
        }
        stopwatch.stop();
        (0..BANDS.len()).for_each(|band| self.announce(band));
        for part in 0..self.post.parts() {
            while (0..BANDS.len()).any(|band| self.post.clock(part, band) < until) {
                self.wait(&mut patience);
            }
            self.post.collect(part, |arrival| self.shard.accept(arrival));
        }
        stopwatch.total()
    }

    /// How far `band` can run now, if that is worth a window. Its mail until then is collected.
    fn next_window(&mut self, band: usize, from: Time, until: Time) -> Option<Time> {
        let (clock, hearing) = (self.shard.clock(band), &mut self.hearing[band]);
        let wanted = self.shard.horizon(band).min(until);
        // Notices hold hosts to steps of half the length that their leaves allow. Unless the leaves
        // wait to be overtaken, every switch takes the short steps too.
        let awaits_hosts = BANDS[band] == Tier::Leaf && self.shard.clock(HOSTS) <= clock;
        if wanted <= clock || awaits_hosts {
            return None;
        }
        let least = (clock + hearing.least_window()).min(wanted);
        let accept = |arrival| self.shard.accept(arrival);
        let end = hearing.listen(&mut self.post, from, least..=wanted, accept);
        (end >= least).then_some(end.min(wanted))
    }

    /// The same, but no more than a `slice` of it.
    fn next_slice(
        &mut self,
        band: usize,
        from: Time,
        until: Time,
        slice: Duration,
    ) -> Option<Time> {
        let clock = self.shard.clock(band);
        let allowed = self.hearing[band].limit().min(self.shard.horizon(band)).min(until);
        let end = if allowed > clock { allowed } else { self.next_window(band, from, until)? };
        Some(end.min(clock + slice))
    }

    fn announce(&mut self, band: usize) {
        let clock = self.shard.clock(band);
        if std::mem::replace(&mut self.announced[band], clock) < clock {
            let mut patience = Patience::default();
            while !self.post.flush() {
                self.wait(&mut patience);
            }
            self.post.announce(band, clock);
        }
    }

    fn wait(&mut self, patience: &mut Patience) {
        if patience.wait() {
            self.seat.settle();
            // Whoever it waits for may itself be waiting for room in a ring.
            for part in 0..self.post.parts() {
                self.post.collect(part, |arrival| self.shard.accept(arrival));
            }
            let is_abandoned = self.is_abandoned.load(Ordering::Relaxed);
            assert!(!is_abandoned, "another thread of this run has panicked");
        }
    }
}
