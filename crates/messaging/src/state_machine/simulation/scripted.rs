//! Orders of events that are too rare for the seeded worlds to draw.

use super::disks::{Backup, Leaf};
use crate::protocol::{Outcome, Outgoing, Reply, Request};
use crate::replication::{BackupRequest, BackupResponse};
use crate::state::{DurableState, Entry, Progress, StreamId};
use crate::state_machine::step_tests::TestEndpoint;
use crate::state_machine::{Effect, StateMachine};
use crate::{Config, Datagram, Error, Freshness, LeafProgress, PeerAnswers};

/// The places of the two backups in the configuration.
const PEER: usize = 0;
const LEAF: usize = 1;

/// Host 0 of a star with two hosts, whose backups are the other host and the leaf.
#[derive(Default)]
struct Star {
    leaf: Leaf,
    backups: [Backup; 2],
    is_down: [bool; 2],
    /// Both backups go down once they have answered this many more requests.
    answers_left: Option<usize>,
    is_leaf_down: bool,
    remote_backups: Vec<u32>,
    now_ns: u64,
    replies: Vec<Reply>,
    datagrams: Vec<Datagram>,
}

impl Star {
    fn start(&mut self, disk: DurableState) -> StateMachine {
        let config = Config {
            dir: "".into(),
            host: 0,
            hosts: vec![0, 1],
            backups: vec![1, 2],
            remote_backups: self.remote_backups.clone(),
            leaf: Some(2),
            fabric_id: 0,
            resend_after_ns: 1,
            give_up_after_ns: GIVE_UP_NS,
            token: String::new(),
        };
        let mut state_machine = StateMachine::new(config, disk);
        state_machine.is_needed = true;
        self.settle(&mut state_machine);
        state_machine
    }

    /// Lets the NIC talk with its leaf and with the backups that are up, until nothing changes.
    fn settle(&mut self, state_machine: &mut StateMachine) {
        for _ in 0..20 {
            state_machine.handle_leaf_progress(self.leaf.leaf_progress()).unwrap();
            if let Some(round) = state_machine.doubt_round().filter(|_| !self.is_leaf_down) {
                state_machine.handle_any_leaf_pong(round);
            }
            state_machine.decide(self.now_ns).unwrap();
            for effect in state_machine.release().unwrap() {
                match effect {
                    Effect::AskBackup(index, _)
                        if self.is_down[index] || self.answers_left == Some(0) =>
                    {
                        state_machine.handle_backup_disconnect(index);
                    }
                    Effect::AskBackup(index, request) => {
                        let response = self.backups[index].serve(0, &request).unwrap();
                        self.answers_left = self.answers_left.map(|left| left - 1);
                        state_machine.handle_backup_response(index, response);
                    }
                    Effect::Reply(_, reply) => self.replies.push(reply),
                    Effect::Datagram(datagram) => self.datagrams.push(datagram),
                }
            }
            if let Some(progress) = state_machine.replicated().filter(|_| !self.is_leaf_down) {
                self.leaf.hear(progress);
            }
        }
    }

    fn post(&mut self, state_machine: &mut StateMachine, key: &str) {
        let message = Outgoing { key: key.into(), dst: 1, priority: 7, payload: "hi".into() };
        state_machine.handle_request(0, &Request::Send(message), 0);
        self.settle(state_machine);
    }
}

#[test]
fn a_disk_with_a_longer_history_that_was_abandoned_is_not_taken_for_the_latest() {
    // The backups go down at each step of the start of the run that is then abandoned.
    for answers in 0..8 {
        let mut star = Star::default();
        let old_disk = star.start(DurableState::default()).state().clone();

        star.answers_left = Some(answers);
        let mut abandoned = star.start(old_disk.clone());
        star.answers_left = Some(0);
        ["x", "y", "z"].iter().for_each(|key| star.post(&mut abandoned, key));
        assert_eq!(star.replies, []);

        star.answers_left = None;
        let mut successor = star.start(old_disk);
        star.post(&mut successor, "a");
        assert_eq!(star.replies, [Reply::Accepted { key: "a".into(), sequence: 0 }]);

        let last = star.start(abandoned.state().clone());
        assert_eq!(last.state().outbox, successor.state().outbox);
    }
}

#[test]
fn the_leafs_copy_confirms_a_send_if_no_other_backup_is_up_but_never_a_delivery() {
    let mut star = Star::default();
    let mut state_machine = star.start(DurableState::default());
    star.is_down[PEER] = true;
    star.post(&mut state_machine, "a");
    assert_eq!((star.replies.len(), star.datagrams.len()), (1, 1));

    let message = TestEndpoint::new(1).posts(&["b"], 0).at(0);
    state_machine.handle_datagram(1, &message[0].bytes, 0);
    star.settle(&mut state_machine);
    assert_eq!(star.backups[LEAF].disk.read().inbox.last_position(), 1);
    assert_eq!((star.datagrams.len(), state_machine.awaited_backup()), (1, Some(1)));

    star.is_down[PEER] = false;
    star.settle(&mut state_machine);
    assert_eq!((star.datagrams.len(), state_machine.awaited_backup()), (2, None));
}

