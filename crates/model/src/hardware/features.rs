//! What the settings of a fabric need beyond standard RoCEv2 hardware.
//!
//! The [`LOSSLESS_WATCHDOG`] and the [`pausing_queue_limit`] are not in [`ALL`]. Neither changes anything
//! unless it acts, and a verdict says so whenever one has.

use super::{Availability, Evidence, Need, NicFamily};
use crate::ids::PrioritySet;
use crate::settings::{Balance, PathSelection, Recovery, Settings, TimeoutAction};
use crate::units::Bytes;

/// The need of `routing.balance = "flowlet"` and `"adaptive-flowlet"`.
pub const FLOWLETS: Need = Need {
    needs: "switches that balance flowlets",
    availability: Availability::Special,
    products: "Broadcom's Tomahawk 5 has dynamic load balancing (DLB), and SAI has an interface \
               for it.",
    source: "Juniper's documentation of `egress-quantization`, and SAI's `saiars.h`",
    evidence: Evidence::Vendor,
    nics: NicFamily::ALL,
};

/// The need of `routing.balance = "spray"` and `"adaptive-packet"`.
pub const ROUTING_BY_PACKET: Need = Need {
    needs: "switches that route each packet",
    availability: Availability::Special,
    products: "Spectrum-4 routes each packet adaptively, but only on ports of 200 and 400 Gb/s. SAI \
               also defines a random choice for each packet.",
    source: "NVIDIA, Cumulus Linux 5.18 documentation on adaptive routing, and SAI's `saiars.h`",
    evidence: Evidence::Vendor,
    nics: NicFamily::ALL,
};

/// The need of `nic.recovery = "selective-repeat"`.
pub const SELECTIVE_REPEAT: Need = Need {
    needs: "NICs with selective repeat",
    availability: Availability::Special,
    products: "Recent ConnectX NICs have it as an option, and so do AMD's Pollara 400 and \
               Broadcom's Thor Ultra. They may keep fewer early packets than the model does.",
    source: "operators' reports of `selective_repeat_forced_en` in the register ROCE_ACCL, and \
             press reports of both launches in 2025",
    evidence: Evidence::SecondHand,
    nics: &[NicFamily::ConnectX, NicFamily::UltraEthernet],
};

/// The need of every `nic.path_selection` but `"fixed"`.
pub const SPRAYING_BY_NICS: Need = Need {
    needs: "NICs that spray packets",
    availability: Availability::Special,
    products: "ConnectX-8, Pollara 400 and Thor Ultra spray over entropy values when they run MRC.",
    source: "a summary of the MRC paper, arXiv 2605.04333",
    evidence: Evidence::SecondHand,
    nics: &[NicFamily::UltraEthernet],
};

/// The need of `switch.trimming.enabled`.
pub const TRIMMING: Need = Need {
    needs: "packet trimming in switches and NICs",
    availability: Availability::Special,
    products: "Spectrum-4 and later switches trim packets. NICs that run MRC are reported to \
               answer a trimmed packet.",
    source: "NVIDIA, Cumulus Linux 5.14 documentation, \"Packet Trimming\", and a summary of arXiv \
             2605.04333",
    evidence: Evidence::SecondHand,
    nics: &[NicFamily::UltraEthernet],
};

/// The need of `switch.fast_cnp.enabled`.
pub const FAST_CNP: Need = Need {
    needs: "switches that send CNPs",
    availability: Availability::Special,
    products: "Some of Huawei's CloudEngine switches and of Asterfusion's have fast CNP, for \
               ordinary RoCEv2 NICs. We do not know their intervals or delays.",
    source: "Huawei's CloudEngine V200R005C00 guide, \"Enabling the Fast CNP Function\", and \
             Asterfusion's white paper on fast CNP",
    evidence: Evidence::Vendor,
    nics: NicFamily::ALL,
};

/// The need of `cbfc.enabled`.
pub const CBFC: Need = Need {
    needs: "credit-based flow control in switches and NICs",
    availability: Availability::NotOnSale,
    products: "Broadcom's Tomahawk Ultra has it, for scale-up fabrics. It is optional in Ultra \
               Ethernet, and we could not confirm that any NIC ships with it.",
    source: "press reports of Tomahawk Ultra's launch in July 2025, and SAI's proposal for CBFC",
    evidence: Evidence::Unconfirmed,
    nics: &[],
};

