//! The numeric axes of one scheme: its parameters, and the thresholds of ECN.

use fabric_model::Fabric;
use fabric_model::ecn::PortEcn;
use fabric_model::schemes::AnyScheme;
use fabric_model::settings::EcnSettings;
use fabric_model::units::{Bytes, Rate};
use fabric_scenario::{Chip, Scenario, canonical_key};

use super::key_path::KeyPath;
use crate::values::Values;
use crate::{Axis, Error, Overrides, Planner};

/// The ranges of Kmin and Kmax on a 100 Gb/s port. Other ports' are in proportion to their speed.
const KMIN_RANGE: [Bytes; 2] = [Bytes(10_000), Bytes(1_000_000)];
const KMAX_RANGE: [Bytes; 2] = [Bytes(20_000), Bytes(4_000_000)];
const PMAX_VALUES: [f64; 7] = [0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0];
/// A Kmin at or above `queue_limit` marks nothing before PFC acts, so the range ends at this share.
const MAX_SHARE_OF_QUEUE_LIMIT: f64 = 0.9;
/// On the slowest links this keeps the ends of a range at least a byte apart.
const MIN_RANGE_FACTOR: f64 = 1e-4;
pub(super) const PMAX: &str = "set.switch.ecn.pmax";
const BY_RATE: &str = "set.switch.ecn.by_rate.";

/// Axes whose keys are relative to a scheme's table, `[scheme.<label>]`.
#[derive(Debug, Clone)]
pub struct Space(pub Vec<Axis>);

impl Space {
    /// The scheme's own axes, with those of the user's that concern this `label`.
    pub fn of(fabric: &Fabric, label: &str, users: &[Axis]) -> Self {
        let (mut own, mut axes) = (scheme_axes(fabric), Vec::new());
        own.extend(ecn_axes(fabric));
        for Axis { key, values } in users {
            let key = match key.strip_prefix("scheme.").and_then(|rest| rest.split_once('.')) {
                Some((owner, key)) if owner == label => key.to_owned(),
                Some(_) => continue,
                None => format!("set.{key}"),
            };
            // If all ports have one speed, a threshold for that leaves nothing to the one for all speeds.
            let is_only_speed = matches!(fabric.ecn.by_rate(), [only] if is_for(&key, only.rate));
            own.retain(|axis| {
                !(replaces(&key, &axis.key) || (is_only_speed && replaces(&axis.key, &key)))
            });
            axes.retain(|axis: &Axis| !(replaces(&key, &axis.key) && replaces(&axis.key, &key)));
            axes.push(Axis { key, values: values.clone() });
        }
        own.extend(axes);
        Self(own)
    }

    /// Refuses a scheme with a range that cannot be read. Only a plug-in can have one.
    pub(crate) fn check_ranges(fabric: &Fabric) -> Result<(), Error> {
        fabric.scheme.tunable().into_iter().try_for_each(|(key, values)| {
            let refuse = |why| {
                Error::Refused(format!("the plug-in's search range for `{key}` is wrong: {why}"))
            };
            values.parse::<Values>().map(drop).map_err(refuse)
        })
    }

    /// Refuses an axis that is wrong wherever it is tried, such as one with a misspelt key, or one
    /// that another replaces. A search skips invalid candidates, so it would find nothing and not say why.
    pub(crate) fn check(&self, planner: &Planner, label: &str) -> Result<(), Error> {
        let middle = self.0.iter().map(|axis| (axis.key.clone(), axis.values.at(0.5)));
        let middle = for_label(label, &middle.collect());
        if planner.load(Some(label), &middle).is_ok() {
            return load_all(planner, label, middle).map(drop);
        }
        self.0.iter().try_for_each(|Axis { key, values }| {
            let alone = |share| {
                let change = vec![(key.clone(), values.at(share))];
                load_all(planner, label, for_label(label, &change)).map(drop)
            };
            alone(0.5).or_else(|_| alone(0.0)).or_else(|_| alone(1.0))
        })
    }
}

