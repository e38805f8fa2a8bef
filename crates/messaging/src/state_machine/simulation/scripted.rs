//! Orders of events that are too rare for the seeded worlds to draw.

use super::disks::{Backup, Leaf};
use crate::protocol::{Outgoing, Reply, Request};
use crate::state::DurableState;
use crate::state_machine::step_tests::TestEndpoint;
use crate::state_machine::{Effect, StateMachine};
use crate::{Config, Datagram};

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
            leaf: Some(2),
            fabric_id: 0,
            resend_after_ns: 1,
            give_up_after_ns: u64::MAX,
            token: None,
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
            state_machine.decide(0).unwrap();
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
            if let Some(progress) = state_machine.replicated() {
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
