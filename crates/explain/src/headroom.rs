//! Recognises the drops that are due to too little PFC headroom.
//!
//! With enough headroom, a lossless priority drops nothing however its senders behave. So a switch
//! that has less, and drops such a packet for want of room, does so because of its headroom.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::OnceLock;

use fabric_measure::phrases::counted;
use fabric_measure::units::Bytes;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::{Fabric, PortShortfalls, Shortfall};
use fabric_records::{DropCause, Error, LossTotalRow};

use super::keys::Span;
use super::run_index::{Port, RunIndex};

/// The shortfalls of every switch port of one run.
pub(super) struct HeadroomShortfalls<'a> {
    run_index: &'a RunIndex<'a>,
    fabric: &'a Fabric,
    /// By node and then by port. Most runs have no overflow, so this is filled at the first one.
    by_port: OnceLock<Vec<Vec<PortShortfalls>>>,
}

/// An ingress port that has less headroom than can arrive after it has sent XOFF, or that takes its
/// headroom from a pool which can run out, or both.
#[derive(Clone)]
pub(super) struct HeadroomShortfall {
    port: Port,
    /// The port's slice, counted from 1, if the buffer is sliced.
    slice: Option<usize>,
    shortfalls: PortShortfalls,
    /// The keys that set its headroom and its pool.
    keys: [String; 2],
}

impl<'a> HeadroomShortfalls<'a> {
    pub fn new(run_index: &'a RunIndex<'a>, fabric: &'a Fabric) -> Self {
        Self { run_index, fabric, by_port: OnceLock::new() }
    }

    /// The shortfall that explains `drop`, if one does. The record of an overflow names the port
    /// that the packet came in by.
    pub fn behind(&self, drop: &LossTotalRow) -> Option<HeadroomShortfall> {
        if drop.cause != Some(DropCause::Overflow)
            || self.run_index.hang_of(drop.node, drop.priority, Span::at(drop.from_ns)).is_some()
        {
            return None;
        }
        let topology = &self.fabric.topology;
        let of_node = |node: NodeId| match topology.is_host(node) {
            true => Vec::new(),
            false => self.fabric.headroom_shortfalls(node),
        };
        let by_port = self.by_port.get_or_init(|| topology.nodes().map(of_node).collect());
        let port_id = PortId(drop.port.checked_sub(1)?);
        let mut shortfalls = *by_port.get(drop.node as usize)?.get(port_id.index())?;
        let settings = self.fabric.switch_settings(NodeId(drop.node));
        // A port cannot reach its own limit if the whole pool is smaller than that.
        if let (Some(own), Some(pool)) = (shortfalls.own, shortfalls.pool)
            && pool.given < own.given
        {
            shortfalls.own = None;
        }
        let port = self.run_index.link((drop.node, drop.port))?.port;
        let slice = (settings.slices > 1).then(|| settings.slice_of(port_id) + 1);
        let is_short = shortfalls != PortShortfalls::default();
        let keys = self.fabric.headroom_keys(NodeId(drop.node));
        is_short.then_some(HeadroomShortfall { port, slice, shortfalls, keys })
    }

    /// Says where headroom dropped the most packets and why, if it dropped any.
    pub fn worst(&self) -> Result<Option<String>, Error> {
        if self.run_index.summary.drops.overflow == 0 {
            return Ok(None);
        }
        let mut by_port = BTreeMap::new();
        let coverage = self.run_index.records.for_each_drop(|drop, _| {
            if let Some(shortfall) = self.behind(drop) {
                let (count, _) = by_port.entry((drop.node, drop.port)).or_insert((0, shortfall));
                *count = drop.packets.saturating_add(*count);
            }
        })?;
        let hedge = if coverage.is_whole() { "" } else { "no fewer than " };
        let ports = counted(by_port.len() as u64, "ingress port");
        let worst = by_port.into_values().rev().max_by_key(|&(drops, _)| drops);
        Ok(worst.map(|(_, shortfall)| format!("Headroom ran out at {hedge}{ports}. {shortfall}")))
    }
}

impl fmt::Display for HeadroomShortfall {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { port, slice, shortfalls, keys: [ref own_key, ref pool_key] } = *self;
        let sizes = |it: Shortfall| (Bytes::from(it.given.0), Bytes::from(it.needed.0));
        if let Some((given, needed)) = shortfalls.own.map(sizes) {
            write!(
                formatter,
                "`{own_key}` gives {port} only {given}, but up to {needed} can arrive there \
                 after it has sent XOFF. "
            )?;
        }
        let Some((given, needed)) = shortfalls.pool.map(sizes) else {
            return formatter.write_str("The setting `auto` provides that much.");
        };
        let slice = slice.map(|number| format!("slice {number} of ")).unwrap_or_default();
        let pool = format!("The shared headroom pool of {slice}{}", port.node_name);
        let size = format!(
            "`{pool_key}` gives it {given}, but its ports can take {needed} if they \
             pause together"
        );
        match shortfalls.own {
            None => write!(
                formatter,
                "{pool} was exhausted: {size}. The setting `auto` provides that much."
            ),
            // The record of a drop does not say which of the two limits it met.
            Some(_) => write!(
                formatter,
                "{pool} may have been exhausted too: {size}. With `auto` for both settings, neither \
                 runs out."
            ),
        }
    }
}
