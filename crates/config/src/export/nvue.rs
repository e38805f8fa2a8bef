//! NVUE commands for each switch that runs Cumulus Linux, in the spelling of release 5.18.

use std::collections::BTreeMap;

use fabric_model::Fabric;
use fabric_model::ecn::PortEcn;
use fabric_model::ids::{NodeId, PortId, Priority, PrioritySet};
use fabric_model::settings::{Balance, Headroom};
use fabric_model::units::{Bytes, Rate};
use itertools::Itertools;

use super::ports::{self, SwitchPort};
use super::{Export, File};
use crate::classes;
use crate::names::{self, PortNames};

/// The XOFF threshold that a Spectrum has in a port's own buffer unless it is told otherwise.
pub(super) const USUAL_THRESHOLD: Bytes = Bytes(19_456);

/// The commands for one switch, while they are being written.
struct Script<'a> {
    fabric: &'a Fabric,
    names: &'a PortNames,
    switch: NodeId,
    data_priorities: PrioritySet,
    ports: Vec<SwitchPort>,
    lines: Vec<String>,
}

pub(super) fn files(export: &Export) -> Vec<File> {
    let fabric = &export.experiment.fabric;
    let data_priorities = classes::of_data(&export.experiment);
    let percentages = classes::percentages(&export.experiment);
    let file = |switch: NodeId| {
        let name = names::device(&fabric.topology, switch);
        let mut lines = vec!["#!/bin/sh -e".to_owned()];
        lines.extend(export.heading(&format!("The QoS of {name}")));
        let mut script = Script {
            fabric,
            names: &export.nvue_ports,
            switch,
            data_priorities,
            ports: ports::of(fabric, switch),
            lines,
        };
        script.add_links();
        script.add_buffers();
        script.add_classes(percentages);
        script.add_pfc();
        script.add_watchdog();
        script.add_ecn();
        script.add_adaptive_routing();
        script.add_trimming();
        script.lines.push("nv config apply".to_owned());
        File::of_lines(format!("nvue/{name}.sh"), &script.lines)
    };
    ports::switches(fabric).map(file).collect()
}

/// Returns NVUE's name for a port speed, if it has one.
pub(super) fn speed_name(rate: Rate) -> Option<String> {
    let gigabits = [1, 10, 25, 40, 50, 100, 200, 400, 800];
    let speed = gigabits.into_iter().find(|&speed| rate == Rate::from_gbps(speed.into()));
    speed.map(|speed: u16| format!("{speed}G"))
}

