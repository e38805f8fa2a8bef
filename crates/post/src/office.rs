//! The clerk, its journal and its clients, as the NIC's event loop sees them.

use std::net::TcpListener;

use crate::clerk::{Clerk, Effect};
use crate::journal::Journal;
use crate::server::Server;
use crate::{Config, Error, LastCommit, Note, Parcel};

/// A host's post office. No call blocks for longer than a write and its fsync.
pub struct Office {
    clerk: Clerk,
    server: Server,
    journal: Journal,
    /// The ledger's mark at the last commit.
    mark: u64,
    /// Parcels since the last poll, with their sources.
    arrivals: Vec<(u32, Vec<u8>)>,
    polls: u64,
    /// After a failed write the ledger is ahead of the disk, and nothing more may be let out.
    failure: Option<Error>,
    last_commit: LastCommit,
}

impl Office {
    /// Opens or creates the journal. Serves clients on `listener` with threads of its own.
    pub fn open(config: Config, listener: TcpListener) -> Result<Self, Error> {
        let (journal, ledger, last_commit) = Journal::open(&config)?;
        let server = Server::start(config.host, config.token.clone(), listener)
            .map_err(|error| Error::Listener(error.to_string()))?;
        let (mark, clerk) = (ledger.mark, Clerk::new(config, ledger));
        Ok(Self {
            clerk,
            server,
            journal,
            mark,
            arrivals: Vec::new(),
            polls: 0,
            failure: None,
            last_commit,
        })
    }

    /// The last commit before it was opened. A crash may have come between that commit and its
    /// notes' being written down.
    pub fn last_commit(&self) -> &LastCommit {
        &self.last_commit
    }

    /// How far the fsynced journal has got. It only grows, though not in even steps. The NIC sends
    /// it to its leaf switch, which fsyncs it and echoes it.
    pub fn mark(&self) -> u64 {
        self.mark
    }

    /// The leaf's word on the highest mark that it holds for this host. The office does nothing
    /// before the first, fails if its journal is behind, and lets no promise out until the mark
    /// that covers it has been witnessed.
    pub fn witnessed(&mut self, mark: u64) -> Result<(), Error> {
        self.unless_failed(|office| office.clerk.handle_witness(mark))
    }

    /// A parcel has arrived whole.
    pub fn receive(&mut self, src: u32, bytes: Vec<u8>) {
        self.arrivals.push((src, bytes));
    }

    /// The transport has got more of a parcel across, but not yet all.
    pub fn moved(&mut self, ticket: u64) {
        self.clerk.handle_movement(ticket);
    }

    /// The transport is done with a parcel: acknowledged, or given up. Every parcel must come to
    /// this, since its stream sends no second copy before.
    pub fn sent(&mut self, ticket: u64, now_ns: u64, is_acked: bool) {
        self.clerk.handle_sent(ticket, now_ns, is_acked);
    }

    /// Takes in clients' requests, commits with one fsync, and returns what to send and to write
    /// down. Call it after any other method, and as often as clients should be served.
    pub fn poll(&mut self, now_ns: u64) -> Result<(Vec<Parcel>, Vec<Note>), Error> {
        let effects = self.unless_failed(|office| office.do_round(now_ns))?;
        let (mut parcels, mut notes) = (Vec::new(), Vec::new());
        for effect in effects {
            match effect {
                Effect::Parcel(parcel) => parcels.push(parcel),
                Effect::Note(note) => notes.push(note),
                Effect::Reply(client, reply) => self.server.reply(client, reply),
            }
        }
        Ok((parcels, notes))
    }

    fn do_round(&mut self, now_ns: u64) -> Result<Vec<Effect>, Error> {
        for (src, bytes) in self.arrivals.drain(..) {
            self.clerk.handle_parcel(src, &bytes);
        }
        self.polls += 1;
        self.server.brief(&mut self.clerk, now_ns, self.polls);
        let entries = self.clerk.decide(now_ns);
        self.journal.commit(now_ns, &entries, self.clerk.ledger())?;
        self.mark = self.clerk.ledger().mark;
        self.clerk.release()
    }

    fn unless_failed<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.failure.clone().map_or(Ok(()), Err)?;
        work(self).inspect_err(|error| self.failure = Some(error.clone()))
    }
}
