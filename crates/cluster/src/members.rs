//! Which servers a cluster has. It does no I/O.
//!
//! The list changes by one server at a time. Any majority before a change then overlaps any majority
//! after it, so a reading finds the records that were confirmed under the list before.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::api::RequestId;
use crate::certificates::{Endorsement, Serial, certificates_in};
use crate::error::{Kind, Result};

/// How many servers hold each file, unless the operator says otherwise.
pub const DEFAULT_COPIES: usize = 3;
/// Each has every record and a member of etcd, so more would add little throughput.
pub(crate) const MAX_SERVERS: usize = 9;
/// Fewer would not outlast the loss of one.
const MIN_SERVERS: usize = 3;

/// One version of a cluster's list of servers.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Members {
    /// It is 0 for the list in the files that `cluster setup` wrote.
    pub version: u32,
    /// By index.
    pub servers: BTreeMap<usize, Addresses>,
    /// No index is used twice.
    pub removed: BTreeSet<usize>,
    /// The server that was added last, unless one has been removed since.
    pub newcomer: Option<usize>,
    /// How many servers hold each file.
    pub copies: usize,
    /// The certificates that have signed the servers', as PEM.
    pub authorities: Option<String>,
    /// The server that is being removed. It takes no files, and still votes and serves those it has.
    #[serde(default)]
    pub leaving: Option<usize>,
    /// Why a server has stayed, if the last attempt to remove it has failed.
    #[serde(default)]
    pub refusals: BTreeMap<usize, String>,
    /// The machine on which each added server joined. It counts until that server is heard itself.
    #[serde(default)]
    pub joined_on: BTreeMap<usize, String>,
    /// The ids of the rival lists whose place it takes. Versions would not do, since a restore repeats them.
    #[serde(default)]
    pub overruled: BTreeSet<RequestId>,
    /// Those of the added servers' authorities. Appending one makes a greater list of the same version.
    #[serde(default)]
    pub endorsements: Vec<Endorsement>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Addresses {
    pub api: String,
    /// The URLs of its etcd member for clients and for peers, unless the team has its own etcd.
    pub etcd: Option<(String, String)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Change {
    Add {
        index: usize,
        addresses: Addresses,
        authority: Option<String>,
        #[serde(default)]
        endorsements: Vec<Endorsement>,
        certificate: Option<Serial>,
        machine: Option<String>,
    },
    /// With `has_file`, a server that has never joined is kept from doing so.
    Remove {
        index: usize,
        #[serde(default)]
        has_file: bool,
    },
}

impl Members {
    pub fn indices(&self) -> BTreeSet<usize> {
        self.servers.keys().copied().collect()
    }

    /// Whether server `index` is on the list, or has been removed.
    pub fn knows(&self, index: usize) -> bool {
        self.servers.contains_key(&index) || self.removed.contains(&index)
    }

    fn id(&self) -> RequestId {
        RequestId::of(&(self.version, &self.servers, &self.removed, &self.authorities))
    }

    fn successor(&self) -> Self {
        Self { version: self.version.saturating_add(1), leaving: None, ..self.clone() }
    }

    /// Whether no changes can have led from `other` to this. None takes an authority away, brings a removed
    /// server back, or gives a number to a second server. The first list is left out, since it may be edited.
    pub fn cannot_follow(&self, other: &Self) -> bool {
        let is_lacking = |one| self.authorities.as_ref().is_some_and(|all| !all.contains(one));
        let is_reused = |(index, theirs)| self.servers.get(index).is_some_and(|it| it != theirs);
        let has_other_servers =
            !self.indices().is_disjoint(&other.removed) || other.servers.iter().any(is_reused);
        other.version > 0
            && (other.authorities.iter().flat_map(|it| certificates_in(it)).any(is_lacking)
                || !self.overruled.contains(&other.id()) && has_other_servers)
    }

    /// Whether this lacks a server that `other` has not begun to remove.
    pub fn drops_a_server_of(&self, other: &Self) -> bool {
        let is_dropped =
            |&index: &usize| !self.servers.contains_key(&index) && other.leaving != Some(index);
        !self.overruled.contains(&other.id()) && other.servers.keys().any(is_dropped)
    }

    /// A version with the same servers, which those that have the list `rival` take up too.
    pub fn overruling(&self, rival: &Self) -> Self {
        let latest = self.version.max(rival.version);
        let mut next = Self { version: latest.saturating_add(1), ..self.clone() };
        next.overruled.insert(rival.id());
        let unknown = rival.endorsements.iter().filter(|it| !self.endorsements.contains(it));
        next.endorsements.extend(unknown.cloned());
        if let Some((all, theirs)) = next.authorities.as_mut().zip(rival.authorities.as_ref()) {
            for certificate in certificates_in(theirs) {
                if !all.contains(certificate) {
                    all.extend([certificate, "\n"]);
                }
            }
        }
        next
    }

    /// The next version, in which the removal of server `index` is done.
    pub fn without(&self, index: usize) -> Self {
        let mut next = self.successor();
        if next.servers.remove(&index).is_some() {
            next.newcomer = None;
        }
        next.joined_on.remove(&index);
        next.removed.insert(index);
        next
    }

    /// The next version, in which the removal of server `index` has failed for this `reason`.
    pub fn keeping(&self, index: usize, reason: String) -> Self {
        let mut next = self.successor();
        next.refusals.insert(index, reason);
        next
    }

    /// Returns the next version, or `None` if the `change` has been made or begun already.
    pub fn with(&self, change: &Change) -> Result<Option<Self>> {
        match (self.after(change)?, self.leaving) {
            (Some(_), Some(leaver)) => Err(Kind::Unavailable
                .because(format!("the removal of {} must end first", server_name(leaver)))),
            (next, _) => Ok(next),
        }
    }

    /// Does as [`Self::with`], as if no removal had to end first.
    pub fn after(&self, change: &Change) -> Result<Option<Self>> {
        let mut next = self.successor();
        let problem = match *change {
            Change::Remove { index, .. }
                if self.removed.contains(&index) || self.leaving == Some(index) =>
            {
                return Ok(None);
            }
            Change::Remove { index, has_file } if !self.servers.contains_key(&index) => {
                if has_file {
                    return Ok(Some(self.without(index)));
                }
                format!("the cluster has no {}", server_name(index))
            }
            Change::Remove { index, .. }
                if self.servers.len() <= MIN_SERVERS && self.newcomer != Some(index) =>
            {
                format!(
                    "a cluster needs {MIN_SERVERS} servers to outlast the loss of one; add one first"
                )
            }
            Change::Remove { index, .. } => {
                next.leaving = Some(index);
                next.refusals.remove(&index);
                return Ok(Some(next));
            }
            Change::Add { index, ref addresses, .. }
                if self.servers.get(&index) == Some(addresses) =>
            {
                return Ok(None);
            }
            Change::Add { index, .. } if self.removed.contains(&index) => removal_of(index),
            Change::Add { index, ref addresses, .. }
                if self
                    .servers
                    .iter()
                    .any(|(&other, it)| other == index || it.api == addresses.api) =>
            {
                format!(
                    "the cluster has a {} already, or a server at {}",
                    server_name(index),
                    addresses.api
                )
            }
            Change::Add { .. } if self.servers.len() >= MAX_SERVERS => {
                format!("a cluster has at most {MAX_SERVERS} servers")
            }
            Change::Add {
                index,
                ref addresses,
                ref authority,
                ref endorsements,
                ref machine,
                ..
            } => {
                next.endorsements.extend(endorsements.clone());
                next.joined_on.extend(machine.clone().map(|it| (index, it)));
                next.servers.insert(index, addresses.clone());
                next.newcomer = Some(index);
                next.authorities =
                    next.authorities.map(|all| all + authority.as_deref().unwrap_or(""));
                return Ok(Some(next));
            }
        };
        Err(Kind::Invalid.because(problem))
    }
}

pub(crate) fn removal_of(index: usize) -> String {
    format!("{} has been removed from the cluster", server_name(index))
}

pub(crate) fn server_name(index: usize) -> String {
    format!("server-{}", index.saturating_add(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_server(members: &Members, index: usize, api: &str, key: &str) -> Members {
        let add = Change::Add {
            index,
            addresses: Addresses { api: api.into(), etcd: None },
            authority: Some(format!("{key}-----END CERTIFICATE-----\n")),
            endorsements: Vec::new(),
            certificate: None,
            machine: None,
        };
        members.with(&add).unwrap().unwrap()
    }

    #[test]
    fn lists_that_give_one_number_to_other_hosts_or_keys_are_rivals_until_one_overrules() {
        for (authorities, host) in [(None, "other"), (Some(String::new()), "delta")] {
            let first = Members { authorities, ..Members::default() };
            let lost = with_server(&first, 3, "delta", "lost");
            let used = with_server(&first, 3, host, "used");
            assert!(lost.cannot_follow(&used) && used.cannot_follow(&lost));
            let next = with_server(&used.overruling(&lost), 4, "echo", "next").without(3);
            assert!(!next.cannot_follow(&lost) && !next.cannot_follow(&used));
        }
    }

    #[test]
    fn a_list_that_has_overruled_one_rival_is_a_rival_again_after_a_second_restore() {
        let backup = with_server(&Members::default(), 0, "alpha", "");
        let lost = with_server(&backup, 1, "bravo", "");
        let later = backup.overruling(&lost).without(0);
        assert!(!later.drops_a_server_of(&lost) && later.drops_a_server_of(&backup));
    }
}
