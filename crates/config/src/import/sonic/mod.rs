//! Reads the configuration of SONiC switches.
//!
//! `owners` decides which switch each file is for. `classes`, `buffers`, `queues`, `ecn` and `watchdog` then turn the
//! tables of the ports that have cables into settings.

mod buffers;
mod classes;
mod config_db;
mod ecn;
mod lookup;
mod owners;
mod port;
mod profiles;
mod queues;
mod unread;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use fabric_model::units::{Bytes, Length, Rate};
use itertools::Itertools;

pub(super) use buffers::buffers;
pub(super) use classes::Classes;
pub(super) use config_db::recognises;
pub(super) use lookup::recognises as recognises_lookup;
pub(super) use port::SwitchPort;
pub(super) use queues::{OtherQueues, queues};

use super::cable::{Cable, End, Plan, natural_key};
use super::device_names::DeviceNames;
use super::input::{Error, Source};
use super::notes::{Notes, some_of};
use super::tally::commonest;
use config_db::ConfigDb;
use lookup::Lookup;
use owners::Owners;
use port::Switch;
use profiles::LosslessProfile;

/// The tables from which anything is read.
const TABLES: [&str; 20] = [
    "DEVICE_METADATA",
    "DEVICE_NEIGHBOR",
    "DEVICE_NEIGHBOR_METADATA",
    "PORT",
    "CABLE_LENGTH",
    "BUFFER_POOL",
    "BUFFER_PROFILE",
    "BUFFER_PG",
    "BUFFER_QUEUE",
    "DEFAULT_LOSSLESS_BUFFER_PARAMETER",
    "WRED_PROFILE",
    "SCHEDULER",
    "QUEUE",
    "PORT_QOS_MAP",
    "DSCP_TO_TC_MAP",
    "TC_TO_QUEUE_MAP",
    "TC_TO_PRIORITY_GROUP_MAP",
    "MAP_PFC_PRIORITY_TO_QUEUE",
    "PFC_WD",
    "SWITCH_TRIMMING",
];

/// What the switch is called if the files describe one without naming it.
const NAMELESS: &str = "leaf-0";

/// The configuration of all switches.
pub(super) struct Switches<'a> {
    own: BTreeMap<String, Switch<'a>>,
    /// What applies to a switch that has no file of its own.
    common: Option<Switch<'a>>,
    /// The devices of the graphs and lists, and the switches that have files.
    devices: DeviceNames,
}

/// One file, parsed on its own to see whose it is.
struct File<'a> {
    source: &'a Source,
    json: serde_json::Value,
    hostname: Option<String>,
    neighbours: Vec<String>,
    is_whole: bool,
}

impl<'a> File<'a> {
    fn read(source: &'a Source, notes: &mut Notes) -> Result<Self, Error> {
        let (json, mut db) = (config_db::parse(source)?, ConfigDb::default());
        db.apply(&json, source)?;
        config_db::note_repeated_keys(source, notes);
        db.note_overlapping_keys(source, notes);
        let hostname =
            db.get("DEVICE_METADATA", "localhost", "hostname").map(|it| it.text.to_owned());
        let neighbours =
            db.keys("DEVICE_NEIGHBOR").filter_map(|it| db.get("DEVICE_NEIGHBOR", it, "name"));
        let neighbours = neighbours.map(|name| name.text.to_owned()).collect();
        // A switch that has not been named calls itself `sonic`.
        let hostname = hostname.filter(|name| !["", "sonic", "localhost"].contains(&name.as_str()));
        Ok(Self { source, hostname, neighbours, is_whole: port::is_whole(&db), json })
    }
}

