//! Which programs are refused, and the order in which the executor runs the others.

use super::*;
use crate::ids::Priority;
use crate::record::{Ending, OperationRecord};
use crate::topology::{Link, LinkProperties};
use crate::units::{Bytes, Rate};
use crate::workload::downtime::Downtime;
use crate::workload::{CompletionStatus, LoadKind, Operation, Outcome, ReadyMessage, Workload};

/// Every message takes this long, and is acknowledged as it arrives.
const TRIP_NS: u64 = 1_000;

fn compute(nanos: u64, stream: u8) -> OpKind {
    OpKind::Compute { duration: Duration::from_nanos(nanos), stream }
}

fn gather(slot: u32, bytes: u64) -> OpKind {
    let operation = Operation::AllGather;
    OpKind::Collective { communicator: Slot(slot), operation, bytes: Bytes(bytes) }
}

fn with(peer: u32, key: u32) -> PointToPoint {
    PointToPoint { communicator: Slot(0), peer, key, bytes: Bytes(8) }
}

/// Makes a job of two ranks, which share two communicators, from operations and their dependencies.
/// Host 2 is the storage.
fn job(ranks: [&[(OpKind, &[u32])]; 2]) -> Result<Job, ProgramError> {
    let mut programs = Programs { communicators: vec![vec![0, 1]; 2], ..Programs::default() };
    let traffic = programs.traffic_named("");
    for (number, ops) in (0..).zip(ranks) {
        let mut program = Program::default();
        for &(kind, after) in ops {
            program.push("op", kind, after.iter().copied(), traffic);
        }
        programs.programs.push(program);
        programs.ranks.push(RankProgram { program: number, communicators: vec![0, 1] });
    }
    let cable = LinkProperties::new(Rate::REFERENCE, Duration::from_micros(1));
    let links = [0, 1, 2].map(|host| Link { a: NodeId(host), b: NodeId(3), cable });
    let topology = Topology::new(&[false, false, false, true], &links);
    let storage =
        Storage { hosts: vec![NodeId(2)], block: Bytes(10), depth: 2, ..Storage::default() };
    Job::new(programs, &[NodeId(0), NodeId(1)], storage, &topology, &Settings::ideal())
}

#[track_caller]
fn assert_refused(ranks: [&[(OpKind, &[u32])]; 2], place: (u32, u32), words: &str) {
    let error = job(ranks).expect_err("the programs are refused");
    assert!(error.place == Some(place) && error.problem.contains(words), "{error:?}");
}

/// Runs `job`, in which the message `lost` fails. Returns rank 0's records with their end times.
fn run(job: Job, lost: Option<u64>) -> Vec<(OperationRecord, u64)> {
    let (hosts, kind) = (vec![NodeId(0), NodeId(1)], LoadKind::Job(Box::new(job)));
    let loads =
        [Load { tag: TagId(0), priority: Priority::ROCE, first_id: MessageId(0), hosts, kind }];
    let mut hosts = [(); 3].map(|()| Workload::default());
    for rank in 0..2 {
        hosts[rank as usize].join(&loads[0], 0, rank, Rate::REFERENCE, 1, &Downtime::default());
    }
    let mut records = Vec::new();
    let mut in_flight = Vec::<(Time, usize, ReadyMessage)>::new();
    loop {
        let arrivals = in_flight.iter().map(|&(at, ..)| at);
        let now = hosts.iter().map(Workload::next_start).chain(arrivals).min().unwrap();
        if now == Time::NEVER {
            assert!(hosts.iter().all(|host| host.is_done(&loads)), "the job hangs");
            return records;
        }
        let mut ready = [(); 3].map(|()| Vec::new());
        for (_, src, sent) in in_flight.extract_if(.., |(at, ..)| *at == now) {
            let (id, dst) = (sent.message.id, sent.message.dst.index());
            let status = if lost == Some(id.0) { CompletionStatus::Failed } else { sent.status };
            hosts[dst].on_message_completed(now, Outcome::of(id, status), &loads, &mut ready[dst]);
            hosts[src].on_message_acked(now, Outcome::of(id, status), &loads, &mut ready[src]);
        }
        for (src, (host, mut ready)) in hosts.iter_mut().zip(ready).enumerate() {
            host.take_due(now, &loads, &mut ready);
            let arrival = now + Duration::from_nanos(TRIP_NS);
            in_flight.extend(ready.into_iter().map(|message| (arrival, src, message)));
        }
        records.extend(hosts[0].take_ended_operations().map(|record| (record, now.as_nanos())));
    }
}

