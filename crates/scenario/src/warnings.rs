//! Settings that can be run, but will not do what whoever wrote them is likely to expect.
//!
//! The rule is that a value which a user gives is the value that is used. Where it is not, or where
//! it can have no effect, that is said before the run.

use std::collections::BTreeSet;
use std::ops::Range;

use fabric_model::ecn::PortEcn;
use fabric_model::ids::NodeId;
use fabric_model::settings::{Recovery, TimeoutAction};
use fabric_model::topology::{Tier, Topology};
use fabric_model::units::{Bytes, Rate};
use fabric_model::workload::{Load, LoadKind, Traffic, WriteStarts};
use fabric_model::{Fabric, Shortfall};

use crate::document::{TomlNode, Value};
use crate::ecn::LegacyThresholds;
use crate::layers::LayerStack;
use crate::source::Location;
use crate::{presets, profiles};

/// What is odd, and the keys that may be to blame, likeliest first.
struct Warning {
    keys: &'static [&'static str],
    text: String,
}

impl Warning {
    fn location<'a>(&self, written: &'a TomlNode) -> &'a Location {
        &self.keys.iter().find_map(|key| written.get(key)).unwrap_or(written).location
    }
}

/// The warnings about the variant with this `label`. Each starts with its location in what was `written`.
pub(crate) fn of(fabric: &Fabric, tags: &[String], label: &str, written: &TomlNode) -> Vec<String> {
    let mut warnings = Vec::from_iter(chip_too_small(fabric));
    warnings.extend(preset_under_profile(fabric, written));
    warnings.extend(short_headroom(fabric, written));
    warnings.extend(short_shared_headroom(fabric));
    warnings.extend(kmin_out_of_reach(fabric, label));
    warnings.extend(nothing_slows_senders(fabric, label));
    warnings.extend(short_flowlet_gap(fabric, label));
    warnings.extend(short_timeout(fabric));
    warnings.extend(ecn_for_absent_speeds(fabric, written));
    warnings.extend(scaled_alpha(fabric, written));
    warnings.extend(rounded_oversubscription(fabric, written));
    warnings.extend(stretched_bound(fabric));
    warnings.extend(min_rate_at_line_rate(fabric, label));
    warnings.extend(parameter_out_of_range(fabric, label));
    warnings.extend(never_enabled(label, written));
    warnings.extend(limit_that_omits_jobs(fabric, written));
    warnings.extend(lossy_by_default(fabric, tags, written));
    warnings.extend(inside_domains(&fabric.topology, &fabric.loads, tags));
    warnings.extend(payload_above_roce_mtu(fabric, written));
    warnings.iter().map(|it| format!("{}: {}", it.location(written), it.text)).collect()
}

/// The warnings about the loads that some of these `seeds` leave in a scale-up domain, and that are not
/// there in the `known` traffic. `draw` returns the loads of a seed. Each warning names the first seed that has it.
pub(crate) fn of_seeds(
    known: Option<Traffic>,
    seeds: Range<u64>,
    draw: impl Fn(u64) -> Option<Traffic>,
    topology: &Topology,
    written: &TomlNode,
) -> Vec<String> {
    let (mut warned, mut found) = (BTreeSet::new(), Vec::new());
    for (seed, traffic) in
        std::iter::once((None, known)).chain(seeds.map(|it| (Some(it), draw(it))))
    {
        let Some(Traffic { loads, tags, .. }) = traffic else { continue };
        for (number, load) in loads.chunks(1).enumerate() {
            for warning in inside_domains(topology, load, &tags) {
                if let (true, Some(seed)) = (warned.insert(number), seed) {
                    let (location, text) = (warning.location(written), &warning.text);
                    found.push(format!("{location}: on seed {seed}, {text}"));
                }
            }
        }
    }
    found
}

/// The tags of the loads that get a warning because they stay in a scale-up domain, wholly or in part.
pub(crate) fn tags_inside_domains(
    topology: &Topology,
    loads: &[Load],
    tags: &[String],
) -> Vec<String> {
    let inside = loads.chunks(1).filter(|load| !inside_domains(topology, load, tags).is_empty());
    inside.map(|load| tags[load[0].tag.0 as usize].clone()).collect()
}

