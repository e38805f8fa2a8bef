//! What Python reads of a sweep, a search or a comparison of designs.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use fabric_bench::search::read_advice;
use fabric_bench::{Result, SweepHandle};
use fabric_study::SearchKind;
use fabric_study::earlier_estimates;
use fabric_study::stored::{StudyKind, read_page};
use pyo3::prelude::*;

use crate::failure::exception;

/// A folder's results at one moment, which no later command there changes.
#[derive(IntoPyObject)]
pub struct Study {
    /// The name of the file that has the answer.
    main_file: &'static str,
    files: BTreeMap<&'static str, Vec<u8>>,
    /// The report, or else why it cannot be read. An edited page does not put the figures in doubt.
    page: Option<Vec<u8>>,
    why_no_page: Option<String>,
    /// What the command printed, if that was kept.
    text: Option<String>,
    /// The file of the cluster that has the runs, if one does.
    cluster: Option<PathBuf>,
}

impl Study {
    fn read(dir: &Path, kind: StudyKind) -> Result<Self> {
        let files = kind.read_figures(dir)?;
        let (text, cluster) = match (kind, kind.printed(dir), SweepHandle::new(dir).status()) {
            (StudyKind::Search(SearchKind::Advise), ..) => (Some(read_advice(dir)?.text()), None),
            (_, Some(printed), _) => (Some(printed.text), printed.cluster),
            (StudyKind::Sweep, _, Ok(Some(status))) => (status.summary.clone(), status.cluster()),
            _ => (None, None),
        };
        let (text, page) = match kind.has_earlier_estimates(dir) {
            true => (Some(kind.text_of_earlier_estimates(dir)), Err(earlier_estimates::notice())),
            false => (text, read_page(dir).map_err(|error| error.to_string())),
        };
        let why_no_page = page.as_ref().err().cloned();
        Ok(Self { main_file: kind.main_file(), files, page: page.ok(), why_no_page, text, cluster })
    }
}

/// Reads the results of the latest command in `dir`, unless that compared only schemes.
#[pyfunction]
pub fn open_study(python: Python<'_>, dir: PathBuf) -> PyResult<Option<Study>> {
    let read = || StudyKind::latest_in(&dir).map(|kind| Study::read(&dir, kind)).transpose();
    python.detach(read).map_err(exception)
}
