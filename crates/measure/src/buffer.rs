//! How switches' buffers are divided, in words and as a table of headroom, for `describe`, the
//! verdict's assumptions and the page.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::settings::Headroom;
use fabric_model::topology::{LinkProperties, Medium};
use fabric_model::units::Duration;
use itertools::Itertools;

use crate::phrases::listed;
use crate::units::{Bytes, Plain};
use crate::vendor_headroom;

/// The headroom of each kind of switch port, beside what vendors ship.
pub struct HeadroomTable {
    /// The cells of each row, in the order of [`Self::HEADINGS`]. There are none if no priority is
    /// lossless.
    pub rows: Vec<[String; 5]>,
}

/// The ports that have one speed, one kind of peer and one cable delay.
struct PortGroup {
    cable: LinkProperties,
    given: Vec<u64>,
    worst_case: Vec<u64>,
}

impl HeadroomTable {
    /// The headings of the columns.
    pub const HEADINGS: [&str; 5] =
        ["switch port", "cable", "headroom", "worst case", "vendors ship"];

    /// What a reader needs to know about the columns.
    pub const CAPTION: &str = "Headroom is for each lossless priority of a port. A length is that of \
        a usual cable with this delay. The vendors' range is from SONiC's profiles for Tomahawk and \
        Spectrum switches, which cover 100, 400 and 800 Gb/s and up to 300 m, and it includes their \
        cells and safety margins.";

    /// Makes the table for `fabrics` that have the same topology. Where their headroom differs, a
    /// cell has the range. Of the cables of one kind of port, it shows the shortest and the longest.
    pub fn of(fabrics: &[&Fabric]) -> Self {
        let mut kinds = BTreeMap::<_, BTreeMap<Duration, PortGroup>>::new();
        let has_pfc =
            |it: &Fabric| !it.settings.priorities.lossless.is_empty() && !it.settings.uses_cbfc();
        for fabric in fabrics.iter().filter(|it| has_pfc(it)) {
            for switch in switches(fabric) {
                let sizes = (fabric.headrooms(switch).into_iter())
                    .zip(fabric.headrooms_under(Headroom::Auto, switch));
                for (port, (given, worst_case)) in fabric.topology.ports(switch).iter().zip(sizes) {
                    let (cable, to_switch) = (port.cable, !fabric.topology.is_host(port.peer));
                    let groups = kinds.entry((to_switch, cable.rate.as_bps() as u64)).or_default();
                    let empty = || PortGroup { cable, given: Vec::new(), worst_case: Vec::new() };
                    let group = groups.entry(cable.delay).or_insert_with(empty);
                    group.given.push(given.0);
                    group.worst_case.push(worst_case.0);
                }
            }
        }
        let mut rows = Vec::new();
        for ((to_switch, _), mut groups) in kinds {
            let ends = [groups.pop_first(), groups.pop_last()].into_iter().flatten();
            rows.extend(ends.map(|(_, group)| group.row(to_switch)));
        }
        Self { rows }
    }
}

impl PortGroup {
    fn row(&self, to_switch: bool) -> [String; 5] {
        let LinkProperties { rate, delay, .. } = self.cable;
        let metres = Medium::usual_length(delay).as_metres();
        let shipped = vendor_headroom(rate, metres).map(|it| it.start().0..=it.end().0);
        [
            format!("{rate} to a {}", if to_switch { "switch" } else { "host" }),
            format!("{} ({} m)", delay.to_tenths_of_a_nanosecond(), Plain(metres)),
            span_of(self.given.iter().copied()),
            span_of(self.worst_case.iter().copied()),
            shipped.map_or_else(|| "no table".to_owned(), span),
        ]
    }
}

