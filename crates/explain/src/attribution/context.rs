//! What every step of the attribution needs to know about a run.

use fabric_measure::JobIterations;
use fabric_measure::phrases::{counted, percent};
use fabric_model::Fabric;
use fabric_model::ids::MessageId;
use fabric_model::settings::QpTimers;
use fabric_model::topology::Paths;
use fabric_model::workload::{Collective, Load, LoadKind, WriteStarts, Writes, launch_of};
use fabric_records::{FaultRow, NodeName};
use rustc_hash::FxHashMap;

use super::cuts::{Cut, Cuts};
use super::outages::{CutOffs, Outages, describe, span_of};
use crate::Analysis;
use crate::headroom::HeadroomShortfalls;
use crate::keys::{PortKey, Span};
use crate::pause_trees::PauseTrees;
use crate::pauses::Pause;
use crate::row_source::RowSource;
use crate::run_index::RunIndex;

pub(super) struct Context<'a> {
    pub run_index: &'a RunIndex<'a>,
    pub row_source: &'a RowSource<'a>,
    pub pause_trees: &'a PauseTrees,
    pub fabric: &'a Fabric,
    /// The iterations of the run's jobs. They may be left out if no missed requirement concerns them.
    pub jobs: &'a [JobIterations],
    /// By the tag of a job of programs, the tags of its kinds of traffic.
    jobs_tags: FxHashMap<&'a str, Vec<&'a str>>,
    pub cuts: Cuts<'a>,
    pub paths: Paths<'a>,
    pub outages: Outages<'a>,
    pub headroom_shortfalls: HeadroomShortfalls<'a>,
}

/// What faults took from a cut during some interval.
pub(super) struct CapacityLoss<'a> {
    /// Of its capacity over the whole interval, out of 1.
    pub share: f64,
    /// Whether every link was out of service for some of the time.
    pub is_total: bool,
    /// The fault that lasted longest.
    pub fault: &'a FaultRow,
    /// Whether that fault took all of the share alone.
    is_one_fault: bool,
    /// How many of the cut's links were out of service at some time.
    links: usize,
}

impl CapacityLoss<'_> {
    /// Sentences that say what failed, and how much that took from `cut`.
    pub fn describe(&self, cx: &Context, cut: Cut) -> String {
        let (fault, share, name) =
            (describe(self.fault, cx.run_index), percent(self.share), cx.cuts.name(cut));
        if self.is_one_fault {
            return format!("{fault} That took away {share} of the capacity of {name}.");
        }
        format!(
            "{fault} With other faults, on {} in all, that took away {share} of the capacity of \
             {name}.",
            counted(self.links as u64, "link"),
        )
    }
}

impl<'a> Context<'a> {
    pub fn new(analysis: &'a Analysis<'a>, fabric: &'a Fabric, jobs: &'a [JobIterations]) -> Self {
        let cut_offs = CutOffs::of(analysis.run_index);
        let mut jobs_tags = FxHashMap::<_, Vec<_>>::default();
        for load in &analysis.run_index.summary.loads {
            if let fabric_records::LoadKind::Job { tags, .. } = &load.kind {
                jobs_tags
                    .entry(load.tag.as_str())
                    .or_default()
                    .extend(tags.iter().map(String::as_str));
            }
        }
        Self {
            jobs_tags,
            run_index: analysis.run_index,
            row_source: analysis.row_source,
            pause_trees: analysis.pause_trees,
            fabric,
            jobs,
            cuts: Cuts::of(fabric),
            paths: Paths::new(&fabric.topology),
            outages: Outages::of(analysis.run_index, &cut_offs),
            headroom_shortfalls: HeadroomShortfalls::new(analysis.run_index, fabric),
        }
    }

    /// Returns the name of `node`.
    pub fn node(&self, node: u32) -> NodeName {
        self.run_index.names.of(node)
    }

    /// Returns the names of a source and a destination.
    pub fn pair(&self, (src, dst): (u32, u32)) -> (NodeName, NodeName) {
        (self.node(src), self.node(dst))
    }

    /// The training job that sent a message, and the iteration, counted over all its sizes.
    pub fn job_of(&self, id: u64) -> Option<(&'a Load, &'a Collective, u32)> {
        let owner = self.owner(id)?;
        let LoadKind::Collective(job) = &owner.kind else { return None };
        let (iterations, ids_of_each) = owner.operations()?;
        let iteration =
            (id - owner.first_id.0).checked_div(ids_of_each).filter(|&it| it < iterations)?;
        Some((owner, job, iteration as u32))
    }

