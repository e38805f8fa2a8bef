//! Gang scheduling: connects the workers that share one attempt at a split run. The worker that
//! owns the attempt is the leader, and the others are its followers.
//!
//! The leader has the servers send it followers, and tells those that arrive who the others are.
//! Then every pair connects. Every placement gives the same result, so the leader waits only for a
//! limited time and starts with whoever has arrived. The rendezvous therefore cannot deadlock.

mod endpoint;
mod leaving;
pub(crate) mod windows;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use fabric_engine::{Mesh, PeerConnection};
use serde::{Deserialize, Serialize};

use crate::api::{CloseRendezvous, Invitation, Invite, Rendezvous, Role};
use crate::process::single_threaded_runtime;
use crate::{AttemptId, Client, ClusterFile};
use endpoint::{Endpoint, IncomingStream};

/// Time for busy workers to come free.
const FIRST_WAIT: Duration = Duration::from_secs(30);
/// After a loss the followers are free already, and the lost one's lease may not have run out yet.
const LATER_WAIT: Duration = Duration::from_secs(5);
const INVITE_EVERY: Duration = Duration::from_secs(1);
/// The threads that a member needs besides one for each other member, such as for its calls and its heartbeats.
const OWN_THREADS: usize = 5;

/// One worker's view of an attempt.
pub(crate) struct Gang<'a> {
    pub cluster: &'a ClusterFile,
    pub attempt: AttemptId,
    /// What people call this worker.
    pub name: &'a str,
}

/// Whether a process has been told to stop.
pub(crate) struct Stop {
    /// As soon as that loses no work.
    pub after_turn: Arc<AtomicBool>,
    pub at_once: Arc<AtomicBool>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Member {
    name: String,
    address: SocketAddr,
    /// It cannot hold its partition in a gang of so many members, or of fewer.
    #[serde(default)]
    too_few: usize,
}

#[derive(Serialize, Deserialize)]
enum Hello {
    /// A follower asks to join. The leader answers with the follower's rank and every [`Member`].
    Joining(Member),
    /// The member of this rank will send its messages on this connection.
    Sending(usize),
}

impl Gang<'_> {
    /// Leads the attempt: waits for at most `followers` workers, and connects them all to each
    /// other. If some cannot reach each other, it begins again with one fewer. Another thread calls
    /// `on_leaving` whenever a follower asks to leave, with whether that must be at once.
    pub fn lead(&self, followers: usize, role: &Role, on_leaving: fn(bool)) -> io::Result<Mesh> {
        let max_wait = if matches!(role, Role::First) { FIRST_WAIT } else { LATER_WAIT };
        let mut tried = self.try_to_lead(followers, max_wait)?;
        while let (came @ [_, ..], Err(_)) = (&tried.0[..], &tried.1) {
            let fewer = came.len() - 1;
            drop(tried);
            // Other runs may keep the rendezvous to themselves by now.
            tried =
                self.try_to_lead(fewer, LATER_WAIT).or_else(|_| self.try_to_lead(0, LATER_WAIT))?;
        }
        let (streams, mesh) = tried;
        mesh.inspect(|_| leaving::listen(streams, on_leaving))
    }

    /// Also returns the connections on which the followers came.
    fn try_to_lead(
        &self,
        followers: usize,
        max_wait: Duration,
    ) -> io::Result<(Vec<IncomingStream>, io::Result<Mesh>)> {
        let keys = endpoint::make_keys()?;
        let endpoint = Endpoint::open(self.cluster, self.attempt, &keys)?;
        let invitation = Some(Invitation { address: endpoint.address()?, keys });
        let rendezvous = Rendezvous { attempt: self.attempt, followers, invitation };
        let (followers, mut streams): (Vec<_>, Vec<_>) =
            self.gather(&endpoint, rendezvous, max_wait)?.into_iter().unzip();

        let members: Vec<_> = [self.member(&endpoint)?].into_iter().chain(followers).collect();
        let tell = |(rank, stream)| endpoint::send(stream, &(rank, &members));
        let told = (1_usize..).zip(&mut streams).try_for_each(tell);
        Ok((streams, told.and_then(|()| connect(&endpoint, 0, &members))))
    }

