//! Detects that a server's disk was rolled back, when there is no quorum to ask.
//!
//! Twice a second, a server saves the index that its etcd log has reached: its high-water mark.
//! Only then does it tell the other servers, which save it too. A server whose own high-water mark
//! is below the one that a peer holds for it has lost part of its disk's history. Any peer may be
//! the only one that knows this, so all of them must answer.
//!
//! A rescue may go on from a shorter log, or from none. So it begins a new *generation*, marks are
//! compared only within one, and a disk of an earlier generation is old whatever its marks.

use std::collections::BTreeMap;

use crate::api::PeerStatus;
use crate::config::server_name;

const GENERATION: &str = "generation";
const CHECKSUM: &str = "checksum";

/// What a server has saved of the servers' logs.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Marks {
    /// It is 0 until there has been a rescue.
    pub generation: u64,
    /// By server index.
    pub high_water_marks: BTreeMap<usize, u64>,
}

impl Marks {
    pub fn of(&self, index: usize) -> u64 {
        self.high_water_marks.get(&index).copied().unwrap_or(0)
    }

    pub fn raise(&mut self, index: usize, high_water_mark: u64) {
        self.high_water_marks.insert(index, high_water_mark.max(self.of(index)));
    }

    /// Takes the marks of the peers that are running etcd in this generation. One that is not may
    /// have a history which the quorum does not share. A server's own comes only from its own log.
    ///
    /// A peer that was only cut off may have another history too. So no mark is taken beyond what
    /// its own server says. If that is silent, only a healthy peer speaks for it.
    pub fn merge(&mut self, own_index: usize, others: &[Option<PeerStatus>]) {
        let generation = self.generation;
        let peers = (0..).filter(|&index| index != own_index).zip(others);
        let peers = peers.filter_map(|(index, status)| Some((index, status.as_ref()?)));
        let peers = BTreeMap::from_iter(peers.filter(|(_, it)| it.generation == generation));
        let running = peers.values().filter(|it| it.etcd_pid.is_some());
        for peer in running {
            for (&index, &mark) in peer.high_water_marks.iter().filter(|it| *it.0 != own_index) {
                match peers.get(&index) {
                    Some(its_own) => self.raise(index, mark.min(position_by(its_own, index).1)),
                    None if peer.is_healthy => self.raise(index, mark),
                    None => {}
                }
            }
        }
    }

    /// It is numbered by the time, so that two rescues which know nothing of each other differ.
    /// The clock may have gone back, so it is also later than any that this server or a peer has `seen`.
    pub fn next_generation(&self, seen: u64, others: &[Option<PeerStatus>]) -> Self {
        let latest = others
            .iter()
            .flatten()
            .map(|it| it.generation)
            .fold(self.generation.max(seen), u64::max);
        let now = jiff::Timestamp::now().as_microsecond().try_into().unwrap_or(0);
        Self { generation: latest.saturating_add(1).max(now), ..Self::default() }
    }

    pub fn to_json(&self) -> Vec<u8> {
        let marks = self.high_water_marks.iter().map(|(index, &mark)| (index.to_string(), mark));
        let mut fields = BTreeMap::from_iter(marks);
        fields.insert(GENERATION.into(), self.generation);
        fields.insert(CHECKSUM.into(), checksum(&fields));
        serde_json::to_vec(&fields).expect("it is plain data")
    }

    /// `None` if it is damaged, since a wrong number would make good disks look old. Earlier builds
    /// wrote the high-water marks alone.
    pub fn from_json(json: &[u8]) -> Option<Self> {
        let mut fields: BTreeMap<String, u64> = serde_json::from_slice(json).ok()?;
        let generation = match fields.remove(CHECKSUM) {
            Some(found) if found == checksum(&fields) => fields.remove(GENERATION)?,
            Some(_) => return None,
            None => 0,
        };
        let marks = fields.iter().map(|(index, &mark)| Some((index.parse().ok()?, mark)));
        Some(Self { generation, high_water_marks: marks.collect::<Option<_>>()? })
    }
}

fn checksum(fields: &BTreeMap<String, u64>) -> u64 {
    crc32c::crc32c(&serde_json::to_vec(fields).expect("it is plain data")).into()
}

/// What a server may do with its disk when the others have no quorum without it.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// Vote with the log that it has.
    Resume,
    /// It has never been a member: start as one of the first.
    Bootstrap,
    /// Neither is safe, for this reason.
    Wait(String),
}

