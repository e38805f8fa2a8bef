//! Cables, as one file describes them.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fmt;

use fabric_model::topology::Medium;
use fabric_model::units::{Duration, Length, Rate};

use super::input::{Error, Source};

/// What a file says about a device or a cable, by name.
pub(super) type Attributes = BTreeMap<String, String>;

/// One end of a cable.
#[derive(Debug, Clone)]
pub(super) struct End {
    pub device: String,
    /// The names that the files have for its port. There may be none.
    pub ports: Vec<String>,
    /// The part of a server that has the port, if a file says so.
    pub part: Option<Part>,
}

/// A NIC of a server, or a GPU without one: "nic" or "gpu", and its number, counted from 0.
pub(super) type Part = (&'static str, usize);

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

impl End {
    pub fn new(device: &str, port: Option<&str>) -> Self {
        let ports = port.into_iter().map(str::to_owned).collect();
        Self { device: device.to_owned(), ports, part: None }
    }

    pub fn port(&self) -> &str {
        self.ports.first().map_or("", String::as_str)
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = (String, String)> {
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
    /// and its remedy. An attribute that contradicts an earlier one is an error.
    pub fn set(&mut self, name: &str, value: &str) -> Result<bool, (String, &'static str)> {
        const ONE: &str = "leave out the one that is wrong";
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
                let rate = rate.ok_or_else(|| refuse("write a rate such as 100Gbps"))?;
                if let Some(other) = self.rate.replace(rate).filter(|&it| it != rate) {
                    return Err((format!("this cable has two rates, {other} and {rate}"), ONE));
                }
            }
            "delay" => {
                self.delay = Some(value.parse().map_err(|_| refuse("write a time such as 1us"))?)
            }
            "length" | "metres" => {
                let metres = value.parse::<f64>().map_or(value.to_owned(), |it| it.to_string());
                let length = value.parse().or_else(|_| format!("{metres}m").parse());
                let length: Length = length.map_err(|_| refuse("write a length such as 3m"))?;
                if let Some(other) = self.length.replace(length).filter(|&it| it != length) {
                    return Err((format!("this cable has two lengths, {other} and {length}"), ONE));
                }
            }
            "a_node" | "b_node" => {
                let part = ["nic", "gpu"].into_iter().find_map(|kind| {
                    let number = value.strip_prefix(kind)?.strip_prefix('-')?.parse::<u16>();
                    Some((kind, number.ok()?.into()))
                });
                let part = part.ok_or_else(|| refuse("write a server's part, such as nic-3"))?;
                self.ends[usize::from(name == "b_node")].part = Some(part);
            }
            _ => return Ok(false),
        }
        match self.length.zip(self.delay) {
            Some((length, delay)) if !agree(length, delay) => {
                let implied = Medium::usual_length(delay).as_metres().round();
                let problem = format!(
                    "this cable is {length} long, but its delay of {delay} is that of {implied} metres"
                );
                Err((problem, ONE))
            }
            _ => Ok(true),
        }
    }

    /// Takes in the attributes of an `other` account of the same cable, and returns whether the two disagree.
    /// The slower rate and the greater length or delay then count.
    pub(super) fn merge(&mut self, other: &Self) -> bool {
        fn differ<T: PartialEq>(a: Option<T>, b: Option<T>) -> bool {
            a.zip(b).is_some_and(|(a, b)| a != b)
        }
        let conflict = self.length_against_delay_of(other).or(other.length_against_delay_of(self));
        let disagrees = conflict.is_some()
            || differ(self.rate, other.rate)
            || differ(self.delay, other.delay)
            || differ(self.length, other.length);
        self.rate = self.rate.into_iter().chain(other.rate).min_by_key(|it| it.as_bps() as u64);
        self.delay = self.delay.max(other.delay).filter(|_| conflict != Some(Ordering::Greater));
        self.length = self.length.max(other.length);
        disagrees
    }

    /// Compares its length, if it has no delay, with the delay in an `other` account, unless the two agree.
    fn length_against_delay_of(&self, other: &Self) -> Option<Ordering> {
        let length = self.length.filter(|_| self.delay.is_none() && self.length != other.length)?;
        let delay = other.delay.filter(|&delay| !agree(length, delay))?;
        Some(length.cmp(&Medium::usual_length(delay)))
    }

    pub(super) fn devices(&self) -> [String; 2] {
        let mut devices = self.ends.clone().map(|end| end.device);
        devices.sort();
        devices
    }
}

/// Returns whether a cable of this `length` can have this `delay`. A list of cables gives whole metres, so the
/// length may be off by one.
fn agree(length: Length, delay: Duration) -> bool {
    let millimetres = length.as_millimetres();
    let [shortest, longest] =
        [millimetres.saturating_sub(1000), millimetres + 1000].map(Length::from_millimetres);
    let fits = |medium: Medium| (medium.delay(shortest)..=medium.delay(longest)).contains(&delay);
    (shortest..=longest).contains(&Medium::usual_length(delay))
        || fits(Medium::Copper)
        || fits(Medium::Fibre)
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

    /// Refuses a port that has two different cables, and merges the lines of a cable that is listed from both
    /// ends. Returns the cables whose lines disagree.
    pub(super) fn check_ports(&mut self) -> Result<Vec<String>, Error> {
        let mut far_ends = BTreeMap::new();
        let (mut kept, mut disputed) = (Vec::<Cable>::new(), Vec::new());
        for cable in std::mem::take(&mut self.cables) {
            let mut index = kept.len();
            for (near, far) in [(0, 1), (1, 0)].map(|(a, b)| (&cable.ends[a], &cable.ends[b])) {
                let Some(key) = near.keys().next() else { continue };
                match far_ends.entry(key).or_insert((far.clone(), index)) {
                    (earlier, first)
                        if (&earlier.device, &earlier.ports) == (&far.device, &far.ports) =>
                    {
                        index = *first
                    }
                    (earlier, _) => {
                        let problem = format!("{near} has cables to both {earlier} and {far}");
                        let pieces = [near.port(), &near.device, &far.device, far.port()];
                        let has_all = |line: &str| pieces.iter().all(|it| line.contains(it));
                        let line =
                            self.source.text.lines().position(has_all).map_or(1, |it| it + 1);
                        return Err(self.source.error(line, problem, "give each port one cable"));
                    }
                }
            }
            match kept.get_mut(index) {
                Some(first) => disputed.extend(first.merge(&cable).then(|| first.to_string())),
                None => kept.push(cable),
            }
        }
        self.cables = kept;
        Ok(disputed)
    }
}

/// Returns a key that sorts names as people do, with `Ethernet8` before `Ethernet16`.
pub(super) fn natural_key(name: &str) -> Vec<(usize, &[u8])> {
    let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    runs.map(|run| (if run[0].is_ascii_digit() { run.len() } else { usize::MAX }, run)).collect()
}
