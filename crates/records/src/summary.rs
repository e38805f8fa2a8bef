//! `summary.json`: a run's status and totals.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{DropCause, Engine, Incident, Sampling, Tier};

/// What a run was, how it ended, and its totals.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// Whether the run reached its end.
    pub status: Status,
    /// Why it is incomplete, such as `deadlock` or `interrupted`.
    pub reason: Option<String>,
    /// Whether the run was still going on when its folder was opened. Its `reason` is then `interrupted`,
    /// because a run that is killed cannot write that afterwards.
    #[serde(skip)]
    pub is_under_way: bool,
    /// The engine that was asked for. Earlier versions had only the packet engine, and recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub engine: Option<Engine>,
    /// What the windows of a sampled run showed. A run that is small enough has none, because the
    /// sampled engine then simulates all of it with packets.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sampling: Option<Box<Sampling>>,
    /// What the figures of a fluid or sampled run leave open. Earlier versions recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub estimation: Option<Box<crate::Estimation>>,
    /// Whether the result is on two machines.
    pub saved: bool,
    /// How many machines it is on.
    pub copies: u32,
    /// A hash over every message's outcome and times, and every port's counters.
    pub digest: Option<String>,
    /// Data packets and ACKs, once for each link crossed.
    pub link_transmissions: u64,
    /// Messages, by outcome.
    pub messages: MessageCounts,
    /// If a long run ended early, how many of each tag's unsent messages have no row. They count
    /// among the unfinished `messages`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unlisted_messages: BTreeMap<String, u64>,
    /// What has no rows, if the run is so large that it keeps totals in place of its slices.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub condensed: Option<Box<crate::Condensed>>,
    /// Dropped packets, by cause.
    pub drops: DropCounts,
    /// Data packets that switches cut to their headers. They are not drops, unless the headers were
    /// then dropped too.
    #[serde(default)]
    pub trimmed_packets: u64,
    /// Pauses, over all ports.
    pub pause: PauseTotals,
    /// What the watchdogs found and did.
    pub watchdog: WatchdogCounts,
    /// The setting `watchdog.action`. Run folders of the first version do not have it.
    #[serde(default)]
    pub watchdog_action: Option<String>,
    /// The scenario's name.
    pub scenario: String,
    /// The scheme's label, which heads its column in a comparison.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// The version of the program that made the run.
    pub version: String,
    /// The identity of the build that made the run. Builds of one version may give other results.
    /// Earlier versions recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub build: Option<String>,
    /// How much simulated time was simulated.
    #[serde(rename = "fabric_time_ns")]
    pub simulated_time_ns: u64,
    /// How long that took.
    pub wall_seconds: f64,
    /// When `run` was asked for it, in microseconds since 1970. This orders the runs of a comparison,
    /// and a copy of the folder keeps it. A sweep's runs and those of earlier versions have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked_unix_micros: Option<u64>,
    /// Whether `run --seeds auto` asked for it. A verdict then allows for the repeated tests.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub auto_seeds: bool,
    /// When the last attempt had made its nodes, and simulated time began to pass.
    pub began_unix_seconds: Option<f64>,
    /// How the nodes were spread over processes and threads.
    pub placement: String,
    /// How many times the run was started.
    pub attempts: u32,
    /// The simulated time of the checkpoint that the last attempt started from, if it did.
    pub resumed_from_ns: Option<u64>,
    /// What waits on what in an incomplete run, a line each.
    pub diagnosis: Vec<String>,
    /// In a live fabric's record, the times for which a node's own rows are missing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unrecorded: Vec<Unrecorded>,
    /// The switches of a deadlock that ended the run, each waiting for the next.
    #[serde(default)]
    pub cycle: Vec<u32>,
    /// The ECN thresholds in force for each speed of switch port, slowest first. It is empty if the
    /// scheme does not use ECN, and in earlier versions' summaries; [`Self::ecn_at`] reads those too.
    #[serde(default)]
    pub ecn: Vec<EcnThresholds>,
    /// The ports that `ecn` does not describe, because their switch is named in the scenario or does not mark.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ecn_of_switches: Vec<EcnOfSwitch>,
    /// Kmin and Kmax of the 100 Gb/s ports or, if there are none, of the slowest. In a summary without
    /// `ecn` they are for 100 Gb/s, and each port scaled them by its speed.
    #[serde(default)]
    pub ecn_bytes: Option<(u64, u64)>,
    /// The time between samples of a queue.
    #[serde(default)]
    pub queue_interval_ns: u64,
    /// The depth under which a queue is not sampled.
    #[serde(default)]
    pub queue_floor_bytes: u64,
    /// Which packets the `paths` table covers. `None` if it is empty because the ECMP hash gives
    /// every path, or if the run is from a version without that table.
    #[serde(default)]
    pub path_records: Option<PathRecords>,
    /// The limit on each port's queue, if there is one.
    pub queue_limit_bytes: Option<u64>,
    /// The priorities that pauses protect.
    pub lossless_priorities: Vec<u8>,
    /// The size on the wire of a data frame with a full payload.
    pub full_frame_bytes: u64,
    /// The size on the wire of a PFC frame, and of the watchdog's control frames. It is 0 in runs that
    /// were made before this was recorded.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub control_frame_bytes: u64,
    /// The size on the wire of the smallest frame of any kind. It is 0 in runs that were made before
    /// this was recorded.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub smallest_frame_bytes: u64,
    /// Whether links have credits (CBFC) in place of PFC, so that one frame of any size may lie between two
    /// pauses. It is false in runs that were made before this was recorded.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uses_cbfc: bool,
    /// How long a port takes to obey a pause frame.
    pub pause_reaction_ns: u64,
    /// The latency of a switch's pipeline. Like the next two, it is rounded up.
    #[serde(default)]
    pub switch_latency_ns: u64,
    /// The time from when a NIC schedules a packet until that reaches the cable.
    #[serde(default)]
    pub nic_send_latency_ns: u64,
    /// The time from when a packet leaves the cable until a NIC acts on it.
    #[serde(default)]
    pub nic_receive_latency_ns: u64,
    /// The parts of the load.
    pub loads: Vec<Load>,
}

