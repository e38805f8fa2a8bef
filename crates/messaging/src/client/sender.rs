//! Sending, across restarts.

use std::collections::VecDeque;
use std::io;

use super::{Line, Nic};
use crate::limits::{self, STREAM_BYTES};
use crate::protocol::{Outcome, Outgoing, Reply, Request};

/// Few enough that their replies fit in a socket while this end is busy writing.
const MESSAGES_AHEAD: usize = 256;

/// What became of a message.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Ending {
    /// It was accepted with this sequence number, and has ended.
    Ended(Outcome, u64),
    /// It was not accepted, for this reason.
    Refused(String),
}

/// Sends messages in order, many at a time, and yields each with its ending.
pub struct Sender<I> {
    line: Line,
    unsent: I,
    /// Oldest first. A new connection repeats them all, which their keys make harmless.
    under_way: VecDeque<Outgoing>,
    weight: usize,
}

impl<I: Iterator<Item = Outgoing>> Sender<I> {
    /// Nothing is sent until the first ending is asked for.
    pub fn new(nic: Nic, messages: I) -> Self {
        let line = Line { nic, client: None };
        Self { line, unsent: messages, under_way: VecDeque::new(), weight: 0 }
    }
}

impl<I: Iterator<Item = Outgoing>> Iterator for Sender<I> {
    type Item = io::Result<(Outgoing, Ending)>;

    fn next(&mut self) -> Option<Self::Item> {
        let written = self.under_way.len();
        while self.under_way.len() < MESSAGES_AHEAD
            && self.weight < STREAM_BYTES
            && let Some(message) = self.unsent.next()
        {
            self.weight += limits::weight(&message.payload);
            self.under_way.push_back(message);
        }
        self.under_way.front()?;
        Some(self.line.persist(|client, is_new| {
            for message in self.under_way.range(if is_new { 0 } else { written }..) {
                client.request(&Request::Send(message.clone()))?;
            }
            loop {
                let (key, ending) = match client.reply()? {
                    Reply::Ended { key, sequence, outcome } => {
                        (key, Ending::Ended(outcome, sequence))
                    }
                    Reply::Refused { key, reason } => (key, Ending::Refused(reason)),
                    _ => continue,
                };
                let index = self.under_way.iter().position(|message| message.key == key);
                if let Some(message) = index.and_then(|index| self.under_way.remove(index)) {
                    self.weight -= limits::weight(&message.payload);
                    return Ok((message, ending));
                }
            }
        }))
    }
}
