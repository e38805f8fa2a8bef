//! Keeps the rows that a record has had, so that a disk which is lost later takes none out of the next.
//!
//! A node's drops and pauses are in no other node's event log. Without them, a promise that was broken would
//! read as kept. So each record's entries are kept in the file `recorded`, which is on no node's disk.
//!
//! Machines are judged together by copying their `nodes` folders into one. So on several machines that folder has
//! a copy of the file, under a name that follows from its contents, and a record takes in all that it finds there.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fabric_model::ids::NodeId;
use fabric_model::units::Time;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::event_log::{Entry, OutcomeKey};
use crate::folder::{Folder, RECORD, RECORDED};
use crate::plan::Plan;
use crate::{checksum, record_folder, tentative};

/// How the name of each folder in `nodes` begins that has a copy of the file.
const COPY_PREFIX: &str = "recorded-";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Recorded {
    fabric_id: u128,
    /// Each node's entries, encoded, since they are many.
    event_logs: BTreeMap<NodeId, Vec<u8>>,
    /// The deliveries that count on several machines. The disks that showed that may since have been lost.
    pub relayed: BTreeSet<OutcomeKey>,
    /// The folders of the copies that this has taken in.
    #[serde(skip)]
    copies: Vec<PathBuf>,
}

impl Recorded {
    /// Reads what is kept in `folder` for the fabric of this `plan`, which may be nothing.
    pub fn read(folder: &Folder, plan: &Plan) -> Result<Self> {
        let own = Self::read_file(&folder.path(RECORDED), plan)?;
        let mut all = own.unwrap_or(Self { fabric_id: plan.id, ..Self::default() });
        for dir in copies_in(folder)? {
            let Some(copy) = Self::read_file(&dir.join(RECORDED), plan)? else { continue };
            for (node, bytes) in copy.event_logs {
                let own = all.event_logs.entry(node).or_insert_with(|| bytes.clone());
                if *own != bytes {
                    let both = [postcard::from_bytes(own)?, postcard::from_bytes(&bytes)?];
                    *own = postcard::to_stdvec(&union_of_histories(both))?;
                }
            }
            all.relayed.extend(copy.relayed);
            all.copies.push(dir);
        }
        Ok(all)
    }

    /// Returns nothing if there is no such file, or if it is of another fabric.
    fn read_file(path: &Path, plan: &Plan) -> Result<Option<Self>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let kept = checksum::decode(&bytes).or_else(|| Self::decode_without_relayed(&bytes, plan));
        let kept: Self = kept.with_context(|| {
            format!(
                "{} is damaged. Put it back, or delete it: the new record then lacks the rows of any disk that was lost",
                path.display()
            )
        })?;
        Ok(Some(kept).filter(|it| it.fabric_id == plan.id))
    }

    /// Decodes the file of an earlier build, which ends after the event logs.
    fn decode_without_relayed(bytes: &[u8], plan: &Plan) -> Option<Self> {
        let (fabric_id, event_logs) = checksum::decode(bytes)?;
        let mut kept = Self { fabric_id, event_logs, ..Self::default() };
        if fabric_id == plan.id && plan.can_load_be_taken_over() {
            for (&node, bytes) in &kept.event_logs {
                let entries: Vec<Entry> = postcard::from_bytes(bytes).ok()?;
                kept.relayed.extend(tentative::relayed(plan, node, &entries, Time::ZERO));
            }
        }
        Some(kept)
    }

    /// Adds those of a node's `entries` that are new, and returns all that it has ever had.
    pub fn extend(&mut self, node: NodeId, entries: Vec<Entry>) -> Result<Vec<Entry>> {
        let earlier = self.event_logs.get(&node).map(|bytes| postcard::from_bytes(bytes));
        let all = union(earlier.transpose()?.unwrap_or_default(), entries);
        self.event_logs.insert(node, postcard::to_stdvec(&all)?);
        Ok(all)
    }

    /// Keeps them for the record in `new`. An earlier build has kept none for its own record, so that is set
    /// aside if it shows more.
    pub fn write(&self, folder: &Folder, plan: &Plan, new: &Path) -> Result<()> {
        if !folder.path(RECORDED).exists() && shows_more(&folder.path(RECORD), new) {
            record_folder::set_aside(folder)?;
        }
        let bytes = checksum::encode(self);
        folder.write(RECORDED, &bytes)?;
        if plan.layout.machines.len() > 1 { self.replace_copies(folder, &bytes) } else { Ok(()) }
    }

    /// Puts a copy of the file's `bytes` into `nodes`, in place of those that it has taken in.
    fn replace_copies(&self, folder: &Folder, bytes: &[u8]) -> Result<()> {
        let (nodes, hash) = (folder.path("nodes"), u64::from_le_bytes(checksum::compute(bytes)));
        let dir = nodes.join(format!("{COPY_PREFIX}{hash:016x}"));
        fabric_durable::create_private_dir(&nodes)
            .and_then(|()| fabric_durable::create_private_dir(&dir))
            .and_then(|()| fabric_durable::write_private(&dir.join(RECORDED), bytes))
            .with_context(|| format!("cannot write {}", dir.display()))?;
        // A copy that stays only takes up room.
        for earlier in self.copies.iter().filter(|&it| *it != dir) {
            _ = fs::remove_file(earlier.join(RECORDED)).and_then(|()| fs::remove_dir(earlier));
        }
        Ok(())
    }
}

