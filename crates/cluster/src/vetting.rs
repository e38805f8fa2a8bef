//! Keeps a caller from sending the token to a removed server's certificate.
//!
//! A user's file may name a server that has been removed since, and the first servers share one authority. So before
//! a new connection carries anything, every server of the file is asked which certificates are revoked. The
//! question shows only a value that any server's file leads to. See journal 1702.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Extensions;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper_util::client::legacy::connect::Connection;
use reqwest::tls::TlsInfo;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};
use tower::BoxError;
use tower::timeout::TimeoutLayer;
use tower::util::AndThenLayer;

use crate::api::{Call, RequestId};
use crate::certificates::Serial;
use crate::config::{TIME_TO_CONNECT, http, http_with};
use crate::credentials::{HandOverKey, is_proof, question_of};
use crate::error::Result;
use crate::replica::majority;
use crate::{ClusterFile, Hash};

/// Once most servers have answered, the others get this much longer.
const WAIT_FOR_MORE: Duration = Duration::from_millis(250);

/// Enough for the certificates of all the servers that a cluster can ever have.
const MAX_ANSWER_BYTES: usize = 1 << 20;

/// Asks which certificates a server refuses.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListRevoked {
    pub nonce: RequestId,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Revoked {
    pub serials: BTreeSet<Serial>,
    /// Its [`HandOverKey::answer`], if it has the key. No server's file leads to that.
    pub proof: Option<Hash>,
    /// Whether it has caught up, and so knows of every removal.
    pub is_caught_up: bool,
    /// Why it has no quorum, if it has none. A caller that sends it no token could not learn that otherwise.
    pub trouble: Option<String>,
}

impl Call for ListRevoked {
    const PATH: &str = "/api/servers/revoked";
    const DEADLINE: Duration = Duration::from_secs(2);
    type Reply = Revoked;
}

/// What one server has said.
struct Word {
    /// The certificate that it has shown.
    serial: Serial,
    has_key: bool,
    revoked: Revoked,
}

/// What the servers of a file have said in one round of questions.
struct Round {
    ended: Instant,
    servers: usize,
    words: Vec<Word>,
}

impl Round {
    /// Fails unless the token may go to the certificate with this `serial`.
    ///
    /// A removed server may say anything. So the word of one that has no key does not count if one with the key has
    /// revoked it. It may also be the only one to answer, so that takes the key too.
    fn check(&self, serial: &Serial) -> Result<(), String> {
        let revokes = |word: &Word, serial: &Serial| word.revoked.serials.contains(serial);
        let counts = |word: &&Word| {
            word.has_key || !self.words.iter().any(|it| it.has_key && revokes(it, &word.serial))
        };
        let has_key = self.words.iter().any(|it| it.serial == *serial && it.has_key);
        if self.words.iter().filter(counts).any(|word| revokes(word, serial)) {
            Err("another server says that its certificate is revoked, so get the new cluster.toml"
                .into())
        } else if has_key || self.words.len() >= majority(self.servers) {
            Ok(())
        } else {
            let own = self.words.iter().find(|it| it.serial == *serial);
            let trouble = own.and_then(|it| it.revoked.trouble.as_ref());
            let says =
                trouble.map(|it| format!(", and it says: {}", it.replace(char::is_control, " ")));
            Err(format!(
                "too few servers answer to show that this one has not been removed{}",
                says.unwrap_or_default()
            ))
        }
    }
}

struct Vetter {
    http: reqwest::Client,
    cluster: ClusterFile,
    last: Mutex<Option<Round>>,
}

impl Vetter {
    /// Connections that are made together share a round.
    async fn check(&self, serial: &Serial) -> Result<(), String> {
        let (connected, mut last) = (Instant::now(), self.last.lock().await);
        if last.as_ref().is_none_or(|round| round.ended < connected) {
            *last = Some(self.ask_all().await);
        }
        last.as_ref().expect("a round has ended").check(serial)
    }

    async fn ask_all(&self) -> Round {
        let (servers, mut words) = (self.cluster.servers.len(), Vec::new());
        let mut answers =
            FuturesUnordered::from_iter(self.cluster.servers.iter().map(|it| self.ask(it)));
        let mut deadline = Instant::now() + ListRevoked::DEADLINE;
        while let Ok(Some(word)) = timeout_at(deadline, answers.next()).await {
            words.extend(word);
            if words.iter().filter(|it| it.revoked.is_caught_up).count() >= majority(servers) {
                deadline = deadline.min(Instant::now() + WAIT_FOR_MORE);
            }
        }
        Round { ended: Instant::now(), servers, words }
    }

