//! A node's connections to all its neighbours: making them, hearing them and giving up on them.

use std::io;
use std::time::Duration as WallTime;

use anyhow::Result;
use fabric_messaging::{LeafProgress, PeerEvidence, Progress};
use fabric_model::ids::NodeId;
use fabric_model::record::Record;
use fabric_model::units::{Duration, Time};
use fabric_tls::Stream;
use rustix::event::{Timespec, poll};

use super::acceptor::{Acceptor, AuthenticatedCaller, Purpose};
use super::credentials::Key;
use super::heartbeat::Heartbeat;
use super::neighbour::{Neighbour, Stage};
use super::wire::{Message, Socket, protocol_error};
use crate::bookmarks::Bookmark;
use crate::folder::Folder;
use crate::plan::Plan;
use crate::wiring::neighbours;

const REDIAL_AFTER: WallTime = WallTime::from_millis(200);
/// How many heartbeats a neighbour must miss.
const HEARTBEATS_PER_SILENCE: u32 = 8;
/// A node that is further behind the rest of the fabric than this is catching up. The part that it
/// has joined waits for it meanwhile.
const MAX_CATCH_UP_LAG: WallTime = WallTime::from_secs(4);
/// For this long after it last had no link at all, as after a restart, a pause or a cut, a node is
/// still finding its neighbours. If it learns of a much later time meanwhile, it may drop its links
/// and leap to that time, which only makes its own outage longer.
const TIME_TO_REJOIN: WallTime = WallTime::from_secs(2);

/// Something that a neighbour has said which is not about frames or time.
pub(super) enum LinkEvent {
    /// It has this node's outcomes up to these bookmarks.
    Joined(Vec<Bookmark>),
    Bookmark(Bookmark),
    Relaying(bool),
    Progress(Progress),
    LeafProgress(LeafProgress),
    Vouch(bool),
    Pong(u64),
    LoadLeftOut,
    Outcomes {
        records: Vec<Record>,
        unheard: Option<Vec<NodeId>>,
    },
}

pub(super) struct Links<'a> {
    plan: &'a Plan,
    node: NodeId,
    key: Key,
    acceptor: Acceptor,
    /// The fuzzer, which is its nodes' wall clock, starts none.
    heartbeat: Option<Heartbeat>,
    /// By id. We dial those whose ids are higher than ours.
    pub neighbours: Vec<Neighbour>,
    /// The latest time that any node is known to have reached.
    pub frontier: Time,
    /// No link may come up before this time, because the node is leaping to it.
    leap_target: Time,
    /// Wall time since the process started, less any for which it was stopped, so that its own
    /// pauses do not make a neighbour seem silent.
    pub uptime: WallTime,
    /// When it last had no link at all, by that measure.
    alone_at: WallTime,
    /// What the neighbours were last told that our clock says, and when.
    told: (Time, WallTime),
    pub events: Vec<(NodeId, LinkEvent)>,
    /// Connections from NICs that want this node to keep a copy of their journals.
    pub replication_calls: Vec<(NodeId, Stream)>,
    /// Connections from restarted NICs that wait to hear what this host knows of them.
    pub peer_calls: Vec<(NodeId, Socket, PeerEvidence)>,
}

impl<'a> Links<'a> {
    pub fn open(
        folder: &Folder,
        plan: &'a Plan,
        node: NodeId,
        key: Key,
        now: Time,
    ) -> Result<Self> {
        let peers = neighbours(&plan.fabric, node);
        Ok(Self {
            plan,
            node,
            key,
            acceptor: Acceptor::open(folder, plan, node)?,
            heartbeat: None,
            neighbours: peers.iter().map(|&id| Neighbour::new(&plan.fabric, node, id)).collect(),
            frontier: now,
            leap_target: Time::ZERO,
            uptime: WallTime::ZERO,
            alone_at: WallTime::ZERO,
            told: (now, WallTime::ZERO),
            events: Vec::new(),
            replication_calls: Vec::new(),
            peer_calls: Vec::new(),
        })
    }

