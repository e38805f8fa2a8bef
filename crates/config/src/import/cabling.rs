//! Merges what several files say about the same cables.
//!
//! A cable may be in a `topology.dot`, in a list, and in the `DEVICE_NEIGHBOR` tables of the switches at
//! both its ends, and each of those may have its own name for a port.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use fabric_model::units::{Duration, Length, Rate};
use itertools::Itertools;

use super::input::{Error, Source};
use super::notes::{Notes, counted, some_of};
use super::sonic::Switches;

/// What a file says about a device or a cable, by name.
pub(super) type Attributes = BTreeMap<String, String>;

/// One end of a cable.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct End {
    pub device: String,
    /// The names that the files have for its port. There may be none.
    pub ports: Vec<String>,
}

#[derive(Debug, Clone)]
pub(super) struct Cable {
    pub ends: [End; 2],
    pub rate: Option<Rate>,
    pub delay: Option<Duration>,
    pub length: Option<Length>,
}

/// The cables and devices of one file.
pub(super) struct Plan<'a> {
    pub source: &'a Source,
    pub cables: Vec<Cable>,
    /// The devices that the file declares, in order.
    pub devices: Vec<(String, Attributes)>,
    /// Whether any of those is only the end of a cable, which has taken a graph's default attributes.
    pub has_implied_devices: bool,
}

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
}

impl End {
    pub fn new(device: &str, port: Option<&str>) -> Self {
        Self { device: device.to_owned(), ports: port.into_iter().map(str::to_owned).collect() }
    }

    pub fn port(&self) -> &str {
        self.ports.first().map_or("", String::as_str)
    }

    fn keys(&self) -> impl Iterator<Item = (String, String)> {
        self.ports.iter().map(|port| (self.device.clone(), port.clone()))
    }
}

impl fmt::Display for End {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(format!("{}:{}", self.device, self.port()).trim_end_matches(':'))
    }
}

impl Cable {
    pub fn between(a: End, b: End) -> Self {
        Self { ends: [a, b], rate: None, delay: None, length: None }
    }

    /// Takes in an attribute, and returns whether it is one that a cable has. An error has the problem
    /// and its remedy.
    pub fn set(&mut self, name: &str, value: &str) -> Result<bool, (String, &'static str)> {
        let refuse = |remedy| (format!("`{value:.40}` cannot be the {name} of a cable"), remedy);
        match name {
            "rate" | "speed" => {
                // SONiC counts Mb/s, and Cumulus Linux writes 100G.
                let may_be_gigabits = |it: f64| it < 1000.0 || [1600.0, 3200.0].contains(&it);
                if value.trim().parse().is_ok_and(may_be_gigabits) {
                    return Err(refuse("give it a unit, as in 400Gbps"));
                }
                let spellings = [value.to_owned(), format!("{value}Mbps"), format!("{value}bps")];
                let rate = spellings.iter().find_map(|it| it.parse::<Rate>().ok());
                let rate = rate.filter(|&rate| rate >= Rate::from_mbps(0.001));
                self.rate = Some(rate.ok_or_else(|| refuse("write a rate such as 100Gbps"))?);
            }
            "delay" => {
                self.delay = Some(value.parse().map_err(|_| refuse("write a time such as 1us"))?)
            }
            "length" | "metres" => {
                let length = value.parse().or_else(|_| format!("{value}m").parse());
                self.length = Some(length.map_err(|_| refuse("write a length such as 3m"))?);
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn devices(&self) -> [String; 2] {
        let mut devices = self.ends.clone().map(|end| end.device);
        devices.sort();
        devices
    }
}

impl fmt::Display for Cable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} to {}", self.ends[0], self.ends[1])
    }
}

impl<'a> Plan<'a> {
    pub fn of(source: &'a Source) -> Self {
        Self { source, cables: Vec::new(), devices: Vec::new(), has_implied_devices: false }
    }

    /// Iterates over the name of every device that the file mentions.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        let ends = self.cables.iter().flat_map(|cable| &cable.ends).map(|end| &end.device);
        self.devices.iter().map(|(name, _)| name).chain(ends)
    }

    /// Refuses a port that has two different cables, and drops a cable that is listed from both ends.
    fn check_ports(&mut self) -> Result<(), Error> {
        let mut far_ends = BTreeMap::new();
        let mut kept = Vec::new();
        for cable in std::mem::take(&mut self.cables) {
            let mut is_new = true;
            for (near, far) in [(0, 1), (1, 0)].map(|(a, b)| (&cable.ends[a], &cable.ends[b])) {
                match near.keys().next().and_then(|key| far_ends.insert(key, far.clone())) {
                    Some(earlier) if earlier == *far => is_new = false,
                    Some(earlier) => {
                        let problem = format!("{near} has cables to both {earlier} and {far}");
                        let pieces = [near.port(), &near.device, &far.device, far.port()];
                        let has_all = |line: &str| pieces.iter().all(|it| line.contains(it));
                        let line =
                            self.source.text.lines().position(has_all).map_or(1, |it| it + 1);
                        return Err(self.source.error(line, problem, "give each port one cable"));
                    }
                    None => {}
                }
            }
            kept.extend(is_new.then_some(cable));
        }
        self.cables = kept;
        Ok(())
    }
}

impl Cabling {
    /// Merges the `plans` and the neighbours of the `switches`. Where they disagree, the earlier wins.
    pub fn merge(
        mut plans: Vec<Plan>,
        switches: &Switches,
        notes: &mut Notes,
    ) -> Result<Self, Error> {
        let mut cabling = Self::default();
        let mut conflicts = Vec::new();
        // Of an export's two graphs, the one in the folder itself has SONiC's names for ports.
        plans.sort_by_key(|plan| plan.source.path.components().count());
        for mut plan in plans {
            plan.check_ports()?;
            cabling.has_implied_devices |= plan.has_implied_devices;
            for (name, attributes) in plan.devices {
                let next = cabling.declared.len();
                let (_, known) = cabling.declared.entry(name).or_insert((next, Attributes::new()));
                *known = attributes.into_iter().chain(std::mem::take(known)).collect();
            }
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
    fn add(&mut self, cables: Vec<Cable>, switches: &Switches, conflicts: &mut Vec<String>) {
        let earlier = self.cables.len();
        let (mut matched, mut unmatched) = (BTreeSet::new(), Vec::new());
        for mut cable in cables {
            cable.ends.iter_mut().for_each(|end| switches.replace_alias(end));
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
        cable.rate = cable.rate.or(other.rate);
        cable.delay = cable.delay.or(other.delay);
        cable.length = cable.length.or(other.length);
        for End { device, ports } in other.ends {
            let end = &mut cable.ends[usize::from(cable.ends[0].device != device)];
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

/// Returns a key that sorts names as people do, with `Ethernet8` before `Ethernet16`.
pub(super) fn natural_key(name: &str) -> Vec<(usize, &[u8])> {
    let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    runs.map(|run| (if run[0].is_ascii_digit() { run.len() } else { usize::MAX }, run)).collect()
}
