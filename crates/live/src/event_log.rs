//! A node's append-only log of records and link changes, which is kept across restarts.
//!
//! The file begins with how much of it has been synced. A crash may tear the pages beyond that, in
//! any order, and they are then dropped. Damage before that point is an error.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow};
use fabric_model::ids::{MessageId, NodeId, QpId};
use fabric_model::record::{Ending, Event, PauseUnderWay, Record};
use fabric_model::units::Time;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bookmarks::Bookmark;
use crate::checksum::{self, NUMBER_BYTES};
use crate::folder;
use crate::folder::EVENT_LOG;

/// A page begins with its length and its checksum.
const PAGE_HEADER_BYTES: usize = size_of::<u32>() + checksum::CHECKSUM_BYTES;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Record(Record),
    /// The links to a neighbour really went down or came up.
    Link {
        at: Time,
        peer: NodeId,
        is_up: bool,
    },
    /// A long pause had not ended by this time. If the node is killed, it never gets a record.
    StillPaused {
        at: Time,
        pause: PauseUnderWay,
    },
    /// A process of this node began to simulate. Entries before it may have been lost with a disk.
    Started {
        at: Time,
        fabric_id: u128,
        /// The build of the program.
        build: String,
    },
    /// A restarted NIC has taken up its load.
    Resumed {
        at: Time,
    },
    /// An outcome that a neighbour has passed on. It may be this node's own, from a disk that it
    /// has lost.
    Copy(Record),
    /// The entries before this one have all the outcomes that a neighbour had for this node, up to here.
    Bookmark {
        peer: NodeId,
        bookmark: Bookmark,
    },
}

/// The host, the message, the queue pair on which it arrived if the host received it, and the time.
pub(crate) type OutcomeKey = (NodeId, MessageId, Option<QpId>, Time);

/// What tells `record` from every other, if it is an outcome: the delivery of a message, its
/// acknowledgement or its failure.
pub(crate) fn outcome_key(record: &Record) -> Option<OutcomeKey> {
    match record.event {
        Event::Delivered { id, qp, .. } => Some((record.node, id, Some(qp), record.at)),
        Event::Ended { message, ending: Ending::Acked | Ending::Failed, .. } => {
            Some((record.node, message.id, None, record.at))
        }
        _ => None,
    }
}

pub(crate) struct EventLog {
    file: File,
    lengths: Arc<Lengths>,
    unwritten: Vec<Entry>,
}

/// Shared with the thread that syncs the event log now and then.
struct Lengths {
    written: AtomicU64,
    /// What the start of the file says.
    synced: Mutex<u64>,
}

impl Entry {
    pub fn at(&self) -> Time {
        match *self {
            Self::Record(Record { at, .. })
            | Self::Copy(Record { at, .. })
            | Self::Link { at, .. }
            | Self::StillPaused { at, .. }
            | Self::Resumed { at, .. }
            | Self::Started { at, .. } => at,
            Self::Bookmark { .. } => Time::ZERO,
        }
    }

    /// Whether it shows that its event log is not of the fabric with this `id`.
    pub fn is_foreign_to(&self, id: u128) -> bool {
        matches!(self, Self::Started { fabric_id, .. } if *fabric_id != id)
    }

    /// Whether others are about to learn of it: a delivery or the end of a message.
    fn must_be_durable(&self) -> bool {
        match self {
            Self::Record(it) => matches!(it.event, Event::Delivered { .. } | Event::Ended { .. }),
            _ => false,
        }
    }
}

impl EventLog {
    /// Whether a node has ever run in `dir`.
    pub fn is_in(dir: &Path) -> bool {
        dir.join(EVENT_LOG).exists()
    }

    /// Opens it to add to, less any torn end. It first gives `visit` each entry that it holds.
    pub fn open(dir: &Path, visit: impl FnMut(Entry)) -> Result<Self> {
        let path = dir.join(EVENT_LOG);
        let file = folder::open(&path)?;
        let length = scan_file(&path, visit)?;
        let lengths = Lengths { written: length.into(), synced: Mutex::new(0) };
        let resumed = file.set_len(length).and_then(|()| lengths.sync(&file));
        // No page may reach the disk before the start does.
        resumed.and_then(|()| file.sync_data()).context("cannot write the event log")?;
        Ok(Self { file, lengths: lengths.into(), unwritten: Vec::new() })
    }

