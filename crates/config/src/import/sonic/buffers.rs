//! The size of a switch's buffer, and the thresholds and headroom of its lossless priority groups.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::ids::Priority;
use fabric_model::settings::SwitchSettings;
use fabric_model::units::{Bytes, Rate};
use itertools::Itertools;

use super::classes::{Classes, has_dynamic_model};
use super::config_db::{ConfigDb, Value};
use super::port::{Switch, SwitchPort};
use super::profiles::{LosslessProfile, Threshold, has_headroom};
use crate::import::draft::Draft;
use crate::import::hardware::Chip;
use crate::import::input::Error;
use crate::import::notes::{Notes, counted, some_of};
use crate::import::tally::{Decision, SwitchTally, Tally, commonest};

/// A switch's ingress pool.
#[derive(Default)]
struct Pool {
    /// Its size, which includes any shared headroom.
    size: Option<Bytes>,
    shared_headroom: Option<Bytes>,
    /// The size of the largest egress pool, which is usually all of the chip's memory.
    whole: Option<Bytes>,
}

impl Pool {
    fn of(db: &ConfigDb, name: Option<&str>) -> Result<Self, Error> {
        let bytes = |pool, field| db.get("BUFFER_POOL", pool, field).map(Value::bytes).transpose();
        let is_egress =
            |pool: &&str| db.get("BUFFER_POOL", pool, "type").is_some_and(|it| it.text == "egress");
        let usual = Some("ingress_lossless_pool").filter(|it| db.has_row("BUFFER_POOL", it));
        let Some(name) =
            name.or(usual).or_else(|| db.keys("BUFFER_POOL").find(|it| !is_egress(it)))
        else {
            return Ok(Self::default());
        };
        // A pool's mode only repeats which kind of threshold its profiles have.
        for field in ["type", "mode"] {
            db.get("BUFFER_POOL", name, field);
        }
        let mut pool =
            Self { size: bytes(name, "size")?, shared_headroom: bytes(name, "xoff")?, whole: None };
        pool.shared_headroom = pool.shared_headroom.filter(|size| size.0 > 0);
        if pool.size.is_none() {
            for egress in db.keys("BUFFER_POOL").filter(is_egress) {
                pool.whole = pool.whole.max(bytes(egress, "size")?);
            }
        }
        Ok(pool)
    }
}

/// The cabled ports of one switch, each with its lossless profile.
struct SwitchBuffer<'a> {
    name: &'a str,
    pool: Pool,
    ports: Vec<(&'a SwitchPort<'a>, &'a LosslessProfile)>,
}

