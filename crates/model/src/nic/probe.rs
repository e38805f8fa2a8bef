//! Probing after a timeout, instead of resending (`nic.timeout_action = "probe"`).
//!
//! A timer cannot tell a lost packet from one that waits in a long queue, and on a lossless fabric
//! the wait grows with the fan-in. So the sender asks, with data packets that have no payload, like
//! zero-length RDMA writes. See journal/054.
//!
//! - A loss probe follows the connection's data through the same queues. When it arrives, whatever
//!   was sent before it has either arrived or been lost. The receiver answers with an ACK or a NAK
//!   accordingly, and only a NAK makes the sender go back.
//! - A keepalive takes the same path at the priority of CNPs, and so passes the queues. Its answer
//!   shows that the data is only waiting, so that the message should not be given up.

use super::connection::Heading;
use crate::context::Context;
use crate::packet::{Annex, Kind, Packet, Probe};
use crate::settings::{Balance, Settings, TimeoutAction, WatchdogAction};
use crate::units::{Bytes, Duration};

/// The shares of `nic.give_up_after` without progress after which a sender sends keepalives, and
/// after which it resends even though no loss has been reported.
const KEEPALIVE_AFTER: f64 = 0.125;
const RESEND_AFTER: f64 = 0.5;
/// Where a probe may overtake data on another path, a gap must have lasted for this many of the
/// probe's round trips before it counts as a loss.
const ROUND_TRIPS_FOR_REORDERING: u64 = 4;

/// Whether a sender that has made no progress for `stalled_for` probes for loss at a timeout.
///
/// A frozen switch swallows probes too. So a sender that hears nothing at all resends in the end,
/// which also makes it try another path.
pub(super) fn should_probe(stalled_for: Duration, settings: &Settings) -> bool {
    settings.nic.timeout_action == TimeoutAction::Probe
        && stalled_for < settings.nic.give_up_after.scaled(RESEND_AFTER)
}

/// Whether that sender also sends a keepalive. Only the lossless watchdog ensures that queued data
/// moves on in the end. Without it, keepalives could keep a deadlocked message alive for ever.
pub(super) fn should_keep_alive(stalled_for: Duration, settings: &Settings) -> bool {
    settings.nic.timeout_action == TimeoutAction::Probe
        && settings.watchdog.action == WatchdogAction::Lossless
        && stalled_for >= settings.nic.give_up_after.scaled(KEEPALIVE_AFTER)
}

/// Whether the NAK for a loss probe, which took `rtt`, shows that a packet was lost.
pub(super) fn shows_loss(rtt: Duration, stalled_for: Duration, settings: &Settings) -> bool {
    settings.routing.balance == Balance::Ecmp || stalled_for >= rtt * ROUND_TRIPS_FOR_REORDERING
}

/// Makes a probe for a connection that has sent everything before the offset `sent`.
pub(super) fn packet(
    probe: Probe,
    heading: Heading,
    sent: Bytes,
    cx: &mut Context<'_>,
) -> Box<Packet> {
    let packet = Packet {
        kind: Kind::Data,
        src: cx.node,
        dst: heading.dst,
        connection: heading.id,
        entropy: heading.entropy,
        offset: sent,
        stamp: cx.now.as_nanos() as u32,
        frame_bytes: cx.fabric.data_header.0 as u16,
        priority: match probe {
            Probe::Loss => heading.priority,
            Probe::Keepalive => cx.fabric.settings.nic.cnp_priority,
        },
        ttl: Packet::FULL_TTL,
        is_marked: false,
        telemetry: None,
        annex: Some(Box::new(Annex { probe: Some(probe), ..Annex::default() })),
    };
    cx.out.spares.pack(packet, cx.fabric.needs.telemetry)
}
