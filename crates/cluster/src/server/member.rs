//! Runs this server's etcd member, and takes the steps that [`Founding`] decides on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::process::Child;
use tokio::time::{sleep, timeout};

use super::founding::{Founding, Step};
use super::membership::ServerList;
use super::{Server, etcd_process, lock};
use crate::api::{GetPeerStatus, MemberState, PeerStatus};
use crate::certificates::Serial;
use crate::error::{At, Result};
use crate::etcd::{Etcd, Op, Range};
use crate::ledger::{Ledger, keys};
use crate::members::{Members, server_name};
use crate::revocation;

const QUORUM_DEADLINE: Duration = Duration::from_secs(2);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// An etcd that keeps ending is started half a second later for each time, up to this many.
const MAX_FAILURES_COUNTED: u32 = 10;
/// A member that must start again waits this long for the others to be well, and then does so anyway.
const MAX_WAIT_FOR_A_TURN: Duration = Duration::from_secs(20);
/// A learner that the leader cannot reach never catches up, so after this long it gives way to another.
const LEARNERS_TURN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Member {
    pub state: MemberState,
    pub pid: Option<u32>,
    /// The major and the minor version of etcd that it last ran.
    pub version: Option<(u32, u32)>,
    pub is_leader: bool,
    /// Why it does not run.
    pub trouble: Option<String>,
    /// Whether it has had a quorum since it was started. Until then it may be only a learner.
    has_joined: bool,
    /// The list with which it was started. It trusts only the certificates of that one.
    started_with: Option<Arc<ServerList>>,
    /// The generation in which it last read a damaged value.
    damaged_in: Option<u64>,
    /// The server whose learner has kept this one from joining, and since when.
    kept_out_by: Option<(usize, Instant)>,
    /// How many learners it has taken for stuck since it last had a quorum.
    learners_removed: u32,
}

impl Member {
    /// Whether the learner of `server` has had its turn. The turns double, in case etcd is only slow.
    fn has_waited_for(&mut self, server: usize) -> bool {
        self.kept_out_by.take_if(|(other, _)| *other != server);
        let (_, since) = self.kept_out_by.get_or_insert_with(|| (server, Instant::now()));
        let is_over = since.elapsed() > LEARNERS_TURN * 2u32.saturating_pow(self.learners_removed);
        self.learners_removed += u32::from(is_over);
        is_over
    }
}

/// How far the servers and etcd have followed the changes of the list.
#[derive(Default)]
struct Progress {
    /// The version that each other server was last heard with.
    versions: BTreeMap<usize, u32>,
    /// The last version for which etcd was found to have no member of a removed server.
    tidy_version: u32,
    /// The certificates that its member has been told to refuse.
    revoked: BTreeSet<Serial>,
    /// Since when this server's member has been the next to start again.
    due_since: Option<Instant>,
}

impl Server {
    /// Keeps this server part of a ledger that works, until it is removed from the cluster. It must be
    /// polled by the main thread.
    pub(super) async fn keep_a_ledger(&self) -> Result<()> {
        if !self.file.runs_etcd() {
            return self.keep_to_teams_etcd().await;
        }
        let (index, mut list) = (self.file.index(), self.list());
        let mut members = etcd_clients(&list)?;
        let (mut founding, mut etcd, mut failures) = (Founding::default(), None::<Child>, 0);
        let mut progress = Progress { tidy_version: list.members.version, ..Progress::default() };
        loop {
            if let Some(Ok(Some(ended))) = etcd.as_mut().map(Child::try_wait) {
                self.stop_member(&mut etcd).await;
                self.note_trouble(format!("etcd ended ({ended}), and this server's log says why"));
                sleep(WATCH_INTERVAL * failures.min(MAX_FAILURES_COUNTED)).await;
                failures += 1;
            }
            let partners = self.ask_partners(&mut progress.versions).await;
            if !Arc::ptr_eq(&list, &self.list()) {
                list = self.list();
                members = etcd_clients(&list)?;
                continue;
            }
            if !list.members.has(&self.file) {
                self.leave_ledger(&list.members, &members, &mut etcd).await;
                return Ok(());
            }
            self.follow_list(&list.members, &members, partners.as_ref(), &mut progress, &mut etcd)
                .await;
            let fellows = partners.iter().flat_map(BTreeMap::keys).copied();
            let is_early = is_early(index, &list.members, fellows, &progress.versions);
            let mut partners = partners.filter(|_| !is_early);
            // etcd allows one learner. An early one would keep out the very servers that it waits for.
            if !self.examine_member(&members, partners.as_ref()).await
                || is_early && !lock(&self.member).has_joined
            {
                self.stop_member(&mut etcd).await;
            }
            let own = lock(&self.member).state;
            // That probe may have taken as long as another server's whole turn to found a ledger.
            if !own.has_quorum && partners.is_some() {
                partners = self.ask_partners(&mut progress.versions).await;
                if !Arc::ptr_eq(&list, &self.list()) {
                    continue;
                }
            }
            let started = match founding.next(index, own, partners.as_ref(), self.uptime()) {
                Step::Stay => {
                    failures = if own.has_quorum { 0 } else { failures };
                    let time = if own.has_quorum { WATCH_INTERVAL } else { RETRY_AFTER };
                    self.sleep_unless_the_list_changes(time).await;
                    continue;
                }
                Step::Join { generation, server } => {
                    self.stop_member(&mut etcd).await;
                    self.join_ledger(&list, generation, &members[&server]).await
                }
                Step::Found { after } => {
                    self.stop_member(&mut etcd).await;
                    self.found_ledger(&list, after).await
                }
            };
            match started {
                Ok(child) => etcd = Some(child),
                Err(error) => {
                    self.stop_member(&mut etcd).await;
                    self.note_trouble(format!("cannot start its member yet: {error}"));
                    sleep(RETRY_AFTER + RETRY_AFTER.mul_f64(2.0 * fastrand::f64())).await;
                }
            }
        }
    }

