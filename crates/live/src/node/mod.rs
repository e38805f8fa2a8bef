//! One node's process: a single thread that polls its sockets and moves its clock.
//!
//! A node lives through a step of simulated time once the wall clock allows that (`pacer`) and every
//! connected `neighbour` has promised that no more frames will arrive within it. So the model runs
//! exactly as in a measuring run, whatever the machines and their network do. A neighbour that
//! hangs up or falls silent is no longer waited for, and its cables are cut (`links`, `device`).
//!
//! A caller waits in the `lobby` until it has shown its `credentials`. A host also has a post office
//! for its clients, which meets its NIC at the `counter`. Its leaf is the `witness` of its disk,
//! and a few other nodes are its `backups`. After a restart it also makes a `peer_check`.

mod backups;
mod counter;
mod credentials;
mod device;
mod links;
mod lobby;
mod neighbour;
mod pacer;
mod peer_check;
mod rollback_warning;
mod syncer;
mod wire;
mod witness;
mod work_requests;

use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration as WallTime, Instant};

use anyhow::Result;
use fabric_model::Outbox;
use fabric_model::ids::NodeId;

use fabric_model::record::{Event, Record};
use fabric_model::units::Time;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::diary::{Diary, Entry};
use crate::folder::{Folder, sync_names};
use crate::plan::Plan;
use crate::status::Pulse;
use backups::Backups;
use counter::Counter;
use device::Device;
use links::{Links, News};
use neighbour::Neighbour;
use pacer::Pacer;
use syncer::Syncer;
use witness::Witness;
use work_requests::ticket_of;

/// The longest that clients, timeouts and signals wait for a turn.
const LONGEST_NAP: WallTime = WallTime::from_millis(50);
const PULSE_PERIOD: WallTime = WallTime::from_millis(250);
const BYTES_IN_A_READ: usize = 1 << 20;

#[doc(hidden)]
pub struct Process<'a> {
    folder: &'a Folder,
    plan: &'a Plan,
    id: NodeId,
    /// It has lived through all before this, which is a whole number of steps.
    now: Time,
    /// None until it knows when its life begins.
    device: Option<Device<'a>>,
    links: Links<'a>,
    pacer: Pacer,
    witness: Witness,
    backups: Backups<'a>,
    counter: Option<Counter>,
    diary: Diary,
    pulse: (File, Pulse, Instant),
}

/// Is node `id` of the fabric in `folder`, until `should_stop` is set.
pub fn serve(folder: &Folder, id: NodeId, should_stop: &AtomicBool) -> Result<()> {
    // It must outlive the terminal that started it. One that is run by hand cannot, and need not.
    _ = rustix::process::setsid();
    // A backup holds a few files open for each host that it serves.
    let open_files = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: open_files.maximum, ..open_files });
    let plan = Plan::read(folder)?;
    let has_run_before = folder.has_started(id);
    let _claim = folder.claim(plan.local_node(id.0)?)?;
    let mut process = Process::open(folder, &plan, id)?;
    if let Some(counter) = &mut process.counter {
        counter.has_run_before = has_run_before;
    }
    let (sync_diary, pulse) = (process.diary.syncing(&folder.node(id))?, Pulse::file(folder, id)?);
    let sync = move || sync_diary().and_then(|()| pulse.sync_data());
    // The silence is longer on crowded machines, whose disks are busier too.
    let syncer = Syncer::start(sync, plan.timing.silence)?;
    let (mut scratch, mut last_turn) = (vec![0; BYTES_IN_A_READ], Instant::now());
    loop {
        process.wait(&mut scratch)?;
        if should_stop.load(Ordering::Relaxed) {
            return process.finish();
        }
        let passed = last_turn.elapsed();
        last_turn += passed;
        match process.take_turn(passed) {
            Err(error) if is_refusal(&error) && process.backups.has_any_primary() => {
                crate::log(format_args!("{error:#}"));
                return process.serve_as_backup_only(should_stop, &mut scratch);
            }
            turn => turn?,
        }
        syncer.check()?;
    }
}

