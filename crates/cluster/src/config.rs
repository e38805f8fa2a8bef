//! The files that `cluster setup` writes: one for clients and workers, and one for each server.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

pub use fabric_tls::KeyPair;
pub(crate) use fabric_tls::cryptography;
use reqwest::Url;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::certificates::{Endorsement, Serial};
use crate::error::{Kind, Result};
use crate::machine;
use crate::members::{Addresses, DEFAULT_COPIES, Members, removal_of, server_name};

const MIN_TOKEN_LENGTH: usize = 16;
pub(crate) const TIME_TO_CONNECT: Duration = Duration::from_secs(2);
/// The highest number of a server. Each that is added takes a new one.
pub(crate) const MAX_NUMBER: usize = 1000;

/// `cluster.toml`: how to reach a cluster. It holds the token, so it is a secret.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// The URL of each server's API.
    pub servers: Vec<String>,
    /// Goes with every request.
    pub token: String,
    /// The certificate that signs the servers', as PEM. Only loopback does without.
    pub authority: Option<String>,
}

/// `server-<n>.toml`: all that one server needs.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerFile {
    /// Which of the cluster's servers this is, from 1.
    pub number: usize,
    /// Servers with different names here count as different machines, on the operator's word.
    // Off by default, because a wrong name lets a result on one machine be called saved. Set it in
    // every server's file if boot ids are hidden or cloned, so that results can be saved at all.
    // That gain was not measured. See journal/016-store.md and
    // journal/bugs/containers-on-one-host-count-as-machines.md.
    pub machine: Option<String>,
    /// Files are refused once less than this is free, so that etcd can still write.
    pub keep_free_mb: Option<u64>,
    /// How many servers hold each file. Earlier versions wrote none, and then it is all of them.
    pub copies: Option<usize>,
    /// The certificates of removed servers, of which an old or empty disk knows nothing.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) revoked: BTreeSet<Serial>,
    /// Set for a server that is added to a running cluster. Its own URLs are then the last of each list.
    pub(crate) joins: Option<Joining>,
    /// How to reach all the servers. Its `token` may be only a hash, so calls go by [`Self::as_caller`].
    pub cluster: ClusterFile,
    pub(crate) tls: Option<KeyPair>,
    pub(crate) etcd: EtcdSettings,
    /// The servers that were added after this one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) added: Vec<AddedServer>,
}

#[serde_with::serde_as]
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Joining {
    /// The certificate that has signed this server's, which the others must come to trust.
    pub authority: Option<String>,
    /// One for each server, since any of them may be removed before this one starts.
    #[serde(default, rename = "endorsement")]
    #[serde_as(as = "serde_with::OneOrMany<_>")]
    pub endorsements: Vec<Endorsement>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EtcdSettings {
    /// Starts every key, so that clusters can share an etcd.
    pub prefix: String,
    /// Client URLs.
    pub endpoints: Vec<String>,
    /// Peer URLs, one for each server, if the servers run etcd themselves.
    #[serde(default)]
    pub peers: Vec<String>,
    /// For the team's own etcd, and for ours where the API has no TLS. Otherwise ours uses the
    /// cluster's authority and the server's certificate.
    pub authority: Option<String>,
    pub client: Option<KeyPair>,
}

/// A server that `add-server` has made a file for. It may have been removed since.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AddedServer {
    pub number: usize,
    /// Its API.
    pub url: String,
    /// Certificates of which one has signed its own, as PEM.
    pub authority: Option<String>,
    /// Whether it is known to have joined. `add-server` cannot know, so servers add a second note.
    #[serde(default)]
    pub has_joined: bool,
}

impl ClusterFile {
    /// Reads and checks it. A cluster's folder stands for the file in it.
    pub fn read(path: &Path) -> Result<Self> {
        let path = if path.is_dir() { crate::setup::cluster_file(path) } else { path.to_owned() };
        if matches!(path.try_exists(), Ok(false)) {
            let remedy = "`cluster up --local` or `cluster setup` writes one, in its --dir";
            return Err(Kind::Invalid.because(format!("there is no {}; {remedy}", path.display())));
        }
        read(&path, Self::check)
    }

    /// The same cluster, once it has these `members`.
    pub(crate) fn with(&self, members: &Members) -> Self {
        Self {
            servers: members.servers.values().map(|addresses| addresses.api.clone()).collect(),
            token: self.token.clone(),
            authority: self.authority.as_ref().and(members.authorities.clone()),
        }
    }

