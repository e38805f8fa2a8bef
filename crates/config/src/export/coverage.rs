//! What becomes of every setting in an export.
//!
//! The list of settings is read from [`Settings`] itself, so none can be left out. One that this file
//! does not know is reported as missing from every format, and a test fails until it has been added.

use std::collections::BTreeMap;

use fabric_model::hardware::features;
use fabric_model::ids::PrioritySet;
use fabric_model::schemes::AnyScheme;
use fabric_model::settings::{
    Balance, ChannelRules, CollectiveSchedule, Headroom, NcclSettings, PathSelection, QpCount,
    Recovery, Settings, TimeoutAction, TrimSelection, TunerRules, WatchdogAction,
};
use fabric_model::units::Rate;
use fabric_model::workload::{Algorithm, Call, Operation};
use fabric_model::{Experiment, Fabric};
use itertools::Itertools;
use serde_json::Value as Json;

use super::Format::{self, Mlxconfig, Nccl, Nvue, Sonic};
use super::{nccl, nvue, ports, sonic};
use crate::rounding::{Rounding, Roundings, is_spectrum, own_tables};
use crate::{classes, nvidia};

const SWITCHES: &[Format] = &[Sonic, Nvue];
const FABRIC: &[Format] = &[Sonic, Nvue, Mlxconfig];
const ALL: &[Format] = &Format::ALL;

const NO_DEPTH: &str = "These commands give a queue no static depth, so a Spectrum trims or drops \
    only at the dynamic threshold, `switch.lossy_alpha`. Queues can grow deeper than they were simulated.";

/// One setting, and what an export does with it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Account {
    /// The setting, as `--set` takes it.
    pub key: String,
    /// Its value in the rounded scenario.
    pub value: String,
    /// Whether that is the setting's default.
    pub is_default: bool,
    /// Where it goes.
    pub fate: Fate,
    /// The ways in which formats fall short of it.
    pub gaps: Vec<Gap>,
}

impl Account {
    /// Returns the setting as `KEY=VALUE`.
    pub fn assignment(&self) -> String {
        format!("{}={}", self.key, self.value)
    }
}

/// Where a setting goes in an export.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// An operator chooses it, and the files of these formats carry it. There may be none.
    Written(&'static [Format]),
    /// It describes hardware or software, so there is nothing to configure.
    Assumed,
    /// It does not affect what this fabric does.
    Unused,
    /// This file has not been told about it.
    Unknown,
}

/// A way in which some formats fall short of a setting.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Gap {
    /// The formats whose users need to know.
    pub formats: &'static [Format],
    /// Sentences on what cannot be expressed, and on what the hardware will do instead.
    pub reason: String,
}

/// Settings that the hardware will not have as they were simulated, even with the files of every format.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Omission {
    /// The settings, each as `KEY=VALUE`.
    pub settings: Vec<String>,
    /// Sentences on what cannot be expressed, and on what the hardware will do instead.
    pub reason: String,
    /// Whether it is the lossless watchdog, which has no effect on a run in which it never acts.
    pub is_lossless_watchdog: bool,
}

/// Returns all that an export would omit from an `experiment` whose choices have been rounded: the
/// gaps that every format has, and the assumptions that only an export rounds.
pub fn omissions(experiment: &Experiment, label: &str) -> Vec<Omission> {
    let accounts = accounts(experiment, label);
    let in_all = by_gap(&accounts).into_iter().filter(|(gap, _)| gap.formats == ALL);
    let missing = in_all.map(|(gap, sharing)| Omission {
        settings: sharing.iter().map(|account| account.assignment()).collect(),
        reason: gap.reason.clone(),
        is_lossless_watchdog: sharing.iter().any(|account| account.key == "watchdog.action"),
    });
    let mut roundings = Roundings::of_assumptions(&experiment.fabric);
    roundings.extend(Roundings::of_own_tables(&experiment.fabric, |_| true));
    let rounded =
        roundings.changes.into_iter().map(|Rounding { key, from, to, reason }| Omission {
            settings: vec![format!("{key}={from}")],
            reason: format!("An export makes it {to}, because {reason}."),
            is_lossless_watchdog: false,
        });
    missing.chain(rounded).collect()
}

