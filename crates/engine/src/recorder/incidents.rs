//! Writes the `faults` table, and the `watchdog` table of what the PFC watchdogs detected and did.

use fabric_model::fault::FaultKind;
use fabric_model::ids::{PortId, Priority};
use fabric_model::record::{Incident, PausedPort, WatchdogStep};
use fabric_model::units::Time;
use fabric_records::{self as rows, Error};

use super::totals::Totals;

impl Totals<'_> {
    /// Writes a row for every fault in the scenario.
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
        let incident = match incident {
            Incident::Deadlock => rows::Incident::Deadlock,
            Incident::SlowCycle => rows::Incident::SlowCycle,
            Incident::Storm => rows::Incident::Storm,
        };
        self.write_watchdog_rows(at, incident, priority, ports)
    }

    pub(super) fn write_watchdog_step(
        &mut self,
        at: Time,
        step: WatchdogStep,
        priority: Priority,
        port: PausedPort,
    ) -> Result<(), Error> {
        let incident = match step {
            WatchdogStep::TimedXon => rows::Incident::TimedXon,
            WatchdogStep::EarlyXon => rows::Incident::EarlyXon,
            WatchdogStep::LinkCredit => rows::Incident::LinkCredit,
            WatchdogStep::Escape => rows::Incident::Escape,
            WatchdogStep::Flush => rows::Incident::Flush,
            WatchdogStep::Restore => rows::Incident::Restore,
            WatchdogStep::Overrun => rows::Incident::Overrun,
        };
        self.write_watchdog_rows(at, incident, priority, &[port])
    }

    fn write_watchdog_rows(
        &mut self,
        at: Time,
        incident: rows::Incident,
        priority: Priority,
        ports: &[PausedPort],
    ) -> Result<(), Error> {
        let report = self.watchdog_reports;
        self.watchdog_reports += 1;
        self.summary.watchdog.count(incident);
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
