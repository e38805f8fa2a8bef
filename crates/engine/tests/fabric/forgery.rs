//! A forged message or checkpoint can end an attempt, but can do no other harm. Postcard encodes a
//! struct and a tuple in the same way, so these tests forge private structs as tuples.

use std::io::{self, Cursor};
use std::sync::atomic::AtomicBool;

use fabric_engine::{
    CheckpointFolder, CheckpointStore, Checkpoints, Error, Mesh, PeerConnection, Placement,
    RunControl, RunOutput,
};
use fabric_model::ids::{NodeId, PortId};
use fabric_model::packet::Arrival;
use fabric_model::record::{Event, Record};
use fabric_model::telemetry::{Hop, Telemetry};
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::Workload;
use fabric_model::{Node, Outbox, ProgressCounters};
use fabric_records::{RunWriter, Summary};
use serde::Serialize;

use crate::harness::{Setup, flow};

fn bytes(value: impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).unwrap()
}

fn at(micros: u64) -> Time {
    Time::ZERO + Duration::from_micros(micros)
}

/// Host 0 sends host 1 a message at once, and another after 50 µs.
fn two_messages() -> Setup {
    Setup::star(2).flows([flow(0, 1, 9000), flow(0, 1, 9000).start_ns(50_000)])
}

fn run(placement: &Placement, store: &dyn CheckpointStore) -> Result<Summary, Error> {
    let (experiment, dir) = (two_messages().experiment(), tempfile::tempdir().unwrap());
    let outline = fabric_engine::initial_summary(&experiment, "test", "test");
    let writer = RunWriter::create(&dir.path().join("run"), &outline, "").unwrap();
    let control = RunControl { on_progress: &|_| {}, should_stop: &AtomicBool::new(false) };
    let checkpoints = Checkpoints { store, key: "key", interval: None };
    fabric_engine::run_with_checkpoints(
        &experiment,
        placement,
        RunOutput { writer, summary: outline },
        &control,
        checkpoints,
    )
}

fn peer_that_sends(messages: &[Vec<u8>]) -> PeerConnection {
    let framed = messages.iter().map(|it| [&(it.len() as u32).to_le_bytes()[..], it].concat());
    let incoming = Box::new(Cursor::new(Vec::from_iter(framed.flatten())));
    PeerConnection { name: "peer".into(), incoming, outgoing: Box::new(io::sink()) }
}

fn record_of_unknown_node() -> Record {
    let event = Event::NodeTotals { buffer: Bytes(0), peak_buffer: Bytes(0), resent_packets: 0 };
    Record { at: Time::ZERO, node: NodeId(99), event }
}

#[test]
fn a_follower_that_sends_invalid_messages_is_lost_and_the_reason_is_given() {
    let report = |busy_hosts, records: &[Record]| {
        bytes((
            Time::ZERO,
            ProgressCounters { busy_hosts, ..ProgressCounters::default() },
            vec![records],
            vec![(); 0],
            None::<()>,
        ))
    };
    let window = |at, node, port| {
        bytes(Some((Time::NEVER, vec![Arrival::empty_pfc(at, NodeId(node), PortId(port))])))
    };
    let done = || bytes(None::<()>);
    for (messages, reason) in [
        (vec![report(u64::MAX, &[])], "a progress counter is impossible"),
        (vec![report(1, &[record_of_unknown_node()])], "a record is malformed"),
        (vec![report(1, &[]), window(at(9), 99, 0)], "a frame is malformed"),
        (vec![report(1, &[]), window(at(9), 2, 99)], "a frame is malformed"),
        (vec![report(1, &[]), window(at(0), 2, 0)], "a frame came too late"),
        (vec![report(1, &[]), window(at(9), 1, 0)], "a frame is for another partition"),
        (vec![report(1, &[]), bytes(Some((Time::ZERO, vec![(); 0])))], "an event is in the past"),
        (vec![report(1, &[]), done()], "the machines are out of step"),
    ] {
        let peer = peer_that_sends(&[vec![done()], messages].concat());
        let (dir, placement) =
            (tempfile::tempdir().unwrap(), Placement::Machines(Mesh::new(0, vec![peer]).unwrap()));

        let outcome = run(&placement, &CheckpointFolder::of(dir.path()));

        assert!(matches!(&outcome, Err(Error::MachineLost(why)) if why == reason), "{outcome:?}");
    }
}

