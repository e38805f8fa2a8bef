//! Checks on combinations of settings. Each setting is first validated alone, but some values
//! cannot work with other settings, with the scheme or on the topology.

use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::invalid::{Invalid, require};
use crate::settings::{
    Balance, PathSelection, Recovery, Settings, SharedHeadroom, WatchdogSettings,
};
use crate::units::Bytes;

/// Refuses a combination of settings that cannot work. The one exception is a watchdog bound that
/// may be lengthened for slow links, which is why `fabric` is mutable.
pub(crate) fn check(fabric: &mut Fabric) -> Result<(), Invalid> {
    check_cbfc(fabric)?;
    check_buffers(fabric)?;
    fit_watchdog(fabric)?;
    check_fast_cnp(fabric)?;
    check_path_selection(fabric)?;
    check_paths(fabric)
}

fn check_buffers(fabric: &Fabric) -> Result<(), Invalid> {
    let Settings { switch, pfc, packet, nic, .. } = &fabric.settings;
    let frame = in_largest_cells(fabric, fabric.largest_frame());
    let holds_a_frame = format!("at least one full frame, {frame}");
    let limit = switch.queue_limit.unwrap_or(frame);
    require(limit >= frame, "switch.queue_limit", &holds_a_frame)?;
    require(nic.receive_buffer >= frame, "nic.receive_buffer", &holds_a_frame)?;
    // An XOFF is refreshed when half its pause time has passed, and the refresh may have to wait
    // behind a full frame. The other half must be long enough for both frames.
    let repeat = (fabric.largest_frame() + packet.pause + packet.gap * 2) * 2;
    let enough = format!("more than {}, so that a pause is repeated in time", repeat.0 / 64);
    require(!pfc.expires || pfc.hold_bytes() > repeat, "pfc.quanta", &enough)?;
    let mut slow = nic.slow_receivers.iter().flat_map(|slow| slow.hosts.iter());
    let are_hosts = slow.all(|host| fabric.topology.is_host(host));
    require(are_hosts, "nic.slow_receivers", "a list that names only hosts")?;
    let records = &fabric.settings.records;
    for (hosts, key) in
        [(&records.trace_from, "records.trace_from"), (&records.trace_to, "records.trace_to")]
    {
        let are_hosts = hosts.iter().flat_map(|it| it.iter()).all(|it| fabric.topology.is_host(it));
        require(are_hosts, key, "a list that names only hosts")?;
    }

    let mut switches = fabric.topology.nodes().filter(|&node| !fabric.topology.is_host(node));
    switches.try_for_each(|node| {
        let checked = check_shared_pools(fabric, node);
        checked.map_err(|invalid| fabric.blame_switch(node, invalid))
    })
}

/// Returns the most buffer that a `frame` takes in any switch.
fn in_largest_cells(fabric: &Fabric, frame: Bytes) -> Bytes {
    let own = fabric.mixed_switches.iter().flat_map(|mixed| mixed.all());
    own.map(|it| it.in_cells(frame)).fold(fabric.settings.switch.in_cells(frame), Bytes::max)
}

/// Refuses a switch in which headroom and reserves leave a slice no room for a shared pool.
fn check_shared_pools(fabric: &Fabric, node: NodeId) -> Result<(), Invalid> {
    let switch = fabric.switch_settings(node);
    let frame = switch.in_cells(fabric.largest_frame());
    let slices = fabric.buffer_layout(node);
    let fullest = slices.iter().max_by_key(|it| it.reserved()).expect("there is a slice");
    let (needed, ports) = (fullest.reserved(), fullest.ports);
    if needed <= fullest.size.saturating_sub(frame) {
        return Ok(());
    }
    let name = fabric.topology.name(node);
    let problem = match switch.slices {
        1 => format!(
            "{name} needs {needed} of headroom and reserves for its {ports} ports, which \
             leaves nothing of its {} buffer",
            switch.buffer
        ),
        count => format!(
            "{name} needs {needed} of headroom and reserves for the {ports} ports of one \
             slice, which leaves nothing of that slice: its {} buffer has {count} slices of {}",
            switch.buffer, fullest.size
        ),
    };
    Err(match switch.shared_headroom {
        _ if fabric.settings.uses_cbfc() => Invalid::new(
            &["cbfc.credits", "switch.buffer", "priorities.lossless"],
            problem.replace("headroom and reserves", "memory behind the credits"),
            "raise `switch.buffer`, or give a lower `cbfc.credits`",
        ),
        Some(SharedHeadroom::Fixed(_) | SharedHeadroom::Percent(_)) => Invalid::new(
            &["switch.shared_headroom", "switch.buffer", "switch.reserve"],
            problem,
            "raise `switch.buffer`, or lower `switch.shared_headroom`",
        ),
        Some(SharedHeadroom::Auto | SharedHeadroom::ByPort) | None => Invalid::new(
            &["switch.headroom", "switch.buffer", "priorities.lossless", "switch.reserve"],
            problem,
            "raise `switch.buffer`, or use fewer lossless priorities or shorter cables. Or accept \
             that lossless packets may be dropped, and lower `switch.headroom` or give \
             `switch.shared_headroom` a size that fits, as operators of real switches do. If only \
             one tier has long cables, give that tier its own buffer (docs/mixed-switches.md)",
        ),
    })
}

