//! A shard on each of a team of threads.
//!
//! The caller's thread is the first of them, and gives the others their orders. Between two of the
//! conductor's stops they keep in step by themselves (`stepper`): mail and clocks pass through the
//! `post`, and `hearing` says how far they let a band run. At a stop the `foreman` may ask for a
//! larger or smaller team, and the nodes are then dealt again.

mod foreman;
mod hearing;
mod patience;
mod post;
mod ring;
mod seat;
mod stepper;
mod stopwatch;

use std::iter::Cycle;
use std::slice::Iter;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use cpu_time::ThreadTime;
use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::units::Time;

use crate::crew::{Crew, Survey, counted};
use crate::origin::{Origin, Snapshot};
use crate::partition::{Partition, rack_count};
use crate::{Error, SpareCores};
use foreman::{Effort, Foreman, Shift};
use patience::receive;
use post::Post;
use stepper::Stepper;

enum Order {
    Form { partition: Arc<Partition>, nodes: Vec<(NodeId, Origin)>, post: Post },
    Advance { from: Time, until: Time },
    Save,
    Disband,
    Finish { now: Time },
}

/// The answer to any order. What does not apply is empty.
struct Report {
    survey: Survey,
    /// Each with how many events it has had since it was dealt.
    nodes: Vec<(NodeId, Origin, u64)>,
    effort: Effort,
}

/// One thread, whether or not it is in the team.
struct Worker<'a> {
    fabric: &'a Fabric,
    stepper: Option<Stepper<'a>>,
    is_abandoned: &'a AtomicBool,
}

struct Team<'a> {
    own: Worker<'a>,
    others: Vec<(Sender<Order>, Receiver<Report>)>,
    /// Starts another thread.
    hire: &'a dyn Fn() -> (Sender<Order>, Receiver<Report>),
    loan: Loan,
    size: usize,
    foreman: Foreman,
    rota: Cycle<Iter<'a, usize>>,
    /// What the foreman has asked for. It is put off until the run is known to go on.
    next_size: Option<usize>,
    changeover: Duration,
    transmissions: Option<u64>,
}

/// The cores that a team has taken on since it began.
#[derive(Default)]
struct Loan {
    spare: SpareCores,
    taken: usize,
    most: usize,
}

/// How many threads a run may have.
#[derive(Default)]
pub(crate) struct Staffing<'a> {
    /// The most that it begins with.
    pub threads: usize,
    /// The most that it may grow to, on cores that it finds here.
    pub growth: Option<(usize, &'a SpareCores)>,
    /// Sizes that overrule the foreman, if there are any.
    pub rota: &'a [usize],
}

/// Deals the nodes to a team of threads, and lends that to `conduct`.
pub(crate) fn with_crew<T>(
    fabric: &Fabric,
    Staffing { threads, growth, rota }: Staffing<'_>,
    origins: Vec<Origin>,
    conduct: impl FnOnce(&mut dyn Crew) -> T,
) -> T {
    let partition = Partition::by_rack(&fabric.topology, threads);
    let size = partition.parts();
    let is_abandoned = &AtomicBool::new(false);
    let worker = || Worker { fabric, stepper: None, is_abandoned };
    let loan =
        growth.filter(|&(most, _)| most > size).map_or_else(Loan::default, |(most, spare)| {
            let most = most.min(cores()).min(rack_count(&fabric.topology));
            Loan { spare: spare.clone(), taken: 0, most: most.saturating_sub(size) }
        });
    std::thread::scope(|scope| {
        let hire = &|| {
            let ((orders, inbox), (outbox, reports)) = (channel(), channel());
            let mut worker = worker();
            scope.spawn(move || {
                while let Some(order) = receive(&inbox) {
                    _ = outbox.send(worker.obey(order));
                }
            });
            (orders, reports)
        };
        let mut team = Team {
            own: worker(),
            others: (1..size).map(|_| hire()).collect(),
            hire,
            loan,
            size,
            foreman: Foreman::new(size, if size == 1 { 1 } else { size.min(cores()) }),
            rota: rota.iter().cycle(),
            next_size: None,
            changeover: Duration::ZERO,
            transmissions: None,
        };
        team.form(partition, origins);
        conduct(&mut team)
    })
}

