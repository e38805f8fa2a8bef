//! The number of QPs, NCCL's protocol, the priority of feedback, and recovery from loss.

use fabric_model::ids::Priority;
use fabric_model::settings::{Balance, Engine, PathSelection, Protocol, QpCount};
use fabric_model::units::Duration;

use super::{Baseline, Change, setting};
use crate::changes::change::Remedy;

const QP_COUNTS: [u16; 6] = [1, 2, 4, 8, 16, 32];
/// The verbs API takes a timeout of 4.096 µs × 2ⁿ. These are the values of n that are offered.
const TIMEOUT_EXPONENTS: [u32; 4] = [10, 8, 6, 4];

pub(super) fn changes(baseline: &Baseline) -> Vec<Change> {
    [
        qps(baseline),
        split_transfers(baseline),
        protocol(baseline),
        feedback(baseline),
        fast_cnp(baseline),
        recovery(baseline),
    ]
    .concat()
}

fn qps(baseline: &Baseline) -> Vec<Change> {
    let settings = baseline.settings();
    let of_nccl = settings.nccl.ib_qps_per_connection;
    let present = match settings.nic.qps {
        QpCount::PerPair(count) => of_nccl.map_or(count, u16::from),
        // A QP for each message describes the application, as it does in other simulators' files.
        _ => return Vec::new(),
    };
    let change = |count: u16| {
        let remedy = if count > present { Remedy::MoreQps } else { Remedy::FewerQps };
        let mut change = setting(&remedy, "nic.qps", count);
        if of_nccl.is_some() {
            change.overrides.push(("nccl.ib_qps_per_connection".into(), count.to_string()));
        }
        Change { step: count.ilog2().abs_diff(present.ilog2()).max(1), ..change }
    };
    QP_COUNTS.into_iter().filter(|&count| count != present).map(change).collect()
}

pub(in crate::changes) fn uses_nccl(baseline: &Baseline) -> bool {
    let loads = &baseline.experiment.fabric.loads;
    let mut launches = loads.iter().flat_map(|load| load.launches(0));
    launches.any(|launch| launch.plan.protocol().is_some())
}

/// NCCL's QPs take slices in turn, and so few of them are busy at once, unless each slice is split.
fn split_transfers(baseline: &Baseline) -> Vec<Change> {
    if !uses_nccl(baseline) || baseline.settings().nccl.ib_split_data_on_qps {
        return Vec::new();
    }
    let split = Change {
        title: "NCCL splitting each slice over its QPs".to_owned(),
        ..setting(&Remedy::MoreQps, "nccl.ib_split_data_on_qps", true)
    };
    let with_split = |qps: Change| {
        let (title, step) = (format!("{}, with {}", qps.title, split.title), qps.step + 1);
        Change {
            step,
            ..Change::of_parts(Remedy::MoreQps, "nic.qps", title, vec![qps, split.clone()])
        }
    };
    let more = qps(baseline).into_iter().filter(|it| it.remedy == Remedy::MoreQps);
    let has_several = baseline.settings().nccl.qps(&baseline.settings().nic, 1) > 1;
    let alone = has_several.then(|| split.clone());
    more.filter(|it| (2..=4).contains(&it.step)).map(with_split).chain(alone).collect()
}

/// The flags of LL and LL128 take some of a link, so a scenario that forbids Simple is offered Simple.
/// That has the most latency, so LL128 is offered too, for small collectives.
fn protocol(baseline: &Baseline) -> Vec<Change> {
    let forced = baseline.settings().nccl.proto.filter(|it| !it.always_allow(Protocol::Simple));
    let Some(forced) = forced else { return Vec::new() };
    let offer = |(step, name, value): (u32, &str, &str)| Change {
        title: format!("NCCL's {name} protocol in place of `{forced}`"),
        step,
        ..setting(&Remedy::SimpleProtocol, "nccl.proto", value)
    };
    let ll128 = (!forced.always_allow(Protocol::Ll128)).then_some((2, "LL128", "ll128"));
    [(1, "Simple", "simple")].into_iter().chain(ll128).map(offer).collect()
}

