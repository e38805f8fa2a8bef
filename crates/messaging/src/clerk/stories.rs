//! Single steps of one or two clerks. The simulation shows that all ends well; these show when things
//! happen, how much is held meanwhile, and what peers catch where no leaf does.

use bytes::Bytes;

use super::{Clerk, Effect};
use crate::ledger::{Entry, Ledger, StreamId};
use crate::limits::{self, OVERHEAD_BYTES};
use crate::protocol::Outcome::{self, Delivered, Failed};
use crate::protocol::{Outgoing, Reply, Request};
use crate::{Config, Error, Parcel, Witnessed};

const RESEND_NS: u64 = 80;
const GIVE_UP_NS: u64 = 1000;
const MIB: usize = 1 << 20;
/// What the history may take for each message.
const NOTE_BYTES: usize = 32;

/// A clerk with one client and no backups, and a leaf that vouches for whatever it is told.
pub(super) struct Desk {
    pub clerk: Clerk,
    now_ns: u64,
    replies: Vec<Reply>,
}

impl Desk {
    pub fn new(host: u32) -> Self {
        Self::with_disk(host, Ledger::default())
    }

    fn with_disk(host: u32, disk: Ledger) -> Self {
        let config = Config {
            dir: "".into(),
            host,
            hosts: vec![0, 1],
            backups: Vec::new(),
            leaf: None,
            fabric_id: 0,
            resend_after_ns: RESEND_NS,
            give_up_after_ns: GIVE_UP_NS,
            token: None,
        };
        let mut clerk = Clerk::new(config, disk);
        clerk.is_wanted = true;
        let mut desk = Self { clerk, now_ns: 0, replies: Vec::new() };
        while !desk.clerk.is_open() {
            desk.clerk
                .handle_witness(Witnessed {
                    progress: desk.clerk.replicated().unwrap_or_default(),
                    is_current: true,
                })
                .unwrap();
            desk.clerk.decide(0).unwrap();
            desk.clerk.count_copies();
        }
        desk
    }

    fn round(&mut self) -> Result<Vec<Parcel>, Error> {
        self.clerk.decide(self.now_ns)?;
        let progress = self.clerk.ledger().progress();
        self.clerk.handle_witness(Witnessed { progress, is_current: true })?;
        let mut parcels = Vec::new();
        for effect in self.clerk.release()? {
            match effect {
                Effect::Parcel(parcel) => parcels.push(parcel),
                Effect::Reply(_, reply) => self.replies.push(reply),
                Effect::AskBackup(..) => unreachable!("it has no backups"),
            }
        }
        Ok(parcels)
    }

    /// What it sends at this time. The second round knows that the first has been witnessed.
    pub fn at(&mut self, now_ns: u64) -> Vec<Parcel> {
        self.now_ns = now_ns;
        [self.round().unwrap(), self.round().unwrap()].concat()
    }

    fn asks(&mut self, request: Request) -> &mut Self {
        assert!(self.clerk.handle_request(0, &request, self.now_ns));
        self
    }

    /// Its client has these messages for the other host, each of this `weight`.
    pub fn posts(&mut self, keys: &[&str], weight: usize) -> &mut Self {
        for &key in keys {
            let (key, dst) = (key.to_owned(), 1 - self.clerk.config.host);
            self.asks(Request::Send(Outgoing { key, dst, priority: 7, payload: weighing(weight) }));
        }
        self
    }

    fn gets(&mut self, parcels: &[Parcel]) -> &mut Self {
        for parcel in parcels {
            self.clerk.handle_parcel(1 - parcel.dst, &parcel.bytes, self.now_ns);
        }
        self
    }

    /// The transport is done with them.
    fn has_sent(&mut self, parcels: &[Parcel], is_acked: bool) -> &mut Self {
        parcels.iter().for_each(|it| self.clerk.handle_sent(it.ticket, self.now_ns, is_acked));
        self
    }

    fn outcomes(&self) -> Vec<Outcome> {
        let outcome = |reply: &Reply| match reply {
            Reply::Ended { outcome, .. } => Some(*outcome),
            _ => None,
        };
        self.replies.iter().filter_map(outcome).collect()
    }

    fn received(&self) -> u64 {
        self.clerk.ledger().inbox.last_position()
    }

    fn finds_itself_behind(&mut self) -> bool {
        matches!(self.round(), Err(Error::Behind { .. }))
    }
}

fn weighing(weight: usize) -> Bytes {
    vec![0; weight.saturating_sub(OVERHEAD_BYTES)].into()
}

#[test]
fn no_two_messages_in_a_fabric_have_one_id() {
    let mut desks = [Desk::new(0), Desk::new(1)];
    let letters = desks.each_mut().map(|desk| desk.posts(&["a", "b"], 0).at(0));
    desks[0].gets(&letters[1]).at(1);
    desks[1].gets(&letters[0]).at(1);
    let ids = desks.iter().flat_map(|desk| desk.clerk.ledger().notes()).map(|note| note.id);
    assert_eq!(std::collections::BTreeSet::from_iter(ids).len(), 4);
}

