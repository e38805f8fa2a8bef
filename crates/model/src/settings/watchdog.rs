//! The settings of the PFC watchdog, which limits how long a port may stay paused, and the timers
//! that are derived from them. `docs/faults.md` describes how the watchdog works.

use derive_more::Display;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::invalid::{Invalid, require};
use crate::units::Duration;

/// The PFC watchdog, which limits how long a port may stay paused.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct WatchdogSettings {
    /// The longest time that any priority of any port may stay paused.
    pub bound: Duration,
    /// How the watchdog enforces `bound`.
    pub action: WatchdogAction,
    /// Under "drop" and "forward", how long a queue stays paused before the watchdog acts. Real switches
    /// wait 200 ms or more, so their pauses exceed the default `bound`. Unset, it is 0.54 times
    /// `bound`.
    pub detection_time: Option<Duration>,
    /// Under "drop" and "forward", how long a queue must be free of pauses before the watchdog
    /// restores it. Unset, it equals `detection_time`, as in SONiC, or is zero if that is unset too.
    pub restoration_time: Option<Duration>,
    /// Whether the watchdog acts only against peers that do not answer its probes. It then leaves
    /// congestion and cycles of pauses alone. No scenario can set this. The engine sets it in the copy
    /// of a run that shows whether a cycle is a deadlock.
    #[serde(skip)]
    pub is_passive: bool,
}

/// How the bound on pauses is enforced.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
#[display(rename_all = "kebab-case")]
pub enum WatchdogAction {
    /// A watchdog that drops nothing on a healthy node. It is our proposal, and no switch has it.
    Lossless,
    /// The watchdog of today's switches. A queue that stays paused is flushed, and looping packets
    /// expire.
    Drop,
    /// SONiC's other action. A queue that stays paused ignores its pauses and goes on sending, so
    /// the peer drops what it has no room for.
    Forward,
    /// There is no watchdog, so a deadlock lasts for ever.
    Off,
}

impl Default for WatchdogSettings {
    fn default() -> Self {
        Self {
            bound: Duration::from_millis(10),
            action: WatchdogAction::Lossless,
            detection_time: None,
            restoration_time: None,
            is_passive: false,
        }
    }
}

impl WatchdogSettings {
    /// The share of the bound after which a port that is still pausing its peer must release it.
    pub(crate) const RELEASE_SHARE: f64 = 0.7;

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        let timers = [
            ("watchdog.detection_time", self.detection_time),
            ("watchdog.restoration_time", self.restoration_time),
        ];
        for (key, time) in timers {
            if time.is_some() && !self.is_timed() {
                return Err(Invalid::new(
                    &[key, "watchdog.action"],
                    format!(
                        "`{key}` is a timer of the watchdog that drops or forwards, which is not in use"
                    ),
                    format!(
                        "set `watchdog.action` to \"drop\" or \"forward\", or leave `{key}` out"
                    ),
                ));
            }
            require(
                time.is_none_or(|time| time <= Duration::from_millis(60_000)),
                key,
                "at most 60s",
            )?;
        }
        Ok(())
    }

    /// Whether there is a watchdog at all.
    pub fn is_on(&self) -> bool {
        self.action != WatchdogAction::Off
    }

    /// Whether it is the watchdog of a real switch, which only times each pause and then drops or forwards.
    pub fn is_timed(&self) -> bool {
        matches!(self.action, WatchdogAction::Drop | WatchdogAction::Forward)
    }

    /// Whether the watchdog avoids drops, by using an escape class and by lending buffer.
    pub fn is_lossless(&self) -> bool {
        self.action == WatchdogAction::Lossless
    }

    /// Whether a run in which a pause exceeds the bound must not finish. If the timers of a real
    /// watchdog are given, they and not the bound decide how long a pause lasts.
    pub fn enforces_bound(&self) -> bool {
        self.is_on() && self.detection_time.is_none()
    }

    /// Returns how long a real watchdog lets a queue stay paused before it acts.
    pub fn detection(&self) -> Duration {
        self.probe_period() * 2
    }

    /// Returns how long a real watchdog goes on with its action after a pause has ended.
    pub fn restoration(&self) -> Duration {
        self.restoration_time.or(self.detection_time).unwrap_or_default()
    }

    /// Returns the time within which the watchdog deals with any pause. That is the bound, or else
    /// the bound whose default detection time would be the given `detection_time`.
    pub fn time_to_act(&self) -> Duration {
        self.detection_time.map_or(self.bound, |detection| detection.scaled(1.0 / 0.54))
    }

    /// Returns the time between the PFC probes that a paused port sends to its peer. By default,
    /// three probes fit within the bound.
    pub(crate) fn probe_period(&self) -> Duration {
        self.detection_time.map_or(self.bound.scaled(0.27), |detection| detection.scaled(0.5))
    }

    /// Returns how long a peer has to answer a PFC probe before it is cut off. A pause that begins
    /// this soon after a long one also counts as continuing it. A fault can slow a link down so far that
    /// the bound is too short for its `exchange`, and a healthy peer must then still have time to answer.
    pub(crate) fn grace(&self, exchange: Duration) -> Duration {
        self.time_to_act().max(Self::shortest_bound(exchange)).scaled(0.1)
    }

    /// Returns how long a switch may send no keepalive before its neighbours cut it off.
    pub(crate) fn hold_time(&self) -> Duration {
        self.bound.scaled(0.5)
    }

    /// Returns how long a queue must have been paused to count as part of a deadlock.
    pub(crate) fn stuck_after(&self) -> Duration {
        self.time_to_act().scaled(0.125)
    }

    /// Returns how long a port may pause its peer before it must release it, with a timed XON or a
    /// link credit. This is earlier than the peer's third PFC probe, so a port that answers that
    /// probe has already released the peer.
    pub fn release_after(&self) -> Duration {
        self.bound.scaled(Self::RELEASE_SHARE)
    }

    /// Returns how long a port waits before it tries again, if it had no buffer for releasing its
    /// peer.
    pub(crate) fn release_retry(&self) -> Duration {
        self.bound.scaled(0.02)
    }

    /// Returns the shortest bound for which the watchdog's timers outlast an `exchange`, which is
    /// the time that a frame and its answer take on one link.
    pub(crate) fn shortest_bound(exchange: Duration) -> Duration {
        exchange * 12
    }
}
