//! The frames behind the fabric's time slider: which links are paused, and how deep queues are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fabric_records::{Error, PauseRow, PausesByQueue, Records, Sorted, Summary};
use itertools::Itertools;
use serde::Serialize;

use super::annotations::Annotation;
use super::layout::FabricLayout;

/// Frames of equal length over the whole run, and again if most pauses fall in a small part of it.
const EVEN_FRAMES: u64 = 50;
/// Pauses climb a tier in microseconds, so each step from tier to tier gets frames of its own.
const FRAMES_PER_STEP: usize = 8;
const MIN_FRAMES: usize = 16;
/// Shares are written as one digit, and rounded up so that the briefest pause shows.
const TOP_LEVEL: u64 = 9;

#[derive(Clone, Debug, Serialize)]
pub struct Animation {
    /// Frame `k` lasts from boundary `k` to boundary `k + 1`.
    #[serde(rename = "cuts_ns")]
    boundaries_ns: Vec<u64>,
    /// For each link, from the end that had to stop: the share of each frame for which the most
    /// paused of its ports was paused.
    pauses: Vec<(usize, usize, FrameLevels)>,
    /// For each switch's group: its deepest queue in each frame, as a share of `full_bytes`.
    depths: Vec<FrameLevels>,
    full_bytes: u64,
}

/// The first frame that is not 0, and a digit for each from there to the last such.
#[derive(Clone, Debug, Serialize)]
struct FrameLevels(usize, String);

/// When the link from one group to another was first paused.
type Links = BTreeMap<(usize, usize), u64>;

impl Animation {
    pub fn of(
        summary: &Summary,
        records: &Records,
        layout: &FabricLayout,
        annotations: &[Annotation],
        start_ns: u64,
        max_bytes: usize,
    ) -> Result<Self, Error> {
        let pauses = records.pauses.by_queue()?;
        let (links, spans) = paused_links(&pauses, records, layout);
        let max_frames = (max_bytes / links.len().max(1)).max(MIN_FRAMES);
        let shown_ns = start_ns..summary.simulated_time_ns;
        let boundaries =
            FrameBoundaries::choose(shown_ns, &links, &spans, layout, annotations, max_frames);
        let of_switches = records
            .ports
            .iter()
            .filter(|port| layout.group(port.node) < Some(layout.switch_groups()));
        let deepest = || of_switches.map(|port| port.peak_queue_bytes).max();
        let full_bytes = summary.queue_limit_bytes.or_else(deepest).unwrap_or(0).max(1);
        let pauses = || boundaries.paused(&pauses, layout);
        let (pauses, depths) =
            rayon::join(pauses, || boundaries.depths(summary, records, layout, full_bytes));
        Ok(Self { boundaries_ns: boundaries.0, pauses, depths: depths?, full_bytes })
    }
}

/// The groups at the two ends of a port's link.
fn ends(node: u32, port: u16, layout: &FabricLayout) -> Option<(usize, usize)> {
    layout.group(node).zip(layout.group(layout.peer(node, port)?))
}

/// The links that were paused, and the end and the start of each of their pauses.
fn paused_links(
    pauses: &PausesByQueue,
    records: &Records,
    layout: &FabricLayout,
) -> (Links, Sorted<2>) {
    let mut links = Links::new();
    let mut spans = records.pauses.sorter().with_room_for(records.pauses.len());
    for ((node, port), pauses) in &pauses.iter().chunk_by(|row| (row.node, row.port)) {
        let Some(ends) = ends(node, port, layout) else { continue };
        let first_ns = links.entry(ends).or_insert(u64::MAX);
        for PauseRow { from_ns, until_ns, .. } in pauses {
            *first_ns = from_ns.min(*first_ns);
            spans.push([until_ns.max(from_ns), from_ns]);
        }
    }
    (links, spans.sort())
}

/// From the first pause until a little after four fifths of all time paused has ended.
fn bulk_of_pauses(links: &Links, spans: &Sorted<2>) -> Option<(u64, u64)> {
    let length = |[until_ns, from_ns]: [u64; 2]| (until_ns - from_ns) as f64;
    let mut left_ns = 0.8 * spans.iter().map(length).sum::<f64>();
    let [until_ns, _] = spans.iter().find(|&span| {
        left_ns -= length(span);
        left_ns <= 0.0
    })?;
    let first_ns = *links.values().min()?;
    Some((first_ns, until_ns.saturating_add((until_ns - first_ns) / 2)))
}

/// Ascending times, of which there are at least two.
struct FrameBoundaries(Vec<u64>);

