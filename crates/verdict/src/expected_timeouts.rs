//! How often bit errors make a job wait for a retransmission timeout, worked out from the job's collectives.
//!
//! One such timeout can outweigh thousands of iterations, so a run of a few iterations cannot measure their cost.
//! Under go-back-N a timeout follows when no later packet of the QP reveals a loss, or when the NAK is lost too.
//! Selective repeat probes for both. journal/532 compares this with long runs.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_measure::JobIterations;
use fabric_model::Fabric;
use fabric_model::ecmp::Tracer;
use fabric_model::fault::{Fault, FaultKind};
use fabric_model::ids::NodeId;
use fabric_model::settings::{PathSelection, Recovery, TimeoutAction};
use fabric_model::units::Bytes;
use fabric_model::workload::job::PlannedCall;
use fabric_model::workload::{CLEAR_TO_SEND_BYTES, Crossing, Launch, Load, LoadKind};
use fabric_records::{Error, Records};

use crate::overlapping_timeouts::{
    ByKindOfQp, ExposedCall, waits_per_iteration, waits_until_moved,
};

/// The most shares that are remembered at once, which bounds the memory that a large fabric takes.
const MAX_KNOWN_SHARES: usize = 4_000_000;

/// The timeouts of a run for which `[failures]` has drawn bit errors.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Timeouts {
    /// How many its NICs had.
    pub simulated: u64,
    /// What each job must expect.
    pub by_job: Vec<Exposure>,
}

/// How one job's traffic meets the bad links.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Exposure {
    /// How many collectives and sends of one iteration wait for a timeout, on average, until any QP has moved.
    pub per_iteration: f64,
    /// How often the job waits for a timeout in all, if that moves a QP to another plane for good.
    pub until_moved: Option<f64>,
    /// For how long one iteration keeps the busiest bad link of a host busy. Another of its links gets that on top.
    pub displaced_ns: f64,
}

impl Timeouts {
    /// Returns `None` for any other run.
    pub fn of(
        fabric: &Fabric,
        jobs: &[JobIterations],
        records: &Records,
    ) -> Result<Option<Self>, Error> {
        // A scenario puts the drawn failure after all its other faults.
        let drawn = fabric.faults.last().filter(|_| fabric.failures.is_some());
        let Some(mut links) = drawn.and_then(|it| BadLinks::of(it, fabric)) else {
            return Ok(None);
        };
        let mut simulated = 0;
        records.port_priorities.for_each(|row| simulated += row.timeouts)?;
        let of_job = |job: &JobIterations| {
            let load = fabric.loads.iter().find(|it| it.first_id.0 == job.load.first_id);
            load.map(|it| links.exposure(it)).unwrap_or_default()
        };
        Ok(Some(Self { simulated, by_job: jobs.iter().map(of_job).collect() }))
    }
}

/// The links of one fault of the kind `bit_errors`.
struct BadLinks<'a> {
    fault: &'a Fault,
    ber: f64,
    tracer: Tracer<'a>,
    /// The results of [`Self::share_from`] for switches.
    known_shares: HashMap<(NodeId, NodeId), f64>,
}

impl<'a> BadLinks<'a> {
    /// Returns `None` if the `fault` is of another kind.
    fn of(fault: &'a Fault, fabric: &'a Fabric) -> Option<Self> {
        let FaultKind::BitErrors { ber, .. } = fault.kind else { return None };
        let tracer = Tracer::of_single_hops(fabric, std::iter::empty());
        Some(Self { fault, ber, tracer, known_shares: HashMap::new() })
    }

    fn exposure(&mut self, load: &Load) -> Exposure {
        let fabric = self.tracer.fabric();
        let (LoadKind::Job(job), Recovery::GoBackN) = (&load.kind, fabric.settings.nic.recovery)
        else {
            return Exposure::default();
        };
        let Load { first_id, priority, tag, .. } = *load;
        let (mut qps, mut busy_ns) = (BTreeMap::new(), BTreeMap::new());
        let mut calls = Vec::new();
        for PlannedCall { communicator, plan, count, .. } in job.planned_calls() {
            let launch = Launch { communicator, plan, first_id, priority, tag };
            let mut call = ExposedCall::new(count);
            for crossing @ &Crossing { src, dst, channel, bytes, .. } in
                &launch.crossings(&fabric.topology)
            {
                let share = self.share_from(src, dst).max(self.share_from(dst, src));
                if share == 0.0 {
                    continue;
                }
                let movable = self.movable_qps(crossing).map(|qps| qps.map(|it| it * share));
                call.add(self.unrevealed_losses(crossing), movable.unwrap_or_default());
                qps.insert((src, dst, channel), movable);
                for (host, peer) in [(src, dst), (dst, src)] {
                    *busy_ns.entry((host, host == src)).or_insert(0.0) +=
                        f64::from(count) * bytes * self.nanos_per_byte(host, peer);
                }
            }
            calls.extend(call.has_losses().then_some(call));
        }
        let displaced_ns = busy_ns.into_values().fold(0.0, f64::max);
        let movable_qps = qps
            .into_values()
            .try_fold([0.0; 2], |sum, it| Some([sum[0] + it?[0], sum[1] + it?[1]]));
        let until_moved =
            movable_qps.map(|qps| waits_until_moved(&calls, qps)).filter(|&it| it > 0.0);
        Exposure { per_iteration: waits_per_iteration(&calls, [1.0; 2]), until_moved, displaced_ns }
    }

