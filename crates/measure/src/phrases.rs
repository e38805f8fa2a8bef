//! Counts and lists, as a sentence has them.

use crate::units::Nanos;
use fabric_check::Promise;
use fabric_records::{FaultKind, FaultRow, NodeNames};
use thousands::Separable;

/// "1 queue", "2,048 queues".
pub fn counted(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", count.separate_with_commas(), if count == 1 { "" } else { "s" })
}

/// "a", "a and b", "a, b and c"; or `None` if there are none.
pub fn listed(items: impl IntoIterator<Item: ToString>) -> Option<String> {
    let mut items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    let last = items.pop()?;
    Some(if items.is_empty() { last } else { format!("{} and {last}", items.join(", ")) })
}

/// The same as [`listed`], but with more than three items it gives "a, b and 5 more".
pub fn listed_briefly(items: impl IntoIterator<Item: ToString>) -> Option<String> {
    let mut items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.len() > 3 {
        let more = items.split_off(2).len();
        items.push(format!("{more} more"));
    }
    listed(items)
}

/// What a fabric did when it broke the promise of this `name`, for a reader who does not know the
/// promises.
pub fn breach(name: &str) -> String {
    match Promise::ALL.into_iter().find(|promise| promise.to_string() == name) {
        Some(Promise::NoDrops) => "dropped lossless packets".to_owned(),
        Some(Promise::ExactlyOnce) => "did not deliver exactly once and in order".to_owned(),
        Some(Promise::BoundedPauses) => "kept a port paused beyond `watchdog.bound`".to_owned(),
        Some(Promise::HonestStatus) => "left records that contradict its summary".to_owned(),
        None => format!("broke {name}"),
    }
}

/// "38%". A share that would round to nothing or to all keeps one decimal.
pub fn percent(share: f64) -> String {
    let decimals = usize::from(share < 0.005 || (0.995..0.9995).contains(&share));
    format!("{:.decimals$}%", 100.0 * share)
}

/// The same text, with a capital at its start, unless it starts with a name such as `leaf-4`.
pub fn capitalised(text: &str) -> String {
    let rest = text.trim_start_matches(|letter: char| letter.is_ascii_lowercase());
    if rest.strip_prefix('-').is_some_and(|it| it.starts_with(|digit: char| digit.is_ascii_digit()))
    {
        return text.to_owned();
    }
    let mut letters = text.chars();
    letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).collect()
}

/// "The link between host-3 and leaf-1 was down from 1 ms to 6 ms."
pub fn fault_sentence(fault: &FaultRow, names: &NodeNames) -> String {
    let FaultRow { a, b, from_ns, until_ns, .. } = *fault;
    let port = fault.port.map(|port| names.of_port(a, port)).filter(|it| !it.is_number());
    let (a, b) = (names.of(a), b.map(|b| names.of(b)));
    let a = port.map_or(a.to_string(), |port| format!("{a} {port}"));
    let rate = crate::units::GigabitsPerSecond(fault.slow_rate_bps.unwrap_or(0) as f64 / 1e9);
    let priority = fault.storm_priority.map(|it| format!(" on priority {it}")).unwrap_or_default();
    let what = match (fault.kind, b) {
        (FaultKind::LinkDown, Some(b)) => format!("The link between {a} and {b} was down"),
        (FaultKind::LinkDown | FaultKind::Isolate, _) => format!("{a} was cut off"),
        (FaultKind::SlowLink, Some(b)) => format!("The link between {a} and {b} was slow"),
        (FaultKind::BitErrors, Some(b)) => format!("The link between {a} and {b} had bit errors"),
        (FaultKind::SlowLink | FaultKind::BitErrors, None) => format!("A link of {a} was degraded"),
        (FaultKind::Crash, _) => format!("{a} was down after a crash"),
        (FaultKind::Freeze, _) => format!("{a} was frozen"),
        (FaultKind::PauseStorm, _) => format!("{a} sent a storm of pause frames{priority}"),
        (FaultKind::SlowReceiver, _) => format!("{a} took data in at only {rate}"),
        (FaultKind::SlowSender, _) => format!("{a} could send at only {rate}"),
    };
    let until =
        until_ns.map_or("on".to_owned(), |until_ns| format!("to {}", Nanos::from(until_ns)));
    format!("{what} from {} {until}.", Nanos::from(from_ns))
}
