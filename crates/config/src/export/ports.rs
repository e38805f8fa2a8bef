//! What each port of a switch needs, in terms that no format owns.

use fabric_model::Fabric;
use fabric_model::ecn::PortEcn;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::topology::{LinkProperties, Medium};
use fabric_model::units::{Bytes, Rate};

use crate::rounding::is_marking_off;

/// One port of a switch, as it was simulated.
pub(super) struct SwitchPort {
    pub id: PortId,
    pub peer: NodeId,
    pub peer_port: PortId,
    pub faces_host: bool,
    pub rate: Rate,
    /// The cable's length, rounded up.
    pub metres: u64,
    /// The headroom of each lossless priority.
    pub headroom: Bytes,
    /// The ECN thresholds, if the port marks.
    pub ecn: Option<PortEcn>,
    /// The depth above which lossy data is trimmed, if the port trims.
    pub trimming_threshold: Option<Bytes>,
}

/// Iterates over the fabric's switches.
pub(super) fn switches(fabric: &Fabric) -> impl Iterator<Item = NodeId> {
    fabric.topology.nodes().filter(|&node| !fabric.topology.is_host(node))
}

/// Returns the ports of `switch`, in order.
pub(super) fn of(fabric: &Fabric, switch: NodeId) -> Vec<SwitchPort> {
    let (topology, settings) = (&fabric.topology, fabric.switch_settings(switch));
    let ports = topology.port_ids(switch).zip(topology.ports(switch)).zip(fabric.headrooms(switch));
    let describe = ports.map(|((id, link), headroom)| {
        let (rate, faces_host) = (link.cable.rate, topology.is_host(link.peer));
        let marks = !(faces_host && fabric.needs.skips_last_hop_marks);
        SwitchPort {
            id,
            peer: link.peer,
            peer_port: link.peer_port,
            faces_host,
            rate,
            metres: metres(link.cable),
            headroom,
            ecn: fabric.ecn_at(switch, rate).filter(|it| marks && !is_marking_off(it, settings)),
            trimming_threshold: fabric.trimming_threshold(switch, rate, faces_host),
        }
    });
    describe.collect()
}

/// Returns a cable's length in whole metres, rounded up. If the scenario gave only a delay, it is the
/// length of the usual cable with that delay.
pub(super) fn metres(cable: LinkProperties) -> u64 {
    let length = cable.length.unwrap_or_else(|| Medium::usual_length(cable.delay));
    length.as_millimetres().div_ceil(1000).max(1)
}

/// Returns a port's speed in whole Mb/s.
pub(super) fn megabits(rate: Rate) -> u64 {
    (rate.ratio(Rate::from_mbps(1.0)).round() as u64).max(1)
}

/// Returns a fraction, which has been rounded already, as a whole percentage.
pub(super) fn percent(fraction: f64) -> u16 {
    (fraction * 100.0).round() as u16
}

/// Returns an Ethernet MTU with which RoCE has this `payload` as its path MTU. A NIC takes the largest
/// path MTU that fits.
pub(super) fn mtu(payload: Bytes) -> u64 {
    match payload.0 {
        ..=256 => 552,
        257..=512 => 1000,
        513..=1024 => 1500,
        1025..=2048 => 3000,
        _ => 9000,
    }
}