impl FrameBoundaries {
    fn choose(
        shown_ns: Range<u64>,
        links: &Links,
        spans: &Sorted<2>,
        layout: &FabricLayout,
        annotations: &[Annotation],
        max_frames: usize,
    ) -> Self {
        let (start_ns, end_ns) = (shown_ns.start, shown_ns.end.max(1));
        let evenly = |from: u64, until: u64| {
            (0..=EVEN_FRAMES).map(move |k| from + until.saturating_sub(from) / EVEN_FRAMES * k)
        };
        let mut boundaries =
            BTreeSet::from_iter(evenly(start_ns, end_ns).take(EVEN_FRAMES as usize).chain([0]));
        let bulk = bulk_of_pauses(links, spans)
            .filter(|(from, until)| until - from < (end_ns - start_ns) / 2);
        boundaries.extend(bulk.into_iter().flat_map(|(from, until)| evenly(from, until)));
        let mut steps = BTreeMap::<_, Vec<u64>>::new();
        for (&(from, to), &first_ns) in links {
            let step = steps.entry((layout.tier_at(from), layout.tier_at(to))).or_default();
            step.push(first_ns);
        }
        for onsets in steps.values_mut() {
            onsets.sort_unstable();
            boundaries.extend(onsets.iter().step_by(onsets.len().div_ceil(FRAMES_PER_STEP)));
        }
        let stride = boundaries.len().div_ceil(max_frames);
        let mut boundaries: BTreeSet<_> = boundaries.into_iter().step_by(stride).collect();
        boundaries.extend(
            annotations.iter().flat_map(|annotation| [annotation.from_ns, annotation.until_ns]),
        );
        Self(boundaries.into_iter().filter(|&boundary| boundary < end_ns).chain([end_ns]).collect())
    }

    fn frame_count(&self) -> usize {
        self.0.len() - 1
    }

    /// The frames that share some time with this span.
    fn frames(&self, from_ns: u64, until_ns: u64) -> Range<usize> {
        let first = self.0.partition_point(|&boundary| boundary <= from_ns) - 1;
        first..self.0.partition_point(|&boundary| boundary < until_ns).min(self.frame_count())
    }

    fn paused(
        &self,
        pauses: &PausesByQueue,
        layout: &FabricLayout,
    ) -> Vec<(usize, usize, FrameLevels)> {
        let mut links = BTreeMap::new();
        for ((node, port, _), queue) in
            &pauses.iter().chunk_by(|it| (it.node, it.port, it.priority))
        {
            let Some(ends) = ends(node, port, layout) else { continue };
            let levels = links.entry(ends).or_insert_with(|| vec![0; self.frame_count()]);
            let mut paused_ns = vec![0; self.frame_count()];
            for pause in queue {
                for frame in self.frames(pause.from_ns, pause.until_ns) {
                    let (from_ns, until_ns) = (self.0[frame], self.0[frame + 1]);
                    paused_ns[frame] +=
                        pause.until_ns.min(until_ns).saturating_sub(pause.from_ns.max(from_ns));
                    levels[frame] = levels[frame].max(level(paused_ns[frame], until_ns - from_ns));
                }
            }
        }
        links.into_iter().map(|((from, to), levels)| (from, to, FrameLevels::of(&levels))).collect()
    }

    fn depths(
        &self,
        summary: &Summary,
        records: &Records,
        layout: &FabricLayout,
        full_bytes: u64,
    ) -> Result<Vec<FrameLevels>, Error> {
        let mut peaks = vec![vec![0; self.frame_count()]; layout.switch_groups()];
        // A switch writes all its samples of one instant together.
        let (mut last_seen, mut target) = (None, None);
        records.queues.for_each(|sample| {
            if last_seen.replace((sample.at_ns, sample.node)) != Some((sample.at_ns, sample.node)) {
                let since_ns = sample.at_ns.saturating_sub(summary.queue_interval_ns.max(1));
                let group = layout.group(sample.node).filter(|&group| group < peaks.len());
                target = group.map(|group| (group, self.frames(since_ns, sample.at_ns)));
            }
            if let Some((group, frames)) = target.clone() {
                frames.for_each(|frame| {
                    peaks[group][frame] = sample.peak_bytes.max(peaks[group][frame])
                });
            }
        })?;
        let frame_levels = |peaks: &Vec<u64>| {
            FrameLevels::of(&Vec::from_iter(peaks.iter().map(|&peak| level(peak, full_bytes))))
        };
        Ok(peaks.iter().map(frame_levels).collect())
    }
}

fn level(part: u64, whole: u64) -> u8 {
    part.saturating_mul(TOP_LEVEL).div_ceil(whole).min(TOP_LEVEL) as u8
}

impl FrameLevels {
    fn of(levels: &[u8]) -> Self {
        let digits: String = levels.iter().map(|level| char::from(b'0' + level)).collect();
        let first = levels.iter().position(|&level| level > 0).unwrap_or(0);
        Self(first, digits.trim_matches('0').to_owned())
    }
}
