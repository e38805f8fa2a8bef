//! What SONiC's PFC watchdog does to a port, which depends on the switch's chip.
//!
//! SONiC chooses a handler in `orchagent/orchdaemon.cpp` of sonic-swss, and `pfcactionhandler.cpp` has each. Whether a
//! Broadcom switch has deadlock recovery is set by `sai_pfc_dlr_init_capability` in sonic-buildimage.

/// How a chip carries out `drop` and `forward` for one priority of a port.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum StormHandler {
    /// PFC is turned off. To drop, access lists discard what would leave and what arrives.
    AccessLists,
    /// PFC is turned off. To drop, the egress queue is given no buffer.
    EmptyBuffer,
    /// The chip itself drains or discards the egress queue, and nothing else changes.
    DeadlockRecovery,
}

impl StormHandler {
    /// Returns that of a `preset`. A switch without one is taken to be like most of Broadcom's.
    pub fn of(preset: Option<&str>) -> Self {
        match preset {
            Some(name) if name.starts_with("spectrum") => Self::EmptyBuffer,
            Some("tomahawk-5" | "tomahawk-6") => Self::DeadlockRecovery,
            _ => Self::AccessLists,
        }
    }

    /// Whether the port also stops pausing its own peer.
    pub fn turns_pfc_off(self) -> bool {
        self != Self::DeadlockRecovery
    }

    /// Whether `drop` also discards what arrives on the port.
    pub fn discards_arrivals(self) -> bool {
        self == Self::AccessLists
    }
}
