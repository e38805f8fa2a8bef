//! Accepts connections on a node's link port, and authenticates each before the node uses it.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::{Duration as WallTime, Instant};

use anyhow::{Context, Result};
use fabric_messaging::PeerEvidence;
use fabric_model::ids::NodeId;
use fabric_model::units::Time;
use fabric_tls::ServerKey;
use rustix::event::{PollFd, PollFlags};

use super::credentials::Key;
use super::wire::{Message, Proof, Socket, protocol_error};
use crate::bookmarks::Bookmark;
use crate::folder::Folder;
use crate::layout::Layout;
use crate::plan::{Identity, Plan};

/// How many unauthenticated connections are kept, beyond one for each node that may call. When
/// there are more, the oldest are closed.
const MAX_UNAUTHENTICATED: usize = 64;
/// A call that has reached its node is given this many silences. To give it up sooner, and call again, would only
/// add to the load of machines that are too busy to answer.
const SILENCES_PER_HANDSHAKE: u32 = 8;
/// A process that has just been killed may hold its ports for a moment longer.
const TIME_TO_BIND: WallTime = WallTime::from_secs(2);

pub(super) struct Acceptor {
    folder: Folder,
    /// The nodes of the machine that chooses the fabric's id, while this machine has none.
    pub choosers: Vec<NodeId>,
    node: NodeId,
    layout: Layout,
    identity: Identity,
    key: Key,
    founding_key: Key,
    /// For TLS with the callers on other machines.
    server_key: ServerKey,
    silence: WallTime,
    listener: TcpListener,
    callers: VecDeque<Caller>,
}

struct Caller {
    socket: Socket,
    claim: Option<Claim>,
}

/// Who a caller says it is.
#[derive(Clone, Copy)]
struct Claim {
    id: NodeId,
    /// What would prove that.
    proof: Proof,
    /// Whether it has the key for founding, with which it may only ask for the fabric's id.
    is_founding: bool,
}

/// A connection from a node that has proved that it knows the token.
pub(super) struct AuthenticatedCaller {
    pub id: NodeId,
    pub socket: Socket,
    pub purpose: Purpose,
}

pub(super) enum Purpose {
    /// It is a neighbour, and offers to join at this time or later.
    Join { earliest: Time, bookmarks: Vec<Bookmark> },
    /// It is a NIC, and this node is one of its backups.
    Replicate,
    /// It is a restarted NIC, which says what it knows of this host and asks the same.
    Compare(PeerEvidence),
}

/// How long after it was dialled a call on this `socket` is given up.
pub(super) fn patience_with(socket: &Socket, silence: WallTime) -> WallTime {
    if socket.is_connected() { silence * SILENCES_PER_HANDSHAKE } else { silence }
}

pub(super) fn listen(address: SocketAddr) -> Result<TcpListener> {
    let deadline = Instant::now() + TIME_TO_BIND;
    loop {
        match TcpListener::bind(address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                std::thread::sleep(TIME_TO_BIND / 100);
            }
            bound => return bound.with_context(|| format!("cannot listen on {address}")),
        }
    }
}

impl Acceptor {
    pub fn open(folder: &Folder, plan: &Plan, node: NodeId) -> Result<Self> {
        let listener = listen(plan.layout.listening_address(plan.layout.link_address(node)))?;
        listener.set_nonblocking(true)?;
        Ok(Self {
            folder: folder.clone(),
            choosers: Vec::new(),
            node,
            layout: plan.layout.clone(),
            identity: plan.identity(),
            key: Key::of(plan),
            founding_key: Key::for_founding(plan),
            server_key: ServerKey::draw()?,
            silence: plan.timing.silence,
            listener,
            callers: VecDeque::new(),
        })
    }

