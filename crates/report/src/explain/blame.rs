//! Follows each pause downstream to where it began. `journal/024-tracing-pauses.md` has the rules
//! that were tried.
//!
//! A switch pauses a link because what came in on it waits in one of the switch's queues. If that
//! queue has itself been paused, it only passes the pause on. If not, it is the origin. Each pause
//! is looked at halfway through, since what keeps a long one going need not be what set it off.
//! If the origin had no queue yet when such a pause began, it is held to cause that pause only from
//! halfway through.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use fabric_records::{Error, Incident, Tier};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::archive::{Archive, Evidence};
use super::scene::{End, Lane, Pause, Place, Scene, Span};

/// An origin that causes no pause for this long has ended its episode.
const QUIET_NS: u64 = 1_000_000;

/// A queue only passes pauses on if it was paused for one part in this many of the time that it
/// takes to drain.
const PAUSED_ONE_PART_IN: u64 = 20;

/// Enough to keep all threads busy.
const PAUSES_AT_ONCE: usize = 1 << 16;

/// Where pauses begin.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Source {
    /// This queue was full, although free to send.
    Queue(Lane),
    /// A host or a hung switch paused this lane, so there is no queue to follow.
    Peer(Lane),
    /// Paused lanes waited for each other. Cycles that hold at the same time count as one source.
    Cycle,
}

/// The pauses from one source, in one stretch of time.
pub(super) struct Outbreak {
    /// Its place in [`Blame::outbreaks`].
    pub number: u32,
    pub source: Source,
    /// The source's lane, or the first lane of a cycle to be paused.
    pub origin: Lane,
    pub span: Span,
    /// When the last pause that came straight from the source ended.
    pub source_until_ns: u64,
    pub paused_ns: u64,
}

/// Where a pause belongs.
#[derive(Clone, Copy)]
pub(super) struct Descent {
    /// Its [`Outbreak::number`].
    pub outbreak: u32,
    /// How many links the pauses had crossed, with this one.
    pub hops: NonZeroU16,
    /// Whether the pause began before its origin had a queue, so that something else set it off.
    is_taken_over: bool,
}

pub(super) struct Blame {
    pub outbreaks: Vec<Outbreak>,
    /// For each of [`Scene::pauses`], unless it could not be traced.
    descents: Vec<Option<Descent>>,
}

/// What lies directly behind a pause.
#[derive(Clone, Copy)]
enum Reason {
    /// A [`Source::Queue`], of the pause's own priority.
    Queue {
        node: u32,
        port: u16,
        /// Whether that queue did not exist yet when the pause began.
        is_taken_over: bool,
    },
    /// The [`Source::Peer`] of its own lane.
    Peer,
    Cycle,
    /// This other pause had stopped the queue behind it.
    Pause(Place),
    Unknown,
}

impl Reason {
    /// The source, if a pause of `lane` came straight from one.
    fn source(self, lane: Lane) -> Option<Source> {
        match self {
            Self::Queue { node, port, .. } => Some(Source::Queue(((node, port), lane.1))),
            Self::Peer => Some(Source::Peer(lane)),
            Self::Cycle => Some(Source::Cycle),
            Self::Pause(_) | Self::Unknown => None,
        }
    }
}

impl Blame {
    pub fn of(scene: &Scene, archive: &Archive) -> Result<Self, Error> {
        let mut reasons = reasons(scene, archive)?;
        mark_cycles(&mut reasons, scene);
        let mut blame = Self { outbreaks: Vec::new(), descents: vec![None; reasons.len()] };
        blame.open_outbreaks(&reasons, scene);
        blame.hand_down(reasons);
        for (pause, descent) in scene.pauses.iter().zip(&blame.descents) {
            let Some(descent) = descent else { continue };
            let outbreak = &mut blame.outbreaks[descent.outbreak as usize];
            outbreak.span.until_ns = outbreak.span.until_ns.max(pause.span.until_ns);
            outbreak.paused_ns += pause.span.length_ns();
        }
        Ok(blame)
    }

