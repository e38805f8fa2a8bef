//! Two of three servers share a machine, and the other machine dies.

use super::*;

#[test]
fn a_record_that_is_on_one_machine_is_shown_to_queries_and_confirmed_only_on_two() {
    let mut world = World::new(0, 3);
    world.is_calm = true;
    let own = &mut world.replica(1).own;
    own.machine = "0".into();
    own.memory.machines.insert(1, "0".into());
    let run = |world: &mut World| {
        for _ in 0..2 * SILENCE.as_millis() / STEP.as_millis() {
            world.step += 1;
            world.run_some_tasks();
        }
    };
    run(&mut world);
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