/// A field that an earlier build did not write is not added to its summary, since a cluster would
/// then take the same run for another.
fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// A time for which a live node's event log has nothing, because the node was down or has lost its
/// disk since. Clients' messages are not in that log, so their rows are not affected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unrecorded {
    /// The node.
    pub node: u32,
    /// The time of its last entry before.
    pub from_ns: u64,
    /// The time after which its rows are complete again.
    pub until_ns: u64,
}

/// Which data packets the `paths` table covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PathRecords {
    /// Every packet, at every switch.
    All,
    /// Each packet at the switches where it met a pause or a deep queue.
    Congested,
}

impl Summary {
    /// The `reason` of a run that has not written its last summary.
    pub const INTERRUPTED: &str = "interrupted";
    /// The `reason` of a live fabric's record.
    pub const LIVE: &str = "live";
    /// The `reason` of a run that lost a process too many times.
    pub const PROCESS_LOST: &str = "process_lost";
    /// The `reason` of a run whose fabric froze for good.
    pub const DEADLOCK: &str = "deadlock";
    /// The `reason` of a run whose hosts wait for what will never come.
    pub const STALLED: &str = "stalled";
    /// The `reason` of a run in which a node's state became impossible, which is a bug. It has no
    /// tables and no digest, and another attempt would end in the same way.
    pub const INVARIANT_VIOLATED: &str = "invariant_violated";
    /// The `reason` of a run that was refused, because its load needs a longer `watchdog.bound`.
    pub const BOUND_TOO_TIGHT: &str = "bound_too_tight";
    /// The `reason` of a run that reached the simulated time in its setting `until`.
    pub const TIME_LIMIT: &str = "time_limit";

    /// The engine that the run's figures rest on.
    pub fn basis(&self) -> Engine {
        match self.engine.unwrap_or_default() {
            Engine::Sampled if self.sampling.is_none() => Engine::Packet,
            engine => engine,
        }
    }

