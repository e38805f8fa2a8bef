//! What the fuzzer needs to run an office without sockets or a disk.

use std::io::{self, BufRead, Write};

use crate::Office;
pub use crate::clerk::{Clerk, Effect};
use crate::journal::{Journal, Owner};
pub use crate::ledger::Ledger;
use crate::protocol::{Reply, Request};

pub fn read_hello(from: &mut impl BufRead) -> io::Result<String> {
    Request::read_hello(from)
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

pub fn open_journal(config: &crate::Config) -> Result<Ledger, crate::Error> {
    let owner = Owner::new(config.fabric_id, config.host);
    Journal::open(&Office::journal_path(&config.dir), owner).map(|(_, ledger)| ledger)
}