/// Adds the buffer's settings to `draft`, and returns the headroom of each of the `ports`.
pub(in crate::import) fn buffers(
    ports: &[SwitchPort],
    classes: &Classes,
    chip: &Chip,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<Vec<Option<Bytes>>, Error> {
    let class = Some(classes.data)
        .filter(|&it| classes.lossless.contains(it))
        .or(classes.lossless.iter().next());
    let profile_at =
        |port| class.map_or(Ok(LosslessProfile::default()), |it| LosslessProfile::at(port, it));
    let profiles: Vec<_> = ports.iter().map(profile_at).try_collect()?;
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for (port, profile) in ports.iter().zip(&profiles) {
        by_name.entry(port.end.device.as_str()).or_default().push((port, profile));
    }
    let mut switches = Vec::new();
    for (name, ports) in by_name {
        let pool = commonest(ports.iter().rev().filter_map(|(_, profile)| profile.pool.as_deref()));
        switches.push(SwitchBuffer { name, pool: Pool::of(ports[0].0.db(), pool)?, ports });
    }

    let groups = classes.lossless.iter().count() as u64;
    let (mut reserves, mut sharing) = (None, BTreeSet::new());
    if groups > 0 {
        describe_threshold(ports, &profiles, draft, notes);
        sharing = describe_shared_headroom(&switches, groups, draft, notes)?;
        reserves = Some(describe_reserve_and_xon(&switches, chip, draft, notes));
        note_missing_headroom(ports, &profiles, notes);
        check_other_classes(ports, &profiles, classes, notes)?;
    }
    let mut tally = SwitchTally::of("switch");
    for switch in &switches {
        let reserve = reserves.as_ref().and_then(|it| it.at(switch.name).or(it.usual.as_ref()));
        let reserve = reserve.copied().unwrap_or(SwitchSettings::default().reserve);
        let shares_headroom = sharing.contains(switch.name);
        // The model takes reserves and headroom out of the buffer, and the rest is the pool.
        let headroom = switch.headrooms().filter(|_| !shares_headroom).unwrap_or_default();
        let reserved = (reserve * switch.ports.len() as u64 + headroom) * groups;
        // On NVIDIA's chips the shared headroom is memory beside the pool, and on others a part of it.
        let shared = switch.pool.shared_headroom.unwrap_or_default();
        let pool = |size: Bytes| {
            if chip.is_spectrum(switch.name) { size } else { size.saturating_sub(shared) }
        };
        let used_shared = if shares_headroom { shared } else { Bytes::ZERO };
        let size = switch.pool.size.map(|size| pool(size) + used_shared + reserved);
        tally.add(switch.name, switch.name, size.or(switch.pool.whole));
    }
    let what = "The size of the buffer, as the ingress pool and what the cabled ports reserve,";
    // Switches with the same pool are configured alike, however many of their ports have cables.
    let sizes = match switches.iter().filter_map(|it| it.pool.size.or(it.pool.whole)).all_equal() {
        true => tally.decide_for_all(what, notes),
        false => tally.decide(what, notes),
    };
    describe_size(&sizes, chip, draft, notes);
    if switches.iter().any(|it| it.pool.size.is_none() && it.pool.whole.is_some()) {
        notes.assumed("The switch sizes its ingress pool itself, so the buffer is as large as the largest egress pool.");
    }
    Ok(profiles.iter().map(|profile| profile.xoff).collect())
}

/// Sets the size of each switch's buffer, as its files give it or else as a list of switches does.
fn describe_size(sizes: &Decision<Bytes>, chip: &Chip, draft: &mut Draft, notes: &mut Notes) {
    const ORIGIN: &str = "the ingress pool, with the cabled ports' reserves and headroom";
    let set = |draft: &mut Draft, &size: &Bytes| draft.set_text("switch.buffer", size, ORIGIN);
    if sizes.write_over_presets(draft, set)
        || chip.buffer.write_over_presets(draft, |draft, &size| set(draft, &Bytes(size)))
    {
        return;
    }
    notes.assumed(match chip.preset {
        Some(_) => "All of the chip's buffer is available to RoCE.".to_owned(),
        None => format!("A switch has a buffer of {}.", SwitchSettings::default().buffer),
    });
}

impl SwitchBuffer<'_> {
    /// Returns the sum of its ports' headrooms for one priority, if any is known.
    fn headrooms(&self) -> Option<Bytes> {
        self.ports.iter().filter_map(|(_, profile)| profile.xoff).reduce(|a, b| a + b)
    }
}

/// When a port sends XOFF, in the terms of a scenario.
#[derive(Clone, Copy, PartialEq)]
enum Xoff {
    Static(Bytes),
    Alpha(f64),
}

impl Xoff {
    /// Returns the setting that gives a `port` this `threshold`, whether or not alpha `scales` with its speed.
    fn of(port: &SwitchPort, threshold: Threshold, scales: bool) -> Self {
        let factor = if scales { port.rate.ratio(Rate::REFERENCE) } else { 1.0 };
        match threshold {
            Threshold::Static(bytes) => Self::Static(bytes),
            Threshold::Dynamic(exponent) => Self::Alpha(2f64.powi(exponent) / factor),
        }
    }
}

