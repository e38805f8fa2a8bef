//! Runs this server's etcd member.
//!
//! Raft is safe only if a member never forgets what it has acknowledged, and a disk that was
//! restored cannot tell that it has. So whenever the others have a quorum, a member that starts
//! does not trust its log at all: it is removed, added as a learner, and promoted once it has
//! caught up. Only when they have none, or their databases differ, does it vote with its own log.
//! Every server's [`high_water_marks`] must then agree, and the [`election_gate`] must let it vote. Its
//! data is checked first, and the logs' [`histories`] are compared. Its server answers only when it
//! is in [`agreement`] with the others. The [`watchdog`] ends an etcd that is of no use, and a
//! [`rescue`] goes on when no quorum is possible.

mod agreement;
mod folder;
mod histories;
mod rescue;
mod watchdog;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use super::election_gate;
use super::high_water_marks::{self, Marks, Verdict};
use crate::ServerFile;
use crate::api::{GetLog, GetPeerStatus, Log, PeerStatus};
use crate::config::{listening_address, server_name};
use crate::error::{At, Kind, Result};
use crate::etcd::{Etcd, log_end};
use crate::process::{run_blocking, tied_to_this_thread};
use crate::server_client::ServerClient;
use folder::{Checked, Folder};
use histories::{Histories, is_suspect};
use watchdog::Ending;

/// Nothing is there. A linearizable read of it shows that a member is part of a quorum.
const QUORUM_KEY: &str = "quorum";
const HIGH_WATER_MARK_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const QUORUM_DEADLINE: Duration = Duration::from_secs(1);
/// If enough of the others' members are running, they get this long to elect a leader.
const TIME_TO_ELECT: Duration = Duration::from_secs(5);
/// One may be only a port that the last etcd has yet to let go of.
const FAILURES_OF_A_BROKEN_DISK: u32 = 3;
/// Such a disk is tried again after a second for each failure, up to this long. Whatever is wrong
/// may pass, and work must then resume within 15 s.
const MAX_BACKOFF: Duration = Duration::from_secs(10);
const KEEPS_FAILING: &str = "etcd keeps ending or cannot start, and this server's log says why. If \
    its data is damaged, start the other servers: once they have a quorum, this one is made good. \
    If they cannot have one, see --last-survivor in docs/cluster.md";
const FALSE_QUORUM: &str = "a member of another history has yet to end";
/// A learner replays at most about this many entries. Beyond them it is sent the leader's database.
const ENTRIES_PER_SNAPSHOT: u64 = 5000;
const ETCD_FLAGS: [&str; 7] = [
    // A member that comes back from a partition must not depose a leader that is well.
    "--pre-vote=true",
    // The check delays every rejoin by 5 s, and guards against changes that are never made here.
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=2m",
    "--quota-backend-bytes=8589934592",
    "--logger=zap",
    "--log-level=warn",
];

pub(super) struct Member {
    file: ServerFile,
    /// The server's folder.
    dir: PathBuf,
    folder: Folder,
    server_clients: Vec<ServerClient>,
    /// Each server's member, by index.
    members: Vec<Etcd>,
    /// All but the marks, which the folder keeps.
    peer_status: Mutex<PeerStatus>,
    /// How often etcd has given up, or its data has failed its check, since it last answered.
    failures: AtomicU32,
    /// How often it was ended for its silence since then.
    hangs: AtomicU32,
}

/// What the operator says of a server's disk. It holds for one start.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    /// Nothing: it may be old.
    Unverified,
    /// It is not old, so a majority of servers is enough to go on.
    Trusted,
    /// The others are lost for good: go on from this one alone.
    LastSurvivor,
}

/// How etcd is to start.
struct Start {
    flags: Vec<String>,
    origin: Origin,
    /// For a learner, how much log there was when it was added.
    catch_up_to: u64,
}

/// Where a member that starts gets its ledger from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    /// Its own log, or none if the whole cluster is new.
    OwnLog,
    /// The others' quorum, which it rejoins.
    Others,
    /// Its own log, with every other member removed.
    ForcedLog,
    /// Nowhere: it is the only member of an empty ledger.
    NewLedger,
}

/// A server whose member is part of a quorum.
#[derive(Clone, Copy)]
struct Quorum {
    server: usize,
    generation: u64,
}

