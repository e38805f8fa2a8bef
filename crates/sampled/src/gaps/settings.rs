//! Classes every setting as modelled by the fluid model, irrelevant to its figures, or not modelled.
//!
//! The patterns here have no `..`, so a new setting does not compile until it has been classed. One that is not modelled
//! is bound to a name, and makes a gap when it is in use.

use fabric_model::Fabric;
use fabric_model::ids::Priority;
use fabric_model::schemes::AnyScheme;
use fabric_model::schemes::plugin::Handler;
use fabric_model::settings::*;
use fabric_model::units::Duration;
use itertools::Itertools;

use super::usage::Usage;
use super::{ANY_OVERFLOW, ANY_SPEED, FABRIC_ERROR, Gaps};

/// Ultra Ethernet recommends at least so many entropy values. With fewer, a QP's packets do not spread evenly.
const MIN_ENTROPY_VALUES: u32 = 64;

pub(super) fn find(fabric: &Fabric, usage: &Usage, gaps: &mut Gaps) {
    let Settings {
        // Irrelevant: these choose how the run is simulated and recorded.
        engine: _,
        coverage: _,
        span: _,
        max_exact_work: _,
        fluid_steps: _,
        until: _,
        records: _,
        // Modelled: both engines run the same workloads. NCCL's timers are among those of `late`.
        nccl: _,
        dependencies: _,
        // Modelled.
        priorities: PrioritySettings { lossless: _, strict, weights: _ },
        // `reaction` is modelled. The others are irrelevant, since a port repeats its XOFF in time.
        pfc: PfcSettings { reaction: _, quanta: _, expires: _ },
        // Refused.
        cbfc: _,
        telemetry: TelemetrySettings { header: _, sent_unit, queue_unit },
        // The lossless watchdog's releases are modelled. Those that drop or forward, which have the timers, are refused.
        watchdog:
            WatchdogSettings {
                bound: _,
                action: _,
                detection_time: _,
                restoration_time: _,
                is_passive: _,
            },
        packet,
        switch,
        routing,
        nic,
    } = &fabric.settings;
    let (usual, has_telemetry) =
        (TelemetrySettings::default(), fabric.needs.has_per_hop_telemetry());
    gaps.ignored_if(has_telemetry && *sent_unit > usual.sent_unit, "telemetry.sent_unit");
    gaps.ignored_if(has_telemetry && *queue_unit > usual.queue_unit, "telemetry.queue_unit");
    gaps.add_if(
        usage.observed.slows_chains,
        "a chain of messages takes a step of the fluid model for each, and these links are faster than that",
        ANY_SPEED,
    );
    let data = &usage.observed.priorities;
    gaps.add_if(
        data.len() > 1 && data.iter().any(|&it| strict.contains(it)) && usage.has_queued(),
        "a strict priority can starve other data, and single packets decide what gets through before that",
        ANY_SPEED,
    );
    of_packets(packet, usage, fabric, gaps);
    of_switch(switch, usage, fabric, gaps);
    of_routing(routing, usage, fabric, gaps);
    of_nic(nic, usage, fabric, gaps);
    of_scheme(&fabric.scheme, usage, gaps);
}