fn inside_domains(topology: &Topology, loads: &[Load], tags: &[String]) -> Vec<Warning> {
    let mut warnings = background_inside_domains(topology, loads, tags);
    warnings.extend(storage_inside_domains(topology, loads, tags));
    warnings.extend(loads.iter().filter_map(|load| job_inside_a_domain(topology, load, tags)));
    warnings
}

/// Where the network does not join the ranks of a job, they may have been drawn from one domain for that reason.
fn job_inside_a_domain(topology: &Topology, load: &Load, tags: &[String]) -> Option<Warning> {
    let keys: &[_] = match load.kind {
        LoadKind::Collective(_) => &["training"],
        LoadKind::Job(_) => &["jobs", "flows"],
        _ => return None,
    };
    let (&first, others) = load.hosts.split_first()?;
    let is_cut_off = |&host: &NodeId| {
        topology.server_of(host) != topology.server_of(first) && !topology.connects(first, host)
    };
    let is_inside = others.iter().all(|&it| topology.share_domain(first, it));
    (is_inside && others.iter().any(is_cut_off)).then(|| {
        let text = format!(
            "the network does not join all ranks of `{}`, and they share a scale-up domain, so that their \
             messages to each other never reach the network",
            tags[load.tag.0 as usize]
        );
        Warning { keys, text }
    })
}

/// Says that an earlier version's thresholds have been scaled, if any port's speed makes that so.
pub(crate) fn legacy_ecn(fabric: &Fabric, legacy: &LegacyThresholds) -> Option<String> {
    fabric.ecn.by_rate().iter().any(|ecn| ecn.rate != Rate::REFERENCE).then(|| {
        format!(
            "{}: an earlier version wrote this scenario, and its `min` and `max` are for a 100Gbps \
             port. To repeat its run they are scaled as they were then, which gives {}. To use \
             them as they are written, add `by_rate = {{}}` to this table",
            legacy.table.location,
            fabric_model::describe_ecn(&fabric.ecn_in_force())
        )
    })
}

/// Says that an earlier version's scenario runs under the `ideal` profile, unless the user chose a
/// profile.
pub(crate) fn implied_profile(layers: &LayerStack, root: &TomlNode) -> Option<String> {
    let location = layers.implied_profile.as_ref()?;
    (root.location_of("profile").to_string() == location.to_string()).then(|| {
        format!(
            "{location}: an earlier version resolved this scenario, and its switches and NICs took \
             no time. To repeat its run, it has the profile `ideal`. For the latencies of real \
             hardware, give --profile none"
        )
    })
}

/// A switch has a whole number of uplinks, and gets one more where the ratio asks for part of one.
fn rounded_oversubscription(fabric: &Fabric, written: &TomlNode) -> Vec<Warning> {
    const RATIOS: [(&[&str], [Tier; 3]); 2] = [
        (&["topology.oversubscription"], [Tier::Host, Tier::Leaf, Tier::Spine]),
        (&["topology.spine_oversubscription"], [Tier::Leaf, Tier::Spine, Tier::Core]),
    ];
    let topology = &fabric.topology;
    let capacity = |switch: NodeId, to: Tier| -> f64 {
        let ports = topology.ports(switch).iter().filter(|it| topology.tier(it.peer) == to);
        ports.map(|it| it.cable.rate.as_bps()).sum()
    };
    let warning = |(keys, [below, tier, above]): (&'static [&'static str], [Tier; 3])| {
        let asked = match written.get(keys[0])?.value {
            Value::Integer(ratio) => ratio as f64,
            Value::Float(ratio) => ratio,
            _ => return None,
        };
        let switches = topology.switches(tier).iter();
        let ratios = switches.map(|&it| capacity(it, below) / capacity(it, above));
        let built = ratios.filter(|it| it.is_finite()).reduce(f64::max)?;
        let text = format!(
            "`{}` is {asked}, but a switch has a whole number of uplinks, so the fabric is built \
             with {built:.2}:1",
            keys[0]
        );
        (built < 0.99 * asked).then_some(Warning { keys, text })
    };
    RATIOS.into_iter().filter_map(warning).collect()
}