impl Member {
    pub fn new(file: &ServerFile, dir: &Path, server_clients: Vec<ServerClient>) -> Result<Self> {
        let http = file.http_for_etcd()?;
        let member = |url: &String| Etcd::new(http.clone(), vec![url.clone()], &file.etcd.prefix);
        let members = file.etcd.endpoints.iter().map(member).collect();
        let (file, dir, folder) = (file.clone(), dir.to_owned(), Folder::open(dir.join("etcd")));
        let had_files = crate::store::has_files(&dir.join("store"));
        let peer_status = Mutex::new(PeerStatus { had_files, ..PeerStatus::default() });
        let (failures, hangs) = Default::default();
        Ok(Self { file, dir, folder, server_clients, members, peer_status, failures, hangs })
    }

    pub fn peer_status(&self) -> PeerStatus {
        // A rescue ends after its marks are recorded, so these are read in the other order.
        let peer_status = self.lock().clone();
        let Marks { generation, high_water_marks } = self.folder.marks();
        PeerStatus { generation, high_water_marks, ..peer_status }
    }

    pub async fn log(&self) -> Result<Log> {
        let (data, is_joining) = (self.folder.data(), self.folder.is_joining());
        let (dir, is_usable) = (data.log_dir(), data.has_log() && self.backoff().is_none());
        let end = run_blocking(move || if is_usable { log_end(&dir).at(&dir) } else { Ok(None) });
        Ok(Log { end: end.await?, is_joining, has_log_aside: self.folder.aside().has_log() })
    }

    /// Starts etcd, and again whenever it ends. It must be polled by the main thread. `ledger` is
    /// the client through which this server reads its member.
    pub async fn supervise(&self, disk: Disk, ledger: &Etcd) -> Result<()> {
        if !self.file.runs_etcd() {
            return std::future::pending().await;
        }
        self.lock().is_rescuing = disk == Disk::LastSurvivor;
        check_installed()?;
        let mut start = match disk {
            Disk::LastSurvivor => self.as_last_survivor().await?,
            _ => self.decide(None, disk).await,
        };
        let mut is_rescue_asked_for = disk == Disk::LastSurvivor;
        let mut failed_rejoins = 0_u32;
        loop {
            self.lock().waiting_because = None;
            let ending = self.run_etcd(&start, ledger).await;
            let ending = ending.unwrap_or_else(|error| Ending::Exit(error.message));
            if let Ending::Exit(why) | Ending::Failure(why) = &ending {
                tracing::warn!("{why}");
            }
            self.lock().etcd_pid = None;
            let is_learner = start.origin == Origin::Others && self.folder.is_joining();
            failed_rejoins = if is_learner { failed_rejoins + 1 } else { 0 };
            // Ever more rarely, since the fault may be this server's own.
            if failed_rejoins > 1 && failed_rejoins.is_power_of_two() {
                _ = self.change_leader().await.inspect_err(|error| tracing::warn!("{error}"));
            }
            sleep(HIGH_WATER_MARK_INTERVAL).await;
            is_rescue_asked_for &= self.lock().is_rescuing;
            let rescue = match ending {
                _ if is_rescue_asked_for => Some(self.retry_rescue(start).await?),
                Ending::Stranded => {
                    self.as_only_voter().await.inspect_err(|error| tracing::warn!("{error}")).ok()
                }
                Ending::Exit(_) | Ending::Failure(_) => None,
            };
            self.lock().is_rescuing = rescue.is_some();
            start = match rescue {
                Some(start) => start,
                None => self.decide(Some(&ending), disk).await,
            };
        }
    }

