//! The kinds of event that packets had in the windows, and that the fluid model lacked there.
//!
//! A window corrects the fluid model only by how fast bytes moved in it. An event that the model lacks shows that it
//! is wrong in some other way, whose cost may come long after the window.

use fabric_fluid::Signals;
use fabric_measure::Metric;
use fabric_measure::estimates::FLUID_FABRIC_ERROR;
use fabric_model::Fabric;
use fabric_records::{Effect, Gap};

use super::{ANY_OVERFLOW, ANY_SPEED, Gaps};
use crate::sample::Sample;

/// Returns the gaps that these `samples` show, which may be of windows or solos. `has_stalls` says that faults
/// have lost packets, which is a gap of its own.
pub(crate) fn find(samples: &[&Sample], has_stalls: bool, fabric: &Fabric) -> Vec<Gap> {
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
    // A queue counts if it doubles a round trip. Senders that go by their ACKs then keep lower rates after the window.
    let in_round_trip = fabric.topology.cables().map(|it| it.rate.bytes_in(fabric.base_rtt));
    let expected =
        fluid.deepest_queue.as_f64() * FLUID_FABRIC_ERROR + in_round_trip.fold(0.0, f64::max);
    gaps.add_if(
        fabric.needs.depends_on_prompt_acks()
            && packets().any(|it| it.figures.get(Metric::PeakQueue) > Some(expected)),
        "windows had queues that the fluid model lacked, and senders slow down for those",
        &[Effect::Worse],
    );
    gaps.0
}
