//! Frames as bytes: RoCEv2 (InfiniBand Architecture, volume 1, chapter 9 and annex A17) and PFC
//! (IEEE 802.1Qbb). As in a real capture, a frame lacks its check sequence.

use etherparse::{EtherType, Ethernet2Header, IpDscp, IpEcn, IpNumber, Ipv4Header, UdpHeader};
use fabric_model::Fabric;
use fabric_model::ids::{NodeId, Priority, PrioritySet};
use fabric_model::packet::Kind;
use fabric_model::tap::{CapturedFrame, Headers};
use fabric_model::units::Bytes;

use super::PortKey;
use super::numbering::{Numbering, StreamPosition};
use crate::Error;

const CHECK_SEQUENCE_LEN: usize = 4;
const ICRC_LEN: usize = 4;

const MAC_CONTROL: EtherType = EtherType(0x8808);
const MAC_CONTROL_ADDRESS: [u8; 6] = [0x01, 0x80, 0xc2, 0, 0, 0x01];
const PFC_OPCODE: u16 = 0x0101;
const LOCAL_EXPERIMENTAL: EtherType = EtherType(0x88b5);

const ROCE_V2_PORT: u16 = 4791;
const DEFAULT_PARTITION: [u8; 2] = [0xff; 2];
const BECN: u8 = 0x40;
const ACK_REQUEST: u8 = 0x80;

/// The base transport header's opcodes.
mod opcode {
    pub const SEND_FIRST: u8 = 0x00;
    pub const SEND_MIDDLE: u8 = 0x01;
    pub const SEND_LAST: u8 = 0x02;
    pub const SEND_ONLY: u8 = 0x04;
    pub const ACKNOWLEDGE: u8 = 0x11;
    pub const CNP: u8 = 0x81;
    /// RoCE has no credit, so these two are from the range that is left to manufacturers.
    pub const CREDIT_REQUEST: u8 = 0xc0;
    pub const CREDIT_GRANT: u8 = 0xc1;
    /// RoCE has no trimming either, so a trimmed packet and its NACK are from that range too.
    pub const TRIMMED: u8 = 0xc2;
    pub const TRIM_NACK: u8 = 0xc3;
    /// A loss probe or a keepalive takes no PSN, so as a SEND it would pass for a second copy of the next one.
    pub const PROBE: u8 = 0xc4;
}

/// The syndromes of an acknowledgement: all is well and credits are not used, or a packet is
/// missing.
const ACK_WITHOUT_CREDITS: u8 = 0x1f;
const NAK_SEQUENCE_ERROR: u8 = 0x60;

pub(super) fn encode(
    captured: CapturedFrame,
    (from, to): (PortKey, PortKey),
    fabric: &Fabric,
    numbering: &mut Numbering,
) -> Result<Vec<u8>, Error> {
    let settings = &fabric.settings;
    let (destination, ether_type, body, size) = match captured {
        CapturedFrame::Packet(packet) => {
            let body = roce(&packet, &numbering.position_of(&packet)?);
            (mac(to), EtherType::IPV4, body, packet.frame)
        }
        CapturedFrame::Pfc { pause, resume } => {
            let body = pfc(pause, resume, settings.pfc.quanta);
            (MAC_CONTROL_ADDRESS, MAC_CONTROL, body, settings.packet.pause)
        }
        CapturedFrame::Control => (mac(to), LOCAL_EXPERIMENTAL, Vec::new(), settings.packet.pause),
    };
    let header = Ethernet2Header { source: mac(from), destination, ether_type };
    let mut frame = [&header.to_bytes()[..], &body].concat();
    pad(&mut frame, size, CHECK_SEQUENCE_LEN);
    Ok(frame)
}

/// Adds zeros until `bytes` and `others` more fill `frame`. Headers that do not fit in it stay.
fn pad(bytes: &mut Vec<u8>, frame: Bytes, others: usize) {
    bytes.resize((frame.0 as usize).saturating_sub(others).max(bytes.len()), 0);
}

/// 02, the node in three bytes, and the port's number in two.
fn mac((node, port): PortKey) -> [u8; 6] {
    let ([_, a, b, c], [d, e]) = (node.0.to_be_bytes(), port.number().to_be_bytes());
    [0x02, a, b, c, d, e]
}

/// 10, and the host in three bytes.
fn ip(host: NodeId) -> [u8; 4] {
    let [_, a, b, c] = host.0.to_be_bytes();
    [10, a, b, c]
}

