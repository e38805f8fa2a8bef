//! Fits positive parameters to a model whose output can jump, as it does where NCCL changes its protocol.

use std::collections::BTreeSet;

use rayon::prelude::*;

use crate::Error;

/// Parameters move on a grid with this many steps to a factor of two, which is about 1% a step.
const STEPS_PER_DOUBLING: i32 = 64;

/// No parameter moves further than this from its start. That spans the range of every setting.
const MAX_STEPS: i32 = 17 * STEPS_PER_DOUBLING;

/// A parameter is determined if doubling it changes some logarithm of a time by this much, in a way that
/// the parameters before it cannot imitate.
const MIN_EFFECT: f64 = 0.08;

/// A move must lower the mean error by this much.
const MIN_GAIN: f64 = 1e-4;

/// Gives the logarithm of each simulated time over the measured one. A parameter that is `None` is left as it was.
pub(super) type Residuals<'a> = dyn Fn(&[Option<f64>]) -> Result<Vec<f64>, Error> + Sync + 'a;

/// Returns the mean size of some `residuals`. Unlike their squares, it is not led by one stray measurement.
pub(super) fn mean_error(residuals: &[f64]) -> f64 {
    residuals.iter().map(|it| it.abs()).sum::<f64>() / residuals.len() as f64
}

/// Returns the best value of each parameter that the data determine, searching from `starts`.
pub(super) fn fit(starts: &[f64], residuals: &Residuals<'_>) -> Result<Vec<Option<f64>>, Error> {
    let free = determined(starts, residuals)?;
    let values = search(starts, &free, residuals)?;
    // Doubling a latency that is far too small changes nothing, so it is judged again where it begins to tell.
    let raised = with_others_raised(starts, &values, residuals)?;
    if raised == starts {
        return Ok(values);
    }
    let wider = determined(&raised, residuals)?;
    if wider.len() > free.len() { search(&raised, &wider, residuals) } else { Ok(values) }
}

/// Returns the `starts`, with each parameter that has none of the fitted `values` doubled for as long as that
/// lowers the error.
fn with_others_raised(
    starts: &[f64],
    values: &[Option<f64>],
    residuals: &Residuals<'_>,
) -> Result<Vec<f64>, Error> {
    let (mut raised, mut values) = (starts.to_vec(), values.to_vec());
    for at in Vec::from_iter((0..starts.len()).filter(|&at| values[at].is_none())) {
        values[at] = Some(starts[at]);
        let mut least = mean_error(&residuals(&values)?);
        for _ in 0..MAX_STEPS / STEPS_PER_DOUBLING {
            values[at] = Some(2.0 * raised[at]);
            let error = mean_error(&residuals(&values)?);
            if error > least - MIN_GAIN {
                break;
            }
            (least, raised[at]) = (error, 2.0 * raised[at]);
        }
        values[at] = Some(raised[at]);
    }
    Ok(raised)
}

/// Returns the best values of the `free` parameters, which are given by their positions.
fn search(
    starts: &[f64],
    free: &[usize],
    residuals: &Residuals<'_>,
) -> Result<Vec<Option<f64>>, Error> {
    let values_at = |place: &[i32]| {
        let factor = |at: usize| (f64::from(place[at]) / f64::from(STEPS_PER_DOUBLING)).exp2();
        Vec::from_iter(
            (0..starts.len()).map(|at| free.contains(&at).then(|| starts[at] * factor(at))),
        )
    };
    let error_at =
        |place: Vec<i32>| Ok::<_, Error>((mean_error(&residuals(&values_at(&place))?), place));
    let (mut least, mut best) = error_at(vec![0; starts.len()])?;
    let (mut step, mut tried) = (2 * STEPS_PER_DOUBLING, BTreeSet::new());
    while step > 0 {
        let mut places = neighbours(&best, free, step);
        places.retain(|place| tried.insert(place.clone()));
        let errors = places.into_par_iter().map(error_at).collect::<Result<Vec<_>, Error>>()?;
        match errors.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)) {
            Some(better) if better.0 < least - MIN_GAIN => (least, best) = better,
            _ => step /= 2,
        }
    }
    Ok(values_at(&best))
}

/// Returns the places with one parameter raised, one lowered, or both. Latencies add up, so the best fits lie
/// along a valley in which one rises as another falls.
fn neighbours(centre: &[i32], free: &[usize], step: i32) -> Vec<Vec<i32>> {
    let choices = || free.iter().copied().map(Some).chain([None]);
    let pairs = choices().flat_map(|up| choices().map(move |down| (up, down)));
    let moved = |(up, down)| {
        let change = |at| step * (i32::from(up == Some(at)) - i32::from(down == Some(at)));
        Vec::from_iter(
            (0..centre.len()).map(|at| (centre[at] + change(at)).clamp(-MAX_STEPS, MAX_STEPS)),
        )
    };
    pairs.filter(|(up, down)| up != down).map(moved).collect()
}

/// Returns the positions of the parameters that have an effect of their own, by Gram-Schmidt on their effects.
fn determined(starts: &[f64], residuals: &Residuals<'_>) -> Result<Vec<usize>, Error> {
    let starts = Vec::from_iter(starts.iter().copied().map(Some));
    let (at_start, mut kept) = (residuals(&starts)?, Vec::<(usize, Vec<f64>)>::new());
    let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    for at in 0..starts.len() {
        let mut doubled = starts.clone();
        doubled[at] = starts[at].map(|it| 2.0 * it);
        let mut effect =
            Vec::from_iter(residuals(&doubled)?.iter().zip(&at_start).map(|(a, b)| a - b));
        for (_, earlier) in &kept {
            let share = dot(&effect, earlier) / dot(earlier, earlier);
            effect =
                Vec::from_iter(effect.iter().zip(earlier).map(|(own, other)| own - share * other));
        }
        if effect.iter().any(|it| it.abs() >= MIN_EFFECT) {
            kept.push((at, effect));
        }
    }
    Ok(kept.into_iter().map(|(at, _)| at).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latency_and_a_rate_are_found_but_a_second_latency_that_only_adds_to_the_first_is_not() {
        let time = |it: [f64; 3], bytes: f64| it[0] + it[1] + bytes / it[2];
        let residuals = |values: &[Option<f64>]| {
            let values = [0, 1, 2].map(|at| values[at].unwrap_or(1.0));
            Ok([1.0, 10.0, 1e2, 1e4]
                .map(|it| (time(values, it) / time([9.0, 1.0, 3.0], it)).ln())
                .to_vec())
        };
        let [Some(latency), None, Some(rate)] = fit(&[1.0; 3], &residuals).unwrap()[..] else {
            panic!()
        };
        assert!((latency - 9.0).abs() < 0.2 && (rate - 3.0).abs() < 0.05, "{latency}, {rate}");
    }

    #[test]
    fn a_latency_is_found_from_a_start_that_is_too_small_to_have_an_effect() {
        let fitted = |truth: f64| {
            let residuals = |values: &[Option<f64>]| {
                Ok(vec![((100.0 + values[0].unwrap_or(0.0)) / (100.0 + truth)).ln()])
            };
            fit(&[1.0], &residuals).unwrap()[0]
        };
        assert!(fitted(40.0).is_some_and(|it| (it - 40.0).abs() < 0.5));
        assert_eq!(fitted(3.0), None);
    }
}