/// The scheme's own values are for 100 Gb/s links, so the rates among them are scaled by the speed of
/// the median host's link.
fn scheme_axes(fabric: &Fabric) -> Vec<Axis> {
    let topology = &fabric.topology;
    let links = topology.hosts().flat_map(|host| topology.ports(host));
    let mut speeds: Vec<_> = links.map(|link| link.cable.rate.ratio(Rate::REFERENCE)).collect();
    speeds.sort_by(f64::total_cmp);
    let speed = speeds.get(speeds.len() / 2).copied().unwrap_or(1.0);
    let axis = |&(key, values): &(&str, &str)| {
        let values: Values = values.parse().ok()?;
        let allowed = match &fabric.scheme {
            AnyScheme::Plugin(plugin) => plugin.allowed(key),
            _ => None,
        };
        Some(Axis { key: key.to_owned(), values: values.with_rates_scaled(speed, allowed) })
    };
    fabric.scheme.tunable().iter().filter_map(axis).collect()
}

/// Kmin and Kmax for each speed of switch port, and one Pmax for all.
fn ecn_axes(fabric: &Fabric) -> Vec<Axis> {
    let axis =
        |key: String, values: &str| Axis { key, values: values.parse().expect("it is sound") };
    let speeds = fabric.ecn.by_rate();
    // No switch accepts a threshold that is larger than its buffer.
    let switch = &fabric.settings.switch;
    let buffers = switch.own_tables().filter_map(|it| it.settings.buffer);
    let buffer = buffers.fold(switch.buffer, Bytes::min);
    let mut axes = Vec::new();
    for &PortEcn { rate, .. } in speeds {
        let table = if speeds.len() == 1 {
            "set.switch.ecn".to_owned()
        } else {
            format!("{BY_RATE}{}", EcnSettings::key_for(rate))
        };
        let speed = rate.ratio(Rate::REFERENCE);
        let limit = fabric.settings.switch.queue_limit.unwrap_or(Bytes::MAX_INPUT);
        let highest_kmin = limit.scaled(MAX_SHARE_OF_QUEUE_LIMIT);
        // A low limit moves both ranges down, so that they keep their widths and their overlap.
        let factor = (speed.min(highest_kmin.as_f64() / KMIN_RANGE[1].as_f64()))
            .min(buffer.as_f64() / KMAX_RANGE[1].as_f64())
            .max(MIN_RANGE_FACTOR);
        for (key, range) in [("kmin", KMIN_RANGE), ("kmax", KMAX_RANGE)] {
            let [low, high] = range.map(|depth| Bytes((depth.as_f64() * factor).round() as u64));
            axes.push(axis(format!("{table}.{key}"), &format!("{low}..{high}:log")));
        }
    }
    if !speeds.is_empty() {
        let chip = Chip::limiting_pmax(fabric);
        let values = PMAX_VALUES.map(|it| format!("{:?}", chip.nearest_marking(it).unwrap_or(it)));
        axes.push(axis(PMAX.to_owned(), &values.join(",")));
    }
    axes.retain(|axis| {
        !fabric.all_tiers(|own| match axis.key.rsplit('.').next() {
            Some("kmin") => own.ecn.kmin.is_some(),
            Some("kmax") => own.ecn.kmax.is_some(),
            _ => own.ecn.pmax.is_some(),
        })
    });
    axes
}

/// Whether the user's axis for `key` takes the place of the one for `own`. An ECN threshold for all
/// ports replaces those for single speeds. Either key may be an alias.
fn replaces(key: &str, own: &str) -> bool {
    const TABLE: &str = "scheme.label.";
    let [key, own] = [key, own].map(|it| canonical_key(&format!("{TABLE}{it}")));
    let [key, own] = [&key, &own].map(|it| &it[TABLE.len()..]);
    let for_one_speed = own.strip_prefix(BY_RATE).and_then(|rest| rest.rsplit('.').next());
    key == own || for_one_speed.is_some_and(|it| key.strip_prefix("set.switch.ecn.") == Some(it))
}

