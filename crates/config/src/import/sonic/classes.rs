//! Which priorities are lossless, which ones carry data and CNPs, and how large a packet is.
//!
//! The model has one number for a packet's priority, traffic class, queue and priority group. The traffic
//! class is taken as that number, and SONiC's maps are followed from it to the queue and the group.

use std::collections::BTreeMap;

use fabric_model::ids::{Priority, PrioritySet};
use fabric_model::units::Bytes;
use itertools::Itertools;

use super::config_db::{ConfigDb, Value};
use super::port::SwitchPort;
use super::profiles::has_headroom;
use crate::classes::{all, dscp};
use crate::import::draft::{Draft, list};
use crate::import::input::Error;
use crate::import::nccl::Variables;
use crate::import::nic::Nics;
use crate::import::notes::{Notes, some_of};
use crate::import::tally::Tally;

/// What Linux takes off an MTU for RoCE's largest headers: IPv6, UDP, BTH, XRCETH, AtomicETH and ICRC.
const ROCE_HEADERS: u64 = 96;

/// The DSCP value of CNPs unless the NIC is told otherwise.
const USUAL_CNP_DSCP: u8 = 48;

pub(in crate::import) struct Classes {
    pub lossless: PrioritySet,
    /// The priority of RoCE's data.
    pub data: Priority,
    pub cnp: Priority,
    /// The priority of each DSCP value, at most ports.
    by_dscp: Vec<Priority>,
}

fn priority(number: u8) -> Option<Priority> {
    all().nth(number.into())
}

fn show(set: &PrioritySet) -> String {
    if set.is_empty() { "none".to_owned() } else { set.iter().join(",") }
}

impl Classes {
    pub fn of(
        ports: &[SwitchPort],
        nics: &Nics,
        variables: &Variables,
        draft: &mut Draft,
        notes: &mut Notes,
    ) -> Result<Self, Error> {
        let (with_pfc, origin) = with_pfc(ports, nics, notes)?;
        let lossless = with_headroom(ports, with_pfc, notes)?;
        draft.set("priorities.lossless", list(lossless.iter()), origin);
        let by_dscp = dscp_map(ports, nics, notes)?;
        let of = |dscp: u8| by_dscp[usize::from(dscp)];
        let data = match variables.dscp() {
            Some(dscp) => {
                if !with_pfc.is_empty() && !with_pfc.contains(of(dscp)) {
                    let priority = of(dscp);
                    notes.check(format!("NCCL_IB_TC means DSCP {dscp} and so priority {priority}, which PFC does not protect."));
                }
                of(dscp)
            }
            None => usual_data_priority(ports, with_pfc, &by_dscp, notes)?,
        };
        if data != Priority::ROCE {
            notes.check(format!(
                "RoCE is on priority {data}. Give that to your loads and flows, whose default is 3."
            ));
        }
        let cnp_dscp =
            nics.number("CNP_DSCP", notes)?.map_or(USUAL_CNP_DSCP, |it| it.min(63) as u8);
        let cnp = of(cnp_dscp);
        draft.set("nic.cnp_priority", cnp, &format!("the class of DSCP {cnp_dscp}"));
        if let Some(tagged) =
            nics.number("CNP_802P_PRIO", notes)?.filter(|&it| it as usize != cnp.index())
        {
            notes.check(format!(
                "CNP_802P_PRIO is {tagged}, but CNPs have DSCP {cnp_dscp}, which puts them in class {cnp}. That is used."
            ));
        }
        describe_mtu(ports, nics, draft, notes)?;
        let classes = Self { lossless, data, cnp, by_dscp };
        classes.check_maps(ports, notes)?;
        Ok(classes)
    }

    pub fn priority_of(&self, dscp: u8) -> Priority {
        self.by_dscp[usize::from(dscp)]
    }

