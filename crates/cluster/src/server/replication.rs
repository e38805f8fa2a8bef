//! Gives the [`Replica`] its disk, its network and its clock.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::sync::{RwLock, watch};
use tokio::time::{sleep, timeout};

use super::limits::{check_limit, identity};
use super::store_health::Failure;
use super::{Server, lock};
use crate::api::{Call, GetPeerStatus, MAX_REQUEST_BYTES, RequestId};
use crate::batcher::{Batcher, pause};
use crate::catalog::{Name, Sealed};
use crate::error::{At, Kind, Result};
use crate::members::{Members, server_name};
use crate::process::run_blocking;
use crate::replica::{
    Answer, Boot, Disk, Memory, Question, Reading, Replica, Standing, majority, names,
};
use crate::store::{Contents, Store};

/// How often a peer is asked when nothing has happened.
const TICK: Duration = Duration::from_millis(250);
const READING_DEADLINE: Duration = Duration::from_secs(10);
/// How long the last stores get to answer, before a server says that it cannot tell.
const TIME_TO_HEAR_ALL: Duration = Duration::from_secs(1);
/// How long a last survivor waits to hear that it is not the last.
const TIME_TO_OBJECT: Duration = Duration::from_secs(3);
const RECORDS_IN_A_REQUEST: usize = 64;
const MEMORY: &str = "peers.json";

pub(super) struct Replication {
    replica: Arc<Mutex<Replica>>,
    /// Is sent to whenever the replica has changed.
    changed: watch::Sender<()>,
    /// Held for writing while the store is read afresh, and for reading while it is changed.
    disk: Arc<RwLock<()>>,
    writes: Arc<Batcher<Write, ()>>,
    /// Held while the [`Memory`] is written.
    memory_turn: Arc<tokio::sync::Mutex<()>>,
    /// The records that could not be read at that time.
    unreadable: Mutex<BTreeSet<Name>>,
    /// The store is known to lack a record that the replica says it has.
    is_in_doubt: AtomicBool,
    /// Nothing is exchanged until an earlier version's store has its records.
    pub is_open: AtomicBool,
}

/// Records for this server's disk, and the peer's question that they came with, if any.
struct Write {
    records: Vec<Sealed>,
    offer: Option<Question>,
}

/// Asks a server for the rest of its feed, and offers it some records.
#[derive(Serialize, Deserialize)]
pub(super) struct Exchange {
    question: Question,
    offers: Vec<String>,
}

/// Asks for the text of each of these records.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadRecords {
    names: Vec<Name>,
}

impl Call for Exchange {
    const PATH: &str = "/api/peer/exchange";
    const DEADLINE: Duration = Duration::from_secs(5);
    type Reply = Answer;
}

impl Call for ReadRecords {
    const PATH: &str = "/api/peer/records";
    const DEADLINE: Duration = Duration::from_secs(8);
    type Reply = Vec<String>;
}

impl Replication {
    pub fn open(
        index: usize,
        members: &Members,
        awaited: Vec<usize>,
        is_blank: bool,
        store: &Store,
        machine: &str,
        disk: Disk,
    ) -> Result<Self> {
        let memory = read_memory(store);
        // A last survivor first makes sure that it is the last.
        let disk = if disk == Disk::Trusted { disk } else { Disk::Unverified };
        let Contents { records, unreadable } = store.records.read_all()?;
        let own = Standing::new(new_boot(), &identity(), machine, disk, memory);
        let is_blank = is_blank && records.is_empty() && unreadable.is_empty();
        let own = Standing { high_water_mark: latest(&unreadable), awaited, is_blank, ..own };
        let mut replica = Replica::open(index, members.indices(), own, records);
        replica.assume_machines(&members.joined_on);
        Ok(Self {
            replica: Arc::new(Mutex::new(replica)),
            changed: watch::Sender::new(()),
            disk: Arc::default(),
            memory_turn: Arc::default(),
            writes: Batcher::new(|| Duration::ZERO, |writes| writes.len()),
            unreadable: Mutex::new(unreadable),
            is_in_doubt: AtomicBool::new(false),
            is_open: AtomicBool::new(false),
        })
    }
}

