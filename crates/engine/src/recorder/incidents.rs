//! Writes the `faults` table, and the `watchdog` table of what the PFC watchdogs detected and did.

use std::collections::BTreeSet;

use fabric_model::fault::FaultKind;
use fabric_model::ids::{PortId, Priority};
use fabric_model::record::{Incident, PausedPort, WatchdogStep};
use fabric_model::units::Time;
use fabric_records::{self as rows, Error};

use super::totals::{Storm, Totals};
use crate::deadlock::{Cycle, Reports};

impl Totals<'_> {
    /// Writes a row for every fault in the scenario.
    pub(super) fn write_faults(&mut self) -> Result<(), Error> {
        self.fabric.faults.iter().try_for_each(|fault| {
            let kind = match fault.kind {
                FaultKind::LinkDown { .. } => rows::FaultKind::LinkDown,
                FaultKind::Crash => rows::FaultKind::Crash,
                FaultKind::Isolate => rows::FaultKind::Isolate,
                FaultKind::Freeze => rows::FaultKind::Freeze,
                FaultKind::PauseStorm { .. } => rows::FaultKind::PauseStorm,
                FaultKind::SlowLink { .. } => rows::FaultKind::SlowLink,
                FaultKind::BitErrors { .. } => rows::FaultKind::BitErrors,
                FaultKind::SlowReceiver(_) => rows::FaultKind::SlowReceiver,
                FaultKind::SlowSender(_) => rows::FaultKind::SlowSender,
            };
            let (b, port) =
                fault.kind.links().map_or((None, None), |(peer, port)| (Some(peer.0), port));
            self.writer.push(rows::FaultRow {
                from_ns: fault.from.as_nanos(),
                until_ns: (fault.until != Time::NEVER).then(|| fault.until.as_nanos()),
                kind,
                a: fault.node.0,
                b,
                port: port.map(PortId::number),
                storm_priority: match fault.kind {
                    FaultKind::PauseStorm { priority } => priority.map(u8::from),
                    _ => None,
                },
                slow_rate_bps: match fault.kind {
                    FaultKind::SlowLink { rate, .. }
                    | FaultKind::SlowReceiver(rate)
                    | FaultKind::SlowSender(rate) => Some(rate.as_bps() as u64),
                    _ => None,
                },
            })
        })
    }

    /// Takes a watchdog's report. What a cycle or a storm really was is known only after the run.
    pub(super) fn add_incident(
        &mut self,
        at: Time,
        incident: Incident,
        priority: Priority,
        ports: &[PausedPort],
    ) -> Result<(), Error> {
        let report = self.next_report();
        match incident {
            Incident::Deadlock => {
                self.cycles.add(Cycle {
                    at,
                    priority,
                    ports: ports.to_vec(),
                    report: Some(report),
                });
            }
            Incident::Storm => {
                self.storms.extend(ports.iter().map(|&port| Storm { report, at, priority, port }));
            }
            Incident::SlowCycle => {
                self.write_watchdog_rows(report, at, rows::Incident::SlowCycle, priority, ports)?;
            }
        }
        Ok(())
    }

    /// Writes the rows of the cycles and the storms.
    pub(super) fn write_cycles(&mut self, reports: &Reports) -> Result<(), Error> {
        let mut locked = BTreeSet::new();
        for (incident, cycle) in reports {
            if *incident == rows::Incident::Deadlock {
                locked.extend(cycle.pauses());
            }
            let report = cycle.report.unwrap_or_else(|| self.next_report());
            self.write_watchdog_rows(report, cycle.at, *incident, cycle.priority, &cycle.ports)?;
        }
        for Storm { report, at, priority, port } in std::mem::take(&mut self.storms) {
            // A watchdog that drops takes a deadlock for a storm, if no probe has found it in time.
            if !locked.contains(&(port.node, port.port, priority, port.since)) {
                self.write_watchdog_rows(report, at, rows::Incident::Storm, priority, &[port])?;
            }
        }
        Ok(())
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
            WatchdogStep::Forward => rows::Incident::Forward,
        };
        let report = self.next_report();
        self.write_watchdog_rows(report, at, incident, priority, &[port])
    }

    fn next_report(&mut self) -> u64 {
        self.watchdog_reports += 1;
        self.watchdog_reports - 1
    }

    fn write_watchdog_rows(
        &mut self,
        report: u64,
        at: Time,
        incident: rows::Incident,
        priority: Priority,
        ports: &[PausedPort],
    ) -> Result<(), Error> {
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
