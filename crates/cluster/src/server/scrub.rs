//! Finds copies that are lost, damaged, surplus or unused, without waiting for anyone to ask for them.
//!
//! A file that no record uses may be a result's last copy, if that record is on an absent disk. So
//! it is removed only if a record has released it.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::Server;
use super::own_copies::KEEP_UNUSED_FOR;
use super::replaced::LONGEST_BACKUP;
use crate::Hash;
use crate::api::CollectGarbage;
use crate::error::Result;
use crate::process::run_blocking;

const MIN_PASS_INTERVAL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PAUSE_PER_FILE: Duration = Duration::from_micros(200);
/// Verifying checksums is followed by a pause this many times as long, so that a large store is not
/// always busy.
const PAUSE_FACTOR: u32 = 20;
const COPIES_AT_ONCE: usize = 8;
/// A server that has passed on another's file keeps it this long, since it may be asked for again.
const KEEP_SURPLUS_FOR: Duration = Duration::from_secs(10);
const MAX_TIME_TO_HAND_OVER: Duration = Duration::from_secs(60);

/// How many files a store lacks.
#[derive(Default)]
pub(super) struct Lacking {
    /// `None` until a comparison with the catalog that began after the server's last absence.
    pub count: Option<u64>,
    absences: u64,
    /// The same count, from the last comparison that a server without a quorum could make too.
    without_quorum: Option<u64>,
}

impl Lacking {
    /// Notes that the server has been away, so that results may have been saved without it.
    pub fn forget(&mut self) {
        self.count = None;
        self.absences += 1;
    }
}

impl Server {
    /// Names are quick to compare and contents slow, so each goes at its own pace.
    pub(super) async fn scrub(self: &Arc<Self>) {
        let has_been_away = || self.lacking().count.is_none();
        tokio::join!(
            self.run_periodically(|| self.compare_with_catalog(), has_been_away),
            self.run_periodically(|| self.verify_checksums(), || false),
            self.repair_without_quorum()
        );
    }

    /// Whether this server lacks files of its share, or cannot tell yet.
    pub(super) fn lacks_files(&self) -> bool {
        let (is_healthy, lacking) = (self.check_health().is_ok(), self.lacking());
        (if is_healthy { lacking.count } else { lacking.without_quorum }) != Some(0)
    }

