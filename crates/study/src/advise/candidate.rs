//! A scheme with some changes, checked and rounded so that it can be run.

use std::cmp::Ordering;

use fabric_config::rounding::{Rounding, Roundings};
use fabric_engine::Placement;
use fabric_model::hardware::{Availability, Hardware};
use fabric_model::settings::Engine;
use fabric_model::units::Duration;
use fabric_model::{Census, Experiment, Fabric};
use fabric_sampled::check_engine;
use fabric_scenario::{Scenario, canonical_key};

use crate::certain_miss::can_stop;
use crate::changes::{Catalogue, Change, Class, Cost, Difference};
use crate::{Error, Overrides, Planner};

/// Simulating, recording and measuring a message costs as much as this many link transmissions.
const TRANSMISSIONS_PER_MESSAGE: f64 = 100.0;

/// A run of at most this much [work](Candidate::work) takes a second or two, and is not worth economising on.
const MAX_WORK_IF_SHORT: f64 = 2e7;

/// A scheme with some changes, checked and rounded so that it can be run.
pub(crate) struct Candidate {
    /// The position of the scheme's [`Catalogue`].
    pub scheme: usize,
    pub changes: Vec<Change>,
    /// What the changes, the pins and the roundings set.
    pub overrides: Overrides,
    /// The scenario with those, in which every value that is not pinned is one that hardware accepts.
    pub scenario: Scenario,
    pub roundings: Vec<Rounding>,
    /// The roundings that were not made, because the user has pinned their keys.
    pub pinned_roundings: Vec<Rounding>,
    pub hardware: Hardware,
    /// What one run is expected to cost the simulator, in link transmissions.
    pub work: f64,
    /// Whether its runs can be stopped at a certain miss.
    pub can_stop: bool,
    /// Whether its full runs are sampled, and a fluid run can estimate them.
    pub has_fluid_estimates: bool,
    pub timeouts: Timeouts,
    expense: Expense,
}

/// The retransmission timeouts of a candidate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Timeouts {
    /// That of collectives.
    pub nccl: Duration,
    /// That of all other traffic.
    pub nic: Duration,
}

/// How much trouble a candidate is. Candidates are compared field by field, in this order.
///
/// A [`Cost`] knows only the changes. This adds whether the scheme can be bought, and leaves out how
/// far a setting goes, because a milder setting is no less trouble and leaves less room.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct Expense {
    /// The class of the dearest change, or `None` if there is no change.
    pub class: Option<Class>,
    price: f64,
    hardware_steps: u32,
    availability: Availability,
    changes: usize,
}

impl Candidate {
    /// Refuses `changes` that cannot be run together.
    pub fn new(
        planner: &Planner,
        (scheme, catalogue): (usize, &Catalogue),
        changes: Vec<Change>,
    ) -> Result<Self, Error> {
        let label = catalogue.label();
        let load =
            |all: &Overrides| planner.load(Some(label), all).map_err(|it| Error::at(all, it));
        let mut overrides = catalogue.overrides(&changes);
        let mut scenario = catalogue.load(&changes)?;
        // A pinned key that would follow another key is given its present value outright.
        let moved = moved_pins(catalogue, &scenario, &changes)?;
        let has_moved_pins = !moved.is_empty();
        if has_moved_pins {
            overrides.extend(moved.into_iter().map(|it| (it.key, it.from)));
            scenario = load(&overrides)?;
        }
        let experiment = scenario.build(label, scenario.seed())?;
        catalogue.check_ecn(&experiment.fabric, &changes)?;
        let hardware = experiment.fabric.hardware();
        let census = Census::of(&experiment);
        let work = census.link_transmissions + TRANSMISSIONS_PER_MESSAGE * census.messages;

        let mut rounded = Roundings::of_choices(&experiment, label);
        rounded.overrides.retain(|(key, _)| !catalogue.is_pinned(key));
        let (pinned_roundings, roundings): (Vec<_>, Vec<_>) =
            rounded.changes.into_iter().partition(|it| catalogue.is_pinned(&it.key));
        if !roundings.is_empty() {
            scenario = load(&[&overrides[..], &rounded.overrides].concat())?;
            for (key, value) in rounded.overrides {
                overrides.retain(|(earlier, _)| canonical_key(earlier) != canonical_key(&key));
                overrides.push((key, value));
            }
        }
        if (has_moved_pins || !roundings.is_empty())
            && let Some(Difference { key, to, .. }) =
                moved_pins(catalogue, &scenario, &changes)?.pop()
        {
            return Err(Error::Refused(format!("`{key}` is pinned, and would become {to}")));
        }
        let experiment = if roundings.is_empty() {
            experiment
        } else {
            scenario.build(label, scenario.seed())?
        };
        let settings = &experiment.fabric.settings;
        let nic = settings.nic.rto;
        Ok(Self {
            expense: Expense::at_least(catalogue, &changes).on(&hardware),
            scheme,
            changes,
            overrides,
            scenario,
            roundings,
            pinned_roundings,
            hardware,
            work,
            // Faults can lose messages, and comparing the losses of two runs takes all of each.
            can_stop: can_stop(&experiment) && experiment.fabric.faults.is_empty(),
            timeouts: Timeouts { nccl: settings.job_timers().rto, nic },
            has_fluid_estimates: has_fluid_estimates(experiment)?,
        })
    }