/// Returns the index of each record, when it became ready, began and ended, and what it waited for.
fn times(records: &[(OperationRecord, u64)]) -> Vec<(u32, [u64; 3], Option<u32>)> {
    let nanos = |time: Option<Time>| time.unwrap().as_nanos();
    let row = |&(it, end): &(OperationRecord, u64)| {
        (it.index, [nanos(it.ready), nanos(it.began), end], it.waited_for)
    };
    records.iter().map(row).collect()
}

#[test]
fn different_collectives_on_one_communicator_are_refused() {
    let words = "all-gather of 9 bytes, but its counterpart `op` (operation 0 of rank 0)";
    assert_refused([&[(gather(0, 8), &[])], &[(gather(0, 9), &[])]], (1, 0), words);
    assert_refused([&[], &[(gather(1, 8), &[])]], (1, 0), "no matching collective on rank 0");
}

#[test]
fn a_send_or_a_receive_without_its_counterpart_is_refused() {
    let (send, receive) = (OpKind::Send(with(1, 0)), OpKind::Receive(with(0, 0)));
    let twice = [(send, &[][..]); 2];
    assert_refused([&twice, &[(receive, &[])]], (0, 1), "no matching receive on rank 1");
    assert_refused([&[], &[(receive, &[])]], (1, 0), "no matching send on rank 0");
    let other_key = OpKind::Receive(with(0, 7));
    assert_refused([&[(send, &[])], &[(other_key, &[])]], (0, 0), "no matching receive");
}

#[test]
fn operations_that_name_what_does_not_exist_are_refused() {
    assert_refused([&[(compute(1, 0), &[1])], &[]], (0, 0), "operation 1, which does not exist");
    assert_refused([&[(gather(2, 8), &[])], &[]], (0, 0), "has no communicator");
    assert_refused([&[(OpKind::Send(with(2, 0)), &[])], &[]], (0, 0), "peer 2");
    assert_refused([&[(OpKind::Send(with(0, 0)), &[])], &[]], (0, 0), "its own rank");
    assert_refused([&[(gather(0, 0), &[])]; 2], (0, 0), "a size of 0");
}

#[test]
fn cycles_are_refused_within_a_rank_and_across_ranks() {
    let words = "waits for `op` (operation 1 of rank 0), which waits for it";
    assert_refused([&[(compute(1, 0), &[1]), (compute(1, 0), &[0])], &[]], (0, 0), words);
    // The first collective of a communicator cannot wait for its second.
    assert_refused([&[(gather(0, 8), &[1]), (gather(0, 8), &[])]; 2], (0, 0), words);
    let in_order = |first, second| [(gather(first, 8), &[][..]), (gather(second, 8), &[0])];
    assert_refused([&in_order(0, 1), &in_order(1, 0)], (0, 0), "(operation 1 of rank 1)");
    let send_first =
        |peer| [(OpKind::Send(with(peer, 0)), &[][..]), (OpKind::Receive(with(peer, 0)), &[0])];
    assert_refused([&send_first(1), &send_first(0)], (0, 0), "can never end");
}

#[test]
fn a_stream_computes_one_thing_at_a_time_and_streams_overlap() {
    let ops: [(_, &[u32]); _] = [
        (compute(5, 0), &[]),
        (compute(7, 0), &[]),
        (compute(6, 1), &[]),
        (compute(0, 0), &[0, 2]),
    ];
    let expected = [
        (0, [0, 0, 5], None),
        (2, [0, 0, 6], None),
        (3, [6, 6, 6], Some(2)),
        (1, [0, 5, 12], Some(0)),
    ];
    assert_eq!(times(&run(job([&ops, &[]]).unwrap(), None)), expected);
}

