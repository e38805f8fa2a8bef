//! How a QP that sprays over several ports takes a port for its next packet, and finds out which of
//! its ports still lead to its receiver. journal/152 has the measurements.

use super::QueuePair;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::PortId;
use crate::nic::sprayer::UnexplainedLoss;
use crate::nic::tx_port::TxPort;
use crate::packet::QpProbe;
use crate::random::mix;
use crate::units::{Duration, Time};

/// A port is avoided if its probe has had no answer in this many base round trips.
const ROUND_TRIPS_FOR_ANSWER: u64 = 2;
/// A QP that expects no loss probes its ports after this many base round trips without progress.
const ROUND_TRIPS_OF_STALL: u64 = 16;

impl QueuePair {
    /// Returns whether each packet of this QP may take another port of its host.
    #[inline(always)]
    pub fn has_several_ports(&self) -> bool {
        self.sprayer.as_ref().is_some_and(|it| it.has_several_ports())
    }

    /// As [`Self::next_send_time`], but also moves the QP to the best port for its next packet. The QP
    /// must not be in the queue of a port.
    #[inline(never)]
    pub fn next_send_time_and_port(
        &mut self,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) -> (Time, Time) {
        let next_check = self.check_planes(tx_ports, cx);
        let (ready_at, next_tick) = self.next_send_time(cx);
        self.take_best_port(ready_at, tx_ports, cx);
        (ready_at, next_tick.min(next_check))
    }

    /// Sends the probes that are due, and moves the QP to the best port for a packet that may not start
    /// before `ready_at`.
    #[inline(never)]
    pub(super) fn take_best_port(
        &mut self,
        ready_at: Time,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        // A tail loss probe and a repeated request for credit are signs of loss too.
        let is_asking_again =
            self.credit_requester.as_ref().is_some_and(|it| it.next_retry() <= cx.now)
                && self.lacks_credit();
        let is_probing = self.scoreboard.as_ref().is_some_and(|it| it.is_probing());
        let Some(sprayer) = &mut self.sprayer else { return };
        let is_suspected = std::mem::take(&mut sprayer.suspects_a_port);
        let is_suspected = is_suspected || is_asking_again || is_probing;

        if is_suspected || tx_ports.iter().any(TxPort::has_silences) {
            self.probe_ports(is_suspected, QpProbe::Path, tx_ports, cx);
        }
        let Some(sprayer) = &self.sprayer else { return };
        let to = (self.attrs.dst, self.attrs.priority);
        self.attrs.port = sprayer.choose_port(to, ready_at, self.patience(), tx_ports, cx);
    }

    /// Finds out whether a dead plane has taken packets, and returns when to call this again.
    ///
    /// A congested port can be silent too, so the QP asks with probes that no data holds up. If only
    /// some are answered, the other planes are dead.
    fn check_planes(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) -> Time {
        let Some(expects_loss) = self.scoreboard.as_ref().map(|it| it.expects_loss()) else {
            return Time::NEVER;
        };
        if !expects_loss && !self.awaits_ack(cx.fabric) {
            return Time::NEVER;
        }
        let patience = self.patience();
        let Some(sprayer) = &mut self.sprayer else { return Time::NEVER };
        if sprayer.awaits_probes {
            let answered_by = sprayer.planes_probed_at + patience;
            if cx.now < answered_by {
                return answered_by;
            }
            sprayer.awaits_probes = false;
            self.recover_from_dead_ports(tx_ports, cx);
        }
        if expects_loss {
            self.probe_after_loss(tx_ports, cx)
        } else {
            self.probe_if_stalled(tx_ports, cx)
        }
    }

    /// Probes the ports that have stayed silent after a loss, and returns when to check again.
    fn probe_after_loss(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) -> Time {
        let loss = self.sprayer.as_ref().and_then(|it| it.unexplained_loss.as_ref());
        let due_at = loss.map_or(Time::NEVER, |it| it.found_at + self.patience());
        if cx.now < due_at {
            return due_at;
        }
        for port in self.silent_ports(tx_ports, cx) {
            self.probe_port(port, QpProbe::Plane, tx_ports, cx);
        }
        self.await_probes(cx)
    }

    /// Probes all ports if a QP that expects no loss is stalled, and returns when to check again. On a
    /// lossless priority, a packet that is late has usually only been paused, and an RTO may take seconds.
    fn probe_if_stalled(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) -> Time {
        let due_at = self.stalls_at();
        if cx.now < due_at {
            return due_at;
        }
        self.probe_ports(true, QpProbe::Plane, tx_ports, cx);
        self.await_probes(cx)
    }

    /// Returns what [`Self::check_planes`] would if it has nothing to do, while the sprayer is at ease.
    #[inline(always)]
    pub(super) fn next_stall_check(&self, fabric: &Fabric) -> Time {
        let expects_loss = self.scoreboard.as_ref().is_none_or(|it| it.expects_loss());
        if expects_loss || !self.awaits_ack(fabric) { Time::NEVER } else { self.stalls_at() }
    }

