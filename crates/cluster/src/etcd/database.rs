//! Checks a member's database before etcd starts from it.
//!
//! etcd answers nothing until it has a quorum, and by then it may lead and send its database to
//! others. So this reads the file, and never writes it. The file is bbolt's: two meta pages, and
//! B+ trees of pages. The root tree names *buckets*, each of which is a tree again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use prost::Message;

use super::checksum::{has_checksum, verified};

/// A page's head and each of its elements are this long, and so is a bucket's head.
const HEAD_BYTES: usize = 16;
const BRANCH: u64 = 1;
const LEAF: u64 = 2;
/// A meta page's head and fields, which its checksum follows.
const META_BYTES: usize = 72;
const MAX_DEPTH: usize = 32;
/// A page overflows only to hold a few large values, and etcd takes none of more than 1.5 MB.
const MAX_PAGE_BYTES: u64 = 256 << 20;
/// A main and a sub revision. A deletion has one byte more.
const REVISION_BYTES: usize = 17;

/// What a sound database says of its member.
#[derive(Debug, Default)]
pub(crate) struct Database {
    /// The index of the last entry of the log that has changed it.
    pub applied_index: u64,
    /// The ids of the members, in hex.
    members: BTreeSet<Vec<u8>>,
}

/// Follows the keys through their revisions, in order.
#[derive(Default)]
struct History {
    live_keys: BTreeSet<Vec<u8>>,
    /// The last revision that deletes a key which is not there. Unless a compaction was removing
    /// both, that deletion is damaged, and etcd would bring back the key that it was meant for.
    last_stray_deletion: u64,
}

#[derive(Message)]
struct KeyValue {
    #[prost(bytes, tag = "1")]
    key: Vec<u8>,
    #[prost(uint64, tag = "2")]
    created_at: u64,
    #[prost(uint64, tag = "3")]
    revision: u64,
    #[prost(bytes, tag = "5")]
    value: Vec<u8>,
}

impl Database {
    /// Reads every page that is in use, and verifies every value below `prefix`.
    pub fn check(path: &Path, prefix: &str) -> io::Result<Self> {
        let (mut database, mut buckets) = (Self::default(), BTreeMap::new());
        // etcd makes a database that is not there again from the log, or ends if it cannot.
        let Some((pages, root)) = Pages::open(path)? else { return Ok(database) };
        pages.visit_bucket(&root, &mut |name, bucket| {
            buckets.insert(name.to_vec(), bucket.to_vec());
            Ok(())
        })?;
        let has = |name: &[u8]| buckets.contains_key(name);
        require(has(b"key") == has(b"meta"), "a bucket is missing")?;
        let (mut history, mut has_keys, mut compacted_to) = (History::default(), false, 0);
        for (name, bucket) in &buckets {
            pages.visit_bucket(bucket, &mut |key, value| {
                match (&name[..], key) {
                    (b"key", _) => {
                        has_keys = true;
                        history.check_next(key, value, prefix)?;
                    }
                    (b"meta", b"consistent_index") => database.applied_index = big_endian(value)?,
                    (b"meta", b"scheduledCompactRev") => compacted_to = big_endian(value)?,
                    (b"members", _) => _ = database.members.insert(key.to_vec()),
                    _ => {}
                }
                Ok(())
            })?;
        }
        require(!has_keys || database.applied_index > 0, "its place in the log is missing")?;
        require(history.last_stray_deletion <= compacted_to, "a deletion names no key")?;
        Ok(database)
    }

    pub fn has_member(&self, id: u64) -> bool {
        self.members.contains(format!("{id:x}").as_bytes())
    }
}

impl History {
    fn check_next(&mut self, revision: &[u8], bytes: &[u8], prefix: &str) -> io::Result<()> {
        let KeyValue { key, created_at, revision: written_at, value } = KeyValue::decode(bytes)?;
        if revision.get(REVISION_BYTES..) == Some(b"t") {
            if !self.live_keys.remove(&key) {
                self.last_stray_deletion = big_endian(revision)?;
            }
            return require(!key.is_empty() && value.is_empty(), "a deletion is malformed");
        }
        let is_ours = key.starts_with(prefix.as_bytes()) || has_checksum(&value);
        let is_sound = revision.len() == REVISION_BYTES
            && big_endian(revision)? == written_at
            // A watch would report each write of a key that was never created as a deletion.
            && (1..=written_at).contains(&created_at)
            && (!is_ours || verified(&key, &value).is_some());
        require(is_sound, format_args!("the value of {} is damaged", key.escape_ascii()))?;
        self.live_keys.insert(key);
        Ok(())
    }
}

struct Pages {
    file: File,
    file_bytes: u64,
    page_bytes: u64,
}

type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> io::Result<()> + 'a;

