//! The shared buffer's accounts: who may use how much, and when a port must pause its peer.
//!
//! Lossless bytes are charged to the port and priority that they came in on, wherever they are
//! queued. An account fills its reserve, then the shared pool up to its threshold, then its
//! headroom. When the headroom is full, packets are dropped.

mod invariants;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::grid::Lane;
use super::tracked_grid::TrackedGrid;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority};
use crate::settings::SwitchSettings;
use crate::units::Bytes;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Buffer {
    /// The size of the shared pool.
    pool: Bytes,
    /// What is unused of the shared pool.
    free: Bytes,
    /// Everything in the switch, wherever it is charged.
    held: Bytes,
    peak: Bytes,
    accounts: TrackedGrid<Account>,
    /// For each account that is served by link credits: the watchdog's own memory, which it may
    /// fill beyond its headroom. That is on top of `switch.buffer`, like the escape class's.
    watchdog_memory: BTreeMap<Lane, Bytes>,
    /// For each account that has expedited packets: how much they take.
    expedited: BTreeMap<Lane, Bytes>,
    /// What is beyond the limits of queues, but no longer counts as parked in its accounts.
    unparked_early: Bytes,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(align(64))]
struct Account {
    /// In the reserve and the pool.
    ordinary: Bytes,
    /// In the headroom because this account was over its threshold. Any departure lowers it.
    spilled: Bytes,
    /// In the headroom because their queue was at its limit. Only that queue's progress lowers it.
    parked: Bytes,
    /// What the headroom can take.
    headroom: Bytes,
    /// What the watchdog has added to that, out of the pool.
    borrowed: Bytes,
    /// What may be in the headroom without a pause: all the buffer that the escape class has.
    allowance: Bytes,
    /// What the escape class held when routes last changed, and counts against nothing.
    excused: Bytes,
    alpha: f64,
}

