//! A shard on each of several machines.
//!
//! After each window every machine sends every other its mail and the time of its next event, and
//! all work out the same next window. That costs one trip across the network, where a tree would
//! cost at least two. The first machine also conducts. Who makes the links, and how they are
//! secured, is the caller's business.

mod mesh;

use std::borrow::Cow;
use std::io;

use fabric_model::ids::NodeId;
use fabric_model::packet::Arrival;
use fabric_model::units::{Duration, Time};
use fabric_model::{Experiment, Fabric};
use serde::{Deserialize, Serialize};

pub use mesh::{Mesh, PeerConnection};

use crate::Error;
use crate::executor::{BarrierReport, Executor, count_with_noun};
use crate::initial_state::{InitialState, Snapshot};
use crate::partitioning::Partitioning;
use crate::scheduler::Scheduler;
use crate::validator::{Validator, expect};

/// What a machine is told first, unless the fabric is too small to need it.
#[derive(Serialize, Deserialize)]
struct Assignment<'a> {
    fabric: Cow<'a, Fabric>,
    partitioning: Cow<'a, Partitioning>,
    states: Vec<(NodeId, InitialState)>,
}

/// It is answered by a [`BarrierReport`].
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Command {
    Advance { from: Time, until: Time },
    Save,
    Finish { now: Time },
}

/// What every machine tells every other after a window: its next event, and its mail. `None` says
/// that it has carried out the order. So machines that have fallen out of step find out, and do not
/// wait for each other for ever.
type WindowMessage<Arrivals> = Option<(Time, Arrivals)>;

const OUT_OF_STEP: &str = "the machines are out of step";

/// The first machine, which stands for the whole [`Executor`].
pub(crate) struct MachineExecutor<'a> {
    experiment: &'a Experiment,
    machine: Machine<'a>,
}

/// One machine's part.
struct Machine<'a> {
    mesh: &'a Mesh,
    validator: Validator<'a>,
    scheduler: Scheduler<'a>,
    window: Duration,
    /// For each part.
    arrivals: Vec<Vec<Arrival>>,
}

/// Runs the nodes that the leader of `mesh` sends, until the run ends or a machine is lost.
pub fn serve_as_follower(mesh: &Mesh) -> io::Result<()> {
    expect((1..mesh.size()).contains(&mesh.partition()), "a guest has no such number")?;
    let Some(Assignment { fabric, partitioning, states }) = mesh.leader().receive()? else {
        return Ok(());
    };
    let nodes = states.iter().map(|&(id, _)| id);
    expect(
        partitioning.assigns_exactly(&fabric.topology, mesh.size(), (mesh.partition(), nodes)),
        "a share is malformed",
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
    /// Sends the other machines their shares.
    pub fn new(
        mesh: &'a Mesh,
        experiment: &'a Experiment,
        partitioning: &'a Partitioning,
        states: Vec<InitialState>,
    ) -> Result<Self, Error> {
        let fabric = &experiment.fabric;
        let mut assignments = partitioning.split(states).into_iter();
        let own = assignments.next().expect("there is a part");
        for (_, peer) in mesh.peers(mesh.size()) {
            let (fabric, partitioning) = (Cow::Borrowed(fabric), Cow::Borrowed(partitioning));
            let assignment =
                assignments.next().map(|states| Assignment { fabric, partitioning, states });
            peer.send(&assignment).map_err(lost)?;
        }
        Ok(Self { experiment, machine: Machine::new(mesh, fabric, partitioning, own) })
    }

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
                // Hanging up says that it is done.
                return Ok(self.scheduler.finish(now));
            }
        };
        self.mesh
            .peers(self.arrivals.len())
            .try_for_each(|(_, peer)| peer.send(&WindowMessage::<()>::None))?;
        Ok(report)
    }

    /// A guest has sent its survey by now, so this adds no trip across the network.
    fn wait_for_done_markers(&self) -> io::Result<()> {
        let mut peers = self.mesh.peers(self.arrivals.len());
        peers.try_for_each(|(_, peer)| {
            expect(peer.receive::<WindowMessage<()>>()?.is_none(), OUT_OF_STEP)
        })
    }

    /// Returns the time of the next event on any machine.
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
            expect(theirs >= until, "an event is in the past")?;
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
