//! The `[advise]` table, which says what `fabric-bench advise` may change.
//!
//! The table describes a search and not a run. It is therefore left out of resolved scenarios, so it
//! changes no digest, and no run is repeated or set apart because of it.

use fabric_model::invalid::require;
use schemars::JsonSchema;
use serde::Deserialize;
use serde_json::Value as Json;

use crate::document::TomlNode;
use crate::error::Error;

/// What `fabric-bench advise` may and may not change. No other command uses this table.
#[derive(Debug, Clone, Default, PartialEq, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AdviseTable {
    /// Keys or whole tables that must stay as they are, such as "nic.qps", "routing" or
    /// "scheme.dcqcn". The word "placement" pins the placement of every load.
    pub pin: Vec<String>,
    /// What prices are counted in, such as "USD". It is only printed.
    pub currency: Option<String>,
    /// Values that one key may take besides its present one. Hardware is searched only if it is
    /// listed here, in `[[advise.options]]` or with `--vary`.
    pub vary: Vec<VariedKey>,
    /// Purchases or other changes that set several keys together.
    pub options: Vec<NamedOption>,
}

/// The values that one key may take.
#[derive(Debug, Clone, PartialEq, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct VariedKey {
    /// The key, as `--set` takes it.
    pub key: String,
    /// Its values, such as `["64MB", "128MB"]`. Without `prices`, list the cheapest first.
    #[schemars(schema_with = "list_of_values")]
    values: Vec<Json>,
    /// What each of the values costs, beyond the scenario as it stands.
    #[serde(default)]
    pub prices: Vec<f64>,
}

/// One change that sets several keys.
#[derive(Debug, Clone, PartialEq, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NamedOption {
    /// What the advice calls it.
    pub name: String,
    /// Its assignments, such as `["switch.preset=tomahawk-4", "topology.leaf_uplinks=32"]`. Two
    /// options that set the same key are never chosen together.
    pub set: Vec<String>,
    /// What it costs, beyond the scenario as it stands.
    #[serde(default)]
    pub price: Option<f64>,
}

fn list_of_values(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
    let kinds = ["string", "number", "boolean", "array"];
    schemars::json_schema!({ "type": "array", "items": { "type": kinds } })
}

impl VariedKey {
    /// Returns each value as `--set` takes it.
    pub fn values(&self) -> Vec<String> {
        let written = |value: &Json| value.as_str().map_or_else(|| value.to_string(), Into::into);
        self.values.iter().map(written).collect()
    }
}

impl AdviseTable {
    /// Reads the table from the `root` of a scenario, and checks its form. What its keys mean is
    /// checked when a search begins.
    pub(crate) fn read(root: &TomlNode) -> Result<Self, Error> {
        let table: Self = root.read("advise")?.unwrap_or_default();
        let are_prices = |prices: &[f64]| prices.iter().all(|&price| price >= 0.0);
        for (varied, node) in table.vary.iter().zip(root.items("advise.vary")) {
            let VariedKey { values, prices, .. } = varied;
            let has_all_prices = prices.is_empty() || prices.len() == values.len();
            require(!values.is_empty(), "values", "a list of one value or more")
                .and(require(has_all_prices, "prices", "a list with one price for each value"))
                .and(require(are_prices(prices), "prices", "0 or more"))
                .map_err(|invalid| node.locate_error(invalid))?;
        }
        for (option, node) in table.options.iter().zip(root.items("advise.options")) {
            let assigns = !option.set.is_empty() && option.set.iter().all(|it| it.contains('='));
            require(assigns, "set", "a list of assignments, such as [\"switch.buffer=64MB\"]")
                .and(require(are_prices(option.price.as_slice()), "price", "0 or more"))
                .map_err(|invalid| node.locate_error(invalid))?;
        }
        Ok(table)
    }
}
