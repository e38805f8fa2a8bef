//! Changing the list of servers while the cluster runs.
//!
//! The list is in the stores, and nowhere else. The servers of each version choose the next by
//! [`agreement`], and tell each other the latest that they know. A server takes one up at once,
//! without a pause and even if its disk is full, so a change needs only a majority.

mod addition;
mod agreement;
mod departure;
mod keys;
mod own_file;
mod removal;
mod rivals;
mod start;
mod stored;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

use super::access::CheckedProofs;
use super::{Server, lock};
use crate::api::{Call, ShareMembers};
use crate::certificates::Serial;
use crate::config::AddedServer;
use crate::error::{Kind, Result};
use crate::members::{Members, removal_of};
use crate::process::run_blocking;
use crate::replica::{Memory, majority};
use crate::server_client::ServerClient;
use crate::{Client, ClusterFile, ServerFile, endorsement};
pub(super) use departure::{MergeRecords, OfferFiles, OfferRecords};
use keys::Keys;
pub(super) use rivals::GetUpheldList;
pub(super) use start::{is_blank, starting_members, with_latest_token};
use stored::Stored;

const SHARE_EVERY: Duration = Duration::from_millis(500);

/// One version of the list, with what it takes to reach its servers.
pub(super) struct ServerList {
    pub members: Members,
    /// This server's settings, with the authorities of this version.
    pub file: ServerFile,
    /// To every server by its index, this one included.
    pub clients: BTreeMap<usize, ServerClient>,
    pub proofs: CheckedProofs,
}

pub(super) struct Membership {
    list: watch::Sender<Arc<ServerList>>,
    stored: Arc<Mutex<Stored>>,
    /// The version of the list on the disk.
    stored_version: AtomicU32,
    /// Whether the server began with a folder that has never been part of a working cluster.
    began_empty: bool,
    /// Whether it has been asked to vote on a change of the first list, which was then still the latest.
    has_seen_first_change: AtomicBool,
    /// The servers of the list under which it last began to catch up, or was asked to vote.
    checked_against: std::sync::Mutex<BTreeSet<usize>>,
    /// A list that has yet to be overruled.
    rival: std::sync::Mutex<Option<Members>>,
    /// Whether an operator has had it go on without servers that it has yet to hear.
    has_gone_on: AtomicBool,
    /// Its settings as they were first written, which is all that a replacement may have.
    first_file: ServerFile,
    /// Where its settings are.
    own_file: PathBuf,
    /// Whether it can write notes there.
    can_note: bool,
    keys: Keys,
}

impl ServerList {
    fn new(file: &ServerFile, members: Members) -> Result<Arc<Self>> {
        let mut file = file.clone();
        *file.authorities() = members.authorities.clone();
        let clients = ServerClient::to_each(&file.as_caller().with(&members))?;
        let clients = members.indices().into_iter().zip(clients).collect();
        Ok(Arc::new(Self { members, file, clients, proofs: CheckedProofs::default() }))
    }
}

impl Membership {
    pub fn open(file: &ServerFile, own_file: &Path, members: Members, dir: &Path) -> Result<Self> {
        let stored = Stored::read(file, dir);
        stored.close_key();
        Ok(Self {
            checked_against: members.indices().into(),
            list: watch::Sender::new(ServerList::new(file, members)?),
            stored_version: stored.version().into(),
            began_empty: stored.members.is_none() && !crate::store::has_files(&dir.join("store")),
            has_gone_on: AtomicBool::new(!stored.gone_on.with.is_empty()),
            first_file: ServerFile { added: Vec::new(), ..file.clone() },
            keys: Keys::new(file, stored.key),
            stored: Arc::new(stored.into()),
            has_seen_first_change: AtomicBool::new(false),
            rival: None.into(),
            own_file: own_file.to_owned(),
            can_note: crate::rewrite::can_rewrite(own_file),
        })
    }

    /// Which of the added servers that are `silent`, and that the list lacks, must answer before its
    /// own servers may go on alone.
    ///
    /// One that has not joined may never be started. So it is left out if that is sure: this server would have noted
    /// its joining in its file, and the store's `memory` is not older than that file. Even then it is awaited if
    /// the list's own servers could be no majority by now.
    pub fn awaited(&self, silent: &[AddedServer], memory: &Memory) -> Vec<usize> {
        let count = BTreeSet::from_iter(silent.iter().map(|it| it.number)).len();
        let needs_all =
            self.began_empty || !self.can_note || count >= self.list.borrow().clients.len();
        // `add-server` tells the stores of each new certificate.
        let has_heard_of = |server: &AddedServer| {
            let mut told = memory.handed_certificates.iter();
            self.first_file.serial().is_none() || told.any(|&(index, _)| index + 1 == server.number)
        };
        let is_awaited = |it: &&AddedServer| needs_all || it.has_joined || !has_heard_of(it);
        silent.iter().filter(is_awaited).map(|it| it.number - 1).collect()
    }

