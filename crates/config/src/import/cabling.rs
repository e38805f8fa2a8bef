//! Merges what several files say about the same cables.
//!
//! A cable may be in a `topology.dot`, in a list, and in the `DEVICE_NEIGHBOR` tables of the switches at
//! both its ends, and each of those may have its own name for a port.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::cable::{Attributes, Cable, End, Plan};
use super::input::{Error, Kind};
use super::notes::{Notes, counted, some_of};
use super::sonic::Switches;

/// The cables and devices of all files.
#[derive(Default)]
pub(super) struct Cabling {
    pub cables: Vec<Cable>,
    /// For each device that was declared, its place among those, and its attributes.
    pub declared: BTreeMap<String, (usize, Attributes)>,
    /// Whether any file has [`Plan::has_implied_devices`].
    pub has_implied_devices: bool,
    /// The index of the cable at each device's port.
    at_port: BTreeMap<(String, String), usize>,
    /// The indices of the cables between each two devices.
    between: BTreeMap<[String; 2], Vec<usize>>,
    /// The cables that are listed with two rates, lengths or delays.
    disputed: Vec<String>,
}

impl Cabling {
    /// Merges the `plans` and the neighbours of the `switches`. Where they disagree about the ends of a cable,
    /// the earlier wins.
    pub fn merge(
        mut plans: Vec<Plan>,
        switches: &Switches,
        notes: &mut Notes,
    ) -> Result<Self, Error> {
        let mut cabling = Self::default();
        let (mut conflicts, mut overruled) = (Vec::new(), Vec::new());
        // Only a graph has the order of all devices.
        plans.sort_by_key(|plan| {
            (plan.source.kind == Kind::List, plan.source.path.components().count())
        });
        for (name, attributes) in plans.iter_mut().flat_map(|it| std::mem::take(&mut it.devices)) {
            let next = cabling.declared.len();
            let (_, known) =
                cabling.declared.entry(name.clone()).or_insert((next, Attributes::new()));
            for (key, value) in attributes {
                let first = known.entry(key.clone()).or_insert_with(|| value.clone());
                if *first != value && key != "function" {
                    overruled.push(format!("{key} {first:.40} and not {value:.40} for {name}"));
                }
            }
        }
        // Of an export's two graphs, the one in the folder itself has the scenario's names for ports.
        plans.sort_by_key(|plan| plan.source.path.components().count());
        for mut plan in plans {
            cabling.disputed.extend(plan.check_ports()?);
            cabling.has_implied_devices |= plan.has_implied_devices;
            cabling.add(plan.cables, switches, &mut conflicts);
        }
        let planned = cabling.cables.len();
        for neighbours in switches.neighbours()? {
            cabling.add(neighbours, switches, &mut conflicts);
        }
        if planned > 0 && cabling.cables.len() > planned {
            notes.check(format!(
                "Only DEVICE_NEIGHBOR has {}, which the scenario includes: {}.",
                counted(cabling.cables.len() - planned, "cable"),
                some_of(&cabling.cables[planned..])
            ));
        }
        if !conflicts.is_empty() {
            notes.check(format!("The files disagree about cables: {}.", some_of(conflicts)));
        }
        if !overruled.is_empty() {
            notes.check(format!(
                "The files disagree about devices. These count: {}.",
                some_of(overruled)
            ));
        }
        if !cabling.disputed.is_empty() {
            notes.check(format!(
                "These cables are listed with two rates or lengths, and the slower and the longer are used: {}.",
                some_of(&cabling.disputed)
            ));
        }
        let loops = Vec::from_iter(
            cabling.cables.extract_if(.., |it| it.ends[0].device == it.ends[1].device),
        );
        if !loops.is_empty() {
            notes.left_out(format!("Cables from a device to itself: {}.", some_of(loops)));
        }
        Ok(cabling)
    }

    /// Adds the `cables` of one file. A cable is one that is known already if it shares a port with it.
    /// Failing that, it is any other known cable between the same two devices, under other names for its
    /// ports.
    fn add(&mut self, mut cables: Vec<Cable>, switches: &Switches, conflicts: &mut Vec<String>) {
        let earlier = self.cables.len();
        let (mut matched, mut unmatched) = (BTreeSet::new(), Vec::new());
        switches.replace_aliases(&mut cables, |device| switches.has_own(device));
        for cable in cables {
            let known =
                cable.ends.iter().flat_map(End::keys).find_map(|key| self.at_port.get(&key));
            match known.copied() {
                Some(index) if self.cables[index].devices() == cable.devices() => {
                    matched.insert(index);
                    self.complete(index, cable);
                }
                Some(index) => {
                    conflicts.push(format!("{} is used, and not {cable}", self.cables[index]))
                }
                None => unmatched.push(cable),
            }
        }
        for cable in unmatched {
            let parallel = self.between.entry(cable.devices()).or_default();
            let is_free = |index: &usize| *index < earlier && !matched.contains(index);
            let index = parallel.iter().copied().find(is_free).unwrap_or_else(|| {
                parallel.push(self.cables.len());
                self.cables.push(cable.clone());
                self.cables.len() - 1
            });
            matched.insert(index);
            self.complete(index, cable);
        }
    }

    /// Adds to the cable at `index` what only the `other` account of it has.
    fn complete(&mut self, index: usize, other: Cable) {
        let cable = &mut self.cables[index];
        self.disputed.extend(cable.merge(&other).then(|| cable.to_string()));
        for End { device, ports, part } in other.ends {
            let end = &mut cable.ends[usize::from(cable.ends[0].device != device)];
            end.part = end.part.or(part);
            for port in ports {
                self.at_port.entry((device.clone(), port.clone())).or_insert(index);
                if !end.ports.contains(&port) {
                    end.ports.push(port);
                }
            }
        }
    }
}

/// Gives each of the `switches` a label, which it shares with all those that `cables` between switches join
/// it to.
pub(super) fn networks<'a>(
    cables: &[Cable],
    switches: &'a BTreeSet<String>,
) -> BTreeMap<&'a String, &'a String> {
    let pairs = cables.iter().filter_map(|Cable { ends: [a, b], .. }| {
        switches.get(&a.device).zip(switches.get(&b.device))
    });
    let neighbours = pairs.flat_map(|(a, b)| [(a, b), (b, a)]).into_group_map();
    let mut labels = BTreeMap::new();
    for first in switches {
        let mut waiting = vec![first];
        while let Some(name) = waiting.pop() {
            if !labels.contains_key(name) {
                labels.insert(name, first);
                waiting.extend(neighbours.get(name).into_iter().flatten());
            }
        }
    }
    labels
}
