//! A patch to each SONiC switch's `config_db.json`.
//!
//! The file is shaped table → key → field, and every value is a string. A patch leaves out what depends
//! on the model of the switch, such as a port's `lanes`.

use std::collections::BTreeMap;
use std::fmt::Display;

use fabric_model::ids::{NodeId, Priority, PrioritySet};
use fabric_model::settings::{SharedHeadroom, SwitchSettings, WatchdogAction};
use fabric_model::units::{Bytes, Duration};
use fabric_model::{Experiment, Fabric};
use itertools::Itertools;

use super::ports::{self, SwitchPort};
use super::{Export, File};
use crate::classes;
use crate::names::{self, PortNames};
use crate::rounding::is_spectrum;

/// The timers of SONiC's watchdog as it ships, which stands in for the lossless watchdog.
pub(super) const USUAL_WATCHDOG_TIME: Duration = Duration::from_millis(200);

/// The name of every map, and of the group of cable lengths. SONiC's own templates use it too.
const MAP_NAME: &str = "AZURE";
const INGRESS_POOL: &str = "ingress_lossless_pool";
const LOSSLESS_EGRESS_POOL: &str = "egress_lossless_pool";
const LOSSY_EGRESS_POOL: &str = "egress_lossy_pool";
/// NVIDIA's driver takes this `dynamic_th` to mean that there is no limit.
const UNLIMITED: i32 = 7;

type Row = BTreeMap<String, String>;

/// The patch for one switch, while it is being written.
struct Patch<'a> {
    fabric: &'a Fabric,
    names: &'a PortNames,
    settings: &'a SwitchSettings,
    data_priorities: PrioritySet,
    tables: BTreeMap<&'static str, BTreeMap<String, Row>>,
}

pub(super) fn files(export: &Export) -> Vec<File> {
    let Experiment { fabric, .. } = &export.experiment;
    let data_priorities = classes::of_data(&export.experiment);
    let weights = classes::weights(&export.experiment);
    let file = |switch| {
        let settings = fabric.switch_settings(switch);
        let names = &export.sonic_ports;
        let mut patch = Patch { fabric, names, settings, data_priorities, tables: BTreeMap::new() };
        patch.add_switch(switch, weights);
        let json = serde_json::to_string_pretty(&patch.tables).expect("it holds only strings");
        let name = names::device(&fabric.topology, switch);
        File::new(format!("sonic/{name}/config_db.json"), json + "\n")
    };
    ports::switches(fabric).map(file).collect()
}

/// Returns the cable length that SONiC is told for each of these `ports` of one switch.
///
/// SONiC replaces a port's lossless profile by the one that is named for its speed and cable length.
/// Two ports that agree in both can still need different headroom, because a NIC's pipeline adds to it.
/// The cable that needs more is then declared longer, which has no other effect.
pub(super) fn declared_metres(fabric: &Fabric, ports: &[SwitchPort]) -> Vec<u64> {
    if fabric.settings.priorities.lossless.is_empty() {
        return ports.iter().map(|port| port.metres).collect();
    }
    let kind = |port: &SwitchPort| (ports::megabits(port.rate), port.metres, port.headroom);
    let mut declared = BTreeMap::new();
    let mut last = (0, 0);
    for (speed, metres, headroom) in ports.iter().map(kind).sorted().dedup() {
        last = (speed, if speed == last.0 { metres.max(last.1 + 1) } else { metres });
        declared.insert((speed, metres, headroom), last.1);
    }
    ports.iter().map(|port| declared[&kind(port)]).collect()
}