#[test]
fn a_message_stays_pending_for_as_long_as_its_receivers_backups_say_that_they_are_writing() {
    let mut star = Star::default();
    let mut receiver = star.start(DurableState::default());
    let mut sender = TestEndpoint::new(1);
    let mut sent = sender.posts(&["a"], 0).at(0);
    let mut writes = Vec::new();
    for now_ns in (0..5 * GIVE_UP_NS).step_by(50) {
        for datagram in sent {
            receiver.handle_datagram(1, &datagram.bytes, now_ns);
            sender.state_machine.handle_sent(datagram.datagram_id, now_ns, true);
        }
        receiver.decide(now_ns).unwrap();
        for effect in receiver.release().unwrap() {
            match effect {
                Effect::AskBackup(index, request) => writes.push((index, request)),
                Effect::Datagram(datagram) => _ = sender.gets(&[datagram]),
                Effect::Reply(..) => unreachable!("it has no client"),
            }
        }
        for index in [PEER, LEAF] {
            receiver.handle_backup_response(index, BackupResponse::Writing);
        }
        sent = sender.at(now_ns);
        assert!(sender.state_machine.state().outbox.has_pending(), "it ended at {now_ns} ns");
    }
    assert_eq!(writes.len(), 2, "a backup that is writing is asked nothing more");
    for (index, request) in writes {
        receiver.handle_backup_response(index, star.backups[index].serve(0, &request).unwrap());
    }
    star.now_ns = 5 * GIVE_UP_NS;
    star.settle(&mut receiver);
    sender.gets(&star.datagrams).at(star.now_ns);
    assert_eq!(sender.outcomes(), [Outcome::Delivered]);
}

const GIVE_UP_NS: u64 = 1000;

/// Host 0's three backups and its leaf. Several processes may run as that host at once.
#[derive(Default)]
struct Trio {
    leaf: Leaf,
    is_leaf_down: bool,
    backups: [Backup; 3],
    is_down: [bool; 3],
    remote_backups: Vec<u32>,
    /// Whether no client is waiting when a process starts.
    is_idle: bool,
    now_ns: u64,
    processes: u64,
    replies: Vec<Reply>,
}

/// A process, and the number by which the backups know its connections.
struct Process(StateMachine, u64);

impl Trio {
    fn start(&mut self, disk: DurableState) -> Process {
        let config = Config {
            dir: "".into(),
            host: 0,
            hosts: vec![0, 1],
            backups: vec![2, 3, 4],
            remote_backups: self.remote_backups.clone(),
            leaf: Some(5),
            fabric_id: 0,
            resend_after_ns: GIVE_UP_NS,
            give_up_after_ns: GIVE_UP_NS,
            token: String::new(),
        };
        self.processes += 1;
        let mut process = Process(StateMachine::new(config, disk), self.processes);
        process.0.is_needed = !self.is_idle;
        self.settle(&mut process).unwrap();
        process
    }

    /// Lets the process talk with the nodes that are up, until nothing changes.
    fn settle(&mut self, Process(state_machine, connection): &mut Process) -> Result<(), Error> {
        for _ in 0..20 {
            if !self.is_leaf_down {
                state_machine.replicated().into_iter().for_each(|it| self.leaf.hear(it));
                state_machine.handle_leaf_progress(self.leaf.leaf_progress())?;
                if let Some(round) =
                    state_machine.doubt_round().filter(|_| *connection == self.processes)
                {
                    state_machine.handle_leaves_pong(round);
                    state_machine.handle_any_leaf_pong(round);
                }
            }
            state_machine.decide(self.now_ns)?;
            for effect in state_machine.release()? {
                match effect {
                    Effect::AskBackup(index, request) => {
                        let backup =
                            Some(&mut self.backups[index]).filter(|_| !self.is_down[index]);
                        match backup.and_then(|it| it.serve(*connection, &request)) {
                            Some(response) => state_machine.handle_backup_response(index, response),
                            None => state_machine.handle_backup_disconnect(index),
                        }
                    }
                    Effect::Reply(_, reply) => self.replies.push(reply),
                    Effect::Datagram(_) => {}
                }
            }
        }
        Ok(())
    }

    fn post(&mut self, process: &mut Process, key: &str) -> Result<(), Error> {
        let message = Outgoing { key: key.into(), dst: 1, priority: 7, payload: "hi".into() };
        assert!(process.0.handle_request(0, &Request::Send(message), self.now_ns));
        self.settle(process)
    }
}

#[test]
fn a_change_needs_two_backups_and_one_of_them_on_another_machine() {
    for (is_down, is_confirmed) in
        [([true, false, false], true), ([true, true, false], false), ([false, false, true], false)]
    {
        let mut trio = Trio { remote_backups: vec![4], ..Trio::default() };
        let mut process = trio.start(DurableState::default());
        trio.is_down = is_down;
        trio.post(&mut process, "a").unwrap();
        assert_eq!(trio.replies.len(), usize::from(is_confirmed));
        assert_eq!(process.0.awaited_backup().is_none(), is_confirmed);
    }
}

