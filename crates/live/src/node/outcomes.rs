//! Copies of what has become of the load's messages, from which a NIC that has lost its disk resumes.
//!
//! An *outcome* is a host's record that it has delivered a message of the scenario's load, or that one
//! of its own has been acknowledged or has failed. It is kept by the host, by its leaves, and by the
//! switches and the host's backups among the leaves' neighbours. Each passes an outcome on ahead of any
//! later frame on the same connection. So nobody learns of a delivery from an ACK before the switches
//! on its way have a copy, and no node ever waits for another to store one.
//!
//! A host is *enclosed* at a leaf if that and all the switches next to it are on the host's machine. Each of those
//! switches then passes its outcomes on to one more keeper, its *outlet*, and answers for that one to the leaf.
//!
//! A failure also goes to every switch and from there to the message's receiver, whose load may be waiting
//! for it. The sender's way to that host is usually broken, so no single path would do.
//!
//! Outcomes are never taken back, so neighbours that meet tell each other all that they have, from their
//! `bookmarks` on.
//!
//! Since nobody waits, any one keeper may have the only copy, and no node can tell that its own disk is
//! old. So a restarted NIC takes up its load only when it has heard all its leaves, and each of those has
//! heard all the keepers among its neighbours since it started. A leaf that a running NIC has told all
//! needs no others.
//!
//! On several machines, a node that has lost all its links may have been replaced meanwhile. It must
//! then hear its neighbours again, as if it had restarted. A dead connection can look up for a whole
//! silence, so a new one counts as a link that was kept only once an older one has been heard since.
//!
//! A NIC and a leaf that are cut off together keep their link, and run on. Neither can tell whether they
//! have been replaced, and a NIC's replacement cannot tell whether its predecessor will meet a leaf of its
//! own. So a NIC that is a replacement waits until an operator says that its predecessor is gone. It then
//! knows only what has left the earlier machine, so a load runs only while its outcomes reach another.
//! A leaf on another machine may be cut off together with its hosts, so it must reach one of their *relays*.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration as WallTime;

use fabric_model::ids::{MessageId, NodeId};
use fabric_model::record::{Ending, Event, Record};
use fabric_model::units::{Bytes, Duration, Time};

use super::links::Links;
use super::neighbour::Neighbour;
use super::wire::Message;
use crate::bookmarks::{self, BLOCK, Bookmark};
use crate::event_log::{Entry, EventLog, OutcomeKey, outcome_key};
use crate::plan::Plan;
use crate::wiring::{enclosed_hosts, leaves_of, neighbours, outlet_of, relays_of};

pub(super) struct Outcomes<'a> {
    plan: &'a Plan,
    node: NodeId,
    /// In the order in which this node learnt of them.
    kept: Vec<Record>,
    keys: BTreeSet<OutcomeKey>,
    /// For each whole block of those, the hash of all up to its end.
    hashes: Vec<u64>,
    /// Where this switch passes on the outcomes of enclosed hosts.
    outlet: Option<NodeId>,
    /// The messages to this host that have failed, and of which its load may not know.
    failed_incoming: BTreeSet<(Time, MessageId)>,
    peers: BTreeMap<NodeId, Peer>,
    /// The time of this host's latest outcome that it has had to learn from a neighbour.
    latest_forgotten: Option<Time>,
    /// When it began to hear its neighbours, by the node's waking time.
    listening_since: WallTime,
    /// Whether it is a NIC that has taken the place of a process on another machine, which may only be cut off.
    pub is_replacement: bool,
}

struct Peer {
    /// The hosts whose outcomes it keeps, of those that this node may have.
    hosts: BTreeSet<NodeId>,
    /// Whether it is a leaf whose enclosed hosts' outcomes go to this switch's outlet.
    uses_outlet: bool,
    /// If it is a host on another machine, the keepers of which this leaf must reach one for its load to run.
    relays: Vec<NodeId>,
    /// If it is this host's leaf, and its own copy is not enough, a keeper that is on another machine than both.
    further_keeper: Option<NodeId>,
    /// Whom it has yet to hear, if it has told this process all that it has. Once that is nobody,
    /// it stays so, unless this node may have been replaced.
    unheard: Option<Vec<NodeId>>,
    exchange: Exchange,
}

/// What has been said on the present connection.
#[derive(Default)]
struct Exchange {
    /// How many of the outcomes that are kept have been considered for sending.
    shared: usize,
    /// Whom this node last said that it has yet to hear, if it has told all that it has.
    told_unheard: Option<Vec<NodeId>>,
    /// Whom the peer last said that it has yet to hear, if it has told all that it has.
    heard_unheard: Option<Vec<NodeId>>,
    /// When it was made, by the node's waking time, until an older connection has been heard since.
    unproven_since: Option<WallTime>,
    /// Whether this switch last said that it passes the outcomes from the peer on to another machine, and
    /// whether the peer said so of this node's.
    told_relaying: bool,
    heard_relaying: bool,
}

