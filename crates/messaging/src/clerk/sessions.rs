//! What clients ask, and what they are told.

use std::collections::BTreeMap;

use super::{Clerk, ClientId, Effect};
use crate::ledger::{Entry, Letter, StreamId};
use crate::limits::{CLIENT_BUFFER_BYTES, UNREAD_REPLIES};
use crate::protocol::{Incoming, Outcome, Outgoing, Reply, Request, State};

#[derive(Debug, Default)]
pub struct Session {
    /// The keys whose outcome it waits for, each with the mark that its `accepted` waits for.
    awaited: BTreeMap<String, u64>,
    /// The last position that it was sent, if it is receiving.
    position: Option<u64>,
    /// Replies that have not reached its socket, and the bytes of their payloads.
    unwritten: usize,
    unwritten_bytes: usize,
}

impl Session {
    /// Leaves room for the answers to its requests.
    fn wants_messages(&self) -> bool {
        self.unwritten < UNREAD_REPLIES / 2 && self.unwritten_bytes < CLIENT_BUFFER_BYTES
    }
}

impl Clerk {
    /// Returns whether the request was taken. If not, it and those behind it must be offered again.
    pub fn handle_request(&mut self, client: ClientId, request: &Request, now_ns: u64) -> bool {
        self.is_wanted = true;
        if !self.is_open() || self.session(client).unwritten >= UNREAD_REPLIES {
            return false;
        }
        let reply = match *request {
            Request::Send(ref message) => return self.post(client, message, now_ns),
            Request::Status { ref key } => {
                let stub = self.ledger.outbox.stub(key);
                let state = stub.map(|stub| stub.outcome.map_or(State::Pending, State::Ended));
                Reply::Status { key: key.clone(), state: state.unwrap_or(State::Unknown) }
            }
            Request::Receive { after } => self.start_receiving(client, after),
            Request::Acknowledge { position } => self.acknowledge(position),
            Request::Hello { .. } => Reply::Error("hello is said only once".to_owned()),
        };
        self.reply(client, reply);
        true
    }

    /// So many replies, with payloads of so many bytes in all, have reached the client's socket.
    pub fn handle_written(&mut self, client: ClientId, replies: usize, bytes: usize) {
        let session = self.session(client);
        session.unwritten -= replies;
        session.unwritten_bytes -= bytes;
    }

    pub fn handle_hang_up(&mut self, client: ClientId) {
        self.sessions.remove(&client);
        for effects in self.held.values_mut() {
            effects.retain(|effect| !matches!(effect, Effect::Reply(to, _) if *to == client));
        }
    }

    fn post(&mut self, client: ClientId, message: &Outgoing, now_ns: u64) -> bool {
        let stream = StreamId { peer: message.dst, priority: message.priority };
        let (key, outbox) = (message.key.clone(), &self.ledger.outbox);
        let (sequence, outcome) = match (self.fault_in(stream), outbox.stub(&key)) {
            (None, None) if !outbox.has_room(stream) => return false,
            (None, None) => {
                let letter = outbox.next_letter(self.config.host, stream, &key, &message.payload);
                let sequence = letter.sequence;
                self.record(Entry::Posted { stream, letter, at_ns: now_ns });
                self.couriers.entry(stream).or_default();
                (sequence, None)
            }
            (None, Some(stub)) if (stub.stream, stub.checksum) == (stream, message.checksum()) => {
                (stub.sequence, stub.outcome)
            }
            (fault, _) => {
                let reason = fault.unwrap_or_else(|| "the key is another message's".to_owned());
                self.reply(client, Reply::Refused { key, reason });
                return true;
            }
        };
        self.reply(client, Reply::Accepted { key: key.clone(), sequence });
        let mark = self.ledger.mark;
        match outcome {
            Some(outcome) => self.reply(client, Reply::Ended { key, sequence, outcome }),
            None => _ = self.session(client).awaited.insert(key, mark),
        }
        true
    }

    pub(super) fn tell_outcome(&mut self, letter: &Letter, outcome: Outcome) {
        let sessions = self.sessions.iter_mut();
        let waiting: Vec<_> = sessions
            .filter_map(|(&client, session)| Some((client, session.awaited.remove(&letter.key)?)))
            .collect();
        for (client, accepted_mark) in waiting {
            // "Failed" promises nothing, so it needs no witness. A host whose leaf is dead has none.
            let mark = if outcome == Outcome::Failed { accepted_mark } else { self.ledger.mark };
            let (key, sequence) = (letter.key.clone(), letter.sequence);
            self.reply_at(mark, client, Reply::Ended { key, sequence, outcome });
        }
    }

    fn start_receiving(&mut self, client: ClientId, after: Option<u64>) -> Reply {
        let after = after.unwrap_or(self.ledger.inbox.acknowledged());
        self.check_reached(after).unwrap_or_else(|| {
            self.session(client).position = Some(after);
            Reply::Receiving { after }
        })
    }

    fn acknowledge(&mut self, position: u64) -> Reply {
        self.check_reached(position).unwrap_or_else(|| {
            if position > self.ledger.inbox.acknowledged() {
                self.record(Entry::Acknowledged { position });
            }
            Reply::Acknowledged { position }
        })
    }

    /// The error for a position that the inbox has not got to.
    fn check_reached(&self, position: u64) -> Option<Reply> {
        let last = self.ledger.inbox.last_position();
        (position > last).then(|| Reply::Error(format!("the inbox ends at {last}, not {position}")))
    }

    pub(super) fn feed_receivers(&mut self) {
        for client in self.sessions.keys().copied().collect::<Vec<_>>() {
            while let Some(reply) = self.next_for_receiver(client) {
                self.reply(client, reply);
            }
        }
    }

    fn next_for_receiver(&mut self, client: ClientId) -> Option<Reply> {
        let session = self.sessions.get_mut(&client).filter(|session| session.wants_messages())?;
        let (position, freed) = (session.position? + 1, self.ledger.inbox.acknowledged());
        if position <= freed {
            session.position = None;
            return Some(Reply::Error(format!("the inbox has been acknowledged up to {freed}")));
        }
        let (StreamId { peer: src, priority }, letter) = self.ledger.inbox.at(position)?.clone();
        session.position = Some(position);
        let Letter { sequence, key, checksum, payload, .. } = letter;
        Some(Reply::Message(Incoming { position, src, priority, sequence, key, checksum, payload }))
    }

    fn session(&mut self, client: ClientId) -> &mut Session {
        self.sessions.entry(client).or_default()
    }

    fn reply(&mut self, client: ClientId, reply: Reply) {
        self.reply_at(self.ledger.mark, client, reply);
    }

    fn reply_at(&mut self, mark: u64, client: ClientId, reply: Reply) {
        let session = self.session(client);
        session.unwritten += 1;
        session.unwritten_bytes += reply.payload().len();
        self.hold(mark, Effect::Reply(client, reply));
    }
}
