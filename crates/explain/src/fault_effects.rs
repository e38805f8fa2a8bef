//! The faults of a run, and the harm that no episode of pauses and no slow message shows.

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_measure::delivered_ns;
use fabric_model::workload::Load;
use fabric_records::{DropCause, Error, FaultKind, FaultRow, LossTotalRow, NodeNames};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::LossCount;
use super::keys::Span;
use super::run_index::{Link, RunIndex};

/// What failed during a run, and what that cost.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct FaultEffects {
    /// The faults that began before the run ended. The `faults` table has them too.
    #[serde(skip)]
    pub faults: Vec<FaultRow>,
    /// The packets that were lost on failed links or nodes, or in the loops that followed.
    pub lost_packets: LossCount,
    /// The messages that were not delivered, for whatever reason.
    pub undelivered: u64,
    /// The longest wait for a clear-to-send during which its two hosts lost a packet to a fault.
    pub clear_to_send_wait: Option<ClearToSendWait>,
    /// The retransmission timeout, if the run's scenario could be read.
    pub timeout_ns: Option<u64>,
    /// The retransmission timeout of NCCL's QPs, if the run had collectives and theirs is another.
    pub nccl_timeout_ns: Option<u64>,
    /// The names of the run's nodes.
    #[serde(skip)]
    pub names: NodeNames,
}

/// The time for which a slice of a collective was ready, but had not been cleared to send.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize,
)]
pub struct ClearToSendWait {
    /// From when both its sender and its receiver were ready, until it started.
    pub wait_ns: u64,
    /// The id of the slice's message.
    pub message: u64,
    /// The host that sent the slice.
    pub src: u32,
    /// The host that received it.
    pub dst: u32,
}

impl FaultEffects {
    /// Returns `None` if the run had no fault.
    pub fn of(run_index: &RunIndex) -> Result<Option<Self>, Error> {
        let run = Span { from_ns: 0, until_ns: run_index.summary.simulated_time_ns };
        let faults = Vec::from_iter(run_index.faults_during(run).cloned());
        if faults.is_empty() {
            return Ok(None);
        }
        // For each source and destination, the time from its first loss to its last.
        let mut losing = FxHashMap::<_, Span>::default();
        let mut lost_packets = LossCount::default();
        let coverage = run_index.records.for_each_drop(|drop, cause| {
            let is_of_a_fault = match cause {
                DropCause::CrashedOrCut | DropCause::Ttl => true,
                DropCause::LinkError => faults.iter().any(|it| corrupts(it, drop, run_index)),
                DropCause::Overflow | DropCause::Watchdog | DropCause::Lossy => false,
            };
            if is_of_a_fault {
                let at = Span { from_ns: drop.from_ns, until_ns: drop.until_ns };
                lost_packets.add(drop, at);
                let span = losing.entry((drop.src, drop.dst)).or_insert(at);
                *span = span.hull(at);
            }
        })?;
        lost_packets.finish(coverage, run);
        let unlisted =
            run_index.summary.condensed.iter().flat_map(|it| it.unlisted_failures.values());
        let mut undelivered = unlisted.copied().fold(0, u64::saturating_add);
        let mut clear_to_send_wait = None;
        run_index.records.messages.for_each(|row| {
            undelivered = undelivered.saturating_add(delivered_ns(row).is_none().into());
            if let Some((from_ns, until_ns)) = row.cleared_ns.zip(row.start_ns)
                && let Some(losses) = losing.get(&(row.dst, row.src))
                && losses.touches(Span { from_ns, until_ns })
            {
                let wait_ns = until_ns.saturating_sub(from_ns.max(row.ready_ns.unwrap_or(0)));
                let wait = ClearToSendWait { wait_ns, message: row.id, src: row.src, dst: row.dst };
                // A slice that started within a few times its time alone was not noticeably held up.
                if wait_ns > 4 * row.ideal_ns {
                    clear_to_send_wait = clear_to_send_wait.max(Some(wait));
                }
            }
        })?;
        Ok(Some(Self {
            faults,
            lost_packets,
            undelivered,
            clear_to_send_wait,
            timeout_ns: run_index.fabric.map(|fabric| fabric.settings.nic.rto.as_nanos()),
            nccl_timeout_ns: run_index.fabric.and_then(|fabric| {
                let rto = fabric.settings.job_timers().rto;
                let has_jobs = fabric.loads.iter().any(Load::is_of_collectives);
                (has_jobs && rto != fabric.settings.nic.rto).then(|| rto.as_nanos())
            }),
            names: run_index.names.clone(),
        }))
    }
}

/// Returns whether `fault` gave the link of `drop` bit errors at that time.
fn corrupts(fault: &FaultRow, drop: &LossTotalRow, run_index: &RunIndex) -> bool {
    let is_named = |node, port, peer| {
        fault.a == node && fault.b == Some(peer) && fault.port.is_none_or(|it| it == port)
    };
    fault.kind == FaultKind::BitErrors
        && (fault.from_ns..=fault.until_ns.unwrap_or(u64::MAX)).contains(&drop.from_ns)
        && run_index.link((drop.node, drop.port)).is_some_and(|Link { row, .. }| {
            is_named(row.node, row.port, row.peer) || is_named(row.peer, row.peer_port, row.node)
        })
}
