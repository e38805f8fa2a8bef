//! The slowdowns and the outcomes of a run's messages, for each part of the load and each size.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{Error, MessageRow, Outcome, Records, Sorted, Summary, Via};
use itertools::Itertools;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::part::Part;
use crate::samples::Sampler;
use crate::units::{Nanos, Slowdown};
use crate::{Backgrounds, HostGroups, Loads, Samples, elapsed_ns};

/// The messages whose slowdowns are comparable: those of one size class in one part of the load.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Group {
    pub part: Part,
    pub class: SizeClass,
}

#[derive(Clone, Copy, Default)]
pub struct DeliveryCounts {
    /// How many messages use the network. Only those have a slowdown.
    pub on_network: u64,
    pub undelivered: u64,
    pub last_delivery_ns: Option<u64>,
}

impl DeliveryCounts {
    pub fn add(&mut self, other: Self) {
        self.on_network = self.on_network.saturating_add(other.on_network);
        self.undelivered = self.undelivered.saturating_add(other.undelivered);
        self.last_delivery_ns = self.last_delivery_ns.max(other.last_delivery_ns);
    }
}

/// Groups, in the order in which they first came.
#[derive(Default)]
struct Groups {
    positions: FxHashMap<Group, usize>,
    all: Vec<(Group, DeliveryCounts)>,
}

impl Groups {
    /// Adds to the counts of a `group`, and returns its position.
    fn add(&mut self, group: Group, counts: DeliveryCounts) -> usize {
        let position = *self.positions.entry(group).or_insert_with_key(|group| {
            self.all.push((group.clone(), DeliveryCounts::default()));
            self.all.len() - 1
        });
        self.all[position].1.add(counts);
        position
    }
}

pub struct Slowdowns {
    pub groups: Vec<(Group, DeliveryCounts)>,
    /// For each row, its group's position and the bits of its slowdown. Those sort as a slowdown does.
    of_rows: Sorted<2>,
    /// For the position of each group that has slices without rows, their slowdowns in order, with counts.
    counted: BTreeMap<usize, Vec<(f64, u64)>>,
}

impl Slowdowns {
    pub fn of(
        summary: &Summary,
        records: &Records,
        backgrounds: &Backgrounds,
        host_groups: &HostGroups,
    ) -> Result<Self, Error> {
        let (loads, messages) = (&Loads::of(summary), &records.messages);
        let mut groups = Groups::default();
        let mut of_rows = messages.sorter().with_room_for(messages.len());
        messages.summarise(
            |rows| survey(rows, loads, backgrounds, host_groups),
            |(own, slowdowns)| {
                let positions =
                    Vec::from_iter(own.into_iter().map(|(it, counts)| groups.add(it, counts)));
                of_rows
                    .extend(slowdowns.into_iter().map(|(own, bits)| [positions[own] as u64, bits]));
            },
        )?;
        let counted = add_slices_without_rows(&mut groups, summary, records, loads)?;
        let mut groups = groups.all;
        let failures = summary.condensed.iter().filter(|it| it.unsent_slices.is_empty());
        let failures = failures.flat_map(|it| &it.unlisted_failures);
        for (tag, &unlisted) in summary.unlisted_messages.iter().chain(failures) {
            add_unlisted(&mut groups, tag, unlisted, summary);
        }
        Ok(Self { groups, of_rows: of_rows.sort(), counted })
    }

    /// Calls `visit` with each group's position, and with its slowdowns in order, each with its count.
    pub fn for_each_group(
        &self,
        mut visit: impl FnMut(usize, &mut dyn Iterator<Item = (f64, u64)>),
    ) {
        let mut rows = self.of_rows.iter().peekable();
        for position in 0..self.groups.len() {
            while rows.next_if(|it| it[0] < position as u64).is_some() {}
            let own = rows.peeking_take_while(|it| it[0] == position as u64);
            let counted = self.counted.get(&position).into_iter().flatten().copied();
            let mut all = own.map(|[_, bits]| (f64::from_bits(bits), 1)).merge(counted).peekable();
            if all.peek().is_some() {
                visit(position, &mut all);
            }
        }
    }
}

