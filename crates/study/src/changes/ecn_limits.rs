//! How deep ECN thresholds may be. One that no queue can reach turns marking off under another name,
//! and a switch does not accept one that is larger than its buffer.

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::settings::EcnSettings;
use fabric_model::units::{Bytes, Rate};

use super::differences::unchanged_ecn;
use super::key_path::KeyPath;
use super::offers::title_of;
use super::{Catalogue, Change};
use crate::Error;

/// Thresholds are raised only to these shares of their limits, so that marking has time to act before
/// PFC does.
const MAX_KMIN_SHARE: f64 = 0.5;
const MAX_KMAX_SHARE: f64 = 0.9;

/// The limits of the thresholds on the ports of one speed.
pub(super) struct EcnLimits {
    /// The depth at which the first such queue is paused, drops or is trimmed.
    kmin: Bytes,
    /// The most that the buffer lets every such queue hold. Marking still works if `switch.queue_limit`
    /// cuts its ramp short, so that does not count here.
    kmax: Bytes,
}

impl EcnLimits {
    pub fn of(fabric: &Fabric, rate: Rate) -> Self {
        let topology = &fabric.topology;
        let has_such_port = |&node: &NodeId| {
            let ports = topology.ports(node);
            !topology.is_host(node)
                && ports.len() > 1
                && ports.iter().any(|it| it.cable.rate == rate)
        };
        let depths = topology.nodes().filter(has_such_port).map(|it| fabric.max_queue_depth(it));
        let kmax = depths.min().unwrap_or(Bytes::MAX_INPUT);
        let switches = topology.nodes().filter(has_such_port);
        let trims_at = switches.filter_map(|it| fabric.trimming_threshold(it, rate, false)).min();
        let others = [fabric.settings.switch.queue_limit, trims_at];
        Self { kmin: others.into_iter().flatten().fold(kmax, Bytes::min), kmax }
    }

    /// Returns the deepest Kmin that is offered.
    pub fn deepest_kmin(&self) -> Bytes {
        cut_to_two_digits(self.kmin.scaled(MAX_KMIN_SHARE))
    }

    /// Returns the deepest Kmax that is offered.
    pub fn deepest_kmax(&self) -> Bytes {
        cut_to_two_digits(self.kmax.scaled(MAX_KMAX_SHARE))
    }
}

fn cut_to_two_digits(size: Bytes) -> Bytes {
    let step = 10u64.pow(size.0.checked_ilog10().unwrap_or(0).saturating_sub(1));
    Bytes(size.0 - size.0 % step)
}

impl Catalogue {
    /// Refuses the `fabric` that these `changes` give, if the search has chosen a threshold that no queue
    /// can reach. Thresholds that the user gave or listed are the user's own affair.
    pub fn check_ecn(&self, fabric: &Fabric, changes: &[Change]) -> Result<(), Error> {
        let sets_ecn = |change: &Change| change.keys().any(|key| key.is_in("switch.ecn"));
        let is_chosen = self.confined_to.is_none()
            && changes.iter().any(|change| !change.is_listed && sets_ecn(change));
        let Some(unchanged) = unchanged_ecn(&self.baseline, fabric).filter(|_| is_chosen) else {
            return Ok(());
        };
        for (before, ecn) in unchanged.by_rate().iter().zip(fabric.ecn.by_rate()) {
            let limits = EcnLimits::of(fabric, ecn.rate);
            let thresholds = [
                ("Kmin", before.kmin, ecn.kmin, limits.kmin),
                ("Kmax", before.kmax, ecn.kmax, limits.kmax),
            ];
            for (name, before, depth, limit) in thresholds {
                if depth != before && depth >= limit {
                    return Err(Error::Refused(format!(
                        "{name} would be {depth} on {} ports, where a queue can reach only about {}",
                        ecn.rate,
                        cut_to_two_digits(limit)
                    )));
                }
            }
        }
        Ok(())
    }

    /// Returns these `changes` with each threshold that is out of reach lowered, or `None` if they set
    /// no such threshold. One that suits some hardware may be too deep for other hardware.
    pub fn with_reachable_ecn(&self, changes: &[Change]) -> Option<Vec<Change>> {
        let scenario = self.load(changes).ok().filter(|_| self.confined_to.is_none())?;
        let fabric = scenario.build(self.label(), scenario.seed()).ok()?.fabric;
        let lowered = |change: &Change| {
            let [(key, value)] = &change.overrides[..] else { return None };
            let (path, depth) = (KeyPath::new(key), value.parse::<Bytes>().ok()?);
            let deepest = fabric.ecn.by_rate().iter().filter_map(|ecn| {
                let of_speed = format!("switch.ecn.by_rate.{}", EcnSettings::key_for(ecn.rate));
                let limits = EcnLimits::of(&fabric, ecn.rate);
                let (limit, deepest) = match &path.name[..] {
                    "switch.ecn.kmin" => (limits.kmin, limits.deepest_kmin()),
                    "switch.ecn.kmax" => (limits.kmax, limits.deepest_kmax()),
                    _ => return None,
                };
                (path.shares_item(&KeyPath::new(&of_speed)) && depth >= limit).then_some(deepest)
            });
            let deepest = deepest.min().filter(|&it| it < depth && !change.is_listed)?.to_string();
            let (title, overrides) = (title_of(key, &deepest), vec![(key.clone(), deepest)]);
            Some(Change { title, overrides, ..change.clone() })
        };
        let fitted =
            Vec::from_iter(changes.iter().map(|it| lowered(it).unwrap_or_else(|| it.clone())));
        (fitted != changes).then_some(fitted)
    }
}
