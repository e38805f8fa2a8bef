//! Some nodes on one thread. Each lives through a whole window in turn, which keeps its state in
//! the cache and needs no queue of events across nodes. `lookahead` says how long a window can be.

mod calendar;
mod shelf;
mod sorter;
mod warming;

use std::ops::Range;

use fabric_model::ids::NodeId;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;
use fabric_model::{CheckDepth, Fabric, Node, Outbox, ProgressCounters, Trays};

use crate::crew::Survey;
use crate::lookahead::{BANDS, HOSTS, Source, band_of, sources};
use crate::origin::{Origin, Snapshot};
use crate::partition::Partition;
use crate::violation::{Violation, catching_panics};
use calendar::Calendar;
use shelf::Shelf;
use sorter::Sorter;

/// How many arrivals ahead of its turn the telemetry of a packet is warmed.
const TELEMETRY_AHEAD: usize = 6;

pub(crate) struct Shard<'a> {
    fabric: &'a Fabric,
    /// Band after band. A node's *place* is its position here.
    stations: Vec<Station>,
    /// Each node's last census, their sum, and the places of the nodes that have run since.
    censuses: Vec<ProgressCounters>,
    census: ProgressCounters,
    uncounted: Vec<usize>,
    bands: [Band; BANDS.len()],
    calendar: Calendar,
    sorter: Sorter,
    /// It has a tray for each station, and then one for each part.
    outbox: Outbox,
    /// Whether it has accepted anything that is not yet in the calendar.
    has_mail: bool,
    /// Kept for its memory.
    due_places: Vec<usize>,
    violation: Option<Box<Violation>>,
}

#[repr(align(64))]
struct Station {
    node: Node,
    shelf: Shelf,
    /// Its windows and arrivals, counted.
    events: u64,
    is_counted: bool,
    /// Whether the node has panicked or broken an invariant. It is never run again.
    has_failed: bool,
}

struct Band {
    places: Range<usize>,
    /// Its nodes have done all that is due before this.
    clock: Time,
    /// The bands of this shard that it hears from.
    sources: Vec<Source>,
    /// And those of other parts.
    outside_sources: Vec<Source>,
}

impl<'a> Shard<'a> {
    pub fn new(
        fabric: &'a Fabric,
        partition: &Partition,
        mut nodes: Vec<(NodeId, Origin)>,
    ) -> Self {
        nodes.sort_by_key(|&(id, _)| (band_of(id, fabric), id));
        let part = partition.part_of(nodes[0].0);
        let elsewhere = |id| (nodes.len() + partition.part_of(id)) as u32;
        let mut tray_of: Vec<_> = fabric.topology.nodes().map(elsewhere).collect();
        (0..).zip(&nodes).for_each(|(place, (id, _))| tray_of[id.index()] = place);
        let sources = sources(fabric, partition, nodes.iter().map(|&(id, _)| id));
        let first_of = |band| nodes.partition_point(|&(id, _)| band_of(id, fabric) < band);
        let bands = std::array::from_fn(|band| {
            let places = first_of(band)..first_of(band + 1);
            let clock = if places.is_empty() { Time::NEVER } else { Time::ZERO };
            let (sources, outside_sources) = sources[band].iter().partition(|it| it.part == part);
            Band { places, clock, sources, outside_sources }
        });
        let mut shard = Self {
            fabric,
            stations: Vec::with_capacity(nodes.len()),
            censuses: vec![ProgressCounters::default(); nodes.len()],
            census: ProgressCounters::default(),
            uncounted: (0..nodes.len()).collect(),
            bands,
            calendar: Calendar::new(nodes.len()),
            sorter: Sorter::default(),
            outbox: Outbox::with(Trays::new(nodes.len() + partition.parts(), tray_of)),
            has_mail: false,
            due_places: Vec::new(),
            violation: None,
        };
        for (place, (id, origin)) in nodes.into_iter().enumerate() {
            let (node, arrivals) = origin.into_node(fabric, id);
            shard.calendar.note(place, node.next_timer());
            shard.stations.push(Station {
                node,
                shelf: Shelf::default(),
                events: 0,
                is_counted: false,
                has_failed: false,
            });
            arrivals.into_iter().for_each(|arrival| shard.accept(arrival));
        }
        shard
    }

    pub fn next_event(&mut self) -> Time {
        self.note_mail();
        self.calendar.next_event()
    }

    /// Takes in something for one of its nodes.
    #[inline(always)]
    pub fn accept(&mut self, arrival: Arrival) {
        // Its packet is in the cache of the core that sent it.
        arrival.prefetch();
        self.outbox.arrivals.put(arrival);
        self.has_mail = true;
    }

