//! `fabric-bench serve`.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use fabric_cluster::ClusterFile;
use fabric_cluster::listener::HttpListener;
use fabric_cluster::setup::{KeyPair, new_token};

use crate::exit::{Exit, Failure, Outcome, eprint_line, print_line};

#[derive(clap::Args)]
pub struct Args {
    /// A folder with runs and sweeps below it
    #[arg(default_value = "results")]
    dir: PathBuf,
    /// Where to listen. Port 0 takes any that is free. Anything but loopback gets TLS
    #[arg(long, value_name = "ADDRESS:PORT", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    /// Ask for this cluster's token, instead of a new one (default: $FABRIC_BENCH_CLUSTER)
    #[arg(long, value_name = "CLUSTER.toml")]
    cluster: Option<PathBuf>,
    /// Use TLS even on loopback
    // Off by default, because loopback traffic stays on the machine, and browsers warn of a
    // certificate that signs itself. Use it if the pages must be encrypted even there. No gain was
    // measured, and no journal entry covers it; see docs/web.md.
    #[arg(long)]
    tls: bool,
    /// A certificate for TLS, as PEM (default: a new one that signs itself)
    #[arg(long, value_name = "FILE", requires = "key")]
    cert: Option<PathBuf>,
    /// Its private key
    #[arg(long, value_name = "FILE", requires = "cert")]
    key: Option<PathBuf>,
}

pub fn serve(args: &Args) -> Outcome {
    let cluster_file = crate::command::cluster::choice::chosen(args.cluster.as_deref());
    let cluster = cluster_file.as_deref().map(ClusterFile::read).transpose()?;
    let token = cluster.map_or_else(new_token, |cluster| cluster.token);
    let tls = args.certificate()?;
    let folder = fabric_web::Folder::open(&args.dir).map_err(|error| match error.kind() {
        std::io::ErrorKind::WouldBlock => Failure::no_thread(error),
        _ => unreadable(&args.dir, error),
    })?;
    let refuse = |error| {
        Failure::bad_input(format!("cannot listen on {}: {error}; use --listen", args.listen))
    };
    let listener = TcpListener::bind(args.listen).map_err(refuse)?;
    let address = listener.local_addr().map_err(refuse)?;

    let scheme = if tls.is_some() { "https" } else { "http" };
    print_line(match cluster_file {
        Some(file) => {
            format!(
                "Open {scheme}://{address}/ and give the cluster's token as the password. It is in {}.",
                file.display()
            )
        }
        None => format!("Open {scheme}://me:{token}@{address}/"),
    })?;
    HttpListener { listener, token, tls }.serve_until_stopped(fabric_web::routes(folder))?;
    Ok(Exit::Done)
}

impl Args {
    fn certificate(&self) -> Result<Option<KeyPair>, Failure> {
        let read =
            |path| fabric_study::read_small_text(path).map_err(|error| unreadable(path, error));
        if let Some((cert, key)) = self.cert.as_deref().zip(self.key.as_deref()) {
            return Ok(Some(KeyPair { certificate: read(cert)?, key: read(key)? }));
        }
        if self.listen.ip().is_loopback() && !self.tls {
            return Ok(None);
        }
        let (pair, fingerprint) =
            KeyPair::self_signed(&self.listen.ip().to_string()).map_err(Failure::bad_input)?;
        eprint_line(format_args!(
            "Your browser will not know the certificate. Its SHA-256 is {fingerprint}."
        ));
        Ok(Some(pair))
    }
}

fn unreadable(path: &Path, error: std::io::Error) -> Failure {
    Failure::bad_input(format!("cannot read {}: {error}", path.display()))
}