#[test]
fn an_impossible_checkpoint_is_ignored_though_its_hashes_are_right() {
    let experiment = two_messages().experiment();
    let nodes = experiment.fabric.topology.nodes().zip(experiment.workloads());
    let snapshot = |(id, load)| (id, bytes((Node::new(&experiment.fabric, id, load), vec![(); 0])));
    let valid = Vec::from_iter(nodes.map(snapshot));
    let swapped = [(0, 1), (1, 0), (2, 2)].map(|(id, other)| (NodeId(id), valid[other].1.clone()));
    // The switch is from a fabric with a larger buffer, so its pool has bytes that do not exist.
    let larger = two_messages().set("switch.buffer", "1GB").experiment().fabric;
    let mut inflated = valid.clone();
    inflated[2].1 = bytes((Node::new(&larger, NodeId(2), Workload::default()), vec![(); 0]));
    let entry = |records: Vec<_>| bytes((records, vec![(); 0], vec![(); 0], vec![(); 0]));
    let (no_records, malformed) = (entry(Vec::new()), entry(vec![record_of_unknown_node()]));
    // Every count and length in the state of a new recorder is zero.
    let recorder = vec![0_u8; 1024];
    for (until, log, nodes, is_accepted) in [
        (at(100), vec![&no_records], &valid[..], true),
        (Time::NEVER, vec![&no_records], &valid[..], false),
        (at(100), vec![&no_records; 1000], &valid[..], false),
        (at(100), vec![&malformed], &valid[..], false),
        (at(100), vec![&no_records], &valid[1..], false),
        (at(100), vec![&no_records], &swapped[..], false),
        (at(100), vec![&no_records], &inflated[..], false),
        // The first message is due long before this checkpoint's time.
        (at(300), vec![&no_records], &valid[..], false),
    ] {
        let dir = tempfile::tempdir().unwrap();
        let (store, mut blobs) = (CheckpointFolder::of(dir.path()), Vec::new());
        let mut put = |blob: &Vec<u8>| {
            let hash = blake3::hash(blob);
            if !blobs.contains(&hash) {
                store.put(hash, blob).unwrap();
                blobs.push(hash);
            }
            hash
        };
        let (log, nodes) =
            (Vec::from_iter(log.into_iter().map(&mut put)), vec![put(&bytes((nodes, &recorder)))]);
        let from = if until == at(300) { at(200) } else { Time::ZERO };
        let barrier =
            (from, until, false, ProgressCounters::default(), Time::ZERO, 0_u64, None::<()>);
        let manifest = put(&bytes(("key", barrier, std::time::Duration::MAX, log, nodes)));
        store.publish(&[manifest], &blobs).unwrap();

        let summary = run(&Placement::Threads(1), &store).unwrap();

        assert_eq!(
            (summary.resumed_from_ns.is_some(), summary.messages.delivered),
            (is_accepted, 2)
        );
    }
}

/// A packet's ECN mark, its AckReq bit, the number of earlier packets that it acknowledges, and those that it
/// acknowledges selectively.
const FLAGS: (bool, bool, u16, [u16; 4]) = (false, true, 0, [0; 4]);

/// Returns an arrival of `packet` at host 0, at a time of 5 µs.
fn arrival(packet: impl Serialize) -> Arrival {
    postcard::from_bytes(&bytes((at(5), 0_u32, 0_u16, 0_u8, packet))).unwrap()
}

