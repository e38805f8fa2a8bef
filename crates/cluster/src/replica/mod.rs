//! One server's part in keeping the records. It does no I/O, and is told the time.
//!
//! Each server lists its records in the order in which it got them, and each of the others follows
//! that *feed*. A record is *settled* once most stores have it, on two machines, and only then does
//! it enter the [`Catalog`]. A [`Reading`] hears the feeds of most servers, and waits until all that
//! it has found is settled. It therefore has every record that any answer has shown before, as in
//! the register of Attiya, Bar-Noy and Dolev. To write is to store a record and then to read.
//!
//! While the servers in touch are all on one machine, a record that most stores have enters the
//! catalog unsettled. Every later reading finds it too, so a query may show it, but nothing is confirmed.
//!
//! Only servers with the same list count for each other. So once most have taken up a new list, no
//! record is settled under the one before, and one reading then brings them all under the new one.

mod admission;
#[cfg(test)]
mod simulation;
mod standing;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
pub use standing::Disk;
pub(crate) use standing::{Boot, Memory, Standing, majority, names};

use crate::Hash;
use crate::api::RequestId;
use crate::catalog::{Catalog, Name, Record, Sealed};
use crate::certificates::Serial;
use crate::error::{Kind, Result};
use crate::machine;
use crate::members::server_name;

/// A server that has not answered for this long counts as away.
const SILENCE: Duration = Duration::from_secs(5);
/// A server that has not answered for this long may be dead, so the others make up its copies. It is longer
/// than a restart takes.
const LONG_SILENCE: Duration = Duration::from_secs(60);
const NAMES_IN_A_PAGE: usize = 500;
const MAX_OFFERS: usize = 64;
const BOOTS_TOLD: usize = 4;

pub(crate) struct Replica {
    index: usize,
    own: Standing,
    /// By index. The places of this server and of those that were removed are unused.
    peers: Vec<Peer>,
    feed: Vec<Name>,
    /// The records in the store, with their positions in the feed.
    held: HashMap<Name, usize>,
    /// By position.
    unsettled: BTreeMap<usize, Unsettled>,
    /// Rises whenever there is a reason to ask every peer again.
    round: u64,
    /// The first round with the list of servers that it has now.
    list_since: u64,
    /// Whether the cluster has several machines, and the servers that answer are on one.
    lacks_second_machine: bool,
    /// Whether it has caught up as a last survivor, or from one.
    is_rescued: bool,
    /// The catalog has no unsettled record from this position on.
    shown_before: usize,
    /// The length of the feed when it caught up.
    caught_up_at: usize,
    obsolete: Vec<Name>,
    /// The peers' records that a deletion may take, each with the first round after it turned up.
    in_doubt: HashMap<Name, u64>,
    /// The runs whose deletions wait until the peers have said which results they have, each with the
    /// first round in which they were asked.
    contested: HashMap<Hash, u64>,
    pub catalog: Catalog,
}

#[derive(Default)]
struct Peer {
    /// What it last said, and when.
    standing: Option<(Standing, Duration)>,
    /// How much of its feed this store has.
    cursor: Option<Cursor>,
    /// The last round in which this store had the whole of that feed, and the peer's standing then.
    heard: Option<(u64, Standing)>,
    /// The last round in which it said which contested records it has.
    polled: u64,
    /// The boot that last answered at its address, and how many boots were known when that was asked.
    at_address: Option<(Boot, usize)>,
    /// Its boots, in the order in which this server learnt of them.
    boots: VecDeque<Boot>,
}

struct Unsettled {
    record: Arc<Record>,
    holders: BTreeSet<usize>,
    /// The first round to begin after it was stored.
    round: u64,
    /// Whether a peer has offered it. That peer offers it to all the others too, or else they will ask for it.
    was_offered: bool,
    /// Whether it is in the catalog, although it is known to be on only one machine.
    is_shown: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    boot: Boot,
    position: usize,
}

/// Asks a server for the rest of its feed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Question {
    pub from: usize,
    pub standing: Standing,
    since: Option<Cursor>,
    round: u64,
    /// How many boots of that server the caller had heard of.
    known_boots: usize,
    /// Records that a deletion is about to take, unless most stores have them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    contested: Vec<Name>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Answer {
    standing: Standing,
    names: Vec<Name>,
    next: Cursor,
    /// Whether the names reach the end of the feed.
    pub is_all: bool,
    /// The contested records that this store has, and has nothing to replace.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    upheld: Vec<Name>,
}