    /// Gets the files of its share while it has no quorum, as when most servers are of another build. Its
    /// catalog may then be behind, so it removes nothing.
    async fn repair_without_quorum(&self) {
        loop {
            sleep(POLL_INTERVAL).await;
            if self.check_health().is_ok() || !self.replica().has_settled_all() {
                self.lacking().without_quorum = None;
                continue;
            }
            let in_use = self.replica().catalog.files_in_use();
            let due = Instant::now() + MIN_PASS_INTERVAL.max(PAUSE_PER_FILE * in_use.len() as u32);
            let (store, placement, own) = (self.store.clone(), self.placement(), self.file.index());
            let compare = run_blocking(move || {
                let absent = &in_use - &BTreeSet::from_iter(store.list());
                Ok(absent.into_iter().partition(|&it| placement.holders_of(it).contains(&own)))
            });
            let Ok((missing, others)): Result<(BTreeSet<_>, _)> = compare.await else { continue };
            let stand_ins = self.stand_in_share(others).await;
            self.lacking().without_quorum = Some((missing.len() + stand_ins.len()) as u64);
            self.get_copies(missing, stand_ins, |it| &mut it.without_quorum).await;
            while Instant::now() < due && self.check_health().is_err() {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Copies the `missing` files of this server's share and then the `stand_ins`, and takes each off a `count`.
    /// Returns those of its share that it could not get.
    async fn get_copies(
        &self,
        missing: BTreeSet<Hash>,
        stand_ins: BTreeSet<Hash>,
        count: fn(&mut Lacking) -> &mut Option<u64>,
    ) -> BTreeSet<Hash> {
        let note_copy =
            || count(&mut self.lacking()).iter_mut().for_each(|it| *it = it.saturating_sub(1));
        let repairs = stream::iter(missing).map(|file| async move {
            self.repair(file).await.then(note_copy).is_none().then_some(file)
        });
        let failures = repairs.buffer_unordered(COPIES_AT_ONCE).filter_map(std::future::ready);
        let failures = failures.collect().await;
        let stand_in = |file| async move {
            if !self.store.is_nearly_full() && self.repair(file).await {
                note_copy();
            }
        };
        stream::iter(stand_ins).for_each_concurrent(COPIES_AT_ONCE, stand_in).await;
        failures
    }

    pub(super) fn lacking(&self) -> MutexGuard<'_, Lacking> {
        self.lacking.lock().expect("nothing panics while it is locked")
    }

    pub(super) fn unsound(&self) -> MutexGuard<'_, BTreeSet<Hash>> {
        self.unsound.lock().expect("nothing panics while it is locked")
    }

    /// Runs `round` again and again. Each round returns the pause to take after it, which ends
    /// early once `is_urgent`.
    async fn run_periodically<F: Future<Output = Result<Duration>>>(
        &self,
        round: impl Fn() -> F,
        is_urgent: impl Fn() -> bool,
    ) {
        loop {
            while self.check_health().is_err() {
                sleep(POLL_INTERVAL).await;
            }
            let pause = round().await.inspect_err(|error| tracing::warn!("cannot scrub: {error}"));
            let due =
                Instant::now() + MIN_PASS_INTERVAL.max(*pause.as_ref().unwrap_or(&Duration::ZERO));
            while Instant::now() < due && !(pause.is_ok() && is_urgent()) {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    async fn compare_with_catalog(self: &Arc<Self>) -> Result<Duration> {
        let (store, absences) = (self.store.clone(), self.lacking().absences);
        self.check_records(false).await?;
        self.read_for_query().await?;
        let (in_use, deleted) = {
            let catalog = &self.replica().catalog;
            (catalog.files_in_use(), catalog.released_files())
        };
        let pause = PAUSE_PER_FILE * (in_use.len() + deleted.len()) as u32;
        let (placement, own) = (self.placement(), self.file.index());
        let is_own = move |file| placement.holders_of(file).contains(&own);
        self.unsound().retain(|&file| {
            in_use.contains(&file) && (is_own(file) || self.store.path(file).exists())
        });
        let (mut missing, elsewhere, surplus, unused) = run_blocking(move || {
            store.make_folders()?;
            store.remove_late_marks(LONGEST_BACKUP);
            let here = BTreeSet::from_iter(store.list());
            let (share, others): (BTreeSet<_>, _) = in_use.iter().partition(|&&file| is_own(file));
            let (mut unused, mut surplus) = (&here - &in_use, &here & &others);
            unused.retain(|&file| store.age(file).is_some_and(|age| age > KEEP_UNUSED_FOR));
            surplus.retain(|&file| store.age(file).is_some_and(|age| age > KEEP_SURPLUS_FOR));
            Ok((&share - &here, &others - &here, surplus, unused))
        })
        .await?;
        missing.extend(self.unsound().iter());
        let stand_ins = self.stand_in_share(elsewhere).await;
        self.unnamed.store(unused.difference(&deleted).count() as u64, Relaxed);
        {
            let mut lacking = self.lacking();
            let count = (missing.len() + stand_ins.len()) as u64;
            lacking.count = (lacking.absences == absences).then_some(count);
        }
        let failures = self.get_copies(missing, stand_ins, |it| &mut it.count).await;
        self.unobtainable.store(failures.len() as u64, Relaxed);
        self.clone().collect_garbage(CollectGarbage { files: &unused & &deleted }).await?;
        _ = timeout(MAX_TIME_TO_HAND_OVER, self.have_others_hold(&failures)).await;
        let surplus = self.held_where_they_belong(surplus).await;
        let hand_over = |file| self.hand_over(file);
        // Handing a share over to a new server may take hours, and repairs must not wait for that.
        let handed_over = stream::iter(surplus).for_each_concurrent(COPIES_AT_ONCE, hand_over);
        _ = timeout(MAX_TIME_TO_HAND_OVER, handed_over).await;
        self.restore_results_found_again().await?;
        Ok(pause)
    }

    /// Has other servers hold the `files` of this one's share that it cannot take, as when it is full.
    async fn have_others_hold(&self, files: &BTreeSet<Hash>) {
        let (found, placement) = (self.find_copies(files).await, self.placement());
        let (mut takers, servers) = (self.stores_up(), self.mirror().servers.clone());
        takers
            .retain(|it| *it != self.file.index() && servers.get(it).is_some_and(|it| !it.is_full));
        for &file in files.iter().filter(|&&file| found.of(file).next().is_some()) {
            let holders =
                placement.holders_among(file, |it| found.has(file, it) || takers.contains(&it));
            if !holders.into_iter().all(|it| found.has(file, it)) {
                self.place([file].into()).await;
            }
        }
    }

    /// Those of these `surplus` files that this server may give up. One that is leaving keeps them all.
    async fn held_where_they_belong(&self, mut surplus: BTreeSet<Hash>) -> BTreeSet<Hash> {
        if self.is_leaving() {
            surplus.clear();
        }
        let (found, placement) = (self.find_copies(&surplus).await, self.placement());
        surplus
            .retain(|&file| placement.holders_of(file).into_iter().all(|it| found.has(file, it)));
        self.needless_for_backups(surplus).await
    }

    async fn verify_checksums(&self) -> Result<Duration> {
        let (started, store) = (Instant::now(), self.store.clone());
        self.check_records(true).await?;
        let damaged = run_blocking(move || {
            Ok(Vec::from_iter(store.list().into_iter().filter(|&file| !store.is_intact(file))))
        });
        let (damaged, spent) = (damaged.await?, started.elapsed());
        // It stays until there is a better one: most of a result may be more than none.
        for file in damaged.into_iter().filter(|&file| self.store.path(file).exists()) {
            tracing::warn!("file {file} is damaged");
            self.repair(file).await;
        }
        Ok(spent * PAUSE_FACTOR)
    }

    async fn repair(&self, file: Hash) -> bool {
        let store = self.store.clone();
        let copy = async {
            let was_made = self.ensure_local_copy(file).await?;
            run_blocking(move || store.confirm(file)).await.map(|()| was_made)
        };
        match copy.await {
            Ok(was_made) => self.repaired.fetch_add(was_made.into(), Relaxed),
            Err(error) => {
                tracing::warn!("cannot copy file {file}: {error}");
                self.unsound().insert(file);
                return false;
            }
        };
        self.unsound().remove(&file);
        true
    }
}
