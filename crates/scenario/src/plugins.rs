//! Schemes that are WebAssembly files. `mine.wasm` in a list of schemes is short for the label `mine`,
//! with that file as its `base`.

use std::path::Path;

use bytes::Bytes;
use fabric_model::schemes::AnyScheme;
use fabric_model::schemes::plugin::Plugin;

use crate::document::{TomlNode, Value};
use crate::error::Error;
use crate::inputs::{FileCache, unpack};
use crate::source::Location;

/// Returns whether a scheme's `name` is the path of a plug-in.
pub(crate) fn is_path(name: &str) -> bool {
    stem(name).is_some()
}

fn stem(path: &str) -> Option<&str> {
    let name = path.rsplit('/').next()?;
    name.strip_suffix(".gz").unwrap_or(name).strip_suffix(".wasm")
}

/// Returns the label of the plug-in at `path`, unless that is no plug-in's path.
pub fn plugin_label(path: &str) -> Option<String> {
    let label = stem(path)?.replace(|c: char| !c.is_ascii_alphanumeric() && c != '_', "-");
    Some(match label.trim_matches(['-', '_']) {
        "" => "plugin".to_owned(),
        label if AnyScheme::named(&label.to_lowercase()).is_some() => format!("{label}-plugin"),
        label => label.to_owned(),
    })
}

/// Replaces each path in the `schemes` of this `layer` by its label, and adds that label's table.
pub(crate) fn label_paths(layer: &mut TomlNode) -> Result<(), Error> {
    let mut tables = TomlNode::table(&layer.location);
    if let Some(TomlNode { value: Value::Array(schemes), .. }) = layer.get_mut("schemes") {
        for scheme in schemes {
            if let Value::String(path) = &scheme.value
                && let Some(label) = plugin_label(path)
            {
                tables.merge(&scheme.clone().under("base").under(&label).under("scheme"))?;
                scheme.value = Value::String(label);
            }
        }
    }
    layer.merge(&tables)
}

/// Loads the plug-in whose `path` is written at `location`.
pub(crate) fn load(path: &str, location: &Location, cache: &FileCache) -> Result<AnyScheme, Error> {
    let path = location.locate(Path::new(path));
    let contents = cache.contents(&path).map_err(|error| error.at(location))?;
    Plugin::load(&unpack(&path, &contents)?).map(AnyScheme::Plugin).map_err(|problem| {
        let remedy = "compile a law with `examples/plugins/build`; docs/plugins.md has the rules";
        Error::new(format!("{} {problem}", path.display()), remedy).at(location)
    })
}

/// Returns the name and the contents of a plug-in's copy in a run folder. The name has a hash of the
/// contents, so runs of different laws have different resolved scenarios.
pub(crate) fn file_of(scheme: &AnyScheme) -> Option<(String, Bytes)> {
    let AnyScheme::Plugin(plugin) = scheme else { return None };
    let hash = blake3::hash(plugin.wasm()).to_hex();
    Some((format!("input-{}.wasm", &hash[..16]), Bytes::copy_from_slice(plugin.wasm())))
}

/// Returns the `base` that stands for `scheme` in a resolved scenario.
pub(crate) fn base_name(scheme: &AnyScheme) -> String {
    file_of(scheme).map_or_else(|| scheme.name().to_owned(), |(name, _)| name)
}
