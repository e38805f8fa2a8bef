//! Dotted keys, in a form in which different spellings of one key can be compared.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use fabric_scenario::{all_keys, canonical_key};

/// The lists of tables that describe loads.
pub(crate) const LOAD_LISTS: [&str; 7] =
    ["training", "jobs", "reads", "writes", "background", "inference", "flows"];

/// A key or a table of a scenario, under its current name.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct KeyPath {
    /// The scheme that it is for, if it is a parameter or is in a scheme's `set` table.
    pub label: Option<String>,
    /// The names on its path, without the label, the number of an item, a switch's name or a port's
    /// speed. A scheme's parameter is directly under `scheme`.
    pub name: String,
    /// The number of the item of a list, the switch's name or else the port's speed, if it has one.
    item: Option<String>,
}

impl KeyPath {
    pub fn new(key: &str) -> Self {
        let key = canonical_key(key);
        let path = Vec::from_iter(key.split('.'));
        let (label, mut path) = match &path[..] {
            ["scheme", label, "set", rest @ ..] if !rest.is_empty() => (Some(label), rest.to_vec()),
            ["scheme", label, rest @ ..] => (Some(label), [&["scheme"], rest].concat()),
            rest => (None, rest.to_vec()),
        };
        let item = if path.starts_with(&["switch"]) {
            let switch = take_switch(&mut path);
            switch.or(take_speed(&mut path))
        } else {
            let number = path.iter().position(|name| name.parse::<usize>().is_ok());
            number.map(|position| path.remove(position))
        };
        Self { label: label.map(|&it| it.into()), name: path.join("."), item: item.map(Into::into) }
    }

    /// Returns whether this key is `table`, or is inside it.
    pub fn is_in(&self, table: &str) -> bool {
        self.name.strip_prefix(table).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
    }

    /// Returns whether this key concerns the scheme with this `label`.
    pub fn applies_to(&self, label: &str) -> bool {
        self.label.as_ref().is_none_or(|own| own == label)
    }

    /// Returns whether setting one of the two keys can change the value of the other.
    pub fn overlaps(&self, other: &Self) -> bool {
        (self.is_in(&other.name) || other.is_in(&self.name))
            && other.label.as_ref().is_none_or(|label| self.applies_to(label))
            && self.shares_item(other)
    }

    /// Returns whether this key replaces `other` without being it, as a preset replaces the size of
    /// the buffer, and an ECN threshold that of each speed.
    pub fn stands_for(&self, other: &Self) -> bool {
        if self.is_in("switch.preset") {
            return other.is_in("switch") && !other.is_in("switch.preset");
        }
        self.is_in("switch.ecn")
            && self.item.is_none()
            && other.item.is_some()
            && self.name == other.name
    }

    /// Returns a number by which to sort assignments, so that a key comes before those that it
    /// [stands for](Self::stands_for) and does not replace them.
    pub fn layer(&self) -> u8 {
        match self.is_in("switch.preset") {
            true => 0,
            false => 1 + u8::from(self.is_in("switch.ecn") && self.item.is_some()),
        }
    }

    /// Returns false only if the two keys name different items of a list, switches or speeds.
    pub fn shares_item(&self, other: &Self) -> bool {
        self.item.is_none() || other.item.is_none() || self.item == other.item
    }
}

/// Removes the switch's name from a key in `[switch.named.NAME]`. [`all_keys`] leaves the name out.
fn take_switch<'a>(path: &mut Vec<&'a str>) -> Option<&'a str> {
    static KEYS: LazyLock<BTreeSet<String>> = LazyLock::new(all_keys);
    let has_name =
        matches!(path[..], ["switch", "named", _, ..]) && !KEYS.contains(&path.join("."));
    has_name.then(|| path.remove(2))
}

/// Removes `by_rate` and the speed that follows it, and returns the speed.
fn take_speed<'a>(path: &mut Vec<&'a str>) -> Option<&'a str> {
    let position = path.windows(2).position(|names| names == ["ecn", "by_rate"])? + 1;
    path.remove(position);
    let has_speed = path.get(position).is_some_and(|it| it.starts_with(char::is_numeric));
    has_speed.then(|| path.remove(position))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_key_overlaps_it_and_other_keys_do_not() {
        for (a, b, overlap) in [
            ("nic.qps", "scheme.hpcc.set.nic.qps", true),
            ("switch.ecn.kmin", "switch.ecn.by_rate.400Gbps.kmin", true),
            ("switch.ecn.by_rate.100Gbps.kmin", "switch.ecn.by_rate.400Gbps.kmin", false),
            ("scheme.dcqcn", "scheme.dcqcn.rpg_ai_rate", true),
            ("scheme.dcqcn", "scheme.hpcc.additive_increase", false),
            ("reads.priority", "reads.1.priority", true),
            ("reads.0.priority", "reads.1.priority", false),
            ("switch.leaf.ecn.kmin", "switch.leaf.ecn.by_rate.400Gbps.kmin", true),
            ("switch.named.tor-a", "switch.named.tor-a.ecn.by_rate.400Gbps.kmin", true),
            ("switch.named.tor-a.alpha", "switch.named.tor-b.alpha", false),
            ("switch.named.alpha.buffer", "switch.named.buffer", true),
            ("switch.alpha", "switch.alpha_scales_with_rate", false),
        ] {
            assert_eq!(KeyPath::new(a).overlaps(&KeyPath::new(b)), overlap, "{a} and {b}");
        }
    }
}
