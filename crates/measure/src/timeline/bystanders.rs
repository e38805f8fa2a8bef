//! The throughput of each message of the victims, the controls, or other traffic on the side.

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{Error, Load, LoadKind, Outcome, Records, Sorted, Summary};
use serde::Serialize;

use super::{Series, rounded};
use crate::samples::Sampler;
use crate::throughput;

const TAGS_SHOWN: usize = 3;
/// More messages than this are summed up in buckets.
const MAX_POINTS: usize = 300;
const BUCKETS: usize = 60;

#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Bystanders {
    pub tag: String,
    /// How many messages make a bucket.
    #[serde(rename = "per_stretch")]
    per_bucket: usize,
    /// Each one's middle start, and its lowest, median and highest throughput in Gb/s. A message
    /// that was not delivered counts as 0.
    #[serde(rename = "stretches")]
    buckets: Vec<(u64, [f32; 3])>,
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
    /// These sort by start, and then by `position` in the table.
    fn to_words(&self, position: u64) -> [u64; 3] {
        [self.start_ns, position << 1 | u64::from(self.is_delivered), self.gbps.to_bits()]
    }

    fn from_words([start_ns, position, gbps]: [u64; 3]) -> Self {
        Self { start_ns, gbps: f64::from_bits(gbps), is_delivered: position & 1 == 1 }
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
    let shares_a_tag = |load: &Load| match &load.kind {
        LoadKind::Job { tags: own, .. } => {
            own.iter().chain([&load.tag]).any(|it| tags.contains(&&**it))
        }
        LoadKind::Collective { .. } => tags.contains(&&*load.tag),
        _ => false,
    };
    let has_slices = summary.loads.iter().any(shares_a_tag);
    let messages = if has_slices { &records.messages } else { records.messages.except_slices() };
    let mut position = 0;
    let mut points =
        Vec::from_iter(tags.iter().map(|_| messages.sorter().with_room_for(messages.len())));
    messages.for_each(|message| {
        let tag = tags.iter().position(|&tag| *tag == *message.tag && message.uses_network());
        if let (Some(tag), Some(start_ns)) = (tag, message.start_ns) {
            let is_delivered = message.outcome == Outcome::Delivered;
            let point =
                RequirementStatus { start_ns, gbps: 8.0 * throughput(message), is_delivered };
            points[tag].push(point.to_words(position));
            position += 1;
        }
    })?;
    Ok(tags
        .into_iter()
        .zip(points)
        .map(|(tag, points)| Bystanders::of(tag, &points.sort()))
        .collect())
}

impl Bystanders {
    fn of(tag: &str, started: &Sorted<3>) -> Self {
        let per_bucket =
            if started.len() > MAX_POINTS { started.len().div_ceil(BUCKETS) } else { 1 };
        let points = || started.iter().map(RequirementStatus::from_words);
        let mut left = points();
        let buckets = std::iter::from_fn(|| bucket(left.by_ref().take(per_bucket)));
        let undelivered =
            || points().filter(|point| !point.is_delivered).map(|point| (point.start_ns, 0.0));
        Self {
            tag: tag.to_owned(),
            per_bucket,
            buckets: buckets.collect(),
            undelivered: Series::keeping_peaks(undelivered, MAX_POINTS),
            undelivered_count: undelivered().count(),
        }
    }
}

/// One of [`Bystanders::buckets`], unless there are no `points`.
fn bucket(points: impl ExactSizeIterator<Item = RequirementStatus>) -> Option<(u64, [f32; 3])> {
    let middle = points.len().checked_sub(1)? / 2;
    let (mut middle_ns, mut rates) = (0, Sampler::default());
    for (position, point) in points.enumerate() {
        if position == middle {
            middle_ns = point.start_ns;
        }
        rates.push(point.gbps);
    }
    let rates = rates.finish();
    Some((middle_ns, [rates.min()?, rates.percentile(50.0)?, rates.max()?].map(rounded)))
}