    /// Whether a server that hears of a later list may have begun with old disks, or as a new cluster.
    fn may_have_founded_again(&self) -> bool {
        self.began_empty
            && self.list.borrow().members.version == 0
            && !self.has_seen_first_change.load(Relaxed)
    }

    pub fn stored_version(&self) -> u32 {
        self.stored_version.load(Relaxed)
    }
}

/// A cluster that has been set up again with new keys has the servers that its new files name.
fn has_same_keys(file: &ServerFile, members: &Members) -> bool {
    let own = match &file.joins {
        Some(joining) => joining.authority.clone(),
        None => file.clone().authorities().take(),
    };
    own.is_none_or(|own| members.authorities.as_ref().is_some_and(|all| all.contains(&own)))
}

impl Server {
    /// The latest list that this server knows. It lacks this server once that has been removed.
    pub(super) fn list(&self) -> Arc<ServerList> {
        self.membership.list.borrow().clone()
    }

    pub(super) fn is_listed(&self) -> bool {
        self.list().members.has(&self.file)
    }

    pub(super) fn lists(&self) -> watch::Receiver<Arc<ServerList>> {
        self.membership.list.subscribe()
    }

    pub(super) fn client_of(&self, index: usize) -> Result<ServerClient> {
        let client = self.list().clients.get(&index).map(|it| self.with_key(it));
        client.ok_or_else(|| Kind::Unavailable.because(removal_of(index)))
    }

