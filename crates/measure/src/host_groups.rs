//! Splits the messages of flow files into groups that have no host in common.
//!
//! A flow file need not have tags, and then nothing in it says which flows belong together. Flows
//! between other hosts must not improve the figures of congested ones, so each connected component
//! of the graph of communicating hosts is measured on its own.
//!
//! A flow that meets no other at either of its hosts affects none. So it joins only hosts that have
//! nothing but such flows, and cannot pool a congested group with another. Likewise, a flow that meets
//! only other tags cannot pool the groups in which flows of its own tag meet.

use fabric_records::{Error, LoadKind, MessageRow, NodeNames, Records, Summary};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Backgrounds, Loads};

/// The groups of hosts that exchange the messages of flow files. A group is named by its
/// lowest-numbered host.
pub struct HostGroups<'a> {
    by_tag: FxHashMap<&'a str, Components>,
    of_all_tags: Components,
    /// What the run calls its nodes.
    pub names: NodeNames,
}

impl<'a> HostGroups<'a> {
    /// Finds the groups among a run's messages.
    pub fn of(
        summary: &'a Summary,
        records: &Records,
        backgrounds: &Backgrounds,
    ) -> Result<Self, Error> {
        let flows = summary.loads.iter().filter(|load| load.kind == LoadKind::Flows);
        let tags = Vec::from_iter(flows.map(|it| &*it.tag).unique());
        let places = FxHashMap::from_iter(tags.iter().copied().zip(0..));
        let mut by_place = Vec::from_iter(tags.iter().map(|_| Components::default()));
        let mut of_all_tags = Components::default();
        if !tags.is_empty() {
            let loads = Loads::of(summary);
            let place_of = |message: &MessageRow| {
                let is_listed =
                    loads.owner(message.id).is_none() && backgrounds.owner(message.id).is_none();
                places.get(&*message.tag).copied().filter(|_| is_listed)
            };
            if tags.len() > 1 {
                let connect = |place: usize, a, b| by_place[place].connect(a, b);
                for_each_that_meets_another(records, place_of, |place| place, connect)?;
                by_place.iter_mut().for_each(Components::close);
            }
            let connect = |place: usize, a, b| {
                by_place[place].connect(a, b);
                of_all_tags.connect(a, b);
            };
            for_each_that_meets_another(records, place_of, |_| 0, connect)?;
            by_place.iter_mut().chain([&mut of_all_tags]).for_each(Components::close);
            records.messages.except_slices().for_each(|message| {
                if let Some(place) = place_of(message) {
                    by_place[place].connect(message.src, message.dst);
                    of_all_tags.connect(message.src, message.dst);
                }
            })?;
        }
        let by_tag = tags.into_iter().zip(by_place).filter(|(_, components)| components.count > 1);
        Ok(Self {
            by_tag: by_tag.collect(),
            of_all_tags,
            names: NodeNames::from_rows(&records.nodes),
        })
    }

    /// Whether the flows of any tag fall into several groups.
    pub fn is_any_tag_split(&self) -> bool {
        !self.by_tag.is_empty()
    }

    /// Returns the group of a `host` among the flows with this `tag`, or among all flows if no tag
    /// is given. Returns `None` if those flows form a single group.
    pub fn group_of(&self, tag: Option<&str>, host: u32) -> Option<u32> {
        let components = tag.map_or(Some(&self.of_all_tags), |tag| self.by_tag.get(tag))?;
        components.root(host).filter(|_| components.count > 1)
    }
}

/// Calls `visit` with the place and the two hosts of each message that has a place, if another of its
/// class is under way at one of those hosts at the same time. That goes by their times alone on an
/// empty fabric, so that every scheme has the same groups.
fn for_each_that_meets_another(
    records: &Records,
    place_of: impl Fn(&MessageRow) -> Option<usize>,
    class_of: impl Fn(u64) -> u64,
    mut visit: impl FnMut(usize, u32, u32),
) -> Result<(), Error> {
    let mut ends = records.messages.sorter();
    records.messages.except_slices().for_each(|message| {
        let Some((place, from_ns)) = place_of(message).zip(message.start_ns) else { return };
        for (host, peer) in [(message.src, message.dst), (message.dst, message.src)] {
            let class_and_host = class_of(place as u64) << u32::BITS | u64::from(host);
            let place_and_peer = (place as u64) << u32::BITS | u64::from(peer);
            ends.push([
                class_and_host,
                from_ns,
                from_ns.saturating_add(message.ideal_ns),
                place_and_peer,
            ]);
        }
    })?;
    for (class_and_host, own) in &ends.sort().iter().chunk_by(|&[it, ..]| it) {
        let (mut own, mut busy_until_ns) = (own.peekable(), 0);
        while let Some([_, from_ns, until_ns, place_and_peer]) = own.next() {
            if from_ns < busy_until_ns
                || own.peek().is_some_and(|&[_, next_ns, ..]| next_ns < until_ns)
            {
                visit(
                    (place_and_peer >> u32::BITS) as usize,
                    class_and_host as u32,
                    place_and_peer as u32,
                );
            }
            busy_until_ns = busy_until_ns.max(until_ns);
        }
    }
    Ok(())
}

/// A union-find structure over hosts, in which each root is the lowest host of its component.
#[derive(Default)]
struct Components {
    parents: FxHashMap<u32, u32>,
    count: usize,
    /// The hosts whose components take in no more.
    closed: FxHashSet<u32>,
}

impl Components {
    /// Keeps the components that there are so far as they are.
    fn close(&mut self) {
        self.closed.extend(self.parents.keys());
    }

    fn connect(&mut self, a: u32, b: u32) {
        let roots = [a, b].map(|host| {
            self.root(host).unwrap_or_else(|| {
                self.parents.insert(host, host);
                self.count += 1;
                host
            })
        });
        if roots.iter().any(|root| self.closed.contains(root)) {
            return;
        }
        self.count -= usize::from(roots[0] != roots[1]);
        // Pointing the two hosts straight at the root as well keeps later searches short.
        for host in [a, b, roots[0], roots[1]] {
            self.parents.insert(host, roots[0].min(roots[1]));
        }
    }

    fn root(&self, mut host: u32) -> Option<u32> {
        loop {
            let parent = *self.parents.get(&host)?;
            if parent == host {
                return Some(host);
            }
            host = parent;
        }
    }
}
