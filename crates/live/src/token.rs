//! The secret that a fabric's nodes and clients must know.

use std::net::IpAddr;

use anyhow::{Result, ensure};

use crate::layout::Layout;

/// Nothing slows down an attacker who guesses.
const MIN_LENGTH_BEYOND_LOOPBACK: usize = 16;

const REMEDY: &str =
    "such as `openssl rand -hex 16` makes; set FABRIC_BENCH_TOKEN, or give --token";

/// Checks the token that was `given` for a fabric of this `layout`, or else draws one. It returns `None`
/// for several machines, since each would draw another.
pub(crate) fn choose(layout: &Layout, given: Option<&str>) -> Result<Option<String>> {
    ensure!(given != Some(""), "--token must not be empty");
    ensure!(
        given.is_some_and(|token| token.len() >= MIN_LENGTH_BEYOND_LOOPBACK)
            || layout.machines.iter().all(IpAddr::is_loopback),
        "beyond loopback the fabric needs a token of {MIN_LENGTH_BEYOND_LOOPBACK} characters or more, \
         {REMEDY}"
    );
    let draw = || format!("{:032x}", u128::from_le_bytes(crate::random()));
    Ok(given.map(str::to_owned).or_else(|| (layout.machines.len() == 1).then(draw)))
}

/// Refuses a fabric that has no `token`.
pub(crate) fn require(token: Option<&str>) -> Result<()> {
    ensure!(token.is_some(), "several machines need one token for all, {REMEDY}");
    Ok(())
}
