//! Tells apart fabrics that were started on several machines with the same options.
//!
//! Their machines start apart, so such fabrics have the same id. But each machine's folder has a
//! random *birth*. Neighbours tell each other every birth that they know, and stamp their own folders
//! with them. A machine that replaces another thus learns its predecessor's. A node's folder is from
//! another fabric if no birth of its stamp is known, although every other machine has been heard of.
//! A whole machine is if both its lineage and ours are that complete, and have no birth in common.

use std::collections::BTreeSet;
use std::fs;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use fabric_model::ids::NodeId;
use serde::{Deserialize, Serialize};

use crate::checksum;
use crate::folder::{self, Folder};
use crate::plan::Plan;

/// The folder that has an empty file for each birth that this machine knows.
const LINEAGE: &str = "lineage";
/// The file in a node's folder that names every birth that the node knew when it last ran.
const STAMP: &str = "birth";
/// So many tags fit in a handshake.
const MAX_TAGS: usize = 32;

/// Names one folder that has been made for one of a fabric's machines.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Birth {
    pub machine: usize,
    pub random: u128,
}

/// The births that belong to a fabric, as far as one machine knows. There are none if the fabric has
/// only one machine, since its id is then random.
pub(crate) struct Lineage<'a> {
    folder: &'a Folder,
    plan: &'a Plan,
    births: BTreeSet<Birth>,
    kin: Kin,
}

/// A short tag for each birth of a lineage, once every machine has been heard of, and until then none.
/// All of a node's threads share it for their handshakes.
#[derive(Clone, Default)]
pub(crate) struct Kin(Arc<Mutex<Vec<u32>>>);

impl Kin {
    /// What a node shows when it calls another.
    pub fn tags(&self) -> Vec<u32> {
        self.lock().iter().copied().take(MAX_TAGS).collect()
    }

    /// Whether a caller that shows these `tags` may belong to this fabric.
    pub fn admits(&self, tags: &[u32]) -> bool {
        let ours = self.lock();
        ours.is_empty() || tags.is_empty() || tags.iter().any(|tag| ours.contains(tag))
    }

    fn lock(&self) -> MutexGuard<'_, Vec<u32>> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl<'a> Lineage<'a> {
    pub fn read(folder: &'a Folder, plan: &'a Plan) -> Self {
        let parse = |name: &str| {
            let (machine, random) = name.split_once('-')?;
            Some(Birth { machine: machine.parse().ok()?, random: random.parse().ok()? })
        };
        let markers = fs::read_dir(folder.path(LINEAGE)).into_iter().flatten().flatten();
        let births = markers.filter_map(|marker| parse(marker.file_name().to_str()?));
        let births = births.chain(plan.birth).collect();
        let lineage = Self { folder, plan, births, kin: Kin::default() };
        lineage.update_kin();
        lineage
    }

    pub fn kin(&self) -> Kin {
        self.kin.clone()
    }

    /// Takes the nodes' folders that were put in place before the plan for this fabric's own, unless
    /// they contradict each other. If they are another's, the other machines turn this one away.
    pub fn adopt_local_nodes(&mut self) -> Result<()> {
        for id in self.plan.local_nodes() {
            if !self.is_foreign(id) {
                self.learn(&self.stamp_of(id))?;
            }
        }
        Ok(())
    }

    pub fn births(&self) -> Vec<Birth> {
        self.births.iter().copied().collect()
    }

    /// Stores these births, and returns whether any was new.
    pub fn learn(&mut self, births: &[Birth]) -> Result<bool> {
        let count = self.births.len();
        for &birth in births {
            let is_possible = birth.machine < self.plan.layout.machines.len();
            if self.plan.birth.is_some() && is_possible && self.births.insert(birth) {
                let name = format!("{}-{}", birth.machine, birth.random);
                let marker = self.folder.path(LINEAGE).join(name);
                if !marker.exists() {
                    folder::mark(&marker)?;
                }
            }
        }
        self.update_kin();
        Ok(self.births.len() > count)
    }

    /// Whether the folder of `node` is known to be from another fabric.
    pub fn is_foreign(&self, node: NodeId) -> bool {
        let stamp = self.stamp_of(node);
        !stamp.is_empty() && !stamp.iter().any(|it| self.births.contains(it)) && self.is_complete()
    }

    /// Makes the folder of `node` this fabric's own.
    pub fn stamp(&mut self, node: NodeId) -> Result<()> {
        let stamp = self.stamp_of(node);
        self.learn(&stamp)?;
        let births = self.births();
        if births == stamp || self.plan.birth.is_none() {
            return Ok(());
        }
        let path = self.folder.node(node).join(STAMP);
        fabric_durable::write(&path, &checksum::encode(&births))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn is_complete(&self) -> bool {
        let is_heard_of = |home: &usize| self.births.iter().any(|birth| birth.machine == *home);
        self.plan.layout.homes.iter().all(is_heard_of)
    }

    fn update_kin(&self) {
        if self.is_complete() {
            *self.kin.lock() = self.births.iter().map(|birth| birth.random as u32).collect();
        }
    }

    fn stamp_of(&self, node: NodeId) -> Vec<Birth> {
        let bytes = fs::read(self.folder.node(node).join(STAMP)).ok();
        bytes.and_then(|bytes| checksum::decode(&bytes)).unwrap_or_default()
    }
}
