//! A host of the packet-level model: a workload and a NIC, side by side.
//!
//! Neither knows of the other. The host posts the workload's messages to the NIC when they are due, and
//! passes the NIC's completions to the workload. It does so only if there is a completion or a timer of
//! the workload, so other packets never touch the workload's state.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::device::{Device, ProgressCounters};
use crate::fabric::Fabric;
use crate::fault::FaultEvent;
use crate::ids::{MessageId, NodeId, PortId};
use crate::invariants::{CheckDepth, Checked};
use crate::nic::{Cqe, Nic};
use crate::packet::{Frame, OutOfBandEvent};
use crate::record::Record;
use crate::runner::WorkloadRunner;
use crate::timer_queue::TimerQueue;
use crate::units::Time;
use crate::verbs::Completion;
use crate::workload::{CompletionStatus, ReadyMessage, Workload};

/// The state of one host. The NIC comes first, because every packet touches it.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Host {
    pub nic: Nic,
    pub runner: WorkloadRunner,
}

impl Host {
    pub fn new(fabric: &Fabric, id: NodeId, workload: Workload) -> Self {
        let runner = WorkloadRunner::new(fabric, id, workload);
        let mut nic = Nic::new(fabric, id);
        nic.set_host_timer(runner.next_timer());
        Self { nic, runner }
    }

    /// See [`crate::Node::resume`].
    pub fn resume(
        &mut self,
        workload: Workload,
        history: &[Record],
        cx: &mut Context<'_>,
    ) -> Vec<(MessageId, Time)> {
        self.nic.learn_deliveries(history);
        for id in history.iter().filter_map(|record| record.failed_message_to(cx.node)) {
            self.nic.note_failure(id);
        }
        let starts = self.runner.resume(workload, history, cx);
        self.post_due(cx);
        self.settle(cx);
        self.nic.schedule_tx(cx);
        starts
    }

    /// See [`crate::Node::learn_failure`].
    pub fn learn_failure(&mut self, id: MessageId, cx: &mut Context<'_>) {
        if self.nic.note_failure(id) {
            self.runner.learn_failure(id, cx);
            self.settle(cx);
            self.nic.schedule_tx(cx);
        }
    }

    /// See [`crate::Node::take_over`].
    pub fn take_over(
        &mut self,
        runner: WorkloadRunner,
        under_way: Vec<ReadyMessage>,
        cx: &mut Context<'_>,
    ) {
        self.runner = runner;
        for message in under_way {
            self.nic.post(message, cx);
        }
        self.settle(cx);
        self.nic.schedule_tx(cx);
    }

    /// Takes an out-of-band event that is due `at` this time.
    #[inline(always)]
    pub fn add_event(&mut self, at: Time, event: OutOfBandEvent) {
        self.runner.add_event(at, event);
        self.nic.advance_host_timer(at);
    }

    #[inline]
    pub fn check_invariants(&mut self, fabric: &Fabric, id: NodeId, depth: CheckDepth) -> Checked {
        self.nic.check_invariants(fabric, id, depth)?;
        if depth == CheckDepth::Full { self.runner.check_invariants(fabric, id) } else { Ok(()) }
    }

    /// Prefetches what few packets touch. `step` 1 follows the pointers that step 0 has loaded.
    #[inline(never)]
    pub fn prefetch_slow_path(&self, step: usize) {
        if step == 0 {
            self.nic.prefetch_slow_path();
        }
        self.runner.prefetch(step);
    }

    /// See [`WorkloadRunner::begin_turn`].
    #[inline(never)]
    pub fn begin_turn(&mut self, until: Time, cx: &Context<'_>) -> bool {
        let has_begun = self.runner.begin_turn(until, cx);
        if has_begun {
            self.nic.set_host_timer(self.runner.next_timer());
        }
        has_begun
    }

    /// See [`WorkloadRunner::end_turn`].
    #[inline(never)]
    pub fn end_turn(&mut self, until: Time, cx: &mut Context<'_>) {
        self.runner.end_turn(until, cx);
        self.nic.set_host_timer(self.runner.next_timer());
    }

    /// Passes on the completions that a packet has caused, and starts what the NIC may now send.
    #[inline(always)]
    pub fn end_event(&mut self, cx: &mut Context<'_>) {
        if self.nic.has_completions() {
            self.settle(cx);
        }
        self.nic.schedule_tx(cx);
    }

    /// Runs the workload's timers for as long as they come before `until` and before all of the NIC's, and returns
    /// whether there were any. This is what [`Device::on_timer`] would do, but most steps of a scale-up transfer
    /// give the NIC nothing, and then leave it alone.
    #[inline(never)]
    pub fn run_workload(&mut self, until: Time, cx: &mut Context<'_>) -> bool {
        let (mut at, until) = (self.nic.host_timer(), until.min(self.nic.next_own_timer()));
        if at >= until || self.nic.has_completions() {
            return false;
        }
        while at < until {
            cx.move_to(at);
            self.runner.apply_faults(cx);
            let has_posted = self.run_workload_timers(cx);
            if has_posted {
                self.pass_completions(cx);
            }
            self.runner.report_endings(cx);
            let has_posted = has_posted | self.post_due(cx);
            at = self.runner.next_timer();
            if has_posted {
                self.nic.set_host_timer(at);
                self.nic.wake_ports(cx);
                return true;
            }
        }
        self.nic.set_host_timer(at);
        true
    }

