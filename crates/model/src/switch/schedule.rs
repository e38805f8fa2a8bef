//! Which ports have a frame to send when their present one ends, and whether timers wake them for it.

use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};

use super::wake_timers::WakeTimers;
use crate::ids::PortId;
use crate::port::Port;
use crate::units::Time;

const WORD_BITS: usize = u64::BITS as usize;

/// The wakes of a switch's ports. They are either *lazy*, or *timed*. See `departures.rs`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Schedule {
    /// No lazy wake is due before this time. It is never while the wakes are timed.
    first_lazy: Time,
    is_timed: bool,
    /// A bit for each port that has a wake. It is cleared late, so a port may have it and no wake.
    waiting: Box<[u64]>,
    /// It is empty while the wakes are lazy.
    timers: WakeTimers,
}

impl Schedule {
    pub fn new(ports: usize) -> Self {
        let waiting = vec![0; ports.div_ceil(WORD_BITS)].into();
        Self { first_lazy: Time::NEVER, is_timed: false, waiting, timers: WakeTimers::new() }
    }

    pub fn is_timed(&self) -> bool {
        self.is_timed
    }

    /// Returns a time before which no lazy wake is due.
    pub fn first_lazy(&self) -> Time {
        self.first_lazy
    }

    pub fn next_timer(&self) -> Time {
        self.timers.next_time()
    }

    /// Removes and returns the earliest timed wake, if it is due by `now`.
    #[inline(always)]
    pub fn take_due(&mut self, now: Time) -> Option<PortId> {
        let port = self.timers.take_due(now)?;
        self.waiting[port.index() / WORD_BITS] &= !bit_of(port);
        Some(port)
    }

    /// Sets a wake for the end of the present frame of `port`, if another is waiting.
    #[inline(always)]
    pub fn wake_for_work(&mut self, port: PortId, link: &mut Port, now: Time) {
        if !link.has_work() {
            return;
        }
        if !self.is_timed {
            self.wake_lazily(port, link);
        } else if let Some(at) = link.set_wake() {
            self.waiting[port.index() / WORD_BITS] |= bit_of(port);
            self.timers.add(at, port, now);
        }
    }

    /// Does as [`Self::wake_for_work`], if the wakes are lazy and another frame is waiting.
    #[inline(always)]
    pub fn wake_lazily(&mut self, port: PortId, link: &mut Port) {
        link.set_wake();
        self.first_lazy = self.first_lazy.min(link.free_at());
        self.waiting[port.index() / WORD_BITS] |= bit_of(port);
    }

    /// Iterates over the ports that may have a wake.
    pub fn waiting(&self) -> impl Iterator<Item = PortId> {
        self.waiting.iter().enumerate().flat_map(|(number, &bits)| Group { number, bits })
    }

    /// Begins a pass over all lazy wakes, and returns how many groups of ports it must take.
    #[inline(always)]
    pub fn begin_pass(&mut self) -> usize {
        self.first_lazy = Time::NEVER;
        self.waiting.len()
    }

    /// Returns the `ports` of the group with this `number` whose wakes are due before `until`.
    #[inline(always)]
    pub fn take_lazy(&mut self, number: usize, ports: &[Port], until: Time) -> Group {
        let mut due = Group { number, bits: self.waiting[number] };
        for port in due {
            self.note_next(&mut due, port, ports[port.index()].wake_time(), until);
        }
        due
    }

    /// Notes during a pass that the next wake of `port` is `at` this time, or never. It stays among those
    /// that are `due` if that is before `until`. That is unpredictable, so this does not branch.
    #[inline(always)]
    pub fn note_next(&mut self, due: &mut Group, port: PortId, at: Time, until: Time) {
        due.bits &= !select_unpredictable(at < until, 0, bit_of(port));
        self.waiting[due.number] &= !select_unpredictable(at == Time::NEVER, bit_of(port), 0);
        self.first_lazy = self.first_lazy.min(select_unpredictable(at < until, Time::NEVER, at));
    }

    /// Gives each of the wakes of the `ports` a timer. None may be due before `now`.
    pub fn make_timed(&mut self, ports: &[Port], now: Time) {
        (self.is_timed, self.first_lazy) = (true, Time::NEVER);
        for (number, &bits) in self.waiting.iter().enumerate() {
            for port in (Group { number, bits }) {
                let at = ports[port.index()].wake_time();
                if at != Time::NEVER {
                    self.timers.add(at, port, now);
                }
            }
        }
    }

    pub fn make_lazy(&mut self) {
        (self.is_timed, self.first_lazy) = (false, self.timers.next_time());
        self.timers.clear();
    }

    /// Returns whether none of the `ports` would miss its wake.
    pub fn is_consistent(&self, ports: &[Port]) -> bool {
        let waking =
            (0..).map(PortId).zip(ports).filter(|(_, link)| link.wake_time() != Time::NEVER);
        let mut timed = Vec::from_iter(self.timers.iter());
        timed.sort_unstable();
        let is_kept = |(port, link): (PortId, &Port)| {
            self.waiting[port.index() / WORD_BITS] & bit_of(port) != 0
                && (self.is_timed || self.first_lazy <= link.wake_time())
        };
        self.waiting.len() == ports.len().div_ceil(WORD_BITS)
            && self.waiting().all(|port| port.index() < ports.len())
            && self.timers.is_consistent()
            && waking.clone().all(is_kept)
            && waking.map(|(port, _)| port).filter(|_| self.is_timed).eq(timed)
    }
}

/// Some of 64 neighbouring ports.
#[derive(Clone, Copy)]
pub(super) struct Group {
    number: usize,
    bits: u64,
}

impl Group {
    pub fn is_empty(self) -> bool {
        self.bits == 0
    }
}

impl IntoIterator for Group {
    type Item = PortId;
    type IntoIter = Members;

    fn into_iter(self) -> Members {
        Members(self)
    }
}

/// The ports of a [`Group`] that an iteration has yet to give.
pub(super) struct Members(Group);

impl Iterator for Members {
    type Item = PortId;

    #[inline(always)]
    fn next(&mut self) -> Option<PortId> {
        let Group { number, bits } = &mut self.0;
        let bit = std::num::NonZero::new(*bits)?.trailing_zeros();
        *bits &= *bits - 1;
        Some(PortId((*number * WORD_BITS) as u16 + bit as u16))
    }
}

#[inline(always)]
fn bit_of(port: PortId) -> u64 {
    1 << (port.index() % WORD_BITS)
}