/// Refuses two whole configurations that differ and have the same owner, such as a file and its backup.
/// Nothing says which of them the switch runs.
fn check_one_whole_each(files: &[File], owners: &[Option<String>]) -> Result<(), Error> {
    let mut firsts = BTreeMap::new();
    for (file, owner) in files.iter().zip(owners).filter(|(file, _)| file.is_whole) {
        let first = *firsts.entry(owner).or_insert(file);
        if first.json != file.json {
            let (other, switch) =
                (first.source.path.display(), owner.as_deref().unwrap_or("every switch"));
            let problem = format!(
                "this and {other} are both whole configurations of {switch}, and they differ"
            );
            let remedy = "leave out any backup, and give each switch a `hostname`, or a folder with its name in the graph";
            return Err(file.source.error(1, problem, remedy));
        }
    }
    Ok(())
}

/// Refuses a file that is named like a backup of another, if it has `overruled` that one, or is of the
/// same kind and for the same switch but differs from it.
fn check_no_backup(
    files: &[File],
    owners: &[Option<String>],
    overruled: &BTreeSet<(&Path, &Path)>,
) -> Result<(), Error> {
    let kind = |file: &File| (file.is_whole, file.json.is_array());
    let owned = || files.iter().zip(owners);
    for (real, owner) in owned() {
        let name = real.source.path.to_string_lossy();
        if !name.ends_with(".json") {
            continue;
        }
        for (other, its_owner) in owned() {
            let path = other.source.path.to_string_lossy();
            let ending = path.strip_prefix(&*name);
            if ending.is_none_or(|it| it.is_empty() || it.contains('/')) {
                continue;
            }
            let is_rival =
                its_owner == owner && kind(other) == kind(real) && other.json != real.json;
            if is_rival || overruled.contains(&(&real.source.path, &other.source.path)) {
                let problem = format!("this seems to be a backup of {name}, and differs from it");
                return Err(other.source.error(1, problem, "leave it out, or rename it"));
            }
        }
    }
    Ok(())
}

/// Notes the `pairs` of files in which the second changes a value of the first.
fn note_overruled(pairs: &BTreeSet<(&Path, &Path)>, notes: &mut Notes) {
    if !pairs.is_empty() {
        let pairs = pairs.iter().map(|it| format!("{} over {}", it.1.display(), it.0.display()));
        notes.check(format!(
            "Where two files give a switch different values, the later one counts: {}.",
            some_of(pairs)
        ));
    }
}

/// Takes the one configuration that is to stand for all, from `strays` that no cable ends at.
fn take_only_switch<'a>(
    strays: &mut BTreeMap<String, Switch<'a>>,
    notes: &mut Notes,
) -> Result<Option<Switch<'a>>, Error> {
    if strays.len() > 1 {
        return Err(Error::of_all(
            format!(
                "no cable ends at any of the switches that have files: {}",
                some_of(strays.keys())
            ),
            "give each a `hostname`, or a folder, with its name in the graph, or give one file for all",
        ));
    }
    let Some((name, switch)) = strays.pop_first() else { return Ok(None) };
    notes
        .assumed(format!("No cable ends at {name}, so its configuration is that of every switch."));
    Ok(Some(switch))
}

