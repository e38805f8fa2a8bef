//! Finds how many threads make a run fastest, as it goes.
//!
//! That depends on how busy the fabric is, how short its cables are and who else uses the machine,
//! and all of these can change. So from time to time it tries another number for a moment, and
//! keeps the faster. A trial that loses time puts off the next in proportion.

use std::time::Duration;

/// The shortest time over which a speed is measured.
const SHIFT: Duration = Duration::from_millis(20);
/// A new team is not timed at first, while its threads wake up and fill their caches.
const SETTLING: Duration = Duration::from_millis(8);
/// How many times as long as a trial lost it waits before the next: usually, and if the fabric has
/// since become [`UPHEAVAL`] times busier or quieter.
const REST: u32 = 60;
const SHORT_REST: u32 = 8;
const UPHEAVAL: f64 = 3.0;
/// Speeds differ this much by chance, and too few threads cost more than too many.
const FEWER_MUST_GAIN: f64 = 1.15;
/// A thread that gets less than this share of a core is in another's way, and holds up the rest.
const STARVED: f64 = 0.7;
/// Threads that are at work for this share of the time can hardly be beaten by fewer.
const BUSY: f64 = 0.45;
/// Transmissions a second that one thread might match. A slower team tries a single thread first,
/// and half its size next.
const SPEED_OF_ONE: f64 = 2e7;

/// What a team has done in some stretches of simulated time.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Shift {
    pub stretches: u64,
    pub transmissions: u64,
    pub wall: Duration,
    pub effort: Effort,
}

/// How some threads spent their time.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Effort {
    /// How long they had a core in all, whether they worked or waited.
    pub processor: Duration,
    /// The same for whichever had least in each stretch.
    pub least_processor: Duration,
    /// In all, without their waiting.
    pub at_work: Duration,
}

impl Effort {
    /// With that of `other` threads in the same stretch.
    pub fn beside(self, other: Self) -> Self {
        Self {
            least_processor: self.least_processor.min(other.least_processor),
            ..self.then(other)
        }
    }

    /// With that of the same threads in a `later` stretch.
    fn then(self, later: Self) -> Self {
        Self {
            processor: self.processor + later.processor,
            least_processor: self.least_processor + later.least_processor,
            at_work: self.at_work + later.at_work,
        }
    }
}

impl Shift {
    /// Each stretch counts a little, so that one in which only timers run has a speed too.
    fn work(&self) -> f64 {
        (self.transmissions + self.stretches * 10) as f64
    }

    fn speed(&self) -> f64 {
        self.work() / self.wall.as_secs_f64()
    }

    fn density(&self) -> f64 {
        self.work() / self.stretches as f64
    }
}

pub(super) struct Foreman {
    most: usize,
    team: usize,
    settled_for: Duration,
    shift: Shift,
    /// During a trial: the team before it, and its last shift.
    rival: Option<(usize, Shift)>,
    tries_more: bool,
    /// How often a trial of fewer threads has failed in a row, and one of more.
    failures: [u32; 2],
    /// What the last trial cost, how busy the fabric was then, and how long ago that is.
    loss: Duration,
    density: f64,
    rested: Duration,
}

impl Foreman {
    /// For a run that begins on `team` threads, and is to go on with at `most` so many.
    pub fn new(team: usize, most: usize) -> Self {
        Self {
            most,
            team,
            settled_for: Duration::ZERO,
            shift: Shift::default(),
            rival: None,
            tries_more: false,
            failures: [0; 2],
            loss: Duration::ZERO,
            density: 1.0,
            rested: Duration::ZERO,
        }
    }

    pub fn most(&self) -> usize {
        self.most
    }

    /// Allows so many more threads. A team that had nearly all it was allowed is to take them now.
    pub fn allow_more(&mut self, threads: usize) -> Option<usize> {
        let team = self.rival.map_or(self.team, |(rival, _)| rival.max(self.team));
        let was_full = team * 4 >= self.most * 3;
        self.most += threads;
        was_full.then(|| {
            let Self { most, loss, density, .. } = *self;
            *self = Self { loss, density, ..Self::new(most, most) };
            most
        })
    }

    /// Takes note of one stretch, and says if the next should have another team. The last change
    /// of team took `changeover`.
    pub fn review(&mut self, stretch: Shift, changeover: Duration) -> Option<usize> {
        self.settled_for += stretch.wall;
        if self.settled_for < SETTLING && self.team <= self.most {
            return None;
        }
        let shift = &mut self.shift;
        shift.stretches += stretch.stretches;
        shift.transmissions += stretch.transmissions;
        shift.wall += stretch.wall;
        shift.effort = shift.effort.then(stretch.effort);
        let team = if self.team > self.most {
            self.most
        } else if shift.wall < SHIFT.max(changeover * 2) {
            return None;
        } else {
            match self.rival.take() {
                Some(rival) => self.judge(rival, changeover),
                None => self.consider_trial(),
            }
        };
        self.shift = Shift::default();
        if team == self.team {
            return None;
        }
        (self.team, self.settled_for) = (team, Duration::ZERO);
        Some(team)
    }

