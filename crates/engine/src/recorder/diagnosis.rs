//! Explains a run that deadlocked or stalled, by finding a cycle of paused queues and listing what
//! the unfinished messages wait for.

use fabric_model::ids::NodeId;
use fabric_model::record::Waiting;
use fabric_model::topology::Topology;
use fabric_model::workload::Message;

use crate::wait_for::{Queue, WaitForGraph};

/// The number of messages that are named for each kind of wait. The `messages` table lists the
/// others.
const EXAMPLES: usize = 4;

#[derive(Default)]
pub(super) struct StallDiagnosis {
    pub waits: WaitForGraph,
    /// For each kind of wait, starting with the kind that is closest to the cause: the lines for a
    /// few examples, and the number of messages in all.
    messages: [(Vec<String>, u64); 5],
}

impl StallDiagnosis {
    pub fn add_message(
        &mut self,
        src: NodeId,
        message: &Message,
        waiting: Waiting,
        topology: &Topology,
    ) {
        let (kind, awaited) = match waiting {
            Waiting::ForResume(port) => {
                (0, format!("its paused {} to resume", topology.port_name(src, port)))
            }
            Waiting::ForAck => (1, "packets that are in the fabric".to_owned()),
            Waiting::ForScaleUp => (1, "its transfer inside a scale-up domain".to_owned()),
            Waiting::ForMessage(id) => (2, format!("message {id}")),
            Waiting::ForEarlierStep => {
                (3, "an earlier step of its collective or schedule".to_owned())
            }
            Waiting::ForItsStart => (4, "its start time".to_owned()),
        };
        let (lines, count) = &mut self.messages[kind];
        *count += 1;
        if lines.len() < EXAMPLES {
            let Message { id, dst, .. } = message;
            let [src, dst] = [src, *dst].map(|host| topology.name(host));
            lines.push(format!("message {id} from {src} to {dst} waits for {awaited}"));
        }
    }

    /// Returns the ids of the switches in one cycle of the wait-for graph, or an empty list if
    /// there is no cycle.
    pub fn cycle(&self) -> Vec<u32> {
        self.waits.find_cycle().into_iter().flatten().map(|(node, ..)| node.0).collect()
    }

    pub fn into_lines(self, topology: &Topology) -> Vec<String> {
        let mut lines = Vec::new();
        if let Some(cycle) = self.waits.find_cycle() {
            let name = |&(node, port, _): &Queue| {
                format!("{} {}", topology.name(node), topology.port_name(node, port))
            };
            let ports: Vec<_> = cycle.iter().chain(cycle.first()).map(name).collect();
            let (priority, ports) = (cycle[0].2, ports.join(" -> "));
            lines.push(format!("paused ports of priority {priority} wait in a cycle: {ports}"));
        }
        for (examples, count) in self.messages {
            let others = count - examples.len() as u64;
            lines.extend(examples);
            lines.extend((others > 0).then(|| format!("... and {others} more like these")));
        }
        lines
    }
}
