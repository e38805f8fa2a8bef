//! The names of a run's nodes, such as `leaf-4` and `server-12/nic-3`, and of their ports.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use rustc_hash::FxHashMap;
use serde::{Serialize, Serializer};

use crate::{NodeRow, PortRow, Tier};

/// The name of a node. It is short, and is stored in place so that it can be copied like an id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct NodeName {
    text: [u8; Self::MAX_LENGTH],
    length: u8,
}

impl NodeName {
    const MAX_LENGTH: usize = 55;

    /// Returns `text` as a name, or `None` if no node could be called that. A run folder may have
    /// come from anyone, and names are printed on terminals and in pages.
    pub fn new(text: &str) -> Option<Self> {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-/_.".contains(&byte);
        let mut name = Self { text: [0; Self::MAX_LENGTH], length: text.len() as u8 };
        name.text.get_mut(..text.len())?.copy_from_slice(text.as_bytes());
        (!text.is_empty() && text.bytes().all(is_plain)).then_some(name)
    }

    fn numbered(kind: &str, number: u32) -> Self {
        Self::new(&format!("{kind}-{number}")).expect("a word and a number make a name")
    }

    /// Returns the name as text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.text[..self.length.into()]).expect("a name is ASCII")
    }
}

impl Default for NodeName {
    fn default() -> Self {
        Self::new("node").expect("a word makes a name")
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(self.as_str())
    }
}

impl fmt::Debug for NodeName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(out)
    }
}

impl Serialize for NodeName {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(self.as_str())
    }
}

/// What to call a port. It is shown as in "Ethernet80" if the scenario names it, and otherwise as in "port 3".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(untagged)]
pub enum PortName {
    /// The name that the scenario gives it.
    Given(NodeName),
    /// Its number on its node.
    Number(u16),
}

impl PortName {
    /// Returns that of the port with this `row`.
    pub fn of(row: &PortRow) -> Self {
        row.name.as_deref().and_then(NodeName::new).map_or(Self::Number(row.port), Self::Given)
    }

    /// Returns the name or the number alone, as a table has it.
    pub fn bare(self) -> String {
        match self {
            Self::Given(name) => name.to_string(),
            Self::Number(number) => number.to_string(),
        }
    }

    /// Returns whether it is only a number.
    pub fn is_number(&self) -> bool {
        matches!(self, Self::Number(_))
    }
}

impl fmt::Display for PortName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Given(name) => name.fmt(out),
            Self::Number(number) => write!(out, "port {number}"),
        }
    }
}

/// The names of all nodes of a run, and of those ports that have one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeNames {
    nodes: FxHashMap<u32, NodeName>,
    ports: FxHashMap<(u32, u16), PortName>,
}

impl NodeNames {
    /// Reads the rows of the `nodes` table. Earlier versions recorded no names, so their nodes get
    /// those that they would have now: a host is numbered by its id, and a switch within its tier.
    pub fn from_rows<'a>(rows: impl IntoIterator<Item = &'a NodeRow>) -> Self {
        let mut rows = Vec::from_iter(rows);
        rows.sort_by_key(|row| row.node);
        let mut counts = FxHashMap::<Tier, u32>::default();
        let named = |row: &NodeRow| {
            let count = counts.entry(row.tier).or_default();
            let number = if row.tier == Tier::Host { row.node } else { *count };
            *count += 1;
            let recorded = row.name.as_deref().and_then(NodeName::new);
            (row.node, recorded.unwrap_or_else(|| NodeName::numbered(row.tier.name(), number)))
        };
        Self { nodes: rows.into_iter().map(named).collect(), ..Self::default() }
    }

    /// Adds the names in these rows of the `ports` table.
    #[must_use]
    pub fn with_ports<'a>(self, rows: impl IntoIterator<Item = &'a PortRow>) -> Self {
        let named = rows.into_iter().filter(|row| row.name.is_some());
        Self { ports: named.map(|row| ((row.node, row.port), PortName::of(row))).collect(), ..self }
    }

    /// Returns what to call `port` of `node`.
    pub fn of_port(&self, node: u32, port: u16) -> PortName {
        self.ports.get(&(node, port)).copied().unwrap_or(PortName::Number(port))
    }

    /// Returns the name of `node` and that of its `port`, as in "leaf-0 port 3" or "tor-a Ethernet80".
    pub fn place(&self, node: u32, port: u16) -> String {
        format!("{} {}", self.of(node), self.of_port(node, port))
    }

    /// Returns the names of only these `nodes`.
    pub fn only(&self, nodes: impl IntoIterator<Item = u32>) -> Self {
        Self {
            nodes: nodes.into_iter().map(|node| (node, self.of(node))).collect(),
            ..Self::default()
        }
    }

    /// Returns the name of `node`. One that has no row, as in a run that was cut short, is called
    /// by its id, as in `node-12`.
    pub fn of(&self, node: u32) -> NodeName {
        self.nodes.get(&node).copied().unwrap_or_else(|| NodeName::numbered("node", node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(node: u32, tier: Tier, name: Option<&str>) -> NodeRow {
        NodeRow {
            node,
            tier,
            buffer_bytes: 0,
            peak_buffer_bytes: 0,
            resent_packets: 0,
            name: name.map(Into::into),
            server: None,
        }
    }

    #[test]
    fn a_node_without_a_usable_name_is_named_after_its_tier() {
        let rows = [
            row(9, Tier::Leaf, None),
            row(7, Tier::Leaf, Some("<script>")),
            row(8, Tier::Host, None),
            row(3, Tier::Host, Some("server-1/nic-1")),
        ];
        let names = NodeNames::from_rows(&rows);
        let all = [3, 7, 8, 9, 10].map(|node| names.of(node).to_string());
        assert_eq!(all, ["server-1/nic-1", "leaf-0", "host-8", "leaf-1", "node-10"]);
    }
}