impl Server {
    pub(super) fn replica(&self) -> MutexGuard<'_, Replica> {
        lock(&self.replication.replica)
    }

    /// Waits until the catalog has all that any server had confirmed or shown before this call, and
    /// until all that it has is on two machines.
    pub(super) async fn read(&self) -> Result<Reading> {
        let reading = self.replica().begin_reading();
        self.finish_reading(reading).await
    }

    pub(super) async fn finish_reading(&self, mut reading: Reading) -> Result<Reading> {
        self.replication.changed.send_replace(());
        let read = self.until(READING_DEADLINE, |replica| replica.has_read(&mut reading)).await?;
        if !read {
            return Err(Kind::Unavailable.because("most servers' stores do not answer in time"));
        }
        self.refresh_queue();
        Ok(reading)
    }

    /// Has records fsynced in most stores, on two machines, or fails.
    pub(super) async fn write(&self, records: Vec<Sealed>) -> Result<()> {
        self.replica().check_may_write(self.uptime())?;
        let boot = self.replica().standing().boot;
        self.store_records(records, None).await?;
        self.read().await?;
        let is_same = self.replica().standing().boot == boot;
        is_same.then_some(()).ok_or(Kind::Unavailable.because("its store was damaged meanwhile"))
    }

    /// Fails unless it is certain that nothing has a subject which starts so, or that it was deleted.
    /// Most stores may have been rolled back together, so that takes every one of them.
    pub(super) async fn check_may_deny(&self, reading: &Reading, start: &str) -> Result<()> {
        let is_known = |replica: &Replica| {
            Ok(replica.catalog.knows_of(start) || replica.unheard(reading).is_empty())
        };
        self.until(TIME_TO_HEAR_ALL, is_known).await?;
        let replica = self.replica();
        let unheard = replica.unheard(reading);
        let why = if replica.catalog.knows_of(start) {
            return Ok(());
        } else if !unheard.is_empty() {
            format!("until {} answers", names(&unheard))
        } else if lock(&self.replication.unreadable).iter().any(|it| it.0.starts_with(start)) {
            "since no server can read its record; see their logs".to_owned()
        } else {
            return Ok(());
        };
        Err(Kind::Unavailable.because(format!("cannot tell if the cluster has `{start}` {why}")))
    }

    /// Reads records that the catalog has. A store that turns out to lack one must catch up again.
    pub(super) async fn load_records(&self, names: Vec<Name>) -> Result<Vec<Sealed>> {
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let records = self.store.records.clone();
        let read = run_blocking(move || {
            Ok(Vec::from_iter(names.into_iter().map(|name| (name, records.read(name)))))
        });
        let check = |(name, read): (Name, Result<Sealed>)| {
            read.map_err(|error| {
                self.replication.is_in_doubt.fetch_or(self.replica().holds(name), Relaxed);
                Kind::Unavailable.because(error)
            })
        };
        read.await?.into_iter().map(check).collect()
    }

    /// Looks for records that have gone from the disk, or with `contents` for damaged ones too.
    pub(super) async fn check_records(&self, contents: bool) -> Result<()> {
        let (mut held, records) = (self.replica().held(), self.store.records.clone());
        let suspects = run_blocking(move || {
            let listed = records.list().unwrap_or_default();
            held.retain(|&name| !listed.contains(&name) || contents && records.read(name).is_err());
            Ok(held)
        });
        let mut suspects = suspects.await?;
        suspects.retain(|&name| self.replica().holds(name));
        self.load_records(suspects).await.map(drop)
    }

    /// Writes records to this server's disk. It ends even if its caller is dropped.
    pub(super) async fn store_records(
        &self,
        mut records: Vec<Sealed>,
        offer: Option<Question>,
    ) -> Result<()> {
        records.retain(|sealed| self.replica().needs(sealed));
        if records.is_empty() {
            return Ok(());
        }
        let deletions = records.iter().filter(|it| it.record.is_deletion());
        let kept = deletions.flat_map(|it| self.replica().catalog.results_to_keep_from(&it.record));
        let kept = Vec::from_iter(kept);
        let kept = self.load_records(kept).await?;
        records.splice(..0, kept.iter().map(Sealed::confirmed));
        let Replication { replica, changed, disk, writes, .. } = &self.replication;
        let shared = (replica.clone(), changed.clone(), disk.clone(), self.store.clone());
        let write = move |writes: Vec<Write>| {
            let (replica, changed, disk, store) = shared.clone();
            async move {
                let (disk, answers) = (disk.read_owned().await, vec![(); writes.len()]);
                run_blocking(move || {
                    write_all(&store, &replica, writes)?;
                    drop(disk);
                    changed.send_replace(());
                    Ok(answers)
                })
                .await
            }
        };
        writes.add(Write { records, offer }, write).await
    }

    pub(super) async fn replicate_records(&self) {
        if let Some(serial) = self.file.serial() {
            self.replica().note_own_certificate(serial);
        }
        self.replication.is_open.store(true, Relaxed);
        let exchanges = async {
            let mut lists = self.lists();
            loop {
                let peers = Vec::from_iter(self.replica().others());
                let is_alone = peers.is_empty() || !self.is_listed();
                let exchanges = join_all(peers.into_iter().map(|peer| self.keep_exchanging(peer)));
                tokio::select! { _ = exchanges, if !is_alone => {}, _ = lists.changed() => {} }
            }
        };
        tokio::join!(exchanges, self.keep_house());
    }

    /// Lets the others catch up from this server alone. It fails if they have no need to.
    pub(super) async fn go_on_as_last_survivor(&self) -> Result<()> {
        let began = Instant::now();
        loop {
            let answers = self.ask_each(self.other_indices().collect(), &GetPeerStatus {}).await;
            let servers = self.list().clients.len();
            if answers.values().filter(|it| it.is_caught_up).count() >= majority(servers) {
                return Err(Kind::Invalid.because(
                    "--last-survivor is refused, since the other servers have a quorum. Start this \
                     one without it",
                ));
            }
            let own = self.replica().standing().high_water_mark;
            if let Some((&later, _)) = answers.iter().find(|it| it.1.high_water_mark > own) {
                return Err(Kind::Invalid.because(format!(
                    "--last-survivor is refused, since {} has later records. Give it to that one",
                    server_name(later)
                )));
            }
            if answers.len() + 1 == servers || began.elapsed() > TIME_TO_OBJECT {
                break;
            }
            sleep(TICK).await;
        }
        let record = self.replica().override_record(Timestamp::now());
        self.store_records(vec![record], None).await?;
        self.replica().declare_last_survivor();
        tracing::warn!("going on as the last survivor: what only the lost disks had is lost");
        Ok(())
    }

    /// Notes it in the records if this server has caught up only on the operator's word.
    pub(super) async fn record_trust(&self) -> Result<()> {
        self.note_going_on().await;
        let record = {
            let replica = self.replica();
            let is_due =
                replica.standing().disk == Disk::Trusted && !replica.never_heard().is_empty();
            is_due.then(|| replica.override_record(Timestamp::now()))
        };
        if let Some(record) = record {
            self.write(vec![record]).await?;
        }
        self.replica().end_trust();
        Ok(())
    }

    pub(super) async fn exchange(self: Arc<Self>, exchange: Exchange) -> Result<Answer> {
        let Exchange { question, offers } = exchange;
        if !self.replication.is_open.load(Relaxed) {
            return Err(Kind::Unavailable.because("it is still reading its store"));
        }
        if self.replica().is_replaced(&question) {
            let name = server_name(question.from);
            let problem =
                format!("another server answers at the address of {name}, so stop this one");
            return Err(Kind::Unavailable.because(problem));
        }
        if self.replica().takes_offers_from(&question) {
            let offers = self.admit(offers.into_iter().filter_map(Sealed::parse).collect());
            // A disk that is full can still say what it has.
            _ = self.store_records(offers, Some(question.clone())).await;
        }
        let answer = self.replica().answer(&question);
        self.refresh_queue();
        Ok(answer)
    }

    pub(super) async fn read_records(self: Arc<Self>, read: ReadRecords) -> Result<Vec<String>> {
        check_limit("records", read.names.len(), RECORDS_IN_A_REQUEST)?;
        Ok(self.load_records(read.names).await?.into_iter().map(|it| it.text).collect())
    }

    /// Returns whether the replica has come to be as `is_so` wants it, before the `deadline`.
    async fn until(
        &self,
        deadline: Duration,
        mut is_so: impl FnMut(&Replica) -> Result<bool>,
    ) -> Result<bool> {
        let mut changed = self.replication.changed.subscribe();
        let wait = async {
            while !is_so(&self.replica())? {
                _ = changed.changed().await;
            }
            Ok(true)
        };
        timeout(deadline, wait).await.unwrap_or(Ok(false))
    }

    async fn keep_exchanging(&self, peer: usize) {
        let mut said = None;
        loop {
            let began = tokio::time::Instant::now();
            let exchanged = self.exchange_with(peer).await;
            pause(began, self.admission.load.interval()).await;
            let error = exchanged.as_ref().err().map(|error| error.message.clone());
            if let Some(error) = error.as_ref().filter(|_| error != said) {
                tracing::warn!("cannot exchange records with {}: {error}", server_name(peer));
            }
            said = error;
            match exchanged {
                Ok(true) => _ = self.until(TICK, |replica| Ok(replica.is_due(peer))).await,
                Ok(false) | Err(_) => sleep(TICK / 2).await,
            }
        }
    }

    fn admit(&self, records: Vec<Sealed>) -> Vec<Sealed> {
        let (mut replica, now) = (self.replica(), self.uptime());
        records.into_iter().filter_map(|sealed| replica.admit(sealed, now)).collect()
    }

    /// Returns false if this server may not catch up yet.
    async fn exchange_with(&self, peer: usize) -> Result<bool> {
        let (question, offered) = self.replica().question(peer);
        let (mut offers, mut bytes) = (Vec::new(), 0);
        for Sealed { text, .. } in self.load_records(offered).await? {
            bytes += text.len();
            // The peer copies any record that is too long to offer when it next asks.
            offers.extend((bytes < MAX_REQUEST_BYTES / 4).then_some(text));
        }
        let (exchange, client) = (Exchange { question, offers }, self.client_of(peer)?);
        let answer = client.call_although_unhealthy(&exchange).await?;
        let Some(lacking) =
            self.replica().receive(peer, &exchange.question, &answer, self.uptime())
        else {
            return Ok(false);
        };
        // Their makers are mostly about to offer them. A busy server would otherwise copy each from every peer.
        let patience = self.admission.load.interval();
        if !patience.is_zero() {
            self.until(patience, |replica| Ok(lacking.iter().all(|&it| replica.holds(it)))).await?;
        }
        let mut is_whole = true;
        for names in lacking.chunks(RECORDS_IN_A_REQUEST) {
            let mut names = names.to_vec();
            names.retain(|&name| !self.replica().holds(name));
            if names.is_empty() {
                continue;
            }
            let read = ReadRecords { names };
            let texts = client.call_although_unhealthy(&read).await?;
            let records = Vec::from_iter(texts.into_iter().filter_map(Sealed::parse));
            if !records.iter().map(|it| it.name).eq(read.names.iter().copied()) {
                return Err(Kind::Unavailable.because("a record was damaged on its way"));
            }
            let records = self.admit(records);
            is_whole &= records.len() == read.names.len();
            self.store_records(records, None).await.inspect_err(|error| {
                self.store_health.note(Failure::RecordsOf(peer), error);
            })?;
        }
        if !is_whole {
            return Err(Kind::Unavailable.because(
                "it has a result that may have been deleted, and the servers that know must answer",
            ));
        }
        if answer.is_all && !exchange.question.standing.is_caught_up {
            self.copy_votes_of(peer).await?;
        }
        self.replica().complete(peer, &exchange.question, answer);
        self.replication.changed.send_replace(());
        self.refresh_queue();
        Ok(true)
    }

    async fn keep_house(&self) {
        let (mut kept, mut said) = (None, None);
        loop {
            sleep(TICK).await;
            if self.replication.is_in_doubt.load(Relaxed)
                && let Err(error) = self.reopen().await
            {
                tracing::warn!("cannot read the store: {error}");
                sleep(READING_DEADLINE / 2).await;
            }
            self.remove_obsolete_records().await;
            let memory = self.replica().standing().memory.clone();
            if kept.as_ref() != Some(&memory) && self.keep_memory().await.is_ok() {
                kept = Some(memory);
            }
            let why = self.replica().check(self.uptime()).err();
            if let Some(why) = why.as_ref().filter(|_| why != said) {
                tracing::warn!("waiting: {why}");
            }
            said = why;
        }
    }

    /// Begins again as a server that has just started, with whatever the disk now has.
    async fn reopen(&self) -> Result<()> {
        tracing::warn!("the store has lost a record, so it catches up again");
        let (_alone, records) = (self.replication.disk.write().await, self.store.records.clone());
        let contents = run_blocking(move || records.read_all()).await?;
        self.replica().reopen(new_boot(), latest(&contents.unreadable), contents.records);
        *lock(&self.replication.unreadable) = contents.unreadable;
        self.replication.is_in_doubt.store(false, Relaxed);
        self.replication.changed.send_replace(());
        Ok(())
    }

    async fn remove_obsolete_records(&self) {
        let (_disk, records) = (self.replication.disk.read().await, self.store.records.clone());
        let obsolete = self.take_expired_records().await;
        if !obsolete.is_empty() {
            let remove = move || obsolete.into_iter().for_each(|name| records.remove(name));
            _ = tokio::task::spawn_blocking(remove).await;
        }
    }

    /// Stores what this server knows of the others.
    pub(super) async fn keep_memory(&self) -> Result<()> {
        let turn = self.replication.memory_turn.clone().lock_owned().await;
        let json = serde_json::to_vec(&self.replica().standing().memory).expect("it is plain data");
        let path = self.store.dir.join(MEMORY);
        run_blocking(move || {
            let _turn = turn;
            fabric_durable::write(&path, &json).at(&path)
        })
        .await
    }
}

