//! Rounds a scenario's settings to values that switches and NICs accept.
//!
//! A value is rounded to one that every format can carry, so that the same simulation stands behind
//! the files of each. Only settings that are in force are rounded.

use std::fmt::{self, Display};
use std::ops::RangeInclusive;

use fabric_model::ecn::PortEcn;
use fabric_model::ids::NodeId;
use fabric_model::settings::{
    CollectiveSchedule, EcnSettings, Headroom, NcclSettings, NicSettings, OwnTable, Settings,
    SharedHeadroom, SwitchSettings, TimeoutAction,
};
use fabric_model::units::{Bytes, Duration};
use fabric_model::{Experiment, Fabric};
use fabric_scenario::{Chip, Error, Scenario};
use itertools::Itertools;

use crate::{classes, nvidia};

/// Keys and their values, as `--set` takes them.
pub type Overrides = Vec<(String, String)>;

/// The powers of two that both SONiC's `dynamic_th` and NVUE's `shared-alpha` can give.
const ALPHA_EXPONENTS: RangeInclusive<f64> = -7.0..=6.0;

/// The times that SONiC's watchdog takes, in ms.
pub(crate) const DETECTION_MILLIS: RangeInclusive<u64> = 100..=5_000;
pub(crate) const RESTORATION_MILLIS: RangeInclusive<u64> = 100..=60_000;

/// SONiC reads a marking threshold as a signed number of 32 bits.
const MAX_MARKING_DEPTH: Bytes = Bytes(i32::MAX as u64);

/// The unit of a QP's retransmission timeout, which the verbs API multiplies by a power of two.
const TIMEOUT_UNIT: Duration = Duration::from_nanos(4096);
const POWER_OF_TWO: &str = "a QP's timeout is 4.096 µs times a power of two";

/// One value that hardware does not accept, and the nearest one that it does.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Rounding {
    /// The setting, as `--set` takes it.
    pub key: String,
    /// The scenario's value.
    pub from: String,
    /// The value that hardware accepts.
    pub to: String,
    /// What hardware accepts, as a clause.
    pub reason: String,
}

impl Display for Rounding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key, from, to, reason } = self;
        write!(f, "{key}: {from} becomes {to}, because {reason}")
    }
}

/// How one scheme of a scenario must change so that hardware accepts it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Roundings {
    /// Every value that changes.
    pub changes: Vec<Rounding>,
    /// What makes those changes, if it is applied after all other overrides. It holds for every scheme
    /// of the scenario, so load only the one that was rounded.
    pub overrides: Overrides,
}

/// The switches that one table of a scenario describes.
struct Switches<'a> {
    /// The key of that table.
    table: String,
    /// What is in force on them.
    settings: &'a SwitchSettings,
    /// Their thresholds, for each speed of port that marks.
    ecn: Vec<PortEcn>,
    /// The chip that limits their Pmax.
    chip_of_pmax: &'a Chip,
}

impl Switches<'_> {
    fn key(&self, name: &str) -> String {
        format!("{}.{name}", self.table)
    }
}

/// Iterates over the tables of tiers and named switches, each with the switches on which no other wins over it. A
/// table without any is left out.
pub(crate) fn own_tables(fabric: &Fabric) -> impl Iterator<Item = (OwnTable<'_>, Vec<NodeId>)> {
    fabric.settings.switch.own_tables().filter_map(|table| {
        let mut switches = table.switches(&fabric.topology).ok()?;
        switches.retain(|&it| fabric.tables_of(it).next() == Some(table));
        (!switches.is_empty()).then_some((table, switches))
    })
}

/// Returns the roundings of the settings that an operator chooses, for the scheme `label`.
///
/// A search applies these before it simulates, so that the values which it confirms are the ones that
/// are exported. The scenario that results needs no more rounding.
pub fn round(scenario: &Scenario, label: &str) -> Result<Roundings, Error> {
    Ok(Roundings::of_choices(&scenario.build(label, scenario.seed())?, label))
}

