//! What a run was given, rebuilt from the resolved scenario in its folder.

use std::collections::BTreeSet;

use fabric_model::Fabric;
use fabric_model::hardware::Hardware;
use fabric_records::{Run, read_plain};
use fabric_scenario::{Error, Loader, Requirement, Scenario, requirements_in};

use crate::Description;

/// What a run was given.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Its topology, settings, scheme and faults.
    pub fabric: Fabric,
    /// What its scenario asks of the scheme.
    pub requirements: Vec<Requirement>,
    /// Its fabric and load in words.
    pub description: Description,
    /// The tags of the loads that stay in a scale-up domain, wholly or in part.
    pub loads_in_domains: BTreeSet<String>,
}

impl Setup {
    /// Reads the folder's `scenario.toml`.
    pub fn of(run: &Run) -> Result<Self, Error> {
        Self::given(&load_scenario(run)?, run)
    }

    /// For a run of a `scenario` that is still at hand, and need not be read again.
    pub fn given(scenario: &Scenario, run: &Run) -> Result<Self, Error> {
        let experiment = scenario.build(&run.summary.scheme, run.summary.seed)?;
        Ok(Self {
            description: Description::of(&experiment),
            loads_in_domains: Scenario::loads_in_domains_of(&experiment),
            fabric: experiment.fabric,
            requirements: scenario.requirements().to_vec(),
        })
    }

    /// How many kinds of failure the seeds of its scenario take in turn.
    pub fn kinds_of_failure(&self) -> usize {
        self.fabric.failures.as_ref().map_or(0, |plan| plan.kinds.len())
    }

    /// The hardware that its scheme and settings need.
    pub fn hardware(&self) -> Hardware {
        self.fabric.hardware()
    }
}

/// The requirements of a `run` that has no [`Setup`], as when this version refuses the topology that an earlier
/// one wrote. It is `None` if the run's hashes show that it never had a scenario.
///
/// # Errors
/// If its scenario is missing or cut short, or its requirements are not understood. A run that had lost its
/// requirements would pass.
pub fn stated_requirements(run: &Run) -> Result<Option<Vec<Requirement>>, fabric_records::Error> {
    let unreadable = |cause| fabric_records::Error::Read(run.scenario(), cause);
    let bytes = read_plain(&run.scenario()).map_err(|error| unreadable(error.into()))?;
    let text = String::from_utf8_lossy(&bytes);
    let problem = match requirements_in(&text) {
        Ok(stated) => return Ok(Some(stated)),
        Err(_) if !run.has_hashes() => "it is empty or damaged".to_owned(),
        Err(_) if text.trim().is_empty() => return Ok(None),
        Err(error) => error.problem().to_string(),
    };
    Err(unreadable(format!("{problem}, so the run's requirements are unknown").into()))
}

/// Loads the `scenario.toml` of a run's folder.
pub fn load_scenario(run: &Run) -> Result<Scenario, Error> {
    Loader::load_as_run(&run.dir, &run.scenario())
}

/// Passes on what was `loaded` of a `run`'s scenario, or why that is not understood. A failed read is an error,
/// because other requirements, or figures that were taken without the scenario, could turn a miss into a pass.
pub fn unless_read_failed<T>(
    loaded: Result<T, Error>,
    run: &Run,
) -> Result<Result<T, Error>, fabric_records::Error> {
    match loaded {
        Err(error) if error.is_failed_read() => {
            Err(fabric_records::Error::Read(run.dir.clone(), error.problem().into()))
        }
        loaded => Ok(loaded),
    }
}
