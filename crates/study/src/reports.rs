//! The pages, tables and verdicts in an output folder. They can all be made again from runs, so
//! any command may replace those of another, unless another build wrote them. Only a comparison of designs has its folder to itself.
//!
//! A command may be killed at any moment, and an earlier command's reports would then be taken for
//! those of its runs. So it removes the reports that it is to replace before its first run.
//! A sweep or a search on a cluster waits with that until the cluster has accepted its runs,
//! because the earlier table may be all that this machine has of the runs before them.

use std::io::Cursor;
use std::path::Path;

use fabric_durable::Outputs;
use fabric_records::read_plain;
use fabric_verdict::Scope;
use serde::Deserialize;

use crate::error::At;
use crate::{BUILD, Error, Key, files};

/// The page of a comparison, a sweep or a search.
pub const PAGE: &str = "report.html";
/// The verdict of a comparison.
pub const VERDICT: &str = "verdict.json";
/// The verdict on several designs, each of which has a comparison in a folder beside it.
pub const DESIGNS: &str = "designs.json";
/// Names the folders of those designs, from before their first run.
const PLANNED_DESIGNS: &str = ".fabric-bench-designs";
/// The page of a search's runs, if the search has another for its answer.
pub(crate) const PAGE_OF_RUNS: &str = "runs.html";
pub(crate) const TABLE_AS_CSV: &str = "sweep.csv";
pub(crate) const TABLE_AS_PARQUET: &str = "sweep.parquet";
pub(crate) const VERDICTS_OF_SWEEP: &str = "verdicts.json";

/// What a comparison writes after its runs.
pub const OF_COMPARISON: &[&str] = &[VERDICT, PAGE];
/// What a comparison of designs writes beside the designs' folders.
pub const OF_DESIGNS: &[&str] = &[DESIGNS, PAGE];
/// What a sweep may write after its runs. A search that is cut short writes no others.
pub(crate) const OF_SWEEP: &[&str] = &[TABLE_AS_CSV, TABLE_AS_PARQUET, PAGE, VERDICTS_OF_SWEEP];

/// The names of the verdict in `dir` and of its page.
pub fn of_verdict_in(dir: &Path) -> &'static [&'static str] {
    if dir.join(DESIGNS).exists() { OF_DESIGNS } else { OF_COMPARISON }
}

/// Notes that `dir` is to compare the designs in the folders with these `names`.
pub fn plan_designs(dir: &Path, names: &[&str]) -> Result<(), Error> {
    fabric_durable::create_dir_all(dir).at(dir)?;
    files::write_json(&dir.join(PLANNED_DESIGNS), &names)
}

/// The names that [`plan_designs`] last noted in `dir`.
pub fn planned_designs(dir: &Path) -> Vec<String> {
    files::read_json(&dir.join(PLANNED_DESIGNS)).ok().flatten().unwrap_or_default()
}

/// Whether `dir` compares designs, even if their command was stopped or their verdict has been withdrawn. Any other
/// report there would be about only one of them.
pub fn compares_designs(dir: &Path) -> bool {
    dir.join(DESIGNS).exists() || planned_designs(dir).iter().any(|name| dir.join(name).exists())
}

/// Refuses an output folder that [compares designs](compares_designs).
pub fn ensure_not_of_designs(dir: &Path) -> Result<(), Error> {
    if compares_designs(dir) {
        return Err(Error::Refused(format!(
            "{} compares designs; name them all again, or give another --out",
            dir.display()
        )));
    }
    Ok(())
}

/// Whether a comparison came after any sweep or search in `dir`. Each replaces only the other's page.
pub fn is_comparison_latest(dir: &Path) -> bool {
    dir.join(VERDICT).exists()
        && read_plain(&dir.join(PAGE))
            .is_ok_and(|page| fabric_report::is_page_of_comparison(&String::from_utf8_lossy(&page)))
}

/// What the verdict in `dir` judged. It is `None` if that file is missing or unreadable, or is of
/// an earlier version, which did not say.
pub fn stored_scope(dir: &Path) -> Option<Scope> {
    #[derive(Deserialize)]
    struct Stored {
        scope: Scope,
    }
    #[derive(Deserialize)]
    struct Design {
        name: String,
        verdict: Stored,
    }
    #[derive(Deserialize)]
    struct Designs {
        designs: Vec<Design>,
    }
    let file = of_verdict_in(dir)[0];
    let json = read_plain(&dir.join(file)).ok()?;
    if file == VERDICT {
        return serde_json::from_slice::<Stored>(&json).ok().map(|it| it.scope);
    }
    let designs = serde_json::from_slice::<Designs>(&json).ok()?.designs;
    Scope::of_folders(designs.into_iter().map(|design| (design.name, design.verdict.scope)))
}

/// A row of a sweep's table.
pub struct TabledRun {
    /// The key of its job, unless the row is damaged.
    pub key: Option<Key>,
    /// Whether it has a result.
    pub has_digest: bool,
}

/// The rows of the sweep's table in `dir`, if that can be read.
pub fn runs_in_table(dir: &Path) -> Option<Vec<TabledRun>> {
    let mut table =
        csv::Reader::from_reader(Cursor::new(read_plain(&dir.join(TABLE_AS_CSV)).ok()?));
    let names = table.headers().ok()?;
    let [run, digest] =
        ["run", "digest"].map(|column| names.iter().position(|name| name == column));
    let rows = table.records().map(Result::unwrap_or_default).map(|row| TabledRun {
        key: run.and_then(|at| Key::from_hex(row.get(at)?).ok()),
        has_digest: digest.and_then(|at| row.get(at)).is_some_and(|it| !it.is_empty()),
    });
    Some(rows.collect())
}

/// The reports in `dir`.
pub fn in_folder(dir: &Path) -> Outputs {
    Outputs::new(dir, "report").by_build(BUILD).recognising(|start| {
        let is_page =
            start.starts_with("<!DOCTYPE html>") && start.contains(" · fabric-bench</title>");
        is_page || (start.starts_with("{\n  \"sentences\": [") && start.contains("\"standings\":"))
    })
}
