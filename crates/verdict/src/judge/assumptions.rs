//! What a verdict takes for granted. It follows from each scheme's own description and needs, and
//! from the settings, so a new scheme needs no change here.

use fabric_measure::buffer_sentences;
use fabric_measure::phrases::listed;
use fabric_measure::text::first_sentence;
use fabric_measure::units::{Bytes, Nanos};
use fabric_model::Fabric;
use fabric_model::hardware::{Availability, features};
use fabric_model::settings::{
    Balance, CnpScope, PathSelection, Recovery, Settings, WatchdogAction,
};
use fabric_model::topology::ScaleUp;
use fabric_model::units::Duration;

const NOT_MODELLED: &str = "The bandwidth of a host's memory and PCIe, and its CPUs, are not \
                            modelled, so a NIC can send and receive at line rate.";

/// For these labels and what each was given.
pub fn assumptions(variants: &[(&str, &Fabric)]) -> Vec<String> {
    let schemes = variants.iter().map(|(label, fabric)| of_scheme(label, fabric));
    let not_modelled = variants.first().map(|(_, fabric)| match pcie_limit(fabric) {
        Some(limit) => format!("{limit} A host's memory and CPUs are not modelled."),
        None => NOT_MODELLED.to_owned(),
    });
    schemes.chain(merged(variants, of_settings)).chain(not_modelled).collect()
}

/// The few of them that a buyer should hold against the order, in a short sentence each.
pub fn main_assumptions(variants: &[(&str, &Fabric)]) -> Vec<String> {
    merged(variants, |fabric| {
        let Settings { switch, nic, priorities, .. } = &fabric.settings;
        let [switch_latency, nic_latency] =
            [switch.latency, nic.send_latency + nic.receive_latency]
                .map(|latency| Nanos::from(latency.as_nanos()));
        let hosts = match pcie_limit(fabric) {
            Some(limit) => format!("{limit} Hosts' CPUs and memory"),
            None => "Hosts' CPUs, memory and PCIe".to_owned(),
        };
        let latencies = format!(
            "Each switch adds {switch_latency}, and the two NICs add {nic_latency}. {hosts} are not modelled."
        );
        let of_tiers = switch
            .own_tables()
            .filter_map(|it| Some(format!("{} ({})", it.settings.preset.as_ref()?, it.name)));
        let chip = listed(switch.preset.iter().cloned().chain(of_tiers)).map(|preset| {
            format!("Switches resemble the {preset}, whose figures are not from a data sheet.")
        });
        let flow_control = match priorities.lossless.is_empty() {
            true if switch.trimming.enabled => "PFC is off, and full queues trim packets.".into(),
            true => "PFC is off, and full queues drop packets.".to_owned(),
            false => watchdog(&fabric.settings),
        };
        let load = "The real load is like the one that was tested.".to_owned();
        let routing = routing(&fabric.settings).to_owned();
        [load, routing, flow_control]
            .into_iter()
            .chain(cbfc(&fabric.settings))
            .chain(chip)
            .chain([latencies])
            .collect()
    })
}

fn pcie_limit(Fabric { topology, .. }: &Fabric) -> Option<String> {
    let rate = topology.hosts().find_map(|it| topology.pcie_limit(it))?;
    Some(format!("PCIe limits each GPU to {rate} in each direction."))
}

/// Gives each sentence once, and says for which variants it holds if not for all.
fn merged(variants: &[(&str, &Fabric)], sentences: fn(&Fabric) -> Vec<String>) -> Vec<String> {
    let mut lines = Vec::new();
    let settings: Vec<_> = variants.iter().map(|(_, fabric)| sentences(fabric)).collect();
    let mut said = Vec::new();
    for line in settings.iter().flatten() {
        if said.contains(&line) {
            continue;
        }
        said.push(line);
        let holders = variants.iter().zip(&settings).filter(|(_, lines)| lines.contains(line));
        let labels: Vec<_> = holders.map(|((label, _), _)| label).collect();
        lines.push(match listed(&labels).filter(|_| labels.len() < variants.len()) {
            Some(labels) => format!("{line} (For {labels} only.)"),
            None => line.clone(),
        });
    }
    lines
}

