//! The interface that switches and NICs both implement, so that a [`crate::Node`] can be either.

use derive_more::{Add, Sub, Sum};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::fault::FaultEvent;
use crate::ids::PortId;
use crate::packet::Frame;
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Time};

/// A switch or a NIC: a state machine that is driven by arriving frames and by its own timers.
pub(crate) trait Device {
    /// Handles a frame of any kind that has arrived on `port` at `cx.now`.
    fn receive(&mut self, port: PortId, frame: Frame, cx: &mut Context<'_>);
    /// Returns when the device's earliest timer expires, or [`Time::NEVER`] if it has none.
    fn next_timer(&self) -> Time;
    /// Handles at least one of the timers that expire at `cx.now`, which equals
    /// [`Self::next_timer`].
    fn on_timer(&mut self, cx: &mut Context<'_>);
    /// Changes the fault events that are still to come.
    fn edit_faults(&mut self, edit: impl FnOnce(&mut TimerQueue<FaultEvent>));
    fn progress(&self, fabric: &Fabric) -> ProgressCounters;
    /// Ends the run: records the device's totals, and any work that it has not finished.
    fn finish(self, cx: &mut Context<'_>);
}

/// Counters that show how far a set of nodes has got. The engine adds them up over all nodes at
/// each barrier, to tell whether the run has finished, deadlocked or stalled.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Add, Sub, Sum, Serialize, Deserialize)]
pub struct ProgressCounters {
    /// The number of hosts that still have a message to start or to finish.
    pub busy_hosts: u64,
    /// The number of busy hosts that will do nothing until another host does something.
    pub waiting_hosts: u64,
    /// The number of out-of-band events that hosts have handled.
    pub out_of_band_events: u64,
    /// The number of hosts that are still draining their receive buffers, or are transferring data
    /// inside a scale-up domain.
    pub draining_hosts: u64,
    /// The number of nodes for which a fault, a repair or a change of routes is still scheduled.
    pub nodes_with_pending_faults: u64,
    /// The bytes in the buffers of all switches that are not frozen.
    pub buffered: Bytes,
    /// The number of data packets, ACKs and NAKs sent, counting each once for every link it
    /// crossed.
    pub transmissions: u64,
    /// How much of the load has been simulated. It is the payload bytes that have been sent, not
    /// counting retransmissions. A message inside a scale-up domain is not cut into packets, so it
    /// counts as soon as it is posted, and for no more than the cost of simulating it.
    pub work: Bytes,
}
