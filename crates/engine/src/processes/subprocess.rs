//! One process of a run: a shard, and sockets to its neighbours.

use std::io;
use std::path::Path;

use fabric_model::packet::Arrival;
use fabric_model::units::Time;

use super::protocol::{
    ASSIGNMENT_FILE, Assignment, Command, PLAN_FILE, Plan, Reply, Route, read_file,
};
use super::router::{Relation, Router};
use crate::executor::BarrierReport;
use crate::scheduler::Scheduler;
use crate::validator::Validator;

const CHILDREN: &[Relation] = &[Relation::Inner, Relation::Terminal];
/// Those that stride for themselves. Twigs are only told how far to run.
const PAIRWISE_PEERS: &[Relation] = &[Relation::Parent, Relation::Inner, Relation::Sibling];

struct Subprocess<'a> {
    plan: &'a Plan<'a>,
    partition: usize,
    scheduler: Scheduler<'a>,
    validator: Validator<'a>,
    router: Router<'a>,
    have_siblings_written: bool,
}

/// Runs the nodes that the launcher has described in `dir`, until the run ends.
pub fn serve_as_subprocess(dir: &Path) -> io::Result<()> {
    // A socket's address is limited to about 100 bytes, so sockets are named relative to here.
    std::env::set_current_dir(dir)?;
    let plan: Plan<'_> = read_file(&Path::new("..").join(PLAN_FILE))?;
    die_with(plan.launcher)?;
    let assignment: Assignment = read_file(Path::new(ASSIGNMENT_FILE))?;
    std::fs::remove_file(ASSIGNMENT_FILE)?;
    let router = Router::connect(&plan.tree, assignment.partition)?;
    serve(&plan, assignment, router)
}

pub(super) fn serve(
    plan: &Plan<'_>,
    Assignment { partition, states }: Assignment,
    router: Router<'_>,
) -> io::Result<()> {
    let scheduler = Scheduler::new(&plan.fabric, &plan.partitioning, states);
    let validator = Validator::new(&plan.fabric, &plan.partitioning, partition);
    let mut subprocess =
        Subprocess { plan, partition, scheduler, validator, router, have_siblings_written: false };
    loop {
        let (command, arrivals) = subprocess.router.parent().channel.receive()?;
        let reply = subprocess.execute(command, arrivals)?;
        let parent = subprocess.router.parent();
        parent.channel.send(&reply)?;
        parent.outgoing = reply.arrivals;
        parent.clear_outgoing();
        if let Command::Finish { .. } = command {
            return Ok(());
        }
    }
}

/// A closed socket ends a running worker. This ends one that is stopped or not yet connected.
fn die_with(launcher: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    if std::os::unix::process::parent_id() != launcher {
        return Err(io::Error::other("the process that started this run has gone"));
    }
    Ok(())
}

