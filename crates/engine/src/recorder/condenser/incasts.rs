//! Spares from thinning the records by which incasts are judged: the samples of the queue in front of each
//! receiver, and the samples and paths of any switch that pauses a link meanwhile, which show where that pause began.
//!
//! A pause is recorded only when it ends, so records that would be thinned wait for [`MARGIN`] first.

use std::collections::VecDeque;

use fabric_model::Fabric;
use fabric_model::ids::{MessageId, NodeId, PortId};
use fabric_model::record::{Event, Record};
use fabric_model::units::{Duration, Time};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

/// An incast has at least this many messages.
const MIN_MESSAGES: usize = 2;
/// Records are spared for this long before and after a pause ends. The paths that explain a pause begin up to
/// a millisecond before it, and each is recorded about a millisecond after it begins.
const MARGIN: Duration = Duration::from_millis(3);
/// Sprayed traffic has a record of paths for each connection, switch and millisecond, so only so many are spared.
const MAX_SPARED_PATHS: u64 = 8_000_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Incasts {
    /// Whether the records are not those of one whole packet run. Such a run only estimates an incast's answer, and is long
    /// enough for spared records to fill a disk, so none are spared.
    pub is_estimate: bool,
    receivers: FxHashMap<NodeId, Receiver>,
    /// How many receivers have an incast, and when the last incast ended.
    under_way: u64,
    last_end: Option<Time>,
    /// For each node, the end of the last pause that it caused during an incast.
    last_pauses: FxHashMap<NodeId, Time>,
    /// Records in order of time, each with whether it is kept in any case.
    waiting: VecDeque<(Record, bool)>,
    spared_paths: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Receiver {
    /// The messages on their way to it that will have rows.
    awaited: FxHashSet<MessageId>,
    /// Whether it has awaited several at once since it last awaited none.
    has_incast: bool,
    last_end: Option<Time>,
}

fn peer_of(record: &Record, port: PortId, fabric: &Fabric) -> Option<NodeId> {
    Some(fabric.topology.ports(record.node).get(port.index())?.peer)
}

impl Incasts {
    pub fn observe(&mut self, record: &Record, fabric: &Fabric) {
        match record.event {
            Event::Posted { id, dst } if !self.is_estimate => {
                let receiver = self.receivers.entry(dst).or_default();
                receiver.awaited.insert(id);
                if receiver.awaited.len() >= MIN_MESSAGES && !receiver.has_incast {
                    receiver.has_incast = true;
                    self.under_way = self.under_way.saturating_add(1);
                }
            }
            Event::Ended { message, .. } => {
                if let Some(receiver) = self.receivers.get_mut(&message.dst)
                    && receiver.awaited.remove(&message.id)
                    && receiver.awaited.is_empty()
                    && std::mem::take(&mut receiver.has_incast)
                {
                    self.under_way = self.under_way.saturating_sub(1);
                    self.last_end = Some(record.at);
                    receiver.last_end = self.last_end;
                }
            }
            Event::PauseEnded { port, since, .. }
                if self.under_way > 0 || self.last_end >= Some(since) =>
            {
                self.last_pauses.extend(peer_of(record, port, fabric).map(|it| (it, record.at)));
            }
            _ => {}
        }
    }

    /// Returns whether a `record` gets its row at once, given whether it `is_kept` by thinning. Otherwise it may
    /// wait. Samples that are kept wait too if others do, so that their rows stay in order.
    pub fn passes(&mut self, record: &Record, is_kept: bool, fabric: &Fabric) -> bool {
        let is_kept = match record.event {
            Event::QueueSampled { port, .. } => {
                is_kept || self.is_of_receiver(record, port, fabric)
            }
            Event::PathUsed(_) if !is_kept => false,
            _ => return is_kept,
        };
        if self.is_estimate || (is_kept && self.waiting.is_empty()) {
            return is_kept;
        }
        self.waiting.push_back((record.clone(), is_kept));
        false
    }

    fn is_of_receiver(&self, sample: &Record, port: PortId, fabric: &Fabric) -> bool {
        let is_covered = |end| sample.at <= end + fabric.settings.records.queue_interval;
        let receiver = peer_of(sample, port, fabric).and_then(|it| self.receivers.get(&it));
        receiver.is_some_and(|it| it.has_incast || it.last_end.is_some_and(is_covered))
    }

    /// Calls `keep` with those records that get rows, of all that have waited long enough by `now`.
    pub fn release(&mut self, now: Time, mut keep: impl FnMut(Record)) {
        while let Some((record, is_kept)) =
            self.waiting.pop_front_if(|(it, _)| it.at + MARGIN < now)
        {
            let is_path = matches!(record.event, Event::PathUsed(_));
            let from = if let Event::PathUsed(used) = record.event { used.from } else { record.at };
            let is_spared =
                self.last_pauses.get(&record.node).is_some_and(|&end| from <= end + MARGIN)
                    && (!is_path || self.spared_paths < MAX_SPARED_PATHS);
            if is_kept || is_spared {
                self.spared_paths = self.spared_paths.saturating_add(is_path.into());
                keep(record);
            }
        }
    }
}
