//! The end of a member's log. etcd answers nothing until it has a quorum, so this uses its files.
//!
//! They are *segments*, named in order. Each is a row of frames: 8 bytes that give a length and
//! some padding, and then a record. Each record's checksum goes on from the one before.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use prost::Message;

use crate::api::{CommittedEntry, LogEnd};

/// Each segment has one, which names the member.
const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const STATE: i64 = 3;
/// It opens a segment, with the checksum that the last one reached.
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;
/// The kind of entry that changes the members.
const CONF_CHANGE: i64 = 1;
const HEAD_BYTES: usize = 8;
/// What a disk writes whole or not at all.
const SECTOR_BYTES: usize = 512;
/// More than elections use, and so few that a clock in milliseconds makes up for them in minutes.
const SKIPPED_TERMS: Range<u64> = 1_000..1_000_000;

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
struct Metadata {
    #[prost(uint64, tag = "1")]
    member_id: u64,
}

#[derive(Message)]
struct Entry {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes, tag = "4")]
    data: Vec<u8>,
}

/// With no kind given, it adds a voter.
#[derive(Message)]
struct ConfChange {
    #[prost(uint64, tag = "3")]
    member_id: u64,
    #[prost(string, tag = "4")]
    context: String,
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

/// The end of the log in `dir`, if it has one.
pub(crate) fn log_end(dir: &Path) -> io::Result<Option<LogEnd>> {
    let (mut segments, mut last_entry, mut furthest_snapshot) = (segments(dir)?, None, None);
    while let Some(segment) = segments.pop().filter(|_| last_entry.is_none()) {
        for Record { kind, data, .. } in SoundRecords::of(&segment)? {
            if kind == ENTRY {
                // It replaces any that were written with its index or a later one.
                let Entry { term, index, .. } = Entry::decode(&*data)?;
                last_entry = Some(LogEnd { term, index });
            } else if kind == SNAPSHOT {
                let Snapshot { term, index } = Snapshot::decode(&*data)?;
                furthest_snapshot = furthest_snapshot.max(Some(LogEnd { term, index }));
            }
        }
    }
    Ok(last_entry.max(furthest_snapshot))
}

/// The last entry, up to the index `up_to`, that the log in `dir` calls committed. It reads only
/// from the segment with that index on, and may find none there.
pub(crate) fn last_committed(dir: &Path, up_to: u64) -> io::Result<Option<CommittedEntry>> {
    let first_index =
        |path: &Path| u64::from_str_radix(path.file_stem()?.to_str()?.split_once('-')?.1, 16).ok();
    let segments = segments(dir)?;
    let first = segments.iter().rposition(|it| first_index(it).is_some_and(|it| it <= up_to));
    let (mut uncommitted, mut last) = (BTreeMap::new(), None);
    for segment in &segments[first.unwrap_or(segments.len())..] {
        for Record { kind, data, .. } in SoundRecords::of(segment)? {
            if kind == ENTRY {
                let Entry { term, index, data, .. } = Entry::decode(&*data)?;
                uncommitted.split_off(&index);
                // Each member of a new cluster makes up the entries of the first term itself.
                if term > 1 && index <= up_to {
                    let checksum = crc32c::crc32c(&data);
                    uncommitted.insert(index, CommittedEntry { term, index, checksum });
                }
            } else if kind == SNAPSHOT {
                // A leader's snapshot may stand for other entries than these.
                let Snapshot { index, .. } = Snapshot::decode(&*data)?;
                uncommitted = uncommitted.split_off(&index.saturating_add(1));
            } else if kind == STATE {
                let State { committed, .. } = State::decode(&*data)?;
                last = uncommitted.get(&committed.min(up_to)).copied().or(last);
                if committed >= up_to {
                    return Ok(last);
                }
                uncommitted = uncommitted.split_off(&committed);
            }
        }
    }
    Ok(last)
}

/// The id of the member whose log is in `dir`.
pub(crate) fn member_id(dir: &Path) -> io::Result<Option<u64>> {
    let Some(last) = segments(dir)?.pop() else { return Ok(None) };
    let record = SoundRecords::of(&last)?.find(|record| record.kind == METADATA);
    Ok(record.map(|it| Metadata::decode(&*it.data)).transpose()?.map(|it| it.member_id))
}

/// Writes down that the whole log is committed, as its member would once it led.
///
/// `--force-new-cluster` drops the entries that the log does not call committed. But a log learns
/// that late, and the member's database may have them already. Members that join would then build
/// another database from the same log, and nothing would tell them apart.
///
/// That flag also removes every other member, and etcd panics if no voter is left. So a member that
/// may be a `learner` is promoted first. etcd ignores the promotion of one that votes already.
pub(crate) fn commit_whole_log(dir: &Path, learner: Option<u64>) -> io::Result<()> {
    let (Some(mut end), Some(last)) = (log_end(dir)?, segments(dir)?.pop()) else { return Ok(()) };
    let mut records = SoundRecords::of(&last)?;
    records.by_ref().for_each(drop);
    if records.is_damaged {
        return Err(io::Error::other("the log is damaged, so it cannot be the last survivor's"));
    }
    let mut frames = Vec::new();
    if let Some(member_id) = learner {
        end.index += 1;
        let context = format!(r#"{{"id":{member_id},"isPromote":true}}"#);
        let data = ConfChange { member_id, context }.encode_to_vec();
        let entry = Entry { kind: CONF_CHANGE, term: end.term, index: end.index, data };
        frames = frame(ENTRY, entry.encode_to_vec(), &mut records.checksum);
    }
    let state = State { term: end.term, committed: end.index }.encode_to_vec();
    frames.extend(frame(STATE, state, &mut records.checksum));
    append(&last, records.sound_bytes, &frames)
}

/// Puts the member of the log in `dir` in a term that no member of another history has used. That is
/// `now_ms`, unless the log has reached it, since a clock is or was wrong. It then skips a random
/// number of terms.
pub(crate) fn enter_unused_term(dir: &Path, now_ms: u64) -> io::Result<()> {
    let Some(last) = segments(dir)?.pop() else { return Ok(()) };
    let state = SoundRecords::of(&last)?.filter(|record| record.kind == STATE).last();
    let term = state.map(|it| State::decode(&*it.data)).transpose()?.map_or(0, |it| it.term);
    let skipped_to = term.saturating_add(fastrand::u64(SKIPPED_TERMS));
    raise_term(dir, if term < now_ms { now_ms } else { skipped_to })
}

/// Puts the member of the log in `dir` in `term`, unless it has reached that. Raft lets a member
/// enter a later term at any time, and it has not voted there.
fn raise_term(dir: &Path, term: u64) -> io::Result<()> {
    let Some(last) = segments(dir)?.pop() else { return Ok(()) };
    let mut records = SoundRecords::of(&last)?;
    let state = records.by_ref().filter(|record| record.kind == STATE).last();
    if records.is_damaged {
        return Err(io::Error::other("the log is damaged, so its term cannot be raised"));
    }
    let state = state.map(|record| State::decode(&*record.data)).transpose()?;
    let Some(state) = state.filter(|state| state.term < term) else { return Ok(()) };
    let frame = frame(STATE, State { term, ..state }.encode_to_vec(), &mut records.checksum);
    append(&last, records.sound_bytes, &frame)
}

fn append(segment: &Path, sound_bytes: u64, frames: &[u8]) -> io::Result<()> {
    let segment = File::options().write(true).open(segment)?;
    segment.set_len(sound_bytes)?;
    segment.write_all_at(frames, sound_bytes)?;
    segment.sync_all()
}

fn segments(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut segments =
        fs::read_dir(dir)?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
    segments.retain(|path| path.extension().is_some_and(|it| it == "wal"));
    segments.sort();
    Ok(segments)
}

fn frame(kind: i64, data: Vec<u8>, checksum: &mut u32) -> Vec<u8> {
    *checksum = crc32c::crc32c_append(*checksum, &data);
    let record = Record { kind, checksum: *checksum, data }.encode_to_vec();
    let padding = record.len().next_multiple_of(HEAD_BYTES) - record.len();
    let mut head = (record.len() as u64).to_le_bytes();
    head[7] = if padding > 0 { 0x80 | padding as u8 } else { 0 };
    [&head[..], &record, &vec![0; padding]].concat()
}

/// They end at the zeros that fill a segment, at a torn write, which etcd will drop too, or at damage.
struct SoundRecords {
    segment: BufReader<File>,
    checksum: u32,
    sound_bytes: u64,
    is_damaged: bool,
}

impl SoundRecords {
    fn of(segment: &Path) -> io::Result<Self> {
        let segment = BufReader::new(File::open(segment)?);
        Ok(Self { segment, checksum: 0, sound_bytes: 0, is_damaged: false })
    }

    fn check(&self, record: Record) -> Option<Record> {
        let expected = crc32c::crc32c_append(self.checksum, &record.data);
        (record.kind == CHECKSUM || record.checksum == expected).then_some(record)
    }

    /// etcd's own test: one of the sectors that the frame lies in was never written.
    fn is_torn(&self, frame: &[u8]) -> bool {
        let start = self.sound_bytes as usize + HEAD_BYTES;
        let in_first_sector = SECTOR_BYTES - start % SECTOR_BYTES;
        let (first, rest) = frame.split_at(in_first_sector.min(frame.len()));
        let mut sectors = [first].into_iter().chain(rest.chunks(SECTOR_BYTES));
        sectors.any(|sector| sector.iter().all(|&byte| byte == 0))
    }
}

impl Iterator for SoundRecords {
    type Item = Record;

    fn next(&mut self) -> Option<Record> {
        let mut head = [0; HEAD_BYTES];
        self.segment.read_exact(&mut head).ok()?;
        let padding = u64::from(std::mem::take(&mut head[7]) & 7);
        let (length, mut frame) = (u64::from_le_bytes(head), Vec::new());
        self.segment.by_ref().take(length + padding).read_to_end(&mut frame).ok()?;
        let bytes = frame.get(..length as usize).filter(|bytes| !bytes.is_empty())?;
        let Some(record) = Record::decode(bytes).ok().and_then(|it| self.check(it)) else {
            self.is_damaged = !self.is_torn(&frame);
            return None;
        };
        self.checksum = record.checksum;
        self.sound_bytes += HEAD_BYTES as u64 + length + padding;
        Some(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(term: u64, index: u64) -> (i64, Vec<u8>) {
        (ENTRY, Entry { term, index, ..Entry::default() }.encode_to_vec())
    }

    fn snapshot(term: u64, index: u64) -> (i64, Vec<u8>) {
        (SNAPSHOT, Snapshot { term, index }.encode_to_vec())
    }

    fn segment(records: &[(i64, Vec<u8>)]) -> Vec<u8> {
        let (opening, mut checksum) = ([(CHECKSUM, Vec::new())], 77);
        let all = opening.iter().chain(records).cloned();
        all.flat_map(|(kind, data)| frame(kind, data, &mut checksum)).chain([0; 2048]).collect()
    }

    fn committed(term: u64, index: u64) -> (i64, Vec<u8>) {
        (STATE, State { term, committed: index }.encode_to_vec())
    }

    fn after_committing(segment: &[u8]) -> io::Result<Vec<(i64, Vec<u8>)>> {
        let dir = tempfile::tempdir()?;
        let path = dir.path().join("0.wal");
        fs::write(&path, segment)?;
        commit_whole_log(dir.path(), None)?;
        Ok(SoundRecords::of(&path)?.skip(1).map(|it| (it.kind, it.data)).collect())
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
    fn an_entry_is_committed_only_if_nothing_replaced_it_before_the_log_said_so() {
        let dir = tempfile::tempdir().unwrap();
        let first = [entry(2, 8), entry(2, 9), committed(2, 8), entry(3, 9), entry(3, 10)];
        let second = [committed(3, 10), entry(3, 11), snapshot(4, 20), committed(4, 20)];
        let third = [entry(4, 21), committed(4, 21), entry(4, 22)];
        fs::write(dir.path().join("0-8.wal"), segment(&first)).unwrap();
        fs::write(dir.path().join("1-b.wal"), segment(&[&second[..], &third].concat())).unwrap();

        let found = [7, 8, 9, 11, u64::MAX]
            .map(|up_to| last_committed(dir.path(), up_to).unwrap().map(|it| (it.term, it.index)));
        assert_eq!(found, [None, Some((2, 8)), Some((3, 9)), None, Some((4, 21))]);
    }

    #[test]
    fn a_torn_entry_does_not_count() {
        let mut torn = segment(&[entry(2, 8), entry(2, 9)]);
        *torn.iter_mut().rfind(|byte| **byte == 9).unwrap() = 0;
        assert_eq!(end_of(&[torn]), (2, 8));
    }

    #[test]
    fn committing_a_log_keeps_every_whole_entry_and_drops_a_torn_one() {
        let whole = [entry(2, 8), committed(2, 7), entry(3, 9)];
        let mut torn = segment(&[&whole[..], &[(ENTRY, vec![1; 1500])]].concat());
        torn[SECTOR_BYTES..][..SECTOR_BYTES].fill(0);

        for log in [segment(&whole), torn] {
            assert_eq!(after_committing(&log).unwrap(), [&whole[..], &[committed(3, 9)]].concat());
        }
    }

    #[test]
    fn a_term_is_only_ever_raised_and_commits_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let (path, log) = (dir.path().join("0.wal"), [entry(2, 8), committed(2, 8), entry(2, 9)]);
        fs::write(&path, segment(&log)).unwrap();
        [2, 70, 50].into_iter().for_each(|term| raise_term(dir.path(), term).unwrap());

        let records = SoundRecords::of(&path).unwrap().skip(1).map(|it| (it.kind, it.data));
        assert_eq!(Vec::from_iter(records), [&log[..], &[committed(70, 8)]].concat());
    }

    #[test]
    fn the_next_terms_are_left_to_another_history_although_the_clock_is_behind() {
        let term_at = |now_ms| {
            let dir = tempfile::tempdir().unwrap();
            let path = dir.path().join("0.wal");
            fs::write(&path, segment(&[entry(70, 8), committed(70, 8)])).unwrap();
            enter_unused_term(dir.path(), now_ms).unwrap();
            State::decode(&*SoundRecords::of(&path).unwrap().last().unwrap().data).unwrap().term
        };
        assert_eq!(term_at(500), 500);
        assert!(term_at(70) >= 1070 && term_at(0) >= 1070);
    }

    #[test]
    fn a_damaged_log_is_not_cut_short_to_commit_it() {
        let mut damaged = segment(&[entry(2, 8), entry(2, 9), entry(2, 10)]);
        *damaged.iter_mut().rfind(|byte| **byte == 9).unwrap() = 1;
        assert!(after_committing(&damaged).is_err());
    }
}
