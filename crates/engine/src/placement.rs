//! The choice of running a simulation on threads, in processes or on several machines.

use std::ffi::OsString;
use std::path::PathBuf;

use crate::machines::Mesh;
use crate::spare_cores::CoreShare;

/// Where the nodes of a run execute. The placement affects only the run's wall time, never its
/// results.
pub enum Placement {
    /// In this process, on at most this many threads. The engine uses fewer while that is faster.
    Threads(usize),
    /// In this process, on as many threads as this share of a pool's cores allows from time to time.
    Shared(CoreShare),
    /// For this crate's tests only: uses these numbers of threads in rotation, one for each epoch,
    /// however slow that is. Otherwise a fabric as small as a test's would soon be running on one
    /// thread. The list must not be empty.
    #[doc(hidden)]
    ScriptedThreadCounts(Vec<usize>),
    /// In subprocesses on this machine, connected by Unix sockets.
    Processes {
        /// The largest number of subprocesses. `None` means one for each node.
        count: Option<usize>,
        /// The program and arguments that start a subprocess. The engine appends the path of a
        /// folder, which the program must pass to [`crate::serve_as_subprocess`].
        command: Vec<OsString>,
        /// The folder in which each subprocess gets a folder of its own.
        dir: PathBuf,
    },
    /// On this machine, which is the leader, and on the other machines of the mesh, each of which
    /// calls [`crate::serve_as_follower`].
    Machines(Mesh),
}
