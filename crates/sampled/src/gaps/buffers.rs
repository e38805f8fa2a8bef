//! The ways in which a switch can pause, trim, drop or lock up, and what rules each of them out.

use fabric_model::{Fabric, SliceLayout};
use fabric_records::Effect;

use super::usage::{SwitchUsage, Usage};
use super::{ANY_OVERFLOW, ANY_SPEED, FABRIC_ERROR, Gaps};

pub(super) fn find(fabric: &Fabric, usage: &Usage, gaps: &mut Gaps) {
    let (settings, priorities) = (&fabric.settings, &usage.observed.priorities);
    let at_any_switch = |test: &dyn Fn(&SwitchUsage) -> bool| usage.switches.iter().any(test);
    let pauses = at_any_switch(&|it| may_pause(it, fabric));
    gaps.add_if(pauses, "ports can be paused at times that had no packets", &[Effect::Pauses]);
    let ns = usage.longest_pause.as_nanos();
    gaps.add_if(
        ns > 0,
        "luck decides which messages meet the longest pauses",
        &[Effect::Luck { ns }],
    );
    gaps.add_if(
        priorities.iter().any(|&it| settings.trims(it)),
        "switches can trim at times that had no packets",
        &[Effect::Trims],
    );
    let is_held_back = fabric.needs.depends_on_prompt_acks() || fabric.needs.granting.is_some();
    let keeps_trimming = !is_held_back && at_any_switch(&|it| it.has_trimmed);
    gaps.add_if(
        keeps_trimming,
        "senders keep a queue full that trims, and their phases decide whose packets get through",
        ANY_SPEED,
    );
    gaps.add_if(
        keeps_trimming,
        "no window limits the trimmed headers, whose queue the fluid model does not have",
        ANY_OVERFLOW,
    );
    gaps.add_if(
        pauses && fabric.topology.has_valley(),
        "the routes allow a cycle of pauses, which never locks in the fluid model",
        &[Effect::Worse, Effect::Deadlocks, Effect::Drops, Effect::Undelivered],
    );
    gaps.add_if(
        !settings.watchdog.is_on()
            && usage.longest_pause.scaled(FABRIC_ERROR) > settings.watchdog.bound,
        "without a watchdog, a port can stay paused beyond `watchdog.bound`",
        &[Effect::Deadlocks],
    );
    let lacks_headroom = |switch: &SwitchUsage| {
        let ports = fabric.headroom_shortfalls(switch.node);
        may_pause(switch, fabric) && ports.iter().any(|it| it.own.or(it.pool).is_some())
    };
    gaps.add_if(
        at_any_switch(&lacks_headroom),
        "some ports have less headroom than their worst case, and it never runs out in the fluid model",
        ANY_OVERFLOW,
    );
    gaps.add_if(
        pauses && settings.nic.acks_ignore_pause,
        "`nic.acks_ignore_pause` lets ACKs overflow the headroom",
        ANY_OVERFLOW,
    );
    let may_reach_limit = |switch: &SwitchUsage| {
        let limit = fabric.switch_settings(switch.node).queue_limit;
        limit.is_some_and(|it| deepest_queue(switch, fabric, usage) >= it.as_f64())
    };
    gaps.add_if(
        at_any_switch(&may_reach_limit),
        "a queue can reach `switch.queue_limit`, and single packets decide what is lost there",
        ANY_OVERFLOW,
    );
    gaps.add_if(
        at_any_switch(&|it| may_drop_lossy_packets(it, fabric, usage)),
        "a lossy queue can fill, and single packets decide what is lost there",
        ANY_OVERFLOW,
    );
    find_at_slow_receivers(fabric, usage, gaps);
}

