//! Large steps in the thresholds of ECN and of PFC, and headroom.

use fabric_model::ecn::{EcnTable, PortEcn};
use fabric_model::settings::{EcnSettings, Headroom, SharedHeadroom};
use fabric_model::units::Bytes;

use super::{Baseline, Change, setting};
use crate::Axis;
use crate::changes::change::Remedy;
use crate::changes::ecn_limits::EcnLimits;

/// Switches take only powers of two for the dynamic threshold's alpha.
const ALPHAS: &str = "0.0078125,0.015625,0.03125,0.0625,0.125,0.25,0.5,1.0,2.0,4.0";

pub(super) fn changes(baseline: &Baseline) -> Vec<Change> {
    let mut changes = ecn(baseline);
    if has_pfc_for_data(baseline) {
        changes.extend(pfc(baseline));
        changes.extend(headroom(baseline));
    }
    changes
}

fn has_pfc_for_data(baseline: &Baseline) -> bool {
    let settings = baseline.settings();
    !settings.uses_cbfc()
        && !super::priorities::in_use(baseline).and(settings.priorities.lossless).is_empty()
}

/// Returns the changes that give the ports of each speed these thresholds, where they differ.
fn marking(baseline: &Baseline, remedy: &Remedy, wanted: &[PortEcn]) -> Vec<Change> {
    let present = baseline.experiment.fabric.ecn.by_rate();
    let mut parts = Vec::new();
    for (present_ecn, wanted) in present.iter().zip(wanted) {
        let table = match present.len() {
            1 => "switch.ecn".to_owned(),
            _ => format!("switch.ecn.by_rate.{}", EcnSettings::key_for(wanted.rate)),
        };
        if wanted.kmin != present_ecn.kmin {
            parts.push(setting(remedy, &format!("{table}.kmin"), wanted.kmin));
        }
        if wanted.kmax != present_ecn.kmax {
            parts.push(setting(remedy, &format!("{table}.kmax"), wanted.kmax));
        }
    }
    if let Some((wanted, _)) = wanted.iter().zip(present).find(|(a, b)| a.pmax != b.pmax) {
        parts.push(setting(remedy, "switch.ecn.pmax", format!("{:?}", wanted.pmax)));
    }
    parts
}

/// Returns the changes that restore the scheme's own ECN thresholds.
pub(super) fn default_marking(baseline: &Baseline) -> Vec<Change> {
    let fabric = &baseline.experiment.fabric;
    let defaults = EcnTable::new(fabric.needs.marking, &EcnSettings::default(), &fabric.topology);
    defaults.map_or(Vec::new(), |it| marking(baseline, &Remedy::Defaults, it.by_rate()))
}

fn ecn(baseline: &Baseline) -> Vec<Change> {
    let present = baseline.experiment.fabric.ecn.by_rate();
    let offers = [
        (Remedy::LaterMarking, "ECN thresholds 4 times as deep", 4.0, None, 1),
        (Remedy::LaterMarking, "ECN thresholds 16 times as deep", 16.0, None, 2),
        (Remedy::EarlierMarking, "ECN thresholds a quarter as deep", 0.25, None, 1),
        (
            Remedy::EarlierMarking,
            "ECN thresholds a tenth as deep, and a Pmax of 1",
            0.1,
            Some(1.0),
            2,
        ),
    ];
    let change = |(remedy, title, factor, pmax, step): (Remedy, &str, f64, Option<f64>, u32)| {
        let scaled = |ecn: &PortEcn| {
            let limits = EcnLimits::of(&baseline.experiment.fabric, ecn.rate);
            PortEcn {
                kmin: ecn.kmin.scaled(factor).min(limits.deepest_kmin().max(ecn.kmin)),
                kmax: ecn.kmax.scaled(factor).min(limits.deepest_kmax().max(ecn.kmax)),
                pmax: pmax.unwrap_or(ecn.pmax),
                ..*ecn
            }
        };
        let parts = marking(baseline, &remedy, &Vec::from_iter(present.iter().map(scaled)));
        Change { step, ..Change::of_parts(remedy, "switch.ecn", title.to_owned(), parts) }
    };
    offers.into_iter().map(change).filter(|it| !it.overrides.is_empty()).collect()
}

fn pfc(baseline: &Baseline) -> Vec<Change> {
    let switch = &baseline.settings().switch;
    let (later, earlier) = (&Remedy::LaterPauses, &Remedy::EarlierPauses);
    if let Some(xoff) = switch.xoff {
        return vec![
            setting(later, "switch.xoff", "none"),
            setting(later, "switch.xoff", xoff.scaled(4.0)),
            setting(earlier, "switch.xoff", xoff.scaled(0.25)),
        ];
    }
    let alpha = |remedy, alpha: f64| setting(remedy, "switch.alpha", format!("{alpha:?}"));
    let higher = [0.125, 1.0, 4.0].into_iter().filter(|&it| it > switch.alpha);
    let lower = [0.125, 0.03125, 0.0078125].into_iter().filter(|&it| it < switch.alpha);
    let higher = (1..).zip(higher).map(|(step, it)| Change { step, ..alpha(later, it) });
    higher.chain((1..).zip(lower).map(|(step, it)| Change { step, ..alpha(earlier, it) })).collect()
}

fn headroom(baseline: &Baseline) -> Option<Change> {
    let switch = &baseline.settings().switch;
    let enough = |key: &str, title: &str| Change {
        title: title.to_owned(),
        ..setting(&Remedy::Headroom, key, "auto")
    };
    let mut parts = Vec::new();
    if switch.headroom != Headroom::Auto {
        parts.push(enough("switch.headroom", "headroom that is computed for each link"));
    }
    if !switch.shared_headroom.is_none_or(SharedHeadroom::is_always_enough) {
        parts
            .push(enough("switch.shared_headroom", "enough shared headroom for all ports at once"));
    }
    let title = Vec::from_iter(parts.iter().map(|part| &part.title[..])).join(", and ");
    (!parts.is_empty()).then(|| Change::of_parts(Remedy::Headroom, "headroom", title, parts))
}

/// Returns the axis of the threshold at which a port is paused, static or dynamic as it is now.
pub(super) fn pfc_axis(baseline: &Baseline) -> Option<Axis> {
    let switch = &baseline.settings().switch;
    let axis = match switch.xoff {
        Some(_) => {
            let lowest = Bytes(20_000).max(switch.xon_offset * 2);
            format!("switch.xoff={lowest}..{}:log", switch.buffer.scaled(0.125))
        }
        None => format!("switch.alpha={ALPHAS}"),
    };
    axis.parse().ok().filter(|_| has_pfc_for_data(baseline))
}
