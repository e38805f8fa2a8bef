//! What passes between a scheduler and the other partitions, and what it borrows from the thread that runs it.

use std::mem::swap;

use fabric_model::inboxes::{InboxEntry, Sorter};
use fabric_model::packet::{Arrival, HostEvent};
use fabric_model::units::Time;
use fabric_model::{PacketPool, SwitchScratch};

use super::Scheduler;
use super::prefetch::Forecasts;
use crate::lookahead::HOST_LP;

/// What is on its way to the nodes of other partitions, or has come from them.
#[derive(Default)]
pub(crate) struct Mail {
    pub entries: Vec<InboxEntry>,
    pub events: Vec<HostEvent>,
    /// All else.
    pub arrivals: Vec<Arrival>,
}

/// The memory that a scheduler needs only while it runs. Schedulers that run in turn on one thread should share it,
/// so that it stays in that core's cache.
#[derive(Default)]
pub(crate) struct Workspace {
    pub mail: Mail,
    /// Scratch space for the partition that each item of mail is for.
    pub recipients: Vec<u16>,
    pub packets: PacketPool,
    scratch: Box<Scratch>,
}

#[derive(Default)]
pub(super) struct Scratch {
    /// Sorts the inboxes of hosts.
    pub sorter: Sorter,
    pub forecasts: Forecasts,
    pub switches: SwitchScratch,
}

impl Scheduler<'_> {
    /// Returns the time of the earliest arrival that waits to be exported.
    pub fn next_export(&self) -> Time {
        self.outbox.inboxes[self.outbox.inboxes.others()].next_event
    }

    /// Takes an arrival for a node of this partition.
    pub fn accept(&mut self, arrival: Arrival) {
        if let Err(arrival) = self.outbox.inboxes.put(arrival) {
            self.put_in_heap(arrival);
        }
    }

    /// Takes all the `mail` that other schedulers have sent, which must not have skipped further than this one.
    pub fn accept_mail(&mut self, mail: &mut Mail) {
        if self.slots.len() == 1 {
            self.outbox.inboxes.append(0, &mut mail.entries);
        }
        self.outbox.inboxes.put_entries(&mut mail.entries, &mut mail.arrivals);
        mail.arrivals.drain(..).for_each(|arrival| self.put_in_heap(arrival));
        self.deliver_events(&mut mail.events, self.clock(HOST_LP));
    }

    /// Has `run` use this scheduler with a `workspace`, whose mail must be empty. That then holds what the nodes have
    /// sent to other partitions. Returns when the earliest of it is due.
    pub fn run_in(&mut self, workspace: &mut Workspace, run: impl FnOnce(&mut Self)) -> Time {
        self.swap_workspace(workspace);
        run(self);
        self.swap_workspace(workspace)
    }

    /// Passes each arrival for another partition to `export`, with the number of that partition.
    pub(super) fn export_arrivals(&mut self, mut export: impl FnMut(usize, Arrival)) {
        let (base, mut mail) = (self.outbox.inboxes.base(), Mail::default());
        self.swap_exports(&mut mail);
        let packets = mail.entries.drain(..).map(|entry| entry.into_arrival(base));
        let others = mail.events.drain(..).map(Arrival::from).chain(mail.arrivals.drain(..));
        packets.chain(others).for_each(|it| export(self.directory.partition_of(it.node), it));
        self.swap_exports(&mut mail);
    }

    fn swap_workspace(&mut self, workspace: &mut Workspace) -> Time {
        swap(&mut self.scratch, &mut workspace.scratch);
        swap(&mut self.outbox.packet_pool, &mut workspace.packets);
        self.swap_exports(&mut workspace.mail)
    }

    /// Swaps the exports for empty `mail`, and returns when the earliest of them is due.
    fn swap_exports(&mut self, mail: &mut Mail) -> Time {
        swap(&mut self.exported_events, &mut mail.events);
        swap(&mut self.exported_arrivals, &mut mail.arrivals);
        let others = self.outbox.inboxes.others();
        let inbox = &mut self.outbox.inboxes[others];
        swap(&mut inbox.entries, &mut mail.entries);
        std::mem::replace(&mut inbox.next_event, Time::NEVER)
    }
}
