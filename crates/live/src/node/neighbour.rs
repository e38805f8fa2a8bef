//! One neighbour: the socket that carries all the cables to it, and the safe time that follows from
//! its clock.

use std::io;
use std::time::Duration as WallTime;

use fabric_model::Fabric;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::packet::Arrival;
use fabric_model::settings::CbfcSettings;
use fabric_model::units::{Duration, Time};

use super::credentials::Greeting;
use super::wire::{Message, Socket, protocol_error};
use crate::bookmarks::Bookmarks;

pub(super) struct Neighbour {
    pub id: NodeId,
    /// Our ports that lead to it.
    pub ports: Vec<PortId>,
    /// The least and the most time from the start of one of its frames to the arrival here.
    lookahead: Duration,
    longest_crossing: Duration,
    /// The least time from the start of one of our frames to its arrival there, which is how far
    /// its clock may be ahead of ours.
    its_lookahead: Duration,
    pub connection: Option<(Socket, Stage)>,
    /// When to dial next, by the node's waking time.
    pub dial_at: WallTime,
    pub has_ever_joined: bool,
    /// Whether a connection has ended since the model was last told.
    pub has_dropped: bool,
    /// Frames that have come and are not yet due.
    pub inbox: Vec<Arrival>,
    /// How much of its outcomes this node has.
    pub bookmarks: Bookmarks,
}

pub(super) enum Stage {
    /// We have dialled, and said hello.
    Greeting(Greeting),
    /// We have offered to join at this time or later.
    Offering(Time),
    Joined(Session),
}

pub(super) struct Session {
    /// When the cables come up.
    pub since: Time,
    /// Its clock, when last heard.
    clock: Time,
    /// By position in `ports`: the soonest that it can have finished serialising another frame.
    next_frames: Vec<Time>,
}

impl Neighbour {
    pub fn new(fabric: &Fabric, node: NodeId, id: NodeId) -> Self {
        let all = (0..).map(PortId).zip(fabric.topology.ports(node));
        let ports = Vec::from_iter(all.filter(|(_, to)| to.peer == id).map(|(port, _)| port));
        let links = || ports.iter().map(|&port| fabric.topology.incoming(node, port));
        let lookahead = links().map(|link| fabric.lookahead(link)).min();
        let its_lookahead = links().map(|link| fabric.lookahead(link.reversed())).min();
        let crossing =
            ports.iter().map(|&it| fabric.slowest_link(node, it).longest_crossing()).max();
        Self {
            id,
            ports,
            lookahead: lookahead.unwrap_or_default(),
            its_lookahead: its_lookahead.unwrap_or_default(),
            longest_crossing: crossing.unwrap_or_default(),
            connection: None,
            dial_at: WallTime::ZERO,
            has_ever_joined: false,
            has_dropped: false,
            inbox: Vec::new(),
            bookmarks: Bookmarks::default(),
        }
    }

    /// When its cables came up or will, if it is connected.
    pub fn joined_at(&self) -> Option<Time> {
        match &self.connection {
            Some((_, Stage::Joined(session))) => Some(session.since),
            _ => None,
        }
    }

    /// When it was last heard, by the node's waking time, if it is connected.
    pub fn heard_at(&self) -> Option<WallTime> {
        self.joined_at().and(self.connection.as_ref()).map(|(socket, _)| socket.heard_at)
    }

    /// How far our clock may go without hearing more from it.
    pub fn safe_time(&self) -> Time {
        match &self.connection {
            None | Some((_, Stage::Greeting(_))) => Time::NEVER,
            Some((_, Stage::Offering(earliest))) => *earliest,
            Some((_, Stage::Joined(session))) => session.clock.max(session.since) + self.lookahead,
        }
    }

    pub fn join(&mut self, socket: Socket, since: Time) {
        let next_frames = vec![Time::ZERO; self.ports.len()];
        let session = Session { since, clock: Time::ZERO, next_frames };
        (self.connection, self.has_ever_joined) = (Some((socket, Stage::Joined(session))), true);
    }

    /// Closes the connection. The frames on its cables are lost with it.
    pub fn hang_up(&mut self) {
        self.has_dropped |= self.joined_at().is_some();
        self.connection = None;
        self.inbox.clear();
    }

    /// Says something, if it is connected.
    pub fn send_message(&mut self, message: &Message) {
        if let Some((socket, Stage::Joined(_))) = &mut self.connection {
            socket.put(message);
        }
    }

    /// Sends a frame, unless it was begun for an earlier connection.
    pub fn send(&mut self, frame: Arrival) {
        if self.joined_at().is_some_and(|since| frame.at >= since + self.its_lookahead) {
            self.send_message(&Message::Frame(frame));
        }
    }

    /// Takes its word for its clock, which cannot be further on than ours, `now`, has let it go.
    pub fn handle_clock(&mut self, clock: Time, now: Time) -> io::Result<()> {
        match &mut self.connection {
            Some((_, Stage::Joined(session)))
                if (session.clock..=now.max(session.since) + self.its_lookahead)
                    .contains(&clock) =>
            {
                session.clock = clock;
                Ok(())
            }
            _ => Err(protocol_error("its clock is impossible")),
        }
    }

    /// Takes in a frame for `node`, if a cable could have brought it. That also bounds the inbox.
    pub fn handle_frame(
        &mut self,
        frame: Arrival,
        (node, now): (NodeId, Time),
        fabric: &Fabric,
    ) -> io::Result<()> {
        let (safe_time, place) = (self.safe_time(), self.ports.binary_search(&frame.port));
        let (Some((_, Stage::Joined(session))), Ok(place)) = (&mut self.connection, place) else {
            return Err(protocol_error("a frame is for another neighbour's port"));
        };
        if frame.node != node || !frame.is_well_formed(fabric) {
            return Err(protocol_error("a frame is malformed"));
        }
        let (latency, link) = (fabric.latency(), fabric.topology.incoming(node, frame.port));
        let fixed = if frame.is_pfc() { latency.fixed_for_pfc(link) } else { latency.fixed(link) };
        let earliest = safe_time.max(session.next_frames[place] + fixed);
        // A frame's time is rounded at each change of its link's rate. This limit only bounds the inbox, so it
        // can be generous.
        let latest = now.max(session.since) + self.its_lookahead + self.longest_crossing * 2;
        if !(earliest..=latest).contains(&frame.at) {
            return Err(protocol_error("a frame's time is impossible"));
        }
        let spacing = match frame.is_credit_update() {
            true => link.cable.rate.byte_time().times(CbfcSettings::ORDERED_SET),
            false => latency.serialisation(link.cable, fabric.settings.packet.smallest_frame()),
        };
        session.next_frames[place] = frame.at - fixed + spacing;
        self.inbox.push(frame);
        Ok(())
    }
}
