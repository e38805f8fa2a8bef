//! What happens at a switch's egress queues: scheduling, limits on lossy packets, and trimming.

use std::collections::BTreeMap;
use std::fmt;

use fabric_model::Fabric;
use fabric_model::ids::{Priority, PrioritySet};
use fabric_model::units::{Bytes, Rate};
use itertools::Itertools;

use super::classes::{BUFFER_PROFILE, Classes, trims};
use super::config_db::Value;
use super::ecn::describe_ecn;
use super::port::SwitchPort;
use super::profiles::Threshold;
use super::watchdog::describe_watchdog;
use crate::classes::all;
use crate::import::draft::{Draft, list};
use crate::import::hardware::Chip;
use crate::import::input::Error;
use crate::import::nic::Nics;
use crate::import::notes::{Notes, some_of};
use crate::import::tally::{SwitchTally, Tally};

/// A threshold that no queue reaches.
pub(super) const NEVER: Bytes = Bytes(1_000_000_000_000);

/// How the queues other than RoCE's are read for trimming.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::import) enum OtherQueues {
    /// One that trims may be idle, because queues often share a buffer profile.
    Real,
    /// `config export` wrote them, and it lets a queue trim only if it carries data.
    Exported,
    /// Their trimming cannot be simulated.
    Ignored,
}

/// Adds the settings of the queues to `draft`, and returns the depths at which they trim, if they do.
pub(in crate::import) fn queues(
    ports: &[SwitchPort],
    classes: &Classes,
    nics: &Nics,
    chip: &Chip,
    others: OtherQueues,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<Option<TrimmingDepths>, Error> {
    let schedule = describe_schedule(ports, classes, nics, draft, notes)?;
    describe_ecn(ports, classes, chip, draft, notes)?;
    describe_lossy_limit(ports, classes, draft, notes)?;
    if classes.lossless.is_empty() {
        draft.set_text("watchdog.action", "off", "there is no PFC to watch");
    } else {
        describe_watchdog(ports, classes, draft, notes)?;
    }
    describe_trimming(ports, classes, nics, others, schedule.as_ref(), draft, notes)
}

/// Each priority's weight, or `None` if it is strict.
#[derive(PartialEq)]
struct Schedule(Vec<Option<u16>>);

impl fmt::Display for Schedule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&list(
            self.0.iter().map(|it| it.map_or("strict".to_owned(), |it| it.to_string())),
        ))
    }
}

