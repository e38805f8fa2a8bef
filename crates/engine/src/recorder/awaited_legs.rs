//! The messages that relays still owe, because they have not yet heard how the leg before ended.
//!
//! A relay keeps no state, and that news takes time to reach it. If the run ends meanwhile, no node lists the relay's leg.

use std::collections::BTreeMap;

use fabric_model::Fabric;
use fabric_model::ids::{MessageId, NodeId};
use fabric_model::record::{Ending, Event, Record, Waiting};
use fabric_model::units::Time;
use fabric_model::workload::{Message, next_leg};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::RECORDS_PER_TASK;
use super::shards::RecordTimes;

/// Each leg by its id, with its relay.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct AwaitedLegs(BTreeMap<MessageId, (NodeId, Message)>);

impl AwaitedLegs {
    /// Follows the messages that end among `records`, and that were `delivered` at these times.
    pub fn observe(&mut self, records: &[&Record], delivered: &RecordTimes, fabric: &Fabric) {
        if !fabric.settings.has_all_packets() {
            return;
        }
        let learns_at_ack = fabric.receivers_learn_at_ack();
        let awaits_news = |(position, record): (usize, &&Record)| match record.event {
            Event::Ended { ending, .. } if learns_at_ack || ending == Ending::Failed => {
                delivered.get(position).map_or(ending == Ending::Failed, |_| learns_at_ack)
            }
            _ => false,
        };
        if self.0.is_empty()
            && !records.par_iter().enumerate().with_min_len(RECORDS_PER_TASK).any(awaits_news)
        {
            return;
        }
        for (position, record) in records.iter().enumerate() {
            // A relay lists a leg that it has posted. That leg may be tallied, so its end need have no record.
            if let Event::Delivered { id, .. } = record.event
                && !learns_at_ack
                && !self.0.is_empty()
                && let Some(leg) = next_leg(&fabric.loads, id)
            {
                self.0.remove(&leg.id);
            }
            let Event::Ended { message, .. } = record.event else { continue };
            self.0.remove(&message.id);
            if awaits_news((position, record)) {
                self.0.extend(
                    next_leg(&fabric.loads, message.id).map(|it| (it.id, (message.dst, it))),
                );
            }
        }
    }

    /// Returns the records of the legs that are still owed when the run ends `at` this time.
    pub fn into_records(self, at: Time) -> Vec<Record> {
        self.0.into_values().map(|(relay, message)| unsent_leg(at, relay, message)).collect()
    }
}

/// Returns the record of a `message` that a `relay` had not sent when the run ended `at` this time.
pub(super) fn unsent_leg(at: Time, relay: NodeId, message: Message) -> Record {
    let ending = Ending::Unfinished(Waiting::ForEarlierStep);
    Record { at, node: relay, event: Event::Ended { message, posting: None, ending } }
}
