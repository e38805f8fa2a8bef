//! Servers that share a machine, while another server is dead.

use super::*;

/// Servers that have caught up, each on the machine that its letter names.
fn started_on(machines: &str) -> World {
    let mut world = World::new(0, machines.len());
    world.is_calm = true;
    machines.chars().enumerate().for_each(|(server, machine)| put_on(&mut world, server, machine));
    run(&mut world);
    world
}

fn put_on(world: &mut World, server: usize, machine: char) {
    let own = &mut world.replica(server).own;
    own.machine = machine.into();
    own.memory.machines.insert(server, machine.into());
}

/// Runs for long enough that a dead server counts as away.
fn run(world: &mut World) {
    for _ in 0..2 * SILENCE.as_millis() / STEP.as_millis() {
        world.step += 1;
        world.run_some_tasks();
    }
}

#[test]
fn a_server_with_an_empty_disk_learns_from_the_others_where_a_lost_one_was() {
    for (machines, is_one) in [("aaaaa", true), ("aaaab", false)] {
        let mut world = started_on(machines);
        world.machines[4].replica = None;
        world.machines[0] = Machine::default();
        world.start(0);
        put_on(&mut world, 0, 'a');
        run(&mut world);
        assert!(world.replica(0).own.is_caught_up);
        assert_eq!(world.replica(0).is_one_machine(), is_one, "on {machines}");
    }
}

#[test]
fn a_record_that_is_on_one_machine_is_shown_to_queries_and_confirmed_only_on_two() {
    let mut world = started_on("aab");
    world.machines[2].replica = None;
    let date = world.replica(0).catalog.time();
    let record = record_of(&world.replica(0).catalog, 0, 1, date).unwrap().unwrap();
    world.store(0, vec![record.clone()], None);
    let (mut write, mut query) = (world.replica(0).begin_reading(), world.replica(1).begin_query());
    run(&mut world);
    assert!(world.replica(1).has_read(&mut query).unwrap());
    assert_eq!(shown_by(&world.replica(1).catalog, 0), Some(1));
    assert!(world.replica(1).is_unsettled(record.name));
    assert!(world.replica(0).has_read(&mut write).is_err());

    world.start(2);
    run(&mut world);
    assert!(world.replica(0).has_read(&mut write).unwrap());
    assert!(!world.replica(1).is_unsettled(record.name));
}

#[test]
fn a_caller_is_refused_only_once_another_server_has_answered_at_its_address() {
    let mut world = started_on("abc");
    let (old, _) = world.replica(2).question(0);
    assert!(!world.replica(0).is_replaced(&old));
    world.machines[2].replica = None;
    world.start(2);
    let (new, _) = world.replica(2).question(0);
    world.replica(0).answer(&new);
    assert!(!world.replica(0).is_replaced(&new));
    run(&mut world);
    assert_eq!([old, new].map(|it| world.replica(0).is_replaced(&it)), [true, false]);
}