/// Puts small packets that senders wait for on a strict priority that carries no data.
fn feedback(baseline: &Baseline) -> Vec<Change> {
    let (settings, fabric) = (baseline.settings(), &baseline.experiment.fabric);
    let of_data = super::priorities::in_use(baseline);
    let Some(strict) = settings.priorities.strict.without(of_data).highest() else {
        return Vec::new();
    };
    let first = |key: &str, packets: &str| Change {
        title: format!("{packets} on the strict priority {}", strict.index()),
        ..setting(&Remedy::FeedbackFirst, key, strict.index())
    };
    let is_slow = |priority: Option<Priority>| {
        priority.is_none_or(|it| !settings.priorities.strict.contains(it))
    };
    let mut changes = Vec::new();
    let has_cnps = fabric.needs.cnp_interval.is_some() || fabric.needs.granting.is_some();
    if has_cnps && is_slow(Some(settings.nic.cnp_priority)) {
        changes.push(first("nic.cnp_priority", "CNPs and grants"));
    }
    if is_slow(settings.nic.ack_priority) && !settings.switch.trimming.enabled {
        changes.push(first("nic.ack_priority", "ACKs"));
    }
    changes
}

/// Has switches notify senders, which is the earliest signal that a scheme with CNPs can get.
fn fast_cnp(baseline: &Baseline) -> Vec<Change> {
    let fabric = &baseline.experiment.fabric;
    // The other engines refuse it.
    let can_run = fabric.settings.engine == Engine::Packet;
    if !can_run || fabric.needs.cnp_interval.is_none() || fabric.fast_cnp_interval().is_some() {
        return Vec::new();
    }
    let change = setting(&Remedy::FeedbackFirst, "switch.fast_cnp.enabled", true);
    vec![Change { title: "switches that send CNPs themselves".to_owned(), ..change }]
}

/// Offers quicker recovery, but only where packets can be lost or overtaken.
fn recovery(baseline: &Baseline) -> Vec<Change> {
    let (settings, fabric) = (baseline.settings(), &baseline.experiment.fabric);
    let has_lossy_data =
        !super::priorities::in_use(baseline).without(settings.priorities.lossless).is_empty();
    let can_reorder = settings.routing.balance != Balance::Ecmp
        || settings.nic.path_selection != PathSelection::Fixed;
    let has_link_loss = fabric.topology.cables().any(|cable| cable.loss > 0.0);
    let has_faults = baseline.expects_faults || !fabric.faults.is_empty();
    if !has_lossy_data && !can_reorder && !has_link_loss && !has_faults {
        return Vec::new();
    }
    let mut changes = Vec::new();
    // If jobs share `nic.rto`, rounding gives them a timeout whose few retries last as long, which is far longer.
    let of_jobs = uses_nccl(baseline).then(|| settings.job_timers().rto);
    if let Some(timeout) = of_jobs.filter(|_| !settings.job_timers().counts_tries) {
        let title =
            format!("a retransmission timeout of {timeout} for NCCL too, with its few retries");
        changes.push(Change { title, step: 0, ..setting(&Remedy::Recovery, "nccl.rto", timeout) });
    }
    for (step, exponent) in (1..).zip(TIMEOUT_EXPONENTS) {
        let timeout = Duration::from_picos(4_096_000 << exponent);
        if timeout < of_jobs.unwrap_or_default().max(settings.nic.rto) {
            let title =
                format!("a retransmission timeout of {timeout} (a `timeout` of {exponent})");
            let mut change = setting(&Remedy::Recovery, "nic.rto", timeout.min(settings.nic.rto));
            let for_jobs = of_jobs.map(|rto| ("nccl.rto".into(), timeout.min(rto).to_string()));
            change.overrides.extend(for_jobs);
            changes.push(Change { title, step, ..change });
        }
    }
    // A timeout that is shorter than the wait in a queue resends needlessly, unless it only sends a probe.
    let probe = Change {
        title: "a loss probe in place of a resend at each timeout".to_owned(),
        ..setting(&Remedy::Recovery, "nic.timeout_action", "probe")
    };
    let with_probe = |timeout: &Change| {
        let (title, parts) = (
            format!("{}, with {}", timeout.title, probe.title),
            vec![timeout.clone(), probe.clone()],
        );
        Change { step: 0, ..Change::of_parts(Remedy::Recovery, "nic.rto", title, parts) }
    };
    changes.extend(Vec::from_iter(changes.iter().filter(|it| it.step > 2).map(with_probe)));
    let repeat = setting(&Remedy::Recovery, "nic.recovery", "selective-repeat");
    changes.push(Change { title: "selective repeat".to_owned(), ..repeat });
    changes
}
