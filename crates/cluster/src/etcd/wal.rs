//! Where a member's log ends. etcd answers nothing until it has a quorum, so this reads its files.
//!
//! They are *segments*, named in order. Each is a row of frames: 8 bytes that give a length and
//! some padding, and then a record. Each record's checksum goes on from the one before.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::Path;

use prost::Message;

use crate::api::LogEnd;

const ENTRY: i64 = 2;
/// It opens a segment, with the checksum that the last one reached.
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;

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

/// The end of the log in `dir`, if it has one.
pub(crate) fn log_end(dir: &Path) -> io::Result<Option<LogEnd>> {
    let mut segments =
        fs::read_dir(dir)?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
    segments.retain(|path| path.extension().is_some_and(|it| it == "wal"));
    segments.sort();
    let (mut last_entry, mut furthest_snapshot) = (None, None);
    while let Some(segment) = segments.pop().filter(|_| last_entry.is_none()) {
        for Record { kind, data, .. } in sound_records(BufReader::new(File::open(segment)?)) {
            if kind == ENTRY {
                // It replaces any that were written with its index or a later one.
                let Entry { term, index } = Entry::decode(&*data)?;
                last_entry = Some(LogEnd { term, index });
            } else if kind == SNAPSHOT {
                let Snapshot { term, index } = Snapshot::decode(&*data)?;
                furthest_snapshot = furthest_snapshot.max(Some(LogEnd { term, index }));
            }
        }
    }
    Ok(last_entry.max(furthest_snapshot))
}

/// Stops at the zeros that fill a segment, or at a torn write, which etcd will drop too.
fn sound_records(mut segment: impl Read) -> impl Iterator<Item = Record> {
    let mut checksum = 0;
    std::iter::from_fn(move || {
        let mut head = [0; 8];
        segment.read_exact(&mut head).ok()?;
        let padding = u64::from(std::mem::take(&mut head[7]) & 7);
        let (length, mut frame) = (u64::from_le_bytes(head), Vec::new());
        segment.by_ref().take(length + padding).read_to_end(&mut frame).ok()?;
        let record = Record::decode(frame.get(..length as usize)?).ok()?;
        checksum = match record.kind {
            CHECKSUM => record.checksum,
            _ => crc32c::crc32c_append(checksum, &record.data),
        };
        (length > 0 && record.checksum == checksum).then_some(record)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(term: u64, index: u64) -> (i64, Vec<u8>) {
        (ENTRY, Entry { term, index }.encode_to_vec())
    }

    fn snapshot(term: u64, index: u64) -> (i64, Vec<u8>) {
        (SNAPSHOT, Snapshot { term, index }.encode_to_vec())
    }

    fn segment(records: &[(i64, Vec<u8>)]) -> Vec<u8> {
        let (mut bytes, mut checksum) = (Vec::new(), 77);
        for (kind, data) in [(CHECKSUM, Vec::new())].iter().chain(records).cloned() {
            checksum = crc32c::crc32c_append(checksum, &data);
            let record = Record { kind, checksum, data }.encode_to_vec();
            let padding = record.len().next_multiple_of(8) - record.len();
            bytes.extend((record.len() as u64 | (0x80 | padding as u64) << 56).to_le_bytes());
            bytes.extend(record.into_iter().chain(vec![0; padding]));
        }
        bytes.into_iter().chain([0; 64]).collect()
    }

    fn end_of(segments: &[Vec<u8>]) -> (u64, u64) {
        let dir = tempfile::tempdir().unwrap();
        for (number, bytes) in segments.iter().enumerate() {
            fs::write(dir.path().join(format!("{number}.wal")), bytes).unwrap();
        }
        log_end(dir.path()).unwrap().map(|end| (end.term, end.index)).unwrap()
    }

    #[test]
    fn a_new_leaders_entry_replaces_those_after_it() {
        assert_eq!(end_of(&[segment(&[entry(2, 8), entry(2, 9), entry(3, 8)])]), (3, 8));
    }

    #[test]
    fn a_snapshot_ends_the_log_only_if_no_entry_is_beyond_it() {
        let first = segment(&[entry(2, 8), entry(2, 9)]);
        assert_eq!(end_of(&[first.clone(), segment(&[snapshot(2, 8)])]), (2, 9));
        assert_eq!(end_of(&[first, segment(&[snapshot(2, 5000)])]), (2, 5000));
    }

    #[test]
    fn a_torn_entry_does_not_count() {
        let mut torn = segment(&[entry(2, 8), entry(2, 9)]);
        *torn.iter_mut().rfind(|byte| **byte == 9).unwrap() = 0;
        assert_eq!(end_of(&[torn]), (2, 8));
    }
}
