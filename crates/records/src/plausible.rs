//! Figures that no run can have. They are refused as they are read, so that what works with them
//! need not guard every sum.
//!
//! A limit here must be above all that a valid scenario can give, or a run could not be read by the program that wrote it.

use serde_json::Value as Json;

use crate::{MessageRow, QueueRow, Row};

/// Twice the nanoseconds at which the simulator's clock ends, 36 times the largest size of a scenario, and more events
/// than one could simulate in a year.
const MAX_FIGURE: u64 = 1 << 55;

/// Sums over many messages or ports, and numbers of ids. No work is done for each unit of them, so only their type limits
/// them, and whoever adds them up must saturate.
const TOTALS: [&str; 12] = [
    "bytes",
    "max_bytes",
    "delivered_bytes",
    "sent_bytes",
    "received_bytes",
    "link_transmissions",
    "sent_packets",
    "received_packets",
    "marked_packets",
    "total_ns",
    "ids",
    "ids_per_operation",
];

/// In these tables, `bytes` is one size and no total.
const TABLES_OF_SIZES: [&str; 2] = [MessageRow::TABLE, QueueRow::TABLE];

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

/// The most that a field of the summary with this name may hold.
fn largest(name: &str) -> u64 {
    if LABELS.contains(&name) || TOTALS.contains(&name) { u64::MAX } else { MAX_FIGURE }
}

/// The most that a `column` of a `table` may hold.
pub(crate) fn largest_in(table: &str, column: &str) -> u64 {
    if column == "bytes" && TABLES_OF_SIZES.contains(&table) { MAX_FIGURE } else { largest(column) }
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
