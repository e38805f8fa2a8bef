//! Spends a budget of transmissions on windows.
//!
//! The lists of candidates take turns, and those that can decide a requirement get more turns. What they leave of
//! the budget goes to windows at random, in proportion to the traffic.

use fabric_model::Fabric;
use fabric_model::random::Random;
use fabric_model::units::{Duration, Time};
use itertools::Itertools;

use crate::candidates::{Candidates, Target};
use crate::sample::Window;
use crate::span::Span;
use crate::survey::Survey;
use crate::window::warm_up;

/// The budget is enough for so many windows of the usual size.
const USUAL_WINDOWS: f64 = 16.0;

/// No window takes more than this share of the budget, unless the shortest does.
const MAX_WINDOW_SHARE: f64 = 0.4;

/// The shortest window lasts so many times its warm-up.
const MIN_WARM_UPS: u64 = 4;

/// A usual window lasts at most so many times its warm-up. Hosts compute and use their scale-up domains while the
/// network is idle, and simulating that shows nothing.
const MAX_WARM_UPS: u64 = 50;

/// A window takes time to build, so it is charged at least this share of a usual one.
const MIN_CHARGE: f64 = 0.15;

/// The turns of a list that can decide a requirement, for each turn of another.
const DECISIVE_TURNS: usize = 3;

/// A window goes on for this many times the fluid model's time of its read or write, as packets may be slower.
const OPERATION_ALLOWANCE: f64 = 1.7;

/// Chooses the windows of one run.
pub(crate) struct Chooser<'a> {
    survey: &'a Survey,
    warm_up: Duration,
    random: Random,
    /// The transmissions of a usual window, and of the largest.
    usual_cost: f64,
    max_cost: f64,
    /// The windows of earlier rounds, which cannot grow any more.
    done: Vec<Span>,
    /// Those of them that were chosen during the pass. A window for the worst case of a requirement may overlap them.
    early: Vec<Span>,
    chosen: Vec<Window>,
}

impl<'a> Chooser<'a> {
    /// The sizes of windows follow from `usual_budget`, so a larger budget buys more of them.
    pub fn new(survey: &'a Survey, fabric: &Fabric, usual_budget: f64) -> Self {
        Self {
            survey,
            warm_up: warm_up(fabric),
            random: Random::new(fabric.seed, "windows", 1),
            usual_cost: usual_budget / USUAL_WINDOWS,
            max_cost: usual_budget * MAX_WINDOW_SHARE,
            done: Vec::new(),
            early: Vec::new(),
            chosen: Vec::new(),
        }
    }

    /// Takes note of the `early` windows, which were chosen during the pass.
    pub fn after(self, early: &[Window]) -> Self {
        let early = Vec::from_iter(early.iter().map(|it| it.span));
        Self { done: early.clone(), early, ..self }
    }

    /// Returns new windows with about `budget` transmissions in all. A run has at least one.
    pub fn choose(&mut self, mut lists: Vec<Candidates>, budget: f64) -> Vec<Window> {
        lists.sort_by_key(|list| !list.is_decisive);
        let turns = lists.iter().flat_map(|list| {
            let period = if list.is_decisive { 1 } else { DECISIVE_TURNS };
            (1..).zip(&list.targets).map(move |(place, &target)| (place * period, list, target))
        });
        for (_, list, target) in turns.sorted_by_key(|&(turn, ..)| turn) {
            let span = self.window_for(target);
            let may_overlap =
                list.is_decisive && list.is_of_worst && budget < self.survey.transmissions();
            let is_first = self.chosen.is_empty() && self.done.len() == self.early.len();
            let is_owed = is_first && self.early.is_empty();
            let budget = if is_owed { f64::INFINITY } else { budget };
            self.add_if_affordable(span, &list.purpose, may_overlap, budget);
        }
        let (mut tiles, mut spent) = (self.tiles(), self.spent());
        self.random.shuffle(&mut tiles);
        // Nearly empty ones are worth building only if the budget has room for all.
        let least =
            if budget < self.survey.transmissions() { self.usual_cost * MIN_CHARGE } else { 0.0 };
        let is_small = |span: &Span| self.survey.transmissions_in(*span) < least;
        tiles.sort_by_key(is_small);
        for span in tiles {
            let cost = self.survey.transmissions_in(span);
            if spent + cost / 2.0 + if is_small(&span) { self.usual_cost } else { 0.0 } <= budget {
                spent += cost;
                self.chosen.push(Window { span, purpose: "at random".to_owned() });
            }
        }
        self.done.extend(self.chosen.iter().map(|window| window.span));
        std::mem::take(&mut self.chosen)
    }

