//! The interface through which an engine drives a switch or a NIC.

mod event_loop;
mod hand_over;
mod host_loop;
mod idle;
mod switch_loop;

use serde::{Deserialize, Serialize};

pub use host_loop::ComingRun;

use crate::context::{Context, Outbox};
use crate::device::{Device, ProgressCounters};
use crate::fabric::Fabric;
use crate::fault::{self, FaultEvent};
use crate::host::Host;
use crate::ids::{MessageId, NodeId};
use crate::ingress_filter::IngressFilter;
use crate::invariants::CheckDepth;
use crate::packet::HostEvent;
use crate::port::Port;
use crate::record::{Blockage, PauseUnderWay, Record};
use crate::runner::WorkloadRunner;
use crate::switch::Switch;
use crate::timer_queue::TimerQueue;
use crate::units::{Duration, Time};
use crate::verbs::WorkRequest;
use crate::workload::{ReadyMessage, Workload};

/// A switch, or a host with its NIC.
///
/// A node's behaviour depends only on its arrivals, which it handles in order of time and then of
/// port, and on its own timers, which fire after the arrivals of the same instant. So it makes no
/// difference how simulated time is divided into calls of [`Node::advance`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Node {
    id: NodeId,
    device: AnyDevice,
    filter: Option<Box<IngressFilter>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
enum AnyDevice {
    Host(Box<Host>),
    Switch(Box<Switch>),
    /// A [lazy](Node::lazy) node that nothing has reached yet.
    Idle,
}

impl Node {
    /// Creates node `id` as it is at the start of a run. A switch ignores `workload`.
    pub fn new(fabric: &Fabric, id: NodeId, workload: Workload) -> Self {
        let device = if fabric.topology.is_host(id) {
            AnyDevice::Host(Box::new(Host::new(fabric, id, workload)))
        } else {
            AnyDevice::Switch(Box::new(Switch::new(fabric, id)))
        };
        Self { id, device, filter: IngressFilter::of(id, fabric).map(Box::new) }
    }

    /// Creates node `id` as the replacement of one that has died. It remembers nothing of its
    /// predecessor, and neither has a workload nor takes another's messages, until [`Self::resume`].
    /// A NIC numbers its queue pairs from `random`, which must be drawn afresh for each restart.
    ///
    /// # Panics
    /// Unless [`Fabric::nics_can_restart`], because peers would not send what a new NIC needs.
    pub fn restarted(fabric: &Fabric, id: NodeId, random: u32) -> Self {
        assert!(fabric.nics_can_restart, "the fabric does not allow for restarts");
        let mut node = Self::new(fabric, id, Workload::default());
        if let AnyDevice::Host(host) = &mut node.device {
            host.nic.mark_restarted(random);
        }
        node
    }

    /// Gives a restarted NIC, which has advanced to `now`, its `workload` as it was at the start of
    /// the run, and the records that its predecessors have left, with those of the senders whose messages
    /// to it have failed. The NIC carries on from there, and
    /// delivers nothing that they delivered. Returns the messages that were already due, and that
    /// it has now posted, each with the time at which it first was.
    ///
    /// # Panics
    /// If this node is a switch.
    pub fn resume(
        &mut self,
        fabric: &Fabric,
        now: Time,
        workload: Workload,
        history: &[Record],
        out: &mut Outbox,
    ) -> Vec<(MessageId, Time)> {
        let AnyDevice::Host(host) = &mut self.device else { panic!("only hosts have workloads") };
        host.resume(workload, history, &mut Context { fabric, node: self.id, now, out })
    }

    /// Tells a host, which has advanced to `now`, that a message of the workload to it has failed. If
    /// [`Fabric::nics_can_restart`], this takes the place of the out-of-band event. It may be repeated.
    pub fn learn_failure(&mut self, fabric: &Fabric, now: Time, id: MessageId, out: &mut Outbox) {
        if let AnyDevice::Host(host) = &mut self.device {
            host.learn_failure(id, &mut Context { fabric, node: self.id, now, out });
        }
    }

