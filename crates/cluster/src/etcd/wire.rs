//! Requests and replies as etcd's gateway writes them: bytes in base64, 64-bit numbers in strings,
//! and whatever is zero or empty left out.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value, json};
use serde_with::{DisplayFromStr, serde_as};

use super::checksum::{verified, with_checksum};
use crate::error::{Kind, Result};

/// A page of small values is then a megabyte or two, and well within the deadline.
const PAGE_ENTRIES: usize = 5_000;

/// Some keys, and how to read them.
#[derive(Clone, Default)]
pub(crate) struct Range {
    from: String,
    /// Absent for a single key.
    before: Option<String>,
    pub limit: usize,
    /// Zero is now.
    pub at_revision: i64,
}

#[derive(Clone)]
pub(crate) enum Guard {
    /// The key was last written at this revision, or is absent and the revision is zero.
    Unchanged(String, i64),
    Present(String),
}

#[derive(Clone)]
pub(crate) enum Op {
    Put { key: String, value: Vec<u8>, lease: i64 },
    Delete(Range),
}

#[serde_as]
#[derive(Deserialize)]
pub(crate) struct Entry {
    #[serde(deserialize_with = "text")]
    pub key: String,
    #[serde(default, deserialize_with = "bytes")]
    value: Vec<u8>,
    #[serde_as(as = "DisplayFromStr")]
    #[serde(rename = "mod_revision")]
    pub revision: i64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Page {
    header: Header,
    #[serde(rename = "kvs")]
    pub entries: Vec<Entry>,
    pub more: bool,
}

#[derive(Deserialize)]
pub(crate) struct Event {
    #[serde(rename = "type")]
    kind: Option<String>,
    #[serde(rename = "kv")]
    pub entry: Entry,
}

#[serde_as]
#[derive(Default, Deserialize)]
#[serde(default)]
struct Header {
    #[serde_as(as = "DisplayFromStr")]
    revision: i64,
}

#[derive(Deserialize)]
pub(super) struct Reads {
    pub responses: Vec<Read>,
}

#[derive(Deserialize)]
pub(super) struct Read {
    pub response_range: Page,
}

#[derive(Deserialize)]
pub(super) struct Transacted {
    #[serde(default)]
    header: Header,
    #[serde(default)]
    succeeded: bool,
}

#[derive(Deserialize)]
pub(super) struct NestedTransactions {
    header: Header,
    responses: Vec<Nested>,
}

#[derive(Deserialize)]
struct Nested {
    response_txn: Transacted,
}

#[serde_as]
#[derive(Deserialize)]
pub(super) struct Lease {
    #[serde_as(as = "DisplayFromStr")]
    #[serde(rename = "ID")]
    pub id: i64,
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default, rename = "TTL")]
    pub seconds_left: i64,
}

#[derive(Deserialize)]
pub(super) struct Streamed<T> {
    pub result: T,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Changes {
    pub events: Vec<Event>,
    pub canceled: bool,
}

#[derive(Deserialize)]
pub(super) struct Refusal {
    pub message: String,
}

impl Range {
    pub fn only(key: String) -> Self {
        Self { from: key, ..Self::default() }
    }

    /// The keys that start so. All of ours are printable ASCII.
    pub fn under(start: &str) -> Self {
        let before = Some(format!("{start}\x7f"));
        Self { from: start.to_owned(), before, limit: PAGE_ENTRIES, ..Self::default() }
    }

    pub fn after(self, key: &str) -> Self {
        Self { from: format!("{key}\0"), ..self }
    }

    pub(super) fn keys(&self, prefix: &str) -> Value {
        let end = self.before.as_ref().map(|key| encode(prefix, key)).unwrap_or_default();
        json!({"key": encode(prefix, &self.from), "range_end": end})
    }

