//! How the command ends. Scripts depend on these codes.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;
use std::sync::atomic::{AtomicUsize, Ordering};

use miette::{MietteHandlerOpts, Report};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    Done = 0,
    /// What was judged fell short.
    Failed = 1,
    BadInput = 2,
    Incomplete = 3,
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        (exit as u8).into()
    }
}

/// Something to tell the user before ending.
pub struct Failure {
    exit: Exit,
    report: Box<dyn FnOnce() -> Report + Send>,
}

pub type Outcome = Result<Exit, Failure>;

impl Failure {
    pub fn bad_input(problem: impl Display) -> Self {
        Self::plain(Exit::BadInput, problem.to_string())
    }

    pub fn incomplete(problem: impl Display) -> Self {
        Self::plain(Exit::Incomplete, problem.to_string())
    }

    pub fn no_thread(cause: impl ToString) -> Self {
        Self::incomplete(fabric_engine::Error::no_thread(cause))
    }

    /// A wrong place to write is bad input. A full disk is not: the same command will do later.
    pub fn bad_input_or_full_disk(problem: impl Display, cause: Option<&io::Error>) -> Self {
        fabric_bench::Error::of_write(problem, cause).into()
    }

    pub fn cannot_write(path: &Path, error: &io::Error) -> Self {
        Self::bad_input_or_full_disk(
            format!("cannot write {}: {error}", path.display()),
            Some(error),
        )
    }

    fn plain(exit: Exit, problem: String) -> Self {
        Self { exit, report: Box::new(|| Report::msg(problem)) }
    }

    pub fn print(self) -> Exit {
        // A path that is wrapped cannot be clicked on or searched for. The hook must be in place
        // before a report is made.
        _ = miette::set_hook(Box::new(|_| {
            Box::new(MietteHandlerOpts::new().wrap_lines(false).build())
        }));
        eprint_line(format_args!("{:?}", (self.report)()));
        self.exit
    }
}

impl From<fabric_scenario::Error> for Failure {
    fn from(error: fabric_scenario::Error) -> Self {
        Self { exit: Exit::BadInput, report: Box::new(|| Report::new(error)) }
    }
}

impl From<fabric_bench::Error> for Failure {
    fn from(error: fabric_bench::Error) -> Self {
        use fabric_bench::Error::Scenario;
        match error {
            Scenario { error, point: None } => error.into(),
            Scenario { error, point: Some(point) } => Self {
                exit: Exit::BadInput,
                report: Box::new(move || Report::new(error).wrap_err(format!("with {point}"))),
            },
            _ if error.is_bad_input() => Self::bad_input(error),
            _ => Self::incomplete(error),
        }
    }
}

impl From<fabric_study::Error> for Failure {
    fn from(error: fabric_study::Error) -> Self {
        fabric_bench::Error::from(error).into()
    }
}

impl From<fabric_durable::OutputError> for Failure {
    fn from(error: fabric_durable::OutputError) -> Self {
        fabric_bench::Error::from(error).into()
    }
}

/// Prints a line. A reader that has seen enough, as `head` does, is no error.
pub fn print_line(text: impl Display) -> Outcome {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            Err(Failure::incomplete(format!("cannot write to standard output: {error}")))
        }
        _ => Ok(Exit::Done),
    }
}

/// Prints a line on standard error. If that is full or closed, there is nobody left to tell.
pub fn eprint_line(text: impl Display) {
    _ = CountedStderr.write_all(format!("{text}\n").as_bytes());
}

static LINES_ON_STDERR: AtomicUsize = AtomicUsize::new(0);

/// Standard error, with a count of its lines, since they take room on the same screen as the results.
pub struct CountedStderr;

impl Write for CountedStderr {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        io::stderr().write_all(bytes)?;
        let lines = bytes.iter().filter(|&&byte| byte == b'\n').count();
        LINES_ON_STDERR.fetch_add(lines, Ordering::Relaxed);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stderr().flush()
    }
}

/// How many lines have been written to [`CountedStderr`].
pub fn lines_on_stderr() -> usize {
    LINES_ON_STDERR.load(Ordering::Relaxed)
}

/// Prints each warning as a line on standard error.
pub fn print_warnings(warnings: &[String]) {
    for warning in warnings {
        eprint_line(format_args!("warning: {warning}"));
    }
}
