//! Starting etcd, with the flags that its version takes.

use std::path::Path;

use tokio::process::{Child, Command};

use crate::ServerFile;
use crate::config::listening_address;
use crate::error::{At, Kind, Result};
use crate::members::server_name;
use crate::process::tied_to_this_thread;

/// The socket of a member in isolation, in its folder. etcd wants a name with the form of an address.
pub(super) const CLIENT_SOCKET: &str = "client:0";

const FLAGS: [&str; 6] = [
    // A member that comes back from a partition must not depose a leader that is well.
    "--pre-vote=true",
    // The check delays every join by 5 s, and guards against changes that are never made here.
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=2m",
    "--quota-backend-bytes=8589934592",
    "--log-level=warn",
];

/// The major and the minor version of the installed etcd. It fails if that is too old, or missing.
pub(crate) fn etcd_version() -> Result<(u32, u32)> {
    let found = std::process::Command::new("etcd").arg("--version").output();
    let found = found.map_err(|error| error.to_string()).and_then(|output| {
        let said = String::from_utf8_lossy(&output.stdout).into_owned();
        let version = parse_version(&said).filter(|&version| version >= (3, 4));
        version.ok_or(format!("it says `{}`", said.lines().next().unwrap_or_default()))
    });
    let advice = "install etcd 3.4 or later, as with `apt install etcd-server`";
    found.map_err(|why| Kind::Invalid.because(format!("cannot run etcd: {why}; {advice}")))
}

/// Starts this server's member on the folder `data`, with `more` flags. It must be called by the main
/// thread, since the kernel ends etcd when the calling thread ends.
pub(super) fn start(
    file: &ServerFile,
    dir: &Path,
    data: &Path,
    version: (u32, u32),
    more: &[String],
) -> Result<Child> {
    let (index, (authority, pair)) = (file.index(), file.keys_for_etcd());
    let (client, peer) = &file.own_addresses().etcd.expect("the server runs etcd");
    let scheme = if authority.is_some() && pair.is_some() { "https" } else { "http" };
    let mut command = command_for(data, version);
    command.args([
        format!("--name={}", server_name(index)),
        format!("--advertise-client-urls={client}"),
        format!("--initial-advertise-peer-urls={peer}"),
        format!("--listen-client-urls={scheme}://{}", listening_address(client)),
        format!("--listen-peer-urls={scheme}://{}", listening_address(peer)),
    ]);
    if let (Some(authority), Some(pair)) = (authority, pair) {
        let files = [("cert", &*pair.certificate), ("key", &pair.key), ("trusted-ca", authority)];
        for (what, pem) in files {
            let path = dir.join(format!("{what}.pem"));
            fabric_durable::write_private(&path, pem.as_bytes()).at(&path)?;
            command
                .args(["", "peer-"].map(|port| format!("--{port}{what}-file={}", path.display())));
        }
        // Naming an authority is what makes etcd require a certificate of its clients. With
        // `client-cert-auth` as well, it logs a warning for every request.
        command.arg("--peer-client-cert-auth");
        let revoked = dir.join(crate::revocation::LIST);
        command.args(["client", "peer"].map(|it| format!("--{it}-crl-file={}", revoked.display())));
    }
    spawn(command.args(more))
}

/// Starts the member in `data` as a cluster of its own, which is etcd's documented way to recover one.
/// It listens only on Unix sockets in that folder, and has no certificate to show its former peers.
/// As with [`start`], the main thread must call it.
pub(super) fn start_in_isolation(data: &Path) -> Result<Child> {
    spawn(command_for(data, etcd_version()?).current_dir(data).args([
        "--force-new-cluster",
        "--listen-peer-urls=unix://peer:0",
        &format!("--listen-client-urls=unix://{CLIENT_SOCKET}"),
        &format!("--advertise-client-urls=unix://{CLIENT_SOCKET}"),
    ]))
}

fn spawn(command: &mut Command) -> Result<Child> {
    command.kill_on_drop(true).spawn().at(Path::new("etcd"))
}

fn command_for(data: &Path, version: (u32, u32)) -> Command {
    let mut command = Command::from(tied_to_this_thread("etcd"));
    command.args(FLAGS).args(flags_of(version));
    command.arg(format!("--data-dir={}", data.display()));
    // Debian's settings for its own service must not leak in.
    for (name, _) in std::env::vars_os() {
        if name.to_string_lossy().starts_with("ETCD_") {
            command.env_remove(name);
        }
    }
    command.env("NO_PROXY", "*");
    if cfg!(target_arch = "aarch64") {
        command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
    }
    command
}

/// Only servers have certificates, and one with several addresses may call from any of them. Before
/// 3.6, etcd keeps 100,000 entries of its log in memory unless it is told otherwise.
fn flags_of(version: (u32, u32)) -> &'static [&'static str] {
    if version >= (3, 6) {
        &["--peer-skip-client-san-verification"]
    } else {
        &[
            "--experimental-peer-skip-client-san-verification",
            "--snapshot-count=5000",
            "--logger=zap",
        ]
    }
}

fn parse_version(said: &str) -> Option<(u32, u32)> {
    let mut numbers = said.split_once("etcd Version: ")?.1.split('.').map(str::parse);
    Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn experimental_flags_are_given_only_to_the_versions_that_need_them() {
        for (version, is_given) in
            [("3.4.23", true), ("3.5.1", true), ("3.6.0", false), ("3.10.2", false)]
        {
            let version = parse_version(&format!("etcd Version: {version}\nGit SHA: 1")).unwrap();
            let mut flags = flags_of(version).iter().chain(&FLAGS);
            assert_eq!(flags.any(|flag| flag.starts_with("--experimental")), is_given);
        }
    }
}