    async fn decide(&self, ending: Option<&Ending>, disk: Disk) -> Start {
        let (index, is_first_try) = (self.file.index(), ending.is_none());
        // On a later try only etcd has ended, and this process remembers what the disk should say.
        let is_trusted =
            if is_first_try { disk == Disk::Trusted } else { self.folder.is_as_left().await };
        let (mut could_elect_since, mut is_checked) = (None, false);
        let mut backoff_until = Instant::now() + self.backoff().unwrap_or_default();
        let mut histories = Histories::default();
        loop {
            let (mut others, marks) = (self.ask_others().await, self.folder.marks_on_disk());
            let has_log = self.folder.data().has_log();
            let own = has_log.then(|| marks.of(index));
            let verdict =
                high_water_marks::judge(index, marks.generation, own, is_trusted, &others);
            let could_elect = self.could_elect(&others);
            could_elect_since = could_elect.then(|| could_elect_since.unwrap_or(Instant::now()));
            let is_electing = could_elect_since.is_some_and(|at| at.elapsed() < TIME_TO_ELECT);
            let had_files = self.lock().had_files || others.iter().flatten().any(|it| it.had_files);
            if verdict == Verdict::Bootstrap && is_first_try && !had_files {
                return self.with_first_members();
            }
            let may_be_witness = ending.is_none_or(Ending::is_exit) && !histories.any_differs();
            let quorum = self.quorum_to_rejoin(&others, may_be_witness).await;
            let mut is_split = false;
            if let Some(quorum) = quorum.filter(|_| !could_elect) {
                // It may count on a server that has only just woken, with another history.
                others = self.ask_others().await;
                is_split = has_log && self.may_count_on_another_history(quorum, &others).await;
            }
            if quorum.is_none() && has_log && !is_checked && Instant::now() >= backoff_until {
                if let Err(error) = self.check_data().await {
                    tracing::warn!("etcd's data is damaged: {error}");
                    self.failures.fetch_add(1, Relaxed);
                    backoff_until = Instant::now() + self.backoff().unwrap_or_default();
                } else {
                    is_checked = true;
                    continue;
                }
            }
            let is_in_doubt =
                if quorum.is_some() { others.iter().flatten().any(is_suspect) } else { is_checked };
            histories = match has_log && is_in_doubt {
                true => self.compare_histories(marks.generation, &others, &histories).await,
                false => Histories::default(),
            };
            let verdict = histories.judge(index, &marks, own, is_trusted, &others);
            let is_broken = Instant::now() < backoff_until || has_log && !is_checked;
            // An operator's word spares the wait for a silent server, and not for a longer log.
            let skips_gate = is_trusted && (!is_first_try || others.iter().any(Option::is_none));
            let is_false = is_split || histories.is_quorum_false(&marks, others.len() + 1);
            let why = match (quorum, verdict) {
                (Some(_), _) if is_false => FALSE_QUORUM.to_owned(),
                (Some(quorum), _) => match self.rejoin(quorum, &others).await {
                    Ok(start) => return start,
                    Err(error) => format!("cannot rejoin yet: {error}"),
                },
                (None, Verdict::Wait(why)) => why,
                (None, Verdict::Bootstrap) if had_files => match self.replace_lost_ledger().await {
                    Ok(start) => return start,
                    Err(error) => error.message,
                },
                (None, _) if is_electing => "the other servers are electing a leader".to_owned(),
                (None, _) if is_broken => KEEPS_FAILING.to_owned(),
                (None, _) if skips_gate && is_first_try => return self.in_a_new_term().await,
                (None, _) if skips_gate => return self.with_first_members(),
                (None, _) => match self.must_wait_at_gate(&histories).await {
                    Some(why) => why,
                    None => return self.with_first_members(),
                },
            };
            self.wait_because(why).await;
        }
    }

    async fn wait_because(&self, why: String) {
        if self.lock().waiting_because.replace(why.clone()).as_ref() != Some(&why) {
            tracing::warn!("waiting: {why}");
        }
        sleep(RETRY_AFTER).await;
    }

    /// Whether enough of the others' members are running to elect a leader.
    fn could_elect(&self, others: &[Option<PeerStatus>]) -> bool {
        let running = others.iter().flatten().filter(|it| it.etcd_pid.is_some()).count();
        2 * running > self.server_clients.len()
    }

    /// Asks the [`election_gate`]. The marks and the logs of another history say nothing of this one.
    async fn must_wait_at_gate(&self, histories: &Histories) -> Option<String> {
        let (mut all, mut logs) = match self.ask_all().await {
            Ok(answers) => answers,
            Err(error) => return Some(format!("cannot compare the servers' logs: {error}")),
        };
        histories.leave_out_others(&mut all, &mut logs);
        election_gate::must_wait(self.file.index(), &all, &logs)
    }

