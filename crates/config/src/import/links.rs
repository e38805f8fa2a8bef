//! Gives each cable its rate, its length and its headroom, and puts the cables in the order of their ports.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use fabric_model::topology::Medium;
use fabric_model::units::{Bytes, Duration, Length, Rate};
use itertools::Itertools;

use super::cable::{Cable, End, natural_key};
use super::cabling::Cabling;
use super::devices::Devices;
use super::draft::Draft;
use super::input::Error;
use super::notes::{Notes, counted, some_of};
use super::sonic::{SwitchPort, Switches};
use super::tally::commonest;

const DEFAULT_RATE: Rate = Rate::from_gbps(100.0);

/// The lengths that SONiC's templates assume from a server to its switch, and from there to the next tier.
const DEFAULT_HOST_LENGTH: Length = Length::from_metres(5);
const DEFAULT_SWITCH_LENGTH: Length = Length::from_metres(40);

/// How long a cable is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Span {
    Length(Length),
    Delay(Duration),
}

impl Span {
    fn length(self) -> Length {
        match self {
            Self::Length(length) => length,
            Self::Delay(delay) => Medium::usual_length(delay),
        }
    }
}

/// A cable with all that the scenario says about it.
pub(super) struct Link<'a> {
    pub cable: &'a Cable,
    pub rate: Rate,
    pub span: Span,
    pub headroom: Option<Bytes>,
    faces_host: bool,
    /// Whether a file gives its `span`.
    has_span: bool,
    /// Those of its ends whose configuration is known.
    ports: Vec<SwitchPort<'a>>,
}

/// Returns the links, in the order in which the scenario lists them.
pub(super) fn of<'a>(
    cabling: &'a Cabling,
    devices: &Devices,
    switches: &'a Switches,
    notes: &mut Notes,
) -> Result<Vec<Link<'a>>, Error> {
    let mut links = Vec::new();
    let (mut unknown_switches, mut unknown_ports) = (Vec::new(), Vec::new());
    let (mut no_rate, mut mismatched) = (Vec::new(), Vec::new());
    for cable in in_order_of_ports(&cabling.cables, devices) {
        let is_switch = |end: &End| devices.at(end).role.is_switch();
        let faces_host = !cable.ends.iter().all(is_switch);
        let mut ports = Vec::new();
        for end in cable.ends.iter().filter(|end| is_switch(end)) {
            match switches.port_at(end, faces_host) {
                Some(port) => ports.push(port),
                None => unknown_switches.push(&end.device),
            }
        }
        unknown_ports.extend(ports.iter().filter(|it| it.is_stand_in()).map(SwitchPort::to_string));
        // A port that only stands in for the real one says less than the real port at the other end.
        ports.sort_by_key(SwitchPort::is_stand_in);
        let best =
            &ports[..ports.iter().filter(|it| !it.is_stand_in()).count().max(1).min(ports.len())];
        let speeds: Vec<_> = best.iter().filter_map(|it| it.speed().transpose()).try_collect()?;
        let lengths: Vec<_> = best.iter().filter_map(|it| it.length().transpose()).try_collect()?;

        let speed = speeds.iter().copied().min_by_key(|rate| rate.as_bps() as u64);
        let is_off = |rate: &Rate| (rate.as_bps() - speeds[0].as_bps()).abs() >= 1e6;
        if !speeds.is_empty() && speeds.iter().chain(&cable.rate).any(is_off) {
            mismatched.push(cable);
        }
        let given = cable
            .delay
            .map(Span::Delay)
            .or(cable.length.or(lengths.into_iter().max()).map(Span::Length));
        let usual = if faces_host { DEFAULT_HOST_LENGTH } else { DEFAULT_SWITCH_LENGTH };
        let span = given.unwrap_or(Span::Length(usual));
        let rate = cable.rate.or(speed).unwrap_or_else(|| {
            no_rate.push(links.len());
            DEFAULT_RATE
        });
        let has_span = given.is_some();
        links.push(Link { cable, rate, span, headroom: None, faces_host, has_span, ports });
    }
    fill_in_rates(&mut links, &no_rate, notes);
    copy_spans(&mut links, notes);
    let no_length = Vec::from_iter(links.iter().filter(|it| !it.has_span).map(|it| it.cable));
    if !no_length.is_empty() {
        notes.assumed(format!(
            "No file gives the length of {}, so those to hosts are {DEFAULT_HOST_LENGTH} and those between \
             switches are {DEFAULT_SWITCH_LENGTH}: {}.",
            counted(no_length.len(), "cable"),
            some_of(no_length)
        ));
    }
    if !mismatched.is_empty() {
        notes.check(format!(
            "The files give these cables two speeds, of which the graph's is used, or else the slower: {}.",
            some_of(mismatched)
        ));
    }
    if !unknown_switches.is_empty() && !switches.is_empty() {
        let names = some_of(unknown_switches);
        notes.assumed(format!(
            "These switches have no file, and are configured like the others: {names}."
        ));
    }
    if !unknown_ports.is_empty() {
        notes.assumed(format!(
            "These ports are not in their switches' files, and are like the most usual port there: {}.",
            some_of(unknown_ports)
        ));
    }
    Ok(links)
}

