//! A scenario file, and the flags that change it.

pub(crate) mod typed;

use std::collections::BTreeMap;
use std::path::PathBuf;

/// What the user asked to run.
#[derive(Debug, Clone, Default)]
pub struct Request {
    /// The scenario file, or a shipped one's name. It can be left out if `topology` and `flows`
    /// are given.
    pub scenario: Option<PathBuf>,
    /// A scenario's TOML, in place of a file. The paths in it are relative to the working directory.
    pub text: Option<String>,
    /// The schemes, labels or plug-ins to run, in place of the scenario's own list.
    pub schemes: Vec<String>,
    /// The paths of plug-ins that have a label, whether or not they are among the `schemes`.
    pub plugins: Vec<String>,
    /// A profile, in place of the scenario's own.
    pub profile: Option<String>,
    /// Assignments such as `switch.buffer=16MB`. A later one wins.
    pub sets: Vec<String>,
    /// The keys that are taken out of the scenario, so that they have their defaults.
    pub omissions: Vec<typed::Omission>,
    /// Those of the `sets` that name the run, as a sweep's values name its rows. It is an error if
    /// anything else overrides one of them.
    pub varied: Vec<String>,
    /// For each key of the `sets` that came from a file, the folder that its paths are relative to.
    pub folders: BTreeMap<String, PathBuf>,
    /// An HPCC topology file, in place of the scenario's topology.
    pub topology: Option<PathBuf>,
    /// A flow file, in place of all the scenario's loads.
    pub flows: Option<PathBuf>,
    /// A file of faults, in place of all the scenario's.
    pub faults: Option<PathBuf>,
    /// Assignments that hold only where nothing else sets their keys.
    pub defaults: Vec<String>,
    /// Whether the scenario may have no load, because clients will bring their own.
    pub allows_no_load: bool,
    /// Whether the scenario was resolved for an earlier version's run that this one is to do in its place. The settings
    /// that it lacks then have their defaults, and not the values that would repeat that version's run.
    pub is_carried_over: bool,
}

impl Request {
    /// Replaces the `schemes`. The plug-ins that were among them keep their labels.
    pub fn choose_schemes(&mut self, schemes: Vec<String>) {
        let earlier = std::mem::replace(&mut self.schemes, schemes);
        self.plugins.extend(earlier.into_iter().filter(|name| crate::plugins::is_path(name)));
    }

    /// What a scenario is called if it does not say.
    pub(crate) fn default_name(&self) -> String {
        let path = [&self.scenario, &self.flows, &self.topology].into_iter().flatten().next();
        let name = path.and_then(|path| path.file_prefix());
        name.map_or("scenario".into(), |name| name.to_string_lossy().into_owned())
    }
}
