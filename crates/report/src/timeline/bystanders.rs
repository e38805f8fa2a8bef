//! The throughput of each message of the victims, the controls, or other traffic on the side.

use fabric_records::{Error, LoadKind, Outcome, Records, Sorted, Summary};
use serde::Serialize;

use super::{Series, rounded};
use crate::measure::throughput;
use crate::samples::Sampler;

const TAGS_SHOWN: usize = 3;
/// More messages than this are summed up in stretches.
const MAX_MARKS: usize = 300;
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
struct RequirementStatus {
    start_ns: u64,
    gbps: f64,
    is_delivered: bool,
}

impl RequirementStatus {
    /// These sort by start, and then by `place` in the table.
    fn to_words(&self, place: u64) -> [u64; 3] {
        [self.start_ns, place << 1 | u64::from(self.is_delivered), self.gbps.to_bits()]
    }

    fn from_words([start_ns, place, gbps]: [u64; 3]) -> Self {
        Self { start_ns, gbps: f64::from_bits(gbps), is_delivered: place & 1 == 1 }
    }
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
    let (messages, mut place) = (&records.messages, 0);
    let mut marks =
        Vec::from_iter(tags.iter().map(|_| messages.sorter().with_room_for(messages.len())));
    messages.for_each(|message| {
        let tag = tags.iter().position(|&tag| *tag == *message.tag);
        if let (Some(tag), Some(start_ns)) = (tag, message.start_ns) {
            let is_delivered = message.outcome == Outcome::Delivered;
            let mark =
                RequirementStatus { start_ns, gbps: 8.0 * throughput(message), is_delivered };
            marks[tag].push(mark.to_words(place));
            place += 1;
        }
    })?;
    Ok(tags.into_iter().zip(marks).map(|(tag, marks)| Bystanders::of(tag, &marks.sort())).collect())
}

impl Bystanders {
    fn of(tag: &str, started: &Sorted<3>) -> Self {
        let per_stretch =
            if started.len() > MAX_MARKS { started.len().div_ceil(STRETCHES) } else { 1 };
        let marks = || started.iter().map(RequirementStatus::from_words);
        let mut left = marks();
        let stretches = std::iter::from_fn(|| stretch(left.by_ref().take(per_stretch)));
        let undelivered =
            || marks().filter(|mark| !mark.is_delivered).map(|mark| (mark.start_ns, 0.0));
        Self {
            tag: tag.to_owned(),
            per_stretch,
            stretches: stretches.collect(),
            undelivered: Series::keeping_peaks(undelivered, MAX_MARKS),
            undelivered_count: undelivered().count(),
        }
    }
}

/// One of [`Bystanders::stretches`], unless there are no `marks`.
fn stretch(marks: impl ExactSizeIterator<Item = RequirementStatus>) -> Option<(u64, [f32; 3])> {
    let middle = marks.len().checked_sub(1)? / 2;
    let (mut middle_ns, mut rates) = (0, Sampler::default());
    for (place, mark) in marks.enumerate() {
        if place == middle {
            middle_ns = mark.start_ns;
        }
        rates.push(mark.gbps);
    }
    let rates = rates.finish();
    Some((middle_ns, [rates.min()?, rates.percentile(50.0)?, rates.max()?].map(rounded)))
}
