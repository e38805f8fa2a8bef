//! The timers of a port's PFC and watchdog, and what they may ask of the port's device.

use serde::{Deserialize, Serialize};

use super::Port;
use crate::ids::{PortId, Priority};
use crate::timer_queue::TimerQueue;
use crate::units::Time;

/// A timer of one port's PFC or watchdog. The port's device keeps it, and hands it back when it is
/// due.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PfcTimer {
    pub port: PortId,
    pub priority: Priority,
    pub(super) action: Action,
    /// How often the link had gone down when the timer was set. If it has gone down again since,
    /// the timer is ignored.
    pub(super) outages: u32,
}

/// What a [`PfcTimer`] does. Timers of one instant fire in the order of these variants. `Xoff`
/// comes before `Expire`, so that a refresh which arrives at the last instant still extends the
/// pause.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Action {
    Xoff,
    Xon,
    Expire,
    Refresh,
    /// See [`Port::check_pause`].
    CheckPause,
    /// See [`Port::check_pausing`].
    CheckPausing,
    /// See [`Port::release_peer_after_hang`].
    ReleaseAfterHang,
    /// See [`Port::check_keepalives`].
    CheckKeepalives,
    /// See [`Port::hold_xon_for`].
    EndTimedXon,
    /// See [`Port::check_credit`].
    CheckCredit,
    /// See [`Port::answer_request_later`].
    AnswerRequest,
    /// See [`Port::check_cycle`].
    CheckCycle,
    /// See [`Port::wait_for_credits`].
    WaitForCredits,
    /// See [`Port::queue_deferred_updates`].
    UpdateCredits,
    /// See [`Port::queue_report`].
    SyncCredits,
}

/// What the watchdog of a port asks the port's device to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum WatchdogRequest {
    /// The port has cut off its peer, so the device must drop what is queued for it and route
    /// around it.
    CutOff,
    /// The port has begun to discard the timer's priority, so the device must flush that queue.
    Flush,
    /// The port has paused its peer for nearly the bound, so the device must find room to release
    /// it.
    ReleasePeer,
    /// The peer has asked for a link credit and none of its packets is on the link, so the device
    /// can see how much room there is.
    AnswerCreditRequest,
}

impl Port {
    pub(super) fn set_timer(
        &self,
        at: Time,
        priority: Priority,
        action: Action,
        timers: &mut TimerQueue<PfcTimer>,
    ) {
        let outages = self.cold.health.outages;
        timers.add(at, PfcTimer { port: self.cold.id, priority, action, outages });
    }
}