    /// The lossless packets that overflow dropped, the lossy ones, and the packets that were trimmed. Of a
    /// sampled run, each is at least what its windows saw.
    pub fn losses_at_full_queues(&self) -> [u64; 3] {
        let seen =
            self.sampling.as_ref().map(|it| [it.overflow, it.lossy_drops, it.trimmed_packets]);
        let own = [self.drops.overflow, self.drops.lossy, self.trimmed_packets];
        std::array::from_fn(|kind| own[kind].max(seen.unwrap_or_default()[kind]))
    }

    /// The seams between the spans of a run with full coverage. Any other run has none.
    pub fn seams(&self) -> &[crate::Seam] {
        self.sampling.as_ref().map_or(&[], |it| &it.seams)
    }

    /// The share of the run's traffic that had packets, from 0 to 1.
    pub fn coverage(&self) -> f64 {
        match &self.sampling {
            Some(sampling) => sampling.coverage,
            None => f64::from(u8::from(self.basis().is_packet())),
        }
    }

    /// The time that a packet spends in the pipelines at both ends of one link, which comes on top
    /// of the cable's delay.
    pub fn pipelines_ns(&self, from: Tier, to: Tier) -> u64 {
        let sending = if from == Tier::Host { self.nic_send_latency_ns } else { 0 };
        let receiving =
            if to == Tier::Host { self.nic_receive_latency_ns } else { self.switch_latency_ns };
        sending.saturating_add(receiving)
    }

    /// Kmin and Kmax of a `port` on a switch of this `tier`, if it marks.
    pub fn ecn_of_port(
        &self,
        tier: Option<crate::Tier>,
        port: &crate::PortRow,
    ) -> Option<(u64, u64)> {
        let own = self
            .ecn_of_switches
            .iter()
            .find(|it| (it.node, it.rate_bps) == (port.node, port.rate_bps));
        own.map_or_else(|| self.ecn_at(tier, port.rate_bps), |it| it.bytes)
    }

    /// Kmin and Kmax of a port of this speed on a usual switch of this `tier`, if the scheme uses ECN.
    pub fn ecn_at(&self, tier: Option<crate::Tier>, rate_bps: u64) -> Option<(u64, u64)> {
        if self.ecn.is_empty() {
            let scaled = |bytes: u64| (bytes as f64 * (rate_bps as f64 / 100e9)) as u64;
            return self.ecn_bytes.map(|(kmin, kmax)| (scaled(kmin), scaled(kmax)));
        }
        let ecn =
            self.ecn.iter().find(|ecn| ecn.rate_bps == rate_bps && ecn.tier.or(tier) == tier)?;
        Some((ecn.kmin_bytes, ecn.kmax_bytes))
    }

    /// How many unsent messages have no row, whatever their tags.
    pub fn unlisted(&self) -> u64 {
        self.unlisted_messages.values().copied().fold(0, u64::saturating_add)
    }

    /// Why the run is incomplete, or `None` if it finished.
    pub fn why_incomplete(&self) -> Option<&str> {
        let reason = match self.is_under_way {
            true => "still running",
            false => self.reason.as_deref().unwrap_or("no reason recorded"),
        };
        (self.status == Status::Incomplete).then_some(reason)
    }

    /// Whether it was cut short, rather than ending with a result, as even a deadlock does.
    pub fn can_resume(&self) -> bool {
        matches!(self.reason.as_deref(), Some(Self::INTERRUPTED | Self::PROCESS_LOST))
    }
}

/// The ECN thresholds of the switch ports of one speed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EcnThresholds {
    /// The ports' speed.
    pub rate_bps: u64,
    /// Nothing is marked up to this depth.
    pub kmin_bytes: u64,
    /// Everything is marked above this depth.
    pub kmax_bytes: u64,
    /// The share that is marked just under Kmax.
    pub pmax: f64,
    /// The tier of the ports' switches, if ports of this speed differ between tiers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tier: Option<crate::Tier>,
}

/// The ECN thresholds of one switch's ports of one speed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EcnOfSwitch {
    /// The switch.
    pub node: u32,
    /// The ports' speed.
    pub rate_bps: u64,
    /// Kmin and Kmax, if the ports mark.
    pub bytes: Option<(u64, u64)>,
}

/// Whether a run reached its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Every message was delivered or failed.
    Finished,
    /// It stopped early, or is still going.
    #[default]
    Incomplete,
}

