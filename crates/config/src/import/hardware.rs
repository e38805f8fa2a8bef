//! What no configuration sets: the switches' chip, and what is inside a GPU server.
//!
//! SONiC names only the model of a switch. A graph can say more in the attributes of its devices, as the
//! one from `config export` does.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use fabric_model::settings::SwitchSettings;
use fabric_model::units::{Bytes, Duration, Rate};
use fabric_scenario::{Chip as Preset, Gpu};
use itertools::Itertools;

use super::devices::{Device, Devices, Role};
use super::draft::Draft;
use super::input::Error;
use super::notes::{Notes, first_of, some_of};
use super::sonic::Switches;
use super::tally::{Decision, SwitchTally, Tally, commonest};

/// Parts of the names that SONiC has for NVIDIA's switches and their platforms, all of which have a Spectrum.
const NVIDIA: [&str; 6] = ["spectrum", "mellanox", "nvidia", "mlnx", "acs-msn", "acs-sn"];

const ORIGIN: &str = "an attribute in the graph";

/// The attributes of devices that are read somewhere, or that only repeat what the cables say.
const KNOWN: &str = "function chip queue_limit cell slices latency gpu gpus nics domain scale_up_rate scale_up_latency pcie_rate tier \
                     ports speeds buffer_bytes storage server";

/// What is known of the switches' chips.
pub(super) struct Chip {
    /// That of `[switch]`. There is none if any switch lacks one.
    pub preset: Option<&'static str>,
    /// The size of each switch's buffer, if a list of switches gives that.
    pub buffer: Decision<u64>,
    /// The chip or the model that the files give each switch, in lower case. It is a preset's name if there is one.
    models: BTreeMap<String, String>,
}

impl Chip {
    /// Returns the chip of one `switch`. If nothing names it, it is the fabric's.
    pub fn of_switch(&self, switch: &str) -> &'static Preset {
        Preset::of(self.models.get(switch).map(String::as_str).or(self.preset))
    }

    /// Returns whether `switch` has one of NVIDIA's chips, even if that has no preset.
    pub fn is_spectrum(&self, switch: &str) -> bool {
        let usual = || self.preset.or_else(|| commonest(self.models.values().map(String::as_str)));
        let model = self.models.get(switch).map(String::as_str).or_else(usual).unwrap_or_default();
        NVIDIA.iter().any(|part| model.contains(part))
    }
}

/// Sets the presets, and returns that of `[switch]` with [`Chip::models`].
fn describe_presets(
    devices: &Devices,
    switches: &Switches,
    draft: &mut Draft,
    notes: &mut Notes,
) -> (Option<&'static str>, BTreeMap<String, String>) {
    const ORIGIN: &str = "the switches' model, which gives the cell size and the slices";
    let (mut chips, mut models) = (SwitchTally::of("switch"), BTreeMap::new());
    let (mut unknown, mut disputed) = (Vec::new(), Vec::new());
    for (name, device) in devices.switches() {
        let in_graph = device.attributes.get("chip").map(String::as_str);
        // A file for all switches says less about this one than the graph does.
        let in_file =
            switches.model_of(name).filter(|_| in_graph.is_none() || switches.has_own(name));
        let given = [in_graph, in_file].into_iter().flatten();
        let presets = given.clone().filter_map(Preset::find).map(|it| it.name);
        disputed.extend((!presets.clone().all_equal()).then_some(name));
        unknown.extend(given.clone().filter(|model| Preset::find(model).is_none()));
        let preset = presets.clone().next();
        let model = preset.or(given.clone().next());
        models.extend(model.map(|it| (name.to_owned(), it.to_lowercase())));
        // An export describes a switch without a preset by its cells.
        let is_described = model.is_some() || device.attributes.contains_key("cell");
        chips.add(name, name, is_described.then_some(preset));
    }
    let show = |chip: &Option<&str>| chip.unwrap_or("a chip without a preset").to_owned();
    let chips = chips.decide_showing("The switches' chip", show, notes);
    let usual = chips.usual.flatten();
    // No table can take a preset away, so `[switch]` has one only if every switch does.
    let shared = usual.filter(|_| chips.odd().all(|it| it.1.is_some()));
    shared.iter().for_each(|chip| draft.set_text("switch.preset", chip, ORIGIN));
    let mut undescribed = Vec::new();
    for (name, _) in devices.switches() {
        let Some(chip) = chips.at(name).copied().unwrap_or(usual) else { continue };
        if chips.at(name).is_none() {
            models.insert(name.to_owned(), chip.to_owned());
            undescribed.push(name);
        }
        if Some(chip) != shared {
            draft.of_switch(name).set_text("switch.preset", chip, ORIGIN);
        }
    }
    if let Some(chip) = usual.filter(|_| !undescribed.is_empty()) {
        notes.assumed(format!(
            "No file gives the chip of these switches, so it is a {chip}, as on most others: {}.",
            some_of(undescribed)
        ));
    }
    if unknown.iter().any(|model| NVIDIA.iter().any(|part| model.to_lowercase().contains(part))) {
        notes.assumed(
            "An export takes a switch for one of NVIDIA's only by its preset, and NVIDIA's driver refuses the buffer \
             profiles of any other. Before you export, give each such switch the nearest preset of a Spectrum.",
        );
    }
    if !disputed.is_empty() {
        notes.check(format!(
            "The `hwsku` of these switches does not have their attribute `chip`, which is used: {}.",
            some_of(disputed)
        ));
    }
    if !unknown.is_empty() {
        notes.left_out(format!(
            "There is no preset for these models of switch: {}.",
            some_of(unknown)
        ));
    }
    (shared, models)
}

