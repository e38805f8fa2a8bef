//! Finds the device that a host name or a path stands for. Files often have a name without its domain, or with it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// The parts of files' names that say what they hold, and not whose they are.
const KINDS_OF_FILE: [&str; 2] = ["config_db", "pg_profile_lookup"];

/// The names of some devices, by what they have before their first dot, in lower case.
#[derive(Default)]
pub(super) struct DeviceNames(BTreeMap<String, BTreeSet<String>>);

fn first_label(name: &str) -> String {
    name.split('.').next().unwrap_or_default().to_lowercase()
}

/// Returns whether two names are the same, apart from their case and a domain that only one of them has.
pub(super) fn are_alike(a: &str, b: &str) -> bool {
    a.split('.').zip(b.split('.')).all(|(a, b)| a.eq_ignore_ascii_case(b))
}

/// Returns the name of a file without its ending, and without the words that say what it holds.
pub(super) fn own_part_of_name(path: &Path) -> String {
    let stem = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    let stem = KINDS_OF_FILE.iter().fold(stem, |stem, kind| stem.replace(kind, ""));
    stem.trim_matches(['-', '_', '.']).to_owned()
}

/// Returns whether the folder of `path` is called `name`, or its file has that name as a word of its own.
pub(super) fn path_names(path: &Path, name: &str) -> bool {
    is_named(path, &own_part_of_name(path), name)
}

/// Does as [`path_names`], given the `stem` that [`own_part_of_name`] returns.
fn is_named(path: &Path, stem: &str, name: &str) -> bool {
    let is_word = |(at, _): (usize, _)| {
        !stem[..at].ends_with(char::is_alphanumeric)
            && !stem[at + name.len()..].starts_with(char::is_alphanumeric)
    };
    let folder = path.parent().and_then(Path::file_name);
    !name.is_empty()
        && (folder.is_some_and(|folder| folder == name) || stem.match_indices(name).any(is_word))
}

impl<'a> FromIterator<&'a String> for DeviceNames {
    fn from_iter<I: IntoIterator<Item = &'a String>>(names: I) -> Self {
        let mut all = Self::default();
        for name in names {
            all.0.entry(first_label(name)).or_default().insert(name.clone());
        }
        all
    }
}

impl DeviceNames {
    /// Returns the device that has exactly this `name`, or else all whose names [are alike](are_alike).
    pub fn fitting(&self, name: &str) -> Vec<&String> {
        let Some(names) = self.0.get(&first_label(name)) else { return Vec::new() };
        match names.get(name) {
            Some(exact) => vec![exact],
            None => names.iter().filter(|it| are_alike(it, name)).collect(),
        }
    }

    /// Returns the devices that the folder or the file of `path` is named for. A name that is only a part of
    /// another of those does not count.
    pub fn in_path(&self, path: &Path) -> Vec<&String> {
        let stem = own_part_of_name(path);
        let named =
            Vec::from_iter(self.0.values().flatten().filter(|it| is_named(path, &stem, it)));
        let is_part =
            |name: &String| named.iter().any(|&it| it != name && it.contains(name.as_str()));
        if !named.is_empty() {
            return named.iter().copied().filter(|it| !is_part(it)).collect();
        }
        let folder = path.parent().and_then(Path::file_name).unwrap_or_default().to_string_lossy();
        let [by_folder, by_file] = [&*folder, &stem].map(|name| self.fitting(name));
        if by_folder.is_empty() { by_file } else { by_folder }
    }
}
