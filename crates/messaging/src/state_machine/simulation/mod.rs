//! Several state machines, their clients, leaves and backups, with every fault drawn from a seed.

mod clients;
mod disks;
mod rivals;
mod scripted;
mod world;

use std::ops::Range;

use rivals::{Losses, Rivals};
use world::{FaultProfile, World};

const SEEDS: u64 = 200;
const RIVALS_SEEDS: u64 = 500;

const CRASHES_ONLY: FaultProfile = FaultProfile {
    give_up_after_ns: u64::MAX,
    nics_forget: false,
    leaves_forget: false,
    backups_forget: false,
    is_a_plane_dead: false,
};

fn seeds(by_default: u64) -> Range<u64> {
    0..std::env::var("MESSAGING_SEEDS").map_or(by_default, |seeds| seeds.parse().unwrap())
}

fn campaign(profile: FaultProfile) -> Vec<World> {
    seeds(SEEDS).map(|seed| World::run(seed, profile)).collect()
}

#[test]
fn every_message_arrives_once_and_in_order_through_losses_and_crashes() {
    for world in campaign(CRASHES_ONLY) {
        assert_eq!((world.failures(), world.refusals), (0, 0));
    }
}

#[test]
fn a_message_that_fails_arrives_at_most_once_and_holds_up_no_other() {
    let worlds = campaign(FaultProfile { give_up_after_ns: 60, ..CRASHES_ONLY });
    assert!(worlds.iter().any(|world| world.failures() > 0));
    assert!(worlds.iter().all(|world| world.refusals == 0));
}

#[test]
fn a_nic_catches_up_from_any_old_or_empty_disk_even_if_its_leaf_has_one_too() {
    for give_up_after_ns in [u64::MAX, 60] {
        let profile = FaultProfile {
            give_up_after_ns,
            nics_forget: true,
            leaves_forget: true,
            ..CRASHES_ONLY
        };
        let worlds = campaign(profile);
        assert!(worlds.iter().all(|world| world.refusals == 0));
        assert!(worlds.iter().map(|world| world.restores).sum::<usize>() > worlds.len());
    }
}

#[test]
fn leaves_and_backups_that_lose_their_disks_harm_no_host() {
    let worlds =
        campaign(FaultProfile { leaves_forget: true, backups_forget: true, ..CRASHES_ONLY });
    assert!(worlds.iter().all(|world| world.refusals == 0 && world.failures() == 0));
}

#[test]
fn a_nic_refuses_to_run_when_every_copy_is_old_and_catches_up_when_one_is_not() {
    let profile = FaultProfile {
        give_up_after_ns: 60,
        nics_forget: true,
        backups_forget: true,
        ..CRASHES_ONLY
    };
    let worlds = campaign(profile);
    assert!(worlds.iter().any(|world| world.refusals > 0));
    assert!(worlds.iter().any(|world| world.restores > 0));
}

#[test]
fn a_nic_catches_up_from_any_old_or_empty_disk_while_a_plane_is_dead() {
    for give_up_after_ns in [u64::MAX, 60] {
        let profile = FaultProfile {
            give_up_after_ns,
            nics_forget: true,
            leaves_forget: true,
            is_a_plane_dead: true,
            ..CRASHES_ONLY
        };
        assert!(campaign(profile).iter().all(|world| world.refusals == 0));
    }
}

#[test]
fn processes_that_run_as_one_host_at_once_never_contradict_each_other() {
    for losses in
        [Losses::OneBackupAndEveryLeaf, Losses::AllButTheLatestCopy, Losses::LeafOfTwoHosts]
    {
        let superseded = seeds(RIVALS_SEEDS).map(|seed| Rivals::run(seed, losses).superseded);
        assert!(superseded.sum::<usize>() > 0);
    }
}
