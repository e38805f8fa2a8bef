use super::workers::Fault;
use super::{Kind, LEASE, STEP, Shape, World};
use crate::{Cause, Hash, RunRecord, State, WorkerId};

/// Memory that no run fills, in megabytes.
const PLENTY: u64 = 1_000_000;
const ENDLESS: f64 = 1e6;

impl World {
    /// Has up to four workers and a verdict of up to 16 runs, which differ up to eightfold.
    fn with_a_verdict(seed: u64) -> Self {
        let mut world = Self::new(seed);
        for _ in 0..world.rng.usize(2..=4) {
            let (threads, speed) = (world.rng.usize(1..=3), 3_f64.powf(world.rng.f64()));
            world.add_worker(threads, speed, PLENTY);
        }
        let spread = [1.1, 2.0, 8.0_f64][world.rng.usize(..3)];
        for _ in 0..world.rng.usize(2..=16) {
            let work = 300.0 * spread.powf(world.rng.f64());
            world.submit("ann run", Shape::packets(work));
        }
        world
    }

    /// Has up to five uneven workers of 1,000 MB, and the sweeps of up to four owners. Their runs are of every kind and
    /// size, and some are slow to start or to stop.
    fn with_everything(seed: u64) -> Self {
        let mut world = Self::new(seed);
        for _ in 0..world.rng.usize(1..=5) {
            let (threads, speed) = (1 << world.rng.usize(..4), 3_f64.powf(world.rng.f64()));
            world.add_worker(threads, speed, 1000);
        }
        for number in 0..world.rng.usize(2..=6) {
            let owner = world.rng.choice(["ann", "bob", "cy", "dee"]).unwrap();
            let (shape, is_interactive) = (world.draw_shape(), world.rng.bool());
            let verb = if is_interactive && !matches!(shape.kind, Kind::Split(_)) {
                "run"
            } else {
                "sweep"
            };
            for _ in 0..world.rng.usize(1..=6) {
                world.submit(&format!("{owner} {verb} {number}"), shape);
            }
            let pause = 20.0 * world.rng.f64();
            world.run_for(pause);
        }
        world
    }

    fn draw_shape(&mut self) -> Shape {
        let (rng, split) = (&mut self.rng, Kind::Split(2));
        let kinds = [Kind::Packets, split, Kind::Sampled, Kind::GoesOn(100.0), Kind::FullCoverage];
        Shape {
            kind: rng.choice(kinds).unwrap(),
            work: 20.0 * 10_f64.powf(rng.f64()),
            windows: (rng.usize(3..=20), 30_f64.powf(rng.f64())),
            useful_threads: 1 << rng.usize(..4),
            megabytes: rng.choice([10, 10, 100, 300, 700]).unwrap(),
            start: rng.choice([0.5, 0.5, 5.0]).unwrap(),
            stop: rng.choice([0.25, 0.25, 4.0]).unwrap(),
        }
    }

    fn sound_workers(&self) -> Vec<WorkerId> {
        let sound =
            self.workers.iter().filter(|(_, it)| it.away.is_none() && it.stops_by.is_none());
        sound.map(|(&id, _)| id).collect()
    }

    /// Strikes a worker, and has another take its place.
    fn replace(&mut self, id: WorkerId, fault: Fault, speed: f64) {
        let status = self.workers[&id].status.clone();
        self.strike(id, fault);
        self.add_worker(status.threads, speed, status.memory_bytes / 1_000_000);
    }

    /// Strikes a worker now and then, and often one that has a part in a move.
    fn strike_at_random(&mut self) {
        let is_moving = |id: WorkerId| {
            let worker = &self.workers[&id];
            let has_heir = |run| self.runs[run].record.open_attempts().len() > 1;
            let [leaving, _] = worker.state.leaving_and_staying();
            leaving.iter().any(|id| worker.tasks[id].process.is_some())
                || !worker.state.lending().is_empty()
                || worker.tasks.keys().any(|it| has_heir(&it.run))
        };
        let sound = Vec::from_iter(self.sound_workers().into_iter().map(|id| (id, is_moving(id))));
        let is_struck =
            |&(_, is_moving): &_| self.rng.u32(..if is_moving { 40 } else { 2000 }) == 0;
        let Some((id, is_moving)) = sound.into_iter().find(is_struck) else { return };
        self.faults_in_moves += usize::from(is_moving);
        let (share, speed) = (self.rng.f64(), 3_f64.powf(self.rng.f64()));
        match self.rng.u8(..5) {
            0 => self.replace(id, Fault::Stop, speed),
            1 => self.replace(id, Fault::Kill, speed),
            2 => self.replace(id, Fault::Pause(LEASE + 1.0 + 20.0 * share), speed),
            3 => self.strike(id, Fault::Pause((LEASE - 1.0) * share)),
            _ => self.strike(id, Fault::KillProcess { is_by_kernel: share < 0.5 }),
        }
    }