#[test]
fn failed_waits_for_two_backups_and_outlasts_a_lost_disk_though_no_leaf_has_heard_of_it() {
    let mut trio = Trio::default();
    let mut process = trio.start(DurableState::default());
    trio.post(&mut process, "a").unwrap();
    trio.is_leaf_down = true;
    trio.is_down = [true, true, false];
    trio.now_ns = GIVE_UP_NS;
    trio.settle(&mut process).unwrap();
    assert_eq!(trio.replies.len(), 1);
    trio.is_down = [true, false, false];
    trio.settle(&mut process).unwrap();
    assert!(matches!(trio.replies[1], Reply::Ended { outcome: Outcome::Failed, .. }));

    // The first backup's copy reaches the leaf's position, and lacks the failure.
    trio.is_leaf_down = false;
    trio.is_down = [false, true, true];
    let mut successor = trio.start(DurableState::default());
    assert!(!successor.0.has_caught_up());
    trio.is_down = [false, true, false];
    trio.settle(&mut successor).unwrap();
    assert_eq!(successor.0.state().outbox, process.0.state().outbox);
}

#[test]
fn a_process_that_was_replaced_answers_nothing_and_overwrites_nothing() {
    for key in ["a", "c"] {
        let mut trio = Trio::default();
        let mut zombie = trio.start(DurableState::default());
        trio.post(&mut zombie, "a").unwrap();
        let mut successor = trio.start(DurableState::default());
        trio.post(&mut successor, "b").unwrap();

        trio.is_leaf_down = true;
        trio.replies.clear();
        assert!(matches!(trio.post(&mut zombie, key), Err(Error::Superseded { .. })));
        assert_eq!(trio.replies, []);
        assert!(trio.backups.iter().all(|it| it.disk.read() == *successor.0.state()));

        let old = Entry::Snapshot(Box::new(zombie.0.state().clone()));
        assert!(
            BackupRequest::Append(vec![old])
                .apply_to(&mut successor.0.state().clone(), &mut None)
                .is_none()
        );
    }
}

#[test]
fn a_backup_at_which_a_dead_process_reserved_a_later_epoch_is_won_back() {
    let mut trio = Trio::default();
    let disk = trio.start(DurableState::default()).0.state().clone();
    let mut reserved = disk.clone();
    reserved.apply(Entry::ReserveEpoch(9));
    trio.backups[0].disk.write(reserved);
    trio.is_down = [true, false, false];
    let mut process = trio.start(disk);
    trio.post(&mut process, "a").unwrap();

    trio.is_down = [false, true, false];
    trio.post(&mut process, "b").unwrap();
    assert_eq!((trio.replies.len(), process.0.state().epoch), (2, 10));
}

#[test]
fn a_peer_does_not_stop_an_unused_nic_before_it_has_looked_at_its_backups_again() {
    let (mut sender, mut receiver) = (TestEndpoint::new(1), TestEndpoint::new(0));
    let receipt = receiver.gets(&sender.posts(&["a"], 0).at(0)).at(0);
    sender.gets(&receipt).at(0);

    let mut trio = Trio { is_idle: true, ..Trio::default() };
    let mut process = trio.start(DurableState::default());
    assert!(process.0.is_unused());
    trio.backups[0].disk.write(receiver.state_machine.state().clone());
    process.0.handle_peer_evidence(1, sender.state_machine.evidence_about(0));
    trio.settle(&mut process).unwrap();
    assert_eq!(process.0.state().inbox.last_position(), 1);
}

#[test]
fn a_backup_that_was_said_to_be_gone_is_awaited_unless_it_is_really_out_of_reach() {
    let mut trio = Trio::default();
    let mut process = trio.start(DurableState::default());
    trio.post(&mut process, "a").unwrap();

    // Only the third backup still has a copy, and its answer is the last to come.
    let mut successor = StateMachine::new(process.0.config.clone(), DurableState::default());
    successor.set_gone_hosts([4].into());
    successor.handle_leaf_progress(trio.leaf.leaf_progress()).unwrap();
    for index in 0..2 {
        let empty = BackupRequest::Query.apply_to(&mut DurableState::default(), &mut None).unwrap();
        successor.handle_backup_response(index, empty);
    }
    successor.decide(0).unwrap();
    successor.handle_backup_disconnect(2);
    assert!(matches!(successor.decide(0), Err(Error::Behind { .. })));
}

