//! Keeps every record from counting a delivery that only its own machine may know of.
//!
//! If the machine is replaced, its successor delivers such a message of the load, since it cannot know better.
//! So a delivery counts only once its outcome has been *relayed*, which is as far as `outcomes` requires for a load
//! to run. A copy in the event log of a keeper that is far enough shows that, and so do the clocks. Outcomes travel
//! ahead of clocks, so a keeper that was connected has all that is older than the skew between them.
//!
//! Only a single disk's event log can show this by its clocks. A later process has passed on the deliveries that
//! it found on its disk, and not those of a machine that it has replaced.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::ids::NodeId;
use fabric_model::record::{Ending, Event, Record, Waiting};
use fabric_model::units::{Duration, Time};

use crate::event_log::{Entry, OutcomeKey, outcome_key};
use crate::plan::Plan;
use crate::wiring::{leaves_of, neighbours, relays_of};

/// The entries of one process of a node, and the last time that it is known to have reached.
struct Life<'a> {
    entries: &'a [Entry],
    end: Time,
}

/// The deliveries that the `entries` on the disk of `node` show to have been relayed. Its last process has
/// reported the time `last_reported`.
pub(crate) fn relayed(
    plan: &Plan,
    node: NodeId,
    entries: &[Entry],
    last_reported: Time,
) -> Vec<OutcomeKey> {
    let (fabric, homes, skew) = (&plan.fabric, &plan.layout.homes, plan.timing.max_skew());
    let lives = lives(entries, last_reported);
    let passed_on = passed_on_until(&lives, &neighbours(fabric, node), skew);
    let relayed_until = |host: NodeId| {
        if host == node {
            return load_relayed_until(&lives, skew);
        }
        let mut relays = Vec::new();
        if leaves_of(fabric, host).contains(&node) {
            relays = relays_of(fabric, homes, (host, node), &plan.backups_of(host));
        }
        if relays.is_empty() && homes[node.index()] != homes[host.index()] {
            return Time::NEVER;
        }
        relays.iter().filter_map(|id| passed_on.get(id).copied()).max().unwrap_or_default()
    };
    let mut times = BTreeMap::new();
    let records = entries.iter().filter_map(|entry| match entry {
        Entry::Record(record) | Entry::Copy(record) => Some(record),
        _ => None,
    });
    records
        .filter(|it| is_delivery(it) && fabric.topology.is_host(it.node))
        .filter(|it| it.at < *times.entry(it.node).or_insert_with(|| relayed_until(it.node)))
        .filter_map(outcome_key)
        .collect()
}

fn lives(entries: &[Entry], last_reported: Time) -> Vec<Life<'_>> {
    let chunks = entries.chunk_by(|_, next| !matches!(next, Entry::Started { .. }));
    let mut lives = Vec::from_iter(chunks.map(|entries| {
        let own = entries.iter().filter(|it| !matches!(it, Entry::Copy(_)));
        Life { entries, end: own.map(Entry::at).max().unwrap_or_default() }
    }));
    let is_shutdown =
        |it: &Entry| matches!(it, Entry::Record(Record { event: Event::NodeTotals { .. }, .. }));
    if let Some(last) = lives.last_mut().filter(|it| !it.entries.iter().any(is_shutdown)) {
        last.end = last.end.max(last_reported);
    }
    lives
}

/// The time before which a host's deliveries have been relayed, because its load has run on.
fn load_relayed_until(lives: &[Life<'_>], skew: Duration) -> Time {
    // A load that is taken up again has first passed on all its earlier outcomes.
    let is_running = |entry: &&Entry| match entry {
        Entry::Record(record) => is_delivery(record),
        _ => matches!(entry, Entry::Resumed { .. }),
    };
    let relayed_until = |life: &Life<'_>| {
        (life.entries.iter().find(is_running)?.at() + skew < life.end).then(|| life.end - skew)
    };
    lives.iter().filter_map(relayed_until).max().unwrap_or_default()
}

/// For each of a node's `neighbours`, the time before which it has been sent the outcomes that it keeps.
fn passed_on_until(
    lives: &[Life<'_>],
    neighbours: &[NodeId],
    skew: Duration,
) -> BTreeMap<NodeId, Time> {
    let mut times = BTreeMap::new();
    let mut add_uptime = |peer, since: Time, until: Time| {
        if since + skew < until {
            times.insert(peer, until - skew);
        }
    };
    for life in lives {
        let mut up_since = BTreeMap::new();
        for entry in life.entries {
            match *entry {
                // A node that has restarted then logs at once that its links are down.
                Entry::Started { at, .. } => up_since.extend(neighbours.iter().map(|&id| (id, at))),
                Entry::Link { at, peer, is_up: true } => _ = up_since.insert(peer, at),
                Entry::Link { at, peer, is_up: false } => {
                    if let Some(since) = up_since.remove(&peer) {
                        add_uptime(peer, since, at);
                    }
                }
                _ => {}
            }
        }
        for (peer, since) in up_since {
            add_uptime(peer, since, life.end);
        }
    }
    times
}

/// Takes out the deliveries that were not `relayed`, and leaves a message unfinished if it has no other.
pub(crate) fn withhold(records: &mut Vec<Record>, relayed: &BTreeSet<OutcomeKey>) {
    let mut undelivered = BTreeSet::new();
    records.retain(|record| {
        let Event::Delivered { id, .. } = record.event else { return true };
        let is_relayed = outcome_key(record).is_some_and(|key| relayed.contains(&key));
        undelivered.extend((!is_relayed).then_some(id));
        is_relayed
    });
    for record in records.iter() {
        if let Event::Delivered { id, .. } = record.event {
            undelivered.remove(&id);
        }
    }
    for record in records {
        if let Event::Ended { message, ending: ending @ Ending::Acked, .. } = &mut record.event
            && undelivered.contains(&message.id)
        {
            *ending = Ending::Unfinished(Waiting::ForAck);
        }
    }
}

fn is_delivery(record: &Record) -> bool {
    matches!(record.event, Event::Delivered { .. })
}
