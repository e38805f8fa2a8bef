//! The promises of a run that did not simulate every packet.
//!
//! The tables of such a run are the fluid model's, and prove nothing about packets. A sampled run has had
//! each of its windows checked, and its summary says what was found there.

use fabric_records::{Run, Sampling};

use crate::{CheckReport, Finding, Promise};

/// Returns the report on such a `run`, whose last promise has fared as `status` says.
pub(crate) fn report(run: &Run, status: Finding) -> CheckReport {
    let about_packets = [Promise::NoDrops, Promise::ExactlyOnce, Promise::BoundedPauses];
    let sampling = run.summary.sampling.iter().filter(|it| !it.windows.is_empty());
    let findings = sampling.flat_map(|sampling| about_packets.map(|it| in_windows(it, sampling)));
    CheckReport::without_all_packets(run, findings.chain([status]).collect())
}

fn in_windows(promise: Promise, sampling: &Sampling) -> Finding {
    let mut finding = Finding::new(promise);
    let (count, percent) = (sampling.windows.len(), 100.0 * sampling.coverage);
    finding.evidence = match sampling.seams.is_empty() {
        true => format!(
            "judged only in the {count} windows that had packets, with {percent:.1}% of the traffic"
        ),
        false => format!("judged on all the traffic, in {count} spans of packets that overlap"),
    };
    let broken = sampling.broken_promises.iter().filter(|(number, _)| *number == promise as u8);
    for way in broken.flat_map(|(_, ways)| ways) {
        finding.add_violation("violations in windows", || way.clone());
    }
    finding
}