impl<'a> Switches<'a> {
    /// Reads the JSON `sources` and the `lookups`. The `plans` say which devices there are.
    pub fn read(
        sources: impl Iterator<Item = &'a Source>,
        lookups: impl Iterator<Item = &'a Source>,
        plans: &[Plan],
        notes: &mut Notes,
    ) -> Result<Self, Error> {
        let mut files: Vec<_> = sources.map(|it| File::read(it, notes)).try_collect()?;
        // A patch changes a whole configuration, in whatever order the two were given.
        files.sort_by_key(|file| !file.is_whole);
        let lookups = Vec::from_iter(lookups);
        let planned = BTreeSet::from_iter(plans.iter().flat_map(Plan::names));
        let owners = Owners::of(&files, &lookups, &planned)?;
        check_one_whole_each(&files, &owners.of_files)?;

        let shared = files.iter().zip(&owners.of_files).filter(|(_, owner)| owner.is_none());
        let shared = Vec::from_iter(shared.map(|(file, _)| file.source.path.display()));
        let named = owners.of_files.iter().chain(&owners.of_lookups).flatten();
        let mut names = BTreeSet::from_iter(named.map(Some));
        if !shared.is_empty() || (files.is_empty() && owners.of_lookups.contains(&None)) {
            names.insert(None);
        }
        let (mut next, mut overruled, mut all) = (ConfigDb::default(), BTreeSet::new(), Vec::new());
        for &name in &names {
            let mut db = std::mem::take(&mut next);
            for (file, owner) in files.iter().zip(&owners.of_files) {
                if owner.is_none() || owner.as_ref() == name {
                    db.apply(&file.json, file.source)?;
                }
            }
            next = db.for_next_switch();
            overruled.append(&mut db.overruled);
            all.push(Switch::new(db));
        }
        for &source in &lookups {
            Lookup::read(source)?;
        }
        check_no_backup(&files, &owners.of_files, &overruled)?;
        note_overruled(&overruled, notes);

        let models = names.iter().copied().zip(all.iter().map(Switch::model)).collect();
        let tables = owners.lookups(&files, &lookups, &models, notes);
        let (mut own, mut common) = (BTreeMap::new(), None);
        for ((name, mut switch), table) in names.into_iter().zip(all).zip(tables) {
            switch.lookup = table.map(Lookup::read).transpose()?;
            match name {
                Some(name) => _ = own.insert(name.clone(), switch),
                None => common = Some(switch),
            }
        }

        let is_planned = plans.iter().any(|plan| !plan.cables.is_empty());
        if own.is_empty() && !is_planned {
            own.extend(common.take().map(|switch| (NAMELESS.to_owned(), switch)));
        } else if !shared.is_empty() {
            notes.assumed(format!(
                "These files name no switch, so they apply to all: {}.",
                some_of(shared)
            ));
        }
        let neighbours = BTreeSet::from_iter(files.iter().flat_map(|file| &file.neighbours));
        let is_stray = |(name, switch): (&String, &Switch)| {
            let is_cabled = planned.contains(name) || neighbours.contains(name);
            !is_cabled && !switch.db.has_table("DEVICE_NEIGHBOR")
        };
        if is_planned && own.iter().all(is_stray) {
            common = take_only_switch(&mut own, notes)?.or(common);
        }
        let devices = planned.into_iter().chain(own.keys()).collect();
        Ok(Self { own, common, devices })
    }

    pub fn is_empty(&self) -> bool {
        self.all().next().is_none()
    }