/// The escape class takes a ninth bit and a ninth time, where the standard has only zeros.
fn pfc(pause: PrioritySet, resume: PrioritySet, quanta: u16) -> Vec<u8> {
    let enabled = pause.or(resume).iter().map(|priority| 1 << priority.index()).sum();
    let times = PrioritySet::ALL.iter().map(|it| if pause.contains(it) { quanta } else { 0 });
    [PFC_OPCODE, enabled].into_iter().chain(times).flat_map(u16::to_be_bytes).collect()
}

/// From the IP header to the invariant CRC.
fn roce(packet: &Headers, position: &StreamPosition) -> Vec<u8> {
    const AROUND_UDP: usize = Ethernet2Header::LEN + Ipv4Header::MIN_LEN + CHECK_SEQUENCE_LEN;
    let mut transport = transport_headers(packet, position);
    pad(&mut transport, packet.frame, AROUND_UDP + UdpHeader::LEN + ICRC_LEN);
    let length = (UdpHeader::LEN + transport.len() + ICRC_LEN) as u16;
    let udp = UdpHeader {
        source_port: packet.entropy,
        destination_port: ROCE_V2_PORT,
        length,
        checksum: 0,
    };
    let mut ip = Ipv4Header::new(length, packet.ttl, IpNumber::UDP, ip(packet.src), ip(packet.dst))
        .expect("the settings keep frames under 64 kB");
    let dscp = if packet.priority == Priority::ESCAPE { 63 } else { u8::from(packet.priority) * 8 };
    ip.dscp = IpDscp::try_new(dscp).expect("there are eight priorities");
    ip.ecn = match (packet.kind, packet.is_marked) {
        (Kind::Data, true) => IpEcn::CongestionExperienced,
        (Kind::Data, false) => IpEcn::Ect0,
        _ => IpEcn::NotEct,
    };
    ip.header_checksum = ip.calc_header_checksum();
    let mut bytes = [&ip.to_bytes()[..], &udp.to_bytes(), &transport].concat();
    bytes.extend(invariant_crc(&bytes).to_le_bytes());
    bytes
}

/// The base transport header, and an acknowledgement's extended one.
fn transport_headers(packet: &Headers, position: &StreamPosition) -> Vec<u8> {
    let psn = position.packets_before;
    let (opcode, psn, syndrome) = match packet.kind {
        Kind::Data if packet.is_probe => (opcode::PROBE, psn, None),
        Kind::Data if position.is_first && position.is_last => (opcode::SEND_ONLY, psn, None),
        Kind::Data if position.is_first => (opcode::SEND_FIRST, psn, None),
        Kind::Data if position.is_last => (opcode::SEND_LAST, psn, None),
        Kind::Data => (opcode::SEND_MIDDLE, psn, None),
        // An ACK names the last packet that arrived in order, and a NAK the first that did not.
        Kind::Ack => (opcode::ACKNOWLEDGE, psn.wrapping_sub(1), Some(ACK_WITHOUT_CREDITS)),
        Kind::Nak => (opcode::ACKNOWLEDGE, psn, Some(NAK_SEQUENCE_ERROR)),
        Kind::Cnp => (opcode::CNP, 0, None),
        Kind::Request => (opcode::CREDIT_REQUEST, 0, None),
        Kind::Grant => (opcode::CREDIT_GRANT, psn, None),
        Kind::Trimmed => (opcode::TRIMMED, psn, None),
        Kind::TrimNack => (opcode::TRIM_NACK, psn, None),
    };
    let is_data = packet.kind == Kind::Data;
    let congestion = if packet.is_marked && !is_data { BECN } else { 0 };
    let mut headers = [[opcode, 0], DEFAULT_PARTITION].concat();
    headers.extend(word(congestion, position.queue_pair.into()));
    headers.extend(word(if is_data && packet.ack_request { ACK_REQUEST } else { 0 }, psn));
    headers.extend(syndrome.into_iter().flat_map(|it| word(it, position.messages_before)));
    headers
}

/// A byte, and then the low 24 bits of `number`.
fn word(first: u8, number: u64) -> [u8; 4] {
    let [.., a, b, c] = number.to_be_bytes();
    [first, a, b, c]
}

/// A CRC over all that no switch changes. The rest counts as ones, as does InfiniBand's own link
/// header, which Ethernet replaces.
fn invariant_crc(from_ip_header: &[u8]) -> u32 {
    // DSCP and ECN, TTL, the IP and UDP checksums, and the transport header's congestion bits.
    const VARIANT: [usize; 7] = [1, 8, 10, 11, 26, 27, 32];
    const LINK_HEADER: [u8; 8] = [0xff; 8];
    let mut masked = [&LINK_HEADER, from_ip_header].concat();
    VARIANT.iter().for_each(|at| masked[LINK_HEADER.len() + at] = 0xff);
    crc32fast::hash(&masked)
}
