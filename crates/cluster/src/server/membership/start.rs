//! The list with which a server starts, how a new cluster begins, and how a new server joins.

use std::future::ready;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::routing::post;
use axum::{Json, Router};
use tokio::sync::watch;

use super::stored::{LIST, Stored};
use crate::api::{Call, ChangeMembers, Init, IsBlank, ShareMembers};
use crate::credentials::HandOverKey;
use crate::error::{Kind, Result};
use crate::members::{Change, Members};
use crate::process::{shutdown_signal, single_threaded_runtime};
use crate::server::Server;
use crate::server::access::{Access, CheckedProofs};
use crate::server_client::ServerClient;
use crate::{Client, ServerFile, earlier, first_start, store};

const SAY_WHY_EVERY: Duration = Duration::from_secs(10);

/// Whether nothing in the server's folder, its records aside, shows that it has been part of a cluster.
pub(in crate::server) fn is_blank(dir: &Path) -> bool {
    !dir.join(LIST).exists() && !store::has_files(&dir.join("store")) && !earlier::has_ledger(dir)
}

impl Server {
    /// Changes nothing on a server that has begun.
    pub(in crate::server) async fn init(self: Arc<Self>, Init { prefix }: Init) -> Result<()> {
        if self.replica().standing().is_blank && prefix.is_none_or(|it| it == self.file.etcd.prefix)
        {
            let list = self.list();
            self.change_stored(move |stored| stored.keep_list(&list.members)).await?;
            self.replica().begin();
        }
        Ok(())
    }
}

/// Returns `file` with the token that the server in `dir` last worked with, if its own was changed before that.
pub(in crate::server) fn with_latest_token(file: ServerFile, dir: &Path) -> ServerFile {
    let later = Stored::read(&file, dir).with_later_token(&file);
    later
        .inspect(|_| {
            tracing::warn!(
                "its file has a token that was changed, so it goes on with the later one"
            )
        })
        .unwrap_or(file)
}

/// The list with which the server in `dir` starts, whose `file` is at `path`. One that is being added asks the cluster for it,
/// for as long as that takes. It returns `None` if the server is told to stop meanwhile.
pub(in crate::server) fn starting_members(
    file: &ServerFile,
    path: &Path,
    dir: &Path,
    listener: &TcpListener,
) -> Result<Option<Members>> {
    let mut stored = Stored::read(file, dir);
    let known = stored.members.clone().filter(|it| it.version > 0 && it.knows(file.index()));
    let members = match known.or_else(|| file.founders().map(|it| stored.first_list(it))) {
        Some(members) => members,
        None => {
            let Some(members) = join(file, listener)? else { return Ok(None) };
            stored.keep_list(&members).map(|()| members)?
        }
    };
    members.check_has(file)?;
    let begin = || if is_blank(dir) { stored.keep_list(&members) } else { Ok(()) };
    first_start::use_permit(path, file, begin)?;
    Ok(Some(members))
}

fn join(file: &ServerFile, listener: &TcpListener) -> Result<Option<Members>> {
    let authority = file.joins.as_ref().and_then(|joining| joining.authority.clone());
    let add = ChangeMembers(Change::Add {
        index: file.index(),
        addresses: file.own_addresses(),
        authority,
        endorsements: file.joins.iter().flat_map(|joining| joining.endorsements.clone()).collect(),
        certificate: file.serial(),
        machine: Some(file.own_machine()),
    });
    let client = Client::new(&file.as_caller())?.with_retry_timeout(SAY_WHY_EVERY);
    // It may be a member already that has lost its disk, and then the others may be waiting for it.
    let ask = |server: ServerClient| {
        let add = &add;
        async move {
            let known = server.call_although_unhealthy(&ShareMembers { known: None }).await?;
            if known.with(&add.0)?.is_none() { Ok(known) } else { server.call(add).await }
        }
    };
    let keep_asking = async {
        loop {
            match client.on_any_server(&ask).await {
                Err(error) if error.kind.is_transient() => {}
                answer => return answer,
            }
        }
    };
    tracing::info!("asking to join the cluster");
    single_threaded_runtime()?.block_on(async {
        tokio::select! {
            members = keep_asking => members.map(Some),
            Some(members) = wait_to_be_told(file, listener) => Ok(Some(members)),
            stopped = shutdown_signal() => stopped.map(|()| None),
        }
    })
}

/// A member that has lost its disk may know only of servers that have been removed since. The others
/// keep telling it their list, so it listens for that too. It answers that it knows no later one.
async fn wait_to_be_told(file: &ServerFile, listener: &TcpListener) -> Option<Members> {
    let ((sender, mut told), own) = (watch::channel(None), file.own_addresses());
    let note = move |Json(ShareMembers { known })| {
        sender.send_replace(known.clone());
        ready(known.map(Json).ok_or(Kind::Unavailable.because("it is joining the cluster")))
    };
    let refuse = async || Kind::Unavailable.because("it is joining the cluster");
    let routes = Router::new().route(ShareMembers::PATH, post(note)).fallback(refuse);
    let routes = routes.route(IsBlank::PATH, post(async || Json(true)));
    let listener = listener.try_clone().ok()?;
    let (proofs, known) = (CheckedProofs::default(), file.clone());
    let identify = move |bearer: &[u8]| {
        let has_token = HandOverKey::of(bearer).hash() == known.token_hash();
        let access = proofs.access(bearer, &known, |_| known.revoked.clone());
        (has_token || matches!(access, Some(Access::All | Access::HandOver))).then_some(())
    };
    let has_it = |members: &Members| {
        members.servers.get(&file.index()) == Some(&own)
            && file.check_members(members).is_ok()
            && file.can_vouch_for(members)
    };
    tokio::select! {
        _ = crate::listener::serve(listener, file.tls.as_ref(), identify, routes) => None,
        members = told.wait_for(|told| told.as_ref().is_some_and(has_it)) => members.ok()?.clone(),
    }
}
