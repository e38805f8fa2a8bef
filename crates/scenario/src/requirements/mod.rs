//! What a scenario asks of a scheme: its `[requirements]` table.

mod key;
mod limit;
mod metric;
mod named_loads;

use std::borrow::Cow;
use std::path::Path;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Serialize, Serializer};

use crate::document::{TomlNode, UNSET, Value};
use crate::error::Error;
use crate::source::Source;

pub use key::MetricKey;
pub use metric::{Better, Metric, Unit};
pub(crate) use named_loads::check_named_loads;

/// The value that lifts a requirement. [`UNSET`] cannot, since `overflow = "none"` asks for none.
pub(crate) const LIFTED: &str = "any";

/// Each way to begin a requirement, and whether it leaves out the limit itself.
const COMPARISONS: [(&str, Better, bool); 8] = [
    ("under", Better::Lower, true),
    ("at most", Better::Lower, false),
    ("<=", Better::Lower, false),
    ("<", Better::Lower, true),
    ("over", Better::Higher, true),
    ("at least", Better::Higher, false),
    (">=", Better::Higher, false),
    (">", Better::Higher, true),
];

/// A limit on one metric: a ceiling if less of it is better, and otherwise a floor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Requirement {
    /// What is limited.
    pub metric: Metric,
    /// The tag of the load that it applies to. Without one, it applies to every load.
    pub load: Option<String>,
    /// In the metric's [`Unit`].
    pub limit: f64,
    /// Whether a figure exactly at the limit fails, as with "under" and "over".
    pub is_strict: bool,
    /// As the scenario says it, such as "under 8ms".
    pub written: String,
}

impl Requirement {
    /// Reads text such as "under 8ms". A bare "8ms" allows the limit itself.
    pub fn parse(metric: Metric, written: &str) -> Result<Self, Error> {
        let text = written.trim();
        let begun = |&(word, way, is_strict)| Some((text.strip_prefix(word)?, way, is_strict));
        let (limit, way, is_strict) =
            COMPARISONS.iter().find_map(begun).unwrap_or((text, metric.better(), false));
        if way != metric.better() {
            let (problem, words) = match metric.better() {
                Better::Lower => ("less", "\"under\" or \"at most\""),
                Better::Higher => ("more", "\"over\" or \"at least\""),
            };
            let problem = format!("{problem} `{metric}` is better, so this asks for a worse one");
            return Err(Error::new(problem, format!("begin it with {words}")));
        }
        let limit = match (text, way) {
            (UNSET, Better::Lower) => 0.0,
            _ => limit::parse(limit.trim(), metric.unit())?,
        };
        if is_strict && way == Better::Lower && limit == 0.0 {
            return Err(Error::new("nothing is under zero", "write \"none\""));
        }
        Ok(Self { metric, load: None, limit, is_strict, written: written.to_owned() })
    }

    /// The figure that it limits.
    pub fn key(&self) -> MetricKey {
        MetricKey { load: self.load.clone(), metric: self.metric }
    }

    /// Whether a figure is within the limit.
    pub fn is_met_by(&self, figure: f64) -> bool {
        let lead = self.metric.better().lead(figure, self.limit);
        lead > 0.0 || (lead == 0.0 && !self.is_strict)
    }

    /// The room that a figure leaves, as a share of the limit: 0.25 for 6 ms under 8 ms, and
    /// negative beyond the limit. If the limit is zero, it is in the metric's own unit.
    pub fn margin(&self, figure: f64) -> f64 {
        let lead = self.metric.better().lead(figure, self.limit);
        if self.limit > 0.0 { lead / self.limit } else { lead }
    }
}

/// A scenario's requirements, in the order of their keys.
#[derive(Clone, Debug, Default)]
pub(crate) struct Requirements(pub Vec<Requirement>);

