//! The metrics of the messages outside reads and collectives: throughput, the fairness of their
//! incasts, and the victims' share. Each is offered for every part of the load on its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use fabric_records::{Error, LoadKind, LongTable, MessageRow, Records, Summary};

use super::by_load::{FAIRNESS_METRICS, backgrounds_that_share_tags, offer_fairness};
use super::incast::{SmallMessages, for_each_incast_by_class, for_each_listed_incast};
use super::worst::WorstLoads;
use super::{Backgrounds, HostGroups, JainSums, Loads, Throughput, Traffic, throughput};
use crate::part::{Part, source_of};
use crate::{Metric, Provenance};

/// Offers the throughput of each background load, and of each group of hosts in the flow files, and
/// the victims' share that follows from those.
pub fn offer_throughputs(
    worst: &mut WorstLoads,
    summary: &Summary,
    messages: &LongTable<MessageRow>,
    traffic: &Traffic,
    backgrounds: &Backgrounds,
    host_groups: &HostGroups,
) -> Result<(), Error> {
    let tags_of = |kind| summary.loads.iter().filter(move |it| it.kind == kind).map(|it| &it.tag);
    let names = backgrounds_that_share_tags(summary);
    let is_each_tag_one_part = names.is_empty()
        && !host_groups.is_any_tag_split()
        && !tags_of(LoadKind::Background).any(|tag| tags_of(LoadKind::Flows).any(|it| it == tag));
    let whole = |tag: &Arc<str>| Part { tag: tag.clone(), first_id: None, host_group: None };
    let loads = Loads::of(summary);
    let part_of = |message: &MessageRow| {
        loads.owner(message.id).is_none().then(|| match is_each_tag_one_part {
            true => whole(&message.tag),
            false => Part::of(message, &loads, backgrounds, host_groups),
        })
    };
    let parts = if is_each_tag_one_part {
        // `traffic` has measured each tag already, which saves a pass over the messages.
        traffic.throughput.iter().map(|(tag, &throughput)| (whole(tag), throughput)).collect()
    } else {
        throughput::by_key(messages, part_of, summary.simulated_time_ns)?
    };
    offer_victim_share(worst, &parts, messages, part_of, |part| {
        part.source(&names, &host_groups.names)
    })?;
    for (part, throughput) in parts {
        let source = part.source(&names, &host_groups.names);
        if throughput.undelivered > 0 {
            worst.offer_never_finished(&[Metric::Throughput], throughput.undelivered, &source);
        } else if throughput.offered.0 > 0.0 {
            let rate = throughput.rate().0;
            worst.offer_from(Metric::Throughput, Some(&part.tag), rate, || source.clone());
        }
    }
    Ok(())
}

/// Offers the fairness of the incasts in the flow files, for each group of hosts.
pub fn offer_fairnesses(
    worst: &mut WorstLoads,
    summary: &Summary,
    records: &Records,
    traffic: &Traffic,
    host_groups: &HostGroups,
) -> Result<(), Error> {
    let loads = Loads::of(summary);
    let is_listed = |message: &MessageRow| loads.owner(message.id).is_none();
    // The senders of one incast may have different tags, so incasts are also sought across tags.
    let mut of_all_tags = BTreeMap::<_, Vec<JainSums>>::new();
    for_each_listed_incast(records, is_listed, |incast| {
        let group = host_groups.group_of(None, incast.receiver);
        of_all_tags.entry(group).or_default().push(incast.shares);
    })?;
    if of_all_tags.is_empty() {
        return Ok(());
    }
    let tags = Vec::from_iter(traffic.throughput.keys().map(|it| &**it));
    let number_of_tag = |message: &MessageRow| {
        let number = is_listed(message).then(|| tags.binary_search(&&*message.tag))?;
        number.ok().map(|it| it as u32)
    };
    let mut by_tag = BTreeMap::<_, Vec<JainSums>>::new();
    for_each_incast_by_class(records, number_of_tag, SmallMessages::ByWindow, |number, incast| {
        let tag = tags[number as usize];
        let group = host_groups.group_of(Some(tag), incast.receiver);
        by_tag.entry((tag, group)).or_default().push(incast.shares);
    })?;
    for ((tag, group), incasts) in by_tag {
        offer_incasts(worst, &incasts, &source_of(Some(tag), tag, group, &host_groups.names));
    }
    for (group, incasts) in of_all_tags {
        offer_incasts(
            worst,
            &incasts,
            &source_of(None, "the incasts of the flow files", group, &host_groups.names),
        );
    }
    Ok(())
}

