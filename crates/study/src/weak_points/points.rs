//! Chooses the links and times at which to cut. Four kinds of point take turns, and within each the parts do.
//!
//! | Kind | Link | Time | What it finds |
//! |---|---|---|---|
//! | Late | That of a last packet | When the packet is on it | A timeout |
//! | Early | One that the part uses | Soon after the part begins | Loops and deadlocks, and many late operations |
//! | Busy | That of a drawn message | During the message | Lost queues, and several timeouts |
//! | Drawn | Any that carries something | Any | Lost ACKs, and whatever the others miss |

use fabric_measure::{Metric, Setup};
use fabric_records::{Engine, Error, PortRow, Records, Summary};
use fastrand::Rng;
use itertools::Itertools;

use super::WeakPoint;
use super::links::Links;
use super::lost_tails::LostTails;
use super::parts::{Crossing, Timed};

/// The most turns that each kind of point has in one run.
const TURNS: usize = 40;

/// Returns the points of a run. Any beginning of the list is a fair choice for its length.
pub(super) fn of(
    summary: &Summary,
    records: &Records,
    setup: &Setup,
    parts: &[Crossing],
    tails: &LostTails,
) -> Result<Vec<WeakPoint>, Error> {
    let mut random = Rng::with_seed(summary.seed);
    let late = late_messages(parts, tails);
    let mut in_turn = Vec::from_iter(parts.iter().filter(|it| !it.drawn.is_empty()));
    random.shuffle(&mut in_turn);
    in_turn.truncate(TURNS);
    let drawn = in_turn.iter().flat_map(|it| it.drawn.values().chain(it.first.message()));
    let links = Links::new(summary, records, &setup.fabric, drawn.chain(late.iter().copied()))?;

    let is_estimate = summary.basis() != Engine::Packet;
    let mut late = late.into_iter().filter_map(|message| {
        let point = links.last_packet(message)?;
        // An estimate has no single packets, so the middle of the message is the best guess.
        let halfway_ns = message.start_ns.midpoint(message.end_ns);
        Some(WeakPoint { at_ns: if is_estimate { halfway_ns } else { point.at_ns }, ..point })
    });
    let reconvergence_ns = setup.fabric.settings.routing.reconvergence.as_nanos();
    let ends = parts.iter().filter_map(|it| it.last.score());
    let end_ns = ends.max().unwrap_or(summary.simulated_time_ns);
    // With the next turn's, the two most harmful last packets come first.
    let mut points = Vec::from_iter(late.next());
    for turn in 0..TURNS {
        points.extend(late.next());
        if let Some(part) = in_turn.get(turn % in_turn.len().max(1)) {
            let (round, count) = (turn / in_turn.len(), part.drawn.len());
            let message = part.drawn.values().nth(round % count).expect("it is within the count");
            let first = part.first.message().unwrap_or(message);
            // Detours last until the routes change, so a cut sends the most traffic on them while a part is young.
            let span_ns = part.last.score().unwrap_or(0).saturating_sub(first.start_ns);
            let share = if round == 0 { 0.0 } else { random.f64() * random.f64() / 2.0 };
            let early_ns = first.start_ns + (share * span_ns.min(reconvergence_ns) as f64) as u64;
            let early = if round == 0 { first } else { message };
            points.extend(on_any(&links.of(early), early_ns, &mut random));
            let busy_ns = random.u64(message.start_ns..=message.end_ns.max(message.start_ns));
            points.extend(on_any(&links.of(message), busy_ns, &mut random));
        }
        points.extend(on_any(&links.used, random.u64(..=end_ns), &mut random));
    }
    Ok(points.into_iter().unique().collect())
}

fn on_any(links: &[&PortRow], at_ns: u64, random: &mut Rng) -> Option<WeakPoint> {
    random.choice(links).map(|link| WeakPoint { node: link.node, port: link.port, at_ns })
}

/// The messages whose last packets are to be lost, from the one whose timeout would leave the least room.
fn late_messages<'a>(parts: &'a [Crossing], tails: &LostTails) -> Vec<&'a Timed> {
    let of_part = |part: &'a Crossing| {
        let aimed = tails.margins(part).map(|(metric, margin)| match metric {
            Metric::LastDelivery => (margin, &part.last),
            Metric::SlowdownP50 | Metric::SlowdownP99 | Metric::Fairness | Metric::FairnessMin => {
                (margin, &part.quickest)
            }
            _ => (margin, &part.longest),
        });
        // A part whose figures no single timeout moves can still delay others.
        let all = aimed.chain([(f64::INFINITY, &part.longest)]);
        Vec::from_iter(all.filter_map(|(margin, best)| Some((margin, best.message()?))))
    };
    let sorted = parts.iter().flat_map(of_part).sorted_by(|a, b| a.0.total_cmp(&b.0));
    sorted.map(|(_, message)| message).unique_by(|it| it.row.id).take(TURNS).collect()
}