/// Returns what host 0 sends and records in its first 100 µs, if at 5 µs it receives a packet with
/// these fields from host 1.
fn host_given(kind: u8, offset: u64, ext: Option<impl Serialize>) -> Outbox {
    let experiment = two_messages().experiment();
    let (fabric, load) = (&experiment.fabric, experiment.workloads().swap_remove(0));
    let packet = (
        kind, 1_u32, 0_u32, 0_u32, 0_u16, offset, 0_u32, 66_u16, 3_u8, 60_u8, FLAGS, None::<()>,
        ext,
    );
    let forged = arrival(packet);
    assert!(forged.is_well_formed(fabric));
    let mut out = Outbox::default();
    Node::new(fabric, NodeId(0), load).advance(fabric, [forged].into_iter(), at(100), &mut out);
    out
}

#[test]
fn an_ack_for_more_than_was_sent_does_not_swallow_the_next_message() {
    let out = host_given(1, 1 << 40, None::<()>);
    assert_eq!(out.arrivals.iter().filter(|packet| packet.at > at(50)).count(), 3);
}

#[test]
fn a_message_far_ahead_of_its_turn_takes_no_memory_for_those_that_it_passes() {
    let trailer = (7_u64, 1_u64 << 50, vec![(); 0]);
    let none = None::<()>;
    let ext = (
        Some(trailer),
        0_u64,
        none,
        vec![(); 0],
        none,
        (0_u64, 0_u64),
        none,
        false,
        none,
        none,
        0_u64,
    );
    let out = host_given(0, 0, Some(ext));
    assert!(out.records.iter().any(|record| matches!(record.event, Event::Delivered { .. })));
}

#[test]
fn an_ack_from_the_future_or_with_absurd_telemetry_is_malformed() {
    let fabric = two_messages().experiment().fabric;
    for (stamp, sent, is_well_formed) in
        [(4000_u32, 1_u64, true), (6000, 1, false), (4000, u64::MAX, false)]
    {
        let hop = Hop { sent: Bytes(sent), ..Hop::default() };
        let telemetry = Some(Telemetry::new(0, 0, &[hop]));
        let header = (1_u8, 1_u32, 0_u32, 0_u32, 0_u16, 0_u64, stamp);
        let packet = (header, 66_u16, 3_u8, 60_u8, FLAGS, telemetry, None::<()>);
        assert_eq!(arrival(packet).is_well_formed(&fabric), is_well_formed);
    }
}

#[test]
fn a_follower_refuses_a_number_or_an_assignment_that_it_cannot_have() {
    let fabric = two_messages().experiment().fabric;
    let assignment = bytes(Some((&fabric, (vec![0_u32, 1, 0], usize::MAX), vec![(); 0])));
    for (partition, reason) in
        [(2, "a follower has no such number"), (1, "an assignment is malformed")]
    {
        let mesh =
            Mesh::new(partition, vec![peer_that_sends(std::slice::from_ref(&assignment))]).unwrap();
        assert_eq!(fabric_engine::serve_as_follower(&mesh).unwrap_err().to_string(), reason);
    }
}

#[test]
fn a_nak_for_the_middle_of_a_packet_has_all_of_that_packet_sent_again() {
    let fabric = two_messages().experiment().fabric;
    let out = host_given(2, fabric.stream_span(Bytes(9000)).0 - 1, None::<()>);
    assert_eq!(out.arrivals.iter().filter(|it| it.is_well_formed(&fabric)).count(), 3 + 1 + 3);
}

#[test]
fn no_more_of_a_huge_file_is_read_than_a_blob_can_hold() {
    let (dir, hash) = (tempfile::tempdir().unwrap(), blake3::hash(b""));
    let store = CheckpointFolder::of(dir.path());
    store.put(hash, &vec![0; 5 << 20]).unwrap();
    assert_eq!(store.get(hash).unwrap().len(), 4 << 20);
}