impl Script<'_> {
    fn set(&mut self, setting: impl AsRef<str>) {
        self.lines.push(format!("nv set {}", setting.as_ref()));
    }

    /// Groups the ports by `key`, leaves out those that have none, and names each group as NVUE does.
    fn grouped<K: Ord>(&self, key: impl Fn(&SwitchPort) -> Option<K>) -> Vec<(K, String)> {
        let mut groups = BTreeMap::<K, Vec<PortId>>::new();
        for port in &self.ports {
            if let Some(key) = key(port) {
                groups.entry(key).or_default().push(port.id);
            }
        }
        let name = |port| self.names.at(self.switch, port).to_owned();
        let number = |name: &str| name.strip_prefix("swp")?.parse::<u32>().ok();
        let follows = |a: &String, b: &String| {
            number(a).zip(number(b)).is_some_and(|(a, b)| b.checked_sub(a) == Some(1))
        };
        let range = |run: &[String]| match run {
            [first, .., last] => format!("{first}-{}", &last["swp".len()..]),
            _ => run[0].clone(),
        };
        let names = |ports: Vec<PortId>| {
            Vec::from_iter(ports.into_iter().map(name)).chunk_by(follows).map(range).join(",")
        };
        groups.into_iter().map(|(key, ports)| (key, names(ports))).collect()
    }

    fn set_on_ports(&mut self, is_chosen: impl Fn(&SwitchPort) -> bool, setting: &str) {
        for ((), ports) in self.grouped(|port| is_chosen(port).then_some(())) {
            self.set(format!("interface {ports} {setting}"));
        }
    }

    fn lossless(&self) -> PrioritySet {
        self.fabric.settings.priorities.lossless
    }

    fn add_links(&mut self) {
        for (speed, ports) in self.grouped(|port| speed_name(port.rate)) {
            self.set(format!("interface {ports} link speed {speed}"));
        }
        let mtu = ports::mtu(self.fabric.settings.packet.payload);
        self.set_on_ports(|_| true, &format!("link mtu {mtu}"));
    }

    fn add_buffers(&mut self) {
        const BUFFERS: &str = "qos advance-buffer-config default-global";
        let (settings, switch) = (&self.fabric.settings, self.fabric.switch_settings(self.switch));
        // The usual RoCE modes give RoCE half of the buffer, and the model has one pool for all traffic.
        // Without any mode, there is one lossy pool.
        if !self.lossless().is_empty() {
            self.set("qos roce mode lossless-single-ipool");
            let alpha =
                if switch.xoff.is_some() { "alpha_0".into() } else { alpha_name(switch.alpha) };
            self.set(format!("{BUFFERS} ingress-lossless-buffer shared-alpha {alpha}"));
        } else if settings.routing.balance == Balance::AdaptivePacket {
            self.set("qos roce mode lossy");
        }
        let lossy = classes::all().filter(|&it| !self.lossless().contains(it)).join(",");
        if !lossy.is_empty() {
            let alpha = alpha_name(switch.lossy_alpha);
            self.set(format!(
                "{BUFFERS} egress-lossy-buffer traffic-class {lossy} shared-alpha {alpha}"
            ));
        }
    }

    fn add_classes(&mut self, percentages: [u16; Priority::COUNT]) {
        self.set("qos mapping default-global trust l3");
        for priority in classes::all() {
            let values = classes::dscp_range(priority).join(",");
            self.set(format!(
                "qos mapping default-global dscp {values} switch-priority {priority}"
            ));
        }
        for priority in classes::all() {
            let mapping = format!("switch-priority {priority} traffic-class {priority}");
            self.set(format!("qos egress-queue-mapping default-global {mapping}"));
        }
        for priority in classes::all() {
            let class = format!("qos egress-scheduler default-global traffic-class {priority}");
            if self.fabric.settings.priorities.strict.contains(priority) {
                self.set(format!("{class} mode strict"));
            } else {
                self.set(format!("{class} mode dwrr"));
                self.set(format!("{class} bw-percent {}", percentages[priority.index()]));
            }
        }
    }

    fn add_pfc(&mut self) {
        if self.lossless().is_empty() {
            return;
        }
        let switch = self.fabric.switch_settings(self.switch);
        let lossless = self.lossless().iter().join(",");
        self.set(format!("qos pfc default-global switch-priority {lossless}"));
        // A static threshold is one in the port's own buffer, with no share of the pool. Otherwise NVIDIA
        // advises leaving that buffer to the switch, so it is sized only if the scenario has sized it.
        let threshold = match switch.xoff {
            Some(xoff) => Some(switch.reserve + xoff),
            None => (switch.headroom != Headroom::Auto).then_some(USUAL_THRESHOLD),
        };
        // NVUE's XON threshold is no depth, but how far below XOFF a port resumes.
        let gap = switch.xon_offset.min(switch.xoff.unwrap_or(USUAL_THRESHOLD));
        let kinds = self.grouped(|port| Some((port.metres, threshold.map(|_| port.headroom))));
        for (number, ((metres, headroom), ports)) in (1..).zip(kinds) {
            let profile = format!("qos pfc pfc-{number}");
            self.set(format!("{profile} switch-priority {lossless}"));
            self.set(format!("{profile} cable-length {metres}"));
            if let Some((xoff, headroom)) = threshold.zip(headroom) {
                self.set(format!("{profile} xoff-threshold {}", xoff.0.max(1)));
                self.set(format!("{profile} xon-threshold {}", gap.0.max(1)));
                self.set(format!("{profile} port-buffer {}", (xoff + headroom).0.max(1)));
            }
            self.set(format!("interface {ports} qos pfc profile pfc-{number}"));
        }
    }

    fn add_watchdog(&mut self) {
        let watchdog = &self.fabric.settings.watchdog;
        if self.lossless().is_empty() || !watchdog.is_on() {
            return;
        }
        let detection = match watchdog.is_timed() {
            true => watchdog.detection(),
            false => super::sonic::USUAL_WATCHDOG_TIME,
        };
        // The watchdog acts after so many polls, each of which takes at least 100 ms.
        let millis = detection.as_nanos() / 1_000_000;
        let polls =
            (1..=millis / 100).rev().find(|&polls| millis.is_multiple_of(polls)).unwrap_or(1);
        self.set(format!("qos pfc-watchdog polling-interval {}", millis / polls));
        self.set(format!("qos pfc-watchdog robustness {polls}"));
        self.set_on_ports(|_| true, "qos pfc-watchdog state enable");
    }

    fn add_ecn(&mut self) {
        let classes = self.data_priorities.or(self.lossless()).iter().join(",");
        let thresholds = |port: &SwitchPort| {
            let whole = |ecn: PortEcn| {
                (ports::megabits(ecn.rate), ecn.kmin, ecn.kmax, ports::percent(ecn.pmax))
            };
            Some(port.ecn.map(whole))
        };
        for (ecn, ports) in self.grouped(thresholds) {
            let name = ecn.map_or("no-ecn".to_owned(), |(speed, ..)| format!("ecn-{speed}"));
            let profile = format!("qos congestion-control {name} traffic-class {classes}");
            if let Some((_, kmin, kmax, percent)) = ecn {
                // NVUE refuses 0. No frame is as small as one byte, so 1 marks the same packets.
                self.set(format!("{profile} min-threshold {}", kmin.0.max(1)));
                self.set(format!("{profile} max-threshold {}", kmax.0.max(1)));
                self.set(format!("{profile} probability {percent}"));
            }
            self.set(format!("{profile} ecn {}", if ecn.is_some() { "enable" } else { "disable" }));
            self.set(format!("interface {ports} qos congestion-control profile {name}"));
        }
    }

    fn add_adaptive_routing(&mut self) {
        if self.fabric.settings.routing.balance == Balance::AdaptivePacket {
            self.set("router adaptive-routing state enabled");
            self.set_on_ports(|port| !port.faces_host, "router adaptive-routing state enabled");
        }
    }

    fn add_trimming(&mut self) {
        const TRIM: &str = "system forwarding packet-trim";
        let trimming = &self.fabric.settings.switch.trimming;
        if !trimming.enabled {
            return;
        }
        self.set(format!("{TRIM} state enabled"));
        self.set(format!("{TRIM} size {}", trimming.size.0));
        self.set(format!("{TRIM} switch-priority {}", trimming.priority));
        self.set(format!("{TRIM} remark dscp {}", classes::dscp(trimming.priority)));
        let lossy = self.data_priorities.without(self.lossless());
        for class in lossy.iter().filter(|&it| it != trimming.priority) {
            self.set_on_ports(
                |_| true,
                &format!("packet-trim egress-eligibility traffic-class {class}"),
            );
        }
    }
}

/// Returns NVUE's name for an `alpha`, which is a power of two once it has been rounded.
fn alpha_name(alpha: f64) -> String {
    if alpha >= 1.0 { format!("alpha_{alpha}") } else { format!("alpha_1_{}", 1.0 / alpha) }
}