/// A wait until the catalog has every record that was settled anywhere when it began.
pub(crate) struct Reading {
    boot: Boot,
    round: u64,
    /// The length of the feed when most servers had been heard.
    found: Option<usize>,
    /// Whether records need only be in the catalog, settled or not.
    is_query: bool,
}

impl Replica {
    /// Server `index` of these `servers`, whose store has `records`.
    pub fn open(
        index: usize,
        servers: BTreeSet<usize>,
        own: Standing,
        records: impl IntoIterator<Item = (Name, Arc<Record>)>,
    ) -> Self {
        let mut replica = Self {
            index,
            peers: (0..=*servers.last().unwrap_or(&index)).map(|_| Peer::default()).collect(),
            own: Standing { servers, ..own },
            feed: Vec::new(),
            held: HashMap::new(),
            unsettled: BTreeMap::new(),
            round: 1,
            list_since: 1,
            lacks_second_machine: false,
            is_rescued: false,
            shown_before: 0,
            caught_up_at: 0,
            obsolete: Vec::new(),
            in_doubt: HashMap::new(),
            contested: HashMap::new(),
            catalog: Catalog::default(),
        };
        replica.own.memory.machines.insert(index, replica.own.machine.clone());
        replica.catalog.boots.earlier = replica.own.memory.boots.clone();
        for (name, record) in records {
            replica.hold(name, record, None);
        }
        replica.try_to_catch_up();
        replica.note_heard(index, replica.own.boot);
        replica
    }

    /// Begins again with a store that has lost records, and so must catch up as an old disk must.
    pub fn reopen(&mut self, boot: Boot, high_water_mark: i64, records: Vec<(Name, Arc<Record>)>) {
        let Standing { build, machine, memory, has_unrecorded_results, has_pending_change, .. } =
            self.own.clone();
        let own = Standing::new(boot, &build, &machine, Disk::Unverified, memory);
        let awaited = if self.own.is_caught_up { Vec::new() } else { self.own.awaited.clone() };
        let own = Standing {
            has_unrecorded_results,
            has_pending_change,
            awaited,
            high_water_mark,
            is_blank: self.own.is_blank,
            ..own
        };
        *self = Self::open(self.index, self.own.servers.clone(), own, records);
    }

    /// Goes on with a later list, which has these `servers`. `has_grown` says whether the last server
    /// to come or go has come.
    pub fn take_up(&mut self, servers: BTreeSet<usize>, has_grown: bool) {
        let places = self.peers.len().max(servers.last().map_or(0, |last| last + 1));
        self.peers.resize_with(places, Peer::default);
        self.catalog.boots.heard.retain(|server, _| servers.contains(server));
        self.own.awaited.retain(|server| !servers.contains(server));
        self.own.servers = servers;
        self.own.is_blank = false;
        self.own.has_pending_change = false;
        self.own.may_lack_earlier_records = !has_grown;
        self.round += 1;
        self.list_since = self.round;
    }

    /// Counts for nothing until it has copied the others' records afresh.
    pub fn catch_up_again(&mut self) {
        self.own.is_caught_up = false;
        self.peers.iter_mut().for_each(|peer| peer.heard = None);
    }

    /// Takes these for the `machines` of the servers that it has never heard.
    pub fn assume_machines(&mut self, machines: &BTreeMap<usize, String>) {
        for (&server, machine) in machines {
            self.own.memory.machines.entry(server).or_insert_with(|| machine.clone());
        }
    }

    /// The other servers keep it, to revoke it if this one is removed.
    pub fn note_own_certificate(&mut self, serial: Serial) {
        self.own.memory.certificates.insert(self.index, serial);
    }

    /// Each is revoked once the server with its index has been removed.
    pub fn note_handed_certificates(&mut self, certificates: &BTreeSet<(usize, Serial)>) {
        self.own.memory.handed_certificates.extend(certificates.iter().cloned());
    }

    /// Notes that a later list may have been chosen.
    pub fn note_pending_change(&mut self) {
        self.own.has_pending_change = true;
    }

    /// Notes that, of the servers which its list lacks, only these have yet to answer.
    pub fn await_only(&mut self, servers: Vec<usize>) {
        self.own.awaited = servers;
        self.try_to_catch_up();
    }