#[test]
fn a_sender_acts_when_a_receipt_is_late_and_sooner_if_the_transport_gave_the_letter_up() {
    for (is_acked, wait_ns) in [(true, RESEND_NS), (false, RESEND_NS / 8)] {
        let mut sender = Desk::new(0);
        let first = sender.posts(&["a"], 0).at(0);
        assert!(sender.has_sent(&first, is_acked).at(wait_ns - 1).is_empty());
        let second = sender.at(wait_ns);
        assert_eq!(second.len(), 1);
        // A letter that was given up goes again at once. For a late receipt, a query goes first.
        let mut receiver = Desk::new(1);
        let answer = receiver.gets(&second).at(wait_ns);
        assert_eq!(receiver.received(), u64::from(!is_acked));
        receiver.gets(&sender.has_sent(&second, true).gets(&answer).at(wait_ns));
        assert_eq!(receiver.received(), 1);
    }
}

#[test]
fn a_letter_whose_receipt_is_late_goes_again_only_if_the_receiver_lacks_it() {
    for has_arrived in [true, false] {
        let (mut sender, mut receiver) = (Desk::new(0), Desk::new(1));
        let letter = sender.posts(&["a"], MIB).at(0);
        receiver.gets(&letter[..usize::from(has_arrived)]).at(1);
        let query = sender.has_sent(&letter, true).at(RESEND_NS);
        assert!(query.len() == 1 && query[0].bytes.len() < 100);
        let answer = receiver.gets(&query).at(RESEND_NS);
        let copies = sender.has_sent(&query, true).gets(&answer).at(RESEND_NS + 1);
        assert_eq!(copies.len(), usize::from(!has_arrived));
        sender.gets(&receiver.gets(&copies).at(RESEND_NS + 2)).at(RESEND_NS + 3);
        assert_eq!((sender.outcomes(), receiver.received()), (vec![Delivered], 1));
    }
}

#[test]
fn copies_do_not_pile_up_behind_a_slow_transport_and_nor_do_letters_behind_one_that_failed() {
    let mut sender = Desk::new(0);
    let letters = sender.posts(&["a", "b"], 0).at(0);
    assert!(sender.has_sent(&letters[..1], true).at(GIVE_UP_NS - 1).is_empty());

    let mut sender = Desk::new(0);
    let failed = sender.posts(&["a"], 0).at(0);
    sender.at(GIVE_UP_NS);
    assert!(sender.posts(&["b"], 0).at(GIVE_UP_NS).is_empty());
    assert_eq!(sender.has_sent(&failed, false).at(GIVE_UP_NS).len(), 1);
}

#[test]
fn a_stream_sends_a_window_ahead_of_its_receipts() {
    let (mut sender, mut receiver) = (Desk::new(0), Desk::new(1));
    let letters = sender.posts(&["a", "b", "c", "d", "e"], limits::WINDOW_BYTES / 2).at(0);
    assert_eq!(letters.len(), 2);
    // Receipts are enough, though the transport has yet to say that it is done.
    let more = sender.gets(&receiver.gets(&letters).at(1)).at(2);
    assert_eq!(more.len(), 2);
    assert_eq!(sender.gets(&receiver.gets(&more[..1]).at(3)).at(4).len(), 1);
}

#[test]
fn a_letter_has_its_time_afresh_when_the_one_before_is_confirmed() {
    let (mut sender, mut receiver) = (Desk::new(0), Desk::new(1));
    let letters = sender.posts(&["a", "b"], 0).at(0);
    sender.gets(&receiver.gets(&letters[..1]).at(1)).at(600);
    sender.at(600 + GIVE_UP_NS - 1);
    assert_eq!(sender.outcomes(), [Delivered]);
    sender.at(600 + GIVE_UP_NS);
    assert_eq!(sender.outcomes(), [Delivered, Failed]);
}

#[test]
fn a_letter_that_is_crossing_does_not_fail_unless_a_copy_has_crossed_whole_and_got_no_receipt() {
    for (has_crossed, outcomes) in [(false, &[][..]), (true, &[Failed])] {
        let mut sender = Desk::new(0);
        let first = sender.posts(&["a"], 0).at(0);
        let copy = sender.has_sent(&first, has_crossed).at(RESEND_NS);
        sender.clerk.handle_movement(copy[0].ticket);
        sender.at(600);
        sender.at(GIVE_UP_NS);
        assert_eq!(sender.outcomes(), outcomes);
    }
}

#[test]
fn a_sender_that_has_used_a_number_twice_gets_nothing_through_and_finds_out() {
    for has_given_up in [false, true] {
        let mut receiver = Desk::new(1);
        receiver.gets(&Desk::new(0).posts(&["a"], 0).at(0)).at(1);

        let mut forgetful = Desk::new(0);
        let lost = forgetful.posts(&["b"], 0).at(0);
        let now_ns = if has_given_up { GIVE_UP_NS } else { 1 };
        forgetful.at(now_ns);
        let next = forgetful.has_sent(&lost, true).posts(&["c"], 0).at(now_ns);
        let receipt = receiver.gets(&next).at(now_ns);
        assert_eq!((next.len(), receiver.received()), (1, 1));
        assert!(forgetful.gets(&receipt).finds_itself_behind());
    }
}

