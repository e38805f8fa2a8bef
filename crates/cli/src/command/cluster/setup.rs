//! `fabric-bench cluster setup`, `init`, `add-server`, `remove-server` and `change-token`.

use std::path::{Path, PathBuf};

use fabric_cluster::resize::NewServer;
use fabric_cluster::setup::{DEFAULT_COPIES, DEFAULT_PORT, KeyPair, Setup, TeamEtcd, cluster_file};

use super::USUAL_DIR;
use crate::exit::{Failure, Outcome, eprint_line, print_line};

#[derive(clap::Args)]
pub struct Args {
    /// The names or addresses of the servers' machines: 3 to 9
    #[arg(long, value_name = "A,B,C", value_delimiter = ',', required = true)]
    servers: Vec<String>,
    /// Where to write the files
    #[arg(long, value_name = "DIR", default_value = USUAL_DIR)]
    dir: PathBuf,
    /// The API's port. etcd takes the next two
    #[arg(long, default_value_t = DEFAULT_PORT)]
    port: u16,
    /// How many servers hold each result
    #[arg(long, value_name = "N", default_value_t = DEFAULT_COPIES)]
    copies: usize,
    /// The client URLs of an etcd that you have, instead of a member on each server
    // Off by default, so that the servers run etcd and look after its disks themselves. Use it if
    // the team already runs an etcd and will do that. No gain was measured. See docs/cluster.md,
    // and journal/bugs/teams-etcd-from-backup-loses-and-revives-results.md for what a restore does.
    #[arg(long, value_name = "URL,URL", value_delimiter = ',')]
    etcd: Vec<String>,
    /// The authority that signs that etcd's certificates, as PEM
    #[arg(long, value_name = "FILE", requires = "etcd")]
    etcd_ca: Option<PathBuf>,
    /// A client certificate for it, as PEM
    #[arg(long, value_name = "FILE", requires = "etcd_ca", requires = "etcd_key")]
    etcd_cert: Option<PathBuf>,
    /// That certificate's key, as PEM
    #[arg(long, value_name = "FILE", requires = "etcd_cert")]
    etcd_key: Option<PathBuf>,
    /// For tests: count each server as a machine, so that results are called saved
    // Off by default, because results would be called saved that one machine's loss destroys. Use
    // it only to test saving on one machine. It has no gain to measure. No journal entry covers it;
    // journal/016-store.md says what counts as a machine.
    #[arg(long)]
    as_separate_machines: bool,
}

pub fn setup(args: Args) -> Outcome {
    let [authority, certificate, key] = [&args.etcd_ca, &args.etcd_cert, &args.etcd_key]
        .map(|it| it.as_deref().map(read).transpose());
    let client = certificate?.zip(key?).map(|(certificate, key)| KeyPair { certificate, key });
    let team_etcd = TeamEtcd { endpoints: args.etcd, authority: authority?, client };
    let setup = Setup {
        hosts: args.servers,
        port: args.port,
        has_tls: true,
        copies: args.copies,
        as_separate_machines: args.as_separate_machines,
        team_etcd: Some(team_etcd).filter(|etcd| !etcd.endpoints.is_empty()),
    };
    setup.write(&args.dir)?;
    print_line(format_args!(
        "The files in {} are secrets. Copy each to its machine.\n",
        args.dir.display()
    ))?;
    for (number, host) in (1..).zip(&setup.hosts) {
        let command = format!("fabric-bench cluster server server-{number}.toml --dir DATA");
        print_line(format_args!("On {host}:\n    {command}"))?;
    }
    let init = format!("fabric-bench cluster init --dir {}", args.dir.display());
    print_line(format_args!("Here, once they have been started:\n    {init}"))?;
    print_line("On each worker:\n    fabric-bench cluster worker --cluster cluster.toml")?;
    let file = cluster_file(&args.dir);
    print_line(format_args!("Then:\n    fabric-bench cluster status --cluster {}", file.display()))
}

pub fn init(dir: &Path, is_forced: bool) -> Outcome {
    super::print_client_warnings();
    fabric_cluster::first_start::init(dir, is_forced)?;
    print_line("The cluster is up.")
}

pub fn add_server(dir: &Path, host: &str) -> Outcome {
    let NewServer { path: file, needs_machine } = fabric_cluster::resize::add_server(dir, host)?;
    if needs_machine {
        print_line(format_args!(
            "The other servers' machines have names, so set `machine` in {}. Until then, this server \
             never counts as a second machine.",
            file.display()
        ))?;
    }
    print_line(format_args!(
        "{} is a secret. Copy it to {host}, where the server joins the cluster when it starts:\n    \
         fabric-bench cluster server {} --dir DATA\nThen give users the new {}.\n\
         The other servers' files now name this one. Copy them again to any server that cannot write its own.",
        file.display(),
        file.file_name().unwrap_or_default().display(),
        cluster_file(dir).display()
    ))
}

pub fn remove_server(dir: &Path, name: &str) -> Outcome {
    super::print_client_warnings();
    if fabric_cluster::resize::remove_server(dir, name)? {
        eprint_line(format_args!(
            "warning: the file of {name} had the token, so its other copies still open the cluster. \
             Destroy them, or run `cluster change-token`"
        ));
    }
    print_line(format_args!(
        "{name} is removed. The other servers hold its files, so its folder may go.\n\
         Their files now revoke its certificate. Copy them again to any server that is down or cannot write its own."
    ))
}

pub fn change_token(dir: &Path) -> Outcome {
    let absent = fabric_cluster::token::change(dir)?;
    if !absent.is_empty() {
        eprint_line(format_args!(
            "warning: {} did not answer. Copy the new files to them before they start again",
            absent.join(" and ")
        ));
    }
    print_line(format_args!(
        "The files in {} have a new token, and no running server takes the earlier one. Give users and \
         workers the new cluster.toml, and copy the servers' files again to any that cannot write its own.",
        dir.display()
    ))
}

fn read(path: &Path) -> Result<String, Failure> {
    fabric_study::read_small_text(path)
        .map_err(|error| Failure::bad_input(format!("cannot read {}: {error}", path.display())))
}
