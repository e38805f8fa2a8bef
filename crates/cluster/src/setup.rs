//! Makes a new cluster's files: its token, its certificates and its addresses.

use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use fabric_durable::AtomicFile;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
};
use serde::Serialize;
use uuid::Uuid;

pub use crate::config::KeyPair;
use crate::config::{ClusterFile, EtcdSettings, MAX_NUMBER, ServerFile};
use crate::error::{At, Kind, Result};
use crate::first_start;
pub use crate::members::DEFAULT_COPIES;
use crate::members::{MAX_SERVERS, server_name};

/// The API's port, unless another is chosen. etcd takes the next two.
pub const DEFAULT_PORT: u16 = 7470;

/// What the operator chooses.
pub struct Setup {
    /// The name or address of each server's machine.
    pub hosts: Vec<String>,
    /// The API's port.
    pub port: u16,
    /// For the API. Only loopback may do without. etcd knows no token, so it always has TLS.
    pub has_tls: bool,
    /// How many servers hold each file.
    pub copies: usize,
    /// Count each server as a machine, whatever the kernel says.
    pub as_separate_machines: bool,
    /// If given, the servers run no etcd themselves.
    pub team_etcd: Option<TeamEtcd>,
}

/// An etcd that the team already has.
pub struct TeamEtcd {
    /// Its client URLs.
    pub endpoints: Vec<String>,
    /// The certificate that signs its members', as PEM.
    pub authority: Option<String>,
    /// What the servers show it.
    pub client: Option<KeyPair>,
}

/// Where [`Setup::write`] puts the file for clients and workers.
pub fn cluster_file(dir: &Path) -> PathBuf {
    dir.join("cluster.toml")
}

pub(crate) fn server_file(dir: &Path, index: usize) -> PathBuf {
    dir.join(server_name(index)).with_extension("toml")
}

/// The indices of the servers whose files are in `dir`, in order. It fails if there is none.
pub(crate) fn servers_in(dir: &Path) -> Result<Vec<usize>> {
    let indices = Vec::from_iter((0..MAX_NUMBER).filter(|&index| server_file(dir, index).exists()));
    if indices.is_empty() {
        let problem = format!("{} has no server's file, such as server-1.toml", dir.display());
        return Err(Kind::Invalid.because(problem));
    }
    Ok(indices)
}

impl Setup {
    /// Writes `cluster.toml` and a `server-<n>.toml` for each server, and the permit for their
    /// [first start](first_start). It overwrites no cluster's file.
    pub fn write(&self, dir: &Path) -> Result<()> {
        if cluster_file(dir).exists() {
            return Err(Kind::Invalid.because(format!("{} has a cluster already", dir.display())));
        }
        let servers = self.server_files()?;
        let mut paths = servers.iter().map(|file| server_file(dir, file.index()));
        if let Some(path) = paths.find(|path| path.symlink_metadata().is_ok()) {
            return Err(Kind::Invalid.because(format!(
                "{} is there already, and may be all that can start another cluster's server. Put \
                 that cluster's cluster.toml back, or use another folder",
                path.display()
            )));
        }
        fabric_durable::create_dir_all(fabric_durable::folder_of(dir)).at(dir)?;
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(dir).at(dir)?;
        fabric_durable::sync_name(dir).at(dir)?;
        for file in &servers {
            write_toml(&server_file(dir, file.index()), &file.clone().without_token())?;
        }
        first_start::write_permit(dir, &servers[0])?;
        write_toml(&cluster_file(dir), &servers[0].cluster)
    }

