//! Decides which switch each of SONiC's files is for. A file never goes to a switch that it only resembles.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use itertools::Itertools;

use super::{File, NAMELESS};
use crate::import::device_names::{DeviceNames, are_alike, own_part_of_name, path_names};
use crate::import::input::{Error, Source};
use crate::import::notes::{Notes, some_of};

/// The switch of each file, or `None` if the file is not named for one.
pub(super) struct Owners {
    pub of_files: Vec<Option<String>>,
    pub of_lookups: Vec<Option<String>>,
}

impl Owners {
    /// Finds them among the devices that are `planned` in a graph or a list, and the `files`' own neighbours.
    pub fn of(
        files: &[File],
        lookups: &[&Source],
        planned: &BTreeSet<&String>,
    ) -> Result<Self, Error> {
        let in_plans = DeviceNames::from_iter(planned.iter().copied());
        let neighbours = files.iter().flat_map(|file| &file.neighbours);
        let others = neighbours.filter(|it| in_plans.fitting(it).is_empty());
        let cabled = Vec::from_iter(planned.iter().copied().chain(others));
        let names = DeviceNames::from_iter(cabled.iter().copied());
        let by_hostname: Vec<_> = files.iter().map(|it| by_hostname(it, &names)).try_collect()?;
        check_one_hostname_each(files, &by_hostname)?;

        let known = DeviceNames::from_iter(cabled.into_iter().chain(by_hostname.iter().flatten()));
        let by_path = |source: &Source| {
            only_one(source, "the path of this file", known.in_path(&source.path))
        };
        let owner = |(file, named): (&File, &Option<String>)| match named {
            Some(name) => Ok(Some(name.clone())),
            None => Ok(by_path(file.source)?.or_else(|| made_up_name(file))),
        };
        Ok(Self {
            of_files: files.iter().zip(&by_hostname).map(owner).collect::<Result<_, Error>>()?,
            of_lookups: lookups.iter().map(|it| by_path(it)).try_collect()?,
        })
    }
}

/// Returns the switch of a `file` that has a host name. Its path decides if that fits no device or several.
fn by_hostname(file: &File, devices: &DeviceNames) -> Result<Option<String>, Error> {
    let Some(name) = &file.hostname else { return Ok(None) };
    let (fitting, path) = (devices.fitting(name), &file.source.path);
    let (what, found) = match fitting[..] {
        [] => ("the path of this file".to_owned(), devices.in_path(&without_name(path, name))),
        [only] => return Ok(Some(only.clone())),
        _ => {
            let both =
                Vec::from_iter(devices.in_path(path).into_iter().filter(|it| fitting.contains(it)));
            (format!("the hostname `{name:.80}`"), if both.is_empty() { fitting } else { both })
        }
    };
    Ok(only_one(file.source, &what, found)?.or_else(|| Some(name.clone())))
}

/// A file that is called after its own `hostname` names no other device by that, though `spine1` is a word of
/// `storage-spine1`. So only its folder is left to go by.
fn without_name(path: &Path, hostname: &str) -> PathBuf {
    match are_alike(&own_part_of_name(path), hostname) {
        true => path.with_file_name("config_db.json"),
        false => path.to_owned(),
    }
}

/// Refuses a `source` if `what` identifies it fits several `devices`.
fn only_one(source: &Source, what: &str, devices: Vec<&String>) -> Result<Option<String>, Error> {
    if devices.len() > 1 {
        let problem = format!("{what} fits several devices: {}", some_of(devices));
        let remedy =
            "put the file in a folder that has its switch's whole name, and name no other device";
        return Err(source.error(1, problem, remedy));
    }
    Ok(devices.first().map(|&it| it.clone()))
}

/// Refuses the files of two switches, such as `leaf1.pod1` and `leaf1.pod2`, if both fit one device of the graph.
fn check_one_hostname_each(files: &[File], owners: &[Option<String>]) -> Result<(), Error> {
    let mut earlier = BTreeMap::<_, BTreeSet<&String>>::new();
    for (file, owner) in files.iter().zip(owners) {
        let names = file.hostname.as_ref().zip(owner.as_ref());
        let Some((name, owner)) = names.filter(|it| are_alike(it.0, it.1)) else { continue };
        let names = earlier.entry(owner).or_default();
        if let Some(other) = names.iter().find(|it| !are_alike(it, name)) {
            let problem = format!("the hostnames `{other:.80}` and `{name:.80}` both fit {owner}");
            return Err(file.source.error(
                1,
                problem,
                "give the devices their whole names in the graph",
            ));
        }
        names.insert(name);
    }
    Ok(())
}

