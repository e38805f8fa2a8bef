//! The digest of a run: a hash of every message's outcome and times, and of every port's counters.
//! Comparing digests shows whether two runs had the same results.
//!
//! The messages are hashed in the order in which they end, except for those that [`Fabric::folds_transfers`] names.
//! Their [`Fold`] comes last.
//!
//! BLAKE3 is a tree of hashes. This module keeps the tree's upper levels itself, so that the pieces
//! below are hashed in parallel, and so that a checkpoint can hold the state.

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};
use fabric_model::Fabric;
use fabric_model::fold::Fold;
use fabric_model::record::{Ending, Event, PortTotals, Record};
use fabric_model::units::Time;
use fabric_records::parallel;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::RECORDS_PER_TASK;
use super::messages::outcome;
use super::shards::{RecordTimes, prefetching};

/// The input is hashed in pieces of this size, each of which is a whole subtree.
const PIECE_BYTES: usize = 1 << 16;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Digest {
    /// How many pieces have been hashed.
    pieces: u32,
    /// The hashes of the subtrees that those pieces form, largest first.
    subtrees: Vec<ChainingValue>,
    /// The input after those pieces. It is not empty if there are any, so none of them is the root.
    #[serde(with = "serde_bytes")]
    tail: Vec<u8>,
    fold: Fold,
}

impl Digest {
    /// Adds `records` to the hash. Each that ends a message has its time of delivery in `deliveries`.
    pub fn add(&mut self, records: &[&Record], deliveries: &RecordTimes, fabric: &Fabric) {
        let folds_transfers = fabric.folds_transfers();
        let encode = |(task, records): (usize, &[&Record])| {
            let (mut bytes, mut fold) = (Vec::with_capacity(32 * records.len()), Fold::default());
            for (position, record) in (task * RECORDS_PER_TASK..).zip(prefetching(records)) {
                match record.event {
                    Event::Ended { ref message, posting: Some(posting), ending: Ending::Acked }
                        if folds_transfers
                            && fabric.topology.share_domain(record.node, message.dst) =>
                    {
                        let delivered = deliveries.get(position).unwrap_or(Time::NEVER);
                        let times = [posting.start, delivered, record.at];
                        fold.add(Fold::of(record.node, message, times));
                    }
                    Event::Tallied(ref tallied) => fold.add(tallied.fold),
                    _ => encode(record, || deliveries.get(position), &mut bytes),
                }
            }
            (bytes, fold)
        };
        let parts: Vec<_> = parallel::map(records.chunks(RECORDS_PER_TASK).enumerate(), encode);
        parts.iter().for_each(|&(_, fold)| self.fold.add(fold));
        self.hash(parts.into_iter().map(|(bytes, _)| bytes).collect());
    }

    /// Adds the concatenation of `parts` to the input.
    fn hash(&mut self, mut parts: Vec<Vec<u8>>) {
        parts.insert(0, std::mem::take(&mut self.tail));
        let mut length = 0;
        let starts = Vec::from_iter(parts.iter().map(|part| {
            length += part.len();
            length - part.len()
        }));
        let piece = |number: usize| {
            let first = starts.partition_point(|&start| start <= number * PIECE_BYTES) - 1;
            let mut skipped = number * PIECE_BYTES - starts[first];
            let mut piece = Vec::with_capacity(PIECE_BYTES);
            for part in &parts[first..] {
                let rest = &part[std::mem::take(&mut skipped)..];
                piece.extend_from_slice(&rest[..rest.len().min(PIECE_BYTES - piece.len())]);
            }
            piece
        };
        let (before, count) = (u64::from(self.pieces), length.saturating_sub(1) / PIECE_BYTES);
        let hashes: Vec<_> =
            (0..count).into_par_iter().map(|it| subtree(before + it as u64, &piece(it))).collect();
        self.tail = piece(count);
        for mut right in hashes {
            self.pieces = self.pieces.wrapping_add(1);
            let kept = self.subtrees.len().saturating_sub(self.pieces.trailing_zeros() as usize);
            for left in self.subtrees.drain(kept..).rev() {
                right = merge_subtrees_non_root(&left, &right, Mode::Hash);
            }
            self.subtrees.push(right);
        }
    }

    pub fn finish(mut self) -> String {
        if self.fold != Fold::default() {
            self.hash(vec![self.fold.0.to_le_bytes().to_vec()]);
        }
        let Some((largest, others)) = self.subtrees.split_first() else {
            return blake3::hash(&self.tail).to_string();
        };
        let merge = |right, left| merge_subtrees_non_root(left, &right, Mode::Hash);
        let right = others.iter().rfold(subtree(self.pieces.into(), &self.tail), merge);
        merge_subtrees_root(largest, &right, Mode::Hash).to_string()
    }

    /// Returns whether a state that was read from a checkpoint is possible.
    pub fn is_valid(&self) -> bool {
        self.subtrees.len() == self.pieces.count_ones() as usize
            && (usize::from(self.pieces > 0)..=PIECE_BYTES).contains(&self.tail.len())
    }
}

/// Hashes the piece of the input that has this `number`.
fn subtree(number: u64, piece: &[u8]) -> ChainingValue {
    let mut hasher = blake3::Hasher::new();
    hasher.set_input_offset(number * PIECE_BYTES as u64).update(piece).finalize_non_root()
}

#[inline]
fn encode(record: &Record, delivered: impl FnOnce() -> Option<Time>, bytes: &mut Vec<u8>) {
    match record.event {
        Event::Ended { message, posting, ending } => {
            let ends = u64::from(record.node.0) << 32 | u64::from(message.dst.0);
            append(bytes, [message.id.0, ends, message.bytes.0, outcome(ending) as u64]);
            let times = [posting.map(|it| it.start), delivered(), Some(record.at)];
            append(bytes, times.map(|time| time.unwrap_or(Time::NEVER).elapsed().as_picos()));
        }
        Event::PortTotals { ref totals, .. } => encode_port(totals, bytes),
        _ => {}
    }
}

fn encode_port(totals: &PortTotals, bytes: &mut Vec<u8>) {
    let PortTotals { traffic, marked_packets, pause_frames_sent, paused, peak_queue, .. } = *totals;
    let (sent_bytes, received_bytes) = (traffic.sent_bytes.0, traffic.received_bytes.0);
    append(bytes, [traffic.sent_packets, sent_bytes, traffic.received_packets, received_bytes]);
    append(bytes, [marked_packets, pause_frames_sent, paused.as_picos(), peak_queue.0]);
    // Runs that trim nothing keep the digests that they had before this counter existed.
    if totals.trimmed_packets > 0 {
        append(bytes, [totals.trimmed_packets]);
    }
}

fn append<const N: usize>(bytes: &mut Vec<u8>, words: [u64; N]) {
    bytes.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_is_the_plain_hash_of_its_input_however_that_is_cut() {
        let input = Vec::from_iter((0..9 * PIECE_BYTES + 1).map(|it| (it % 251) as u8));
        for pieces in 0..=9 {
            for length in [pieces * PIECE_BYTES, pieces * PIECE_BYTES + 1] {
                for step in [50_000, 3 * PIECE_BYTES] {
                    let mut digest = Digest::default();
                    for part in input[..length].chunks(step) {
                        digest.hash(
                            part.chunks(30_000).flat_map(|it| [it.to_vec(), Vec::new()]).collect(),
                        );
                        assert!(digest.is_valid());
                    }
                    assert_eq!(digest.finish(), blake3::hash(&input[..length]).to_string());
                }
            }
        }
    }
}