fn of_scheme(label: &str, fabric: &Fabric) -> String {
    let scheme = &fabric.scheme;
    let hardware = fabric.hardware();
    let availability = match hardware.availability {
        Availability::Standard => "which are standard",
        Availability::Special | Availability::OtherSwitches => "which only some products offer",
        Availability::NotOnSale => "which we did not find on sale",
    };
    let needs = listed(&hardware.needs).map(|needs| format!("It needs {needs}, {availability}."));
    let is_default = fabric_model::schemes::AnyScheme::all().contains(scheme);
    let sentences = [
        Some(format!("{label} = {}.", scheme.summary())),
        needs,
        hardware.chip_sentence("it"),
        (hardware.availability != Availability::Standard).then(|| hardware.sources.join(" ")),
        Some(fabric.ecn_in_force())
            .filter(|it| !it.is_empty())
            .map(|it| format!("ECN thresholds: {}.", fabric_model::describe_ecn(&it))),
        fabric.switches_without_ecn().map(|switches| format!("ECN is off on {switches}.")),
        (fabric.ack_interval > 1)
            .then(|| format!("One ACK covers up to {} packets.", fabric.ack_interval)),
        fast_cnp(fabric),
        cnp_scope(fabric).filter(|_| !fabric.settings.switch.fast_cnp.silences_receivers()),
        scheme.caveat().map(str::to_owned),
        (!is_default).then(|| "Its parameters are the scenario's own.".to_owned()),
    ];
    Vec::from_iter(sentences.into_iter().flatten()).join(" ")
}

fn fast_cnp(fabric: &Fabric) -> Option<String> {
    let settings = &fabric.settings.switch.fast_cnp;
    let [interval, delay] =
        [fabric.fast_cnp_interval()?, settings.delay].map(|it| Nanos::from(it.as_nanos()));
    let receivers = if settings.receivers_too { "send theirs too" } else { "answer no marks" };
    Some(format!(
        "A congested switch sends a CNP after {delay}, and at most one in {interval} to each QP. \
         Receivers {receivers}."
    ))
}

/// Says which CNPs are held an interval apart, if the scheme uses CNPs. Sources disagree on what
/// real NICs do, and an incast's result depends on it.
fn cnp_scope(fabric: &Fabric) -> Option<String> {
    let interval = Nanos::from(fabric.needs.cnp_interval?.as_nanos());
    let (scope, other, other_name) = match fabric.settings.nic.cnp_interval_scope {
        CnpScope::Qp => ("for each QP", "the whole port", "port"),
        CnpScope::Port => ("for all the QPs of a port together", "each QP", "qp"),
    };
    (interval != Nanos::from(0)).then(|| {
        format!(
            "A receiver sends at most one CNP in {interval} {scope}. Some NICs are reported to \
             count for {other}, which can change an incast; nic.cnp_interval_scope = \
             \"{other_name}\" shows that."
        )
    })
}

fn watchdog(settings: &Settings) -> String {
    let bound = Nanos::from(settings.watchdog.bound.as_nanos());
    match settings.watchdog.action {
        WatchdogAction::Lossless => format!(
            "A lossless watchdog releases any port that has been paused for nearly {bound}. No \
             switch on sale has it."
        ),
        action @ (WatchdogAction::Drop | WatchdogAction::Forward) => {
            let detection = Nanos::from(settings.watchdog.detection().as_nanos());
            let acts =
                if action == WatchdogAction::Drop { "flushes" } else { "ignores the pauses of" };
            let flushes = format!("A watchdog {acts} any queue that stays paused for {detection}");
            match settings.watchdog.detection_time {
                Some(_) => format!("{flushes}."),
                None => format!(
                    "{flushes}. Switches on sale wait 200 ms or more, which \
                     watchdog.detection_time = \"200ms\" shows."
                ),
            }
        }
        WatchdogAction::Off => "No watchdog runs, so a deadlock lasts for ever.".to_owned(),
    }
}

fn routing(settings: &Settings) -> &'static str {
    match settings.routing.balance {
        Balance::Ecmp if !settings.has_one_path_per_qp() => {
            "Switches hash each packet's entropy value to choose its path (ECMP)."
        }
        Balance::Ecmp => "A hash keeps each QP to one path (ECMP), so the seed matters.",
        Balance::Flowlet => "Switches can move a QP to another path between flowlets.",
        Balance::Spray => "Switches can spray packets over all paths.",
        Balance::AdaptiveFlowlet => {
            "Switches can move a QP to a less congested port between flowlets."
        }
        Balance::AdaptivePacket => "Switches can send each packet to a less congested port.",
    }
}