    fn judge(&mut self, (rival, before): (usize, Shift), changeover: Duration) -> usize {
        let gain = self.shift.speed() / before.speed();
        let failures = &mut self.failures[usize::from(self.team > rival)];
        // If the fabric changed during the trial, that proved nothing, and the next comes soon.
        (self.density, self.rested) = (before.density(), Duration::ZERO);
        if gain >= if self.team > rival { 1.0 } else { FEWER_MUST_GAIN } {
            // The load may have eased during the trial, so fewer must win the return match too.
            (*failures, self.loss, self.tries_more) = (0, Duration::ZERO, true);
            return self.team;
        }
        *failures += 1;
        self.tries_more = self.team < rival;
        self.loss = self.settled_for.mul_f64((1.0 - gain).max(0.0)) + changeover * 2;
        rival
    }

    fn consider_trial(&mut self) -> usize {
        self.rested += self.shift.wall;
        let change = self.shift.density() / self.density;
        let Effort { processor, least_processor, at_work } = self.shift.effort;
        let cores = processor.div_duration_f64(self.shift.wall);
        let is_starved = least_processor < self.shift.wall.mul_f64(STARVED);
        let is_upheaval = !(1.0 / UPHEAVAL..UPHEAVAL).contains(&change);
        let is_busy = at_work > self.shift.wall.mul_f64(self.team as f64 * BUSY);
        let is_thriving = self.team > 1 && is_busy && !is_starved;
        let rest = match (is_upheaval || is_starved, is_thriving) {
            (true, _) => SHORT_REST,
            (false, true) => REST.min(SHORT_REST << self.failures[1].min(3)),
            (false, false) => REST,
        };
        let is_content = self.team == self.most && (is_thriving || self.most == 1);
        if is_content || self.rested < self.loss * rest {
            return self.team;
        }
        if is_upheaval {
            (self.tries_more, self.failures) = (change > 1.0, [0; 2]);
        }
        self.rival = Some((self.team, self.shift));
        let may_grow = self.team < self.most && !is_starved;
        let tries_more = self.team == 1 || (may_grow && (self.tries_more || is_thriving));
        // The boldest step comes first, then smaller ones, then the boldest again.
        let attempt = self.failures[usize::from(tries_more)] % 3;
        if tries_more {
            let step = (self.team as f64 * change.max(1.0)) as usize;
            return self.team + (step.min(self.most - self.team) >> attempt).max(1);
        }
        let is_slow = self.shift.speed() < SPEED_OF_ONE;
        match attempt {
            0 if is_starved => (cores as usize).clamp(1, self.team - 1),
            0 if is_slow => 1,
            _ => self.team - ((self.team / 2) >> (attempt.saturating_sub(is_slow.into()))).max(1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A stretch of 100 windows, on a machine where a meeting costs 5 µs if everyone has a core and
    /// 2 ms if not.
    fn stretch(transmissions: u64, team: usize, free_cores: usize) -> Shift {
        let meeting = match team {
            1 => 0,
            _ if team <= free_cores => 5_000,
            _ => 2_000_000,
        };
        let wall = Duration::from_nanos(transmissions * 100 / team as u64 + 100 * meeting);
        let processor = wall * team.min(free_cores) as u32;
        let least_processor = wall / team.div_ceil(free_cores) as u32;
        let at_work = Duration::from_nanos(transmissions * 100);
        Shift {
            stretches: 1,
            transmissions,
            wall,
            effort: Effort { processor, least_processor, at_work },
        }
    }

    /// How much longer it takes than with the best team for each phase of (stretches, their
    /// transmissions, free cores).
    fn slowdown(phases: &[(u64, u64, usize)]) -> f64 {
        let changeover = Duration::from_millis(1);
        let (mut foreman, mut team) = (Foreman::new(32, 32), 32);
        let (mut taken, mut best) = (Duration::ZERO, Duration::ZERO);
        for &(stretches, transmissions, free_cores) in phases {
            let wall = |team| stretch(transmissions, team, free_cores).wall;
            best += (1..=32).map(wall).min().unwrap() * stretches as u32;
            for _ in 0..stretches {
                taken += wall(team);
                let done = stretch(transmissions, team, free_cores);
                if let Some(next) = foreman.review(done, changeover) {
                    (team, taken) = (next, taken + changeover);
                }
            }
        }
        taken.div_duration_f64(best)
    }

    #[test]
    fn a_busy_team_on_a_quiet_machine_is_left_alone() {
        assert_eq!(slowdown(&[(2_000, 500_000, 32)]), 1.0);
    }

    #[test]
    fn trials_cost_a_team_that_often_waits_little() {
        assert!(slowdown(&[(5_000, 100_000, 32)]) < 1.04);
    }

    #[test]
    fn it_leaves_the_cores_that_others_use() {
        for free_cores in [2, 5, 16, 24, 31] {
            let slowdown = slowdown(&[(2_000, 500_000, free_cores)]);
            assert!(slowdown < 1.3, "{slowdown} with {free_cores} cores");
        }
    }

    #[test]
    fn a_full_team_takes_new_cores_at_once_and_a_small_one_leaves_them_for_later() {
        assert_eq!(Foreman::new(16, 16).allow_more(16), Some(32));
        assert_eq!(Foreman::new(1, 16).allow_more(16), None);
    }

    #[test]
    fn a_quiet_tail_runs_on_one_thread_and_a_new_burst_on_all() {
        let slowdown = slowdown(&[(500, 500_000, 32), (50_000, 200, 32), (500, 500_000, 32)]);
        assert!(slowdown < 1.2, "{slowdown}");
    }
}