    /// Notes that the cluster is new, so that blank stores lack nothing.
    pub fn begin(&mut self) {
        self.own.is_blank = false;
        self.try_to_catch_up();
    }

    /// The record that says that the servers go on without some disks.
    pub fn override_record(&self, now: jiff::Timestamp) -> Sealed {
        self.catalog.go_on_without_some_disks(self.own.high_water_mark, now)
    }

    /// The operator's word is needed only until this server has caught up.
    pub fn end_trust(&mut self) {
        self.is_rescued = false;
        if self.own.disk == Disk::Trusted {
            self.own.disk = Disk::Unverified;
        }
    }

    pub fn declare_last_survivor(&mut self) {
        self.own.disk = Disk::LastSurvivor;
        self.try_to_catch_up();
        self.settle_all();
    }

    pub fn is_rescued(&self) -> bool {
        self.is_rescued
    }

    pub fn standing(&self) -> &Standing {
        &self.own
    }

    pub fn note_room(&mut self, is_lacking: bool) {
        self.own.lacks_room = is_lacking;
    }

    /// Whether most stores have room for more than deletions, as far as they have said.
    pub fn most_have_room(&self, now: Duration) -> bool {
        let standings = self.answering(now).map(|(_, it)| it).chain([&self.own]);
        self.own.servers.len().saturating_sub(standings.filter(|it| it.lacks_room).count())
            >= self.majority()
    }

    pub fn note_results_recorded(&mut self) {
        self.own.has_unrecorded_results = false;
    }

    pub fn holds(&self, name: Name) -> bool {
        self.held.contains_key(&name)
    }

    /// How many records the store has, apart from replaced ones.
    pub fn count(&self) -> usize {
        self.held.len()
    }

    pub fn held(&self) -> Vec<Name> {
        self.held.keys().copied().collect()
    }

    /// Whether the store lacks this record, and cannot do without it.
    pub fn needs(&self, sealed: &Sealed) -> bool {
        !self.holds(sealed.name) && !self.catalog.is_obsolete(&sealed.record)
    }

    /// Notes that a record is on this server's disk. It may have come with a peer's question.
    pub fn hold(&mut self, name: Name, record: Arc<Record>, offer: Option<&Question>) {
        if self.holds(name) {
            return;
        }
        self.own.high_water_mark = self.own.high_water_mark.max(record.time);
        let is_current = |it: &&Question| {
            let cursor = self.peers.get(it.from).and_then(|peer| peer.cursor);
            cursor.is_some_and(|cursor| cursor.boot == it.standing.boot)
        };
        let holders = offer.filter(is_current).map(|it| it.from).into_iter().chain([self.index]);
        let position = self.feed.len();
        self.feed.push(name);
        self.held.insert(name, position);
        let (holders, round) = (holders.collect(), self.round + 1);
        self.unsettled.insert(
            position,
            Unsettled { record, holders, round, was_offered: offer.is_some(), is_shown: false },
        );
        if !self.settle(position) {
            self.round += 1;
        }
    }

    /// The records that the catalog has come to do without.
    pub fn take_obsolete(&mut self) -> Vec<Name> {
        std::mem::take(&mut self.obsolete)
    }

    /// Whether a peer should be asked now, and not only at the next tick.
    pub fn is_due(&self, peer: usize) -> bool {
        self.peers[peer].heard.as_ref().is_none_or(|&(round, _)| round < self.round)
    }

    /// What to ask a peer, and the unsettled records to send with the question.
    pub fn question(&self, peer: usize) -> (Question, Vec<Name>) {
        let Peer { cursor, heard, boots, .. } = &self.peers[peer];
        let takes_offers =
            self.own.is_caught_up && heard.as_ref().is_some_and(|it| self.counts(&it.1));
        let lacking =
            self.unsettled.iter().filter(|(_, it)| !it.was_offered && !it.holders.contains(&peer));
        let offers = lacking.map(|(&position, _)| self.feed[position]).filter(|&it| self.holds(it));
        let question = Question {
            from: self.index,
            standing: self.own.clone(),
            since: *cursor,
            round: self.round,
            known_boots: boots.len(),
            contested: self.contested_records(),
        };
        (question, offers.take(if takes_offers { MAX_OFFERS } else { 0 }).collect())
    }

