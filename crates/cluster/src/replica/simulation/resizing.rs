//! Servers that are added and removed under load, while others crash, pause and get old disks.
//!
//! Each server takes up a change whenever the seed says, so the two lists are in use side by side.

use super::*;

const CHANGES: usize = 6;

impl World {
    fn works_with(&self, server: usize, servers: &BTreeSet<usize>) -> bool {
        let replica = self.machines[server].replica.as_ref();
        replica.is_some_and(|it| it.own.is_caught_up && it.own.servers == *servers)
    }

    fn restart_with(&mut self, server: usize, servers: &BTreeSet<usize>) {
        self.machines[server].folder.servers = Some(servers.clone());
        self.machines[server].replica = None;
        self.start(server);
    }

    /// Runs until all of the `servers` have caught up with that list. One disk at a time may be old,
    /// and it has whichever list it had.
    fn change_to(&mut self, servers: &BTreeSet<usize>) {
        let end = self.step + 20 * STEPS;
        while !servers.iter().all(|&server| self.works_with(server, servers)) {
            assert!(self.step < end, "the change does not end");
            self.step += 1;
            let server = *self.rng.choice(servers).expect("there are some");
            let may_forget = servers.iter().all(|&it| !self.machines[it].has_forgotten);
            let machine = &mut self.machines[server];
            match self.rng.u16(..2000) {
                0 => self.pause(server, 2000),
                1 => machine.backup = machine.folder.clone(),
                2 if may_forget => {
                    machine.folder = machine.backup.clone();
                    machine.replica = None;
                    machine.has_forgotten = true;
                    self.rollbacks += 1;
                    self.start(server);
                }
                3..15 if machine.folder.servers.as_ref() != Some(servers) => {
                    self.restart_with(server, servers)
                }
                15..300 => self.call(),
                _ => self.run_some_tasks(),
            }
        }
    }

    /// Goes from one list to the next as running servers do, and returns as soon as a further change
    /// may begin. Most servers have then taken this one up, and the rest may be any number behind.
    fn change_while_running(&mut self, from: &BTreeSet<usize>, to: &BTreeSet<usize>) {
        let mut voters =
            Vec::from_iter(from.iter().copied().filter(|&it| self.works_with(it, from)));
        self.rng.shuffle(&mut voters);
        voters[..majority(from.len())]
            .iter()
            .for_each(|&it| self.replica(it).note_pending_change());
        let (end, proposer) =
            (self.step + 20 * STEPS, *self.rng.choice(to).expect("there are some"));
        let (mut reading, mut has_read) = (None, false);
        while !has_read
            || to.iter().filter(|&&it| self.works_with(it, to)).count() < majority(to.len())
        {
            assert!(self.step < end, "the change does not end");
            self.step += 1;
            let server = *self.rng.choice(to).expect("there are some");
            let may_forget = from.union(to).all(|&it| !self.machines[it].has_forgotten);
            let machine = &mut self.machines[server];
            match self.rng.u16(..2000) {
                0..3 => self.pause(server, 2000),
                3..6 => machine.backup = machine.folder.clone(),
                6..9 if may_forget => {
                    machine.folder = machine.backup.clone();
                    machine.replica = None;
                    machine.has_forgotten = true;
                    self.rollbacks += 1;
                    self.start(server);
                }
                9..20 if machine.folder.servers.as_ref() != Some(to) => {
                    machine.folder.servers = Some(to.clone());
                    self.start(server);
                    self.take_up(server, to, to.len() > from.len());
                }
                20..300 => self.call(),
                _ => self.run_some_tasks(),
            }
            if !self.works_with(proposer, to) {
                reading = None;
                continue;
            }
            let replica = self.replica(proposer);
            let reading = reading.get_or_insert_with(|| replica.begin_reading());
            has_read |= replica.has_read(reading).expect("it has caught up");
        }
    }

    fn take_up(&mut self, server: usize, servers: &BTreeSet<usize>, has_grown: bool) {
        let Standing { servers: before, boot, .. } = self.replica(server).own.clone();
        self.replica(server).take_up(servers.clone(), has_grown);
        for &peer in servers.difference(&before) {
            self.tasks.push(Task { server, boot, asleep_until: 0, work: Work::Ask { peer } });
        }
    }
}

#[test]
fn servers_answer_linearizably_while_others_are_added_and_removed() {
    simulate_changes(|world, from, to| {
        world.change_to(to);
        from.difference(to).for_each(|&leaver| world.machines[leaver].replica = None);
    });
}

#[test]
fn servers_answer_linearizably_although_only_most_of_them_take_up_each_change() {
    simulate_changes(World::change_while_running);
}

fn simulate_changes(change: impl Fn(&mut World, &BTreeSet<usize>, &BTreeSet<usize>)) {
    let (mut changes, mut rollbacks) = (0, 0);
    for seed in 0..SEEDS / 3 {
        let (_witness, mut world) = (Witness(seed), World::new(seed, 3));
        let mut servers = BTreeSet::from_iter(0..3);
        world.change_to(&servers);
        for _ in 0..CHANGES {
            let before = servers.clone();
            let leaving = *world.rng.choice(&servers).expect("there are some");
            if servers.len() > 3 && world.rng.bool() {
                servers.remove(&leaving);
            } else {
                servers.insert(world.machines.len());
                let backup = Folder { servers: Some(servers.clone()), ..Folder::default() };
                world.machines.push(Machine { backup, ..Machine::default() });
            }
            change(&mut world, &before, &servers);
        }
        changes += world.clients.iter().map(|client| client.confirmed).sum::<u64>();
        rollbacks += world.rollbacks as u64;
    }
    println!("{changes} changes and {rollbacks} disks rolled back");
    assert!(changes > 10 * SEEDS && rollbacks > SEEDS);
}
