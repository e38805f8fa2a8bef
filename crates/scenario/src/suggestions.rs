//! Suggestions for someone who has used a name that we do not know.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use crate::aliases::{AliasGroup, NVIDIA_NAMES};

/// The least Jaro-Winkler similarity at which a name is taken for a misspelling of another.
const MIN_SIMILARITY: f64 = 0.8;
/// If more tables than this have a key, listing them does not help to find the one that was meant.
const MAX_TABLES_SUGGESTED: usize = 3;

/// Hints for keys, and kinds of topology, that engineers try and that a search by spelling would miss
/// or would answer wrongly.
const HINTS: [(&[&str], &str); 13] = [
    (&["spines"], "`topology.spines` is a key of a topology whose `kind` is \"clos\""),
    (&["tors"], "top-of-rack switches are `topology.leaves`"),
    (&["leaf-spine", "fat-tree", "fattree"], "that is a `clos`; `core` gives it a third tier"),
    (&["oversubscription"], "set `topology.leaf_uplinks`: half of `hosts_per_leaf` is 2:1"),
    (&["bandwidth", "speed"], "a link's speed is `topology.rate`"),
    (
        &["latency"],
        "a cable's is `topology.delay`, a switch's is `switch.latency`, and a NIC's are `nic.send_latency` and `nic.receive_latency`",
    ),
    (&["mtu"], "set `packet.payload`, which is RoCE's path MTU and so leaves out the headers"),
    (&["xon"], "set `switch.xon_offset`, which is how far XON lies below the XOFF threshold"),
    (&["dynamic_th"], "set `switch.alpha`, which is 2 to the power of `dynamic_th`"),
    (
        &["qp", "num_qps", "queue_pairs", "qps_per_pair", "qps_per_connection"],
        "the number of queue pairs between two hosts is `nic.qps`",
    ),
    (&["timeout", "ack_timeout"], "the retransmission timeout is `nic.rto`"),
    (&["ib_timeout"], "set `nccl.rto`, which is 4.096 µs × 2 to the power of `NCCL_IB_TIMEOUT`"),
    (&["cnp_dscp", "cnp_802p_prio"], "the priority of CNPs is `nic.cnp_priority`"),
];

const ECN_OFF_HINT: &str = "ECN is turned off for a tier or a switch, as with \
                            `switch.leaf.ecn.enabled` or `switch.named.NAME.ecn.enabled`.";

const FCT_HINT: &str = "flow completion time is limited as FCT slowdown, with `slowdown_p50` or \
                        `slowdown_p99`, or as the time that a read takes, with `read_p99`.";

/// Returns the remedy for `name`, which is not among the `known` things of its `kind`.
pub(crate) fn on_unknown(kind: &str, name: &str, known: &[&str]) -> String {
    if known.is_empty() {
        return format!("remove it; there are no {kind}s here");
    }
    let name = name.to_lowercase();
    let list = known.join(", ");
    let suggestion = match kind {
        "key" => for_key(&name, known),
        "kind" => hint(&name).or_else(|| by_spelling(&name, known, None)),
        "metric" if name.contains("fct") => Some(FCT_HINT.to_owned()),
        "preset" => for_chip(&name, known),
        _ => by_spelling(&name, known, None),
    };
    match suggestion {
        Some(suggestion) => format!("{suggestion} The {kind}s are: {list}"),
        None => format!("use one of: {list}"),
    }
}

fn for_key(name: &str, known: &[&str]) -> Option<String> {
    if name == "enabled" && known.contains(&"kmin") {
        return Some(ECN_OFF_HINT.to_owned());
    }
    let aliases = AliasGroup::for_table(|key| known.contains(&key));
    let mut former = aliases.iter().flat_map(|it| it.aliases).filter(|it| it.conversion.is_none());
    if let Some(alias) = former.find(|alias| alias.name == name) {
        return Some(format!("write `{}`, which is its current name.", alias.key));
    }
    // `mlxconfig` adds the port to a name, and Linux's driver adds the role.
    let without_port = name.trim_end_matches("_p1").trim_end_matches("_p2");
    let stem = without_port.trim_start_matches("rp_").trim_start_matches("np_");
    let mut nvidia_names = NVIDIA_NAMES.aliases.iter().map(|alias| alias.name);
    match nvidia_names.find(|it| *it == stem || it.strip_prefix("rpg_") == Some(stem)) {
        Some(nvidia) if aliases.is_some_and(|group| group.paths == NVIDIA_NAMES.paths) => {
            Some(format!("did you mean `{nvidia}`?"))
        }
        Some(nvidia) if stem != name || nvidia == name => Some(format!(
            "NVIDIA's names are for the DCQCN that its NICs run, as in `scheme.dcqcn.{nvidia}`."
        )),
        _ => hint(name)
            .or_else(|| by_spelling(name, known, aliases))
            .or_else(|| in_other_tables(name)),
    }
}

/// A name with another number is another chip, and not a misspelling.
fn for_chip(name: &str, known: &[&str]) -> Option<String> {
    let digits = |text: &str| String::from_iter(text.chars().filter(char::is_ascii_digit));
    let alike = Vec::from_iter(known.iter().copied().filter(|it| digits(it) == digits(name)));
    by_spelling(name, &alike, None).or_else(|| {
        Some("for a chip that has no preset, set `switch.buffer` and `switch.latency`.".to_owned())
    })
}

/// Suggests the shipped scenario whose name is nearest to this one.
pub(crate) fn for_scenario(name: &str, shipped: &[&str]) -> Option<String> {
    by_spelling(&name.to_lowercase(), shipped, None)
}

fn hint(name: &str) -> Option<String> {
    let (_, hint) = HINTS.iter().find(|(words, _)| words.contains(&name))?;
    Some(format!("{hint}."))
}

/// Suggests the `known` name or alias that is closest to `name`. A misspelt former name is answered
/// with the current one.
fn by_spelling(name: &str, known: &[&str], aliases: Option<&AliasGroup>) -> Option<String> {
    let aliases = aliases.into_iter().flat_map(|group| group.aliases).map(|alias| {
        let suggested = if alias.conversion.is_some() { alias.name } else { alias.key };
        (alias.name, suggested)
    });
    let candidates = aliases.chain(known.iter().map(|&key| (key, key)));
    let scored =
        candidates.map(|(spelling, suggested)| (strsim::jaro_winkler(name, spelling), suggested));
    let (similarity, closest) = scored.max_by(|a, b| a.0.total_cmp(&b.0))?;
    (similarity >= MIN_SIMILARITY).then(|| format!("did you mean `{closest}`?"))
}

/// Suggests the other tables that have a key or a table of this name.
fn in_other_tables(name: &str) -> Option<String> {
    static KEYS: LazyLock<BTreeSet<String>> = LazyLock::new(crate::schema::all_keys);
    // The keys of one speed, tier or switch repeat those of `[switch]`.
    let repeats = |key: &str| {
        ["by_rate.", "switch.leaf.", "switch.spine.", "switch.core.", "switch.named."]
            .iter()
            .any(|it| key.contains(it))
    };
    let is_match = |key: &&String| key.rsplit('.').next() == Some(name) && !repeats(key);
    let place = |key: &String| match key == name {
        true => format!("the `{key}` at the top of the scenario, outside any table"),
        false => format!("`{key}`"),
    };
    let keys: Vec<_> = KEYS.iter().filter(is_match).map(place).collect();
    (1..=MAX_TABLES_SUGGESTED)
        .contains(&keys.len())
        .then(|| format!("did you mean {}?", keys.join(" or ")))
}
