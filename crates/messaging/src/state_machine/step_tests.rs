//! Single steps of one or two state machines. The simulation shows that all ends well; these show
//! when things happen, how much is held meanwhile, and what peers catch where no leaf does.

use bytes::Bytes;

use super::{Effect, StateMachine};
use crate::limits::{self, OVERHEAD_BYTES};
use crate::protocol::Outcome::{self, Delivered, Failed};
use crate::protocol::{Outgoing, Reply, Request};
use crate::state::{DurableState, Entry, StreamId};
use crate::{Config, Datagram, Error, LeafProgress};

const RESEND_NS: u64 = 80;
const GIVE_UP_NS: u64 = 1000;
const MIB: usize = 1 << 20;
/// What the history may take for each message.
const HISTORY_ENTRY_BYTES: usize = 32;

/// A state machine with one client and no backups, and a leaf that confirms whatever it is told.
pub(super) struct TestEndpoint {
    pub state_machine: StateMachine,
    now_ns: u64,
    replies: Vec<Reply>,
}

impl TestEndpoint {
    pub fn new(host: u32) -> Self {
        Self::with_disk(host, DurableState::default())
    }

    fn with_disk(host: u32, disk: DurableState) -> Self {
        let config = Config {
            dir: "".into(),
            host,
            hosts: vec![0, 1],
            backups: Vec::new(),
            remote_backups: Vec::new(),
            leaf: None,
            fabric_id: 0,
            resend_after_ns: RESEND_NS,
            give_up_after_ns: GIVE_UP_NS,
            token: String::new(),
        };
        // A NIC does not serve before its journal's time, so a real one starts its clock there.
        let now_ns = disk.latest_ns;
        let mut state_machine = StateMachine::new(config, disk);
        state_machine.is_needed = true;
        let mut endpoint = Self { state_machine, now_ns, replies: Vec::new() };
        while !endpoint.state_machine.is_open() {
            endpoint
                .state_machine
                .handle_leaf_progress(LeafProgress {
                    progress: endpoint.state_machine.replicated().unwrap_or_default(),
                    is_current: true,
                    is_vouched_for: false,
                })
                .unwrap();
            endpoint.state_machine.decide(now_ns).unwrap();
            endpoint.state_machine.count_copies();
        }
        endpoint
    }

    fn round(&mut self) -> Result<Vec<Datagram>, Error> {
        self.state_machine.decide(self.now_ns)?;
        let progress = self.state_machine.state().progress();
        self.state_machine.handle_leaf_progress(LeafProgress {
            progress,
            is_current: true,
            is_vouched_for: false,
        })?;
        let mut datagrams = Vec::new();
        for effect in self.state_machine.release()? {
            match effect {
                Effect::Datagram(datagram) => datagrams.push(datagram),
                Effect::Reply(_, reply) => self.replies.push(reply),
                Effect::AskBackup(..) => unreachable!("it has no backups"),
            }
        }
        Ok(datagrams)
    }

    /// What it sends at this time. The second round knows that the first has been stored by the
    /// leaf.
    pub fn at(&mut self, now_ns: u64) -> Vec<Datagram> {
        self.now_ns = now_ns;
        [self.round().unwrap(), self.round().unwrap()].concat()
    }

    fn asks(&mut self, request: Request) -> &mut Self {
        assert!(self.state_machine.handle_request(0, &request, self.now_ns));
        self
    }

    /// Its client has these messages for the other host, each of this `weight`.
    pub fn posts(&mut self, keys: &[&str], weight: usize) -> &mut Self {
        for &key in keys {
            let (key, dst) = (key.to_owned(), 1 - self.state_machine.config.host);
            self.asks(Request::Send(Outgoing { key, dst, priority: 7, payload: weighing(weight) }));
        }
        self
    }

    pub fn gets(&mut self, datagrams: &[Datagram]) -> &mut Self {
        for datagram in datagrams {
            self.state_machine.handle_datagram(1 - datagram.dst, &datagram.bytes, self.now_ns);
        }
        self
    }