    async fn check_data(&self) -> Result<Checked> {
        let own_mark = self.folder.marks_on_disk().of(self.file.index());
        self.folder.data().check(&self.file.etcd.prefix, own_mark).await
    }

    /// How long etcd is left alone, if its disk seems broken. A rejoin does not wait for that.
    fn backoff(&self) -> Option<Duration> {
        let failures = self.failures.load(Relaxed);
        let backoff = MAX_BACKOFF.min(Duration::from_secs(failures.into()));
        (failures >= FAILURES_OF_A_BROKEN_DISK).then_some(backoff)
    }

    /// Every server's status and log, by index.
    async fn ask_all(&self) -> Result<(Vec<PeerStatus>, Vec<Log>)> {
        let logs = try_join_all(
            self.server_clients.iter().map(|server_client| server_client.call(&GetLog {})),
        )
        .await?;
        let all = try_join_all(
            self.server_clients.iter().map(|server_client| server_client.call(&GetPeerStatus {})),
        )
        .await?;
        Ok((all, logs))
    }

    /// etcd ignores these flags if it has a log.
    fn with_first_members(&self) -> Start {
        tracing::info!(
            "starting etcd with {} log",
            if self.folder.data().has_log() { "its own" } else { "a new" }
        );
        let flags = vec![self.initial_cluster(|_| true)];
        Start { flags, origin: Origin::OwnLog, catch_up_to: 0 }
    }

    async fn rejoin(&self, quorum: Quorum, others: &[Option<PeerStatus>]) -> Result<Start> {
        let (peers, own_url) = (&self.file.etcd.peers, &self.file.etcd.peers[self.file.index()]);
        let running = self
            .others()
            .zip(others)
            .filter(|(_, it)| matches!(it, Some(PeerStatus { etcd_pid: Some(_), .. })));
        let running: Vec<_> = running.map(|(index, _)| &peers[index]).collect();
        let etcd = &self.members[quorum.server];
        // A learner's own mark is first recorded when it has caught up.
        let was_catching_up = self.folder.is_joining()
            && self.folder.aside().has_log()
            && self.folder.marks().of(self.file.index()) == 0;
        self.folder.begin_joining().await?;
        for member in etcd.members().await? {
            // etcd allows one learner, so one that died half-way must go too.
            let is_dead_learner = member.is_learner && !running.contains(&&member.peer_urls[0]);
            if member.peer_urls.contains(own_url) || is_dead_learner {
                etcd.remove_member(&member.id).await?;
            }
        }
        // Only now: until it is removed, the others may yet need this log for a quorum.
        match was_catching_up {
            true => self.folder.discard_data().await?,
            false => self.folder.set_data_aside().await?,
        }
        self.folder.make_room_for_data().await?;
        // The marks that it had may be those of a history that the quorum does not share.
        let mut marks = Marks { generation: quorum.generation, ..Marks::default() };
        marks.merge(self.file.index(), others);
        self.folder.record(|old| *old = marks).await?;
        let members = etcd.add_learner(own_url).await?;
        tracing::info!("rejoining etcd as a new member");
        let is_member = |url: &String| members.iter().any(|member| member.peer_urls.contains(url));
        let flags =
            vec![self.initial_cluster(is_member), "--initial-cluster-state=existing".into()];
        Ok(Start { flags, origin: Origin::Others, catch_up_to: etcd.status().await?.raft_index })
    }

    /// A learner is sent the leader's database, with any damage in revisions that the leader no
    /// longer reads. A compaction removes those within minutes, and another leader helps at once.
    async fn change_leader(&self) -> Result<()> {
        let mut others = self.others().zip(self.ask_others().await);
        let leader = others.find(|(_, status)| status.as_ref().is_some_and(|it| it.is_leader));
        let Some((leader, _)) = leader else { return Ok(()) };
        let (etcd, url) = (&self.members[leader], &self.file.etcd.peers[leader]);
        let mut voters = etcd.members().await?;
        voters.retain(|it| !it.is_learner && !it.peer_urls.contains(url));
        let Some(next) = fastrand::choice(voters) else { return Ok(()) };
        tracing::warn!("rejoining keeps failing, so {} is asked not to lead", server_name(leader));
        etcd.hand_leadership_to(&next.id).await
    }

