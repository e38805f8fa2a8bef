//! The totals that a condensed run keeps for each QP, in place of a record for each slice.

use std::collections::VecDeque;
use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::ids::{MessageId, NodeId};
use fabric_model::record::{Event, Posting, Slices};
use fabric_model::units::Duration;
use fabric_model::workload::{ReadyMessage, launch_of};
use serde::{Deserialize, Serialize};

use crate::clock::{NEVER, Picos, time};
use crate::context::Context;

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
    /// Counts some `new` slices, if they can share a record with the earlier ones. Returns whether they can.
    #[inline(always)]
    pub fn extend(&mut self, new: &Slices) -> bool {
        let open = self.open.as_mut().filter(|open| {
            self.ids.contains(&new.first.id.0)
                && new.posting.start < open.posting.start + MAX_SPAN
                && take_about_as_long(open, new)
        });
        open.map(|it| it.add(new)).is_some()
    }

    /// Counts some `new` slices in place of the earlier ones, which get a record of this time and `host`. Returns whether
    /// there were any.
    #[inline(never)]
    pub fn begin(
        &mut self,
        new: Slices,
        (at, host): (Picos, NodeId),
        cx: &mut Context<'_>,
    ) -> bool {
        if !self.ids.contains(&new.first.id.0) {
            self.ids = ids_of_collective(new.first.id, cx.net.fabric);
        }
        let earlier = self.open.replace(new);
        earlier.map(|it| cx.record(at, host, Event::SlicesEnded(Box::new(it)))).is_some()
    }
}

#[inline]
fn take_about_as_long(a: &Slices, b: &Slices) -> bool {
    let [a, b] = [(a, b), (b, a)]
        .map(|it| it.0.in_flight.as_picos() as i64 as f64 * it.1.count as i64 as f64);
    a.max(b) <= MAX_RATIO_OF_TIMES * a.min(b)
}

/// Returns the totals of a message, which was first `cleared` at that time, and was delivered and acknowledged at these.
#[inline(always)]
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
pub(crate) struct Clearances {
    /// Its ids are empty before the first.
    newest: Clearance,
    others: VecDeque<Clearance>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Clearance {
    ids: Range<u64>,
    first: Picos,
}

impl Clearances {
    /// Notes a clear-to-send for this `slice`, which its receiver posted `at` that time.
    #[inline]
    pub fn note(&mut self, slice: MessageId, at: Picos, fabric: &Fabric) {
        let mut all = std::iter::once(&mut self.newest).chain(&mut self.others);
        if let Some(known) = all.find(|it| it.ids.contains(&slice.0)) {
            known.first = at.min(known.first);
        } else {
            let new = Clearance { ids: ids_of_collective(slice, fabric), first: at };
            self.others.truncate(MAX_COLLECTIVES_AT_ONCE - 2);
            self.others.push_front(std::mem::replace(&mut self.newest, new));
        }
    }

    #[inline(always)]
    pub fn first_for(&self, slice: MessageId) -> Picos {
        if self.newest.ids.contains(&slice.0) {
            return self.newest.first;
        }
        self.others.iter().find(|it| it.ids.contains(&slice.0)).map_or(NEVER, |it| it.first)
    }
}