    pub fn interests(&self) -> impl Iterator<Item = PollFd<'_>> {
        let callers = self.callers.iter().map(|caller| caller.socket.interest());
        [PollFd::new(&self.listener, PollFlags::IN)].into_iter().chain(callers)
    }

    /// Accepts new connections, continues their handshakes, and returns those that have finished. A
    /// connection that breaks the protocol is closed, and so is one that has been told the fabric's id.
    pub fn serve(&mut self, scratch: &mut [u8], uptime: WallTime) -> Vec<AuthenticatedCaller> {
        let room = self.layout.homes.len() + MAX_UNAUTHENTICATED;
        let incoming = self.listener.incoming().take(MAX_UNAUTHENTICATED).map_while(Result::ok);
        let sockets = incoming.filter_map(|stream| Socket::new(stream, uptime).ok());
        self.callers.extend(sockets.map(|socket| Caller { socket, claim: None }));
        let mut authenticated = Vec::new();
        for mut caller in std::mem::take(&mut self.callers) {
            match self.authenticate(&mut caller, scratch, uptime) {
                Ok(Some((id, purpose))) => {
                    authenticated.push(AuthenticatedCaller { id, socket: caller.socket, purpose })
                }
                Ok(None) => self.callers.push_back(caller),
                Err(_) => {}
            }
        }
        self.callers.drain(..self.callers.len().saturating_sub(room));
        authenticated
    }

    /// Closes the unauthenticated connections that have had their time.
    pub fn drop_overdue(&mut self, uptime: WallTime) {
        self.callers.retain(|Caller { socket, claim }| {
            let silences = if claim.is_some() { SILENCES_PER_HANDSHAKE } else { 1 };
            uptime <= socket.heard_at + self.silence * silences
        });
    }

    fn authenticate(
        &self,
        Caller { socket, claim }: &mut Caller,
        scratch: &mut [u8],
        uptime: WallTime,
    ) -> io::Result<Option<(NodeId, Purpose)>> {
        socket.fill(scratch, uptime)?;
        while let Some(message) = socket.take()? {
            let Some(Claim { id, proof: wanted, is_founding }) = *claim else {
                *claim = Some(self.challenge(socket, message)?);
                continue;
            };
            match (message, is_founding) {
                (Message::Join { proof, earliest, bookmarks }, false)
                    if proof == wanted && id < self.node =>
                {
                    (socket.is_trusted, socket.heard_at) = (true, uptime);
                    return Ok(Some((id, Purpose::Join { earliest, bookmarks })));
                }
                (Message::Replicate { proof }, false) if proof == wanted => {
                    socket.put(&Message::Replicate { proof });
                    socket.flush()?;
                    return Ok(Some((id, Purpose::Replicate)));
                }
                (Message::Compare { proof, evidence }, false) if proof == wanted => {
                    return Ok(Some((id, Purpose::Compare(evidence))));
                }
                (Message::AskIdentity { proof }, true) if proof == wanted => {
                    self.tell_identity(socket, id)?;
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                _ => return Err(protocol_error("it is no neighbour")),
            }
        }
        socket.flush().map(|()| None)
    }

    /// Answers a caller's first `message`, if that is a hello from someone who has known the token.
    fn challenge(&self, socket: &mut Socket, message: Message) -> io::Result<Claim> {
        let Message::Hello { from, nonce, hello_proof } = message else {
            return Err(protocol_error("it has not said hello"));
        };
        let ends = [from, self.node];
        let mut keys = [(self.key, false), (self.founding_key, true)].into_iter();
        let (key, is_founding) = keys
            .find(|(key, _)| key.hello_proof(ends, nonce) == hello_proof)
            .ok_or_else(|| protocol_error("it is no neighbour"))?;
        let server_key = (!self.layout.has_our_address(from)).then_some(&self.server_key);
        let proof = key.challenge(socket, (ends, nonce), server_key)?;
        Ok(Claim { id: from, proof, is_founding })
    }

    fn tell_identity(&self, socket: &mut Socket, caller: NodeId) -> io::Result<()> {
        if self.choosers.contains(&caller) {
            self.folder.mark_asked_for_id().map_err(io::Error::other)?;
        }
        socket.put(&Message::Identity(match self.identity {
            Identity::Agreed(id) if self.folder.is_under_way() => Identity::UnderWay(id),
            Identity::Agreed(id) if self.folder.has_drawn_id() => Identity::Drawn(id),
            identity => identity,
        }));
        socket.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;

    #[test]
    fn every_host_may_call_at_once_and_take_several_silences_for_its_handshake() {
        let (dir, mut options) = (tempfile::tempdir().unwrap(), Options::default());
        let scenario = dir.path().join("scenario.toml");
        std::fs::write(&scenario, "topology = { kind = 'star', hosts = 100 }").unwrap();
        options.request.scenario = Some(scenario);
        let folder = Folder::at(dir.path()).unwrap();
        let plan = Plan::make(&folder, &options).unwrap();
        let (mut acceptor, mut scratch) =
            (Acceptor::open(&folder, &plan, NodeId(0)).unwrap(), [0; 1024]);
        let address = plan.layout.link_address(NodeId(0));
        let mut call = |id| {
            let dialled = Key::of(&plan).dial([NodeId(id), NodeId(0)], address, WallTime::ZERO);
            let (mut socket, _) = dialled.unwrap();
            while socket.take().unwrap().is_none() {
                socket.flush().unwrap();
                acceptor.serve(&mut scratch, WallTime::ZERO);
                socket.fill(&mut scratch, WallTime::ZERO).unwrap();
            }
            socket
        };
        let _calls = Vec::from_iter((1..100).map(&mut call));
        acceptor.drop_overdue(plan.timing.silence * 2);
        assert_eq!(acceptor.callers.len(), 99);
        acceptor.drop_overdue(plan.timing.silence * (SILENCES_PER_HANDSHAKE + 1));
        assert_eq!(acceptor.callers.len(), 0);
    }
}