/// A job of programs has collectives of many sizes, which overlap its computation, so it has no one
/// collective time or bus bandwidth. A limit on those could pass without anyone noticing that.
fn limit_that_omits_jobs(fabric: &Fabric, written: &TomlNode) -> Option<Warning> {
    const KEYS: &[&str] = &[
        "requirements.collective_time",
        "requirements.bus_bandwidth",
        "requirements.bus_bandwidth_min",
    ];
    fabric.loads.iter().find(|load| matches!(load.kind, LoadKind::Job(_)))?;
    let is_limit = |node: &TomlNode| !matches!(&node.value, Value::String(text) if text == "any");
    let key = KEYS.iter().find(|key| written.get(key).is_some_and(is_limit))?;
    let text = format!(
        "`{key}` covers only [[training]], and not [[jobs]] or imported jobs; for those, limit \
         `critical_collective_time` or `exposed_communication`"
    );
    Some(Warning { keys: KEYS, text })
}

/// Whoever moves a load to another priority usually means to separate it, and not to make it lossy.
/// A user who has listed the lossless priorities has chosen.
fn lossy_by_default(fabric: &Fabric, tags: &[String], written: &TomlNode) -> Option<Warning> {
    let lossless = Vec::from_iter(fabric.settings.priorities.lossless.iter());
    if lossless.is_empty() || written.get("priorities.lossless").is_some() {
        return None;
    }
    let (tag, priority) = fabric
        .loads
        .iter()
        .find_map(|load| Some((load.tag, load.priorities().find(|it| !lossless.contains(it))?)))?;
    let both = BTreeSet::from_iter(lossless.into_iter().chain([priority]).map(u8::from));
    let text = format!(
        "`{}` is on priority {}, which PFC does not protect, so full queues will drop its packets; \
         to keep it lossless, set `priorities.lossless = {:?}`",
        tags[tag.0 as usize],
        u8::from(priority),
        Vec::from_iter(both),
    );
    Some(Warning {
        keys: &["reads", "writes", "training", "jobs", "inference", "background"],
        text,
    })
}

/// Whoever adds background traffic means to load the network, and may set a requirement on it.
fn background_inside_domains(topology: &Topology, loads: &[Load], tags: &[String]) -> Vec<Warning> {
    let warning = |load: &Load| {
        let LoadKind::Background(plan) = &load.kind else { return None };
        let groups = load.hosts.chunks(if plan.in_pairs { 2 } else { load.hosts.len() });
        let is_inside =
            |group: &&[NodeId]| group.iter().all(|&it| topology.share_domain(group[0], it));
        let (all, inside) = (groups.len(), groups.filter(is_inside).count());
        let which = match plan.in_pairs {
            true => format!("{inside} of the {all} pairs"),
            false => "all hosts".to_owned(),
        };
        let text = format!(
            "{which} of `{}` share a scale-up domain, so their messages never reach the network; \
             to load it, give them hosts in different domains",
            tags[load.tag.0 as usize],
        );
        (inside > 0).then_some(Warning { keys: &["background"], text })
    };
    loads.iter().filter_map(warning).collect()
}