impl Peer {
    /// The bookmark behind so many `blocks` of the outcomes that have these `hashes`. It covers which of them
    /// this peer is sent, since an upgrade may change that.
    fn bookmark(&self, hashes: &[u64], blocks: usize) -> Option<Bookmark> {
        let hash = bookmarks::hash(*hashes.get(blocks.checked_sub(1)?)?, &self.hosts);
        Some(Bookmark { blocks, hash })
    }
}

impl<'a> Outcomes<'a> {
    pub fn new(plan: &'a Plan, node: NodeId, is_replacement: bool) -> Self {
        let (fabric, topology) = (&plan.fabric, &plan.fabric.topology);
        let hosts_at = |id| neighbours(fabric, id).into_iter().filter(|&it| topology.is_host(it));
        let backups = BTreeMap::from_iter(hosts_at(node).map(|it| (it, plan.backups_of(it))));
        let homes = &plan.layout.homes;
        let outlet = outlet_of(fabric, homes, node);
        let enclosed_near = |switch| {
            neighbours(fabric, switch).into_iter().flat_map(|it| enclosed_hosts(fabric, homes, it))
        };
        let remote_keeper = keepers_of(plan, node)
            .filter(|&id| !plan.layout.is_here(id))
            .min_by_key(|&id| topology.is_host(id));
        let own_backups = plan.backups_of(node);
        let peer = |id| {
            let is_keeper = |backups: &[NodeId]| !topology.is_host(id) || backups.contains(&id);
            let ours = backups.iter().filter(|(_, it)| is_keeper(it)).map(|(&host, _)| host);
            let mut hosts: BTreeSet<_> = ours.chain(hosts_at(id)).chain([id]).collect();
            for (switch, other) in [(node, id), (id, node)] {
                if outlet_of(fabric, homes, switch) == Some(other) {
                    hosts.extend(enclosed_near(switch));
                }
            }
            let uses_outlet = outlet.is_some() && !enclosed_hosts(fabric, homes, id).is_empty();
            let (mut relays, mut further_keeper) = (Vec::new(), remote_keeper);
            if !plan.layout.is_here(id) {
                relays.extend(
                    backups
                        .get(&id)
                        .into_iter()
                        .flat_map(|it| relays_of(fabric, homes, (id, node), it)),
                );
                further_keeper =
                    relays_of(fabric, homes, (node, id), &own_backups).first().copied();
            }
            let exchange = Exchange::default();
            (id, Peer { hosts, uses_outlet, relays, further_keeper, unheard: None, exchange })
        };
        let peers = neighbours(fabric, node).into_iter().filter(|_| plan.has_load).map(peer);
        Self {
            plan,
            node,
            kept: Vec::new(),
            keys: BTreeSet::new(),
            hashes: Vec::new(),
            outlet,
            failed_incoming: BTreeSet::new(),
            peers: peers.collect(),
            latest_forgotten: None,
            listening_since: WallTime::ZERO,
            is_replacement,
        }
    }

    /// Keeps `record` if it is an outcome, and returns whether it is a new one.
    pub fn keep(&mut self, record: &Record) -> bool {
        let is_new = outcome_key(record).is_some_and(|key| self.keys.insert(key));
        if is_new {
            self.kept.push(record.clone());
            if self.kept.len().is_multiple_of(BLOCK) {
                let (earlier, block) = (self.hashes.last(), &self.kept[self.kept.len() - BLOCK..]);
                self.hashes.push(bookmarks::hash(earlier.copied().unwrap_or_default(), &block));
            }
            self.failed_incoming
                .extend(record.failed_message_to(self.node).map(|id| (record.at, id)));
        }
        is_new
    }

    /// Removes and returns a message to this host that had failed by `now`.
    pub fn take_failed_incoming(&mut self, now: Time) -> Option<MessageId> {
        self.failed_incoming.first().filter(|&&(at, _)| at <= now)?;
        self.failed_incoming.pop_first().map(|(_, id)| id)
    }

    /// Whether any shows that a NIC has run as this host.
    pub fn has_any_own(&self) -> bool {
        self.kept.iter().any(|record| record.node == self.node)
    }