/// Returns a name for the switch of a `file` that names none, if it has neighbours and so cannot be for all.
fn made_up_name(file: &File) -> Option<String> {
    let path = &file.source.path;
    let stem = Some(own_part_of_name(path)).filter(|it| !it.is_empty());
    let folder = || Some(path.parent()?.file_name()?.to_str()?.to_owned());
    let name = stem.or_else(folder).unwrap_or_else(|| NAMELESS.to_owned());
    (file.is_whole && !file.neighbours.is_empty()).then_some(name)
}

/// The model of each switch that has files. The name `None` stands for all other switches.
pub(super) type Models<'a> = BTreeMap<Option<&'a String>, Option<&'a str>>;

impl Owners {
    /// Returns the table of headroom of each switch in `models`, if one of the `lookups` is for it.
    ///
    /// That is the one that is named for the switch, or else lies beside its files, is named for its model, or was
    /// given for all. SONiC has one table for each model, so the last resort is that of a switch of the same model.
    pub fn lookups<'a>(
        &self,
        files: &[File],
        lookups: &[&'a Source],
        models: &Models,
        notes: &mut Notes,
    ) -> Vec<Option<&'a Source>> {
        let in_folder: BTreeMap<Option<&Path>, BTreeSet<_>> = (files.iter().zip(&self.of_files))
            .map(|(file, owner)| (file.source.path.parent(), owner.as_ref()))
            .into_grouping_map()
            .collect()
            .into_iter()
            .collect();
        let all_models = BTreeSet::from_iter(models.values().flatten());
        // Each table has the switches that it was given for, and any model that it is named for.
        let tables =
            Vec::from_iter(lookups.iter().zip(&self.of_lookups).map(|(&source, owner)| {
                let model = all_models
                    .iter()
                    .filter(|it| path_names(&source.path, it))
                    .max_by_key(|it| it.len());
                let holders = match (owner, in_folder.get(&source.path.parent())) {
                    (Some(name), _) => BTreeSet::from([Some(name)]),
                    (None, _) if model.is_some() => BTreeSet::new(),
                    (None, beside) => beside.cloned().unwrap_or_else(|| BTreeSet::from([None])),
                };
                (source, owner.as_ref(), model.map(|it| **it), holders)
            }));
        let (mut lent, mut users) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
        let mut choose = |(&name, &model): (&Option<&String>, &Option<&str>)| {
            let own = (tables.iter().find(|it| name.is_some() && it.1 == name))
                .or_else(|| tables.iter().find(|it| name.is_some() && it.3.contains(&name)))
                .or_else(|| tables.iter().find(|it| model.is_some() && it.2 == model))
                .or_else(|| tables.iter().find(|it| it.3.contains(&None)));
            let is_alike = |holder| models.get(holder) == Some(&model);
            let source = own.or_else(|| tables.iter().find(|it| it.3.iter().any(is_alike)))?.0;
            if own.is_none() {
                let name = name.map_or("the switches without files", String::as_str);
                lent.push(format!("{} for {name}", source.path.display()));
            }
            users.entry(&source.path).or_default().extend(model.map(str::to_owned));
            Some(source)
        };
        let chosen = Vec::from_iter(models.iter().map(&mut choose));
        if !lent.is_empty() {
            notes.assumed(format!(
                "A switch without a pg_profile_lookup.ini has that of another whose `hwsku` is no different: {}.",
                some_of(lent)
            ));
        }
        for (path, models) in users.into_iter().filter(|it| it.1.len() > 1) {
            notes.check(format!(
                "The table of headroom {} is used for several models of switch, though SONiC has one for each: {}. \
                 Put each switch's own in a folder that has the name of the switch or of its model.",
                path.display(),
                some_of(models)
            ));
        }
        let used = BTreeSet::from_iter(chosen.iter().flatten().map(|source| &source.text));
        let unused = lookups.iter().filter(|source| !used.contains(&source.text));
        let unused = Vec::from_iter(unused.map(|source| source.path.display()));
        if !unused.is_empty() {
            notes.check(format!(
                "No switch uses these tables of headroom, which differ from those that are used: {}.",
                some_of(unused)
            ));
        }
        chosen
    }
}