/// Checks the watchdog's bound against the slowest link.
///
/// The watchdog's timers are fractions of its bound, and timers shorter than a link's round trip
/// would cut off healthy nodes. So a bound that is too short is refused, if it is below the
/// default. Any other is lengthened, so that slow links can still be simulated, and the run is
/// refused only if a pause does exceed the requested bound; see `pause_bound.rs`.
fn fit_watchdog(fabric: &mut Fabric) -> Result<(), Invalid> {
    let watchdog = &fabric.settings.watchdog;
    let slowest = fabric.longest_round_trip_of_watchdog();
    let shortest = WatchdogSettings::shortest_bound(slowest);
    if watchdog.is_on() && watchdog.bound < shortest.min(WatchdogSettings::default().bound) {
        return Err(Invalid::new(
            &["watchdog.bound", "watchdog.action"],
            format!(
                "a bound of {} cannot be kept: a pause takes {slowest} to act on the slowest link",
                watchdog.bound
            ),
            format!("set `watchdog.bound` to {shortest} or more, or `watchdog.action` to \"off\""),
        ));
    }
    let is_patient = watchdog.detection_time.is_none_or(|detection| detection >= shortest);
    let enough = format!("at least {shortest}, since a pause takes {slowest} to act");
    require(is_patient, "watchdog.detection_time", &enough)?;
    fabric.settings.watchdog.bound = watchdog.bound.max(shortest);
    Ok(())
}

fn check_paths(fabric: &Fabric) -> Result<(), Invalid> {
    let (routing, nic) = (&fabric.settings.routing, &fabric.settings.nic);
    if routing.balance.has_flowlets() {
        return check_flowlet_gap(fabric);
    }
    if routing.balance.is_per_packet() && nic.recovery == Recovery::GoBackN {
        return Err(Invalid::new(
            &["routing.balance", "nic.recovery"],
            "choosing a path for each packet reorders them, and a go-back-N receiver discards all \
             that come early",
            "set `nic.recovery` to \"selective-repeat\", or `routing.balance` to \"ecmp\", \
             \"flowlet\" or \"adaptive-flowlet\"",
        ));
    }
    if routing.balance.is_per_packet() && fabric.needs.has_per_hop_telemetry() {
        let scheme = fabric.scheme.name();
        return Err(Invalid::new(
            &["routing.balance"],
            format!(
                "`{scheme}` compares what each hop wrote in one packet and the next, and sprayed \
                 packets take different hops"
            ),
            format!(
                "leave `{scheme}` out, or give it `routing.balance = \"ecmp\"` or \"flowlet\" in \
                 its `set` table"
            ),
        ));
    }
    Ok(())
}

/// A NIC that varies its entropy values sprays packets just as a switch can, with the same needs.
fn check_path_selection(fabric: &Fabric) -> Result<(), Invalid> {
    let (routing, nic) = (&fabric.settings.routing, &fabric.settings.nic);
    if nic.path_selection == PathSelection::Fixed {
        return Ok(());
    }
    if routing.balance != Balance::Ecmp {
        return Err(Invalid::new(
            &["nic.path_selection", "routing.balance"],
            "a NIC chooses a path by its entropy value only if switches hash that value, and these \
             switches choose for themselves",
            "set `routing.balance` to \"ecmp\", or `nic.path_selection` to \"fixed\"",
        ));
    }
    if nic.recovery == Recovery::GoBackN {
        return Err(Invalid::new(
            &["nic.path_selection", "nic.recovery"],
            "an entropy value for each packet reorders them, and a go-back-N receiver discards all \
             that come early",
            "set `nic.recovery` to \"selective-repeat\", or `nic.path_selection` to \"fixed\"",
        ));
    }
    if fabric.needs.has_per_hop_telemetry() {
        let scheme = fabric.scheme.name();
        return Err(Invalid::new(
            &["nic.path_selection"],
            format!(
                "`{scheme}` compares what each hop wrote in one packet and the next, and packets \
                 with different entropy values take different hops"
            ),
            format!(
                "leave `{scheme}` out, or give it `nic.path_selection = \"fixed\"` in its `set` \
                 table"
            ),
        ));
    }
    Ok(())
}

