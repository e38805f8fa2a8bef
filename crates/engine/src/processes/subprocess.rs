//! The main loop of one subprocess. It receives a command from its parent, passes it on to its
//! children, executes it on its own partition, and replies for its whole subtree.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use fabric_model::packet::Arrival;
use fabric_model::units::Time;

use super::protocol::{
    ASSIGNMENT_FILE, Assignment, Command, PLAN_FILE, Plan, Reply, Route, read_file,
};
use super::sockets::{Relation, Sockets};
use crate::barrier_report::BarrierReport;
use crate::heartbeat::{Heartbeat, beat};
use crate::scheduler::Scheduler;
use crate::validator::Validator;

/// The launcher looks for heartbeats once a second.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

const CHILDREN: &[Relation] = &[Relation::Inner, Relation::Terminal];
/// The neighbours with which a subprocess synchronises in pairs. Terminal children, such as NICs,
/// are not among them, because their parent tells them how far to run.
const PAIRWISE_PEERS: &[Relation] = &[Relation::Parent, Relation::Inner, Relation::Sibling];

struct Subprocess<'a> {
    plan: &'a Plan<'a>,
    partition: usize,
    scheduler: Scheduler<'a>,
    validator: Validator<'a>,
    sockets: Sockets<'a>,
    heartbeat: Option<&'a Heartbeat<'a>>,
    /// Whether each sibling sent a message in the last window, which has not been read yet.
    have_siblings_written: bool,
}

/// Runs the partition that the launcher has described in the folder `dir`, until the run ends.
pub fn serve_as_subprocess(dir: &Path) -> io::Result<()> {
    // The path of a Unix socket is limited to about 100 bytes, so all socket paths are relative to
    // `dir`.
    std::env::set_current_dir(dir)?;
    let to_launcher = io::stdout();
    let heartbeat = Some(&Heartbeat::new(to_launcher.as_fd(), HEARTBEAT_INTERVAL));
    beat(heartbeat);
    let plan: Plan<'_> = read_file(&Path::new("..").join(PLAN_FILE))?;
    die_with(plan.launcher)?;
    let assignment: Assignment = read_file(Path::new(ASSIGNMENT_FILE))?;
    std::fs::remove_file(ASSIGNMENT_FILE)?;
    beat(heartbeat);
    let sockets = Sockets::connect(&plan.tree, assignment.partition)?;
    serve(&plan, assignment, sockets, heartbeat)
}

/// Executes commands from the parent until the run ends or a neighbour is lost.
pub(super) fn serve<'a>(
    plan: &'a Plan<'a>,
    Assignment { partition, states }: Assignment,
    sockets: Sockets<'a>,
    heartbeat: Option<&'a Heartbeat<'a>>,
) -> io::Result<()> {
    let scheduler = Scheduler::with_heartbeat(&plan.fabric, &plan.partitioning, states, heartbeat);
    let validator = Validator::new(&plan.fabric, &plan.partitioning, partition);
    let mut subprocess = Subprocess {
        plan,
        partition,
        scheduler,
        validator,
        sockets,
        heartbeat,
        have_siblings_written: false,
    };
    loop {
        let (command, arrivals) = subprocess.sockets.parent().channel.receive()?;
        let reply = subprocess.execute(command, arrivals)?;
        let parent = subprocess.sockets.parent();
        parent.channel.send(&reply)?;
        parent.outgoing = reply.arrivals;
        parent.outgoing.clear();
        if let Command::Finish { .. } = command {
            return Ok(());
        }
    }
}

/// Arranges for this subprocess to be killed when the `launcher` dies. A running subprocess would
/// notice its closed sockets, but one that is stopped or has not yet connected would not.
fn die_with(launcher: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    if std::os::unix::process::parent_id() != launcher {
        return Err(io::Error::other("the process that started this run has gone"));
    }
    Ok(())
}

