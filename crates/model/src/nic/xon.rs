//! Decides when a NIC that has paused its peer, because its receive buffer filled, lets the peer
//! send again. Normally it sends an XON once the buffer is half empty. Under the lossless watchdog
//! it may have to act sooner, with an early XON or a link credit (see `port/link_credit.rs`).

use super::Nic;
use crate::context::Context;
use crate::ids::{PortId, Priority};
use crate::record::WatchdogStep;
use crate::settings::NicSettings;

impl Nic {
    /// Sends an XON if the receive buffer has drained far enough. Otherwise, answers the peer's
    /// request for a link credit, if it has made one.
    pub(super) fn resume_or_give_link_credit(
        &mut self,
        port: PortId,
        priority: Priority,
        cx: &mut Context<'_>,
    ) {
        if self.may_resume(NicSettings::XON_SHARE, port, priority, cx) {
            self.tx_ports[port.index()].link.set_pausing(priority, false);
        } else {
            self.answer_link_credit_request(port, priority, cx);
        }
    }

    /// Releases a peer that has been paused for nearly as long as the watchdog allows.
    ///
    /// If the headroom is free, an XON is safe. But a slow receiver on a long cable may need longer
    /// than the bound to drain its headroom, and until then it gives a link credit for one frame.
    pub(super) fn release_before_bound(
        &mut self,
        port: PortId,
        priority: Priority,
        cx: &mut Context<'_>,
    ) {
        let is_headroom_free = self.may_resume(1.0, port, priority, cx);
        let link = &mut self.tx_ports[port.index()].link;
        let Some(rx_buffer) = &self.rx_buffer else { return };
        if is_headroom_free {
            link.record_release(WatchdogStep::EarlyXon, priority, cx);
            return link.set_pausing(priority, false);
        }
        let sizes = link.credit_sizes(cx);
        if link.can_give_credit(priority, cx)
            && rx_buffer.room_for_link_credit(port, priority, cx) >= sizes.room_for(sizes.frame)
        {
            link.give_credit(priority, sizes.frame, rx_buffer.unexpedited(port, priority), cx);
        }
    }

    /// Grants as much of the peer's request for link credit as the receive buffer has room for.
    pub(super) fn answer_link_credit_request(
        &mut self,
        port: PortId,
        priority: Priority,
        cx: &mut Context<'_>,
    ) {
        let link = &mut self.tx_ports[port.index()].link;
        if let Some(rx_buffer) = &self.rx_buffer
            && let Some(requested) = link.requested_credit(priority, cx)
            && let room = rx_buffer.room_for_link_credit(port, priority, cx)
            && let Some(credit) = link.credit_sizes(cx).answer(requested, room)
        {
            link.give_credit(priority, credit, rx_buffer.unexpedited(port, priority), cx);
        }
    }

    /// Runs when the peer on `port` has returned a link credit, or when credits were lost with the
    /// link. For each priority that is served by link credits, it expedites as many bytes as
    /// arrived on credit, and then considers an XON or another credit.
    pub(super) fn on_link_credits_settled(&mut self, port: PortId, cx: &mut Context<'_>) {
        for priority in cx.fabric.settings.priorities.lossless.iter() {
            if let Some(rx_buffer) = &mut self.rx_buffer
                && let Some(baseline) = self.tx_ports[port.index()].link.credit_baseline(priority)
            {
                rx_buffer.expedite(port, priority, baseline);
                self.resume_or_give_link_credit(port, priority, cx);
            }
        }
    }

    /// Returns whether an XON is allowed. The bytes that wait from `port` must be within this
    /// `share` of the receive buffer. No link credit may be outstanding either, because its packets
    /// would come on top of those that the XON lets in.
    fn may_resume(&self, share: f64, port: PortId, priority: Priority, cx: &Context<'_>) -> bool {
        let link = &self.tx_ports[port.index()].link;
        let is_within =
            || self.rx_buffer.as_ref().is_some_and(|it| it.is_within(share, port, priority, cx));
        link.has_room_by_cbfc(priority).unwrap_or_else(is_within)
            && !link.has_credit_outstanding(priority)
    }
}
