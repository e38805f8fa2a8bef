//! Gives a packet-level host its part of a [hand-over](crate::hand_over), and takes that from one.

use super::{AnyDevice, Node};
use crate::context::{Context, Outbox};
use crate::fabric::Fabric;
use crate::hand_over::HostState;
use crate::host::Host;
use crate::ids::NodeId;
use crate::packet::{Arrival, Frame};
use crate::runner::WorkloadRunner;
use crate::units::{Bytes, Time};
use crate::workload::Workload;

impl Node {
    /// Returns the source and the destination of each packet that is in this switch's queues, or among the
    /// `arrivals` that are on their way to this node.
    pub fn hosts_of_packets<'a>(
        &'a self,
        arrivals: &'a [Arrival],
    ) -> impl Iterator<Item = (NodeId, NodeId)> {
        let queued = match &self.device {
            AnyDevice::Switch(switch) => Some(switch.queued_packets()),
            AnyDevice::Host(_) | AnyDevice::Idle => None,
        };
        let arriving = arrivals.iter().filter_map(|arrival| match &arrival.frame {
            Frame::Packet(packet) => Some(&**packet),
            _ => None,
        });
        queued.into_iter().flatten().chain(arriving).map(|packet| (packet.src, packet.dst))
    }

    /// Gives a host the `state` in which another engine has left it at `now`. The node must have been
    /// made without a workload, and must have advanced to `now`.
    ///
    /// A message that lacks only its last ACK ends at once, without a record. Of any other, the NIC sends
    /// what has not arrived, and records the whole size and the original time of posting.
    ///
    /// # Panics
    /// If this node is a switch, or if `state` is another host's.
    pub fn adopt(&mut self, fabric: &Fabric, now: Time, state: HostState, out: &mut Outbox) {
        self.build(fabric);
        let AnyDevice::Host(host) = &mut self.device else { panic!("only hosts have workloads") };
        let HostState { mut runner, qps, clear_to_sends } = state;
        let (mut delivered, clear_to_sends): (Vec<_>, Vec<_>) =
            clear_to_sends.into_iter().partition(|it| it.is_delivered);
        for mut qp in qps {
            delivered.extend(qp.messages.extract_if(.., |it| it.is_delivered));
            host.nic.adopt(qp, &mut Context { fabric, node: self.id, now, out });
        }
        for message in delivered {
            runner.on_acked(fabric, now, &message.message, out);
        }
        let clear_to_sends = clear_to_sends.into_iter().map(|it| it.message).collect();
        self.take_over(fabric, now, runner, clear_to_sends, out);
    }

    /// Returns this host's state, or `None` if this is a switch. `all` are the fabric's nodes, in order of
    /// id. The caller must give the runner the out-of-band events that are on their way to it.
    pub fn host_state(&self, fabric: &Fabric, all: &[Self]) -> Option<HostState> {
        let Some(host) = self.as_host() else {
            return fabric.topology.is_host(self.id).then(|| HostState {
                runner: WorkloadRunner::new(
                    fabric,
                    self.id,
                    Workload::empty(self.id, &fabric.topology),
                ),
                qps: Vec::new(),
                clear_to_sends: Vec::new(),
            });
        };
        let arrived = |dst: NodeId, qp| {
            all[dst.index()].as_host().map_or(Bytes::ZERO, |it| it.nic.arrived_from(self.id, qp))
        };
        let qps = host.nic.qp_states(arrived, fabric);
        Some(HostState { runner: host.runner.clone(), qps, clear_to_sends: Vec::new() })
    }

    /// Does as [`Self::finish`], but records nothing of the workload, which goes on elsewhere.
    pub fn finish_without_workload(self, fabric: &Fabric, now: Time, out: &mut Outbox) {
        match self.device {
            AnyDevice::Host(host) => {
                host.nic.finish(|_| {}, &mut Context { fabric, node: self.id, now, out });
            }
            AnyDevice::Switch(_) | AnyDevice::Idle => self.finish(fabric, now, out),
        }
    }

    fn as_host(&self) -> Option<&Host> {
        match &self.device {
            AnyDevice::Host(host) => Some(host),
            AnyDevice::Switch(_) | AnyDevice::Idle => None,
        }
    }
}
