//! Where a file's copies belong. It does no I/O.
//!
//! Saves, repairs, removals of servers and `status` all ask [`Placement`], so they agree.

use std::collections::BTreeMap;

use crate::members::Members;
use crate::{Hash, machine};

/// The servers that take files, and how many of them hold each.
#[derive(Clone)]
pub(crate) struct Placement {
    /// The machine of each server, by index.
    machines: BTreeMap<usize, String>,
    pub copies: usize,
}

impl Placement {
    /// A server that is being removed takes no files. One that `machines` lacks is on an unknown one.
    pub fn new(members: &Members, machines: &BTreeMap<usize, String>) -> Self {
        let machine_of = |index| machines.get(&index).map_or(machine::UNKNOWN, |it| it).to_owned();
        let staying = members.indices().into_iter().filter(|&it| Some(it) != members.leaving);
        Self { machines: staying.map(|it| (it, machine_of(it))).collect(), copies: members.copies }
    }

    /// The same, if `server` took no files.
    pub fn without(mut self, server: usize) -> Self {
        self.machines.remove(&server);
        self
    }

    /// The servers that hold `file` while all are up and have room.
    pub fn holders_of(&self, file: Hash) -> Vec<usize> {
        self.holders_among(file, |_| true)
    }

    /// The servers that should hold `file`, of those that `can_hold` it. They are the first in the
    /// file's order, except that two of them are on different machines if any two can be.
    pub fn holders_among(&self, file: Hash, can_hold: impl Fn(usize) -> bool) -> Vec<usize> {
        let able = Vec::from_iter(self.machines.keys().copied().filter(|&it| can_hold(it)));
        if able.len() <= self.copies {
            return able;
        }
        let mut holders = ranked_for(file, able);
        let differ = |pair: &[usize; 2]| machine::count(pair.map(|it| &self.machines[&it])) == 2;
        let mut pairs =
            holders.iter().flat_map(|&first| holders.iter().map(move |&second| [first, second]));
        if let Some(pair) = pairs.find(differ) {
            holders.sort_by_key(|it| !pair.contains(it));
        }
        holders.truncate(self.copies);
        holders
    }
}

/// Puts `servers` in the order of `file`. By rendezvous hashing, a change of the list moves only the
/// files of the server that comes or goes.
pub(crate) fn ranked_for(file: Hash, servers: impl IntoIterator<Item = usize>) -> Vec<usize> {
    let (mut servers, key) = (Vec::from_iter(servers), *blake3::Hash::from(file).as_bytes());
    servers
        .sort_by_cached_key(|&it| *blake3::keyed_hash(&key, &(it as u64).to_le_bytes()).as_bytes());
    servers
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is the machine of one server, and `?` is an unknown one.
    fn placement(machines: &str, copies: usize) -> Placement {
        let name =
            |letter| if letter == '?' { machine::UNKNOWN.into() } else { String::from(letter) };
        Placement { machines: machines.chars().map(name).enumerate().collect(), copies }
    }

    fn files(count: u32) -> impl Iterator<Item = Hash> {
        (0..count).map(|number| Hash::of(&number.to_le_bytes()))
    }

    #[test]
    fn each_of_six_servers_holds_half_of_the_files_and_a_seventh_takes_only_its_own_share() {
        let (six, seven, mut held) = (placement("abcdef", 3), placement("abcdefg", 3), [0; 6]);
        for file in files(10_000) {
            let before = six.holders_of(file);
            before.iter().for_each(|&server| held[server] += 1);
            assert!(seven.holders_of(file).iter().all(|it| *it == 6 || before.contains(it)));
        }
        assert!(held.iter().all(|count| (4800..5200).contains(count)), "{held:?}");
    }

    #[test]
    fn a_file_belongs_on_two_machines_whenever_the_servers_that_can_hold_it_are_on_two() {
        for machines in ["aabcd", "aaaab", "??aab", "aa???", "aaaaa"] {
            for (copies, able) in (2..=3).flat_map(|it| (0..32_u32).map(move |able| (it, able))) {
                let (placement, can_hold) = (placement(machines, copies), |it| able >> it & 1 == 1);
                let count = |servers: &[usize]| {
                    machine::count(servers.iter().map(|it| &placement.machines[it])).min(2)
                };
                let all = Vec::from_iter((0..5).filter(|&it| can_hold(it)));
                for file in files(50) {
                    let holders = placement.holders_among(file, can_hold);
                    assert!(holders.iter().all(|it| all.contains(it)));
                    assert_eq!(holders.len(), copies.min(all.len()));
                    assert_eq!(count(&holders), count(&all), "{machines}: {holders:?} of {all:?}");
                }
            }
        }
    }
}
