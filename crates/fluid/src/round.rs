//! Lets a lane plan many steps at once, while nothing that happens in them can change what its QPs may send.
//!
//! All QPs of the lane then send at even rates until the end of a *round*, and each is visited once. The links
//! count those rates in every step, and pass their bytes on whatever happens. A lane that meets marks, pauses
//! or losses goes back to single steps. The figures behind the limits here are in journal/281.

use serde::{Deserialize, Serialize};

use crate::clock::{Picos, ROUNDS, SLOT};
use crate::context::Context;
use crate::qp::Qp;

/// A lane plans no round for this long after a queue has given any of its QPs feedback.
const TIME_TO_CALM: Picos = 3 * SLOT;

/// A lane or a QP that has sent nothing for this long knows nothing of its routes.
const LANE_MEMORY: Picos = SLOT;
const QP_MEMORY: Picos = 5 * SLOT;

/// On routes that it does not know, a round may last this long for each QP, up to a limit.
const BLIND_TIME_PER_QP: f64 = 10e6;
const MAX_BLIND_TIME: Picos = SLOT / 2;

/// A scheme that reads ACKs must get them in every step, while it holds a lane below this share of its link.
const MIN_SETTLED_SHARE: f64 = 0.85;

/// A round fills its link if it leaves less than this share. Small messages get that much in any case.
const MIN_SPARE: f64 = 0.1;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Rounds {
    /// When the last round ends, and how many bytes per picosecond it takes of the link.
    ends_at: Picos,
    rate: f32,
    /// The index of that round's length in [`ROUNDS`].
    last: u8,
    /// No round is planned before this time.
    calm_from: Picos,
    /// Since when the lane has been busy, and since when it has known all its routes to be calm.
    busy_since: Picos,
    known_since: Picos,
}

impl Rounds {
    /// Returns the part of a link's `capacity` that the current round leaves, in bytes per picosecond.
    #[inline]
    pub fn spare(&self, capacity: f64, now: Picos) -> f64 {
        let taken = if self.ends_at > now { f64::from(self.rate) } else { 0.0 };
        (capacity - taken).max(capacity * MIN_SPARE)
    }

    /// Returns before when a new message of so many `bytes` must not be sent.
    #[inline]
    pub fn admits_at(&self, bytes: f64, capacity: f64, cx: &Context<'_>) -> Picos {
        let spare = self.spare(capacity, cx.step.from);
        let must_wait = spare <= capacity * MIN_SPARE && bytes > spare * cx.step.length;
        if must_wait { self.ends_at } else { 0 }
    }

    /// Notes that a `qp` has something to send again, in a lane that has `sent_until` then.
    #[inline]
    pub fn on_wake(&mut self, qp: &Qp, sent_until: Picos, now: Picos) {
        let has_forgotten = |sent_until, memory| sent_until == 0 || sent_until + memory < now;
        if has_forgotten(sent_until, LANE_MEMORY) {
            self.busy_since = now;
        }
        if self.busy_since == now || has_forgotten(qp.sent_until, QP_MEMORY) {
            self.known_since = now;
        }
    }

    #[inline]
    pub fn on_feedback(&mut self, now: Picos) {
        self.known_since = now;
        self.calm_from = now + TIME_TO_CALM;
    }

    /// Returns the longest round that these `qps` can plan now, if they share a `spare` capacity `until` some time.
    #[inline]
    pub fn choose<'a>(
        &mut self,
        qps: impl Iterator<Item = &'a Qp>,
        (spare, until): (f64, Picos),
        cx: &Context<'_>,
    ) -> Option<usize> {
        let (step, now) = (&cx.step, cx.step.from);
        if now < self.calm_from {
            return None;
        }
        let (mut unsent, mut rate, mut count, mut reads_acks) = (0.0, 0.0, 0.0, false);
        for qp in qps {
            let Some(demand) = qp.calm_demand(cx) else {
                self.on_feedback(now);
                return None;
            };
            unsent += demand.bytes;
            rate += demand.rate;
            count += 1.0;
            reads_acks = qp.control.reads_acks;
        }
        let is_under_way = self.ends_at > now;
        if reads_acks && rate < spare * MIN_SETTLED_SHARE && !is_under_way {
            self.known_since = now;
            return None;
        }
        let rate = rate.min(spare);
        let blind = (count * BLIND_TIME_PER_QP * spare / rate) as i64 as Picos;
        let longest = (blind.min(MAX_BLIND_TIME).min(now - self.busy_since))
            .max((now - self.known_since) / 2)
            .min((unsent / rate / 2.0) as i64 as Picos)
            .min(cx.net.next_change().min(until).saturating_sub(now));
        let fits = |&round: &usize| {
            step.left_of(round) > 1 && step.left_of(round) * cx.net.step <= longest
        };
        if is_under_way {
            return Some(self.last.into()).filter(fits);
        }
        (0..ROUNDS.len()).filter(fits).max_by_key(|&round| step.ends[round])
    }

    /// Notes that the lane sends so many `bytes` in the rest of a `round`, and returns when that ends.
    #[inline]
    pub fn begin(&mut self, round: usize, bytes: f64, cx: &Context<'_>) -> Picos {
        let span = cx.step.to_end_of(round);
        if std::mem::replace(&mut self.ends_at, span.until) != span.until {
            self.rate = 0.0;
        }
        self.rate += (bytes / span.length) as f32;
        self.last = round as u8;
        span.until
    }
}