    fn check(&self) -> Result<(), String> {
        if self.servers.is_empty() {
            return Err("`servers` is empty".into());
        }
        if self.token.len() < MIN_TOKEN_LENGTH {
            return Err(format!("the token needs at least {MIN_TOKEN_LENGTH} characters"));
        }
        self.servers.iter().try_for_each(|url| check_url(url, self.authority.is_some()))
    }
}

impl ServerFile {
    /// Reads and checks it.
    pub fn read(path: &Path) -> Result<Self> {
        read(path, Self::check)
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        self.cluster.check()?;
        let (etcd, servers) = (&self.etcd, &self.cluster.servers);
        let most = if self.joins.is_some() { MAX_NUMBER } else { servers.len() };
        if !(1..=most).contains(&self.number) {
            return Err(format!("`number` must be from 1 to {most}"));
        }
        if self.copies.is_some_and(|copies| copies < 2) {
            return Err("`copies` must be at least 2".into());
        }
        let is_paired = [&etcd.peers, &etcd.endpoints].iter().all(|it| it.len() == servers.len());
        if etcd.endpoints.is_empty() || self.runs_etcd() && !is_paired {
            return Err("etcd needs `endpoints`, and with `peers` one of each for a server".into());
        }
        let (has_tls, (authority, pair)) = (self.tls.is_some(), self.keys_for_etcd());
        let etcd_has_tls = authority.is_some() && (pair.is_some() || !self.runs_etcd());
        if self.added.iter().any(|it| !(1..=MAX_NUMBER).contains(&it.number)) {
            return Err(format!("the `number` of an added server must be from 1 to {MAX_NUMBER}"));
        }
        let added = self.added.iter().map(|it| &it.url);
        servers.iter().chain(added).try_for_each(|url| check_url(url, has_tls))?;
        etcd.endpoints.iter().chain(&etcd.peers).try_for_each(|url| check_url(url, etcd_has_tls))
    }

    pub(crate) fn runs_etcd(&self) -> bool {
        !self.etcd.peers.is_empty()
    }

    pub(crate) fn index(&self) -> usize {
        self.number - 1
    }

    /// What counts the server that runs with this file as a machine.
    pub(crate) fn own_machine(&self) -> String {
        let name = self.machine.as_deref().map(machine::named);
        name.or_else(machine::identity).unwrap_or_else(|| machine::UNKNOWN.into())
    }

    pub(crate) fn own_addresses(&self) -> Addresses {
        self.addresses(if self.joins.is_some() {
            self.cluster.servers.len() - 1
        } else {
            self.index()
        })
    }

    fn addresses(&self, position: usize) -> Addresses {
        let EtcdSettings { endpoints, peers, .. } = &self.etcd;
        let etcd = peers.get(position).map(|peer| (endpoints[position].clone(), peer.clone()));
        Addresses { api: self.cluster.servers[position].clone(), etcd }
    }

    /// The servers that the cluster was set up with, if this is one of them.
    pub(crate) fn founders(&self) -> Option<Members> {
        let count = self.cluster.servers.len();
        self.joins.is_none().then(|| Members {
            version: 0,
            servers: (0..count).map(|index| (index, self.addresses(index))).collect(),
            copies: self.copies.unwrap_or(count.max(DEFAULT_COPIES)),
            authorities: self.clone().authorities().take(),
            ..Members::default()
        })
    }

    /// Where it has the certificates that sign the servers'.
    pub(crate) fn authorities(&mut self) -> &mut Option<String> {
        match self.tls.is_none() && self.runs_etcd() {
            true => &mut self.etcd.authority,
            false => &mut self.cluster.authority,
        }
    }

    /// Fails unless this server could start as one of these `members`.
    pub(crate) fn check_members(&self, members: &Members) -> Result<()> {
        http(members.authorities.as_deref(), None)?;
        let has_keys = self.clone().authorities().is_some();
        let check = |(&index, Addresses { api, etcd }): (&usize, &Addresses)| {
            if index >= MAX_NUMBER || etcd.is_some() != self.runs_etcd() {
                return Err(format!("{api} is not set up as this cluster's servers are"));
            }
            check_url(api, self.tls.is_some())?;
            etcd.iter()
                .flat_map(|(client, peer)| [client, peer])
                .try_for_each(|it| check_url(it, has_keys))
        };
        members.servers.iter().try_for_each(check).map_err(|why| Kind::Invalid.because(why))
    }

    /// Its own member's client URL, or all those of a team's etcd.
    pub(crate) fn own_etcd_endpoints(&self) -> Vec<String> {
        self.own_addresses().etcd.map_or_else(|| self.etcd.endpoints.clone(), |(url, _)| vec![url])
    }

