//! Runs this server's etcd member.
//!
//! Raft is safe only if a member never forgets what it has acknowledged, and a disk that was
//! restored cannot tell that it has. So whenever the others have a quorum, a member that starts
//! does not trust its log at all: it is removed, added as a learner, and promoted once it has
//! caught up. Only when they have none does it vote with its own log, and then every server's
//! [`high_water_marks`] must agree, and the [`election_gate`] must let it vote.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use super::election_gate;
use super::high_water_marks::{self, HighWaterMarks, Verdict};
use crate::ServerFile;
use crate::api::{GetLog, GetPeerStatus, Log, PeerStatus};
use crate::config::{listening_address, server_name};
use crate::error::{At, Kind, Result};
use crate::etcd::{Etcd, commit_whole_log, log_end};
use crate::process::{run_blocking, tied_to_this_thread};
use crate::server_client::ServerClient;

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
const KEEPS_FAILING: &str = "etcd keeps ending, and this server's log says why. If its data is \
    damaged, start the other servers: once they have a quorum, this one is made good. If they \
    cannot have one, see --last-survivor in docs/cluster.md";
const ETCD_FLAGS: [&str; 8] = [
    // A member that comes back from a partition must not depose a leader that is well.
    "--pre-vote=true",
    // The check delays every rejoin by 5 s, and guards against changes that are never made here.
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=2m",
    "--quota-backend-bytes=8589934592",
    // A learner replays at most about this many entries.
    "--snapshot-count=5000",
    "--logger=zap",
    "--log-level=warn",
];

pub(super) struct Member {
    file: ServerFile,
    /// The server's folder.
    dir: PathBuf,
    server_clients: Vec<ServerClient>,
    /// Each server's member, by index.
    members: Vec<Etcd>,
    peer_status: Mutex<PeerStatus>,
    /// How often etcd has given up since it last answered.
    failures: AtomicU32,
}

/// What the operator says of a server's disk. It holds for one start.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    /// Nothing: it may be old.
    Unverified,
    /// It is not old, so a majority of servers is enough to go on.
    Trusted,
    /// The others are lost for good: go on from this one's log alone.
    LastSurvivor,
}

/// How etcd is to start.
struct Start {
    flags: Vec<String>,
    /// For a learner, how much log there was when it was added.
    catch_up_to: u64,
}

impl Member {
    pub fn new(file: &ServerFile, dir: &Path, server_clients: Vec<ServerClient>) -> Result<Self> {
        let http = file.http_for_etcd()?;
        let member = |url: &String| Etcd::new(http.clone(), vec![url.clone()], &file.etcd.prefix);
        let members = file.etcd.endpoints.iter().map(member).collect();
        let (file, dir) = (file.clone(), dir.to_owned());
        let (peer_status, failures) = Default::default();
        let member = Self { file, dir, server_clients, members, peer_status, failures };
        member.lock().high_water_marks = member.high_water_marks_on_disk();
        Ok(member)
    }

    pub fn peer_status(&self) -> PeerStatus {
        self.lock().clone()
    }

    pub async fn log(&self) -> Result<Log> {
        let (dir, is_joining) = (self.log_dir(), self.joining_path().exists());
        let is_usable = self.has_log() && self.backoff().is_none();
        let end = run_blocking(move || if is_usable { log_end(&dir).at(&dir) } else { Ok(None) });
        Ok(Log { end: end.await?, is_joining })
    }

    /// Starts etcd, and again whenever it ends. It must be polled by the main thread.
    pub async fn supervise(&self, disk: Disk) -> Result<()> {
        if !self.file.runs_etcd() {
            return std::future::pending().await;
        }
        check_installed()?;
        let mut forced =
            (disk == Disk::LastSurvivor).then(|| self.as_last_survivor()).transpose()?;
        let mut is_first_try = true;
        loop {
            let start = match forced.take() {
                Some(start) => start,
                None => self.decide(is_first_try, disk).await,
            };
            self.lock().waiting_because = None;
            if let Err(error) = self.run_etcd(&start).await {
                tracing::warn!("{error}");
            }
            (self.lock().etcd_pid, is_first_try) = (None, false);
            sleep(HIGH_WATER_MARK_INTERVAL).await;
        }
    }