/// Reads and writes that stay in a scale-up domain meet no congestion control, whatever their requirement says.
fn storage_inside_domains(topology: &Topology, loads: &[Load], tags: &[String]) -> Vec<Warning> {
    let domain = |&host: &NodeId| topology.domain_of(host);
    let warning = |load: &Load| {
        let (keys, servers, clients): (&[_], _, BTreeSet<_>) = match &load.kind {
            LoadKind::Reads(plan) => (
                &["reads", "inference"],
                &load.hosts,
                plan.reads.iter().filter_map(|it| domain(&it.client)).collect(),
            ),
            LoadKind::Writes(plan) => {
                let is_checkpoint = !matches!(plan.starts, WriteStarts::Planned(_));
                let keys: &[_] = if is_checkpoint { &["training"] } else { &["writes"] };
                (keys, &plan.storage.hosts, load.hosts.iter().filter_map(domain).collect())
            }
            LoadKind::Job(job) => {
                (&["jobs"], &job.storage().hosts, load.hosts.iter().filter_map(domain).collect())
            }
            _ => return None,
        };
        let inside = servers.iter().filter_map(domain).filter(|it| clients.contains(it)).count();
        let text = format!(
            "{inside} of the {} servers of `{}` share a scale-up domain with a client, and its messages to or \
             from them never reach the network; to load it, list hosts in different domains, or add a [storage] \
             table if the servers are storage",
            servers.len(),
            tags[load.tag.0 as usize],
        );
        (inside > 0).then_some(Warning { keys, text })
    };
    loads.iter().filter_map(warning).collect()
}

/// A profile's payload is that of the simulator which it imitates, and is no mistake of the user's.
fn payload_above_roce_mtu(fabric: &Fabric, written: &TomlNode) -> Option<Warning> {
    const MAX_PATH_MTU: Bytes = Bytes(4096);
    written.get("packet.payload").filter(|node| !profiles::contains(&node.location))?;
    let payload = fabric.settings.packet.payload;
    let is_imitation =
        profiles::named_in(written).is_ok_and(|it| it.is_some_and(|name| name != "ideal"));
    (payload > MAX_PATH_MTU && !is_imitation).then(|| Warning {
        keys: &["packet.payload"],
        text: format!(
            "no RoCE NIC sends a payload of {payload}: the largest path MTU is 4096B, even on links \
             that allow jumbo frames"
        ),
    })
}

fn chip_too_small(fabric: &Fabric) -> Option<Warning> {
    let text = fabric.excess_capacity()?;
    Some(Warning { keys: &[presets::KEY, "switch.capacity", "switch"], text })
}

/// Under a profile a preset supplies only its sizes. Keys that the user sets are not missed.
fn preset_under_profile(fabric: &Fabric, written: &TomlNode) -> Option<Warning> {
    let chip = fabric.settings.switch.preset.as_ref()?;
    let profile = profiles::named_in(written).ok()??;
    let preset = presets::named_in(written).ok()??;
    // A resolved scenario spells out its preset's keys, even the capacity, so it takes none from it.
    let source_of = |table: &TomlNode| table.location_of("switch.capacity").to_string();
    if source_of(written) != source_of(&preset) {
        return None;
    }
    let mut unused = presets::unused_keys(&preset, &fabric.settings.switch)?;
    unused.retain(|key| written.get(key).is_none_or(|node| profiles::contains(&node.location)));
    (!unused.is_empty()).then(|| Warning {
        keys: &[presets::KEY],
        text: format!(
            "under the profile `{profile}`, `{chip}` supplies only the chip's capacity, buffer and \
             cell, and not its `{}`; leave the profile out to get the whole chip",
            unused.join("`, `")
        ),
    })
}

/// A profile's headroom is that of the simulator which it imitates, and is no mistake of the user's.
fn short_headroom(fabric: &Fabric, written: &TomlNode) -> Option<Warning> {
    let mut given =
        presets::tables_in(written).filter_map(|table| written.get(&format!("{table}.headroom")));
    given.find(|node| !profiles::contains(&node.location))?;
    let (switch, port, Shortfall { given, needed }) =
        fabric.worst_headroom_shortfall(|it| it.own)?;
    let [key, _] = fabric.headroom_keys(switch);
    let (port, switch) = (fabric.topology.port_name(switch, port), fabric.topology.name(switch));
    let (given, needed) = rounded_apart(given, needed);
    let text = format!(
        "`{key}` gives {port} of {switch} only {given}, but up to {needed} can \
         arrive there after it has sent XOFF, so lossless packets may be dropped; \"auto\" gives \
         enough"
    );
    Some(Warning { keys: &["switch.headroom", "switch"], text })
}