/// The folders in `nodes` that have a copy of some machine's file.
fn copies_in(folder: &Folder) -> Result<BTreeSet<PathBuf>> {
    let nodes = folder.path("nodes");
    let entries = match fs::read_dir(&nodes).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        entries => entries.with_context(|| format!("cannot read {}", nodes.display()))?,
    };
    let is_copy = |it: &fs::DirEntry| it.file_name().to_string_lossy().starts_with(COPY_PREFIX);
    Ok(entries.into_iter().filter(is_copy).map(|it| it.path()).filter(|it| it.is_dir()).collect())
}

/// Joins what two machines have recorded of one node. A record keeps the last word on each message, so the
/// history that begins later comes last, unless the other is a part of it.
fn union_of_histories(mut both: [Vec<Entry>; 2]) -> Vec<Entry> {
    both.sort_by_cached_key(|entries| (beginning(entries), entries.iter().map(Entry::at).max()));
    let [earlier, later] = both;
    let all = union(earlier, later.clone());
    if all.len() == later.len() { later } else { all }
}

/// The time at which the first process of a history joined the fabric. A replacement takes its time from the others, so
/// it begins after its predecessor did, even if that ran on alone and ended later. A NIC may start at zero, and catch up
/// before it takes up its load.
fn beginning(entries: &[Entry]) -> Option<Time> {
    let is_start = |it: &Entry| matches!(it, Entry::Started { .. });
    // Copies may arrive before a node is switched on.
    let switched_on = entries.iter().position(is_start).unwrap_or(0);
    let first_life = entries[switched_on..].chunk_by(|_, next| !is_start(next)).next()?;
    let resumed = first_life.iter().find(|it| matches!(it, Entry::Resumed { .. }));
    resumed.or(first_life.first()).map(Entry::at)
}

/// Whether the summary of the record in `earlier` counts more of anything than that of the one in `new`.
fn shows_more(earlier: &Path, new: &Path) -> bool {
    let [earlier, new] = [earlier, new].map(|dir| {
        let summary = fs::read(dir.join("summary.json")).unwrap_or_default();
        serde_json::from_slice::<Value>(&summary).unwrap_or_default()
    });
    ["messages", "drops", "pause", "watchdog"].into_iter().any(|group| {
        let mut counts = earlier[group].as_object().into_iter().flatten();
        counts.any(|(name, count)| {
            count.as_u64().unwrap_or(0) > new[group][name].as_u64().unwrap_or(0)
        })
    })
}

/// Returns the `earlier` entries, and behind them those of an event log that they lack. Equal entries are
/// counted, since two packets may be dropped alike.
fn union(mut earlier: Vec<Entry>, mut event_log: Vec<Entry>) -> Vec<Entry> {
    let shared = earlier.iter().zip(&event_log).take_while(|(a, b)| a == b).count();
    if shared == earlier.len() {
        return event_log;
    }
    let key = |entry: &Entry| postcard::to_stdvec(entry).expect("it is plain data");
    let mut counts = HashMap::<_, usize>::new();
    earlier[shared..].iter().for_each(|entry| *counts.entry(key(entry)).or_default() += 1);
    for entry in event_log.drain(shared..) {
        match counts.get_mut(&key(&entry)) {
            Some(count @ 1..) => *count -= 1,
            _ => earlier.push(entry),
        }
    }
    earlier
}

#[cfg(test)]
mod tests {
    use fabric_model::units::Duration;

    use super::*;

    fn resumed(micros: &[u64]) -> Vec<Entry> {
        let entry = |&micros| Entry::Resumed { at: Time::ZERO + Duration::from_micros(micros) };
        Vec::from_iter(micros.iter().map(entry))
    }

    #[test]
    fn a_replacements_entries_follow_its_predecessors_whichever_machine_has_recorded_which() {
        let all = [1, 2, 3, 4];
        for (a, b) in [(0..2, 2..4), (0..3, 2..4), (2..3, 0..4), (2..4, 0..4), (0..1, 0..4)] {
            let [a, b] = [a, b].map(|part| resumed(&all[part]));
            assert_eq!(union_of_histories([a.clone(), b.clone()]), resumed(&all));
            assert_eq!(union_of_histories([b, a]), resumed(&all));
        }
    }

    #[test]
    fn the_file_of_an_earlier_build_is_read_whole() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        let plan = crate::wiring::tests::plan("kind = 'star', hosts = 2", 2);
        let event_logs =
            BTreeMap::from([(NodeId(0), postcard::to_stdvec(&resumed(&[1])).unwrap())]);
        folder.write(RECORDED, &checksum::encode(&(plan.id, event_logs))).unwrap();
        let mut recorded = Recorded::read(&folder, &plan).unwrap();
        assert_eq!(recorded.extend(NodeId(0), resumed(&[2])).unwrap(), resumed(&[1, 2]));
    }

    #[test]
    fn every_entry_is_kept_once_whatever_disk_its_node_returns_with() {
        let entries = |peers: &[u32]| {
            let link = |&peer| Entry::Link { at: Time::ZERO, peer: NodeId(peer), is_up: true };
            Vec::from_iter(peers.iter().map(link))
        };
        let mut kept = Vec::new();
        for event_log in [&[1, 2][..], &[1, 2, 3], &[1, 4], &[1, 4, 4], &[], &[5], &[1, 2, 3, 6]] {
            kept = union(kept, entries(event_log));
        }
        assert_eq!(kept, entries(&[1, 2, 3, 4, 4, 5, 6]));
    }
}
