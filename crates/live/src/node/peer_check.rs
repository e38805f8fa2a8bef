//! A restarted NIC's calls to all other hosts, which may know that its journal had got further.
//!
//! An old journal does not say who has sent to it since, so every host that has a path to it is called. Each
//! call carries a [`PeerEvidence`] both ways, so a host that starts late also exposes a NIC that is already
//! serving. Like the connections to backups, these go straight from process to process.
//!
//! When all hosts restart together, their handshakes can be more work than the machines do in a silence. So a
//! host that has called is not called back, and a NIC has only as many calls under way as are answered quickly.
//! A silent host holds a place in that window. So where the NIC can do without a host, a call that gets no word
//! soon makes room for two more, and any number of silent hosts are found to be down at nearly the same time.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::time::Duration as WallTime;

use fabric_messaging::{Endpoint, PeerEvidence};
use fabric_model::ids::NodeId;

use super::acceptor::patience_with;
use super::credentials::{Greeting, Key};
use super::wire::{Message, Socket, protocol_error};
use crate::plan::Plan;

const MIN_WINDOW: usize = 4;
const MAX_OPEN_CALLS: usize = 256;
/// A call is slow if it takes more than the silence divided by this.
const SLOW_CALL_DIVISOR: u32 = 4;
/// A call to a host that the NIC can do without makes room if it has had no word for the silence divided by this.
const QUIET_CALL_DIVISOR: u32 = 8;
/// How soon a host is called again while the NIC is waiting for it, at the least if it is up, and if it is down.
const REDIAL_DELAY: WallTime = WallTime::from_millis(100);
const REDIAL_DELAY_IF_DOWN: WallTime = WallTime::from_millis(500);

/// All times here are the node's waking time, so that its own pauses count against no peer.
pub(super) struct PeerCheck {
    host: NodeId,
    key: Key,
    /// A host that has not answered after this long counts as down, as a neighbour would.
    silence: WallTime,
    /// Whether the NIC has yet to begin serving.
    is_waiting: bool,
    /// The hosts that have not yet answered in full are either here or in `calls`.
    queue: VecDeque<Peer>,
    calls: Vec<Call>,
    /// How many calls may be under way, besides the room that those without an answer have made.
    window: usize,
}

#[derive(Clone, Copy)]
struct Peer {
    id: NodeId,
    first_dialled_at: Option<WallTime>,
    dial_at: WallTime,
    /// A NIC whose copy is proven does not wait for a host that is down, but goes on calling it.
    is_down: bool,
}

struct Call {
    peer: Peer,
    socket: Socket,
    /// It is taken when the peer has proved itself.
    greeting: Option<Greeting>,
    dialled_at: WallTime,
}

impl PeerCheck {
    pub fn new(plan: &Plan, host: NodeId, key: Key) -> Self {
        let topology = &plan.fabric.topology;
        let others = topology.hosts().filter(|&id| topology.connects(host, id));
        let peer =
            |id| Peer { id, first_dialled_at: None, dial_at: WallTime::ZERO, is_down: false };
        let mut queue: VecDeque<_> = others.map(peer).collect();
        // NICs that restart together would otherwise all call the same host first.
        let first = host.index().min(queue.len());
        queue.rotate_left(first);
        let (silence, window) = (plan.timing.silence, MIN_WINDOW);
        Self { host, key, silence, is_waiting: true, queue, calls: Vec::new(), window }
    }

    /// These hosts have called this process, and have said all that they know of it.
    pub fn count_as_answered(&mut self, callers: BTreeSet<NodeId>) {
        self.queue.retain(|peer| !callers.contains(&peer.id));
    }

    /// Whether every host has either answered or been found to be down.
    pub fn has_heard_all_that_are_up(&self) -> bool {
        let called = self.calls.iter().map(|call| &call.peer);
        self.queue.iter().chain(called).all(|peer| peer.is_down)
    }

    /// The hosts that have not yet answered in full.
    pub fn unanswered(&self) -> impl Iterator<Item = NodeId> {
        let called = self.calls.iter().map(|call| &call.peer);
        self.queue.iter().chain(called).map(|peer| peer.id)
    }

    /// Makes the calls that are due, and gives the endpoint the answers. It never blocks. Returns the
    /// hosts that have answered. `can_do_without` says whether the NIC serves once a host is found to be down.
    pub fn advance(
        &mut self,
        plan: &Plan,
        endpoint: &mut Endpoint,
        uptime: WallTime,
        can_do_without: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let mut answered = Vec::new();
        self.is_waiting = endpoint.is_asking_peers();
        self.make_calls(plan, uptime, can_do_without);
        for mut call in std::mem::take(&mut self.calls) {
            match call.advance(endpoint, uptime) {
                Ok(Some(evidence)) => {
                    let is_slow = uptime > call.dialled_at + self.silence / SLOW_CALL_DIVISOR;
                    self.window = if is_slow { self.window / 2 } else { self.window + 1 };
                    self.window = self.window.clamp(MIN_WINDOW, MAX_OPEN_CALLS);
                    if !evidence.is_complete {
                        self.try_later(call.peer, false, uptime);
                    }
                    endpoint.handle_peer_evidence(call.peer.id.0, evidence);
                    answered.push(call.peer.id);
                }
                Ok(None) if uptime < call.dialled_at + self.silence => self.calls.push(call),
                Ok(None)
                    if uptime < call.dialled_at + patience_with(&call.socket, self.silence) =>
                {
                    call.peer.is_down = true;
                    self.calls.push(call);
                }
                Ok(None) => self.try_later(call.peer, false, uptime),
                Err(error) => self.try_later(call.peer, is_refusal(&error), uptime),
            }
        }
        answered
    }