    /// A team's etcd cannot be replaced, but the cluster's keys in it can.
    async fn keep_to_teams_etcd(&self) -> Result<()> {
        let ledger = Arc::new(Ledger::new(&self.file, 0, &self.admission.load)?);
        self.ledger.send_replace(Some(ledger.clone()));
        while self.is_listed() {
            self.sleep_unless_the_list_changes(WATCH_INTERVAL).await;
            if ledger.etcd.is_damaged.swap(false, Relaxed) {
                tracing::warn!("the ledger is damaged, so it is begun again");
                _ = ledger.etcd.apply(&[Op::Delete(Range::under(""))]).await;
            }
        }
        self.ledger.send_replace(None);
        Ok(())
    }

    /// The version of the list that this server has taken up, and whose servers alone its member lets in. etcd reads
    /// the authorities when it starts, and the revoked certificates only for a new connection.
    pub(super) fn members_version(&self) -> u32 {
        let (list, started_with) = (self.list(), lock(&self.member).started_with.clone());
        let earlier = started_with.filter(|it| {
            it.members.authorities != list.members.authorities
                || it.members.removed != list.members.removed
        });
        earlier.unwrap_or(list).members.version
    }

    /// Has etcd follow the `list`. The members start again to trust a new server or to shut a removed one out,
    /// one at a time so that etcd keeps its quorum.
    async fn follow_list(
        &self,
        list: &Members,
        members: &BTreeMap<usize, Etcd>,
        partners: Option<&BTreeMap<usize, Option<MemberState>>>,
        progress: &mut Progress,
        etcd: &mut Option<Child>,
    ) {
        let own = self.file.index();
        let mut before = partners.into_iter().flat_map(|it| it.range(..own));
        let is_next = self.members_version() < list.version
            && before.all(|(server, _)| progress.versions.get(server) >= Some(&list.version));
        progress.due_since = is_next.then(|| progress.due_since.unwrap_or_else(Instant::now));
        let is_well = |(&server, state): (&usize, &Option<MemberState>)| {
            list.newcomer == Some(server) || state.is_some_and(|it| it.has_quorum)
        };
        let are_well = partners.is_some_and(|it| it.iter().all(is_well));
        if progress.due_since.is_some_and(|it| are_well || it.elapsed() > MAX_WAIT_FOR_A_TURN) {
            self.leave_ledger(list, members, etcd).await;
        }
        // A server that was removed while it was away could not take its own member out.
        if progress.tidy_version < list.version && lock(&self.member).state.has_quorum {
            let staying = Vec::from_iter(peer_urls(list).into_values());
            if keep_only(&members[&own], &staying).await.is_ok() {
                progress.tidy_version = list.version;
            }
        }
        // Until its member is out, a removed server needs its certificate to take it out.
        let revoked = self.revoked();
        if progress.tidy_version >= list.version && progress.revoked != revoked {
            match revocation::write_list(&self.dir, &revoked) {
                Ok(()) => progress.revoked = revoked,
                Err(error) => self.note_trouble(format!("cannot revoke a certificate: {error}")),
            }
        }
    }