/// How many this process may use. Finding out reads several files.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl Worker<'_> {
    fn obey(&mut self, order: Order) -> Report {
        let began = ThreadTime::now();
        let (mut survey, mut nodes, mut at_work) = (Survey::empty(), Vec::new(), Duration::ZERO);
        match (order, &mut self.stepper) {
            (Order::Form { partition, nodes, post }, stepper) => {
                *stepper =
                    Some(Stepper::new(self.fabric, &partition, nodes, post, self.is_abandoned));
            }
            (Order::Advance { from, until }, Some(stepper)) => {
                at_work = stepper.run(from, until);
                survey = stepper.shard.survey(until);
            }
            (Order::Save, Some(stepper)) => survey = stepper.shard.save(),
            (Order::Finish { now }, Some(stepper)) => survey = stepper.shard.finish(now),
            (Order::Disband, stepper) => {
                nodes = stepper.take().map_or(nodes, |it| it.shard.disband())
            }
            (_, None) => unreachable!("only the team gets orders"),
        }
        let processor = began.elapsed();
        Report { survey, nodes, effort: Effort { processor, least_processor: processor, at_work } }
    }
}

impl Drop for Worker<'_> {
    fn drop(&mut self) {
        self.is_abandoned.fetch_or(std::thread::panicking(), Ordering::Relaxed);
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.spare.give(self.taken);
    }
}

impl Team<'_> {
    /// Starts a thread for each spare core that it can use, and lets the foreman try them.
    fn grow(&mut self) {
        let cores = self.loan.spare.take(self.loan.most - self.loan.taken);
        if cores > 0 {
            self.loan.taken += cores;
            self.others.extend((0..cores).map(|_| (self.hire)()));
            self.next_size = self.foreman.allow_more(cores).or(self.next_size);
        }
    }

    /// Has each of the team carry out the next of `orders`, all at once, and adds up their reports.
    fn command(&mut self, mut orders: impl FnMut() -> Order) -> Report {
        let (own_order, others) = (orders(), &self.others[..self.size - 1]);
        others.iter().for_each(|(other, _)| _ = other.send(orders()));
        let mut total = self.own.obey(own_order);
        for (_, reports) in others {
            let mut report = receive(reports).expect("no thread of this run has panicked");
            total.survey.merge(report.survey);
            total.nodes.append(&mut report.nodes);
            total.effort = total.effort.beside(report.effort);
        }
        total
    }

    fn form(&mut self, partition: Partition, origins: Vec<Origin>) {
        let posts = Post::between(&self.own.fabric.topology, &partition);
        let mut shares = partition.split(origins).into_iter().zip(posts);
        self.size = partition.parts();
        let partition = Arc::new(partition);
        self.command(|| {
            let (nodes, post) = shares.next().expect("there is a share for each");
            Order::Form { partition: partition.clone(), nodes, post }
        });
    }

    fn resize(&mut self, size: usize) {
        let began = Instant::now();
        let mut nodes = self.command(|| Order::Disband).nodes;
        nodes.sort_unstable_by_key(|&(id, ..)| id);
        let (origins, events): (_, Vec<_>) = nodes.into_iter().map(|(_, a, b)| (a, b)).unzip();
        self.form(Partition::by_events(&self.own.fabric.topology, size, &events), origins);
        self.changeover = began.elapsed();
    }
}

impl Crew for Team<'_> {
    fn advance(&mut self, from: Time, until: Time) -> Result<Survey, Error> {
        self.grow();
        let asked_for = self.next_size.take();
        if let Some(size) = self.rota.next().copied().or(asked_for)
            && size != self.size
        {
            self.resize(size);
        }
        let began = Instant::now();
        let Report { survey, effort, .. } = self.command(|| Order::Advance { from, until });
        let sent = survey.census.transmissions;
        if let Some(before) = self.transmissions.replace(sent) {
            let (transmissions, wall) = (sent.saturating_sub(before), began.elapsed());
            let stretch = Shift { stretches: 1, transmissions, wall, effort };
            self.next_size = self.foreman.review(stretch, self.changeover);
        }
        Ok(survey)
    }

    fn save(&mut self) -> Result<Vec<Snapshot>, Error> {
        Ok(self.command(|| Order::Save).survey.snapshots)
    }

    fn finish(&mut self, now: Time) -> Result<Survey, Error> {
        // After a quiet tail, one thread would have every connection to free.
        if self.size * 4 <= self.foreman.most() {
            self.resize(self.foreman.most());
        }
        Ok(self.command(|| Order::Finish { now }).survey)
    }

    fn placement(&self) -> String {
        counted(self.others.len() + 1, "thread", "threads")
    }
}