/// The need of a `nic.ack_priority` that is not the priority of the data.
pub const ACK_PRIORITY: Need = Need {
    needs: "NICs that give ACKs a priority of their own",
    availability: Availability::Special,
    products: "Ultra Ethernet's transport has a traffic class for control packets. We know of no \
               setting that makes a RoCEv2 NIC send ACKs on another priority than their data.",
    source: "the defaults of the Ultra Ethernet Consortium's simulator, htsim",
    evidence: Evidence::SecondHand,
    nics: &[NicFamily::UltraEthernet],
};

/// The need of `nic.timeout_action = "probe"`.
pub const LOSS_PROBES: Need = Need {
    needs: "NICs that send loss probes",
    availability: Availability::Special,
    products: "Ultra Ethernet's transport has a probe that asks the receiver what has arrived. A \
               RoCEv2 NIC has none, and resends everything when its timer expires.",
    source: "the Ultra Ethernet specification 1.0, from memory",
    evidence: Evidence::SecondHand,
    nics: &[NicFamily::UltraEthernet],
};

/// The need of a run in which the lossless watchdog acted.
pub const LOSSLESS_WATCHDOG: Need = Need {
    needs: "switches with a lossless watchdog",
    availability: Availability::NotOnSale,
    products: "We found no switch whose PFC watchdog ends a long pause without dropping packets.",
    source: "the published design of SONiC's PFC watchdog",
    evidence: Evidence::NoneFound,
    nics: NicFamily::ALL,
};

/// Every need of a setting, with the settings that have it.
pub const ALL: [(&str, Need); 9] = [
    ("`routing.balance` is `flowlet` or `adaptive-flowlet`", FLOWLETS),
    ("`routing.balance` is `spray` or `adaptive-packet`", ROUTING_BY_PACKET),
    ("`nic.recovery` is `selective-repeat`", SELECTIVE_REPEAT),
    ("`nic.path_selection` is not `fixed`", SPRAYING_BY_NICS),
    ("`switch.trimming.enabled` is true", TRIMMING),
    ("`switch.fast_cnp.enabled` is true, and the scheme uses CNPs", FAST_CNP),
    ("`cbfc.enabled` is true", CBFC),
    ("`nic.ack_priority` is set, unless to the only lossless priority", ACK_PRIORITY),
    ("`nic.timeout_action` is `probe`", LOSS_PROBES),
];

/// What a real switch does in place of the [`pausing_queue_limit`], and what follows for an export.
pub const REAL_QUEUE_LIMIT: &str = "A real switch drops a lossless packet whose egress queue is at its limit, where the model \
     pauses the sender. So no limit is written, and queues can grow deeper than they were \
     simulated. `--set switch.queue_limit=none` shows what that changes.";

/// Returns the depth at which a lossless egress queue pauses its senders, if the `settings` have one.
/// No switch on sale does that.
pub fn pausing_queue_limit(settings: &Settings) -> Option<Bytes> {
    settings.switch.queue_limit.filter(|_| !settings.priorities.lossless.is_empty())
}

/// Returns what these `settings` need beyond standard RoCEv2 hardware.
pub fn of(settings: &Settings) -> Vec<Need> {
    let balancing = match settings.routing.balance {
        Balance::Ecmp => None,
        Balance::Flowlet | Balance::AdaptiveFlowlet => Some(FLOWLETS),
        Balance::Spray | Balance::AdaptivePacket => Some(ROUTING_BY_PACKET),
    };
    let is_apart = |priority| PrioritySet::only(priority) != settings.priorities.lossless;
    let needs = [
        balancing,
        (settings.nic.recovery == Recovery::SelectiveRepeat).then_some(SELECTIVE_REPEAT),
        (settings.nic.path_selection != PathSelection::Fixed).then_some(SPRAYING_BY_NICS),
        settings.switch.trimming.enabled.then_some(TRIMMING),
        settings.switch.fast_cnp.enabled.then_some(FAST_CNP),
        settings.uses_cbfc().then_some(CBFC),
        settings.nic.ack_priority.is_some_and(is_apart).then_some(ACK_PRIORITY),
        (settings.nic.timeout_action == TimeoutAction::Probe).then_some(LOSS_PROBES),
    ];
    needs.into_iter().flatten().collect()
}
