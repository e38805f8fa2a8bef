//! The write-ahead log of an earlier version's etcd member.
//!
//! Its files are *segments*, named in order. Each is a row of frames: 8 bytes that give a length and
//! some padding, and then a record. Each record's checksum goes on from the one before.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use prost::Message;
use serde::{Deserialize, Serialize};

const ENTRY: i64 = 2;
const STATE: i64 = 3;
/// It opens a segment, with the checksum that the last one reached.
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;
const HEAD_BYTES: usize = 8;

/// The last entry of a log. By Raft's rule for elections, the greatest of any majority's logs has
/// every committed entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    term: u64,
    index: u64,
}

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(uint32, tag = "2")]
    checksum: u32,
    #[prost(bytes, tag = "3")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

#[derive(Message)]
struct State {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "3")]
    committed: u64,
}

/// Writes down that the whole log in `dir` is committed, as its member would once it led, and returns
/// its end. Whatever follows a torn or damaged record is cut off, so `dir` must be a copy.
///
/// `--force-new-cluster` drops the entries that a log does not call committed. A log learns that only
/// with a later write, so it would drop the last writes that were confirmed.
pub(crate) fn commit_whole_log(dir: &Path) -> io::Result<LogEnd> {
    let mut segments =
        fs::read_dir(dir)?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
    segments.retain(|path| path.extension().is_some_and(|it| it == "wal"));
    segments.sort();
    let (mut last_entry, mut furthest_snapshot, mut tail) = (None, None, None);
    for segment in &segments {
        let mut records = SoundRecords::of(segment)?;
        while let Some(Record { kind, data, .. }) = records.read()? {
            if kind == ENTRY {
                // It replaces any that were written with its index or a later one.
                let Entry { term, index } = Entry::decode(&*data)?;
                last_entry = Some(LogEnd { term, index });
            } else if kind == SNAPSHOT {
                let Snapshot { term, index } = Snapshot::decode(&*data)?;
                furthest_snapshot = furthest_snapshot.max(Some(LogEnd { term, index }));
            }
        }
        tail = Some(records);
    }
    let (Some(end), Some(mut tail)) = (last_entry.max(furthest_snapshot), tail) else {
        return Err(io::Error::other("the log is empty"));
    };
    let state = State { term: end.term, committed: end.index }.encode_to_vec();
    let segment = tail.segment.get_ref();
    segment.set_len(tail.sound_bytes)?;
    segment.write_all_at(&frame(STATE, state, &mut tail.checksum), tail.sound_bytes)?;
    Ok(end)
}

fn frame(kind: i64, data: Vec<u8>, checksum: &mut u32) -> Vec<u8> {
    *checksum = crc32c::crc32c_append(*checksum, &data);
    let record = Record { kind, checksum: *checksum, data }.encode_to_vec();
    let padding = record.len().next_multiple_of(HEAD_BYTES) - record.len();
    let mut head = (record.len() as u64).to_le_bytes();
    head[7] = if padding > 0 { 0x80 | padding as u8 } else { 0 };
    [&head[..], &record, &vec![0; padding]].concat()
}

/// A segment's records, up to the zeros that fill it, a torn write or damage.
struct SoundRecords {
    segment: BufReader<File>,
    checksum: u32,
    sound_bytes: u64,
}

impl SoundRecords {
    fn of(segment: &Path) -> io::Result<Self> {
        let segment = BufReader::new(File::options().read(true).write(true).open(segment)?);
        Ok(Self { segment, checksum: 0, sound_bytes: 0 })
    }

    fn read(&mut self) -> io::Result<Option<Record>> {
        let mut head = [0; HEAD_BYTES];
        match self.segment.read_exact(&mut head) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            read => read?,
        }
        let padding = u64::from(std::mem::take(&mut head[7]) & 7);
        let (length, mut frame) = (u64::from_le_bytes(head), Vec::new());
        self.segment.by_ref().take(length + padding).read_to_end(&mut frame)?;
        let bytes = frame.get(..length as usize).filter(|bytes| !bytes.is_empty());
        let record = bytes.and_then(|bytes| Record::decode(bytes).ok()).filter(|it| {
            it.kind == CHECKSUM || it.checksum == crc32c::crc32c_append(self.checksum, &it.data)
        });
        Ok(record.inspect(|record| {
            self.checksum = record.checksum;
            self.sound_bytes += HEAD_BYTES as u64 + length + padding;
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Commits a log of these terms and indices, of which the last `torn_bytes` were never written.
    fn commit(entries: &[(u64, u64)], torn_bytes: usize) -> LogEnd {
        let (dir, mut checksum) = (tempfile::tempdir().unwrap(), 0);
        let entries = entries.iter().map(|&(term, index)| Entry { term, index }.encode_to_vec());
        let mut bytes = Vec::from_iter(entries.flat_map(|it| frame(ENTRY, it, &mut checksum)));
        bytes.splice(bytes.len() - torn_bytes.., [0; 512]);
        let path = dir.path().join("0.wal");
        fs::write(&path, bytes).unwrap();

        let end = commit_whole_log(dir.path()).unwrap();
        let mut records = SoundRecords::of(&path).unwrap();
        let last = std::iter::from_fn(|| records.read().unwrap()).last().unwrap();
        assert_eq!((last.kind, State::decode(&*last.data).unwrap().committed), (STATE, end.index));
        end
    }

    #[test]
    fn a_log_is_committed_up_to_its_last_whole_entry() {
        assert_eq!(commit(&[(2, 8), (2, 9)], 0), LogEnd { term: 2, index: 9 });
        assert_eq!(commit(&[(2, 8), (2, 9)], 8), LogEnd { term: 2, index: 8 });
    }

    #[test]
    fn the_longer_log_of_a_deposed_leader_is_behind_that_of_its_successor() {
        assert!(commit(&[(2, 8), (2, 9), (2, 10)], 0) < commit(&[(2, 8), (2, 9), (3, 9)], 0));
    }
}
