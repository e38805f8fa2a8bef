//! One process's sockets, and the mail that waits to go out on each.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use fabric_model::ProgressCounters;
use fabric_model::ids::PortId;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::channel::Channel;
use super::protocol::{Command, Route, SOCKET_FILE};
use super::tree::Tree;
use crate::validator::expect;

/// Stands for the launcher, which is the root's parent.
pub(super) const LAUNCHER: usize = usize::MAX;

pub(super) struct Router<'a> {
    tree: &'a Tree,
    partition: usize,
    /// In order of part.
    pub neighbours: Vec<Neighbour>,
    parent: usize,
}

pub(super) struct Neighbour {
    partition: usize,
    pub relation: Relation,
    pub channel: Channel,
    pub outgoing: Vec<Arrival>,
    /// For a child: the next event at or below it, counting `mail`.
    pub next_event: Time,
    /// For a child: whether it owes a report.
    pub owes_reply: bool,
    /// For a child: its census at the last stop, unless it has had an order since.
    pub progress: Option<ProgressCounters>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Relation {
    Launcher,
    Parent,
    /// A child with other neighbours too.
    Inner,
    /// A child with no other neighbour, such as a NIC.
    Terminal,
    Sibling,
}

impl<'a> Router<'a> {
    /// Of two neighbours the lower calls the higher, once for each direction.
    pub fn connect(tree: &'a Tree, partition: usize) -> io::Result<Self> {
        // A switch has sockets for each neighbour, which can be more than the usual soft limit.
        let maximum = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let listener = UnixListener::bind(SOCKET_FILE)?;
        let peers = tree.neighbours(partition);
        let mut channels = BTreeMap::new();
        for &peer in peers.range(partition..) {
            channels.insert(
                peer,
                Channel::new(connect_to(peer, partition)?, connect_to(peer, partition)?),
            );
        }
        let mut first_sockets = BTreeMap::new();
        while channels.len() < peers.len() {
            let (caller, socket) = accept_from(&listener)?;
            expect(caller < partition && peers.contains(&caller), "a caller is no neighbour")?;
            match first_sockets.remove(&caller) {
                None => _ = first_sockets.insert(caller, socket),
                Some(first) => _ = channels.insert(caller, Channel::new(socket, first)),
            }
        }
        std::fs::remove_file(SOCKET_FILE)?;
        if tree.parents[partition].is_none() {
            let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
            channels.insert(LAUNCHER, Channel::new(socket.try_clone()?, socket));
        }
        Ok(Self::over(tree, partition, channels))
    }

    /// Given a channel to each neighbour, by its part.
    pub fn over(tree: &'a Tree, partition: usize, channels: BTreeMap<usize, Channel>) -> Self {
        let relation = |peer| match peer {
            LAUNCHER => Relation::Launcher,
            _ if tree.parents[partition] == Some(peer) => Relation::Parent,
            _ if tree.parents[peer] != Some(partition) => Relation::Sibling,
            _ if tree.is_terminal(peer) => Relation::Terminal,
            _ => Relation::Inner,
        };
        let neighbour = |(peer, channel)| Neighbour::new(peer, relation(peer), channel);
        let neighbours: Vec<_> = channels.into_iter().map(neighbour).collect();
        let parent = neighbours
            .iter()
            .position(|it| matches!(it.relation, Relation::Parent | Relation::Launcher));
        Self { tree, partition, parent: parent.expect("it has one or the other"), neighbours }
    }

    pub fn parent(&mut self) -> &mut Neighbour {
        &mut self.neighbours[self.parent]
    }

    pub fn all(&mut self, relation: &[Relation]) -> impl Iterator<Item = &mut Neighbour> {
        self.neighbours.iter_mut().filter(|neighbour| relation.contains(&neighbour.relation))
    }

    /// Notices keep to the tree, whose mail all lands before the next window however far it goes.
    pub fn forward(&mut self, to: usize, arrival: Arrival, route: Route) {
        let find =
            |partition| self.neighbours.binary_search_by_key(&partition, |it| it.partition).ok();
        let may_leave_tree = route == Route::Links && arrival.port != PortId::OUT_OF_BAND;
        let direct = find(to)
            .filter(|&it| may_leave_tree || self.neighbours[it].relation != Relation::Sibling);
        let next = direct.or_else(|| find(self.tree.child_towards(self.partition, to)?));
        let neighbour = &mut self.neighbours[next.unwrap_or(self.parent)];
        neighbour.next_event = neighbour.next_event.min(arrival.at);
        neighbour.outgoing.push(arrival);
    }

    /// Passes `order`, with their mail, to those children of this `kin` that it concerns.
    pub fn pass_down(&mut self, command: Command, relation: &[Relation]) -> io::Result<()> {
        let tree = self.tree;
        for child in self.all(relation) {
            let may_skip = match command {
                Command::RunWindow { until, route } => {
                    child.next_event >= until
                        && (route == Route::Tree || !tree.is_always_needed[child.partition])
                }
                Command::BarrierReport { .. } => {
                    child.progress.is_some()
                        && child.outgoing.is_empty()
                        && !tree.is_metered[child.partition]
                }
                _ => false,
            };
            if may_skip {
                continue;
            }
            child.channel.send(&(command, &child.outgoing))?;
            child.clear_outgoing();
            (child.next_event, child.owes_reply, child.progress) = (Time::NEVER, true, None);
        }
        Ok(())
    }
}

impl Neighbour {
    /// Once it has been sent.
    pub fn clear_outgoing(&mut self) {
        self.outgoing.drain(..).for_each(Arrival::recycle);
    }

    fn new(partition: usize, relation: Relation, channel: Channel) -> Self {
        Self {
            partition,
            relation,
            channel,
            outgoing: Vec::new(),
            next_event: Time::ZERO,
            owes_reply: false,
            progress: None,
        }
    }
}

/// Connects to process `peer`, which may not be listening yet, and says who calls.
fn connect_to(peer: usize, caller: usize) -> io::Result<UnixStream> {
    use io::ErrorKind::{ConnectionRefused, NotFound};
    let address = Path::new("..").join(peer.to_string()).join(SOCKET_FILE);
    loop {
        match UnixStream::connect(&address) {
            Err(error) if matches!(error.kind(), NotFound | ConnectionRefused) => {
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
            socket => {
                let mut socket = socket?;
                return socket.write_all(&caller.to_le_bytes()).map(|()| socket);
            }
        }
    }
}

fn accept_from(listener: &UnixListener) -> io::Result<(usize, UnixStream)> {
    let (mut socket, mut caller) = (listener.accept()?.0, [0; size_of::<usize>()]);
    socket.read_exact(&mut caller)?;
    Ok((usize::from_le_bytes(caller), socket))
}
