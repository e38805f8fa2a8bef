//! Keeps the [`HandOverKey`] in this server's folder and the token out of its file, and takes up a new token.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::{SHARE_EVERY, ServerList};
use crate::ServerFile;
use crate::api::{Call, ChangeToken};
use crate::credentials::{HandOverKey, set_token_in, take_token_out_of};
use crate::error::{Kind, Result};
use crate::process::run_blocking;
use crate::server::{Server, lock};
use crate::server_client::ServerClient;

/// Finds out whether a server takes this one's proof. Commit 265ee6e6 asks this for the key, which no
/// answer may give, since a copy of a server's file could ask too.
#[derive(Serialize, Deserialize)]
pub(in crate::server) struct TryProof {}

impl Call for TryProof {
    const PATH: &str = "/api/peer/hand-over-key";
    const DEADLINE: Duration = Duration::from_secs(2);
    type Reply = Option<HandOverKey>;
}

/// The key, and what this server shows once it has that. It may be that of an earlier token.
pub(super) struct Keys(Mutex<Option<(HandOverKey, Arc<str>)>>);

impl Keys {
    pub fn new(file: &ServerFile, stored: Option<HandOverKey>) -> Self {
        let keys = Self(Mutex::default());
        let own = file.token().map(|token| HandOverKey::of(token.as_bytes()));
        own.or(stored).inspect(|&key| _ = keys.note(key, file));
        keys
    }

    fn note(&self, key: HandOverKey, file: &ServerFile) -> bool {
        let is_right = key.hash() == file.token_hash();
        if is_right && self.known(file).is_none() {
            *lock(&self.0) = Some((key, file.bearer(Some(key)).into()));
        }
        is_right
    }

    fn known(&self, file: &ServerFile) -> Option<(HandOverKey, Arc<str>)> {
        lock(&self.0).clone().filter(|(key, _)| key.hash() == file.token_hash())
    }
}

impl Server {
    pub(in crate::server) fn hand_over_key(&self) -> Option<HandOverKey> {
        self.membership.keys.known(&self.list().file).map(|it| it.0)
    }

    /// Keeps `key` if it is this cluster's, and returns whether it is.
    pub(in crate::server) fn note_hand_over_key(&self, key: HandOverKey) -> bool {
        self.membership.keys.note(key, &self.list().file)
    }

    pub(in crate::server) async fn take_proof(
        self: Arc<Self>,
        _: TryProof,
    ) -> Result<Option<HandOverKey>> {
        Ok(None)
    }

    /// Has `client` show the key too, if this server has it. The other server may not know this one's authority, and
    /// learns the key in this way.
    pub(super) fn with_key(&self, client: &ServerClient) -> ServerClient {
        match self.membership.keys.known(&self.list().file) {
            Some((_, bearer)) => client.showing(bearer),
            None => client.clone(),
        }
    }

    /// Goes on with another token. From then on the earlier one opens nothing here, whichever file this server
    /// is started with.
    pub(in crate::server) async fn change_token(
        self: Arc<Self>,
        change: ChangeToken,
    ) -> Result<()> {
        let before = self.list().file.clone();
        let after = before.with_token(&change.token);
        after.check().map_err(|problem| Kind::Invalid.because(problem))?;
        if !change.is_signed_for(&before, &self.refused(false)) {
            return Err(Kind::Invalid.because("no server's key has signed the new token"));
        }
        let (path, token) = (self.membership.own_file.clone(), change.token.clone());
        let note = move |stored: &mut super::Stored| {
            let in_store = stored.keep_token(&before).and_then(|()| stored.keep_token(&after));
            // The one or the other is enough, and a disk may be full or a file read-only.
            set_token_in(&path, &token).or(in_store)
        };
        let noted = self.change_stored(note).await;
        let _replica = self.replica();
        let list = self.list();
        let list = ServerList::new(&list.file.with_token(&change.token), list.members.clone())?;
        self.membership.list.send_replace(list);
        tracing::info!("it has taken up a new token");
        noted
    }

    pub(super) async fn keep_keys(&self) {
        let store = self.on_each_list(|| self.store_keys());
        let take_out = async {
            if self.file.token().is_some() && self.file.serial().is_some() {
                self.take_token_out_of_own_file().await;
            }
        };
        tokio::join!(store, take_out);
    }

    /// A token counts as the latest only once the other servers have taken it, since a file may have a wrong one. A
    /// server that is leaving is about to remove the key from its folder.
    async fn store_keys(&self) {
        let (list, key) = (self.list(), self.hand_over_key());
        let is_taken = self.replica().check(self.uptime()).is_ok();
        if list.members.has(&self.file) {
            let keep = move |stored: &mut super::Stored| {
                key.map_or(Ok(()), |key| stored.keep_key(key))?;
                if is_taken { stored.keep_token(&list.file) } else { Ok(()) }
            };
            _ = self.change_stored(keep).await;
        }
    }

    /// A server of an earlier release takes only the token, so this waits until every server takes the proof.
    async fn take_token_out_of_own_file(&self) {
        let ask = async |server: ServerClient| {
            let proof = self.list().file.proof(None).into();
            server.showing(proof).call_although_unhealthy(&TryProof {}).await
        };
        while !join_all(Vec::from_iter(self.other_servers().map(ask)))
            .await
            .iter()
            .all(Result::is_ok)
        {
            self.sleep_unless_the_list_changes(4 * SHARE_EVERY).await;
        }
        let path = self.membership.own_file.clone();
        match run_blocking(move || take_token_out_of(&path)).await {
            Ok(_) => tracing::info!("its file now has only the token's hash"),
            Err(error) => tracing::warn!(
                "cannot take the token out of this server's file, so replace that with the one that \
                 `cluster change-token` writes: {error}"
            ),
        }
    }
}
