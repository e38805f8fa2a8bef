//! The pages, tables and verdicts in an output folder. They can all be made again from runs, so
//! any command may replace those of another.
//!
//! A command may be killed at any moment, and an earlier command's reports would then be taken for
//! those of its runs. So it removes the reports that it is to replace before its first run.
//! A sweep or a search on a cluster waits with that until the cluster has accepted its runs,
//! because the earlier table may be all that this machine has of the runs before them.

use std::path::Path;

use fabric_durable::Outputs;
use fabric_records::read_plain;
use fabric_verdict::Scope;
use serde::Deserialize;

/// The page of a comparison, a sweep or a search.
pub const PAGE: &str = "report.html";
/// The verdict of a comparison.
pub const VERDICT: &str = "verdict.json";
/// The verdict on several designs, each of which has a comparison in a folder beside it.
pub const DESIGNS: &str = "designs.json";
/// The page of a search's runs, if the search has another for its answer.
pub(crate) const PAGE_OF_RUNS: &str = "runs.html";
pub(crate) const TABLE_AS_CSV: &str = "sweep.csv";
pub(crate) const TABLE_AS_PARQUET: &str = "sweep.parquet";
pub(crate) const VERDICTS_OF_SWEEP: &str = "verdicts.json";

/// What a comparison writes after its runs.
pub const OF_COMPARISON: &[&str] = &[VERDICT, PAGE];
/// What a sweep may write after its runs. A search that is cut short writes no others.
pub(crate) const OF_SWEEP: &[&str] = &[TABLE_AS_CSV, TABLE_AS_PARQUET, PAGE, VERDICTS_OF_SWEEP];

/// What the `verdict.json` in `dir` judged. It is `None` if that file is missing or unreadable, or is of
/// an earlier version, which did not say.
pub fn stored_scope(dir: &Path) -> Option<Scope> {
    #[derive(Deserialize)]
    struct Stored {
        scope: Scope,
    }
    let json = read_plain(&dir.join(VERDICT)).ok()?;
    serde_json::from_slice::<Stored>(&json).ok().map(|it| it.scope)
}

/// The reports in `dir`.
pub fn in_folder(dir: &Path) -> Outputs {
    Outputs::new(dir, "report").recognising(|start| {
        let is_page =
            start.starts_with("<!DOCTYPE html>") && start.contains(" · fabric-bench</title>");
        is_page || (start.starts_with("{\n  \"sentences\": [") && start.contains("\"standings\":"))
    })
}
