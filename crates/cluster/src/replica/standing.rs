//! What a server tells the others of its store, and when one that has started may catch up.
//!
//! A disk cannot tell that it is old. So a server that starts counts for nothing until it has
//! copied the records of enough others to have every record that was confirmed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::api::RequestId;
use crate::certificates::Serial;
use crate::first_start::ALL_EMPTY;
use crate::members::server_name;

/// What the operator says of a server's disk. It holds for one start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// Nothing: it may be old.
    Unverified,
    /// It is not old, so a majority of servers is enough to go on.
    Trusted,
    /// Most of the others are lost for good, so they may catch up from this one alone.
    LastSurvivor,
}

/// A random name for one reading of a store. All that is known of a server ends with it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Boot(pub u64);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub boot: Boot,
    pub build: String,
    pub machine: String,
    /// The indices of the servers of which it counts majorities.
    #[serde(default)]
    pub servers: BTreeSet<usize>,
    /// It has voted for a later list, which other servers may be working with.
    #[serde(default)]
    pub has_pending_change: bool,
    /// It has not heard most stores since it took up a removal, and they may have earlier records.
    #[serde(default)]
    pub may_lack_earlier_records: bool,
    /// Servers that are not on its list, and must answer in case they know a later one.
    #[serde(skip)]
    pub awaited: Vec<usize>,
    pub disk: Disk,
    /// Nothing in its folder shows that the cluster has ever begun, and nobody has told it to begin.
    #[serde(default)]
    pub is_blank: bool,
    pub is_caught_up: bool,
    /// Its store may have results of an earlier version, which no record names yet.
    pub has_unrecorded_results: bool,
    /// Its disk has only the room left that deletions need.
    #[serde(default)]
    pub lacks_room: bool,
    /// The latest time of any record in its store.
    pub high_water_mark: i64,
    pub memory: Memory,
    /// The last few boots that it has heard of, by server.
    pub boots: BTreeSet<(usize, Boot)>,
}

/// What a server last saw of the others, by index. It is kept on its disk.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Memory {
    pub high_water_marks: BTreeMap<usize, i64>,
    pub machines: BTreeMap<usize, String>,
    #[serde(default)]
    pub certificates: BTreeMap<usize, Serial>,
    /// Those that departing servers knew of. After a restore, one index may have had several.
    #[serde(default)]
    pub handed_certificates: BTreeSet<(usize, Serial)>,
    /// The boots that it knew of when it last had caught up, its own included.
    #[serde(default)]
    pub boots: BTreeSet<RequestId>,
}

impl Standing {
    /// That of a server which has just started.
    pub fn new(boot: Boot, build: &str, machine: &str, disk: Disk, memory: Memory) -> Self {
        Self {
            boot,
            build: build.to_owned(),
            machine: machine.to_owned(),
            servers: BTreeSet::new(),
            has_pending_change: false,
            may_lack_earlier_records: false,
            awaited: Vec::new(),
            disk,
            is_blank: false,
            is_caught_up: false,
            has_unrecorded_results: true,
            lacks_room: false,
            high_water_mark: 0,
            memory,
            boots: BTreeSet::new(),
        }
    }
}

pub(crate) fn majority(servers: usize) -> usize {
    servers / 2 + 1
}

/// Why the stores in `heard`, which include the caller's own, may together lack a confirmed record.
///
/// Each confirmed record is in most stores. So it is in one of any majority whose disks are known
/// to be whole. Half of an even number will do, except around a change of the list, when a record may
/// be in most stores of another list. Failing that, it is in one of all the stores, unless most of
/// them have lost it. Stores that are all blank cannot tell whether they have.
pub(super) fn obstacle(mut heard: BTreeMap<usize, &Standing>, own: &Standing) -> Option<String> {
    let indices = &own.servers;
    heard.retain(|_, it| it.servers == *indices);
    let servers = indices.len();
    let is_old = |index: &usize| {
        let mut seen = heard.values().filter_map(|it| it.memory.high_water_marks.get(index));
        !heard[index].is_caught_up && seen.any(|&mark| mark > heard[index].high_water_mark)
    };
    let is_whole = |index: &&usize| {
        heard[index].is_caught_up || heard[index].disk == Disk::Trusted && !is_old(index)
    };
    let is_steady =
        |it: &&&Standing| it.is_caught_up && !it.has_pending_change && !it.may_lack_earlier_records;
    if heard.keys().filter(is_whole).count() >= majority(servers)
        || heard.values().filter(is_steady).count() >= servers.div_ceil(2)
        || heard.values().any(|it| it.disk == Disk::LastSurvivor)
    {
        return None;
    }
    let silent = indices.iter().filter(|index| !heard.contains_key(index));
    let silent = Vec::from_iter(BTreeSet::from_iter(silent.chain(&own.awaited).copied()));
    let old = Vec::from_iter(heard.keys().copied().filter(is_old));
    if !silent.is_empty() {
        let remedy = match old[..] {
            [] => "If the others' folders are as they left them, restart each with".to_owned(),
            _ => format!("The disk of {} is old or empty, so do not use", names(&old)),
        };
        Some(format!(
            "{} must answer, since a server that has started cannot tell if its disk is old. \
             {remedy} --trust-this-disk",
            names(&silent)
        ))
    } else if old.len() >= majority(servers) {
        Some(format!(
            "the disks of {} are old or empty, so confirmed results may be missing. Put the good \
             disks back, or see --last-survivor in docs/cluster.md",
            names(&old)
        ))
    } else if heard.values().all(|it| it.is_blank) {
        Some(format!(
            "{ALL_EMPTY}. If the cluster is new, run `fabric-bench cluster init`. Otherwise the \
             disks must be put back, or the servers that were added must answer"
        ))
    } else {
        None
    }
}

pub(crate) fn names(servers: &[usize]) -> String {
    Vec::from_iter(servers.iter().copied().map(server_name)).join(" and ")
}