fn short_shared_headroom(fabric: &Fabric) -> Option<Warning> {
    let (switch, port, Shortfall { given, needed }) =
        fabric.worst_headroom_shortfall(|it| it.pool)?;
    let [_, key] = fabric.headroom_keys(switch);
    let settings = fabric.switch_settings(switch);
    let switch = fabric.topology.name(switch);
    let owner = match settings.slices {
        1 => format!("{switch}"),
        _ => format!("slice {} of {switch}", settings.slice_of(port) + 1),
    };
    let (given, needed) = rounded_apart(given, needed);
    let text = format!(
        "`{key}` gives {owner} only {given}, but its ports can take {needed} if \
         they pause together, so lossless packets may be dropped; \"auto\" gives enough"
    );
    Some(Warning { keys: &["switch.shared_headroom", "switch"], text })
}

/// Rounds `less` down and `more` up to two significant digits. Schemes' frames differ a little in
/// size, and exact figures would give each scheme a warning of its own.
fn rounded_apart(less: Bytes, more: Bytes) -> (Bytes, Bytes) {
    let step = |size: Bytes| 10u64.pow(size.0.checked_ilog10().unwrap_or(0).saturating_sub(1));
    (Bytes(less.0 - less.0 % step(less)), Bytes(more.0.next_multiple_of(step(more))))
}

/// For each port speed at which PFC, or dropping, would act before ECN does.
fn kmin_out_of_reach(fabric: &Fabric, label: &str) -> Vec<Warning> {
    if fabric.ecn.by_rate().is_empty() {
        return Vec::new();
    }
    let topology = &fabric.topology;
    let forwards = |&node: &NodeId| !topology.is_host(node) && topology.ports(node).len() > 1;
    let switches = topology.nodes().filter(forwards);
    let mut depths: Vec<(Bytes, NodeId)> =
        switches.map(|it| (fabric.max_queue_depth(it), it)).collect();
    depths.sort_unstable();
    let outcome = match fabric.settings.priorities.lossless.is_empty() {
        true => "packets are dropped before any is marked",
        false if fabric.settings.uses_cbfc() => {
            "the senders run out of credits before any packet is marked"
        }
        false => "PFC pauses the senders before any packet is marked",
    };
    let warning = |PortEcn { rate, kmin, .. }: PortEcn| {
        let has_such_port = |node| {
            topology.ports(node).iter().any(|it| it.cable.rate == rate)
                && fabric.ecn_at(node, rate).is_some_and(|it| it.kmin == kmin)
        };
        let switches = || depths.iter().map(|&(_, node)| node).filter(|&node| has_such_port(node));
        let key_at = |node| {
            fabric
                .key_at(node, "ecn.kmin", |own| own.ecn.thresholds().given_for(rate).kmin.is_some())
        };
        let trimming =
            switches().filter_map(|it| Some((fabric.trimming_threshold(it, rate, false)?, it)));
        if let Some((threshold, switch)) = trimming.min().filter(|it| kmin >= it.0) {
            let key = key_at(switch);
            let text = format!(
                "under {label}, Kmin is {kmin} on {rate} ports, which is not below the trimming \
                 threshold ({threshold}), so lossy packets are trimmed before any is marked; lower \
                 `{key}`"
            );
            return Some(Warning { keys: &["switch.ecn", "switch.trimming"], text });
        }
        let (limit, key) = match fabric.settings.switch.queue_limit {
            Some(limit) if kmin >= limit => {
                (format!("`switch.queue_limit` ({limit})"), key_at(switches().next()?))
            }
            _ => {
                let mut shallow = depths.iter().take_while(|&&(depth, _)| kmin >= depth);
                let (depth, switch) = shallow.find(|&&(_, node)| has_such_port(node))?;
                let name = topology.name(*switch);
                (
                    format!("the {depth} that the buffer of {name} lets one queue reach"),
                    key_at(*switch),
                )
            }
        };
        let text = format!(
            "under {label}, Kmin is {kmin} on {rate} ports, which is not below {limit}, so {outcome}; \
             lower `{key}`"
        );
        Some(Warning { keys: &["switch.ecn", "switch.queue_limit", "switch"], text })
    };
    let mut in_force = Vec::from_iter(fabric.ecn_in_force().iter().map(|it| it.value));
    in_force.dedup();
    in_force.into_iter().filter_map(warning).collect()
}