    /// Gives `visit` each entry in `dir`. Only one page is in memory at a time.
    pub fn scan(dir: &Path, visit: impl FnMut(Entry)) -> Result<()> {
        scan_file(&dir.join(EVENT_LOG), visit).map(drop)
    }

    /// The entries in `dir`, or nothing if that node never ran here.
    pub fn read(dir: &Path) -> Result<Option<Vec<Entry>>> {
        Self::read_file(&dir.join(EVENT_LOG))
    }

    /// Does as [`Self::read`] for the file at `path`, whose entries may be of an earlier format.
    pub fn read_file<E: DeserializeOwned>(path: &Path) -> Result<Option<Vec<E>>> {
        let exists = path.try_exists().with_context(|| {
            format!("cannot read {}. If its disk is lost, move its folder away", path.display())
        })?;
        let mut entries = Vec::new();
        exists.then(|| scan_file(path, |entry| entries.push(entry)).map(|_| entries)).transpose()
    }

    /// Returns the last row of each message that the event log in `dir` says was never posted.
    pub fn unsent_messages(dir: &Path) -> Result<BTreeMap<MessageId, Event>> {
        let mut unsent = BTreeMap::new();
        Self::scan(dir, |entry| {
            let Entry::Record(Record { event, .. }) = entry else { return };
            match event {
                Event::Ended { message, posting: None, ending: Ending::Unfinished(_) } => {
                    unsent.insert(message.id, event);
                }
                Event::Ended { message, .. } => _ = unsent.remove(&message.id),
                _ => {}
            }
        })?;
        Ok(unsent)
    }

    /// Returns a whole file that holds these `entries`.
    pub fn encode(entries: &[Entry]) -> Result<Vec<u8>> {
        const ENTRIES_PER_PAGE: usize = 1000;
        let pages =
            entries.chunks(ENTRIES_PER_PAGE).map(page_of).collect::<Result<Vec<_>>>()?.concat();
        let start = checksum::encode_numbers([(NUMBER_BYTES + pages.len()) as u64]);
        Ok([start, pages].concat())
    }

    /// Lets another thread sync it. That gets its own opening, as each hears of an error only once.
    pub fn syncing(&self, dir: &Path) -> Result<impl Fn() -> io::Result<()> + Send + use<>> {
        let (file, lengths) = (folder::open(&dir.join(EVENT_LOG))?, self.lengths.clone());
        Ok(move || lengths.sync(&file))
    }

    pub fn add(&mut self, entry: Entry) {
        self.unwritten.push(entry);
    }

    /// Writes what has been added, as one page.
    pub fn flush(&mut self) -> Result<()> {
        if self.unwritten.is_empty() {
            return Ok(());
        }
        let is_durable = self.unwritten.iter().any(Entry::must_be_durable);
        let page = page_of(&std::mem::take(&mut self.unwritten))?;
        let written = self.file.write_all_at(&page, self.lengths.written.load(SeqCst));
        written.context("cannot write the event log")?;
        self.lengths.written.fetch_add(page.len() as u64, SeqCst);
        if is_durable { self.sync() } else { Ok(()) }
    }

    pub fn sync(&self) -> Result<()> {
        self.lengths.sync(&self.file).context("cannot write the event log")
    }
}

impl Lengths {
    /// The new start reaches the disk with the next sync, so it never says too much.
    fn sync(&self, file: &File) -> io::Result<()> {
        let written = self.written.load(SeqCst);
        file.sync_data()?;
        let mut synced = self.synced.lock().expect("nothing panics while it is locked");
        if written > *synced {
            checksum::write_numbers(file, [written])?;
            *synced = written;
        }
        Ok(())
    }
}

/// Returns a page: its length, its checksum and its `entries`.
fn page_of(entries: &[Entry]) -> Result<Vec<u8>> {
    let body = postcard::to_stdvec(entries)?;
    Ok([&(body.len() as u32).to_le_bytes()[..], &checksum::compute(&body), &body].concat())
}

/// Gives `visit` each entry of the file, and returns where its whole pages end.
fn scan_file<E: DeserializeOwned>(path: &Path, visit: impl FnMut(E)) -> Result<u64> {
    let end = File::open(path).and_then(|file| scan_pages(BufReader::new(file), visit));
    end.with_context(|| format!("cannot read {}", path.display()))?.map_err(|offset| {
        anyhow!(
            "{} is corrupt at byte {offset}. Put this node's latest folder back. If that is lost, \
             delete this file: no message is harmed, but the record will lack this node's rows",
            path.display()
        )
    })
}

