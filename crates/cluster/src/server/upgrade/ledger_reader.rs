//! Gets an earlier version's ledger out of etcd.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::RETRY_AFTER;
use crate::earlier::{EarlierLedger, wal};
use crate::error::{At, Kind, Result};
use crate::process::run_blocking;
use crate::server::{Server, etcd_process};

/// An earlier member that has not answered by then is taken to be broken.
const TIME_TO_START: Duration = Duration::from_secs(60);
/// A member may be killed, so one that ends is started this many times in all.
const MAX_STARTS: usize = 3;

impl Server {
    /// Reads a copy of the member in `data`, which stays as it is. It returns `None` if the ledger
    /// cannot be read, and fails if there is no room for the copy.
    pub(super) async fn read_own_earlier_ledger(
        &self,
        data: &Path,
    ) -> Result<Option<EarlierLedger>> {
        let (copy, deadline) = (data.with_extension("copy"), Instant::now() + TIME_TO_START);
        for starts_left in (0..MAX_STARTS).rev() {
            let read = self.read_copy(data, &copy, deadline).await;
            _ = tokio::fs::remove_dir_all(&copy).await;
            match read {
                Ok(ledger) => return Ok(Some(ledger)),
                Err(error) if error.kind == Kind::DiskFull => return Err(error),
                Err(_) if starts_left > 0 && Instant::now() < deadline => {}
                Err(error) => {
                    tracing::warn!("cannot read the earlier ledger in {}: {error}", data.display());
                    break;
                }
            }
        }
        Ok(None)
    }

    async fn read_copy(
        &self,
        data: &Path,
        copy: &Path,
        deadline: Instant,
    ) -> Result<EarlierLedger> {
        let (from, to) = (data.to_owned(), copy.to_owned());
        let log_end = run_blocking(move || copy_member(&from, &to).at(&to)).await?;
        let mut child = etcd_process::start_in_isolation(copy)?;
        // A socket's path may have only 107 bytes, so it goes through a descriptor of its folder.
        let folder = File::open(copy).at(copy)?;
        let socket =
            format!("/proc/self/fd/{}/{}", folder.as_raw_fd(), etcd_process::CLIENT_SOCKET);
        let http = reqwest::Client::builder().tls_certs_only([]).unix_socket(socket).build()?;
        let etcd = EarlierLedger::client_of(http, vec!["http://localhost".into()], &self.file);
        let read = loop {
            let read = EarlierLedger::read(&etcd).await;
            if read.is_ok() || Instant::now() > deadline || matches!(child.try_wait(), Ok(Some(_)))
            {
                break read;
            }
            sleep(RETRY_AFTER).await;
        };
        _ = child.kill().await;
        let mut ledger = read?;
        ledger.log_end = Some(log_end);
        Ok(ledger)
    }

    pub(super) async fn read_teams_ledger(&self) -> Result<EarlierLedger> {
        let etcd = EarlierLedger::client(&self.file)?;
        loop {
            match EarlierLedger::read(&etcd).await {
                Ok(ledger) => return Ok(ledger),
                Err(error) => self.note_trouble(format!("cannot read the earlier ledger: {error}")),
            }
            sleep(RETRY_AFTER).await;
        }
    }
}

/// Replaces `copy` with the member in `data`, and commits the copy's whole log.
fn copy_member(data: &Path, copy: &Path) -> io::Result<wal::LogEnd> {
    if copy.exists() {
        fs::remove_dir_all(copy)?;
    }
    fabric_durable::create_private_dir(copy)?;
    for folder in ["member/snap", "member/wal"] {
        fs::create_dir_all(copy.join(folder))?;
        for file in fs::read_dir(data.join(folder))? {
            let file = file?;
            fs::copy(file.path(), copy.join(folder).join(file.file_name()))?;
        }
    }
    wal::commit_whole_log(&copy.join("member/wal"))
}
