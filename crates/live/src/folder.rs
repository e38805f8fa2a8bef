//! What a fabric keeps on one machine, and where.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use fabric_model::ids::NodeId;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};

use crate::checksum;

/// The run folder that `live down` writes.
pub(crate) const RECORD: &str = "record";
/// The file that has the entries of the event logs from which the record was made.
pub(crate) const RECORDED: &str = "recorded";
/// The file in a NIC's folder that says why messages may have been lost. Only a person removes it.
pub(crate) const WARNING_FILE: &str = "warning";

/// The folder that has an empty file for each host that is gone for good.
const GONE: &str = "gone";
/// An empty file that says that the fabric has got past its start.
const UNDER_WAY: &str = "locks/under-way";
const PLUGIN_FAILED: &str = "locks/plug-in-failed";
const UPGRADED: &str = "locks/upgraded";
const DREW_ID: &str = "locks/drew-id";
const ASKED_FOR_ID: &str = "locks/asked-for-id";

/// The folder given as `--dir`.
#[derive(Debug, Clone)]
pub struct Folder(PathBuf);

impl Folder {
    /// It need not exist yet.
    pub fn at(path: &Path) -> Result<Self> {
        Ok(Self(std::path::absolute(path)?))
    }

    pub(crate) fn root(&self) -> &Path {
        &self.0
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    /// Whether an upgrade was cut short after it had been committed.
    pub(crate) fn has_unfinished_upgrade(&self) -> bool {
        staged(&self.path(DIRECTORY)).exists() && !staged(&self.path(PLAN)).exists()
    }

    /// A node's disk.
    pub(crate) fn node(&self, id: NodeId) -> PathBuf {
        self.0.join("nodes").join(id.to_string())
    }

    /// Makes a node's folder if need be, and returns it. It holds clients' payloads, so it is closed to other
    /// users. So is `nodes`, for the sake of folders that are copied there.
    pub(crate) fn make_node_dir(&self, id: NodeId) -> Result<PathBuf> {
        for dir in [self.path("nodes"), self.node(id)] {
            fabric_durable::create_private_dir(&dir)
                .with_context(|| format!("cannot make {} a private folder", dir.display()))?;
        }
        Ok(self.node(id))
    }

    /// What a node's latest process has printed.
    pub(crate) fn log(&self, id: NodeId) -> PathBuf {
        self.node(id).join("log")
    }

    /// Writes a file that only its owner can read, whole or not at all, whatever the power does.
    pub(crate) fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let write = || {
            fabric_durable::create_dir_all(&self.0)?;
            fabric_durable::write_private(&self.path(name), bytes)
        };
        write().with_context(|| format!("cannot write {}", self.path(name).display()))
    }

    /// Refuses a folder without a plan in which a fabric of these `nodes` would replace something.
    pub(crate) fn ensure_unused(&self, nodes: impl Iterator<Item = NodeId>) -> Result<()> {
        let is_taken = |path: &PathBuf| path.symlink_metadata().is_ok();
        let mut paths = Vec::from([RECORD, RECORDED, LOAD_LEFT_OUT].map(|name| self.path(name)));
        // `workloads` is written first, so with it the others are of an `up` that was cut short.
        let workloads = fabric_records::read_plain(&self.path(WORKLOADS)).unwrap_or_default();
        if checksum::decode::<Vec<&[u8]>>(&workloads).is_none() {
            paths.extend([WORKLOADS, "origin", DIRECTORY, AGREED_ID].map(|name| self.path(name)));
        }
        // A node's folder may be an empty disk that was mounted there, or be back from a backup.
        for dir in nodes.map(|id| self.node(id)).filter(|dir| !dir.join(EVENT_LOG).exists()) {
            let entries = fs::read_dir(dir).into_iter().flatten().flatten();
            paths.extend(entries.map(|entry| entry.path()).filter(|path| !path.is_dir()));
        }
        // A node removes its marker from this folder when it starts. Markers are empty.
        let markers = fs::read_dir(self.path(GONE)).into_iter().flatten().flatten();
        let markers = markers.filter(|marker| marker.metadata().is_ok_and(|it| it.len() > 0));
        paths.extend(markers.map(|marker| marker.path()));
        match paths.into_iter().find(is_taken) {
            None => Ok(()),
            Some(path) => bail!(
                "{} is in the way of a new fabric; move it, or give another --dir",
                path.display()
            ),
        }
    }

    /// Makes the folder if need be, and waits until no other command is saving a plan or an id, or starting
    /// nodes in it. None does so for as long as this process keeps the file open.
    pub(crate) fn lock_for_starting(&self) -> Result<File> {
        let lock = || {
            fabric_durable::create_dir_all(&self.0)?;
            let folder = File::open(&self.0)?;
            folder.lock().map(|()| folder)
        };
        lock().with_context(|| format!("cannot write {}", self.0.display()))
    }

