//! The executor that runs one partition on each of several machines.
//!
//! All machines run the same time windows. After each window, every machine sends every other one
//! the arrivals for it and the time of its own next event. Each can then compute the start of the
//! next window for itself. This all-to-all exchange costs one network latency for each window,
//! where a reduction over a tree would cost at least two.
//!
//! Machine 0 is the *leader*, which also runs the coordinator, and the others are *followers*. The
//! caller sets up the connections between the machines, and is responsible for securing them.

mod mesh;

use std::borrow::Cow;
use std::io;

use fabric_model::ids::NodeId;
use fabric_model::packet::Arrival;
use fabric_model::units::{Duration, Time};
use fabric_model::{Experiment, Fabric};
use serde::{Deserialize, Serialize};

pub use mesh::{Mesh, PeerConnection};

use crate::barrier_report::BarrierReport;
use crate::error::Error;
use crate::executor::{Executor, count_with_noun};
use crate::initial_state::{InitialState, Snapshot};
use crate::partitioning::Partitioning;
use crate::scheduler::Scheduler;
use crate::validator::Validator;
use crate::wire::ensure;

/// The leader's first message to a follower, which describes the follower's partition. If there are
/// more machines than nodes, the surplus followers are sent `None` instead.
#[derive(Serialize, Deserialize)]
struct Assignment<'a> {
    fabric: Cow<'a, Fabric>,
    partitioning: Cow<'a, Partitioning>,
    states: Vec<(NodeId, InitialState)>,
}

/// A command from the leader, which each follower answers with a [`BarrierReport`]. The variants
/// correspond to the methods of [`Executor`].
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Command {
    Advance { from: Time, until: Time },
    Save,
    Finish { now: Time },
}

/// The message that every machine sends every other after a window: the time of its next event, and
/// the arrivals for the receiver.
///
/// `None` is the *done marker*, which says that the sender has completed the current command. If
/// machines disagree on the number of windows, one gets a marker where it expects a window, or the
/// reverse, and fails instead of waiting for ever.
type WindowMessage<Arrivals> = Option<(Time, Arrivals)>;

const OUT_OF_STEP: &str = "the machines are out of step";

/// The [`Executor`] on the leader. It runs partition 0 and sends commands to the followers.
pub(crate) struct MachineExecutor<'a> {
    experiment: &'a Experiment,
    machine: Machine<'a>,
}

/// The partition on one machine, whether that is the leader or a follower.
struct Machine<'a> {
    mesh: &'a Mesh,
    validator: Validator<'a>,
    scheduler: Scheduler<'a>,
    /// The length of a window, which is the minimum lookahead between partitions.
    window: Duration,
    /// The arrivals that the current window has produced for other machines, indexed by partition.
    arrivals: Vec<Vec<Arrival>>,
}

/// Runs the partition that the leader of `mesh` assigns to this machine, until the run ends or a
/// machine is lost.
pub fn serve_as_follower(mesh: &Mesh) -> io::Result<()> {
    ensure((1..mesh.size()).contains(&mesh.partition()), "a follower has no such number")?;
    let Some(Assignment { fabric, partitioning, states }) = mesh.leader().receive()? else {
        return Ok(());
    };
    let nodes = states.iter().map(|&(id, _)| id);
    ensure(
        partitioning.assigns_exactly(&fabric.topology, mesh.size(), mesh.partition(), nodes),
        "an assignment is malformed",
    )?;
    let mut machine = Machine::new(mesh, &fabric, &partitioning, states);
    loop {
        let command = mesh.leader().receive()?;
        mesh.leader().send(&machine.execute(command)?)?;
        if let Command::Finish { .. } = command {
            return Ok(());
        }
        machine.wait_for_done_markers()?;
    }
}

impl<'a> MachineExecutor<'a> {
    /// Sends each follower its [`Assignment`], and builds the leader's own partition.
    pub fn new(
        mesh: &'a Mesh,
        experiment: &'a Experiment,
        partitioning: &'a Partitioning,
        states: Vec<InitialState>,
    ) -> Result<Self, Error> {
        let fabric = &experiment.fabric;
        let mut assignments = partitioning.split(states).into_iter();
        let own = assignments.next().expect("there is a partition");
        for (_, peer) in mesh.peers(mesh.size()) {
            let (fabric, partitioning) = (Cow::Borrowed(fabric), Cow::Borrowed(partitioning));
            let assignment =
                assignments.next().map(|states| Assignment { fabric, partitioning, states });
            peer.send(&assignment).map_err(lost)?;
        }
        Ok(Self { experiment, machine: Machine::new(mesh, fabric, partitioning, own) })
    }

