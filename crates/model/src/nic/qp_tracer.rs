//! Samples the rate, the window and the congestion-control state of one traced QP.
//!
//! The tracer sets no timer and only reads, so it cannot change a run. It divides the QP's events
//! into intervals, and samples the state that the last event of each interval left. So the state
//! in which a QP falls quiet is always sampled.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::record::QpSample;
use crate::schemes::{AnyState, CcEvent, Path, SendLimits, Variables};
use crate::units::{Bytes, Duration, Time};

/// Unless `records.trace_interval` is set, intervals begin this short, and double after each
/// [`SAMPLES_PER_DOUBLING`]. A long run then has few more samples than a short one.
const FIRST_INTERVAL: Duration = Duration::from_micros(1);
const SAMPLES_PER_DOUBLING: u64 = 256;
const MAX_DOUBLINGS: u64 = 20;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct QpTracer {
    last_event_at: Time,
    interval_ends_at: Time,
    sample_count: u64,
    feedback: Feedback,
    /// The values of the latest sample. The next one holds only those that have changed.
    latest: Vec<(Cow<'static, str>, f64)>,
    /// The samples that have not been recorded yet.
    unrecorded: Vec<QpSample>,
}

/// What a QP has sent and heard since it was opened.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Feedback {
    sent: Bytes,
    granted: Option<Bytes>,
    rtt: Option<Duration>,
    cnps: u64,
    marked_acks: u64,
    losses: u64,
    trims: u64,
}

/// The part of a QP's rate limiter that is sampled.
#[derive(Clone, Copy)]
pub(super) struct Sampled<'a> {
    pub state: &'a AnyState,
    pub limits: &'a SendLimits,
    pub path: &'a Path,
}

impl QpTracer {
    pub fn new(now: Time) -> Self {
        Self { last_event_at: now, ..Self::default() }
    }

    /// Must be called before the scheme is told of each `event`.
    #[cold]
    pub fn before(&mut self, now: Time, event: CcEvent<'_>, qp: Sampled<'_>, fabric: &Fabric) {
        if now >= self.interval_ends_at {
            self.sample(qp, fabric);
            let doublings = (self.sample_count / SAMPLES_PER_DOUBLING).min(MAX_DOUBLINGS);
            let growing = FIRST_INTERVAL.scaled(f64::from(1u32 << doublings));
            self.interval_ends_at = now + fabric.settings.records.trace_interval.unwrap_or(growing);
        }
        self.last_event_at = self.last_event_at.max(now);
        self.feedback.add(event);
    }

    /// Samples the state that the last event left.
    pub fn sample(&mut self, Sampled { state, limits, path }: Sampled<'_>, fabric: &Fabric) {
        let mut values = vec![("rate_bps", limits.rate.as_bps())];
        values.push(("window_bytes", limits.window));
        values.extend(self.feedback.variables());
        values.extend(fabric.scheme.variables(state, path, self.last_event_at));
        let values = values.into_iter().filter(|(_, value)| value.is_finite());
        let values = Vec::from_iter(values.map(|(name, value)| (Cow::Borrowed(name), value)));
        let changed = Vec::from_iter(values.iter().filter(|it| !self.latest.contains(it)).cloned());
        self.latest = values;
        if !changed.is_empty() {
            self.sample_count += 1;
            self.unrecorded.push(QpSample { at: self.last_event_at, changed });
        }
    }

    #[cold]
    pub fn take_samples(&mut self) -> Vec<QpSample> {
        std::mem::take(&mut self.unrecorded)
    }
}

impl Feedback {
    fn add(&mut self, event: CcEvent<'_>) {
        match event {
            CcEvent::Sent(bytes) => self.sent += bytes,
            CcEvent::Ack(ack) => {
                self.rtt = Some(ack.rtt);
                self.marked_acks += u64::from(ack.is_marked);
            }
            CcEvent::Cnp => self.cnps += 1,
            CcEvent::Grant(up_to) => self.granted = self.granted.max(Some(up_to)),
            CcEvent::Loss => self.losses += 1,
            CcEvent::Trim(_) => self.trims += 1,
            CcEvent::Tick | CcEvent::Rtt(_) => {}
        }
    }

    fn variables(&self) -> Variables {
        let counts = [
            ("cnps", self.cnps),
            ("marked_acks", self.marked_acks),
            ("losses", self.losses),
            ("trims", self.trims),
        ];
        let mut variables = vec![("sent_bytes", self.sent.as_f64())];
        variables.extend(self.granted.map(|granted| ("granted_bytes", granted.as_f64())));
        variables.extend(self.rtt.map(|rtt| ("rtt_ns", rtt.as_nanos() as f64)));
        variables.extend(counts.map(|(name, count)| (name, count as f64)));
        variables
    }
}