fn describe_schedule(
    ports: &[SwitchPort],
    classes: &Classes,
    nics: &Nics,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<Option<Schedule>, Error> {
    let (mut tally, mut unscheduled) = (Tally::of("port"), PrioritySet::default());
    for port in ports {
        let names: Vec<_> =
            all().map(|it| port.of_queue(it, ["QUEUE", "scheduler", "SCHEDULER"])).try_collect()?;
        if names.iter().all(Option::is_none) && !port.switch.is_whole {
            continue;
        }
        let mut weights = Vec::new();
        for (class, name) in all().zip(names) {
            let field = |field| port.db().get("SCHEDULER", name?, field);
            let kind = field("type").map(|it| it.one_of(&["DWRR", "WRR", "STRICT"])).transpose()?;
            let weight = field("weight").map(|it| it.number(0..=255)).transpose()?;
            weights.push((kind != Some("STRICT")).then_some(weight.unwrap_or(1).max(1)));
            unscheduled.set(class, name.is_none() || unscheduled.contains(class));
        }
        tally.add(port, Some(Schedule(weights)));
    }
    let mut origin = "QUEUE and SCHEDULER";
    let mut schedule = tally.decide("The schedule of priorities 0 to 7", notes);
    let of_nics = nics.strict.map(|strict| {
        let share =
            |it: Priority| nics.shares.as_ref().map_or(1, |shares| shares[it.index()].max(1));
        Schedule(all().map(|it| (!strict.contains(it)).then(|| share(it))).collect())
    });
    if schedule.is_none() {
        (schedule, origin) = (of_nics, "mlnx_qos --tsa and --tcbw");
    } else if let Some(of_nics) = of_nics {
        notes.left_out(format!(
            "The NICs' own schedule, {of_nics}, because the model gives them the switches'."
        ));
    }
    let Some(Schedule(weights)) = &schedule else {
        notes.assumed("Priority 6 is strict, and the others share a link equally.");
        return Ok(None);
    };
    let in_use =
        unscheduled.iter().filter(|&it| it == classes.data || it == classes.cnp).collect_vec();
    if !in_use.is_empty() {
        notes.assumed(format!(
            "A queue without a scheduler has a weight of 1, as for priority {}.",
            some_of(in_use)
        ));
    }
    draft.set("priorities.strict", list(all().filter(|it| weights[it.index()].is_none())), origin);
    draft.set("priorities.weights", list(weights.iter().map(|it| it.unwrap_or(1))), origin);
    Ok(schedule)
}

/// Sets the dynamic threshold of lossy queues, from the lossy queue that matters most and has one.
fn describe_lossy_limit(
    ports: &[SwitchPort],
    classes: &Classes,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<(), Error> {
    let (mut tally, mut limits) = (SwitchTally::of("port"), Tally::of("port"));
    for port in ports {
        for class in [classes.data, classes.cnp]
            .into_iter()
            .chain(all())
            .filter(|&it| !classes.lossless.contains(it))
        {
            let Some(profile) = port.of_queue(class, BUFFER_PROFILE)? else { continue };
            match Threshold::of(port.db(), profile)? {
                Some(Threshold::Dynamic(exponent)) => {
                    tally.add(&port.end.device, port, Some(exponent));
                    break;
                }
                Some(Threshold::Static(limit)) if class == classes.data && !trims(port, class)? => {
                    limits.add(port, Some(limit));
                }
                _ => {}
            }
        }
    }
    match limits.decide("The static limit of RoCE's queues", notes) {
        // The model's limit is for all queues, and would make a lossless one pause its senders.
        Some(limit) if classes.lossless.is_empty() => {
            draft.set_text("switch.queue_limit", limit, "BUFFER_PROFILE static_th");
        }
        Some(limit) => {
            notes.left_out(format!("The static limit of {limit} on RoCE's lossy queues."))
        }
        None => {}
    }
    let set = |draft: &mut Draft, &exponent: &i32| {
        let (alpha, origin) =
            (2f64.powi(exponent), format!("BUFFER_QUEUE's dynamic_th = {exponent}"));
        draft.set("switch.lossy_alpha", format_args!("{alpha:?}"), &origin);
    };
    if !tally.decide("The dynamic_th of lossy queues", notes).write(draft, set) {
        notes.assumed("A lossy queue may take as much of the buffer as is still free.");
    }
    Ok(())
}

fn static_limit(port: &SwitchPort, class: Priority) -> Result<Option<Bytes>, Error> {
    let Some(profile) = port.of_queue(class, BUFFER_PROFILE)? else { return Ok(None) };
    Ok(match Threshold::of(port.db(), profile)? {
        Some(Threshold::Static(limit)) => Some(limit),
        _ => None,
    })
}

/// Returns the priorities whose trimming the model can copy. It trims at every lossy priority or at
/// none, and only for NICs that use selective repeat.
fn trimming_classes(
    ports: &[SwitchPort],
    classes: &Classes,
    nics: &Nics,
    others: OtherQueues,
    notes: &mut Notes,
) -> Result<Vec<Priority>, Error> {
    let mut trimming = Vec::new();
    let is_data_lossy = !classes.lossless.contains(classes.data);
    // The trimming of other traffic is no reason to assume that lossless RoCE uses selective repeat.
    if !is_data_lossy && !nics.has_selective_repeat(notes)? {
        return Ok(trimming);
    }
    let others = all().filter(|&it| it != classes.data && others != OtherQueues::Ignored);
    let lossy =
        [classes.data].into_iter().chain(others).filter(|&it| !classes.lossless.contains(it));
    for class in lossy {
        let mut tally = Tally::of("port");
        for port in ports {
            tally.add(port, Some(trims(port, class)?));
        }
        if tally.decide(&format!("Whether the queue of priority {class} trims"), notes)
            == Some(true)
        {
            trimming.push(class);
        } else if class == classes.data && !takes_trimmed_packets(ports, classes, class) {
            break;
        }
    }
    Ok(trimming)
}

/// Whether trimmed packets go to the queue of `class`, which then need not trim for others to do so.
fn takes_trimmed_packets(ports: &[SwitchPort], classes: &Classes, class: Priority) -> bool {
    let is_set_up =
        |port: &SwitchPort| port.db().get("SWITCH_TRIMMING", "GLOBAL", "size").is_some();
    ports.iter().any(is_set_up)
        && queue_of_trimmed_packets(ports, classes, &mut Notes::default()) == class
}

fn queue_of_trimmed_packets(
    ports: &[SwitchPort],
    classes: &Classes,
    notes: &mut Notes,
) -> Priority {
    let mut queues = Tally::of("port");
    for port in ports {
        let field = |field| port.db().get("SWITCH_TRIMMING", "GLOBAL", field);
        let by_dscp = field("dscp_value")
            .and_then(|it| it.number(0..=63).ok())
            .map(|it| classes.priority_of(it));
        let by_index = field("queue_index").and_then(|it| all().nth(it.number(0..=7).ok()?));
        queues.add(port, by_index.or(by_dscp));
    }
    queues.decide("The queue of trimmed packets", notes).unwrap_or_else(|| {
        notes.assumed(format!("Trimmed packets have priority {}.", Priority::TRIMMED));
        Priority::TRIMMED
    })
}

fn limit_of_trimmed_packets(
    ports: &[SwitchPort],
    class: Priority,
    notes: &mut Notes,
) -> Result<Option<Bytes>, Error> {
    let mut limits = Tally::of("port");
    for port in ports {
        limits.add(port, static_limit(port, class)?);
    }
    Ok(limits.decide("The limit of the queue of trimmed packets", notes))
}

fn describe_trimming(
    ports: &[SwitchPort],
    classes: &Classes,
    nics: &Nics,
    others: OtherQueues,
    schedule: Option<&Schedule>,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<Option<TrimmingDepths>, Error> {
    let mut trimming = trimming_classes(ports, classes, nics, others, notes)?;
    if trimming.is_empty() {
        return Ok(None);
    }
    let class = queue_of_trimmed_packets(ports, classes, notes);
    trimming.retain(|&it| it != class);
    let Some(&first) = trimming.first() else {
        notes.check(format!(
            "Trimming is left out. Only priority {class} trims, but it is that of trimmed packets, \
             which the model never trims."
        ));
        return Ok(None);
    };
    if first != classes.data {
        notes.check(format!(
            "Priority {first} trims, so the example load is on it. If your load has only lossless \
             priorities, set switch.trimming.enabled to false."
        ));
    }
    draft.set("switch.trimming.enabled", true, "BUFFER_PROFILE packet_discard_action");
    let (mut sizes, mut depths) = (Tally::of("port"), BTreeMap::new());
    for port in ports {
        let size = port.db().get("SWITCH_TRIMMING", "GLOBAL", "size");
        sizes.add(port, size.map(Value::bytes).transpose()?);
        let kind = (port.faces_host, port.rate.as_bps() as u64);
        let (_, tally) = depths.entry(kind).or_insert((port.rate, Tally::of("port")));
        tally.add(port, static_limit(port, first)?);
    }
    match sizes.decide("The size of a trimmed packet", notes) {
        Some(size) => draft.set_text("switch.trimming.size", size, "SWITCH_TRIMMING size"),
        None => notes.assumed("Packets are trimmed to 256 B."),
    }
    draft.set("switch.trimming.priority", class, "SWITCH_TRIMMING queue_index");
    if let Some(limit) = limit_of_trimmed_packets(ports, class, notes)? {
        draft.set_text("switch.trimming.queue_limit", limit, "BUFFER_PROFILE static_th");
    }
    if let Some(schedule) = schedule {
        describe_link_share(schedule, classes, (class, &trimming), others, draft, notes);
    }
    let decide = |((faces_host, _), (rate, tally)): ((bool, _), (Rate, Tally<_>))| {
        Some((faces_host, rate, tally.decide(&format!("The depth for trimming at {rate}"), notes)?))
    };
    let by_port = depths.into_iter().filter_map(decide).collect();
    Ok(Some(TrimmingDepths { priority: first, by_port }))
}

/// Sets the share of a link that the `class` of trimmed packets has. `trimming` lists the classes that trim,
/// with that of the example load first.
fn describe_link_share(
    schedule: &Schedule,
    classes: &Classes,
    (class, trimming): (Priority, &[Priority]),
    others: OtherQueues,
    draft: &mut Draft,
    notes: &mut Notes,
) {
    let weight = |priority: Priority| schedule.0[priority.index()];
    let beside_roce = |busy: &[Priority]| {
        let is_busy = |it: &Priority| *it != class && (*it == classes.data || busy.contains(it));
        all().filter(is_busy).filter_map(weight).reduce(|a, b| a + b)
    };
    // Unless they have been edited, an export's weights are percentages for the priorities in use.
    let with_some_lossless = classes.lossless.iter().powerset().map(|it| [trimming, &it].concat());
    let in_use = with_some_lossless.filter(|_| others == OtherQueues::Exported).find(|busy| {
        weight(class).zip(beside_roce(busy)).is_some_and(|(own, data)| own + data == 100)
    });
    let (busy, idle) = in_use.as_deref().map_or(trimming.split_at(1), |busy| (busy, &[]));
    if let Some((own, data)) = weight(class).zip(beside_roce(busy)) {
        if !idle.is_empty() {
            notes.assumed(format!(
                "Some other priorities that trim are taken to be idle: {}. If they are busy, lower \
                 switch.trimming.link_share.",
                some_of(idle)
            ));
        }
        let share = f64::from(own) / f64::from(own + data);
        let allowed = share.clamp(0.1, 0.5);
        draft.set(
            "switch.trimming.link_share",
            format_args!("{allowed:?}"),
            "their weight beside the data's",
        );
        if allowed != share {
            notes.check(format!("Trimmed packets have a share of {share:.2} of a link, but the model needs {allowed}."));
        }
    }
}

/// The depths at which the queues of one priority trim.
pub(in crate::import) struct TrimmingDepths {
    pub priority: Priority,
    /// For each kind of port: whether it faces a host, its rate, and the depth.
    by_port: Vec<(bool, Rate, Bytes)>,
}

impl TrimmingDepths {
    /// Sets the depths. The model has either one size, or one multiple of what a port sends in the base
    /// round trip of the `fabric`. Ports to hosts have a factor on top of either.
    pub fn describe_depths(&self, fabric: &Fabric, draft: &mut Draft, notes: &mut Notes) {
        const ORIGIN: &str = "BUFFER_PROFILE static_th";
        let sides = [false, true]
            .map(|side| self.by_port.iter().filter(move |it| it.0 == side).map(|it| (it.1, it.2)));
        let frame = fabric.largest_frame().0.next_multiple_of(fabric.settings.switch.cell.0) as f64;
        // A multiple is rounded up to whole frames, so each depth allows a range of them.
        let multiples = sides.clone().map(|depths| {
            let range = |(rate, depth): (Rate, Bytes)| {
                [depth.as_f64() - frame, depth.as_f64()]
                    .map(|it| it / rate.bytes_in(fabric.base_rtt))
            };
            depths.map(range).reduce(|a, b| [a[0].max(b[0]), a[1].min(b[1])])
        });
        let is_one_size = sides.clone().into_iter().all(|depths| depths.map(|it| it.1).all_equal());
        if !is_one_size && multiples.iter().flatten().all(|[low, high]| low < high && *low > 0.0) {
            let [between, last] =
                multiples.map(|range| range.map(|[low, high]| f64::midpoint(low, high)));
            let base = between.or(last).expect("depths differ, so there are some");
            // The depths must stay as they are if the scenario is given another load.
            draft.set_text("switch.trimming.base_rtt", fabric.base_rtt, ORIGIN);
            draft.set("switch.trimming.threshold_bdps", format_args!("{base:?}"), ORIGIN);
            return draft.set(
                "switch.trimming.last_hop_factor",
                format_args!("{:?}", last.unwrap_or(base) / base),
                ORIGIN,
            );
        }
        if !is_one_size {
            notes.check("The depth for trimming differs between port speeds, and that of the slowest is used.");
        }
        let [between, last] = sides.map(|mut depths| depths.next().map(|it| it.1));
        let Some(base) = between.or(last).filter(|it| it.0 > 0) else {
            draft.set_text(
                "switch.trimming.threshold",
                NEVER,
                "out of reach, so the dynamic threshold decides",
            );
            return;
        };
        let last = last.unwrap_or(base).as_f64();
        // The model rounds the product down, so an inexact ratio is raised by half a byte.
        let is_exact = (base.as_f64() * (last / base.as_f64())).floor() == last;
        let factor = (last + if is_exact { 0.0 } else { 0.5 }) / base.as_f64();
        draft.set_text("switch.trimming.threshold", base, ORIGIN);
        draft.set("switch.trimming.last_hop_factor", format_args!("{factor:?}"), ORIGIN);
    }
}
