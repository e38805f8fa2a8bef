//! The sockets from one subprocess to its neighbours, and the choice of socket for each outgoing
//! arrival.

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
use crate::wire::ensure;

/// The partition number that stands for the launcher, which is the parent of the tree's root.
pub(super) const LAUNCHER: usize = usize::MAX;

/// All the neighbours of the subprocess that runs `partition`.
pub(super) struct Sockets<'a> {
    tree: &'a Tree,
    partition: usize,
    /// The neighbours, in order of partition number.
    pub neighbours: Vec<Neighbour>,
    /// The index in `neighbours` of the parent, or of the launcher if this is the root.
    parent: usize,
}

/// A process with which this one shares a pair of sockets.
pub(super) struct Neighbour {
    partition: usize,
    pub relation: Relation,
    pub channel: Channel,
    /// The arrivals that will go with the next message to this neighbour.
    pub outgoing: Vec<Arrival>,
    /// For a child: the time of the next event in its subtree, including the arrivals in
    /// `outgoing`.
    pub next_event: Time,
    /// For a child: whether it has been sent a command to which it has not yet replied.
    pub owes_reply: bool,
    /// For a child: the progress counters of its subtree at the last barrier, unless it has been
    /// sent a command since.
    pub progress: Option<ProgressCounters>,
}

/// Where a neighbour is in the spanning tree, relative to this subprocess.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Relation {
    Launcher,
    Parent,
    /// A child that has other neighbours besides this subprocess.
    Inner,
    /// A child whose only neighbour is this subprocess, such as a NIC under its leaf.
    Terminal,
    /// A neighbour across a link that is not an edge of the tree.
    Sibling,
}

impl<'a> Sockets<'a> {
    /// Connects to all the neighbours of `partition`. In each pair, the subprocess with the lower
    /// number connects to the other twice, to get one socket for each direction.
    pub fn connect(tree: &'a Tree, partition: usize) -> io::Result<Self> {
        // A switch has two sockets for each neighbour, which can exceed the usual soft limit on
        // open files.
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
            ensure(caller < partition && peers.contains(&caller), "a caller is no neighbour")?;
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

    /// Wraps `channels` that are already connected, which are keyed by the neighbour's partition
    /// number.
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
        let parent = parent.expect("the root has the launcher, and all others have a parent");
        Self { tree, partition, parent, neighbours }
    }

    pub fn parent(&mut self) -> &mut Neighbour {
        &mut self.neighbours[self.parent]
    }

    /// Returns the neighbours that have one of the given `relations` to this subprocess.
    pub fn all(&mut self, relations: &[Relation]) -> impl Iterator<Item = &mut Neighbour> {
        self.neighbours.iter_mut().filter(|neighbour| relations.contains(&neighbour.relation))
    }

    /// Queues `arrival` for the neighbour that is the next hop towards partition `to`.
    ///
    /// Out-of-band events always follow the tree. They may have to cross several subprocesses, and
    /// whatever is sent along the tree arrives before the next window, however far it goes.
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

    /// Sends `command`, with the arrivals queued for them, to the children that have one of the
    /// given `relations`. A child for which the command would change nothing is skipped, so that it
    /// stays asleep.
    pub fn pass_down(&mut self, command: Command, relations: &[Relation]) -> io::Result<()> {
        let tree = self.tree;
        for child in self.all(relations) {
            let may_skip = match command {
                Command::RunWindow { until, route } => {
                    child.next_event >= until
                        && (route == Route::Tree || !tree.is_always_needed[child.partition])
                }
                Command::Report { .. } => {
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
            child.outgoing.clear();
            child.next_event = Time::NEVER;
            child.owes_reply = true;
            child.progress = None;
        }
        Ok(())
    }
}

impl Neighbour {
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

/// Connects to the subprocess `peer` and sends it the number of the `caller`. Retries until the
/// peer is listening.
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

/// Accepts one connection, and returns it with the partition number that the caller sent.
fn accept_from(listener: &UnixListener) -> io::Result<(usize, UnixStream)> {
    let (mut socket, mut caller) = (listener.accept()?.0, [0; size_of::<usize>()]);
    socket.read_exact(&mut caller)?;
    Ok((usize::from_le_bytes(caller), socket))
}