/// Gives the links at the `unknown` indices the commonest rate of the others.
fn fill_in_rates(links: &mut [Link], unknown: &[usize], notes: &mut Notes) {
    if unknown.is_empty() {
        return;
    }
    let known = links.iter().enumerate().filter(|(index, _)| unknown.binary_search(index).is_err());
    let rate = commonest(known.map(|(_, link)| link.rate)).unwrap_or(DEFAULT_RATE);
    for &index in unknown {
        links[index].rate = rate;
    }
    notes.assumed(format!(
        "No file gives the rate of {}, so it is {rate}: {}.",
        counted(unknown.len(), "cable"),
        some_of(unknown.iter().map(|&index| links[index].cable))
    ));
}

/// Gives each link whose switches have no file, and whose length is not given, the commonest length of the
/// other switches' links to hosts, or of their links to switches.
fn copy_spans(links: &mut [Link], notes: &mut Notes) {
    for faces_host in [true, false] {
        let alike = links.iter_mut().filter(|link| link.faces_host == faces_host);
        let (mut bare, configured): (Vec<_>, Vec<_>) = alike.partition(|it| it.ports.is_empty());
        bare.retain(|link| !link.has_span);
        let spans = configured.iter().filter(|link| link.has_span).map(|link| link.span);
        let Some(span) = commonest(spans).filter(|_| !bare.is_empty()) else { continue };
        for link in &mut bare {
            link.span = span;
            link.has_span = true;
        }
        notes.assumed(format!(
            "These cables of switches without a file are {} long, as most such cables of the others are: {}.",
            span.length(),
            some_of(bare.iter().map(|link| link.cable))
        ));
    }
}

/// Returns the headroom that the switches with files would give a `link` of one without. That is what their
/// own links of its rate and length have, or else their profile for those, or else what their links of its
/// rate have that are configured for the next greater length.
fn headroom_like_others(
    link: &Link,
    links: &[Link],
    switches: &Switches,
) -> Result<Option<Bytes>, Error> {
    let length = link.span.length();
    let mut candidates = Vec::new();
    for other in links.iter().filter(|it| !it.ports.is_empty() && it.rate == link.rate) {
        let reach = other.ports[0].length()?.unwrap_or(other.span.length());
        let excess = (other.span != link.span).then_some(reach);
        if excess.is_none() || length <= reach.max(other.span.length()) {
            candidates.push(((excess, other.faces_host != link.faces_host), other.headroom));
        }
    }
    let nearest = candidates.into_iter().min_set_by_key(|&(distance, _)| distance);
    let of_nearest = commonest(nearest.iter().map(|&(_, headroom)| headroom)).flatten();
    Ok(match nearest.first() {
        Some(((None, _), _)) => of_nearest,
        _ => switches.headroom_for(link.rate, length)?.or(of_nearest),
    })
}