    /// Makes this process node `id`, for as long as it keeps the file open.
    pub(crate) fn claim(&self, id: NodeId) -> Result<File> {
        fs::create_dir_all(self.path("locks"))?;
        let lock = open(&self.lock(id))?;
        fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive)
            .with_context(|| format!("node {id} is running already"))?;
        self.unmark_gone(id)?;
        Ok(lock)
    }

    /// Says of these `hosts` whether the fabric `is_new`, so that no NIC can have run as any of them.
    pub(crate) fn set_unstarted(
        &self,
        hosts: impl Iterator<Item = NodeId>,
        is_new: bool,
    ) -> Result<()> {
        let mut markers = hosts.map(|host| self.unstarted_marker(host));
        if !is_new {
            return markers.filter(|path| path.exists()).try_for_each(|path| unmark(&path));
        }
        let locks = self.path("locks");
        fabric_durable::create_dir_all(&locks)
            .and_then(|()| markers.try_for_each(|path| File::create(path).map(drop)))
            .and_then(|()| fabric_durable::sync(&locks))
            .with_context(|| format!("cannot write {}", locks.display()))
    }

    /// Returns true for the first NIC that runs as `host` in a new fabric, and never again.
    pub(crate) fn take_unstarted_marker(&self, host: NodeId) -> Result<bool> {
        let path = self.unstarted_marker(host);
        if path.exists() { unmark(&path).map(|()| true) } else { Ok(false) }
    }

    fn unstarted_marker(&self, host: NodeId) -> PathBuf {
        self.lock(host).with_extension("unstarted")
    }

    /// Whether this machine has drawn the fabric's id, because no machine had one or had a node's folder.
    pub(crate) fn has_drawn_id(&self) -> bool {
        self.path(DREW_ID).exists()
    }

    pub(crate) fn set_has_drawn_id(&self, has_drawn_id: bool) -> Result<()> {
        if has_drawn_id { mark(&self.path(DREW_ID)) } else { unmark(&self.path(DREW_ID)) }
    }

    /// The file in which the NIC of `host` notes what its leaves know. It is outside that node's disk.
    pub(crate) fn leaf_cache(&self, host: NodeId) -> PathBuf {
        self.lock(host).with_extension("leaves")
    }

    /// The file that has the last epoch of the NIC of `host`. It stays when an operator accepts a loss.
    pub(crate) fn spent_epoch(&self, host: NodeId) -> PathBuf {
        self.lock(host).with_extension("epoch")
    }

    /// Whether the fabric is known to have got past its start, whatever has become of the nodes' disks.
    pub(crate) fn is_under_way(&self) -> bool {
        self.path(UNDER_WAY).exists()
    }

    pub(crate) fn mark_under_way(&self) -> Result<()> {
        if self.is_under_way() { Ok(()) } else { mark(&self.path(UNDER_WAY)) }
    }

    /// Whether an upgrade has left the rest of the scenario's load out, on this machine or on another,
    /// because the new build plans other messages than the fabric had.
    pub fn is_load_left_out(&self) -> bool {
        self.path(LOAD_LEFT_OUT).exists()
    }

    pub(crate) fn mark_load_left_out(&self) -> Result<()> {
        if self.is_load_left_out() { Ok(()) } else { mark(&self.path(LOAD_LEFT_OUT)) }
    }

    /// Whether another build made the fabric.
    pub(crate) fn was_upgraded(&self) -> bool {
        self.path(UPGRADED).exists()
    }

    pub(crate) fn mark_upgraded(&self) -> Result<()> {
        mark(&self.path(UPGRADED))
    }

    /// The file that lists the backups which an upgrade has taken from `host`, until its NIC has heard them.
    pub(crate) fn former_backups(&self, host: NodeId) -> PathBuf {
        self.lock(host).with_extension("former-backups")
    }

    /// Whether the fabric's present plug-in has ended a NIC on this machine.
    pub(crate) fn has_plugin_failed(&self) -> bool {
        self.path(PLUGIN_FAILED).exists()
    }

    pub(crate) fn mark_plugin_failed(&self) -> Result<()> {
        mark(&self.path(PLUGIN_FAILED))
    }

    pub(crate) fn unmark_plugin_failed(&self) -> Result<()> {
        unmark(&self.path(PLUGIN_FAILED))
    }

    /// Whether the first machine, which chooses a new fabric's id, has asked this folder for one.
    pub(crate) fn was_asked_for_id(&self) -> bool {
        self.path(ASKED_FOR_ID).exists()
    }

    pub(crate) fn mark_asked_for_id(&self) -> Result<()> {
        if self.was_asked_for_id() { Ok(()) } else { mark(&self.path(ASKED_FOR_ID)) }
    }

    /// Whether this folder was new when it joined a fabric that was under way, and no operator has
    /// said since that the process which was host `id` before is gone.
    pub(crate) fn is_replacement(&self, id: NodeId) -> bool {
        self.replacement_marker(id).exists()
    }

    pub(crate) fn mark_replacement(&self, id: NodeId) -> Result<()> {
        mark(&self.replacement_marker(id))
    }

    pub(crate) fn unmark_replacement(&self, id: NodeId) -> Result<()> {
        unmark(&self.replacement_marker(id))
    }

    fn replacement_marker(&self, id: NodeId) -> PathBuf {
        self.lock(id).with_extension("replaces")
    }

    /// The hosts that an operator has said are gone for good, and that have not returned since.
    pub(crate) fn gone_hosts(&self) -> BTreeSet<NodeId> {
        let markers = fs::read_dir(self.path(GONE)).into_iter().flatten().flatten();
        markers.filter_map(|marker| marker.file_name().to_str()?.parse().ok().map(NodeId)).collect()
    }

    pub(crate) fn mark_gone(&self, host: NodeId) -> Result<()> {
        mark(&self.path(GONE).join(host.to_string()))
    }

    pub(crate) fn unmark_gone(&self, host: NodeId) -> Result<()> {
        unmark(&self.path(GONE).join(host.to_string()))
    }

    /// The process that is node `id` now. The kernel says who holds the lock, so unlike a pid file
    /// this never names another process that has been given the same number.
    pub(crate) fn process(&self, id: NodeId) -> Option<Pid> {
        let lock = File::open(self.lock(id)).ok()?;
        fcntl_getlk(&lock, &Flock::from(FlockType::WriteLock)).ok()??.pid
    }

    /// Tells the nodes that all of them are being ended, for as long as this process keeps the file
    /// open. A lock needs no room on the disk, and does not outlast a command that is killed.
    pub(crate) fn announce_shutdown(&self) -> std::io::Result<File> {
        let plan = File::open(self.path(PLAN))?;
        fcntl_lock(&plan, FlockOperation::NonBlockingLockShared)?;
        Ok(plan)
    }

    /// Whether another process has called [`Self::announce_shutdown`], and still keeps its file.
    pub(crate) fn is_shutting_down(&self) -> bool {
        let Ok(plan) = File::open(self.path(PLAN)) else { return false };
        fcntl_getlk(&plan, &Flock::from(FlockType::WriteLock)).is_ok_and(|held| held.is_some())
    }

    /// Outside the node's disk, which may be wiped or swapped.
    fn lock(&self, id: NodeId) -> PathBuf {
        self.path("locks").join(id.to_string())
    }
}

