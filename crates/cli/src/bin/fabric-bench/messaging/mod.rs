//! `send` and `recv`: the clients of a live fabric.

pub mod recv;
pub mod send;

use std::fs;
use std::io::{self, ErrorKind};
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use fabric_messaging::client::Nic;
use serde_json::Value;

use crate::exit::Failure;

/// Which NIC to talk to.
#[derive(clap::Args)]
pub struct NicArgs {
    /// The live fabric's folder, which has the NIC's address and the token
    #[arg(long, requires = "host", required_unless_present = "to_nic")]
    dir: Option<PathBuf>,
    /// The host to act as
    #[arg(long, value_name = "N", requires = "dir")]
    host: Option<u32>,
    /// The NIC's address for clients, instead of --dir and --host
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["dir", "host"])]
    to_nic: Option<String>,
    /// The fabric's token, if it has one
    #[arg(long, env = "FABRIC_BENCH_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// How long to keep trying whenever the NIC cannot be reached
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u64,
}

impl NicArgs {
    fn find(&self) -> Result<Nic, Failure> {
        let (name, token) = match self.dir.as_ref().zip(self.host) {
            Some((dir, host)) => look_up(&dir.join("fabric.json"), host)?,
            None => (self.to_nic.clone().unwrap_or_default(), None),
        };
        let address = name.to_socket_addrs().ok().and_then(|mut all| all.next());
        let address = address.ok_or_else(|| {
            Failure::bad_input(format!("`{name}` is not an address such as 127.0.0.1:7000"))
        })?;
        let patience = Duration::from_secs(self.wait);
        Ok(Nic { address, token: self.token.clone().or(token), patience })
    }
}

/// A host's address for clients, and the fabric's token.
fn look_up(path: &Path, host: u32) -> Result<(String, Option<String>), Failure> {
    let fabric = fs::read(path).and_then(|bytes| Ok(serde_json::from_slice::<Value>(&bytes)?));
    let fabric = fabric.map_err(|error| bad_file(path, &error))?;
    let node = fabric["nodes"].as_array().into_iter().flatten().find(|node| node["id"] == host);
    let address = node.and_then(|node| node["client"].as_str());
    let address = address
        .ok_or_else(|| Failure::bad_input(format!("{} has no host {host}", path.display())))?;
    Ok((address.to_owned(), fabric["token"].as_str().map(str::to_owned)))
}

fn bad_file(path: &Path, error: &io::Error) -> Failure {
    Failure::bad_input(format!("{}: {error}", path.display()))
}

/// `if_lost` says how to carry on once the NIC is back.
fn nic_failure(nic: &Nic, error: &io::Error, if_lost: &str) -> Failure {
    let address = nic.address;
    if error.kind() == ErrorKind::InvalidData {
        return Failure::bad_input(format!("the NIC at {address}: {error}"));
    }
    Failure::incomplete(format!("cannot reach the NIC at {address}: {error}. {if_lost}"))
}
