//! The traffic of each part of a load that crosses links between switches.
//!
//! A [`Part`] is what a metric is measured for: a table of the scenario, one kind of a job's traffic, or a
//! group of flows. Each has figures and a timeout of its own, so none can stand for another.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use fabric_measure::{Backgrounds, HostGroups, Loads, Part, SizeClass, blocking_checkpoints};
use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::workload::{self, job::OpKind};
use fabric_records::{Engine, Error, Load, LoadKind, MessageRow, Records, Summary};

/// So many of a part's messages are drawn, for cuts at the moments and links at which it is busy.
const DRAWN_MESSAGES: usize = 48;

/// One part of the load. A message *crosses* if it uses a link between switches.
pub(super) struct Crossing<'a> {
    pub tag: Arc<str>,
    /// The load of reads, writes, checkpoints or iterations that it belongs to, if any.
    pub load: Option<&'a Load>,
    /// The jobs whose iterations wait for its messages.
    pub waiting_jobs: Vec<&'a Load>,
    /// The longest that a failed link stops one of its QPs by losing a last packet.
    pub wait_ns: f64,
    /// The payload of all its messages.
    pub bytes: f64,
    /// For each size class, its number of messages, and the highest slowdown that the wait can give one.
    pub slowdowns: BTreeMap<SizeClass, (u64, f64)>,
    /// The crossing message that starts first.
    pub first: Best,
    /// The one that is delivered last.
    pub last: Best,
    /// The one that is delivered longest after the start of its operation. Its score is that time.
    pub longest: Best,
    /// The one that takes the least time.
    pub quickest: Best,
    /// Crossing messages that were drawn at random, by their lots.
    pub drawn: BTreeMap<u64, Timed>,
}

/// A message that was delivered.
#[derive(Clone)]
pub(super) struct Timed {
    pub row: MessageRow,
    pub start_ns: u64,
    pub end_ns: u64,
}

/// The message with the highest score so far, and that score.
#[derive(Default)]
pub(super) struct Best(Option<(u64, Timed)>);

impl Best {
    fn offer(&mut self, score: u64, message: &Timed) {
        if self.0.as_ref().is_none_or(|(best, it)| (*best, it.row.id) < (score, message.row.id)) {
            self.0 = Some((score, message.clone()));
        }
    }

    pub fn message(&self) -> Option<&Timed> {
        self.0.as_ref().map(|(_, message)| message)
    }

    pub fn score(&self) -> Option<u64> {
        self.0.as_ref().map(|&(score, _)| score)
    }
}