    /// Joins a leader's attempt. This fails if the leader needs no more followers, or if the gang has no more
    /// than `too_few` members. The leader is told of any order to `stop`.
    pub fn join(&self, invitation: &Invitation, too_few: usize, stop: Stop) -> io::Result<Mesh> {
        let endpoint = Endpoint::open(self.cluster, self.attempt, &invitation.keys)?;
        let hello = Hello::Joining(Member { too_few, ..self.member(&endpoint)? });
        let mut leader = endpoint.dialler()(invitation.address, &hello)?;
        leader.sock.set_read_timeout(Some(2 * FIRST_WAIT))?;
        let (rank, members): (usize, Vec<Member>) = endpoint::receive(&mut leader)?;
        connect(&endpoint, rank, &members).inspect(|_| leaving::pass_on(stop, leader))
    }

    fn gather(
        &self,
        endpoint: &Endpoint<Hello>,
        rendezvous: Rendezvous,
        max_wait: Duration,
    ) -> io::Result<Vec<(Member, IncomingStream)>> {
        let runtime = single_threaded_runtime().map_err(io::Error::other)?;
        let client = Client::new(self.cluster).map_err(io::Error::other)?;
        let (mut wanted, mut followers, invite) =
            (rendezvous.followers, Vec::new(), Invite(rendezvous));
        let mut deadline = None;
        while followers.len() < wanted && deadline.is_none_or(|deadline| Instant::now() < deadline)
        {
            let workers = runtime.block_on(client.call(&invite)).map_err(io::Error::other)?;
            wanted = invite.0.followers.min(workers.saturating_sub(1));
            deadline.get_or_insert(Instant::now() + max_wait);
            let next_invite = Instant::now() + INVITE_EVERY;
            while followers.len() < wanted
                && let Some((Hello::Joining(follower), stream)) = endpoint.accept(next_invite)
            {
                followers.push((follower, stream));
            }
        }
        let close = CloseRendezvous { attempt: self.attempt };
        // If no server hears this, the rendezvous's lease ends it.
        _ = runtime.block_on(client.with_retry_timeout(Duration::ZERO).call(&close));
        keep_those_that_fit(&mut followers);
        Ok(followers)
    }

    fn member(&self, endpoint: &Endpoint<Hello>) -> io::Result<Member> {
        Ok(Member { name: self.name.to_owned(), address: endpoint.address()?, too_few: 0 })
    }
}

/// Turns away the followers that could not hold their partitions. Each that goes leaves more to the others.
fn keep_those_that_fit<S>(followers: &mut Vec<(Member, S)>) {
    while let Some(small) = followers.iter().position(|(it, _)| it.too_few > followers.len()) {
        followers.remove(small);
    }
}

/// Among how many other members, up to `others`, this process can start the threads that it needs. One that
/// found out only after it had joined would end every attempt of its gang, and the run would be given up on.
pub(crate) fn room_for(others: usize) -> usize {
    if others == 0 {
        return 0;
    }
    let gate = RwLock::new(());
    std::thread::scope(|scope| {
        let closed = gate.write();
        let start = |_| std::thread::Builder::new().spawn_scoped(scope, || drop(gate.read())).ok();
        let threads = Vec::from_iter((0..others + OWN_THREADS).map_while(start));
        let room = threads.len().saturating_sub(OWN_THREADS);
        drop(closed);
        // The end of the scope would not wait until the system has let go of them.
        threads.into_iter().for_each(|thread| _ = thread.join());
        room
    })
}