#[test]
fn a_backup_with_an_empty_disk_does_not_stand_in_for_the_one_that_knows_of_a_failure() {
    let mut trio = Trio::default();
    let mut process = trio.start(DurableState::default());
    trio.post(&mut process, "a").unwrap();
    trio.is_leaf_down = true;
    trio.is_down = [true, false, false];
    trio.now_ns = GIVE_UP_NS;
    trio.settle(&mut process).unwrap();
    assert!(matches!(trio.replies[1], Reply::Ended { outcome: Outcome::Failed, .. }));

    trio.is_leaf_down = false;
    trio.backups[1] = Backup::default();
    trio.is_down = [false, false, true];
    let mut successor = trio.start(DurableState::default());
    assert!(!successor.0.has_caught_up());
    trio.is_down = [false; 3];
    trio.settle(&mut successor).unwrap();
    assert_eq!(successor.0.state().outbox, process.0.state().outbox);
}

#[test]
fn a_nic_whose_old_disk_lacks_only_a_failure_does_not_count_a_backup_with_an_empty_disk() {
    let mut trio = Trio::default();
    let mut process = trio.start(DurableState::default());
    trio.post(&mut process, "a").unwrap();
    let old_disk = process.0.state().clone();
    trio.is_leaf_down = true;
    trio.is_down = [true, false, false];
    trio.now_ns = GIVE_UP_NS;
    trio.settle(&mut process).unwrap();
    assert!(matches!(trio.replies[1], Reply::Ended { outcome: Outcome::Failed, .. }));

    trio.is_leaf_down = false;
    trio.backups[1] = Backup::default();
    trio.is_down = [false, false, true];
    let mut successor = trio.start(old_disk);
    assert!(!successor.0.has_caught_up());
    trio.is_down = [false; 3];
    trio.settle(&mut successor).unwrap();
    assert_eq!(successor.0.state().outbox, process.0.state().outbox);

    // A NIC that has no pending message cannot have lost a failure, so it need not wait.
    trio.backups[1] = Backup::default();
    trio.is_down = [false, false, true];
    assert!(trio.start(successor.0.state().clone()).0.has_caught_up());
}

#[test]
fn a_backup_with_an_old_disk_does_not_stand_in_for_the_one_that_knows_of_a_failure() {
    for (is_nic_disk_empty, is_backup_restarted) in [(true, true), (false, true), (true, false)] {
        let mut trio = Trio::default();
        let mut process = trio.start(DurableState::default());
        trio.post(&mut process, "a").unwrap();
        let old_disk = process.0.state().clone();
        trio.is_leaf_down = true;
        trio.is_down = [true, false, false];
        trio.now_ns = GIVE_UP_NS;
        trio.settle(&mut process).unwrap();
        assert!(matches!(trio.replies[1], Reply::Ended { outcome: Outcome::Failed, .. }));

        trio.is_leaf_down = false;
        trio.backups[1].disk.write(old_disk.clone());
        if is_backup_restarted {
            trio.backups[1].restart();
        }
        trio.is_down = [false, false, true];
        let mut successor =
            trio.start(if is_nic_disk_empty { DurableState::default() } else { old_disk });
        assert_eq!((successor.0.has_caught_up(), successor.0.awaited_backup()), (false, Some(4)));
        trio.is_down = [false; 3];
        trio.settle(&mut successor).unwrap();
        assert_eq!(successor.0.state().outbox, process.0.state().outbox);
    }
}

#[test]
fn a_nic_with_a_pending_message_restarts_without_one_backup_if_the_others_have_kept_running() {
    let mut trio = Trio::default();
    let mut process = trio.start(DurableState::default());
    trio.post(&mut process, "a").unwrap();
    trio.is_down = [true, false, false];
    assert!(trio.start(DurableState::default()).0.has_caught_up());
}

#[test]
fn a_disk_on_which_a_message_was_delivered_unheard_does_not_undo_a_later_failure() {
    let mut trio = Trio::default();
    let mut process = trio.start(DurableState::default());
    trio.post(&mut process, "a").unwrap();
    let (pending, mut abandoned) = (process.0.state().clone(), process.0.state().clone());
    let stream = StreamId { peer: 1, priority: 7 };
    abandoned.apply(Entry::Ended { stream, outcome: Outcome::Delivered, at_ns: 0 });

    // The next process fails it, and the leaf has heard of nothing but that process's epoch.
    trio.is_down = [true, false, false];
    let mut leaf_progress = trio.leaf.disk.read();
    let mut failing = trio.start(pending.clone());
    leaf_progress.epoch = failing.0.state().epoch;
    trio.leaf.disk.write(leaf_progress);
    trio.is_leaf_down = true;
    trio.now_ns = GIVE_UP_NS;
    trio.settle(&mut failing).unwrap();
    assert!(!failing.0.state().outbox.has_pending());

    trio.is_leaf_down = false;
    trio.backups[1].disk.write(pending);
    trio.backups[1].restart();
    trio.is_down = [false, false, true];
    let mut successor = trio.start(abandoned);
    assert!(!successor.0.has_caught_up());
    trio.is_down = [false; 3];
    trio.settle(&mut successor).unwrap();
    assert_eq!(successor.0.state().outbox, failing.0.state().outbox);
}