/// Returns each gap once, with the accounts that have it.
pub(super) fn by_gap(accounts: &[Account]) -> Vec<(&Gap, Vec<&Account>)> {
    let mut grouped = Vec::<(&Gap, Vec<&Account>)>::new();
    for account in accounts {
        for gap in &account.gaps {
            match grouped.iter_mut().find(|(known, _)| *known == gap) {
                Some((_, sharing)) => sharing.push(account),
                None => grouped.push((gap, vec![account])),
            }
        }
    }
    grouped
}

/// A [`Fate`] with its gaps.
struct Outcome(Fate, Vec<Gap>);

const ASSUMED: Outcome = Outcome(Fate::Assumed, Vec::new());
const UNUSED: Outcome = Outcome(Fate::Unused, Vec::new());

fn written(formats: &'static [Format]) -> Outcome {
    Outcome(Fate::Written(formats), Vec::new())
}

fn unknown() -> Outcome {
    Outcome(Fate::Unknown, Vec::new()).but(ALL, "The export does not know this setting.")
}

/// Returns the outcome of a setting that no format carries. Whoever exports any format is told.
fn missing(reason: &str) -> Outcome {
    written(&[]).but(ALL, reason)
}

/// Returns the outcome of a setting that no format carries, but that hardware has anyway if it `is_usual`.
fn missing_unless(is_usual: bool, reason: &str) -> Outcome {
    if is_usual { ASSUMED } else { missing(reason) }
}

impl Outcome {
    fn but(mut self, formats: &'static [Format], reason: &str) -> Self {
        self.1.push(Gap { formats, reason: reason.to_owned() });
        self
    }

    fn but_if(self, applies: bool, formats: &'static [Format], reason: &str) -> Self {
        if applies { self.but(formats, reason) } else { self }
    }

    fn only_if(self, is_in_force: bool) -> Self {
        if is_in_force { self } else { UNUSED }
    }
}

/// What the outcomes depend on.
struct Facts<'a> {
    fabric: &'a Fabric,
    settings: &'a Settings,
    data_priorities: PrioritySet,
    /// How many priorities in use share a link by their weights.
    weighted: usize,
    has_pfc: bool,
    has_jobs: bool,
    /// Whether there is traffic that NCCL would not carry.
    has_other_traffic: bool,
}

/// Returns the account of the scheme, of each of its parameters, of the links and of every setting.
pub fn accounts(experiment: &Experiment, label: &str) -> Vec<Account> {
    let fabric = &experiment.fabric;
    let (settings, jobs) = (&fabric.settings, classes::jobs(fabric).count());
    let facts = Facts {
        fabric,
        settings,
        data_priorities: classes::of_data(experiment),
        weighted: classes::weighted(experiment).len(),
        has_pfc: !settings.priorities.lossless.is_empty(),
        has_jobs: jobs > 0,
        has_other_traffic: jobs < fabric.loads.len()
            || !fabric.topology.storage_hosts().is_empty()
            || !experiment.flows.is_empty(),
    };
    let mut accounts = Vec::new();
    let mut add = |key: &str, value: String, is_default, Outcome(fate, gaps)| {
        accounts.push(Account { key: key.to_owned(), value, is_default, fate, gaps });
    };

    let scheme = &fabric.scheme;
    add("scheme", scheme.name().to_owned(), false, facts.scheme());
    let parameters = |scheme: &AnyScheme| {
        let tree =
            scheme.write_parameters(serde_json::value::Serializer).expect("it is plain data");
        leaves(&tree)
    };
    let usual = parameters(&scheme.with_defaults());
    for leaf in parameters(scheme) {
        let (key, outcome) = (format!("scheme.{label}.{}", leaf.0), facts.parameter(&leaf.0));
        add(&key, leaf.1.clone(), usual.contains(&leaf), outcome);
    }
    let rates = fabric.topology.switch_port_rates();
    add("topology.rate", rates.iter().join(", "), false, facts.rates());
    let losses = fabric.topology.cables().map(|cable| cable.loss).filter(|&loss| loss > 0.0);
    if let Some(loss) = losses.reduce(f64::max) {
        let reason =
            "No file makes a link lose packets, so the fabric will lose only what its cables do.";
        add("topology.loss", loss.to_string(), false, missing(reason));
    }
    for (key, value, outcome) in choices_of_jobs(fabric) {
        add(key, value, false, outcome);
    }

    let of =
        |settings: &Settings| leaves(&serde_json::to_value(settings).expect("it is plain data"));
    let usual = of(&Settings::default());
    let mut given = of(settings);
    for table in settings.switch.own_tables() {
        given.retain(|leaf| !leaf.0.starts_with(&format!("{}.", table.key())));
    }
    for (table, switches) in own_tables(fabric) {
        let settings = &fabric.settings_like(switches[0]);
        let own = leaves(&serde_json::to_value(table.settings).expect("it is plain data"));
        for (name, value) in own.into_iter().filter(|leaf| leaf.1 != "none") {
            let outcome = Facts { settings, ..facts }.switch(&name).unwrap_or_else(unknown);
            add(&format!("{}.{name}", table.key()), value, false, outcome);
        }
    }
    for leaf in given {
        let outcome = facts.setting(&leaf.0).unwrap_or_else(unknown);
        add(&leaf.0, leaf.1.clone(), usual.contains(&leaf), outcome);
    }
    accounts
}