fn describe_threshold(
    ports: &[SwitchPort],
    profiles: &[LosslessProfile],
    draft: &mut Draft,
    notes: &mut Notes,
) {
    let settings = |scales| {
        let each = ports.iter().zip(profiles);
        each.filter_map(move |(port, it)| Some((port, Xoff::of(port, it.threshold?, scales))))
    };
    let is_one_value = |scales| settings(scales).map(|it| it.1).all_equal();
    let is_one_for_each_switch = |scales| {
        let by_switch = settings(scales).map(|(port, it)| (&port.end.device, it)).into_group_map();
        by_switch.values().all(|values| values.iter().all_equal())
    };
    let scales = (is_one_value(true) && !is_one_value(false))
        || (is_one_for_each_switch(true) && !is_one_for_each_switch(false));

    let mut tally = SwitchTally::of("port");
    settings(scales).for_each(|(port, xoff)| tally.add(&port.end.device, port, Some(xoff)));
    let show = |xoff: &Xoff| match *xoff {
        Xoff::Static(bytes) => Threshold::Static(bytes).to_string(),
        Xoff::Alpha(alpha) if scales => format!("an alpha of {alpha} at 100 Gb/s"),
        Xoff::Alpha(alpha) => Threshold::Dynamic(alpha.log2() as i32).to_string(),
    };
    let set = |draft: &mut Draft, xoff: &Xoff| match *xoff {
        Xoff::Static(bytes) => draft.set_text("switch.xoff", bytes, "BUFFER_PROFILE static_th"),
        Xoff::Alpha(alpha) => {
            let origin = match scales {
                true => "two to the power of dynamic_th, at 100 Gb/s".to_owned(),
                false => format!("BUFFER_PROFILE dynamic_th = {}", alpha.log2() as i32),
            };
            draft.set("switch.alpha", format_args!("{alpha:?}"), &origin);
        }
    };
    if !tally.decide_showing("The threshold for PFC", show, notes).write(draft, set) {
        notes.assumed(format!(
            "The dynamic threshold for PFC is {}.",
            SwitchSettings::default().alpha
        ));
    }
    if scales {
        draft.set("switch.alpha_scales_with_rate", true, "dynamic_th rises with a port's speed");
    }
}

/// Sets the pool of shared headroom, and returns the switches that have one.
fn describe_shared_headroom<'a>(
    switches: &[SwitchBuffer<'a>],
    groups: u64,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Result<BTreeSet<&'a str>, Error> {
    const KEY: &str = "switch.shared_headroom";
    let (mut sizes, mut ratios) = (SwitchTally::of("switch"), Tally::of("switch"));
    let mut sharing = BTreeSet::from_iter(switches.iter().map(|it| it.name));
    for switch in switches {
        sizes.add(switch.name, switch.name, Some(switch.pool.shared_headroom));
        let ratio = dynamic_parameter(switch.ports[0].0.db(), "over_subscribe_ratio");
        ratios.add(
            switch.name,
            ratio.map(|it| it.number(0..=1024_u32)).transpose()?.filter(|&it| it > 0),
        );
    }
    // Pools of different sizes may be the same share of what their switches' ports could need.
    let pools =
        switches.iter().map(|it| Some((it.pool.shared_headroom?, it.headrooms()? * groups)));
    if let Some(pools) = pools.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty()) {
        let percent = (100.0 * pools[0].0.as_f64() / pools[0].1.as_f64()).round();
        let slack = u64::from(SwitchSettings::MAX_SLICES);
        if percent.is_finite()
            && pools
                .iter()
                .all(|&(pool, sum)| sum.scaled(percent / 100.0).0.abs_diff(pool.0) <= slack)
        {
            draft.set_text(
                KEY,
                format_args!("{percent}%"),
                "BUFFER_POOL xoff, as a share of all headroom",
            );
            return Ok(sharing);
        }
    }
    let show = |size: &Option<Bytes>| size.map_or("none".to_owned(), |size| size.to_string());
    let sizes = sizes.decide_showing("The pool of shared headroom", show, notes);
    let is_usual = matches!(sizes.usual, Some(Some(_)));
    sizes.write(draft, |draft, size| match size {
        Some(size) => draft.set_text(KEY, size, "BUFFER_POOL xoff"),
        None if is_usual => draft.set_text(KEY, "auto", "each port has its own headroom"),
        None => {}
    });
    match (!is_usual).then(|| ratios.decide("over_subscribe_ratio", notes)).flatten() {
        Some(ratio) => draft.set_text(
            KEY,
            format_args!("{}%", 100.0 / f64::from(ratio)),
            "over_subscribe_ratio",
        ),
        None => sharing.retain(|switch| matches!(sizes.at(switch), Some(Some(_)))),
    }
    Ok(sharing)
}

