//! The phrases that say how one scheme did.

use fabric_measure::phrases::{breach, counted, listed};

use crate::{Grade, SchemeResult, basis};

/// Names a scheme's [missing seeds](SchemeResult::missing_seeds), or else its unfinished ones, in words that
/// follow "it".
pub(crate) fn lacks(result: &SchemeResult) -> String {
    let name = |seeds: &[u64]| name_seeds(seeds.iter().copied());
    match name(&result.missing_seeds) {
        Some(seeds) => format!("did not finish {seeds}, on which another scheme failed"),
        None => format!("did not finish {}", name(&result.unfinished_seeds).unwrap_or_default()),
    }
}

/// "meets all 5 requirements" or "meets 3 of the 5 requirements", if there are any.
pub(super) fn requirements_met(result: &SchemeResult) -> Option<String> {
    if result.grade == Grade::Unconfirmed {
        return Some(lacks(result));
    }
    if let Some(unsure) = basis::unsure_titles(result) {
        let failed = match result.mark_counts().failed {
            0 => "no requirement".to_owned(),
            count => counted(count as u64, "requirement"),
        };
        return Some(format!("fails {failed} and is unsure on {unsure}"));
    }
    let count = result.requirements.len();
    Some(match (count, count - result.shortfalls().count()) {
        (0, _) => return None,
        (1, 0) => "fails the requirement".to_owned(),
        (_, 0) => format!("fails {}", all_requirements(count)),
        (_, met) if met == count => format!("meets {}", all_requirements(count)),
        (_, met) => format!("meets {met} of the {count} requirements"),
    })
}

pub(crate) fn all_requirements(count: usize) -> String {
    match count {
        1 => "the requirement".to_owned(),
        2 => "both requirements".to_owned(),
        count => format!("all {count} requirements"),
    }
}

/// The promises that it broke and the messages that it lost, in words that follow "it".
pub(super) fn caveats(result: &SchemeResult) -> Option<String> {
    let broke = result.broken_promises.iter().map(|name| breach(name));
    let left = (result.undelivered > 0)
        .then(|| format!("left {} undelivered", counted(result.undelivered, "message")));
    listed(broke.chain(left))
}

/// "seed 3", "seeds 1, 2 and 5", or a count if there are many.
pub(crate) fn name_seeds(seeds: impl Iterator<Item = u64>) -> Option<String> {
    const MAX_NAMED: usize = 8;
    let mut seeds: Vec<_> = seeds.collect();
    seeds.sort_unstable();
    match seeds[..] {
        [only] => Some(format!("seed {only}")),
        _ if seeds.len() > MAX_NAMED => Some(counted(seeds.len() as u64, "seed")),
        _ => Some(format!("seeds {}", listed(seeds)?)),
    }
}