    /// The transport is done with them.
    fn has_sent(&mut self, datagrams: &[Datagram], is_acked: bool) -> &mut Self {
        datagrams
            .iter()
            .for_each(|it| self.state_machine.handle_sent(it.datagram_id, self.now_ns, is_acked));
        self
    }

    pub fn outcomes(&self) -> Vec<Outcome> {
        let outcome = |reply: &Reply| match reply {
            Reply::Ended { outcome, .. } => Some(*outcome),
            _ => None,
        };
        self.replies.iter().filter_map(outcome).collect()
    }

    fn received(&self) -> u64 {
        self.state_machine.state().inbox.last_position()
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
    let mut endpoints = [TestEndpoint::new(0), TestEndpoint::new(1)];
    let messages = endpoints.each_mut().map(|endpoint| endpoint.posts(&["a", "b"], 0).at(0));
    endpoints[0].gets(&messages[1]).at(1);
    endpoints[1].gets(&messages[0]).at(1);
    let ids = endpoints
        .iter()
        .flat_map(|endpoint| endpoint.state_machine.state().history())
        .map(|entry| entry.id);
    assert_eq!(std::collections::BTreeSet::from_iter(ids).len(), 4);
}

#[test]
fn a_sender_acts_when_a_receipt_is_late_and_sooner_if_the_transport_gave_the_message_up() {
    for (is_acked, wait_ns) in [(true, RESEND_NS), (false, RESEND_NS / 8)] {
        let mut sender = TestEndpoint::new(0);
        let first = sender.posts(&["a"], 0).at(0);
        assert!(sender.has_sent(&first, is_acked).at(wait_ns - 1).is_empty());
        let second = sender.at(wait_ns);
        assert_eq!(second.len(), 1);
        // A message that was given up goes again at once. For a late receipt, a query goes first.
        let mut receiver = TestEndpoint::new(1);
        let answer = receiver.gets(&second).at(wait_ns);
        assert_eq!(receiver.received(), u64::from(!is_acked));
        receiver.gets(&sender.has_sent(&second, true).gets(&answer).at(wait_ns));
        assert_eq!(receiver.received(), 1);
    }
}

#[test]
fn a_message_whose_receipt_is_late_goes_again_only_if_the_receiver_lacks_it() {
    for has_arrived in [true, false] {
        let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
        let message = sender.posts(&["a"], MIB).at(0);
        receiver.gets(&message[..usize::from(has_arrived)]).at(1);
        let query = sender.has_sent(&message, true).at(RESEND_NS);
        assert!(query.len() == 1 && query[0].bytes.len() < 100);
        let answer = receiver.gets(&query).at(RESEND_NS);
        let copies = sender.has_sent(&query, true).gets(&answer).at(RESEND_NS + 1);
        assert_eq!(copies.len(), usize::from(!has_arrived));
        sender.gets(&receiver.gets(&copies).at(RESEND_NS + 2)).at(RESEND_NS + 3);
        assert_eq!((sender.outcomes(), receiver.received()), (vec![Delivered], 1));
    }
}

#[test]
fn copies_do_not_pile_up_behind_a_slow_transport_and_nor_do_messages_behind_one_that_failed() {
    let mut sender = TestEndpoint::new(0);
    let messages = sender.posts(&["a", "b"], 0).at(0);
    assert!(sender.has_sent(&messages[..1], true).at(GIVE_UP_NS - 1).is_empty());

    let mut sender = TestEndpoint::new(0);
    let failed = sender.posts(&["a"], 0).at(0);
    sender.at(GIVE_UP_NS);
    assert!(sender.posts(&["b"], 0).at(GIVE_UP_NS).is_empty());
    assert_eq!(sender.has_sent(&failed, false).at(GIVE_UP_NS).len(), 1);
}

#[test]
fn a_stream_sends_a_window_ahead_of_its_receipts() {
    let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
    let messages = sender.posts(&["a", "b", "c", "d", "e"], limits::WINDOW_BYTES / 2).at(0);
    assert_eq!(messages.len(), 2);
    // Receipts are enough, though the transport has yet to say that it is done.
    let more = sender.gets(&receiver.gets(&messages).at(1)).at(2);
    assert_eq!(more.len(), 2);
    assert_eq!(sender.gets(&receiver.gets(&more[..1]).at(3)).at(4).len(), 1);
}

#[test]
fn a_message_has_its_time_afresh_when_the_one_before_is_confirmed() {
    let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
    let messages = sender.posts(&["a", "b"], 0).at(0);
    sender.gets(&receiver.gets(&messages[..1]).at(1)).at(600);
    sender.at(600 + GIVE_UP_NS - 1);
    assert_eq!(sender.outcomes(), [Delivered]);
    sender.at(600 + GIVE_UP_NS);
    assert_eq!(sender.outcomes(), [Delivered, Failed]);
}

#[test]
fn a_message_that_is_crossing_does_not_fail_unless_its_receiver_has_left_a_query_unanswered() {
    for (has_crossed, outcomes) in [(false, &[][..]), (true, &[Failed])] {
        let mut sender = TestEndpoint::new(0);
        let first = sender.posts(&["a"], 0).at(0);
        let copy = sender.has_sent(&first, has_crossed).at(RESEND_NS);
        sender.state_machine.handle_send_progress(copy[0].datagram_id);
        sender.at(600);
        sender.at(GIVE_UP_NS);
        assert_eq!(sender.outcomes(), outcomes);
    }
}

#[test]
fn a_message_that_a_restart_has_lost_does_not_fail_while_its_copy_or_a_later_one_is_crossing() {
    for is_copy in [true, false] {
        let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
        let lost = sender.posts(&["a"], 0).at(0);
        sender.has_sent(&lost, true);
        let crossing = if is_copy {
            let query = sender.at(RESEND_NS);
            sender.gets(&receiver.gets(&query).at(RESEND_NS)).has_sent(&query, true).at(RESEND_NS)
        } else {
            sender.posts(&["b"], 0).at(1)
        };
        for now_ns in (1..6).map(|step| step * GIVE_UP_NS / 2) {
            sender.state_machine.handle_send_progress(crossing[0].datagram_id);
            sender.at(now_ns);
        }
        assert_eq!(sender.outcomes(), []);
    }
}

#[test]
fn a_message_for_a_full_inbox_goes_again_only_once_there_is_room_or_else_fails_in_time() {
    for gets_room in [true, false] {
        let (stream, mut disk) = (StreamId { peer: 0, priority: 0 }, DurableState::default());
        let mut message = disk.outbox.next_message(0, stream, "old", &weighing(8 * MIB));
        while disk.inbox.has_room() {
            disk.apply(Entry::Received { stream, message: message.clone(), at_ns: 0 });
            message.sequence += 1;
        }
        let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::with_disk(1, disk));
        sender.posts(&["a"], MIB);
        let mut copies = 0;
        for now_ns in (0..=GIVE_UP_NS + RESEND_NS).step_by(10) {
            if gets_room && now_ns == GIVE_UP_NS / 2 {
                receiver.asks(Request::Acknowledge { position: 1 });
            }
            let sent = sender.at(now_ns);
            copies += sent.iter().filter(|it| it.bytes.len() > MIB / 2).count();
            sent.iter().for_each(|it| sender.state_machine.handle_send_progress(it.datagram_id));
            sender.has_sent(&sent, true).gets(&receiver.gets(&sent).at(now_ns));
        }
        let expected = if gets_room { (vec![Delivered], 2) } else { (vec![Failed], 1) };
        assert_eq!((sender.outcomes(), copies), expected);
    }
}