/// Counts so many `undelivered` messages of a `tag` that have no rows.
fn add_unlisted(
    groups: &mut Vec<(Group, DeliveryCounts)>,
    tag: &str,
    undelivered: u64,
    summary: &Summary,
) {
    // Only their tag is known, so they count with those of its messages that fared worst on the network.
    let of_tag = groups.iter_mut().filter(|(group, _)| *group.part.tag == *tag);
    let counts = DeliveryCounts { undelivered, ..DeliveryCounts::default() };
    if let Some((_, worst)) = of_tag.max_by_key(|(_, it)| (it.on_network > 0, it.undelivered)) {
        return worst.add(DeliveryCounts { on_network: undelivered, ..counts });
    }
    // A job may have been stopped before its first message of this kind.
    let job = summary.loads.iter().find(|load| {
        matches!(&load.kind, fabric_records::LoadKind::Job { tags, .. } if tags.iter().any(|it| it == tag))
    });
    let part = Part { tag: tag.into(), first_id: job.map(|it| it.first_id), host_group: None };
    groups.push((Group { part, class: SizeClass::of(0) }, counts));
}

type Survey = (Vec<(Group, DeliveryCounts)>, Vec<(usize, u64)>);

/// Returns the groups of some `rows`, and the group's position and the slowdown of each that uses the network.
fn survey(
    rows: &[MessageRow],
    loads: &Loads,
    backgrounds: &Backgrounds,
    hosts: &HostGroups,
) -> Survey {
    let (mut groups, mut slowdowns) = (Groups::default(), Vec::with_capacity(rows.len()));
    // Neighbouring rows share their tags, and an address is quicker to hash than a text.
    let mut known = FxHashMap::default();
    for row in rows {
        let class = SizeClass::of(row.bytes);
        let key = (row.tag.as_ptr(), Part::place_of(row, loads, backgrounds, hosts), class);
        let position = *known.entry(key).or_insert_with(|| {
            let part = Part::of(row, loads, backgrounds, hosts);
            groups.add(Group { part, class }, DeliveryCounts::default())
        });
        groups.all[position].1.add(DeliveryCounts {
            on_network: row.uses_network().into(),
            undelivered: (row.outcome != Outcome::Delivered).into(),
            last_delivery_ns: row.delivered_ns,
        });
        if row.uses_network() {
            slowdowns.push((position, slowdown(row).0.to_bits()));
        }
    }
    (groups.all, slowdowns)
}

/// Adds the totals of a condensed run to its `groups`, and returns their slowdowns.
fn add_slices_without_rows(
    groups: &mut Groups,
    summary: &Summary,
    records: &Records,
    loads: &Loads,
) -> Result<BTreeMap<usize, Vec<(f64, u64)>>, Error> {
    let group = |id, tag: &Arc<str>, class| Group { part: Part::of_slice(id, tag, loads), class };
    let mut counted = BTreeMap::<_, Vec<_>>::new();
    let mut latest = None;
    records.slowdowns.for_each(|row| {
        let class = SizeClass::of(row.max_bytes);
        let is_same = |&(id, position): &(u64, usize)| {
            let (known, _) = &groups.all[position];
            (id, known.class, &known.part.tag) == (row.first_id, class, &row.tag)
        };
        let (_, position) = *latest.insert(latest.filter(is_same).unwrap_or_else(|| {
            (row.first_id, groups.add(group(row.first_id, &row.tag, class), Default::default()))
        }));
        groups.all[position].1.add(DeliveryCounts { on_network: row.slices, ..Default::default() });
        counted.entry(position).or_default().push((row.slowdown.0, row.slices));
    })?;
    for unsent in summary.condensed.iter().flat_map(|it| &it.unsent_slices) {
        let on_network = if unsent.via == Via::Network { unsent.slices } else { 0 };
        let counts =
            DeliveryCounts { on_network, undelivered: unsent.slices, last_delivery_ns: None };
        let (tag, class) = (unsent.tag.as_str().into(), SizeClass::of(unsent.max_bytes));
        let position = groups.add(group(unsent.first_id, &tag, class), counts);
        if on_network > 0 {
            counted.entry(position).or_default().push((f64::INFINITY, on_network));
        }
    }
    counted.par_iter_mut().for_each(|(_, own)| own.par_sort_by(|a, b| a.0.total_cmp(&b.0)));
    records.collectives.for_each(|row| {
        // The last delivery is a figure of a whole tag, so any size will do.
        if let Some(bytes) = row.bytes.checked_div(row.slices) {
            let counts =
                DeliveryCounts { last_delivery_ns: row.delivered_ns, ..Default::default() };
            groups.add(group(row.first_id, &row.tag, SizeClass::of(bytes)), counts);
        }
    })?;
    Ok(counted)
}