#[test]
fn with_two_hosts_an_old_disk_does_not_undo_a_failure_that_only_the_other_host_has_stored() {
    let mut star = Star::default();
    let mut state_machine = star.start(DurableState::default());
    star.post(&mut state_machine, "a");
    let old_disk = state_machine.state().clone();
    star.is_leaf_down = true;
    star.is_down[LEAF] = true;
    star.now_ns = GIVE_UP_NS;
    star.settle(&mut state_machine);
    assert!(matches!(star.replies[1], Reply::Ended { outcome: Outcome::Failed, .. }));

    star.is_leaf_down = false;
    star.is_down = [true, false];
    let mut successor = star.start(old_disk);
    assert!(!successor.has_caught_up());
    star.is_down[PEER] = false;
    star.settle(&mut successor);
    assert_eq!(successor.state().outbox, state_machine.state().outbox);
}

#[test]
fn a_process_that_was_replaced_does_not_win_back_a_backup_with_an_old_disk() {
    let mut trio = Trio { remote_backups: vec![2, 3, 4], ..Trio::default() };
    let mut zombie = trio.start(DurableState::default());
    trio.post(&mut zombie, "a").unwrap();
    let old_disk = zombie.0.state().clone();
    trio.is_down = [true, false, false];
    let mut successor = trio.start(DurableState::default());
    trio.post(&mut successor, "b").unwrap();

    trio.backups[1].disk.write(old_disk.clone());
    trio.backups[1].restart();
    trio.is_down = [false, false, true];
    trio.is_leaf_down = true;
    trio.replies.clear();
    assert!(zombie.0.handle_request(0, &Request::Status { key: "b".into() }, 0));
    trio.settle(&mut zombie).unwrap();
    assert_eq!((&trio.replies[..], zombie.0.awaited_backup()), (&[][..], Some(4)));
    // With the answer of one leaf, only the third backup's is still missing.
    zombie.0.handle_any_leaf_pong(zombie.0.doubt_round().unwrap());
    trio.settle(&mut zombie).unwrap();
    assert_eq!((&trio.replies[..], zombie.0.awaited_backup()), (&[][..], Some(4)));
    trio.is_down = [false; 3];
    assert!(matches!(trio.settle(&mut zombie), Err(Error::Superseded { .. })));
}

#[test]
fn a_backup_that_has_restarted_counts_again_once_the_leaves_or_one_and_all_backups_have_answered() {
    for (is_leaf_down, is_third_down) in [(false, true), (true, false)] {
        let mut trio = Trio { remote_backups: vec![2, 3, 4], ..Trio::default() };
        let mut process = trio.start(DurableState::default());
        trio.backups[..2].fill_with(Backup::default);
        trio.is_down[2] = is_third_down;
        trio.is_leaf_down = is_leaf_down;
        assert!(process.0.handle_request(0, &Request::Status { key: "a".into() }, 0));
        trio.settle(&mut process).unwrap();
        if is_leaf_down {
            // Only the two may have known of a successor. One leaf is enough, even if it is doubted.
            assert_eq!(trio.replies, []);
            process.0.handle_any_leaf_pong(process.0.doubt_round().unwrap());
            trio.settle(&mut process).unwrap();
        }
        assert_eq!(trio.replies.len(), 1);
    }
}

#[test]
fn with_two_hosts_a_process_and_its_successor_cannot_each_go_on_with_one_backup() {
    let mut star = Star { remote_backups: vec![1, 2], ..Star::default() };
    let mut zombie = star.start(DurableState::default());
    let leaf_before = star.leaf.disk.read();
    star.is_down[PEER] = true;
    star.replies.clear();
    let mut successor = star.start(zombie.state().clone());
    star.post(&mut successor, "b");
    assert_eq!(star.replies.len(), 1);

    // The first process hears no more from the leaf.
    star.leaf.disk.write(leaf_before);
    star.is_leaf_down = true;
    star.is_down = [false, true];
    assert!(zombie.handle_request(0, &Request::Status { key: "b".into() }, 0));
    star.settle(&mut zombie);
    assert_eq!(star.replies.len(), 1);
}

#[test]
fn a_nic_that_must_catch_up_again_has_nothing_to_report_that_would_make_an_old_leaf_current() {
    let mut trio = Trio::default();
    let mut process = trio.start(DurableState::default());
    trio.post(&mut process, "a").unwrap();

    // The next process finds no disk, and has reserved an epoch by the time the leaf's is put back.
    let mut empty = Trio { is_idle: true, ..Trio::default() };
    let mut successor = empty.start(DurableState::default());
    empty.is_leaf_down = true;
    successor.0.is_needed = true;
    empty.settle(&mut successor).unwrap();
    assert!(successor.0.replicated().is_some());
    let old = LeafProgress { is_current: false, ..trio.leaf.leaf_progress() };
    successor.0.handle_leaf_progress(old).unwrap();
    assert_eq!((successor.0.has_caught_up(), successor.0.replicated()), (false, None));
}

