//! Orders of events that are too rare for the seeded worlds to draw.

use super::disks::{Backup, Leaf};
use crate::clerk::stories::Desk;
use crate::clerk::{Clerk, Effect};
use crate::ledger::Ledger;
use crate::protocol::{Outgoing, Reply, Request};
use crate::{Config, Parcel};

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
    parcels: Vec<Parcel>,
}

impl Star {
    fn start(&mut self, disk: Ledger) -> Clerk {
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
        let mut clerk = Clerk::new(config, disk);
        clerk.is_wanted = true;
        self.settle(&mut clerk);
        clerk
    }

    /// Lets the NIC talk with its leaf and with the backups that are up, until nothing changes.
    fn settle(&mut self, clerk: &mut Clerk) {
        for _ in 0..20 {
            clerk.handle_witness(self.leaf.witnessed()).unwrap();
            clerk.decide(0).unwrap();
            for effect in clerk.release().unwrap() {
                match effect {
                    Effect::AskBackup(index, _)
                        if self.is_down[index] || self.answers_left == Some(0) =>
                    {
                        clerk.handle_backup_disconnect(index);
                    }
                    Effect::AskBackup(index, request) => {
                        let response = self.backups[index].serve(0, &request).unwrap();
                        self.answers_left = self.answers_left.map(|left| left - 1);
                        clerk.handle_backup_response(index, response);
                    }
                    Effect::Reply(_, reply) => self.replies.push(reply),
                    Effect::Parcel(parcel) => self.parcels.push(parcel),
                }
            }
            if let Some(progress) = clerk.replicated() {
                self.leaf.hear(progress);
            }
        }
    }

    fn post(&mut self, clerk: &mut Clerk, key: &str) {
        let message = Outgoing { key: key.into(), dst: 1, priority: 7, payload: "hi".into() };
        clerk.handle_request(0, &Request::Send(message), 0);
        self.settle(clerk);
    }
}

#[test]
fn a_disk_with_a_longer_history_that_was_abandoned_is_not_taken_for_the_latest() {
    // The backups go down at each step of the start of the run that is then abandoned.
    for answers in 0..8 {
        let mut star = Star::default();
        let old_disk = star.start(Ledger::default()).ledger().clone();

        star.answers_left = Some(answers);
        let mut abandoned = star.start(old_disk.clone());
        star.answers_left = Some(0);
        ["x", "y", "z"].iter().for_each(|key| star.post(&mut abandoned, key));
        assert_eq!(star.replies, []);

        star.answers_left = None;
        let mut successor = star.start(old_disk);
        star.post(&mut successor, "a");
        assert_eq!(star.replies, [Reply::Accepted { key: "a".into(), sequence: 0 }]);

        let last = star.start(abandoned.ledger().clone());
        assert_eq!(last.ledger().outbox, successor.ledger().outbox);
    }
}

#[test]
fn the_leafs_copy_confirms_a_send_if_no_other_backup_is_up_but_never_a_delivery() {
    let mut star = Star::default();
    let mut clerk = star.start(Ledger::default());
    star.is_down[PEER] = true;
    star.post(&mut clerk, "a");
    assert_eq!((star.replies.len(), star.parcels.len()), (1, 1));

    let letter = Desk::new(1).posts(&["b"], 0).at(0);
    clerk.handle_parcel(1, &letter[0].bytes, 0);
    star.settle(&mut clerk);
    assert_eq!(star.backups[LEAF].disk.read().inbox.last_position(), 1);
    assert_eq!((star.parcels.len(), clerk.awaited_backup()), (1, Some(1)));

    star.is_down[PEER] = false;
    star.settle(&mut clerk);
    assert_eq!((star.parcels.len(), clerk.awaited_backup()), (2, None));
}