/// Returns each key by which `[[training]]` tables overrule NCCL's tuner, with its values and its outcome.
fn choices_of_jobs(fabric: &Fabric) -> Vec<(&'static str, String, Outcome)> {
    if fabric.settings.nccl.schedule != CollectiveSchedule::Nccl {
        return Vec::new();
    }
    let priorities = classes::jobs(fabric).map(|job| job.priority).unique();
    let exported =
        BTreeMap::from_iter(priorities.map(|it| (it, nccl::with_choices_of_jobs(fabric, it))));
    // Each gives a call's value, if it has one, and whether the variables make NCCL choose that.
    type Choice = fn(&Call, &NcclSettings) -> Option<(String, bool)>;
    let choices: [(&str, Choice); 3] = [
        ("training.algorithm", |call, variables| {
            let algorithm = call.algorithm?;
            let is_forced = match call.operation {
                Operation::AllReduce => {
                    nccl::of_nccl(algorithm).is_some_and(|it| variables.algo == Some(it))
                }
                _ => matches!(algorithm, Algorithm::Ring | Algorithm::Direct),
            };
            Some((algorithm.to_string(), is_forced))
        }),
        ("training.channels", |call, variables| {
            let count = call.channels?;
            Some((
                count.to_string(),
                [variables.min_nchannels, variables.max_nchannels] == [count; 2],
            ))
        }),
        ("training.chunk", |call, _| Some((call.chunk?.to_string(), false))),
    ];
    let account = |(key, choice): (&'static str, Choice)| {
        let calls = nccl::training_calls(fabric);
        let found =
            Vec::from_iter(calls.filter_map(|(priority, call)| choice(call, &exported[&priority])));
        let reason = "NCCL's variables cannot choose this, or not for only some jobs of a priority, so its tuner will.";
        let outcome = if found.iter().all(|it| it.1) { written(&[Nccl]) } else { missing(reason) };
        (!found.is_empty())
            .then(|| (key, found.iter().map(|it| &it.0).unique().join(", "), outcome))
    };
    choices.into_iter().filter_map(account).collect()
}

/// Returns the dotted key and the value of everything in `tree` that is not a table.
fn leaves(tree: &Json) -> Vec<(String, String)> {
    let mut all = Vec::new();
    for (key, value) in tree.as_object().into_iter().flatten() {
        match value {
            Json::Object(_) => {
                all.extend(
                    leaves(value).into_iter().map(|(rest, it)| (format!("{key}.{rest}"), it)),
                );
            }
            Json::Null => all.push((key.clone(), "none".to_owned())),
            Json::String(text) => all.push((key.clone(), text.clone())),
            _ => all.push((key.clone(), value.to_string())),
        }
    }
    all
}