    async fn run_etcd(&self, start: &Start, ledger: &Etcd) -> Result<Ending> {
        let mut command = tied_to_this_thread("etcd");
        command.args(ETCD_FLAGS).args(self.own_flags()?).args(&start.flags);
        // Debian's settings for its own service must not leak in.
        let inherited = std::env::vars_os().map(|(name, _)| name);
        inherited.filter(|name| name.to_string_lossy().starts_with("ETCD_")).for_each(|name| {
            command.env_remove(name);
        });
        command.env("NO_PROXY", "*");
        if cfg!(target_arch = "aarch64") {
            command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
        }
        let mut etcd = tokio::process::Command::from(command);
        let mut etcd = etcd.kill_on_drop(true).spawn().at(Path::new("etcd"))?;
        self.lock().etcd_pid = etcd.id();
        let monitor = async {
            loop {
                let is_voting = self.monitor(start, ledger).await.unwrap_or(false);
                sleep(if is_voting { HIGH_WATER_MARK_INTERVAL } else { RETRY_AFTER }).await;
            }
        };
        let ending = tokio::select! {
            biased;
            ending = self.watch_over(start, ledger) => ending,
            ended = etcd.wait() => {
                let ended = ended.at(Path::new("etcd"))?;
                // Being killed says nothing of its disk. Nor does the clean end of a member whose
                // rejoin was cut short, when it learns that it has been removed.
                let was_removed = ended.success() && self.folder.is_joining();
                self.failures.fetch_add((ended.code().is_some() && !was_removed).into(), Relaxed);
                return Ok(Ending::Exit(format!("etcd ended: {ended}")));
            }
            never = monitor => never,
        };
        etcd.kill().await.at(Path::new("etcd")).map(|()| ending)
    }

    /// Keeps the high-water marks, and promotes a learner that has caught up. Says whether it votes.
    async fn monitor(&self, start: &Start, ledger: &Etcd) -> Result<bool> {
        let index = self.file.index();
        let (status, others) = tokio::join!(self.members[index].status(), self.ask_others());
        let status = status.ok().filter(|status| status.applied_index >= start.catch_up_to);
        self.lock().is_leader = status.as_ref().is_some_and(|status| status.is_leader());
        // A rescue is done once its member answers, which it does only with a quorum.
        let is_rescue_done = status.is_some() && self.lock().is_rescuing;
        if let Some(status) = status.as_ref().filter(|_| is_rescue_done) {
            self.take_own_address(status.id()).await?;
        }
        let change = |marks: &mut Marks| {
            if is_rescue_done {
                *marks = marks.next_generation(self.folder.latest_generation(), &others);
            }
            marks.merge(index, &others);
            status.iter().for_each(|status| marks.raise(index, status.applied_index));
        };
        self.folder.record(change).await?;
        let Some(status) = status else { return Ok(false) };
        self.lock().is_rescuing = false;
        self.failures.store(0, Relaxed);
        self.hangs.store(0, Relaxed);
        if !status.is_learner {
            self.folder.end_joining();
        } else if let Some(quorum) = self.quorum_of_others(&others).await {
            // It may have been sent a copy of a leader's damaged database.
            ledger.verify_own_copy().await?;
            let rest = self.others().zip(&others).filter(|&(server, status)| {
                let is_alike = status.as_ref().is_none_or(|it| it.generation == quorum.generation);
                server != quorum.server && is_alike
            });
            let servers = std::iter::once(quorum.server).chain(rest.map(|(server, _)| server));
            ledger.verify_key_count(&Vec::from_iter(servers.map(|it| &self.members[it]))).await?;
            self.members[quorum.server].promote(status.id()).await?;
        }
        Ok(!status.is_learner)
    }

    /// A member that is needed as a witness starts as if the `others` had no quorum.
    async fn quorum_to_rejoin(
        &self,
        others: &[Option<PeerStatus>],
        may_be_witness: bool,
    ) -> Option<Quorum> {
        let quorum = self.quorum_of_others(others).await?;
        let is_witness = may_be_witness && self.is_needed_as_witness(quorum, others).await;
        if is_witness {
            // It has its vote, and the election gate must count it.
            self.folder.end_joining();
        }
        (!is_witness).then_some(quorum)
    }