impl Patch<'_> {
    fn set(&mut self, table: &'static str, key: &str, fields: &[(&str, &dyn Display)]) {
        let row = self.tables.entry(table).or_default().entry(key.to_owned()).or_default();
        row.extend(fields.iter().map(|(name, value)| ((*name).to_owned(), value.to_string())));
    }

    fn lossless(&self) -> PrioritySet {
        self.fabric.settings.priorities.lossless
    }

    fn add_switch(&mut self, switch: NodeId, weights: [u16; Priority::COUNT]) {
        let topology = &self.fabric.topology;
        // Under the dynamic buffer model, the switch would compute its own headroom and pools.
        let hostname = names::device(topology, switch);
        let metadata: &[(_, &dyn Display)] =
            &[("hostname", &hostname), ("buffer_model", &"traditional")];
        self.set("DEVICE_METADATA", "localhost", metadata);
        self.add_pools(switch);
        self.add_maps();
        self.add_schedulers(weights);
        self.add_trimming();

        let ports = ports::of(self.fabric, switch);
        for (port, metres) in ports.iter().zip(declared_metres(self.fabric, &ports)) {
            let name = self.names.at(switch, port.id);
            self.add_link(name, port, metres);
            self.add_priority_groups(name, port, metres);
            self.add_port_profiles(name);
            self.add_queues(name, port);
            self.add_pfc(name);
        }
    }

    /// Adds the pools, and the profiles that every port shares. The model has one pool for lossless and
    /// lossy packets, and limits the first at their ingress only and the second at their egress only.
    fn add_pools(&mut self, switch: NodeId) {
        let settings = self.settings;
        let slices = self.fabric.buffer_layout_for_pfc(switch);
        let mut shared: u64 = slices.iter().map(|slice| slice.pool().0).sum();
        let (mut size, whole) = (shared, settings.buffer.0);
        if settings.shared_headroom.is_some() && !self.lossless().is_empty() {
            let in_use: u64 = slices.iter().map(|slice| slice.headroom.0).sum();
            // A chip divides the shared headroom among all its slices, even those that have no cable.
            let headroom = match settings.shared_headroom {
                Some(SharedHeadroom::Fixed(size)) => size.0,
                _ => in_use,
            };
            shared = (shared + in_use).saturating_sub(headroom);
            // On NVIDIA's chips the shared headroom is memory beside the pool, and on others a part of it.
            size = shared + if is_spectrum(settings) { 0 } else { headroom };
            self.set("BUFFER_POOL", INGRESS_POOL, &[("xoff", &headroom)]);
        }
        let ingress_mode = if settings.xoff.is_some() { "static" } else { "dynamic" };
        for (pool, side, mode, size) in [
            (INGRESS_POOL, "ingress", ingress_mode, size),
            (LOSSLESS_EGRESS_POOL, "egress", "static", whole),
            (LOSSY_EGRESS_POOL, "egress", "dynamic", shared),
        ] {
            self.set("BUFFER_POOL", pool, &[("type", &side), ("mode", &mode), ("size", &size)]);
        }
        // NVIDIA's driver refuses a profile whose kind of threshold is not that of its pool.
        let no_limit: (_, &dyn Display) = match is_spectrum(settings) && settings.xoff.is_none() {
            true => ("dynamic_th", &UNLIMITED),
            false => ("static_th", &whole),
        };
        self.add_profile("ingress_lossy_profile", INGRESS_POOL, no_limit);
        if is_spectrum(settings) {
            self.add_profile("ingress_lossless_profile", INGRESS_POOL, no_limit);
            self.add_profile(
                "egress_lossy_port_profile",
                LOSSY_EGRESS_POOL,
                ("dynamic_th", &UNLIMITED),
            );
        }
        self.add_profile("egress_lossless_profile", LOSSLESS_EGRESS_POOL, ("static_th", &whole));
        let lossy_exponent = exponent(settings.lossy_alpha);
        self.add_profile(
            "egress_lossy_profile",
            LOSSY_EGRESS_POOL,
            ("dynamic_th", &lossy_exponent),
        );
    }

    fn add_profile(&mut self, name: &str, pool: &str, threshold: (&str, &dyn Display)) {
        self.set("BUFFER_PROFILE", name, &[("pool", &pool), ("size", &0), threshold]);
    }

    /// Adds the maps. SONiC's own send DSCP 26 to a lossy class, so they cannot be relied on.
    fn add_maps(&mut self) {
        for priority in classes::all() {
            let class = priority.to_string();
            for dscp in classes::dscp_range(priority) {
                self.set("DSCP_TO_TC_MAP", MAP_NAME, &[(&dscp.to_string(), &priority)]);
            }
            self.set("TC_TO_QUEUE_MAP", MAP_NAME, &[(&class, &priority)]);
            self.set("MAP_PFC_PRIORITY_TO_QUEUE", MAP_NAME, &[(&class, &priority)]);
            let group = self.lossy_group().filter(|_| !self.lossless().contains(priority));
            self.set("TC_TO_PRIORITY_GROUP_MAP", MAP_NAME, &[(&class, &group.unwrap_or(priority))]);
        }
    }

    /// Returns the priority group that all lossy priorities share, if there are any.
    fn lossy_group(&self) -> Option<Priority> {
        classes::all().find(|&priority| !self.lossless().contains(priority))
    }

    fn add_schedulers(&mut self, weights: [u16; Priority::COUNT]) {
        for priority in classes::all() {
            let name = scheduler_name(priority);
            if self.fabric.settings.priorities.strict.contains(priority) {
                self.set("SCHEDULER", &name, &[("type", &"STRICT")]);
            } else {
                let weight = weights[priority.index()];
                self.set("SCHEDULER", &name, &[("type", &"DWRR"), ("weight", &weight)]);
            }
        }
    }

    fn add_trimming(&mut self) {
        let trimming = &self.settings.trimming;
        if trimming.enabled {
            let (size, priority) = (trimming.size.0, trimming.priority);
            let dscp = classes::dscp(priority);
            let fields: &[(_, &dyn Display)] =
                &[("size", &size), ("dscp_value", &dscp), ("queue_index", &priority)];
            self.set("SWITCH_TRIMMING", "GLOBAL", fields);
        }
    }

    fn add_link(&mut self, name: &str, port: &SwitchPort, metres: u64) {
        let topology = &self.fabric.topology;
        let (speed, mtu) =
            (ports::megabits(port.rate), ports::mtu(self.fabric.settings.packet.payload));
        self.set("PORT", name, &[("speed", &speed), ("mtu", &mtu), ("admin_status", &"up")]);
        self.set("CABLE_LENGTH", MAP_NAME, &[(name, &format!("{metres}m"))]);
        let peer = names::device(topology, port.peer);
        let peer_port = self.names.at(port.peer, port.peer_port);
        self.set("DEVICE_NEIGHBOR", name, &[("name", &peer), ("port", &peer_port)]);
    }

    /// A Spectrum also limits what a whole port takes of each pool, and the model does not.
    fn add_port_profiles(&mut self, name: &str) {
        if is_spectrum(self.settings) {
            for (table, profiles) in [
                ("BUFFER_PORT_INGRESS_PROFILE_LIST", "ingress_lossless_profile"),
                (
                    "BUFFER_PORT_EGRESS_PROFILE_LIST",
                    "egress_lossless_profile,egress_lossy_port_profile",
                ),
            ] {
                self.set(table, name, &[("profile_list", &profiles)]);
            }
        }
    }

    fn add_priority_groups(&mut self, name: &str, port: &SwitchPort, metres: u64) {
        if let Some(group) = self.lossy_group() {
            self.set(
                "BUFFER_PG",
                &format!("{name}|{group}"),
                &[("profile", &"ingress_lossy_profile")],
            );
        }
        if self.lossless().is_empty() {
            return;
        }
        let switch = self.settings;
        let profile = format!("pg_lossless_{}_{metres}m_profile", ports::megabits(port.rate));
        match switch.xoff {
            Some(xoff) => self.add_profile(&profile, INGRESS_POOL, ("static_th", &xoff.0)),
            None => {
                let exponent = exponent(switch.alpha_at(port.rate));
                self.add_profile(&profile, INGRESS_POOL, ("dynamic_th", &exponent));
            }
        }
        // On NVIDIA's chips a profile's `size` is `xon` and the headroom that is not shared. On others
        // it is only the reserve.
        let (size, xon) = match (is_spectrum(switch), switch.shared_headroom) {
            (true, None) => (switch.reserve + port.headroom, switch.reserve),
            (true, Some(_)) => (switch.reserve, switch.reserve),
            (false, _) => (switch.reserve, Bytes::ZERO),
        };
        // A profile's `xoff` is the size of the headroom, and not the depth at which a pause starts.
        let sizes = [("size", size), ("xon", xon), ("xoff", port.headroom)];
        let offset = (!is_spectrum(switch)).then_some(("xon_offset", switch.xon_offset));
        for (field, bytes) in sizes.into_iter().chain(offset) {
            self.set("BUFFER_PROFILE", &profile, &[(field, &bytes.0)]);
        }
        let groups = classes::all().map(|it| self.lossless().contains(it).then(|| profile.clone()));
        self.assign("BUFFER_PG", name, groups.collect());
    }

    /// Gives each priority of the port `name` its profile, if it has one. SONiC joins consecutive
    /// priorities in one key, and would add such keys beside any others.
    fn assign(&mut self, table: &'static str, name: &str, profiles: Vec<Option<String>>) {
        let mut first = 0;
        for run in profiles.chunk_by(|a, b| a == b) {
            let last = first + run.len() - 1;
            let range = if first == last { first.to_string() } else { format!("{first}-{last}") };
            if let Some(profile) = &run[0] {
                self.set(table, &format!("{name}|{range}"), &[("profile", profile)]);
            }
            first = last + 1;
        }
    }

    fn add_queues(&mut self, name: &str, port: &SwitchPort) {
        let profiles = classes::all().map(|priority| Some(self.egress_profile(port, priority)));
        let profiles = profiles.collect();
        self.assign("BUFFER_QUEUE", name, profiles);
        let wred = self.wred_profile(port);
        for priority in classes::all() {
            let key = format!("{name}|{priority}");
            self.set("QUEUE", &key, &[("scheduler", &scheduler_name(priority))]);
            if self.data_priorities.or(self.lossless()).contains(priority) {
                self.set("QUEUE", &key, &[("wred_profile", &wred)]);
            }
        }
    }

    /// Returns the name of the buffer profile for one egress queue, and adds the profile if it is new.
    fn egress_profile(&mut self, port: &SwitchPort, priority: Priority) -> String {
        if self.lossless().contains(priority) {
            return "egress_lossless_profile".to_owned();
        }
        let switch = self.settings;
        // With PFC, `switch.queue_limit` is mainly a limit that pauses, which no real switch has.
        let general = switch.queue_limit.filter(|_| self.lossless().is_empty());
        let within_general = |depth: Bytes| general.map_or(depth, |limit| limit.min(depth));
        let (name, limit, action) =
            match (port.trimming_threshold, switch.trimming.queue_limit, general) {
                (Some(depth), ..)
                    if self.data_priorities.contains(priority)
                        && priority != switch.trimming.priority =>
                {
                    let side = if port.faces_host { "host" } else { "fabric" };
                    let name = format!("egress_trim_{}_{side}_profile", ports::megabits(port.rate));
                    (name, within_general(depth), "trim")
                }
                (Some(_), Some(limit), _) if priority == switch.trimming.priority => {
                    ("egress_trimmed_profile".to_owned(), within_general(limit), "drop")
                }
                (.., Some(limit)) => ("egress_limited_profile".to_owned(), limit, "drop"),
                _ => return "egress_lossy_profile".to_owned(),
            };
        // A Spectrum takes a static threshold only in a static pool, which this one is.
        let pool = if is_spectrum(switch) { LOSSLESS_EGRESS_POOL } else { LOSSY_EGRESS_POOL };
        self.add_profile(&name, pool, ("static_th", &limit.0));
        self.set("BUFFER_PROFILE", &name, &[("packet_discard_action", &action)]);
        name
    }

    /// Returns the name of the WRED profile for a port's data queues, and adds the profile if it is new.
    fn wred_profile(&mut self, port: &SwitchPort) -> String {
        let Some(ecn) = port.ecn else {
            let fields: &[(_, &dyn Display)] =
                &[("ecn", &"ecn_none"), ("wred_green_enable", &false)];
            self.set("WRED_PROFILE", "no_ecn", fields);
            return "no_ecn".to_owned();
        };
        let name = format!("ecn_{}", ports::megabits(port.rate));
        let fields: &[(_, &dyn Display)] = &[
            ("ecn", &"ecn_green"),
            ("wred_green_enable", &true),
            ("green_min_threshold", &ecn.kmin.0),
            ("green_max_threshold", &ecn.kmax.0),
            ("green_drop_probability", &ports::percent(ecn.pmax)),
        ];
        self.set("WRED_PROFILE", &name, fields);
        name
    }

    fn add_pfc(&mut self, name: &str) {
        for map in ["dscp_to_tc_map", "tc_to_queue_map", "tc_to_pg_map", "pfc_to_queue_map"] {
            self.set("PORT_QOS_MAP", name, &[(map, &MAP_NAME)]);
        }
        let watchdog = &self.fabric.settings.watchdog;
        let lossless = self.lossless().iter().join(",");
        let watched = if watchdog.is_on() { lossless.as_str() } else { "" };
        self.set("PORT_QOS_MAP", name, &[("pfc_enable", &lossless), ("pfcwd_sw_enable", &watched)]);
        if watched.is_empty() {
            return;
        }
        let (action, times) = match watchdog.is_timed() {
            true => (watchdog.action, [watchdog.detection(), watchdog.restoration()]),
            false => (WatchdogAction::Drop, [USUAL_WATCHDOG_TIME; 2]),
        };
        let [detection, restoration] = times.map(|time| time.as_nanos() / 1_000_000);
        let fields: &[(_, &dyn Display)] = &[
            ("action", &action),
            ("detection_time", &detection),
            ("restoration_time", &restoration),
        ];
        self.set("PFC_WD", name, fields);
        // The shortest interval that SONiC allows keeps the timers as exact as they can be.
        self.set("PFC_WD", "GLOBAL", &[("POLL_INTERVAL", &100)]);
    }
}

fn scheduler_name(priority: Priority) -> String {
    format!("scheduler.{priority}")
}

/// Returns the `dynamic_th` for an `alpha`, which is a power of two once it has been rounded.
fn exponent(alpha: f64) -> i32 {
    alpha.log2().round() as i32
}
