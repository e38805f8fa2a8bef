//! The names that a real fabric's operators know its ports by, such as `Ethernet80` and `swp3`.

use std::sync::Arc;

use super::{DeviceName, Topology};
use crate::ids::{NodeId, PortId};
use crate::invalid::Invalid;

/// For each node, the name of each port that has one. It is empty if no port has.
pub(super) type PortNames = Arc<[Vec<Option<String>>]>;

/// Refuses a `text` that cannot be the name of a port.
pub fn check_port_name(text: &str) -> Result<(), Invalid> {
    let is_plain = text.chars().all(|it| DeviceName::allows(it) || it == '/');
    let is_word = text.starts_with(|it: char| it.is_ascii_alphabetic());
    if is_plain && is_word && text.len() <= DeviceName::MAX_LENGTH {
        return Ok(());
    }
    let remedy = format!(
        "start with a letter, and use at most {} letters, digits, dots, slashes, hyphens and underscores",
        DeviceName::MAX_LENGTH
    );
    let shown = text.escape_debug().to_string();
    Err(Invalid::new(&[], format!("`{shown:.60}` cannot name a port"), remedy))
}

impl Topology {
    /// Returns this topology with these `names` for the ports of each node, in order.
    pub fn with_port_names(self, names: Vec<Vec<Option<String>>>) -> Self {
        let has_any = names.iter().flatten().any(Option::is_some);
        Self { port_names: if has_any { names.into() } else { PortNames::default() }, ..self }
    }

    /// Returns the name that was given to `port` of `node`, if any was.
    pub fn given_port_name(&self, node: NodeId, port: PortId) -> Option<&str> {
        self.port_names.get(node.index())?.get(port.index())?.as_deref()
    }

    /// Returns what to call `port` of `node` in a sentence: its given name, or else for example "port 3".
    pub fn port_name(&self, node: NodeId, port: PortId) -> String {
        self.given_port_name(node, port)
            .map_or_else(|| format!("port {}", port.number()), str::to_owned)
    }

    /// Returns the port of `node` that `text` gives by its name, or by its number counted from 1.
    pub fn find_port(&self, node: NodeId, text: &str) -> Result<PortId, Invalid> {
        let is_meant = |&port: &PortId| {
            self.given_port_name(node, port) == Some(text) || text.parse() == Ok(port.number())
        };
        self.port_ids(node).find(is_meant).ok_or_else(|| {
            let mut remedy = format!("use a number from 1 to {}", self.ports(node).len());
            if let Some(name) = self.port_ids(node).find_map(|it| self.given_port_name(node, it)) {
                remedy += &format!(", or the name of a port that has a cable, such as {name}");
            }
            let shown = text.escape_debug().to_string();
            Invalid::new(&[], format!("{} has no port `{shown:.60}`", self.name(node)), remedy)
        })
    }
}
