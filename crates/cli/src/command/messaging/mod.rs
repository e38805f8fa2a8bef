//! `send` and `recv`: the clients of a live fabric.

mod closed_output;
pub mod recv;
pub mod send;

use std::io::{self, ErrorKind};
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, fs};

use fabric_live::{Folder, NodeStatus, Plan};
use fabric_messaging::client::Nic;
use fabric_model::ids::NodeId;
use serde_json::Value;

use crate::exit::{Failure, eprint_line};

const LOOK_UP_EVERY: Duration = Duration::from_millis(100);
/// How often a client looks whether its NIC is waiting for another node.
const HOLD_UP_PERIOD: Duration = Duration::from_secs(3);

/// Which NIC to talk to.
#[derive(clap::Args)]
pub struct NicArgs {
    /// The live fabric's folder, which has the NIC's address and the token
    #[arg(long, requires = "host", required_unless_present = "to_nic")]
    dir: Option<PathBuf>,
    /// The host to act as, by its id or its name
    #[arg(long, value_name = "HOST", requires = "dir")]
    host: Option<String>,
    /// The NIC's address for clients, instead of --dir and --host
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["dir", "host"])]
    to_nic: Option<String>,
    /// The fabric's token, which --to-nic needs (default: that in DIR/fabric.json, or else FABRIC_BENCH_TOKEN)
    #[arg(long)]
    token: Option<String>,
    /// How long to keep trying whenever the NIC cannot be reached
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u64,
}

impl NicArgs {
    fn find(&self) -> Result<Nic, Failure> {
        let (name, token, fabric_id, host) = match self.dir.as_ref().zip(self.host.as_ref()) {
            Some((dir, host)) => {
                let found = self.look_up_once_founded(dir, host)?;
                let (dir, id) = (dir.clone(), NodeId(found.id));
                _ = std::thread::Builder::new().spawn(move || report_hold_ups(&dir, id));
                (found.address, found.token, found.fabric_id, Some(found.id))
            }
            None => (self.to_nic.clone().unwrap_or_default(), None, None, None),
        };
        let address = name.to_socket_addrs().ok().and_then(|mut all| all.next());
        let address = address.ok_or_else(|| {
            Failure::bad_input(format!("`{name}` is not an address such as 127.0.0.1:7000"))
        })?;
        let patience = Duration::from_secs(self.wait);
        // The variable may be set for a cluster or for another fabric.
        let token = self.token.clone().or(token).or_else(|| env::var("FABRIC_BENCH_TOKEN").ok());
        Ok(Nic { address, token, fabric_id, host, patience })
    }

    /// Waits until the fabric has an id, without which any other at its address would pass for it.
    fn look_up_once_founded(&self, dir: &Path, host: &str) -> Result<ListedHost, Failure> {
        let started = Instant::now();
        if !look_up(dir, host)?.is_founded {
            // Even a client that does not wait must ask once.
            let patience = Duration::from_secs(self.wait.max(1));
            Folder::at(dir)
                .and_then(|folder| fabric_live::learn_id(&folder, fabric_study::BUILD, patience))
                .map_err(|error| Failure::incomplete(format!("{error:#}")))?;
        }
        loop {
            let found = look_up(dir, host)?;
            if found.is_founded {
                return Ok(found);
            }
            if started.elapsed().as_secs() >= self.wait {
                return Err(Failure::incomplete(format!(
                    "the fabric in {} has no id, since that machine has not yet met the others. \
                     Every machine needs the same scenario, options and token",
                    dir.display()
                )));
            }
            std::thread::sleep(LOOK_UP_EVERY);
        }
    }

    /// Returns the id of a `host` that is given by its id or its name.
    fn id_of(&self, host: &str) -> Result<u32, Failure> {
        match (host.parse(), &self.dir) {
            (Ok(id), _) => Ok(id),
            (Err(_), Some(dir)) => Ok(look_up(dir, host)?.id),
            (Err(_), None) => Err(Failure::bad_input(format!(
                "`{host}` is not a host's id, and names are known only with --dir"
            ))),
        }
    }
}

/// Says whom the NIC of `host` waits for, whenever that changes. Only its own machine's folder shows that.
fn report_hold_ups(dir: &Path, host: NodeId) -> anyhow::Result<()> {
    std::thread::sleep(HOLD_UP_PERIOD);
    let folder = Folder::at(dir)?;
    let (plan, mut reported) = (Plan::read(&folder, fabric_study::BUILD)?, None);
    loop {
        let hold_up = NodeStatus::of(&folder, &plan, host).hold_up(&plan);
        if let Some(reason) = hold_up.as_ref().filter(|_| hold_up != reported) {
            eprint_line(format_args!("warning: {} {reason}; see `live status`", plan.name(host)));
        }
        reported = hold_up;
        std::thread::sleep(HOLD_UP_PERIOD);
    }
}

/// What a fabric's folder says about one host.
struct ListedHost {
    id: u32,
    /// Its address for clients.
    address: String,
    /// The fabric's token.
    token: Option<String>,
    /// The folders of earlier versions do not give it.
    fabric_id: Option<u128>,
    /// False while the fabric's machines have yet to agree on its id.
    is_founded: bool,
}

/// Finds a `host` by its id or its name in the fabric's folder `dir`.
fn look_up(dir: &Path, host: &str) -> Result<ListedHost, Failure> {
    let path = &dir.join("fabric.json");
    let fabric = fs::read(path).and_then(|bytes| Ok(serde_json::from_slice::<Value>(&bytes)?));
    let fabric = fabric.map_err(|error| bad_file(path, &error))?;
    let nodes = || fabric["nodes"].as_array().into_iter().flatten();
    let node = nodes().find(|node| node["name"] == host).or_else(|| {
        // `host-N` stands for the id N, unless the topology has names of its own.
        let number = host.strip_prefix("host-").filter(|_| fabric["has_given_names"] != true);
        let id = number.unwrap_or(host).parse::<u32>().ok()?;
        nodes().find(|node| node["id"] == id)
    });
    let listed = node.and_then(|node| {
        Some(ListedHost {
            id: node["id"].as_u64()?.try_into().ok()?,
            address: node["client"].as_str()?.to_owned(),
            token: fabric["token"].as_str().map(str::to_owned),
            fabric_id: fabric["id"].as_str().and_then(|id| u128::from_str_radix(id, 16).ok()),
            is_founded: fabric.get("id") != Some(&Value::Null),
        })
    });
    listed.ok_or_else(|| Failure::bad_input(format!("{} has no host {host}", path.display())))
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