    /// Enters in the calendar what it has accepted.
    #[inline]
    fn note_mail(&mut self) {
        if std::mem::take(&mut self.has_mail) {
            self.pass_on(&mut |_, _| panic!("mail goes to its node's part"));
        }
    }

    /// Enters what is new in its nodes' trays in the calendar, and has `export` empty other parts'.
    #[inline]
    fn pass_on(&mut self, export: &mut impl FnMut(usize, &mut Vec<Arrival>)) {
        let places = self.bands[BANDS.len() - 1].places.end;
        self.outbox.arrivals.read_news(|tray, arrivals, due| match tray.checked_sub(places) {
            None => self.calendar.note(tray, due),
            Some(part) => export(part, arrivals),
        });
    }

    /// Runs until `until`, skipping idle time, and hands `export` whatever is for another part.
    /// All that other parts send before then must have been accepted.
    pub fn run(&mut self, until: Time, mut export: impl FnMut(usize, Arrival)) {
        let mut export =
            |part, mail: &mut Vec<_>| mail.drain(..).for_each(|arrival| export(part, arrival));
        loop {
            self.skip_idle_time(until);
            if self.has_reached(until) {
                return;
            }
            for band in 0..BANDS.len() {
                self.advance(band, self.horizon(band).min(until), &mut export);
            }
        }
    }

    /// Moves every clock up to the next event, or to `limit`, before which nothing more can come
    /// from other parts.
    pub fn skip_idle_time(&mut self, limit: Time) {
        if !self.has_reached(limit) {
            let floor = self.next_event().min(limit);
            self.bands.iter_mut().for_each(|band| band.clock = band.clock.max(floor));
        }
    }

    /// Whether all its nodes have done all that is due before `time`.
    pub fn has_reached(&self, time: Time) -> bool {
        self.bands.iter().all(|band| band.clock >= time)
    }

    /// The nodes of `band` will send nothing more before this.
    pub fn clock(&self, band: usize) -> Time {
        self.bands[band].clock
    }

    /// The bands of other parts that `band` hears from.
    pub fn outside_sources(&self, band: usize) -> &[Source] {
        &self.bands[band].outside_sources
    }

    /// How far `band` may run, for all that this shard's own nodes can still send it.
    pub fn horizon(&self, band: usize) -> Time {
        let sources = self.bands[band].sources.iter();
        sources.map(|source| source.horizon(self.clock(source.band))).fold(Time::NEVER, Time::min)
    }

    /// Runs `band` until `end`, and says whether any node had something to do. `export` must take
    /// all the mail that it is shown for another part.
    pub fn advance(
        &mut self,
        band: usize,
        end: Time,
        export: &mut impl FnMut(usize, &mut Vec<Arrival>),
    ) -> bool {
        self.note_mail();
        let Band { places, clock, .. } = &mut self.bands[band];
        if end <= *clock {
            return false;
        }
        let window = (std::mem::replace(clock, end), end);
        let mut due = std::mem::take(&mut self.due_places);
        self.calendar.take_due(places, end, &mut due);
        self.for_each_node(&due, |shard, turn| {
            if band == HOSTS {
                shard.warm_hosts(&due[turn + 1..]);
                shard.run_node::<true>(due[turn], window);
            } else {
                shard.warm_switches(&due[turn..]);
                shard.run_node::<false>(due[turn], window);
            }
            Ok(())
        });
        if !due.is_empty() {
            self.pass_on(export);
        }
        self.due_places = due;
        !self.due_places.is_empty()
    }

    #[inline(always)]
    fn run_node<const IS_HOST: bool>(&mut self, place: usize, window @ (start, end): (Time, Time)) {
        let Station { node, shelf, events, is_counted, has_failed } = &mut self.stations[place];
        if *is_counted {
            if *has_failed {
                return self.outbox.arrivals[place].clear();
            }
            *is_counted = false;
            self.uncounted.push(place);
        }
        let tray = &mut self.outbox.arrivals[place];
        let (mut due, next_arrival) = shelf.take(tray, window, &mut self.sorter);
        let is_late = due.first().and_then(Option::as_ref).is_some_and(|first| first.at < start);
        assert!(!is_late, "an arrival came too late for its window");
        *events += 1 + due.len() as u64;
        let has_telemetry = self.fabric.needs.telemetry;
        let warm_telemetry = |arrival: &Arrival| {
            if IS_HOST { arrival.prefetch_echoed_int() } else { arrival.prefetch_int_slot() }
        };
        // A host's first few were warmed before its turn.
        if has_telemetry && !IS_HOST {
            due.iter().take(TELEMETRY_AHEAD).flatten().for_each(warm_telemetry);
        }
        let arrivals = std::iter::from_fn(|| {
            if has_telemetry && let Some(Some(coming)) = due.get(TELEMETRY_AHEAD) {
                warm_telemetry(coming);
            }
            due.split_off_first_mut()?.take()
        });
        node.advance(self.fabric, arrivals, end, &mut self.outbox);
        self.calendar.note(place, node.next_timer().min(next_arrival));
    }

