//! What a server refuses, whoever asks.

use crate::RunResult;
use crate::api::MAX_TEXT_BYTES;
use crate::bundle::is_plain_name;
use crate::error::{Kind, Result};

const MAX_NAME_BYTES: usize = 200;

pub(super) fn check_build(build: &str) -> Result<()> {
    let ours = fabric_study::BUILD;
    if build == ours {
        return Ok(());
    }
    let problem = format!("this is build {build}, and the cluster runs {ours}; use the same one");
    Err(Kind::OtherBuild.because(problem))
}

pub(super) fn check_result(result: &RunResult) -> Result<()> {
    if !result.measured.is_result() {
        return Err(Kind::Invalid.because("an interrupted run is not a result"));
    }
    check_plain(&result.measured.summary.scheme)?;
    check_name(&result.measured.summary.scenario)?;
    check_limit("bytes in a summary", json_bytes(result), MAX_TEXT_BYTES)
}

/// Schemes and inputs give their names to folders and files on other people's machines.
pub(super) fn check_plain(name: &str) -> Result<()> {
    let refusal = || Kind::Invalid.because(format!("`{name}` is not a plain name"));
    is_plain_name(name).then_some(()).ok_or_else(refusal)
}

pub(super) fn check_name(name: &str) -> Result<()> {
    check_limit("bytes in a name", name.len(), MAX_NAME_BYTES)
}

pub(super) fn check_limit(what: &str, count: usize, most: usize) -> Result<()> {
    if count > most {
        return Err(Kind::TooLarge.because(format!("there are {count} {what}; the most is {most}")));
    }
    Ok(())
}

pub(super) fn json_bytes(value: &impl serde::Serialize) -> usize {
    serde_json::to_vec(value).expect("it is plain data").len()
}