/// Offers the fairness of the incasts in each load of writes or checkpoints, and adds it to `traffic`.
/// A writer's blocks wait behind each other whatever the scheme, so only its fastest counts.
pub fn offer_write_fairnesses(
    worst: &mut WorstLoads,
    summary: &Summary,
    records: &Records,
    traffic: &mut Traffic,
) -> Result<(), Error> {
    let loads = Loads::of(summary);
    let all = summary.loads.iter().map(|load| load.checkpoints().map_or(load, |it| &it.writes));
    for load in all.filter(|load| load.kind == LoadKind::Writes) {
        let is_own =
            |it: &MessageRow| loads.writes_of(it).is_some_and(|it| it.first_id == load.first_id);
        let mut incasts = Vec::new();
        for_each_listed_incast(records, is_own, |it| incasts.push(it.shares_of_senders))?;
        traffic.fairness.add(incasts.iter().filter_map(JainSums::fairness));
        offer_incasts(
            worst,
            &incasts,
            &Provenance {
                load: Some(load.tag.clone()),
                part: Some(load.tag.clone()),
                ..Provenance::default()
            },
        );
    }
    Ok(())
}

fn offer_incasts(worst: &mut WorstLoads, incasts: &[JainSums], source: &Provenance) {
    let finished = incasts.iter().filter(|incast| !incast.has_undelivered());
    let fairness = finished.clone().filter_map(JainSums::fairness).collect();
    match incasts.len() - finished.count() {
        0 => offer_fairness(worst, &fairness, source),
        count => {
            worst.offer_never_finished(&FAIRNESS_METRICS, count as u64, source);
            worst.offer_remainder(|worst| offer_fairness(worst, &fairness, source));
        }
    }
}

/// Offers the throughput of each of the `parts` with the tag `victim`, over that of the best with the tag
/// `control`, if there are both. Added traffic can thus neither hide a victim nor lower its control.
///
/// Small messages are slow even alone, so a control counts for no more than the victim could get on an
/// empty fabric.
fn offer_victim_share(
    worst: &mut WorstLoads,
    parts: &BTreeMap<Part, Throughput>,
    messages: &LongTable<MessageRow>,
    part_of: impl Fn(&MessageRow) -> Option<Part>,
    source_of: impl Fn(&Part) -> Provenance,
) -> Result<(), Error> {
    let tagged = |tag: &'static str| parts.iter().filter(move |(part, _)| *part.tag == *tag);
    let best = tagged("control").map(|(_, it)| it.rate().0).reduce(f64::max);
    let Some(control) = best.filter(|_| tagged("victim").next().is_some()) else { return Ok(()) };
    let undelivered = tagged("victim").chain(tagged("control")).map(|(_, it)| it.undelivered).sum();
    if undelivered > 0 {
        worst.offer_never_finished(&[Metric::VictimShare], undelivered, &Provenance::default());
    }
    let victim_of = |message: &MessageRow| (*message.tag == *"victim").then(|| part_of(message))?;
    let ideals = throughput::ideal_by_key(messages, victim_of)?;
    for (part, victim) in tagged("victim").filter(|(_, it)| it.undelivered == 0) {
        let control = ideals.get(part).map_or(control, |ideal| control.min(ideal.rate().0));
        if control > 0.0 {
            let source = || Provenance { load: None, ..source_of(part) };
            worst.offer_from(Metric::VictimShare, None, victim.rate().0 / control, source);
        }
    }
    Ok(())
}
