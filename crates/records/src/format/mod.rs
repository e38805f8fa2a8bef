//! The version of the run folder's format, and how the folders of earlier versions are read.
//!
//! `summary.json` gives the number in `format`. A folder without one is from before it was numbered:
//!
//! | Commit | What its folders lack |
//! |---|---|
//! | 578639dc | The number, and when the run was asked for, which is in the receipts of its comparison |
//! | 95afe40e | Also hashes, the build, and some tables and columns |
//! | 9a084fb | Also latencies, the watchdog's action, and more tables |
//!
//! This module says what stands in for a missing table or column. A field that a summary lacks takes its
//! default, which [`Summary`] documents. `crates/cli/tests/cli/stored` has a folder from each of
//! these commits, and from 8e71031c.

pub(crate) mod columns;

use serde::Deserialize;

use crate::{
    CollectiveRow, Load, LoadKind, LossTotalRow, MoveRow, OperationRow, PathRow, PortPriorityRow,
    QpTraceRow, Row, SlowdownRow, Summary, TransferRow, TrimRow, XoffRow,
};

/// The format that this version writes. Raise it when a reader of the present one would misread a
/// folder. A new field, column or table that such a reader may ignore needs no new number.
pub(crate) const FORMAT: u32 = 1;

/// The number in the text of a `summary.json`, if it has one. A format that this version does not know is an error.
pub(crate) fn number_in(json: &[u8]) -> Result<Option<u32>, String> {
    #[derive(Deserialize)]
    struct Fields {
        format: Option<u32>,
    }
    match serde_json::from_slice::<Fields>(json).map_err(|error| error.to_string())?.format {
        Some(later) if later > FORMAT => Err(format!(
            "it has format {later}, and this version reads formats up to {FORMAT}; use a later version \
             of fabric-bench"
        )),
        known => Ok(known),
    }
}

/// Whether an earlier version could have left out this table, for a run with this `summary`.
pub(crate) fn may_lack_table(table: &str, summary: &Summary) -> bool {
    let is_job = |load: &Load| matches!(load.kind, LoadKind::Job { .. });
    let would_be_empty = (table == PathRow::TABLE && summary.path_records.is_none())
        || ([CollectiveRow::TABLE, TransferRow::TABLE, SlowdownRow::TABLE].contains(&table)
            && summary.condensed.is_none())
        || (table == TrimRow::TABLE && summary.trimmed_packets == 0)
        || (table == OperationRow::TABLE && !summary.loads.iter().any(is_job));
    would_be_empty
        || table == XoffRow::TABLE
        || [PortPriorityRow::TABLE, QpTraceRow::TABLE, MoveRow::TABLE, LossTotalRow::TABLE]
            .contains(&table)
}
