//! The totals that a condensed run keeps for each QP, in place of a record for each slice.

use std::collections::VecDeque;
use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::ids::MessageId;
use fabric_model::record::{Posting, Slices};
use fabric_model::units::Duration;
use fabric_model::workload::{ReadyMessage, launch_of};
use serde::{Deserialize, Serialize};

use crate::clock::{NEVER, Picos, time};

/// A host remembers the clear-to-sends of so many collectives. It rarely takes part in more at one time.
const MAX_COLLECTIVES_AT_ONCE: usize = 16;

/// The slices of one record were posted within this time, so that a timeline can place them.
const MAX_SPAN: Duration = Duration::from_millis(20);

/// A record has only the mean slowdown of its slices. Percentiles are taken from those means, so slices whose times differ
/// by more than this factor get separate records.
const MAX_RATIO_OF_TIMES: f64 = 2.0;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// The message ids of the collective that `open` belongs to.
    ids: Range<u64>,
    /// The slices that have been acknowledged and are in no record yet.
    pub open: Option<Slices>,
}

impl Tally {
    /// Counts some `new` slices, and returns the earlier ones if the two cannot share a record.
    #[inline]
    pub fn add(&mut self, new: Slices, fabric: &Fabric) -> Option<Slices> {
        let id @ MessageId(number) = new.first.id;
        if !self.ids.contains(&number) {
            self.ids = ids_of_collective(id, fabric);
        } else if let Some(open) = &mut self.open
            && new.posting.start < open.posting.start + MAX_SPAN
            && take_about_as_long(open, &new)
        {
            open.add(&new);
            return None;
        }
        self.open.replace(new)
    }
}

#[inline]
fn take_about_as_long(a: &Slices, b: &Slices) -> bool {
    let [a, b] = [(a, b), (b, a)].map(|it| it.0.in_flight.as_picos() as f64 * it.1.count as f64);
    a.max(b) <= MAX_RATIO_OF_TIMES * a.min(b)
}

/// Returns the totals of a message, which was first `cleared` at that time, and was delivered and acknowledged at these.
#[inline]
pub(crate) fn slices_of(
    ready: &ReadyMessage,
    posting: Posting,
    cleared: Picos,
    [delivered, acked]: [Picos; 2],
) -> Slices {
    let began = ready.ready_at().or(ready.held_since()).unwrap_or(posting.start).min(time(cleared));
    let mut slices = Slices::one(ready.message, posting, began, time(delivered), time(acked));
    slices.count = ready.slices().into();
    slices.in_flight = slices.in_flight * ready.slices_at_once();
    slices
}

fn ids_of_collective(slice: MessageId, fabric: &Fabric) -> Range<u64> {
    let launch = launch_of(&fabric.loads, slice).expect("a slice belongs to a collective");
    launch.first_id.0..launch.first_id.0 + launch.plan.ids()
}

/// When one host was first cleared to send in each of its latest collectives, newest first. A collective begins with its
/// first rank, which may only receive.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Clearances(VecDeque<(Range<u64>, Picos)>);

impl Clearances {
    /// Notes a clear-to-send for this `slice`, which its receiver posted `at` that time.
    #[inline]
    pub fn note(&mut self, slice: MessageId, at: Picos, fabric: &Fabric) {
        if let Some((_, first)) = self.0.iter_mut().find(|it| it.0.contains(&slice.0)) {
            *first = at.min(*first);
        } else {
            self.0.truncate(MAX_COLLECTIVES_AT_ONCE - 1);
            self.0.push_front((ids_of_collective(slice, fabric), at));
        }
    }

    #[inline]
    pub fn first_for(&self, slice: MessageId) -> Picos {
        self.0.iter().find(|it| it.0.contains(&slice.0)).map_or(NEVER, |it| it.1)
    }
}