impl Roundings {
    /// Returns what [`round`] does, for an `experiment` that has been built already.
    pub fn of_choices(experiment: &Experiment, label: &str) -> Self {
        let fabric = &experiment.fabric;
        let mut roundings = Self::default();
        roundings.round_dcqcn(fabric, label);
        let switches = Switches {
            table: "switch".to_owned(),
            settings: &fabric.settings.switch,
            ecn: fabric.ecn.by_rate().to_vec(),
            chip_of_pmax: Chip::limiting_pmax(fabric),
        };
        roundings.round_switches(&switches, fabric);
        roundings.round_weights(experiment);
        roundings.round_trimming(&fabric.settings.switch);
        roundings.round_timeout(fabric);
        roundings.round_timers_of_jobs(fabric);
        roundings
    }

    /// Returns the roundings of the path MTU, of the limit of a queue and of the watchdog's timers. These
    /// are assumptions about the hardware, which a search must leave alone, so only an export rounds them.
    pub fn of_assumptions(fabric: &Fabric) -> Self {
        let mut roundings = Self::default();
        let payload = fabric.settings.packet.payload;
        let mtu = Bytes(nearest_power_of_two(payload.as_f64(), 8.0..=12.0) as u64);
        let reason = "RoCE's path MTU is a power of two from 256 B to 4 KiB";
        roundings.change("packet.payload", payload, mtu, reason);

        // Only a fabric without PFC can be given a limit for its queues.
        let switch = &fabric.settings.switch;
        if let Some(limit) =
            switch.queue_limit.filter(|_| fabric.settings.priorities.lossless.is_empty())
        {
            let rounded = next_multiple(limit, switch.cell);
            roundings.change("switch.queue_limit", limit, rounded, &whole_cells(switch));
        }

        let watchdog = &fabric.settings.watchdog;
        if watchdog.is_timed() {
            let timers = [
                ("watchdog.detection_time", watchdog.detection(), DETECTION_MILLIS),
                ("watchdog.restoration_time", watchdog.restoration(), RESTORATION_MILLIS),
            ];
            for (key, time, allowed) in timers {
                let (least, most) = allowed.into_inner();
                let millis = time.ratio(Duration::from_millis(1)).round() as u64;
                let reason = format!("SONiC's watchdog counts whole ms from {least} to {most}");
                roundings.change(
                    key,
                    time,
                    Duration::from_millis(millis.clamp(least, most)),
                    &reason,
                );
            }
        }
        roundings
    }

    /// Returns the roundings, each for its own chip, of those tables of tiers and named switches that are `wanted`.
    /// A search leaves these tables alone, so only an export rounds them.
    pub fn of_own_tables(fabric: &Fabric, is_wanted: impl Fn(OwnTable) -> bool) -> Self {
        let mut roundings = Self::default();
        for (table, nodes) in own_tables(fabric).filter(|it| is_wanted(it.0)) {
            let settings = fabric.switch_settings(nodes[0]);
            let ports = || nodes.iter().flat_map(|&it| fabric.topology.ports(it));
            let rates = fabric.ecn.by_rate().iter().map(|it| it.rate);
            let rates = rates.filter(|&rate| ports().any(|it| it.cable.rate == rate));
            let switches = Switches {
                table: table.key(),
                settings,
                ecn: rates.filter_map(|rate| fabric.ecn_at(nodes[0], rate)).collect(),
                chip_of_pmax: Chip::of(settings.preset.as_deref()),
            };
            roundings.round_switches(&switches, fabric);
        }
        roundings
    }

    /// Adds the roundings that are applied `later`.
    pub fn extend(&mut self, later: Self) {
        self.overrides.extend(later.overrides);
        self.changes.extend(later.changes);
    }

    fn round_switches(&mut self, switches: &Switches, fabric: &Fabric) {
        self.round_ecn(switches);
        self.round_alphas(switches, fabric);
        self.round_pfc_thresholds(switches, fabric);
    }