    /// Whether to store the records that come with a question. A store that has not caught up takes
    /// none, since they would hide that it is old.
    pub fn takes_offers_from(&self, question: &Question) -> bool {
        self.own.is_caught_up && self.counts(&question.standing)
    }

    /// Whether another server has answered at the caller's address since the caller started. The two would
    /// each count as that one server, in majorities that need not overlap.
    pub fn is_replaced(&self, Question { from, standing, .. }: &Question) -> bool {
        let Some(Peer { at_address: Some((boot, known)), boots, .. }) = self.peers.get(*from)
        else {
            return false;
        };
        *boot != standing.boot && boots.iter().rev().take(*known).any(|&it| it == standing.boot)
    }

    pub fn answer(&mut self, question: &Question) -> Answer {
        self.learn_boots(question.from, &question.standing);
        let since = question.since.filter(|it| it.boot == self.own.boot);
        let start = since.map_or(0, |it| it.position.min(self.feed.len()));
        let end = since.map_or(0, |_| self.feed.len().min(start + NAMES_IN_A_PAGE));
        Answer {
            standing: self.own.clone(),
            names: self.feed[start..end].iter().copied().filter(|&it| self.holds(it)).collect(),
            next: Cursor { boot: self.own.boot, position: end },
            is_all: since.is_some() && end == self.feed.len(),
            upheld: question.contested.iter().copied().filter(|&it| self.upholds(it)).collect(),
        }
    }

    /// Takes in a peer's answer, and returns the names of the records to copy from it before
    /// [`Self::complete`]. It returns `None` while this server may not catch up.
    pub fn receive(
        &mut self,
        peer: usize,
        question: &Question,
        answer: &Answer,
        now: Duration,
    ) -> Option<Vec<Name>> {
        let standing = &answer.standing;
        if standing.servers != self.own.servers {
            return None;
        }
        self.learn_boots(peer, standing);
        self.own.memory.machines.insert(peer, standing.machine.clone());
        self.assume_machines(&standing.memory.machines);
        self.note_handed_certificates(&standing.memory.handed_certificates);
        for (&server, serial) in &standing.memory.certificates {
            if server == peer || !self.own.memory.certificates.contains_key(&server) {
                self.own.memory.certificates.insert(server, serial.clone());
            }
        }
        if self.is_current(peer, question) {
            self.note_holder(peer, &answer.upheld);
            self.peers[peer].polled = question.round;
            self.peers[peer].at_address = Some((standing.boot, question.known_boots));
        }
        if standing.is_caught_up {
            self.own.memory.high_water_marks.insert(peer, standing.high_water_mark);
        }
        self.peers[peer].standing = Some((standing.clone(), now));
        let machines = self.answering(now).map(|(_, it)| &it.machine).chain([&self.own.machine]);
        self.lacks_second_machine =
            machine::count(machines) < 2 && now >= SILENCE && !self.is_one_machine();
        let caught_up = self.answering(now).filter(|(_, it)| it.is_caught_up).count();
        if self.is_alone() && 1 + caught_up >= self.majority() {
            self.own.disk = Disk::Unverified;
        }
        let lacking = answer.names.iter().copied().filter(|&name| !self.holds(name));
        (self.own.is_caught_up || self.obstacle(now).is_none()).then(|| lacking.collect())
    }

    /// Notes that the store has, or can do without, every record that the `answer` names.
    pub fn complete(&mut self, peer: usize, question: &Question, answer: Answer) {
        if !self.is_current(peer, question) {
            return;
        }
        if self.peers[peer].cursor.is_some_and(|it| it.boot != answer.next.boot) {
            self.forget(peer);
        }
        self.peers[peer].cursor = Some(answer.next);
        self.note_holder(peer, &answer.names);
        if answer.is_all {
            self.peers[peer].heard = Some((question.round, answer.standing));
            self.try_to_catch_up();
            self.own.may_lack_earlier_records &=
                !(self.own.is_caught_up && self.has_heard_most_since(self.list_since));
            self.note_heard(peer, answer.next.boot);
            // A record may have waited for its parts, or for this peer's machine to be known.
            self.settle_all();
        }
    }

    pub fn begin_reading(&mut self) -> Reading {
        self.round += 1;
        Reading { boot: self.own.boot, round: self.round, found: None, is_query: false }
    }

    /// Begins a reading after which nothing will be confirmed.
    pub fn begin_query(&mut self) -> Reading {
        Reading { is_query: true, ..self.begin_reading() }
    }