    /// A server that has another token, or is of an earlier release, refuses the question and so revokes nothing.
    async fn ask(&self, url: &str) -> Option<Word> {
        let (key, nonce) = (HandOverKey::of(self.cluster.token.as_bytes()), RequestId::default());
        let request = self.http.post(format!("{}{}", url.trim_end_matches('/'), ListRevoked::PATH));
        let request = request.bearer_auth(question_of(key.hash())).json(&ListRevoked { nonce });
        let mut response = request.send().await.ok()?;
        let (serial, mut json) = (serial_in(response.extensions())?, Vec::new());
        while let Some(chunk) =
            response.chunk().await.ok()?.filter(|_| json.len() < MAX_ANSWER_BYTES)
        {
            json.extend(chunk);
        }
        let revoked: Revoked = serde_json::from_slice(&json).unwrap_or_default();
        Some(Word { has_key: revoked.proof == Some(key.answer(nonce, &serial)), serial, revoked })
    }
}

/// An HTTP client for the servers of `cluster`, which sends its token to none that has been removed.
pub(crate) fn http_for(cluster: &ClusterFile) -> Result<reqwest::Client> {
    let authority = cluster.authority.as_deref();
    // A server calls only those on its list, and no other server can speak of the only one in a file.
    if authority.is_none() || is_proof(&cluster.token) || cluster.servers.len() < 2 {
        return http(authority, None);
    }
    let http = http_with(authority, None, |builder| builder.tls_info(true))?;
    let vetter = Arc::new(Vetter { http, cluster: cluster.clone(), last: Mutex::default() });
    http_with(authority, None, |builder| {
        builder
            .tls_info(true)
            .connect_timeout(TIME_TO_CONNECT + 2 * ListRevoked::DEADLINE)
            .connector_layer(TimeoutLayer::new(TIME_TO_CONNECT))
            .connector_layer(AndThenLayer::new(move |connection| vet(vetter.clone(), connection)))
    })
}

async fn vet<C: Connection>(vetter: Arc<Vetter>, connection: C) -> Result<C, BoxError> {
    let mut extras = Extensions::new();
    connection.connected().get_extras(&mut extras);
    vetter.check(&serial_in(&extras).ok_or("it has shown no certificate")?).await?;
    Ok(connection)
}

fn serial_in(extensions: &Extensions) -> Option<Serial> {
    Serial::of_der(extensions.get::<TlsInfo>()?.peer_certificate()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of the `words` is a server, whether it has the key, and those that it revokes. Returns who gets the token.
    fn trusted(servers: u8, words: &[(u8, bool, &[u8])]) -> Vec<u8> {
        let word = |&(server, has_key, revoked): &(u8, bool, &[u8])| {
            let serials = revoked.iter().map(|&it| Serial(vec![it])).collect();
            Word {
                serial: Serial(vec![server]),
                has_key,
                revoked: Revoked { serials, ..Revoked::default() },
            }
        };
        let round = Round {
            ended: Instant::now(),
            servers: servers.into(),
            words: words.iter().map(word).collect(),
        };
        words.iter().map(|it| it.0).filter(|&it| round.check(&Serial(vec![it])).is_ok()).collect()
    }

    #[test]
    fn a_removed_server_neither_gets_the_token_nor_keeps_it_from_the_others() {
        let liar = (4, false, &[1, 2, 3][..]);
        assert_eq!(
            trusted(4, &[(1, true, &[4]), (2, false, &[4]), (3, true, &[4]), liar]),
            [1, 2, 3]
        );
        assert_eq!(trusted(3, &[(1, true, &[2, 3]), (2, true, &[]), (3, true, &[])]), [1]);
        assert_eq!(trusted(3, &[(1, true, &[2, 3]), (2, true, &[1]), (3, true, &[1])]), [0; 0]);
    }

    #[test]
    fn a_server_that_answers_alone_needs_the_key() {
        assert_eq!(trusted(3, &[(3, false, &[])]), [0; 0]);
        assert_eq!(trusted(3, &[(1, true, &[2, 3])]), [1]);
        assert_eq!(trusted(3, &[(1, false, &[]), (2, false, &[])]), [1, 2]);
    }
}