/// Calls every other member while it answers their calls.
fn connect(endpoint: &Endpoint<Hello>, own: usize, members: &[Member]) -> io::Result<Mesh> {
    let others = || members.iter().enumerate().filter(|&(rank, _)| rank != own);
    let (dial, deadline) = (endpoint.dialler(), Instant::now() + PeerConnection::IDLE_TIMEOUT);
    let mut incoming = BTreeMap::new();
    let outgoing = std::thread::scope(|scope| {
        let calls = std::thread::Builder::new().spawn_scoped(scope, move || {
            let call = |(_, Member { name, address, .. }): (_, &Member)| {
                let failed = |error| io::Error::other(format!("cannot call {name}: {error}"));
                dial(*address, &Hello::Sending(own)).map_err(failed)
            };
            // The leader comes last, so it hears from a follower only if that has reached all the others.
            others().rev().map(call).collect::<io::Result<Vec<_>>>()
        })?;
        while incoming.len() + 1 < members.len()
            && let Some((hello, stream)) = endpoint.accept(deadline)
        {
            if let Hello::Sending(rank) = hello {
                incoming.insert(rank, stream);
            }
        }
        calls.join().expect("calling does not panic")
    })?;
    let connections =
        others().zip(outgoing.into_iter().rev()).map(|((rank, Member { name, .. }), outgoing)| {
            let silent = || io::Error::other(format!("{name} did not call"));
            let incoming = Box::new(incoming.remove(&rank).ok_or_else(silent)?);
            Ok(PeerConnection { name: name.clone(), incoming, outgoing: Box::new(outgoing) })
        });
    Mesh::new(own, connections.collect::<io::Result<_>>()?)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;
    use crate::{Hash, WorkerId};

    #[test]
    fn a_follower_is_kept_only_in_a_larger_gang_than_one_in_which_it_lacked_memory() {
        let kept = |too_few: &[usize]| {
            let address = ([127, 0, 0, 1], 1).into();
            let follower = |&too_few| (Member { name: String::new(), address, too_few }, ());
            let mut followers = Vec::from_iter(too_few.iter().map(follower));
            keep_those_that_fit(&mut followers);
            Vec::from_iter(followers.iter().map(|it| it.0.too_few))
        };
        assert!(kept(&[2]).is_empty());
        assert_eq!(kept(&[2, 2]), [2, 2]);
        assert_eq!(kept(&[2, 0, 3, 5]), [2, 0, 3]);
        assert_eq!(kept(&[3, 0, 4]), [0]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_member_that_can_start_no_thread_gives_an_error() {
        // The test runs again in a process that has no room for any thread's stack.
        let stack = (1_u64 << 60).to_string();
        if std::env::var("RUST_MIN_STACK").as_ref() != Ok(&stack) {
            let name = "gang::tests::a_member_that_can_start_no_thread_gives_an_error";
            let mut again = Command::new(std::env::current_exe().unwrap());
            let output = again.args([name, "--exact"]).env("RUST_MIN_STACK", stack).output();
            let printed = String::from_utf8(output.unwrap().stdout).unwrap();
            assert!(printed.contains("1 passed"), "{printed}");
            return;
        }
        let servers = vec!["http://127.0.0.1:1".into()];
        let cluster = &ClusterFile { servers, token: "token".into(), authority: None };
        let attempt = AttemptId { worker: WorkerId(1), claim: 0, run: Hash::of(b"run") };
        let gang = Gang { cluster, attempt, name: "worker" };
        let refused = gang.lead(1, &Role::First, |_| {}).err().unwrap().to_string();
        assert!(refused.contains("cannot start a thread"), "{refused}");

        let endpoint = Endpoint::open(cluster, attempt, &endpoint::make_keys().unwrap()).unwrap();
        let members = [(); 2].map(|()| gang.member(&endpoint).unwrap());
        assert_eq!(
            connect(&endpoint, 0, &members).err().unwrap().kind(),
            io::ErrorKind::WouldBlock
        );
    }
}
