//! Profiles: named layers of ordinary settings, which lie under all that the user writes.

use std::path::Path;

use crate::document::TomlNode;
use crate::error::Error;
use crate::source::{Location, Source};

const PROFILES: [(&str, &str); 1] = [("hpcc-ns3", include_str!("../profiles/hpcc-ns3.toml"))];

/// The layer of the profile that `root` names, if it names one.
pub(crate) fn layer(root: &TomlNode) -> Result<Option<TomlNode>, Error> {
    let Some(name) = root.read::<Option<&str>>("profile")?.flatten() else { return Ok(None) };
    let Some((_, text)) = PROFILES.iter().find(|(known, _)| *known == name) else {
        let known = PROFILES.map(|(known, _)| known);
        return Err(Error::unknown("profile", name, &known).at(root.location_of("profile")));
    };
    TomlNode::parse(&Source::file(Path::new(&path_of(name)), (*text).to_owned())).map(Some)
}

/// Whether a value at `location` comes from a profile, and not from the user.
pub(crate) fn contains(location: &Location) -> bool {
    let location = location.to_string();
    PROFILES.iter().any(|(name, _)| location.starts_with(&path_of(name)))
}

fn path_of(name: &str) -> String {
    format!("profiles/{name}.toml")
}