    /// Calls `meanwhile` after each step. Every run must finish, and be committed once.
    fn run_to_the_end(&mut self, mut meanwhile: impl FnMut(&mut Self)) {
        while let Some(run) = self.runs.values().find(|it| it.record.state.is_pending()) {
            assert!(self.now < 50_000.0, "seed {}: {} never ends", self.seed, run.record.key);
            self.step();
            meanwhile(self);
        }
        for run in self.runs.values() {
            let outcome = (run.record.state, run.commits);
            assert_eq!(
                outcome,
                (State::Finished, 1),
                "seed {}: {:?}",
                self.seed,
                run.record.reason
            );
        }
    }

    /// Returns how long it takes until a `run` has finished, if that is less than the `limit`.
    fn time_to_finish(&mut self, run: Hash, limit: f64) -> Option<f64> {
        let began = self.now;
        while self.runs[&run].commits == 0 && self.now < began + limit {
            self.step();
        }
        (self.runs[&run].commits > 0).then_some(self.now - began)
    }

    fn causes(&self) -> impl Iterator<Item = Cause> {
        let attempts = self.runs.values().flat_map(|it| &it.record.attempts);
        attempts.filter_map(|it| Some(it.ending.as_ref()?.cause))
    }

    /// No schedule ends sooner: the longest runs cannot have more than the fastest cores.
    fn best_possible(&self) -> f64 {
        let cores =
            self.workers.values().flat_map(|it| vec![it.status.pace.speed; it.status.threads]);
        let [mut speeds, mut works] =
            [Vec::from_iter(cores), self.runs.values().map(|it| it.shape.work).collect()];
        [&mut speeds, &mut works].into_iter().for_each(|it| it.sort_by(|a, b| b.total_cmp(a)));
        let sum = |values: &[f64], count| values.iter().take(count).sum::<f64>();
        (1..=works.len()).map(|count| sum(&works, count) / sum(&speeds, count)).fold(0.0, f64::max)
    }
}

/// The seeds of a test, which `QUEUE_SEEDS=7..8` replaces.
fn seeds(usual: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let Ok(given) = std::env::var("QUEUE_SEEDS") else { return usual };
    let (from, until) = given.split_once("..").unwrap();
    from.parse().unwrap()..until.parse().unwrap()
}

#[test]
fn every_run_is_committed_once_although_workers_fail_in_the_middle_of_moves() {
    let mut faults_in_moves = 0;
    for seed in seeds(0..40) {
        let mut world = World::with_a_verdict(seed);
        let sweep = if seed % 2 == 0 { "bob run" } else { "bob sweep" };
        (0..seed % 5).for_each(|_| _ = world.submit(sweep, Shape::packets(200.0)));
        world.run_to_the_end(World::strike_at_random);
        faults_in_moves += world.faults_in_moves;
    }
    assert!(faults_in_moves > 40, "{faults_in_moves}");
}

#[test]
fn every_kind_of_run_ends_beside_any_others() {
    for seed in seeds(0..100) {
        World::with_everything(seed).run_to_the_end(|_| {});
    }
}

#[test]
fn every_kind_of_run_ends_under_every_fault() {
    for seed in seeds(0..100) {
        World::with_everything(seed).run_to_the_end(|world| {
            // A run that loses six workers before its next checkpoint rightly fails.
            let is_at_risk = |it: &RunRecord| it.attempts.len() - it.attempts_forgiven > 4;
            if !world.runs.values().any(|it| it.record.state.is_pending() && is_at_risk(&it.record))
            {
                world.strike_at_random();
            }
        });
    }
}

#[test]
fn workers_that_are_stopped_one_after_another_are_never_taken_for_lost() {
    for seed in seeds(0..60) {
        let mut world = World::with_everything(seed);
        for _ in 0..20 {
            world.run_for(6.0);
            let sound = world.sound_workers();
            let id = world.rng.choice(sound).unwrap();
            world.replace(id, Fault::Stop, 1.0);
            assert!(world.causes().all(|it| it != Cause::Lost), "seed {seed}");
        }
        world.run_to_the_end(|_| {});
    }
}

#[test]
fn a_verdict_takes_at_most_a_quarter_longer_than_the_best_schedule() {
    let mut ratios = Vec::from_iter((0..100).map(|seed| {
        let mut world = World::with_a_verdict(seed);
        let best = world.best_possible();
        world.run_to_the_end(|_| {});
        let attempts = world.runs.values().map(|it| it.record.attempts.len()).sum::<usize>();
        (world.now / best, seed, attempts as f64 / world.runs.len() as f64)
    }));
    ratios.sort_by(|a, b| a.0.total_cmp(&b.0));
    println!(
        "ratio, seed and attempts for each run: the median {:.2?}, the worst {:.2?}",
        ratios[50],
        &ratios[95..]
    );
    assert!(ratios[99].0 <= 1.25);
}

