//! A folder's stored reports, checked against their hashes and the runs that are there.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use fabric_measure::phrases::counted;
use fabric_records::read_plain;
use fabric_study::{Key, reports};
use jiff::Timestamp;

use super::indexed_run::changed;

pub struct StoredReports {
    written: Vec<Option<Timestamp>>,
    /// The page or the verdict, if it is not what was written.
    pub damaged: Option<&'static str>,
    /// The runs that had a result when a sweep on this machine gave its answer.
    runs: Vec<Key>,
}

impl StoredReports {
    /// Reads those in `dir`, unless they are the `earlier` ones. Only a sweep that `is_local` has its runs there.
    pub fn read(dir: &Path, is_local: bool, earlier: Option<&Arc<Self>>) -> Arc<Self> {
        let names = reports::of_verdict_in(dir);
        let written =
            names.iter().chain(&["state.json"]).map(|name| changed(&dir.join(name))).collect();
        if let Some(earlier) = earlier.filter(|it| it.written == written && it.damaged.is_none()) {
            return earlier.clone();
        }
        let is_damaged = |name: &&str| {
            read_plain(&dir.join(name))
                .is_ok_and(|it| reports::in_folder(dir).has_changed(Path::new(name), &it))
        };
        let rows = is_local.then(|| reports::runs_in_table(dir)).flatten().unwrap_or_default();
        let runs = rows.iter().filter(|row| row.has_digest).filter_map(|row| row.key).collect();
        Arc::new(Self { written, damaged: names.iter().copied().find(is_damaged), runs })
    }

    /// Says why they give no answer for a folder with the runs that are `present`, if they do not.
    pub fn objection(&self, present: &HashSet<Key>) -> Option<String> {
        let missing = self.runs.iter().filter(|key| !present.contains(key)).count() as u64;
        let problem = match (self.damaged, missing) {
            (Some(name), _) => format!("Its {name} has been damaged or edited, so move it away."),
            (None, 0) => return None,
            (None, _) => format!(
                "The answer is out of date, because of {} removed since.",
                counted(missing, "run")
            ),
        };
        Some(format!("{problem} Repeating its command makes it again."))
    }
}