    /// Whether it has caught up, and the catalog has all that the store had by then.
    pub fn has_settled_all(&self) -> bool {
        self.own.is_caught_up && self.unsettled.range(..self.caught_up_at).next().is_none()
    }

    pub fn lacks_second_machine(&self) -> bool {
        self.lacks_second_machine
    }

    pub fn is_unsettled(&self, name: Name) -> bool {
        self.held.get(&name).is_some_and(|position| self.unsettled.contains_key(position))
    }

    /// Whether the reading has ended. It fails if this server has not caught up.
    pub fn has_read(&self, reading: &mut Reading) -> Result<bool> {
        if reading.boot != self.own.boot || !self.own.is_caught_up {
            let name = server_name(self.index);
            return Err(Kind::Unavailable.because(format!("{name} is catching up")));
        }
        if self.has_heard_most_since(reading.round) {
            reading.found.get_or_insert(self.feed.len());
        }
        let Some(found) = reading.found else { return Ok(false) };
        if reading.is_query {
            return Ok(self.unsettled.range(..found).all(|(_, it)| it.is_shown)
                || self.shows_all_of_most_others(reading));
        }
        let is_settled = self.unsettled.range(..found.max(self.shown_before)).next().is_none();
        if !is_settled && self.lacks_second_machine {
            Err(too_few_servers())
        } else {
            Ok(is_settled)
        }
    }

    /// The servers whose stores may have something that `reading` has not found. Only they could
    /// show that most of the others have been rolled back.
    pub fn unheard(&self, reading: &Reading) -> Vec<usize> {
        let heard = self.heard_since(reading.round).filter(|(_, it)| !it.has_unrecorded_results);
        let heard = BTreeSet::from_iter(heard.map(|(peer, _)| peer));
        self.others().filter(|peer| !heard.contains(peer)).collect()
    }

    /// Whether this store has been compared with every other since the `reading` began.
    pub fn has_heard_all(&self, reading: &Reading) -> bool {
        self.heard_since(reading.round).count() == self.others().count()
    }

    /// The servers whose stores this one has not been compared with since either of them started.
    pub fn never_heard(&self) -> Vec<usize> {
        self.others().filter(|&peer| self.peers[peer].heard.is_none()).collect()
    }

    /// Fails, and says why, unless this server has caught up and is in touch with a majority.
    pub fn check(&self, now: Duration) -> Result<(), String> {
        if !self.own.is_caught_up {
            return Err(self.obstacle(now).unwrap_or("it is copying the others' records".into()));
        }
        if self.has_majority_with(|_| true, now) {
            return Ok(());
        }
        let mut others = self.answering(now).map(|(_, standing)| &standing.build);
        Err(match others.find(|&build| *build != self.own.build) {
            Some(build) => describe_refusal(self.index, &self.own.build, build),
            None => "most of the other servers are silent, or have not caught up".into(),
        })
    }

    /// Whether this server and those of its partners that `count` are enough for a reading.
    pub fn has_majority_with(&self, count: impl Fn(usize) -> bool, now: Duration) -> bool {
        1 + self.partners(now).filter(|&peer| count(peer)).count() >= self.majority()
            || self.is_alone()
    }

    /// Fails unless the servers that are in touch could settle a record.
    pub fn check_may_write(&self, now: Duration) -> Result<()> {
        let holders = self.partners(now).chain([self.index]).collect();
        self.is_enough(&holders).then_some(()).ok_or_else(too_few_servers)
    }

    /// The other servers that answer, have caught up and are of this build.
    pub fn partners(&self, now: Duration) -> impl Iterator<Item = usize> {
        self.answering(now).filter(|(_, standing)| self.is_partner(standing)).map(|(peer, _)| peer)
    }

    /// The other servers that answer and have caught up, of any build. Files are copied among these.
    pub fn stores_in_touch(&self, now: Duration) -> impl Iterator<Item = usize> {
        self.answering(now).filter(|(_, standing)| standing.is_caught_up).map(|(peer, _)| peer)
    }

    /// The other servers that have been silent for so long that their copies must be made up.
    pub fn long_absent(&self, now: Duration) -> BTreeSet<usize> {
        let heard_at = |peer: usize| self.peers[peer].standing.as_ref().map(|it| it.1);
        let silence = |peer| now.saturating_sub(heard_at(peer).unwrap_or_default());
        self.others().filter(|&peer| silence(peer) >= LONG_SILENCE).collect()
    }

