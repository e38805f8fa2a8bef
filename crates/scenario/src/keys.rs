//! The keys of a table, as the struct that it is read into declares them.

use schemars::JsonSchema;
use serde::Deserialize;
use serde_json::Value as Json;

use crate::document::Node;
use crate::error::Error;

/// The default of counts.
pub(crate) fn one<T: From<u8>>() -> T {
    1.into()
}

/// The keys of the table that `T` is read from.
pub(crate) fn keys_of<T: JsonSchema>() -> Vec<String> {
    let schema = schemars::schema_for!(T);
    let properties = schema.get("properties").and_then(Json::as_object);
    properties.into_iter().flat_map(|properties| properties.keys().cloned()).collect()
}

/// Reads a `T` from those keys of `table` that are its own.
pub(crate) fn read_part<T: JsonSchema + for<'a> Deserialize<'a>>(table: &Node) -> Result<T, Error> {
    let keys = keys_of::<T>();
    T::deserialize(&table.only(|key| keys.iter().any(|own| own == key)))
}
