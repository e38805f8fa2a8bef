//! Who is there, and what an operator should know.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::timeout;

use super::Server;
use crate::Hash;
use crate::api::{ClusterStatus, GetPeerStatus, GetStatus, ServerStatus, warning_of_lack};
use crate::error::{Kind, Result};
use crate::members::server_name;
use crate::run::warning_of_return;
use crate::server_client::ServerClient;

const RETURNS_NAMED: usize = 5;
const TIME_TO_ANSWER: Duration = Duration::from_secs(1);
/// A sweep that has had no run under way for this long is told why.
const EXPLAIN_WAIT_AFTER: Duration = Duration::from_secs(2);

impl Server {
    /// A lease outlasts its server by seconds, and a new leader starts it afresh. Operators wait for
    /// a server to show here before they restart the next, so each one is asked.
    pub(super) async fn status(self: Arc<Self>, _: GetStatus) -> Result<ClusterStatus> {
        let ask = |(index, client): (usize, ServerClient)| async move {
            let both = async { tokio::join!(client.probe(), client.call(&GetPeerStatus {})) };
            let (health, peer) = timeout(TIME_TO_ANSWER, both).await.ok()?;
            Some((index, peer.map(|peer| (health.is_ok(), peer))))
        };
        let list = self.list();
        let answers = join_all(list.clients.clone().into_iter().map(ask)).await;
        let (answers, refusals): (Vec<_>, _) =
            answers.into_iter().flatten().partition(|it| it.1.is_ok());
        let answers =
            BTreeMap::from_iter(answers.into_iter().filter_map(|it| Some((it.0, it.1.ok()?))));
        let has_other_token = |index| {
            let mut refusals =
                refusals.iter().filter(|it| it.0 == index).filter_map(|it| it.1.as_ref().err());
            refusals.any(|error| error.kind == Kind::Unauthorized)
        };
        let mut servers = self.mirror().servers.clone();
        // The mirror may still have what a server said before it was restarted.
        servers.retain(|index, said| {
            matches!(answers.get(index), Some((true, now)) if now.etcd_pid == said.etcd_pid)
        });

        let trouble_of = |index| match has_other_token(index) {
            true => Some(format!(
                "{} has another token; copy its file to it again, and restart it",
                server_name(index)
            )),
            false => answers.get(&index)?.1.store_trouble.clone(),
        };
        let mut warnings = [self.warnings(&servers, trouble_of), self.warnings_of_doubt()].concat();
        warnings.extend(self.warnings_of_returns());
        let working = answers.values().filter(|it| it.0).filter_map(|it| it.1.etcd_version).min();
        for (&index, (is_healthy, peer)) in &answers {
            if let Some((own, others)) = peer.etcd_version.zip(working).filter(|it| it.0 < it.1) {
                warnings.push(format!(
                    "{} has etcd {}.{}, which cannot join the others' {}.{}; install the same version there",
                    server_name(index),
                    own.0, own.1, others.0, others.1
                ));
            }
            if peer.lacks_files && !servers.contains_key(&index) {
                warnings.push(warning_of_lack(&server_name(index)));
            }
            if *is_healthy && peer.has_unread_ledger {
                warnings.push(format!(
                    "{} has not taken in its ledger from before the upgrade, so sweeps and owners may be \
                     missing; see its log, and restart it to try again",
                    server_name(index)
                ));
            }
        }
        let mirror = self.mirror();
        // It concerns an operator, and not those who wait for a sweep.
        let behind = servers.values().filter(|it| it.lacking != Some(it.unobtainable));
        warnings.extend(behind.map(|it| warning_of_lack(&it.name)));
        warnings.extend(list.members.leaving.map(|index| {
            format!("{} is being removed, and the others are taking its files", server_name(index))
        }));
        let keepers = servers.values().filter(|it| it.unnamed > 0);
        warnings.extend(keepers.map(|ServerStatus { name, unnamed, .. }| {
            let files = if *unnamed == 1 { "file" } else { "files" };
            format!("{name} keeps {unnamed} {files} that no record names")
        }));
        let mut workers: Vec<_> = mirror.workers.values().cloned().collect();
        workers.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        let (queued, running) = mirror.queue.counts();
        let (build, servers) = (fabric_study::BUILD.into(), servers.into_values().collect());
        Ok(ClusterStatus { build, servers, workers, queued, running, warnings, slurm: Vec::new() })
    }