    /// A neighbour has joined, and has offered these `bookmarks`.
    pub fn handle_join(&mut self, peer: NodeId, bookmarks: &[Bookmark], uptime: WallTime) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            let unproven_since = self.plan.can_load_be_taken_over().then_some(uptime);
            let is_ours = |it: &&Bookmark| peer.bookmark(&self.hashes, it.blocks) == Some(**it);
            let blocks = bookmarks.iter().filter(is_ours).map(|it| it.blocks).max();
            let shared = blocks.unwrap_or(0) * BLOCK;
            peer.exchange = Exchange { shared, unproven_since, ..Exchange::default() };
        }
    }

    pub fn handle_relaying(&mut self, leaf: NodeId, is_relaying: bool) {
        if let Some(peer) = self.peers.get_mut(&leaf) {
            peer.exchange.heard_relaying = is_relaying;
        }
    }

    /// A keeper beyond this host's leaves, if the host has a link and no leaf passes its outcomes on far enough.
    pub fn unreached_keeper(&self, links: &Links<'_>) -> Option<NodeId> {
        let leaves = links.neighbours.iter().filter(|it| it.joined_at().is_some());
        let unreached = |leaf: &Peer| leaf.further_keeper.filter(|_| !leaf.exchange.heard_relaying);
        // A leaf that lacks no keeper gives `None`, which is the least.
        leaves.filter_map(|it| self.peers.get(&it.id)).map(unreached).min()?
    }

    /// Tells each host of this machine whether a keeper on another one is sent its outcomes, and any other host
    /// whether one of its relays is. That keeper must have told all that it has, which may be from a replacement
    /// for the host. A leaf that uses this switch's outlet is told the same of that.
    fn tell_of_relaying(&mut self, links: &mut Links<'_>) {
        let (topology, layout) = (&self.plan.fabric.topology, &self.plan.layout);
        let joined = links.neighbours.iter().filter(|it| it.joined_at().is_some()).map(|it| it.id);
        let is_heard = |id: &NodeId| self.peers[id].exchange.heard_unheard.is_some();
        let heard = BTreeSet::from_iter(joined.clone().filter(is_heard));
        let ways_out = Vec::from_iter(joined.filter(|&id| {
            if layout.is_here(id) {
                let is_between_switches = !topology.is_host(id) && !topology.is_host(self.node);
                self.peers[&id].exchange.heard_relaying && is_between_switches
            } else {
                heard.contains(&id)
            }
        }));
        for neighbour in &mut links.neighbours {
            let is_relaying = if !layout.is_here(neighbour.id) {
                self.peers[&neighbour.id].relays.iter().any(|id| heard.contains(id))
            } else if topology.is_host(neighbour.id) {
                ways_out.iter().any(|id| self.peers[id].hosts.contains(&neighbour.id))
            } else {
                self.outlet_for(neighbour.id).is_some_and(|id| ways_out.contains(&id))
            };
            if let Some(Peer { exchange, .. }) = self.peers.get_mut(&neighbour.id)
                && std::mem::replace(&mut exchange.told_relaying, is_relaying) != is_relaying
            {
                neighbour.send_message(&Message::Relaying(is_relaying));
            }
        }
    }

    fn outlet_for(&self, leaf: NodeId) -> Option<NodeId> {
        self.outlet.filter(|_| self.peers.get(&leaf).is_some_and(|it| it.uses_outlet))
    }

    /// Forgets whom it has heard if another process may have taken this one's place, and returns
    /// whether that is so. What it has been told on connections made since then still holds.
    pub fn forget_if_alone(&mut self, links: &Links<'_>) -> bool {
        if !self.plan.can_load_be_taken_over() {
            return false;
        }
        let is_proven =
            |id| self.peers.get(&id).is_some_and(|peer| peer.exchange.unproven_since.is_none());
        let proven = links.neighbours.iter().filter(|it| is_proven(it.id));
        let last_heard = proven.filter_map(Neighbour::heard_at).max();
        let may_be_replaced = last_heard.is_none();
        if may_be_replaced {
            self.listening_since = links.uptime;
        }
        for neighbour in &links.neighbours {
            let Some(peer) = self.peers.get_mut(&neighbour.id) else { continue };
            if may_be_replaced {
                if neighbour.joined_at().is_none() {
                    peer.exchange = Exchange::default();
                }
                peer.unheard.clone_from(&peer.exchange.heard_unheard);
            }
            peer.exchange.unproven_since.take_if(|since| last_heard.is_none_or(|at| at >= *since));
        }
        may_be_replaced
    }

    /// Takes in what `peer` has sent, which is all that it had if it says whom it has left `unheard`.
    pub fn handle_copies(
        &mut self,
        peer: NodeId,
        (records, unheard): (&[Record], Option<&[NodeId]>),
        event_log: &mut EventLog,
    ) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        if let Some(unheard) = unheard {
            let exists = |id: &NodeId| id.index() < self.plan.layout.homes.len();
            peer.exchange.heard_unheard = Some(unheard.iter().copied().filter(exists).collect());
            if !is_nobody(&peer.unheard) {
                peer.unheard.clone_from(&peer.exchange.heard_unheard);
            }
        }
        for record in records {
            if self.is_well_formed(record) && self.keep(record) {
                event_log.add(Entry::Copy(record.clone()));
                if record.node == self.node {
                    self.latest_forgotten = self.latest_forgotten.max(Some(record.at));
                }
            }
        }
    }

    /// The time of the latest of this host's own outcomes that it has learnt since the last call.
    pub fn take_latest_forgotten(&mut self) -> Option<Time> {
        self.latest_forgotten.take()
    }

    /// Whether every neighbour has told all that it has, but for those that have had their time to
    /// connect and have not.
    pub fn has_caught_up(&self, links: &Links<'_>) -> bool {
        let is_overdue = links.uptime >= self.listening_since + self.plan.timing.silence;
        links.neighbours.iter().all(|neighbour| {
            self.peers.get(&neighbour.id).is_none_or(|peer| {
                peer.exchange.heard_unheard.is_some()
                    || (is_overdue && neighbour.joined_at().is_none())
            })
        })
    }

    /// The nodes that may have outcomes of `host` which this node lacks. It is that host or its leaf.
    /// The `host` itself stands for its predecessor, which only a replacement can have left unheard.
    pub fn unheard_keepers(&self, host: NodeId) -> Vec<NodeId> {
        let peers = self.peers.iter();
        if host == self.node {
            let unheard = peers.flat_map(|(&id, it)| it.unheard.clone().unwrap_or(vec![id]));
            return unheard.chain(self.is_replacement.then_some(host)).collect();
        }
        // A host with a cable to another is that one's leaf. Each then speaks only of the other.
        let is_switch = !self.plan.fabric.topology.is_host(self.node);
        if self.peers.get(&host).is_none_or(|it| is_switch && is_nobody(&it.unheard)) {
            return Vec::new();
        }
        let keepers = peers.filter(|&(&id, it)| id != host && it.hosts.contains(&host));
        // A switch names its outlet. A backup names only the keepers of its own outcomes.
        let unheard = keepers.flat_map(|(&id, it)| match &it.unheard {
            None => vec![id],
            Some(outlet) if is_switch && !self.plan.fabric.topology.is_host(id) => outlet.clone(),
            Some(_) => Vec::new(),
        });
        unheard.collect()
    }

    /// Sends each connected neighbour the outcomes that it keeps and has not been sent. A switch tells
    /// a host that these are all only once it has caught up itself. Two hosts would wait for each other.
    pub fn share(&mut self, links: &mut Links<'_>) {
        self.send_unshared(links);
        // A load may go on at this word, so it follows what the keepers beyond have told.
        if self.plan.can_load_be_taken_over() {
            self.tell_of_relaying(links);
        }
        self.tell_of_unheard(links);
    }

    fn send_unshared(&mut self, links: &mut Links<'_>) {
        for neighbour in links.neighbours.iter_mut().filter(|it| it.joined_at().is_some()) {
            let Some(peer) = self.peers.get_mut(&neighbour.id) else { continue };
            let mut shared = std::mem::replace(&mut peer.exchange.shared, self.kept.len());
            let (hosts, id) = (&peer.hosts, neighbour.id);
            let is_host = |&id: &NodeId| self.plan.fabric.topology.is_host(id);
            let is_wanted = |record: &&Record| {
                hosts.contains(&record.node)
                    || matches!(record.event, Event::Ended { message, ending: Ending::Failed, .. }
                        if message.dst == id || !is_host(&id))
            };
            while shared < self.kept.len() {
                let blocks = shared / BLOCK + 1;
                let end = self.kept.len().min(blocks * BLOCK);
                let records =
                    Vec::from_iter(self.kept[shared..end].iter().filter(is_wanted).cloned());
                if !records.is_empty() {
                    neighbour.send_message(&Message::Outcomes { records, unheard: None });
                }
                if let Some(bookmark) = peer.bookmark(&self.hashes, blocks) {
                    neighbour.send_message(&Message::Bookmark(bookmark));
                }
                shared = end;
            }
        }
    }

    fn tell_of_unheard(&mut self, links: &mut Links<'_>) {
        let is_untold = self.peers.values().any(|peer| peer.exchange.told_unheard.is_none());
        let has_caught_up = is_untold && self.has_caught_up(links);
        let is_host = |&id: &NodeId| self.plan.fabric.topology.is_host(id);
        for neighbour in links.neighbours.iter_mut().filter(|it| it.joined_at().is_some()) {
            let id = neighbour.id;
            let Some(Peer { exchange, .. }) = self.peers.get(&id) else { continue };
            let is_leaf_switch = is_host(&neighbour.id) && !is_host(&self.node);
            let must_wait = exchange.told_unheard.is_none() && is_leaf_switch && !has_caught_up;
            if must_wait || exchange.unproven_since.is_some() || is_nobody(&exchange.told_unheard) {
                continue;
            }
            let host = [neighbour.id, self.node].into_iter().find(is_host);
            let outlet = self.outlet_for(id).filter(|it| self.peers[it].unheard.is_none());
            let unheard = Some(host.map_or(Vec::from_iter(outlet), |it| self.unheard_keepers(it)));
            if let Some(Peer { exchange, .. }) = self.peers.get_mut(&neighbour.id)
                && exchange.told_unheard != unheard
            {
                exchange.told_unheard.clone_from(&unheard);
                neighbour.send_message(&Message::Outcomes { records: Vec::new(), unheard });
            }
        }
    }

    fn is_well_formed(&self, record: &Record) -> bool {
        let topology = &self.plan.fabric.topology;
        let is_possible = match record.event {
            Event::Delivered { src, .. } => topology.is_host(src),
            Event::Ended { message, posting, .. } => {
                topology.is_host(message.dst)
                    && message.bytes <= Bytes::MAX_INPUT
                    && message.tag < self.plan.client_tag
                    && posting.is_none_or(|it| it.start <= record.at)
            }
            _ => false,
        };
        is_possible && topology.is_host(record.node) && record.at.elapsed() < Duration::MAX_INPUT
    }
}