/// Messages, by outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageCounts {
    /// All that the load holds.
    pub total: u64,
    /// Those that reached their receivers.
    pub delivered: u64,
    /// Those that were given up on.
    pub failed: u64,
    /// The payload of those delivered.
    pub delivered_bytes: u64,
}

impl MessageCounts {
    /// Those that were neither delivered nor failed when the run ended.
    pub fn unfinished(&self) -> u64 {
        self.total.saturating_sub(self.delivered).saturating_sub(self.failed)
    }
}

/// Dropped packets, by [`DropCause`]. The first four count lossless packets only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropCounts {
    /// For want of buffer.
    pub overflow: u64,
    /// Flushed by a watchdog.
    pub watchdog: u64,
    /// Out of hops.
    pub ttl: u64,
    /// Lost to a fault.
    pub crashed_or_cut: u64,
    /// At a full queue of a lossy priority.
    pub lossy: u64,
    /// Corrupted on a link.
    pub link_error: u64,
    /// Packets of lossy priorities that were lost to a fault or ran out of hops. It is absent if
    /// there were none, and in earlier versions' summaries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lossy_to_faults: Option<u64>,
}

impl DropCounts {
    /// All packets that were dropped, of any priority and for any cause.
    pub fn total(&self) -> u64 {
        let counts = DropCause::ALL.iter().map(|&cause| self.of(cause));
        counts.chain(self.lossy_to_faults).fold(0, u64::saturating_add)
    }

    /// Counts so many `packets` as dropped. The counts that bear on the promise of no loss include only
    /// lossless packets.
    pub fn add(&mut self, cause: DropCause, is_lossless: bool, packets: u64) {
        let count = match cause {
            DropCause::Lossy => &mut self.lossy,
            DropCause::LinkError => &mut self.link_error,
            _ if !is_lossless => self.lossy_to_faults.get_or_insert(0),
            DropCause::Overflow => &mut self.overflow,
            DropCause::Watchdog => &mut self.watchdog,
            DropCause::Ttl => &mut self.ttl,
            DropCause::CrashedOrCut => &mut self.crashed_or_cut,
        };
        *count = count.saturating_add(packets);
    }

    /// The count for one cause.
    pub fn of(&self, cause: DropCause) -> u64 {
        match cause {
            DropCause::Overflow => self.overflow,
            DropCause::Watchdog => self.watchdog,
            DropCause::Ttl => self.ttl,
            DropCause::CrashedOrCut => self.crashed_or_cut,
            DropCause::Lossy => self.lossy,
            DropCause::LinkError => self.link_error,
        }
    }
}

/// Pauses, over all ports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PauseTotals {
    /// Pause frames sent, leaving out resumes.
    pub frames: u64,
    /// Time paused, summed over ports.
    pub total_ns: u64,
    /// The longest single pause.
    pub longest_ns: u64,
    /// The longest that the watchdog allows, if there is one.
    pub bound_ns: Option<u64>,
    /// If the run was refused because its bound is too tight: a bound that holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safe_bound_ns: Option<u64>,
}

/// What the watchdogs found and did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchdogCounts {
    /// Cycles of paused ports that would have locked the fabric without the watchdog.
    pub deadlocks: u64,
    /// Cycles of paused ports that may or may not have locked it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub untested_cycles: u64,
    /// Nodes that paused without end.
    pub storms: u64,
    /// How often the lossless watchdog released a paused port: timed and early XONs, and link credits.
    #[serde(default)]
    pub releases: u64,
    /// How many queues the lossless watchdog moved to the escape class.
    #[serde(default)]
    pub escapes: u64,
    /// How many queues the dropping watchdog flushed.
    #[serde(default)]
    pub flushes: u64,
    /// How many queues the forwarding watchdog let ignore their pauses.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub forwards: u64,
}

impl WatchdogCounts {
    /// Counts one report of the `watchdog` table.
    pub fn count(&mut self, incident: Incident) {
        match incident {
            Incident::Deadlock => self.deadlocks += 1,
            Incident::UntestedCycle => self.untested_cycles += 1,
            Incident::Storm => self.storms += 1,
            Incident::TimedXon | Incident::EarlyXon | Incident::LinkCredit => self.releases += 1,
            Incident::Escape => self.escapes += 1,
            Incident::Flush => self.flushes += 1,
            Incident::Forward => self.forwards += 1,
            Incident::Restore | Incident::Overrun | Incident::SlowCycle => {}
        }
    }
}