    /// From now on, the links stay up through a long turn. No neighbour may have joined yet.
    pub fn start_heartbeat(&mut self) -> io::Result<()> {
        self.heartbeat = Some(Heartbeat::start(self.heartbeat())?);
        Ok(())
    }

    pub fn neighbour(&mut self, id: NodeId) -> Option<&mut Neighbour> {
        self.place_of(id).map(|place| &mut self.neighbours[place])
    }

    /// When each connected neighbour's cables came up, or will.
    pub fn join_times(&self) -> impl Iterator<Item = Time> {
        self.neighbours.iter().filter_map(Neighbour::joined_at)
    }

    pub fn heartbeat(&self) -> WallTime {
        self.plan.timing.silence / HEARTBEATS_PER_SILENCE
    }

    /// Whether a node whose clock says `now` is hurrying or leaping through time that another part
    /// of the fabric has left far behind. Connected nodes are never that far apart, since a node is
    /// ahead of its neighbour by at most the delay of their link.
    pub fn is_catching_up(&self, now: Time) -> bool {
        let lag = self.plan.timing.in_simulated_time(MAX_CATCH_UP_LAG);
        self.frontier > now + lag.max(self.plan.timing.max_skew())
    }

    /// Whether every node must have started. While one holds its clock at zero, no node of a new
    /// fabric can get further than the delays of the cables between them.
    pub fn is_past_start(&self) -> bool {
        self.frontier.elapsed() > self.plan.timing.max_skew()
    }