    /// The other servers of this build that answer, whether or not they have caught up.
    pub fn fellows(&self, now: Duration) -> impl Iterator<Item = usize> {
        self.answering(now).filter(|(_, it)| it.build == self.own.build).map(|(peer, _)| peer)
    }

    /// Says that a peer is refused, if it answers and is of another build.
    pub fn refusal_of(&self, peer: usize, now: Duration) -> Option<String> {
        let (_, Standing { build, .. }) = self.answering(now).find(|it| it.0 == peer)?;
        (*build != self.own.build).then(|| describe_refusal(peer, build, &self.own.build))
    }

    /// Whether every server is known to be on one machine. Two stores there then have to do.
    pub fn is_one_machine(&self) -> bool {
        let machines = self.own.memory.machines.iter().filter(|it| self.own.servers.contains(it.0));
        machines.clone().count() == self.own.servers.len()
            && machine::count(machines.map(|it| it.1)) == 1
    }

    /// The other servers of its list.
    pub fn others(&self) -> impl Iterator<Item = usize> {
        self.own.servers.iter().copied().filter(|&peer| peer != self.index)
    }

    fn majority(&self) -> usize {
        majority(self.own.servers.len())
    }

    /// A last survivor reads its own store until most servers have caught up from it. It writes nothing.
    fn is_alone(&self) -> bool {
        self.own.disk == Disk::LastSurvivor
    }

    fn is_partner(&self, standing: &Standing) -> bool {
        standing.is_caught_up && standing.build == self.own.build
    }

    fn counts(&self, standing: &Standing) -> bool {
        self.is_partner(standing) && standing.servers == self.own.servers
    }

    fn answering(&self, now: Duration) -> impl Iterator<Item = (usize, &Standing)> {
        self.others().filter_map(move |peer| {
            let (standing, at) = self.peers[peer].standing.as_ref()?;
            (now.saturating_sub(*at) < SILENCE).then_some((peer, standing))
        })
    }

    fn heard_since(&self, since: u64) -> impl Iterator<Item = (usize, &Standing)> {
        self.others().filter_map(move |peer| {
            let (round, standing) = self.peers[peer].heard.as_ref()?;
            (*round >= since).then_some((peer, standing))
        })
    }

    fn has_heard_most_since(&self, round: u64) -> bool {
        let heard = self.heard_since(round).filter(|(_, standing)| self.counts(standing));
        1 + heard.count() >= self.majority() || self.is_alone()
    }

    /// Whether the catalog has every record of a majority that leaves this server out. Its own unsettled
    /// records were then in too few stores to have been shown when the `reading` began.
    fn shows_all_of_most_others(&self, reading: &Reading) -> bool {
        let is_shown =
            |peer| self.unsettled.values().all(|it| it.is_shown || !it.holders.contains(&peer));
        let heard = self.heard_since(reading.round.max(self.list_since));
        heard.filter(|&(peer, standing)| self.counts(standing) && is_shown(peer)).count()
            >= self.majority()
    }

    fn obstacle(&self, now: Duration) -> Option<String> {
        let heard = self.answering(now).chain([(self.index, &self.own)]).collect();
        standing::obstacle(heard, &self.own)
    }

    fn try_to_catch_up(&mut self) {
        if self.own.is_caught_up {
            return;
        }
        let copied = self.others().filter_map(|it| Some((it, &self.peers[it].heard.as_ref()?.1)));
        let copied = BTreeMap::from_iter(copied.chain([(self.index, &self.own)]));
        let has_survivor = copied.values().any(|it| it.disk == Disk::LastSurvivor);
        self.own.is_caught_up = standing::obstacle(copied, &self.own).is_none();
        self.own.is_blank &= !self.own.is_caught_up;
        self.caught_up_at = self.feed.len();
        self.is_rescued = has_survivor && self.own.is_caught_up;
    }

    /// A server that has yet to catch up keeps the boots on its disk, for an operator's next try.
    fn note_heard(&mut self, server: usize, Boot(boot): Boot) {
        let boots = &mut self.catalog.boots;
        boots.heard.insert(server, RequestId(boot));
        boots.recent = self.own.boots.iter().map(|&(_, Boot(boot))| RequestId(boot)).collect();
        if self.own.is_caught_up {
            self.own.memory.boots = boots.heard.values().chain(&boots.recent).copied().collect();
        }
    }

