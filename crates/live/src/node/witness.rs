//! A leaf's memory of how far each of its hosts' journals has got.
//!
//! A host cannot tell by itself that its disk has been wiped or put back to an older state. The
//! leaf's mark tells it how far a backup's copy must reach, and exposes the loss of every copy.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use fabric_messaging::{Progress, Witnessed};
use fabric_model::Fabric;
use fabric_model::ids::NodeId;

use super::links::Links;
use super::wire::Message;
use crate::wiring::{neighbours, witness_of};
use crate::{folder, seal};

pub(super) struct Witness {
    /// Two sealed numbers for each host, in order: its mark and its epoch.
    file: File,
    marks: BTreeMap<NodeId, Witnessed>,
    /// The hosts that are to be told their marks.
    owed: BTreeSet<NodeId>,
    is_saved: bool,
}

impl Witness {
    pub fn open(dir: &Path, fabric: &Fabric, node: NodeId) -> Result<Self> {
        let file = folder::open(&dir.join("marks"))?;
        let saved = std::fs::read(dir.join("marks"))?;
        let mut saved = saved.chunks(seal::NUMBER_BYTES).map(seal::read_number);
        let mut hosts = neighbours(fabric, node);
        hosts.retain(|&host| witness_of(fabric, host) == Some(node));
        let mut marks = BTreeMap::new();
        for host in hosts {
            // A switch may lose its disk, so it may lose a part of it too.
            let progress = match [(); 2].map(|()| saved.next().unwrap_or(Some(0))) {
                [Some(mark), Some(epoch)] => Progress { epoch, mark },
                _ => {
                    crate::log(format_args!(
                        "The mark of host {host} was corrupt, so only its backups can vouch for \
                         its disk."
                    ));
                    Progress::default()
                }
            };
            marks.insert(host, Witnessed { progress, is_current: false });
        }
        // The last life may have died between writing and syncing.
        Ok(Self { file, marks, owed: BTreeSet::new(), is_saved: false })
    }

    /// Notes that `host` wants to hear its mark, after any `report` of how far it has got.
    pub fn hear(&mut self, host: NodeId, report: Option<Progress>) {
        let Some(known) = self.marks.get_mut(&host) else { return };
        if let Some(report) = report {
            let progress = known.progress.join(report);
            self.is_saved &= progress == known.progress;
            *known = Witnessed { progress, is_current: true };
        }
        self.owed.insert(host);
    }

    /// Makes the marks durable, with one fsync, and only then answers.
    pub fn answer(&mut self, links: &mut Links<'_>) -> Result<()> {
        if !self.owed.is_empty() && !std::mem::replace(&mut self.is_saved, true) {
            let numbers = self.marks.values().flat_map(|it| [it.progress.mark, it.progress.epoch]);
            let written = seal::write_numbers(&self.file, numbers);
            written.and_then(|()| self.file.sync_data()).context("cannot write the marks")?;
        }
        for host in std::mem::take(&mut self.owed) {
            if let Some(neighbour) = links.neighbour(host) {
                neighbour.tell(&Message::Witnessed(self.marks[&host]));
            }
        }
        Ok(())
    }
}
