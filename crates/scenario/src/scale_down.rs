//! What `live up --scale` does to a fabric's rates and buffers.
//!
//! The scale is no key of a scenario, because searches and exports would then have to tell scaled values from
//! written ones. A live fabric's record has it in a comment, which only the readers of that record apply.

use fabric_model::fault::FaultKind;
use fabric_model::settings::SharedHeadroom;
use fabric_model::units::Bytes;
use fabric_model::workload::Traffic;
use fabric_model::{Experiment, Fabric, SliceLayout};

use crate::error::Error;

/// The first line of a live fabric's resolved scenario is this, its scale and a full stop.
pub(crate) const SCALE_COMMENT: &str = "# Run live, at --scale ";

/// Returns the scale that the `text` of a live fabric's resolved scenario gives.
pub(crate) fn recorded_scale(text: &str) -> Option<u32> {
    text.strip_prefix(SCALE_COMMENT)?.split_once('.')?.0.parse().ok().filter(|&scale| scale > 0)
}

/// Returns `switch.shared_headroom` with a size replaced by the share of "auto" that it gives the
/// neediest slice. Frames are not scaled, so the headroom that ports need shrinks less than the
/// buffer does, and a pool that was large enough would no longer be if it were simply divided.
fn shared_headroom_as_share(fabric: &Fabric) -> Option<SharedHeadroom> {
    let Some(SharedHeadroom::Fixed(_)) = fabric.settings.switch.shared_headroom else {
        return fabric.settings.switch.shared_headroom;
    };
    let switches = fabric.topology.nodes().filter(|&node| !fabric.topology.is_host(node));
    let slices = switches.flat_map(|switch| fabric.buffer_layout(switch));
    let shares = slices
        .filter(SliceLayout::is_headroom_oversubscribed)
        .map(|slice| 100.0 * slice.headroom.as_f64() / slice.headroom_limits.as_f64());
    Some(shares.reduce(f64::min).map_or(SharedHeadroom::Auto, SharedHeadroom::Percent))
}

/// Divides rates and buffers by `scale`. A buffer then fills in the same time, with fewer bytes.
pub(crate) fn scaled_down(experiment: Experiment, scale: u32) -> Result<Experiment, Error> {
    let refusal =
        |problem| Error::new(format!("at --scale {scale}, {problem}"), "change that, or the scale");
    let Experiment { fabric, flows, steps, tags } = experiment;
    if let Some(table) = fabric.settings.switch.own_tables().next() {
        return Err(refusal(format!("a fabric has one kind of switch, and no `{}`", table.key())));
    }
    let shared_headroom = shared_headroom_as_share(&fabric);
    let Fabric {
        mut topology,
        mut settings,
        scheme,
        loads,
        mut faults,
        failures,
        seed,
        connected_pairs,
        ..
    } = fabric;
    settings.switch.shared_headroom = shared_headroom;
    let factor = 1.0 / f64::from(scale);
    topology.scale_rates(factor);
    settings.nic.slow_receivers.iter_mut().for_each(|slow| slow.rate = slow.rate * factor);
    let (switch, nic) = (&mut settings.switch, &mut settings.nic);
    let always = [&mut switch.buffer, &mut nic.receive_buffer, &mut settings.records.queue_floor];
    let trimming = &mut switch.trimming;
    let if_set = [
        &mut switch.queue_limit,
        &mut switch.xoff,
        &mut trimming.threshold,
        &mut trimming.queue_limit,
    ];
    for size in always.into_iter().chain(if_set.into_iter().flatten()) {
        *size = Bytes(size.0 / u64::from(scale));
    }
    switch.ecn = switch.ecn.scaled(factor);
    settings.cbfc.credits = settings.cbfc.credits.map(|it| it / scale);
    let traffic = Traffic { tags, loads, flows, steps, connected_pairs };
    let mut scaled = Experiment::new(topology, settings, scheme, traffic, seed)
        .map_err(|invalid| refusal(invalid.to_string()))?;
    for fault in &mut faults {
        if let FaultKind::SlowLink { rate, .. }
        | FaultKind::SlowReceiver(rate)
        | FaultKind::SlowSender(rate) = &mut fault.kind
        {
            *rate = *rate * factor;
        }
    }
    scaled.fabric.set_faults(faults);
    scaled.fabric.failures = failures;
    Ok(scaled)
}

#[cfg(test)]
mod tests {
    use crate::{Request, Scenario};

    #[test]
    fn a_shared_headroom_that_cannot_run_out_cannot_at_any_scale_and_one_that_can_still_can() {
        let can_run_out = |size: &str, scale| {
            let text = format!(
                "topology = {{ kind = 'star', hosts = 8 }}
                 switch = {{ buffer = '256MB', slices = 2, shared_headroom = '{size}' }}
                 reads = [{{ servers = 4, clients = 1, bytes = '1kB' }}]"
            );
            let scenario = Scenario::load(&Request { text: Some(text), ..Request::default() });
            let scaled = scenario.unwrap().run_live_at(scale).build("dcqcn", 1).unwrap();
            scaled.fabric.worst_headroom_shortfall(|port| port.pool).is_some()
        };
        for scale in [1, 20] {
            assert!(!can_run_out("1MB", scale) && can_run_out("200kB", scale), "at {scale}");
        }
    }
}