    /// Ends this server's member without costing the others their quorum. It first takes out of etcd
    /// the members of the servers that are away, which join afresh when they return, and then its own.
    async fn leave_ledger(
        &self,
        list: &Members,
        members: &BTreeMap<usize, Etcd>,
        etcd: &mut Option<Child>,
    ) {
        let up = self.ask_each(self.other_indices().collect(), &GetPeerStatus {}).await;
        let generation = lock(&self.member).state.generation;
        let mut voters =
            up.iter().filter(|it| it.1.member.has_quorum && it.1.member.generation == generation);
        if let Some(voter) = voters.find_map(|(index, _)| members.get(index)) {
            let urls = peer_urls(list).into_iter().filter(|(index, _)| up.contains_key(index));
            let others = Vec::from_iter(urls.map(|(_, url)| url));
            let (_, own) = self.file.own_addresses().etcd.expect("the server runs etcd");
            _ = keep_only(voter, &[&others[..], &[&own]].concat()).await;
            _ = keep_only(voter, &others).await;
        }
        self.stop_member(etcd).await;
    }

    /// What each server that answers says of its member, if this one is in touch with a majority.
    /// It notes in `versions` which list of servers each is working with.
    async fn ask_partners(
        &self,
        versions: &mut BTreeMap<usize, u32>,
    ) -> Option<BTreeMap<usize, Option<MemberState>>> {
        self.replica().check(self.uptime()).ok()?;
        let partners = Vec::from_iter(self.replica().fellows(self.uptime()));
        let ask = |index: usize| async move { (index, self.status_of(index).await) };
        let answers = join_all(partners.into_iter().map(ask)).await;
        versions.extend(
            answers.iter().filter_map(|(at, it)| Some((*at, it.as_ref()?.members_version))),
        );
        Some(
            answers
                .into_iter()
                .map(|(index, status)| (index, status.map(|it| it.member)))
                .collect(),
        )
    }

    async fn status_of(&self, index: usize) -> Option<PeerStatus> {
        self.client_of(index).ok()?.call_although_unhealthy(&GetPeerStatus {}).await.ok()
    }

    /// Finds out how this server's member is, and has it promoted if it is a learner that has caught
    /// up. Returns false if it should be replaced, because it has a damaged value.
    async fn examine_member(
        &self,
        members: &BTreeMap<usize, Etcd>,
        partners: Option<&BTreeMap<usize, Option<MemberState>>>,
    ) -> bool {
        let Ok(ledger) = self.ledger() else { return true };
        let (own, generation) = (&members[&self.file.index()], lock(&self.member).state.generation);
        let examine = async {
            let status = own.status().await?;
            let is_voter = |it: &MemberState| it.has_quorum && it.generation == generation;
            let mut voters =
                partners.into_iter().flatten().filter(|it| it.1.as_ref().is_some_and(is_voter));
            if let Some((&voter, _)) = voters.next().filter(|_| status.is_learner) {
                members[&voter].promote(status.id()).await?;
            }
            own.get(keys::RENDEZVOUS.into()).await.map(|_| status.is_leader())
        };
        let is_leader = timeout(QUORUM_DEADLINE, examine).await.ok().and_then(Result::ok);
        let mut member = lock(&self.member);
        member.state.has_quorum = is_leader.is_some();
        if is_leader.is_some() {
            (member.has_joined, member.learners_removed) = (true, 0);
        }
        member.is_leader = is_leader == Some(true);
        member.trouble.take_if(|_| is_leader.is_some());
        // Damage that is still there after a member has joined afresh is in the leader's database.
        let is_damaged = ledger.etcd.is_damaged.load(Relaxed);
        let is_damaged_again = is_damaged && member.damaged_in == generation;
        if !member.state.is_spoilt && (is_damaged_again || ledger.etcd.is_full.load(Relaxed)) {
            tracing::warn!("etcd is full or damaged, so a new one is founded");
            member.state.is_spoilt = true;
        }
        if is_damaged && !member.state.is_spoilt {
            tracing::warn!("its etcd member has a damaged value");
            member.damaged_in = generation;
            return false;
        }
        true
    }

    async fn found_ledger(&self, list: &Arc<ServerList>, after: u64) -> Result<Child> {
        // Its lower half is random, so that two servers never found the same generation.
        let generation = ((after >> 32) + 1) << 32 | u64::from(fastrand::u32(..));
        tracing::info!("founding a new ledger");
        let own = peer_urls(&list.members)[&self.file.index()];
        self.start_member(list, generation, |url| url == own, "new").await
    }

