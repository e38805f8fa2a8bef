//! The settings of a switch's shared buffer (its MMU), its PFC thresholds and its ECN marking.
//!
//! PFC counts bytes for each priority group (PG), which is one lossless priority of one ingress
//! port. A PG fills its reserve first and then draws on the shared pool. After it has sent XOFF,
//! what still arrives goes to its headroom.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{
    EcnSettings, FastCnpSettings, Headroom, SharedHeadroom, TierSettings, TrimmingSettings,
};
use crate::descriptor::Header;
use crate::ids::PortId;
use crate::invalid::{Invalid, require, require_latency};
use crate::units::{Bytes, Duration, Rate};

/// A switch's shared buffer, its PFC thresholds and its ECN marking.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SwitchSettings {
    /// A switch chip, such as "tomahawk-4", which supplies `capacity`, `buffer` and `cell`. Unless
    /// a profile is named, it also supplies `slices` and, where they are known, `latency` and
    /// `xon_offset_counts`.
    pub preset: Option<String>,
    /// The chip's switching capacity. A switch whose port speeds add up to more gets a warning, and
    /// is simulated all the same.
    pub capacity: Option<Rate>,
    /// The latency of a switch's pipeline: the time from when a packet's last bit arrives until it
    /// is charged to the buffer and can leave. It does not limit throughput. PFC frames do not
    /// cross the pipeline, but the packets in it need headroom, which "auto" includes.
    pub latency: Duration,
    /// All of a switch's packet memory. The shared pool is what remains of it after every port's
    /// headroom and reserve have been set aside.
    pub buffer: Bytes,
    /// The number of equal slices that the buffer is split into, from 1 to 16. Each slice has its
    /// own shared pool and headroom, and ports are dealt to the slices in turn. A lossless packet
    /// is stored in the slice of its ingress port, and a lossy one in that of its egress port.
    // Slicing is off by default, because the number depends on the chip. Set it, or a `preset`, to
    // model a chip that has slices. A Tomahawk 3 then sends XOFF after 15,377 packets instead of
    // 30,744, where SONiC's test expects 15,152. See journal/073-slices-and-shared-headroom.md.
    pub slices: u8,
    /// The most buffer that one egress queue may take. Further lossless packets for that queue go
    /// to their ingress port's headroom and pause that port, and further lossy packets are dropped.
    /// Unset, there is no limit.
    // Off by default, because a real switch drops lossless packets at such a limit, where the model
    // pauses. A run that reaches it therefore fails any requirement on `overflow`. Set it for a lossy
    // fabric, or to watch one queue fill. No gain in a lossless load's time is recorded. See
    // journal/003-queue-limit.md and journal/141-results-that-a-real-switch-gives.md.
    pub queue_limit: Option<Bytes>,
    /// The buffer that each priority group (one lossless priority of one ingress port) keeps for
    /// packets that arrive after XOFF: "auto" (computed for each link), a share of that ("50%"), a
    /// size ("40kB"), a multiple of the link's rate times its delay ("3bdp"), or "by-cable" (what a
    /// topology of the kind "cables" gives for each cable, and "auto" where it gives none).
    pub headroom: Headroom,
    /// A pool, inside `buffer` and divided among its slices, from which priority groups take their
    /// headroom as they need it. `headroom` is then the most that each may take. Give "auto"
    /// (enough for all at once), a share of that ("50%"), or a size for the whole switch ("18MB").
    /// Less than "auto" can run out, and lossless packets are then dropped. With "by-port" it cannot:
    /// if "auto" does not fit, each port's priorities share one headroom. Unset, each priority
    /// group has its own headroom.
    // Off by default, because a pool smaller than "auto" can drop lossless packets, and "auto"
    // gains nothing. Set it to model switches that share their headroom. In one incast under DCQCN,
    // 20% of "auto" cut the time paused from 308 to 144 ms with no drop, but 10% dropped 12,387
    // packets, before commit 578639dc. See journal/073-slices-and-shared-headroom.md.
    pub shared_headroom: Option<SharedHeadroom>,
    /// The bytes that each priority group may hold before it draws on the shared pool.
    pub reserve: Bytes,
    /// The dynamic XOFF threshold. A priority group sends XOFF once its bytes in the shared pool
    /// reach `alpha` times the pool's free bytes.
    pub alpha: f64,
    /// Whether a port multiplies `alpha` by its speed over 100 Gb/s, as HPCC's ns-3 does. The
    /// `hpcc-ns3` profile turns this on.
    // Off by default, because it is a habit of ns-3. Turn it on only to compare with that
    // simulator. With it, 1 of 111 figures missed their tolerance, and without it 7 did. See
    // journal/004-agreeing-with-hpcc-ns3.md.
    pub alpha_scales_with_rate: bool,
    /// A static XOFF threshold, which replaces `alpha`. A priority group sends XOFF once it holds
    /// this many bytes of the shared pool. SONiC's `xoff` is a different thing, which is `headroom`
    /// here.
    // Off by default, so the threshold is dynamic, and no reason is recorded. Set it to model a
    // switch that has a static one. No gain was measured. A low one can keep queues under Kmin, so
    // that nothing is marked; see journal/059-settings-mean-what-they-say.md.
    pub xoff: Option<Bytes>,
    /// How far below its XOFF threshold a priority group must drain before it sends XON. Its
    /// headroom must be empty too.
    pub xon_offset: Bytes,
    /// What `xon_offset` measures. It matters only with a dynamic threshold, which rises as the
    /// priority group drains.
    pub xon_offset_counts: XonOffsetCounts,
    /// The dynamic threshold for lossy priorities. A packet is dropped if it would take its egress
    /// queue above `lossy_alpha` times the shared pool's free bytes.
    pub lossy_alpha: f64,
    /// The buffer is allocated in cells of this size, so each frame takes a whole number of cells.
    pub cell: Bytes,
    /// ECN marking, by the depth of the egress queue when a packet leaves it. A threshold that you
    /// give is used as it is, on ports of every speed. One that you leave unset takes the scheme's
    /// default, whose depths are in proportion to a port's speed. `describe` shows the values in
    /// force.
    pub ecn: EcnSettings,
    /// Fast CNP, by which a congested switch notifies senders itself.
    pub fast_cnp: FastCnpSettings,
    /// Packet trimming, which takes the place of dropping on lossy priorities.
    pub trimming: TrimmingSettings,
    /// The chip, buffer and thresholds of the switches that have hosts, where they differ from `[switch]`.
    pub leaf: Option<Box<TierSettings>>,
    /// The same for the switches that are attached to a leaf, but to no host.
    pub spine: Option<Box<TierSettings>>,
    /// The same for all other switches.
    pub core: Option<Box<TierSettings>>,
    /// The same for single switches, by a name such as `leaf-3` or `leaf-0-3`, with `_` for each dot of a
    /// name. These keys win over those of the tier.
    pub named: BTreeMap<String, TierSettings>,
}

