//! Commands for NVIDIA's NICs: `mlxconfig` for the firmware, and `mlnx_qos` for PFC and scheduling.

use fabric_model::Fabric;
use fabric_model::schemes::AnyScheme;
use fabric_model::settings::{Balance, Recovery};
use fabric_scenario::FIXED_PARAMETERS;
use itertools::Itertools;

use super::{Export, File, ports};
use crate::{classes, nvidia};

pub(super) fn files(export: &Export) -> Vec<File> {
    vec![firmware(export), qos(export)]
}

/// Returns the most ports that any NIC has.
pub(super) fn port_count(fabric: &Fabric) -> usize {
    let topology = &fabric.topology;
    topology.hosts().map(|host| topology.nic_ports(host).count()).max().unwrap_or(1).max(1)
}

fn firmware(export: &Export) -> File {
    let fabric = &export.experiment.fabric;
    let nic = &fabric.settings.nic;
    let mut of_port = Vec::<(&str, u32)>::new();
    if let Some(dcqcn) = nvidia::dcqcn_of(&fabric.scheme) {
        of_port.push(("roce_cc_prio_mask", 255));
        of_port.extend(nvidia::parameters(dcqcn).iter().map(|it| (it.name, it.accepted())));
        of_port.extend(FIXED_PARAMETERS.iter().map(|it| (it.name, it.default.into())));
    } else if matches!(fabric.scheme, AnyScheme::PfcOnly(_)) {
        of_port.push(("roce_cc_prio_mask", 0));
    }
    of_port.push(("cnp_dscp", classes::dscp(nic.cnp_priority).into()));
    of_port.push(("cnp_802p_prio", u8::from(nic.cnp_priority).into()));

    let at_port = |port: usize| {
        of_port.iter().map(move |(name, value)| format!("{}_P{port}={value}", name.to_uppercase()))
    };
    let mut assignments = Vec::from_iter(at_port(1));
    let features = [
        ("RDMA_SELECTIVE_REPEAT_EN", nic.recovery == Recovery::SelectiveRepeat),
        ("ROCE_ADAPTIVE_ROUTING_EN", fabric.settings.routing.balance == Balance::AdaptivePacket),
    ];
    assignments.extend(features.iter().filter(|it| it.1).map(|(name, _)| format!("{name}=1")));

    let mut lines = vec!["#!/bin/sh -e".to_owned()];
    lines.extend(export.heading("The firmware settings of every NIC"));
    if !nvidia::can_run(&fabric.scheme) {
        let scheme = fabric.scheme.name();
        lines.push(format!(
            "# NO SETTING HERE MAKES A NIC RUN {scheme}. It will go on running DCQCN."
        ));
    }
    lines
        .push("# Run it once for each NIC. It takes effect when the NIC is next reset.".to_owned());
    lines.push(r#"device=${1:?"name the NIC, as in mlx5_0"}"#.to_owned());
    lines
        .push(format!("mlxconfig -y -d \"$device\" set \\\n    {}", assignments.join(" \\\n    ")));
    let mut set_if_known = |reason: &str, name: &str, assignments: String| {
        lines.extend([
            format!("# {reason}"),
            format!(r#"if mlxconfig -d "$device" query | grep -q {name}; then"#),
            format!(r#"    mlxconfig -y -d "$device" set {assignments}"#),
            "fi".to_owned(),
        ]);
    };
    for port in 2..=port_count(fabric) {
        let reason = "A GPU's links may be on separate NICs, which do not have this port.";
        set_if_known(reason, &format!("CNP_DSCP_P{port}"), at_port(port).join(" \\\n        "));
    }
    let mut optional = Vec::from_iter(features.iter().filter(|it| !it.1).map(|it| (it.0, 0)));
    if nvidia::dcqcn_of(&fabric.scheme).is_some() {
        optional.extend(nvidia::DCQCN_SWITCHES);
    }
    for (name, value) in optional {
        set_if_known("An older NIC does not have this setting.", name, format!("{name}={value}"));
    }
    File::of_lines("mlxconfig.sh", &lines)
}

fn qos(export: &Export) -> File {
    let fabric = &export.experiment.fabric;
    let (topology, priorities) = (&fabric.topology, &fabric.settings.priorities);
    let pfc = classes::all().map(|it| u8::from(priorities.lossless.contains(it))).join(",");
    let kind = |priority| if priorities.strict.contains(priority) { "strict" } else { "ets" };
    let kinds = classes::all().map(kind).join(",");
    let shares = classes::percentages(&export.experiment).iter().join(",");
    let cables = topology.hosts().flat_map(|host| topology.nic_ports(host));
    let longest = cables.map(|link| ports::metres(link.cable)).max().unwrap_or(1);

    let mut lines = vec!["#!/bin/sh -e".to_owned()];
    lines.extend(export.heading("The PFC and scheduling of every NIC"));
    lines.extend([
        "# Run it for each port of each NIC, after every boot.".to_owned(),
        r#"interface=${1:?"name the interface, as in eth2"}"#.to_owned(),
        format!(
            r#"ip link set dev "$interface" mtu {}"#,
            ports::mtu(fabric.settings.packet.payload)
        ),
    ]);
    let mut options = vec!["--trust dscp".to_owned()];
    let mapping = |priority| format!("--dscp2prio set,{},{priority}", classes::dscp(priority));
    options.extend(classes::in_use(&export.experiment).iter().map(mapping));
    options.extend([
        format!("--pfc {pfc}"),
        format!("--prio_tc {} --tsa {kinds} --tcbw {shares}", classes::all().join(",")),
        format!("--cable_len {longest}"),
    ]);
    lines.extend(options.iter().map(|option| format!(r#"mlnx_qos -i "$interface" {option}"#)));
    File::of_lines("mlnx_qos.sh", &lines)
}
