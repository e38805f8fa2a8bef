//! How many ports are paused, over time.

use fabric_records::{Error, PauseRow, Records, Sorted, Tier};
use itertools::Itertools;

use super::Series;
use super::layout::FabricLayout;

const MAX_POINTS: usize = 800;
const BEGINS: u64 = 0;
const ENDS: u64 = 1;

/// For each tier in which any port was paused. A port counts once for each paused priority.
pub fn by_tier(
    records: &Records,
    layout: &FabricLayout,
) -> Result<Vec<(&'static str, Series)>, Error> {
    let mut tiers = Vec::new();
    for &tier in Tier::ALL {
        let series = paused_count(records, |row| layout.tier(row.node) == Some(tier), MAX_POINTS)?;
        tiers.extend((series != Series::default()).then_some((tier.title(), series)));
    }
    Ok(tiers)
}

/// How many of the pauses that count hold, from each time at which one begins or ends.
pub fn paused_count(
    records: &Records,
    counts: impl Fn(&PauseRow) -> bool,
    max_points: usize,
) -> Result<Series, Error> {
    let mut changes = records.pauses.sorter();
    records.pauses.for_each(|row| {
        if counts(row) {
            changes.extend([[row.from_ns, BEGINS], [row.until_ns, ENDS]]);
        }
    })?;
    let changes = changes.sort();
    Ok(Series::keeping_peaks(|| steps(&changes), max_points))
}

fn steps(changes: &Sorted<2>) -> impl Iterator<Item = (u64, f64)> {
    let after_each = changes.iter().scan(0.0, |paused_count, [at_ns, change]| {
        *paused_count += if change == BEGINS { 1.0 } else { -1.0 };
        Some((at_ns, *paused_count))
    });
    after_each.coalesce(|a, b| if a.0 == b.0 { Ok(b) } else { Err((a, b)) })
}
