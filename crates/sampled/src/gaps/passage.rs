//! What a failing link can do to one transfer that crosses it.

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::settings::Recovery;
use fabric_model::units::Duration;
use fabric_model::workload::Message;

use super::changes::Crossing;
use crate::span::Span;

/// NCCL has at most so many slices of a connection under way, and may then have to wait.
const SLICES_IN_WINDOW: f32 = 8.0;

/// A QP with fewer packets than this in a round trip can lose all that it has under way.
const FEW_PACKETS: f32 = 4.0;

/// One or more messages of one QP, as the fluid model had them.
#[derive(Clone, Copy)]
pub(super) struct Passage<'r> {
    pub src: NodeId,
    /// The first message, with the payload of all.
    pub message: &'r Message,
    pub span: Span,
    /// How many slices of a collective they are, each of which has a clear-to-send.
    pub slices: u64,
    /// How the QP's own packets cross the links.
    pub data: Crossing,
    pub acks: Crossing,
    /// How packets between its hosts do on paths at random. The paths of clear-to-sends are not known any better.
    pub there: Crossing,
    pub back: Crossing,
}

impl Passage<'_> {
    pub fn packets(&self, fabric: &Fabric) -> f32 {
        self.message.bytes.0.div_ceil(fabric.settings.packet.payload.0).max(1) as f32
    }

    pub fn length(&self, fabric: &Fabric) -> Duration {
        self.span.length().max(fabric.base_rtt)
    }

    /// Returns whether its QP finds every loss without a timeout, by a tail loss probe.
    fn probes(&self, fabric: &Fabric) -> bool {
        let paths = fabric.unloaded_paths(self.src, self.message.dst);
        fabric.settings.nic.recovery != Recovery::GoBackN
            && fabric
                .wait_for_tail_loss_probe(self.message.priority, paths, paths.base_rtt, 0)
                .is_some()
    }

    /// Returns how many packets cross the links whose loss no later packet would reveal, unless the QP probes.
    pub fn last_packets(&self, fabric: &Fabric) -> Option<f32> {
        let (settings, packets, slices) =
            (&fabric.settings, self.packets(fabric), self.slices as f32);
        let may_be_overtaken =
            settings.nic.recovery != Recovery::GoBackN && !settings.has_one_path_per_qp();
        let has_few_under_way = fabric.needs.depends_on_prompt_acks()
            && packets * seconds(fabric.base_rtt) < FEW_PACKETS * seconds(self.length(fabric));
        let tails = 1.0 + slices / SLICES_IN_WINDOW;
        let [data, clearances] =
            if may_be_overtaken || has_few_under_way { [packets, slices] } else { [tails; 2] };
        let of_clearances = clearances * self.back.share + tails * self.there.share;
        let of_data = data * self.data.share + tails * self.acks.share;
        (!self.probes(fabric))
            .then_some(of_data + if self.slices > 0 { of_clearances } else { 0.0 })
    }

    /// Returns the chance that packets have it under way while the routes are `stale`.
    pub fn meets(&self, stale: Span, fabric: &Fabric) -> f32 {
        let (both, away) = (self.length(fabric) + stale.length(), distance(self.span, stale) * 2);
        if both < away { both.ratio(away) as f32 } else { 1.0 }
    }

    /// Returns the share of its data that would loop. The neighbour to which a dead end passes a packet sends it there
    /// again as often as the sender's own switch does.
    fn returning(&self) -> f32 {
        self.data.at_dead_end * self.there.at_dead_end
    }

    /// Returns the chance that a packet of it loops until the routes have converged, if it is under way while they are
    /// stale. One that switches spray soon finds another way.
    pub fn loops(&self, fabric: &Fabric) -> f32 {
        if fabric.settings.routing.balance.is_per_packet() {
            return 0.0;
        }
        let of_clearances = if self.slices > 0 { self.back.at_dead_end } else { 0.0 };
        let others = (self.acks.at_dead_end + of_clearances) * self.back.at_dead_end;
        // A QP that probes sends a looping packet again, and most likely on another path.
        let paths =
            if is_sprayed(fabric) && !self.probes(fabric) { self.packets(fabric) } else { 1.0 };
        (self.returning() + others) * paths
    }

    /// Returns its term of a bound on the chance that data fills `xoff` bytes of a loop while the routes are `stale`.
    pub fn lock(&self, stale: Span, xoff: f32, fabric: &Fabric) -> f32 {
        let rate = fabric.topology.ports(self.src)[0].cable.rate;
        let has_window = fabric.needs.depends_on_prompt_acks();
        let sending = if has_window { fabric.base_rtt * 2 } else { stale.length() };
        let bytes = self.message.bytes.0 as f32;
        let unacknowledged = bytes * (SLICES_IN_WINDOW / self.slices as f32).min(1.0);
        let bytes = unacknowledged.min(rate.bytes_in(sending) as f32) / xoff;
        // Chebyshev's inequality holds if the mean of the looping bytes leaves room. Otherwise Markov's does.
        let mean = self.there.at_dead_end * rate.bytes_in(stale.length()) as f32 / xoff;
        let room = (1.0 - mean).max(0.0);
        let [filling, lump] = match is_sprayed(fabric) {
            true => [bytes, fabric.settings.packet.payload.0 as f32 / xoff],
            false => [bytes.min(1.0), bytes],
        };
        self.meets(stale, fabric) * self.returning() * filling * (lump / (room * room)).min(1.0)
    }
}

pub(super) fn is_sprayed(fabric: &Fabric) -> bool {
    fabric.settings.max_paths_at_once() > 1.0
}

pub(super) fn seconds(duration: Duration) -> f32 {
    duration.as_picos() as f32 * 1e-12
}

/// Returns the time between two spans, which is zero if they overlap.
pub(super) fn distance(a: Span, b: Span) -> Duration {
    a.from.max(b.from) - a.until.min(b.until)
}
