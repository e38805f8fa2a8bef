//! The totals of each collective and send, and which of those a message belongs to.

use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::ids::{MessageId, TagId};
use fabric_model::record::Slices;
use fabric_model::tallied::CollectiveTally;
use fabric_model::units::Time;
use fabric_model::workload::{Load, LoadKind, Repetition};
use fabric_records::CollectiveRow;
use serde::{Deserialize, Serialize};

use crate::recorder::lookups::Lookup;

/// One execution of a collective or a send.
#[derive(Clone)]
pub(super) struct Collective {
    pub ids: Range<u64>,
    /// The first id of its load or, if that is training at several sizes, of the iterations at its size.
    pub load: u64,
    /// The first id of its iteration.
    pub iteration: u64,
    pub tag: TagId,
    /// Equal for the collectives that repeat one call on one communicator.
    pub series: u64,
    /// Its place in that series.
    pub place: u64,
    /// Equal for the collectives that share their totals. A job has very many that never leave a scale-up
    /// domain, and its operations have their times, so those of one kind and iteration are counted together.
    pub key: (u64, u32),
    /// Whether its time may depend on when each rank ended the one before, which only its transfers show.
    pub has_stragglers: bool,
}

impl Collective {
    fn of(id: MessageId, fabric: &Fabric) -> Option<Self> {
        let load =
            fabric.loads.iter().filter(|it| it.first_id <= id).max_by_key(|it| it.first_id)?;
        let launch = load.launch_of(id)?;
        let (hosts, plan, tag) = (launch.communicator.hosts(), launch.plan, launch.tag);
        let first_id = launch.first_id.0;
        let is_local = launch.communicator.is_in_one_domain()
            && fabric.topology.share_domain(*hosts.first()?, *hosts.last()?);
        let (_, ids_per_iteration) = load.operations()?;
        let iteration = first_id - (first_id - load.first_id.0).checked_rem(ids_per_iteration)?;
        let key = match &load.kind {
            LoadKind::Job(_) if is_local => (iteration, tag.0),
            _ => (first_id, u32::MAX),
        };
        let Repetition { call, place } = load.repetition_of(id)?;
        Some(Self {
            ids: first_id..first_id.saturating_add(plan.ids()),
            load: first_id_at_size(load, first_id),
            iteration,
            tag,
            series: load.first_id.0 + call,
            place,
            key,
            has_stragglers: matches!(&load.kind, LoadKind::Collective(it) if !it.stragglers.ranks.is_empty()),
        })
    }
}

fn first_id_at_size(load: &Load, id: u64) -> u64 {
    let LoadKind::Collective(job) = &load.kind else { return load.first_id.0 };
    let (iterations, ids_of_each) = load.operations().unwrap_or_default();
    id - (id - load.first_id.0) % (iterations / job.plans().len() as u64 * ids_of_each).max(1)
}

/// A direct-mapped cache of the collectives that messages belong to.
#[derive(Default)]
pub(super) struct CollectiveCache(Vec<Option<Collective>>);

impl CollectiveCache {
    const ENTRIES: usize = 1021;
    /// Ids that differ only in this many low bits mostly belong to one collective.
    const LOW_BITS: u32 = 10;

    /// Returns the collective that the message `id` is a slice of, if any.
    #[inline]
    pub fn find(&mut self, id: MessageId, fabric: &Fabric) -> Option<&Collective> {
        if self.0.is_empty() {
            self.0.resize(Self::ENTRIES, None);
        }
        let entry = &mut self.0[(id.0 >> Self::LOW_BITS) as usize % Self::ENTRIES];
        if !entry.as_ref().is_some_and(|it| it.ids.contains(&id.0)) {
            *entry = Collective::of(id, fabric);
        }
        entry.as_ref()
    }
}

/// The slices of a collective that were acknowledged in one interval.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct CollectiveTotals {
    first_id: u64,
    series: u64,
    place: u64,
    tag: TagId,
    pub slices: u64,
    pub bytes: u64,
    began: Time,
    start: Time,
    delivered: Time,
    acked: Time,
}

impl CollectiveTotals {
    /// Returns the totals of a collective on which work `began`, but of which no slice has ended.
    #[inline]
    pub fn begun(collective: &Collective, began: Time) -> Self {
        Self {
            first_id: collective.ids.start,
            series: collective.series,
            place: collective.place,
            tag: collective.tag,
            slices: 0,
            bytes: 0,
            began,
            start: Time::NEVER,
            delivered: Time::ZERO,
            acked: Time::ZERO,
        }
    }

    #[inline]
    pub fn of(collective: &Collective, slices: &Slices, acked: Time) -> Self {
        Self {
            slices: slices.count,
            bytes: slices.first.bytes.0,
            start: slices.posting.start,
            delivered: slices.delivered,
            acked,
            ..Self::begun(collective, slices.began)
        }
    }

    pub fn tallied(collective: &Collective, tally: &CollectiveTally) -> Self {
        let CollectiveTally { slices, bytes, began, start, delivered, acked, .. } = *tally;
        Self { slices, bytes: bytes.0, start, delivered, acked, ..Self::begun(collective, began) }
    }

    #[inline]
    pub fn add(&mut self, other: &Self) {
        if other.first_id < self.first_id {
            self.first_id = other.first_id;
            self.series = other.series;
            self.place = other.place;
        }
        self.slices = self.slices.saturating_add(other.slices);
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.began = self.began.min(other.began);
        self.start = self.start.min(other.start);
        self.delivered = self.delivered.max(other.delivered);
        self.acked = self.acked.max(other.acked);
    }

    pub fn row(&self, lookup: &mut Lookup<'_>) -> CollectiveRow {
        let if_any = |time: Time| (self.slices > 0).then(|| time.as_nanos());
        CollectiveRow {
            first_id: self.first_id,
            series: self.series,
            tag: lookup.tag(self.tag),
            slices: self.slices,
            bytes: self.bytes,
            began_ns: self.began.as_nanos(),
            start_ns: if_any(self.start),
            delivered_ns: if_any(self.delivered),
            acked_ns: if_any(self.acked),
            place: Some(self.place),
        }
    }
}