    /// Returns when the QP will count as stalled. The wait doubles while the stall lasts.
    fn stalls_at(&self) -> Time {
        let Some(sprayer) = &self.sprayer else { return Time::NEVER };
        let long_stall = self.base_rtt() * ROUND_TRIPS_OF_STALL;
        let since = self.last_progress_at().max(sprayer.planes_probed_at);
        since + long_stall.max(since - self.last_progress_at())
    }

    /// Notes that the QP has just probed its planes, and returns when the answers are overdue.
    fn await_probes(&mut self, cx: &Context<'_>) -> Time {
        if let Some(sprayer) = &mut self.sprayer {
            sprayer.planes_probed_at = cx.now;
            sprayer.awaits_probes = true;
        }
        cx.now + self.patience()
    }

    /// Returns the QP's ports that are down, or whose probes are overdue.
    fn silent_ports(&self, tx_ports: &[TxPort], cx: &Context<'_>) -> Vec<PortId> {
        let is_silent = |port: &PortId| {
            let tx_port = &tx_ports[port.index()];
            !tx_port.link.is_usable()
                || tx_port.silent_for(self.attrs.dst, self.patience(), cx.now) > Duration::ZERO
        };
        self.sprayer.iter().flat_map(|it| it.ports()).filter(is_silent).collect()
    }

    /// Counts as lost all that is in flight and was sent before the QP left its dead ports, unless none
    /// of its ports is alive.
    ///
    /// All ports share one window, and a dead plane says nothing of congestion in the others. So the scheme
    /// is not told of these losses, and its response to those that were found sooner is undone.
    fn recover_from_dead_ports(&mut self, tx_ports: &[TxPort], cx: &Context<'_>) {
        let dead = self.silent_ports(tx_ports, cx);
        let (Some(sprayer), Some(scoreboard)) = (&mut self.sprayer, &mut self.scoreboard) else {
            return;
        };
        let loss = sprayer.unexplained_loss.take();
        let is_any_alive = dead.len() < sprayer.ports().count();
        let left_at = dead.iter().filter_map(|&port| sprayer.used_at(port)).max();
        let Some(left_at) = left_at.filter(|_| is_any_alive) else { return };
        if scoreboard.lose_sent_by(left_at, cx.fabric)
            && let Some(credit_requester) = &mut self.credit_requester
        {
            credit_requester.on_loss();
        }
        // A port that has had no packet since it was last found dead explains no further loss.
        if sprayer.left_dead_port_at < Some(left_at) {
            sprayer.left_dead_port_at = Some(left_at);
            if let Some(loss) = loss {
                self.rate_limiter.revert(loss.scheme_before, cx.now, cx.fabric);
            }
        }
    }

    /// Sends a probe of this `kind` from each port that is silent and due for one, and from the
    /// others too if they `are_suspected`.
    #[cold]
    fn probe_ports(
        &self,
        are_suspected: bool,
        kind: QpProbe,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        for port in self.sprayer.iter().flat_map(|it| it.ports()) {
            let tx_port = &mut tx_ports[port.index()];
            if tx_port.link.is_usable()
                && tx_port.edit_silences(|it| {
                    it.take_probe(self.attrs.dst, are_suspected, self.patience(), cx.now)
                })
            {
                self.probe_port(port, kind, tx_ports, cx);
            }
        }
    }

    fn probe_port(
        &self,
        port: PortId,
        kind: QpProbe,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        // Each probe takes another path, so that one broken path does not hide a whole plane.
        let mut probe = self.make_probe(kind, cx);
        probe.entropy = mix(cx.now.as_nanos() << 16 | port.index() as u64) as u16;
        tx_ports[port.index()].add_probe(probe);
    }

    /// Tells the scheme of a loss that the scoreboard has found, in a way that [`Self::check_planes`] can undo.
    #[cold]
    pub(super) fn signal_unexplained_loss(&mut self, cx: &Context<'_>) {
        if let Some(sprayer) = self.sprayer.as_mut().filter(|it| it.has_several_ports()) {
            sprayer.unexplained_loss.get_or_insert_with(|| {
                Box::new(UnexplainedLoss {
                    found_at: cx.now,
                    scheme_before: self.rate_limiter.state(),
                })
            });
        }
        self.signal_loss(cx);
        self.suspect_ports();
    }

    /// Has the QP probe its ports when it next takes one, because a packet has vanished.
    pub(super) fn suspect_ports(&mut self) {
        if let Some(sprayer) = &mut self.sprayer {
            sprayer.suspects_a_port = true;
        }
    }

    /// Probes the ports before the QP resends after a timeout or a NAK. Otherwise the same packet could
    /// take a dead plane again, which would cost another timeout.
    pub(super) fn check_ports_before_resending(&mut self, cx: &Context<'_>) {
        if self.has_several_ports() {
            self.suspect_ports();
            let wait = self.limit_backoff(self.patience(), cx);
            self.backoff_until = self.backoff_until.max(cx.now + wait);
        }
    }

    #[inline(always)]
    fn patience(&self) -> Duration {
        self.base_rtt() * ROUND_TRIPS_FOR_ANSWER
    }
}
