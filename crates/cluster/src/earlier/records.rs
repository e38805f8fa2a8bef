//! Results and deletions as versions 0 and 1 wrote them.
//!
//! Those named a record by its run and a time in microseconds. That time is its id here.

use std::collections::BTreeSet;
use std::fs;

use serde::Deserialize;
use serde_json::Value;

use crate::api::RequestId;
use crate::catalog::{Body, Listing, Record, Sealed};
use crate::error::{At, Result};
use crate::store::Store;
use crate::{Hash, RunRecord, State};

/// Later than any earlier record, however often that was renewed.
pub(super) const DELETED_AT: i64 = 10_000;
const EXTENSIONS: [&str; 3] = [".result", ".deleted", ".damaged"];

#[derive(Deserialize)]
pub(super) struct Deletion {
    id: Id,
    files: BTreeSet<Hash>,
}

#[derive(Deserialize)]
struct Id {
    key: Hash,
    submitted_us: i64,
}

/// What version 1 kept in a run's record to tell its copies apart.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Renewals {
    moved_us: i64,
    former_ids: Vec<Id>,
    duplicates: Vec<Deletion>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stored {
    Result(Value),
    Deletion(Deletion),
}

impl Deletion {
    pub fn seal(self) -> Sealed {
        let Self { id: Id { key, submitted_us }, files } = self;
        let (id, seen) = (RequestId::of(&(key, submitted_us)), [id_at(submitted_us)].into());
        Record {
            subject: key,
            id,
            time: DELETED_AT,
            seen,
            released: files,
            deleted_at: None,
            body: Body::Deletion(true),
        }
        .seal()
    }
}

pub(super) fn id_at(micros: i64) -> RequestId {
    RequestId(micros as u64)
}

/// Reads a run's record. A result that was disputed is kept, as an ordinary one.
pub(super) fn parse_run(mut json: Value) -> serde_json::Result<(RunRecord, Record)> {
    if json["state"] == "disputed" {
        let summary = &json["result"]["summary"];
        let (status, reason) = (summary["status"].clone(), summary["reason"].clone());
        (json["state"], json["reason"]) = (status, reason);
    }
    let (renewals, mut run) = (Renewals::deserialize(&json)?, RunRecord::deserialize(&json)?);
    if run.state.is_pending() {
        run.cancel();
        (run.state, run.reason) =
            (State::Failed, Some("it was submitted for another build".into()));
    }
    // A result that took the place of others must go on doing so.
    let duplicates = renewals.duplicates.iter().map(|it| &it.id);
    let former = renewals.former_ids.iter().chain(duplicates).filter(|_| run.result.is_some());
    let seen = BTreeSet::from_iter(former.map(|id| id_at(id.submitted_us)));
    let record = Record {
        subject: run.key,
        id: id_at(run.submitted.as_microsecond().saturating_add(renewals.moved_us)),
        time: 1 + seen.len() as i64,
        seen,
        released: BTreeSet::new(),
        deleted_at: None,
        body: Body::Run(Listing::of(&run)),
    };
    Ok((run, record))
}

pub(super) fn seal_run(run: &RunRecord, record: Record) -> Sealed {
    record.seal_with(&serde_json::to_string(run).expect("it is plain data"))
}

/// The records of version 1 in a store. Each file holds a checksum on one line, and JSON on the next.
/// It fails if one cannot be opened or understood, since that would then be lost.
pub(crate) fn records_in(store: &Store) -> Result<Vec<Sealed>> {
    let mut records = Vec::new();
    for name in file_names(store)? {
        let path = store.records.0.join(&name);
        let text = String::from_utf8_lossy(&fs::read(&path).at(&path)?).into_owned();
        let sound = text.split_once('\n').filter(|(sum, json)| {
            sum.parse::<Hash>().is_ok_and(|sum| sum == Hash::of(json.as_bytes()))
        });
        match sound.map(|(_, json)| serde_json::from_str(json)).transpose().at(&path)? {
            Some(Stored::Result(json)) => {
                let (run, record) = parse_run(json).at(&path)?;
                records.push(seal_run(&run, record));
            }
            Some(Stored::Deletion(deletion)) => records.push(deletion.seal()),
            None => {
                tracing::warn!("{} is damaged", path.display());
                records.extend(deletion_named(&name).map(Deletion::seal));
            }
        }
    }
    Ok(records)
}

pub(crate) fn remove_records(store: &Store) -> Result<()> {
    for name in file_names(store)? {
        _ = fs::remove_file(store.records.0.join(name));
    }
    Ok(())
}

/// The name of a damaged deletion still says what was deleted.
fn deletion_named(name: &str) -> Option<Deletion> {
    let (key, submitted_us) = name.strip_suffix(".deleted")?.split_once('.')?;
    let id = Id { key: key.parse().ok()?, submitted_us: submitted_us.parse().ok()? };
    Some(Deletion { id, files: BTreeSet::new() })
}

fn file_names(store: &Store) -> Result<Vec<String>> {
    let mut names = store.records.file_names()?;
    names.retain(|name| EXTENSIONS.iter().any(|extension| name.ends_with(extension)));
    Ok(names)
}
