//! Detects that a server's disk was rolled back, when there is no quorum to ask.
//!
//! Twice a second, a server saves the index that its etcd log has reached: its high-water mark.
//! Only then does it tell the other servers, which save it too. A server whose own high-water mark
//! is below the one that a peer holds for it has lost part of its disk's history. Any peer may be
//! the only one that knows this, so all of them must answer.

use std::collections::BTreeMap;

use crate::api::PeerStatus;
use crate::config::server_name;

/// By server index.
pub(super) type HighWaterMarks = BTreeMap<usize, u64>;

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
    own: Option<u64>,
    is_trusted: bool,
    others: &[Option<PeerStatus>],
) -> Verdict {
    let high_water_marks =
        others.iter().flatten().filter_map(|other| other.high_water_marks.get(&index));
    let highest_reported = high_water_marks.copied().max().unwrap_or(0);
    let answered = others.iter().flatten().count();
    let indices = (0..).filter(|&other| other != index).zip(others);
    let silent = indices.filter(|(_, other)| other.is_none()).map(|(other, _)| server_name(other));
    let silent = Vec::from_iter(silent).join(" and ");
    match own {
        _ if own.unwrap_or(0) < highest_reported => Verdict::Wait(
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
    let high_water_mark =
        |peer_status: &PeerStatus| peer_status.high_water_marks.get(&index).copied().unwrap_or(0);
    all.iter().any(|peer| high_water_mark(peer) > high_water_mark(&all[index]))
}

/// Merges the high-water marks that a peer reports. A server's own comes only from its own log.
pub(super) fn merge(
    high_water_marks: &mut HighWaterMarks,
    own_index: usize,
    theirs: &HighWaterMarks,
) {
    theirs
        .iter()
        .filter(|(index, _)| **index != own_index)
        .for_each(|(&i, &m)| raise(high_water_marks, i, m));
}

pub(super) fn raise(high_water_marks: &mut HighWaterMarks, index: usize, high_water_mark: u64) {
    let known = high_water_marks.entry(index).or_default();
    *known = high_water_mark.max(*known);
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
        let Verdict::Wait(why) = judge(0, Some(90), false, &two) else { panic!("it resumes") };
        assert!(why.starts_with("server-3 must answer"), "{why}");
        assert_eq!(judge(0, Some(90), true, &two), Verdict::Resume);
        assert_eq!(judge(0, Some(90), false, &[has_seen(80), has_seen(0)]), Verdict::Resume);
    }

    #[test]
    fn an_old_or_empty_disk_does_not_make_up_a_quorum() {
        for (own, is_trusted) in [(Some(70), false), (Some(70), true), (None, false), (None, true)]
        {
            assert!(matches!(
                judge(0, own, is_trusted, &[has_seen(60), has_seen(80)]),
                Verdict::Wait(_)
            ));
        }
    }

    #[test]
    fn a_server_that_nobody_can_vouch_for_waits() {
        for is_trusted in [false, true] {
            assert!(matches!(judge(0, Some(90), is_trusted, &[None, None]), Verdict::Wait(_)));
            assert!(matches!(judge(0, None, is_trusted, &[has_seen(0), None]), Verdict::Wait(_)));
        }
    }
}
