//! Adding a server to a running cluster and removing one, from the folder that `cluster setup` wrote.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use reqwest::Url;

use crate::api::{
    Call, ChangeMembers, GetPeerStatus, GetRevision, GetStatus, HandCertificates, PeerStatus,
    ShareMembers,
};
use crate::config::{Joining, MAX_NUMBER};
use crate::credentials::take_token_out_of;
use crate::error::{At, Kind, Result};
use crate::etcd::Etcd;
use crate::ledger::keys;
use crate::members::{Addresses, Change, Members, server_name};
use crate::replica::majority;
use crate::server_client::ServerClient;
use crate::setup::{certify, cluster_file, server_file, servers_in, staged_toml};
use crate::{ClusterFile, Remote, ServerFile, added, first_start, machine, revocation};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Copying a large store may take hours, but the cluster answers all the while.
const MAX_TIME_WITHOUT_A_QUORUM: Duration = Duration::from_secs(120);

/// What [`add_server`] has written.
pub struct NewServer {
    /// The server's file.
    pub path: PathBuf,
    /// Whether the operator has named the other servers' machines, and so must name this one's.
    pub needs_machine: bool,
}

/// Writes the file of a new server on `host`, and names that server in the folder's other files. The
/// cluster itself changes when it is started.
pub fn add_server(dir: &Path, host: &str) -> Result<NewServer> {
    let (remote, _lock) = (Remote::open(dir)?, lock(dir)?);
    let known = servers_in(dir)?;
    let status = remote.call(&GetStatus {})?;
    // The cluster may have been begun from a copy of this folder.
    first_start::remove_permit(dir)?;
    let members = latest(&remote, dir, remote.call(&ShareMembers { known: None })?)?;
    let last = members.servers.keys().chain(&members.removed).chain(&known).max();
    let index = last.map_or(0, |last| last + 1);
    let others = known.iter().map(|&index| ServerFile::read(&server_file(dir, index)));
    let others = others.collect::<Result<Vec<_>>>()?;
    let listed = Vec::from_iter(others.iter().filter(|it| members.has(it)));
    let problem = format!("{} has the file of no server that the cluster has", dir.display());
    let mut file = listed.first().copied().ok_or(Kind::Invalid.because(problem))?.clone();
    let addresses = moved_to(host, file.own_addresses())?;
    let (authority, mut pairs) =
        certify(&[host.to_owned()]).map_err(|why| Kind::Invalid.because(why))?;
    let authority = members.authorities.as_ref().and(Some(authority));
    let endorsements =
        Vec::from_iter(listed.iter().filter_map(|it| it.endorse(authority.as_ref()?)));
    let change = Change::Add {
        index,
        addresses: addresses.clone(),
        authority: authority.clone(),
        endorsements: endorsements.clone(),
        certificate: None,
        machine: None,
    };
    let (before, members) = (members.clone(), members.after(&change)?.expect("the index is new"));

    file.number = index + 1;
    // The operator may have named the machines only in the copies of the files that the servers have.
    let in_files = others.iter().map(|it| (server_name(it.index()), it.machine.clone()));
    let in_use = status
        .servers
        .into_iter()
        .map(|it| (it.name, Some(it.machine).filter(|it| machine::is_name(it))));
    file.machine = machine_of_new_server(index, &Vec::from_iter(in_files.chain(in_use)));
    file.added.clear();
    file.joins = Some(Joining { authority: authority.clone(), endorsements });
    file.cluster = file.cluster.with(&members);
    *file.authorities() = members.authorities.clone();
    if file.runs_etcd() {
        let urls = members.servers.values().filter_map(|addresses| addresses.etcd.clone());
        (file.etcd.endpoints, file.etcd.peers) = urls.unzip();
        file.etcd.client = file.etcd.client.and(pairs.first().cloned());
    }
    file.tls = file.tls.and(pairs.pop());
    file.check().map_err(|problem| Kind::Invalid.because(problem))?;

    let (path, mut cluster) = (server_file(dir, index), ClusterFile::read(dir)?);
    if cluster.servers.contains(&addresses.api) {
        let problem =
            format!("{} has the file of a server on {host} already; start that one", dir.display());
        return Err(Kind::Invalid.because(problem));
    }
    let file = file.without_token();
    // A store that has heard this is not from before the notes below.
    let certificate = HandCertificates(file.serial().map(|it| (index, it)).into_iter().collect());
    ask_each(&remote, dir, &before, &certificate)?;
    staged_toml(&path, &file)?.commit_new().at(&path)?;
    known
        .iter()
        .try_for_each(|&index| added::note_in(&server_file(dir, index), &members, false))?;
    cluster.servers.push(addresses.api);
    cluster.authority = cluster.authority.map(|all| all + authority.as_deref().unwrap_or(""));
    staged_toml(&cluster_file(dir), &cluster)?.commit().at(dir)?;
    Ok(NewServer { path, needs_machine: file.machine.as_deref() == Some(machine::UNKNOWN) })
}