    /// The load that generated a message.
    pub fn owner(&self, id: u64) -> Option<&'a Load> {
        let earlier = self.fabric.loads.iter().filter(|load| load.first_id.0 <= id);
        earlier.max_by_key(|load| load.first_id.0)
    }

    /// Whether traffic with the tag `own` belongs to the load with this `tag`, or to the whole run if that
    /// is `None`. The tag of a job of programs covers all its kinds of traffic.
    pub fn is_under(&self, own: &str, tag: Option<&str>) -> bool {
        let Some(tag) = tag.filter(|&tag| tag != own) else { return true };
        self.jobs_tags.get(tag).is_some_and(|tags| tags.contains(&own))
    }

    /// Whether `message` stands for slices of which the run has kept only totals.
    pub fn lacks_rows(&self, message: &fabric_records::MessageRow) -> bool {
        self.run_index.summary.condensed.is_some()
            && message.acked_ns.is_some()
            && self
                .owner(message.id)
                .is_some_and(|it| it.launch_of(MessageId(message.id)).is_some())
    }

    /// Whether a message is a block of a storage write or of a checkpoint.
    pub fn is_write(&self, id: u64) -> bool {
        self.owner(id).is_some_and(|load| match load.kind {
            LoadKind::Job(_) => !self.is_of_collective(id),
            _ => matches!(load.kind, LoadKind::Writes(_)),
        })
    }

    /// Whether a message is a block of a checkpoint of `[[training]]`.
    pub fn is_checkpoint(&self, id: u64) -> bool {
        let kind = self.owner(id).map(|load| &load.kind);
        matches!(kind, Some(LoadKind::Writes(Writes { starts: WriteStarts::Checkpoints(_), .. })))
    }

    /// Whether a message belongs to a job whose ranks run programs.
    pub fn is_of_programs(&self, id: u64) -> bool {
        self.owner(id).is_some_and(|load| matches!(load.kind, LoadKind::Job(_)))
    }

    /// Whether a message belongs to a collective or a send, of a job of any kind.
    pub fn is_of_collective(&self, id: u64) -> bool {
        launch_of(&self.fabric.loads, MessageId(id)).is_some()
    }

    /// The timers of the QP that carried a message.
    pub fn timers_of(&self, id: u64) -> QpTimers {
        let settings = &self.fabric.settings;
        if self.is_of_collective(id) { settings.job_timers() } else { settings.plain_timers() }
    }

    /// Whether a message comes from a flow file. Generated messages have the higher ids.
    pub fn is_listed(&self, id: u64) -> bool {
        self.fabric.loads.iter().all(|load| id < load.first_id.0)
    }

    pub fn bytes_per_ns(&self, resource: Resource) -> f64 {
        match resource {
            Resource::Cut(cut) => self.cuts.bytes_per_ns(cut),
            Resource::Link(port_key) => self
                .run_index
                .link(port_key)
                .map_or(f64::INFINITY, |it| it.row.rate_bps as f64 / 8e9),
        }
    }

    /// What to call a resource in a sentence.
    pub fn name(&self, resource: Resource) -> String {
        match resource {
            Resource::Cut(cut) => self.cuts.name(cut),
            Resource::Link(port_key) => {
                self.run_index.link(port_key).map(|it| it.port.to_string()).unwrap_or_default()
            }
        }
    }

    pub fn capacity_lost(&self, cut: Cut, span: Span) -> Option<CapacityLoss<'a>> {
        if self.outages.is_empty() {
            return None;
        }
        let outages = self
            .cuts
            .links(cut)
            .filter_map(|port_key| Some((port_key, self.outages.during(port_key, span)?)));
        let outages = Vec::from_iter(outages);
        let &(_, (_, fault)) = outages.iter().max_by_key(|(_, (time_ns, _))| time_ns)?;
        let lost = outages.iter().map(|&(port_key, (time_ns, _))| {
            time_ns as f64 * self.bytes_per_ns(Resource::Link(port_key))
        });
        Some(CapacityLoss {
            share: lost.sum::<f64>() / (self.cuts.bytes_per_ns(cut) * span.length_ns() as f64),
            is_total: outages.len() == self.cuts.links(cut).len(),
            fault,
            is_one_fault: outages.iter().all(|&(_, (time_ns, longest))| {
                std::ptr::eq(longest, fault) && time_ns <= span_of(fault).overlap_ns(span)
            }),
            links: outages.len(),
        })
    }

    /// How many frames a pause took. One that lasts is repeated at half the time that it holds.
    pub fn frames_in_pause(&self, pause: &Pause) -> f64 {
        let pfc = &self.fabric.settings.pfc;
        let hold_ns =
            f64::from(pfc.quanta) * 64.0 / self.bytes_per_ns(Resource::Link(pause.egress.0));
        let repeats =
            if pfc.expires { pause.span.length_ns() as f64 / (hold_ns / 2.0) } else { 0.0 };
        1.0 + repeats.floor()
    }
}

/// Something with a capacity that traffic shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Resource {
    Link(PortKey),
    Cut(Cut),
}