#[test]
fn a_sender_that_has_forgotten_giving_a_letter_up_is_not_told_that_it_was_delivered() {
    for is_acked in [true, false] {
        let (mut sender, mut receiver) = (Desk::new(0), Desk::new(1));
        let lost = sender.posts(&["a"], 0).at(0);
        sender.has_sent(&lost, true).at(1);
        sender.now_ns = 500;
        let lost = sender.posts(&["b"], 0).at(500);
        let old_disk = sender.clerk.ledger().clone();
        let mut second = sender.has_sent(&lost, is_acked).at(GIVE_UP_NS);
        if is_acked {
            // The sender first queries the receiver, and resends once that has reported a gap.
            let gap = receiver.gets(&second).at(GIVE_UP_NS);
            assert_eq!((second.len(), gap.len(), receiver.received()), (1, 1, 0));
            second = sender.has_sent(&second, true).gets(&gap).at(GIVE_UP_NS);
        }
        let receipt = receiver.gets(&second).at(GIVE_UP_NS);
        assert_eq!((sender.outcomes(), receiver.received()), (vec![Failed], 1));

        assert!(Desk::with_disk(0, old_disk).gets(&receipt).finds_itself_behind());
    }
}

#[test]
fn a_receiver_that_has_forgotten_even_one_receipt_finds_out() {
    let mut sender = Desk::new(0);
    let receipt = Desk::new(1).gets(&sender.posts(&["a"], 0).at(0)).at(1);
    let next = sender.gets(&receipt).posts(&["b"], 0).at(2);
    assert!(Desk::new(1).gets(&next).finds_itself_behind());
}

#[test]
fn a_client_is_fed_only_so_far_ahead_of_what_it_reads() {
    let keys = Vec::from_iter((0..limits::UNREAD_REPLIES / 2).map(|key| key.to_string()));
    let keys = Vec::from_iter(keys.iter().map(String::as_str));
    let half_full = limits::CLIENT_BUFFER_BYTES / 2 + OVERHEAD_BYTES;
    // `receiving` is a reply too.
    for (count, weight, unread) in [(keys.len(), 0, keys.len()), (3, half_full, 1 + 2)] {
        let (mut sender, mut receiver) = (Desk::new(0), Desk::new(1));
        let receipt = receiver.gets(&sender.posts(&keys[..count], weight).at(0)).at(1);
        receiver.gets(&sender.gets(&receipt).at(2)).asks(Request::Receive { after: None }).at(3);
        assert_eq!((receiver.received(), receiver.replies.len()), (count as u64, unread));
    }
}

#[test]
fn a_client_that_has_hung_up_is_told_nothing_more() {
    let mut sender = Desk::new(0);
    sender.posts(&["a"], 0).clerk.handle_hang_up(0);
    sender.at(0);
    sender.at(GIVE_UP_NS);
    assert_eq!((sender.replies.len(), sender.clerk.ledger().notes().len()), (0, 1));
}

#[test]
fn streams_the_outbox_and_the_inbox_fill_at_their_limits_and_have_room_again_as_they_empty() {
    let (mut ledger, payload) = (Ledger::default(), weighing(4 * MIB));
    let streams = Vec::from_iter((0..8).map(|priority| StreamId { peer: 1, priority }));
    let held = |ledger: &Ledger| ledger.outbox.weight() + ledger.inbox.weight();
    for number in 0..32 {
        let stream = streams[number / 4];
        assert!(ledger.outbox.has_room(stream) && ledger.inbox.has_room());
        let letter = ledger.outbox.next_letter(0, stream, &number.to_string(), &payload);
        ledger.apply(Entry::Posted { stream, letter: letter.clone(), at_ns: 0 });
        ledger.apply(Entry::Received { stream, letter, at_ns: 0 });
        // The history has no limit. It grows by one note for each letter that arrives or ends.
        assert_eq!(ledger.weight(), held(&ledger) + (number + 1) * NOTE_BYTES);
        assert_eq!(ledger.outbox.has_room(stream), number % 4 < 3);
    }
    assert!(!ledger.outbox.has_room(StreamId { peer: 2, priority: 0 }) && !ledger.inbox.has_room());
    assert_eq!(held(&ledger), 256 * MIB + 32 * limits::KEY_BYTES);

    ledger.apply(Entry::Ended { stream: streams[0], outcome: Failed, at_ns: 0 });
    ledger.apply(Entry::Acknowledged { position: 1 });
    assert!(ledger.outbox.has_room(streams[0]) && ledger.inbox.has_room());
    assert_eq!(ledger.weight(), held(&ledger) + 33 * NOTE_BYTES);
    assert_eq!(held(&ledger), 248 * MIB + 32 * limits::KEY_BYTES);

    // That was room for one.
    let letter = ledger.outbox.next_letter(0, streams[0], "last", &payload);
    ledger.apply(Entry::Posted { stream: streams[0], letter, at_ns: 0 });
    ledger.apply(Entry::Ended { stream: streams[1], outcome: Failed, at_ns: 0 });
    assert!(!ledger.outbox.has_room(streams[0]));
}