pub(super) fn read_memory(store: &Store) -> Memory {
    let json = std::fs::read(store.dir.join(MEMORY)).unwrap_or_default();
    serde_json::from_slice(&json).unwrap_or_default()
}

/// Writes each record once, although several peers may have sent it.
fn write_all(store: &Store, replica: &Mutex<Replica>, mut writes: Vec<Write>) -> Result<()> {
    let mut names = BTreeSet::new();
    for Write { records, .. } in &mut writes {
        records.retain(|sealed| lock(replica).needs(sealed) && names.insert(sealed.name));
    }
    if !names.is_empty() {
        store.records.write(&Vec::from_iter(writes.iter().flat_map(|it| it.records.clone())))?;
    }
    let is_lacking = super::reserve::lacks_room(store);
    let mut replica = lock(replica);
    replica.note_room(is_lacking);
    for Write { records, offer } in writes {
        for Sealed { name, record, .. } in records {
            replica.hold(name, record, offer.as_ref());
        }
    }
    Ok(())
}

/// A record that cannot be read still shows how far its store had come, so damage does not make a
/// disk look old.
fn latest(unreadable: &BTreeSet<Name>) -> i64 {
    unreadable.iter().map(|&Name(_, time, _)| time).max().unwrap_or(0)
}

fn new_boot() -> Boot {
    Boot(RequestId::default().0)
}