/// Sets a priority group's reserve and its XON threshold, and returns the reserves.
fn describe_reserve_and_xon(
    switches: &[SwitchBuffer],
    chip: &Chip,
    draft: &mut Draft,
    notes: &mut Notes,
) -> Decision<Bytes> {
    let (mut reserves, mut offsets, mut floors) =
        (SwitchTally::of("port"), SwitchTally::of("port"), Vec::new());
    for switch in switches {
        for (port, profile) in &switch.ports {
            let reserve = profile
                .reserve(chip.is_spectrum(switch.name), switch.pool.shared_headroom.is_some());
            reserves.add(switch.name, port, reserve);
            offsets.add(switch.name, port, profile.xon_offset);
            floors.extend(profile.xon.filter(|&xon| Some(xon) > reserve));
        }
    }
    let usual = SwitchSettings::default();
    let set = |draft: &mut Draft, offset: &Bytes| {
        draft.set_text("switch.xon_offset", offset, "BUFFER_PROFILE xon_offset")
    };
    if !offsets.decide("xon_offset", notes).write(draft, set) {
        notes.assumed(format!(
            "A port sends XON once it is {} below its threshold.",
            usual.xon_offset
        ));
    }
    if !floors.is_empty() {
        let floors = some_of(floors);
        notes.left_out(format!(
            "A lossless profile's xon ({floors}), below which a real port always sends XON."
        ));
    }
    let reserves = reserves.decide("The reserve of a lossless priority group", notes);
    let origin = "BUFFER_PROFILE size, without any headroom";
    if !reserves.write(draft, |draft, reserve| draft.set_text("switch.reserve", reserve, origin)) {
        notes
            .assumed(format!("Each lossless priority of a port has {} of its own.", usual.reserve));
    }
    reserves
}

fn note_missing_headroom(ports: &[SwitchPort], profiles: &[LosslessProfile], notes: &mut Notes) {
    const COMPUTED: &str = "is computed for the worst case, so the scenario cannot show whether the real one is enough";
    let (dynamic, traditional): (Vec<_>, Vec<_>) =
        ports.iter().zip(profiles).partition(|it| has_dynamic_model(it.0.db()));
    let lacking = |ports: Vec<(_, &LosslessProfile)>| {
        Vec::from_iter(ports.iter().filter(|it| it.1.xoff.is_none()).map(|it| it.0))
    };
    let (dynamic, traditional) = (lacking(dynamic), lacking(traditional));
    if ports.is_empty() {
        notes.assumed(format!("Each port's headroom {COMPUTED}."));
    }
    if !dynamic.is_empty() {
        let count = counted(dynamic.len(), "port");
        notes.assumed(format!("Under the dynamic buffer model, the switch sizes the headroom of {count} itself. Here it {COMPUTED}."));
    }
    if !traditional.is_empty() {
        notes.assumed(format!(
            "No lossless profile fits the speed and cable of {} ({}). Their headroom {COMPUTED}. Add the \
             switch's pg_profile_lookup.ini, and its PORT and CABLE_LENGTH tables.",
            counted(traditional.len(), "port"),
            some_of(traditional)
        ));
    }
}