/// One part of the load. Each size of each training job is its own, so several may share a tag.
///
/// An *operation* is one read, or one iteration of a collective. Operation `k` owns
/// `ids_per_operation` message ids from `first_id + k * ids_per_operation`, and may leave some
/// unused. Background traffic and flow files have no operations, and are known by their tags.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// The tag on its messages.
    pub tag: String,
    /// What kind of traffic it is.
    pub kind: LoadKind,
    /// The first message id of its first operation.
    pub first_id: u64,
    /// How many operations it has.
    pub operations: u64,
    /// How many message ids each of them owns.
    pub ids_per_operation: u64,
    /// For a collective, the number of its training job, which all the sizes of that job share.
    /// For a job of programs, its number in the `operations` table.
    #[serde(default)]
    pub job: Option<u32>,
}

impl Load {
    /// The operation of this load that a message belongs to, if any.
    #[inline]
    pub fn operation_of(&self, id: u64) -> Option<u64> {
        let operation = id.checked_sub(self.first_id)?.checked_div(self.ids_per_operation)?;
        (operation < self.operations).then_some(operation)
    }

    /// The checkpoints of a job whose ranks run programs, if it writes any.
    #[inline]
    pub fn checkpoints(&self) -> Option<&JobCheckpoints> {
        match &self.kind {
            LoadKind::Job { checkpoints, .. } => checkpoints.as_deref(),
            _ => None,
        }
    }
}

/// The checkpoints of a job whose ranks run programs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobCheckpoints {
    /// The checkpoints as a load of writes. Each shares its ids with the iterations that lead up to
    /// it, so only the messages with this load's tag belong to it.
    pub writes: Load,
    /// How many messages each checkpoint has.
    pub messages: u64,
}

/// What NCCL chose for a collective at one size, besides the algorithm.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NcclChoice {
    /// `LL`, `LL128` or `Simple`.
    pub protocol: String,
    /// How many channels share the buffer or, for sends, the part of it that is for one peer.
    pub channels: u8,
    /// Whether NCCL chose another algorithm for another size of the same job.
    pub algorithm_varies: bool,
}

/// The kinds of traffic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadKind {
    /// Storage reads, in each of which many servers answer one client.
    Reads,
    /// Storage writes with all their replicas. Each is one host's, or a checkpoint of a whole job.
    Writes,
    /// One training job, at one size.
    Collective {
        /// Such as `all-reduce`.
        name: String,
        /// Such as `ring`.
        algorithm: String,
        /// How many hosts take part.
        ranks: u32,
        /// The size of the buffer that it works on.
        bytes: u64,
        /// Bus bandwidth is `bytes / time * bus_factor`.
        bus_factor: f64,
        /// What NCCL chose for this size, unless the collective followed another schedule.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        nccl: Option<NcclChoice>,
    },
    /// A job whose ranks run programs. The load's operations are its iterations, and the
    /// `operations` table has what each rank did in them.
    Job {
        /// How many hosts take part.
        ranks: u32,
        /// When its first iteration begins.
        start_ns: u64,
        /// The tags of its messages, one for each kind of traffic.
        tags: Vec<String>,
        /// Its checkpoints, if it writes any.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        checkpoints: Option<Box<JobCheckpoints>>,
    },
    /// Messages that arrive at random.
    Background,
    /// Messages from a file.
    Flows,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_thresholds_of_a_summary_without_ecn_are_scaled_by_a_port_s_speed() {
        let (rate_bps, ecn_bytes) = (400_000_000_000, Some((20, 50)));
        let old = Summary { ecn_bytes, ..Summary::default() };
        assert_eq!(old.ecn_at(None, rate_bps), Some((80, 200)));
        let ecn =
            vec![EcnThresholds { rate_bps, kmin_bytes: 20, kmax_bytes: 50, pmax: 0.2, tier: None }];
        assert_eq!(Summary { ecn, ..old }.ecn_at(None, rate_bps), Some((20, 50)));
    }
}
