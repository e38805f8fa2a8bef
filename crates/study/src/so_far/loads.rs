//! Counts the payload that each load has had acknowledged.

use std::collections::BTreeSet;

use fabric_model::Experiment;
use fabric_model::ids::{MessageId, NodeId, TagId};
use fabric_model::record::{Ending, Event, Record};
use fabric_model::workload::{Load, LoadKind};
use fabric_records::LoadSoFar;

/// A flow file may have a tag for every message, so the tags after so many share a row.
const MAX_ROWS: usize = 12;
const REST: &str = "(the rest)";

/// Says in which row a message counts. All the traffic of a job counts under the job's own tag.
pub(super) struct LoadRows {
    /// The rows before the run has begun.
    pub rows: Vec<LoadSoFar>,
    /// The row of each tag, by its id.
    of_tags: Vec<Option<usize>>,
    /// The first message id and the row of each generated load, in order.
    of_ids: Vec<(MessageId, usize)>,
    /// The tag, the writer and the relay of the blocks that a GPU without a NIC hands on. They count when they reach storage.
    to_relays: BTreeSet<(TagId, NodeId, NodeId)>,
}

impl LoadRows {
    pub fn of(experiment: &Experiment) -> Self {
        let of_tags = vec![None; experiment.tags.len()];
        let mut all =
            Self { rows: Vec::new(), of_tags, of_ids: Vec::new(), to_relays: BTreeSet::new() };
        for load @ Load { tag, first_id, kind, .. } in &experiment.fabric.loads {
            let row = all.expect(experiment, *tag, experiment.expected_payload_of(load) as u64);
            all.of_ids.push((*first_id, row));
            let (storage, tags) = match kind {
                LoadKind::Job(job) => {
                    job.tags
                        .iter()
                        .for_each(|it| _ = all.of_tags[it.0 as usize].get_or_insert(row));
                    let tags = job.writes().map(|(_, op, _)| job.tag(load, op.traffic));
                    (job.storage(), BTreeSet::from_iter(tags))
                }
                LoadKind::Writes(writes) => (&writes.storage, BTreeSet::from([*tag])),
                _ => continue,
            };
            for tag in tags {
                all.to_relays.extend(storage.relays.iter().map(|(&from, &to)| (tag, from, to)));
            }
        }
        for flow in experiment.flows.iter() {
            all.expect(experiment, flow.message.tag, flow.message.bytes.0);
        }
        all.of_ids.sort();
        all
    }

    /// Adds `bytes` to what is expected of a `tag`, and returns its row.
    fn expect(&mut self, experiment: &Experiment, tag: TagId, bytes: u64) -> usize {
        let rows = &mut self.rows;
        let row = *self.of_tags[tag.0 as usize].get_or_insert_with(|| {
            if rows.len() < MAX_ROWS {
                let tag = experiment.tags[tag.0 as usize].clone();
                rows.push(LoadSoFar { tag, ..LoadSoFar::default() });
            } else {
                REST.clone_into(&mut rows[MAX_ROWS - 1].tag);
            }
            rows.len() - 1
        });
        rows[row].expected_bytes = rows[row].expected_bytes.saturating_add(bytes);
        row
    }

    /// Adds any payload that a `record` acknowledges to the `acked_bytes` of its row.
    #[inline]
    pub fn count(&self, record: &Record, acked_bytes: &mut [u64]) {
        let mut add = |row: Option<usize>, bytes: u64| {
            if let Some(sum) = row.and_then(|row| acked_bytes.get_mut(row)) {
                *sum = sum.saturating_add(bytes);
            }
        };
        let of_tag = |tag: TagId| self.of_tags.get(tag.0 as usize).copied().flatten();
        match &record.event {
            Event::Ended { message, ending: Ending::Acked, .. }
                if !self.to_relays.contains(&(message.tag, record.node, message.dst)) =>
            {
                add(of_tag(message.tag), message.bytes.0);
            }
            Event::SlicesEnded(slices) => add(of_tag(slices.first.tag), slices.first.bytes.0),
            Event::Tallied(tallied) => {
                for tally in &tallied.collectives {
                    let after = self.of_ids.partition_point(|(id, _)| id.0 <= tally.ids.start);
                    add(after.checked_sub(1).map(|it| self.of_ids[it].1), tally.bytes.0);
                }
            }
            _ => {}
        }
    }
}
