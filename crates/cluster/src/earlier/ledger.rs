//! The ledger of versions 0 and 1, which held every run and sweep. It is read through etcd's API.

use std::collections::{BTreeMap, BTreeSet};

use fabric_study::BatchManifest;
use serde::Deserialize;

use super::records::{DELETED_AT, Deletion, id_at, parse_run, seal_run};
use crate::api::{Fingerprint, MAX_RUNS, RequestId, Sweep};
use crate::catalog::{Body, Listing, Origin, Part, PlannedRun, Record, Sealed, Submission};
use crate::error::{Kind, Result};
use crate::etcd::{Entry, Etcd, Range};
use crate::store::Store;
use crate::{Hash, RunRecord, ServerFile, State};

/// A run's record may have half a megabyte, and a page must be read within etcd's deadline.
const RUNS_IN_A_PAGE: usize = 64;

#[derive(Default)]
pub(crate) struct EarlierLedger {
    /// It is 0 if there is no such ledger, or nothing in it.
    pub revision: i64,
    /// The end of its member's log, unless it is in a team's etcd.
    pub log_end: Option<super::wal::LogEnd>,
    /// Version 0 had no checksums, so only the other ledgers can show that a run or a sweep is damaged.
    pub results: BTreeMap<Hash, Fingerprint>,
    runs: BTreeMap<Hash, (RunRecord, Record)>,
    sweeps: Vec<EarlierSweep>,
    /// Each sweep, with each run that had been added to it.
    members: BTreeSet<(Hash, Hash)>,
    deletions: Vec<Deletion>,
}

#[derive(Deserialize)]
struct EarlierSweep {
    #[serde(flatten)]
    sweep: Sweep,
    /// How far each renewal had moved its id from `submitted`.
    #[serde(default)]
    moved_us: Vec<i64>,
}

impl EarlierLedger {
    /// For a team's own etcd.
    pub fn client(file: &ServerFile) -> Result<Etcd> {
        Ok(Self::client_of(file.http_for_etcd()?, file.own_etcd_endpoints(), file))
    }

    pub fn client_of(http: reqwest::Client, endpoints: Vec<String>, file: &ServerFile) -> Etcd {
        let mut etcd = Etcd::new(http, endpoints, &file.etcd.prefix);
        // Version 0 wrote none.
        etcd.requires_checksums = false;
        etcd
    }

    pub async fn files_in_use(etcd: &Etcd) -> Result<BTreeSet<Hash>> {
        let uses = etcd.whole_range(Range::under("use/")).await?;
        uses.entries.iter().map(|entry| entry.key_part(1)).collect()
    }

    pub async fn read(etcd: &Etcd) -> Result<Self> {
        let under =
            |folder| async move { Ok(etcd.whole_range(Range::under(folder)).await?.entries) };
        let mut ledger = Self::default();
        let mut range = Range::under("run/");
        range.limit = RUNS_IN_A_PAGE;
        let runs = etcd.whole_range(range).await?;
        for entry in &runs.entries {
            let unreadable = |error| Kind::Local.because(format!("{}: {error}", entry.key));
            let run = parse_run(entry.parse()?).map_err(unreadable)?;
            ledger.results.insert(run.0.key, fingerprint(entry)?);
            ledger.runs.insert(run.0.key, run);
        }
        let [sweeps, members, deletions, machines]: [Result<Vec<Entry>>; 4] = [
            under("sweep/").await,
            under("member/").await,
            under("deleted/").await,
            under("live/machine/").await,
        ];
        for entry in sweeps? {
            let sweep: EarlierSweep = entry.parse()?;
            ledger.results.insert(sweep.sweep.id, fingerprint(&entry)?);
            ledger.sweeps.push(sweep);
        }
        ledger.deletions = deletions?.iter().map(Entry::parse).collect::<Result<_>>()?;
        for entry in members? {
            ledger.members.insert((entry.key_part(1)?, entry.key_part(2)?));
        }
        // Every server wrote its machine once a second, so the last of those dates the ledger.
        let dated = machines?.into_iter().chain(runs.entries);
        ledger.revision = dated.map(|entry| entry.revision).max().unwrap_or(0);
        Ok(ledger)
    }

