//! Starting this program again in another role.

use std::ffi::OsString;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::pin::Pin;
use std::process::Command;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncWrite;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::error::{Error, Kind, Result};

const NAME: &str = "fabric-bench";

/// `fabric-bench cluster <role>`, of this very build even if an upgrade has replaced its file.
pub(crate) fn own_command(role: &str) -> Command {
    let running = Some(PathBuf::from("/proc/self/exe")).filter(|path| path.exists());
    let script = fabric_engine::program::script().map(PathBuf::from);
    let program =
        script.or(running).or_else(|| std::env::current_exe().ok()).unwrap_or(NAME.into());
    let mut command = Command::new(program);
    // A group of its own keeps a terminal's Ctrl-C from it.
    command.arg0(NAME).args(["cluster", role]).process_group(0);
    command
}

/// Lets `top` show the program's name rather than `exe`.
pub(crate) fn set_process_name() {
    _ = std::fs::write("/proc/self/comm", NAME);
}

/// A command that the kernel kills when this thread ends, however it ends.
pub(crate) fn tied_to_this_thread(program: &str) -> Command {
    let mut command = own_command("tied");
    command.arg(std::process::id().to_string()).args(["--", program]);
    command
}

/// Becomes `program`, to be killed when `parent` ends. It returns only if that fails.
pub fn become_tied(parent: u32, program: &OsString, args: &[OsString]) -> Error {
    #[cfg(target_os = "linux")]
    if let Err(error) =
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))
    {
        return Kind::Local.because(error);
    }
    if std::os::unix::process::parent_id() != parent {
        return Kind::Local.because("its parent has already ended");
    }
    let error = Command::new(program).args(args).exec();
    Kind::Local.because(format!("cannot start {}: {error}", program.display()))
}

/// A server has two connections from each worker, and the usual limit is 1,024 files.
pub(crate) fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Waits for SIGTERM or SIGINT.
pub(crate) async fn shutdown_signal() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate()).map_err(local)?;
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        interrupted = tokio::signal::ctrl_c() => interrupted.map_err(local),
    }
}

/// A runtime that has threads of its own only for waiting for files.
pub(crate) fn single_threaded_runtime() -> Result<Runtime> {
    start_runtime(&mut Builder::new_current_thread())
}

/// Starts a runtime that does not panic if the system refuses it a thread.
///
/// Tokio panics if it has no thread for blocking work and cannot start one, but if it has one, the
/// work waits for that. So the first is started here, and none is ever ended.
pub(crate) fn start_runtime(builder: &mut Builder) -> Result<Runtime> {
    let no_thread = |cause| Kind::Local.because(format!("cannot start a thread: {cause}"));
    let runtime =
        builder.thread_keep_alive(Duration::MAX).enable_all().build().map_err(no_thread)?;
    // A write to a file is the only blocking work for which Tokio reports that with an error.
    let null = std::fs::File::options().write(true).open("/dev/null").map_err(local)?;
    let context = &mut Context::from_waker(Waker::noop());
    let entered = runtime.enter();
    let written = Pin::new(&mut tokio::fs::File::from_std(null)).poll_write(context, b".");
    drop(entered);
    match written {
        Poll::Ready(Err(_)) => {
            Err(no_thread(io::Error::other("the limit on tasks has been reached")))
        }
        _ => Ok(runtime),
    }
}

/// Does work that waits for a disk, away from the threads that answer requests.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Kind::Local.because(error))?
}

pub(crate) fn local(error: io::Error) -> Error {
    Kind::Local.because(error)
}
