//! Takes a run from stop to stop. At each it collects the records, and may take a checkpoint.

use std::sync::atomic::Ordering;
use std::time::UNIX_EPOCH;

use fabric_model::Experiment;
use fabric_records::Summary;

use crate::clerk::Clerk;
use crate::crew::Crew;
use crate::refusal::Refusal;
use crate::stop::{End, Stop, Waits};
use crate::{Error, RunControl};

/// At its end a run lists every message that it has yet to send. For a long one that is stopped
/// early, that would take minutes and all the memory there is.
const MAX_LISTED_WHEN_STOPPED: u64 = 1 << 24;

pub(crate) struct Conductor<'a> {
    pub experiment: &'a Experiment,
    pub clerk: Clerk<'a>,
    pub control: &'a RunControl<'a>,
    pub stop: Stop,
}

impl Conductor<'_> {
    pub fn conduct(self, crew: &mut dyn Crew) -> Result<Summary, Error> {
        let Self { experiment, mut clerk, control, mut stop } = self;
        let payload = experiment.expected_payload().max(1.0);
        let waits = Waits::of(&experiment.fabric);
        let refusal = Refusal::new(experiment);
        let mut began = None;
        let (end, census, now) = loop {
            let now = stop.until;
            let survey = crew.advance(stop.from, now)?;
            survey.ensure_no_violation(&experiment.fabric, now)?;
            began.get_or_insert_with(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
            let refused = refusal.check(&survey.records).map(End::Refused);
            let end = refused.or(stop.pass(&survey, waits));
            let census = survey.census;
            clerk.add(survey.records)?;
            (control.on_progress)((census.payload_sent.as_f64() / payload).min(1.0));
            if let Some(end) = end {
                break (end, census, now);
            }
            let should_stop = control.should_stop.load(Ordering::Relaxed);
            if clerk.keeper.as_mut().is_some_and(|keeper| should_stop || keeper.is_due()) {
                clerk.catch_up()?;
                clerk.keeper.iter_mut().try_for_each(|keeper| keeper.take(crew, stop))?;
            }
            if should_stop {
                break (End::Interrupted, census, now);
            }
        };
        if end == End::Interrupted && experiment.planned_messages() > MAX_LISTED_WHEN_STOPPED {
            return Err(Error::TooManyUnsentMessages);
        }
        // No checkpoint follows, so the log can end here.
        clerk.keeper = None;
        let last = crew.finish(now)?;
        last.ensure_no_violation(&experiment.fabric, now)?;
        clerk.add(last.records)?;
        clerk.catch_up()?;
        Ok(Summary {
            began_unix_seconds: began,
            placement: crew.placement(),
            ..clerk.recorder.conclude(end, census, now)
        })
    }
}