    /// The outbreak that a pause belongs to, unless it could not be traced.
    pub fn outbreak_of(&self, place: Place) -> Option<&Outbreak> {
        self.descents[place as usize].map(|descent| &self.outbreaks[descent.outbreak as usize])
    }

    /// Whether any of the pauses at these `places` belongs to `outbreak`.
    pub fn has_any(&self, outbreak: &Outbreak, places: &[Place]) -> bool {
        places.iter().filter_map(|&it| self.outbreak_of(it)).any(|it| it.number == outbreak.number)
    }

    /// The pauses of `outbreak` in order, each with its [`Descent::hops`].
    pub fn pauses_of<'a>(
        &self,
        outbreak: &Outbreak,
        scene: &'a Scene,
    ) -> impl Iterator<Item = (&'a Pause, u16)> {
        scene.pauses.iter().zip(&self.descents).filter_map(|(pause, descent)| {
            Some((pause, descent.filter(|it| it.outbreak == outbreak.number)?.hops.get()))
        })
    }

    /// For each outbreak, when pauses that came straight from its source were in force. The spans
    /// are in order, and do not overlap.
    pub fn first_hop_spans(&self, scene: &Scene) -> Vec<Vec<Span>> {
        let mut spans = vec![Vec::<Span>::new(); self.outbreaks.len()];
        for (pause, descent) in scene.pauses.iter().zip(&self.descents) {
            let Some(descent) = descent.filter(|it| it.hops == NonZeroU16::MIN) else { continue };
            let spans = &mut spans[descent.outbreak as usize];
            let mut span = caused_part(pause, descent.is_taken_over, scene);
            // The caused part of an earlier pause can begin after this one does.
            let earlier = spans.partition_point(|it| it.until_ns < span.from_ns);
            let touching = earlier..spans.partition_point(|it| it.from_ns <= span.until_ns);
            span = spans.drain(touching).fold(span, Span::hull);
            spans.insert(earlier, span);
        }
        spans
    }

    /// Groups the pauses that come straight from a source.
    fn open_outbreaks(&mut self, reasons: &[Reason], scene: &Scene) {
        let mut latest = FxHashMap::default();
        for (place, (&reason, pause)) in reasons.iter().zip(&scene.pauses).enumerate() {
            let Pause { lane, span } = *pause;
            let Some(source) = reason.source(lane) else { continue };
            let is_taken_over = matches!(reason, Reason::Queue { is_taken_over: true, .. });
            let caused = caused_part(pause, is_taken_over, scene);
            let fresh = self.outbreaks.len() as u32;
            let outbreak = latest.entry(source).or_insert(fresh);
            let is_going_on =
                |it: &&mut Outbreak| span.with_lead(QUIET_NS).from_ns <= it.source_until_ns;
            if let Some(known) = self.outbreaks.get_mut(*outbreak as usize).filter(is_going_on) {
                known.span.from_ns = known.span.from_ns.min(caused.from_ns);
                known.source_until_ns = known.source_until_ns.max(span.until_ns);
            } else {
                let origin = match source {
                    Source::Queue(origin) | Source::Peer(origin) => origin,
                    Source::Cycle => lane,
                };
                *outbreak = fresh;
                self.outbreaks.push(Outbreak {
                    number: fresh,
                    source,
                    origin,
                    span: caused,
                    source_until_ns: span.until_ns,
                    paused_ns: 0,
                });
            }
            self.descents[place] =
                Some(Descent { outbreak: *outbreak, hops: NonZeroU16::MIN, is_taken_over });
        }
    }

    /// Gives each other pause the outbreak of the one behind it.
    fn hand_down(&mut self, mut reasons: Vec<Reason>) {
        let mut chain = Vec::new();
        for start in 0..reasons.len() {
            let mut place = start;
            // Taking each reason as it is followed means that no chain is walked twice.
            while let Reason::Pause(behind) =
                std::mem::replace(&mut reasons[place], Reason::Unknown)
            {
                chain.push(std::mem::replace(&mut place, behind as usize));
            }
            let mut descent = self.descents[place];
            while let Some(place) = chain.pop() {
                descent = descent.map(|it| Descent { hops: it.hops.saturating_add(1), ..it });
                self.descents[place] = descent;
            }
        }
    }
}