fn find_at_slow_receivers(fabric: &Fabric, usage: &Usage, gaps: &mut Gaps) {
    let (settings, priorities) = (&fabric.settings, &usage.observed.priorities);
    let has_slow_receiver =
        usage.busy_nodes.iter().any(|&it| settings.nic.receive_rate(it).is_some());
    gaps.add_if(
        has_slow_receiver
            && priorities.iter().any(|&it| !settings.priorities.lossless.contains(it)),
        "a slow receiver drops the lossy packets for which it has no room",
        ANY_OVERFLOW,
    );
    // The peaks of switches say nothing of how near a NIC's own buffer has come to its threshold.
    gaps.add_if(
        has_slow_receiver && usage.longest_pause.as_nanos() == 0,
        "a slow receiver can pause its leaf, which it never does in the fluid model",
        &[Effect::Pauses, Effect::Worse],
    );
}

/// Returns the shared pool of the smallest slice of a switch, and the number of slices.
pub(super) fn pool_of(switch: &SwitchUsage, fabric: &Fabric) -> (f64, f64) {
    let slices = fabric.buffer_layout(switch.node);
    (slices.iter().map(SliceLayout::pool).min().unwrap_or_default().as_f64(), slices.len() as f64)
}

fn may_pause(switch: &SwitchUsage, fabric: &Fabric) -> bool {
    let (settings, held) = (fabric.switch_settings(switch.node), switch.fullest_group());
    let free = pool_of(switch, fabric).0 - held;
    let threshold =
        |rate| settings.xoff.map_or(settings.alpha_at(rate) * free, |it| it.as_f64().min(free));
    !fabric.settings.priorities.lossless.is_empty()
        && fabric.topology.ports(switch.node).iter().any(|port| held >= threshold(port.cable.rate))
}

/// Returns the most that a queue of data is expected to hold. Trimming keeps a queue to its threshold.
fn deepest_queue(switch: &SwitchUsage, fabric: &Fabric, usage: &Usage) -> f64 {
    if !usage.observed.priorities.iter().all(|&it| fabric.settings.trims(it)) {
        return switch.deepest_queue();
    }
    let links =
        fabric.topology.port_ids(switch.node).map(|it| fabric.topology.outgoing(switch.node, it));
    let thresholds =
        links.filter_map(|it| fabric.trimming_threshold(switch.node, it.cable.rate, it.to_host));
    switch
        .deepest_queue()
        .min((thresholds.max().unwrap_or_default() + fabric.largest_frame()).as_f64())
}

/// A lossy queue may take a share of the free pool. Even if all data is lossless, CNPs and grants need some of it.
fn may_drop_lossy_packets(switch: &SwitchUsage, fabric: &Fabric, usage: &Usage) -> bool {
    let (settings, (pool, slices)) = (&fabric.settings, pool_of(switch, fabric));
    let is_lossy = |priority| !settings.priorities.lossless.contains(priority);
    let has_feedback = fabric.needs.cnp_interval.is_some() || fabric.needs.granting.is_some();
    let left_by = |queue: f64| pool - (switch.peak_buffer / slices).max(queue);
    let (queue, free) = if usage.observed.priorities.iter().copied().any(is_lossy) {
        let queue = deepest_queue(switch, fabric, usage);
        (queue, left_by(queue))
    } else if (has_feedback && is_lossy(settings.nic.cnp_priority))
        || settings.nic.ack_priority.is_some_and(is_lossy)
    {
        (fabric.largest_frame().as_f64(), left_by(0.0).max(left_by_pfc(switch, fabric, usage)))
    } else {
        return false;
    };
    queue >= fabric.switch_settings(switch.node).lossy_alpha * free
}

/// Returns the part of a slice's pool that lossless data cannot take, because each priority group is paused first. With a
/// dynamic threshold, they take most if they fill one after another.
fn left_by_pfc(switch: &SwitchUsage, fabric: &Fabric, usage: &Usage) -> f64 {
    let (settings, ports) =
        (fabric.switch_settings(switch.node), fabric.topology.ports(switch.node));
    let (pool, slices) = pool_of(switch, fabric);
    let groups = (ports.len() as f64 / slices).ceil() * usage.observed.priorities.len() as f64;
    let alpha = ports.iter().map(|it| settings.alpha_at(it.cable.rate)).fold(0.0, f64::max);
    settings
        .xoff
        .map_or(pool / libm::pow(1.0 + alpha, groups), |xoff| pool - groups * xoff.as_f64())
}
