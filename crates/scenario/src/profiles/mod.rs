//! Profiles: named layers of ordinary settings, which lie under all that the user writes.
//!
//! A profile builds on another by naming it in its own `profile` key.

pub(crate) mod uet_htsim;

use crate::document::TomlNode;
use crate::error::Error;
use crate::source::{Location, Source};

const PROFILES: &[(&str, &str)] = &[
    ("ideal", include_str!("../../profiles/ideal.toml")),
    ("hpcc-ns3", include_str!("../../profiles/hpcc-ns3.toml")),
    (uet_htsim::NAME, include_str!("../../profiles/uet-htsim.toml")),
    ("simai", include_str!("../../profiles/simai.toml")),
];

/// Returns the name of the profile that `root` names, if it names one.
pub(crate) fn named_in(root: &TomlNode) -> Result<Option<&str>, Error> {
    Ok(root.read::<Option<&str>>("profile")?.flatten())
}

/// Returns the profile that `root` names and those that it builds on, lowest first.
pub(crate) fn layers(root: &TomlNode) -> Result<Vec<TomlNode>, Error> {
    let Some(name) = named_in(root)? else { return Ok(Vec::new()) };
    let Some((_, text)) = PROFILES.iter().find(|(known, _)| *known == name) else {
        let known: Vec<_> = PROFILES.iter().map(|(known, _)| *known).collect();
        return Err(Error::unknown("profile", name, &known).at(root.location_of("profile")));
    };
    let profile = TomlNode::parse(&Source::profile(name, text))?;
    let mut layers = layers(&profile)?;
    layers.push(profile);
    Ok(layers)
}

/// Whether a value at `location` comes from a profile, and not from the user.
pub(crate) fn contains(location: &Location) -> bool {
    location.is_in_profile()
}
