//! After an upgrade, a NIC asks the backups that an earlier build had chosen for it.
//!
//! One of them may have the only copy of its journal that is left. So the NIC does not catch up with its
//! present backups until each former one has answered. It forgets them once it has served.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration as WallTime;
use std::{fs, io, thread};

use fabric_messaging::JournalCopy;
use fabric_model::ids::NodeId;

use super::backups::dialer;
use super::credentials::Key;
use crate::checksum;
use crate::folder::Folder;
use crate::plan::Plan;

const REDIAL_AFTER: WallTime = WallTime::from_millis(500);

pub(super) struct FormerBackups {
    /// The file that lists them, if there is one.
    list: Option<PathBuf>,
    unheard: BTreeMap<NodeId, Receiver<Option<JournalCopy>>>,
}

impl FormerBackups {
    /// Calls each on a thread of its own, until it answers or is no longer awaited.
    pub fn ask(folder: &Folder, plan: &Plan, host: NodeId, key: Key) -> io::Result<Self> {
        let path = folder.former_backups(host);
        let listed = fs::read(&path).ok().and_then(|bytes| checksum::decode::<Vec<NodeId>>(&bytes));
        let mut unheard = BTreeMap::new();
        for &id in listed.iter().flatten().filter(|id| id.index() < plan.layout.homes.len()) {
            let (dial, (sender, answers)) = (dialer(plan, host, &[id], key), mpsc::channel());
            thread::Builder::new().spawn(move || {
                loop {
                    let copy = dial(id.0).and_then(|stream| JournalCopy::fetch(&stream)).ok();
                    let has_answered = copy.is_some();
                    if sender.send(copy).is_err() || has_answered {
                        return;
                    }
                    thread::sleep(REDIAL_AFTER);
                }
            })?;
            unheard.insert(id, answers);
        }
        Ok(Self { list: listed.map(|_| path), unheard })
    }

    /// Returns the copies that have come. It waits no more for the `gone_hosts`.
    pub fn take_copies(&mut self, gone_hosts: &BTreeSet<NodeId>) -> Vec<JournalCopy> {
        let mut copies = Vec::new();
        self.unheard.retain(|id, answers| match answers.try_recv() {
            Ok(Some(copy)) => {
                copies.push(copy);
                false
            }
            Ok(None) | Err(TryRecvError::Empty) => !gone_hosts.contains(id),
            Err(TryRecvError::Disconnected) => false,
        });
        copies
    }

    pub fn awaited(&self) -> Option<NodeId> {
        self.unheard.keys().next().copied()
    }

    /// The present backups have the journal. If the list stays, the next process only asks again.
    pub fn forget(&mut self) {
        if let Some(list) = self.list.take() {
            _ = fs::remove_file(list);
        }
    }
}