    /// Calls `work` with each position in `places`. If it fails or panics, the node at that place is
    /// stopped, and the others still have their turns. One guard serves them all, which is cheaper.
    #[inline(always)]
    fn for_each_node(
        &mut self,
        places: &[usize],
        mut work: impl FnMut(&mut Self, usize) -> Result<(), String>,
    ) {
        let mut turn = 0;
        while turn < places.len() {
            let outcome = catching_panics(|| {
                while turn < places.len() {
                    work(self, turn)?;
                    turn += 1;
                }
                Ok(())
            });
            if let Err(problem) = outcome {
                self.fail(places[turn], problem);
                turn += 1;
            }
        }
    }

    #[cold]
    fn fail(&mut self, place: usize, problem: String) {
        let station = &mut self.stations[place];
        // Only a counted node is tested for failure before it runs, which saves a test in each window.
        station.is_counted = true;
        if !std::mem::replace(&mut station.has_failed, true) {
            let violation = Violation { node: station.node.id(), problem };
            Violation::keep_least(&mut self.violation, Some(Box::new(violation)));
        }
    }

    /// The state of its nodes at the stop at `now`.
    pub fn survey(&mut self, now: Time) -> Survey {
        let hosts = self.stations.get_mut(self.bands[HOSTS].places.clone()).unwrap_or_default();
        if let Some(host) = self.fabric.metered_host
            && let Ok(place) = hosts.binary_search_by_key(&host, |station| station.node.id())
        {
            hosts[place].node.read_meter(self.fabric, now, &mut self.outbox);
        }
        self.count();
        let records = std::mem::take(&mut self.outbox.records);
        Survey {
            census: self.census,
            next_event: self.next_event(),
            records: Vec::from_iter((!records.is_empty()).then_some(records)),
            snapshots: Vec::new(),
            violation: self.violation.clone(),
        }
    }

    /// Checks the invariants of the nodes that have run since the last stop, and brings their census
    /// up to date. In a quiet stretch that takes few nodes.
    fn count(&mut self) {
        let mut places = std::mem::take(&mut self.uncounted);
        self.for_each_node(&places, |shard, turn| {
            let place = places[turn];
            let (station, last) = (&mut shard.stations[place], &mut shard.censuses[place]);
            station.node.check_invariants(shard.fabric, CheckDepth::Counters)?;
            let census = station.node.progress(shard.fabric);
            shard.census = shard.census + census - std::mem::replace(last, census);
            station.is_counted = true;
            Ok(())
        });
        places.clear();
        self.uncounted = places;
    }

    /// Takes a snapshot of every node. All that other parts have sent must have been accepted.
    pub fn save(&self) -> Survey {
        let snapshot = |(place, Station { node, shelf, .. }): (usize, &Station)| {
            Snapshot::of(node, self.outbox.arrivals[place].iter().chain(shelf.iter()))
        };
        let snapshots = self.stations.iter().enumerate().map(snapshot).collect();
        Survey { snapshots, ..Survey::empty() }
    }

    /// Gives up its nodes to be dealt again, each with how many events it has had here.
    pub fn disband(mut self) -> Vec<(NodeId, Origin, u64)> {
        let leave = |(place, Station { node, mut shelf, events, .. })| {
            let mut arrivals = std::mem::take(&mut self.outbox.arrivals[place]);
            shelf.put_back(&mut arrivals, Time::NEVER);
            (node.id(), Origin::Moved(node, arrivals), events)
        };
        self.stations.into_iter().enumerate().map(leave).collect()
    }

    /// Ends the run. The shard has no nodes afterwards.
    pub fn finish(&mut self, now: Time) -> Survey {
        self.count();
        for Station { mut node, .. } in self.stations.drain(..) {
            let id = node.id();
            let outcome = catching_panics(|| {
                node.check_invariants(self.fabric, CheckDepth::Full)?;
                node.finish(self.fabric, now, &mut self.outbox);
                Ok(())
            });
            let violation = outcome.err().map(|problem| Box::new(Violation { node: id, problem }));
            Violation::keep_least(&mut self.violation, violation);
        }
        self.survey(now)
    }
}