impl Buffer {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let settings = &fabric.settings.switch;
        let ports = fabric.topology.ports(id).iter().zip(fabric.headrooms(id));
        let accounts = ports.map(|(port, headroom)| Account {
            headroom,
            alpha: settings.alpha_at(port.cable.rate),
            ..Account::default()
        });
        let mut accounts = TrackedGrid::new(accounts.collect());
        for (port, (allowance, headroom)) in (0..).map(PortId).zip(fabric.escape_buffers(id)) {
            let headroom = allowance + headroom;
            accounts[(port, Priority::ESCAPE)] =
                Account { headroom, allowance, ..Account::default() };
        }
        let pool = settings.buffer - fabric.set_aside(id);
        Self {
            pool,
            free: pool,
            held: Bytes::ZERO,
            peak: Bytes::ZERO,
            accounts,
            watchdog_memory: BTreeMap::new(),
            expedited: BTreeMap::new(),
            unparked_early: Bytes::ZERO,
        }
    }

    pub fn warm(&self, priority: Priority) {
        self.accounts.warm(priority);
    }

    pub fn held(&self) -> Bytes {
        self.held
    }

    pub fn peak(&self) -> Bytes {
        self.peak
    }

    /// Finds room for a lossless packet, if there is any.
    #[inline(always)]
    pub fn admit(&mut self, ingress: Lane, size: Bytes, settings: &SwitchSettings) -> bool {
        let account = &mut self.accounts[ingress];
        let in_pool = account.in_pool(settings);
        let wanted = (account.ordinary + size).saturating_sub(settings.reserve);
        let fits =
            wanted <= account.threshold(self.free, settings) && wanted - in_pool <= self.free;
        if fits && ingress.1 != Priority::ESCAPE {
            account.ordinary += size;
            self.free -= wanted - in_pool;
        } else if account.has_headroom_for(size, || lookup(&self.watchdog_memory, ingress)) {
            account.spilled += size;
        } else {
            return false;
        }
        self.hold(size);
        true
    }

    /// Finds room in the headroom for a lossless packet whose queue is at its limit.
    pub fn park(&mut self, ingress: Lane, size: Bytes) -> bool {
        let account = &mut self.accounts[ingress];
        let fits = account.has_headroom_for(size, || lookup(&self.watchdog_memory, ingress));
        if fits {
            account.parked += size;
            self.hold(size);
        }
        fits
    }

    /// Charges a parked packet like any other, now that it is within its queue's limit.
    pub fn unpark(&mut self, ingress: Lane, size: Bytes, settings: &SwitchSettings) {
        let still_parked = self.accounts[ingress].parked.min(size);
        self.unparked_early -= size - still_parked;
        if still_parked == Bytes::ZERO {
            return;
        }
        let size = still_parked;
        self.accounts[ingress].parked -= size;
        self.held -= size;
        let fits = self.admit(ingress, size, settings);
        assert!(fits, "the headroom that it left can take it back");
    }

    /// Frees a lossless packet's room, the headroom first.
    #[inline(always)]
    pub fn release(&mut self, ingress: Lane, size: Bytes, settings: &SwitchSettings) {
        let account = self.accounts.occupied(ingress);
        let in_pool = account.in_pool(settings);
        let from_headroom = account.spilled.min(size);
        account.spilled -= from_headroom;
        account.excused = account.excused.min(account.spilled);
        account.ordinary -= size - from_headroom;
        self.free += in_pool - account.in_pool(settings);
        self.held -= size;
    }

    /// Finds room in the pool for a lossy packet whose queue already holds `queued`.
    pub fn admit_lossy(&mut self, queued: Bytes, size: Bytes, settings: &SwitchSettings) -> bool {
        let fits = size <= self.free && queued + size <= self.free.scaled(settings.lossy_alpha);
        if fits {
            self.free -= size;
            self.hold(size);
        }
        fits
    }

    pub fn release_lossy(&mut self, size: Bytes) {
        self.free += size;
        self.held -= size;
    }

    /// All that an account holds.
    pub fn charged_to(&self, ingress: Lane) -> Bytes {
        let account = &self.accounts[ingress];
        account.ordinary + account.spilled + account.parked
    }

    /// Makes sure that a paused port's headroom can take `more`, borrowing what it lacks from the
    /// pool if that is no more than one of so many `shares` of what is free. What it had borrowed
    /// and no longer needs goes back, so nothing may be on its way in.
    pub fn lend(&mut self, ingress: Lane, more: Bytes, shares: u64) -> bool {
        let account = &mut self.accounts[ingress];
        let own = account.headroom + account.excused + lookup(&self.watchdog_memory, ingress);
        let needed = (account.spilled + account.parked + more).saturating_sub(own);
        let is_affordable = needed.saturating_sub(account.borrowed) * shares <= self.free;
        if is_affordable {
            self.free = self.free + account.borrowed - needed;
            account.borrowed = needed;
        }
        is_affordable
    }

    /// Prepares a paused account for a link credit: it may use the watchdog's `memory`, and what it
    /// has borrowed and no longer fills goes back to the pool. Nothing may be on its way in.
    pub fn begin_credits(&mut self, ingress: Lane, memory: Bytes) {
        self.watchdog_memory.insert(ingress, memory);
        self.unpark_early(ingress);
        let account = &mut self.accounts[ingress];
        let filled = account.spilled.saturating_sub(account.headroom + account.excused);
        let unused = account.borrowed.saturating_sub(filled);
        account.borrowed -= unused;
        self.free += unused;
    }

    /// How much more a paused account can take without the pool.
    pub fn free_headroom(&self, ingress: Lane) -> Bytes {
        let account = &self.accounts[ingress];
        let most = account.most_in_headroom() + lookup(&self.watchdog_memory, ingress);
        most - (account.spilled + account.parked)
    }

    /// Lets any departure free the headroom that an account's parked packets take. Otherwise
    /// expediting its oldest packets, which are not the parked ones, would make no room for it.
    pub fn unpark_early(&mut self, ingress: Lane) {
        let account = &mut self.accounts[ingress];
        let parked = std::mem::take(&mut account.parked);
        account.spilled += parked;
        self.unparked_early += parked;
    }

    /// What an account's expedited packets take.
    pub fn expedited(&self, ingress: Lane) -> Bytes {
        lookup(&self.expedited, ingress)
    }

    /// What an account holds besides its expedited packets.
    pub fn unexpedited(&self, ingress: Lane) -> Bytes {
        self.charged_to(ingress) - self.expedited(ingress)
    }

    pub fn add_expedited(&mut self, ingress: Lane, size: Bytes) {
        *self.expedited.entry(ingress).or_default() += size;
    }

    pub fn remove_expedited(&mut self, ingress: Lane, size: Bytes) {
        let rest = self.expedited(ingress) - size;
        if rest == Bytes::ZERO {
            self.expedited.remove(&ingress);
        } else {
            self.expedited.insert(ingress, rest);
        }
    }

    /// Sets aside what the escape class holds from `port`, in a second buffer of the same size.
    pub fn excuse_escapes(&mut self, port: PortId) {
        let account = &mut self.accounts[(port, Priority::ESCAPE)];
        account.excused = account.spilled.min(account.headroom);
    }

    /// Whether an account has borrowed since it last resumed its peer by itself.
    pub fn is_in_debt(&self, ingress: Lane) -> bool {
        self.accounts[ingress].borrowed > Bytes::ZERO
    }

    /// Takes back the loan of a port that may resume. Its own headroom covers whatever comes next.
    pub fn repay(&mut self, ingress: Lane) {
        self.free += std::mem::take(&mut self.accounts[ingress].borrowed);
        self.watchdog_memory.remove(&ingress);
    }

    /// XOFF.
    #[inline(always)]
    pub fn must_pause(&self, ingress: Lane, settings: &SwitchSettings) -> bool {
        let account = &self.accounts[ingress];
        let in_pool = account.in_pool(settings);
        account.uses_headroom()
            || (in_pool > Bytes::ZERO && in_pool >= account.threshold(self.free, settings))
    }

    /// XON. The headroom must be empty, or it could not take a whole pause's worth again.
    pub fn may_resume(&self, ingress: Lane, settings: &SwitchSettings) -> bool {
        let account = &self.accounts[ingress];
        let in_pool = account.in_pool(settings);
        !account.uses_headroom()
            && (in_pool == Bytes::ZERO
                || in_pool + settings.resume_gap <= account.threshold(self.free, settings))
    }

    fn hold(&mut self, size: Bytes) {
        self.held += size;
        self.peak = self.peak.max(self.held);
    }
}

impl Account {
    fn in_pool(&self, settings: &SwitchSettings) -> Bytes {
        self.ordinary.saturating_sub(settings.reserve)
    }

    fn threshold(&self, free: Bytes, settings: &SwitchSettings) -> Bytes {
        settings.pause_threshold.unwrap_or_else(|| free.scaled(self.alpha))
    }

    #[inline(always)]
    fn uses_headroom(&self) -> bool {
        self.spilled + self.parked > self.allowance + self.excused
    }

    fn most_in_headroom(&self) -> Bytes {
        self.headroom + self.borrowed + self.excused
    }

    /// The watchdog's memory is looked up only when the headroom is full, which is rare.
    #[inline(always)]
    fn has_headroom_for(&self, size: Bytes, watchdog_memory: impl FnOnce() -> Bytes) -> bool {
        let wanted = self.spilled + self.parked + size;
        wanted <= self.most_in_headroom() || wanted <= self.most_in_headroom() + watchdog_memory()
    }
}

fn lookup(sizes: &BTreeMap<Lane, Bytes>, account: Lane) -> Bytes {
    sizes.get(&account).copied().unwrap_or_default()
}
