//! How a QP spreads its packets over many paths, by giving each packet an entropy value of its own.
//!
//! The entropy value is the UDP source port, so plain ECMP switches hash it to choose a path. A QP
//! has `nic.entropy_values` consecutive values, which begin with the one that it would otherwise use
//! for all its packets. An ACK or NACK echoes the value and the ECN mark of its packet.
//!
//! REPS (recycled entropy packet spraying) reuses the values that came back unmarked. A congested
//! path returns its values late or marked, and a broken one returns none, so both lose their share.

use serde::{Deserialize, Serialize};

use super::mixed_selector::MixedSelector;
use crate::context::Context;
use crate::ids::QpId;
use crate::invariants::{Checked, invariant};
use crate::random::Random;
use crate::settings::PathSelection;
use crate::units::{Duration, Time};

/// How many good entropy values REPS remembers. This and the next two figures are uet-htsim's.
const REPS_CACHE_SIZE: u8 = 8;
/// How long REPS tries no new value after a timeout.
const REPS_FREEZE: Duration = Duration::from_millis(10);
/// How many packets take random values when that time is over.
const REPS_EXPLORING_PACKETS: u8 = 16;

/// Chooses the entropy value of each data packet of one QP.
// A tag of its own is quicker to test than a spare value of a field.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(u8)]
pub(super) enum PathSelector {
    /// Uses all values in turn. `next` is the index of the next one.
    Oblivious {
        next: u32,
    },
    Reps(Reps),
    Mixed(Box<MixedSelector>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Reps {
    /// A ring with the latest values that came back unmarked. They are the `stored` ones before `end`.
    cache: [u16; REPS_CACHE_SIZE as usize],
    end: u8,
    stored: u8,
    /// How many of the newest values in `cache` have not been reused yet.
    unused: u8,
    /// Set after a timeout. Until `frozen_until`, a random value could be that of a broken path, so only
    /// the values in `cache` are used.
    is_frozen: bool,
    frozen_until: Time,
    /// How many more packets take a random value, whatever `cache` holds.
    to_explore: u8,
    random: Random,
}

/// Returns the random stream of one QP's selector.
///
/// A QP's number in the tables depends on how many nodes the fabric has, idle ones included. So it names
/// the stream only where the whole fabric counts, which keeps the results of profiles and stored runs.
fn random_of(purpose: &'static str, qp: QpId, cx: &Context<'_>) -> Random {
    let stream = match cx.fabric.settings.nic.base_rtt_per_qp {
        true => u64::from(qp.0) << 32 | u64::from(cx.node.0),
        false => cx.fabric.qp_number(cx.node, qp),
    };
    Random::new(cx.fabric.seed, purpose, stream)
}

impl PathSelector {
    /// Returns the selector of a new QP, or `None` if every packet has the QP's one entropy value.
    pub fn new(qp: QpId, cx: &Context<'_>) -> Option<Self> {
        match cx.fabric.settings.nic.path_selection {
            PathSelection::Fixed => None,
            PathSelection::Oblivious => Some(Self::Oblivious { next: 0 }),
            PathSelection::Reps => Some(Self::Reps(Reps {
                cache: Default::default(),
                end: 0,
                stored: 0,
                unused: 0,
                is_frozen: false,
                frozen_until: Time::ZERO,
                to_explore: 0,
                random: random_of("reps", qp, cx),
            })),
            PathSelection::Mixed => {
                Some(Self::Mixed(Box::new(MixedSelector::new(random_of("mixed", qp, cx)))))
            }
        }
    }

    /// Returns the entropy value for the next packet of a QP whose values begin at `first`.
    #[inline(always)]
    pub fn next_entropy(&mut self, first: u16, cx: &Context<'_>) -> u16 {
        let count = cx.fabric.settings.nic.entropy_values;
        match self {
            Self::Oblivious { next } => {
                let index = *next % count;
                *next = index + 1;
                first.wrapping_add(index as u16)
            }
            Self::Reps(reps) => reps
                .recycle(cx.now)
                .unwrap_or_else(|| first.wrapping_add(reps.random.below(count as usize) as u16)),
            Self::Mixed(mixed) => mixed.next_entropy(first, count),
        }
    }

    /// Returns whether the next packet would take a value that has just come back unmarked.
    #[inline(always)]
    pub fn has_value_to_reuse(&self) -> bool {
        if let Self::Reps(reps) = self {
            return reps.unused > 0;
        }
        matches!(self, Self::Mixed(mixed) if mixed.has_value_to_reuse())
    }

    /// Notes the ACK of a packet with this `entropy`.
    #[inline(always)]
    pub fn on_ack(&mut self, entropy: u16, is_marked: bool) {
        if is_marked {
            self.on_congested_path(entropy, false);
        } else {
            self.on_good_path(entropy);
        }
    }

    /// Notes that a packet with this `entropy` crossed the fabric without meeting congestion.
    #[inline(always)]
    pub fn on_good_path(&mut self, entropy: u16) {
        match self {
            Self::Oblivious { .. } => {}
            Self::Reps(reps) => reps.store(entropy),
            Self::Mixed(mixed) => mixed.on_good_path(entropy),
        }
    }

    /// Notes that a packet with this `entropy` was marked, or was trimmed before the last hop.
    #[inline(always)]
    pub fn on_congested_path(&mut self, entropy: u16, is_trimmed: bool) {
        if let Self::Mixed(mixed) = self {
            mixed.on_congested_path(entropy, is_trimmed);
        }
    }

    /// Notes that the RTO has expired, which suggests that one of the paths is broken.
    #[cold]
    pub fn on_timeout(&mut self, now: Time) {
        if let Self::Reps(reps) = self
            && reps.to_explore == 0
            && !reps.is_frozen
        {
            reps.is_frozen = true;
            reps.frozen_until = now + REPS_FREEZE;
        }
    }

    /// Notes that the QP has moved to another port or range of values, because it kept timing out.
    /// The values that it has stored may all be those of broken paths.
    pub fn forget_paths(&mut self) {
        match self {
            Self::Oblivious { .. } => {}
            Self::Reps(reps) => (reps.stored, reps.unused) = (0, 0),
            Self::Mixed(mixed) => mixed.forget_paths(),
        }
    }

    pub fn check_invariants(&self) -> Checked {
        let &Self::Reps(Reps { stored, unused, .. }) = self else { return Ok(()) };
        invariant!(
            unused <= stored && stored <= REPS_CACHE_SIZE,
            "has {stored} entropy values in its cache, of which {unused} are unused"
        );
        Ok(())
    }
}

impl Reps {
    /// Stores a value that came back unmarked, in place of the oldest if the cache is full.
    #[inline(always)]
    fn store(&mut self, entropy: u16) {
        self.append(entropy);
        self.stored = (self.stored + 1).min(REPS_CACHE_SIZE);
        self.unused = (self.unused + 1).min(self.stored);
    }

    #[inline(always)]
    fn append(&mut self, entropy: u16) {
        self.cache[usize::from(self.end % REPS_CACHE_SIZE)] = entropy;
        self.end = self.end.wrapping_add(1);
    }

    /// Returns the oldest of so many of the `newest` values.
    #[inline(always)]
    fn oldest_of(&self, newest: u8) -> u16 {
        self.cache[usize::from(self.end.wrapping_sub(newest) % REPS_CACHE_SIZE)]
    }

    /// Returns the stored value that the next packet should use, or `None` for a random one.
    #[inline(always)]
    fn recycle(&mut self, now: Time) -> Option<u16> {
        if self.is_frozen && self.frozen_until <= now {
            self.is_frozen = false;
            (self.stored, self.unused) = (0, 0);
            self.to_explore = REPS_EXPLORING_PACKETS;
        }
        if self.to_explore > 0 {
            self.to_explore -= 1;
            None
        } else if self.unused > 0 {
            self.unused -= 1;
            Some(self.oldest_of(self.unused + 1))
        } else if self.is_frozen && self.stored > 0 {
            let oldest = self.oldest_of(self.stored);
            self.append(oldest);
            Some(oldest)
        } else {
            None
        }
    }
}
