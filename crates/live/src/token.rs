//! The secret that a fabric's nodes and clients must know.

use std::fs::{self, File};
use std::io;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::layout::Layout;

/// Nothing slows down an attacker who guesses.
const MIN_LENGTH_BEYOND_LOOPBACK: usize = 16;

/// The file in a user's home that has the secret behind the tokens of their fabrics of several machines on loopback.
const USERS_TOKEN: &str = ".fabric-bench/loopback-token";

const REMEDY: &str =
    "such as `openssl rand -hex 16` makes; set FABRIC_BENCH_TOKEN, or give --token";

/// Checks the token that was `given` for a fabric of this `layout`, or else provides one.
pub(crate) fn choose(layout: &Layout, given: Option<&str>) -> Result<String> {
    ensure!(
        given.is_some_and(|token| token.len() >= MIN_LENGTH_BEYOND_LOOPBACK)
            || layout.machines.iter().all(IpAddr::is_loopback),
        "beyond loopback the fabric needs a token of {MIN_LENGTH_BEYOND_LOOPBACK} characters or more, \
         {REMEDY}"
    );
    match given {
        Some(token) => Ok(token.to_owned()),
        None if layout.machines.len() == 1 => Ok(draw()),
        None => of_user()
            .map(|secret| derive(&secret, layout))
            .with_context(|| format!("several machines need one token, {REMEDY}")),
    }
}

/// A client that is given one fabric's token must not get into the user's other fabrics with it.
fn derive(secret: &str, layout: &Layout) -> String {
    let addresses = String::from_iter(layout.machines.iter().map(|address| format!("{address} ")));
    let material = format!("{addresses}{} {secret}", layout.base_port);
    let key = blake3::derive_key("fabric-bench live loopback token 1", material.as_bytes());
    blake3::Hash::from(key).to_hex()[..32].to_owned()
}

fn draw() -> String {
    format!("{:032x}", u128::from_le_bytes(crate::random()))
}

/// Machines need one token before they have met. Those on loopback are all one computer, so they can
/// find it in their user's home.
fn of_user() -> Result<String> {
    let path = std::env::home_dir().context("this user has no home")?.join(USERS_TOKEN);
    read_or_draw(&path).with_context(|| format!("cannot keep one in {}", path.display()))
}

fn read_or_draw(path: &Path) -> io::Result<String> {
    let folder = fabric_durable::folder_of(path);
    fabric_durable::create_dir_all(folder)?;
    // Machines are often started at the same moment.
    let folder = File::open(folder)?;
    folder.lock()?;
    if !path.try_exists()? {
        fabric_durable::write_private(path, draw().as_bytes())?;
    }
    match fs::read_to_string(path)?.trim() {
        "" => Err(io::Error::other("the file is empty")),
        token => Ok(token.to_owned()),
    }
}