/// The slowdowns of all the messages of each size.
pub fn by_size(
    summary: &Summary,
    records: &Records,
) -> Result<BTreeMap<SizeClass, Samples<Slowdown>>, Error> {
    let messages = &records.messages;
    let mut samplers = SizeClass::ALL.map(|_| Sampler::on(messages.sorter()));
    let of_rows = |rows: &[MessageRow]| {
        let mut by_size = SizeClass::ALL.map(|_| Vec::new());
        for row in rows.iter().filter(|row| row.uses_network()) {
            by_size[SizeClass::of(row.bytes) as usize].push(slowdown(row));
        }
        by_size
    };
    messages.summarise(of_rows, |by_size| {
        for (sampler, slowdowns) in samplers.iter_mut().zip(by_size) {
            slowdowns.into_iter().for_each(|it| sampler.push(it));
        }
    })?;
    let mut counted = SizeClass::ALL.map(|_| Vec::new());
    records.slowdowns.for_each(|row| {
        counted[SizeClass::of(row.max_bytes) as usize].push((row.slowdown.0, row.slices));
    })?;
    let unsent = summary.condensed.iter().flat_map(|it| &it.unsent_slices);
    for unsent in unsent.filter(|it| it.via == Via::Network) {
        counted[SizeClass::of(unsent.max_bytes) as usize].push((f64::INFINITY, unsent.slices));
    }
    let mut all = BTreeMap::new();
    for ((class, sampler), mut counted) in SizeClass::ALL.into_iter().zip(samplers).zip(counted) {
        let mut samples = sampler.finish();
        counted.par_sort_by(|a: &(f64, u64), b| a.0.total_cmp(&b.0));
        samples.add_counted(&counted);
        if samples.iter().len() > 0 {
            all.insert(class, samples);
        }
    }
    Ok(all)
}

/// Messages of like size. Each is in the first class that fits it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum SizeClass {
    /// Up to 10 kB.
    UpTo10kB,
    /// Up to 100 kB.
    UpTo100kB,
    /// Up to 1 MB.
    UpTo1MB,
    /// Larger.
    Over1MB,
}

impl fmt::Display for SizeClass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::UpTo10kB => "up to 10 kB",
            Self::UpTo100kB => "10-100 kB",
            Self::UpTo1MB => "0.1-1 MB",
            Self::Over1MB => "over 1 MB",
        })
    }
}

impl SizeClass {
    /// Every class, smallest first.
    pub const ALL: [Self; 4] = [Self::UpTo10kB, Self::UpTo100kB, Self::UpTo1MB, Self::Over1MB];

    /// The class of a message of this size.
    pub fn of(bytes: u64) -> Self {
        match bytes {
            0..=10_000 => Self::UpTo10kB,
            10_001..=100_000 => Self::UpTo100kB,
            100_001..=1_000_000 => Self::UpTo1MB,
            _ => Self::Over1MB,
        }
    }
}

/// A message's time until its ACK, over its ideal time.
pub fn slowdown(message: &MessageRow) -> Slowdown {
    let elapsed = elapsed_ns(message, message.acked_ns).map_or(Nanos::NEVER, Nanos::from);
    Slowdown(elapsed.0 / message.ideal_ns.max(1) as f64)
}