impl Subprocess<'_> {
    fn execute(&mut self, command: Command, arrivals: Vec<Arrival>) -> io::Result<Reply> {
        self.route_arrivals(arrivals)?;
        if let Some((from, until)) = command.times() {
            self.validator.check_command(from, until, &mut self.scheduler)?;
        }
        let is_pairwise = matches!(command, Command::RunPairwise { .. });
        self.router.pass_down(command, if is_pairwise { &[Relation::Inner] } else { CHILDREN })?;
        // What they wrote in the last window is all there by now, so nobody sleeps.
        if std::mem::take(&mut self.have_siblings_written) {
            self.receive_arrivals(&[Relation::Sibling])?;
        }
        let mut report = match command {
            Command::RunWindow { until, route } => {
                self.run(until, route);
                BarrierReport {
                    next_event: self.write_to_siblings(route)?,
                    ..BarrierReport::empty()
                }
            }
            Command::RunPairwise { from, until } => {
                self.run_pairwise(from, until).map(|()| BarrierReport::empty())?
            }
            Command::BarrierReport { now } => {
                let skipped_children =
                    self.router.all(CHILDREN).filter_map(|child| child.progress).sum();
                let report = self.scheduler.report(now);
                BarrierReport { progress: report.progress + skipped_children, ..report }
            }
            Command::Save => self.scheduler.save(),
            Command::Finish { now } => self.scheduler.finish(now),
        };
        self.collect_replies(command, CHILDREN, &mut report)?;
        let arrivals = std::mem::take(&mut self.router.parent().outgoing);
        let below = self.router.all(CHILDREN).map(|child| child.next_event);
        report.next_event =
            below.fold(report.next_event.min(self.scheduler.next_event()), Time::min);
        Ok(Reply { report, arrivals })
    }

    /// Neighbours take turns. Each runs to one window past where the other stopped, so it wakes and
    /// writes once for every two windows.
    fn run_pairwise(&mut self, from: Time, until: Time) -> io::Result<()> {
        let mut is_our_turn = self.plan.tree.parity(self.partition) == 0;
        let (mut behind, mut ahead) = (from, from);
        while behind < until {
            (behind, ahead) = (ahead, until.min(ahead + self.plan.window));
            if is_our_turn {
                self.run(ahead, Route::Links);
                // All write and read in order of part, so a full socket cannot block a cycle.
                for peer in self.router.all(PAIRWISE_PEERS) {
                    peer.channel.send(&peer.outgoing)?;
                    peer.clear_outgoing();
                }
            } else {
                let command = Command::RunWindow { until: ahead, route: Route::Tree };
                self.router.pass_down(command, &[Relation::Terminal])?;
                self.collect_replies(command, &[Relation::Terminal], &mut BarrierReport::empty())?;
                self.receive_arrivals(PAIRWISE_PEERS)?;
            }
            is_our_turn = !is_our_turn;
        }
        Ok(())
    }

    fn run(&mut self, until: Time, route: Route) {
        self.scheduler
            .run(until, |partition, arrival| self.router.forward(partition, arrival, route));
        self.validator.clock = until;
    }

    /// Sends this window's mail to the siblings, and returns when the first of it is due.
    fn write_to_siblings(&mut self, route: Route) -> io::Result<Time> {
        if route == Route::Tree {
            return Ok(Time::NEVER);
        }
        self.have_siblings_written = true;
        self.router.all(&[Relation::Sibling]).try_fold(Time::NEVER, |first, sibling| {
            sibling.channel.send_without_waiting(&sibling.outgoing)?;
            let first = sibling.outgoing.iter().map(|arrival| arrival.at).fold(first, Time::min);
            sibling.clear_outgoing();
            Ok(first)
        })
    }

    fn receive_arrivals(&mut self, relation: &[Relation]) -> io::Result<()> {
        for neighbour in self.router.all(relation) {
            self.validator.deliver(neighbour.channel.receive()?, &mut self.scheduler)?;
        }
        Ok(())
    }

    /// The child that was asked last is likely to answer last, so it is waited for first.
    fn collect_replies(
        &mut self,
        command: Command,
        relation: &[Relation],
        report: &mut BarrierReport,
    ) -> io::Result<()> {
        for index in (0..self.router.neighbours.len()).rev() {
            let child = &mut self.router.neighbours[index];
            if relation.contains(&child.relation) && std::mem::take(&mut child.owes_reply) {
                let Reply { report: below, arrivals } = child.channel.receive()?;
                let below = below.validated()?;
                child.next_event = child.next_event.min(below.next_event);
                child.progress =
                    matches!(command, Command::BarrierReport { .. }).then_some(below.progress);
                report.merge(below);
                self.route_arrivals(arrivals)?;
            }
        }
        Ok(())
    }

    /// Keeps the mail that is for this process, and sends the rest on.
    fn route_arrivals(&mut self, arrivals: Vec<Arrival>) -> io::Result<()> {
        for arrival in arrivals {
            match self.validator.destination(&arrival)? {
                partition if partition == self.partition => self.scheduler.accept(arrival),
                partition => self.router.forward(partition, arrival, Route::Tree),
            }
        }
        Ok(())
    }
}