/// Whether the error is a NIC's refusal to serve from a journal that has lost confirmed data.
fn is_refusal(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(fabric_messaging::Error::Behind { .. }))
}

impl<'a> Process<'a> {
    pub fn open(folder: &'a Folder, plan: &'a Plan, id: NodeId) -> Result<Self> {
        let dir = folder.node(id);
        std::fs::create_dir_all(&dir)?;
        let (diary, entries) = Diary::open(&dir)?;
        let is_host = plan.fabric.topology.is_host(id);
        let counter = is_host.then(|| Counter::open(&dir, plan, id)).transpose()?;
        let last_pulse = Pulse::read(folder, id).unwrap_or_default().now;
        let times = entries.iter().map(Entry::at).chain(counter.as_ref().map(Counter::latest_time));
        let after_last_entry = match times.max().unwrap_or_default() {
            Time::ZERO => Time::ZERO,
            time => time.next_multiple(plan.timing.step),
        };
        let now = last_pulse.max(after_last_entry);
        let process = Self {
            folder,
            plan,
            id,
            now,
            device: None,
            links: Links::open(plan, id, now)?,
            pacer: Pacer::new(plan.timing, now),
            witness: Witness::open(&dir, &plan.fabric, id)?,
            backups: Backups::new(&dir, plan, id),
            counter,
            diary,
            pulse: (Pulse::file(folder, id)?, Pulse::default(), Instant::now()),
        };
        [dir, folder.path("nodes")].iter().try_for_each(|dir| sync_names(dir))?;
        Ok(process)
    }

    /// While the wall clock holds it back it sleeps through its sockets, so that a switch wakes
    /// once a step and not once for each neighbour.
    fn wait(&mut self, scratch: &mut [u8]) -> Result<()> {
        let (next, longest) = (self.now + self.plan.timing.step, self.links.heartbeat());
        let longest = longest.min(LONGEST_NAP);
        let nap = self.pacer.wait_for(next).min(longest);
        let is_blocked = nap.is_zero() && (self.device.is_none() || self.horizon() < next);
        std::thread::sleep(nap);
        self.links.listen(if is_blocked { longest } else { WallTime::ZERO }, scratch, self.now)
    }

    /// Takes a turn at once, as if so much time had `passed`. The fuzzer is its wall clock.
    pub fn hurry(&mut self, passed: WallTime, scratch: &mut [u8]) -> Result<()> {
        self.links.listen(WallTime::ZERO, scratch, self.now)?;
        self.take_turn(passed)
    }

    fn take_turn(&mut self, passed: WallTime) -> Result<()> {
        self.links.tend(passed);
        self.pacer.earn(passed, self.now, self.links.frontier);
        for (peer, news) in std::mem::take(&mut self.links.news) {
            match news {
                News::Joined => self.witness.hear(peer, None),
                News::Progress(progress) => self.witness.hear(peer, Some(progress)),
                News::Witnessed(_) => {}
            }
            self.counter.iter_mut().try_for_each(|it| it.hear(peer, &news))?;
        }
        self.witness.answer(&mut self.links)?;
        for (host, socket) in self.links.replication_calls.drain(..) {
            self.backups.serve(host, socket);
        }
        for (peer, socket, testimony) in self.links.peer_calls.drain(..) {
            if let Some(counter) = &mut self.counter {
                counter.answer_peer(peer, socket, testimony);
            }
        }
        if let Some(birth) = self.birth().filter(|_| self.device.is_none()) {
            self.now = birth;
            let place = (self.folder, &self.plan.fabric);
            self.device =
                Some(Device::start(place, (self.id, birth), &self.links, &mut self.diary)?);
        }
        let until = self.next_stop();
        if let Some(device) = &mut self.device {
            if until > self.now {
                device.advance((self.now, until), &mut self.links, &mut self.diary)?;
                self.now = until;
            }
            if let Some(counter) = &mut self.counter {
                counter.check_with_peers(self.plan, device, &self.links);
                counter.serve(self.now, device, &mut self.links)?;
            }
            write_down(&mut device.out, &mut self.diary)?;
            device.send(&mut self.links);
        }
        self.links.flush(self.now);
        self.beat(false)
    }

