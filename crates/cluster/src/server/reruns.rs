//! Merging the reruns that were saved with a run.
//!
//! Saves that did not know of each other each leave a record. A run's reruns are those of all its
//! records that count, so a record that replaces them must have them all.

use std::collections::BTreeSet;

use fabric_study::{MEASURING, Reruns};

use super::Server;
use crate::Hash;
use crate::api::RequestId;
use crate::catalog::{Catalog, Name};
use crate::error::Result;
use crate::process::run_blocking;

/// The records of `run` that may have reruns, oldest first.
pub(super) fn saves_of(catalog: &Catalog, run: Hash) -> Vec<Name> {
    let saves = catalog.live_records_of(run).filter(|(_, record)| record.listing().is_some());
    let mut names = Vec::from_iter(saves.map(|&(name, _)| name));
    names.sort();
    names
}

impl Server {
    /// Returns a stored file with the saved reruns of `run` and those in the file `added`, unless there
    /// are none. It also returns the records that it has covered.
    pub(super) async fn all_reruns(
        &self,
        run: Hash,
        added: Option<Hash>,
    ) -> Result<(Option<Hash>, Vec<Name>)> {
        loop {
            let saves = saves_of(&self.replica().catalog, run);
            let merged = self.merge_reruns(saves.clone(), added).await;
            // A record may be replaced, and its file removed, before that has been read.
            if saves == saves_of(&self.replica().catalog, run) {
                return Ok((merged?, saves));
            }
        }
    }

    /// Lets the stores remove those of `files` that no record of `run` names, once nobody has asked for
    /// them for a while. If that cannot be recorded, they only take up room.
    pub(super) async fn release_unrecorded(&self, run: Hash, files: BTreeSet<Hash>) {
        let discard = {
            let catalog = &self.replica().catalog;
            catalog.discard(RequestId::of(&run), &files - &catalog.files_of(run))
        };
        let record = discard.record.clone();
        if !record.released.is_empty() && !self.replica().catalog.knows(record.subject, record.id) {
            _ = self.write(vec![discard]).await;
        }
    }

    /// A file of which every server has lost its copy adds nothing.
    async fn merge_reruns(&self, saves: Vec<Name>, added: Option<Hash>) -> Result<Option<Hash>> {
        let runs = self.stored_runs(saves).await?;
        let mut files = Vec::from_iter(
            runs.iter().filter_map(|run| run.inputs.get(Reruns::FILE).copied()).chain(added),
        );
        files.dedup();
        if files.len() < 2 {
            return Ok(files.pop());
        }
        let mut contents = Vec::new();
        for &file in &files {
            match self.read_file(file).await {
                Ok(json) => contents.push(json),
                Err(_) if Some(file) != added && self.is_lost(file).await? => {}
                Err(error) => return Err(error),
            }
        }
        let store = self.store.clone();
        run_blocking(move || {
            let merge = |earlier, later| Reruns::merge(earlier, later, MEASURING);
            let Some(merged) = contents.into_iter().reduce(merge) else { return Ok(files.pop()) };
            store.admit_contents(&merged).map(|()| Some(Hash::of(&merged)))
        })
        .await
    }
}
