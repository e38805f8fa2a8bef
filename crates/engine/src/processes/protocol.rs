//! The messages between the processes of a run, and the files from which each subprocess starts.

use std::borrow::Cow;
use std::io;
use std::path::Path;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::packet::Arrival;
use fabric_model::units::{Duration, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::tree::Tree;
use crate::barrier_report::BarrierReport;
use crate::initial_state::InitialState;
use crate::partitioning::Partitioning;

/// The file that holds the [`Plan`], in the parent of the subprocesses' folders.
pub(super) const PLAN_FILE: &str = "plan.bin";
/// The file in a subprocess's folder that holds its [`Assignment`].
pub(super) const ASSIGNMENT_FILE: &str = "assignment.bin";
/// The listening socket in a subprocess's folder. It is deleted once all the neighbours have
/// connected.
pub(super) const SOCKET_FILE: &str = "link.sock";

/// The description of a run that all its subprocesses share.
#[derive(Serialize, Deserialize)]
pub(super) struct Plan<'a> {
    pub fabric: Cow<'a, Fabric>,
    pub partitioning: Cow<'a, Partitioning>,
    pub tree: Tree,
    /// The length of a window, which is the minimum lookahead between partitions.
    pub window: Duration,
    /// The process id of the launcher.
    pub launcher: u32,
}

impl<'a> Plan<'a> {
    pub fn new(fabric: &'a Fabric, partitioning: &'a Partitioning) -> Self {
        Self {
            fabric: Cow::Borrowed(fabric),
            partitioning: Cow::Borrowed(partitioning),
            tree: Tree::new(fabric, partitioning),
            window: partitioning.lookahead_between_partitions(fabric),
            launcher: std::process::id(),
        }
    }
}

/// The partition that one subprocess runs, and the initial states of its nodes.
#[derive(Serialize, Deserialize)]
pub(super) struct Assignment {
    pub partition: usize,
    pub states: Vec<(NodeId, InitialState)>,
}

/// A command that travels down the tree, together with the arrivals for each subtree. A child
/// answers it with a [`Reply`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Command {
    /// Runs one window, which ends at `until`.
    RunWindow { until: Time, route: Route },
    /// Runs all the windows from `from` to `until`, synchronising only with neighbours. This is
    /// safe only while no host can send an out-of-band event.
    RunPairwise { from: Time, until: Time },
    /// Reports the records and the progress counters at the barrier at `now`.
    Report { now: Time },
    /// Takes a snapshot of every node.
    Save,
    /// Ends the run at `now`.
    Finish { now: Time },
}

impl Command {
    /// Returns the first and the last simulated time that the command names, for validation.
    pub fn times(self) -> Option<(Time, Time)> {
        match self {
            Self::RunPairwise { from, until } => Some((from, until)),
            Self::RunWindow { until: now, .. } | Self::Report { now } | Self::Finish { now } => {
                Some((now, now))
            }
            Self::Save => None,
        }
    }
}

/// The sockets over which packets travel between subprocesses during a window.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Route {
    /// Each packet uses the socket that corresponds to its link. Siblings must then exchange a
    /// message in every window, even an empty one.
    Links,
    /// All packets follow the tree. They take more hops, but idle subprocesses are not woken.
    Tree,
}

/// The answer to a [`Command`], which travels up the tree and covers a subprocess and its whole
/// subtree.
#[derive(Serialize, Deserialize)]
pub(super) struct Reply {
    pub report: BarrierReport,
    /// The arrivals that are addressed to partitions outside the subtree.
    pub arrivals: Vec<Arrival>,
}

pub(super) fn write_file(path: &Path, value: &impl Serialize) -> io::Result<()> {
    // As in `wire`, so that the encoders of the fabric and the workloads are compiled only once.
    std::fs::write(path, postcard::to_extend(value, Vec::new()).map_err(io::Error::other)?)
}

pub(super) fn read_file<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    postcard::from_bytes(&std::fs::read(path)?).map_err(io::Error::other)
}