    /// One of the `others` that can make a linearizable read, of the latest generation that has one.
    async fn quorum_of_others(&self, others: &[Option<PeerStatus>]) -> Option<Quorum> {
        let candidates = self.others().zip(others).filter_map(|(server, status)| {
            let status = status.as_ref().filter(|it| it.etcd_pid.is_some() && !it.is_rescuing)?;
            Some(Quorum { server, generation: status.generation })
        });
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_by_key(|it| std::cmp::Reverse(it.generation));
        for candidates in candidates.chunk_by(|a, b| a.generation == b.generation) {
            let read = |it: Quorum| {
                Box::pin(async move { self.has_quorum(it.server).await.then_some(it).ok_or(()) })
            };
            let first = futures_util::future::select_ok(candidates.iter().copied().map(read));
            if let Ok((quorum, _)) = first.await {
                return Some(quorum);
            }
        }
        None
    }

    async fn has_quorum(&self, server: usize) -> bool {
        let read = timeout(QUORUM_DEADLINE, self.members[server].get(QUORUM_KEY.into()));
        matches!(read.await, Ok(Ok(_)))
    }

    async fn ask_others(&self) -> Vec<Option<PeerStatus>> {
        let ask = |index: usize| async move {
            self.server_clients[index].call(&GetPeerStatus {}).await.ok()
        };
        join_all(self.others().map(ask)).await
    }

    fn own_flags(&self) -> Result<Vec<String>> {
        let (index, settings) = (self.file.index(), &self.file.etcd);
        let (client, peer) = (&settings.endpoints[index], &settings.peers[index]);
        let keys = self.file.keys_for_etcd();
        let scheme = if let (Some(_), Some(_)) = keys { "https" } else { "http" };
        let mut flags = vec![
            format!("--name={}", server_name(index)),
            format!("--data-dir={}", self.folder.data().0.display()),
            format!("--snapshot-count={ENTRIES_PER_SNAPSHOT}"),
            format!("--initial-cluster-token={}", settings.prefix),
            format!("--advertise-client-urls={client}"),
            format!("--initial-advertise-peer-urls={peer}"),
            format!("--listen-client-urls={scheme}://{}", listening_address(client)),
            format!("--listen-peer-urls={scheme}://{}", listening_address(peer)),
        ];
        let (Some(authority), Some(pair)) = keys else {
            return Ok(flags);
        };
        let files = [("cert", &*pair.certificate), ("key", &pair.key), ("trusted-ca", authority)];
        for (what, pem) in files {
            let path = self.dir.join(format!("{what}.pem"));
            fabric_durable::write_private(&path, pem.as_bytes()).at(&path)?;
            flags.extend(
                ["", "peer-"].map(|port| format!("--{port}{what}-file={}", path.display())),
            );
        }
        // Only servers have certificates. One with several addresses may call from any of them.
        // Naming an authority is what makes etcd require one of its clients. With
        // `client-cert-auth` as well, it logs a warning for every request.
        let checks = ["peer-client-cert-auth", "experimental-peer-skip-client-san-verification"];
        Ok(flags.into_iter().chain(checks.map(|check| format!("--{check}"))).collect())
    }

    fn initial_cluster(&self, is_member: impl Fn(&String) -> bool) -> String {
        let peers = self.file.etcd.peers.iter().enumerate().filter(|(_, url)| is_member(url));
        let peers: Vec<_> = peers.map(|(at, url)| format!("{}={url}", server_name(at))).collect();
        format!("--initial-cluster={}", peers.join(","))
    }

    fn others(&self) -> impl Iterator<Item = usize> {
        (0..self.server_clients.len()).filter(|&index| index != self.file.index())
    }

    fn lock(&self) -> MutexGuard<'_, PeerStatus> {
        self.peer_status.lock().expect("nothing panics while it is locked")
    }
}

pub(crate) fn check_installed() -> Result<()> {
    let found = std::process::Command::new("etcd").arg("--version").output();
    let advice = "install etcd 3.4 or later, as with `apt install etcd-server`";
    found
        .map(drop)
        .map_err(|error| Kind::Invalid.because(format!("cannot run etcd: {error}; {advice}")))
}
