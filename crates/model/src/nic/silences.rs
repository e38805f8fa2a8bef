//! The receivers that have not answered on one port of a NIC that sprays over several.
//!
//! A NIC cannot see a fault at the far end of a plane. So after a loss it probes the receiver from each
//! port, and avoids a port while its probe is overdue. Any ACK on that port ends the silence. All QPs
//! to the receiver share this knowledge, so a dead plane costs only the first of them a loss.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::ids::NodeId;
use crate::units::{Duration, Time};

/// A silent port is probed again after this share of the time for which it has been silent. A plane
/// that recovers is therefore left idle for at most this share of its outage.
const PROBE_AGAIN_AFTER: f64 = 1.0 / 8.0;

/// The unanswered probes of one port, by receiver.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Silences(FxHashMap<NodeId, Silence>);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Silence {
    first_probe_at: Time,
    last_probe_at: Time,
}

impl Silences {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns how long `dst` has been silent, or zero if that is less than `patience`.
    pub fn silent_for(&self, dst: NodeId, patience: Duration, now: Time) -> Duration {
        let silent_for = self.0.get(&dst).map(|it| now - it.first_probe_at);
        silent_for.filter(|&it| it >= patience).unwrap_or_default()
    }

    /// Returns whether to probe `dst` now, and if so notes the probe. Probes are at least `patience`
    /// apart. The first is sent only if the port `is_suspected`.
    pub fn take_probe(
        &mut self,
        dst: NodeId,
        is_suspected: bool,
        patience: Duration,
        now: Time,
    ) -> bool {
        let Some(silence) = self.0.get_mut(&dst) else {
            if is_suspected {
                self.0.insert(dst, Silence { first_probe_at: now, last_probe_at: now });
            }
            return is_suspected;
        };
        let backoff = (silence.last_probe_at - silence.first_probe_at).scaled(PROBE_AGAIN_AFTER);
        let wait = if is_suspected { patience } else { patience.max(backoff) };
        let is_due = now >= silence.last_probe_at + wait;
        if is_due {
            silence.last_probe_at = now;
        }
        is_due
    }

    /// Notes that `dst` has answered on this port.
    pub fn end(&mut self, dst: NodeId) {
        self.0.remove(&dst);
    }
}