/// The other nodes that keep the outcomes of `host`, some of them more than once. A switch has none.
fn keepers_of(plan: &Plan, host: NodeId) -> impl Iterator<Item = NodeId> {
    let (leaves, backups) = (leaves_of(&plan.fabric, host), plan.backups_of(host));
    let beyond = leaves.clone().into_iter().flat_map(|leaf| neighbours(&plan.fabric, leaf));
    let is_keeper = move |id: &NodeId| !plan.fabric.topology.is_host(*id) || backups.contains(id);
    let (fabric, homes) = (&plan.fabric, &plan.layout.homes);
    let enclosing = leaves.iter().filter(|&&it| enclosed_hosts(fabric, homes, it).contains(&host));
    let inner = enclosing.flat_map(|&leaf| neighbours(fabric, leaf));
    let outlets = Vec::from_iter(inner.filter_map(|it| outlet_of(fabric, homes, it)));
    leaves.into_iter().chain(beyond.filter(is_keeper)).chain(outlets)
}

fn is_nobody(unheard: &Option<Vec<NodeId>>) -> bool {
    unheard.as_ref().is_some_and(Vec::is_empty)
}

#[cfg(test)]
mod tests {
    use fabric_model::ids::QpId;

    use super::*;
    use crate::bookmarks::Bookmarks;

