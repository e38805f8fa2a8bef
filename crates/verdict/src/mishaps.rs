//! Whether a mishap, such as a broken promise or a deadlock, befalls one scheme by more than luck.

use statrs::distribution::{Binomial, DiscreteCDF};

use crate::RunResult;
use crate::gap::allowed_error;

/// The rate at which equal schemes have a mishap is unknown, so this many rates are tried.
const RATES_TRIED: u32 = 1000;

/// The mishaps of one scheme, on seeds on which another has none.
#[derive(Clone, Copy)]
pub(crate) struct Mishaps {
    /// On how many seeds it has one.
    pub count: usize,
    /// How many seeds the two schemes share.
    pub seeds: usize,
}

impl Mishaps {
    /// Counts the mishaps among the `rivals` runs on the seeds of the `leaders` runs. None counts if the
    /// leader has one too, or if its runs are estimates, which may have missed one.
    pub fn of(
        leaders: &[&RunResult],
        rivals: &[&RunResult],
        has_mishap: fn(&RunResult) -> bool,
    ) -> Self {
        let shared = || rivals.iter().filter(|run| leaders.iter().any(|it| it.seed == run.seed));
        let count = match leaders.iter().any(|run| has_mishap(run) || !run.basis.is_packet()) {
            true => 0,
            false => shared().filter(|run| has_mishap(run)).count(),
        };
        Self { count, seeds: shared().count() }
    }

    /// Whether equal schemes would seldom differ so much, in one of a `family` of comparisons.
    ///
    /// This is an unconditional exact test. It takes the chance that either scheme has so many mishaps and the
    /// other none, at the rate that makes this likeliest.
    pub fn rule_out_luck(self, family: usize) -> bool {
        let Some(fewer) = (self.count as u64).checked_sub(1) else { return false };
        // No rate above the one that was seen makes the outcome likelier.
        let seen = self.count as f64 / self.seeds as f64;
        (1..RATES_TRIED).all(|step| {
            let rate = seen * f64::from(step) / f64::from(RATES_TRIED);
            let mishaps = Binomial::new(rate, self.seeds as u64).expect("the rate is from 0 to 1");
            2.0 * mishaps.sf(fewer) * (1.0 - rate).powf(self.seeds as f64) <= allowed_error(family)
        })
    }
}
