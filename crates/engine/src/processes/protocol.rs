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
use crate::crew::Survey;
use crate::origin::Origin;
use crate::partition::Partition;

/// Beside the processes' folders: the [`Plan`].
pub(super) const PLAN_FILE: &str = "plan.bin";
/// In a process's folder: its [`Share`].
pub(super) const SHARE_FILE: &str = "share.bin";
/// In a process's folder, until its neighbours have connected.
pub(super) const SOCKET_FILE: &str = "link.sock";

/// What every process is told.
#[derive(Serialize, Deserialize)]
pub(super) struct Plan<'a> {
    pub fabric: Cow<'a, Fabric>,
    pub partition: Cow<'a, Partition>,
    pub tree: Tree,
    pub window: Duration,
    /// The process that started them.
    pub launcher: u32,
}

impl<'a> Plan<'a> {
    pub fn new(fabric: &'a Fabric, partition: &'a Partition) -> Self {
        Self {
            fabric: Cow::Borrowed(fabric),
            partition: Cow::Borrowed(partition),
            tree: Tree::new(fabric, partition),
            window: partition.window_between_parts(fabric),
            launcher: std::process::id(),
        }
    }
}

/// What only one process is told.
#[derive(Serialize, Deserialize)]
pub(super) struct Share {
    pub part: usize,
    pub origins: Vec<(NodeId, Origin)>,
}

/// Goes down the tree with mail. It is answered by a [`Report`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Order {
    /// Live through one window.
    Run {
        until: Time,
        route: Route,
    },
    /// Live through all this time, waiting only for neighbours. No notice may be sent in it.
    Stride {
        from: Time,
        until: Time,
    },
    Survey {
        now: Time,
    },
    Save,
    Finish {
        now: Time,
    },
}

impl Order {
    /// The first and the last time that it names.
    pub fn times(self) -> Option<(Time, Time)> {
        match self {
            Self::Stride { from, until } => Some((from, until)),
            Self::Run { until: now, .. } | Self::Survey { now } | Self::Finish { now } => {
                Some((now, now))
            }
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
pub(super) struct Report {
    pub survey: Survey,
    pub mail: Vec<Arrival>,
}

pub(super) fn write_file(path: &Path, value: &impl Serialize) -> io::Result<()> {
    std::fs::write(path, postcard::to_stdvec(value).map_err(io::Error::other)?)
}

pub(super) fn read_file<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    postcard::from_bytes(&std::fs::read(path)?).map_err(io::Error::other)
}
