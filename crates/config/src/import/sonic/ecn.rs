//! How switches mark packets with ECN.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use fabric_model::ids::Priority;
use fabric_model::settings::EcnSettings;
use fabric_model::units::{Bytes, Rate};
use fabric_scenario::Chip as Preset;
use itertools::Itertools;

use super::classes::Classes;
use super::port::SwitchPort;
use super::queues::NEVER;
use crate::import::draft::Draft;
use crate::import::hardware::Chip;
use crate::import::input::Error;
use crate::import::notes::{Notes, some_of};
use crate::import::tally::SwitchTally;

/// How a queue marks packets.
#[derive(Clone, Copy, PartialEq)]
enum Marking {
    Off,
    Ramp { kmin: Bytes, kmax: Bytes, percent: u8 },
}

impl Marking {
    /// Sets the thresholds in this `table`.
    fn set(self, table: &str, draft: &mut Draft) {
        let [min_key, max_key, pmax_key] =
            ["kmin", "kmax", "pmax"].map(|key| format!("{table}.{key}"));
        let Self::Ramp { kmin, kmax, percent } = self else {
            for key in [min_key, max_key] {
                draft.set_text(&key, NEVER, "out of reach, because these queues do not mark");
            }
            return;
        };
        draft.set_text(&min_key, kmin, "WRED_PROFILE green_min_threshold");
        draft.set_text(&max_key, kmax, "WRED_PROFILE green_max_threshold");
        let pmax = f64::from(percent) / 100.0;
        draft.set(&pmax_key, format_args!("{pmax:?}"), "WRED_PROFILE green_drop_probability");
    }

    /// Returns what a `chip` does if it is configured in this way.
    fn on(self, chip: &Preset, notes: &mut Notes) -> Self {
        let Self::Ramp { kmin, kmax, percent } = self else { return self };
        let in_force = chip.marking_in_force(percent);
        if in_force != percent {
            notes.check(format!(
                "green_drop_probability is {percent}, but a {} rounds that down to {in_force}%.",
                chip.name
            ));
        }
        if in_force == 0 {
            notes.check(format!(
                "A green_drop_probability of 0 marks no packet until a queue passes {kmax}, so that is \
                 both Kmin and Kmax."
            ));
            return Self::Ramp { kmin: kmax, kmax, percent: 100 };
        }
        Self::Ramp { kmin, kmax, percent: in_force }
    }
}

impl fmt::Display for Marking {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Off => f.write_str("no marking"),
            Self::Ramp { kmin, kmax, percent } => write!(f, "{kmin} to {kmax} at {percent}%"),
        }
    }
}

/// Returns how `port` marks `class`, unless its files do not say. Packets are green, since nothing here
/// gives them another colour.
fn marking(
    port: &SwitchPort,
    class: Priority,
    notes: &mut Notes,
) -> Result<Option<Marking>, Error> {
    let db = port.db();
    let mut name = port.of_queue(class, ["QUEUE", "wred_profile", "WRED_PROFILE"])?;
    if !db.has_table("QUEUE") && !port.switch.is_whole {
        name = db.keys("WRED_PROFILE").next();
        if let Some(name) = name {
            notes.assumed(format!(
                "There is no QUEUE table, so RoCE's queues use the WRED profile {name}."
            ));
        }
    }
    let Some(name) = name else {
        let is_known =
            port.switch.is_whole || (db.has_table("QUEUE") && db.has_table("WRED_PROFILE"));
        return Ok(is_known.then_some(Marking::Off));
    };
    let field = |field| db.get("WRED_PROFILE", name, field);
    let is_enabled =
        field("wred_green_enable").map(|it| it.one_of(&["true", "false"])).transpose()?;
    let marks = field("ecn").is_some_and(|it| it.text == "ecn_all" || it.text.contains("green"));
    if !marks && is_enabled == Some("true") {
        notes.check(format!("The WRED profile {name} drops green packets and does not mark them. The model does neither."));
    }
    let thresholds = field("green_min_threshold").zip(field("green_max_threshold"));
    if marks && thresholds.is_some() && is_enabled.is_none() {
        notes.check(format!(
            "The WRED profile {name} lacks wred_green_enable, whose default is false, so it does not mark."
        ));
    }
    let Some((min, max)) = thresholds.filter(|_| marks && is_enabled == Some("true")) else {
        return Ok(Some(Marking::Off));
    };
    let (kmin, kmax) = (min.bytes()?, max.bytes()?);
    if kmax < kmin {
        return Err(
            max.error(&format!("make it at least green_min_threshold, which is {}", kmin.0))
        );
    }
    let percent = field("green_drop_probability").map_or(Ok(100), |it| it.number(0..=100))?;
    Ok(Some(Marking::Ramp { kmin, kmax, percent }))
}

pub(super) fn describe_ecn(
    ports: &[SwitchPort],
    classes: &Classes,
    chip: &Chip,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<(), Error> {
    let (mut by_rate, mut uneven) = (BTreeMap::new(), Vec::new());
    for port in ports {
        let used = marking(port, classes.data, notes)?;
        let chip = chip.of_switch(&port.end.device);
        by_rate
            .entry(port.rate.as_bps() as u64)
            .or_insert((port.rate, SwitchTally::of("port")))
            .1
            .add(&port.end.device, port, used.map(|it| it.on(chip, notes)));
        for class in classes.lossless.iter() {
            uneven.extend((marking(port, class, notes)? != used).then_some(class));
        }
    }
    if !uneven.is_empty() {
        let (others, data) = (some_of(uneven), classes.data);
        notes.check(format!(
            "Priority {others} is marked differently from priority {data}, but not in the model."
        ));
    }
    let decide = |(rate, tally): (Rate, SwitchTally<_>)| {
        (rate, tally.decide(&format!("ECN marking at {rate}"), notes))
    };
    let decisions = Vec::from_iter(by_rate.into_values().map(decide));
    let usual = Vec::from_iter(decisions.iter().filter_map(|(rate, it)| Some((*rate, it.usual?))));
    if usual.is_empty() {
        notes.assumed("Switches mark at each scheme's default thresholds, which `fabric-bench describe` shows.");
    } else if usual.iter().any(|it| it.1 == Marking::Off) {
        notes.check(
            "RoCE's queues do not mark packets with ECN, so DCQCN will not slow their senders.",
        );
    }
    set_markings(&usual, true, draft);
    for switch in BTreeSet::from_iter(decisions.iter().flat_map(|it| it.1.odd()).map(|it| it.0)) {
        let mut own = Vec::from_iter(
            decisions.iter().filter_map(|(rate, it)| Some((*rate, *it.at(switch)?))),
        );
        if own.iter().all(|it| it.1 == Marking::Off) {
            draft.of_switch(switch).set("switch.ecn.enabled", false, "its queues do not mark");
            continue;
        }
        let speeds = own.len();
        own.retain(|it| !usual.contains(it));
        set_markings(&own, own.len() == speeds, draft.of_switch(switch));
    }
    Ok(())
}

/// Sets the thresholds of the ports of some speeds. One table does for them, if they are equal and `are_all`.
fn set_markings(markings: &[(Rate, Marking)], are_all: bool, draft: &mut Draft) {
    match markings.iter().map(|it| it.1).all_equal_value() {
        Ok(marking) if are_all => marking.set("switch.ecn", draft),
        _ => {
            for &(rate, marking) in markings {
                marking.set(&format!("switch.ecn.by_rate.{}", EcnSettings::key_for(rate)), draft);
            }
        }
    }
}