/// Simulated clocks are exact, so senders at the line rate keep their phase, and the same one finds
/// a full queue every time. Real NICs share such a link evenly; see hardware case 14.
fn nothing_slows_senders(fabric: &Fabric, label: &str) -> Option<Warning> {
    let has_no_control = fabric.scheme.name() == "pfc-only";
    (has_no_control && fabric.settings.priorities.lossless.is_empty()).then(|| Warning {
        keys: &["priorities.lossless"],
        text: format!(
            "under {label}, neither PFC nor congestion control slows a sender. One sender can then \
             take nearly all of a full link here, where real NICs share it evenly, so do not rely \
             on its fairness or tails; `fabric-bench validate hardware --case 14` shows the difference"
        ),
    })
}

/// A flowlet can overtake the one before it if the delays of two paths differ by more than the gap.
/// They can differ by as much as the queue that the scheme allows. That is Kmax for a scheme that
/// uses ECN, a full buffer without any scheme, and otherwise about one round trip.
fn short_flowlet_gap(fabric: &Fabric, label: &str) -> Option<Warning> {
    let Fabric { topology, settings, .. } = fabric;
    let switches = || topology.nodes().filter(|&node| !topology.is_host(node));
    if !settings.routing.balance.has_flowlets()
        || settings.nic.recovery != Recovery::GoBackN
        || switches().count() < 2
    {
        return None;
    }
    let at_kmax =
        fabric.ecn_in_force().into_iter().map(|it| it.ports.rate.byte_time().times(it.value.kmax));
    let when_full = switches().filter(|_| fabric.scheme.name() == "pfc-only").filter_map(|node| {
        let rates = topology.ports(node).iter().map(|port| port.cable.rate);
        let fastest = rates.max_by(|a, b| a.as_bps().total_cmp(&b.as_bps()))?;
        Some(fastest.byte_time().times(fabric.max_queue_depth(node)))
    });
    let delay = at_kmax.chain(when_full).fold(fabric.base_rtt, Ord::max);
    let gap = settings.routing.flowlet_gap;
    (gap < delay).then(|| Warning {
        keys: &["routing.flowlet_gap", "routing.balance"],
        text: format!(
            "under {label}, a queue can hold a packet up for about {}us, which is longer than \
             `routing.flowlet_gap` ({gap}), so flowlets can overtake each other. Go-back-N then \
             sends data again, and may wait for `nic.rto`; raise the gap, or set \
             `nic.recovery` to \"selective-repeat\"",
            delay.as_nanos().div_ceil(1000)
        ),
    })
}

/// A timeout that resends must outlast the round trip, or it expires whenever a QP begins to send.
fn short_timeout(Fabric { settings, base_rtt, .. }: &Fabric) -> Option<Warning> {
    let timeouts = [(&["nic.rto"], settings.nic.rto), (&["nccl.rto"], settings.job_timers().rto)];
    let (keys, rto) = timeouts.into_iter().find(|(_, rto)| rto < base_rtt)?;
    (settings.nic.timeout_action == TimeoutAction::Resend).then(|| Warning {
        keys,
        text: format!(
            "`{}` ({rto}) is shorter than the longest round trip, which is about {}us, so senders \
             will send data again that was not lost; raise it",
            keys[0],
            base_rtt.as_nanos().div_ceil(1000)
        ),
    })
}