/// `own` is the high-water mark on a disk that has a log. `others` has `None` for each server that
/// is silent. A disk that `is_trusted` is known by other means not to be old, and needs only a
/// majority.
pub(super) fn judge(
    index: usize,
    generation: u64,
    own: Option<u64>,
    is_trusted: bool,
    others: &[Option<PeerStatus>],
) -> Verdict {
    let is_old = others
        .iter()
        .flatten()
        .any(|other| position_by(other, index) > (generation, own.unwrap_or(0)));
    let answered = others.iter().flatten().count();
    let indices = (0..).filter(|&other| other != index).zip(others);
    let silent = indices.filter(|(_, other)| other.is_none()).map(|(other, _)| server_name(other));
    let silent = Vec::from_iter(silent).join(" and ");
    match own {
        _ if others.iter().flatten().any(|other| other.is_rescuing) => {
            Verdict::Wait("another server is about to go on alone".into())
        }
        _ if is_old => Verdict::Wait(
            "this disk is empty or old, so the other servers must have a quorum".into(),
        ),
        None if silent.is_empty() => Verdict::Bootstrap,
        None => Verdict::Wait("a new cluster needs all of its servers once".into()),
        Some(_) if silent.is_empty() || is_trusted && 2 * answered >= others.len() => {
            Verdict::Resume
        }
        Some(_) if is_trusted => Verdict::Wait("most of the servers do not answer".into()),
        Some(_) => Verdict::Wait(format!(
            "{silent} must answer, to show that this disk is not old. If you know that it is not, \
             restart this server once with --trust-this-disk"
        )),
    }
}

/// Whether some peer has seen server `index` further on than its own disk says. `all` has every
/// server's status, by index.
pub(super) fn is_known_stale(index: usize, all: &[PeerStatus]) -> bool {
    all.iter().any(|peer| position_by(peer, index) > position_by(&all[index], index))
}

/// The generation and the index that `witness` knows server `index` should have reached.
fn position_by(witness: &PeerStatus, index: usize) -> (u64, u64) {
    (witness.generation, witness.high_water_marks.get(&index).copied().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_seen(high_water_mark: u64) -> Option<PeerStatus> {
        Some(PeerStatus {
            high_water_marks: [(0, high_water_mark)].into(),
            ..PeerStatus::default()
        })
    }

    #[test]
    fn after_a_power_loss_two_of_three_servers_resume_only_if_told_to() {
        let two = [has_seen(80), None];
        let Verdict::Wait(why) = judge(0, 0, Some(90), false, &two) else { panic!("it resumes") };
        assert!(why.starts_with("server-3 must answer"), "{why}");
        assert_eq!(judge(0, 0, Some(90), true, &two), Verdict::Resume);
        assert_eq!(judge(0, 0, Some(90), false, &[has_seen(80), has_seen(0)]), Verdict::Resume);
    }

    #[test]
    fn an_old_or_empty_disk_does_not_make_up_a_quorum() {
        for (own, is_trusted) in [(Some(70), false), (Some(70), true), (None, false), (None, true)]
        {
            assert!(matches!(
                judge(0, 0, own, is_trusted, &[has_seen(60), has_seen(80)]),
                Verdict::Wait(_)
            ));
        }
    }

    #[test]
    fn a_server_that_nobody_can_vouch_for_waits() {
        for is_trusted in [false, true] {
            assert!(matches!(judge(0, 0, Some(90), is_trusted, &[None, None]), Verdict::Wait(_)));
            assert!(matches!(
                judge(0, 0, None, is_trusted, &[has_seen(0), None]),
                Verdict::Wait(_)
            ));
        }
    }

    #[test]
    fn a_disk_from_before_a_rescue_is_old_and_its_marks_do_not_count() {
        let before = has_seen(127).map(|it| PeerStatus { etcd_pid: Some(1), ..it });
        let after = has_seen(80).map(|it| PeerStatus { generation: 5, ..it });
        let others = [before, after];
        assert_eq!(judge(0, 5, Some(84), false, &others), Verdict::Resume);
        assert!(matches!(judge(0, 0, Some(200), false, &others), Verdict::Wait(_)));

        let mut marks = Marks { generation: 5, ..Marks::default() };
        marks.merge(2, &others);
        assert_eq!(marks.of(0), 0);
    }

    #[test]
    fn a_mark_is_taken_from_a_third_server_only_as_far_as_its_own_server_agrees() {
        let cases = [
            (has_seen(65), false, 65),
            (has_seen(65), true, 65),
            (None, true, 78),
            (None, false, 0),
        ];
        for (first, is_healthy, taken) in cases {
            let second = has_seen(78).map(|it| PeerStatus { etcd_pid: Some(1), is_healthy, ..it });
            let mut marks = Marks::default();
            marks.merge(2, &[first, second]);
            assert_eq!(marks.of(0), taken);
        }
    }

    #[test]
    fn damaged_marks_are_not_believed_and_those_of_an_earlier_build_are() {
        let marks = Marks { generation: 5, high_water_marks: [(0, 84), (2, 81)].into() };
        let sound = marks.to_json();
        assert_eq!(Marks::from_json(&sound).as_ref(), Some(&marks));
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Marks::from_json(&damaged), None, "bit {bit}");
        }
        assert_eq!(Marks::from_json(br#"{"0":84,"2":81}"#), Some(Marks { generation: 0, ..marks }));
    }
}
