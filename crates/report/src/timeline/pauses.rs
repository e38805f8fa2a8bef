//! How many ports are paused, over time.

use fabric_records::{Error, PauseRow, Records, Sorted, Tier};
use itertools::Itertools;

use super::Series;
use super::map::Map;

const MAX_POINTS: usize = 800;
const BEGINS: u64 = 0;
const ENDS: u64 = 1;

/// For each tier in which any port was paused. A port counts once for each paused priority.
pub fn by_tier(records: &Records, map: &Map) -> Result<Vec<(&'static str, Series)>, Error> {
    let mut tiers = Vec::new();
    for &tier in Tier::ALL {
        let series = holding(records, |row| map.tier(row.node) == Some(tier), MAX_POINTS)?;
        tiers.extend((series != Series::default()).then_some((tier.title(), series)));
    }
    Ok(tiers)
}

/// How many of the pauses that count hold, from each time at which one begins or ends.
pub fn holding(
    records: &Records,
    counts: impl Fn(&PauseRow) -> bool,
    points_max: usize,
) -> Result<Series, Error> {
    let mut changes = records.pauses.sorter();
    records.pauses.for_each(|row| {
        if counts(row) {
            changes.extend([[row.from_ns, BEGINS], [row.until_ns, ENDS]]);
        }
    })?;
    let changes = changes.sort();
    Ok(Series::keeping_peaks(|| steps(&changes), points_max))
}

fn steps(changes: &Sorted<2>) -> impl Iterator<Item = (u64, f64)> {
    let after_each = changes.iter().scan(0.0, |holding, [at_ns, change]| {
        *holding += if change == BEGINS { 1.0 } else { -1.0 };
        Some((at_ns, *holding))
    });
    after_each.coalesce(|a, b| if a.0 == b.0 { Ok(b) } else { Err((a, b)) })
}