    /// Gives each of a host's unfinished messages its whole time to give up again, from `now`. That is
    /// for a clock which skips time in which the host could not have sent anything.
    pub fn renew_deadlines(&mut self, now: Time) {
        if let AnyDevice::Host(host) = &mut self.device {
            host.nic.renew_deadlines(now);
        }
    }

    /// Gives a host the `runner` of its workload, which another engine has driven up to `now`. The
    /// node must have been made without a workload, and must have advanced to `now`.
    ///
    /// The NIC sends the messages that were `under_way` from their first bytes, so the other engine
    /// should take what has arrived off their sizes. It must have ended those that it has delivered.
    ///
    /// # Panics
    /// If this node is a switch, or if `runner` is another host's.
    pub fn take_over(
        &mut self,
        fabric: &Fabric,
        now: Time,
        runner: WorkloadRunner,
        under_way: Vec<ReadyMessage>,
        out: &mut Outbox,
    ) {
        self.build(fabric);
        let AnyDevice::Host(host) = &mut self.device else { panic!("only hosts have workloads") };
        assert_eq!(runner.host(), self.id, "a workload stays on its host");
        host.take_over(runner, under_way, &mut Context { fabric, node: self.id, now, out });
    }

    /// Tells this node that whoever drives it will never deliver an out-of-band event. A host then
    /// does not remember which messages were skipped, which it needs only to interpret such events.
    /// That list would otherwise grow without bound in a run that has no end.
    pub fn expect_no_out_of_band_events(&mut self) {
        if let AnyDevice::Host(host) = &mut self.device {
            host.nic.expect_no_out_of_band_events();
        }
    }

    /// Starts sending a message with a payload at `now`, the time to which this node has advanced.
    /// The outcome is reported later, in [`Outbox::completions`].
    ///
    /// # Panics
    /// If this node is a switch.
    pub fn post_send(
        &mut self,
        fabric: &Fabric,
        now: Time,
        request: WorkRequest,
        out: &mut Outbox,
    ) {
        let AnyDevice::Host(host) = &mut self.device else { panic!("only hosts send messages") };
        host.nic.post_send(request, &mut Context { fabric, node: self.id, now, out });
    }

    /// Gives a host one of [`Outbox::events`], whose time it must not have reached.
    ///
    /// # Panics
    /// If this node is a switch.
    #[inline(always)]
    pub fn receive_event(&mut self, fabric: &Fabric, event: HostEvent) {
        self.build(fabric);
        let AnyDevice::Host(host) = &mut self.device else { panic!("only hosts have workloads") };
        host.add_event(event.at, event.event);
    }

    /// Returns this node's id.
    pub fn id(&self) -> NodeId {
        self.id
    }

    /// Returns when the node will next act if nothing arrives, or [`Time::NEVER`].
    pub fn next_timer(&self) -> Time {
        match &self.device {
            AnyDevice::Host(host) => host.next_timer(),
            AnyDevice::Switch(switch) => switch.next_event(),
            AnyDevice::Idle => Time::NEVER,
        }
    }

    /// Starts loading the first level of a switch's state into the CPU cache. This affects only speed, and does
    /// nothing for a host.
    #[inline(always)]
    pub fn prefetch_switch(&self) {
        if let AnyDevice::Switch(switch) = &self.device {
            crate::prefetch(&**switch);
        }
    }

    /// Injects a fault event, as one of the scenario's faults would. The node must not yet have
    /// advanced beyond `at`.
    pub fn schedule(&mut self, at: Time, change: FaultEvent) {
        self.edit_faults(|changes| changes.add(at, change));
    }

    /// Goes on from `now` with the faults of `fabric`, which has [put off](Fabric::put_off_faults_from) some of those
    /// that this node was built with. None of those may have been
    /// [foreseen](crate::Experiment::when_faults_are_foreseen) before `now`.
    pub fn adopt_faults(&mut self, fabric: &Fabric, now: Time) {
        match &mut self.device {
            AnyDevice::Host(host) => host.nic.adopt_rates(fabric, self.id),
            AnyDevice::Switch(switch) => switch.adopt_rates(fabric, self.id),
            AnyDevice::Idle => return,
        }
        self.filter.iter_mut().for_each(|filter| filter.adopt_faults(self.id, fabric));
        let mut remaining = fault::changes(&fabric.faults, self.id, &fabric.topology);
        remaining.cancel(|at, _| at < now);
        self.edit_faults(|changes| *changes = remaining);
    }

