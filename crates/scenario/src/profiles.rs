//! Profiles: named layers of ordinary settings, which lie under all that the user writes.

use std::path::Path;

use crate::document::Node;
use crate::error::Error;
use crate::source::{Place, Source};

const PROFILES: [(&str, &str); 1] = [("hpcc-ns3", include_str!("../profiles/hpcc-ns3.toml"))];

/// The layer of the profile that `root` names, if it names one.
pub(crate) fn layer(root: &Node) -> Result<Option<Node>, Error> {
    let Some(name) = root.read::<Option<&str>>("profile")?.flatten() else { return Ok(None) };
    let Some((_, text)) = PROFILES.iter().find(|(known, _)| *known == name) else {
        let known = PROFILES.map(|(known, _)| known);
        return Err(Error::unknown("profile", name, &known).at(root.place_of("profile")));
    };
    Node::parse(&Source::file(Path::new(&path_of(name)), (*text).to_owned())).map(Some)
}

/// Whether a value at `place` comes from a profile, and not from the user.
pub(crate) fn contains(place: &Place) -> bool {
    let place = place.to_string();
    PROFILES.iter().any(|(name, _)| place.starts_with(&path_of(name)))
}

fn path_of(name: &str) -> String {
    format!("profiles/{name}.toml")
}