impl Facts<'_> {
    fn scheme(&self) -> Outcome {
        let scheme = &self.fabric.scheme;
        if nvidia::can_run(scheme) {
            return written(&[Mlxconfig]);
        }
        let instead = match (self.fabric.needs.marking, nvidia::dcqcn_of(scheme)) {
            (_, Some(_)) => "DCQCN with these parameters, but with no window",
            (Some(_), None) => "their own DCQCN, on ECN thresholds that were not chosen for it",
            (None, None) => "DCQCN with no ECN marks to act on, which leaves only PFC",
        };
        missing(&format!(
            "No `mlxconfig` setting makes a NIC run {}, which needs {}. With these files alone, \
             NVIDIA's NICs will run {instead}. The simulated results do not apply to that.",
            scheme.name(),
            scheme.hardware().needs,
        ))
    }

    fn parameter(&self, key: &str) -> Outcome {
        let Some(dcqcn) = nvidia::dcqcn_of(&self.fabric.scheme) else {
            return missing("`mlxconfig` has no names for these parameters.");
        };
        if nvidia::parameters(dcqcn).iter().any(|parameter| parameter.key == key) {
            return written(&[Mlxconfig]);
        }
        missing_unless(dcqcn.sends_cnps, "A NIC's DCQCN always learns of marks from CNPs.")
    }

    fn rates(&self) -> Outcome {
        let rates = self.fabric.topology.switch_port_rates();
        let is_odd_for_sonic =
            |&rate: &Rate| ports::megabits(rate) > 1_600_000 || rate.as_bps() % 1e6 != 0.0;
        written(SWITCHES)
            .but_if(
                rates.iter().any(is_odd_for_sonic),
                &[Sonic],
                "SONiC's speeds are whole Mb/s, up to 1.6 Tb/s. Others are written as the nearest Mb/s.",
            )
            .but_if(
                rates.iter().any(|&rate| nvue::speed_name(rate).is_none()),
                &[Nvue],
                "NVUE has only Ethernet's speeds up to 800G. Ports of any other speed are given none.",
            )
    }

    fn setting(&self, key: &str) -> Option<Outcome> {
        if matches!(
            key,
            "engine" | "coverage" | "span" | "max_exact_work" | "fluid_steps" | "until"
        ) {
            return Some(UNUSED);
        }
        let (table, rest) = key.split_once('.')?;
        let pfc = &self.settings.pfc;
        Some(match (table, rest) {
            ("switch", _) => return self.switch(rest),
            ("routing", _) => return self.routing(rest),
            ("watchdog", _) => return self.watchdog(rest).map(|it| it.only_if(self.has_pfc)),
            ("nic", _) => return self.nic(rest),
            ("nccl", _) => return self.nccl(rest),
            ("packet", "payload") => written(FABRIC),
            ("packet", "header" | "timestamp" | "gap" | "ack" | "cnp" | "pause" | "clock_tick") => {
                ASSUMED
            }
            ("priorities", "lossless") => written(FABRIC).but_if(
                self.settings.priorities.lossless.iter().count() > 1,
                &[Nvue],
                "Cumulus Linux documents only one lossless priority group, so it may pause these \
                 priorities together. They were simulated apart.",
            ),
            ("priorities", "strict" | "weights") => written(FABRIC),
            ("pfc", "quanta") => missing_unless(
                pfc.quanta == u16::MAX,
                "No format sets how long a pause frame holds a link. Expect the longest, 65535 quanta.",
            )
            .only_if(self.has_pfc),
            ("pfc", "expires" | "reaction") => ASSUMED.only_if(self.has_pfc),
            ("cbfc", "enabled" | "credits" | "credit_size" | "packet_overhead" | "update_spacing" | "sync_period") => {
                missing("No format turns on credit-based flow control, so these files configure PFC, which was not simulated.")
                    .only_if(self.settings.uses_cbfc())
            }
            ("telemetry", "header" | "sent_unit" | "queue_unit") => {
                missing("No format turns on in-band telemetry.").only_if(self.fabric.needs.telemetry)
            }
            ("dependencies", "out_of_band_delay" | "receiver_learns") => ASSUMED,
            ("records", _) => UNUSED,
            _ => return None,
        })
    }

    fn switch(&self, key: &str) -> Option<Outcome> {
        if let Some(rest) = key.strip_prefix("trimming.") {
            return self.trimming(rest).map(|it| it.only_if(self.settings.switch.trimming.enabled));
        }
        let switch = &self.settings.switch;
        Some(match key {
            "fast_cnp.enabled" | "fast_cnp.interval" | "fast_cnp.delay" | "fast_cnp.receivers_too" => {
                missing("No format makes a switch send CNPs, so only receivers will, and later.")
                    .only_if(self.fabric.fast_cnp_interval().is_some())
            }
            "preset" => ASSUMED.but_if(
                !is_spectrum(switch),
                &[Nvue],
                "Cumulus Linux runs only on Spectrum chips, which round ECN thresholds up to 64 cells, \
                 and none was simulated. `--set switch.preset=spectrum-4` names one.",
            ),
"leaf" | "spine" | "core" => UNUSED,
            "capacity" | "latency" | "slices" | "cell" | "xon_offset_counts" => ASSUMED,
            "buffer" => ASSUMED.but_if(
                !self.has_pfc && self.settings.routing.balance == Balance::AdaptivePacket,
                &[Nvue],
                "Adaptive routing needs a RoCE mode, and the lossy one keeps half of the buffer for \
                 priority 3 and half for the others. One pool was simulated.",
            ),
            "queue_limit" if features::pausing_queue_limit(self.settings).is_some() => {
                missing(features::REAL_QUEUE_LIMIT)
            }
            "queue_limit" => {
                written(&[Sonic]).but(&[Nvue], NO_DEPTH).only_if(switch.queue_limit.is_some())
            }
            "lossy_alpha" => written(SWITCHES).but_if(
                switch.trimming.enabled || (switch.queue_limit.is_some() && !self.has_pfc),
                &[Sonic],
                "A SONiC queue has one threshold, so one that trims or has a limit has only that depth.",
            ),
            _ if key.starts_with("ecn.") && matches!(key.rsplit('.').next(), Some("enabled" | "kmin" | "kmax" | "pmax")) => {
                written(SWITCHES).only_if(self.fabric.needs.marking.is_some())
            }
            _ => self.pfc_threshold(key)?.only_if(self.has_pfc),
        })
    }

    fn pfc_threshold(&self, key: &str) -> Option<Outcome> {
        const OWN_BUFFER: &str = "A Spectrum sizes each port's own buffer and its XON threshold \
            from the cable's length, and NVIDIA advises against overriding that. Compare `nv show \
            interface swp1 qos pfc` with these values.";
        let switch = &self.settings.switch;
        let is_static = switch.xoff.is_some();
        let sizes_own_buffer = is_static || switch.headroom != Headroom::Auto;
        let is_cut = sizes_own_buffer && !is_static && switch.xon_offset > nvue::USUAL_THRESHOLD;
        let cut = format!(
            "NVUE's XON threshold cannot be more than the XOFF threshold of the port's own buffer, so \
             it is written as {} B. A port resumes sooner than it was simulated to.",
            nvue::USUAL_THRESHOLD.0
        );
        Some(match key {
            "alpha" => written(SWITCHES).only_if(!is_static),
            "alpha_scales_with_rate" => written(&[Sonic])
                .but(
                    &[Nvue],
                    "NVUE has one alpha for all ports, so each gets `switch.alpha` itself.",
                )
                .only_if(!is_static && self.fabric.scaled_alphas().is_some()),
            "xoff" => written(SWITCHES)
                .but(
                    &[Nvue],
                    "NVUE's static threshold is in a buffer of the port's own, which must fit the \
                     chip. In the simulation, ports shared that memory.",
                )
                .only_if(is_static),
            "headroom" if sizes_own_buffer => written(SWITCHES),
            "xon_offset" if is_spectrum(switch) => match sizes_own_buffer {
                true if is_cut => written(&[]).but(&[Nvue], &cut),
                true => written(&[Nvue]),
                false => written(&[]).but(&[Nvue], OWN_BUFFER),
            }
            .but(
                &[Sonic],
                "NVIDIA's driver has no XON offset, so a port resumes by its profile's `xon`.",
            ),
            "xon_offset" if is_cut => written(&[Sonic]).but(&[Nvue], &cut),
            "xon_offset" if sizes_own_buffer => written(SWITCHES),
            "reserve" if is_static => written(SWITCHES),
            "headroom" | "reserve" | "xon_offset" => written(&[Sonic]).but(&[Nvue], OWN_BUFFER),
            "shared_headroom" => written(&[Sonic])
                .but(
                    &[Nvue],
                    "NVUE cannot be given the pool's size, so each port has its own headroom.",
                )
                .only_if(switch.shared_headroom.is_some()),
            _ => return None,
        })
    }

    fn trimming(&self, key: &str) -> Option<Outcome> {
        let trimming = &self.settings.switch.trimming;
        let depth = || written(&[Sonic]).but(&[Nvue], NO_DEPTH);
        Some(match key {
            "enabled" => written(SWITCHES).but(
                ALL,
                "No `mlxconfig` setting that we know makes a NIC answer a trimmed packet. It needs a \
                 transport such as Ultra Ethernet's or MRC.",
            ),
            "size" | "priority" => written(SWITCHES),
            "threshold" => depth().only_if(trimming.threshold.is_some()),
            "threshold_bdps" | "base_rtt" => depth().only_if(trimming.threshold.is_none()),
            "last_hop_factor" => depth(),
            "queue_limit" => depth().only_if(trimming.queue_limit.is_some()),
            "selection" => missing_unless(
                trimming.selection == TrimSelection::Arriving,
                "A real switch always trims the packet that has just arrived.",
            ),
            "link_share" => written(FABRIC)
                .but_if(
                    self.weighted > 1,
                    FABRIC,
                    "A scheduler has only fixed weights, so trimmed packets get more than this share \
                     unless every other priority is busy. The other weights become whole percentages.",
                )
                .only_if(!self.settings.priorities.strict.contains(trimming.priority)),
            _ => return None,
        })
    }

    fn routing(&self, key: &str) -> Option<Outcome> {
        const ECMP: &str = "so switches will keep each QP on one path by its hash";
        let balance = self.settings.routing.balance;
        let not_here =
            || missing(&format!("Neither SONiC's tables nor NVUE can choose this, {ECMP}."));
        Some(match key {
            "balance" => match balance {
                Balance::Ecmp => ASSUMED,
                Balance::AdaptivePacket => written(&[Nvue, Mlxconfig, Nccl])
                    .but(&[Sonic], &format!("SONiC's tables have no adaptive routing, {ECMP}."))
                    .but_if(
                        (self.fabric.topology.switch_port_rates().into_iter())
                            .any(|rate| ![200_000, 400_000].contains(&ports::megabits(rate))),
                        &[Nvue],
                        "NVIDIA supports adaptive routing only on Spectrum-4's ports of 200 and \
                         400 Gb/s, and this fabric has ports of another speed.",
                    ),
                Balance::Flowlet | Balance::AdaptiveFlowlet | Balance::Spray => not_here(),
            },
            "flowlet_gap" | "flowlet_entries" => not_here().only_if(balance.has_flowlets()),
            "hash" | "reconvergence" => ASSUMED,
            "adaptive.sampling_period"
            | "adaptive.bands"
            | "adaptive.full_queue"
            | "adaptive.load_weight" => ASSUMED.only_if(balance.is_adaptive()),
            _ => return None,
        })
    }

    fn watchdog(&self, key: &str) -> Option<Outcome> {
        let watchdog = &self.settings.watchdog;
        let drops = watchdog.is_timed();
        Some(match key {
            "action" | "bound" if watchdog.is_lossless() => missing(&format!(
                "No switch has the lossless watchdog. The files turn on the usual one, which drops a \
                 queue's packets after a pause of {time}. A run in which the watchdog never acted is not \
                 affected. Otherwise, simulate it with `--set watchdog.action=drop --set \
                 watchdog.detection_time={time}`.",
                time = sonic::USUAL_WATCHDOG_TIME
            )),
            "action" if watchdog.action == WatchdogAction::Forward => written(&[Sonic])
                .but(&[Nvue], "These commands turn on the watchdog of Cumulus Linux, which drops."),
            "action" => written(SWITCHES),
            "bound" => ASSUMED.but_if(
                drops && watchdog.detection() > watchdog.bound,
                SWITCHES,
                "A real watchdog acts later than this, so a pause can last longer than the bound.",
            ),
            "detection_time" => written(SWITCHES).only_if(drops),
            "restoration_time" => written(&[Sonic])
                .but(&[Nvue], "NVUE has no setting for when a flushed queue is used again.")
                .only_if(drops),
            _ => return None,
        })
    }

    fn nic(&self, key: &str) -> Option<Outcome> {
        const BY_APPLICATION: &str = "An application chooses this for its own QPs, and only NCCL's \
            choice is written. Set it in the software of the other loads too.";
        let (nic, usual) = (&self.settings.nic, Settings::default().nic);
        let sprays = nic.path_selection != PathSelection::Fixed;
        Some(match key {
            "qps" if nic.qps == QpCount::PerMessage => {
                missing("Real applications keep their QPs, and NCCL is given one for each connection.")
            }
            "qps" => written(&[Nccl])
                .but_if(self.has_other_traffic && nic.qps != usual.qps, ALL, BY_APPLICATION)
                .but_if(
                    nccl::qps_per_port(self.fabric) > nccl::MAX_QPS,
                    &[Nccl],
                    "NCCL has at most 128 QPs for each connection and port, so it is given 128.",
                ),
            "rto" => missing_unless(!self.has_other_traffic || nic.rto == usual.rto, BY_APPLICATION),
            "timeout_action" => missing_unless(
                nic.timeout_action == TimeoutAction::Resend,
                "A RoCE NIC sends no loss probes. It resends everything when its timer expires.",
            ),
            "cnp_priority" => written(&[Mlxconfig]),
            "ack_priority" => missing_unless(
                nic.ack_priority.is_none_or(|it| PrioritySet::only(it) == self.data_priorities),
                "A RoCE NIC sends ACKs on the priority of their data.",
            ),
            "recovery" if nic.recovery == Recovery::GoBackN => ASSUMED,
            "recovery" => written(&[Mlxconfig]).but(
                &[Mlxconfig],
                "Only recent NICs have RDMA_SELECTIVE_REPEAT_EN, and operators report that some also \
                 need `selective_repeat_forced_en` in the register ROCE_ACCL. Check that it acts.",
            ),
            "reorder_window" => ASSUMED.only_if(nic.recovery == Recovery::SelectiveRepeat),
            "path_selection" | "entropy_values" | "sprays_over_planes" if sprays => {
                missing("No `mlxconfig` setting that we know makes a NIC spray a QP's packets.")
            }
            "entropy_values" | "sprays_over_planes" => UNUSED,
            "path_selection" | "send_latency" | "receive_latency" | "reaction" | "ack_every"
            | "cnp_interval_scope" | "acks_ignore_pause" | "repace" | "window_counts" | "base_rtt"
            | "base_rtt_counts" | "base_rtt_per_qp" | "give_up_after" | "waits_while_answered" | "receive_buffer"
            | "slow_receivers" | "efficiency" => ASSUMED,
            _ => return None,
        })
    }

    fn nccl(&self, key: &str) -> Option<Outcome> {
        let follows_nccl = self.settings.nccl.schedule == CollectiveSchedule::Nccl;
        Some(match key {
            "schedule" => missing_unless(
                follows_nccl,
                "The collectives were not simulated as NCCL runs them, and no variable changes that. \
                 NCCL is given its default timeout and retries, in place of the simulated timers.",
            )
            .only_if(self.has_jobs),
            "channel_rules" => missing_unless(
                self.settings.nccl.channel_rules == ChannelRules::Nccl,
                "NCCL counts its channels by its own rules.",
            )
            .only_if(self.has_jobs && follows_nccl),
            "tuner_rules" => missing_unless(
                self.settings.nccl.tuner_rules == TunerRules::Nccl,
                "NCCL chooses algorithms and protocols by its own figures.",
            )
            .only_if(self.has_jobs && follows_nccl),
            "pxn_disable" => written(&[Nccl]),
            "algo" | "proto" | "min_nchannels" | "max_nchannels" | "buffsize" | "ll_buffsize"
            | "ll128_buffsize" | "p2p_net_chunksize" | "nchannels_per_net_peer"
            | "ib_qps_per_connection" | "ib_split_data_on_qps" | "ib_fifo_priority" | "rto"
            | "ib_retry_cnt" | "nvls_enable" => {
                written(&[Nccl]).only_if(follows_nccl)
            }
            "start_latency" | "network_step_latency" | "scale_up_step_latency" | "wire_latency"
            | "ll_start_latency" | "ll128_start_latency" | "simple_start_latency"
            | "ll_network_step_latency" | "ll128_network_step_latency" | "simple_network_step_latency"
            | "collapse_in_domain" => ASSUMED.only_if(self.has_jobs),
            _ => return None,
        })
    }
}
