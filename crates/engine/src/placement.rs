//! Where the nodes of a run can be put.

use std::ffi::OsString;
use std::path::PathBuf;

use crate::machines::Mesh;
use crate::spare_cores::SpareCores;

/// Where the nodes run. It changes how long a run takes, and nothing else.
pub enum Placement {
    /// In this process, on at most this many threads.
    Threads(usize),
    /// The same, but it takes on more threads as other runs leave their cores.
    Growing {
        /// How many it has to begin with.
        threads: usize,
        /// How many it could use.
        max_threads: usize,
        /// Where it finds the cores, and leaves them when it has done.
        spare: SpareCores,
    },
    /// Only for this crate's tests, since a small fabric is soon left to one thread: on teams of
    /// these sizes in turn, one for each stop, however slow that is. There must be one at least.
    #[doc(hidden)]
    ScriptedThreadCounts(Vec<usize>),
    /// In other processes, joined by sockets.
    Processes {
        /// At most this many; `None` is one for each node.
        count: Option<usize>,
        /// The program and arguments that call [`crate::serve_as_subprocess`] on the folder that follows.
        command: Vec<OsString>,
        /// Where each process gets a folder of its own.
        dir: PathBuf,
    },
    /// Here and on the machines that this one leads, each of which calls [`crate::serve_as_follower`].
    Machines(Mesh),
}