/// Adds the settings of the hardware to `draft`.
pub(super) fn describe(
    devices: &Devices,
    switches: &Switches,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<Chip, Error> {
    let all = Vec::from_iter(devices.switches().map(|(_, device)| device));
    let (chip, models) = describe_presets(devices, switches, draft, notes);
    let has_cell = attribute_of_each::<Bytes>(devices, "cell", notes)?
        .write_over_presets(draft, |draft, cell| draft.set_text("switch.cell", cell, ORIGIN));
    attribute_of_each::<u8>(devices, "slices", notes)?
        .write_over_presets(draft, |draft, slices| draft.set("switch.slices", slices, ORIGIN));
    if let Some(latency) = attribute::<Duration>(&all, "latency", notes)? {
        draft.set_text("switch.latency", latency, ORIGIN);
    }
    if let Some(limit) = attribute::<Bytes>(&all, "queue_limit", notes)? {
        draft.set_text("switch.queue_limit", limit, ORIGIN);
        notes.check(format!(
            "The graph limits a queue to {limit}, but no real switch pauses at such a limit."
        ));
    }
    if chip.is_none() && !has_cell {
        let plain = Vec::from_iter(
            devices.switches().map(|it| it.0).filter(|it| !draft.has_own_preset(it)),
        );
        let which = match plain.len() < all.len() {
            true => format!(" on {}", some_of(plain)),
            false => String::new(),
        };
        notes.assumed(format!(
            "The chip is not known{which}, so the buffer is one pool with cells of 1 B, and a switch takes {}. \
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
    for device in devices.iter() {
        attribute_of::<bool>(device, "server")?;
        attribute_of::<bool>(device, "storage")?;
    }
    let buffer = attribute_of_each(devices, "buffer_bytes", notes)?;
    Ok(Chip { preset: chip, buffer, models })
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
    match attribute::<usize>(&servers, "nics", notes)? {
        Some(nics) => draft.set("servers.nics", nics, ORIGIN),
        None => draft.set("servers.nics", nics, "the cables of a server"),
    }
    if let Some(domain) = attribute::<u32>(&servers, "domain", notes)? {
        draft.set("servers.domain", domain, ORIGIN);
    }
    if let Some(latency) = attribute::<Duration>(&servers, "scale_up_latency", notes)? {
        draft.set_text("servers.scale_up_latency", latency, ORIGIN);
    }
    if let Some(rate) = attribute::<Rate>(&servers, "pcie_rate", notes)? {
        draft.set_text("servers.pcie_rate", rate, ORIGIN);
    }
    if let Some(rate) = attribute::<Rate>(&servers, "scale_up_rate", notes)? {
        draft.set_text("servers.scale_up_rate", rate, ORIGIN);
    }
    let names = Gpu::ALL.map(Gpu::name);
    match attribute::<String>(&servers, "gpu", notes)?.map(|it| it.to_lowercase()) {
        Some(gpu) if names.contains(&gpu) => draft.set_text("servers.gpu", gpu, ORIGIN),
        Some(gpu) => {
            let problem = format!("`{gpu:.40}` cannot be the gpu of a server");
            return Err(Error::of_all(problem, &format!("write one of {}", names.join(", "))));
        }
        None => notes.assumed(
            "The GPUs are H100s, which decides how they are joined and which algorithms NCCL chooses. Set \
             `servers.gpu` if not.",
        ),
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
        tally.add(&device.name, attribute_of(device, name)?);
    }
    Ok(tally.decide(&format!("The attribute {name}"), notes))
}

/// Returns the value that each switch has for the attribute `name`.
fn attribute_of_each<T>(
    devices: &Devices,
    name: &str,
    notes: &mut Notes,
) -> Result<Decision<T>, Error>
where
    T: FromStr + PartialEq + Clone + Display,
{
    let mut tally = SwitchTally::of("switch");
    for (switch, device) in devices.switches() {
        tally.add(switch, switch, attribute_of(device, name)?);
    }
    Ok(tally.decide(&format!("The attribute {name}"), notes))
}

fn attribute_of<T: FromStr>(device: &Device, name: &str) -> Result<Option<T>, Error> {
    let Some(text) = device.attributes.get(name) else { return Ok(None) };
    text.parse().map(Some).map_err(|_| {
        let problem = format!("`{text:.40}` cannot be the {name} of {}", device.name);
        Error::of_all(problem, "write it in the graph as a scenario would")
    })
}
