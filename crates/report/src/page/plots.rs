//! The places for the plots, and the captions that say what each one is. A plot that has nothing to
//! show in any run is left out.

use std::collections::BTreeSet;

use fabric_measure::Traffic;
use fabric_measure::phrases::listed;
use fabric_measure::timeline::Timeline;
use fabric_measure::units::{Bytes, Nanos};
use fabric_verdict::Comparison;
use maud::{Markup, html};

use super::section::Section;

/// With more schemes than this, a plot of them all needs the whole width.
const MAX_SCHEMES_IN_HALF: usize = 6;

fn any_timeline(comparison: &Comparison, test: impl Fn(&Timeline) -> bool) -> bool {
    comparison.variants.iter().filter_map(|variant| variant.featured()).any(|(_, it)| test(it))
}

/// Which runs the plots over time show, if there is any choice.
pub fn which_seed(comparison: &Comparison) -> String {
    let all: BTreeSet<_> = comparison.summaries().map(|run| run.seed).collect();
    let featured = || comparison.variants.iter().filter_map(|variant| Some(variant.featured()?.0));
    let seeds: BTreeSet<_> = featured().map(|run| run.seed).collect();
    let each = featured().map(|run| format!("seed {} of {}", run.seed, run.scheme));
    match seeds.first() {
        _ if all.len() < 2 => String::new(),
        Some(seed) if seeds.len() == 1 => format!(" This is seed {seed}, the most troubled."),
        _ => format!(" These are {}.", listed(each).unwrap_or_default()),
    }
}

fn plot(heading: &str, id: &str, caption: &str) -> Markup {
    html! { figure { h3 { (heading) } div.plot id=(id) {} p.caption { (caption) } } }
}

pub fn speed(comparison: &Comparison) -> Option<Section> {
    let any = |test: fn(&Traffic) -> bool| comparison.variants.iter().any(|it| test(&it.traffic));
    let content = html! {
        div class=(if comparison.variants.len() > MAX_SCHEMES_IN_HALF { "crowded" } else { "panels" }) {
            @if any(|traffic| traffic.read_time.max().is_some()) {
                (plot("Read times", "read-times",
                    "Whole reads of all seeds, from their start until the last server's answer has \
                    arrived. Further left is better. No read can be left of the line-rate line, which is the \
                    time that the smallest takes to cross its client's link. A curve that ends under 100% has reads that never \
                    finished."))
            }
            (plot("FCT slowdown by size", "slowdown",
                "Each message's time over its time alone on an empty fabric, on all seeds. A box spans \
                p25 to p75, its whiskers reach the least and p99, and the ring is the most. With \
                fewer than 100 messages, p99 is the maximum. Failed \
                and unfinished messages count as infinitely slow."))
        }
        @if let Some(rows) = crate::render::collectives(comparison) {
            h3 { "Collectives" }
            div.panels #bandwidth {}
            p.caption {
                "Bus bandwidth as nccl-tests defines it, for each iteration of each job on all \
                seeds. One size gives boxes as above, and several give means with their ranges. \
                An iteration that never finished counts as 0. The means and the rows below work from the \
                mean time, as nccl-tests does. The line rate is that of one GPU's NIC, which a job can \
                exceed only with the help of a scale-up domain such as NVLink."
            }
            pre { (rows) }
        }
    };
    any(|traffic| !traffic.slowdown.is_empty()).then_some(Section {
        link: "Speed",
        heading: "How fast",
        content,
    })
}

pub fn queues(comparison: &Comparison) -> Option<Section> {
    let (run, _) = comparison.variants.iter().find_map(|variant| variant.featured())?;
    let content = html! {
        div.panels #queues {}
        p.caption {
            "The three switch ports whose queues grew deepest. A point is the peak within "
            (Nanos::from(run.queue_interval_ns)) ", and under " (Bytes::from(run.queue_floor_bytes))
            " a queue is drawn as empty. The ECN lines are Kmin and Kmax of the deepest, if the \
            scheme uses ECN. "
            @if run.queue_limit_bytes.is_some() {
                "At the pause line, whatever else arrives for the queue pauses its sender, and \
                headroom takes what is still on its way. A switch also pauses "
            } @else {
                "No depth of a queue is a pause threshold here. A switch pauses "
            }
            "a port whose packets take too much of the shared buffer. The strip counts the ports \
            that the deepest queue's switch keeps paused, for any queue."
            (which_seed(comparison))
        }
    };
    Some(Section { link: "Queues", heading: "The hottest queues", content })
}

pub fn incast(comparison: &Comparison) -> Option<Section> {
    let content = html! {
        h3 { "Sender rates" }
        div.panels #rates {}
        p.caption {
            "What each sender got through to the host with the most senders, counted at that host. \
            A window is at least 100 µs, and long enough for four packets from every sender. It \
            counts the senders that had something to deliver throughout, even if none of it arrived. \
            The equal share is the receiver's line rate over those senders. On a logarithmic \
            axis, a rate of 0 is drawn at the bottom."
            (which_seed(comparison))
        }
        (plot("Fairness over time", "fairness",
            "Jain's index of those rates in each window: 1 when all are equal, and 1/n when one \
            sender of n gets everything. The scorecard's fairness is over whole messages instead."))
    };
    let section = Section { link: "Incast", heading: "The largest incast", content };
    any_timeline(comparison, |timeline| timeline.incast.is_some()).then_some(section)
}

pub fn qp_trace(comparison: &Comparison) -> Option<Section> {
    let content = html! {
        div.controls { label { "QP " select #traced-qp {} } }
        div.panels #qp-trace {}
        p.caption {
            "The allowed rate and the window are the limits that the scheme sets. The rate sent is an \
            average over a few packets or more, and the other lines are the scheme's own state. Under \
            them are the feedback that the QP got, and the pauses of its sender's link. Each scheme \
            has its own time axis. To trace other QPs, run with "
            code { "--set records.trace_from=HOST" } " or " code { "--set records.trace_to=HOST" }
            ". For the figures, use " code { "fabric-bench export RUN qp_trace" } "."
            (which_seed(comparison))
        }
    };
    let section = Section { link: "QP", heading: "One QP's rate and state", content };
    any_timeline(comparison, |timeline| !timeline.qps.is_empty()).then_some(section)
}

pub fn bystanders(comparison: &Comparison) -> Option<Section> {
    let has_tag = |tag| any_timeline(comparison, |it| it.bystanders.iter().any(|it| it.tag == tag));
    let (link, heading) = match has_tag("victim") && has_tag("control") {
        true => ("Victims", "Victims against controls"),
        false => ("Bystanders", "Background traffic and flows"),
    };
    let content = html! {
        div.panels #bystanders {}
        p.caption {
            "A point is one message: its bytes over the time from its start to its delivery. Where \
            there are too many, a line gives the median of each stretch of them, in a band from the \
            slowest to the fastest. The thick level line is the overall throughput that the tables give: the \
            bytes of all seeds over the time for which their QPs had something to send. Slow messages \
            take most of that time, so it can be far under the median. At most three tags are shown."
            (which_seed(comparison))
        }
    };
    any_timeline(comparison, |it| !it.bystanders.is_empty()).then_some(Section {
        link,
        heading,
        content,
    })
}