    /// Leaves the fabric and hangs up on its clients, but goes on keeping other hosts' journals.
    ///
    /// A NIC may have to refuse for good. If its process ended, a healthy NIC that needs an answer
    /// from all its backups would wait for ever.
    fn serve_as_backup_only(mut self, should_stop: &AtomicBool, scratch: &mut [u8]) -> Result<()> {
        self.counter = None;
        self.links.neighbours.clear();
        let pid = std::process::id();
        Pulse { pid, now: self.now, is_backup_only: true, ..Pulse::default() }
            .write(&self.pulse.0)?;
        while !should_stop.load(Ordering::Relaxed) {
            let started_at = Instant::now();
            self.links.listen(LONGEST_NAP, scratch, self.now)?;
            self.links.tend(started_at.elapsed());
            self.links.peer_calls.clear();
            for (host, socket) in self.links.replication_calls.drain(..) {
                self.backups.serve(host, socket);
            }
        }
        Ok(())
    }

    /// When its life begins, if that is known yet. A new fabric starts once all its links are up,
    /// so that the load finds it whole. One that is under way is joined at its own time.
    fn birth(&self) -> Option<Time> {
        let is_complete = self.links.neighbours.iter().all(|it| it.has_ever_joined);
        let is_under_way = self.links.joinings().any(|at| at > Time::ZERO);
        let first_joining = self.links.joinings().min().filter(|_| is_complete || is_under_way)?;
        // An offer that is still open may yet be taken up at an earlier time. To begin at that
        // time, which may be long past, would put outages in the record that never were.
        (first_joining <= self.horizon()).then_some(first_joining)
    }

    /// How far its neighbours let it go. With none, it stands still.
    fn horizon(&self) -> Time {
        let horizon = self.links.neighbours.iter().map(Neighbour::horizon).min();
        horizon.filter(|_| self.links.joinings().next().is_some()).unwrap_or(self.now)
    }

    fn next_stop(&self) -> Time {
        let (limit, step) = (self.horizon().min(self.pacer.limit()), self.plan.timing.step);
        let joinings = self.links.joinings().filter(|&at| at > self.now);
        joinings.fold(limit.next_multiple(step) - step, Time::min)
    }

    /// Writes its pulse, if that is due or there is news.
    fn beat(&mut self, is_last: bool) -> Result<()> {
        let neighbours_up = self.links.joinings().count();
        let pulse = Pulse {
            pid: std::process::id(),
            now: self.now,
            neighbours_up,
            is_serving: neighbours_up > 0 && self.counter.as_ref().is_none_or(Counter::is_serving),
            awaited_backup: self.counter.as_ref().and_then(Counter::awaited_backup),
            unanswered_host: self.counter.as_ref().and_then(Counter::unanswered_host),
            is_backup_only: false,
        };
        let (file, last, written_at) = &mut self.pulse;
        let has_news = Pulse { now: self.now, ..*last } != pulse;
        if has_news || is_last || (pulse != *last && written_at.elapsed() >= PULSE_PERIOD) {
            pulse.write(file)?;
            (*last, *written_at) = (pulse, Instant::now());
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.beat(true)?;
        let Some(device) = self.device else { return Ok(()) };
        write_down(&mut device.finish(self.now), &mut self.diary)?;
        self.diary.sync()
    }
}

/// Parcels are left out: the record has the clients' messages that they carry.
fn write_down(out: &mut Outbox, diary: &mut Diary) -> Result<()> {
    let is_of_parcel = |record: &Record| match record.event {
        Event::Ended { message, .. } => ticket_of(message.id).is_some(),
        Event::Delivered { id, .. } | Event::BackedOff { id, .. } => ticket_of(id).is_some(),
        _ => false,
    };
    let records = out.records.drain(..).filter(|record| !is_of_parcel(record));
    records.for_each(|record| diary.add(Entry::Record(record)));
    diary.flush()
}
