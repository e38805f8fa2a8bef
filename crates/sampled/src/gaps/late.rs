//! Timeouts of packets that only wait in queues, which the fluid model never has.
//!
//! A QP that times out sends again what it has under way. While round trips are about as long as the timeout, each packet
//! is therefore sent only a few times, and only for as long as the queues last. Beyond that, the copies fill the queues.

use fabric_fluid::Lateness;
use fabric_model::Experiment;
use fabric_model::units::Duration;
use fabric_records::{Effect, Gap};

use super::usage::Usage;
use super::waiting::names_delayed_by;
use super::{ANY_SPEED, Gaps, TAIL_ERROR};
use crate::survey::MAX_TAGS;

/// The cost has no bound if a round trip lasts more timeouts than this. See `journal/1161-timeouts-in-queues.md`.
const MAX_TIMEOUTS: f64 = 3.0;

/// The QPs that time out slow down, so others can gain this share of what those lose.
const SHARE_GAINED: f64 = 0.25;

pub(super) fn find(experiment: &Experiment, usage: &Usage, gaps: &mut Gaps) {
    let mut longest = usage.longest_pause;
    for (id, tag) in (0..MAX_TAGS).zip(&experiment.tags) {
        let late = usage.observed.lateness(id as usize);
        longest = longest.max(late.longest);
        if late.longest > Duration::ZERO {
            let reason =
                format!("packets of {tag} can wait in queues until their retransmission timeout");
            gaps.add_for(Gap::new(reason, &effects(late)), names_delayed_by([id], experiment));
        }
    }
    gaps.add_if(
        usage.observed.timers.iter().any(|it| longest.scaled(TAIL_ERROR) > it.give_up_after),
        "packets can wait in queues until their senders give up",
        &[Effect::Worse, Effect::Better, Effect::Undelivered],
    );
}

fn effects(late: Lateness) -> Vec<Effect> {
    if late.in_timeouts > MAX_TIMEOUTS {
        return ANY_SPEED.to_vec();
    }
    // With packets a round trip may be longer, and what it has beyond the first timeout is spent on copies.
    let longer = late.during.scaled(TAIL_ERROR * late.in_timeouts - 1.0);
    let (longer_ns, shorter_ns) = (longer.as_nanos(), longer.scaled(SHARE_GAINED).as_nanos());
    vec![Effect::Stall { longer_ns, shorter_ns, count: None, percentiles: None }]
}