fn of_switch(switch: &SwitchSettings, usage: &Usage, fabric: &Fabric, gaps: &mut Gaps) {
    let SwitchSettings {
        // Irrelevant: these only supply other settings, or cause a warning.
        preset: _,
        capacity: _,
        leaf: _,
        spine: _,
        core: _,
        // Modelled, or refused if packets are sprayed over the switch.
        named: _,
        // Modelled.
        latency: _,
        buffer: _,
        slices: _,
        reserve: _,
        alpha: _,
        alpha_scales_with_rate: _,
        xoff: _,
        xon_offset: _,
        cell: _,
        ecn: _,
        // Irrelevant: it changes how many pauses there are, and that count has no bound anyway.
        xon_offset_counts: _,
        // Not modelled packet by packet. `buffers` finds out whether these limits can be reached.
        queue_limit: _,
        headroom: _,
        shared_headroom: _,
        lossy_alpha: _,
        // Refused.
        fast_cnp: _,
        trimming,
    } = switch;
    let TrimmingSettings {
        // Modelled.
        enabled: _,
        threshold: _,
        threshold_bdps: _,
        base_rtt: _,
        last_hop_factor: _,
        // Irrelevant: the fluid model trims all QPs alike, which either choice comes near.
        selection: _,
        // Not modelled: trimmed packets take neither time nor room.
        size,
        priority,
        queue_limit,
        link_share,
    } = trimming;
    if usage.observed.priorities.iter().any(|&it| fabric.settings.trims(it)) {
        let usual = TrimmingSettings::default();
        gaps.ignored_if(*size > usual.size, "switch.trimming.size");
        gaps.ignored_if(*link_share < usual.link_share, "switch.trimming.link_share");
        gaps.ignored_if(usage.observed.priorities.contains(priority), "switch.trimming.priority");
        gaps.add_if(
            queue_limit.is_some(),
            "the fluid model ignores `switch.trimming.queue_limit`",
            ANY_OVERFLOW,
        );
    }
}

fn of_routing(routing: &RoutingSettings, usage: &Usage, fabric: &Fabric, gaps: &mut Gaps) {
    // `balance`, `hash` and `reconvergence` are modelled.
    let RoutingSettings {
        balance,
        hash: _,
        reconvergence: _,
        flowlet_gap,
        flowlet_entries,
        adaptive,
    } = routing;
    gaps.ignored_if(
        balance.is_adaptive() && *adaptive != AdaptiveSettings::default(),
        "routing.adaptive",
    );
    if !balance.has_flowlets() {
        return;
    }
    // A QP's data and its ACKs each take an entry.
    let flows = 2 * usage.observed.most_qps_at_a_leaf;
    gaps.ignored_if(flows > *flowlet_entries as usize, "routing.flowlet_entries");
    let waits = usage.switches.iter().map(|switch| {
        switch.longest_drain
            + if switch.was_paused_by_switch { usage.longest_pause } else { Duration::ZERO }
    });
    let links = fabric.topology.directed_links().filter(|it| !it.from_host && !it.to_host);
    let Some((shortest, longest)) = links.map(|it| it.cable.delay).minmax().into_option() else {
        return;
    };
    let skew =
        waits.max().unwrap_or_default() + usage.observed.step + longest.saturating_sub(shortest);
    gaps.add_if(
        fabric.settings.nic.recovery == Recovery::GoBackN && skew.scaled(FABRIC_ERROR) > *flowlet_gap,
        "paths can differ by more than `routing.flowlet_gap`, and go-back-N discards a flowlet that overtakes another",
        ANY_SPEED,
    );
}

