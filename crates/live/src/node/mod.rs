//! One node's process: an event loop that polls its sockets and advances its clock.
//!
//! Nodes synchronise conservatively (Chandy-Misra). A node simulates a step of time once the wall
//! clock allows it (`pacer`) and every connected `neighbour` has said that no more frames will
//! arrive within that step. So the model runs exactly as in a measuring run, whatever the machines
//! and their network do. A neighbour that disconnects or falls silent is no longer waited for, and
//! its cables go down (`links`, `device`). One that is only busy does not fall silent (`heartbeat`).
//!
//! On several machines, a node first learns the fabric's id (`founding`).
//! The `acceptor` holds each incoming connection until it has shown its `credentials`. A host also
//! runs a messaging endpoint for its clients, which the `nic_adapter` connects to the model's NIC.
//! A few other nodes keep copies of the endpoint's journal (`backups`, `former_backups`), and the host's `leaves` store
//! how far that journal has got, to detect a disk that was rolled back (`rollback_guard`). A
//! restarted host also compares its journal with the other hosts' (`peer_check`), and tells its
//! operator if it cannot prove that the journal is the latest (`rollback_warning`). What has
//! become of the scenario's messages is copied to the nodes near each host (`outcomes`).

mod acceptor;
mod backups;
mod credentials;
mod device;
mod former_backups;
mod founding;
mod heartbeat;
mod leaf_cache;
mod leaves;
mod links;
mod neighbour;
mod nic_adapter;
mod outcomes;
mod pacer;
mod peer_check;
mod rollback_guard;
mod rollback_warning;
mod syncer;
mod wire;
mod work_requests;

use std::collections::BTreeMap;
use std::fs::File;
use std::panic::{catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration as WallTime, Instant};

use anyhow::{Result, bail};
use fabric_model::ids::NodeId;

use fabric_model::record::{Event, Record};
use fabric_model::schemes::plugin;
use fabric_model::units::Time;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::bookmarks::Bookmarks;
use crate::event_log::{Entry, EventLog};
use crate::folder::Folder;
use crate::plan::Plan;
use crate::status::StatusReport;
use backups::Backups;
use credentials::Key;
use device::Device;
pub use founding::learn_id;
use links::{LinkEvent, Links};
use neighbour::Neighbour;
use nic_adapter::NicAdapter;
use outcomes::Outcomes;
use pacer::Pacer;
use rollback_guard::RollbackGuard;
use syncer::Syncer;
use wire::Message;
use work_requests::datagram_id_of;

/// A node sleeps no longer than this, so that clients, timeouts and signals are served in time.
const MAX_SLEEP: WallTime = WallTime::from_millis(50);
const STATUS_PERIOD: WallTime = WallTime::from_millis(250);
/// A new fabric's clock may be this far ahead of what a NIC's own age and the pace account for.
const MAX_HEAD_START: WallTime = WallTime::from_secs(1);
/// A NIC that has wrongly started from time zero hears the fabric's true time before its own clock
/// has run for this long.
const TIME_TO_HEAR_OF_FABRIC: WallTime = WallTime::from_secs(4);
/// A NIC with a load leaps at once by at most this share of the time after which a message fails.
const MAX_LEAP_SHARE: f64 = 0.125;
const READ_BUFFER_BYTES: usize = 1 << 20;

#[doc(hidden)]
pub struct Process<'a> {
    folder: &'a Folder,
    plan: &'a Plan,
    id: NodeId,
    /// The node has simulated everything before this time, which is a whole number of steps.
    now: Time,
    /// The modelled switch or NIC, once the node knows the simulated time at which it starts.
    device: Option<Device<'a>>,
    /// When the node switched its device on, if it did so at time zero.
    started_from_zero_at: Option<Instant>,
    /// Whether the event log shows that an earlier process switched the device on.
    was_switched_on: bool,
    links: Links<'a>,
    pacer: Pacer,
    /// The build of the program, which the record names.
    build: &'a str,
    rollback_guard: RollbackGuard,
    backups: Backups<'a>,
    nic_adapter: Option<NicAdapter<'a>>,
    event_log: EventLog,
    outcomes: Outcomes<'a>,
    /// If the machine's folder may have yet to say that the fabric has got past its start, the waking
    /// time from which this node's clock shows that.
    may_mark_under_way_at: Option<WallTime>,
    /// Whether a NIC whose load is running holds its clock, because it may have been replaced.
    is_load_in_doubt: bool,
    /// Whether it knows that an upgrade has left the rest of the load out.
    is_load_left_out: bool,
    status_report: (File, StatusReport, Instant),
}

