//! Changing a cluster's token, from the folder that `cluster setup` wrote. See journal 1702.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::api::{ChangeToken, GetPeerStatus};
use crate::credentials::set_token_in;
use crate::error::{At, Kind, Result};
use crate::members::server_name;
use crate::process::single_threaded_runtime;
use crate::replica::majority;
use crate::resize::lock;
use crate::setup::{cluster_file, new_token, server_file, servers_in};
use crate::{ClusterFile, ServerFile};

const TIME_TO_CONNECT: Duration = Duration::from_secs(5);

/// What has become of one server.
#[derive(PartialEq)]
enum Outcome {
    Changed,
    /// Nothing listens at its address.
    Stopped,
    Silent,
    /// It runs with an earlier token, for this reason.
    Unchanged(String),
}

/// Has the tokens that servers may still be running with, as their files had them. It lets a repeat reach those.
fn earlier_tokens_in(dir: &Path) -> PathBuf {
    dir.join(".earlier-tokens")
}

/// Puts a new token in `cluster.toml` and its hash in every server's file, and has the running servers take it up.
/// Returns the names of the others, which need their files before they start.
///
/// It fails if a server answers and keeps an earlier token, or if so many are silent that they could work with one.
pub fn change(dir: &Path) -> Result<Vec<String>> {
    let (cluster, _lock) = (ClusterFile::read(dir)?, lock(dir)?);
    let paths = Vec::from_iter(servers_in(dir)?.into_iter().map(|index| server_file(dir, index)));
    let files = paths.iter().map(|path| ServerFile::read(path)).collect::<Result<Vec<_>>>()?;
    let has_file = |url: &&String| files.iter().any(|file| file.own_addresses().api == **url);
    if let Some(url) = cluster.servers.iter().find(|url| !has_file(url)) {
        return Err(Kind::Invalid.because(format!(
            "{} lacks the file of the server at {url}, which would keep the earlier token. Copy it here, or remove that server",
            dir.display()
        )));
    }

    let (note, token) = (earlier_tokens_in(dir), new_token());
    let mut earlier =
        Vec::from_iter(files.iter().map(|it| it.clone().without_token().cluster.token));
    earlier.extend(std::fs::read_to_string(&note).unwrap_or_default().lines().map(String::from));
    earlier.dedup();
    fabric_durable::write_private(&note, earlier.join("\n").as_bytes()).at(&note)?;
    let files = Vec::from_iter(files.iter().map(|file| file.with_token(&token).without_token()));
    for (path, file) in paths.iter().zip(&files) {
        set_token_in(path, &file.cluster.token)?;
    }
    set_token_in(&cluster_file(dir), &token)?;

    let tell_all = join_all(files.iter().map(|file| tell(file, &earlier, &token)));
    let outcomes =
        single_threaded_runtime()?.block_on(tell_all).into_iter().collect::<Result<Vec<_>>>()?;
    let named = || files.iter().map(|file| server_name(file.index())).zip(&outcomes);
    let is_unsure =
        outcomes.iter().filter(|&it| *it == Outcome::Silent).count() >= majority(files.len());
    let problems = Vec::from_iter(named().filter_map(|(name, outcome)| match outcome {
        Outcome::Unchanged(why) => Some(format!("{name} ({why})")),
        Outcome::Silent if is_unsure => Some(format!("{name} (it does not answer)")),
        _ => None,
    }));
    if !problems.is_empty() {
        return Err(Kind::Unavailable.because(format!(
            "the files have a new token, but the earlier one may still open {}. Repeat this command, or restart those \
             servers with their new files",
            problems.join(" and ")
        )));
    }
    let absent = Vec::from_iter(named().filter(|it| *it.1 != Outcome::Changed).map(|it| it.0));
    if absent.is_empty() {
        fabric_durable::remove_file(&note).at(&note)?;
    }
    Ok(absent)
}

/// Has the server with the new `file` go on from one of the `earlier` tokens to `token`.
async fn tell(file: &ServerFile, earlier: &[String], token: &str) -> Result<Outcome> {
    let url = reqwest::Url::parse(&file.own_addresses().api).expect("it has been checked");
    let address = format!(
        "{}:{}",
        url.host_str().unwrap_or_default(),
        url.port_or_known_default().unwrap_or(0)
    );
    match timeout(TIME_TO_CONNECT, TcpStream::connect(address)).await {
        Ok(Ok(_)) => {}
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => {
            return Ok(Outcome::Stopped);
        }
        _ => return Ok(Outcome::Silent),
    }
    let mut why = String::new();
    for before in earlier.iter().map(|token| file.with_token(token)) {
        let change = ChangeToken::for_server(&before, &file.cluster.token);
        match before.client_of_itself()?.call_although_unhealthy(&change).await {
            Err(error) if error.kind == Kind::Unauthorized => why = error.message,
            Err(error) => return Ok(Outcome::Unchanged(error.message)),
            Ok(()) => {
                // A server learns the hand-over key from the first request with the token.
                let as_user = file.client_of_itself()?.showing(token.into());
                _ = as_user.call_although_unhealthy(&GetPeerStatus {}).await;
                return Ok(Outcome::Changed);
            }
        }
    }
    Ok(Outcome::Unchanged(why))
}