    /// A server that has started again may have lost what it was known to hold. It catches up only
    /// from others, which tell of its new boot with whatever they hold later. So no record is
    /// settled by one copy that is gone and one that the catching up has missed.
    fn learn_boots(&mut self, from: usize, standing: &Standing) {
        for &(server, boot) in standing.boots.iter().chain([&(from, standing.boot)]) {
            let is_new = self.peers.get(server).is_some_and(|it| !it.boots.contains(&boot));
            if is_new && server != self.index {
                self.forget(server);
                let boots = &mut self.peers[server].boots;
                boots.push_front(boot);
                self.own.boots.insert((server, boot));
                if let Some(&oldest) = boots.get(BOOTS_TOLD) {
                    self.own.boots.remove(&(server, oldest));
                }
            }
        }
    }

    /// Whether `peer` is still on the list, and neither server has started again since the `question`.
    fn is_current(&self, peer: usize, question: &Question) -> bool {
        question.standing.boot == self.own.boot
            && self.peers[peer].boots.len() == question.known_boots
            && self.own.servers.contains(&peer)
    }

    fn note_holder(&mut self, peer: usize, names: &[Name]) {
        for name in names {
            let Some(&position) = self.held.get(name) else { continue };
            if let Some(unsettled) = self.unsettled.get_mut(&position) {
                unsettled.holders.insert(peer);
                self.settle(position);
            }
        }
    }

    fn forget(&mut self, peer: usize) {
        self.peers[peer].polled = 0;
        self.peers[peer].cursor = None;
        self.peers[peer].heard = None;
        for unsettled in self.unsettled.values_mut() {
            unsettled.holders.remove(&peer);
        }
    }

    fn is_enough(&self, holders: &BTreeSet<usize>) -> bool {
        let holders = holders.intersection(&self.own.servers);
        let machines = holders.clone().filter_map(|it| self.own.memory.machines.get(it));
        holders.count() >= self.majority()
            && (machine::count(machines) >= 2 || self.is_one_machine())
    }

    /// A sweep's parts were settled before its record was made, but may reach this server after it.
    /// They are waited for, unless most stores have been heard since and so every copy is lost.
    fn waits_for_parts(&self, Unsettled { record, round, .. }: &Unsettled) -> bool {
        let parts = record.submission().map_or(&[][..], |it| &it.parts);
        let is_on_its_way = || self.unsettled.values().any(|it| parts.contains(&it.record.subject));
        !self.catalog.has_parts(parts) && (!self.has_heard_most_since(*round) || is_on_its_way())
    }

    fn settle_all(&mut self) {
        let mut positions = Vec::from_iter(self.unsettled.keys().copied());
        positions.sort_by_key(|position| self.unsettled[position].record.part().is_none());
        for position in positions {
            self.settle(position);
        }
    }

    /// Returns whether the record at `position` is now settled, or obsolete.
    fn settle(&mut self, position: usize) -> bool {
        let Some(unsettled @ Unsettled { record, holders, .. }) = self.unsettled.get(&position)
        else {
            return true;
        };
        let is_whole = !self.waits_for_parts(unsettled);
        let is_done = is_whole && (self.is_enough(holders) || self.is_alone())
            || self.catalog.is_obsolete(record);
        let is_in_most = holders.intersection(&self.own.servers).count() >= self.majority();
        if !unsettled.is_shown && (is_done || self.lacks_second_machine && is_whole && is_in_most) {
            for name in self.catalog.insert(self.feed[position], record.clone()) {
                self.held.remove(&name);
                self.obsolete.push(name);
            }
            if !is_done {
                self.unsettled.entry(position).and_modify(|it| it.is_shown = true);
                self.shown_before = self.shown_before.max(position + 1);
            }
        }
        if is_done {
            self.unsettled.remove(&position);
        }
        is_done
    }
}

fn too_few_servers() -> crate::Error {
    Kind::Unavailable.because(
        "it must be recorded in most stores and on two machines, and too few servers are up",
    )
}

fn describe_refusal(index: usize, build: &str, of_the_others: &str) -> String {
    format!(
        "{} is build {build}, and other servers are build {of_the_others}; it is refused until \
         most are of its build",
        server_name(index)
    )
}
