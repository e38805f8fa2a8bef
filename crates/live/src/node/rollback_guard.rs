//! A leaf's durable record of how far each of its hosts' journals has got.
//!
//! A host cannot tell by itself that its disk has been emptied or rolled back. The log sequence
//! number (LSN) that its leaf holds tells it how far a backup's copy must reach, and exposes the
//! loss of every copy.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use fabric_messaging::{DiskWrite, LeafProgress, Progress};
use fabric_model::ids::NodeId;

use super::links::Links;
use super::wire::Message;
use crate::event_log::EventLog;
use crate::folder::{GUARD_FILE, fabric_id_in};
use crate::plan::Plan;
use crate::wiring::neighbours;
use crate::{checksum, folder};

const CANNOT_STORE: &str = "cannot store the hosts' journal positions";

type Positions = BTreeMap<NodeId, Progress>;

pub(super) struct RollbackGuard {
    /// Checksummed numbers: the two halves of the fabric's id, and then each host's LSN and epoch.
    file: Arc<File>,
    fabric_id: [u64; 2],
    hosts_progress: BTreeMap<NodeId, LeafProgress>,
    /// What is on the disk, and the write that is under way.
    saved: Positions,
    write: Option<DiskWrite<io::Result<Positions>>>,
    /// The hosts that are to be told their LSNs.
    owed: BTreeSet<NodeId>,
    /// Those of them that have had no answer on their present connections.
    newcomers: BTreeSet<NodeId>,
    /// Whether this leaf and its hosts may have taken an old fabric for a new one.
    has_started_too_early: bool,
}

/// Refuses a folder that is from another fabric. It changes no file.
fn ensure_own(dir: &Path, plan: &Plan) -> Result<()> {
    let is_foreign = match fabric_id_in(dir) {
        Some(id) => id != plan.id,
        None => EventLog::read(dir)?.iter().flatten().any(|entry| entry.is_foreign_to(plan.id)),
    };
    ensure!(
        !is_foreign,
        "the folder {} belongs to another fabric. Move it away, and restart this node",
        dir.display()
    );
    Ok(())
}

impl RollbackGuard {
    /// Every node has the file, so this also refuses a folder that is from another fabric.
    pub fn open(dir: &Path, plan: &Plan, node: NodeId) -> Result<Self> {
        ensure_own(dir, plan)?;
        let file = folder::open(&dir.join(GUARD_FILE))?;
        let saved = std::fs::read(dir.join(GUARD_FILE))?;
        let mut saved = saved.chunks(checksum::NUMBER_BYTES).map(checksum::read_number);
        let fabric_id = [plan.id as u64, (plan.id >> 64) as u64];
        let saved_id = fabric_id.map(|half| saved.next().unwrap_or(Some(half)));
        let is_id_intact = !saved_id.contains(&None);
        let mut hosts = neighbours(&plan.fabric, node);
        hosts.retain(|&host| plan.fabric.topology.is_host(host));
        let mut hosts_progress = BTreeMap::new();
        for host in hosts {
            // A switch may lose its disk, so it may lose a part of it too.
            let progress = match [(); 2].map(|()| saved.next().unwrap_or(Some(0))) {
                [Some(lsn), Some(epoch)] if is_id_intact => Progress { epoch, lsn },
                _ => {
                    crate::log(format_args!(
                        "The stored journal position of host {host} was corrupt, so only its backups can verify \
                         its disk."
                    ));
                    Progress::default()
                }
            };
            hosts_progress.insert(host, LeafProgress { progress, ..LeafProgress::default() });
        }
        let mut guard = Self {
            file: file.into(),
            fabric_id,
            hosts_progress,
            owed: BTreeSet::new(),
            newcomers: BTreeSet::new(),
            saved: Positions::new(),
            write: None,
            has_started_too_early: false,
        };
        // The file may be new, or the previous process may have died between writing and syncing.
        guard.saved = guard.saving()().context(CANNOT_STORE)?;
        Ok(guard)
    }

    /// Returns a function that stores the positions as they are now, and returns them.
    fn saving(&self) -> impl FnOnce() -> io::Result<Positions> + Send + use<> {
        let (file, fabric_id) = (self.file.clone(), self.fabric_id);
        let positions: Positions =
            self.hosts_progress.iter().map(|(&host, known)| (host, known.progress)).collect();
        move || {
            let numbers = positions.values().flat_map(|it| [it.lsn, it.epoch]);
            checksum::write_numbers(&file, fabric_id.into_iter().chain(numbers))?;
            file.sync_data().map(|()| positions)
        }
    }

    /// Queues an answer to `host`, and first takes in its `report` of how far it has got, if any.
    pub fn handle_report(&mut self, host: NodeId, report: Option<Progress>) {
        let Some(known) = self.hosts_progress.get_mut(&host) else { return };
        if let Some(report) = report {
            let progress = known.progress.join(report);
            *known = LeafProgress { progress, is_current: true, ..*known };
        } else {
            self.newcomers.insert(host);
        }
        self.owed.insert(host);
    }

    /// Notes whether `host` is sure of its whole history. That stays in memory, where no old disk can
    /// bring it back.
    pub fn handle_vouch(&mut self, host: NodeId, is_sure: bool) {
        if let Some(known) = self.hosts_progress.get_mut(&host) {
            known.is_vouched_for = is_sure && !self.has_started_too_early;
        }
    }

    /// This leaf has started from time zero in a fabric that is older. Its hosts may have done the same, and
    /// may die before they learn of it, so their word does not count.
    pub fn handle_early_start(&mut self) {
        self.has_started_too_early = true;
        self.hosts_progress.values_mut().for_each(|known| known.is_vouched_for = false);
    }

    /// Makes the LSNs durable, with one fsync, and only then answers. It does not wait for a slow disk.
    pub fn answer(&mut self, links: &mut Links<'_>) -> Result<()> {
        let mut has_saved_more = self.finish_write()?;
        if self.write.is_none() && !self.owed.iter().all(|host| self.is_saved(host)) {
            self.write = Some(DiskWrite::start(self.saving()).context(CANNOT_STORE)?);
            has_saved_more |= self.finish_write()?;
        }
        for host in std::mem::take(&mut self.owed) {
            let is_saved = self.is_saved(&host);
            // A host catches up with the first answer, so that must have all that its predecessor reported.
            if (is_saved || (has_saved_more && !self.newcomers.contains(&host)))
                && let Some(neighbour) = links.neighbour(host)
            {
                let known =
                    LeafProgress { progress: self.saved[&host], ..self.hosts_progress[&host] };
                neighbour.send_message(&Message::LeafProgress(known));
                self.newcomers.remove(&host);
            }
            self.owed.extend((!is_saved).then_some(host));
        }
        Ok(())
    }

    fn is_saved(&self, host: &NodeId) -> bool {
        self.saved[host] == self.hosts_progress[host].progress
    }

    /// Returns whether a write has ended since the last call.
    fn finish_write(&mut self) -> Result<bool> {
        let Some(written) = self.write.as_mut().and_then(DiskWrite::take_result) else {
            return Ok(false);
        };
        (self.saved, self.write) = (written.context(CANNOT_STORE)?, None);
        Ok(true)
    }
}
