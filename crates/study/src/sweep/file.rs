//! A sweep written down as TOML.

use std::path::{Path, PathBuf};

use serde::Deserialize;
use toml::Value;

use crate::{Axis, Error, Values};

/// What a sweep's flags can say, in a file.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SweepFile {
    /// The scenario. In the file, it is relative to the file.
    pub scenario: Option<PathBuf>,
    /// By default, the scenario's.
    pub schemes: Vec<String>,
    /// The first seed.
    pub seed: Option<std::num::NonZeroU64>,
    /// How many seeds.
    pub seeds: Option<std::num::NonZeroU64>,
    /// How many points to draw, instead of running the grid.
    pub samples: Option<std::num::NonZeroUsize>,
    /// Assignments that hold at every point.
    pub set: Vec<String>,
    /// The `[vary]` table, in order of key.
    #[serde(deserialize_with = "read_axes")]
    pub vary: Vec<Axis>,
}

impl SweepFile {
    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let refuse = |why: String| Error::Refused(format!("{}: {why}", path.display()));
        let text = crate::read_small_toml(path).map_err(|error| refuse(error.to_string()))?;
        let file: Self = toml::from_str(&text).map_err(|error| refuse(error.to_string()))?;
        let folder = path.parent().unwrap_or(path);
        Ok(Self { scenario: file.scenario.map(|scenario| folder.join(scenario)), ..file })
    }
}

fn read_axes<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Axis>, D::Error> {
    let mut axes = Vec::new();
    gather("", toml::Table::deserialize(from)?, &mut axes).map_err(serde::de::Error::custom)?;
    Ok(axes)
}

/// TOML reads a dotted key as tables within tables.
fn gather(prefix: &str, table: toml::Table, axes: &mut Vec<Axis>) -> Result<(), String> {
    let written = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    for (name, value) in table {
        let key = format!("{prefix}{name}");
        match value {
            Value::Table(inner) => gather(&format!("{key}."), inner, axes)?,
            Value::String(text) => axes.push(Axis { key, values: text.parse()? }),
            Value::Array(list) if !list.is_empty() => {
                axes.push(Axis { key, values: Values::List(list.iter().map(written).collect()) });
            }
            _ => return Err(format!("`{key}` needs a list of values, or a range in quotes")),
        }
    }
    Ok(())
}
