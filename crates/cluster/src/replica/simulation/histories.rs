//! Two histories that go on from one backup, and then meet. One saves a result, and the other saves
//! it and deletes it. Readers check that the later of the two counts, while messages are lost and
//! late, and servers pause and are parted.

use super::*;

const RUN: usize = 0;
const SAVE: u64 = 1;

impl World {
    /// Runs with pauses and readers, but without crashes.
    fn run_until(&mut self, is_over: impl Fn(&Self) -> bool) {
        let end = self.step + 10 * STEPS;
        while !is_over(self) {
            assert!(self.step < end, "the servers make no progress");
            self.step += 1;
            let server = self.rng.usize(..self.machines.len());
            match self.rng.u16(..4000) {
                0 => self.pause(server, 5000),
                1..200 => self.call_for(server, RUN, false),
                _ => self.run_some_tasks(),
            }
        }
    }

    fn confirm(&mut self, change: u64) {
        self.clients[RUN].asked = change;
        self.run_until(|world| world.clients[RUN].confirmed == change);
    }

    fn has_caught_up(&self, server: usize) -> bool {
        self.machines[server]
            .replica
            .as_ref()
            .is_some_and(|it| it.own.is_caught_up && !it.is_alone())
    }

    /// Gives these servers their backups, and has them go on from the first as the last survivor.
    fn go_on_from_backups(&mut self, servers: &[usize], clock: Timestamp) {
        // A message of the earlier history that arrived now would join the two too soon.
        let goes_on = |it: usize| !servers.contains(&it) && self.machines[it].replica.is_some();
        self.tasks.retain(|task| goes_on(task.server));
        for &server in servers {
            let machine = &mut self.machines[server];
            (machine.folder, machine.replica) = (machine.backup.clone(), None);
            self.start(server);
        }
        let record = self.replica(servers[0]).override_record(clock);
        self.store(servers[0], vec![record], None);
        self.replica(servers[0]).declare_last_survivor();
        // The client begins again too, as if it had just made its second change, a deletion.
        self.tasks.retain(|task| {
            use Work::{Ask, Deliver, Fetch, Receive};
            matches!(task.work, Ask { .. } | Deliver { .. } | Receive { .. } | Fetch { .. })
        });
        self.clients[RUN] = Client { asked: 2, shown: 2, confirmed: 2 };
        self.run_until(|world| servers.iter().all(|&server| world.has_caught_up(server)));
    }

    /// Starts every server, and has the readers check many more answers.
    fn reunite(&mut self) {
        for server in 0..self.machines.len() {
            self.machines[server].side = 0;
            self.start(server);
        }
        let reads = self.reads + 50;
        self.run_until(|world| world.reads > reads && world.has_converged());
    }

    /// A cluster whose servers have all restarted since their backups, and its servers in any order.
    fn after_a_backup(seed: u64) -> (Self, Vec<usize>) {
        let servers = if seed.is_multiple_of(2) { 3 } else { 5 };
        let (mut world, mut order) = (Self::new(seed, servers), Vec::from_iter(0..servers));
        world.rng.shuffle(&mut order);
        world.reunite();
        for machine in &mut world.machines {
            (machine.backup, machine.replica) = (machine.folder.clone(), None);
        }
        world.reunite();
        (world, order)
    }

    fn assert_all_show(&self, change: Option<u64>) {
        for replica in self.machines.iter().flat_map(|it| &it.replica) {
            assert_eq!(shown_by(&replica.catalog, RUN), change);
        }
    }
}

#[test]
fn a_result_that_was_saved_again_and_deleted_does_not_return_with_the_absent_disks() {
    for seed in 0..SEEDS {
        let (_witness, (mut world, order)) = (Witness(seed), World::after_a_backup(seed));
        world.confirm(SAVE);
        world.run_until(World::has_converged);
        world.machines.iter_mut().for_each(|machine| machine.replica = None);

        let clock = Timestamp::from_second(world.rng.i64(0..2)).unwrap();
        world.go_on_from_backups(&order[..majority(order.len())], clock);
        world.confirm(SAVE + 2);
        world.confirm(SAVE + 3);
        world.reunite();
        world.assert_all_show(None);
    }
}

/// The witnesses that are cut off have not heard that the others have ended, and the operator's
/// clock is no help.
#[test]
fn a_deletion_whose_witnesses_were_cut_off_spares_a_result_that_was_saved_meanwhile() {
    for seed in 0..SEEDS {
        let (_witness, (mut world, order)) = (Witness(seed), World::after_a_backup(seed));
        world.confirm(SAVE);
        world.confirm(SAVE + 1);
        world.run_until(World::has_converged);

        let (restored, cut_off) = order.split_at(majority(order.len()));
        cut_off.iter().for_each(|&server| world.machines[server].side = 1);
        world.go_on_from_backups(restored, Timestamp::UNIX_EPOCH);
        world.confirm(SAVE + 2);

        // The first server that they hear again has restarted, and knows of no other's boot.
        let holds = |it: &&usize| shown_by(&world.replica(**it).catalog, RUN).is_some();
        let first = *restored.iter().find(holds).unwrap();
        restored.iter().for_each(|&server| world.machines[server].replica = None);
        world.tasks.retain(|task| !restored.contains(&task.server));
        world.machines[first].side = 1;
        world.start(first);
        let end = world.step + STEPS / 4;
        world.run_until(|world| world.step > end);
        world.reunite();
        world.assert_all_show(Some(SAVE + 2));
    }
}