    fn edit_faults(&mut self, edit: impl FnOnce(&mut TimerQueue<FaultEvent>)) {
        match &mut self.device {
            AnyDevice::Host(host) => host.edit_faults(edit),
            AnyDevice::Switch(switch) => switch.edit_faults(edit),
            AnyDevice::Idle => panic!("a lazy node takes no single faults"),
        }
    }

    /// Has [`Fabric::metered_host`] record how much has arrived from each sender, if a reading is
    /// due. This node must be that host, and must have advanced to `now`. The engine calls this at the
    /// end of every `epoch` in which anything has happened.
    pub fn read_meter(&mut self, fabric: &Fabric, now: Time, epoch: Duration, out: &mut Outbox) {
        if let AnyDevice::Host(host) = &mut self.device {
            host.nic.read_meter(epoch, &mut Context { fabric, node: self.id, now, out });
        }
    }

    /// Returns this node's contribution to the run's progress counters.
    pub fn progress(&self, fabric: &Fabric) -> ProgressCounters {
        match &self.device {
            AnyDevice::Host(host) => host.progress(fabric),
            AnyDevice::Switch(switch) => switch.progress(fabric),
            AnyDevice::Idle => ProgressCounters::default(),
        }
    }

    /// See [`Workload::has_timed_steps`].
    pub fn has_timed_steps(&self) -> bool {
        matches!(&self.device, AnyDevice::Host(host) if host.runner.workload().has_timed_steps())
    }

    /// Returns the pauses that this node's ports are obeying, none of which has a record yet.
    pub fn pauses_under_way(&self) -> Vec<PauseUnderWay> {
        match &self.device {
            AnyDevice::Host(host) => host.nic.links().flat_map(Port::pauses_under_way).collect(),
            AnyDevice::Switch(switch) => switch.links().flat_map(Port::pauses_under_way).collect(),
            AnyDevice::Idle => Vec::new(),
        }
    }

    /// Returns this node's edges of the wait-for graph of paused queues. A host has none.
    pub fn blockages(&self) -> Vec<Blockage> {
        match &self.device {
            AnyDevice::Host(_) | AnyDevice::Idle => Vec::new(),
            AnyDevice::Switch(switch) => switch.blockages(),
        }
    }

    /// Checks the node's invariants, and describes the first that is broken. This takes `&mut self`
    /// only to clear the list of what has changed since the last check.
    #[inline]
    pub fn check_invariants(&mut self, fabric: &Fabric, depth: CheckDepth) -> Result<(), String> {
        match &mut self.device {
            AnyDevice::Host(host) => host.check_invariants(fabric, self.id, depth),
            AnyDevice::Switch(switch) => switch.check_invariants(fabric, self.id, depth),
            AnyDevice::Idle => Ok(()),
        }
    }

    /// Ends the run: records the node's totals, and any work that it has not finished.
    pub fn finish(self, fabric: &Fabric, now: Time, out: &mut Outbox) {
        let cx = &mut Context { fabric, node: self.id, now, out };
        match self.device {
            AnyDevice::Host(host) => host.finish(cx),
            AnyDevice::Switch(switch) => switch.finish(cx),
            AnyDevice::Idle => idle::finish(cx),
        }
    }
}

/// Gives tests access to the device, so that they can corrupt its state.
#[cfg(test)]
impl Node {
    pub(crate) fn as_switch(&mut self) -> &mut Switch {
        let AnyDevice::Switch(switch) = &mut self.device else { panic!("it is a host") };
        switch
    }

    pub(crate) fn as_nic(&mut self) -> &mut crate::nic::Nic {
        let AnyDevice::Host(host) = &mut self.device else { panic!("it is a switch") };
        &mut host.nic
    }
}