fn check_flowlet_gap(fabric: &Fabric) -> Result<(), Invalid> {
    let times = fabric
        .topology
        .cables()
        .map(|cable| fabric.latency().serialisation(cable, fabric.largest_frame()));
    let spacing = times.min().unwrap_or_default();
    if fabric.settings.routing.flowlet_gap > spacing {
        return Ok(());
    }
    Err(Invalid::new(
        &["routing.flowlet_gap", "routing.balance"],
        format!("full packets are at least {spacing} apart, so each would be a flowlet of its own"),
        "raise `routing.flowlet_gap` above the round trip, or set `routing.balance` to \"spray\" \
         or \"adaptive-packet\"",
    ))
}

/// Refuses credits that could never pay for a frame, and the settings that only PFC can keep lossless.
fn check_cbfc(fabric: &Fabric) -> Result<(), Invalid> {
    let Settings { cbfc, switch, nic, .. } = &fabric.settings;
    if !fabric.settings.uses_cbfc() {
        return Ok(());
    }
    let cost = cbfc.cost(fabric.largest_frame());
    let is_enough = cbfc.credits.is_none_or(|it| u64::from(it) >= cost);
    require(is_enough, "cbfc.credits", &format!("at least {cost}, which a full frame costs"))?;
    if switch.queue_limit.is_some() {
        return Err(Invalid::new(
            &["switch.queue_limit", "cbfc.enabled"],
            "a credit promises room before a packet's egress queue is known, so a queue cannot have a limit",
            "set `switch.queue_limit` to \"none\", and limit the queues with `cbfc.credits`",
        ));
    }
    if nic.acks_ignore_pause {
        return Err(Invalid::new(
            &["nic.acks_ignore_pause", "cbfc.enabled"],
            "ACKs that are sent without credit would find no room",
            "set `nic.acks_ignore_pause` to false",
        ));
    }
    Ok(())
}

fn check_fast_cnp(fabric: &Fabric) -> Result<(), Invalid> {
    let priority = fabric.settings.nic.cnp_priority;
    if fabric.fast_cnp_interval().is_none()
        || !fabric.settings.priorities.lossless.contains(priority)
    {
        return Ok(());
    }
    Err(Invalid::new(
        &["switch.fast_cnp.enabled", "nic.cnp_priority", "priorities.lossless"],
        format!(
            "CNPs would use the lossless priority {priority}, but they arise inside a switch, where \
             PFC has no sender to pause"
        ),
        "set `nic.cnp_priority` to a lossy priority",
    ))
}

/// Refuses packet trimming if its settings cannot work, or if the NICs could not recover from it.
pub(crate) fn check_trimming(fabric: &Fabric) -> Result<(), Invalid> {
    let Settings { switch, priorities, nic, packet, .. } = &fabric.settings;
    let trimming = &switch.trimming;
    if !trimming.enabled {
        return Ok(());
    }
    if priorities.lossless.contains(trimming.priority) {
        return Err(Invalid::new(
            &["switch.trimming.priority", "priorities.lossless"],
            format!(
                "trimmed packets would use the lossless priority {}, but they arise inside a \
                 switch, where PFC has no sender to pause",
                trimming.priority
            ),
            "set `switch.trimming.priority` to a lossy priority",
        ));
    }
    if nic.recovery == Recovery::GoBackN {
        return Err(Invalid::new(
            &["switch.trimming.enabled", "nic.recovery"],
            "a sender resends only the packet that was trimmed, and a go-back-N receiver has by \
             then discarded all that followed it",
            "set `nic.recovery` to \"selective-repeat\"",
        ));
    }
    let holds_headers = format!("at least `packet.header`, {}", packet.header);
    require(trimming.size >= packet.header, "switch.trimming.size", &holds_headers)?;
    let frame = in_largest_cells(fabric, fabric.largest_frame());
    let is_deep_enough = trimming.threshold.is_none_or(|threshold| threshold >= frame);
    let holds_a_frame = format!("at least one full frame, {frame}");
    require(is_deep_enough, "switch.trimming.threshold", &holds_a_frame)?;
    let trimmed = in_largest_cells(fabric, trimming.size.max(fabric.ack_frame));
    let is_deep_enough = trimming.queue_limit.is_none_or(|limit| limit >= trimmed);
    let holds_a_frame = format!("at least one trimmed packet or NACK, {trimmed}");
    require(is_deep_enough, "switch.trimming.queue_limit", &holds_a_frame)
}