/// Runs node `id` of the fabric in `folder`, until `should_stop` is set. `build` names the program.
pub fn serve(folder: &Folder, id: NodeId, build: &str, should_stop: &AtomicBool) -> Result<()> {
    let ended = catch_unwind(|| serve_until_stopped(folder, id, build, should_stop));
    ended.unwrap_or_else(|panic| match panic.downcast_ref::<String>() {
        // A plug-in's failure unwinds without a word. Any other panic is in the log already.
        Some(problem) if problem.starts_with(plugin::FAILURE) => {
            folder.mark_plugin_failed()?;
            bail!(
                "{problem}. To keep the fabric's messages, correct the law, run `live down`, and \
                 repeat `live up` with the same options"
            )
        }
        _ => resume_unwind(panic),
    })
}

fn serve_until_stopped(
    folder: &Folder,
    id: NodeId,
    build: &str,
    should_stop: &AtomicBool,
) -> Result<()> {
    // It must outlive the terminal that started it. One that is run by hand cannot, and need not.
    _ = rustix::process::setsid();
    // A backup holds a few files open for each host that it serves.
    let open_files = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: open_files.maximum, ..open_files });
    let mut plan = Plan::read(folder, build)?;
    plan.ensure_can_start()?;
    // The claim lasts until the process ends, so a node never reads as down before it has logged why.
    std::mem::forget(folder.claim(plan.local_node(&id.to_string())?)?);
    founding::agree_on_id(folder, &mut plan, id, should_stop)?;
    if !plan.is_id_agreed {
        return Ok(());
    }
    let mut process = Process::open(folder, &plan, id, build)?;
    process.links.start_heartbeat()?;
    let (sync_event_log, status_report) =
        (process.event_log.syncing(&folder.node(id))?, StatusReport::file(folder, id)?);
    let sync = move || sync_event_log().and_then(|()| status_report.sync_data());
    // The silence is longer on crowded machines, whose disks are busier too.
    let syncer = Syncer::start(sync, plan.timing.silence)?;
    let (mut scratch, mut last_turn) = (vec![0; READ_BUFFER_BYTES], Instant::now());
    loop {
        process.wait(&mut scratch)?;
        let has_lost_a_link = process.links.neighbours.iter().any(|it| it.has_dropped);
        if should_stop.load(Ordering::Relaxed) || (has_lost_a_link && folder.is_shutting_down()) {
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
    use fabric_messaging::Error::{Behind, RolledBack};
    matches!(error.downcast_ref(), Some(Behind { .. } | RolledBack { .. }))
}

impl<'a> Process<'a> {
    pub fn open(folder: &'a Folder, plan: &'a Plan, id: NodeId, build: &'a str) -> Result<Self> {
        let dir = folder.make_node_dir(id)?;
        let rollback_guard = RollbackGuard::open(&dir, plan, id)?;
        let key = Key::of(plan);
        plan.stamp_node_dir(&dir)?;
        let mut outcomes = Outcomes::new(plan, id, folder.is_replacement(id));
        let (mut last_entry_at, mut was_switched_on) = (Time::ZERO, false);
        let mut bookmarks = BTreeMap::<NodeId, Bookmarks>::new();
        let event_log = EventLog::open(&dir, |entry| {
            last_entry_at = last_entry_at.max(entry.at());
            was_switched_on |= matches!(entry, Entry::Started { .. });
            match entry {
                Entry::Record(record) | Entry::Copy(record) => _ = outcomes.keep(&record),
                Entry::Bookmark { peer, bookmark } => {
                    bookmarks.entry(peer).or_default().add(bookmark)
                }
                _ => {}
            }
        })?;
        let is_host = plan.fabric.topology.is_host(id);
        let nic_adapter = is_host.then(|| NicAdapter::open(folder, plan, id, key)).transpose()?;
        let last_reported = StatusReport::read(folder, id).unwrap_or_default().now;
        let journal_time = nic_adapter.as_ref().map_or(Time::ZERO, NicAdapter::latest_time);
        let after_last_entry = match last_entry_at.max(journal_time) {
            Time::ZERO => Time::ZERO,
            time => time.next_multiple(plan.timing.step),
        };
        let now = last_reported.max(after_last_entry);
        let mut links = Links::open(folder, plan, id, key, now)?;
        for neighbour in &mut links.neighbours {
            neighbour.bookmarks = bookmarks.remove(&neighbour.id).unwrap_or_default();
        }
        let process = Self {
            folder,
            plan,
            id,
            now,
            device: None,
            started_from_zero_at: None,
            was_switched_on,
            links,
            pacer: Pacer::new(plan.timing, now),
            build,
            rollback_guard,
            backups: Backups::new(&dir, plan, id),
            nic_adapter,
            event_log,
            outcomes,
            may_mark_under_way_at: plan
                .can_load_be_taken_over()
                .then(|| founding::time_to_join(plan)),
            is_load_in_doubt: false,
            is_load_left_out: folder.is_load_left_out(),
            status_report: (
                StatusReport::file(folder, id)?,
                StatusReport::default(),
                Instant::now(),
            ),
        };
        [dir, folder.path("nodes")].iter().try_for_each(|dir| fabric_durable::sync(dir))?;
        Ok(process)
    }

    /// While the wall clock holds it back it sleeps through its sockets, so that a switch wakes
    /// once a step and not once for each neighbour.
    fn wait(&mut self, scratch: &mut [u8]) -> Result<()> {
        let (next, longest) = (self.now + self.plan.timing.step, self.links.heartbeat());
        let longest = longest.min(MAX_SLEEP);
        let sleep_time = self.pacer.wait_for(next).min(longest);
        let is_held = self.device.is_none() || self.is_load_in_doubt;
        let is_blocked = sleep_time.is_zero() && (is_held || self.safe_time() < next);
        std::thread::sleep(sleep_time);
        self.links.listen(if is_blocked { longest } else { WallTime::ZERO }, scratch, self.now)
    }

    /// Takes a turn at once, as if so much time had `passed`. The fuzzer is its wall clock.
    pub fn take_turn_now(&mut self, passed: WallTime, scratch: &mut [u8]) -> Result<()> {
        self.links.listen(WallTime::ZERO, scratch, self.now)?;
        self.take_turn(passed)
    }

    fn take_turn(&mut self, passed: WallTime) -> Result<()> {
        self.links.maintain(passed);
        self.pacer.accrue(passed, self.now, self.links.frontier);
        self.heed_frontier();
        self.handle_link_events()?;
        for (host, socket) in self.links.replication_calls.drain(..) {
            self.backups.serve(host, socket);
        }
        for (peer, socket, evidence) in self.links.peer_calls.drain(..) {
            if let Some(nic_adapter) = &mut self.nic_adapter {
                nic_adapter.answer_peer(peer, socket, evidence);
            }
        }
        let forgotten = self.outcomes.take_latest_forgotten();
        let may_have_forgotten = self.settle_doubt_about_load() || forgotten.is_some();
        if self.has_started_too_early() || (may_have_forgotten && self.device.is_some()) {
            self.switch_off();
        }
        if self.has_lost_way_out() {
            self.log_last_records()?;
            self.switch_off();
        }
        if let Some(time) = forgotten {
            self.links.leap_to(time.next_multiple(self.plan.timing.step));
        }
        if self.device.is_none()
            && (self.nic_adapter.is_none() || self.outcomes.has_caught_up(&self.links))
            && let Some(start_time) = self.start_time()
        {
            self.switch_on(start_time)?;
        }
        self.resume_load_if_known()?;
        self.update_markers()?;
        let is_catching_up = self.links.is_catching_up(self.now);
        let until = if is_catching_up { self.next_stop_in_leap() } else { self.next_stop() };
        if let Some(device) = &mut self.device {
            if until > self.now && !self.is_load_in_doubt {
                if is_catching_up {
                    device.renew_deadlines(self.now);
                }
                device.advance((self.now, until), &mut self.links, &mut self.event_log)?;
                self.now = until;
                while !device.awaits_history
                    && let Some(id) = self.outcomes.take_failed_incoming(until)
                {
                    device.learn_failure(until, id);
                }
            }
            if let Some(nic_adapter) = &mut self.nic_adapter {
                if is_catching_up {
                    nic_adapter.handle_clock_leap();
                }
                nic_adapter.check_with_peers(self.plan, device, &self.links)?;
                nic_adapter.serve(self.plan, self.now, device, &mut self.links)?;
            }
            log_records(device.take_records(), &mut self.event_log, &mut self.outcomes)?;
            self.outcomes.share(&mut self.links);
            device.send(&mut self.links);
        } else if let Some(nic_adapter) = &mut self.nic_adapter {
            if self.links.neighbours.is_empty() {
                nic_adapter.serve_without_cables(self.now)?;
            } else {
                nic_adapter.idle();
            }
        }
        // A journal that came from a backup may be later than the clock. The NIC does not serve
        // until the clock has passed it.
        let journal_time = self.nic_adapter.as_ref().map(NicAdapter::latest_time);
        if let Some(time) = journal_time.filter(|&time| time > self.now) {
            self.links.leap_to(time.next_multiple(self.plan.timing.step));
        }
        self.links.flush(self.now);
        self.write_status(false)
    }

    /// Takes in what the neighbours have said, other than frames and clocks, and answers them.
    fn handle_link_events(&mut self) -> Result<()> {
        let mut joined = Vec::new();
        for (peer, event) in std::mem::take(&mut self.links.events) {
            match event {
                LinkEvent::LoadLeftOut => self.leave_load_out()?,
                LinkEvent::Joined(ref bookmarks) => {
                    if let Some(neighbour) = self.links.neighbour(peer)
                        && self.is_load_left_out
                    {
                        neighbour.send_message(&Message::LoadLeftOut);
                    }
                    joined.push(peer);
                    self.rollback_guard.handle_report(peer, None);
                    self.outcomes.handle_join(peer, bookmarks, self.links.uptime);
                }
                LinkEvent::Bookmark(bookmark) => {
                    if let Some(neighbour) = self.links.neighbour(peer) {
                        neighbour.bookmarks.add(bookmark);
                        self.event_log.add(Entry::Bookmark { peer, bookmark });
                    }
                }
                LinkEvent::Relaying(is_so) => self.outcomes.handle_relaying(peer, is_so),
                LinkEvent::Outcomes { ref records, ref unheard } => {
                    let copies = (&records[..], unheard.as_deref());
                    self.outcomes.handle_copies(peer, copies, &mut self.event_log)
                }
                LinkEvent::Progress(progress) => {
                    self.rollback_guard.handle_report(peer, Some(progress))
                }
                LinkEvent::Vouch(is_sure) => self.rollback_guard.handle_vouch(peer, is_sure),
                LinkEvent::LeafProgress(_) | LinkEvent::Pong(_) => {}
            }
            if let Some(nic_adapter) = &mut self.nic_adapter {
                nic_adapter.handle_link_event(peer, &event);
            }
        }
        self.withdraw_outrun_words(&joined);
        self.rollback_guard.answer(&mut self.links)?;
        self.event_log.flush()?;
        self.outcomes.share(&mut self.links);
        Ok(())
    }

    /// Each machine's upgrade sees only its own event logs, so what one has found is passed on to all nodes.
    /// A NIC that has taken up its load already starts again without it.
    fn leave_load_out(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.is_load_left_out, true) {
            return Ok(());
        }
        self.folder.mark_load_left_out()?;
        self.links.neighbours.iter_mut().for_each(|it| it.send_message(&Message::LoadLeftOut));
        if self.nic_adapter.is_some() && self.device.as_ref().is_some_and(|it| !it.awaits_history) {
            self.switch_off();
        }
        Ok(())
    }

    fn switch_on(&mut self, now: Time) -> Result<()> {
        // Empty disks and a clock at zero do not show that a NIC is its host's first. Only the marker does.
        let has_run_before = self.nic_adapter.is_some()
            && (!self.folder.take_unstarted_marker(self.id)?
                || self.outcomes.has_any_own()
                || self.unheard_keeper().is_some());
        self.now = now;
        self.event_log.add(Entry::Started {
            at: now,
            fabric_id: self.plan.id,
            build: self.build.to_owned(),
        });
        self.started_from_zero_at = (now == Time::ZERO).then(Instant::now);
        let (place, start) = ((self.folder, &self.plan.fabric), (self.id, now));
        let device = Device::start(place, start, has_run_before, &self.links, &mut self.event_log)?;
        self.device = Some(device);
        Ok(())
    }

    /// Whether the load is running, although a replacement for this machine could not learn what it does.
    fn has_lost_way_out(&self) -> bool {
        let (Some(device), Some(nic_adapter)) = (&self.device, &self.nic_adapter) else {
            return false;
        };
        !device.awaits_history
            && !self.is_load_in_doubt
            && self
                .outcomes
                .unreached_keeper(&self.links)
                .is_some_and(|id| !nic_adapter.is_gone(id))
    }

    /// A node that may know more of this host's load than the NIC does, or that must be told what becomes of
    /// it, and that is not gone for good.
    /// The host itself stands for its predecessor on a machine that was replaced, and comes last.
    fn unheard_keeper(&self) -> Option<NodeId> {
        let nic_adapter = self.nic_adapter.as_ref()?;
        let keepers = self.outcomes.unheard_keepers(self.id).into_iter();
        let keepers = keepers.chain(self.outcomes.unreached_keeper(&self.links));
        keepers.filter(|&id| !nic_adapter.is_gone(id)).min_by_key(|&id| id == self.id)
    }

    /// The node for which a restarted NIC's load waits.
    fn awaited_keeper(&self) -> Option<NodeId> {
        self.device.as_ref().filter(|it| it.awaits_history).and_then(|_| self.unheard_keeper())
    }

    /// A NIC that may have been replaced goes on only when its leaves have told it all again. Returns
    /// whether they have, and a keeper is unheard. It must then wait as one that has restarted does.
    fn settle_doubt_about_load(&mut self) -> bool {
        self.is_load_in_doubt |= self.outcomes.forget_if_alone(&self.links);
        self.is_load_in_doubt &= self.nic_adapter.is_some()
            && self.device.as_ref().is_some_and(|device| !device.awaits_history);
        let is_settled = self.is_load_in_doubt && self.outcomes.has_caught_up(&self.links);
        self.is_load_in_doubt &= !is_settled;
        is_settled && self.unheard_keeper().is_some()
    }

    fn resume_load_if_known(&mut self) -> Result<()> {
        let is_known = self.awaited_keeper().is_none();
        match self.device.as_mut().filter(|it| it.awaits_history && is_known) {
            Some(device) => device.resume_load(self.folder, self.now, &mut self.event_log),
            None => Ok(()),
        }
    }

    /// Keeps the folder's markers true, and notices if an operator has said that a NIC's predecessor
    /// is gone.
    fn update_markers(&mut self) -> Result<()> {
        let is_due = |at: &mut WallTime| self.links.uptime >= *at && self.links.is_past_start();
        if self.may_mark_under_way_at.take_if(is_due).is_some() {
            self.folder.mark_under_way()?;
        }
        if self.outcomes.is_replacement && self.awaited_keeper() == Some(self.id) {
            self.outcomes.is_replacement = self.folder.is_replacement(self.id);
        }
        Ok(())
    }

    /// Lets the latest time that any node has reached bear on what NICs have said of their histories.
    fn heed_frontier(&mut self) {
        if self.nic_adapter.is_none() && (self.is_fabric_older() || self.is_outrun_at_start()) {
            self.rollback_guard.handle_early_start();
        }
        // A NIC repeats its word from half the lag at which a leaf withdraws it, so that the last one stands.
        let is_behind = self.links.frontier > self.now + self.plan.timing.max_skew();
        if let Some(nic_adapter) = self.nic_adapter.as_mut().filter(|_| is_behind) {
            nic_adapter.vouch_again();
        }
    }

    /// A NIC's word on its history rests on the fabric's time as it knows it. So a leaf withdraws the word of any
    /// host that has yet to reach the true time, and a NIC that lives to learn that time gives its word again.
    /// The hosts that have just `joined` may be successors, whose clocks say nothing of an earlier word.
    fn withdraw_outrun_words(&mut self, joined: &[NodeId]) {
        let (frontier, lag) = (self.links.frontier, self.plan.timing.max_skew() * 2);
        let is_outrun = |clock: Time| frontier > clock + lag;
        if !is_outrun(self.now) {
            return;
        }
        for neighbour in &self.links.neighbours {
            let is_same_process =
                neighbour.joined_at().is_some() && !joined.contains(&neighbour.id);
            if !is_same_process || is_outrun(neighbour.safe_time()) {
                self.rollback_guard.handle_vouch(neighbour.id, false);
            }
        }
    }

    /// A NIC and a leaf that both have empty disks meet at time zero, as in a new fabric. Returns
    /// whether this NIC did so, and has since learnt that it replaces another or that the fabric is
    /// older than it is. It then joins again, at the true time.
    fn has_started_too_early(&self) -> bool {
        let (Some(_), Some(device), Some(nic_adapter)) =
            (self.started_from_zero_at, &self.device, &self.nic_adapter)
        else {
            return false;
        };
        let young = self.plan.timing.in_simulated_time(TIME_TO_HEAR_OF_FABRIC)
            + self.plan.timing.max_skew();
        (self.is_fabric_older() && self.now.elapsed() <= young)
            || (nic_adapter.has_predecessor() && !device.has_restarted)
    }

    /// Whether this node has started from time zero, and another's clock is further on than that allows.
    fn is_fabric_older(&self) -> bool {
        self.started_from_zero_at.is_some_and(|started_at| {
            let own_age = self.plan.timing.in_simulated_time(started_at.elapsed() + MAX_HEAD_START);
            self.links.frontier.elapsed() > own_age + self.plan.timing.max_skew()
        })
    }

    /// Whether this node's clock has yet to get past the start, and another's is far beyond it. That shows an
    /// older fabric however long this node has been held at the start.
    fn is_outrun_at_start(&self) -> bool {
        self.started_from_zero_at.is_some()
            && self.now.elapsed() <= self.plan.timing.max_skew()
            && self.links.frontier.elapsed() > self.plan.timing.max_skew() * 2
    }

    /// Drops the NIC's device and its links, so that it joins again as one that has restarted.
    fn switch_off(&mut self) {
        (self.device, self.started_from_zero_at) = (None, None);
        self.links.neighbours.iter_mut().for_each(Neighbour::hang_up);
        self.now = self.now.max(self.links.frontier);
        if let Some(nic_adapter) = &mut self.nic_adapter {
            nic_adapter.handle_device_reset(self.now);
        }
    }

    /// Leaves the fabric and hangs up on its clients, but goes on keeping other hosts' journals and
    /// answering their calls.
    ///
    /// A NIC may have to refuse for good. If its process ended, a healthy NIC that needs an answer
    /// from all its backups would wait for ever.
    fn serve_as_backup_only(mut self, should_stop: &AtomicBool, scratch: &mut [u8]) -> Result<()> {
        let witness = self.nic_adapter.take().map(NicAdapter::into_witness);
        self.links.neighbours.clear();
        let pid = std::process::id();
        StatusReport { pid, now: self.now, is_backup_only: true, ..StatusReport::default() }
            .write(&self.status_report.0)?;
        while !should_stop.load(Ordering::Relaxed) {
            let started_at = Instant::now();
            self.links.listen(MAX_SLEEP, scratch, self.now)?;
            self.links.maintain(started_at.elapsed());
            for (peer, socket, _) in self.links.peer_calls.drain(..) {
                if let Some(witness) = &witness {
                    peer_check::answer(socket, witness.evidence_about(peer.0));
                }
            }
            for (host, socket) in self.links.replication_calls.drain(..) {
                self.backups.serve(host, socket);
            }
        }
        Ok(())
    }

    /// Returns the simulated time at which the device starts, if that is known yet. A new fabric
    /// starts once all its links are up, so that the load finds it whole. A fabric that is already
    /// running is joined at its present time.
    fn start_time(&self) -> Option<Time> {
        let is_complete = self.links.neighbours.iter().all(|it| it.has_ever_joined)
            && self.unheard_keeper().is_none_or(|id| id == self.id);
        let is_under_way = self.was_switched_on
            || self.links.join_times().any(|at| at > Time::ZERO)
            || self.links.is_past_start();
        let first_join_time =
            self.links.join_times().min().filter(|_| is_complete || is_under_way)?;
        // An offer that is still open may yet be taken up at an earlier time. To begin at that
        // time, which may be long past, would put outages in the record that never were.
        (first_join_time <= self.safe_time()).then_some(first_join_time)
    }

    /// Returns the time up to which no neighbour can send an earlier frame. A node with no
    /// connected neighbour does not advance.
    fn safe_time(&self) -> Time {
        let safe_time = self.links.neighbours.iter().map(Neighbour::safe_time).min();
        safe_time.filter(|_| self.links.join_times().next().is_some()).unwrap_or(self.now)
    }

    fn next_stop(&self) -> Time {
        let (limit, step) = (self.safe_time().min(self.pacer.limit()), self.plan.timing.step);
        let join_times = self.links.join_times().filter(|&at| at > self.now);
        join_times.fold(limit.next_multiple(step) - step, Time::min)
    }

    /// Time that the rest of the fabric has left far behind must not make the load's messages fail. A NIC
    /// therefore crosses it in parts, and gives them their whole time again before each.
    fn next_stop_in_leap(&self) -> Time {
        if self.nic_adapter.is_none() || !self.plan.has_load {
            return self.next_stop();
        }
        let part = self.plan.fabric.settings.earliest_give_up().scaled(MAX_LEAP_SHARE);
        self.next_stop().min((self.now + part).next_multiple(self.plan.timing.step))
    }

    /// Writes the status report, if one is due or if anything but the clock has changed.
    fn write_status(&mut self, is_last: bool) -> Result<()> {
        let neighbours_up = self.links.join_times().count();
        let status_report = StatusReport {
            pid: std::process::id(),
            now: self.now,
            neighbours_up,
            is_serving: self.links.neighbours.is_empty()
                || neighbours_up > 0
                    && self.nic_adapter.as_ref().is_none_or(NicAdapter::is_serving),
            awaited_backup: self.nic_adapter.as_ref().and_then(NicAdapter::awaited_backup),
            unanswered_host: self.nic_adapter.as_ref().and_then(NicAdapter::unanswered_host),
            awaited_keeper: self.awaited_keeper(),
            is_backup_only: false,
        };
        let (file, last, written_at) = &mut self.status_report;
        let has_changed = StatusReport { now: self.now, ..*last } != status_report;
        if has_changed
            || is_last
            || (status_report != *last && written_at.elapsed() >= STATUS_PERIOD)
        {
            status_report.write(file)?;
            (*last, *written_at) = (status_report, Instant::now());
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.write_status(true)?;
        self.log_last_records()
    }

    /// Takes the device away, and logs its totals and its unfinished messages.
    fn log_last_records(&mut self) -> Result<()> {
        let Some(mut device) = self.device.take() else { return Ok(()) };
        // This sends nothing any more, but gives a row to each message that is not known to have ended.
        if device.awaits_history {
            device.resume_load(self.folder, self.now, &mut self.event_log)?;
        }
        let mut records = device.finish(self.now);
        // Each shutdown lists the whole of the load that is still to come, and most of that has not changed.
        let listed = EventLog::unsent_messages(&self.folder.node(self.id))?;
        records.retain(|record| match &record.event {
            event @ Event::Ended { message, .. } => listed.get(&message.id) != Some(event),
            _ => true,
        });
        log_records(records, &mut self.event_log, &mut self.outcomes)?;
        self.event_log.sync()
    }
}

/// Moves the model's records to the event log. Those about datagrams are left out, because the
/// run's record has rows for the clients' messages that they carry. So are the traces of QPs, which
/// would grow the log with every round trip.
fn log_records(
    records: Vec<Record>,
    event_log: &mut EventLog,
    outcomes: &mut Outcomes<'_>,
) -> Result<()> {
    let is_left_out = |record: &Record| match record.event {
        Event::Ended { message, .. } => datagram_id_of(message.id).is_some(),
        Event::Delivered { id, .. } | Event::BackedOff { id, .. } => datagram_id_of(id).is_some(),
        Event::QpTraced { .. } => true,
        _ => false,
    };
    for record in records.into_iter().filter(|record| !is_left_out(record)) {
        outcomes.keep(&record);
        event_log.add(Entry::Record(record));
    }
    event_log.flush()
}