    fn make_calls(
        &mut self,
        plan: &Plan,
        uptime: WallTime,
        can_do_without: impl Fn(NodeId) -> bool,
    ) {
        let (silence, is_waiting) = (self.silence, self.is_waiting);
        let is_quiet = |it: &Call, time| it.greeting.is_some() && uptime >= it.dialled_at + time;
        let is_spare = |it: &Call| is_waiting && can_do_without(it.peer.id);
        // Hosts that are down must not keep all the places from those that have yet to be called.
        if self.calls.len() == MAX_OPEN_CALLS && self.queue.iter().any(|it| !it.is_down) {
            let is_down = |it: &mut Call| is_spare(it) && is_quiet(it, silence);
            for call in Vec::from_iter(self.calls.extract_if(.., is_down)) {
                self.try_later(call.peer, false, uptime);
            }
        }
        let room_made = |it: &Call| {
            if is_spare(it) && is_quiet(it, silence / QUIET_CALL_DIVISOR) {
                2
            } else {
                usize::from(is_quiet(it, silence))
            }
        };
        let room = self.window + self.calls.iter().map(room_made).sum::<usize>();
        for _ in 0..self.queue.len() {
            if self.calls.len() < room.min(MAX_OPEN_CALLS)
                && let Some(peer) = self.queue.pop_front()
            {
                self.dial_if_due(plan, peer, uptime);
            }
        }
    }

    fn dial_if_due(&mut self, plan: &Plan, mut peer: Peer, uptime: WallTime) {
        if uptime < peer.dial_at {
            return self.queue.push_back(peer);
        }
        peer.first_dialled_at.get_or_insert(uptime);
        match self.key.dial([self.host, peer.id], plan.layout.link_address(peer.id), uptime) {
            Ok((socket, greeting)) => {
                self.calls.push(Call {
                    peer,
                    socket,
                    greeting: Some(greeting),
                    dialled_at: uptime,
                });
            }
            Err(error) => self.try_later(peer, is_refusal(&error), uptime),
        }
    }

    fn try_later(&mut self, mut peer: Peer, was_refused: bool, uptime: WallTime) {
        let is_overdue = peer.first_dialled_at.is_some_and(|at| uptime >= at + self.silence);
        peer.is_down |= was_refused || is_overdue;
        let delay_if_down = if self.is_waiting { REDIAL_DELAY_IF_DOWN } else { self.silence };
        // A host that is still catching up is called ever less often.
        let waited = peer.first_dialled_at.map_or(WallTime::ZERO, |at| uptime - at);
        let delay_if_up = waited.min(self.silence).max(REDIAL_DELAY);
        peer.dial_at = uptime + if was_refused { delay_if_down } else { delay_if_up };
        self.queue.push_back(peer);
    }
}

impl Call {
    fn advance(
        &mut self,
        endpoint: &Endpoint,
        uptime: WallTime,
    ) -> io::Result<Option<PeerEvidence>> {
        self.socket.flush()?;
        self.socket.fill(&mut [0; 1024], uptime)?;
        let Some(message) = self.socket.take()? else { return Ok(None) };
        match (self.greeting.take(), message) {
            (Some(greeting), challenge) => {
                let proof = greeting.answer(&mut self.socket, challenge)?;
                let evidence = endpoint.evidence_about(self.peer.id.0);
                self.socket.put(&Message::Compare { proof, evidence });
                self.socket.flush().map(|()| None)
            }
            (None, Message::PeerEvidence(evidence)) => Ok(Some(evidence)),
            (None, _) => Err(protocol_error("it is no host of this fabric")),
        }
    }
}

/// Ends another host's call with this host's `evidence`. If that is lost, the host calls again.
pub(super) fn answer(mut socket: Socket, evidence: PeerEvidence) {
    socket.put(&Message::PeerEvidence(evidence));
    _ = socket.flush();
}

/// Whether the error shows that no process is listening.
fn is_refusal(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ConnectionRefused
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;
    use crate::{Folder, Options};

    #[test]
    fn silent_hosts_are_called_all_but_at_once_only_if_the_nic_can_do_without_them() {
        let (dir, mut options) = (tempfile::tempdir().unwrap(), Options::default());
        let scenario = dir.path().join("scenario.toml");
        std::fs::write(&scenario, "topology = { kind = 'star', hosts = 281 }").unwrap();
        options.request.scenario = Some(scenario);
        let plan = Plan::make(&Folder::at(dir.path()).unwrap(), &options).unwrap();
        let listen = |id| TcpListener::bind(plan.layout.link_address(NodeId(id))).unwrap();
        let _paused = Vec::from_iter((1..=280).map(listen));
        let called_within = |eighths_of_silence: u32, can_do_without: bool| {
            let mut check = PeerCheck::new(&plan, NodeId(0), Key::of(&plan));
            for eighths in 0..=eighths_of_silence {
                check.make_calls(&plan, plan.timing.silence / 8 * eighths, |_| can_do_without);
            }
            280 - check.queue.iter().filter(|it| it.first_dialled_at.is_none()).count()
        };
        assert_eq!(called_within(7, false), MIN_WINDOW);
        assert_eq!(called_within(7, true), MAX_OPEN_CALLS);
        assert_eq!(called_within(12, true), 280);
    }
}
