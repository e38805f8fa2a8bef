//! The kinds of event that packets had in the windows, and that the fluid model lacked there.
//!
//! A window corrects the fluid model only by how fast bytes moved in it. An event that the model lacks shows that it
//! is wrong in some other way, whose cost may come long after the window.

use fabric_fluid::Signals;
use fabric_measure::Metric;
use fabric_records::{Effect, Gap};

use super::{ANY_OVERFLOW, ANY_SPEED, Gaps};
use crate::sample::Sample;

/// Returns the gaps that these `samples` show, which may be of windows or solos. `has_stalls` says that faults
/// have lost packets, which is a gap of its own.
pub(crate) fn find(samples: &[&Sample], has_stalls: bool) -> Vec<Gap> {
    let (mut gaps, mut fluid) = (Gaps::default(), Signals::default());
    samples.iter().for_each(|it| fluid.add(it.fluid_signals));
    let packets = || samples.iter().map(|it| &it.packets);
    let had = |metric| packets().any(|it| it.figures.get(metric).is_some_and(|count| count > 0.0));
    gaps.add_if(
        had(Metric::Overflow),
        "packets overflowed in a window, which ends before their timeouts do",
        ANY_OVERFLOW,
    );
    gaps.add_if(
        packets().any(|it| it.failed_messages > 0),
        "messages failed in a window",
        &[Effect::Worse, Effect::Undelivered],
    );
    if has_stalls {
        return gaps.0;
    }
    gaps.add_if(
        had(Metric::Drops) && !had(Metric::Overflow),
        "packets were dropped in a window, which ends before their timeouts do",
        &[Effect::Worse, Effect::Drops, Effect::Undelivered],
    );
    gaps.add_if(
        packets().any(|it| it.deadlocks + it.untested_cycles > 0),
        "a window had a cycle of pauses",
        &[Effect::Worse, Effect::Deadlocks, Effect::Undelivered],
    );
    gaps.add_if(
        had(Metric::LongestPause) && fluid.pauses == 0,
        "windows had pauses where the fluid model had none",
        &[Effect::Worse, Effect::Pauses],
    );
    gaps.add_if(
        packets().any(|it| it.resent_packets > 0) && fluid.lost_packets == 0,
        "packets were resent in windows in which the fluid model lost none",
        ANY_SPEED,
    );
    gaps.0
}