/// The part of a pause that its origin is known to have caused. Traffic that was under way halfway
/// through can have had an effect on the paused port only a round trip later.
fn caused_part(pause: &Pause, is_taken_over: bool, scene: &Scene) -> Span {
    if !is_taken_over {
        return pause.span;
    }
    let from_ns = halfway_ns(pause.span).saturating_add(lead_up(pause, scene).length_ns());
    Span { from_ns: from_ns.min(pause.span.until_ns), ..pause.span }
}

fn halfway_ns(span: Span) -> u64 {
    span.from_ns + span.length_ns() / 2
}

/// Finds the pauses that wait for each other: those that a watchdog reported, and those whose
/// reasons go round. Where paths are in doubt, reasons can go round by mistake, so that is believed
/// only if the run is known to have deadlocked.
fn mark_cycles(reasons: &mut [Reason], scene: &Scene) {
    let reported = scene.records.watchdog.iter().filter(|it| it.incident == Incident::Deadlock);
    for row in reported {
        let lane = ((row.node, row.port), row.priority);
        if let Some(&place) = scene.pauses_during(lane, Span::at(row.paused_since_ns)).last() {
            reasons[place as usize] = Reason::Cycle;
        }
    }
    let is_believed = crate::measure::deadlocks(scene.summary) > 0;
    let mut first_walks = vec![None; reasons.len()];
    for walk in 0..reasons.len() as Place {
        let mut place = walk as usize;
        while first_walks[place].is_none() {
            first_walks[place] = Some(walk);
            let Reason::Pause(behind) = reasons[place] else { break };
            place = behind as usize;
        }
        while let (true, Reason::Pause(behind)) = (first_walks[place] == Some(walk), reasons[place])
        {
            reasons[place] = if is_believed { Reason::Cycle } else { Reason::Unknown };
            place = behind as usize;
        }
    }
}

/// For each of [`Scene::pauses`].
fn reasons(scene: &Scene, archive: &Archive) -> Result<Vec<Reason>, Error> {
    let mut chapters = BTreeMap::<_, (Span, Vec<Place>)>::new();
    let times = scene.pauses.chunks(PAUSES_AT_ONCE).flat_map(|some| {
        some.par_iter().map(|pause| decisive_time(pause, scene)).collect::<Vec<_>>()
    });
    for (place, when) in (0..).zip(times) {
        let Some(when) = when else { continue };
        let chapter = chapters.entry(archive.chapter_at(when.until_ns));
        let (span, places) = chapter.or_insert((when, Vec::new()));
        *span = span.hull(when).hull(lead_up(scene.pause(place), scene));
        places.push(place);
    }
    let mut reasons = vec![Reason::Unknown; scene.pauses.len()];
    for (span, places) in chapters.into_values() {
        let found: Vec<_> = archive.during(span, |evidence| {
            places.par_iter().map(|&place| reason(scene.pause(place), scene, evidence)).collect()
        })?;
        for (place, reason) in places.into_iter().zip(found) {
            reasons[place as usize] = reason.unwrap_or(Reason::Unknown);
        }
    }
    Ok(reasons)
}

/// When the peer did what kept the pause going halfway through, which took effect a little later.
fn decisive_time(pause: &Pause, scene: &Scene) -> Option<Span> {
    let link = scene.link(pause.lane.0)?;
    let flight_ns = link.row.delay_ps / 1_000 + 2 * link.time_for(scene.summary.full_frame_bytes);
    let halfway = Span::at(halfway_ns(pause.span));
    Some(halfway.with_lead(flight_ns + scene.summary.pause_reaction_ns))
}