    /// Reports ports at which a pause stops another queue than it should, or CNPs share the data's queue.
    fn check_maps(&self, ports: &[SwitchPort], notes: &mut Notes) -> Result<(), Error> {
        let (mut crossed, mut shared) = (Vec::new(), Vec::new());
        for port in ports {
            for class in self.lossless.iter() {
                let paused =
                    port.mapped("pfc_to_queue_map", "MAP_PFC_PRIORITY_TO_QUEUE", class.into())?;
                if paused.unwrap_or(class.into()) != port.queue_of(class)? {
                    crossed.push(port);
                }
            }
            if self.cnp != self.data && port.queue_of(self.cnp)? == port.queue_of(self.data)? {
                shared.push(port);
            }
        }
        if !crossed.is_empty() {
            notes.check(format!(
                "At these ports, a pause stops another queue than the lossless class uses, which the model \
                 does not copy: {}.",
                some_of(crossed)
            ));
        }
        if !shared.is_empty() {
            let ports = some_of(shared);
            notes.check(format!(
                "CNPs share the data's queue at these ports, but not in the model: {ports}."
            ));
        }
        Ok(())
    }
}

/// Reads a list of priorities in a port's `PORT_QOS_MAP`, such as `3,4`.
pub(super) fn listed(port: &SwitchPort, field: &str) -> Result<Option<PrioritySet>, Error> {
    let Some(value) = port.get("PORT_QOS_MAP", field) else { return Ok(None) };
    let words = value.text.split(',').map(str::trim).filter(|word| !word.is_empty());
    let priorities = words.map(|word| priority(word.parse().ok()?)).collect::<Option<Vec<_>>>();
    priorities
        .map(|it| Some(it.into()))
        .ok_or_else(|| value.error("list priorities from 0 to 7, as in 3,4"))
}

/// Returns the priorities that have PFC, and where the files say so.
fn with_pfc(
    ports: &[SwitchPort],
    nics: &Nics,
    notes: &mut Notes,
) -> Result<(PrioritySet, &'static str), Error> {
    let mut tally = Tally::of("port");
    let mut origin = "PORT_QOS_MAP pfc_enable";
    for port in ports {
        let mut set = listed(port, "pfc_enable")?;
        if set.is_none() && !port.db().has_table("PORT_QOS_MAP") {
            let groups = Vec::from_iter(all().filter(|&it| is_lossless_group(port, it.into())));
            if !groups.is_empty() {
                origin = "the lossless profiles in BUFFER_PG";
                set = Some(groups.into());
            }
        }
        let is_off = port.db().has_table("PORT_QOS_MAP") || port.switch.is_whole;
        tally.add(port, set.or(is_off.then(PrioritySet::default)));
    }
    let of_switches = tally.decide_showing("The list of priorities with PFC", show, notes);
    let with_pfc = match (of_switches, nics.pfc) {
        (Some(set), Some(of_nics)) if set != of_nics => {
            let (of_nics, set_shown) = (show(&of_nics), show(&set));
            notes.check(format!("The NICs have PFC on priorities {of_nics}, but the switches on {set_shown}. The latter is used."));
            set
        }
        (Some(set), _) => set,
        (None, Some(set)) => {
            origin = "mlnx_qos --pfc";
            set
        }
        (None, None) => {
            origin = "assumed";
            notes.assumed("PFC is on for priority 3.");
            PrioritySet::only(Priority::ROCE)
        }
    };
    if with_pfc.is_empty() {
        notes.check("PFC is off, so a full queue drops packets.");
    }
    Ok((with_pfc, origin))
}