/// Gives `visit` the entries of the pages that are whole. Returns where those end, or else the offset
/// of the damage.
fn scan_pages<E: DeserializeOwned>(
    mut from: impl Read,
    mut visit: impl FnMut(E),
) -> io::Result<Result<u64, u64>> {
    let mut read_up_to = |count: usize| {
        let mut bytes = Vec::new();
        from.by_ref().take(count as u64).read_to_end(&mut bytes).map(|_| bytes)
    };
    let (start, mut end) = (read_up_to(NUMBER_BYTES)?, NUMBER_BYTES as u64);
    let Some(synced) = checksum::read_number(&start) else {
        let is_new = start.iter().all(|&byte| byte == 0) && read_up_to(1)?.is_empty();
        return Ok(if is_new { Ok(end) } else { Err(0) });
    };
    while let Some((length, sum)) = read_up_to(PAGE_HEADER_BYTES)?.split_first_chunk() {
        let length = u32::from_le_bytes(*length) as usize;
        let body = read_up_to(length)?;
        let is_whole = body.len() == length && checksum::compute(&body) == sum;
        let Some(entries) = postcard::from_bytes::<Vec<E>>(&body).ok().filter(|_| is_whole) else {
            break;
        };
        entries.into_iter().for_each(&mut visit);
        end += (PAGE_HEADER_BYTES + length) as u64;
    }
    Ok(if end < synced { Err(end) } else { Ok(end) })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn parse(bytes: &[u8]) -> Result<Vec<Entry>, u64> {
        let mut entries = Vec::new();
        scan_pages(bytes, |entry| entries.push(entry)).unwrap().map(|_| entries)
    }

    #[test]
    fn a_page_is_handed_over_before_the_next_is_read() {
        let ((bytes, synced), mut entries) = (half_synced(), Vec::<Entry>::new());
        let unreadable = File::open("/").unwrap();
        scan_pages(bytes[..synced].chain(unreadable), |entry| entries.push(entry)).unwrap_err();
        assert_eq!(entries, [entry(1), entry(2)]);
    }

    fn entry(peer: u32) -> Entry {
        Entry::Link { at: Time::ZERO, peer: NodeId(peer), is_up: true }
    }

    /// An event log of four pages, of which the first two have been synced; and where those end.
    fn half_synced() -> (Vec<u8>, usize) {
        let dir = tempfile::tempdir().unwrap();
        let mut event_log = EventLog::open(dir.path(), drop).unwrap();
        let sync = event_log.syncing(dir.path()).unwrap();
        let mut write = |peers: [u32; 2]| {
            for peer in peers {
                event_log.add(entry(peer));
                event_log.flush().unwrap();
            }
            fs::read(dir.path().join(EVENT_LOG)).unwrap()
        };
        let synced = write([1, 2]).len();
        sync().unwrap();
        (write([3, 4]), synced)
    }

    #[test]
    fn every_flipped_bit_and_every_cut_in_what_was_synced_is_refused() {
        let (intact, synced) = half_synced();
        for bit in 0..synced * 8 {
            let mut bytes = intact.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(parse(&bytes).is_err(), "bit {bit}");
        }
        assert!((1..synced).all(|length| parse(&intact[..length]).is_err()));
    }

    #[test]
    fn a_power_loss_may_leave_a_hole_in_what_was_not_synced() {
        let (mut bytes, synced) = half_synced();
        bytes[synced..][..4].fill(0);
        assert_eq!(parse(&bytes).unwrap(), [entry(1), entry(2)]);
    }

    #[test]
    fn a_page_torn_by_a_crash_does_not_hide_what_the_next_process_writes() {
        let dir = tempfile::tempdir().unwrap();
        let live = |peer| {
            let mut event_log = EventLog::open(dir.path(), drop).unwrap();
            event_log.add(entry(peer));
            event_log.flush().unwrap();
            event_log.file
        };
        live(1);
        let file = live(2);
        file.set_len(file.metadata().unwrap().len() - 1).unwrap();
        live(3);
        assert_eq!(EventLog::read(dir.path()).unwrap().unwrap(), [entry(1), entry(3)]);
    }
}