/// The `machine` of server `index`, given the names of the `others` and of their machines.
///
/// Where the operator has given names, boot ids may mislead. So the new server's machine is then unknown
/// until it has a name too. `--as-separate-machines` names each for its server.
fn machine_of_new_server(index: usize, others: &[(String, Option<String>)]) -> Option<String> {
    if others.iter().all(|(server, machine)| machine.as_ref() == Some(server)) {
        return Some(server_name(index));
    }
    others.iter().any(|(_, machine)| machine.is_some()).then(|| machine::UNKNOWN.into())
}

/// Has the server of this `name` taken out of the cluster, which happens once the others hold its files.
/// Returns whether its file had the token, which other copies of that file then still have.
pub fn remove_server(dir: &Path, name: &str) -> Result<bool> {
    let no_name =
        || Kind::Invalid.because(format!("`{name}` is not a server's name, such as server-2"));
    let index = (0..MAX_NUMBER).find(|&index| server_name(index) == name).ok_or_else(no_name)?;
    let (remote, path) = (Remote::open(dir)?, server_file(dir, index));
    let has_file = path.exists() || path.with_extension("removed").exists();
    let begun = remote.call(&ChangeMembers(Change::Remove { index, has_file }))?;
    let members = wait_for_removal(&remote, dir, begun, index)?;

    let _lock = lock(dir)?;
    let members = latest(&remote, dir, members)?;
    let removed = path.with_extension("removed");
    if path.exists() {
        fabric_durable::rename(&path, &removed).at(&path)?;
    }
    let mut had_token = false;
    if let Ok(file) = ServerFile::read(&removed) {
        let revoked = BTreeSet::from_iter(file.serial());
        for other in servers_in(dir).unwrap_or_default() {
            revocation::note_in(&server_file(dir, other), &revoked, &BTreeSet::new())?;
        }
        // The others have not heard the certificate of a server that was never started.
        let certificate =
            HandCertificates(file.serial().map(|it| (index, it)).into_iter().collect());
        if ask_each(&remote, dir, &members, &certificate)?.len() < majority(members.servers.len()) {
            let problem = format!(
                "{name} is removed, but most servers must answer for its certificate to be revoked. Repeat this command"
            );
            return Err(Kind::Unavailable.because(problem));
        }
        had_token = take_token_out_of(&removed)?;
    }
    let mut cluster = ClusterFile::read(dir)?.with(&members);
    // The folder may also have the files of servers that are yet to be started.
    for index in servers_in(dir).unwrap_or_default().into_iter().filter(|&it| !members.knows(it)) {
        let file = ServerFile::read(&server_file(dir, index))?;
        cluster.servers.push(file.own_addresses().api);
        let authority = file.joins.and_then(|it| it.authority).unwrap_or_default();
        cluster.authority = cluster.authority.map(|all| all + &authority);
    }
    staged_toml(&cluster_file(dir), &cluster)?.commit().at(dir)?;
    if let Ok(file) = ServerFile::read(&removed) {
        check_shut_out_of_teams_etcd(&remote, dir, &file)?;
    }
    Ok(had_token)
}

