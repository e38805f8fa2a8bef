//! A cluster's first start, which is an act of its own.
//!
//! Servers with empty folders cannot tell a new cluster from one whose disks were lost, so they never
//! begin by themselves. `cluster setup` leaves a permit beside the servers' files, and the first start
//! uses it up. That is either [`init`], or the start of a server from its file in that very folder.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use fabric_durable::{AtomicFile, folder_of};
use futures_util::future::join_all;

use crate::api::{GetStatus, Init, IsBlank, ShareMembers};
use crate::certificates::certificates_in;
use crate::config::MAX_NUMBER;
use crate::error::{At, Error, Kind, Result};
use crate::members::{DEFAULT_COPIES, Members};
use crate::server_client::ServerClient;
use crate::setup::{server_file, servers_in};
use crate::{ClusterFile, Hash, Remote, ServerFile};

/// How servers say that they wait for a first start.
pub(crate) const ALL_EMPTY: &str = "every server's folder is empty";

const PREFIX: &str = "prefix ";

fn permit_in(dir: &Path) -> PathBuf {
    dir.join("first-start")
}

/// A backup of the permit outlasts the first start. So the text names the permit's own inode, and a server
/// takes no copy of it, nor a permit of another cluster.
fn text_of_permit(permit: &Metadata, server: &ServerFile) -> String {
    let identity = (permit.ino(), permit.created().ok(), server.clone().authorities().take());
    let identity = Hash::of(&serde_json::to_vec(&identity).unwrap_or_default());
    format!("# This cluster has never started. Its first start removes this file.\n{identity}\n")
}

/// The permit ends with this. Servers that are given another prefix go on with an earlier cluster's results.
fn line_of_prefix(server: &ServerFile) -> String {
    format!("{PREFIX}{}\n", server.etcd.prefix)
}

fn prefix_in(permit: &str) -> Option<String> {
    permit.lines().find_map(|line| line.strip_prefix(PREFIX)).map(String::from)
}

/// Leaves the permit in `dir`, for the cluster of this `server`.
pub(crate) fn write_permit(dir: &Path, server: &ServerFile) -> Result<()> {
    let path = permit_in(dir);
    let write = || {
        let staged = AtomicFile::private(&path)?;
        let text = text_of_permit(&staged.file().metadata()?, server) + &line_of_prefix(server);
        staged.with(text.as_bytes())?.commit()
    };
    write().at(&path)
}

/// Whether `dir` has the permit, or a copy of it.
pub(crate) fn has_permit(dir: &Path) -> bool {
    permit_in(dir).exists()
}

pub(crate) fn remove_permit(dir: &Path) -> Result<()> {
    let path = permit_in(dir);
    match fabric_durable::remove_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.at(&path),
    }
}

/// If the permit is beside the file at `path`, this has the `server` `begin` the cluster and uses the permit up.
/// A server that is killed between the two steps does both again.
pub(crate) fn use_permit(
    path: &Path,
    server: &ServerFile,
    begin: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (dir, permit) = (folder_of(path), permit_in(folder_of(path)));
    let found = permit.metadata().ok().zip(fs::read_to_string(&permit).ok());
    if found.is_none_or(|(metadata, text)| !text.starts_with(&text_of_permit(&metadata, server))) {
        return Ok(());
    }
    begin()?;
    remove_permit(dir).map_err(|error| {
        Kind::Invalid.because(format!(
            "{error}. The cluster's first start must use that file up, so remove it and start again"
        ))
    })
}

/// Begins the cluster whose files are in `dir`, and waits until it answers. Unless `is_forced`, it does so
/// only once, and later calls only wait.
pub fn init(dir: &Path, is_forced: bool) -> Result<()> {
    let remote = Remote::open(dir)?;
    if is_forced || has_permit(dir) {
        if is_forced {
            tell_later_list(&remote, dir)?;
        }
        let permit = fs::read_to_string(permit_in(dir)).ok().filter(|_| !is_forced);
        let init = Init { prefix: permit.as_deref().and_then(prefix_in) };
        // Every server is needed anyway. So the permit is kept until each has answered.
        for server in ServerClient::to_each(&ClusterFile::read(dir)?)? {
            let init = |_| server.call_although_unhealthy(&init);
            remote.wait(remote.client.on_any_server(init))?;
        }
        remove_permit(dir)?;
    }
    remote.call(&GetStatus {}).map(drop).map_err(|error| explain(dir, error))
}

/// If servers have been added or removed since `setup`, and every server's folder is empty, this gives them the list
/// that the files in `dir` make. The first servers would otherwise wait for removed ones, and the added ones for them.
fn tell_later_list(remote: &Remote, dir: &Path) -> Result<()> {
    let indices = servers_in(dir).unwrap_or_default();
    let files = indices.iter().map(|&index| ServerFile::read(&server_file(dir, index)));
    let mut files = files.collect::<Result<Vec<_>>>()?;
    let cluster = ClusterFile::read(dir)?;
    let has_file = |url: &String| files.iter().any(|file| file.own_addresses().api == *url);
    let is_first_list =
        |file: &ServerFile| file.joins.is_none() && file.cluster.servers == cluster.servers;
    if !cluster.servers.iter().all(has_file) || files.iter().all(is_first_list) {
        return Ok(());
    }
    let servers =
        BTreeMap::from_iter(files.iter().map(|file| (file.index(), file.own_addresses())));
    let last = (0..MAX_NUMBER).rfind(|&it| {
        servers.contains_key(&it) || server_file(dir, it).with_extension("removed").exists()
    });
    let mut authorities = Vec::new();
    let all = Vec::from_iter(files.iter_mut().filter_map(|file| file.authorities().clone()));
    for certificate in all.iter().flat_map(|it| certificates_in(it)) {
        authorities.extend((!authorities.contains(&certificate)).then_some(certificate));
    }
    let mut members = Members {
        version: 1,
        removed: (0..=last.unwrap_or(0)).filter(|it| !servers.contains_key(it)).collect(),
        copies: files[0].copies.unwrap_or(servers.len().max(DEFAULT_COPIES)),
        authorities: (!all.is_empty()).then(|| authorities.join("\n") + "\n"),
        servers,
        ..Members::default()
    };
    let clients = files.iter().map(ServerFile::client_of_itself).collect::<Result<Vec<_>>>()?;
    for server in &clients {
        if !remote
            .wait(remote.client.on_any_server(|_| server.call_although_unhealthy(&IsBlank {})))?
        {
            return Ok(());
        }
    }
    for file in &files {
        members = ServerFile { added: Vec::new(), ..file.clone() }
            .endorse_all(members.clone())
            .unwrap_or(members);
    }
    // The servers pass it on, so any one of them is enough.
    let share = ShareMembers { known: Some(members) };
    let told = remote.wait(join_all(clients.iter().map(|it| it.call_although_unhealthy(&share))));
    told.into_iter().reduce(Result::or).transpose().map(drop)
}

/// Says what to do if the `error` is that the servers wait for a first start, which the cluster in `dir` has had.
pub(crate) fn explain(dir: &Path, error: Error) -> Error {
    if !error.message.contains(ALL_EMPTY) {
        return error;
    }
    error.kind.because(format!(
        "{ALL_EMPTY}, but this cluster has had its first start, since {} is gone. Put the disks \
         back, or start the servers that were added. If every disk is lost for good, or the cluster \
         has never run, give `fabric-bench cluster init --force --dir {}`",
        permit_in(dir).display(),
        dir.display()
    ))
}