#[test]
fn owners_get_equal_shares_over_a_minute() {
    for seed in seeds(0..40) {
        let mut world = World::new(seed);
        let (owners, cores) =
            (&["ann", "bob", "cy"][..world.rng.usize(2..=3)], world.rng.usize(1..=7));
        (0..cores).for_each(|_| _ = world.add_worker(1, 1.0, PLENTY));
        for owner in owners {
            let sweep = format!("{owner} {}", if world.rng.bool() { "run" } else { "sweep" });
            (0..world.rng.usize(cores..20))
                .for_each(|_| _ = world.submit(&sweep, Shape::packets(ENDLESS)));
            (0..world.rng.u32(..200)).for_each(|_| world.step());
        }
        world.run_for(30.0);
        world.runs.values_mut().for_each(|it| it.seconds_on_cores = 0.0);
        world.run_for(60.0);
        for owner in owners {
            let runs = world.runs.values().filter(|it| it.wanted_by[0].owner == *owner);
            let seconds: f64 = runs.map(|it| it.seconds_on_cores).sum();
            let equal = 60.0 * cores as f64 / owners.len() as f64;
            assert!(
                (seconds - equal).abs() <= 12.0,
                "seed {seed}: {owner} has {seconds} of {equal}"
            );
        }
    }
}

#[test]
fn an_interactive_run_moves_to_a_faster_core_although_a_sweep_always_waits() {
    let mut world = World::new(1);
    world.add_worker(1, 1.0, PLENTY);
    let run = world.submit("ann run", Shape::packets(300.0));
    world.run_for(1.0);
    world.add_worker(1, 3.0, PLENTY);
    (0..100).for_each(|_| _ = world.submit("bob sweep", Shape::packets(9.0)));
    assert!(world.time_to_finish(run, 124.0).is_some());
}

/// Ann keeps the cluster full for ever, with runs of any kind and size. Bob may want the same runs.
#[test]
fn every_owner_whose_run_fits_gets_a_turn_at_cores_and_memory() {
    for seed in seeds(0..300) {
        let mut world = World::new(seed);
        let (workers, threads) = (world.rng.usize(1..=3), 1 << world.rng.usize(..3));
        (0..workers).for_each(|_| _ = world.add_worker(threads, 1.0, 1000));
        let mut shape = Shape { start: 0.5, stop: 0.25, ..world.draw_shape() };
        match shape.kind {
            Kind::GoesOn(_) => (shape.kind, shape.work) = (Kind::GoesOn(ENDLESS), 5.0),
            Kind::FullCoverage => (shape.work, shape.windows.0) = (2000.0, 2000),
            _ if world.rng.bool() => shape.work = ENDLESS,
            _ => shape.work = 2.0,
        }
        let (is_long, is_common) = (shape.work != 2.0, world.rng.u8(..4) == 0);
        let is_run = is_long && !matches!(shape.kind, Kind::Split(_)) && world.rng.bool();
        for _ in 0..if is_run {
            world.rng.usize(1..=12)
        } else if is_long {
            30
        } else {
            2000
        } {
            let run = world.submit(if is_run { "ann run" } else { "ann sweep" }, shape);
            is_common.then(|| world.ask_for("bob sweep of the same", run));
        }
        world.run_for(60.0);
        for number in 0..4 {
            let megabytes = world.rng.choice([10, 10, 700]).unwrap();
            let own = Shape { megabytes, ..Shape::packets(world.rng.choice([0.5, 8.0]).unwrap()) };
            let is_interactive = is_common || world.rng.bool();
            let verb = if is_interactive { "run" } else { "sweep" };
            let (asked, run) = (world.now, world.submit(&format!("bob {verb} {number}"), own));
            let took = world.time_to_finish(run, 150.0);
            let waited = world.runs[&run].began.map(|it| it - asked);
            let case =
                format!("seed {seed}: {verb} {own:?} beside {shape:?}: {waited:?}, {took:?}");
            let limit = if is_interactive { 3.0 } else { 30.0 };
            assert!(took.is_some() && waited.is_some_and(|it| it <= limit), "{case}");
            world.run_for(10.0);
        }
    }
}

#[test]
fn small_runs_go_on_while_a_large_one_waits_for_the_memory_of_long_windows() {
    let mut world = World::new(1);
    let worker = world.add_worker(3, 1.0, 1000);
    let large = Shape { megabytes: 600, ..Shape::packets(5.0) };
    world.submit("ann sweep", Shape { kind: Kind::Sampled, windows: (3, 500.0), ..large });
    (0..500).for_each(|_| _ = world.submit("cy sweep", Shape::packets(1.0)));
    world.run_for(30.0);
    let waiting = world.submit("bob run", large);
    world.run_for(20.0);
    let commits = |world: &World| world.runs.values().map(|it| it.commits).sum::<usize>();
    let before = commits(&world);
    world.run_for(20.0);
    let mut tasks = world.workers[&worker].tasks.iter();
    assert!(tasks.any(|(id, it)| id.run == waiting && it.process.is_none()));
    assert!(commits(&world) >= before + 5, "{} after {before}", commits(&world));
}

