//! Whole powers of a number, which DCQCN needs for each CNP and cut.

use std::cell::Cell;

/// The powers with lower exponents are remembered. By default α decays once a microsecond, so that covers half a millisecond.
const REMEMBERED: usize = 512;

thread_local! {
    /// For each exponent, the last base and its power. These are the results of a pure function, so no run depends on them.
    static POWERS: [Cell<(f64, f64)>; REMEMBERED] =
        const { [const { Cell::new((f64::NAN, 0.0)) }; REMEMBERED] };
}

/// Returns exactly what [`libm::pow`] does, and is quicker if the `base` is always the same.
#[inline]
pub(super) fn power(base: f64, exponent: u64) -> f64 {
    let compute = || libm::pow(base, exponent as f64);
    if exponent >= REMEMBERED as u64 {
        return compute();
    }
    POWERS.with(|powers| {
        let known = &powers[exponent as usize];
        if known.get().0 != base {
            known.set((base, compute()));
        }
        known.get().1
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_power_is_that_of_the_library_whatever_was_asked_before() {
        for base in [0.995, 0.995, 0.0, 0.5, 1.0, 0.995] {
            for exponent in [0, 1, 7, 511, 512, 100_000] {
                assert_eq!(power(base, exponent), libm::pow(base, exponent as f64));
            }
        }
    }
}