fn of_settings(fabric: &Fabric) -> Vec<String> {
    let settings = &fabric.settings;
    let readings = settings.routing.balance.is_adaptive().then(|| {
        format!(
            "Adaptive routing reads a switch's own ports every {}, in {} bands. Vendors do not \
             publish their thresholds, so ours are a guess.",
            settings.routing.sampling_period(),
            settings.routing.adaptive.bands
        )
    });
    let recovery = (settings.nic.recovery != Recovery::GoBackN)
        .then_some("NICs do selective repeat, and keep any number of packets that come early.");
    let lossy = (settings.priorities.lossless.is_empty() && !settings.switch.trimming.enabled)
        .then_some("No priority is lossless, so full queues drop instead of pausing.");
    let alphas = fabric.scaled_alphas().map(|alphas| format!("The buffer's alpha is {alphas}."));
    let limit =
        features::pausing_queue_limit(settings).map(|_| first_sentence(features::REAL_QUEUE_LIMIT));
    let others =
        [Some(routing(settings)), recovery, lossy, limit].into_iter().flatten().map(str::to_owned);
    let others = others
        .chain(scale_up(fabric))
        .chain(fabric_measure::collective_choices::assumptions(fabric))
        .chain(path_selection(fabric))
        .chain(trimming(fabric))
        .chain(cbfc(settings))
        .chain(readings)
        .chain(alphas)
        .chain(buffer_sentences(fabric));
    // Without a lossless priority nothing is ever paused, so the watchdog plays no part.
    let watchdog = (!settings.priorities.lossless.is_empty()).then(|| watchdog(settings));
    watchdog.into_iter().chain(chip(fabric)).chain([latencies(fabric)]).chain(others).collect()
}

fn scale_up(fabric: &Fabric) -> Option<String> {
    let ScaleUp { rate, latency, .. } = fabric.topology.scale_up()?;
    Some(format!(
        "Inside a scale-up domain, transfers share each GPU's {rate} equally and take {latency} to \
         cross, without packets or congestion control. They count in the times of operations, but \
         not in slowdown, throughput or fairness."
    ))
}

fn path_selection(fabric: &Fabric) -> Option<String> {
    let values = fabric.settings.nic.entropy_values;
    let reused = match fabric.needs.marking {
        Some(_) => "without an ECN mark",
        None => "at all, since no switch marks ECN",
    };
    match fabric.settings.nic.path_selection {
        PathSelection::Fixed => None,
        PathSelection::Oblivious => {
            Some(format!("NICs spray each QP's packets over {values} entropy values in turn."))
        }
        PathSelection::Reps => Some(format!(
            "NICs spray each QP's packets over {values} entropy values, and reuse those that come \
             back {reused} (REPS)."
        )),
        PathSelection::Mixed => Some(format!(
            "NICs spray each QP's packets over {values} entropy values, reuse those that come back \
             {reused}, and avoid congested ones for a while, as uet-htsim does by default."
        )),
    }
}

fn cbfc(settings: &Settings) -> Option<String> {
    let sentence =
        "Links use credits (CBFC) in place of PFC, and time without credit counts as paused.";
    settings.uses_cbfc().then(|| sentence.to_owned())
}

fn trimming(fabric: &Fabric) -> Option<String> {
    let thresholds = fabric.trimming_thresholds()?;
    let pfc = match fabric.settings.priorities.lossless.is_empty() {
        true => "PFC is off. ",
        false => "",
    };
    let shaper = match fabric.settings.strict_trimmed_priority() {
        Some(_) => {
            " Trimmed packets go first, but in a long burst a shaper holds them to half a link."
        }
        None => "",
    };
    Some(format!(
        "{pfc}Switches trim lossy data to {} when its queue passes {thresholds}, and NICs resend \
         it on a NACK.{shaper}",
        fabric.settings.switch.trimming.size
    ))
}

fn chip(fabric: &Fabric) -> Option<String> {
    let switch = &fabric.settings.switch;
    let preset = switch.preset.as_ref()?;
    Some(format!(
        "Switches are based on the preset {preset}, with a buffer of {}. No preset is from a data \
         sheet: some of their figures are from memory, and a chip whose latency is not published \
         takes the default. docs/hardware.md says how sure each figure is.",
        Bytes(switch.buffer.as_f64())
    ))
}

fn latencies(fabric: &Fabric) -> String {
    let (switch, nic) = (&fabric.settings.switch, &fabric.settings.nic);
    if switch.latency + fabric.latency().in_nics() == Duration::ZERO {
        return "Switches and NICs add no latency of their own, which is not true of any hardware."
            .to_owned();
    }
    let all = |it: &Settings| (it.switch.latency, it.nic.send_latency, it.nic.receive_latency);
    let origin = if all(&fabric.settings) == all(&Settings::default()) {
        " These are the defaults, which follow published figures for a Tomahawk 5 switch and a \
         ConnectX-5 NIC."
    } else {
        ""
    };
    format!(
        "Every packet takes a fixed {} to cross a switch, {} to leave a NIC and {} to enter \
         one.{origin}",
        switch.latency, nic.send_latency, nic.receive_latency
    )
}
