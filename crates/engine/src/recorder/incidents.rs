//! The rows for faults, and for what watchdogs made of them.

use fabric_model::fault::FaultKind;
use fabric_model::ids::{PortId, Priority};
use fabric_model::record::{Incident, PausedPort};
use fabric_model::units::Time;
use fabric_records::{self as rows, Error};

use super::totals::Totals;

impl Totals<'_> {
    /// Writes down every fault of the scenario.
    pub(super) fn write_faults(&mut self) -> Result<(), Error> {
        self.fabric.faults.iter().try_for_each(|fault| {
            let (kind, b, port) = match fault.kind {
                FaultKind::LinkDown { peer, port } => {
                    (rows::FaultKind::LinkDown, Some(peer.0), port)
                }
                FaultKind::Crash => (rows::FaultKind::Crash, None, None),
                FaultKind::Isolate => (rows::FaultKind::Isolate, None, None),
                FaultKind::Freeze => (rows::FaultKind::Freeze, None, None),
                FaultKind::PauseStorm => (rows::FaultKind::PauseStorm, None, None),
            };
            self.writer.push(rows::FaultRow {
                from_ns: fault.from.as_nanos(),
                until_ns: (fault.until != Time::NEVER).then(|| fault.until.as_nanos()),
                kind,
                a: fault.node.0,
                b,
                port: port.map(PortId::number),
            })
        })
    }

    pub(super) fn write_incident(
        &mut self,
        at: Time,
        incident: Incident,
        priority: Priority,
        ports: &[PausedPort],
    ) -> Result<(), Error> {
        let counts = &mut self.summary.watchdog;
        let report = counts.deadlocks + counts.storms;
        let (count, incident) = match incident {
            Incident::Deadlock => (&mut counts.deadlocks, rows::Incident::Deadlock),
            Incident::Storm => (&mut counts.storms, rows::Incident::Storm),
        };
        *count += 1;
        ports.iter().try_for_each(|&PausedPort { node, port, since }| {
            self.writer.push(rows::WatchdogRow {
                at_ns: at.as_nanos(),
                report,
                incident,
                node: node.0,
                port: port.number(),
                peer: self.fabric.topology.ports(node)[port.index()].peer.0,
                priority: priority.into(),
                paused_since_ns: since.as_nanos(),
            })
        })
    }
}
