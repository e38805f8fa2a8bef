//! The parts of etcd's v3 API that the cluster uses, through its JSON gateway. That needs no
//! `protoc`, and is the same from etcd 3.4 on.

mod batches;
mod checksum;
mod members;
mod wire;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};

pub(crate) use wire::{Entry, Event, Guard, Op, Page, Range};

use crate::batcher::Load;
use crate::error::{Error, Kind, Result};

/// Long enough for an election, and short enough that a lost request does not hold up work.
const DEADLINE: Duration = Duration::from_secs(4);
/// etcd takes 128 operations in a transaction, unless it is told otherwise.
const MAX_OPS_IN_A_GROUP: usize = 64;

/// Every read that gives entries is linearizable, and verifies their checksums. Keys are relative to the cluster's prefix.
pub(crate) struct Etcd {
    http: reqwest::Client,
    endpoints: Vec<String>,
    /// Moves on whenever a request fails.
    current: AtomicUsize,
    prefix: String,
    /// Whether a value without a checksum is damaged.
    pub requires_checksums: bool,
    /// Set when a value fails its checksum.
    pub is_damaged: AtomicBool,
    /// Set when etcd refuses a write because its quota is used up.
    pub is_full: AtomicBool,
    batches: batches::Batches,
}

/// The changes to some keys, in order.
pub(crate) struct Watch<'a> {
    etcd: &'a Etcd,
    response: reqwest::Response,
    unread: Vec<u8>,
}

impl Etcd {
    pub fn new(http: reqwest::Client, endpoints: Vec<String>, prefix: &str) -> Self {
        let ((current, is_damaged, is_full), prefix) = (Default::default(), prefix.to_owned());
        let batches = batches::Batches::paced_by(&Load::default());
        Self {
            http,
            endpoints,
            current,
            prefix,
            requires_checksums: true,
            is_damaged,
            is_full,
            batches,
        }
    }

    pub async fn range(&self, range: &Range) -> Result<Page> {
        self.verified(self.post("kv/range", &range.request(&self.prefix)).await?)
    }

    /// All of a range, as it was at one revision.
    pub async fn whole_range(&self, mut range: Range) -> Result<Page> {
        let mut whole = self.range(&range).await?;
        range.at_revision = whole.revision();
        while let Some(last) = whole.entries.last().filter(|_| whole.more) {
            range = range.after(&last.key);
            let page = self.range(&range).await?;
            whole.entries.extend(page.entries);
            whole.more = page.more;
        }
        Ok(whole)
    }

    /// The entry of each key, if it has one.
    pub async fn get_each(&self, keys: Vec<String>) -> Result<Vec<Option<Entry>>> {
        let ranges = Vec::from_iter(keys.into_iter().map(Range::only));
        let mut found = Vec::new();
        for ranges in ranges.chunks(MAX_OPS_IN_A_GROUP) {
            let reads = ranges.iter().map(|it| json!({"request_range": it.request(&self.prefix)}));
            let request = json!({"success": reads.collect::<Vec<_>>()});
            let reply: wire::Reads = self.post("kv/txn", &request).await?;
            for read in reply.responses {
                found.push(self.verified(read.response_range)?.entries.pop());
            }
        }
        Ok(found)
    }

    pub async fn get(&self, key: String) -> Result<Option<Entry>> {
        Ok(self.range(&Range::only(key)).await?.entries.pop())
    }

    /// Does all of `ops` if every guard holds, and then returns the revision that they have.
    pub async fn transact(&self, guards: &[Guard], ops: &[Op]) -> Result<Option<i64>> {
        let request = self.transaction(guards, ops);
        Ok(self.post::<wire::Transacted>("kv/txn", &request).await?.revision())
    }

    fn transaction(&self, guards: &[Guard], ops: &[Op]) -> Value {
        let guards: Vec<_> = guards.iter().map(|guard| guard.request(&self.prefix)).collect();
        let ops: Vec<_> = ops.iter().map(|op| op.request(&self.prefix)).collect();
        json!({"compare": guards, "success": ops})
    }

