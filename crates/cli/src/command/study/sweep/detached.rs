//! Leaving a sweep in the background, and finding it again.

use std::fs::{self, Metadata};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;

use fabric_bench::{RunCounts, SweepHandle};
use fabric_durable::AtomicFile;
use fabric_study::SearchKind;

use crate::exit::{Failure, Outcome, print_line, print_warnings};
use crate::progress::BatchBar;

/// Refuses any of the `inputs` that the new process could not read again: a pipe, which this one has
/// emptied, and the standard input, which it does not inherit.
pub fn ensure_readable_again<'a>(
    mut inputs: impl Iterator<Item = &'a PathBuf>,
) -> Result<(), Failure> {
    let identity = |file: &Metadata| (file.dev(), file.ino());
    let standard_input = fs::metadata("/dev/stdin").ok().map(|it| identity(&it));
    let is_read_once = |path: &&PathBuf| {
        // /dev/null is often the standard input too, and is empty however often it is read.
        *path != Path::new("/dev/null")
            && fs::metadata(path)
                .is_ok_and(|it| it.file_type().is_fifo() || Some(identity(&it)) == standard_input)
    };
    match inputs.find(is_read_once) {
        Some(path) => Err(Failure::bad_input(format!(
            "{} is a pipe or the standard input, which a detached sweep cannot read again; save it \
             to a file, or leave out --detach",
            path.display()
        ))),
        None => Ok(()),
    }
}

/// Gives this same command to a new process, and returns once its runner has taken the sweep.
pub fn start(sweep: &SweepHandle) -> Outcome {
    // A sweep that is under way must keep its log.
    sweep.ensure_idle()?;
    let log = sweep.dir().join(".fabric-bench-log");
    let spawn = || {
        let staged = AtomicFile::replacing(&log)?;
        let stderr = staged.file().try_clone()?;
        staged.commit()?;
        Command::new(fabric_engine::program::path()?)
            .args(fabric_engine::program::arguments())
            .arg("--in-background")
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(stderr)
            .spawn()
    };
    let mut child = spawn().map_err(Failure::incomplete)?;
    loop {
        let has_ended = child.try_wait().map_err(Failure::incomplete)?.is_some();
        // Until the new process publishes its own, the state may be that of a search.
        let status = sweep.status().ok().flatten();
        if status.is_some_and(|status| status.process == child.id() && status.counts.is_some()) {
            let dir = crate::run::quoted(&sweep.dir().to_string_lossy());
            return print_line(format_args!(
                "The sweep is under way.\nFollow it: fabric-bench sweep --watch {dir}\n\
                 Cancel it: fabric-bench sweep --cancel {dir}"
            ));
        }
        if has_ended {
            let why = fs::read_to_string(&log).unwrap_or_default();
            let why = if why.is_empty() { "its log is empty; is the disk full?" } else { &why };
            return Err(Failure::incomplete(format!("the sweep did not start:\n{why}")));
        }
        sleep(SweepHandle::POLL_INTERVAL);
    }
}

/// From now on, neither Ctrl-C nor the terminal's end reaches this process.
pub fn leave_terminal() -> Result<(), Failure> {
    rustix::process::setsid().map(drop).map_err(Failure::incomplete)
}

pub fn watch(sweep: &SweepHandle) -> Outcome {
    let bar = BatchBar::new();
    let status = sweep.wait(|counts| bar.show(&counts.into()))?;
    drop(bar);
    super::print_ending(&status)
}

pub fn cancel(sweep: &SweepHandle) -> Outcome {
    crate::command::cluster::print_client_warnings();
    sweep.cancel_all(|warning| print_warnings(&[warning]))?;
    if SearchKind::latest_in(sweep.dir()).is_some() {
        return print_line("The search has ended. Give its command again to go on.");
    }
    let counts = RunCounts { running: 0, ..sweep.last_status()?.counts.unwrap_or_default() };
    print_line(format_args!("The sweep has ended: {counts}."))
}