fn of_nic(nic: &NicSettings, usage: &Usage, fabric: &Fabric, gaps: &mut Gaps) {
    let NicSettings {
        // Modelled.
        qps,
        send_latency: _,
        receive_latency: _,
        efficiency: _,
        reaction: _,
        window_counts: _,
        base_rtt,
        base_rtt_per_qp: _,
        base_rtt_counts: _,
        path_selection,
        sprays_over_planes: _,
        recovery: _,
        receive_buffer: _,
        slow_receivers: _,
        // One interval for a whole port is refused.
        cnp_interval_scope: _,
        // Modelled for packets that are lost. `late` finds out whether late ones can time out too.
        rto: _,
        timeout_action: _,
        give_up_after: _,
        waits_while_answered: _,
        // Not modelled. `buffers` has the gap of the first.
        acks_ignore_pause: _,
        ack_every,
        ack_priority,
        cnp_priority,
        repace,
        entropy_values,
        reorder_window,
    } = nic;
    let (settings, needs) = (&fabric.settings, &fabric.needs);
    let is_coalesced = *ack_every != AckEvery::Auto && fabric.ack_interval > 1;
    gaps.ignored_if(is_coalesced && needs.depends_on_prompt_acks(), "nic.ack_every");
    gaps.add_if(
        base_rtt.is_some_and(|it| it < usage.observed.step) && needs.depends_on_prompt_acks(),
        "`nic.base_rtt` makes congestion windows too small for the steps of the fluid model",
        ANY_SPEED,
    );
    gaps.add_if(
        *qps == QpCount::PerMessage && needs.granting.is_some(),
        "each message has a new QP, and the fluid model does not follow the first requests and grants of credit",
        ANY_SPEED,
    );
    let has_feedback = needs.cnp_interval.is_some() || needs.granting.is_some();
    let data = &usage.observed.priorities;
    let yields = |own| data.iter().any(|&other| yields_to(own, other, &settings.priorities));
    gaps.ignored_if(
        has_feedback && (data.contains(cnp_priority) || yields(*cnp_priority)),
        "nic.cnp_priority",
    );
    // ACKs wait in the fluid model's queues only if they share a priority with some data.
    gaps.ignored_if(
        ack_priority.is_some_and(|it| !data.contains(&it) && yields(it)),
        "nic.ack_priority",
    );
    gaps.add_if(
        !repace,
        "without `nic.repace`, the moment of a single packet decides how long its QP waits",
        ANY_SPEED,
    );
    let are_hashed =
        *path_selection != PathSelection::Fixed && !settings.routing.balance.is_per_packet();
    gaps.ignored_if(are_hashed && *entropy_values < MIN_ENTROPY_VALUES, "nic.entropy_values");
    gaps.ignored_if(
        reorder_window.is_some() && !settings.has_one_path_per_qp(),
        "nic.reorder_window",
    );
}

/// Returns whether a port serves the `other` priority before its `own`, or gives it a larger share.
fn yields_to(own: Priority, other: Priority, settings: &PrioritySettings) -> bool {
    let rank = |priority: Priority| match settings.strict.contains(priority) {
        true => (true, priority.index()),
        false => (false, settings.weights[priority.index()].into()),
    };
    rank(other) > rank(own)
}

fn of_packets(packet: &PacketSettings, usage: &Usage, fabric: &Fabric, gaps: &mut Gaps) {
    // The sizes of data and ACKs are modelled. Pause frames are too rare to load a link, and so are CNPs, but requests and
    // grants of credit have the size of a CNP.
    let PacketSettings {
        payload,
        header: _,
        timestamp: _,
        gap: _,
        ack: _,
        pause: _,
        cnp,
        clock_tick,
    } = packet;
    gaps.ignored_if(clock_tick.is_some_and(|it| it > Duration::from_nanos(1)), "packet.clock_tick");
    let usual = PacketSettings::default();
    let are_large = cnp.as_f64() / payload.as_f64() > usual.cnp.as_f64() / usual.payload.as_f64();
    gaps.ignored_if(fabric.needs.granting.is_some() && are_large, "packet.cnp");
    let mut frames =
        fabric.topology.cables().map(|it| it.rate.byte_time().times(fabric.largest_frame()));
    gaps.add_if(
        usage.observed.priorities.len() > 1 && frames.any(|it| it > usage.observed.step),
        "a frame takes longer than a step, and no priority waits for another's frame in the fluid model",
        ANY_SPEED,
    );
}

fn of_scheme(scheme: &AnyScheme, usage: &Usage, gaps: &mut Gaps) {
    gaps.add_if(
        matches!(scheme, AnyScheme::Timely(_)) && usage.has_queued(),
        "TIMELY follows the differences between single round trips, which the fluid model averages",
        ANY_SPEED,
    );
    let AnyScheme::Plugin(law) = scheme else { return };
    for handler in Handler::ALL.into_iter().filter(|&it| law.defines(it)) {
        let is_modelled = match handler {
            Handler::Start
            | Handler::Cnp
            | Handler::Sent
            | Handler::Loss
            | Handler::Trim
            | Handler::Timer
            | Handler::Rtt => true,
            // One call stands for all the ACKs of a step, and a law may count its calls.
            Handler::Ack => false,
        };
        let reason = format!(
            "the fluid model does not call the plug-in's `{}` as often as packets do",
            handler.name()
        );
        gaps.add_if(!is_modelled, &reason, ANY_SPEED);
    }
}
