//! The totals of slices that a condensed run records in place of each slice.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::fold::Fold;
use crate::units::{Bytes, Time};

/// What some hosts have added up within one epoch.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Tallied {
    /// The totals of each collective or send that they worked on.
    pub collectives: Vec<CollectiveTally>,
    /// The hash of the slices that those count.
    pub fold: Fold,
}

/// The totals of some acknowledged slices of one collective or send. There may be none.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct CollectiveTally {
    /// The ids of the whole collective.
    pub ids: Range<u64>,
    /// How many slices there are.
    pub slices: u64,
    /// Their payload.
    pub bytes: Bytes,
    /// The earliest time at which a slice, which need not be one of them, was ready, cleared to send or posted.
    pub began: Time,
    /// When the first was posted.
    pub start: Time,
    /// When the last was delivered.
    pub delivered: Time,
    /// When the last was acknowledged.
    pub acked: Time,
}