    /// Says what a sweep is waiting for, if none of its runs is under way although there are workers.
    pub(super) fn reason_for_waiting(&self, sweep: Hash) -> Option<String> {
        let mirror = self.mirror();
        mirror.queue.stalled_for(sweep).filter(|&waited| waited >= EXPLAIN_WAIT_AFTER)?;
        if mirror.rendezvous_slots.is_deferred(sweep) {
            return Some("waiting until another split run has gathered its workers".into());
        }
        if let Some(reason) = mirror.awaited_by(sweep) {
            return Some(reason.into());
        }
        let busy = mirror.queue.owners().into_iter().filter(|&(_, (running, _))| running > 0);
        let owners = Vec::from_iter(busy.map(|(owner, _)| owner)).join(", ");
        let cores = mirror.cores();
        (!owners.is_empty()).then(|| {
            format!("waiting for a worker: runs of {owners} hold the cores ({cores} in all) or the memory")
        })
    }

    /// Nobody looks for a run that they have deleted, so its return is told here too.
    fn warnings_of_returns(&self) -> Vec<String> {
        let replica = self.replica();
        let runs = replica.catalog.returned();
        let named = runs.iter().take(RETURNS_NAMED).map(|&run| warning_of_return(run));
        let more = runs.len().saturating_sub(RETURNS_NAMED);
        let more = (more > 0)
            .then(|| format!("{more} more of the deleted runs returned, which `runs list` names"));
        named.chain(more).collect()
    }

    /// Says why a listing may not have every result.
    pub(super) fn warnings_of_doubt(&self) -> Vec<String> {
        let unheard = self.replica().never_heard();
        let warning = format!(
            "the cluster may lack results and deletions until it has heard the store of {}. If a \
             disk is lost for good, start its server with an empty folder",
            crate::replica::names(&unheard)
        );
        Vec::from_iter((!unheard.is_empty()).then_some(warning))
    }

    /// `trouble_of` says why a server is not `up`, if that is known.
    pub(super) fn warnings(
        &self,
        up: &BTreeMap<usize, ServerStatus>,
        trouble_of: impl Fn(usize) -> Option<String>,
    ) -> Vec<String> {
        let (mut warnings, list) = (Vec::new(), self.list());
        for (index, name) in list.clients.keys().map(|&index| (index, server_name(index))) {
            if let Some(refusal) = self.replica().refusal_of(index, self.uptime()) {
                warnings.push(refusal);
                continue;
            }
            let Some(server) = up.get(&index) else {
                warnings
                    .push(trouble_of(index).unwrap_or(format!("{name} is down, or catching up")));
                continue;
            };
            if server.members_version < list.members.version {
                warnings.push(format!("{name} has yet to take up the last change of servers"));
            }
            if server.is_full {
                warnings.push(format!("the disk is full on {name}; a result waits for two copies"));
            }
            if server.is_nearly_full && !server.is_full {
                warnings.push(format!(
                    "the disk is nearly full on {name}; delete runs, or add a server"
                ));
            }
            if server.unobtainable > 0 {
                warnings.push(format!("{name} lacks files that it cannot get; see its log"));
            }
            let is_named = |it: &ServerStatus| crate::machine::is_name(&it.machine);
            if server.machine == crate::machine::UNKNOWN
                || !is_named(server) && up.values().any(is_named)
            {
                warnings.push(format!(
                    "{name} cannot tell which machine it is on, so it does not count as a second \
                     one; set `machine` in every server's file"
                ));
            }
        }
        let mirror = self.mirror();
        if mirror.workers.is_empty() {
            warnings.push("the cluster has no workers".into());
        }
        let faulty =
            mirror.workers.values().filter_map(|it| Some((&it.name, it.trouble.as_ref()?)));
        if let Some((name, trouble)) = faulty.clone().min() {
            let count = faulty.count();
            warnings.push(format!("{count} of the workers can take no runs; {name}: {trouble}"));
        }
        warnings
    }
}