/// Returns those of the classes `with_pfc` whose packets enter a priority group that has headroom. A switch
/// sends pauses only for such a group. Each group whose number is in `pfc_enable` gets headroom, unless it
/// keeps a lossy profile.
fn with_headroom(
    ports: &[SwitchPort],
    with_pfc: PrioritySet,
    notes: &mut Notes,
) -> Result<PrioritySet, Error> {
    let mut lossless = with_pfc;
    for class in with_pfc.iter() {
        let mut tally = Tally::of("port");
        for port in ports {
            let group = port.group_of(class)?;
            let has_pfc = priority(group).is_some_and(|it| with_pfc.contains(it));
            let has_headroom =
                is_lossless_group(port, group) || (has_pfc && !keeps_its_profile(port, group));
            tally.add(port, Some((!has_headroom).then_some(group)));
        }
        let show = |lossy: &Option<u8>| {
            lossy.map_or("a lossless group".to_owned(), |group| format!("the lossy group {group}"))
        };
        let what = format!("The priority group of class {class}");
        if let Some(group) = tally.decide_showing(&what, show, notes).flatten() {
            lossless.set(class, false);
            notes.check(format!(
                "Priority {class} has PFC but is lossy, because its packets enter priority group \
                 {group}, to which BUFFER_PG gives no headroom."
            ));
        }
    }
    Ok(lossless)
}

/// Returns the priority of each DSCP value. If no switch has a map, it is that of the NICs, in which each
/// priority has eight values in a row unless `mlnx_qos` says otherwise.
fn dscp_map(ports: &[SwitchPort], nics: &Nics, notes: &mut Notes) -> Result<Vec<Priority>, Error> {
    let Some(of_switches) = map_of_most_ports(ports, notes)? else {
        let usual = (0..).zip(all().flat_map(|it| [it; 8]));
        return Ok(usual.map(|(dscp, usual)| *nics.by_dscp.get(&dscp).unwrap_or(&usual)).collect());
    };
    let differences = nics.by_dscp.iter().filter_map(|(&dscp, &on_nics)| {
        let used = of_switches[usize::from(dscp)];
        (used != on_nics).then(|| format!("DSCP {dscp} (priority {on_nics} and class {used})"))
    });
    let differences = some_of(differences);
    if !differences.is_empty() {
        notes.check(format!(
            "The NICs and the switches map these values differently, and the switches' class is used: \
             {differences}."
        ));
    }
    Ok(of_switches)
}

/// Returns the class that most `ports` give each DSCP value. Maps that differ only in name count as one.
fn map_of_most_ports(
    ports: &[SwitchPort],
    notes: &mut Notes,
) -> Result<Option<Vec<Priority>>, Error> {
    let (mut tally, mut maps, mut names) = (Tally::of("port"), BTreeMap::new(), BTreeMap::new());
    for port in ports {
        let Some(name) = port.map_in("dscp_to_tc_map", "DSCP_TO_TC_MAP")? else { continue };
        let classes: &mut Vec<Priority> = maps.entry((&port.end.device, name)).or_default();
        if classes.is_empty() {
            for dscp in 0..64 {
                // A value that a map leaves out goes to class 0, and so here does one above the model's eight.
                let class = port.mapped("dscp_to_tc_map", "DSCP_TO_TC_MAP", dscp)?;
                classes.extend(class.and_then(priority).or(priority(0)));
            }
            names.entry(classes.clone()).or_insert(name);
        }
        tally.add(port, Some(classes.clone()));
    }
    let show = |classes: &Vec<Priority>| format!("a map called {}", names[classes]);
    Ok(tally.decide_showing("The map from DSCP to class", show, notes))
}

