//! The file `plan`, in this format and in earlier ones.
//!
//! Most of a plan is the model's own data, which only the build that wrote it can decode. That part
//! follows from the fabric's scenario, so another build works it out again. The rest is its
//! [`Essentials`], which every later build must be able to read.

use std::time::Duration as WallTime;

use fabric_model::units::Duration;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::checksum;
use crate::layout::Layout;

/// Names the format of a fabric's folder. It changes with the [`Essentials`], and with the nodes' files.
const TAG: [u8; 8] = *b"folder 5";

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
    /// That of commit 95afe40e, whose folders had no number.
    Unnumbered,
    /// That of folders 4 and 5.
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
    body.starts_with(&TAG).then(|| postcard::from_bytes(body).ok())?
}

/// Returns the plan in the `body` of the file, if this `build` has made it.
pub(crate) fn plan_of_build<T: DeserializeOwned>(body: &[u8], build: &str) -> Option<T> {
    postcard::from_bytes(decode(body).filter(|file| file.build == build)?.plan).ok()
}

/// Returns what any build can read of the `body` of the file, for a fabric of so many `nodes`.
pub(crate) fn essentials(body: &[u8], nodes: usize) -> Option<(Essentials, NodeFormat)> {
    if let Some(file) = decode(body) {
        return Some((file.essentials, NodeFormat::Current));
    }
    // Folder 4 began with the id and whether it was agreed, and ended with `has_load` and its number.
    if let [body @ .., 0 | 1, 4] = body
        && let Ok(((id, is_id_agreed), rest)) = postcard::take_from_bytes(body)
        && let Some(ending) = Ending::find(rest, nodes)
    {
        return Some((ending.with_id(id, is_id_agreed), NodeFormat::Current));
    }
    let (id, rest) = postcard::take_from_bytes(body).ok()?;
    Some((Ending::find(rest, nodes)?.with_id(id, true), NodeFormat::Unnumbered))
}

/// The fields that followed the model's data in the plans before folder 5.
#[derive(Deserialize)]
struct Ending {
    _step: Duration,
    pace: Duration,
    silence: WallTime,
    layout: Layout,
    token: Option<String>,
    _client_tag: u32,
}

impl Ending {
    /// Nothing says where the model's data ends. So this takes the longest end of `bytes` that is
    /// exactly these fields, with a machine for each of so many `nodes`.
    fn find(bytes: &[u8], nodes: usize) -> Option<Self> {
        (0..bytes.len()).find_map(|start| {
            let (ending, rest) = postcard::take_from_bytes::<Self>(&bytes[start..]).ok()?;
            let Layout { machines, this_machine, homes, .. } = &ending.layout;
            let is_placed = homes.iter().chain([this_machine]).all(|&it| it < machines.len());
            (rest.is_empty() && homes.len() == nodes && is_placed).then_some(ending)
        })
    }

    fn with_id(self, id: u128, is_id_agreed: bool) -> Essentials {
        let Self { pace, silence, layout, token, .. } = self;
        Essentials { id, is_id_agreed, pace, silence, layout, token }
    }
}