    /// Executes `command` on every machine, including this one, and merges their reports.
    fn broadcast(&mut self, command: Command) -> io::Result<BarrierReport> {
        let (mesh, partitions) = (self.machine.mesh, self.machine.arrivals.len());
        mesh.peers(partitions).try_for_each(|(_, peer)| peer.send(&command))?;
        let mut report = self.machine.execute(command)?;
        if !matches!(command, Command::Finish { .. }) {
            self.machine.wait_for_done_markers()?;
        }
        for (_, peer) in mesh.peers(partitions) {
            report.merge(peer.receive::<BarrierReport>()?.validated_for(self.experiment)?);
        }
        Ok(report)
    }
}

impl<'a> Machine<'a> {
    fn new(
        mesh: &'a Mesh,
        fabric: &'a Fabric,
        partitioning: &'a Partitioning,
        states: Vec<(NodeId, InitialState)>,
    ) -> Self {
        Self {
            mesh,
            validator: Validator::new(fabric, partitioning, mesh.partition()),
            scheduler: Scheduler::new(fabric, partitioning, states),
            window: partitioning.lookahead_between_partitions(fabric),
            arrivals: vec![Vec::new(); partitioning.partitions()],
        }
    }

    /// Executes `command` on this machine's partition, and then sends every peer the done marker.
    fn execute(&mut self, command: Command) -> io::Result<BarrierReport> {
        let report = match command {
            Command::Advance { mut from, until } => {
                self.validator.check_command(from, until, &mut self.scheduler)?;
                while from < until {
                    from = self.run_window(until.min(from + self.window))?;
                }
                self.scheduler.report(until)
            }
            Command::Save => self.scheduler.save(),
            Command::Finish { now } => {
                self.validator.check_command(now, now, &mut self.scheduler)?;
                // No done marker is needed after the last command, since the connections are
                // closed.
                return Ok(self.scheduler.finish(now));
            }
        };
        self.mesh
            .peers(self.arrivals.len())
            .try_for_each(|(_, peer)| peer.send(&WindowMessage::<()>::None))?;
        Ok(report)
    }

    /// Reads the done marker from every peer. A follower calls this after it has sent its report,
    /// so the wait adds no network latency to the run.
    fn wait_for_done_markers(&self) -> io::Result<()> {
        let mut peers = self.mesh.peers(self.arrivals.len());
        peers.try_for_each(|(_, peer)| {
            ensure(peer.receive::<WindowMessage<()>>()?.is_none(), OUT_OF_STEP)
        })
    }

    /// Runs one window that ends at `until`, and exchanges arrivals with every peer. Returns the
    /// time of the next event on any machine.
    fn run_window(&mut self, until: Time) -> io::Result<Time> {
        let mut next_event = Time::NEVER;
        self.scheduler.run(until, |partition, arrival| {
            next_event = next_event.min(arrival.at);
            self.arrivals[partition].push(arrival);
        });
        self.validator.clock = until;
        next_event = next_event.min(self.scheduler.next_event());
        for (partition, peer) in self.mesh.peers(self.arrivals.len()) {
            peer.send(&Some((next_event, &self.arrivals[partition])))?;
            self.arrivals[partition].clear();
        }
        for (_, peer) in self.mesh.peers(self.arrivals.len()) {
            let message: WindowMessage<Vec<Arrival>> = peer.receive()?;
            let (theirs, arrivals) = message.ok_or_else(|| io::Error::other(OUT_OF_STEP))?;
            ensure(theirs >= until, "an event is in the past")?;
            next_event = next_event.min(theirs);
            self.validator.deliver(arrivals, &mut self.scheduler)?;
        }
        Ok(next_event)
    }
}

impl Executor for MachineExecutor<'_> {
    fn advance(&mut self, from: Time, until: Time) -> Result<BarrierReport, Error> {
        self.broadcast(Command::Advance { from, until }).map_err(lost)
    }

    fn save(&mut self) -> Result<Vec<Snapshot>, Error> {
        Ok(self.broadcast(Command::Save).map_err(lost)?.snapshots)
    }

    fn finish(&mut self, now: Time) -> Result<BarrierReport, Error> {
        self.broadcast(Command::Finish { now }).map_err(lost)
    }

    fn placement(&self) -> String {
        count_with_noun(self.machine.arrivals.len(), "worker", "workers")
    }
}

fn lost(error: io::Error) -> Error {
    Error::MachineLost(error.to_string())
}