/// A profile may give thresholds for many speeds, which is no mistake of the user's.
fn ecn_for_absent_speeds(fabric: &Fabric, written: &TomlNode) -> Vec<Warning> {
    let ecn = &fabric.settings.switch.ecn;
    let rates = fabric.topology.switch_port_rates();
    let used: BTreeSet<_> = rates.iter().filter_map(|&rate| Some(ecn.table_for(rate)?.0)).collect();
    let is_of_profile = |key: &str| {
        let parts = ["kmin", "kmax", "pmax"].map(|part| format!("switch.ecn.by_rate.{key}.{part}"));
        let mut given = parts.iter().filter_map(|part| written.get(part)).peekable();
        given.peek().is_some() && given.all(|node| profiles::contains(&node.location))
    };
    let unused =
        ecn.by_rate.keys().filter(|key| !used.contains(key.as_str()) && !is_of_profile(key));
    let warning = |key| Warning {
        keys: &["switch.ecn.by_rate"],
        text: format!(
            "no switch has a {key} port, so the ECN thresholds for that speed are not used"
        ),
    };
    unused.map(warning).collect()
}

/// A profile may have turned the scaling on for a user who gives only `alpha`.
fn scaled_alpha(fabric: &Fabric, written: &TomlNode) -> Option<Warning> {
    let is_users = |key| written.get(key).is_some_and(|node| !profiles::contains(&node.location));
    let in_force = fabric.scaled_alphas()?;
    (is_users("switch.alpha") && !is_users("switch.alpha_scales_with_rate")).then(|| Warning {
        keys: &["switch.alpha"],
        text: format!(
            "the profile scales alpha by a port's speed, which gives {in_force}; to use it as it is \
             written, set `switch.alpha_scales_with_rate` to false"
        ),
    })
}

fn stretched_bound(fabric: &Fabric) -> Option<Warning> {
    let (watchdog, asked) = (&fabric.settings.watchdog, fabric.promised_bound);
    (watchdog.is_on() && watchdog.bound > asked).then(|| Warning {
        keys: &["watchdog.bound"],
        text: format!(
            "a link is too slow or too long for a `watchdog.bound` of {asked}, so the watchdog keeps \
             to {} instead; a pause beyond {asked} is still reported",
            watchdog.bound
        ),
    })
}

/// A sender's rate is kept between `min_rate` and its line rate, and the line rate wins.
fn min_rate_at_line_rate(fabric: &Fabric, label: &str) -> Option<Warning> {
    let parameters = fabric.scheme.write_parameters(serde_json::value::Serializer).ok()?;
    let min_rate: Rate = parameters.get("min_rate")?.as_str()?.parse().ok()?;
    let topology = &fabric.topology;
    let mut links =
        topology.hosts().flat_map(|host| topology.ports(host).iter().map(move |it| (host, it)));
    let (host, link) = links.find(|(_, link)| link.cable.rate <= min_rate)?;
    let host = topology.name(host);
    let text = format!(
        "under {label}, `min_rate` is {min_rate}, but {host} has a link of {}, on which it will \
         never slow down; lower `scheme.{label}.min_rate`",
        link.cable.rate
    );
    Some(Warning { keys: &["scheme.min_rate"], text })
}

/// Whoever gives a mechanism's settings, and does not say whether it is on, expects it to be.
fn never_enabled(label: &str, written: &TomlNode) -> Vec<Warning> {
    const TABLES: [&[&str]; 2] = [&["cbfc"], &["switch.fast_cnp"]];
    let warning = |keys: &'static [&'static str]| {
        let (table, switch) = (keys[0], format!("{}.enabled", keys[0]));
        let text =
            format!("under {label}, `{table}` has no effect until you set `{switch} = true`");
        (written.get(table).is_some() && written.get(&switch).is_none())
            .then_some(Warning { keys, text })
    };
    TABLES.into_iter().filter_map(warning).collect()
}

fn parameter_out_of_range(fabric: &Fabric, label: &str) -> Option<Warning> {
    let text = format!("under {label}, {}", fabric.parameter_out_of_range(label)?);
    Some(Warning { keys: &["scheme.max_rtt", "scheme.initial_min_rtt"], text })
}
