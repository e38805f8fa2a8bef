//! The throughput of each message of the victims, the controls, or other traffic on the side.

use fabric_records::{Error, LoadKind, Outcome, Records, Summary};
use rayon::prelude::*;
use serde::Serialize;

use super::{Series, rounded};
use crate::measure::throughput;

const TAGS_SHOWN: usize = 3;
/// More messages than this are summed up in stretches.
const MARKS_MAX: usize = 300;
const STRETCHES: usize = 60;

#[derive(Clone, Debug, Serialize)]
pub struct Bystanders {
    pub tag: String,
    /// How many messages make a stretch.
    per_stretch: usize,
    /// Each one's middle start, and its lowest, median and highest throughput in Gb/s. A message
    /// that was not delivered counts as 0.
    stretches: Vec<(u64, [f32; 3])>,
    /// The starts of those that failed or never finished.
    undelivered: Series,
    undelivered_count: usize,
}

/// What is shown of a message.
struct Mark {
    start_ns: u64,
    gbps: f64,
    is_delivered: bool,
}

/// Victims and controls if there are any, and then the first other tags that have no operations.
pub fn of(summary: &Summary, records: &Records) -> Result<Vec<Bystanders>, Error> {
    let loads = summary
        .loads
        .iter()
        .filter(|load| matches!(load.kind, LoadKind::Background | LoadKind::Flows));
    let mut tags: Vec<_> = loads.map(|load| load.tag.as_str()).collect();
    tags.sort_by_key(|&tag| (tag != "victim", tag != "control", tag));
    tags.dedup();
    tags.truncate(TAGS_SHOWN);
    let mut marks = Vec::from_iter(tags.iter().map(|_| records.messages.room_for_each()));
    records.messages.for_each(|message| {
        let place = tags.iter().position(|&tag| *tag == *message.tag);
        if let (Some(place), Some(start_ns)) = (place, message.start_ns) {
            let is_delivered = message.outcome == Outcome::Delivered;
            marks[place].push(Mark { start_ns, gbps: 8.0 * throughput(message), is_delivered });
        }
    })?;
    Ok(tags.into_iter().zip(marks).map(|(tag, marks)| Bystanders::of(tag, marks)).collect())
}

impl Bystanders {
    fn of(tag: &str, mut started: Vec<Mark>) -> Self {
        started.par_sort_by_key(|mark| mark.start_ns);
        let per_stretch =
            if started.len() > MARKS_MAX { started.len().div_ceil(STRETCHES) } else { 1 };
        let stretch = |marks: &[Mark]| {
            let mut rates = Vec::from_iter(marks.iter().map(|mark| mark.gbps));
            rates.sort_unstable_by(f64::total_cmp);
            let last = rates.len() - 1;
            (marks[last / 2].start_ns, [0, last / 2, last].map(|rank| rounded(rates[rank])))
        };
        let undelivered = started.iter().filter(|mark| !mark.is_delivered);
        let undelivered = Vec::from_iter(undelivered.map(|mark| (mark.start_ns, 0.0)));
        Self {
            tag: tag.to_owned(),
            per_stretch,
            stretches: started.par_chunks(per_stretch).map(stretch).collect(),
            undelivered: Series::keeping_peaks(&undelivered, MARKS_MAX),
            undelivered_count: undelivered.len(),
        }
    }
}
