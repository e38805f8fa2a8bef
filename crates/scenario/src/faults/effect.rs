//! What a fault does, apart from where and when it strikes.

use fabric_model::fault::{FaultKind, MAX_SLOWDOWN, MIN_HOST_RATE};
use fabric_model::ids::{NodeId, PortId, Priority};
use fabric_model::invalid::{Invalid, require};
use fabric_model::topology::Topology;
use fabric_model::units::Rate;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// What a fault does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum Kind {
    /// The links between `a` and `b` are cut.
    LinkDown,
    /// The links between `a` and `b` run at `rate`.
    SlowLink,
    /// The links between `a` and `b` corrupt the share `ber` of their bits.
    BitErrors,
    /// `a` loses its links and everything that is not on its disk, then restarts.
    Crash,
    /// All of `a`'s links are cut. It keeps its state.
    Isolate,
    /// `a` stops forwarding and sending. Its ports still pause their peers as they fill.
    Freeze,
    /// `a` sends pause frames without end, on one `priority` or on all that are lossless.
    PauseStorm,
    /// The host `a` takes packets in no faster than `rate`.
    SlowReceiver,
    /// The host `a` gives its NIC data no faster than `rate`.
    SlowSender,
}

impl Kind {
    /// The fault of a whole node, unless this kind needs a link or a rate.
    pub fn of_node(self) -> Option<FaultKind> {
        match self {
            Self::LinkDown | Self::SlowLink | Self::BitErrors => None,
            Self::SlowReceiver | Self::SlowSender => None,
            Self::Crash => Some(FaultKind::Crash),
            Self::Isolate => Some(FaultKind::Isolate),
            Self::Freeze => Some(FaultKind::Freeze),
            Self::PauseStorm => Some(FaultKind::PauseStorm { priority: None }),
        }
    }

    /// Whether it slows a host down.
    pub fn slows_a_host(self) -> bool {
        matches!(self, Self::SlowReceiver | Self::SlowSender)
    }
}

/// A kind of fault, with the keys that say how bad it is.
#[derive(Clone, Copy)]
pub(super) struct Effect {
    pub kind: Kind,
    pub rate: Option<Rate>,
    pub ber: Option<f64>,
    pub priority: Option<Priority>,
}

impl Effect {
    /// Refuses a key that the kind needs and lacks, or has no use for.
    pub fn check(self) -> Result<(), Invalid> {
        let has_rate = self.kind == Kind::SlowLink || self.kind.slows_a_host();
        let keys = [
            (
                "rate",
                self.rate.is_some(),
                has_rate,
                "the kinds `slow_link`, `slow_receiver` and `slow_sender` need",
            ),
            (
                "ber",
                self.ber.is_some(),
                self.kind == Kind::BitErrors,
                "the kind `bit_errors` needs",
            ),
        ];
        let is_storm = self.kind == Kind::PauseStorm;
        require(
            is_storm || self.priority.is_none(),
            "priority",
            "left out, unless the kind is `pause_storm`",
        )?;
        for (key, is_given, is_needed, who) in keys {
            if is_given != is_needed {
                let problem = format!("{who} `{key}`, and no other kind takes it");
                let remedy = format!("{} `{key}`", if is_given { "remove" } else { "add" });
                return Err(Invalid::new(&[key, "kind"], problem, remedy));
            }
        }
        require(self.ber.is_none_or(|ber| (0.0..=1.0).contains(&ber)), "ber", "from 0 to 1")
    }

    /// Returns its fault on the link at `port` of `node` or, without a port, on the node itself.
    pub fn on_part(
        self,
        node: NodeId,
        port: Option<PortId>,
        topology: &Topology,
    ) -> Result<FaultKind, Invalid> {
        self.check()?;
        match (self.kind.of_node(), port) {
            _ if self.kind.slows_a_host() => Err(Invalid::new(
                &["kind"],
                "failure rates are those of links and switches, and this fault strikes a host",
                "give it in `[[faults]]`",
            )),
            (Some(kind), None) => Ok(kind),
            (None, Some(at)) => {
                self.on_links(node, topology.ports(node)[at.index()].peer, port, topology)
            }
            _ => Err(Invalid::new(
                &["of", "kind"],
                "this kind of fault cannot strike these parts",
                "give links `link_down`, `slow_link` or `bit_errors`, and switches any other kind",
            )),
        }
    }

    /// Returns its fault on the whole of `node`, unless it is a fault of links. It must have been checked.
    pub fn on_node(self, node: NodeId, topology: &Topology) -> Result<Option<FaultKind>, Invalid> {
        let Some(rate) = self.rate.filter(|_| self.kind.slows_a_host()) else {
            return Ok(match self.kind {
                Kind::PauseStorm => Some(FaultKind::PauseStorm { priority: self.priority }),
                kind => kind.of_node(),
            });
        };
        if !topology.is_host(node) {
            let problem =
                format!("only a host can be slow, and {} is a switch", topology.name(node));
            return Err(Invalid::new(&["a"], problem, "name a host, or use the kind `slow_link`"));
        }
        require(rate >= MIN_HOST_RATE, "rate", &format!("at least {MIN_HOST_RATE}"))?;
        let is_sender = self.kind == Kind::SlowSender;
        Ok(Some(if is_sender {
            FaultKind::SlowSender(rate)
        } else {
            FaultKind::SlowReceiver(rate)
        }))
    }

    /// Returns its fault on the links from `node` to `peer`, or only on the one at `port`.
    pub fn on_links(
        self,
        node: NodeId,
        peer: NodeId,
        port: Option<PortId>,
        topology: &Topology,
    ) -> Result<FaultKind, Invalid> {
        if let Some(ber) = self.ber {
            return Ok(FaultKind::BitErrors { peer, port, ber });
        }
        let Some(rate) = self.rate else { return Ok(FaultKind::LinkDown { peer, port }) };
        for (at, link) in topology.port_ids(node).zip(topology.ports(node)) {
            if link.peer == peer && port.is_none_or(|port| port == at) {
                let (own, least) = (link.cable.rate, link.cable.rate * (1.0 / MAX_SLOWDOWN));
                let range = format!("from {least} to {own}, which is the link's own");
                require((least..=own).contains(&rate), "rate", &range)?;
            }
        }
        Ok(FaultKind::SlowLink { peer, port, rate })
    }
}