    fn server_files(&self) -> Result<Vec<ServerFile>> {
        let count = self.hosts.len();
        if !(1..=MAX_SERVERS).contains(&count) || self.team_etcd.is_none() && count == 2 {
            let problem = format!("a cluster has 3 to {MAX_SERVERS} servers, or 1 to try it out");
            return Err(Kind::Invalid.because(problem));
        }
        if (1..count).any(|index| self.hosts[..index].contains(&self.hosts[index])) {
            return Err(Kind::Invalid.because("each server needs an address of its own"));
        }
        let (authority, pairs) = certify(&self.hosts).map_err(|why| Kind::Invalid.because(why))?;
        let cluster = ClusterFile {
            servers: self.urls(if self.has_tls { "https" } else { "http" }, 0),
            token: new_token(),
            authority: self.has_tls.then(|| authority.clone()),
        };
        let prefix = format!("fabric-{:08x}/", fastrand::u32(..));
        let etcd = |index: usize| match &self.team_etcd {
            Some(team) => EtcdSettings {
                prefix: prefix.clone(),
                endpoints: team.endpoints.clone(),
                peers: Vec::new(),
                authority: team.authority.clone(),
                client: team.client.clone(),
            },
            None => EtcdSettings {
                prefix: prefix.clone(),
                endpoints: self.urls("https", 1),
                peers: self.urls("https", 2),
                authority: (!self.has_tls).then(|| authority.clone()),
                client: (!self.has_tls).then(|| pairs[index].clone()),
            },
        };
        let files = (0..count).map(|index| {
            let file = ServerFile {
                number: index + 1,
                machine: self.as_separate_machines.then(|| server_name(index)),
                keep_free_mb: None,
                copies: Some(self.copies),
                revoked: Default::default(),
                joins: None,
                cluster: cluster.clone(),
                tls: self.has_tls.then(|| pairs[index].clone()),
                etcd: etcd(index),
                added: Vec::new(),
            };
            file.check().map(|()| file).map_err(|problem| Kind::Invalid.because(problem))
        });
        files.collect()
    }

    fn urls(&self, scheme: &str, port_offset: u32) -> Vec<String> {
        let port = u32::from(self.port) + port_offset;
        let url = |host: &String| match host.parse::<std::net::Ipv6Addr>() {
            Ok(_) => format!("{scheme}://[{host}]:{port}"),
            Err(_) => format!("{scheme}://{host}:{port}"),
        };
        self.hosts.iter().map(url).collect()
    }
}

/// A secret that nobody can guess.
pub fn new_token() -> String {
    format!("{}{}", Uuid::new_v4().simple(), Uuid::new_v4().simple())
}

fn write_toml(path: &Path, file: &impl Serialize) -> Result<()> {
    staged_toml(path, file)?.commit_new().at(path)
}

pub(crate) fn staged_toml(path: &Path, file: &impl Serialize) -> Result<AtomicFile> {
    let text = toml::to_string(file).expect("the settings are plain");
    let text = format!("# Holds secrets. See docs/cluster.md.\n{text}");
    AtomicFile::private(path).and_then(|file| file.with(text.as_bytes())).at(path)
}

/// An authority's certificate, and one for each host. The authority's key is thrown away, so nobody
/// can ever make another. A server that is added later has an authority of its own.
pub(crate) fn certify(hosts: &[String]) -> Result<(String, Vec<KeyPair>), rcgen::Error> {
    // A handshake with the library's default, P-384, costs a server several times as much.
    let new_key = || rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256);
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    params.distinguished_name.push(DnType::CommonName, "fabric-bench cluster");
    let authority = CertifiedIssuer::self_signed(params, new_key()?)?;
    let pairs = hosts.iter().map(|host| {
        let mut params = CertificateParams::new([host.clone()])?;
        params.distinguished_name.push(DnType::CommonName, host);
        params.use_authority_key_identifier_extension = true;
        // A server is also a client of etcd, and etcd's members are clients of each other.
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = new_key()?;
        let certificate = params.signed_by(&key, &authority)?.pem();
        Ok(KeyPair { certificate, key: key.serialize_pem() })
    });
    Ok((authority.pem(), pairs.collect::<Result<_, rcgen::Error>>()?))
}