    pub(super) fn request(&self, prefix: &str) -> Value {
        let mut request = self.keys(prefix);
        request["limit"] = json!(self.limit);
        request["revision"] = json!(self.at_revision);
        request
    }
}

impl NestedTransactions {
    /// For each transaction, its revision if its guards held.
    pub fn revisions(&self) -> Vec<Option<i64>> {
        let successes = self.responses.iter().map(|it| it.response_txn.succeeded);
        successes.map(|has_succeeded| has_succeeded.then_some(self.header.revision)).collect()
    }
}

impl Guard {
    pub(super) fn key(&self) -> &str {
        let (Self::Unchanged(key, _) | Self::Present(key)) = self;
        key
    }

    pub(super) fn request(&self, prefix: &str) -> Value {
        let (key, result, revision) = match self {
            Self::Unchanged(key, revision) => (key, "EQUAL", *revision),
            Self::Present(key) => (key, "GREATER", 0),
        };
        let key = encode(prefix, key);
        json!({"key": key, "target": "MOD", "result": result, "mod_revision": revision})
    }
}

impl Op {
    pub fn put(key: String, value: &impl Serialize) -> Self {
        Self::put_for(0, key, value)
    }

    /// The key goes when the lease runs out.
    pub fn put_for(lease: i64, key: String, value: &impl Serialize) -> Self {
        Self::Put { key, value: serde_json::to_vec(value).expect("values are plain data"), lease }
    }

    pub(super) fn key(&self) -> &str {
        let (Self::Put { key, .. } | Self::Delete(Range { from: key, .. })) = self;
        key
    }

    pub(super) fn value_bytes(&self) -> usize {
        if let Self::Put { value, .. } = self { value.len() } else { 0 }
    }

    pub fn delete(key: String) -> Self {
        Self::Delete(Range::only(key))
    }

    pub(super) fn request(&self, prefix: &str) -> Value {
        match self {
            Self::Put { key, value, lease } => json!({"request_put": {
                "key": encode(prefix, key),
                "value": BASE64_STANDARD.encode(with_checksum(format!("{prefix}{key}").as_bytes(), value)),
                "lease": lease.to_string(),
            }}),
            Self::Delete(range) => json!({"request_delete_range": range.keys(prefix)}),
        }
    }
}

impl Entry {
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_slice(&self.value).map_err(|error| self.unreadable(error))
    }

    /// One of the parts of its key, counting from 0.
    pub fn key_part<T: std::str::FromStr>(&self, index: usize) -> Result<T> {
        let part = self.key.split('/').nth(index).and_then(|part| part.parse().ok());
        part.ok_or_else(|| self.unreadable("its key is malformed"))
    }

    fn unreadable(&self, why: impl std::fmt::Display) -> crate::Error {
        Kind::Local.because(format!("cannot read {} in the ledger: {why}", self.key))
    }

    /// Takes the prefix off its key and the checksum off its value, and says whether both were
    /// sound. The entry of a deletion has no value.
    pub(super) fn verify(&mut self, prefix: &str, is_deletion: bool, is_strict: bool) -> bool {
        let json = if is_deletion {
            Some(&[][..])
        } else {
            verified(self.key.as_bytes(), &self.value, is_strict)
        };
        let Some(json) = json.filter(|_| self.key.starts_with(prefix)) else { return false };
        self.value.truncate(json.len());
        self.key.drain(..prefix.len());
        true
    }
}

impl Page {
    pub fn revision(&self) -> i64 {
        self.header.revision
    }
}

impl Transacted {
    pub fn revision(&self) -> Option<i64> {
        self.succeeded.then_some(self.header.revision)
    }
}

impl Event {
    pub fn is_deletion(&self) -> bool {
        self.kind.as_deref() == Some("DELETE")
    }
}

fn encode(prefix: &str, key: &str) -> String {
    BASE64_STANDARD.encode(format!("{prefix}{key}"))
}

/// A key that is not text is damaged, which its checksum then shows.
fn text<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    Ok(String::from_utf8_lossy(&bytes(from)?).into_owned())
}

fn bytes<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(from)?).map_err(D::Error::custom)
}
