//! The columns that the tables of earlier versions lack.

use crate::value::Value;

/// Returns what every cell holds if a table of an earlier version lacks the column `name`, or `None`
/// if no table may lack it. Those versions trimmed no packets and had no servers, scale-up domains,
/// names of nodes or ports, clear-to-send, times of failure, slow links or hosts, storms of one priority, patterns of transfers or counts of what a watchdog
/// discarded on arrival.
pub(crate) fn value_if_absent(name: &str) -> Option<Value<'static>> {
    match name {
        "trimmed_packets" => Some(Value::Number(0)),
        "name" | "server" | "ready_ns" | "cleared_ns" | "failed_ns" | "least_rate_bps" => {
            Some(Value::Null)
        }
        "place" | "pattern" | "period" | "watchdog_rx_drops" => Some(Value::Null),
        "storm_priority" | "slow_rate_bps" => Some(Value::Null),
        "via" => Some(Value::Text(b"network")),
        _ => None,
    }
}