impl Pages {
    /// Gives the head of the root bucket as well.
    fn open(path: &Path) -> io::Result<Option<(Self, Vec<u8>)>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut pages = Self { file_bytes: file.metadata()?.len(), page_bytes: 0, file };
        if pages.file_bytes == 0 {
            return Ok(None);
        }
        let first = pages.meta(0)?;
        pages.page_bytes = little_endian(&first, 24, 4)?;
        let second = pages.meta(pages.page_bytes)?;
        let transaction = |meta| little_endian(meta, 64, 8);
        let latest = if transaction(&first)? > transaction(&second)? { &first } else { &second };
        Ok(Some((pages, latest[32..][..HEAD_BYTES].to_vec())))
    }

    fn meta(&self, offset: u64) -> io::Result<Vec<u8>> {
        let meta = self.read(offset, META_BYTES as u64 + 8)?;
        let fnv = |sum: u64, &byte: &u8| (sum ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        let checksum = meta[HEAD_BYTES..META_BYTES].iter().fold(0xcbf2_9ce4_8422_2325, fnv);
        require(checksum == little_endian(&meta, META_BYTES, 8)?, "a meta page is damaged")?;
        Ok(meta)
    }

    /// A small bucket has no page of its own, and its one leaf follows its head.
    fn visit_bucket(&self, bucket: &[u8], visit: &mut Visitor<'_>) -> io::Result<()> {
        let root = match little_endian(bucket, 0, 8)? {
            0 => bucket.get(HEAD_BYTES..).unwrap_or_default().to_vec(),
            id => self.page(id)?,
        };
        let mut last_key = Vec::new();
        self.visit_page(&root, None, 0, &mut |key, value| {
            require(*key > *last_key, "keys are out of order")?;
            last_key = key.to_vec();
            visit(key, value)
        })
    }

    /// bbolt leaves no gap between a page's elements, keys and values, and a branch names each of
    /// its pages by that page's first key. So a wrong count, length or page number shows.
    fn visit_page(
        &self,
        page: &[u8],
        first_key: Option<&[u8]>,
        depth: usize,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        let (kind, count) = (little_endian(page, 8, 2)?, little_endian(page, 10, 2)? as usize);
        let is_sound = kind == LEAF && (count > 0 || depth == 0) || kind == BRANCH && count > 0;
        require(is_sound && depth < MAX_DEPTH, "a page is damaged")?;
        let mut next = HEAD_BYTES * (1 + count);
        for element in (1..=count).map(|number| HEAD_BYTES * number) {
            let field = |at| little_endian(page, element + at, 4).map(|it| it as usize);
            let (offset, key_bytes, value_bytes) = match kind {
                LEAF => (field(4)?, field(8)?, field(12)?),
                _ => (field(0)?, field(4)?, 0),
            };
            require(element + offset == next, "a page is damaged")?;
            let (key, value) = slice(page, next, key_bytes + value_bytes)?.split_at(key_bytes);
            next += key_bytes + value_bytes;
            let is_misplaced = element == HEAD_BYTES && first_key.is_some_and(|it| it != key);
            require(!is_misplaced, "a page is misplaced")?;
            if kind == LEAF {
                visit(key, value)?;
            } else {
                let child = self.page(little_endian(page, element + 8, 8)?)?;
                self.visit_page(&child, Some(key), depth + 1, visit)?;
            }
        }
        Ok(())
    }

    /// With the pages that it overflows into.
    fn page(&self, id: u64) -> io::Result<Vec<u8>> {
        let offset = id.saturating_mul(self.page_bytes);
        let head = self.read(offset, HEAD_BYTES as u64)?;
        require(little_endian(&head, 0, 8)? == id, "a page is misplaced")?;
        self.read(offset, self.page_bytes.saturating_mul(1 + little_endian(&head, 12, 4)?))
    }

    fn read(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        require(offset.saturating_add(length) <= self.file_bytes, "a page is beyond its end")?;
        require(length <= MAX_PAGE_BYTES, "a page is damaged")?;
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }
}

fn little_endian(bytes: &[u8], at: usize, length: usize) -> io::Result<u64> {
    Ok(slice(bytes, at, length)?.iter().rfold(0, |sum, &byte| sum << 8 | u64::from(byte)))
}

/// The number in the first 8 bytes.
fn big_endian(bytes: &[u8]) -> io::Result<u64> {
    little_endian(bytes, 0, 8).map(u64::swap_bytes)
}

fn slice(bytes: &[u8], at: usize, length: usize) -> io::Result<&[u8]> {
    bytes.get(at..at + length).ok_or_else(|| io::Error::other("a page is cut short"))
}

fn require(holds: bool, problem: impl std::fmt::Display) -> io::Result<()> {
    if holds { Ok(()) } else { Err(io::Error::other(problem.to_string())) }
}