    /// Makes a call that needs no quorum to each of these `servers`, and returns the answers that come.
    pub(super) async fn ask_each<C: Call>(
        &self,
        servers: Vec<usize>,
        call: &C,
    ) -> BTreeMap<usize, C::Reply> {
        let ask = |index: usize| async move {
            Some((index, self.client_of(index).ok()?.call_although_unhealthy(call).await.ok()?))
        };
        join_all(servers.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub(super) async fn share_members(self: Arc<Self>, share: ShareMembers) -> Result<Members> {
        share.known.map_or(Ok(()), |members| self.take_up_from_caller(members))?;
        Ok(self.list().members.clone())
    }

    /// Spreads the list, stores it, and carries through any change that has been begun.
    pub(super) async fn keep_the_list(&self) {
        tokio::join!(
            self.on_each_list(|| self.share_with_peers()),
            self.on_each_list(|| self.ask_added_servers()),
            self.on_each_list(|| self.store_list()),
            self.on_each_list(|| self.forget_going_on()),
            self.endorse_lists(),
            self.note_added_servers(),
            self.note_revocations(),
            self.keep_keys(),
            self.finish_agreements(),
            self.finish_removals(),
        );
    }

    /// Fails unless this server could work with these `members`.
    fn check_members(&self, members: &Members) -> Result<()> {
        self.file.check_members(members)?;
        let problem = "that list of servers is another cluster's";
        has_same_keys(&self.file, members).then_some(()).ok_or(Kind::Invalid.because(problem))
    }

    /// Fails unless the servers may choose `next`, which anybody with the token may have proposed.
    fn check_proposal(&self, next: &Members) -> Result<()> {
        self.check_members(next)?;
        self.can_vouch_for(next).then_some(()).ok_or(Kind::Invalid.because(endorsement::UNSIGNED))
    }

    /// Whether the keys of servers that have not been removed lead to every new authority of `members`.
    fn can_vouch_for(&self, members: &Members) -> bool {
        let (mut members, revoked) = (members.clone(), self.revoked());
        members.endorsements.retain(|it| it.serial().is_some_and(|it| !revoked.contains(&it)));
        self.list().file.can_vouch_for(&members)
    }

    /// The certificates of the servers that have been removed.
    pub(super) fn revoked(&self) -> BTreeSet<Serial> {
        let (list, replica) = (self.list(), self.replica());
        let (members, memory) = (&list.members, &replica.standing().memory);
        let known = &memory.certificates;
        // Whoever hands a certificate over has shown only the token, and must not shut a listed server out.
        let is_in_use = |serial| members.servers.keys().any(|it| known.get(it) == Some(serial));
        let handed = memory.handed_certificates.iter().filter(|it| members.removed.contains(&it.0));
        let handed = handed.map(|it| &it.1).filter(|&it| !is_in_use(it));
        let removed = members.removed.iter().filter_map(|index| known.get(index)).chain(handed);
        // An operator may have given all servers one certificate.
        removed.filter(|&it| Some(it) != known.get(&self.file.index())).cloned().collect()
    }

    /// A caller has shown only the token. If its list is true but has an authority without an endorsement,
    /// this server gets it by calling the others.
    fn take_up_from_caller(&self, members: Members) -> Result<()> {
        match self.can_vouch_for(&members) {
            true => self.take_up(members),
            false => self.check_members(&members),
        }
    }

    /// Signs the authorities for which this server's first file could not vouch. The others keep the
    /// signatures in their list, so it believes them if it comes back with an old or empty disk.
    async fn endorse_lists(&self) {
        let mut lists = self.lists();
        loop {
            let members = lists.borrow_and_update().members.clone();
            if let Some(endorsed) = self.membership.first_file.endorse_all(members) {
                _ = self.take_up(endorsed);
            }
            _ = lists.changed().await;
        }
    }

    /// Goes on with `members`, if they are a later list than this server's and no rival of it.
    fn take_up(&self, members: Members) -> Result<()> {
        if members.version == 0 || self.note_if_rival(&members) || members <= self.list().members {
            return Ok(());
        }
        self.go_on_with(members)
    }

    fn go_on_with(&self, members: Members) -> Result<()> {
        self.check_members(&members)?;
        // Whoever changes the list or the token holds the replica meanwhile.
        let mut replica = self.replica();
        let list = ServerList::new(&self.list().file, members)?;
        if list.members > self.list().members {
            let Members { version, servers, newcomer, .. } = &list.members;
            tracing::info!("version {version} of the list has {} servers", servers.len());
            if list.members.has(&self.file) {
                // Servers whose disks are all old catch up from each other, and may be a minority by now.
                let mut checked_against = lock(&self.membership.checked_against);
                let staying = checked_against.iter().filter(|it| servers.contains_key(it)).count();
                if staying < majority(servers.len()) || self.membership.may_have_founded_again() {
                    *checked_against = list.members.indices();
                    replica.catch_up_again();
                }
                replica.take_up(list.members.indices(), newcomer.is_some());
                replica.assume_machines(&list.members.joined_on);
            }
            self.membership.list.send_replace(list);
            self.lacking().forget();
        }
        Ok(())
    }

    /// Does `step` twice a second, and as soon as the list has changed.
    async fn on_each_list<F: Future>(&self, step: impl Fn() -> F) {
        let mut lists = self.lists();
        loop {
            tokio::select! {
                _ = async { tokio::join!(step(), sleep(SHARE_EVERY)) } => {}
                _ = lists.changed() => {}
            }
        }
    }

    async fn share_with(&self, server: ServerClient) -> Result<()> {
        let share = ShareMembers { known: Some(self.list().members.clone()) };
        self.take_up(server.call_although_unhealthy(&share).await?)
    }

    async fn share_with_peers(&self) {
        join_all(Vec::from_iter(self.other_servers().map(|peer| self.share_with(peer)))).await;
    }

    /// Asks the servers that this one's file names, and its list does not, whether that list is old.
    async fn ask_added_servers(&self) {
        if self.replica().standing().is_caught_up {
            return;
        }
        let ask = |server: AddedServer| async move {
            let (servers, token) =
                (vec![server.url], self.list().file.bearer(self.hand_over_key()));
            let cluster = ClusterFile { servers, token, authority: server.authority };
            self.share_with(ServerClient::to_each(&cluster)?.remove(0))
                .await
                .map(|()| server.number)
        };
        let unknown = || self.file.added_after(&self.list().members).into_iter();
        let answers = join_all(Vec::from_iter(unknown().map(ask))).await;
        let silent =
            unknown().filter(|it| !answers.iter().flatten().any(|&heard| heard == it.number));
        let (silent, mut replica) = (Vec::from_iter(silent), self.replica());
        let awaited = self.membership.awaited(&silent, &replica.standing().memory);
        replica.await_only(awaited);
    }

    /// The first list is stored only once the cluster has begun, since it then shows that it has.
    async fn store_list(&self) {
        let list = self.list();
        let has_begun = list.members.version > 0 || self.replica().standing().is_caught_up;
        if has_begun && list.members.has(&self.file) {
            _ = self.change_stored(move |stored| stored.keep_list(&list.members)).await;
        }
    }

    /// Has the client of this server's `pages` show a proof of the latest token.
    pub(super) async fn keep_proof_of(&self, pages: &Client) {
        let (mut lists, mut token) = (self.lists(), String::new());
        loop {
            let list = lists.borrow_and_update().clone();
            if std::mem::replace(&mut token, list.file.cluster.token.clone()) != token {
                _ = pages.move_to(&self.file.with_token(&token).as_caller());
            }
            _ = lists.changed().await;
        }
    }

    /// Waits for `time`, or until the list changes.
    pub(super) async fn sleep_unless_the_list_changes(&self, time: Duration) {
        _ = timeout(time, self.lists().changed()).await;
    }

    /// Changes what the disk has. It ends even if its caller is dropped.
    async fn change_stored<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Stored) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut stored = self.membership.stored.clone().lock_owned().await;
        let (changed, version) =
            run_blocking(move || Ok((change(&mut stored), stored.version()))).await?;
        self.membership.stored_version.fetch_max(version, Relaxed);
        changed
    }
}