/// What `switch.xon_offset` measures.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum XonOffsetCounts {
    /// The gap between a priority group's bytes and its present threshold. Draining `xon_offset`
    /// divided by (1 + `alpha`) opens that gap.
    Gap,
    /// The bytes that have drained since the priority group was at its threshold, as SONiC's tests
    /// expect of a Tomahawk.
    Drained,
}

impl Default for SwitchSettings {
    fn default() -> Self {
        Self {
            preset: None,
            capacity: None,
            latency: Duration::from_nanos(700),
            buffer: Bytes(32_000_000),
            slices: 1,
            queue_limit: None,
            headroom: Headroom::Auto,
            shared_headroom: None,
            reserve: Bytes(4096),
            alpha: 0.125,
            alpha_scales_with_rate: false,
            xoff: None,
            xon_offset: Bytes(8192),
            xon_offset_counts: XonOffsetCounts::Gap,
            lossy_alpha: 1.0,
            cell: Bytes(1),
            ecn: EcnSettings::default(),
            fast_cnp: FastCnpSettings::default(),
            trimming: TrimmingSettings::default(),
            leaf: None,
            spine: None,
            core: None,
            named: BTreeMap::new(),
        }
    }
}

/// The size of a switch's cells, in a form that needs no division for each packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cells {
    size: u64,
    /// 2³² over the size, rounded up. That divides numbers below 2²⁰ exactly.
    inverse: u64,
}

impl Cells {
    /// Does as [`SwitchSettings::in_cells`] for a packet.
    #[inline(always)]
    pub fn taken_by(self, packet: Header) -> Bytes {
        Bytes((((packet.frame().0 + self.size - 1) * self.inverse) >> u32::BITS) * self.size)
    }
}

impl SwitchSettings {
    pub(crate) fn cells(&self) -> Cells {
        Cells { size: self.cell.0, inverse: (1u64 << u32::BITS).div_ceil(self.cell.0) }
    }

    /// The most slices that a buffer may have.
    pub const MAX_SLICES: u8 = 16;

    /// Returns the buffer that a `frame` occupies, which is its size rounded up to whole cells.
    pub fn in_cells(&self, frame: Bytes) -> Bytes {
        if self.cell == Bytes(1) { frame } else { Bytes(frame.0.next_multiple_of(self.cell.0)) }
    }

    /// Returns the index of the slice that `port` uses.
    ///
    /// No source shows which ports of a real chip share a slice. Dealing them out in turn gives each
    /// slice an equal part of the downlinks and of the uplinks.
    pub fn slice_of(&self, port: PortId) -> usize {
        (port.0 % u16::from(self.slices)).into()
    }

    /// Returns the alpha that is in force on a port of this `rate`.
    pub fn alpha_at(&self, rate: Rate) -> f64 {
        self.alpha * if self.alpha_scales_with_rate { rate.ratio(Rate::REFERENCE) } else { 1.0 }
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        require_latency(self.latency, "switch.latency")?;
        require(self.alpha > 0.0 && self.alpha.is_finite(), "switch.alpha", "above 0")?;
        let lossy_alpha = self.lossy_alpha;
        require(lossy_alpha > 0.0 && lossy_alpha.is_finite(), "switch.lossy_alpha", "above 0")?;
        require((1..=Self::MAX_SLICES).contains(&self.slices), "switch.slices", "1 to 16")?;
        require((1..=4096).contains(&self.cell.0), "switch.cell", "1B to 4KiB")?;
        self.fast_cnp.validate()?;
        self.trimming.validate()?;
        self.ecn.validate()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::descriptor::Descriptor;
    use crate::node_tests::harness::packet;
    use crate::packet::Kind;

    #[test]
    fn cells_are_counted_exactly_without_a_division() {
        let mut packet = Descriptor::from(Box::new(packet(Kind::Data, (0, 1), 0)));
        for cell in 1..=4096 {
            let settings = SwitchSettings { cell: Bytes(cell.into()), ..SwitchSettings::default() };
            let last = u16::MAX / cell * cell;
            for frame in [1, cell, cell + 1, last - 1, last, last.saturating_add(1), u16::MAX] {
                packet.edit(|it| it.frame_bytes = frame);
                assert_eq!(
                    settings.cells().taken_by(packet.header),
                    settings.in_cells(packet.frame())
                );
            }
        }
    }
}
