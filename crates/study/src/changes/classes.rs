//! The class of every key of a scenario, which decides whether a search may change it.

use std::hash::Hash;

use serde::Serialize;

use super::key_path::{KeyPath, LOAD_LISTS};

/// What a key describes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyClass {
    /// Something that an operator chooses, and so a search may change.
    Choice(Class),
    /// The traffic and the faults that the fabric must cope with.
    Load,
    /// What the fabric must achieve.
    Requirement,
    /// How hardware and software are taken to behave, which no operator can configure.
    Assumption,
    /// The name, the seeds or the records of the study, and nothing about the fabric.
    Bookkeeping,
}

const SETTING: KeyClass = KeyClass::Choice(Class::Setting);
const PLACEMENT: KeyClass = KeyClass::Choice(Class::Placement);
const HARDWARE: KeyClass = KeyClass::Choice(Class::Hardware);

/// A class, a table, and those keys of the table that have the class. The first match counts.
///
/// A `*` stands for every key. Tables that mix classes list each of their keys, so that a new key has
/// no class until someone has chosen one.
const CLASSES: &[(KeyClass, &str, &str)] = &[
    (
        KeyClass::Bookkeeping,
        "",
        "name include seed seeds stop_at_miss advise prices records engine coverage span fluid_steps \
         max_exact_work",
    ),
    (KeyClass::Requirement, "", "requirements"),
    (KeyClass::Load, "", "failures faults fault_file load_scale random_faults until"),
    (KeyClass::Assumption, "", "profile dependencies telemetry"),
    (SETTING, "", "schemes"),
    (KeyClass::Assumption, "scheme", "sends_cnps queues_repeatedly hyper_under_low_rtt"),
    (SETTING, "scheme", "*"),
    (SETTING, "priorities", "lossless strict weights"),
    (SETTING, "pfc", "quanta"),
    (KeyClass::Assumption, "pfc", "expires reaction"),
    (HARDWARE, "cbfc", "enabled"),
    (SETTING, "cbfc", "credit_size credits packet_overhead sync_period update_spacing"),
    (SETTING, "packet", "payload"),
    (KeyClass::Assumption, "packet", "ack clock_tick cnp gap header pause timestamp"),
    (KeyClass::Assumption, "watchdog", "action bound detection_time restoration_time"),
    (SETTING, "routing", "balance flowlet_gap"),
    (KeyClass::Assumption, "routing", "flowlet_entries hash reconvergence"),
    (SETTING, "routing.adaptive", "full_queue load_weight sampling_period"),
    (KeyClass::Assumption, "routing.adaptive", "bands"),
    (SETTING, "switch", "alpha headroom lossy_alpha reserve shared_headroom xoff xon_offset"),
    (HARDWARE, "switch", "buffer capacity preset queue_limit"),
    (
        KeyClass::Assumption,
        "switch",
        "alpha_scales_with_rate cell latency slices xon_offset_counts",
    ),
    (SETTING, "switch.ecn", "enabled kmin kmax pmax"),
    (SETTING, "switch.fast_cnp", "enabled interval receivers_too"),
    (KeyClass::Assumption, "switch.fast_cnp", "delay"),
    (
        SETTING,
        "switch.trimming",
        "base_rtt enabled last_hop_factor link_share priority queue_limit size threshold \
         threshold_bdps",
    ),
    (KeyClass::Assumption, "switch.trimming", "selection"),
    (
        SETTING,
        "nic",
        "ack_every ack_priority base_rtt cnp_priority entropy_values give_up_after path_selection \
         qps recovery reorder_window rto timeout_action",
    ),
    (
        KeyClass::Assumption,
        "nic",
        "acks_ignore_pause base_rtt_counts base_rtt_per_qp cnp_interval_scope reaction \
         receive_buffer receive_latency repace send_latency slow_receivers sprays_over_planes \
         waits_while_answered window_counts efficiency",
    ),
    (
        SETTING,
        "nccl",
        "algo buffsize ib_fifo_priority ib_qps_per_connection ib_retry_cnt ib_split_data_on_qps \
         ll128_buffsize ll_buffsize max_nchannels min_nchannels nchannels_per_net_peer \
         nvls_enable p2p_net_chunksize proto pxn_disable rto",
    ),
    (
        KeyClass::Assumption,
        "nccl",
        "channel_rules collapse_in_domain ll128_network_step_latency ll128_start_latency \
         ll_network_step_latency ll_start_latency network_step_latency scale_up_step_latency schedule \
         simple_network_step_latency simple_start_latency start_latency tuner_rules wire_latency",
    ),
    (HARDWARE, "servers", "count domain gpu gpus nics pcie_rate scale_up_rate"),
    (KeyClass::Assumption, "servers", "scale_up_latency"),
    (HARDWARE, "storage", "attach client_rate hosts hosts_per_leaf rate"),
    (KeyClass::Assumption, "topology", "delay loss"),
    (SETTING, "topology", "headroom"),
    (HARDWARE, "topology.devices", "names role"),
    (
        HARDWARE,
        "topology",
        "a a_port b b_port core file hosts hosts_per_leaf kind leaf_uplinks leaves length link medium \
         oversubscription planes pods rails rate servers_per_leaf spine_oversubscription \
         spine_uplinks spines",
    ),
];

