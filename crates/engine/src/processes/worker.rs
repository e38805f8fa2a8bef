//! One process of a run: a shard, and sockets to its neighbours.

use std::io;
use std::path::Path;

use fabric_model::packet::Arrival;
use fabric_model::units::Time;

use super::post::{Kin, Post};
use super::protocol::{Order, PLAN_FILE, Plan, Report, Route, SHARE_FILE, Share, read_file};
use crate::crew::Survey;
use crate::screen::Screen;
use crate::shard::Shard;

const CHILDREN: &[Kin] = &[Kin::Branch, Kin::Twig];
/// Those that stride for themselves. Twigs are only told how far to run.
const PARTNERS: &[Kin] = &[Kin::Parent, Kin::Branch, Kin::Sibling];

struct Worker<'a> {
    plan: &'a Plan<'a>,
    part: usize,
    shard: Shard<'a>,
    screen: Screen<'a>,
    post: Post<'a>,
    have_siblings_written: bool,
}

/// Runs the nodes that the launcher has described in `dir`, until the run ends.
pub fn serve_as_subprocess(dir: &Path) -> io::Result<()> {
    // A socket's address is limited to about 100 bytes, so sockets are named relative to here.
    std::env::set_current_dir(dir)?;
    let plan: Plan<'_> = read_file(&Path::new("..").join(PLAN_FILE))?;
    die_with(plan.launcher)?;
    let share: Share = read_file(Path::new(SHARE_FILE))?;
    std::fs::remove_file(SHARE_FILE)?;
    let post = Post::connect(&plan.tree, share.part)?;
    work(&plan, share, post)
}

pub(super) fn work(
    plan: &Plan<'_>,
    Share { part, origins }: Share,
    post: Post<'_>,
) -> io::Result<()> {
    let shard = Shard::new(&plan.fabric, &plan.partition, origins);
    let screen = Screen::new(&plan.fabric, &plan.partition, part);
    let mut worker = Worker { plan, part, shard, screen, post, have_siblings_written: false };
    loop {
        let (order, mail) = worker.post.parent().channel.receive()?;
        let report = worker.obey(order, mail)?;
        let parent = worker.post.parent();
        parent.channel.send(&report)?;
        parent.mail = report.mail;
        parent.forget_mail();
        if let Order::Finish { .. } = order {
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

impl Worker<'_> {
    fn obey(&mut self, order: Order, mail: Vec<Arrival>) -> io::Result<Report> {
        self.sort(mail)?;
        if let Some((from, until)) = order.times() {
            self.screen.check_order(from, until, &mut self.shard)?;
        }
        let is_stride = matches!(order, Order::Stride { .. });
        self.post.pass_down(order, if is_stride { &[Kin::Branch] } else { CHILDREN })?;
        // What they wrote in the last window is all there by now, so nobody sleeps.
        if std::mem::take(&mut self.have_siblings_written) {
            self.read_mail(&[Kin::Sibling])?;
        }
        let mut survey = match order {
            Order::Run { until, route } => {
                self.run(until, route);
                Survey { next_event: self.write_to_siblings(route)?, ..Survey::empty() }
            }
            Order::Stride { from, until } => self.stride(from, until).map(|()| Survey::empty())?,
            Order::Survey { now } => {
                let sleepers = self.post.all(CHILDREN).filter_map(|child| child.census).sum();
                let survey = self.shard.survey(now);
                Survey { census: survey.census + sleepers, ..survey }
            }
            Order::Save => self.shard.save(),
            Order::Finish { now } => self.shard.finish(now),
        };
        self.hear_reports(order, CHILDREN, &mut survey)?;
        let mail = std::mem::take(&mut self.post.parent().mail);
        let below = self.post.all(CHILDREN).map(|child| child.next_event);
        survey.next_event = below.fold(survey.next_event.min(self.shard.next_event()), Time::min);
        Ok(Report { survey, mail })
    }

    /// Neighbours take turns. Each runs to one window past where the other stopped, so it wakes and
    /// writes once for every two windows.
    fn stride(&mut self, from: Time, until: Time) -> io::Result<()> {
        let mut is_our_turn = self.plan.tree.parity(self.part) == 0;
        let (mut behind, mut ahead) = (from, from);
        while behind < until {
            (behind, ahead) = (ahead, until.min(ahead + self.plan.window));
            if is_our_turn {
                self.run(ahead, Route::Links);
                // All write and read in order of part, so a full socket cannot block a cycle.
                for partner in self.post.all(PARTNERS) {
                    partner.channel.send(&partner.mail)?;
                    partner.forget_mail();
                }
            } else {
                let order = Order::Run { until: ahead, route: Route::Tree };
                self.post.pass_down(order, &[Kin::Twig])?;
                self.hear_reports(order, &[Kin::Twig], &mut Survey::empty())?;
                self.read_mail(PARTNERS)?;
            }
            is_our_turn = !is_our_turn;
        }
        Ok(())
    }

    fn run(&mut self, until: Time, route: Route) {
        self.shard.run(until, |part, arrival| self.post.forward(part, arrival, route));
        self.screen.clock = until;
    }

    /// Sends this window's mail to the siblings, and returns when the first of it is due.
    fn write_to_siblings(&mut self, route: Route) -> io::Result<Time> {
        if route == Route::Tree {
            return Ok(Time::NEVER);
        }
        self.have_siblings_written = true;
        self.post.all(&[Kin::Sibling]).try_fold(Time::NEVER, |first, sibling| {
            sibling.channel.send_without_waiting(&sibling.mail)?;
            let first = sibling.mail.iter().map(|arrival| arrival.at).fold(first, Time::min);
            sibling.forget_mail();
            Ok(first)
        })
    }

    fn read_mail(&mut self, kin: &[Kin]) -> io::Result<()> {
        for neighbour in self.post.all(kin) {
            self.screen.deliver(neighbour.channel.receive()?, &mut self.shard)?;
        }
        Ok(())
    }

    /// The child that was asked last is likely to answer last, so it is waited for first.
    fn hear_reports(&mut self, order: Order, kin: &[Kin], survey: &mut Survey) -> io::Result<()> {
        for place in (0..self.post.neighbours.len()).rev() {
            let child = &mut self.post.neighbours[place];
            if kin.contains(&child.kin) && std::mem::take(&mut child.is_asked) {
                let Report { survey: below, mail } = child.channel.receive()?;
                let below = below.screened()?;
                child.next_event = child.next_event.min(below.next_event);
                child.census = matches!(order, Order::Survey { .. }).then_some(below.census);
                survey.merge(below);
                self.sort(mail)?;
            }
        }
        Ok(())
    }

    /// Keeps the mail that is for this process, and sends the rest on.
    fn sort(&mut self, mail: Vec<Arrival>) -> io::Result<()> {
        for arrival in mail {
            match self.screen.address(&arrival)? {
                part if part == self.part => self.shard.accept(arrival),
                part => self.post.forward(part, arrival, Route::Tree),
            }
        }
        Ok(())
    }
}