fn reason(pause: &Pause, scene: &Scene, evidence: &Evidence) -> Option<Reason> {
    let (end, priority) = pause.lane;
    let (link, when) = (scene.link(end)?, decisive_time(pause, scene)?);
    if link.port.peer_tier == Tier::Host || scene.hang_of(link.port.peer, when).is_some() {
        return Some(Reason::Peer);
    }
    let (queue, depth) = queue_behind(pause.lane, link.port.peer, when, scene, evidence)?;

    let lately = when.with_lead(scene.link(queue)?.time_for(depth));
    let stops = scene.pauses_during((queue, priority), lately).iter().copied();
    let stopped_ns = |&place: &Place| scene.pause(place).span.overlap_ns(lately);
    let total_ns: u64 = stops.clone().map(|place| stopped_ns(&place)).sum();
    let longest = stops.max_by_key(stopped_ns);
    Some(match longest.filter(|_| total_ns * PAUSED_ONE_PART_IN >= lately.length_ns()) {
        Some(behind) => Reason::Pause(behind),
        None => {
            let is_taken_over = !was_fed_at_start(pause, queue, depth, scene, evidence);
            Reason::Queue { node: queue.0, port: queue.1, is_taken_over }
        }
    })
}

/// From the last moment at which the data that set a pause off can have been sent, until the pause
/// took effect. In between, the data crossed the link, the XOFF came back and the port reacted.
fn lead_up(pause: &Pause, scene: &Scene) -> Span {
    let delay_ns = scene.link(pause.lane.0).map_or(0, |link| link.row.delay_ps / 1_000);
    Span::at(pause.span.from_ns).with_lead(2 * delay_ns + scene.summary.pause_reaction_ns)
}

/// Whether the paused link was already feeding `queue` when the pause began. `depth` is that of the
/// queue halfway through the pause, and is zero if the queue is too shallow for samples to tell.
fn was_fed_at_start(
    pause: &Pause,
    queue: End,
    depth: u64,
    scene: &Scene,
    evidence: &Evidence,
) -> bool {
    let Evidence { flows, depths } = evidence;
    let lead_up = lead_up(pause, scene);
    let was_empty = depth > 0 && depths.depth((queue, pause.lane.1), lead_up) == 0;
    let turn = flows.turns_after(pause.lane).iter().find(|turn| turn.out == queue);
    let was_unused = turn.is_some_and(|turn| !flows.is_in_use(turn, Span::at(lead_up.from_ns)));
    !was_empty && !was_unused
}

/// The deepest queue of `switch` that `lane` feeds, and its depth. Where paths are in doubt, a far
/// deeper queue of that switch is taken instead.
fn queue_behind(
    lane: Lane,
    switch: u32,
    when: Span,
    scene: &Scene,
    Evidence { flows, depths }: &Evidence,
) -> Option<(End, u64)> {
    let (turns, deepest) = (flows.turns_after(lane), depths.deepest(switch, lane.1, when));
    // Most links feed the deepest queue of all, which saves looking at the others.
    let to_deepest = turns.iter().find(|turn| deepest.is_some_and(|(end, _)| end == turn.out));
    if to_deepest.is_some_and(|turn| flows.is_in_use(turn, when)) {
        return deepest;
    }
    let in_use = turns.iter().filter(|turn| flows.is_in_use(turn, when));
    let depths = in_use.map(|turn| (turn.out, depths.depth((turn.out, lane.1), when)));
    // Queues that were too shallow to be sampled are told apart by their peaks in the whole run.
    let peak = |end| scene.link(end).map(|link| link.row.peak_queue_bytes);
    let fed = depths.max_by(|a, b| a.1.cmp(&b.1).then_with(|| peak(a.0).cmp(&peak(b.0))));
    if fed.is_some() && flows.are_certain_at(when.until_ns) {
        return fed;
    }
    fed.filter(|fed| deepest.is_none_or(|deepest| 2 * fed.1 >= deepest.1)).or(deepest)
}