/// Gives the links whose switches have no file the headroom of the others.
fn copy_headrooms(links: &mut [Link], switches: &Switches, notes: &mut Notes) -> Result<(), Error> {
    let kind = |link: &Link| (link.rate.as_bps() as u64, link.span, link.faces_host);
    let mut by_kind = BTreeMap::new();
    for link in links.iter().filter(|link| link.ports.is_empty()) {
        if let Entry::Vacant(entry) = by_kind.entry(kind(link)) {
            entry.insert(headroom_like_others(link, links, switches)?);
        }
    }
    let mut computed = Vec::new();
    for link in links.iter_mut().filter(|link| link.ports.is_empty()) {
        link.headroom = by_kind[&kind(link)];
        computed.extend(link.headroom.is_none().then_some(link.cable));
    }
    if !computed.is_empty() {
        notes.assumed(format!(
            "No other switch has a lossless profile for the speed and length of {} whose switches have \
             no file ({}). Their headroom is computed for the worst case, so the scenario cannot show \
             whether the real one is enough. Add those switches' files.",
            counted(computed.len(), "cable"),
            some_of(computed)
        ));
    }
    Ok(())
}

/// Orders the `cables` so that each node's ports come up in the order of their names, because a scenario
/// numbers ports in the order of its cables. Crossed cables can make that impossible, and some ports are
/// then out of order.
fn in_order_of_ports<'a>(cables: &'a [Cable], devices: &Devices) -> Vec<&'a Cable> {
    if devices.has_ordered_cables {
        return cables.iter().collect();
    }
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    for (index, cable) in cables.iter().enumerate() {
        for end in &cable.ends {
            by_node
                .entry((natural_key(&end.device), devices.node_at(end)))
                .or_default()
                .push((natural_key(end.port()), index));
        }
    }
    // For each cable, those that come just before it at its two ends.
    let mut earlier = vec![Vec::new(); cables.len()];
    for ports in by_node.values_mut() {
        ports.sort();
        ports.windows(2).for_each(|pair| earlier[pair[1].1].push(pair[0].1));
    }
    let (mut ordered, mut seen) = (Vec::new(), BTreeSet::new());
    for &(_, first) in by_node.values().flatten() {
        let mut waiting = Vec::from_iter(seen.insert(first).then_some(first));
        while let Some(&index) = waiting.last() {
            match earlier[index].iter().find(|&&before| seen.insert(before)) {
                Some(&before) => waiting.push(before),
                None => ordered.extend(waiting.pop().map(|index| &cables[index])),
            }
        }
    }
    ordered
}

/// Returns every switch port that has a cable and a known configuration, in the order of the links.
pub(super) fn configured_ports<'a>(links: &[Link<'a>]) -> Vec<SwitchPort<'a>> {
    let of_link = |link: &Link<'a>| {
        let length = match link.span {
            Span::Length(length) => Some(length),
            Span::Delay(_) => None,
        };
        Vec::from_iter(link.ports.iter().map(|port| port.on_link(link.rate, length)))
    };
    links.iter().flat_map(of_link).collect()
}

/// Gives the links their `headrooms`, of which there is one for each of [`configured_ports`].
pub(super) fn set_headrooms(
    links: &mut [Link],
    headrooms: &[Option<Bytes>],
    switches: &Switches,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<(), Error> {
    let (mut rest, mut uneven) = (headrooms.iter(), Vec::new());
    for link in links.iter_mut() {
        let sizes = Vec::from_iter(rest.by_ref().take(link.ports.len()).flatten());
        link.headroom = sizes.iter().min().map(|&&size| size);
        if !sizes.iter().all_equal() {
            uneven.push(link.cable);
        }
    }
    if !uneven.is_empty() {
        let cables = some_of(uneven);
        notes.check(format!(
            "The two ends of these cables differ in headroom, and the smaller is used: {cables}."
        ));
    }
    if headrooms.iter().any(Option::is_some) {
        copy_headrooms(links, switches, notes)?;
    }
    match links.iter().map(|link| link.headroom).all_equal_value() {
        Ok(None) => {}
        Ok(Some(size)) => {
            draft.set_text("switch.headroom", size, "BUFFER_PROFILE xoff");
            links.iter_mut().for_each(|link| link.headroom = None);
        }
        Err(_) => draft.set_text(
            "switch.headroom",
            "by-cable",
            "each cable below has its BUFFER_PROFILE xoff",
        ),
    }
    Ok(())
}