    pub async fn apply(&self, ops: &[Op]) -> Result<()> {
        self.transact(&[], ops).await.map(drop)
    }

    pub async fn grant_lease(&self, life: Duration) -> Result<i64> {
        Ok(self.post::<wire::Lease>("lease/grant", &json!({"TTL": life.as_secs()})).await?.id)
    }

    /// Whether the lease still held.
    pub async fn renew_lease(&self, lease: i64) -> Result<bool> {
        let request = json!({"ID": lease.to_string()});
        let renewed: wire::Streamed<wire::Lease> = self.post("lease/keepalive", &request).await?;
        Ok(renewed.result.seconds_left > 0)
    }

    /// The changes to `range` after `revision`. They must come at least every few seconds.
    pub async fn watch(&self, range: &Range, revision: i64) -> Result<Watch<'_>> {
        let mut request = range.keys(&self.prefix);
        request["start_revision"] = json!(revision + 1);
        let request = json!({"create_request": request});
        let response = self.in_time(self.send("watch", &request)).await?;
        Ok(Watch { etcd: self, response, unread: Vec::new() })
    }

    fn verified(&self, mut page: Page) -> Result<Page> {
        page.entries.iter_mut().try_for_each(|entry| self.verify(entry, false))?;
        Ok(page)
    }

    fn verify(&self, entry: &mut Entry, is_deletion: bool) -> Result<()> {
        if entry.verify(&self.prefix, is_deletion, self.requires_checksums) {
            return Ok(());
        }
        // Another of a team's members may have it intact.
        self.current.fetch_add(1, Relaxed);
        self.is_damaged.store(true, Relaxed);
        Err(etcd_error(format_args!("the value of {} is damaged", entry.key.escape_debug())))
    }

    async fn post<T: DeserializeOwned>(&self, path: &str, request: &Value) -> Result<T> {
        self.in_time(async { Ok(self.send(path, request).await?.json().await?) }).await
    }

    async fn send(&self, path: &str, request: &Value) -> Result<reqwest::Response> {
        let endpoint = &self.endpoints[self.current.load(Relaxed) % self.endpoints.len()];
        let url = format!("{}/v3/{path}", endpoint.trim_end_matches('/'));
        let response = self.http.post(url).json(request).send().await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let text = response.text().await?;
        let refusal = serde_json::from_str::<wire::Refusal>(&text).map_or(text, |it| it.message);
        self.is_full.fetch_or(refusal.contains("database space exceeded"), Relaxed);
        Err(Kind::Unavailable.because(refusal.trim()))
    }

    async fn in_time<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let used = self.current.load(Relaxed);
        let answer = tokio::time::timeout(DEADLINE, request).await;
        let answer = answer.unwrap_or_else(|_| Err(Kind::Unavailable.because("no answer in time")));
        answer.map_err(|error| {
            _ = self.current.compare_exchange(used, used + 1, Relaxed, Relaxed);
            etcd_error(error)
        })
    }
}

impl Watch<'_> {
    /// The next changes, or `None` if etcd has compacted them away.
    pub async fn next(&mut self) -> Result<Option<Vec<Event>>> {
        let mut searched = 0;
        let end = loop {
            if let Some(at) = self.unread[searched..].iter().position(|&byte| byte == b'\n') {
                break searched + at;
            }
            searched = self.unread.len();
            let chunk = self.etcd.in_time(async { Ok(self.response.chunk().await?) }).await?;
            self.unread.extend(chunk.ok_or_else(|| etcd_error("the watch ended"))?);
        };
        let line: Vec<u8> = self.unread.drain(..=end).collect();
        let changes: wire::Streamed<wire::Changes> =
            serde_json::from_slice(&line).map_err(|_| etcd_error("the watch broke"))?;
        let wire::Changes { mut events, canceled } = changes.result;
        for event in &mut events {
            let is_deletion = event.is_deletion();
            self.etcd.verify(&mut event.entry, is_deletion)?;
        }
        Ok((!canceled).then_some(events))
    }
}

fn etcd_error(problem: impl std::fmt::Display) -> Error {
    Kind::Unavailable.because(format!("etcd: {problem}"))
}