/// Sentences about the buffer's slices and about headroom that is shared or too small. There are
/// none for a buffer in one piece with private, sufficient headroom.
///
/// They leave out figures that depend on the size of a scheme's frames, so that they are the same
/// for all schemes with the same settings.
pub fn buffer_sentences(fabric: &Fabric) -> Vec<String> {
    let settings = &fabric.settings.switch;
    let mut sentences = tier_sentences(fabric);
    if settings.slices > 1 {
        sentences.push(format!(
            "{} buffer is in {} slices of {}. A lossless packet is stored in the slice \
             of the port that it came in by, so one queue can be deeper than a slice. Ports are \
             dealt to the slices in turn, which balances them; no source shows how a \
             real chip maps them.",
            if sentences.is_empty() { "Each switch's" } else { "Otherwise, a switch's" },
            settings.slices,
            Bytes::from(settings.buffer.0 / u64::from(settings.slices)),
        ));
    }
    let short_port = fabric.worst_headroom_shortfall(|port| port.own);
    if let Some((allowance, switch)) = fabric.least_port_allowance() {
        sentences.push(format!(
            "{} has no room for a headroom for each lossless priority, so the priorities of a port share one \
             (switch.shared_headroom is by-port). All of them pause once they hold {} of it.",
            fabric.topology.name(switch),
            Bytes::from(allowance.0)
        ));
    }
    let keys_at = |switch| fabric.headroom_keys(switch);
    let short_pool = fabric.worst_headroom_shortfall(|port| port.pool).map(|(switch, ..)| switch);
    if let Some(rule) = short_pool.map_or(settings, |it| fabric.switch_settings(it)).shared_headroom
        && rule != fabric_model::settings::SharedHeadroom::ByPort
        && !fabric.settings.priorities.lossless.is_empty()
    {
        let outlook = match short_pool {
            Some(_) => {
                "It can run out if many ports pause together, and lossless packets are then dropped"
            }
            None if short_port.is_some() => "It holds all that the ports' own limits let them take",
            None => "It is enough for all ports to pause together",
        };
        let key = short_pool.map_or("switch.shared_headroom".into(), |it| keys_at(it)[1].clone());
        sentences.push(format!("Headroom is a shared pool ({key} is {rule}). {outlook}."));
    }
    if let Some((switch, ..)) = short_port {
        sentences.push(format!(
            "A port's headroom ({} is {}) is less than the worst case, so lossless \
             packets can be dropped.",
            keys_at(switch)[0],
            fabric.switch_settings(switch).headroom
        ));
    }
    sentences
}

/// Returns a sentence for each tier and named switch that has settings of its own, which lists them.
fn tier_sentences(fabric: &Fabric) -> Vec<String> {
    let sentence = |fabric_model::settings::OwnTable { name, tier, settings }| {
        let own = serde_json::to_value(settings).expect("settings are plain data");
        let by_rate = own["ecn"]["by_rate"].as_object().into_iter().flatten();
        let tables = [&own, &own["ecn"]].map(|it| (String::new(), it)).into_iter();
        let mut each = Vec::new();
        for (ports, table) in tables.chain(by_rate.map(|(rate, it)| (format!(" at {rate}"), it))) {
            let given =
                table.as_object()?.iter().filter(|(_, it)| !it.is_null() && !it.is_object());
            each.extend(given.map(|(key, value)| match value.as_bool() {
                Some(marks) => format!("ECN {}", if marks { "on" } else { "off" }),
                None => format!("{key} {}{ports}", value.to_string().trim_matches('"')),
            }));
        }
        let each = listed(each)?;
        Some(match tier {
            Some(_) => format!("The {name} switches have their own settings: {each}."),
            None => format!("{name} has its own settings: {each}."),
        })
    };
    fabric.settings.switch.own_tables().filter_map(sentence).collect()
}

/// Returns the size of the switches' buffers, as a range if they differ.
pub fn buffer_sizes(fabric: &Fabric) -> String {
    let sizes = switches(fabric).map(|switch| fabric.switch_settings(switch).buffer.0);
    let (least, most) = sizes.minmax().into_option().unwrap_or_default();
    span(least..=most)
}

/// Says how much of each slice, or of each buffer if it has no slices, is shared pool and headroom.
pub fn buffer_division(fabric: &Fabric) -> Option<String> {
    let slices = switches(fabric).flat_map(|switch| fabric.buffer_layout(switch));
    let slices = Vec::from_iter(slices.filter(|slice| slice.ports > 0));
    (!slices.is_empty()).then(|| {
        let is_sliced = switches(fabric).any(|it| fabric.switch_settings(it).slices > 1);
        format!(
            "each {} has {} of shared pool and {} of {}",
            if is_sliced { "slice" } else { "switch" },
            span_of(slices.iter().map(|slice| slice.pool().0)),
            span_of(slices.iter().map(|slice| slice.headroom.0)),
            if fabric.settings.uses_cbfc() { "memory for credits" } else { "headroom" },
        )
    })
}

fn switches(fabric: &Fabric) -> impl Iterator<Item = NodeId> {
    fabric.topology.nodes().filter(|&node| !fabric.topology.is_host(node))
}

fn span_of(sizes: impl Iterator<Item = u64>) -> String {
    let (least, most) =
        sizes.fold((u64::MAX, 0), |(least, most), it| (least.min(it), most.max(it)));
    span(least..=most)
}

/// "45.3 kB", or "33.8 kB to 147 kB" if the two ends are shown differently.
fn span(sizes: RangeInclusive<u64>) -> String {
    let [least, most] = [sizes.start(), sizes.end()].map(|&it| Bytes::from(it).to_string());
    if least == most { least } else { format!("{least} to {most}") }
}
