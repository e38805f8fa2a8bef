//! Switch chips, each a layer of ordinary settings. Their files say where the figures come from.

use std::path::Path;

use fabric_model::settings::SwitchSettings;
use serde::Deserialize;

use crate::aliases;
use crate::document::{TomlNode, UNSET};
use crate::error::Error;
use crate::source::Source;

pub(crate) const KEY: &str = "switch.preset";

/// Returns the keys of the tables in `layer` that describe switches, and so can name a preset.
pub(crate) fn tables_in(layer: &TomlNode) -> impl Iterator<Item = String> {
    let named = layer.get("switch.named").and_then(|it| it.entries().ok()).into_iter().flatten();
    let shared = ["switch", "switch.leaf", "switch.spine", "switch.core"].map(str::to_owned);
    let all = shared.into_iter().chain(named.map(|(name, _)| format!("switch.named.{name}")));
    all.filter(|table| layer.get(table).is_some())
}

pub(crate) const PRESETS: [(&str, &str); 9] = [
    ("tomahawk-2", include_str!("../presets/tomahawk-2.toml")),
    ("tomahawk-3", include_str!("../presets/tomahawk-3.toml")),
    ("tomahawk-4", include_str!("../presets/tomahawk-4.toml")),
    ("tomahawk-5", include_str!("../presets/tomahawk-5.toml")),
    ("tomahawk-6", include_str!("../presets/tomahawk-6.toml")),
    ("jericho-3", include_str!("../presets/jericho-3.toml")),
    ("spectrum-2", include_str!("../presets/spectrum-2.toml")),
    ("spectrum-3", include_str!("../presets/spectrum-3.toml")),
    ("spectrum-4", include_str!("../presets/spectrum-4.toml")),
];

/// What a preset still supplies under a profile. A profile describes a simulator whose switches
/// have no pipeline and no slices, so a preset then only says how large they are. Earlier versions'
/// presets had no other keys, so their results repeat under the `ideal` profile.
const SIZE_KEYS: [&str; 3] = ["capacity", "buffer", "cell"];

/// The one key of a tier that not every preset has.
const XON_RULE: &str = "xon_offset_counts";

/// Returns the names of all presets.
pub(crate) fn names() -> impl Iterator<Item = &'static str> {
    PRESETS.into_iter().map(|(name, _)| name)
}

/// The settings of the preset that `layer` names, if it names one.
pub(crate) fn named_in(layer: &TomlNode) -> Result<Option<TomlNode>, Error> {
    named_at(KEY, layer)
}

/// Returns the settings that `layer` gives the `table` of `[switch]`, of a tier or of named switches by naming a preset there.
pub(crate) fn supplied_to(
    table: &str,
    layer: &TomlNode,
    has_profile: bool,
) -> Result<Option<TomlNode>, Error> {
    let Some(preset) = named_at(&format!("{table}.preset"), layer)? else { return Ok(None) };
    let switch = preset.get("switch").expect("a preset has settings of the switch");
    let mut supplied = switch.only(|key| match has_profile {
        true => SIZE_KEYS.contains(&key),
        false => table == "switch" || key != "latency",
    });
    // A tier that names its own chip must not inherit the XON rule of the chip in `[switch]`.
    if table != "switch" && !has_profile && supplied.get(XON_RULE).is_none() {
        supplied.merge(&TomlNode::text(&switch.location, "gap").under(XON_RULE))?;
    }
    Ok(Some(table.rsplit('.').fold(supplied, TomlNode::under)))
}

fn named_at(key: &str, layer: &TomlNode) -> Result<Option<TomlNode>, Error> {
    let Some(name) = layer.read::<&str>(key)?.filter(|&name| name != UNSET) else {
        return Ok(None);
    };
    let unknown = || Error::unknown("preset", name, &PRESETS.map(|(name, _)| name));
    let preset = PRESETS.iter().find(|(known, _)| *known == name);
    let (_, text) = preset.ok_or_else(|| unknown().at(layer.location_of(key)))?;
    let path = format!("presets/{name}.toml");
    let file = TomlNode::parse(&Source::file(Path::new(&path), text.to_string()))?;
    let mut preset = file.only(|table| table != "chip");
    aliases::resolve(std::slice::from_mut(&mut preset))?;
    Ok(Some(preset))
}

/// Returns the keys of `preset` whose values are not those `in_force`.
pub(crate) fn unused_keys(preset: &TomlNode, in_force: &SwitchSettings) -> Option<Vec<String>> {
    let switch = preset.get("switch")?;
    let chip = serde_json::to_value(SwitchSettings::deserialize(switch).ok()?).ok()?;
    let in_force = serde_json::to_value(in_force).ok()?;
    let keys = switch.entries().ok()?.keys().filter(|&key| chip[key] != in_force[key]);
    Some(keys.map(|key| format!("switch.{key}")).collect())
}
