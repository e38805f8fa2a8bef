//! One thing that an operator would do, and what a set of such things costs.

use std::cmp::Ordering;
use std::hash::Hash;

use serde::Serialize;

use super::classes::Class;
use super::key_path::KeyPath;
use crate::Overrides;

/// One thing that an operator would do, such as "4 QPs for each connection".
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Change {
    /// What it is, as a phrase that starts in lower case.
    pub title: String,
    /// The keys that it sets, as `--set` takes them, in a scenario that runs only one scheme.
    pub overrides: Overrides,
    /// How hard it is to make.
    pub class: Class,
    /// Changes with the same group are alternatives.
    pub group: String,
    /// What the user said that it costs.
    pub price: Option<f64>,
    /// What it is taken to cost if the user did not say.
    #[serde(skip)]
    pub(super) assumed_price: f64,
    /// Whether it is hardware without a price of its own, which costs what it adds to the parts in `[prices]`.
    #[serde(skip)]
    pub(super) is_priced_by_parts: bool,
    /// What it needs that ordinary RoCEv2 switches and NICs lack, as a phrase that follows "needs".
    pub special_hardware: Option<String>,
    /// How far it goes, among the changes of its group. The mildest has 1.
    #[serde(skip)]
    pub step: u32,
    /// If it is several changes that are worth trying together, those changes.
    #[serde(skip)]
    pub(super) parts: Vec<Change>,
    #[serde(skip)]
    pub(super) remedy: Remedy,
    /// For a change of priorities, what it does to each load.
    #[serde(skip)]
    pub(super) plan: PriorityPlan,
    /// Whether the user listed it.
    #[serde(skip)]
    pub(super) is_listed: bool,
}

impl Change {
    /// Returns a change of settings that costs nothing and needs no special hardware.
    pub(super) fn new(remedy: Remedy, group: &str, title: String, overrides: Overrides) -> Self {
        Self {
            title,
            overrides,
            class: Class::Setting,
            group: group.to_owned(),
            price: None,
            assumed_price: 0.0,
            is_priced_by_parts: false,
            special_hardware: None,
            step: 1,
            parts: Vec::new(),
            remedy,
            plan: PriorityPlan::default(),
            is_listed: false,
        }
    }

    /// Returns a change that makes all these `parts` at once.
    pub(super) fn of_parts(remedy: Remedy, group: &str, title: String, parts: Vec<Self>) -> Self {
        let overrides = parts.iter().flat_map(|part| part.overrides.clone()).collect();
        Self { parts, ..Self::new(remedy, group, title, overrides) }
    }

    /// Returns the changes that it consists of, each of which can be left out or replaced alone. Most
    /// changes have only one part, which is the change itself.
    pub fn parts(&self) -> &[Self] {
        if self.parts.is_empty() { std::slice::from_ref(self) } else { &self.parts }
    }

    /// Returns the simplest change with its remedy. A priority of its own is often enough without weights.
    pub fn simplest_form(&self) -> &Self {
        if self.remedy.has_independent_parts() { self } else { &self.parts()[0] }
    }

    /// Returns whether the two cannot both be made, because they are alternatives or set the same key.
    pub fn excludes(&self, other: &Self) -> bool {
        self.group == other.group || self.keys().any(|a| other.keys().any(|b| a.overlaps(&b)))
    }

    /// Returns the changes that have been `made`, with the [parts](Self::parts) of this one in the
    /// place of those that they exclude. The result is sorted, so equal sets compare equal.
    pub fn added_to(&self, made: &[Self]) -> Vec<Self> {
        let stays = |earlier: &&Self| !self.parts().iter().any(|part| part.excludes(earlier));
        let mut changes = Vec::from_iter(made.iter().filter(stays).chain(self.parts()).cloned());
        changes.sort_by(|a, b| (a.class, &a.overrides).cmp(&(b.class, &b.overrides)));
        changes
    }

    /// Returns a value that is equal for changes which help in the same way.
    pub fn remedy(&self) -> impl Eq + Hash + use<> {
        self.remedy.clone()
    }

    /// Returns whether it can help a run that is ruled out by its own bound. Of the settings that are
    /// offered, only NCCL's protocol can.
    pub fn can_beat_a_bound(&self) -> bool {
        self.class > Class::Setting || self.remedy == Remedy::SimpleProtocol
    }