    /// Returns how many QPs a connection has, if they outlast its messages and have another plane to move to.
    fn movable_qps(
        &self,
        &Crossing { src, dst, channel, window, .. }: &Crossing,
    ) -> Option<ByKindOfQp> {
        let fabric = self.tracer.fabric();
        // A QP that probes finds its path alive and stays, and one that sprays goes on using every plane.
        let nic = &fabric.settings.nic;
        if nic.timeout_action != TimeoutAction::Resend || nic.path_selection != PathSelection::Fixed
        {
            return None;
        }
        let port = fabric.topology.ports_towards(src, dst).next()?;
        fabric.topology.ports_of_other_planes((src, port), dst, |_| true).first()?;
        // Clear-to-sends have a QP of their own.
        Some([fabric.pool_size((src, dst), channel)? as f64, f64::from(window.is_some())])
    }

    /// Returns for how long an average byte between a `host` and a `peer` occupies a bad link of that host.
    fn nanos_per_byte(&self, host: NodeId, peer: NodeId) -> f64 {
        let topology = &self.tracer.fabric().topology;
        let ports = || topology.ports_towards(host, peer);
        let bad = ports().filter(|&port| self.fault.strikes(host, port, topology));
        let each = bad.map(|port| 8e9 / topology.ports(host)[port.index()].cable.rate.as_bps());
        each.sum::<f64>() / ports().count() as f64
    }

    /// Returns the mean number of losses on a connection that only a timeout repairs.
    fn unrevealed_losses(&mut self, crossing: &Crossing) -> ByKindOfQp {
        let Crossing { src, dst, channel, messages, bytes, last, window } = *crossing;
        let (fabric, ber) = (self.tracer.fabric(), self.ber);
        let (there, back) = (self.share_from(src, dst), self.share_from(dst, src));
        let ((header, ack), payload) = (fabric.header_and_ack(), fabric.settings.packet.payload);
        let chance = |frame: Bytes| -(8.0 * frame.as_f64() * (-ber).ln_1p()).exp_m1();

        // Messages take their connection's QPs in turn. So the last on each QP has no successor, and no message has
        // one if the window closes before its QP's next turn.
        let qps =
            fabric.pool_size((src, dst), channel).filter(|&it| window.is_none_or(|max| it < max));
        let without_successor = qps.map_or(messages, |it| it.min(messages));
        let last_payload = Bytes(last.0.checked_sub(1).map_or(0, |it| it % payload.0 + 1));
        let of_ends = there * chance(last_payload + header) + back * chance(ack);
        let of_clear_to_send = window.map_or(0.0, |_| back * chance(CLEAR_TO_SEND_BYTES + header));
        let naks = bytes / payload.as_f64() * there * chance(payload + header);
        [without_successor as f64 * of_ends + naks * back * chance(ack), of_clear_to_send]
    }

    /// Returns the share of the packets from `node` to the host `dst` that cross a bad link, over all hashes.
    fn share_from(&mut self, node: NodeId, dst: NodeId) -> f64 {
        if node == dst {
            return 0.0;
        }
        if let Some(&share) = self.known_shares.get(&(node, dst)) {
            return share;
        }
        let topology = &self.tracer.fabric().topology;
        let ports = match topology.is_host(node) {
            true => Vec::from_iter(topology.ports_towards(node, dst)),
            false => self.tracer.next_hops(node, (node, dst), 0, true).0.to_vec(),
        };
        let of_ports = ports.iter().map(|&port| match self.fault.strikes(node, port, topology) {
            true => 1.0,
            false => self.share_from(topology.ports(node)[port.index()].peer, dst),
        });
        let share = of_ports.sum::<f64>() / ports.len().max(1) as f64;
        if self.known_shares.len() == MAX_KNOWN_SHARES {
            self.known_shares.clear();
        }
        if !topology.is_host(node) {
            self.known_shares.insert((node, dst), share);
        }
        share
    }
}