impl Requirements {
    pub fn read(table: &TomlNode) -> Result<Self, Error> {
        let mut requirements = Vec::new();
        for (name, node) in table.entries()? {
            match &node.value {
                Value::Table(limits) => {
                    for (metric, node) in limits {
                        let read = read_for_load(name, metric, node);
                        requirements.extend(read.map_err(|error| error.at(&node.location))?);
                    }
                }
                _ => requirements.extend(read_one(name, node).map_err(|it| it.at(&node.location))?),
            }
        }
        requirements.sort_by_key(Requirement::key);
        Ok(Self(requirements))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Reads the requirements in the `text` of a resolved scenario, whatever may be wrong with the rest of it.
pub fn requirements_in(text: &str) -> Result<Vec<Requirement>, Error> {
    let root = TomlNode::parse(&Source::file(Path::new("scenario.toml"), text.to_owned()))?;
    // Tables are written in the order of their names, so a text that was cut before its requirements lacks this one.
    if root.get("topology").is_none() {
        return Err(Error::new("the scenario has no topology", "it may have been cut short"));
    }
    Ok(root.get("requirements").map(Requirements::read).transpose()?.unwrap_or_default().0)
}

/// Reads one line of the table of requirements for the load with this `tag`.
fn read_for_load(tag: &str, name: &str, node: &TomlNode) -> Result<Option<Requirement>, Error> {
    match (Metric::named(tag), Metric::named(name)) {
        (Some(metric), None) => {
            let remedy = format!("the load's tag comes first, as in {name}.{metric}");
            Err(Error::new(format!("`{name}` is not a metric"), remedy))
        }
        (_, Some(metric)) if !metric.applies_to_one_load() => {
            let problem = format!("`{metric}` belongs to the whole fabric, and not to one load");
            Err(Error::new(problem, "put it directly under [requirements]"))
        }
        _ => Ok(read_one(name, node)?.map(|it| Requirement { load: Some(tag.to_owned()), ..it })),
    }
}

fn read_one(name: &str, node: &TomlNode) -> Result<Option<Requirement>, Error> {
    let metric = Metric::named(name).ok_or_else(|| {
        Error::unknown("metric", name, &Vec::from_iter(Metric::ALL.iter().map(|it| it.name())))
    })?;
    let written = match &node.value {
        Value::String(text) if text == LIFTED => return Ok(None),
        Value::String(text) => text.clone(),
        Value::Integer(number) => number.to_string(),
        Value::Float(number) => number.to_string(),
        _ => {
            let remedy = format!("write {name} = \"{}\"", example(metric));
            return Err(Error::new("this is not a limit", remedy));
        }
    };
    Requirement::parse(metric, &written).map(Some)
}

fn example(metric: Metric) -> String {
    let word = if metric.better() == Better::Lower { "under" } else { "over" };
    format!("{word} {}", limit::example(metric.unit()))
}

impl Serialize for Requirements {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut table = serde_json::json!({});
        for Requirement { metric, load, written, .. } in &self.0 {
            let limits = match load {
                Some(tag) => &mut table[tag],
                None => &mut table,
            };
            limits[metric.name()] = written.as_str().into();
        }
        table.serialize(serializer)
    }
}

impl JsonSchema for Requirements {
    fn schema_name() -> Cow<'static, str> {
        "Requirements".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        let property = |&metric: &Metric| {
            let description =
                format!("A limit on {}, such as \"{}\".", metric.title(), example(metric));
            let schema = json_schema!({ "type": ["string", "number"], "description": description });
            (metric.name().to_owned(), schema.to_value())
        };
        let properties: serde_json::Map<_, _> = Metric::ALL.iter().map(property).collect();
        let of_load = Metric::ALL.iter().filter(|metric| metric.applies_to_one_load());
        let of_load: serde_json::Map<_, _> = of_load.map(property).collect();
        json_schema!({
            "type": "object",
            "properties": properties,
            "additionalProperties": {
                "description": "Limits on the load whose tag is the name of this table.",
                "type": "object",
                "properties": of_load,
                "additionalProperties": false,
            },
        })
    }
}
