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
use super::protocol::{Order, Route, SOCKET_FILE};
use super::tree::Tree;
use crate::screen::expect;

/// Stands for the launcher, which is the root's parent.
pub(super) const LAUNCHER: usize = usize::MAX;

pub(super) struct Post<'a> {
    tree: &'a Tree,
    part: usize,
    /// In order of part.
    pub neighbours: Vec<Neighbour>,
    parent: usize,
}

pub(super) struct Neighbour {
    part: usize,
    pub kin: Kin,
    pub channel: Channel,
    pub mail: Vec<Arrival>,
    /// For a child: the next event at or below it, counting `mail`.
    pub next_event: Time,
    /// For a child: whether it owes a report.
    pub is_asked: bool,
    /// For a child: its census at the last stop, unless it has had an order since.
    pub census: Option<ProgressCounters>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kin {
    Launcher,
    Parent,
    /// A child with other neighbours too.
    Branch,
    /// A child with no other neighbour, such as a NIC.
    Twig,
    Sibling,
}

impl<'a> Post<'a> {
    /// Of two neighbours the lower calls the higher, once for each direction.
    pub fn connect(tree: &'a Tree, part: usize) -> io::Result<Self> {
        // A switch has sockets for each neighbour, which can be more than the usual soft limit.
        let maximum = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let listener = UnixListener::bind(SOCKET_FILE)?;
        let peers = tree.neighbours(part);
        let mut channels = BTreeMap::new();
        for &peer in peers.range(part..) {
            channels.insert(peer, Channel::new(call(peer, part)?, call(peer, part)?));
        }
        let mut first_calls = BTreeMap::new();
        while channels.len() < peers.len() {
            let (caller, socket) = answer(&listener)?;
            expect(caller < part && peers.contains(&caller), "a caller is no neighbour")?;
            match first_calls.remove(&caller) {
                None => _ = first_calls.insert(caller, socket),
                Some(first) => _ = channels.insert(caller, Channel::new(socket, first)),
            }
        }
        std::fs::remove_file(SOCKET_FILE)?;
        if tree.parents[part].is_none() {
            let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
            channels.insert(LAUNCHER, Channel::new(socket.try_clone()?, socket));
        }
        Ok(Self::over(tree, part, channels))
    }

    /// Given a channel to each neighbour, by its part.
    pub fn over(tree: &'a Tree, part: usize, channels: BTreeMap<usize, Channel>) -> Self {
        let kin = |peer| match peer {
            LAUNCHER => Kin::Launcher,
            _ if tree.parents[part] == Some(peer) => Kin::Parent,
            _ if tree.parents[peer] != Some(part) => Kin::Sibling,
            _ if tree.is_twig(peer) => Kin::Twig,
            _ => Kin::Branch,
        };
        let neighbour = |(peer, channel)| Neighbour::new(peer, kin(peer), channel);
        let neighbours: Vec<_> = channels.into_iter().map(neighbour).collect();
        let parent = neighbours.iter().position(|it| matches!(it.kin, Kin::Parent | Kin::Launcher));
        Self { tree, part, parent: parent.expect("it has one or the other"), neighbours }
    }

    pub fn parent(&mut self) -> &mut Neighbour {
        &mut self.neighbours[self.parent]
    }

    pub fn all(&mut self, kin: &[Kin]) -> impl Iterator<Item = &mut Neighbour> {
        self.neighbours.iter_mut().filter(|neighbour| kin.contains(&neighbour.kin))
    }

    /// Notices keep to the tree, whose mail all lands before the next window however far it goes.
    pub fn forward(&mut self, to: usize, arrival: Arrival, route: Route) {
        let find = |part| self.neighbours.binary_search_by_key(&part, |it| it.part).ok();
        let may_leave_tree = route == Route::Links && arrival.port != PortId::OUT_OF_BAND;
        let direct =
            find(to).filter(|&it| may_leave_tree || self.neighbours[it].kin != Kin::Sibling);
        let next = direct.or_else(|| find(self.tree.child_towards(self.part, to)?));
        let neighbour = &mut self.neighbours[next.unwrap_or(self.parent)];
        neighbour.next_event = neighbour.next_event.min(arrival.at);
        neighbour.mail.push(arrival);
    }

    /// Passes `order`, with their mail, to those children of this `kin` that it concerns.
    pub fn pass_down(&mut self, order: Order, kin: &[Kin]) -> io::Result<()> {
        let tree = self.tree;
        for child in self.all(kin) {
            let may_sleep = match order {
                Order::Run { until, route } => {
                    child.next_event >= until
                        && (route == Route::Tree || !tree.is_always_needed[child.part])
                }
                Order::Survey { .. } => {
                    child.census.is_some() && child.mail.is_empty() && !tree.is_metered[child.part]
                }
                _ => false,
            };
            if may_sleep {
                continue;
            }
            child.channel.send(&(order, &child.mail))?;
            child.forget_mail();
            (child.next_event, child.is_asked, child.census) = (Time::NEVER, true, None);
        }
        Ok(())
    }
}

impl Neighbour {
    /// Once it has been sent.
    pub fn forget_mail(&mut self) {
        self.mail.drain(..).for_each(Arrival::recycle);
    }

    fn new(part: usize, kin: Kin, channel: Channel) -> Self {
        Self {
            part,
            kin,
            channel,
            mail: Vec::new(),
            next_event: Time::ZERO,
            is_asked: false,
            census: None,
        }
    }
}

/// Connects to process `peer`, which may not be listening yet, and says who calls.
fn call(peer: usize, caller: usize) -> io::Result<UnixStream> {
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

fn answer(listener: &UnixListener) -> io::Result<(usize, UnixStream)> {
    let (mut socket, mut caller) = (listener.accept()?.0, [0; size_of::<usize>()]);
    socket.read_exact(&mut caller)?;
    Ok((usize::from_le_bytes(caller), socket))
}