/// The tables of `[topology]` that override its own keys for some of the links.
const LINK_TABLES: [&str; 5] = ["host_leaf", "leaf_spine", "spine_core", "links", "cables"];

impl KeyClass {
    /// Returns the class of a `key`, as `--set` takes it. An unknown key has none, and nor has a table
    /// whose keys are of several classes.
    pub fn of(key: &str) -> Option<Self> {
        let key = KeyPath::new(key);
        let name = match Vec::from_iter(key.name.split('.'))[..] {
            [list, ref rest @ ..] if LOAD_LISTS.contains(&list) => {
                return Some(of_load(list, rest));
            }
            ["topology", table, name] if LINK_TABLES.contains(&table) => format!("topology.{name}"),
            ["switch", "leaf" | "spine" | "core" | "named", ref rest @ ..] => {
                format!("switch.{}", rest.join("."))
            }
            _ => key.name.clone(),
        };
        let has_key = |&&(_, table, keys): &&(Self, &str, &str)| {
            let inside = if table.is_empty() { Some(&name[..]) } else { strip(&name, table) };
            let first = inside.and_then(|rest| rest.split('.').next());
            first.is_some_and(|first| keys.split_whitespace().any(|it| it == first || it == "*"))
        };
        CLASSES.iter().find(has_key).map(|&(class, ..)| class)
    }

    /// Returns the class of a change to `key`, or the reason why a search may not change it.
    pub(super) fn for_change(key: &str) -> Result<Class, String> {
        let reason = match Self::of(key) {
            Some(Self::Choice(class)) => return Ok(class),
            Some(Self::Load) => {
                "is part of the load, and a lighter load would answer another question"
            }
            Some(Self::Requirement) => {
                "is a requirement, and a looser one would answer another question"
            }
            Some(Self::Assumption) => {
                "is an assumption about how the hardware or NCCL behaves, which no operator can configure"
            }
            Some(Self::Bookkeeping) => "describes the study and not the fabric",
            None => {
                return Err(format!(
                    "`{key}` is not a single key of a scenario; `fabric-bench settings` lists them"
                ));
            }
        };
        Err(format!(
            "`{key}` {reason}, so `advise` never changes it. Give it one value with --set, or \
             compare several with `fabric-bench sweep`"
        ))
    }
}

fn strip<'a>(name: &'a str, table: &str) -> Option<&'a str> {
    name.strip_prefix(table)?.strip_prefix('.')
}

/// Returns the class of the key at `path` in one of the tables of this `list` of loads.
fn of_load(list: &str, path: &[&str]) -> KeyClass {
    match (list, path) {
        (_, ["priority" | "kv_priority"] | ["checkpoint", "priority"]) => SETTING,
        (_, ["placement" | "fragmentation"]) | ("flows", ["hosts"]) => PLACEMENT,
        _ => KeyClass::Load,
    }
}

/// How hard a change is to make. The cheapest comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// It is configured on switches or NICs, or in a job's environment.
    Setting,
    /// It gives a load other hosts.
    Placement,
    /// Something else must be bought.
    Hardware,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, add the new key to `CLASSES`.
    #[test]
    fn every_key_of_a_scenario_has_a_class() {
        let keys = fabric_scenario::all_keys();
        let is_table = |key: &String| {
            key.starts_with("scheme.") && key.matches('.').count() == 1
                || keys.iter().any(|other| strip(other, key).is_some())
        };
        let unclassified = keys.iter().filter(|key| !is_table(key) && KeyClass::of(key).is_none());
        assert_eq!(Vec::from_iter(unclassified), [""; 0]);
        assert_eq!(KeyClass::of("nic.new_key"), None);
    }

    #[test]
    fn a_key_has_its_class_under_any_spelling() {
        for (key, class) in [
            ("scheme.hpcc.set.switch.latency", KeyClass::Assumption),
            ("scheme.dcqcn.rpg_ai_rate", SETTING),
            ("switch.ecn.by_rate.400Gbps.kmin", SETTING),
            ("switch.spine.ecn.by_rate.400Gbps.kmin", SETTING),
            ("switch.named.tor-b.ecn.enabled", SETTING),
            ("switch.named.7.buffer", HARDWARE),
            ("topology.spine_uplinks", HARDWARE),
            ("topology.links.2.loss", KeyClass::Assumption),
            ("topology.cables.2.headroom", SETTING),
            ("training.1.placement", PLACEMENT),
            ("reads.priority", SETTING),
            ("reads.0.fan_in", KeyClass::Load),
            ("requirements.storage.read_p99", KeyClass::Requirement),
        ] {
            assert_eq!(KeyClass::of(key), Some(class), "{key}");
        }
    }
}