/// Makes an empty file, and the folder that it is in.
fn mark(path: &Path) -> Result<()> {
    fabric_durable::create_dir_all(fabric_durable::folder_of(path))
        .and_then(|()| fabric_durable::write(path, &[]))
        .with_context(|| format!("cannot write {}", path.display()))
}

fn unmark(path: &Path) -> Result<()> {
    fabric_durable::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))
}

/// Opens a file to read and write, and makes it if need be.
pub(crate) fn open(path: &Path) -> Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
    file.with_context(|| format!("cannot open {}", path.display()))
}

pub(crate) const PLAN: &str = "plan";

/// The file that has each node's share of the scenario's load.
pub(crate) const WORKLOADS: &str = "workloads";

/// The file that has what clients need to know.
pub(crate) const DIRECTORY: &str = "fabric.json";

/// The empty file for which [`Folder::is_load_left_out`] looks.
pub(crate) const LOAD_LEFT_OUT: &str = "load-left-out";

/// The file that has the id of a fabric of several machines, once they have agreed on it.
pub(crate) const AGREED_ID: &str = "fabric-id";

pub(crate) const EVENT_LOG: &str = "diary";

/// The file in a node's folder that has the fingerprint of the plan with which the node last ran.
pub(crate) const FINGERPRINT_FILE: &str = "fingerprint";

pub(crate) const GUARD_FILE: &str = "marks";

/// The extension that a new file of an upgrade has until it takes the place of the old one.
pub(crate) const STAGED: &str = "staged-by-upgrade";

/// Where an upgrade writes the file that is to replace the one at `path`.
pub(crate) fn staged(path: &Path) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(format!(".{STAGED}"));
    name.into()
}

/// The id of the fabric whose node has used the folder `dir`, if the file says so and is intact.
pub(crate) fn fabric_id_in(dir: &Path) -> Option<u128> {
    let saved = std::fs::read(dir.join(GUARD_FILE)).ok()?;
    let mut halves = saved.chunks(checksum::NUMBER_BYTES).map(checksum::read_number);
    Some(u128::from(halves.next()??) | u128::from(halves.next()??) << 64)
}