#[test]
fn an_lsn_of_zero_is_proof_only_at_a_leaf_that_was_told_so_and_only_if_no_disk_has_more() {
    for (is_vouched_for, has_a_copy, freshness) in [
        (true, false, Freshness::Proven),
        (false, false, Freshness::NoCopy),
        (true, true, Freshness::Doubtful),
    ] {
        let mut trio = Trio::default();
        if has_a_copy {
            let mut process = trio.start(DurableState::default());
            trio.post(&mut process, "a").unwrap();
        }
        trio.leaf = Leaf { is_vouched_for, ..Leaf::default() };
        assert_eq!(trio.start(DurableState::default()).0.freshness(), Some(freshness));
    }
}

impl Trio {
    /// Has two messages accepted. The second backup and the leaf miss the second, which another plane's
    /// leaf hears of. Returns the process, and its disk from before that message.
    fn confirm_on_another_plane(&mut self) -> (Process, DurableState) {
        let mut process = self.start(DurableState::default());
        self.post(&mut process, "a").unwrap();
        let (old_disk, old_progress) = (process.0.state().clone(), self.leaf.disk.read());
        self.is_down = [false, true, false];
        self.post(&mut process, "b").unwrap();
        assert_eq!(self.replies.len(), 2);
        self.is_down = [false; 3];
        self.leaf.disk.write(old_progress);
        self.leaf.is_current = false;
        (process, old_disk)
    }
}

#[test]
fn old_copies_that_are_put_back_at_running_backups_are_no_proof_while_a_plane_is_dead() {
    let mut trio = Trio { remote_backups: vec![2, 3, 4], ..Trio::default() };
    let (process, old_disk) = trio.confirm_on_another_plane();

    // Every node starts without its disk, so the backups are told that there is nothing to store.
    (trio.backups, trio.leaf, trio.is_idle) = (Default::default(), Leaf::default(), true);
    assert!(trio.start(DurableState::default()).0.is_unused());
    for (backup, disk) in trio.backups.iter_mut().zip([&old_disk, &old_disk, process.0.state()]) {
        backup.disk.write(disk.clone());
    }

    trio.is_down = [false, false, true];
    let mut successor = trio.start(DurableState::default());
    successor.0.set_is_a_leaf_down(true);
    trio.settle(&mut successor).unwrap();
    assert_eq!((successor.0.has_caught_up(), successor.0.awaited_backup()), (false, Some(4)));
    trio.is_down = [false; 3];
    trio.settle(&mut successor).unwrap();
    assert_eq!(successor.0.state().outbox, process.0.state().outbox);
}

#[test]
fn the_proof_from_two_backups_lapses_if_their_copy_is_lost_before_it_has_been_fetched() {
    let mut trio = Trio::default();
    let (process, old_disk) = trio.confirm_on_another_plane();
    let mut successor = StateMachine::new(process.0.config.clone(), DurableState::default());
    successor.set_is_a_leaf_down(true);
    successor.set_peer_answers(PeerAnswers::FromAllThatAreUp);
    successor.handle_leaf_progress(trio.leaf.leaf_progress()).unwrap();
    for index in 0..2 {
        let holds = trio.backups[index].serve(2, &BackupRequest::Query).unwrap();
        successor.handle_backup_response(index, holds);
    }
    successor.handle_backup_disconnect(2);
    successor.decide(0).unwrap();
    assert_eq!(successor.freshness(), Some(Freshness::Proven));

    for index in [0, 2] {
        trio.backups[index].disk.write(old_disk.clone());
        trio.backups[index].restart();
    }
    let mut successor = Process(successor, 2);
    trio.settle(&mut successor).unwrap();
    assert!(successor.0.is_asking_peers(), "only a host that is down can know of the loss");
    assert_eq!(successor.0.freshness(), Some(Freshness::Doubtful));
}

#[test]
fn a_leaf_that_knows_only_a_successors_epoch_does_not_vouch_for_the_process_that_it_replaced() {
    // The backup that still has its old copy has missed the successor, or has stored only its epoch.
    for has_stored_epoch in [false, true] {
        let mut trio = Trio { remote_backups: vec![2, 3, 4], ..Trio::default() };
        let mut zombie = trio.start(DurableState::default());
        trio.post(&mut zombie, "a").unwrap();
        let mut leaf_progress = trio.leaf.disk.read();
        trio.is_down = [true, false, false];
        let mut successor = trio.start(DurableState::default());
        leaf_progress.epoch = successor.0.state().epoch;
        trio.leaf.disk.write(leaf_progress);
        trio.is_leaf_down = true;
        trio.now_ns = GIVE_UP_NS;
        trio.settle(&mut successor).unwrap();
        assert!(!successor.0.state().outbox.has_pending(), "it has failed the message");
        if has_stored_epoch {
            let reserve = BackupRequest::Append(vec![Entry::ReserveEpoch(leaf_progress.epoch)]);
            trio.backups[0].serve(successor.1, &BackupRequest::Query).unwrap();
            trio.backups[0].serve(successor.1, &reserve).unwrap();
        }

        // The first process calls the leaf and the backups again, of which one has lost its disk.
        trio.backups[1] = Backup::default();
        (trio.is_down, trio.is_leaf_down, trio.now_ns) = ([false, false, true], false, 0);
        trio.processes += 1;
        zombie.1 = trio.processes;
        (0..3).for_each(|index| zombie.0.handle_backup_disconnect(index));
        trio.replies.clear();
        trio.post(&mut zombie, "b").unwrap();
        assert_eq!((&trio.replies[..], zombie.0.awaited_backup()), (&[][..], Some(4)));
        trio.is_down = [false; 3];
        assert!(matches!(trio.settle(&mut zombie), Err(Error::Superseded { .. })));
        assert_eq!(
            trio.start(DurableState::default()).0.state().outbox,
            successor.0.state().outbox
        );
    }
}

