//! Removing a server, once the others have proved that they hold every file without it.
//!
//! A first change of the list marks the server as leaving. It then takes no files, and still votes and
//! serves those that it has. A second change removes it, or lets it stay and says why. Any server can
//! make the second, so a removal outlasts the loss of the command and of whichever server began it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::sleep;

use crate::Hash;
use crate::api::{GetPeerStatus, PeerStatus, ShareMembers};
use crate::error::{Error, Kind, Result};
use crate::machine;
use crate::members::{Members, server_name};
use crate::replica::{majority, names};
use crate::server::Server;
use crate::server::copies::Copies;
use crate::server::own_copies::ListPinned;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than the servers take to work again after a fault.
const TIME_TO_RECOVER: Duration = Duration::from_secs(30);
/// A proof may fail by chance, as when a file is deleted meanwhile.
const MIN_TRIES: u32 = 3;
const FILES_IN_A_REQUEST: usize = 64;
const MAX_NAMED: usize = 20;

/// How far one removal has come.
#[derive(Default)]
struct Proof {
    /// The files that may have been counted on the leaving server. `None` until they are known.
    files: Option<BTreeSet<Hash>>,
    /// Those that enough other servers have checked and fsynced.
    held: BTreeSet<Hash>,
}

impl Server {
    /// Returns the servers that would go on without the `leaver`, of those that have just answered
    /// as `up`. It fails unless they could. A server that works is not given up while another is away.
    /// Nor is it while an earlier ledger is unread, since no record names the files that only that knows of.
    pub(super) fn check_may_remove(
        &self,
        members: &Members,
        leaver: usize,
        up: &BTreeMap<usize, PeerStatus>,
    ) -> Result<Vec<usize>> {
        let is_up = |index: &usize| up.get(index).is_some_and(|it| it.is_caught_up);
        let others = members.indices().into_iter().filter(|&index| index != leaver);
        let (staying, away): (Vec<_>, Vec<_>) = others.partition(is_up);
        let replica = self.replica();
        let machines = staying.iter().filter_map(|it| replica.standing().memory.machines.get(it));
        let has_majority = staying.len() >= majority(members.servers.len() - 1);
        let unread = Vec::from_iter(up.iter().filter(|it| it.1.has_unread_ledger).map(|it| *it.0));
        let problem = if !has_majority || is_up(&leaver) && !away.is_empty() {
            format!("{} must be up, or be removed first", names(&away))
        } else if up.contains_key(&leaver) && !unread.is_empty() {
            format!(
                "the ledger of {} from before the upgrade has not been taken in, and may name results \
                 that only {} holds. Mend the cause in its log, or give it up by removing \
                 `etcd/earlier`, and restart its server",
                names(&unread),
                server_name(leaver)
            )
        } else if machine::count(machines) < 2 && !replica.is_one_machine() {
            format!(
                "without {}, every result would be on one machine; add a server on another first",
                server_name(leaver)
            )
        } else {
            return Ok(staying);
        };
        Err(Kind::Unavailable.because(problem))
    }

    pub(super) async fn finish_removals(&self) {
        let mut lists = self.lists();
        loop {
            let list = lists.borrow_and_update().clone();
            if let Some(leaver) = list.members.leaving
                && self.is_first_that_works().await
            {
                tokio::select! {
                    () = self.finish_removal(&list.members, leaver) => {}
                    _ = lists.changed() => {}
                }
            }
            self.sleep_unless_the_list_changes(POLL_INTERVAL).await;
        }
    }

    /// Whether this server is the one to carry a removal through. It does no harm if two believe so.
    async fn is_first_that_works(&self) -> bool {
        let before = self.servers_up().into_iter().filter(|&it| it < self.file.index());
        let probe = |index| async move { self.client_of(index)?.probe().await };
        self.check_health().is_ok() && join_all(before.map(probe)).await.iter().all(Result::is_err)
    }

    async fn finish_removal(&self, members: &Members, leaver: usize) {
        let (mut proof, mut most_held) = (Proof::default(), 0);
        let (mut tries, mut progressed_at) = (0, Instant::now());
        let next = loop {
            let Err(error) = self.prove(members, leaver, &mut proof).await else {
                break members.without(leaver);
            };
            tracing::warn!("{} cannot be removed yet: {error}", server_name(leaver));
            if proof.held.len() > most_held {
                (most_held, tries, progressed_at) = (proof.held.len(), 0, Instant::now());
            }
            tries += 1;
            let may_pass =
                error.kind == Kind::Unavailable && progressed_at.elapsed() < TIME_TO_RECOVER;
            if tries >= MIN_TRIES && !may_pass {
                break members.keeping(leaver, error.message);
            }
            sleep(POLL_INTERVAL).await;
        };
        if let Err(error) = self.agree_on(members, next).await {
            tracing::warn!("cannot end the removal of {}: {error}", server_name(leaver));
        }
    }