/// Fails if the client certificate in the `removed` server's file still opens a team's etcd. Only the team can change that.
fn check_shut_out_of_teams_etcd(remote: &Remote, dir: &Path, removed: &ServerFile) -> Result<()> {
    if removed.runs_etcd() || removed.etcd.client.is_none() {
        return Ok(());
    }
    let opens = |file: &ServerFile, url: &String| {
        let etcd =
            file.http_for_etcd().map(|it| Etcd::new(it, vec![url.clone()], &file.etcd.prefix));
        etcd.and_then(|etcd| remote.wait(etcd.get(keys::RENDEZVOUS.into()))).is_ok()
    };
    let staying =
        servers_in(dir)?.into_iter().map(|index| ServerFile::read(&server_file(dir, index)));
    let staying = staying.collect::<Result<Vec<_>>>()?;
    for url in &removed.etcd.endpoints {
        let has_other_key = |file: &&ServerFile| {
            let [own, theirs] =
                [*file, removed].map(|it| it.etcd.client.as_ref().map(|it| &it.certificate));
            own != theirs
        };
        let problem = if opens(removed, url) {
            "its file still opens your etcd"
        } else if !staying.iter().filter(has_other_key).any(|file| opens(file, url)) {
            "no other certificate in this folder shows that your etcd is up and refuses only that of its file"
        } else {
            continue;
        };
        return Err(Kind::Unavailable.because(format!(
            "{} is off the list and its folder may go, but {problem}, at {url}. Put a new certificate and key under \
             `[etcd.client]` in the other servers' files, here and on their machines, and restart those servers. \
             Then revoke the earlier certificate in etcd, restart its members, and repeat this command",
            server_name(removed.index())
        )));
    }
    Ok(())
}

/// Waits until most servers have stored a list that has removed server `index`, and returns it. Every server that
/// answers has then taken that list up, and has closed its etcd member's connections.
fn wait_for_removal(
    remote: &Remote,
    dir: &Path,
    mut members: Members,
    index: usize,
) -> Result<Members> {
    let (name, mut worked_at, mut removed_by) = (server_name(index), Instant::now(), None);
    loop {
        members = latest(remote, dir, members)?;
        if members.removed.contains(&index) {
            let answers = ask_each(remote, dir, &members, &GetPeerStatus {})?;
            let version = *removed_by.get_or_insert(members.version);
            let has_taken_up = |it: &PeerStatus| it.members_version >= version || !it.is_caught_up;
            if PeerStatus::most_have_stored(&members, answers.iter())
                && answers.iter().all(has_taken_up)
            {
                return Ok(members);
            }
        } else if let Some(reason) = members.refusals.get(&index) {
            let problem = format!("no server is removed, and {name} stays: {reason}");
            return Err(Kind::Unavailable.because(problem));
        } else if members.leaving == Some(index)
            && !ask_each(remote, dir, &members, &GetRevision {})?.is_empty()
        {
            worked_at = Instant::now();
        }
        if worked_at.elapsed() > MAX_TIME_WITHOUT_A_QUORUM {
            return Err(Kind::Unavailable.because(format!(
                "the removal of {name} has begun, and goes on once most servers work. Keep its \
                 folder until this command succeeds"
            )));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// The latest list that any of these `members` knows.
fn latest(remote: &Remote, dir: &Path, members: Members) -> Result<Members> {
    let lists = ask_each(remote, dir, &members, &ShareMembers { known: None })?;
    Ok(lists.into_iter().fold(members, Members::max))
}

/// Makes a call to each of these `members`, and returns the answers that come.
fn ask_each<C: Call>(
    remote: &Remote,
    dir: &Path,
    members: &Members,
    call: &C,
) -> Result<Vec<C::Reply>> {
    let servers = ServerClient::to_each(&ClusterFile::read(dir)?.with(members))?;
    let answers = remote.wait(join_all(servers.iter().map(|it| it.call(call))));
    Ok(answers.into_iter().flatten().collect())
}

/// Keeps other commands from rewriting the files in `dir`, until it is dropped.
pub(crate) fn lock(dir: &Path) -> Result<File> {
    let path = dir.join(".lock");
    let file = File::options().create(true).append(true).open(&path).at(&path)?;
    file.lock().at(&path).map(|()| file)
}

/// The same schemes and ports, on another `host`.
fn moved_to(host: &str, Addresses { api, etcd }: Addresses) -> Result<Addresses> {
    let in_url =
        if host.parse::<std::net::Ipv6Addr>().is_ok() { &format!("[{host}]") } else { host };
    let moved = |url: String| {
        let url = Url::parse(&url).expect("it has been checked");
        let port = url.port_or_known_default().unwrap_or_default();
        let text = format!("{}://{in_url}:{port}", url.scheme());
        let is_sound = Url::parse(&text)
            .is_ok_and(|it| it.port_or_known_default() == Some(port) && it.path() == "/");
        is_sound
            .then_some(text)
            .ok_or(Kind::Invalid.because(format!("`{host}` is not a machine's name or address")))
    };
    let etcd = etcd
        .map(|(client, peer)| Ok::<_, crate::Error>((moved(client)?, moved(peer)?)))
        .transpose()?;
    Ok(Addresses { api: moved(api)?, etcd })
}
