//! Which build is the cluster's: the one that more servers last ran than any other.
//!
//! A server of another build is refused. It answers no caller, holds no copy that counts, and
//! changes no run. Its etcd member keeps its vote, so servers can be upgraded one at a time.

use std::collections::BTreeMap;

use fabric_study::BUILD;

use crate::config::server_name;
use crate::error::Result;
use crate::etcd::{Entry, Etcd, Range};
use crate::ledger::keys;

/// The build that each server last ran, by its index. It is empty for one that is too old to say.
#[derive(Default)]
pub(super) struct Builds(BTreeMap<usize, String>);

impl Builds {
    pub async fn read(etcd: &Etcd) -> Result<Self> {
        let mut builds = Self::default();
        for folder in [keys::MACHINES, keys::BUILDS] {
            let page = etcd.whole_range(Range::under(folder)).await?;
            page.entries.iter().try_for_each(|entry| builds.apply(entry))?;
        }
        Ok(builds)
    }

    pub fn apply(&mut self, entry: &Entry) -> Result<()> {
        if entry.key.starts_with(keys::BUILDS) {
            self.0.insert(entry.key_part(2)?, entry.parse()?);
        } else if entry.key.starts_with(keys::MACHINES) {
            self.0.entry(entry.key_part(2)?).or_default();
        }
        Ok(())
    }

    /// Why this server, which has the index `own`, is refused, if it is.
    pub fn refusal(&self, own: usize) -> Option<String> {
        let mut counts = BTreeMap::<&str, usize>::new();
        for (_, build) in self.0.iter().filter(|&(&index, _)| index != own) {
            *counts.entry(build).or_default() += 1;
        }
        let ours = 1 + counts.remove(BUILD).unwrap_or(0);
        let (theirs, _) = counts.into_iter().find(|&(_, count)| count >= ours)?;
        Some(describe_refusal(own, BUILD, theirs))
    }
}

pub(super) fn describe_refusal(index: usize, build: &str, of_the_others: &str) -> String {
    let [build, of_the_others] = [build, of_the_others].map(|build| match build {
        "" => "an earlier build".to_owned(),
        build => format!("build {build}"),
    });
    format!(
        "{} is {build}, and other servers are {of_the_others}; it is refused until most are of \
         its build",
        server_name(index)
    )
}