    /// Fails unless the servers that stay hold every file, as many times as they should.
    async fn prove(&self, members: &Members, leaver: usize, proof: &mut Proof) -> Result<()> {
        let check = || async {
            let up = self.ask_each(self.servers_up(), &GetPeerStatus {}).await;
            self.check_may_remove(members, leaver, &up)
        };
        let staying = check().await?;
        let files = match &mut proof.files {
            Some(files) => files,
            unknown => unknown.insert(self.files_to_hold(members).await?),
        };
        let is_held = |copies: &Copies, file: Hash| {
            let holders = copies.of(file).filter(|(index, _)| staying.contains(index));
            let machines = Vec::from_iter(holders.map(|(_, machine)| machine));
            machines.len() >= members.copies.min(staying.len())
                && (staying.len() == 1 || self.are_enough(&machines))
        };
        let mut last_error = None;
        let unproved = Vec::from_iter(&*files - &proof.held);
        let mut batches = Vec::from_iter(unproved.chunks(FILES_IN_A_REQUEST));
        while let Some(batch) = batches.pop() {
            let copies = self.place(batch.iter().copied().collect()).await;
            proof.held.extend(batch.iter().filter(|&&file| is_held(&copies, file)));
            // One file that a server cannot take fails its whole request.
            if batch.len() > 1 {
                batches.extend(batch.chunks(1).filter(|it| !proof.held.contains(&it[0])));
            }
            last_error = copies.last_error.or(last_error);
        }

        // Copying may take hours, and a disk may have been lost since it answered.
        let found = self.find_copies(files).await;
        if check().await? != staying {
            return Err(Kind::Unavailable.because("servers keep coming and going"));
        }
        proof.held.retain(|&file| is_held(&found, file));
        self.read().await?;
        let in_use = self.replica().catalog.files_in_use();
        let mut at_risk = &*files - &proof.held;
        at_risk.retain(|&file| in_use.contains(&file) || found.of(file).any(|it| it.0 == leaver));
        if at_risk.is_empty() { Ok(()) } else { Err(self.describe_risk(&at_risk, last_error)) }
    }

    /// The files that records use, or are about to. Once a server has `members`, no further copy is
    /// counted on the one that leaves.
    async fn files_to_hold(&self, members: &Members) -> Result<BTreeSet<Hash>> {
        let share = ShareMembers { known: Some(members.clone()) };
        let mut files = BTreeSet::new();
        for index in self.ask_each(self.servers_up(), &share).await.into_keys() {
            files.extend(self.client_of(index)?.call_although_unhealthy(&ListPinned {}).await?);
        }
        self.read().await?;
        files.extend(self.replica().catalog.files_in_use());
        Ok(files)
    }

    /// Names the runs and sweeps that use these `files`, and says what the operator can do.
    fn describe_risk(&self, files: &BTreeSet<Hash>, cause: Option<Error>) -> Error {
        let catalog = &self.replica().catalog;
        let runs = catalog.runs_from(Hash::MIN).map(|(run, _)| ("run", run));
        let subjects = runs.chain(catalog.sweeps().map(|it| ("sweep", it.sweep.id)));
        let mut at_risk = subjects.filter(|it| !catalog.files_of(it.1).is_disjoint(files));
        let named =
            at_risk.by_ref().take(MAX_NAMED).map(|(what, id)| format!("{what} {}", id.short()));
        let named = Vec::from_iter(named).join(", ");
        let what = match at_risk.count() {
            0 if named.is_empty() => "results that are being saved".to_owned(),
            0 => named,
            more => format!("{named} and {more} more"),
        };
        let cause = cause.unwrap_or(Kind::Unavailable.because("a server has lost its copies"));
        let remedy = match cause.kind {
            Kind::DiskFull => "Make room, or add a server",
            Kind::MissingFile => {
                "Start the server that has them, or else delete those with `runs delete`"
            }
            _ => "Try again once `cluster status` has no warning",
        };
        cause.kind.because(format!(
            "too few of the other servers hold the files of {what} ({cause}). {remedy}"
        ))
    }
}
