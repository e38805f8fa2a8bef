//! What to tell someone who has used a name that we do not know.

use std::collections::BTreeSet;
use std::sync::LazyLock;

const CLOSE_ENOUGH: f64 = 0.8;
/// A key that more tables than this have says nothing of which was meant.
const MAX_HOMES: usize = 3;

/// Words of the trade that are nothing like ours, so that spelling cannot find them.
const OTHER_WORDS: [(&[&str], &str); 6] = [
    (&["spine", "spines"], "spines are `topology.aggregation`, or in three tiers `topology.core`"),
    (&["leaf-spine", "fat-tree", "fattree"], "that is a `clos`; `core` gives it a third tier"),
    (&["oversubscription"], "set `topology.leaf_uplinks`: half of `hosts_per_leaf` is 2:1"),
    (&["bandwidth", "speed"], "a link's speed is `topology.rate`"),
    (&["latency"], "a link's latency is `topology.delay`"),
    (&["mtu"], "set `packet.payload`, which leaves out the headers"),
];

/// The remedy for `name`, which is not among the `known` things of its `kind`.
pub(crate) fn on_unknown(kind: &str, name: &str, known: &[&str]) -> String {
    let (name, list) = (name.to_lowercase(), known.join(", "));
    let scored = known.iter().map(|other| (strsim::jaro_winkler(&name, other), other));
    let closest = match scored.max_by(|a, b| a.0.total_cmp(&b.0)) {
        Some((CLOSE_ENOUGH.., closest)) => Some(format!("did you mean `{closest}`?")),
        Some(_) => None,
        None => return format!("remove it; there are no {kind}s here"),
    };
    let advice = match kind {
        "key" => translation(&name).or(closest).or_else(|| homes(&name)),
        "kind" => translation(&name).or(closest),
        _ => closest,
    };
    match advice {
        Some(advice) => format!("{advice} The {kind}s are: {list}"),
        None => format!("use one of: {list}"),
    }
}

fn translation(name: &str) -> Option<String> {
    let (_, advice) = OTHER_WORDS.iter().find(|(words, _)| words.contains(&name))?;
    Some(format!("{advice}."))
}

/// The other tables that have a key or a table of this name.
fn homes(name: &str) -> Option<String> {
    static KEYS: LazyLock<BTreeSet<String>> = LazyLock::new(crate::schema::all_keys);
    let is_it = |key: &&String| key.rsplit('.').next() == Some(name);
    let homes: Vec<_> = KEYS.iter().filter(is_it).map(|key| format!("`{key}`")).collect();
    (1..=MAX_HOMES).contains(&homes.len()).then(|| format!("did you mean {}?", homes.join(" or ")))
}