    /// Returns whether it can help a run that waits too long for a lost packet. Of the settings, only a
    /// shorter timeout can.
    pub(crate) fn can_outlast_a_loss(&self) -> bool {
        let sets_timeout = self.keys().any(|key| key.is_in("nic.rto") || key.is_in("nccl.rto"));
        self.class > Class::Setting || sets_timeout
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = KeyPath> {
        self.overrides.iter().map(|(key, _)| KeyPath::new(key))
    }
}

/// What a set of changes costs. Costs are compared field by field, in the order of the fields.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd, Serialize)]
pub struct Cost {
    /// The class of the dearest change, or `None` if there is no change.
    pub class: Option<Class>,
    /// The sum of the prices that the user gave, with the most that each missing one is taken to be.
    pub price: f64,
    /// The [steps](Change::step) of the changes of hardware, which stand in for missing prices.
    pub hardware_steps: u32,
    /// Whether any change needs special hardware.
    pub needs_special_hardware: bool,
    /// How many changes there are.
    pub changes: usize,
    /// The steps of all the changes.
    pub steps: u32,
}

impl Cost {
    /// Returns the cost of making all these `changes`.
    pub fn of(changes: &[Change]) -> Self {
        let hardware = changes.iter().filter(|change| change.class == Class::Hardware);
        Self {
            class: changes.iter().map(|change| change.class).max(),
            price: changes
                .iter()
                .map(|it| it.price.unwrap_or(it.assumed_price))
                .fold(0.0, |a, b| a + b),
            hardware_steps: hardware.map(|change| change.step).sum(),
            needs_special_hardware: changes.iter().any(|it| it.special_hardware.is_some()),
            changes: changes.len(),
            steps: changes.iter().map(|change| change.step).sum(),
        }
    }

    /// Compares two costs. Prices are finite, so any two can be compared.
    pub fn total_cmp(&self, other: &Self) -> Ordering {
        self.partial_cmp(other).unwrap_or(Ordering::Equal)
    }
}

/// The way in which a change can help, by which it is matched with the causes of failures.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) enum Remedy {
    /// The scheme's default parameters and ECN thresholds.
    Defaults,
    /// Parameters with which senders regain their rate sooner, or give up less of it.
    FasterSenders,
    /// Parameters with which senders keep queues shorter.
    GentlerSenders,
    /// Deeper ECN thresholds.
    LaterMarking,
    /// Shallower ECN thresholds.
    EarlierMarking,
    /// Deeper PFC thresholds.
    LaterPauses,
    /// Shallower PFC thresholds.
    EarlierPauses,
    /// Enough headroom.
    Headroom,
    /// PFC for a priority that is lossy.
    Lossless,
    /// More QPs, and so more paths, for each connection.
    MoreQps,
    /// Fewer QPs, and so fewer senders in an incast.
    FewerQps,
    /// A path for each flowlet.
    Flowlets,
    /// A path for each packet.
    Spraying,
    /// One path for each QP.
    Ecmp,
    /// Quicker recovery from a lost or late packet.
    Recovery,
    /// A strict priority for ACKs, CNPs or clear-to-send messages, or CNPs from switches.
    FeedbackFirst,
    /// Separate priorities for loads, with equal weights.
    Separation,
    /// Separate priorities, with more weight for the load that misses its requirement.
    MoreWeight,
    /// Separate priorities, with more weight for another load.
    LessWeight,
    /// Other hosts for a load.
    Placement,
    /// A protocol of NCCL's whose flags take none of a link.
    SimpleProtocol,
    /// The settings of the other switches, for one that has its own.
    LikeOtherSwitches,
    /// Another buffer or chip.
    Buffer,
    /// More or faster links.
    Links,
    /// Any other key that the user lists.
    Other,
}

impl Remedy {
    /// Returns the remedy of a change to `key` whose direction is not known.
    pub fn for_key(key: &KeyPath) -> Self {
        let is_in = |tables: &[&str]| tables.iter().any(|table| key.is_in(table));
        if is_in(&["switch.buffer", "switch.preset", "switch.queue_limit"]) {
            Self::Buffer
        } else if is_in(&["topology", "servers", "storage"]) {
            Self::Links
        } else if key.name.ends_with("placement") || key.name.ends_with("fragmentation") {
            Self::Placement
        } else if is_in(&["nic.qps", "nccl.ib_qps_per_connection"]) {
            Self::MoreQps
        } else if is_in(&["routing.balance", "nic.path_selection"]) {
            Self::Spraying
        } else {
            Self::Other
        }
    }

    /// Returns whether the parts of such a change are of use without each other.
    pub fn has_independent_parts(&self) -> bool {
        *self != Self::Separation
    }
}

/// What a change of priorities does to the loads, which are named by their tags.
#[derive(Debug, Clone, Default, PartialEq)]
pub(in crate::changes) struct PriorityPlan {
    /// The loads that no longer share their priority.
    pub isolated: Vec<String>,
    /// Whether one of those is storage traffic, whose incasts begin most pauses.
    pub isolates_storage: bool,
    /// The loads that get the larger weight. It is empty if the weights are equal.
    pub favoured: Vec<String>,
}