    /// Does what is due among the things that few packets affect. The order decides ties, so changing
    /// it changes results.
    #[inline(never)]
    fn run_slow_path_timers(&mut self, cx: &mut Context<'_>) {
        self.nic.run_link_timers(cx);
        self.runner.apply_faults(cx);
        while self.nic.handle_buffered_packet(cx) {
            self.pass_completions(cx);
        }
        self.nic.send_due_replies(cx);
        self.run_workload_timers(cx);
    }

    /// Runs the workload's timers that are due, and returns whether that has posted any message to the NIC.
    #[inline(always)]
    fn run_workload_timers(&mut self, cx: &mut Context<'_>) -> bool {
        let nic = &mut self.nic;
        self.runner.run_timers(|trailer, qp| !nic.accept_failure(trailer, qp), cx);
        self.post_due(cx)
    }

    /// Passes each of the NIC's completions to the workload, or to the application that awaits it.
    #[inline(never)]
    fn pass_completions(&mut self, cx: &mut Context<'_>) {
        for completion in self.nic.take_completions() {
            match completion {
                Cqe::Received(trailer) => self.runner.deliver(&trailer, cx),
                Cqe::Sent { id, status, is_work_request: false } => self.runner.end(id, status),
                Cqe::Sent { id, status, is_work_request: true } => {
                    let is_acked = status == CompletionStatus::Succeeded;
                    cx.out.completions.push(Completion::Sent { id, is_acked });
                }
            }
        }
        self.post_due(cx);
    }

    /// Posts the messages that are due to the NIC, and returns whether there were any.
    #[inline(always)]
    fn post_due(&mut self, cx: &mut Context<'_>) -> bool {
        let has_due = self.runner.has_due();
        if has_due {
            self.post_all_due(cx);
        }
        has_due
    }

    #[inline(never)]
    fn post_all_due(&mut self, cx: &mut Context<'_>) {
        for message in self.runner.take_due() {
            self.nic.post(message, cx);
        }
        self.runner.free_room_of_burst();
    }

    /// Lets the workload act on all that has happened, and sets the timer for its next step.
    #[inline(never)]
    fn settle(&mut self, cx: &mut Context<'_>) {
        if self.nic.has_completions() || self.runner.has_due() {
            self.pass_completions(cx);
        }
        self.runner.report_endings(cx);
        self.post_due(cx);
        self.nic.set_host_timer(self.runner.next_timer());
    }
}

impl Device for Host {
    fn receive(&mut self, port: PortId, frame: Frame, cx: &mut Context<'_>) {
        match frame {
            Frame::Packet(packet) => {
                self.nic.receive_packet(port, packet, cx);
                self.end_event(cx);
            }
            Frame::Pfc(frame) => self.nic.receive_pfc(port, frame, cx),
            Frame::Control(control) => self.nic.receive_control(port, &control, cx),
            Frame::OutOfBand(event) => self.add_event(cx.now, *event),
        }
    }

    #[inline(always)]
    fn next_timer(&self) -> Time {
        self.nic.next_timer()
    }

    #[inline(always)]
    fn on_timer(&mut self, cx: &mut Context<'_>) {
        let is_slow_path_due = self.nic.is_slow_path_due(cx.now);
        if is_slow_path_due {
            self.run_slow_path_timers(cx);
        }
        self.nic.run_qp_timers(cx);
        if is_slow_path_due || self.nic.has_completions() {
            self.settle(cx);
        }
        self.nic.wake_ports(cx);
    }

    fn edit_faults(&mut self, edit: impl FnOnce(&mut TimerQueue<FaultEvent>)) {
        self.nic.edit_faults(edit);
    }

    fn progress(&self, fabric: &Fabric) -> ProgressCounters {
        let (of_nic, of_workload) =
            (self.nic.progress(), self.runner.progress(fabric, self.nic.is_sending()));
        let draining_hosts = of_nic.draining_hosts.max(of_workload.draining_hosts);
        ProgressCounters { draining_hosts, ..of_nic + of_workload }
    }

    fn finish(self, cx: &mut Context<'_>) {
        let list_unsent = |cx: &mut Context<'_>| self.runner.finish(cx.fabric, cx.now, cx.out);
        if cx.fabric.settings.records.unsent_before_ports == Some(true) {
            self.nic.finish(list_unsent, cx);
        } else {
            self.nic.finish(|_| {}, cx);
            list_unsent(cx);
        }
    }
}
