//! The ways in which a run can fail.

/// Why a run could not be completed. The summary in its folder then says `incomplete`.
///
/// [`run`](crate::run) returns only `Records`, `NoThread` and `MachineLost`. It reports the others
/// as the reason in the summary.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The run folder could not be written.
    #[error(transparent)]
    Records(#[from] fabric_records::Error),
    /// The system refused a thread that the run needs, for this reason.
    #[error("cannot start a thread: {0}; lower --threads, or raise the limit on tasks (ulimit -u)")]
    NoThread(String),
    /// A subprocess could not be started, died, stopped answering or sent an invalid message.
    #[error("{0}")]
    ProcessLost(String),
    /// The run was cancelled, and it has too many messages to write a row for each unsent one.
    #[error("it has too many messages to list the unsent ones, so its tables are empty")]
    TooManyUnsentMessages,
    /// The run was cancelled while it read the checkpoint from which it was to go on.
    #[error("it was stopped while it read its checkpoint, so its tables are empty")]
    StoppedWhileRestoring,
    /// The run was cancelled after its end, while copies of it were tested for deadlocks.
    #[error("it was stopped while its cycles of pauses were tested")]
    StoppedWhileTestingCycles,
    /// The run was cancelled while a window of it was simulated with packets.
    #[error("it was stopped while its windows were simulated")]
    StoppedInWindow,
    /// Another machine disconnected, stopped answering or sent an invalid message. The run can
    /// resume from a checkpoint on a new [`Mesh`](crate::Mesh).
    #[error("{0}")]
    MachineLost(String),
    /// A node broke an invariant of the model or panicked, which is a bug in the simulator.
    #[error("{0}")]
    InvariantViolated(String),
}

impl Error {
    /// The error for a thread that could not be started, because of `cause`.
    pub fn no_thread(cause: impl ToString) -> Self {
        Self::NoThread(cause.to_string())
    }
}