    async fn decide(&self, is_first_try: bool, disk: Disk) -> Start {
        let index = self.file.index();
        let is_trusted = match is_first_try {
            true => disk == Disk::Trusted,
            // Only etcd has ended, and this process remembers what the disk should say.
            false => self.high_water_marks_on_disk() == self.peer_status().high_water_marks,
        };
        let (mut could_elect_since, backoff_until) =
            (None, Instant::now() + self.backoff().unwrap_or_default());
        loop {
            let others = self.ask_others().await;
            let own =
                self.has_log().then(|| self.high_water_marks_on_disk().remove(&index).unwrap_or(0));
            let verdict = high_water_marks::judge(index, own, is_trusted, &others);
            let running = others.iter().flatten().filter(|it| it.etcd_pid.is_some()).count();
            let could_elect = 2 * running > self.server_clients.len();
            could_elect_since = could_elect.then(|| could_elect_since.unwrap_or(Instant::now()));
            let is_electing = could_elect_since.is_some_and(|at| at.elapsed() < TIME_TO_ELECT);
            if verdict == Verdict::Bootstrap && is_first_try {
                return self.with_first_members();
            }
            let why = match (self.quorum_of_others().await, verdict) {
                (Some(etcd), _) => match self.rejoin(etcd, &others).await {
                    Ok(start) => return start,
                    Err(error) => format!("cannot rejoin yet: {error}"),
                },
                (None, Verdict::Wait(why)) => why,
                (None, _) if is_electing => "the other servers are electing a leader".to_owned(),
                (None, _) if Instant::now() < backoff_until => KEEPS_FAILING.to_owned(),
                (None, _) if is_trusted => return self.with_first_members(),
                (None, _) => match self.must_wait().await {
                    Ok(None) => return self.with_first_members(),
                    Ok(Some(why)) => why,
                    Err(error) => format!("cannot compare the servers' logs: {error}"),
                },
            };
            if self.lock().waiting_because.replace(why.clone()).as_ref() != Some(&why) {
                tracing::warn!("waiting: {why}");
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// How long etcd is left alone, if its disk seems broken. A rejoin does not wait for that.
    fn backoff(&self) -> Option<Duration> {
        let failures = self.failures.load(Relaxed);
        let backoff = MAX_BACKOFF.min(Duration::from_secs(failures.into()));
        (failures >= FAILURES_OF_A_BROKEN_DISK).then_some(backoff)
    }

    async fn must_wait(&self) -> Result<Option<String>> {
        let logs = try_join_all(
            self.server_clients.iter().map(|server_client| server_client.call(&GetLog {})),
        )
        .await?;
        let all = try_join_all(
            self.server_clients.iter().map(|server_client| server_client.call(&GetPeerStatus {})),
        )
        .await?;
        Ok(election_gate::must_wait(self.file.index(), &all, &logs))
    }

    /// etcd ignores these flags if it has a log.
    fn with_first_members(&self) -> Start {
        tracing::info!(
            "starting etcd with {} log",
            if self.has_log() { "its own" } else { "a new" }
        );
        Start { flags: vec![self.initial_cluster(|_| true)], catch_up_to: 0 }
    }

    fn as_last_survivor(&self) -> Result<Start> {
        if !self.has_log() {
            return Err(Kind::Invalid.because("this server has no log to go on from"));
        }
        commit_whole_log(&self.log_dir()).at(&self.log_dir())?;
        let mut start = self.with_first_members();
        start.flags.push("--force-new-cluster".into());
        Ok(start)
    }

    async fn rejoin(&self, etcd: &Etcd, others: &[Option<PeerStatus>]) -> Result<Start> {
        let (peers, own_url) = (&self.file.etcd.peers, &self.file.etcd.peers[self.file.index()]);
        let running = self
            .others()
            .zip(others)
            .filter(|(_, it)| matches!(it, Some(PeerStatus { etcd_pid: Some(_), .. })));
        let running: Vec<_> = running.map(|(index, _)| &peers[index]).collect();
        save(self.joining_path(), Vec::new()).await?;
        for member in etcd.members().await? {
            // etcd allows one learner, so one that died half-way must go too.
            let is_dead_learner = member.is_learner && !running.contains(&&member.peer_urls[0]);
            if member.peer_urls.contains(own_url) || is_dead_learner {
                etcd.remove_member(&member.id).await?;
            }
        }
        // Only now: until it is removed, the others may yet need this log for a quorum.
        self.record(|high_water_marks| _ = high_water_marks.remove(&self.file.index())).await?;
        if self.data_dir().exists() {
            fs::remove_dir_all(self.data_dir()).at(&self.dir)?;
        }
        let members = etcd.add_learner(own_url).await?;
        tracing::info!("rejoining etcd as a new member");
        let is_member = |url: &String| members.iter().any(|member| member.peer_urls.contains(url));
        let flags =
            vec![self.initial_cluster(is_member), "--initial-cluster-state=existing".into()];
        Ok(Start { flags, catch_up_to: etcd.status().await?.raft_index })
    }

    async fn run_etcd(&self, start: &Start) -> Result<()> {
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
                let is_voting = self.monitor(start).await.unwrap_or(false);
                sleep(if is_voting { HIGH_WATER_MARK_INTERVAL } else { RETRY_AFTER }).await;
            }
        };
        let ended = tokio::select! { ended = etcd.wait() => ended.at(Path::new("etcd"))?, never = monitor => never };
        // Being killed says nothing of its disk.
        self.failures.fetch_add(ended.code().is_some().into(), Relaxed);
        Err(Kind::Local.because(format!("etcd ended: {ended}")))
    }

    /// Keeps the high-water marks, and promotes a learner that has caught up. Says whether it votes.
    async fn monitor(&self, start: &Start) -> Result<bool> {
        let index = self.file.index();
        let (status, others) = tokio::join!(self.members[index].status(), self.ask_others());
        let status = status.ok().filter(|status| status.raft_index >= start.catch_up_to);
        self.lock().is_leader = status.as_ref().is_some_and(|status| status.is_leader());
        self.record(|high_water_marks| {
            others.iter().flatten().for_each(|other| {
                high_water_marks::merge(high_water_marks, index, &other.high_water_marks)
            });
            status.iter().for_each(|status| {
                high_water_marks::raise(high_water_marks, index, status.raft_index)
            });
        })
        .await?;
        let Some(status) = status else { return Ok(false) };
        self.failures.store(0, Relaxed);
        if !status.is_learner {
            _ = fs::remove_file(self.joining_path());
        } else if let Some(etcd) = self.quorum_of_others().await {
            etcd.promote(status.id()).await?;
        }
        Ok(!status.is_learner)
    }

    /// Changes the high-water marks on disk, and only then those that others are told.
    async fn record(&self, change: impl FnOnce(&mut HighWaterMarks)) -> Result<()> {
        let mut high_water_marks = self.peer_status().high_water_marks;
        change(&mut high_water_marks);
        if high_water_marks != self.high_water_marks_on_disk() {
            save(
                self.high_water_marks_path(),
                serde_json::to_vec(&high_water_marks).at(&self.dir)?,
            )
            .await?;
        }
        self.lock().high_water_marks = high_water_marks;
        Ok(())
    }

    /// One of the others, if it can make a linearizable read.
    async fn quorum_of_others(&self) -> Option<&Etcd> {
        let read =
            |etcd| Box::pin(async move { Etcd::get(etcd, "quorum".into()).await.map(|_| etcd) });
        let reads: Vec<_> = self.others().map(|index| read(&self.members[index])).collect();
        let first = (!reads.is_empty()).then(|| futures_util::future::select_ok(reads))?;
        Some(timeout(QUORUM_DEADLINE, first).await.ok()?.ok()?.0)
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
            format!("--data-dir={}", self.data_dir().display()),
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

    fn data_dir(&self) -> PathBuf {
        self.dir.join("etcd/data")
    }

    /// Beside the log, so that whatever rolls back one rolls back the other.
    fn high_water_marks_path(&self) -> PathBuf {
        self.dir.join("etcd/marks.json")
    }

    /// It is there from before the member is removed until it has a vote again.
    fn joining_path(&self) -> PathBuf {
        self.dir.join("etcd/joining")
    }

    fn log_dir(&self) -> PathBuf {
        self.data_dir().join("member/wal")
    }

    fn has_log(&self) -> bool {
        self.log_dir().exists()
    }

    fn high_water_marks_on_disk(&self) -> HighWaterMarks {
        serde_json::from_slice(&fs::read(self.high_water_marks_path()).unwrap_or_default())
            .unwrap_or_default()
    }

    fn lock(&self) -> MutexGuard<'_, PeerStatus> {
        self.peer_status.lock().expect("nothing panics while it is locked")
    }
}

/// Writes a file so that it outlasts a power loss.
async fn save(path: PathBuf, bytes: Vec<u8>) -> Result<()> {
    run_blocking(move || {
        let dir = path.parent().expect("it is in etcd's folder");
        fabric_durable::create_dir_all(dir).at(dir)?;
        fabric_durable::write_private(&path, &bytes).at(&path)
    })
    .await
}

pub(crate) fn check_installed() -> Result<()> {
    let found = std::process::Command::new("etcd").arg("--version").output();
    let advice = "install etcd 3.4 or later, as with `apt install etcd-server`";
    found
        .map(drop)
        .map_err(|error| Kind::Invalid.because(format!("cannot run etcd: {error}; {advice}")))
}