    fn change(&mut self, key: &str, from: impl Display, to: impl Display, reason: &str) {
        let (key, from, to) = (key.to_owned(), from.to_string(), to.to_string());
        if from != to {
            self.overrides.push((key.clone(), to.clone()));
            self.changes.push(Rounding { key, from, to, reason: reason.to_owned() });
        }
    }

    fn round_dcqcn(&mut self, fabric: &Fabric, label: &str) {
        let parameters = nvidia::dcqcn_of(&fabric.scheme).into_iter().flat_map(nvidia::parameters);
        let fastest = fabric.topology.hosts().map(|host| fabric.topology.nic_rate(host).as_bps());
        let line_rate = (fastest.fold(1e6, f64::max) / 1e6) as u32;
        for mut parameter in parameters {
            if matches!(parameter.unit, nvidia::Unit::Mbps | nvidia::Unit::MbpsOrOff) {
                parameter.range = *parameter.range.start()..=line_rate;
            }
            if parameter.is_exact() {
                continue;
            }
            let nvidia::Parameter { name, key, unit, value, range } = &parameter;
            let limits = match *range.end() {
                u32::MAX => format!("{} or more", range.start()),
                most => format!("{} to {most}", range.start()),
            };
            let reason = format!("the NIC's {name} is a whole number, {limits} ({})", unit.label());
            let (from, to) =
                (unit.in_scenario(*value), unit.in_scenario(parameter.accepted().into()));
            self.change(&format!("scheme.{label}.{key}"), from, to, &reason);
        }
    }

    fn round_ecn(&mut self, switches: &Switches) {
        let Switches { table, settings: switch, .. } = switches;
        let chip = Chip::of(switch.preset.as_deref());
        let (step, reason) = match chip.marking_cells {
            Some(cells) => (
                switch.cell * cells,
                format!("a Spectrum marks in steps of {cells} cells of {}", switch.cell),
            ),
            None => (switch.cell, whole_cells(switch)),
        };
        let deepest = step * (MAX_MARKING_DEPTH.0 / step.0);
        let nearest = |depth| nearest_multiple(depth, step).min(deepest);
        let limit = format!("SONiC reads no threshold above {MAX_MARKING_DEPTH}");
        for ecn in switches.ecn.iter().filter(|&it| !is_marking_off(it, switch)) {
            let table = match switches.ecn[..] {
                [_] => format!("{table}.ecn"),
                _ => format!("{table}.ecn.by_rate.{}", EcnSettings::key_for(ecn.rate)),
            };
            let depths = [("kmin", ecn.kmin), ("kmax", ecn.kmax)];
            if depths.iter().any(|&(_, depth)| nearest(depth) != depth) {
                for (name, depth) in depths {
                    let (key, rounded) = (format!("{table}.{name}"), nearest(depth));
                    self.change(
                        &key,
                        depth,
                        rounded,
                        if depth > deepest { &limit } else { &reason },
                    );
                    // A threshold that is unset may follow the other one, so both must be given.
                    if rounded == depth {
                        self.overrides.push((key, depth.to_string()));
                    }
                }
            }
            self.round_pmax(&format!("{table}.pmax"), ecn.pmax, switches.chip_of_pmax);
        }
    }

    fn round_pmax(&mut self, key: &str, pmax: f64, chip: &Chip) {
        let Some(nearest) = chip.nearest_marking(pmax) else {
            return self.round_to_percent(key, pmax);
        };
        let steps = chip.marking_percentages.iter().join(", ");
        self.change(key, pmax, nearest, &format!("the chip marks only with {steps}%"));
    }

    fn round_to_percent(&mut self, key: &str, share: f64) {
        if share > 0.0 {
            let rounded = (share * 100.0).round().max(1.0) / 100.0;
            self.change(key, share, rounded, "switches take a whole percentage");
        }
    }

