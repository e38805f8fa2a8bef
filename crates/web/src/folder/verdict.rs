//! A comparison's stored verdict, checked against the runs that are there.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use fabric_measure::phrases::counted;
use fabric_study::reports;
use fabric_verdict::{JUDGING, RunIdentity, Scope};
use jiff::Timestamp;

/// The identity of each run below the served folder, by the run's id.
pub type Identities<'a> = BTreeMap<&'a str, RunIdentity<'a>>;

/// The `verdict.json` or the `designs.json` of a folder.
pub struct StoredVerdict {
    written: Timestamp,
    /// `None` if the file does not say what it judged.
    scope: Option<Arc<Scope>>,
    /// How many of its runs have changed since.
    changes: usize,
    is_on_designs: bool,
}

impl StoredVerdict {
    /// Checks the verdict that was `written` in `dir`, whose id is `id`. The file is not read again if
    /// it is the `earlier` one.
    pub fn check(
        dir: &Path,
        id: &str,
        written: Timestamp,
        earlier: Option<&Self>,
        identities: &Identities<'_>,
    ) -> Self {
        let known = earlier.filter(|it| it.written == written).and_then(|it| it.scope.clone());
        let scope = known.or_else(|| reports::stored_scope(dir).map(Arc::new));
        let prefix = prefix_of(id);
        let below = (identities.range(prefix.as_str()..))
            .map_while(|(run, &identity)| Some((run.strip_prefix(&prefix)?, identity)));
        let changes = scope.as_ref().map_or(0, |scope| scope.changes(below));
        Self {
            written,
            scope,
            changes,
            is_on_designs: reports::of_verdict_in(dir) == reports::OF_DESIGNS,
        }
    }

    /// What it judged, unless that is out of date or unknown, or other code judged it.
    pub fn current_scope(&self) -> Option<&Scope> {
        self.scope
            .as_deref()
            .filter(|it| self.changes == 0 && it.judging.as_deref() == Some(JUDGING))
    }

    pub fn run_count(&self) -> usize {
        self.scope.as_ref().map_or(0, |scope| scope.runs.len())
    }

    pub fn is_out_of_date(&self) -> bool {
        self.changes > 0
    }

    /// What a reader must be told if it is not known to be current.
    pub fn caveat(&self) -> Option<String> {
        let problem = match (&self.scope, self.changes) {
            _ if self.current_scope().is_some() => return None,
            (Some(_), 0) => "Another build gave this verdict by its own rules, so each run is marked by its own requirements.".to_owned(),
            (Some(_), changes) => format!(
                "The verdict is out of date, because of {} added, changed or removed since.",
                counted(changes as u64, "run")
            ),
            (None, _) => "The verdict does not say which runs and requirements it judged, so each \
                          run is marked by its own requirements."
                .to_owned(),
        };
        let remedy = match self.is_on_designs {
            true => "Its `run` command with --resume",
            false => "`fabric-bench report` on its folder",
        };
        Some(format!("{problem} {remedy} makes it again."))
    }
}

/// How the ids of all that is below the folder with this `id` begin.
pub fn prefix_of(id: &str) -> String {
    if id == "." { String::new() } else { format!("{id}/") }
}
