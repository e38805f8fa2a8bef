//! Writes the `messages` table. Each row joins the sender's record of a message's end with the
//! receiver's record of its delivery.

use fabric_model::Fabric;
use fabric_model::ids::MessageId;
use fabric_model::record::{Ending, Event, Record};
use fabric_model::settings::CollectiveSchedule;
use fabric_model::units::Time;
use fabric_model::workload::{Message, next_leg};
use fabric_records::{Error, MessageRow, Outcome, RunWriter, parallel};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::RECORDS_PER_TASK;
use super::awaited_legs::unsent_leg;
use super::lookups::{Lookup, Lookups};
use super::shards::{FoundTimes, RecordTimes, SHARDS, Shards, prefetching, shard_of};

/// What is known of the messages whose senders have not yet recorded their end, by shard.
#[derive(Default)]
pub(super) struct Messages([UnderWay; SHARDS]);

#[derive(Default)]
struct UnderWay(FxHashMap<MessageId, Times>);

/// Each is [`Time::NEVER`] until it is known. An entry of the map then takes half of a cache line.
#[derive(Clone, Copy)]
struct Times {
    delivered: Time,
    ready: Time,
    cleared: Time,
}

impl Default for Times {
    fn default() -> Self {
        Self { delivered: Time::NEVER, ready: Time::NEVER, cleared: Time::NEVER }
    }
}

/// For each record of a batch that ends a message, the times that other records give for that message.
pub(super) struct MessageTimes {
    pub delivered: RecordTimes,
    ready: RecordTimes,
    cleared: RecordTimes,
}

/// One shard's part of the [`MessageTimes`].
#[derive(Default)]
struct Found {
    delivered: FoundTimes,
    ready: FoundTimes,
    cleared: FoundTimes,
}

impl Messages {
    /// Finds the times of the messages that end among `records`.
    pub fn pair(&mut self, records: &[&Record], fabric: &Fabric) -> MessageTimes {
        let has_waits = fabric.settings.nccl.schedule != CollectiveSchedule::Ideal;
        let shards = Shards::of(records, |record| match record.event {
            Event::Ended { message: Message { id, .. }, .. }
            | Event::Delivered { id, .. }
            | Event::Held { id, .. } => 1 << shard_of(id.0),
            Event::Cleared { first, messages } => (first.0..first.0 + u64::from(messages))
                .fold(0, |bits, id| bits | 1 << shard_of(id)),
            _ => 0,
        });
        let of_shard = |(shard, own): (usize, &mut UnderWay)| {
            let (mut found, positions) =
                (Found::default(), Vec::from_iter(shards.positions(shard)));
            let records = Vec::from_iter(positions.iter().map(|&at| records[at]));
            // The clocks of a live fabric's nodes may put a wait after its message's end.
            if has_waits && fabric.nics_can_restart {
                records.iter().for_each(|record| own.note_wait(record, shard));
            }
            for (record, at) in prefetching(&records).zip(positions) {
                if has_waits && !fabric.nics_can_restart {
                    own.note_wait(record, shard);
                }
                own.pair(record, at, &mut found);
            }
            found
        };
        let found: Vec<_> = parallel::map(self.0.iter_mut().enumerate(), of_shard);
        let merge = |kind: fn(&Found) -> &FoundTimes| {
            RecordTimes::merge(records.len(), &Vec::from_iter(found.iter().map(kind)))
        };
        let (delivered, (ready, cleared)) = parallel::join(
            || merge(|it| &it.delivered),
            || parallel::join(|| merge(|it| &it.ready), || merge(|it| &it.cleared)),
        );
        MessageTimes { delivered, ready, cleared }
    }
}

impl UnderWay {
    fn note_wait(&mut self, record: &Record, shard: usize) {
        match record.event {
            Event::Held { id, since } => self.0.entry(id).or_default().ready = since,
            Event::Cleared { first, messages } => {
                let ids = first.0..first.0 + u64::from(messages);
                for id in ids.filter(|&id| shard_of(id) == shard) {
                    self.0.entry(MessageId(id)).or_default().cleared = record.at;
                }
            }
            _ => {}
        }
    }

