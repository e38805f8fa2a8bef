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
use crate::crew::{Crew, Survey, counted};
use crate::origin::{Origin, Snapshot};
use crate::partition::Partition;
use crate::screen::{Screen, expect};
use crate::shard::Shard;

/// What a machine is told first, unless the fabric is too small to need it.
#[derive(Serialize, Deserialize)]
struct Share<'a> {
    fabric: Cow<'a, Fabric>,
    partition: Cow<'a, Partition>,
    origins: Vec<(NodeId, Origin)>,
}

/// It is answered by a [`Survey`].
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Order {
    Advance { from: Time, until: Time },
    Save,
    Finish { now: Time },
}

/// What every machine tells every other after a window: its next event, and its mail. `None` says
/// that it has carried out the order. So machines that have fallen out of step find out, and do not
/// wait for each other for ever.
type News<Mail> = Option<(Time, Mail)>;

const OUT_OF_STEP: &str = "the machines are out of step";

/// The first machine, which stands for the whole [`Crew`].
pub(crate) struct Leader<'a> {
    experiment: &'a Experiment,
    member: Member<'a>,
}

/// One machine's part.
struct Member<'a> {
    mesh: &'a Mesh,
    screen: Screen<'a>,
    shard: Shard<'a>,
    window: Duration,
    /// For each part.
    mail: Vec<Vec<Arrival>>,
}

/// Runs the nodes that the leader of `mesh` sends, until the run ends or a machine is lost.
pub fn serve_as_follower(mesh: &Mesh) -> io::Result<()> {
    expect((1..mesh.size()).contains(&mesh.part()), "a guest has no such number")?;
    let Some(Share { fabric, partition, origins }) = mesh.leader().receive()? else {
        return Ok(());
    };
    let nodes = origins.iter().map(|&(id, _)| id);
    expect(
        partition.deals(&fabric.topology, mesh.size(), (mesh.part(), nodes)),
        "a share is malformed",
    )?;
    let mut member = Member::new(mesh, &fabric, &partition, origins);
    loop {
        let order = mesh.leader().receive()?;
        mesh.leader().send(&member.obey(order)?)?;
        if let Order::Finish { .. } = order {
            return Ok(());
        }
        member.hear_all_done()?;
    }
}

impl<'a> Leader<'a> {
    /// Sends the other machines their shares.
    pub fn new(
        mesh: &'a Mesh,
        experiment: &'a Experiment,
        partition: &'a Partition,
        origins: Vec<Origin>,
    ) -> Result<Self, Error> {
        let fabric = &experiment.fabric;
        let mut shares = partition.split(origins).into_iter();
        let own = shares.next().expect("there is a part");
        for (_, peer) in mesh.peers(mesh.size()) {
            let (fabric, partition) = (Cow::Borrowed(fabric), Cow::Borrowed(partition));
            let share = shares.next().map(|origins| Share { fabric, partition, origins });
            peer.send(&share).map_err(lost)?;
        }
        Ok(Self { experiment, member: Member::new(mesh, fabric, partition, own) })
    }

    fn command(&mut self, order: Order) -> io::Result<Survey> {
        let (mesh, parts) = (self.member.mesh, self.member.mail.len());
        mesh.peers(parts).try_for_each(|(_, peer)| peer.send(&order))?;
        let mut survey = self.member.obey(order)?;
        if !matches!(order, Order::Finish { .. }) {
            self.member.hear_all_done()?;
        }
        for (_, peer) in mesh.peers(parts) {
            survey.merge(peer.receive::<Survey>()?.screened_for(self.experiment)?);
        }
        Ok(survey)
    }
}

impl<'a> Member<'a> {
    fn new(
        mesh: &'a Mesh,
        fabric: &'a Fabric,
        partition: &'a Partition,
        origins: Vec<(NodeId, Origin)>,
    ) -> Self {
        Self {
            mesh,
            screen: Screen::new(fabric, partition, mesh.part()),
            shard: Shard::new(fabric, partition, origins),
            window: partition.window_between_parts(fabric),
            mail: vec![Vec::new(); partition.parts()],
        }
    }

    fn obey(&mut self, order: Order) -> io::Result<Survey> {
        let survey = match order {
            Order::Advance { mut from, until } => {
                self.screen.check_order(from, until, &mut self.shard)?;
                while from < until {
                    from = self.run_window(until.min(from + self.window))?;
                }
                self.shard.survey(until)
            }
            Order::Save => self.shard.save(),
            Order::Finish { now } => {
                self.screen.check_order(now, now, &mut self.shard)?;
                // Hanging up says that it is done.
                return Ok(self.shard.finish(now));
            }
        };
        self.mesh.peers(self.mail.len()).try_for_each(|(_, peer)| peer.send(&News::<()>::None))?;
        Ok(survey)
    }

    /// A guest has sent its survey by now, so this adds no trip across the network.
    fn hear_all_done(&self) -> io::Result<()> {
        let mut peers = self.mesh.peers(self.mail.len());
        peers.try_for_each(|(_, peer)| expect(peer.receive::<News<()>>()?.is_none(), OUT_OF_STEP))
    }

    /// Returns the time of the next event on any machine.
    fn run_window(&mut self, until: Time) -> io::Result<Time> {
        let mut next_event = Time::NEVER;
        self.shard.run(until, |part, arrival| {
            next_event = next_event.min(arrival.at);
            self.mail[part].push(arrival);
        });
        self.screen.clock = until;
        next_event = next_event.min(self.shard.next_event());
        for (part, peer) in self.mesh.peers(self.mail.len()) {
            peer.send(&Some((next_event, &self.mail[part])))?;
            self.mail[part].clear();
        }
        for (_, peer) in self.mesh.peers(self.mail.len()) {
            let news: News<Vec<Arrival>> = peer.receive()?;
            let (theirs, mail) = news.ok_or_else(|| io::Error::other(OUT_OF_STEP))?;
            expect(theirs >= until, "an event is in the past")?;
            next_event = next_event.min(theirs);
            self.screen.deliver(mail, &mut self.shard)?;
        }
        Ok(next_event)
    }
}

impl Crew for Leader<'_> {
    fn advance(&mut self, from: Time, until: Time) -> Result<Survey, Error> {
        self.command(Order::Advance { from, until }).map_err(lost)
    }

    fn save(&mut self) -> Result<Vec<Snapshot>, Error> {
        Ok(self.command(Order::Save).map_err(lost)?.snapshots)
    }

    fn finish(&mut self, now: Time) -> Result<Survey, Error> {
        self.command(Order::Finish { now }).map_err(lost)
    }

    fn placement(&self) -> String {
        counted(self.member.mail.len(), "worker", "workers")
    }
}

fn lost(error: io::Error) -> Error {
    Error::MachineLost(error.to_string())
}