/// Returns the parts that cross, or that may do so because the run has no rows for their messages.
pub(super) fn that_cross<'a>(
    summary: &'a Summary,
    records: &Records,
    fabric: &Fabric,
) -> Result<Vec<Crossing<'a>>, Error> {
    let (loads, backgrounds) = (Loads::of(summary), Backgrounds::of(Some(fabric)));
    let host_groups = HostGroups::of(summary, records, &backgrounds)?;
    let leaves = |host: u32| fabric.topology.ports(NodeId(host)).iter().map(|it| it.peer);
    let mut parts = BTreeMap::<Part, Crossing>::new();
    // The start of each operation, and the last of its messages that cross.
    let mut operations = HashMap::<(Part, u64), (u64, Best)>::new();
    let mut add = |row: &MessageRow, count: u64| {
        let Some((start_ns, end_ns)) = row.start_ns.zip(row.delivered_ns) else { return };
        if !row.uses_network() || row.src.max(row.dst) as usize >= fabric.topology.node_count() {
            return;
        }
        let (key, owner) =
            (Part::of(row, &loads, &backgrounds, &host_groups), loads.checkpoint_or_owner(row));
        let part = parts.entry(key.clone()).or_insert_with(|| {
            let job = loads.owner(row.id).map(|(load, _)| load).filter(|it| is_job(it));
            Crossing::new(row.tag.clone(), owner.map(|(load, _)| load), job, summary, fabric)
        });
        part.bytes += row.bytes as f64;
        let (messages, slowdown) =
            part.slowdowns.entry(SizeClass::of(row.bytes / count)).or_default();
        *messages += count;
        let operation = owner.map(|(_, number)| {
            let operation = operations.entry((key, number)).or_insert((start_ns, Best::default()));
            operation.0 = operation.0.min(start_ns);
            &mut operation.1
        });
        if leaves(row.src).eq(leaves(row.dst)) {
            return;
        }
        let of_wait = part.wait_ns * count as f64 / row.ideal_ns.max(1) as f64;
        *slowdown = slowdown.max(fabric_measure::slowdown(row).0 + of_wait);
        let message = Timed { row: row.clone(), start_ns, end_ns };
        let elapsed_ns = end_ns.saturating_sub(start_ns);
        match operation {
            Some(last) => last.offer(end_ns, &message),
            None => part.longest.offer(elapsed_ns, &message),
        }
        part.first.offer(u64::MAX - start_ns, &message);
        part.last.offer(end_ns, &message);
        part.quickest.offer(u64::MAX - elapsed_ns, &message);
        // A lot depends on the message alone, so the order of rows changes nothing.
        let lot = fastrand::Rng::with_seed(row.id ^ summary.seed.rotate_left(32)).u64(..);
        part.drawn.insert(lot, message);
        if part.drawn.len() > DRAWN_MESSAGES {
            part.drawn.pop_last();
        }
    };
    records.messages.for_each(|row| add(row, 1))?;
    records.transfers.for_each(|it| add(&it.as_message(), it.slices.max(1)))?;
    for ((key, _), (start_ns, last)) in operations {
        if let (Some(part), Some(last)) = (parts.get_mut(&key), last.message()) {
            part.longest.offer(last.end_ns.saturating_sub(start_ns), last);
        }
    }
    let has_no_rows = |load: &&Load| {
        let is_of = |part: &Crossing| part.load.is_some_and(|it| std::ptr::eq(it, *load));
        !has_all_rows(summary) && is_job(load) && !parts.values().any(is_of)
    };
    let unseen = summary.loads.iter().filter(has_no_rows);
    let unseen = Vec::from_iter(
        unseen.map(|it| Crossing::new(it.tag.as_str().into(), Some(it), Some(it), summary, fabric)),
    );
    Ok(parts.into_values().filter(|it| !it.drawn.is_empty()).chain(unseen).collect())
}

/// Whether each message of the run has a row, whose times are those of packets.
pub(super) fn has_all_rows(summary: &Summary) -> bool {
    summary.basis() == Engine::Packet && summary.condensed.is_none()
}

fn is_job(load: &Load) -> bool {
    matches!(load.kind, LoadKind::Collective { .. } | LoadKind::Job { .. })
}

impl<'a> Crossing<'a> {
    /// A part without messages yet. It belongs to a `job`, or to a `load`, or to the load of a job's checkpoints.
    fn new(
        tag: Arc<str>,
        load: Option<&'a Load>,
        job: Option<&'a Load>,
        summary: &'a Summary,
        fabric: &Fabric,
    ) -> Self {
        let (settings, is_collective) = (&fabric.settings, load.is_some_and(is_job));
        let timeout = if is_collective { settings.job_timers().rto } else { settings.nic.rto };
        // A packet that is sent again just before the routes change is lost too.
        let reconvergence = settings.routing.reconvergence;
        let wait = if timeout < reconvergence { reconvergence + timeout } else { timeout };
        let waits = |other: &&Load| match job {
            Some(job) => {
                std::ptr::eq(job, *other) && (is_collective || has_blocking_writes(job, fabric))
            }
            None => blocking_checkpoints(fabric, other).is_some_and(|(first_id, numbers)| {
                load.is_some_and(|it| it.first_id == first_id) && !numbers.is_empty()
            }),
        };
        Self {
            tag,
            load,
            waiting_jobs: summary.loads.iter().filter(|it| is_job(it)).filter(waits).collect(),
            wait_ns: wait.as_nanos() as f64,
            bytes: 0.0,
            slowdowns: BTreeMap::new(),
            first: Best::default(),
            last: Best::default(),
            longest: Best::default(),
            quickest: Best::default(),
            drawn: BTreeMap::new(),
        }
    }
}

/// Whether some rank of a `job` of programs waits for its writes.
fn has_blocking_writes(job: &Load, fabric: &Fabric) -> bool {
    let given = job.job.and_then(|number| fabric.loads.get(number as usize));
    let (LoadKind::Job { ranks, .. }, Some(workload::LoadKind::Job(given))) =
        (&job.kind, given.map(|it| &it.kind))
    else {
        return false;
    };
    let mut operations = (0..*ranks).flat_map(|rank| given.programs().of(rank).ops.iter());
    operations.any(|it| matches!(it.kind, OpKind::Write { is_blocking: true, .. }))
}
