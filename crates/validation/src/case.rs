//! A case: a folder with a topology, flows, and the reference simulator's results for some schemes.

use std::path::{Path, PathBuf};

use fabric_scenario::{Request, Scenario};

use crate::Error;
use crate::reference::plain_or_gzipped;

const PROFILE: &str = "hpcc-ns3";

pub(crate) struct Case {
    pub name: String,
    pub dir: PathBuf,
    /// Its labels are the schemes that have results.
    pub scenario: Scenario,
}

impl Case {
    /// The plan's folder if it is a case, and otherwise the cases in it, by name.
    pub fn find(plan: &Plan) -> Result<Vec<Self>, Error> {
        let mut dirs = vec![plan.folder.clone()];
        if schemes_in(&plan.folder)?.is_empty() {
            dirs = entries(&plan.folder)?.into_iter().filter(|path| path.is_dir()).collect();
        }
        let mut cases = Vec::new();
        for dir in dirs {
            let mut schemes = schemes_in(&dir)?;
            schemes.retain(|scheme| plan.schemes.is_empty() || plan.schemes.contains(scheme));
            if !schemes.is_empty() {
                cases.push(Self::open(dir, schemes, plan)?);
            }
        }
        let has = |scheme| cases.iter().any(|case| case.scenario.labels().contains(scheme));
        if let Some(scheme) = plan.schemes.iter().find(|scheme| !has(scheme)) {
            return Err(Error::about(&plan.folder, format!("no case has results for `{scheme}`")));
        }
        if cases.is_empty() {
            let problem = "there is no case here; a case is a folder with topology.txt, flows.txt, \
                           <scheme>.json and <scheme>.fct.csv";
            return Err(Error::about(&plan.folder, problem));
        }
        Ok(cases)
    }

    fn open(dir: PathBuf, schemes: Vec<String>, plan: &Plan) -> Result<Self, Error> {
        let scenario = Scenario::load(&Request {
            schemes,
            profile: Some(PROFILE.to_owned()),
            sets: plan.sets.clone(),
            topology: Some(plain_or_gzipped(&dir, "topology.txt")?),
            flows: Some(plain_or_gzipped(&dir, "flows.txt")?),
            ..Request::default()
        })?;
        let whole_path = dir.canonicalize().map_err(|error| Error::about(&dir, error))?;
        let name = whole_path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Self { name, dir, scenario })
    }
}

/// The schemes that have completion times in `dir`, or a summary beside a topology. One that has
/// only half its files is thus reported, not passed over.
fn schemes_in(dir: &Path) -> Result<Vec<String>, Error> {
    let has_topology = plain_or_gzipped(dir, "topology.txt")?.exists();
    let scheme_of = |path: &PathBuf| {
        let name = path.file_name()?.to_str()?.trim_end_matches(".gz");
        let summarised = name.strip_suffix(".json").filter(|_| has_topology);
        name.strip_suffix(".fct.csv").or(summarised).map(str::to_owned)
    };
    let mut schemes: Vec<_> = entries(dir)?.iter().filter_map(scheme_of).collect();
    schemes.dedup();
    Ok(schemes)
}

pub(crate) fn entries(dir: &Path) -> Result<Vec<PathBuf>, Error> {
    let listed = dir.read_dir().and_then(|list| list.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<_> = listed.map_err(|error| Error::about(dir, error))?;
    paths.sort();
    Ok(paths)
}

/// What to compare.
#[derive(Debug, Clone, Default)]
pub struct Plan {
    /// A case, or a folder of them.
    pub folder: PathBuf,
    /// Only these schemes; if there are none, all that have reference results.
    pub schemes: Vec<String>,
    /// Assignments over the profile, to see what one of its conventions is worth.
    pub sets: Vec<String>,
    /// The most runs at once; 0 is one for each core.
    pub threads: usize,
}
