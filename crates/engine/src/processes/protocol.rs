//! What the processes of a run say to each other, and the files that they start from.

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
use crate::executor::BarrierReport;
use crate::initial_state::InitialState;
use crate::partitioning::Partitioning;

/// Beside the processes' folders: the [`Plan`].
pub(super) const PLAN_FILE: &str = "plan.bin";
/// In a process's folder: its [`Assignment`].
pub(super) const ASSIGNMENT_FILE: &str = "share.bin";
/// In a process's folder, until its neighbours have connected.
pub(super) const SOCKET_FILE: &str = "link.sock";

/// What every process is told.
#[derive(Serialize, Deserialize)]
pub(super) struct Plan<'a> {
    pub fabric: Cow<'a, Fabric>,
    pub partitioning: Cow<'a, Partitioning>,
    pub tree: Tree,
    pub window: Duration,
    /// The process that started them.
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

/// What only one process is told.
#[derive(Serialize, Deserialize)]
pub(super) struct Assignment {
    pub partition: usize,
    pub states: Vec<(NodeId, InitialState)>,
}

/// Goes down the tree with mail. It is answered by a [`Reply`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Command {
    /// Live through one window.
    RunWindow {
        until: Time,
        route: Route,
    },
    /// Live through all this time, waiting only for neighbours. No notice may be sent in it.
    RunPairwise {
        from: Time,
        until: Time,
    },
    BarrierReport {
        now: Time,
    },
    Save,
    Finish {
        now: Time,
    },
}

impl Command {
    /// The first and the last time that it names.
    pub fn times(self) -> Option<(Time, Time)> {
        match self {
            Self::RunPairwise { from, until } => Some((from, until)),
            Self::RunWindow { until: now, .. }
            | Self::BarrierReport { now }
            | Self::Finish { now } => Some((now, now)),
            Self::Save => None,
        }
    }
}

/// Which way packets go.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Route {
    /// Each by the socket of its link, so siblings write to each other even with nothing to say.
    Links,
    /// Only along the tree, so that nobody with nothing to do is woken.
    Tree,
}

/// Goes up the tree, for a process and all below it.
#[derive(Serialize, Deserialize)]
pub(super) struct Reply {
    pub report: BarrierReport,
    pub arrivals: Vec<Arrival>,
}

pub(super) fn write_file(path: &Path, value: &impl Serialize) -> io::Result<()> {
    std::fs::write(path, postcard::to_stdvec(value).map_err(io::Error::other)?)
}

pub(super) fn read_file<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    postcard::from_bytes(&std::fs::read(path)?).map_err(io::Error::other)
}