    #[test]
    fn a_neighbour_is_sent_only_what_follows_the_last_bookmark_that_both_disks_agree_on() {
        let mut plan = crate::wiring::tests::plan("kind = 'star', hosts = 2", 1);
        plan.has_load = true;
        let (host, switch) = (NodeId(0), NodeId(2));
        let switch_with = |ids: &mut dyn Iterator<Item = usize>| {
            let mut outcomes = Outcomes::new(&plan, switch, false);
            for id in ids.map(|id| MessageId(id as u64)) {
                let event = Event::Delivered { id, src: NodeId(1), qp: QpId(0), sequence: 0 };
                outcomes.keep(&Record { at: Time::ZERO, node: host, event });
            }
            outcomes
        };
        let (first, mut heard) = (switch_with(&mut (0..6 * BLOCK)), Bookmarks::default());
        (1..=6).for_each(|it| heard.add(first.peers[&host].bookmark(&first.hashes, it).unwrap()));
        let skipped = |ids: &mut dyn Iterator<Item = usize>| {
            let mut restarted = switch_with(ids);
            restarted.handle_join(host, &heard.to_offer(), WallTime::ZERO);
            restarted.peers[&host].exchange.shared / BLOCK
        };
        assert_eq!(skipped(&mut (0..7 * BLOCK)), 6);
        assert_eq!(skipped(&mut (0..5 * BLOCK + 1).chain(9 * BLOCK..11 * BLOCK)), 5);
        assert_eq!(skipped(&mut (1..7 * BLOCK)), 0);
    }
}
