//! What clients ask, and what they are told.

use std::collections::BTreeMap;

use super::{ClientId, Effect, StateMachine, UnconfirmedReply};
use crate::limits::{CLIENT_BUFFER_BYTES, UNREAD_REPLIES};
use crate::protocol::{Incoming, OVERTAKEN, Outcome, Outgoing, Reply, Request, State};
use crate::state::{Entry, Message, StreamId};

#[derive(Debug, Default)]
pub struct Session {
    /// The keys whose outcome it waits for. For each time that it has sent a key, this has the LSN
    /// that the `accepted` waits for.
    awaited: BTreeMap<String, Vec<u64>>,
    /// The last position that it was sent, if it is receiving.
    position: Option<u64>,
    /// The position after which it began to receive, or 0.
    started_after: u64,
    /// Whether it is owed an `error`. That ends its connection, but may first wait for the backups.
    is_ending: bool,
    /// Replies that have not reached its socket, and the bytes of their payloads.
    unwritten: usize,
    unwritten_bytes: usize,
}

impl Session {
    /// Leaves room for the answers to its requests.
    fn wants_messages(&self) -> bool {
        !self.is_ending
            && self.unwritten < UNREAD_REPLIES / 2
            && self.unwritten_bytes < CLIENT_BUFFER_BYTES
    }
}

impl StateMachine {
    /// Returns whether the request was taken. If not, it and those behind it must be offered again.
    pub fn handle_request(&mut self, client: ClientId, request: &Request, now_ns: u64) -> bool {
        self.is_needed = true;
        let session = self.session(client);
        if session.is_ending || session.unwritten >= UNREAD_REPLIES || !self.is_open() {
            return false;
        }
        let reply = match *request {
            Request::Send(ref outgoing) => return self.submit(client, outgoing, now_ns),
            Request::Status { ref key } => {
                let key_entry = self.state.outbox.key_entry(key);
                let state = key_entry
                    .map(|key_entry| key_entry.outcome.map_or(State::Pending, State::Ended));
                Reply::Status { key: key.clone(), state: state.unwrap_or(State::Unknown) }
            }
            Request::Receive { after } => self.start_receiving(client, after),
            Request::Acknowledge { position } => self.acknowledge(client, position),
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
        self.unconfirmed_replies.retain(|reply| reply.client != client);
        for effects in self.held.values_mut() {
            effects.retain(|effect| !matches!(effect, Effect::Reply(to, _) if *to == client));
        }
    }

    fn submit(&mut self, client: ClientId, outgoing: &Outgoing, now_ns: u64) -> bool {
        let stream = StreamId { peer: outgoing.dst, priority: outgoing.priority };
        // Every repeat is owed an outcome, so their number must have a bound.
        if self.session(client).awaited.get(&outgoing.key).map_or(0, Vec::len) >= UNREAD_REPLIES {
            return false;
        }
        let (key, outbox) = (outgoing.key.clone(), &self.state.outbox);
        let (sequence, outcome) = match (self.problem_with(stream), outbox.key_entry(&key)) {
            (None, None) if !outbox.has_room(stream) => return false,
            (None, None) => {
                let message =
                    outbox.next_message(self.config.host, stream, &key, &outgoing.payload);
                let sequence = message.sequence;
                self.record(Entry::Submitted { stream, message, at_ns: now_ns });
                self.retransmitters.entry(stream).or_default();
                (sequence, None)
            }
            (None, Some(key_entry))
                if key_entry.stream == stream && key_entry.payload.matches(&outgoing.payload) =>
            {
                (key_entry.sequence, key_entry.outcome)
            }
            (fault, _) => {
                let reason = fault.unwrap_or_else(|| "the key is another message's".to_owned());
                self.reply(client, Reply::Refused { key, reason });
                return true;
            }
        };
        self.reply(client, Reply::Accepted { key: key.clone(), sequence });
        let lsn = self.state.lsn;
        match outcome {
            Some(outcome) => self.reply(client, Reply::Ended { key, sequence, outcome }),
            None => self.session(client).awaited.entry(key).or_default().push(lsn),
        }
        true
    }

    pub(super) fn report_outcome(&mut self, message: &Message, outcome: Outcome) {
        let sessions = self.sessions.iter_mut();
        let waiting: Vec<_> = sessions
            .filter_map(|(&client, session)| Some((client, session.awaited.remove(&message.key)?)))
            .flat_map(|(client, lsns)| lsns.into_iter().map(move |lsn| (client, lsn)))
            .collect();
        for (client, accepted_lsn) in waiting {
            // A `failed` reply waits for the backups as every reply does, but not for the leaf,
            // whose death may be why the message failed.
            let lsn = if outcome == Outcome::Failed { accepted_lsn } else { self.state.lsn };
            let (key, sequence) = (message.key.clone(), message.sequence);
            self.reply_at(lsn, client, Reply::Ended { key, sequence, outcome });
        }
    }

    fn start_receiving(&mut self, client: ClientId, after: Option<u64>) -> Reply {
        let after = after.unwrap_or(self.state.inbox.acknowledged());
        self.check_reached(after).unwrap_or_else(|| {
            let session = self.session(client);
            session.position = Some(after);
            session.started_after = after;
            Reply::Receiving { after }
        })
    }

    fn acknowledge(&mut self, client: ClientId, position: u64) -> Reply {
        // An `ack` is cumulative, so it also frees what the client's `recv` stepped over. The client
        // should have had that on an earlier connection.
        let skipped = position.min(self.session(client).started_after);
        if let Some(first) = self.unseen.first().filter(|&&first| first <= skipped) {
            return Reply::Error(format!(
                "no client has been sent position {first}, so it is not freed; start before it"
            ));
        }
        self.check_reached(position).unwrap_or_else(|| {
            if position > self.state.inbox.acknowledged() {
                self.record(Entry::Acknowledged { position });
                self.unseen = self.unseen.split_off(&(position + 1));
            }
            Reply::Acknowledged { position }
        })
    }

    /// The error for a position that the inbox has not got to.
    fn check_reached(&self, position: u64) -> Option<Reply> {
        let last = self.state.inbox.last_position();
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
        let (position, freed) = (session.position? + 1, self.state.inbox.acknowledged());
        if position <= freed {
            session.position = None;
            return Some(Reply::Error(format!("{OVERTAKEN} {freed}")));
        }
        let (StreamId { peer: src, priority }, message) = self.state.inbox.at(position)?.clone();
        session.position = Some(position);
        self.unseen.remove(&position);
        let Message { sequence, key, checksum, payload, .. } = message;
        Some(Reply::Message(Incoming { position, src, priority, sequence, key, checksum, payload }))
    }

    fn session(&mut self, client: ClientId) -> &mut Session {
        self.sessions.entry(client).or_default()
    }

    fn reply(&mut self, client: ClientId, reply: Reply) {
        self.reply_at(self.state.lsn, client, reply);
    }

    fn reply_at(&mut self, lsn: u64, client: ClientId, reply: Reply) {
        let session = self.session(client);
        session.is_ending |= matches!(reply, Reply::Error(_));
        session.unwritten += 1;
        session.unwritten_bytes += reply.payload().len();
        let round = self.round;
        self.unconfirmed_replies.push_back(UnconfirmedReply { round, lsn, client, reply });
    }
}