    /// No other build can do an earlier build's runs. So each run without a result is recorded as the
    /// answer to the sweeps that name it.
    pub fn into_records(mut self, store: &Store) -> Vec<Sealed> {
        let mut records = Vec::from_iter(self.deletions.drain(..).map(Deletion::seal));
        let mut deleted = BTreeMap::<Hash, BTreeSet<RequestId>>::new();
        for EarlierSweep { sweep, moved_us } in std::mem::take(&mut self.sweeps) {
            let first = sweep.submitted.as_microsecond();
            let mut ids = Vec::from_iter([0].iter().chain(&moved_us).map(|it| id_at(first + it)));
            let id = ids.pop().expect("it has its first");
            let planned = self.planned(&sweep, store);
            for PlannedRun { key, scheme, seed, varied, .. } in &planned {
                if !self.runs.contains_key(key) && self.members.contains(&(sweep.id, *key)) {
                    deleted.entry(*key).or_default().insert(id);
                    continue;
                }
                let (run, record) = self.runs.entry(*key).or_insert_with(|| {
                    let mut run = RunRecord::new(*key, &sweep.name, scheme, *seed, &sweep.owner);
                    (run.varied, run.submitted) = (varied.clone(), sweep.submitted);
                    (run.state, run.reason) =
                        (State::Failed, Some("it was never submitted".into()));
                    let record = bare(*key, 1, BTreeSet::new(), Body::Run(Listing::of(&run)));
                    (run, record)
                });
                if run.result.is_none() {
                    record.seen.insert(id);
                }
            }
            let mut parts = Vec::new();
            for runs in planned.chunks(MAX_RUNS) {
                let subject = Hash::of(&serde_json::to_vec(runs).expect("it is plain data"));
                records.push(Part { jobs: None, runs: runs.to_vec() }.seal(subject));
                parts.push(subject);
            }
            // A part that no store has keeps a sweep whose outline is lost from looking whole.
            parts.extend((planned.len() < sweep.runs).then_some(sweep.outline));
            let (subject, time, at) = (sweep.id, 1 + ids.len() as i64, sweep.submitted);
            let body = Body::Sweep(Submission {
                sweep,
                id,
                at,
                parts,
                earlier_parts: Vec::new(),
                origin: Origin::default(),
            });
            records
                .push(Record { id, ..bare(subject, time, ids.into_iter().collect(), body) }.seal());
        }
        let deleted = deleted
            .into_iter()
            .map(|(run, seen)| bare(run, DELETED_AT, seen, Body::Deletion(true)));
        records.extend(deleted.map(Record::seal));
        records.extend(self.runs.into_values().map(|(run, record)| seal_run(&run, record)));
        records
    }

    /// A sweep's distinct runs, from its outline, or else from what the ledger has of them.
    fn planned(&self, sweep: &Sweep, store: &Store) -> Vec<PlannedRun> {
        let json = std::fs::read(store.path(sweep.outline)).ok();
        let json = json.filter(|json| Hash::of(json) == sweep.outline);
        let outline = json.and_then(|json| serde_json::from_slice::<BatchManifest>(&json).ok());
        let plan = |key, scheme, seed, varied| PlannedRun {
            key,
            scheme,
            seed,
            varied,
            inputs: BTreeMap::new(),
            needs_tables: false,
        };
        let Some(outline) = outline else {
            let members =
                self.members.range((sweep.id, Hash::MIN)..).take_while(|it| it.0 == sweep.id);
            return members.map(|&(_, run)| plan(run, String::new(), 0, String::new())).collect();
        };
        let mut seen = BTreeSet::<Hash>::new();
        let jobs = outline.jobs.iter().filter(|job| seen.insert(job.key.into()));
        let varied = |job| super::bundles::varied(&outline, job);
        jobs.map(|job| plan(job.key.into(), job.label.clone(), job.seed, varied(job))).collect()
    }
}

fn bare(subject: Hash, time: i64, seen: BTreeSet<RequestId>, body: Body) -> Record {
    let id = RequestId::of(&(subject, time, &seen));
    Record { seen, ..Record::new(subject, id, time, body) }
}

fn fingerprint(entry: &Entry) -> Result<Fingerprint> {
    Ok((entry.revision, Hash::of(entry.parse::<serde_json::Value>()?.to_string().as_bytes())))
}