/// Returns the priority that RoCE most likely has, if nothing says which DSCP value the hosts send.
fn usual_data_priority(
    ports: &[SwitchPort],
    with_pfc: PrioritySet,
    by_dscp: &[Priority],
    notes: &mut Notes,
) -> Result<Priority, Error> {
    let mut candidates = PrioritySet::default();
    for class in all() {
        let mut count = 0;
        for port in ports {
            let is_marked = || port.of_queue(class, ["QUEUE", "wred_profile", "WRED_PROFILE"]);
            count +=
                usize::from(trims(port, class)? || (with_pfc.is_empty() && is_marked()?.is_some()));
        }
        candidates.set(class, count > 0 && 2 * count >= ports.len());
    }
    let candidates = if candidates.is_empty() { with_pfc } else { candidates };
    let other = candidates.iter().next().filter(|_| !candidates.contains(Priority::ROCE));
    let data = other.unwrap_or(Priority::ROCE);
    let values = Vec::from_iter((0..64_u8).filter(|&it| by_dscp[usize::from(it)] == data));
    if values.contains(&dscp(data)) {
        notes.assumed(format!("Hosts send RoCE with DSCP {}, on priority {data}.", dscp(data)));
    } else {
        let (usual, needed) =
            (dscp(data), if values.is_empty() { "none".to_owned() } else { some_of(values) });
        notes.check(format!(
            "RoCE is simulated on priority {data}, but the switches put its usual DSCP value, {usual}, in \
             class {}. The values that reach priority {data} are: {needed}.",
            by_dscp[usize::from(usual)]
        ));
    }
    Ok(data)
}

/// Sets RoCE's path MTU, which is the largest power of two that fits the smallest Ethernet MTU.
fn describe_mtu(
    ports: &[SwitchPort],
    nics: &Nics,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<(), Error> {
    let payload = |mtu: u64| Bytes(1 << mtu.saturating_sub(ROCE_HEADERS).clamp(256, 4096).ilog2());
    let mut tally = Tally::of("port");
    for port in ports {
        tally.add(
            port,
            port.get("PORT", "mtu").map(|it| it.number(68..=65_535)).transpose()?.map(payload),
        );
    }
    let of_switches = tally.decide("The largest payload that the MTU allows", notes);
    match of_switches.into_iter().chain(nics.mtu.map(payload)).min() {
        Some(payload) => {
            draft.set_text("packet.payload", payload, "the largest path MTU that fits the MTU")
        }
        None => notes.assumed("The MTU allows RoCE's largest payload, which is 4 KiB."),
    }
    if let Some(payload) = of_switches.filter(|_| nics.mtu.is_none()) {
        notes.assumed(format!(
            "The hosts' MTU allows a payload of {payload}, as the switches' does."
        ));
    }
    Ok(())
}

/// Returns whether `BUFFER_PG` gives this priority `group` headroom at `port`, or leaves that to the switch.
pub(super) fn is_lossless_group(port: &SwitchPort, group: u8) -> bool {
    port.get_for("BUFFER_PG", group, "profile").map(Value::name).is_some_and(|name| {
        name == "NULL" || name.starts_with("pg_lossless_") || has_headroom(port.db(), name)
    })
}

/// Returns whether the profile that `BUFFER_PG` gives this `group` at `port` stands, even if the group's
/// number is in `pfc_enable`. The traditional buffer model replaces it with a lossless one.
pub(super) fn keeps_its_profile(port: &SwitchPort, group: u8) -> bool {
    let profile = port.get_for("BUFFER_PG", group, "profile").map(Value::name);
    has_dynamic_model(port.db())
        && profile.is_some_and(|name| port.db().keys("BUFFER_PROFILE").contains(&name))
}

pub(super) fn has_dynamic_model(db: &ConfigDb) -> bool {
    let model = db.get("DEVICE_METADATA", "localhost", "buffer_model");
    model.map_or(db.has_table("DEFAULT_LOSSLESS_BUFFER_PARAMETER"), |it| it.text == "dynamic")
}

/// Returns whether the queue of `class` trims a packet that it has no room for.
pub(super) fn trims(port: &SwitchPort, class: Priority) -> Result<bool, Error> {
    let profile = port.of_queue(class, BUFFER_PROFILE)?;
    let action =
        profile.and_then(|it| port.db().get("BUFFER_PROFILE", it, "packet_discard_action"));
    Ok(action.map(|it| it.one_of(&["drop", "trim"])).transpose()? == Some("trim"))
}

pub(super) const BUFFER_PROFILE: [&str; 3] = ["BUFFER_QUEUE", "profile", "BUFFER_PROFILE"];