impl Subprocess<'_> {
    /// Executes `command`, which came from the parent with `arrivals`, in this subprocess and its
    /// subtree.
    fn execute(&mut self, command: Command, arrivals: Vec<Arrival>) -> io::Result<Reply> {
        self.route_arrivals(arrivals)?;
        if let Some((from, until)) = command.times() {
            self.validator.check_command(from, until, &mut self.scheduler)?;
        }
        let is_pairwise = matches!(command, Command::RunPairwise { .. });
        self.sockets.pass_down(command, if is_pairwise { &[Relation::Inner] } else { CHILDREN })?;
        // The siblings' messages from the last window are read only now. They have all been sent by
        // this time, so the reads rarely block.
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
            Command::Report { now } => {
                let skipped_children =
                    self.sockets.all(CHILDREN).filter_map(|child| child.progress).sum();
                let report = self.scheduler.report(now);
                BarrierReport { progress: report.progress + skipped_children, ..report }
            }
            Command::Save => self.scheduler.save(),
            Command::Finish { now } => self.scheduler.finish(now),
        };
        self.collect_replies(command, CHILDREN, &mut report)?;
        let arrivals = std::mem::take(&mut self.sockets.parent().outgoing);
        let below = self.sockets.all(CHILDREN).map(|child| child.next_event);
        report.next_event =
            below.fold(report.next_event.min(self.scheduler.next_event()), Time::min);
        Ok(Reply { report, arrivals })
    }

    /// Runs from `from` until `until`, synchronising only with neighbours.
    ///
    /// Neighbours have opposite parity in the tree, and take turns. Each runs until one lookahead
    /// past the time at which the others stopped, so it covers two lookaheads for each time that it
    /// wakes and writes. While its neighbours run, a subprocess lets its terminal children run.
    fn run_pairwise(&mut self, from: Time, until: Time) -> io::Result<()> {
        let mut is_our_turn = self.plan.tree.parity(self.partition) == 0;
        let mut behind = from;
        let mut ahead = from;
        while behind < until {
            behind = ahead;
            ahead = until.min(ahead + self.plan.window);
            if is_our_turn {
                self.run(ahead, Route::Links);
                // Every subprocess writes and reads in order of partition number, so full sockets
                // cannot cause a cycle of waits.
                for peer in self.sockets.all(PAIRWISE_PEERS) {
                    peer.channel.send(&peer.outgoing)?;
                    peer.outgoing.clear();
                }
            } else {
                let command = Command::RunWindow { until: ahead, route: Route::Tree };
                self.sockets.pass_down(command, &[Relation::Terminal])?;
                self.collect_replies(command, &[Relation::Terminal], &mut BarrierReport::empty())?;
                self.receive_arrivals(PAIRWISE_PEERS)?;
            }
            is_our_turn = !is_our_turn;
        }
        Ok(())
    }

    /// Runs this partition until `until`, and queues the arrivals that it produces for other
    /// partitions.
    fn run(&mut self, until: Time, route: Route) {
        self.scheduler
            .run(until, |partition, arrival| self.sockets.forward(partition, arrival, route));
        self.validator.clock = until;
    }

    /// Sends each sibling the arrivals from this window, and returns the time of the earliest of
    /// them.
    fn write_to_siblings(&mut self, route: Route) -> io::Result<Time> {
        if route == Route::Tree {
            return Ok(Time::NEVER);
        }
        self.have_siblings_written = true;
        self.sockets.all(&[Relation::Sibling]).try_fold(Time::NEVER, |first, sibling| {
            sibling.channel.send_without_waiting(&sibling.outgoing)?;
            let first = sibling.outgoing.iter().map(|arrival| arrival.at).fold(first, Time::min);
            sibling.outgoing.clear();
            Ok(first)
        })
    }

    /// Reads one message of arrivals from each neighbour that has one of the given `relations`.
    fn receive_arrivals(&mut self, relations: &[Relation]) -> io::Result<()> {
        for neighbour in self.sockets.all(relations) {
            self.validator.deliver(neighbour.channel.receive()?, &mut self.scheduler)?;
            beat(self.heartbeat);
        }
        Ok(())
    }

    /// Reads the replies to `command` from the children that owe one, and merges them into
    /// `report`.
    ///
    /// The child that got the command last is likely to reply last. Waiting for that one first
    /// means that this subprocess usually sleeps only once.
    fn collect_replies(
        &mut self,
        command: Command,
        relations: &[Relation],
        report: &mut BarrierReport,
    ) -> io::Result<()> {
        for index in (0..self.sockets.neighbours.len()).rev() {
            let child = &mut self.sockets.neighbours[index];
            if relations.contains(&child.relation) && std::mem::take(&mut child.owes_reply) {
                let Reply { report: below, arrivals } = child.channel.receive()?;
                let below = below.validated()?;
                child.next_event = child.next_event.min(below.next_event);
                child.progress =
                    matches!(command, Command::Report { .. }).then_some(below.progress);
                report.merge(below);
                self.route_arrivals(arrivals)?;
            }
        }
        Ok(())
    }

    /// Passes the scheduler the arrivals that are for this partition, and forwards the others along
    /// the tree.
    fn route_arrivals(&mut self, arrivals: Vec<Arrival>) -> io::Result<()> {
        for arrival in arrivals {
            match self.validator.destination(&arrival)? {
                partition if partition == self.partition => self.scheduler.accept(arrival),
                partition => self.sockets.forward(partition, arrival, Route::Tree),
            }
        }
        beat(self.heartbeat);
        Ok(())
    }
}