    /// Returns the transmissions that the chosen windows add to those of the early ones.
    fn spent(&self) -> f64 {
        let added = |&Window { span, .. }: &Window| {
            let shared = self.early.iter().map(|early| {
                let from = early.from.max(span.from);
                self.survey.transmissions_in(Span { from, until: from + early.overlap(span) })
            });
            self.survey.transmissions_in(span) - shared.sum::<f64>()
        };
        self.chosen.iter().map(added).sum()
    }

    /// Returns a window that has warmed up by the start of `target`, and holds as much of it as one may.
    fn window_for(&self, Target { span, busy_since }: Target) -> Span {
        let (wanted, least_cost) = match busy_since {
            Some(_) => (span.from + span.length().scaled(OPERATION_ALLOWANCE), 0.0),
            None => (span.until, self.usual_cost),
        };
        let lead = self.warm_up + self.survey.step;
        let before = self.survey.transmissions_before(wanted) - self.max_cost;
        let affordable = self.survey.time_of(before.max(0.0));
        let from = self
            .at_step(affordable.clamp(busy_since.unwrap_or(span.from) - lead, span.from - lead));
        // The start of the run needs no warm-up, and inherits no error.
        let from = if from.elapsed() < self.warm_up { Time::ZERO } else { from };
        let most = match self.end_after(from, self.max_cost) {
            end if end >= self.survey.end() => Time::NEVER,
            end => end,
        };
        Span { from, until: self.at_step(wanted).min(most).max(self.end_after(from, least_cost)) }
    }

    /// Returns the end of a window that begins `from` then and has so many `transmissions`, or is the shortest.
    fn end_after(&self, from: Time, transmissions: f64) -> Time {
        let shortest = from + self.warm_up * MIN_WARM_UPS;
        let earlier = self.survey.transmissions_before(from);
        let end =
            if transmissions > 0.0 { self.survey.time_of(earlier + transmissions) } else { from };
        end.clamp(shortest, from + self.warm_up * MAX_WARM_UPS).next_multiple(self.survey.step)
    }

    fn at_step(&self, time: Time) -> Time {
        time.next_multiple(self.survey.step) - self.survey.step
    }

    /// Adds a window, joined with those that it overlaps, if all then have no more transmissions than `budget`.
    fn add_if_affordable(&mut self, span: Span, purpose: &str, may_overlap: bool, budget: f64) {
        let overlaps = |other: Span| other.overlap(span) > Duration::ZERO;
        let cost = |span| self.survey.transmissions_in(span).max(self.usual_cost * MIN_CHARGE);
        let spent: f64 = self.chosen.iter().map(|it| cost(it.span)).sum();
        let others =
            Vec::from_iter(self.chosen.iter().map(|it| it.span).filter(|&it| overlaps(it)));
        let joined = others.iter().copied().fold(span, Span::joined);
        let added = cost(joined) - others.iter().copied().map(cost).sum::<f64>();
        if self.done.iter().any(|it| overlaps(*it) && !(may_overlap && self.early.contains(it)))
            || (!others.is_empty() && cost(joined) > self.max_cost)
            || spent + added > budget
        {
            return;
        }
        let replaced = Vec::from_iter(self.chosen.extract_if(.., |it| overlaps(it.span)));
        let purpose =
            replaced.into_iter().next().map_or_else(|| purpose.to_owned(), |it| it.purpose);
        self.chosen.push(Window { span: joined, purpose });
    }

    /// Cuts all the traffic that no window has into windows of the usual size.
    fn tiles(&self) -> Vec<Span> {
        let end = Span::at(self.survey.end().next_multiple(self.survey.step));
        let taken = self.chosen.iter().map(|it| it.span).chain(self.done.iter().copied()).sorted();
        let mut tiles = Vec::new();
        let mut free_from = Time::ZERO;
        for after in taken.chain([end]) {
            let next_traffic = |time: Time| {
                self.at_step(self.survey.time_of(self.survey.transmissions_before(time))).max(time)
            };
            let mut from = next_traffic(free_from);
            free_from = free_from.max(after.until);
            while from < after.from {
                let until = self.end_after(from, self.usual_cost);
                // What is left would be too short for a window of its own.
                let until =
                    if self.end_after(until, 0.0) > after.from { after.from } else { until };
                tiles.push(Span { from, until });
                from = next_traffic(until);
            }
        }
        tiles.retain(|&span| self.survey.transmissions_in(span) > 0.0);
        tiles
    }
}