    fn round_alphas(&mut self, switches: &Switches, fabric: &Fabric) {
        let switch = switches.settings;
        let of_chip = Chip::of(switch.preset.as_deref()).max_alpha;
        let most = of_chip.unwrap_or(ALPHA_EXPONENTS.end().exp2());
        let reason = &format!("a dynamic threshold is a power of two from 1/128 to {most}");
        let rounded = |alpha| nearest_power_of_two(alpha, ALPHA_EXPONENTS).min(most);
        self.change(
            &switches.key("lossy_alpha"),
            switch.lossy_alpha,
            rounded(switch.lossy_alpha),
            reason,
        );
        if switch.xoff.is_some() || fabric.settings.priorities.lossless.is_empty() {
            return;
        }
        let after = SwitchSettings { alpha: rounded(switch.alpha), ..switch.clone() };
        self.change(&switches.key("alpha"), switch.alpha, after.alpha, reason);
        let mut scaled =
            fabric.topology.switch_port_rates().into_iter().map(|it| after.alpha_at(it));
        if scaled.any(|alpha| rounded(alpha) != alpha) {
            self.change("switch.alpha_scales_with_rate", true, false, reason);
        }
    }

    fn round_pfc_thresholds(&mut self, switches: &Switches, fabric: &Fabric) {
        if fabric.settings.priorities.lossless.is_empty() {
            return;
        }
        let switch = switches.settings;
        let reason = whole_cells(switch);
        let sizes = [
            ("reserve", Some(switch.reserve)),
            ("xoff", switch.xoff),
            ("xon_offset", Some(switch.xon_offset)),
        ];
        for (key, size) in sizes {
            if let Some(size) = size {
                self.change(&switches.key(key), size, nearest_multiple(size, switch.cell), &reason);
            }
        }
        // Too little headroom loses packets, so headroom is rounded up.
        if let Headroom::Fixed(size) = switch.headroom {
            self.change(&switches.key("headroom"), size, next_multiple(size, switch.cell), &reason);
        }
        if let Some(SharedHeadroom::Fixed(size)) = switch.shared_headroom {
            let rounded = next_multiple(size, switch.cell * switch.slices.into());
            self.change(&switches.key("shared_headroom"), size, rounded, &reason);
        }
    }

    fn round_weights(&mut self, experiment: &Experiment) {
        let weights = experiment.fabric.settings.priorities.weights;
        let scheduled = classes::weights(experiment);
        if scheduled != weights {
            // The scheduler's ties depend on the weights themselves, and not only on their ratios.
            let rounded = scheduled.map(|weight| weight.min(100));
            let reason = "trimmed packets get their share of a link only as a weight out of 100";
            return self.change(
                "priorities.weights",
                format!("{weights:?}"),
                format!("{rounded:?}"),
                reason,
            );
        }
        let sharing = classes::weighted(experiment);
        let in_use = Vec::from_iter(sharing.iter().map(|priority| weights[priority.index()]));
        let lowest = classes::in_lowest_terms(&in_use);
        let fits_in_percent = lowest.iter().copied().map(u32::from).sum::<u32>() <= 100;
        if fits_in_percent && weights.iter().all(|&weight| weight <= 100) {
            return;
        }
        let mut rounded = weights.map(|weight| weight.min(100));
        let shares = if fits_in_percent { lowest } else { classes::apportion(100, &in_use) };
        for (priority, share) in sharing.iter().zip(shares) {
            rounded[priority.index()] = share;
        }
        let reason = "a weight is at most 100, and a share of a link is a whole percentage";
        self.change("priorities.weights", format!("{weights:?}"), format!("{rounded:?}"), reason);
    }

    fn round_trimming(&mut self, switch: &SwitchSettings) {
        let trimming = &switch.trimming;
        if !trimming.enabled {
            return;
        }
        let size = next_multiple(trimming.size, Bytes(4)).clamp(Bytes(256), Bytes(1024));
        let reason = "a Spectrum trims to a multiple of 4 B from 256 B to 1 KiB";
        self.change("switch.trimming.size", trimming.size, size, reason);
        self.round_to_percent("switch.trimming.link_share", trimming.link_share);
        // Each of these must hold a frame, so they are rounded up.
        for (key, depth) in [
            ("switch.trimming.threshold", trimming.threshold),
            ("switch.trimming.queue_limit", trimming.queue_limit),
        ] {
            if let Some(depth) = depth {
                let rounded = next_multiple(depth.max(size), switch.cell);
                self.change(key, depth, rounded, &whole_cells(switch));
            }
        }
    }

