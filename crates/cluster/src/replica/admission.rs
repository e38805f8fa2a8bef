//! What a store takes in of the records that a peer sends.

use std::sync::Arc;
use std::time::Duration;

use super::{Boot, Disk, Peer, Replica};
use crate::Hash;
use crate::api::RequestId;
use crate::catalog::{Name, Record, Sealed};

impl Replica {
    /// Returns what to store for a peer's record, which is a deletion if the record is proved to be
    /// older than something that was deleted. A record that the witnesses do not store is never in
    /// most stores, so no reading shows it.
    ///
    /// It returns `None` until the witnesses have been heard again, since one may have ended
    /// before the record was made. The peer's feed must not be completed meanwhile.
    pub fn admit(&mut self, sealed: Sealed, now: Duration) -> Option<Sealed> {
        if self.may_take_a_confirmed_result(&sealed, now) {
            return None;
        }
        let own = RequestId(self.own.boot.0);
        let is_foreign = sealed.record.origin().is_some_and(|it| !it.boots.contains(&own));
        if !is_foreign || !self.own.is_caught_up || !self.needs(&sealed) {
            return Some(sealed);
        }
        if self.deletion_against(&sealed.record, &self.boots_that_may_run(now)).is_none() {
            return Some(sealed);
        }
        let round = *self.in_doubt.entry(sealed.name).or_insert(self.round + 1);
        self.round = self.round.max(round);
        let running = Vec::from_iter(self.heard_since(round).map(|(_, standing)| standing.boot));
        let deletion = self.deletion_against(&sealed.record, &running)?;
        Some(self.catalog.extend_deletion(deletion, &sealed.record))
    }

    /// A server that has just started cannot tell which of its results were confirmed. So it puts such a
    /// deletion off until every server that it catches up from has said whether it has that result.
    fn may_take_a_confirmed_result(&mut self, sealed: &Sealed, now: Duration) -> bool {
        if self.own.is_caught_up
            || !sealed.record.is_deletion()
            || !self.unsettled.values().any(|it| sealed.record.takes_for_unconfirmed(&it.record))
        {
            return false;
        }
        let round = *self.contested.entry(sealed.record.subject).or_insert(self.round + 1);
        self.round = self.round.max(round);
        self.obstacle(now).is_some()
            || self.answering(now).any(|(peer, _)| self.peers[peer].polled < round)
    }

    pub(super) fn contested_records(&self) -> Vec<Name> {
        if self.own.is_caught_up || self.contested.is_empty() {
            return Vec::new();
        }
        let names = self.unsettled.keys().map(|&position| self.feed[position]);
        names.filter(|Name(subject, ..)| self.contested.contains_key(subject)).collect()
    }

    /// Whether the store has this record, and none that replaces it.
    pub(super) fn upholds(&self, name @ Name(subject, ..): Name) -> bool {
        let Some(position) = self.held.get(&name) else { return false };
        let settled = self.catalog.live_records_of(subject).find(|it| it.0 == name).map(|it| &it.1);
        let record = self.unsettled.get(position).map(|it| &it.record).or(settled);
        record.is_some_and(|record| !self.records_of(subject).any(|it| it.replaces(record)))
    }

    /// A subject's records, settled or not.
    fn records_of(&self, subject: Hash) -> impl Iterator<Item = &Arc<Record>> {
        let unsettled = self.unsettled.values().map(|it| &it.record);
        self.catalog.records_of(subject).chain(unsettled.filter(move |it| it.subject == subject))
    }

    /// The latest boot of each peer. A silent one counts, unless an operator has said to go on
    /// without it.
    fn boots_that_may_run(&self, now: Duration) -> Vec<Boot> {
        if self.answering(now).any(|(_, standing)| standing.disk == Disk::Trusted) {
            return self.answering(now).map(|(_, standing)| standing.boot).collect();
        }
        let latest = |peer: &Peer| match &peer.heard {
            Some((_, standing)) => Some(standing.boot),
            None => peer.boots.front().copied(),
        };
        self.others().filter_map(|peer| latest(&self.peers[peer])).collect()
    }

    /// A deletion that has most servers for witnesses against `record`, of this one and `others`.
    fn deletion_against(&self, record: &Record, others: &[Boot]) -> Option<&Arc<Record>> {
        self.records_of(record.subject).find(|deletion| {
            let boots = others.iter().chain([&self.own.boot]);
            let witnesses =
                boots.filter(|it| deletion.has_witness_against(record, RequestId(it.0)));
            witnesses.count() >= self.majority()
        })
    }
}
