//! The ways in which a switch can pause, trim, drop or lock up, and what rules each of them out.

use fabric_model::schemes::AnyScheme;
use fabric_model::{Fabric, SliceLayout};
use fabric_records::{Effect, Seam};

use super::usage::{SwitchUsage, Usage};
use super::{ANY_OVERFLOW, ANY_SPEED, FABRIC_ERROR, Gaps};

/// A run with full coverage has `seams`. Its loads meet each other at the fluid model's times, so its spans answer only for the
/// kinds of event that they have had. They never answer for losses, since that of a QP's last packet costs a timeout.
pub(super) fn find(fabric: &Fabric, usage: &Usage, seams: &[Seam], gaps: &mut Gaps) {
    let (settings, priorities) = (&fabric.settings, &usage.observed.priorities);
    let at_any_switch = |test: &dyn Fn(&SwitchUsage) -> bool| usage.switches.iter().any(test);
    let pauses = at_any_switch(&|it| may_pause(it, fabric));
    let spans_have_paused = seams.iter().any(|it| it.longest_pause_ns > 0);
    let spans_have_trimmed = seams.iter().any(|it| it.trimmed_packets > 0);
    gaps.add_if(
        pauses && !spans_have_paused,
        "ports can be paused at times that had no packets",
        &[Effect::Pauses],
    );
    let ns = usage.longest_pause.as_nanos();
    gaps.add_if(
        ns > 0 && !spans_have_paused,
        "luck decides which messages meet the longest pauses",
        &[Effect::Luck { ns }],
    );
    gaps.add_if(
        priorities.iter().any(|&it| settings.trims(it)) && !spans_have_trimmed,
        "switches can trim at times that had no packets",
        &[Effect::Trims],
    );
    gaps.add_if(
        !limits_senders(fabric) && at_any_switch(&|it| it.has_trimmed) && !spans_have_trimmed,
        "senders keep a queue full that trims, and their phases decide whose packets get through",
        ANY_SPEED,
    );
    let first_of_losses = gaps.0.len();
    find_losses(fabric, usage, gaps);
    find_at_slow_receivers(fabric, usage, spans_have_paused, gaps);
    if seams.iter().any(|it| it.overflow > 0) {
        gaps.0[first_of_losses..]
            .iter_mut()
            .for_each(|gap| gap.effects.retain(|&it| it != Effect::Overflow));
    }
}

fn find_losses(fabric: &Fabric, usage: &Usage, gaps: &mut Gaps) {
    let settings = &fabric.settings;
    let at_any_switch = |test: &dyn Fn(&SwitchUsage) -> bool| usage.switches.iter().any(test);
    let pauses = at_any_switch(&|it| may_pause(it, fabric));
    gaps.add_if(
        at_any_switch(&|it| {
            it.has_trimmed && (!limits_senders(fabric) || may_drop_headers(it, fabric, usage))
        }),
        "the queue of trimmed headers can fill, and single packets decide what is lost there",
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
    // A lost CNP loses no data, and nothing waits for it. The next marked packet causes another, and PFC holds the queue until then.
    gaps.add_if(
        fabric.needs.cnp_interval.is_some()
            && !settings.priorities.lossless.contains(settings.nic.cnp_priority)
            && at_any_switch(&|it| may_drop_feedback(it, fabric, usage)),
        "lossless data can leave no room for a CNP",
        &[Effect::Overflow],
    );
}

/// Returns whether a window or credit limits what each sender has under way.
fn limits_senders(fabric: &Fabric) -> bool {
    fabric.needs.depends_on_prompt_acks() || fabric.needs.granting.is_some()
}

fn find_at_slow_receivers(
    fabric: &Fabric,
    usage: &Usage,
    spans_have_paused: bool,
    gaps: &mut Gaps,
) {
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
        has_slow_receiver && usage.longest_pause.as_nanos() == 0 && !spans_have_paused,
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

/// Returns whether a lossy `queue` of this depth is beyond its share of the free pool.
fn outgrows_pool(queue: f64, switch: &SwitchUsage, fabric: &Fabric) -> bool {
    let (pool, slices) = pool_of(switch, fabric);
    queue
        >= fabric.switch_settings(switch.node).lossy_alpha
            * (pool - (switch.peak_buffer / slices).max(queue))
}

/// Returns whether a switch may drop data, or the ACKs and grants for which senders wait.
fn may_drop_lossy_packets(switch: &SwitchUsage, fabric: &Fabric, usage: &Usage) -> bool {
    let settings = &fabric.settings;
    let is_lossy = |priority| !settings.priorities.lossless.contains(priority);
    if usage.observed.priorities.iter().copied().any(is_lossy) {
        return outgrows_pool(deepest_queue(switch, fabric, usage), switch, fabric);
    }
    let of_grants = fabric.needs.granting.map(|_| settings.nic.cnp_priority);
    of_grants.into_iter().chain(settings.nic.ack_priority).any(is_lossy)
        && may_drop_feedback(switch, fabric, usage)
}

/// Returns whether lossless data may leave a switch no room for a lossy frame.
fn may_drop_feedback(switch: &SwitchUsage, fabric: &Fabric, usage: &Usage) -> bool {
    let frame = fabric.largest_frame().as_f64();
    outgrows_pool(frame, switch, fabric)
        && frame
            >= fabric.switch_settings(switch.node).lossy_alpha * left_by_pfc(switch, fabric, usage)
}

/// Returns whether the queue of trimmed headers may reach a limit.
///
/// Windows limit that queue only while it is quicker than the data's. After that, later packets reveal a loss before its NACK does,
/// and the sender resends while the header still waits. NSCC and credit hold such a sender back, and other schemes do not.
fn may_drop_headers(switch: &SwitchUsage, fabric: &Fabric, usage: &Usage) -> bool {
    let headers = usage.observed.deepest_headers.as_f64();
    let is_slower =
        headers / fabric.settings.switch.trimming.link_share > deepest_queue(switch, fabric, usage);
    let is_held_back =
        matches!(fabric.scheme, AnyScheme::Nscc(_)) || fabric.needs.granting.is_some();
    let (most, limit) = (headers * FABRIC_ERROR, fabric.switch_settings(switch.node).queue_limit);
    (is_slower && !is_held_back)
        || outgrows_pool(most, switch, fabric)
        || limit.is_some_and(|it| most >= it.as_f64())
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
