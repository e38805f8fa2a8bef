//! What the fuzzer needs to run an endpoint without sockets or a disk.

use std::io::{self, BufRead, Write};

use crate::Endpoint;
use crate::journal::{Journal, Owner};
pub use crate::protocol::greeting::Greeter;
use crate::protocol::{Reply, Request};
pub use crate::replication::{BackupRequest, BackupResponse};
pub use crate::state::DurableState;
pub use crate::state_machine::{Effect, StateMachine};

pub fn read_hello(from: &mut impl BufRead) -> io::Result<String> {
    crate::protocol::greeting::Hello::read(from).map(|hello| hello.rest)
}

pub fn read_request(from: &mut impl BufRead) -> io::Result<Request> {
    Request::read(from)
}

pub fn write_reply(reply: &Reply, to: &mut impl Write) -> io::Result<()> {
    reply.write(to)
}

pub fn read_reply(from: &mut impl BufRead) -> io::Result<Reply> {
    Reply::read(from)
}

pub fn open_journal(config: &crate::Config) -> Result<DurableState, crate::Error> {
    let owner = Owner::new(config.fabric_id, config.host);
    Journal::open(&Endpoint::journal_path(&config.dir), owner).map(|(_, state)| state)
}