    fn all(&self) -> impl Iterator<Item = &Switch<'a>> {
        self.own.values().chain(&self.common)
    }

    fn of(&self, device: &str) -> Option<&Switch<'a>> {
        self.own.get(device).or(self.common.as_ref())
    }

    /// Iterates over the names of the switches that have files of their own.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.own.keys()
    }

    pub fn has_own(&self, device: &str) -> bool {
        self.own.contains_key(device)
    }

    /// Returns the model of `switch`, if its files give one.
    pub fn model_of(&self, switch: &str) -> Option<&str> {
        self.of(switch)?.model()
    }

    /// Returns what any switch's `DEVICE_NEIGHBOR_METADATA` says that `device` is, such as `Server`.
    pub fn type_of(&self, device: &str) -> Option<&str> {
        self.all()
            .find_map(|it| it.db.get("DEVICE_NEIGHBOR_METADATA", device, "type"))
            .map(|it| it.text)
    }

    /// Returns the cables in each switch's `DEVICE_NEIGHBOR`.
    pub fn neighbours(&self) -> Result<Vec<Vec<Cable>>, Error> {
        let mut all = Vec::new();
        for (name, Switch { db, .. }) in &self.own {
            let mut cables = Vec::new();
            // eth0 is a switch's management port.
            for key in db
                .keys("DEVICE_NEIGHBOR")
                .filter(|&it| it != "eth0")
                .sorted_by_key(|it| natural_key(it))
            {
                let field = |field| db.get("DEVICE_NEIGHBOR", key, field);
                // The oldest releases key a row by the neighbour, and give the local port as a field.
                let (local, peer) = match (field("local_port"), field("name")) {
                    (_, Some(peer)) if peer.text.is_empty() => {
                        return Err(peer.error("name the device"));
                    }
                    (local, Some(peer)) => (local.map_or(key, |it| it.text), peer.text),
                    (Some(local), None) => (local.text, key),
                    (None, None) => continue,
                };
                let peer = match self.devices.fitting(peer)[..] {
                    [device] => device,
                    _ => peer,
                };
                let far =
                    End::new(peer, field("port").map(|it| it.text).filter(|it| !it.is_empty()));
                cables.push(Cable::between(far, End::new(name, Some(local))));
            }
            all.push(cables);
        }
        Ok(all)
    }

    /// Gives their own names to the ports that `cables` call by their aliases, such as `etp1`, on the devices that
    /// are `wanted`.
    ///
    /// One port's alias can be another's name, as `Ethernet32` is on some of Arista's switches. It is taken for the
    /// alias if the other cables of that switch use aliases.
    pub fn replace_aliases(&self, cables: &mut [Cable], is_wanted: impl Fn(&str) -> bool) {
        let ends = cables.iter_mut().flat_map(|cable| &mut cable.ends);
        let ends = ends.filter(|end| is_wanted(&end.device));
        for (device, ends) in ends.into_group_map_by(|end| end.device.clone()) {
            let Some(switch) = self.of(&device) else { continue };
            let meanings =
                |end: &End| (switch.has_port(end.port()), switch.port_with_alias(end.port()));
            let uses_aliases = ends.iter().any(|end| matches!(meanings(end), (false, Some(_))))
                && !ends.iter().any(|end| matches!(meanings(end), (true, None)));
            for end in ends {
                if let (is_name, Some(port)) = meanings(end)
                    && (uses_aliases || !is_name)
                {
                    end.ports[0] = port.to_owned();
                }
            }
        }
    }

    /// Returns the configuration of the port at this `end`, unless nothing is known of its switch.
    pub fn port_at<'s>(&'s self, end: &'s End, faces_host: bool) -> Option<SwitchPort<'s>> {
        Some(self.of(&end.device)?.port_at(end, faces_host))
    }

    /// Returns the headroom of the profile that most switches have for a cable of this `rate` and `length`.
    pub fn headroom_for(&self, rate: Rate, length: Length) -> Result<Option<Bytes>, Error> {
        let cable = format!("{}m", length.as_metres());
        let profiles: Vec<_> = self
            .all()
            .map(|switch| LosslessProfile::for_cable(switch, rate, &cable))
            .try_collect()?;
        Ok(commonest(profiles.iter().filter_map(|profile| profile.xoff)))
    }

    /// Returns whether the files say that the port at this `end` is shut down.
    pub fn is_down(&self, end: &End, notes: &mut Notes) -> Result<bool, Error> {
        let Some(switch) = self.of(&end.device) else { return Ok(false) };
        let Some(port) = end.ports.iter().find_map(|it| switch.name_of(it)) else {
            return Ok(false);
        };
        // A file for all switches may leave it to each of them to bring its ports up.
        let is_known =
            self.has_own(&end.device) || switch.db.get("PORT", port, "admin_status").is_some();
        Ok(is_known && switch.is_down(port, notes)?)
    }

    /// Returns the ports that are up, on at most so many `switches`.
    pub fn working_ports(&self, switches: usize, notes: &mut Notes) -> Result<Vec<End>, Error> {
        let mut ends = Vec::new();
        for (name, switch) in self.own.iter().take(switches) {
            for port in switch.ports() {
                if !switch.is_down(port, notes)? {
                    ends.push(End::new(name, Some(port)));
                }
            }
        }
        Ok(ends)
    }

    /// Reports the tables and fields that nothing has read. Call it last.
    pub fn note_unread(&self, notes: &mut Notes) {
        unread::note(self.all().map(|switch| &switch.db), notes);
    }
}
