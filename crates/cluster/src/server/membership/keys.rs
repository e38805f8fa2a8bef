//! Keeps the [`HandOverKey`] in this server's folder, and the token out of its file.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::SHARE_EVERY;
use crate::ServerFile;
use crate::api::Call;
use crate::credentials::{HandOverKey, take_token_out_of};
use crate::error::Result;
use crate::process::run_blocking;
use crate::server::Server;
use crate::server_client::ServerClient;

/// Asks a server for the key, which it knows once anybody has shown it the token.
#[derive(Serialize, Deserialize)]
pub(in crate::server) struct GetHandOverKey {}

impl Call for GetHandOverKey {
    const PATH: &str = "/api/peer/hand-over-key";
    const DEADLINE: Duration = Duration::from_secs(2);
    type Reply = Option<HandOverKey>;
}

pub(super) struct Keys {
    token_hash: blake3::Hash,
    /// The key, and what this server shows once it has that.
    known: OnceLock<(HandOverKey, Arc<str>)>,
}

impl Keys {
    pub fn new(file: &ServerFile, stored: Option<HandOverKey>) -> Self {
        let keys = Self { token_hash: file.token_hash(), known: OnceLock::new() };
        let own = file.token().map(|token| HandOverKey::of(token.as_bytes()));
        own.or(stored).inspect(|&key| _ = keys.note(key, file));
        keys
    }

    fn note(&self, key: HandOverKey, file: &ServerFile) -> bool {
        let is_right = key.hash() == self.token_hash;
        if is_right {
            self.known.get_or_init(|| (key, file.bearer(Some(key)).into()));
        }
        is_right
    }
}

impl Server {
    pub(super) fn hand_over_key(&self) -> Option<HandOverKey> {
        self.membership.keys.known.get().map(|it| it.0)
    }

    /// Keeps `key` if it is this cluster's, and returns whether it is.
    pub(in crate::server) fn note_hand_over_key(&self, key: HandOverKey) -> bool {
        self.membership.keys.note(key, &self.file)
    }

    /// Until it has caught up, this server may not know that the caller's certificate is revoked.
    pub(in crate::server) async fn get_hand_over_key(
        self: Arc<Self>,
        _: GetHandOverKey,
    ) -> Result<Option<HandOverKey>> {
        Ok(self.hand_over_key().filter(|_| self.replica().standing().is_caught_up))
    }

    /// Has `client` show the key too, if this server has it. The other server may not know this one's authority.
    pub(super) fn with_key(&self, client: &ServerClient) -> ServerClient {
        match self.membership.keys.known.get() {
            Some((_, bearer)) => client.showing(bearer.clone()),
            None => client.clone(),
        }
    }

    pub(super) async fn keep_keys(&self) {
        while !self.store_hand_over_key().await {
            self.sleep_unless_the_list_changes(SHARE_EVERY).await;
        }
        if self.file.token().is_some() && self.file.serial().is_some() {
            self.take_token_out_of_own_file().await;
        }
    }

    /// Returns whether the folder has it. A server that is leaving is about to remove it from there.
    async fn store_hand_over_key(&self) -> bool {
        if self.hand_over_key().is_none() {
            let answers = self.ask_each(self.other_indices().collect(), &GetHandOverKey {}).await;
            answers.into_values().flatten().for_each(|key| _ = self.note_hand_over_key(key));
        }
        let Some(key) = self.hand_over_key().filter(|_| self.is_listed()) else { return false };
        self.change_stored(move |stored| stored.keep_key(key)).await.is_ok()
    }

    /// A server of an earlier release takes only the token, so this waits until every server takes the proof.
    async fn take_token_out_of_own_file(&self) {
        let proof = Arc::<str>::from(self.file.proof(None));
        let ask = async |server: ServerClient| {
            server.showing(proof.clone()).call_although_unhealthy(&GetHandOverKey {}).await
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