#[test]
fn collectives_keep_their_order_on_one_communicator_and_overlap_on_two() {
    let ops: [(_, &[u32]); _] =
        [(compute(300, 0), &[]), (gather(0, 8), &[0]), (gather(0, 8), &[]), (gather(1, 8), &[])];
    let expected = [
        (0, [0, 0, 300], None),
        (3, [0, 0, 1_000], None),
        (1, [300, 300, 1_300], Some(0)),
        (2, [0, 1_300, 2_300], Some(1)),
    ];
    assert_eq!(times(&run(job([&ops; 2]).unwrap(), None)), expected);
}

#[test]
fn a_message_may_arrive_iterations_before_its_receive_begins() {
    let receiver: [(_, &[u32]); _] =
        [(compute(9_000, 0), &[]), (OpKind::Receive(with(1, 0)), &[0])];
    let mut job = job([&receiver, &[(OpKind::Send(with(0, 0)), &[])]]).unwrap();
    job.iterations = 3;
    let ends = Vec::from_iter(run(job, None).iter().filter(|it| it.0.index == 1).map(|it| it.1));
    assert_eq!(ends, [9_000, 18_000, 27_000]);
}

#[test]
fn a_checkpoint_ends_every_second_iteration_and_delays_the_next_only_if_it_blocks() {
    for (is_blocking, third_begins) in [(true, 200 + 3 * TRIP_NS), (false, 200)] {
        // Five blocks, two at a time, take three trips.
        let write = OpKind::Write { bytes: Bytes(45), every: 2, is_blocking };
        let mut job = job([&[(compute(100, 0), &[]), (write, &[0])], &[]]).unwrap();
        job.iterations = 3;
        let mut records = run(job, None);
        records.sort_by_key(|(record, _)| (record.iteration, record.index));
        let spans =
            Vec::from_iter(times(&records).iter().map(|&(index, at, _)| (index, at[1], at[2])));
        let expected =
            [(0, 0, 100), (0, 100, 200), (1, 200, 3_200), (0, third_begins, third_begins + 100)];
        assert_eq!(spans, expected);
    }
}

#[test]
fn a_failed_message_fails_what_waits_for_it_and_the_job_still_ends() {
    let ops: [(_, &[u32]); _] = [(gather(0, 8), &[]), (compute(5, 0), &[0]), (gather(1, 8), &[])];
    let mut job = job([&ops; 2]).unwrap();
    job.iterations = 2;
    // Message 1 is rank 1's part of the first collective.
    let records = run(job, Some(1));
    let succeeded = records.iter().filter(|(record, _)| record.ending == Ending::Acked);
    assert_eq!(Vec::from_iter(succeeded.map(|(it, _)| (it.iteration, it.index))), [(0, 2)]);
    assert_eq!(records.len(), 6);
}

/// Makes a job in which all ranks run one program, which gathers on each of their `communicators` in turn.
fn job_of_one_program(communicators: [[u32; 2]; 3]) -> Result<(), ProgramError> {
    let pairs = vec![vec![0, 1], vec![1, 2], vec![2, 0]];
    let mut programs = Programs { communicators: pairs, ..Programs::default() };
    let (traffic, mut program) = (programs.traffic_named(""), Program::default());
    let first = program.push("op", gather(0, 8), [], traffic);
    program.push("op", gather(1, 8), [first], traffic);
    programs.programs.push(program);
    programs
        .ranks
        .extend(communicators.map(|it| RankProgram { program: 0, communicators: it.into() }));
    let graphs = programs.graphs()?;
    deadlock::check(&programs, &graphs, &programs.matches(&graphs)?)
}

#[test]
fn ranks_with_one_program_that_cannot_keep_in_step_are_refused_only_if_they_deadlock() {
    // Rank 1 makes its second call with rank 2's first.
    assert_eq!(job_of_one_program([[0, 2], [0, 1], [1, 2]]), Ok(()));
    let error = job_of_one_program([[0, 2], [1, 0], [2, 1]]).unwrap_err();
    assert!(error.problem.contains("can never end"), "{error:?}");
}