    pub fn label(&self) -> &str {
        &self.scenario.labels()[0]
    }

    /// Whether its runs take long enough for their cost to matter.
    pub fn is_long(&self) -> bool {
        self.work > MAX_WORK_IF_SHORT
    }

    /// Whether one of its runs can keep many cores busy for long. A search then saves runs, even if that
    /// takes more rounds.
    pub fn is_dear(&self) -> bool {
        self.has_fluid_estimates && self.is_long()
    }

    pub fn fabric(&self, seed: u64) -> Result<Fabric, Error> {
        Ok(self.scenario.build(self.label(), seed)?.fabric)
    }

    pub fn expense(&self) -> Expense {
        self.expense
    }

    /// Its overrides with one more column for the table of all runs, which says how a run is special.
    pub fn overrides_and(&self, column: &str, value: String) -> Overrides {
        [self.overrides.clone(), vec![(column.to_owned(), value)]].concat()
    }

    /// Its changes of hardware.
    pub fn purchase(&self) -> Vec<Change> {
        self.changes.iter().filter(|it| it.class == Class::Hardware).cloned().collect()
    }

    /// Its changes of settings and of placement.
    pub fn without_hardware(&self) -> Vec<Change> {
        self.changes.iter().filter(|it| it.class != Class::Hardware).cloned().collect()
    }

    /// Its changes, except the one at this `position`.
    pub fn without(&self, position: usize) -> Vec<Change> {
        let mut changes = self.changes.clone();
        changes.remove(position);
        changes
    }
}

/// Returns whether the `experiment` is sampled, and the fluid engine accepts it. If that does not, the
/// experiment is refused, unless it is small enough to get packets from start to end.
fn has_fluid_estimates(mut experiment: Experiment) -> Result<bool, Error> {
    if experiment.fabric.settings.engine != Engine::Sampled {
        return Ok(false);
    }
    let mut check = |engine| {
        experiment.fabric.settings.engine = engine;
        check_engine(&experiment, &Placement::Threads(1))
    };
    Ok(check(Engine::Fluid).is_ok() || check(Engine::Sampled).map(|()| false)?)
}

/// The pinned keys in which the `scenario` that these `changes` give differs from the user's.
fn moved_pins(
    catalogue: &Catalogue,
    scenario: &Scenario,
    changes: &[Change],
) -> Result<Vec<Difference>, Error> {
    if changes.is_empty() || catalogue.pinned().is_empty() {
        return Ok(Vec::new());
    }
    let mut differences = catalogue.side_effects(scenario, changes)?;
    differences.retain(|it| catalogue.is_pinned(&it.key));
    Ok(differences)
}

impl Expense {
    /// The least that settings can cost if they need special hardware.
    pub const SPECIAL_SETTINGS: Self = Self {
        class: Some(Class::Setting),
        price: 0.0,
        hardware_steps: 0,
        availability: Availability::Special,
        changes: 0,
    };

    /// What a candidate with these `changes` costs if its scheme needs only standard hardware.
    pub fn at_least(catalogue: &Catalogue, changes: &[Change]) -> Self {
        let Cost { class, price, hardware_steps, changes, needs_special_hardware, .. } =
            Cost::of(&catalogue.priced_together(changes));
        let availability =
            if needs_special_hardware { Availability::Special } else { Availability::Standard };
        Self { class, price, hardware_steps, availability, changes }
    }

    /// The same with the availability of this `hardware`.
    pub fn on(self, hardware: &Hardware) -> Self {
        Self { availability: hardware.availability, ..self }
    }

    /// The same without regard to the number of changes.
    pub fn tier(self) -> Self {
        Self { changes: 0, ..self }
    }

    /// Whether it is cheaper than `other` by its class or by what must be bought.
    pub fn buys_less_than(self, other: Self) -> bool {
        (self.class, self.price, self.hardware_steps)
            < (other.class, other.price, other.hardware_steps)
    }

    /// Whether it consists of free settings on standard hardware, so that only fewer changes could
    /// make it cheaper.
    pub fn is_lowest_tier(self) -> bool {
        self.class <= Some(Class::Setting)
            && self.price == 0.0
            && self.availability == Availability::Standard
    }

    /// Prices are finite, so any two can be compared.
    pub fn total_cmp(&self, other: &Self) -> Ordering {
        self.partial_cmp(other).unwrap_or(Ordering::Equal)
    }
}
