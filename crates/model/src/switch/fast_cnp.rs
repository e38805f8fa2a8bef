//! Fast CNP: a switch tells the sender of congestion itself, if `switch.fast_cnp.enabled` is set.
//!
//! A data packet that joins a queue deeper than Kmin may cause a CNP, with the probability of an ECN mark at
//! that depth. After a delay the CNP is routed and queued like one that has come from the receiver. The data
//! packet is marked as usual when it leaves.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::Switch;
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, QpId};
use crate::packet::{Kind, Packet};
use crate::random::Random;
use crate::topology::Route;
use crate::units::{Bytes, Duration, Time};

/// The CNPs that one switch has decided to send, and the QPs that have had one lately.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct FastCnp {
    interval: Duration,
    random: Random,
    /// The QPs that may not have another CNP yet, each with its sender.
    notified: BTreeSet<(NodeId, QpId)>,
    /// The same QPs, in the order of the times at which they may.
    expiries: VecDeque<(Time, (NodeId, QpId))>,
    /// The CNPs that are being made, each with the time when it is ready and the congested port.
    pending: VecDeque<(Time, PortId, Box<Packet>)>,
}

impl FastCnp {
    /// Returns the state of switch `id`, or `None` if switches send no CNPs.
    pub fn new(fabric: &Fabric, id: NodeId) -> Option<Self> {
        Some(Self {
            interval: fabric.fast_cnp_interval()?,
            random: Random::new(fabric.seed, "fast cnp", id.0.into()),
            notified: BTreeSet::new(),
            expiries: VecDeque::new(),
            pending: VecDeque::new(),
        })
    }

    /// Returns when the next CNP is ready.
    pub fn next_due(&self) -> Time {
        self.pending.front().map_or(Time::NEVER, |&(at, ..)| at)
    }

    /// Forgets all QPs and CNPs, because the switch has crashed.
    pub fn crash(&mut self) {
        self.notified.clear();
        self.expiries.clear();
        self.pending.clear();
    }

    /// Returns whether this state fits a switch with so many `ports`.
    pub fn fits(&self, ports: usize) -> bool {
        self.pending.iter().all(|(_, port, _)| port.index() < ports)
    }

    /// Returns whether `qp` may have a CNP `now`, and if so begins its interval.
    fn begin_interval(&mut self, qp: (NodeId, QpId), now: Time) -> bool {
        while let Some((_, expired)) = self.expiries.pop_front_if(|(at, _)| *at <= now) {
            self.notified.remove(&expired);
        }
        let is_free = self.notified.insert(qp);
        if is_free {
            self.expiries.push_back((now + self.interval, qp));
        }
        is_free
    }
}

impl Switch {
    /// Decides whether a `packet` that finds this `depth` in its queue at `egress` causes a CNP.
    #[inline(never)]
    pub(super) fn consider_cnp(
        &mut self,
        egress: PortId,
        packet: &Descriptor,
        depth: Bytes,
        cx: &Context<'_>,
    ) {
        let Some(state) = &mut self.fast_cnp else { return };
        if packet.header.is_data()
            && packet.probe().is_none()
            && !self.ports[egress.index()].is_frozen()
            && self.transmitter.ecn_and_int.is_congested(egress, depth, || state.random.unit())
            && state.begin_interval((packet.src, packet.qp), cx.now)
        {
            let settings = &cx.fabric.settings;
            let cnp = packet.reply(
                Kind::Cnp,
                Bytes::ZERO,
                settings.packet.cnp,
                settings.nic.cnp_priority,
            );
            state.pending.push_back((
                cx.now + settings.switch.fast_cnp.delay,
                egress,
                Box::new(cnp),
            ));
            self.update_rare_timer();
        }
    }

    /// Sends the next CNP, which must be due.
    pub(super) fn send_cnp(&mut self, cx: &mut Context<'_>) {
        let next = self.fast_cnp.as_mut().and_then(|it| it.pending.pop_front());
        let (_, congested, cnp) = next.expect("a CNP is due");
        self.ports[congested.index()].counters(cnp.priority).cnps_sent += 1;
        self.forward_accepted::<false>(congested, cnp.into(), Route::UNKNOWN, cx);
    }
}