    /// Waits up to `timeout` for any socket, and reads those that are ready.
    pub fn listen(&mut self, timeout: WallTime, scratch: &mut [u8], now: Time) -> Result<()> {
        let sockets = self.neighbours.iter().enumerate();
        let (places, mut interests): (Vec<_>, Vec<_>) = sockets
            .filter_map(|(place, it)| Some((place, it.connection.as_ref()?.0.interest())))
            .unzip();
        interests.extend(self.acceptor.interests());
        match poll(&mut interests, Some(&Timespec::try_from(timeout)?)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let ready: Vec<_> = interests.iter().map(|it| !it.revents().is_empty()).collect();
        for (&place, _) in places.iter().zip(&ready).filter(|&(_, &is_ready)| is_ready) {
            if let Err(error) = self.hear(place, scratch, now) {
                self.hang_up(place, &error);
            }
        }
        if ready[places.len()..].contains(&true) {
            for AuthenticatedCaller { id, socket, purpose } in
                self.acceptor.serve(scratch, self.uptime)
            {
                match purpose {
                    Purpose::Join { earliest, bookmarks } => {
                        self.accept_neighbour(id, socket, (earliest, bookmarks), now)
                    }
                    Purpose::Replicate => self.replication_calls.push((id, socket.into_stream())),
                    Purpose::Compare(evidence) => self.peer_calls.push((id, socket, evidence)),
                }
            }
        }
        Ok(())
    }

    /// Counts the wall time that has `passed`, gives up on the silent, and dials the missing.
    pub fn maintain(&mut self, passed: WallTime) {
        self.uptime += passed.min(self.heartbeat() * 2);
        let silent_for = self.heartbeat.as_ref().map_or(passed, Heartbeat::take_longest_silence);
        // Other machines have given this node up, and may have replaced it. Links to nodes that were
        // paused with it would hide that.
        if silent_for > self.plan.timing.silence && self.plan.can_load_be_taken_over() {
            self.neighbours.iter_mut().for_each(Neighbour::hang_up);
        }
        let too_old = self.uptime.saturating_sub(self.plan.timing.silence);
        self.acceptor.drop_overdue(self.uptime);
        for neighbour in &mut self.neighbours {
            match &neighbour.connection {
                Some((socket, _)) if socket.heard_at < too_old => neighbour.hang_up(),
                None if neighbour.id > self.node && neighbour.dial_at <= self.uptime => {
                    neighbour.dial_at = self.uptime + REDIAL_AFTER;
                    let address = self.plan.layout.link_address(neighbour.id);
                    let call = self.key.dial([self.node, neighbour.id], address, self.uptime);
                    neighbour.connection =
                        call.ok().map(|(socket, greeting)| (socket, Stage::Greeting(greeting)));
                }
                _ => {}
            }
        }
        if self.join_times().next().is_none() {
            self.alone_at = self.uptime;
        }
    }

    /// Sends all that is queued, and our clock if it has moved or a heartbeat is due.
    pub fn flush(&mut self, now: Time) {
        self.frontier = self.frontier.max(now);
        if now != self.told.0 || self.uptime >= self.told.1 + self.heartbeat() {
            self.told = (now, self.uptime);
            let clock = Message::Clock { now, frontier: self.frontier };
            self.neighbours.iter_mut().for_each(|neighbour| neighbour.send_message(&clock));
            if let Some(heartbeat) = &self.heartbeat {
                heartbeat.note_turn();
            }
        }
        for place in 0..self.neighbours.len() {
            if let Some((socket, _)) = &mut self.neighbours[place].connection
                && let Err(error) = socket.flush()
            {
                self.hang_up(place, &error);
            }
        }
    }

    /// Moves this part of the fabric on to `time`, which the fabric reached before its clock was
    /// rolled back. No link comes up before that time.
    pub fn leap_to(&mut self, time: Time) {
        if time > self.leap_target {
            (self.leap_target, self.frontier) = (time, self.frontier.max(time));
            self.hang_up_on_neighbours_behind(time);
        }
    }

    /// Drops every link that would keep this node's clock from leaping to `time`, if the node has
    /// only just returned. Any other node is healthy, and would lose the packets on its links. It
    /// keeps them up, and goes to that time step by step, as fast as it can.
    fn hang_up_on_neighbours_behind(&mut self, time: Time) {
        if self.uptime > self.alone_at + TIME_TO_REJOIN {
            return;
        }
        let behind = self.neighbours.iter_mut().filter(|it| it.safe_time() < time);
        behind.for_each(Neighbour::hang_up);
    }

    fn place_of(&self, id: NodeId) -> Option<usize> {
        self.neighbours.binary_search_by_key(&id, |neighbour| neighbour.id).ok()
    }

    fn hang_up(&mut self, place: usize, error: &io::Error) {
        let neighbour = &mut self.neighbours[place];
        if error.kind() == io::ErrorKind::InvalidData && neighbour.joined_at().is_some() {
            crate::log(format_args!("hung up on node {}: {error}", neighbour.id));
        }
        neighbour.hang_up();
    }

    fn hear(&mut self, place: usize, scratch: &mut [u8], now: Time) -> io::Result<()> {
        if let Some((socket, _)) = &mut self.neighbours[place].connection {
            socket.fill(scratch, self.uptime)?;
        }
        while let Some((socket, _)) = &mut self.neighbours[place].connection
            && let Some(message) = socket.take()?
        {
            let (peer, is_joined) =
                (self.neighbours[place].id, self.neighbours[place].joined_at().is_some());
            match message {
                _ if !is_joined => self.continue_handshake(place, message, now)?,
                Message::Frame(frame) => {
                    self.neighbours[place].handle_frame(
                        frame,
                        (self.node, now),
                        &self.plan.fabric,
                    )?;
                }
                Message::Clock { now: clock, frontier } if self.is_plausible(frontier) => {
                    self.neighbours[place].handle_clock(clock, now)?;
                    self.frontier = self.frontier.max(frontier);
                }
                Message::Progress(progress) => {
                    self.events.push((peer, LinkEvent::Progress(progress)))
                }
                Message::LeafProgress(known) => {
                    self.events.push((peer, LinkEvent::LeafProgress(known)))
                }
                Message::Outcomes { records, unheard } => {
                    self.events.push((peer, LinkEvent::Outcomes { records, unheard }))
                }
                Message::Bookmark(it) => self.events.push((peer, LinkEvent::Bookmark(it))),
                Message::Relaying(is_so) => self.events.push((peer, LinkEvent::Relaying(is_so))),
                Message::Busy => {}
                Message::Vouch(is_sure) => self.events.push((peer, LinkEvent::Vouch(is_sure))),
                Message::Ping(round) => self.neighbours[place].send_message(&Message::Pong(round)),
                Message::Pong(round) => self.events.push((peer, LinkEvent::Pong(round))),
                Message::LoadLeftOut => self.events.push((peer, LinkEvent::LoadLeftOut)),
                _ => return Err(protocol_error("a message is out of place")),
            }
        }
        Ok(())
    }

    /// The dialler's side. The [`Acceptor`] is the other.
    fn continue_handshake(&mut self, place: usize, message: Message, now: Time) -> io::Result<()> {
        let earliest = self.earliest_join_time(now);
        match (self.neighbours[place].connection.take(), message) {
            (Some((mut socket, Stage::Greeting(greeting))), challenge) => {
                let proof = greeting.answer(&mut socket, challenge)?;
                let bookmarks = self.neighbours[place].bookmarks.to_offer();
                socket.put(&Message::Join { proof, earliest, bookmarks });
                (socket.is_trusted, socket.heard_at) = (true, self.uptime);
                self.neighbours[place].connection = Some((socket, Stage::Offering(earliest)));
            }
            (Some((socket, Stage::Offering(offered))), Message::Joined(at, bookmarks))
                if at >= offered && self.is_plausible(at) =>
            {
                self.join(place, socket, (at, bookmarks), now);
            }
            _ => return Err(protocol_error("it is no neighbour")),
        }
        Ok(())
    }

    fn accept_neighbour(
        &mut self,
        id: NodeId,
        mut socket: Socket,
        (earliest, bookmarks): (Time, Vec<Bookmark>),
        now: Time,
    ) {
        let Some(place) = self.place_of(id).filter(|_| self.is_plausible(earliest)) else { return };
        // It would not have called if the old connection still worked.
        self.neighbours[place].hang_up();
        let at = earliest.max(self.earliest_join_time(now));
        socket.put(&Message::Joined(at, self.neighbours[place].bookmarks.to_offer()));
        // No heartbeat may overtake that answer.
        if socket.flush().is_ok() {
            self.join(place, socket, (at, bookmarks), now);
        }
    }

    fn join(
        &mut self,
        place: usize,
        socket: Socket,
        (at, bookmarks): (Time, Vec<Bookmark>),
        now: Time,
    ) {
        let far_behind = at - self.plan.timing.in_simulated_time(MAX_CATCH_UP_LAG);
        if now < far_behind {
            self.hang_up_on_neighbours_behind(far_behind);
        }
        self.frontier = self.frontier.max(at);
        if self.plan.can_load_be_taken_over() {
            // Any answer shows that an older connection is alive, sooner than a heartbeat would.
            self.neighbours.iter_mut().for_each(|it| it.send_message(&Message::Ping(0)));
        }
        if let Some(heartbeat) = &self.heartbeat {
            heartbeat.add(&socket);
        }
        self.neighbours[place].join(socket, at);
        self.events.push((self.neighbours[place].id, LinkEvent::Joined(bookmarks)));
    }

    /// No sooner than any joining that is agreed already, which we are about to catch up with.
    fn earliest_join_time(&self, now: Time) -> Time {
        self.join_times().fold(now.max(self.leap_target), Time::max)
    }

    /// Clocks only ever stand at whole steps.
    fn is_plausible(&self, time: Time) -> bool {
        let (elapsed, step) = (time.elapsed(), self.plan.timing.step);
        elapsed <= Duration::MAX_INPUT && elapsed.as_picos().is_multiple_of(step.as_picos())
    }
}
