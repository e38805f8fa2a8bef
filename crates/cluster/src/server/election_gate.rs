//! Who may vote first, when there is no quorum and [high-water marks](super::high_water_marks) show
//! no fault in a disk.
//!
//! High-water marks lag, so a disk that has lost only its last moments looks like one that was slow
//! to get them. Either way its log is *behind* the longest, and a member votes for no log that is
//! behind its own. So fewer than a majority of those that are behind may start. Whoever is elected
//! then has the longest log, and the rest rejoin.

use std::cmp::Reverse;

use super::high_water_marks::is_known_stale;
use crate::api::{Log, PeerStatus};
use crate::config::server_name;

/// Why this server must leave the election to the others, if it must. It is given all, by index.
pub(super) fn must_wait(
    index: usize,
    peer_statuses: &[PeerStatus],
    logs: &[Log],
) -> Option<String> {
    let voters = (0..logs.len()).filter(|&server| !logs[server].is_joining);
    let minority = voters.clone().count() / 2;
    let (old, mut ends): (Vec<_>, Vec<_>) = voters
        .filter_map(|server| Some((logs[server].end?, server)))
        .partition(|&(_, server)| is_known_stale(server, peer_statuses));
    let (longest, holder) = *ends.iter().max()?;
    let reason = format!("{} has a longer log, and must be in the quorum", server_name(holder));
    // An old disk that was trusted before anybody knew better has its vote all the same.
    let is_running = |server: usize| {
        let status = &peer_statuses[server];
        status.etcd_pid.is_some() && status.generation == peer_statuses[index].generation
    };
    ends.extend(old.into_iter().filter(|&(_, server)| is_running(server)));
    if logs[index].is_joining {
        // It is not counted, but it may have its vote back, so it leaves a quorum to those who are.
        let is_behind = logs[index].end < Some(longest);
        return (is_behind && 2 * ends.len() > logs.len()).then_some(reason);
    }
    ends.retain(|&(end, _)| end < longest);
    // One that is running has taken its place already.
    ends.sort_by_key(|&(end, server)| (peer_statuses[server].etcd_pid.is_none(), Reverse(end)));
    let place = ends.iter().position(|&(_, server)| server == index)?;
    (place >= minority).then_some(reason)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::LogEnd;

    /// Servers whose logs end at these terms and indices.
    fn servers(ends: &[(u64, u64)]) -> (Vec<PeerStatus>, Vec<Log>) {
        let log = |&(term, index)| Log {
            end: Some(LogEnd { term, index }),
            is_joining: false,
            has_log_aside: false,
        };
        (vec![PeerStatus::default(); ends.len()], ends.iter().map(log).collect())
    }

    fn waiting((peer_statuses, logs): &(Vec<PeerStatus>, Vec<Log>)) -> Vec<usize> {
        (0..logs.len()).filter(|&index| must_wait(index, peer_statuses, logs).is_some()).collect()
    }

    #[test]
    fn those_that_are_behind_never_make_a_majority() {
        assert_eq!(waiting(&servers(&[(2, 20), (2, 30), (2, 10)])), [2]);
        assert_eq!(waiting(&servers(&[(2, 40), (3, 30), (2, 40)])), [2]);
        assert_eq!(waiting(&servers(&[(2, 1), (2, 2), (2, 9), (2, 3), (2, 9)])), [0]);
        assert!(waiting(&servers(&[(2, 30), (2, 30), (2, 10)])).is_empty());
    }

    #[test]
    fn a_server_does_not_join_one_that_is_behind_and_running() {
        let mut three = servers(&[(2, 20), (2, 30), (2, 10)]);
        three.0[2].etcd_pid = Some(1);
        assert_eq!(waiting(&three), [0]);
    }

    #[test]
    fn an_old_disk_that_is_running_takes_a_place_unless_it_is_of_another_generation() {
        let mut three = servers(&[(2, 20), (2, 30), (2, 10)]);
        three.0[1].high_water_marks.insert(2, 25);
        three.0[2].etcd_pid = Some(1);
        assert_eq!(waiting(&three), [0]);
        three.0[..2].iter_mut().for_each(|status| status.generation = 1);
        assert!(waiting(&three).is_empty());
    }

    #[test]
    fn a_server_that_is_joining_and_behind_leaves_the_quorum_to_an_old_disk_only_if_that_runs() {
        let mut three = servers(&[(2, 20), (2, 30), (2, 10)]);
        three.0[1].high_water_marks.insert(2, 25);
        three.1[0].is_joining = true;
        assert!(waiting(&three).is_empty());
        three.0[2].etcd_pid = Some(1);
        assert_eq!(waiting(&three), [0]);
    }

    #[test]
    fn nobody_waits_for_a_server_that_will_not_vote() {
        for absent in [0, 1] {
            let three = servers(&[(2, 20), (2, 30), (2, 10)]);
            let [mut joining, mut broken, mut old] = [(); 3].map(|()| three.clone());
            joining.1[absent].is_joining = true;
            broken.1[absent].end = None;
            old.0[2].high_water_marks.insert(absent, 35);
            assert!([broken, old].iter().all(|it| waiting(it).is_empty()));
            // One that is joining and behind waits itself, since it may have its vote back.
            assert_eq!(waiting(&joining), if absent == 0 { vec![0] } else { vec![] });
        }
    }

    #[test]
    fn a_server_that_is_joining_and_behind_starts_if_the_others_need_it_for_a_quorum() {
        let mut three = servers(&[(2, 20), (2, 30), (2, 10)]);
        three.1[0].is_joining = true;
        three.1[2].end = None;
        assert!(waiting(&three).is_empty());
    }
}
