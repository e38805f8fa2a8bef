use tempfile::TempDir;

use super::*;
use crate::protocol::Outcome;
use crate::state::StreamId;

const STREAM: StreamId = StreamId { peer: 1, priority: 3 };

const NAME: &str = "journal";
const NEXT_NAME: &str = "journal.new";
const OWNER: Owner = Owner { format: FORMAT, fabric_id: 7, host: 0 };

fn open(dir: &TempDir) -> Result<(Journal, DurableState), Error> {
    Journal::open(&dir.path().join(NAME), OWNER)
}

/// Commits the whole life of a message.
fn post(journal: &mut Journal, state: &mut DurableState, length: usize) -> Result<(), Error> {
    let key = state.lsn.to_string();
    let message = state.outbox.next_message(0, STREAM, &key, &vec![1; length].into());
    let entries = [
        Entry::Submitted { stream: STREAM, message, at_ns: 0 },
        Entry::Ended { stream: STREAM, outcome: Outcome::Delivered, at_ns: 0 },
    ];
    entries.iter().for_each(|entry| state.apply(entry.clone()));
    journal.commit(&entries, state)
}

/// A journal of three commits: its bytes, where the last begins, and the durable state before that.
fn three_commits(dir: &TempDir) -> (Vec<u8>, usize, DurableState) {
    let (mut journal, mut state) = open(dir).unwrap();
    post(&mut journal, &mut state, 10).unwrap();
    post(&mut journal, &mut state, 10).unwrap();
    let (last, before) = (journal.file.stream_position().unwrap() as usize, state.clone());
    post(&mut journal, &mut state, 10).unwrap();
    (fs::read(dir.path().join(NAME)).unwrap(), last, before)
}

#[test]
fn a_commit_torn_at_any_byte_is_dropped_and_the_next_is_kept() {
    let dir = TempDir::new().unwrap();
    let (bytes, last, before) = three_commits(&dir);
    for disconnect in last..bytes.len() - 1 {
        let mut with_a_hole = bytes.clone();
        with_a_hole[last..=disconnect].fill(0);
        for torn in [&bytes[..disconnect], &with_a_hole] {
            fs::write(dir.path().join(NAME), torn).unwrap();
            let (mut journal, mut state) = open(&dir).unwrap();
            assert_eq!(state, before);
            post(&mut journal, &mut state, 1).unwrap();
            drop(journal);
            assert_eq!(open(&dir).unwrap().1, state);
        }
    }
}

#[test]
fn a_flipped_bit_before_the_last_commit_is_refused() {
    let dir = TempDir::new().unwrap();
    let (bytes, last, _) = three_commits(&dir);
    for bit in 0..last * 8 {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        fs::write(dir.path().join(NAME), damaged).unwrap();
        assert!(matches!(open(&dir), Err(Error::Corrupt { .. })), "bit {bit}");
    }
}

#[test]
fn a_journal_is_for_one_process_one_host_and_one_fabric() {
    let dir = TempDir::new().unwrap();
    let first = open(&dir).unwrap();
    assert!(matches!(open(&dir), Err(Error::Disk { .. })));
    drop(first);
    for other in [Owner::new(7, 2), Owner::new(8, 0), Owner { format: 2, ..OWNER }] {
        assert!(matches!(
            Journal::open_or_set_aside(&dir.path().join(NAME), other),
            Err(Error::Foreign { .. })
        ));
    }
}

#[test]
fn a_journal_shrinks_and_keeps_what_was_committed_meanwhile() {
    let dir = TempDir::new().unwrap();
    let (mut journal, mut state) = open(&dir).unwrap();
    for _ in 0..3 {
        post(&mut journal, &mut state, SLACK_BYTES + 2000).unwrap();
        assert!(journal.rewrite.is_some());
        post(&mut journal, &mut state, 1).unwrap();
        while journal.rewrite.is_some() {
            journal.commit(&[], &state).unwrap();
        }
        post(&mut journal, &mut state, 1).unwrap();
        assert!(fs::metadata(dir.path().join(NAME)).unwrap().len() < 1000);
    }
    drop(journal);
    assert_eq!(open(&dir).unwrap().1, state);
}

#[test]
fn a_journal_that_has_been_closed_is_no_longer_being_rewritten() {
    let dir = TempDir::new().unwrap();
    let (mut journal, mut state) = open(&dir).unwrap();
    // So many keys take a while to write down.
    for key in 0..20_000 {
        let message = state.outbox.next_message(0, STREAM, &key.to_string(), &Default::default());
        state.apply(Entry::Submitted { stream: STREAM, message, at_ns: 0 });
        state.apply(Entry::Ended { stream: STREAM, outcome: Outcome::Delivered, at_ns: 0 });
    }
    post(&mut journal, &mut state, 2 * SLACK_BYTES).unwrap();
    drop(journal);
    let snapshot = fs::read(dir.path().join(NEXT_NAME)).unwrap();
    assert!(replay(&snapshot).is_ok_and(|(written, _)| written == state));
}

#[test]
#[ignore = "it takes 9 GB of memory"]
fn a_snapshot_of_more_than_4_gib_is_written_and_read() {
    let (mut state, payload) = (DurableState::default(), vec![1; 8 << 20].into());
    let mut message = state.outbox.next_message(0, STREAM, "key", &payload);
    for _ in 0..513 {
        state.apply(Entry::Received { stream: STREAM, message: message.clone(), at_ns: 0 });
        message.sequence += 1;
    }
    let bytes = frame::encode(&(OWNER, &state));
    assert!(replay(&bytes).is_ok_and(|read| read == (state, bytes.len())));
}

#[test]
fn an_epoch_has_room_for_more_entries_than_any_memory_holds_messages() {
    let mut state = DurableState::default();
    [Entry::ReserveEpoch(1), Entry::BeginEpoch].into_iter().for_each(|entry| state.apply(entry));
    state.lsn += 50_000_000_000;
    assert!(replay(&frame::encode(&(OWNER, &state))).is_ok());
}

#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_fails_the_commit() {
    let dir = TempDir::new().unwrap();
    let (mut journal, mut state) = open(&dir).unwrap();
    journal.file = File::options().write(true).open("/dev/full").unwrap();
    let error = post(&mut journal, &mut state, 1).unwrap_err();
    assert!(error.to_string().contains("No space left"), "{error}");
}

#[test]
fn what_no_endpoint_could_have_written_is_refused_though_its_checksum_is_right() {
    let dir = TempDir::new().unwrap();
    let (intact, ..) = three_commits(&dir);
    let repeated = DurableState::default().outbox.next_message(0, STREAM, "new", &vec![].into());
    let mut invalid = DurableState::default();
    invalid.lsn = u64::MAX;
    let after = |entry| [&intact[..], &frame::encode(&vec![entry])].concat();
    for (forged, place) in [
        (after(Entry::Ended { stream: STREAM, outcome: Outcome::Failed, at_ns: 0 }), intact.len()),
        (after(Entry::Acknowledged { position: 1 }), intact.len()),
        (after(Entry::Submitted { stream: STREAM, message: repeated, at_ns: 0 }), intact.len()),
        (after(Entry::BeginEpoch), intact.len()),
        (after(Entry::Snapshot(Box::new(invalid.clone()))), intact.len()),
        (frame::encode(&(OWNER, invalid)), 0),
    ] {
        fs::write(dir.path().join(NAME), forged).unwrap();
        let refusal = open(&dir).err();
        assert!(matches!(refusal, Some(Error::Corrupt { offset, .. }) if offset == place));
    }
}
