//! What no configuration sets: the switches' chip, and what is inside a GPU server.
//!
//! SONiC names only the model of a switch. A graph can say more in the attributes of its devices, as the
//! one from `config export` does.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use fabric_model::settings::SwitchSettings;
use fabric_model::units::{Bytes, Duration, Rate};
use fabric_scenario::Chip as Preset;

use super::devices::{Device, Devices, Role};
use super::draft::Draft;
use super::input::Error;
use super::notes::{Notes, first_of, some_of};
use super::sonic::Switches;
use super::tally::{Tally, commonest};

/// Parts of the names that SONiC has for NVIDIA's switches and their platforms, all of which have a Spectrum.
const NVIDIA: [&str; 6] = ["spectrum", "mellanox", "nvidia", "mlnx", "acs-msn", "acs-sn"];

const ORIGIN: &str = "an attribute in the graph";

/// The attributes of devices that are read somewhere, or that only repeat what the cables say.
const KNOWN: &str = "function chip queue_limit cell slices latency gpus domain scale_up_rate scale_up_latency tier \
                     ports speeds buffer_bytes storage server";

/// What is known of the switches' chip.
pub(super) struct Chip {
    pub preset: Option<&'static str>,
    /// The size of its buffer, if a list of switches gives that.
    pub buffer: Option<Bytes>,
    /// Whether it is one of NVIDIA's, even if it has no preset.
    pub is_spectrum: bool,
    /// The chip that the graph names for each switch.
    named: BTreeMap<String, String>,
}

impl Chip {
    /// Returns the chip of one `switch`, whose file may give its `model`. If nothing names it, it is the fabric's.
    pub fn of_switch(&self, switch: &str, model: Option<&str>) -> &'static Preset {
        match [self.named.get(switch).map(String::as_str), model] {
            [None, None] => Preset::of(self.preset),
            names => names.into_iter().flatten().find_map(Preset::find).unwrap_or(Preset::of(None)),
        }
    }
}

/// Adds the settings of the hardware to `draft`.
pub(super) fn describe(
    devices: &Devices,
    switches: &Switches,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<Chip, Error> {
    let all = Vec::from_iter(devices.iter().filter(|device| device.role.is_switch()));
    let (mut chips, mut unknown) = (Tally::of("switch"), Vec::new());
    let named =
        all.iter().filter_map(|it| Some((it.name.as_str(), it.attributes.get("chip")?.as_str())));
    for (switch, model) in named.clone().chain(switches.models()) {
        match Preset::find(model) {
            Some(preset) => chips.add(switch, Some(preset.name)),
            None => unknown.push(model),
        }
    }
    let chip = chips.decide("The switches' chip", notes);
    let model = chip.or(commonest(unknown.iter().copied())).unwrap_or_default().to_lowercase();
    let is_spectrum = NVIDIA.iter().any(|part| model.contains(part));
    if let Some(chip) = chip {
        draft.set_text(
            "switch.preset",
            chip,
            "the switches' model, which gives the cell size and the slices",
        );
    }
    let cell = attribute::<Bytes>(&all, "cell", notes)?;
    if let Some(cell) = cell {
        draft.set_text("switch.cell", cell, ORIGIN);
    }
    if let Some(slices) = attribute::<u8>(&all, "slices", notes)? {
        draft.set("switch.slices", slices, ORIGIN);
    }
    if let Some(latency) = attribute::<Duration>(&all, "latency", notes)? {
        draft.set_text("switch.latency", latency, ORIGIN);
    }
    if let Some(limit) = attribute::<Bytes>(&all, "queue_limit", notes)? {
        draft.set_text("switch.queue_limit", limit, ORIGIN);
        notes.check(format!(
            "The graph limits a queue to {limit}, but no real switch pauses at such a limit."
        ));
    }
    if !unknown.is_empty() {
        notes.left_out(format!(
            "There is no preset for these models of switch: {}.",
            some_of(unknown)
        ));
    }
    if chip.is_none() && cell.is_none() {
        notes.assumed(format!(
            "The chip is not known, so the buffer is one pool with cells of 1 B, and a switch takes {}. \
             Real cells are 144 to 254 B, and small packets then need more headroom. Set `switch.preset`, \
             or `switch.cell` and `switch.slices`.",
            SwitchSettings::default().latency
        ));
    }
    notes.assumed(
        "No configuration gives the NICs' latencies or their rate of ACKs, which have their defaults. \
         Switches route by ECMP over all shortest paths, with a hash of our own.",
    );
    describe_servers(devices, draft, notes)?;
    note_unread_attributes(devices, notes);
    let buffer = attribute(&all, "buffer_bytes", notes)?.map(Bytes);
    let named = named.map(|(switch, chip)| (switch.to_owned(), chip.to_owned())).collect();
    Ok(Chip { preset: chip, buffer, is_spectrum, named })
}

fn note_unread_attributes(devices: &Devices, notes: &mut Notes) {
    let names = devices.iter().flat_map(|device| device.attributes.keys());
    let unread =
        Vec::from_iter(names.filter(|name| !KNOWN.split_whitespace().any(|it| it == *name)));
    if !unread.is_empty() {
        notes.left_out(format!("These attributes of devices: {}.", first_of(12, unread)));
    }
}

fn describe_servers(devices: &Devices, draft: &mut Draft, notes: &mut Notes) -> Result<(), Error> {
    let servers = Vec::from_iter(devices.iter().filter(|device| device.role == Role::Server));
    let most = |kind| servers.iter().map(|server| server.count_of(kind)).max();
    let Some((nics, gpus)) = most("nic").zip(most("gpu")) else { return Ok(()) };
    match attribute::<usize>(&servers, "gpus", notes)? {
        Some(gpus) => draft.set("servers.gpus", gpus, ORIGIN),
        None => draft.set("servers.gpus", gpus.max(nics), "assumed from the cables of a server"),
    }
    draft.set("servers.nics", nics, "the cables of a server");
    if let Some(domain) = attribute::<u32>(&servers, "domain", notes)? {
        draft.set("servers.domain", domain, ORIGIN);
    }
    if let Some(latency) = attribute::<Duration>(&servers, "scale_up_latency", notes)? {
        draft.set_text("servers.scale_up_latency", latency, ORIGIN);
    }
    match attribute::<Rate>(&servers, "scale_up_rate", notes)? {
        Some(rate) => draft.set_text("servers.scale_up_rate", rate, ORIGIN),
        None => {
            notes.assumed("The GPUs of a server are joined as H100s are. Set `servers.gpu` if not.")
        }
    }
    Ok(())
}

/// Returns the value that most of these `devices` have for the attribute `name`.
fn attribute<T>(devices: &[&Device], name: &str, notes: &mut Notes) -> Result<Option<T>, Error>
where
    T: FromStr + PartialEq + Display,
{
    let mut tally = Tally::of("device");
    for device in devices {
        let Some(text) = device.attributes.get(name) else { continue };
        let refuse = |_| {
            let problem = format!("`{text:.40}` cannot be the {name} of {}", device.name);
            Error::of_all(problem, "write it in the graph as a scenario would")
        };
        tally.add(&device.name, Some(text.parse().map_err(refuse)?));
    }
    Ok(tally.decide(&format!("The attribute {name}"), notes))
}
