//! Keeps the rows that a record has had, so that a disk which is lost later takes none out of the next.
//!
//! A node's drops and pauses are in no other node's event log. Without them, a promise that was broken would
//! read as kept. So each record's entries are kept in the file `recorded`, which is on no node's disk.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use fabric_model::ids::NodeId;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::checksum;
use crate::event_log::Entry;
use crate::folder::{Folder, RECORD, RECORDED};
use crate::record_folder;

#[derive(Serialize, Deserialize)]
pub(crate) struct Recorded {
    fabric_id: u128,
    /// Each node's entries, encoded, since they are many.
    event_logs: BTreeMap<NodeId, Vec<u8>>,
}

impl Recorded {
    /// Reads what is kept in `folder` for the fabric with this id, which may be nothing.
    pub fn read(folder: &Folder, fabric_id: u128) -> Result<Self> {
        let path = folder.path(RECORDED);
        let kept: Option<Self> = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            bytes => {
                let bytes = bytes.with_context(|| format!("cannot read {}", path.display()))?;
                Some(checksum::decode(&bytes).with_context(|| {
                    format!(
                        "{} is damaged. Put it back, or delete it: the new record then lacks the rows of any disk that was lost",
                        path.display()
                    )
                })?)
            }
        };
        let kept = kept.filter(|it| it.fabric_id == fabric_id);
        Ok(kept.unwrap_or(Self { fabric_id, event_logs: BTreeMap::new() }))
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
    pub fn write(&self, folder: &Folder, new: &Path) -> Result<()> {
        if !folder.path(RECORDED).exists() && shows_more(&folder.path(RECORD), new) {
            record_folder::set_aside(folder)?;
        }
        folder.write(RECORDED, &checksum::encode(self))
    }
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
    use fabric_model::units::Time;

    use super::*;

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