#[test]
fn an_epoch_that_a_backup_forgets_before_a_leaf_has_heard_of_it_is_not_begun() {
    // The first process has a message accepted before the successor calls the backups again, or tries after.
    for is_successor_first in [false, true] {
        let mut trio = Trio { remote_backups: vec![2, 3, 4], ..Trio::default() };
        let mut zombie = trio.start(DurableState::default());
        trio.post(&mut zombie, "a").unwrap();

        // The successor reserves its epoch at two backups, and is paused before it tells the leaf.
        (trio.is_down, trio.is_leaf_down) = ([true, false, false], true);
        let mut successor = trio.start(DurableState::default());
        successor.0.handle_leaf_progress(trio.leaf.leaf_progress()).unwrap();
        trio.settle(&mut successor).unwrap();

        // One of them loses its disk, and the leaf vouches for the first process.
        trio.backups[1] = Backup::default();
        (trio.is_down, trio.is_leaf_down) = ([false, false, true], false);
        trio.call_again(&mut zombie);
        trio.settle(&mut zombie).unwrap();

        // The successor tells the leaf.
        trio.is_down = [true; 3];
        trio.settle(&mut successor).unwrap();
        assert!(successor.0.awaited_backup().is_some());

        trio.replies.clear();
        let mut turns = [(&mut zombie, "b", 2), (&mut successor, "c", 0)];
        turns.rotate_left(usize::from(is_successor_first));
        for (process, key, unreachable) in turns {
            trio.is_down = [0, 1, 2].map(|index| index == unreachable);
            trio.call_again(process);
            let posted = trio.settle(process).and_then(|()| trio.post(process, key));
            assert!(matches!(posted, Ok(()) | Err(Error::Superseded { .. })));
        }
        let accepted = |key: &str, sequence| Reply::Accepted { key: key.into(), sequence };
        match is_successor_first {
            true => assert_eq!(trio.replies, [accepted("c", 1)]),
            false => assert_eq!(trio.replies, [accepted("b", 1), accepted("c", 2)]),
        }
    }
}

impl Trio {
    /// The process opens new connections to its backups, which end those of any other.
    fn call_again(&mut self, process: &mut Process) {
        self.processes += 1;
        process.1 = self.processes;
        (0..3).for_each(|index| process.0.handle_backup_disconnect(index));
    }

    /// Runs one round, in which the backups that are up answer, and the leaf hears nothing.
    fn run_round(&mut self, Process(state_machine, connection): &mut Process) {
        state_machine.decide(self.now_ns).unwrap();
        for effect in state_machine.release().unwrap() {
            match effect {
                Effect::AskBackup(index, _) if self.is_down[index] => {
                    state_machine.handle_backup_disconnect(index);
                }
                Effect::AskBackup(index, request) => {
                    let response = self.backups[index].serve(*connection, &request).unwrap();
                    state_machine.handle_backup_response(index, response);
                }
                Effect::Reply(_, reply) => self.replies.push(reply),
                Effect::Datagram(_) => {}
            }
        }
    }
}

#[test]
fn a_message_of_an_epoch_that_was_outbid_is_not_accepted_before_the_next_epoch_has_begun() {
    let mut trio = Trio { remote_backups: vec![2, 3, 4], ..Trio::default() };
    let mut first = trio.start(DurableState::default());
    trio.is_down = [true; 3];
    trio.post(&mut first, "a").unwrap();

    // The successor is paused when it has begun its epoch on its own disk alone.
    (trio.is_down, trio.is_leaf_down) = ([false; 3], true);
    let mut successor = trio.start(DurableState::default());
    while !successor.0.is_open() {
        successor.0.replicated().into_iter().for_each(|it| trio.leaf.hear(it));
        successor.0.handle_leaf_progress(trio.leaf.leaf_progress()).unwrap();
        successor.0.decide(0).unwrap();
        if !successor.0.is_open() {
            trio.run_round(&mut successor);
        }
    }

    // The first process outbids it, and its message reaches every backup and the leaf.
    trio.call_again(&mut first);
    trio.settle(&mut first).unwrap();
    trio.leaf.hear(first.0.replicated().unwrap());
    first.0.handle_leaf_progress(trio.leaf.leaf_progress()).unwrap();
    trio.is_down = [true; 3];
    trio.settle(&mut first).unwrap();
    assert!(trio.backups.iter().all(|it| it.disk.read().outbox.has_pending()));

    // The successor's LSN is still the highest, so its history wins.
    (trio.is_down, trio.is_leaf_down) = ([false; 3], false);
    trio.call_again(&mut successor);
    trio.settle(&mut successor).unwrap();
    trio.post(&mut successor, "b").unwrap();
    assert_eq!(trio.replies, [Reply::Accepted { key: "b".into(), sequence: 0 }]);
}