    fn round_timeout(&mut self, fabric: &Fabric) {
        let nic = &fabric.settings.nic;
        // A NIC that sends loss probes is not configured through the verbs API.
        if nic.timeout_action == TimeoutAction::Resend {
            self.change("nic.rto", nic.rto, nearest_timeout(nic.rto, nic), POWER_OF_TWO);
        }
    }

    /// Gives jobs timers that NCCL's variables can express, which are a timeout and a count of retries.
    ///
    /// The NIC's timers retry often and for long, but NCCL's few retries can do only one of the two. A job
    /// that fails loses more than one that waits, so the retries are made to last as long.
    fn round_timers_of_jobs(&mut self, fabric: &Fabric) {
        let Settings { nccl, nic, .. } = &fabric.settings;
        let timers = fabric.settings.job_timers();
        let rto = nearest_timeout(timers.rto, nic);
        if timers.counts_tries {
            return self.change("nccl.rto", timers.rto, rto, POWER_OF_TWO);
        }
        if nccl.schedule == CollectiveSchedule::Nccl && classes::jobs(fabric).next().is_some() {
            let retries = NcclSettings::MAX_RETRIES;
            let reason = format!(
                "NCCL's QPs retry only {retries} times, which must outlast the {} of \
                 `nic.give_up_after`",
                nic.give_up_after
            );
            let exponent = (nic.give_up_after.ratio(TIMEOUT_UNIT) / f64::from(retries)).log2();
            let outlasting = TIMEOUT_UNIT * (1 << exponent.ceil().clamp(1.0, 31.0) as u32);
            self.change("nccl.rto", "none", rto.max(outlasting), &reason);
        }
    }
}

/// Returns the timeout of the verbs API that is nearest to `rto`, and longer than the reorder window.
fn nearest_timeout(rto: Duration, nic: &NicSettings) -> Duration {
    let nearest = TIMEOUT_UNIT * (1 << timeout_exponent(rto));
    let is_too_short = nic.reorder_window.is_some_and(|window| (nearest..rto).contains(&window));
    if is_too_short { nearest * 2 } else { nearest }
}

/// Returns the `timeout` of the verbs API that is nearest to `rto`.
pub(crate) fn timeout_exponent(rto: Duration) -> u32 {
    rto.ratio(TIMEOUT_UNIT).log2().round().clamp(1.0, 31.0) as u32
}

/// Returns whether the thresholds of `ecn` stand for no marking: no queue of the `switch` reaches them, and no real
/// switch takes them.
pub(crate) fn is_marking_off(ecn: &PortEcn, switch: &SwitchSettings) -> bool {
    ecn.kmin > MAX_MARKING_DEPTH && ecn.kmin >= switch.buffer
}

/// Returns whether the scenario names one of NVIDIA's switch chips.
pub(crate) fn is_spectrum(switch: &SwitchSettings) -> bool {
    switch.preset.as_deref().is_some_and(|chip| chip.starts_with("spectrum"))
}

fn whole_cells(switch: &SwitchSettings) -> String {
    format!("the chip counts whole cells of {}", switch.cell)
}

fn nearest_power_of_two(value: f64, exponents: RangeInclusive<f64>) -> f64 {
    2f64.powi(value.log2().round().clamp(*exponents.start(), *exponents.end()) as i32)
}

/// Returns the multiple of `step` that is nearest to `size`, which is zero only if `size` is.
fn nearest_multiple(size: Bytes, step: Bytes) -> Bytes {
    step * ((size.0 + step.0 / 2) / step.0).max(size.0.min(1))
}

fn next_multiple(size: Bytes, step: Bytes) -> Bytes {
    Bytes(size.0.next_multiple_of(step.0))
}
