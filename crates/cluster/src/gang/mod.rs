//! The workers that share one attempt at a run: a host, whose attempt it is, and its guests.
//!
//! The host has the servers send it guests, tells those that came who the others are, and then all
//! call each other. It waits only so long, and starts with whoever has come, because every
//! placement gives the same result. So nothing here can deadlock.

mod door;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use fabric_engine::{Mesh, PeerConnection};
use serde::{Deserialize, Serialize};

use crate::api::{CloseMuster, Invitation, Invite, Muster, Role};
use crate::process::light_runtime;
use crate::{AttemptId, Client, ClusterFile};
use door::{Answered, Door};

/// Time for busy workers to come free.
const FIRST_WAIT: Duration = Duration::from_secs(30);
/// After a loss the guests are free already, and the lost one's lease may not have run out yet.
const LATER_WAIT: Duration = Duration::from_secs(5);
const INVITE_EVERY: Duration = Duration::from_secs(1);

/// One worker's view of an attempt.
pub(crate) struct Gang<'a> {
    pub cluster: &'a ClusterFile,
    pub attempt: AttemptId,
    /// What people call this worker.
    pub name: &'a str,
}

#[derive(Clone, Serialize, Deserialize)]
struct Member {
    name: String,
    address: SocketAddr,
}

#[derive(Serialize, Deserialize)]
enum Greeting {
    /// A guest asks the host for a place. It is answered with its number and every [`Member`].
    Joining(Member),
    /// The member with this number will send its share of the run on this connection.
    Sending(usize),
}

impl Gang<'_> {
    /// Gathers up to `guests` guests.
    pub fn host(&self, guests: usize, role: &Role) -> io::Result<Mesh> {
        let keys = door::make_keys()?;
        let door = Door::open(self.cluster, self.attempt, &keys)?;
        let invitation = Some(Invitation { address: door.address()?, keys });
        let patience = if matches!(role, Role::First) { FIRST_WAIT } else { LATER_WAIT };
        let muster = Muster { attempt: self.attempt, guests, invitation };
        let (guests, streams): (Vec<_>, Vec<_>) =
            self.gather(&door, muster, patience)?.into_iter().unzip();

        let members: Vec<_> = [self.member(&door)?].into_iter().chain(guests).collect();
        for (part, mut stream) in (1_usize..).zip(streams) {
            door::send(&mut stream, &(part, &members))?;
        }
        connect(&door, 0, &members)
    }

    /// It fails if the host has no use for another guest.
    pub fn join(&self, invitation: &Invitation) -> io::Result<Mesh> {
        let door = Door::open(self.cluster, self.attempt, &invitation.keys)?;
        let mut host = door.dialler()(invitation.address, &Greeting::Joining(self.member(&door)?))?;
        host.sock.set_read_timeout(Some(2 * FIRST_WAIT))?;
        let (part, members): (usize, Vec<Member>) = door::receive(&mut host)?;
        connect(&door, part, &members)
    }

    fn gather(
        &self,
        door: &Door<Greeting>,
        muster: Muster,
        patience: Duration,
    ) -> io::Result<Vec<(Member, Answered)>> {
        let runtime = light_runtime().map_err(io::Error::other)?;
        let client = Client::new(self.cluster).map_err(io::Error::other)?;
        let (mut wanted, mut guests, invite) = (muster.guests, Vec::new(), Invite(muster));
        let mut deadline = None;
        while guests.len() < wanted && deadline.is_none_or(|deadline| Instant::now() < deadline) {
            let workers = runtime.block_on(client.call(&invite)).map_err(io::Error::other)?;
            wanted = invite.0.guests.min(workers.saturating_sub(1));
            deadline.get_or_insert(Instant::now() + patience);
            let next_invite = Instant::now() + INVITE_EVERY;
            while guests.len() < wanted
                && let Some((Greeting::Joining(guest), stream)) = door.answer(next_invite)
            {
                guests.push((guest, stream));
            }
        }
        let close = CloseMuster { attempt: self.attempt };
        // If no server hears this, the muster's lease ends it.
        _ = runtime.block_on(client.with_patience(Duration::ZERO).call(&close));
        Ok(guests)
    }

    fn member(&self, door: &Door<Greeting>) -> io::Result<Member> {
        Ok(Member { name: self.name.to_owned(), address: door.address()? })
    }
}

/// Calls every other member while it answers their calls.
fn connect(door: &Door<Greeting>, own: usize, members: &[Member]) -> io::Result<Mesh> {
    let others = || members.iter().enumerate().filter(|&(part, _)| part != own);
    let (dial, deadline) = (door.dialler(), Instant::now() + PeerConnection::IDLE_TIMEOUT);
    let mut incoming = BTreeMap::new();
    let outgoing = std::thread::scope(|scope| {
        let calls = scope.spawn(move || {
            let call = |(_, Member { name, address }): (_, &Member)| {
                let failed = |error| io::Error::other(format!("cannot call {name}: {error}"));
                dial(*address, &Greeting::Sending(own)).map_err(failed)
            };
            others().map(call).collect::<io::Result<Vec<_>>>()
        });
        while incoming.len() + 1 < members.len()
            && let Some((greeting, stream)) = door.answer(deadline)
        {
            if let Greeting::Sending(part) = greeting {
                incoming.insert(part, stream);
            }
        }
        calls.join().expect("calling does not panic")
    })?;
    let links = others().zip(outgoing).map(|((part, Member { name, .. }), outgoing)| {
        let silent = || io::Error::other(format!("{name} did not call"));
        let incoming = Box::new(incoming.remove(&part).ok_or_else(silent)?);
        Ok(PeerConnection { name: name.clone(), incoming, outgoing: Box::new(outgoing) })
    });
    Mesh::new(own, links.collect::<io::Result<_>>()?)
}