#[test]
fn copies_that_another_process_has_extended_since_they_were_heard_of_are_not_called_lost() {
    let mut trio = Trio { remote_backups: vec![2, 3, 4], ..Trio::default() };
    let mut first = trio.start(DurableState::default());
    trio.is_leaf_down = true;
    let mut successor = trio.start(DurableState::default());

    trio.is_leaf_down = false;
    trio.call_again(&mut first);
    trio.post(&mut first, "a").unwrap();
    trio.settle(&mut successor).unwrap();
    assert_eq!(successor.0.state().outbox, first.0.state().outbox);
}

#[test]
fn a_process_confirms_nothing_in_an_epoch_that_only_its_leaf_knows_to_be_outbid() {
    let mut trio = Trio { remote_backups: vec![2, 3, 4], ..Trio::default() };
    let mut first = trio.start(DurableState::default());
    let leaf_progress = trio.leaf.disk.read();
    let mut successor = trio.start(DurableState::default());

    // The leaf has heard only of the successor's epoch, and every backup loses its disk.
    trio.leaf.disk.write(Progress { epoch: successor.0.state().epoch, ..leaf_progress });
    trio.backups = Default::default();
    trio.call_again(&mut first);
    trio.post(&mut first, "a").unwrap();
    assert_eq!(trio.replies, [Reply::Accepted { key: "a".into(), sequence: 0 }]);

    trio.call_again(&mut successor);
    assert!(matches!(trio.settle(&mut successor), Err(Error::Superseded { .. })));
}

#[test]
fn a_replaced_process_without_its_leaf_answers_nothing_if_every_backup_has_lost_its_disk() {
    let mut trio = Trio { remote_backups: vec![2, 3, 4], ..Trio::default() };
    let mut zombie = trio.start(DurableState::default());
    let mut successor = trio.start(DurableState::default());
    trio.post(&mut successor, "a").unwrap();

    (trio.backups, trio.is_leaf_down) = (Default::default(), true);
    trio.replies.clear();
    assert!(zombie.0.handle_request(0, &Request::Status { key: "a".into() }, 0));
    trio.settle(&mut zombie).unwrap();
    assert_eq!(trio.replies, []);
    trio.is_leaf_down = false;
    assert!(matches!(trio.settle(&mut zombie), Err(Error::Superseded { .. })));
}

#[test]
fn a_process_does_not_begin_an_epoch_that_only_its_leaf_knows_another_to_have_reserved() {
    let mut trio = Trio { remote_backups: vec![2, 3, 4], ..Trio::default() };
    let disk = trio.start(DurableState::default()).0.state().clone();

    // One process is paused when it has reserved the next epoch on its own disk alone.
    trio.is_leaf_down = true;
    let mut paused = trio.start(disk.clone());
    paused.0.handle_leaf_progress(trio.leaf.leaf_progress()).unwrap();
    paused.0.decide(0).unwrap();

    // Another begins that epoch. The leaf hears only of its reservation, and the backups lose all.
    trio.is_leaf_down = false;
    let epoch = trio.start(disk.clone()).0.state().epoch;
    assert_eq!(paused.0.state().epoch, epoch);
    trio.leaf.disk.write(Progress { epoch, lsn: disk.lsn });
    trio.backups = Default::default();
    trio.call_again(&mut paused);
    trio.settle(&mut paused).unwrap();
    assert!(paused.0.is_open() && paused.0.state().epoch > epoch);
}

/// No design can find the change again, since a leaf keeps only a number. The caller warns of a NIC that
/// has no proof and has not heard a leaf.
#[test]
fn a_nic_claims_no_proof_if_every_copy_is_old_and_the_only_leaf_that_knows_is_down() {
    let mut trio = Trio::default();
    let (_, old_disk) = trio.confirm_on_another_plane();
    for backup in &mut trio.backups {
        backup.disk.write(old_disk.clone());
        backup.restart();
    }
    // The backups are down at first, so that the NIC knows of the dead leaf before it hears them.
    trio.is_down = [true; 3];
    let mut successor = trio.start(old_disk);
    successor.0.set_is_a_leaf_down(true);
    trio.is_down = [false; 3];
    trio.settle(&mut successor).unwrap();
    assert_eq!(successor.0.freshness(), Some(Freshness::Presumed));
}