/// Whether `key` is an ECN threshold for the ports of this `rate`.
fn is_for(key: &str, rate: Rate) -> bool {
    let speed = key.strip_prefix(BY_RATE).and_then(|rest| rest.rsplit_once('.'));
    speed.is_some_and(|(speed, _)| speed.parse().ok() == Some(rate))
}

/// Turns `changes` to a scheme's table into keys of the whole scenario, as `--set` takes them.
pub fn for_label(label: &str, changes: &Overrides) -> Overrides {
    changes.iter().map(|(key, value)| (format!("scheme.{label}.{key}"), value.clone())).collect()
}

/// Loads the scheme with this `label` and these `values`, and refuses them unless all are in force.
pub(super) fn load_all(
    planner: &Planner,
    label: &str,
    mut values: Overrides,
) -> Result<Scenario, Error> {
    values.sort_by_cached_key(|(key, _)| KeyPath::new(key).layer());
    planner.load_naming(Some(label), &values, &values).map_err(|error| Error::at(&values, error))
}

#[cfg(test)]
mod tests {
    use fabric_scenario::{Request, Scenario};

    use super::*;

    /// The ends of each axis of DCQCN on the starter scenario, after these `sets`.
    fn ends(sets: &[&str], users: &[Axis]) -> Vec<String> {
        let sets = sets.iter().map(|&set| set.to_owned()).collect();
        let request = Request { scenario: Some("starter".into()), sets, ..Request::default() };
        let fabric = Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap().fabric;
        let axes = Space::of(&fabric, "dcqcn", users).0.into_iter();
        axes.map(|it| format!("{}={}..{}", it.key, it.values.at(0.0), it.values.at(1.0))).collect()
    }

    #[test]
    fn depths_and_rates_suit_the_links_and_kmin_stays_under_the_queue_limit() {
        let fast = ends(&["topology.rate=400Gbps", "switch.queue_limit=none"], &[]);
        for axis in ["set.switch.ecn.kmin=40kB..4MB", "additive_increase=20Mbps..6Gbps"] {
            assert!(fast.contains(&axis.to_owned()), "{fast:?}");
        }
        let limited = ends(&["topology.rate=400Gbps", "switch.queue_limit=2MB"], &[]);
        assert!(limited.contains(&"set.switch.ecn.kmin=18kB..1.8MB".to_owned()), "{limited:?}");
    }

    #[test]
    fn no_threshold_is_deeper_than_the_buffer() {
        let small = ends(&["switch.buffer=3MB", "switch.queue_limit=none"], &[]);
        assert!(small.contains(&"set.switch.ecn.kmax=15kB..3MB".to_owned()), "{small:?}");
    }

    #[test]
    fn an_axis_under_an_alias_replaces_the_axis_of_the_same_key() {
        let users = ["switch.ecn.kmin=1kB..2kB", "scheme.dcqcn.dce_tcp_g=1000..1020"];
        let axes = ends(&[], &users.map(|axis| axis.parse().unwrap()));
        assert_eq!(axes.len(), ends(&[], &[]).len(), "{axes:?}");
        assert!(axes.contains(&"dce_tcp_g=1000..1020".to_owned()), "{axes:?}");
        assert!(!axes.iter().any(|it| it.starts_with("gain")), "{axes:?}");
        let of_kmin = Vec::from_iter(axes.iter().filter(|it| it.contains("kmin")));
        assert_eq!(of_kmin, ["set.switch.ecn.kmin=1kB..2kB"]);
    }

    #[test]
    fn each_speed_has_its_own_thresholds_unless_the_user_varies_one_for_all() {
        let sets = ["topology.leaf_spine.rate=400Gbps", "switch.queue_limit=none"];
        let mut depths = ends(&sets, &["switch.ecn.kmin=1kB..2kB".parse().unwrap()]);
        depths.retain(|axis| axis.ends_with('B'));
        let expected = [
            "set.switch.ecn.by_rate.100Gbps.kmax=20kB..4MB",
            "set.switch.ecn.by_rate.400Gbps.kmax=80kB..16MB",
            "set.switch.ecn.kmin=1kB..2kB",
        ];
        assert_eq!(depths, expected);
    }
}
