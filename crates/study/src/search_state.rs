//! What a search publishes of itself in its output folder.

use std::fmt::Debug;
use std::io;
use std::path::Path;

use fabric_durable::Outputs;
use fabric_records::read_plain;
use serde::{Deserialize, Serialize};

use crate::reports::{PAGE, PAGE_OF_RUNS};

/// The kinds of search, each of which has its own files in a folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SearchKind {
    /// A search for advice.
    Advise,
    /// A search of each scheme's parameters.
    Tune,
    /// A search for the smallest buffer.
    Buffer,
}

/// What a search publishes in its folder.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SearchState {
    /// How many runs it may take, in words, for the pages that show its progress.
    #[serde(deserialize_with = "Option::deserialize")]
    pub(crate) budget: Option<String>,
    pub(crate) search: Option<SearchKind>,
    /// A hash of the question of the last search that began.
    pub(crate) question: Option<String>,
}

impl SearchKind {
    /// Reads the JSON of the answer in `dir`, unless that has changed since a search wrote it.
    pub fn read_answer(self, dir: &Path) -> io::Result<Vec<u8>> {
        let name = Path::new(self.files()[0]);
        let json = read_plain(&dir.join(name))?;
        if self.outputs(dir).has_changed(name, &json) {
            let remedy = "move it away, and give the same search again";
            return Err(io::Error::other(format!("it has changed since it was written; {remedy}")));
        }
        Ok(json)
    }

    /// The name of the page that plots the runs, once the search has its answer.
    pub fn page_of_runs(self) -> &'static str {
        if self == Self::Advise { PAGE_OF_RUNS } else { PAGE }
    }

    pub(crate) fn outputs(self, dir: &Path) -> Outputs {
        let owner = match self {
            Self::Advise => "advise",
            Self::Tune => "tune",
            Self::Buffer => "buffer",
        };
        Outputs::new(dir, owner).by_build(crate::BUILD)
    }

    /// The files of the answer. The first is the one that says that there is an answer.
    pub(crate) fn files(self) -> &'static [&'static str] {
        match self {
            Self::Advise => &["advice.json", "advised.toml"],
            Self::Tune => &["tuning.json", "tuned.toml"],
            Self::Buffer => &["buffer.json"],
        }
    }
}