#[test]
fn runs_at_full_coverage_that_take_turns_end_in_little_more_than_twice_their_time() {
    let shape = Shape { kind: Kind::FullCoverage, windows: (250, 0.5), ..Shape::packets(25.0) };
    let [alone, together] = [&["ann run"][..], &["ann run", "bob run"]].map(|sweeps| {
        let mut world = World::new(1);
        world.add_worker(1, 1.0, PLENTY);
        sweeps.iter().for_each(|sweep| _ = world.submit(sweep, shape));
        world.run_to_the_end(|_| {});
        world.now
    });
    assert!(together < 2.5 * alone, "{together} s, and {alone} s alone");
}

#[test]
fn a_kill_neither_fails_a_run_that_fits_nor_keeps_cores_idle() {
    let cases = [(false, 700, 1), (true, 700, 1), (false, 10, 2)];
    let cases = [Kind::Packets, Kind::Split(1)].map(|kind| cases.map(|case| (kind, case)));
    for (kind, (is_by_kernel, megabytes, runs)) in cases.concat() {
        let mut world = World::new(1);
        let worker = world.add_worker(4, 1.0, 1000);
        let shape = Shape { kind, megabytes, ..Shape::packets(40.0) };
        (0..runs).for_each(|_| _ = world.submit("ann sweep", shape));
        world.run_for(15.0);
        world.strike(worker, Fault::KillProcess { is_by_kernel });
        world.run_to_the_end(|_| {});

        let (shape, began) = (Shape { megabytes: 200, ..Shape::packets(40.0) }, world.now);
        (0..8).for_each(|_| _ = world.submit("bob sweep", shape));
        world.run_to_the_end(|_| {});
        assert!(world.now - began < 90.0, "{}", world.now - began);
    }
}

/// The main job: twelve sampled runs on twelve workers of 8 cores, while a colleague gives a short run every 20 s.
#[test]
fn large_runs_keep_a_worker_each_and_move_only_to_where_they_get_more() {
    for seed in seeds(0..10) {
        let mut world = World::new(seed);
        (0..12).for_each(|_| _ = world.add_worker(8, 1.0, PLENTY));
        for _ in 0..12 {
            let (kind, work) = (Kind::Sampled, 3000.0 * (1.0 + world.rng.f64()));
            let (start, stop, windows) = (4.0, 3.0, (24, 60.0));
            let shape =
                Shape { kind, work, windows, useful_threads: 8, megabytes: 10, start, stop };
            world.submit("ann run", shape);
        }
        let (mut uneven_for, mut longest) = (0.0, 0.0_f64);
        world.run_to_the_end(|world| {
            let second = world.now;
            if second % 20.0 == 0.0 && second < 1000.0 {
                let work = 2.0 + 20.0 * world.rng.f64().powi(4);
                world.submit(&format!("bob run {second}"), Shape::packets(work));
            }
            let faults = [(200.0, Fault::Kill), (350.0, Fault::Pause(20.0)), (500.0, Fault::Stop)];
            for (at, fault) in faults {
                let sound = world.sound_workers();
                let id = world.rng.choice(sound).unwrap();
                (second == at).then(|| world.strike(id, fault));
                (second == at + 60.0).then(|| world.add_worker(8, 1.0, PLENTY));
            }
            let led = Vec::from_iter(world.sound_workers().iter().map(|id| {
                let processes =
                    world.workers[id].tasks.values().filter_map(|it| it.process.as_ref());
                let large = processes.filter(|it| it.leads_a_long_run() && it.threads() < 8);
                (large.count(), world.mirror.queue.attempts_of(*id).count())
            }));
            let is_uneven = led.iter().any(|it| it.0 > 1) && led.iter().any(|it| it.1 == 0);
            uneven_for = if is_uneven { uneven_for + STEP } else { 0.0 };
            longest = longest.max(uneven_for);
        });
        let anns = world.runs.values().filter(|it| it.shape.kind == Kind::Sampled);
        let attempts: usize = anns.map(|it| it.record.attempts.len()).sum();
        println!(
            "seed {seed}: {} s, {attempts} attempts, uneven for {longest} s, gains {:.2?}",
            world.now, world.gains
        );
        assert!(attempts <= 36 && longest <= 60.0, "seed {seed}");
        assert!(world.gains.iter().all(|&it| it > 1.0), "seed {seed}");
    }
}
