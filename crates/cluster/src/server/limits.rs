//! What a server refuses, whoever asks.

use fabric_study::{BUILD, MEASURING};

use crate::RunResult;
use crate::api::{MAX_TEXT_BYTES, PROTOCOL};
use crate::bundle::is_plain_name;
use crate::error::{Kind, Result};

const MAX_NAME_BYTES: usize = 200;

/// All that servers must have in common to work together.
pub(super) fn identity() -> String {
    format!("{BUILD} (measuring {MEASURING}, protocol {PROTOCOL})")
}

pub(super) fn check_build(build: &str) -> Result<()> {
    check_same(build == BUILD, format_args!("is build {build}"))
}

pub(super) fn check_measuring(measuring: &str) -> Result<()> {
    check_same(measuring == MEASURING, format_args!("measures runs with other code ({measuring})"))
}

pub(super) fn check_protocol(protocol: &str) -> Result<()> {
    check_same(protocol.parse() == Ok(PROTOCOL), format_args!("speaks protocol {protocol}"))
}

fn check_same(is_same: bool, difference: std::fmt::Arguments<'_>) -> Result<()> {
    if is_same {
        return Ok(());
    }
    Err(Kind::OtherBuild.because(format!(
        "this {difference}, and the cluster runs {}; use the same fabric-bench as its servers",
        identity()
    )))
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