    /// Takes the place of this server's former member, as a learner. It has no vote until it has
    /// caught up.
    async fn join_ledger(
        &self,
        list: &Arc<ServerList>,
        generation: u64,
        etcd: &Etcd,
    ) -> Result<Child> {
        let (peers, own) = (peer_urls(&list.members), self.file.index());
        lock(&self.member).state.generation = Some(generation);
        for member in etcd.members().await? {
            let server = peers.iter().find(|it| member.peer_urls.contains(it.1)).map(|it| *it.0);
            let is_former = match server {
                Some(server) if server == own => true,
                // etcd allows one learner, so one that died half-way must go too.
                Some(server) if member.is_learner => {
                    let state = self.status_of(server).await.map(|status| status.member);
                    state.is_none_or(|state| state.generation != Some(generation))
                        || lock(&self.member).has_waited_for(server)
                }
                Some(_) => false,
                None => true,
            };
            if is_former {
                etcd.remove_member(&member.id).await?;
            }
        }
        let members = etcd.add_learner(peers[&own]).await?;
        tracing::info!("rejoining etcd as a new member");
        let is_member = |url: &String| members.iter().any(|member| member.peer_urls.contains(url));
        self.start_member(list, generation, is_member, "existing").await
    }

    async fn start_member(
        &self,
        list: &Arc<ServerList>,
        generation: u64,
        is_member: impl Fn(&String) -> bool,
        state: &str,
    ) -> Result<Child> {
        let data = self.dir.join("etcd/data");
        if data.exists() {
            tokio::fs::remove_dir_all(&data).await.at(&data)?;
        }
        crate::earlier::note_ledger_version(&self.dir)?;
        let peers = peer_urls(&list.members).into_iter().filter(|(_, url)| is_member(url));
        let peers = Vec::from_iter(peers.map(|(at, url)| format!("{}={url}", server_name(at))));
        let flags = [
            format!("--initial-cluster={}", peers.join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--initial-cluster-token={}{generation:x}", self.file.etcd.prefix),
        ];
        revocation::write_list(&self.dir, &self.revoked())?;
        let version = etcd_process::etcd_version()?;
        let child = etcd_process::start(&list.file, &self.dir, &data, version, &flags)?;
        let ledger = Ledger::new(&list.file, generation, &self.admission.load)?;
        let mut member = lock(&self.member);
        (member.pid, member.state.generation) = (child.id(), Some(generation));
        member.version = Some(version);
        (member.started_with, member.kept_out_by) = (Some(list.clone()), None);
        self.ledger.send_replace(Some(ledger.into()));
        Ok(child)
    }

    async fn stop_member(&self, etcd: &mut Option<Child>) {
        self.ledger.send_replace(None);
        {
            let mut member = lock(&self.member);
            (member.state, member.pid, member.is_leader, member.has_joined) = Default::default();
            member.started_with = None;
        }
        if let Some(mut child) = etcd.take() {
            _ = child.kill().await;
        }
    }

    pub(super) fn note_trouble(&self, trouble: String) {
        if lock(&self.member).trouble.replace(trouble.clone()).as_ref() != Some(&trouble) {
            tracing::warn!("{trouble}");
        }
    }
}

/// Whether server `own` is new, and must not join etcd yet. The others' members trust it only once they have been
/// started with the new list. So each of its `fellows` must have been heard with that, as `versions` records.
fn is_early(
    own: usize,
    members: &Members,
    mut fellows: impl Iterator<Item = usize>,
    versions: &BTreeMap<usize, u32>,
) -> bool {
    members.newcomer == Some(own)
        && fellows.any(|index| versions.get(&index).is_none_or(|&it| it < members.version))
}

/// A client for each server's member.
fn etcd_clients(list: &ServerList) -> Result<BTreeMap<usize, Etcd>> {
    let (http, prefix) = (list.file.http_for_etcd()?, &list.file.etcd.prefix);
    let urls =
        list.members.servers.iter().filter_map(|(&index, it)| Some((index, it.etcd.clone()?.0)));
    Ok(urls.map(|(index, url)| (index, Etcd::new(http.clone(), vec![url], prefix))).collect())
}

/// Removes from etcd every member that has none of these peer `urls`.
async fn keep_only(etcd: &Etcd, urls: &[&String]) -> Result<()> {
    for member in etcd.members().await? {
        if !urls.iter().any(|url| member.peer_urls.contains(url)) {
            etcd.remove_member(&member.id).await?;
        }
    }
    Ok(())
}

/// By server.
fn peer_urls(members: &Members) -> BTreeMap<usize, &String> {
    members.servers.iter().filter_map(|(&index, it)| Some((index, &it.etcd.as_ref()?.1))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_server_waits_for_a_fellow_that_has_an_earlier_list_or_has_not_said_which() {
        let members = Members { version: 2, newcomer: Some(3), ..Members::default() };
        let versions = BTreeMap::from([(0, 2), (1, 1)]);
        let waits = |own, fellow| is_early(own, &members, [0, fellow].into_iter(), &versions);
        assert_eq!([0, 1, 2].map(|fellow| waits(3, fellow)), [false, true, true]);
        assert!(!waits(2, 1));
    }
}