    pub(crate) fn http_for_etcd(&self) -> Result<reqwest::Client> {
        let (authority, pair) = self.keys_for_etcd();
        http(authority, pair)
    }

    /// Who signs etcd's certificates, and what this server shows it.
    pub(crate) fn keys_for_etcd(&self) -> (Option<&str>, Option<&KeyPair>) {
        if self.runs_etcd() && self.tls.is_some() {
            (self.cluster.authority.as_deref(), self.tls.as_ref())
        } else {
            (self.etcd.authority.as_deref(), self.etcd.client.as_ref())
        }
    }
}

fn read<T: DeserializeOwned>(path: &Path, check: fn(&T) -> Result<(), String>) -> Result<T> {
    let text = fabric_study::read_small_toml(path).map_err(|error| error.to_string());
    // The whole of a TOML error would quote the line, which may hold a secret.
    let file = text.and_then(|text| toml::from_str(&text).map_err(|it| it.message().to_owned()));
    let file = file.and_then(|file| check(&file).map(|()| file));
    file.map_err(|problem| Kind::Invalid.because(format!("{}: {problem}", path.display())))
}

fn check_url(text: &str, has_tls: bool) -> Result<(), String> {
    let url = Url::parse(text).map_err(|error| format!("`{text}` is not a URL: {error}"))?;
    match url.scheme() {
        "https" if has_tls => Ok(()),
        "http" if !has_tls && url.host_str().is_some_and(is_loopback) => Ok(()),
        _ => Err(format!(
            "{text}: anything but loopback needs https and certificates; `cluster setup` makes them"
        )),
    }
}

fn address(host: &str) -> Option<IpAddr> {
    host.trim_matches(['[', ']']).parse().ok()
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || address(host).is_some_and(|address| address.is_loopback())
}

/// Where to listen for a URL that has been checked: at its address, or everywhere if it has a name.
pub(crate) fn listening_address(url: &str) -> std::net::SocketAddr {
    let url = Url::parse(url).expect("it has been checked");
    let host = url.host_str().unwrap_or_default();
    let by_name = if is_loopback(host) { [127, 0, 0, 1] } else { [0; 4] };
    (address(host).unwrap_or(by_name.into()), url.port_or_known_default().unwrap_or(0)).into()
}

/// An HTTP client that trusts `authority` and nobody else.
pub(crate) fn http(authority: Option<&str>, identity: Option<&KeyPair>) -> Result<reqwest::Client> {
    http_with(authority, identity, |builder| builder)
}

/// As [`http`], with `more` settings.
pub(crate) fn http_with(
    authority: Option<&str>,
    identity: Option<&KeyPair>,
    more: impl FnOnce(reqwest::ClientBuilder) -> reqwest::ClientBuilder,
) -> Result<reqwest::Client> {
    _ = cryptography().install_default();
    let build = || {
        let trusted = reqwest::Certificate::from_pem_bundle(authority.unwrap_or("").as_bytes())?;
        let mut builder = reqwest::Client::builder()
            .tls_certs_only(trusted)
            .no_proxy()
            .connect_timeout(TIME_TO_CONNECT)
            .pool_idle_timeout(Duration::from_secs(20));
        if let Some(KeyPair { certificate, key }) = identity {
            let both = format!("{key}\n{certificate}");
            builder = builder.identity(reqwest::Identity::from_pem(both.as_bytes())?);
        }
        more(builder).build()
    };
    build().map_err(|error| {
        Kind::Invalid.because(format!("a certificate is wrong: {}", crate::Error::from(error)))
    })
}

impl Members {
    /// Whether the server of this `file` is on the list. After a restore, another may have got its number.
    pub fn has(&self, file: &ServerFile) -> bool {
        let listed = self.servers.get(&file.index());
        listed.is_some_and(|it| file.joins.is_none() || it.api == file.own_addresses().api)
    }

    /// Fails, and says why, unless the server of this `file` is on the list.
    pub fn check_has(&self, file: &ServerFile) -> Result<()> {
        let index = file.index();
        match self.servers.get(&index) {
            _ if self.has(file) => Ok(()),
            Some(Addresses { api, .. }) => Err(Kind::Invalid.because(format!(
                "the cluster has another {}, at {api}; make a new file with `add-server`",
                server_name(index)
            ))),
            None if self.removed.contains(&index) => Err(Kind::Invalid.because(removal_of(index))),
            None => Err(Kind::Unavailable.because(
                "the cluster has gone on from before this server was added; start it again, and it joins",
            )),
        }
    }
}