/// Reports ports whose lossless priorities have different profiles.
fn check_other_classes(
    ports: &[SwitchPort],
    profiles: &[LosslessProfile],
    classes: &Classes,
    notes: &mut Notes,
) -> Result<(), Error> {
    let mut uneven = Vec::new();
    for ((port, used), class) in
        ports.iter().zip(profiles).cartesian_product(Vec::from_iter(classes.lossless.iter()))
    {
        let other = LosslessProfile::at(port, class)?;
        if (other.xoff, other.size, other.threshold) != (used.xoff, used.size, used.threshold) {
            uneven.push(port);
        }
    }
    if !uneven.is_empty() {
        notes.check(format!(
            "The lossless priorities of these ports have different profiles, and all get that of RoCE's: {}.",
            some_of(uneven)
        ));
    }
    Ok(())
}

pub(super) fn dynamic_parameter<'a>(db: &'a ConfigDb, name: &str) -> Option<Value<'a>> {
    const TABLE: &str = "DEFAULT_LOSSLESS_BUFFER_PARAMETER";
    db.keys(TABLE).find_map(|key| db.get(TABLE, key, name))
}

impl LosslessProfile {
    /// Finds the profile of `class` at `port`. `BUFFER_PG` may name it.
    pub(super) fn at(port: &SwitchPort, class: Priority) -> Result<Self, Error> {
        let db = port.db();
        let assigned = db.follow(
            port.get_for("BUFFER_PG", port.group_of(class)?, "profile"),
            "BUFFER_PROFILE",
        )?;
        let mut profile = match assigned.filter(|name| has_headroom(db, name)) {
            Some(name) => Self::read(db, name)?,
            None => Self::for_cable(port.switch, port.rate, &port.cable_as_written())?,
        };
        if profile.threshold.is_none() {
            let exponent = dynamic_parameter(db, "default_dynamic_th").map(|it| it.number(-8..=7));
            profile.threshold = exponent.transpose()?.map(Threshold::Dynamic);
        }
        Ok(profile)
    }

    /// Returns the profile that is named for this `rate` and length of `cable`, or that SONiC makes for them
    /// from the lookup table.
    pub(super) fn for_cable(switch: &Switch, rate: Rate, cable: &str) -> Result<Self, Error> {
        let megabits = (rate.as_bps() / 1e6).round() as u64;
        let name = format!("pg_lossless_{megabits}_{cable}_profile");
        if has_headroom(&switch.db, &name) {
            return Self::read(&switch.db, &name);
        }
        Ok(switch.lookup.as_ref().and_then(|it| it.find(megabits, cable)).unwrap_or_default())
    }

    fn read(db: &ConfigDb, name: &str) -> Result<Self, Error> {
        let bytes = |field| db.get("BUFFER_PROFILE", name, field).map(Value::bytes).transpose();
        Ok(Self {
            size: bytes("size")?,
            xon: bytes("xon")?,
            xoff: bytes("xoff")?,
            xon_offset: bytes("xon_offset")?,
            threshold: Threshold::of(db, name)?,
            pool: db
                .follow(db.get("BUFFER_PROFILE", name, "pool"), "BUFFER_POOL")?
                .map(str::to_owned),
        })
    }

    /// Returns the bytes that are the group's own. On NVIDIA's chips, `size` includes the headroom unless
    /// that is shared.
    pub(super) fn reserve(&self, is_spectrum: bool, shares_headroom: bool) -> Option<Bytes> {
        let (size, xoff) = (self.size?, self.xoff.unwrap_or_default());
        let adds_up = size == xoff + self.xon.unwrap_or_default();
        let includes_headroom = !shares_headroom && size >= xoff && (adds_up || is_spectrum);
        Some(if includes_headroom { size - xoff } else { size })
    }
}
