//! A fabric's id, and what one machine knows of it before all have agreed.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::Plan;
use crate::checksum;
use crate::folder::{AGREED_ID, FINGERPRINT_FILE, Folder, fabric_id_in};

/// The id of a fabric of several machines has these bits of its fingerprint, and the others are random.
const FINGERPRINT_BITS: u128 = !(u128::MAX >> 32);

/// What a machine knows of its fabric's id.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Identity {
    Unknown,
    /// None is agreed, but the machine has been given a node's folder that has this one.
    InFolders(u128),
    Agreed(u128),
    /// It is agreed, and the fabric has got past its start or has had a machine replaced. So a machine
    /// that asks replaces another.
    UnderWay(u128),
    /// It is agreed, because this machine has drawn it for a new fabric.
    Drawn(u128),
}

/// How a machine has come by its fabric's id.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Arrival {
    /// It has drawn the id, or has been asked by the machine that then did. So the fabric is new.
    Founder,
    /// The fabric may have run before, and carries on from the folders of its nodes.
    Successor,
    /// The fabric is under way, or was made without this folder.
    Replacement,
}

impl Plan {
    pub(crate) fn identity(&self) -> Identity {
        match self.id {
            id if self.is_id_agreed => Identity::Agreed(id),
            id if id != self.fingerprint => Identity::InFolders(id),
            _ => Identity::Unknown,
        }
    }

    /// An id for a new fabric of several machines.
    pub(crate) fn random_id(&self) -> u128 {
        self.fingerprint & FINGERPRINT_BITS
            | u128::from_le_bytes(crate::random()) & !FINGERPRINT_BITS
    }

    /// Whether a fabric of several machines that has this `id` was made with the same options.
    fn may_have_id(&self, id: u128) -> bool {
        (id ^ self.fingerprint) & FINGERPRINT_BITS == 0
    }

    /// The fabric's id in the node's folder `dir`, if that fabric has the same options.
    pub(super) fn own_id_in(&self, dir: &Path) -> Option<u128> {
        fabric_id_in(dir).filter(|&id| self.may_have_id(id) || self.has_stamped(dir))
    }

    fn has_stamped(&self, dir: &Path) -> bool {
        fs::read(dir.join(FINGERPRINT_FILE)).is_ok_and(|it| it == self.fingerprint.to_le_bytes())
    }

    /// An upgrade or a corrected law changes the fingerprint, and the id then no longer shows it. So this
    /// stores it in the node's folder `dir`, which may be all that is left of a machine.
    pub(crate) fn stamp_node_dir(&self, dir: &Path) -> Result<()> {
        if self.layout.machines.len() == 1 || self.may_have_id(self.id) || self.has_stamped(dir) {
            return Ok(());
        }
        let path = dir.join(FINGERPRINT_FILE);
        fabric_durable::write(&path, &self.fingerprint.to_le_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Takes the id that is stored in `folder`, if it has none yet. Returns whether it has one now.
    pub(crate) fn take_agreed_id(&mut self, folder: &Folder) -> bool {
        if !self.is_id_agreed
            && let Ok(bytes) = fs::read(folder.path(AGREED_ID))
            && let Some(id) = checksum::decode(&bytes)
        {
            (self.id, self.is_id_agreed) = (id, true);
        }
        self.is_id_agreed
    }

    /// Makes `id` this machine's for good, unless another of its nodes has been quicker.
    /// Its hosts are first marked according to the `arrival`.
    pub(crate) fn agree_on_id(
        &mut self,
        folder: &Folder,
        id: u128,
        arrival: Arrival,
    ) -> Result<()> {
        let _lock = folder.lock_for_starting()?;
        if self.take_agreed_id(folder) {
            return Ok(());
        }
        let is_first = self.layout.homes.iter().min() == Some(&self.layout.this_machine);
        folder.set_unstarted(self.local_hosts(), arrival == Arrival::Founder)?;
        folder.set_has_drawn_id(is_first && arrival == Arrival::Founder)?;
        if arrival == Arrival::Replacement {
            // Only the load needs to know of replacements.
            for host in self.local_hosts().filter(|_| self.has_load) {
                folder.mark_replacement(host)?;
            }
            folder.mark_under_way()?;
        }
        (self.id, self.is_id_agreed) = (id, true);
        self.write_directory(folder)?;
        folder.write(AGREED_ID, &checksum::encode(&id))
    }
}
