//! Leaving a sweep in the background, and finding it again.

use std::fs::File;
use std::process::{Command, Stdio};
use std::thread::sleep;

use fabric_study::sweep::SweepFolder;
use fabric_study::{Retention, RunCounts};

use super::drive::{POLL_INTERVAL, State};
use crate::exit::{Failure, Outcome, print_line};
use crate::progress::BatchBar;

/// Gives this same command to a new process, and returns once its runner has taken the sweep.
pub fn start(folder: &SweepFolder) -> Outcome {
    // A sweep that is under way must keep its log.
    drop(folder.drive()?);
    let log = folder.0.join("log");
    let spawn = || {
        Command::new(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .arg("--in-background")
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::create(&log)?)
            .spawn()
    };
    let mut child = spawn().map_err(Failure::incomplete)?;
    loop {
        let has_ended = child.try_wait().map_err(Failure::incomplete)?.is_some();
        let state = folder.state::<State>()?;
        if state.is_some_and(|state| state.process == child.id() && state.progress.is_some()) {
            let dir = folder.0.display();
            return print_line(format_args!(
                "The sweep is under way.\nFollow it: fabric-bench sweep --watch {dir}\n\
                 Cancel it: fabric-bench sweep --cancel {dir}"
            ));
        }
        if has_ended {
            let why = std::fs::read_to_string(&log).unwrap_or_default();
            let why = if why.is_empty() { "its log is empty; is the disk full?" } else { &why };
            return Err(Failure::incomplete(format!("the sweep did not start:\n{why}")));
        }
        sleep(POLL_INTERVAL);
    }
}

/// From now on, neither Ctrl-C nor the terminal's end reaches this process.
pub fn leave_terminal() -> Result<(), Failure> {
    rustix::process::setsid().map(drop).map_err(Failure::incomplete)
}

pub fn watch(folder: &SweepFolder) -> Outcome {
    let bar = BatchBar::new();
    while folder.is_driven() {
        if let Some(progress) = folder.state::<State>()?.and_then(|state| state.progress) {
            bar.show(progress);
        }
        sleep(POLL_INTERVAL);
    }
    drop(bar);
    state_of(folder)?.conclude()
}

pub fn cancel(folder: &SweepFolder) -> Outcome {
    while folder.is_driven() {
        folder.ask_to_cancel()?;
        sleep(POLL_INTERVAL);
    }
    // A cluster goes on with a sweep whose process has been lost.
    let state = state_of(folder)?;
    let dir = std::path::absolute(&folder.0).map_err(Failure::incomplete)?;
    _ = std::env::set_current_dir(&state.working_dir);
    state.runner.open(&dir, Retention::Metrics)?.cancel(state.batch)?;
    let progress = RunCounts { running: 0, ..state.progress.unwrap_or_default() };
    print_line(format_args!("The sweep has ended: {progress}."))
}

fn state_of(folder: &SweepFolder) -> Result<State, Failure> {
    let refuse = || Failure::bad_input(format!("there is no sweep in {}", folder.0.display()));
    folder.state()?.ok_or_else(refuse)
}
