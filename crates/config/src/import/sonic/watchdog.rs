//! SONiC's PFC watchdog, as its orchagent reads `PFC_WD` (`pfcwdorch.cpp` and `pfcwdsworch.cpp` in sonic-swss).

use std::collections::BTreeMap;
use std::fmt;

use fabric_model::units::Duration;

use super::classes::{Classes, listed};
use super::port::SwitchPort;
use crate::import::draft::Draft;
use crate::import::input::Error;
use crate::import::notes::{Notes, some_of};
use crate::import::tally::Tally;
use crate::rounding::{DETECTION_MILLIS, RESTORATION_MILLIS};

/// SONiC's watchdog as it ships.
const USUAL: Watchdog = Watchdog { action: "drop", detection: 200, restoration: Some(200) };

/// SONiC discards a port's row if it has any other field.
const FIELDS: [&str; 4] = ["action", "detection_time", "restoration_time", "pfc_stat_history"];

/// The watchdog of one port, with its times in ms.
#[derive(Clone, Copy, PartialEq)]
struct Watchdog {
    action: &'static str,
    detection: u64,
    /// Without this, a queue is never restored.
    restoration: Option<u64>,
}

impl fmt::Display for Watchdog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "`{}` with detection in {} ms and ", self.action, self.detection)?;
        match self.restoration {
            Some(millis) => write!(f, "restoration in {millis} ms"),
            None => f.write_str("no restoration"),
        }
    }
}

/// For each thing that may be a mistake, the ports that have it.
type Doubts = BTreeMap<String, Vec<String>>;

/// Returns the watchdog that a `port`'s row of `PFC_WD` starts, if it starts one.
fn of_row(
    port: &SwitchPort,
    doubts: &mut Doubts,
    notes: &mut Notes,
) -> Result<Option<Watchdog>, Error> {
    let mut flaw = port
        .fields("PFC_WD")
        .find(|it| !FIELDS.contains(it))
        .map(|it| format!("the field {it:.40}"));
    let mut millis = |field, allowed: std::ops::RangeInclusive<u64>| {
        let time =
            port.get("PFC_WD", field).map(|it| it.number(0..=u32::MAX.into())).transpose()?;
        if let Some(time) = time.filter(|it| !allowed.contains(it)) {
            let (least, most) = allowed.into_inner();
            flaw = Some(format!("a {field} of {time} ms, outside {least} to {most}"));
        }
        Ok::<_, Error>(time)
    };
    let detection = millis("detection_time", DETECTION_MILLIS)?;
    let restoration = millis("restoration_time", RESTORATION_MILLIS)?;
    let written = port.get("PFC_WD", "action");
    let action = written.map_or(Ok("drop"), |it| it.one_of(&["drop", "forward", "alert"]))?;
    if written.is_some_and(|it| it.text != action) {
        flaw = Some("an action that is not in lower case".to_owned());
    }
    if detection.is_none() && (written.is_some() || restoration.is_some()) {
        flaw = Some("no detection_time".to_owned());
    }
    if let Some(flaw) = flaw {
        let doubt = format!(
            "SONiC discards a row of PFC_WD that has {flaw}, so these ports have no watchdog"
        );
        doubts.entry(doubt).or_default().push(port.to_string());
        return Ok(None);
    }
    if action == "alert" {
        notes.left_out("The watchdog's action `alert`. Those ports have no watchdog in the model.");
        return Ok(None);
    }
    Ok(detection.map(|detection| Watchdog { action, detection, restoration }))
}

/// Returns whether a `port` that has a watchdog watches RoCE's priority, or any if that is lossy. The model has one
/// watchdog for all priorities.
fn is_watched(
    port: &SwitchPort,
    classes: &Classes,
    doubts: &mut Doubts,
    notes: &mut Notes,
) -> Result<bool, Error> {
    let Some(watched) = listed(port, "pfcwd_sw_enable")? else {
        notes.assumed(
            "A port without pfcwd_sw_enable has its watchdog on every priority with PFC. Today's SONiC watches only \
             the priorities in that field, so check that the running switch has it.",
        );
        return Ok(true);
    };
    let (watched, unwatched) = (classes.lossless.and(watched), classes.lossless.without(watched));
    let is_on = !watched.is_empty() && !unwatched.contains(classes.data);
    if !watched.is_empty() && !unwatched.is_empty() {
        let doubt = format!(
            "pfcwd_sw_enable leaves out priority {}, which has PFC. The model watches all priorities or none, so it \
             watches {} on these ports",
            some_of(unwatched.iter()),
            if is_on { "all" } else { "none" }
        );
        doubts.entry(doubt).or_default().push(port.to_string());
    }
    Ok(is_on)
}

pub(super) fn describe_watchdog(
    ports: &[SwitchPort],
    classes: &Classes,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<(), Error> {
    let (mut tally, mut doubts) = (Tally::of("port"), Doubts::new());
    for port in ports {
        if port.db().get("PFC_WD", "GLOBAL", "BIG_RED_SWITCH").is_some_and(|it| it.text == "enable")
        {
            let doubt = "BIG_RED_SWITCH makes a switch drop the packets of every watched queue, storm or not. The \
                         model leaves that out, but it is enabled on these switches";
            doubts.entry(doubt.to_owned()).or_default().push(port.end.device.clone());
        }
        let has_list = listed(port, "pfcwd_sw_enable")?.is_some();
        match of_row(port, &mut doubts, notes)? {
            Some(watchdog) => {
                tally.add(
                    port,
                    Some(is_watched(port, classes, &mut doubts, notes)?.then_some(watchdog)),
                );
            }
            None if port.switch.is_whole || port.db().has_table("PFC_WD") => {
                tally.add(port, Some(None))
            }
            None if has_list && !is_watched(port, classes, &mut doubts, notes)? => {
                tally.add(port, Some(None));
            }
            None => {}
        }
    }
    for (doubt, places) in doubts {
        notes.check(format!("{doubt}: {}.", some_of(places)));
    }
    let show = |it: &Option<Watchdog>| it.map_or("no watchdog".to_owned(), |it| it.to_string());
    let (watchdog, origin) = match tally.decide_showing("The PFC watchdog", show, notes) {
        Some(watchdog) => (watchdog, "PFC_WD"),
        None => {
            notes.assumed(format!(
                "The PFC watchdog drops a queue's packets after {} ms, as SONiC's does.",
                USUAL.detection
            ));
            (Some(USUAL), "assumed")
        }
    };
    let Some(Watchdog { action, detection, restoration }) = watchdog else {
        notes.check(
            "No PFC watchdog is in force, so a deadlock or a pause storm would last for ever.",
        );
        draft.set_text("watchdog.action", "off", "PFC_WD watches no port");
        return Ok(());
    };
    draft.set_text("watchdog.action", action, origin);
    draft.set_text("watchdog.detection_time", Duration::from_millis(detection), origin);
    let (restoration, origin) = match restoration {
        Some(millis) => (Duration::from_millis(millis), origin),
        None => {
            let longest = Duration::from_millis(*RESTORATION_MILLIS.end());
            notes.check(format!(
                "PFC_WD has no restoration_time, so SONiC never restores a queue after a storm. The scenario has the \
                 longest time that it can, which is {longest}."
            ));
            (longest, "the longest, since PFC_WD restores no queue")
        }
    };
    draft.set_text("watchdog.restoration_time", restoration, origin);
    Ok(())
}
