//! The file `workloads`, which holds each node's share of the scenario's load.

use std::fs;

use anyhow::{Context, Result, ensure};
use fabric_model::Experiment;
use fabric_model::ids::{MessageId, NodeId};
use fabric_model::workload::Workload;

use crate::checksum;
use crate::folder::{Folder, WORKLOADS};

/// Returns the file that has each node's share of the scenario's load.
pub(crate) fn encode_workloads(experiment: &Experiment) -> Result<Vec<u8>> {
    let workloads = experiment.workloads();
    ensure!(
        !workloads.iter().any(Workload::has_subscribers),
        "a message waits for something at another host, and a live fabric has no way round \
         itself for that news; let messages wait only for what their own source receives"
    );
    ensure!(
        experiment.flows.iter().all(|flow| flow.message.id.0 < MessageId::LIMIT),
        "in a live fabric, the ids of messages must be below 2^63"
    );
    let each = workloads.iter().map(postcard::to_stdvec).collect::<Result<Vec<_>, _>>()?;
    Ok(checksum::encode(&each))
}

/// A node's share of the scenario's load.
pub(crate) fn workload(folder: &Folder, id: NodeId) -> Result<Workload> {
    if folder.is_load_left_out() {
        return Ok(Workload::default());
    }
    let bytes = fs::read(folder.path(WORKLOADS))?;
    let each: Vec<&[u8]> = checksum::decode(&bytes).context("the file `workloads` is damaged")?;
    Ok(postcard::from_bytes(each[id.index()])?)
}
