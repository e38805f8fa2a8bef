//! A leaf's durable record of how far each of its hosts' journals has got.
//!
//! A host cannot tell by itself that its disk has been emptied or rolled back. The log sequence
//! number (LSN) that its leaf holds tells it how far a backup's copy must reach, and exposes the
//! loss of every copy.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use fabric_messaging::{LeafProgress, Progress};
use fabric_model::Fabric;
use fabric_model::ids::NodeId;

use super::links::Links;
use super::wire::Message;
use crate::wiring::{leaf_of, neighbours};
use crate::{checksum, folder};

const FILE: &str = "marks";

pub(super) struct RollbackGuard {
    /// Two checksummed numbers for each host, in order: its LSN and its epoch.
    file: File,
    hosts_progress: BTreeMap<NodeId, LeafProgress>,
    /// The hosts that are to be told their LSNs.
    owed: BTreeSet<NodeId>,
    is_saved: bool,
}

impl RollbackGuard {
    pub fn open(dir: &Path, fabric: &Fabric, node: NodeId) -> Result<Self> {
        let file = folder::open(&dir.join(FILE))?;
        let saved = std::fs::read(dir.join(FILE))?;
        let mut saved = saved.chunks(checksum::NUMBER_BYTES).map(checksum::read_number);
        let mut hosts = neighbours(fabric, node);
        hosts.retain(|&host| leaf_of(fabric, host) == Some(node));
        let mut hosts_progress = BTreeMap::new();
        for host in hosts {
            // A switch may lose its disk, so it may lose a part of it too.
            let progress = match [(); 2].map(|()| saved.next().unwrap_or(Some(0))) {
                [Some(lsn), Some(epoch)] => Progress { epoch, lsn },
                _ => {
                    crate::log(format_args!(
                        "The stored journal position of host {host} was corrupt, so only its backups can verify \
                         its disk."
                    ));
                    Progress::default()
                }
            };
            hosts_progress.insert(host, LeafProgress { progress, is_current: false });
        }
        // The previous process may have died between writing and syncing.
        Ok(Self { file, hosts_progress, owed: BTreeSet::new(), is_saved: false })
    }

    /// Queues an answer to `host`, and first takes in its `report` of how far it has got, if any.
    pub fn handle_report(&mut self, host: NodeId, report: Option<Progress>) {
        let Some(known) = self.hosts_progress.get_mut(&host) else { return };
        if let Some(report) = report {
            let progress = known.progress.join(report);
            self.is_saved &= progress == known.progress;
            *known = LeafProgress { progress, is_current: true };
        }
        self.owed.insert(host);
    }

    /// Makes the LSNs durable, with one fsync, and only then answers.
    pub fn answer(&mut self, links: &mut Links<'_>) -> Result<()> {
        if !self.owed.is_empty() && !std::mem::replace(&mut self.is_saved, true) {
            let numbers =
                self.hosts_progress.values().flat_map(|it| [it.progress.lsn, it.progress.epoch]);
            let written = checksum::write_numbers(&self.file, numbers);
            written
                .and_then(|()| self.file.sync_data())
                .context("cannot store the hosts' journal positions")?;
        }
        for host in std::mem::take(&mut self.owed) {
            if let Some(neighbour) = links.neighbour(host) {
                neighbour.send_message(&Message::LeafProgress(self.hosts_progress[&host]));
            }
        }
        Ok(())
    }
}