#[test]
fn a_sender_that_has_used_a_number_twice_gets_nothing_through_and_finds_out() {
    for has_given_up in [false, true] {
        let mut receiver = TestEndpoint::new(1);
        receiver.gets(&TestEndpoint::new(0).posts(&["a"], 0).at(0)).at(1);

        let mut forgetful = TestEndpoint::new(0);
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
fn a_sender_that_has_used_a_number_and_a_key_twice_finds_out_though_both_crc32s_are_equal() {
    let send = |text: &[u8]| {
        let payload = [text, &crc32fast::hash(text).to_le_bytes()].concat().into();
        Request::Send(Outgoing { key: "a".to_owned(), dst: 1, priority: 7, payload })
    };
    let mut receiver = TestEndpoint::new(1);
    receiver.gets(&TestEndpoint::new(0).asks(send(b"pay 10")).at(0)).at(1);

    let mut forgetful = TestEndpoint::new(0);
    let receipt = receiver.gets(&forgetful.asks(send(b"pay 99")).at(0)).at(1);
    assert!(forgetful.gets(&receipt).finds_itself_behind());
}

#[test]
fn a_sender_that_has_forgotten_giving_a_message_up_is_not_told_that_it_was_delivered() {
    for is_acked in [true, false] {
        let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
        let lost = sender.posts(&["a"], 0).at(0);
        sender.has_sent(&lost, true).at(1);
        sender.now_ns = 500;
        let lost = sender.posts(&["b"], 0).at(500);
        let old_disk = sender.state_machine.state().clone();
        let mut second = sender.has_sent(&lost, is_acked).at(GIVE_UP_NS);
        if is_acked {
            // The sender first queries the receiver, and resends once that has reported a gap.
            let gap = receiver.gets(&second).at(GIVE_UP_NS);
            assert_eq!((second.len(), gap.len(), receiver.received()), (1, 1, 0));
            second = sender.has_sent(&second, true).gets(&gap).at(GIVE_UP_NS);
        }
        let receipt = receiver.gets(&second).at(GIVE_UP_NS);
        assert_eq!((sender.outcomes(), receiver.received()), (vec![Failed], 1));

        assert!(TestEndpoint::with_disk(0, old_disk).gets(&receipt).finds_itself_behind());
    }
}

#[test]
fn a_sender_that_has_used_a_number_twice_finds_out_though_its_new_messages_have_failed() {
    let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
    let receipt = receiver.gets(&sender.posts(&["a"], 0).at(0)).at(1);
    sender.gets(&receipt).at(2);
    let mut forgetful = TestEndpoint::with_disk(0, sender.state_machine.state().clone());
    receiver.gets(&sender.posts(&["b"], 0).at(2)).at(3);

    forgetful.posts(&["c", "d"], 0).at(3);
    forgetful.at(3 + GIVE_UP_NS);
    assert_eq!(forgetful.outcomes(), [Failed, Failed]);
    forgetful.state_machine.handle_peer_evidence(1, receiver.state_machine.evidence_about(0));
    assert!(forgetful.finds_itself_behind());
}

#[test]
fn time_that_the_clock_skips_does_not_count_towards_giving_a_message_up() {
    let mut sender = TestEndpoint::new(0);
    sender.posts(&["a"], 0).at(0);
    sender.at(1);
    sender.state_machine.handle_clock_leap();
    sender.at(5 * GIVE_UP_NS);
    sender.at(6 * GIVE_UP_NS - 1);
    assert_eq!(sender.outcomes(), []);
    sender.at(6 * GIVE_UP_NS);
    assert_eq!(sender.outcomes(), [Failed]);
}

#[test]
fn each_message_gets_its_whole_time_by_the_wall_clock_however_the_simulated_one_hurries() {
    const HALF: u64 = GIVE_UP_NS / 2;
    let failures = |sender: &mut TestEndpoint, now_ns, awake_ns| {
        sender.state_machine.set_wall_clock(super::WallClock { awake_ns, unlinked_ns: 0 });
        sender.at(now_ns);
        sender.outcomes().len()
    };
    let mut sender = TestEndpoint::new(0);
    assert_eq!(failures(sender.posts(&["a"], 0), 0, 0), 0);
    assert_eq!(failures(sender.posts(&["b"], 0), 0, HALF), 0);
    for (awake_ns, count) in
        [(GIVE_UP_NS - 1, 0), (GIVE_UP_NS, 1), (HALF + GIVE_UP_NS - 1, 1), (HALF + GIVE_UP_NS, 2)]
    {
        assert_eq!(failures(&mut sender, 9 * GIVE_UP_NS, awake_ns), count);
    }
    // Nor does the wall clock suffice, while the fabric is slower than its pace.
    assert_eq!(failures(sender.posts(&["c"], 0), 9 * GIVE_UP_NS, 2 * GIVE_UP_NS), 2);
    assert_eq!(failures(&mut sender, 10 * GIVE_UP_NS - 1, 20 * GIVE_UP_NS), 2);
    assert_eq!(failures(&mut sender, 10 * GIVE_UP_NS, 20 * GIVE_UP_NS), 3);
}

#[test]
fn time_without_a_link_counts_only_from_when_a_wait_began() {
    let mut sender = TestEndpoint::new(0);
    sender.posts(&["a"], 0);
    for (waited_ns, outcomes) in [(0, &[][..]), (GIVE_UP_NS - 1, &[]), (GIVE_UP_NS, &[Failed])] {
        let awake_ns = GIVE_UP_NS + waited_ns;
        sender.state_machine.set_wall_clock(super::WallClock { awake_ns, unlinked_ns: awake_ns });
        sender.at(0);
        assert_eq!(sender.outcomes(), outcomes);
    }
}

#[test]
fn a_receiver_that_has_forgotten_even_one_receipt_finds_out() {
    let mut sender = TestEndpoint::new(0);
    let receipt = TestEndpoint::new(1).gets(&sender.posts(&["a"], 0).at(0)).at(1);
    let next = sender.gets(&receipt).posts(&["b"], 0).at(2);
    assert!(TestEndpoint::new(1).gets(&next).finds_itself_behind());
}

#[test]
fn a_client_is_fed_only_so_far_ahead_of_what_it_reads() {
    let keys = Vec::from_iter((0..limits::UNREAD_REPLIES / 2).map(|key| key.to_string()));
    let keys = Vec::from_iter(keys.iter().map(String::as_str));
    let half_full = limits::CLIENT_BUFFER_BYTES / 2 + OVERHEAD_BYTES;
    // `receiving` is a reply too.
    for (count, weight, unread) in [(keys.len(), 0, keys.len()), (3, half_full, 1 + 2)] {
        let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
        let receipt = receiver.gets(&sender.posts(&keys[..count], weight).at(0)).at(1);
        receiver.gets(&sender.gets(&receipt).at(2)).asks(Request::Receive { after: None }).at(3);
        assert_eq!((receiver.received(), receiver.replies.len()), (count as u64, unread));
    }
}

#[test]
fn a_client_that_has_hung_up_is_told_nothing_more() {
    let mut sender = TestEndpoint::new(0);
    sender.posts(&["a"], 0).state_machine.handle_hang_up(0);
    sender.at(0);
    sender.at(GIVE_UP_NS);
    assert_eq!((sender.replies.len(), sender.state_machine.state().history().len()), (0, 1));
}

#[test]
fn streams_the_outbox_and_the_inbox_fill_at_their_limits_and_have_room_again_as_they_empty() {
    let (mut state, payload) = (DurableState::default(), weighing(4 * MIB));
    let streams = Vec::from_iter((0..8).map(|priority| StreamId { peer: 1, priority }));
    let held = |state: &DurableState| state.outbox.weight() + state.inbox.weight();
    for number in 0..32 {
        let stream = streams[number / 4];
        assert!(state.outbox.has_room(stream) && state.inbox.has_room());
        let message = state.outbox.next_message(0, stream, &number.to_string(), &payload);
        state.apply(Entry::Submitted { stream, message: message.clone(), at_ns: 0 });
        state.apply(Entry::Received { stream, message, at_ns: 0 });
        // The history has no limit. It grows by one entry for each message that arrives or ends.
        assert_eq!(state.weight(), held(&state) + (number + 1) * HISTORY_ENTRY_BYTES);
        assert_eq!(state.outbox.has_room(stream), number % 4 < 3);
    }
    assert!(!state.outbox.has_room(StreamId { peer: 2, priority: 0 }) && !state.inbox.has_room());
    assert_eq!(held(&state), 256 * MIB + 32 * limits::KEY_BYTES);

    state.apply(Entry::Ended { stream: streams[0], outcome: Failed, at_ns: 0 });
    state.apply(Entry::Acknowledged { position: 1 });
    assert!(state.outbox.has_room(streams[0]) && state.inbox.has_room());
    assert_eq!(state.weight(), held(&state) + 33 * HISTORY_ENTRY_BYTES);
    assert_eq!(held(&state), 248 * MIB + 32 * limits::KEY_BYTES);

    // That was room for one.
    let message = state.outbox.next_message(0, streams[0], "last", &payload);
    state.apply(Entry::Submitted { stream: streams[0], message, at_ns: 0 });
    state.apply(Entry::Ended { stream: streams[1], outcome: Failed, at_ns: 0 });
    assert!(!state.outbox.has_room(streams[0]));
}

#[test]
fn an_ack_behind_a_refused_recv_frees_nothing_although_the_inbox_has_reached_it_since() {
    let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
    receiver.asks(Request::Receive { after: Some(2) });
    receiver.gets(&sender.posts(&["a", "b"], 0).at(0)).at(1);
    receiver.state_machine.handle_request(0, &Request::Acknowledge { position: 2 }, 1);
    assert_eq!((receiver.received(), receiver.state_machine.state().inbox.acknowledged()), (2, 0));
}

#[test]
fn a_client_whose_ack_was_refused_is_sent_no_message() {
    let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
    receiver.gets(&sender.posts(&["a", "b"], 0).at(0)).at(1);
    receiver.asks(Request::Receive { after: Some(1) }).asks(Request::Acknowledge { position: 1 });
    receiver.at(2);
    assert!(matches!(receiver.replies[..], [Reply::Receiving { .. }, Reply::Error(_)]));
}

#[test]
fn a_message_whose_query_was_of_no_use_does_not_fail_behind_a_later_one_that_is_slow_to_cross() {
    let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
    let dropped = sender.posts(&["small"], 0).at(0);
    let unanswered = sender.has_sent(&dropped, true).at(RESEND_NS);
    sender.has_sent(&unanswered, true).posts(&["large"], MIB / 2);
    let mut crossing = Vec::new();
    for now_ns in (RESEND_NS..4 * GIVE_UP_NS).step_by(10) {
        crossing.extend(sender.at(now_ns));
        crossing.iter().for_each(|it| sender.state_machine.handle_send_progress(it.datagram_id));
        let has_crossed = |it: &mut Datagram| it.bytes.len() < MIB / 4 || now_ns > 2 * GIVE_UP_NS;
        let crossed = Vec::from_iter(crossing.extract_if(.., has_crossed));
        sender.has_sent(&crossed, true).gets(&receiver.gets(&crossed).at(now_ns));
    }
    assert_eq!(sender.outcomes(), [Delivered; 2]);
}

#[test]
fn messages_do_not_fail_while_a_slow_disk_holds_up_the_query_about_them() {
    let (mut sender, mut receiver) = (TestEndpoint::new(0), TestEndpoint::new(1));
    let messages = sender.posts(&["a", "b"], 0).at(0);
    let _lost_receipt = receiver.gets(&messages).at(0);
    sender.has_sent(&messages, true).posts(&["c"], 0);
    sender.state_machine.set_is_a_leaf_writing(true);
    for now_ns in (RESEND_NS..3 * GIVE_UP_NS).step_by(10) {
        sender.state_machine.decide(now_ns).unwrap();
        assert!(sender.state_machine.release().unwrap().is_empty(), "at {now_ns} ns");
    }
    let held = sender.at(3 * GIVE_UP_NS);
    sender.gets(&receiver.gets(&held).at(3 * GIVE_UP_NS)).at(3 * GIVE_UP_NS);
    assert_eq!(sender.outcomes(), [Delivered; 3]);
}

#[test]
fn a_query_is_not_repeated_until_the_transport_is_done_with_it() {
    let mut sender = TestEndpoint::new(0);
    let first = sender.posts(&["a"], 0).at(0);
    let query = sender.has_sent(&first, true).at(RESEND_NS);
    let later = sender.posts(&["b", "c"], 0).at(RESEND_NS);
    assert!(sender.has_sent(&later[..1], true).at(3 * RESEND_NS).is_empty());
    assert_eq!(sender.has_sent(&query, true).at(4 * RESEND_NS).len(), 1);
}
