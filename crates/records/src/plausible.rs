//! Figures that no run can have. They are refused as they are read, so that what works with them
//! need not guard every sum.

use serde_json::Value as Json;

/// Over a year in nanoseconds, and 36 petabytes.
const MAX_FIGURE: u64 = 1 << 55;

/// Numbers that name things, are sets of bits or are only plotted, and are never added up.
const LABELS: [&str; 12] = [
    "id",
    "first_id",
    "last_id",
    "series",
    "connection",
    "sequence",
    "report",
    "seed",
    "more_ports",
    "more_ingress_ports",
    "pattern",
    "value",
];

/// The most that a column or a field with this name may hold.
pub(crate) fn largest(name: &str) -> u64 {
    if LABELS.contains(&name) { u64::MAX } else { MAX_FIGURE }
}

/// Checks every number in `json`, which is the field called `name`.
pub(crate) fn check(name: &str, json: &Json) -> Result<(), String> {
    match json {
        Json::Object(fields) => fields.iter().try_for_each(|(name, field)| check(name, field)),
        Json::Array(items) => items.iter().try_for_each(|item| check(name, item)),
        _ if json.as_u64() > Some(largest(name)) => Err(format!("`{name}` cannot be {json}")),
        _ => Ok(()),
    }
}
