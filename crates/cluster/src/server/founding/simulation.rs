//! Servers that found and join etcds under crashes and partitions. etcd itself is a model: a member
//! has a quorum if most of its generation's voters run, and it can reach them.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::*;

const TICK: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Machine {
    founding: Founding,
    is_down: bool,
    side: u8,
    state: MemberState,
    /// When its member has started, and may be promoted.
    ready_at: Duration,
}

struct World {
    rng: Rng,
    now: Duration,
    time_to_start: Duration,
    machines: Vec<Machine>,
    voters: BTreeMap<u64, BTreeSet<usize>>,
}

impl World {
    fn new(seed: u64, servers: usize, time_to_start: Duration) -> Self {
        let (rng, machines) = (Rng::with_seed(seed), (0..servers).map(|_| Machine::default()));
        Self {
            rng,
            now: Duration::ZERO,
            time_to_start,
            machines: machines.collect(),
            voters: BTreeMap::new(),
        }
    }

    fn in_touch(&self, server: usize) -> impl Iterator<Item = (usize, &Machine)> {
        let side = self.machines[server].side;
        self.machines.iter().enumerate().filter(move |(_, it)| !it.is_down && it.side == side)
    }

    fn is_quorum_in_reach(&self, server: usize, generation: u64) -> bool {
        let voters = &self.voters[&generation];
        let running = self.in_touch(server).filter(|(index, it)| {
            voters.contains(index)
                && it.state.generation == Some(generation)
                && it.ready_at <= self.now
        });
        2 * running.count() > voters.len()
    }

    fn tick(&mut self) {
        self.now += TICK;
        let mut order =
            Vec::from_iter((0..self.machines.len()).filter(|&it| !self.machines[it].is_down));
        self.rng.shuffle(&mut order);
        for server in order {
            let Machine { state, ready_at, .. } = self.machines[server];
            let running = state.generation.filter(|_| ready_at <= self.now);
            let working = running.filter(|&generation| self.is_quorum_in_reach(server, generation));
            self.machines[server].state.has_quorum = working.is_some();
            if let Some(generation) = working {
                self.voters.entry(generation).or_default().insert(server);
            }
            self.take_step(server);
        }
    }

    fn take_step(&mut self, server: usize) {
        let others = self.in_touch(server).filter(|&(index, _)| index != server);
        let partners = BTreeMap::from_iter(others.map(|(index, it)| (index, Some(it.state))));
        let partners = Some(&partners).filter(|it| 2 * (it.len() + 1) > self.machines.len());
        let Machine { founding, state, .. } = &mut self.machines[server];
        let step = founding.next(server, *state, partners, self.now);
        let generation = match step {
            Step::Stay => return,
            Step::Found { after } => {
                let generation = ((after >> 32) + 1) << 32 | u64::from(self.rng.u32(..));
                self.voters.insert(generation, [server].into());
                Some(generation)
            }
            Step::Join { generation, server: through } => {
                *state = MemberState::default();
                let is_added = self.is_quorum_in_reach(through, generation);
                self.voters.entry(generation).or_default().retain(|&it| it != server || !is_added);
                is_added.then_some(generation)
            }
        };
        self.machines[server].state = MemberState { generation, ..MemberState::default() };
        self.machines[server].ready_at =
            self.now + self.time_to_start.mul_f64(0.5 + self.rng.f64());
    }

    fn strike(&mut self) {
        let server = self.rng.usize(..self.machines.len());
        let machine = &mut self.machines[server];
        match self.rng.u8(..6) {
            0 => *machine = Machine { is_down: true, side: machine.side, ..Machine::default() },
            1 => machine.state = MemberState::default(),
            2 => machine.state.is_spoilt = machine.state.generation.is_some(),
            3 => machine.side = self.rng.u8(..2),
            _ => machine.is_down = false,
        }
    }

    /// Runs until every server that is up votes in one etcd, and returns that one's generation.
    fn settle_within(&mut self, seconds: u64) -> Option<u64> {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.tick();
            let states =
                Vec::from_iter(self.machines.iter().filter(|it| !it.is_down).map(|it| it.state));
            if states.iter().all(|it| it.has_quorum && !it.is_spoilt && *it == states[0]) {
                return states[0].generation;
            }
        }
        None
    }
}

#[test]
fn every_server_ends_in_one_etcd_after_any_faults_although_etcd_is_slow_to_start() {
    for seed in 0..3000 {
        let time_to_start = Duration::from_secs([1, 1, 20][seed as usize % 3]);
        let mut world = World::new(seed, [3, 5][seed as usize % 2], time_to_start);
        for _ in 0..600 {
            if world.rng.u8(..20) == 0 {
                world.strike();
            }
            world.tick();
        }
        world.machines.iter_mut().for_each(|it| (it.is_down, it.side) = (false, 0));
        let generation = world.settle_within(90 * time_to_start.as_secs().min(5));
        assert!(generation.is_some(), "seed {seed}");
        (0..600).for_each(|_| world.tick());
        assert_eq!(world.settle_within(1), generation, "seed {seed}");
    }
}

#[test]
fn one_crash_founds_no_new_etcd_and_two_members_that_die_stop_work_for_less_than_15_s() {
    for seed in 0..300 {
        let mut world = World::new(seed, 3, Duration::from_secs(1));
        let (first, victim) = (world.settle_within(10), seed as usize % 3);
        assert!(first.is_some(), "seed {seed}");
        world.machines[victim] = Machine::default();
        assert_eq!(world.settle_within(5), first, "seed {seed}");

        world.machines[victim].is_down = true;
        world.machines[(victim + 1) % 3].state = MemberState::default();
        assert!(world.settle_within(15) > first, "seed {seed}");
    }
}