    fn pair(&mut self, record: &Record, position: usize, found: &mut Found) {
        match record.event {
            Event::Delivered { id, .. } => self.0.entry(id).or_default().delivered = record.at,
            Event::Ended { message, .. } => {
                if let Some(known) = self.0.remove(&message.id) {
                    let if_known = |time| (time != Time::NEVER).then_some((position, time));
                    found.delivered.extend(if_known(known.delivered));
                    found.ready.extend(if_known(known.ready));
                    found.cleared.extend(if_known(known.cleared));
                }
            }
            _ => {}
        }
    }
}

impl MessageTimes {
    /// Writes a row for each message that ends among `records`.
    pub fn write(
        &self,
        records: &[&Record],
        lookups: &Lookups<'_>,
        writer: &RunWriter,
    ) -> Result<(), Error> {
        let rows = |(task, records): (usize, &[&Record])| {
            let records = (task * RECORDS_PER_TASK..).zip(records);
            let ends =
                Vec::from_iter(records.filter(|it| matches!(it.1.event, Event::Ended { .. })));
            lookups.lend(|lookup| ends.iter().map(|&(at, end)| self.row(at, end, lookup)).collect())
        };
        writer.append(parallel::map(records.chunks(RECORDS_PER_TASK).enumerate(), rows))
    }

    fn row(&self, position: usize, record: &Record, lookup: &mut Lookup<'_>) -> MessageRow {
        let Record { at, node: src, event: Event::Ended { message, posting, ending } } = *record
        else {
            unreachable!("only the end of a message has a row")
        };
        let Message { id, dst, bytes, priority, tag } = message;
        let (via, ideal_ns) = lookup.ideal(src, dst, bytes);
        MessageRow {
            id: id.0,
            src: src.0,
            dst: dst.0,
            bytes: bytes.0,
            priority: priority.into(),
            tag: lookup.tag(tag),
            connection: posting.map(|posting| lookup.experiment.fabric.qp_number(src, posting.qp)),
            sequence: posting.map(|posting| posting.sequence),
            start_ns: posting.map(|posting| posting.start.as_nanos()),
            delivered_ns: self.delivered.get(position).map(Time::as_nanos),
            acked_ns: (ending == Ending::Acked).then(|| at.as_nanos()),
            ideal_ns,
            outcome: outcome(ending),
            via,
            ready_ns: self.ready.get(position).map(Time::as_nanos),
            cleared_ns: self.cleared.get(position).map(Time::as_nanos),
            failed_ns: (outcome(ending) == Outcome::Failed).then(|| at.as_nanos()),
        }
    }

    /// Returns a record for each message that a relay would have sent on receiving an unfinished one among
    /// `records`. A relay keeps no state, so it cannot list these itself. Its sender cannot either, because it
    /// does not know whether a message without an ACK has arrived.
    pub fn unsent_legs(&self, records: &[&Record], fabric: &Fabric) -> Vec<Record> {
        let leg_after = |(position, record): (usize, &&Record)| {
            let Event::Ended { message, ending: Ending::Unfinished(_), .. } = record.event else {
                return None;
            };
            // A node of the live fabric may have lost its record of a delivery.
            if self.delivered.get(position).is_some() || fabric.nics_can_restart {
                return None;
            }
            Some(unsent_leg(record.at, message.dst, next_leg(&fabric.loads, message.id)?))
        };
        records
            .par_iter()
            .enumerate()
            .with_min_len(RECORDS_PER_TASK)
            .filter_map(leg_after)
            .collect()
    }
}

pub(super) fn outcome(ending: Ending) -> Outcome {
    match ending {
        Ending::Acked => Outcome::Delivered,
        Ending::Failed => Outcome::Failed,
        Ending::Unfinished(_) => Outcome::Unfinished,
    }
}
