//! What is done about a port that stays paused.

use derive_more::Display;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::invalid::{Invalid, require};
use crate::units::Duration;

/// What is done about a port that stays paused.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct WatchdogSettings {
    /// The longest that any port and priority may stay paused.
    pub bound: Duration,
    /// How that is enforced.
    pub action: WatchdogAction,
    /// Under the "drop" action, how long a queue stays paused before it is flushed. Real switches
    /// wait 200 ms or more, so their pauses exceed the default bound. Unset, it is 0.54 of the bound.
    pub detection_time: Option<Duration>,
    /// Under the "drop" action, how long the pause must be gone before a flushed queue is used
    /// again. Unset, it is `detection_time`, as in SONiC, or nothing if that is unset too.
    pub restoration_time: Option<Duration>,
}

/// How the bound on pauses is enforced.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
#[display(rename_all = "kebab-case")]
pub enum WatchdogAction {
    /// Our proposal, which no switch ships: nothing is dropped on a healthy node.
    Lossless,
    /// As switches do today: a queue that stays paused is flushed, and looping packets expire.
    Drop,
    /// It is not. A deadlock lasts for ever.
    Off,
}

impl Default for WatchdogSettings {
    fn default() -> Self {
        Self {
            bound: Duration::from_millis(10),
            action: WatchdogAction::Lossless,
            detection_time: None,
            restoration_time: None,
        }
    }
}

impl WatchdogSettings {
    /// The share of the bound after which a port that is still pausing releases its peer.
    pub(crate) const RELIEF_SHARE: f64 = 0.7;

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        let timers = [
            ("watchdog.detection_time", self.detection_time),
            ("watchdog.restoration_time", self.restoration_time),
        ];
        for (key, time) in timers {
            if time.is_some() && self.action != WatchdogAction::Drop {
                return Err(Invalid::new(
                    &[key, "watchdog.action"],
                    format!("`{key}` is a timer of the watchdog that drops, which is not in use"),
                    format!("set `watchdog.action` to \"drop\", or leave `{key}` out"),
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

    /// Whether it has an escape class and lends buffer, so as to drop nothing.
    pub fn is_lossless(&self) -> bool {
        self.action == WatchdogAction::Lossless
    }

    /// How long the "drop" action lets a queue stay paused.
    pub fn detection(&self) -> Duration {
        self.probe_period() * 2
    }

    /// How long the "drop" action waits after a pause has ended before it stops discarding.
    pub fn restoration(&self) -> Duration {
        self.restoration_time.or(self.detection_time).unwrap_or_default()
    }

    /// The time within which the watchdog deals with any pause. Its timers are shares of this.
    pub(crate) fn time_to_act(&self) -> Duration {
        self.detection_time.map_or(self.bound, |detection| detection.scaled(1.0 / 0.54))
    }

    /// How often a paused port probes its peer: three times within the bound.
    pub(crate) fn probe_period(&self) -> Duration {
        self.detection_time.map_or(self.bound.scaled(0.27), |detection| detection.scaled(0.5))
    }

    /// How long the peer has to answer before it is cut off.
    pub(crate) fn grace(&self) -> Duration {
        self.time_to_act().scaled(0.1)
    }

    /// How long a switch may send no keepalive before its neighbours cut it off.
    pub(crate) fn hold_time(&self) -> Duration {
        self.bound.scaled(0.5)
    }

    /// How long a queue must have been paused to count as part of a cycle.
    pub(crate) fn stuck_after(&self) -> Duration {
        self.time_to_act().scaled(0.125)
    }

    /// How long a port pauses its peer before it lets some packets in regardless. This is before
    /// the third probe, so a peer that answers that one has already done so.
    pub(crate) fn relieve_after(&self) -> Duration {
        self.bound.scaled(Self::RELIEF_SHARE)
    }

    /// How long a port that could not afford that waits before it tries again.
    pub(crate) fn relief_retry(&self) -> Duration {
        self.bound.scaled(0.02)
    }

    /// The shortest bound that leaves these timers room, if frames take `exchange` there and back.
    pub(crate) fn shortest_bound(exchange: Duration) -> Duration {
        exchange * 12
    }
}
