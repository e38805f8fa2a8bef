//! The file `plan`, in this format and in earlier ones.
//!
//! Most of a plan is the model's own data, which only the build that wrote it can decode. That part
//! follows from the fabric's scenario, so another build works it out again. The rest is its
//! [`Essentials`], which every later build must be able to read.

mod earlier;

use std::fs;
use std::time::Duration as WallTime;

use anyhow::{Context, Result};
use fabric_model::units::Duration;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::checksum;
use crate::folder::{DIRECTORY, Folder};
use crate::layout::Layout;

/// Names the format of a fabric's folder. It changes with the [`Essentials`], and with the nodes' files.
const TAG: [u8; 8] = *b"folder 7";
/// These have the same plan. Their builds cannot read the bookmarks in event logs, and the first knows neither
/// of staged files nor of a load that is left out.
const TAGS_BEFORE: [[u8; 8]; 2] = [*b"folder 5", *b"folder 6"];

/// What a plan holds that does not follow from its scenario.
#[derive(Serialize, Deserialize)]
pub(crate) struct Essentials {
    pub id: u128,
    pub is_id_agreed: bool,
    pub pace: Duration,
    pub silence: WallTime,
    pub layout: Layout,
    pub token: Option<String>,
}

/// The formats that the files in a node's folder may have.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum NodeFormat {
    /// That of the first release, commit 9a084fb.
    First,
    /// That of the second release, commit 95afe40e.
    Second,
    /// That of folders 4 to 7.
    Current,
}

#[derive(Serialize, Deserialize)]
struct PlanFile<'a> {
    tag: [u8; 8],
    essentials: Essentials,
    build: &'a str,
    /// The whole plan, as that build encodes it.
    plan: &'a [u8],
}

/// Returns the contents of the file for a `plan` that this `build` has made.
pub(crate) fn encode(essentials: Essentials, build: &str, plan: &impl Serialize) -> Vec<u8> {
    let plan = &postcard::to_stdvec(plan).expect("it is plain data");
    checksum::encode(&PlanFile { tag: TAG, essentials, build, plan })
}

fn decode(body: &[u8]) -> Option<PlanFile<'_>> {
    (body.starts_with(&TAG) || TAGS_BEFORE.iter().any(|tag| body.starts_with(tag)))
        .then(|| postcard::from_bytes(body).ok())?
}

/// Returns the plan in the `body` of the file, if this `build` has made it. A build names only the model, so
/// the folder's format must be the same too.
pub(crate) fn plan_of_build<T: DeserializeOwned>(body: &[u8], build: &str) -> Option<T> {
    let file = decode(body).filter(|file| file.tag == TAG && file.build == build)?;
    postcard::from_bytes(file.plan).ok()
}

/// Returns what any build can read of the `body` of the file in `folder`.
pub(crate) fn essentials(body: &[u8], folder: &Folder) -> Result<(Essentials, NodeFormat)> {
    if let Some(file) = decode(body) {
        return Ok((earlier::mend(file.essentials), NodeFormat::Current));
    }
    let directory = fs::read(folder.path(DIRECTORY)).context("its `fabric.json` cannot be read")?;
    earlier::read(body, &directory)
}
