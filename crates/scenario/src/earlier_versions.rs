//! Recognises the resolved scenarios of versions whose switches and NICs took no time.
//!
//! Such a scenario lacks the keys for latencies and ACK coalescing. Their defaults are now those of
//! hardware, so the scenario repeats its run only under the `ideal` profile. Some later versions had
//! those keys, but not yet the `[nccl]` table, and their collectives were those of `ideal`.

use std::path::Path;

use crate::document::{TomlNode, Value};
use crate::error::Error;
use crate::loads::corrections_in_effect;
use crate::source::{Location, Source};

/// The profile under which such a scenario is read, unless it names one itself.
pub(crate) const PROFILE: &str = "ideal";

/// The schedule of the collectives of a resolved scenario that has no `[nccl]` table.
const SCHEDULE: &str = "ideal";

/// Keys that every version has written into its resolved scenarios, under these names. A resolved
/// scenario spells out every key, which no person does.
const ALWAYS_WRITTEN: [&str; 7] = [
    "nic.base_rtt_counts",
    "packet.clock_tick",
    "records.queue_floor",
    "switch.alpha_scales_with_rate",
    "switch.capacity",
    "switch.preset",
    "telemetry.sent_unit",
];

/// Keys that earlier versions did not have. A user may have added some of them to an old file.
const ADDED_SINCE: [&str; 4] =
    ["nic.ack_every", "nic.receive_latency", "nic.send_latency", "switch.latency"];

/// Keys of `[nic]` that are true by default. A version that lacked one behaved as if it were false.
const ONCE_FALSE: [&str; 2] = ["base_rtt_per_qp", "sprays_over_planes"];

/// The loads whose traffic follows from a model.
const MODEL_LOADS: [&str; 2] = ["jobs", "inference"];

/// The loads that may have collectives. A flow file has them if it is a trace of a job.
const LOADS_WITH_COLLECTIVES: [&str; 4] = ["training", "jobs", "inference", "flows"];

/// Adds to a scenario `file` the keys that make it repeat its run, if an earlier version resolved it.
/// Returns the file's location if that puts it under the [`PROFILE`].
pub(crate) fn add_implied_keys(file: &mut TomlNode) -> Result<Option<Location>, Error> {
    let location = file.location.clone();
    let needs_profile = resolved(file) && file.get("profile").is_none();
    if needs_profile {
        file.merge(&TomlNode::text(&location, PROFILE).under("profile"))?;
    }
    if !resolved(file) && has_textbook_collectives(file) {
        file.merge(&TomlNode::text(&location, SCHEDULE).under("schedule").under("nccl"))?;
    }
    // A resolved scenario gives `hosts_per_rank` for a GOAL schedule that names several NICs. One that
    // lacks it is from a version in which a rank's NICs shared one host.
    add_to_flow_files(file, "hosts_per_rank", &Value::Integer(1));
    if is_up_to_578639dc(file) {
        add_to_flow_files(file, "exact_columns", &Value::Boolean(true));
        if file.get("records.unsent_before_ports").is_none() {
            let on = TomlNode::new(&location, Value::Boolean(true));
            file.merge(&on.under("unsent_before_ports").under("records"))?;
        }
    }
    if is_stored_with_nccl(file) && file.get("records.digest_in_order").is_none() {
        let on = TomlNode::new(&location, Value::Boolean(true));
        file.merge(&on.under("digest_in_order").under("records"))?;
    }
    keep_buckets_on_all_stages(file);
    keep_adaptation_to_delay(file);
    keep_traffic_of_models(file)?;
    keep_stages_and_gathers(file)?;
    if has_two_channels_per_nic(file) {
        file.merge(&TomlNode::text(&location, "two-per-nic").under("channel_rules").under("nccl"))?;
    }
    if has_simplified_tuner(file) {
        file.merge(&TomlNode::text(&location, "simplified").under("tuner_rules").under("nccl"))?;
    }
    for key in missing_nic_keys(file) {
        file.merge(&TomlNode::new(&location, Value::Boolean(false)).under(key).under("nic"))?;
    }
    Ok(needs_profile.then_some(location))
}

/// Whether 578639dc or a version before it resolved this `file`. Those had only one engine.
fn is_up_to_578639dc(file: &TomlNode) -> bool {
    is_stored(file) && file.get("fluid_steps").is_none()
}

/// Gives each flow file of a resolved scenario this `key`, unless it has that.
fn add_to_flow_files(file: &mut TomlNode, key: &str, implied: &Value) {
    if is_stored(file)
        && let Some(TomlNode { value: Value::Array(tables), .. }) = file.get_mut("flows")
    {
        for TomlNode { location, value } in tables {
            if let Value::Table(keys) = value {
                keys.entry(key.into()).or_insert_with(|| TomlNode::new(location, implied.clone()));
            }
        }
    }
}

/// A resolved scenario says which stages of a job have buckets. One that does not is from a version in
/// which all had.
fn keep_buckets_on_all_stages(file: &mut TomlNode) {
    if is_stored(file)
        && let Some(TomlNode { value: Value::Array(jobs), .. }) = file.get_mut("jobs")
    {
        for parallelism in jobs.iter_mut().filter_map(|job| job.get_mut("parallelism")) {
            if let TomlNode { location, value: Value::Table(keys) } = parallelism {
                keys.entry("buckets_on_all_stages".into())
                    .or_insert_with(|| TomlNode::new(location, Value::Boolean(true)));
            }
        }
    }
}

/// A resolved scenario says whether NSCC adapts to delay where switches trim. One that does not is from a
/// version in which it did.
fn keep_adaptation_to_delay(file: &mut TomlNode) {
    let trims = file.get("switch.trimming.enabled").map(|it| &it.value);
    if is_stored(file)
        && matches!(trims, Some(Value::Boolean(true)))
        && let Some(TomlNode { value: Value::Table(schemes), .. }) = file.get_mut("scheme")
    {
        for scheme in schemes.values_mut().filter(|it| it.get("quick_adapt_targets").is_some()) {
            if let TomlNode { location, value: Value::Table(keys) } = scheme {
                keys.entry("adapts_to_delay_with_trimming".into())
                    .or_insert_with(|| TomlNode::new(location, Value::Boolean(true)));
            }
        }
    }
}

/// Gives the jobs and the inference of a resolved scenario the traffic that they had in a version without
/// `routing.merges_excess`. A key is added only where it makes a difference, so that other runs stay
/// comparable with new ones.
fn keep_traffic_of_models(file: &mut TomlNode) -> Result<(), Error> {
    if !lacks_merges_excess(file) {
        return Ok(());
    }
    for name in MODEL_LOADS {
        let Some(TomlNode { value: Value::Array(loads), .. }) = file.get_mut(name) else {
            continue;
        };
        for load in loads {
            let location = load.location.clone();
            let off = || TomlNode::new(&location, Value::Boolean(false));
            if load.read("routing.once_per_server")? == Some(true)
                && load.read::<f64>("routing.imbalance")? > Some(1.0)
            {
                load.merge(&off().under("merges_excess").under("routing"))?;
            }
            if load.read::<u32>("parallelism.virtual_stages")? > Some(1) {
                load.merge(&off().under("buckets_per_virtual_stage").under("parallelism"))?;
            }
            if load.read::<u32>("parallelism.context")? > Some(1)
                && load.read("model.name")? == Some("deepseek-v3")
                && !matches!(
                    load.get("model.kv_width"),
                    Some(TomlNode { value: Value::Integer(_), .. })
                )
            {
                let compressed = TomlNode::new(&location, Value::Integer(576));
                load.merge(&compressed.under("kv_width").under("model"))?;
            }
        }
    }
    Ok(())
}

/// Whether a version without `routing.merges_excess` resolved the jobs or the inference of this `file`.
fn lacks_merges_excess(file: &TomlNode) -> bool {
    is_stored(file)
        && MODEL_LOADS.iter().any(|name| match file.get(name) {
            Some(TomlNode { value: Value::Array(loads), .. }) => {
                loads.first().is_some_and(|load| load.get("routing.merges_excess").is_none())
            }
            _ => false,
        })
}

/// Does as [`keep_traffic_of_models`], for a version without `parallelism.balances_stages` and
/// `parallelism.gathers_copies`.
fn keep_stages_and_gathers(file: &mut TomlNode) -> Result<(), Error> {
    if lacks_gathers_copies(file)
        && let Some(TomlNode { value: Value::Array(jobs), .. }) = file.get_mut("jobs")
    {
        for job in jobs {
            for key in corrections_in_effect(job)? {
                let off = TomlNode::new(&job.location, Value::Boolean(false));
                job.merge(&off.under(key).under("parallelism"))?;
            }
        }
    }
    Ok(())
}

/// Whether a version without `parallelism.gathers_copies` resolved the jobs of this `file`.
fn lacks_gathers_copies(file: &TomlNode) -> bool {
    is_stored(file)
        && file
            .items("jobs")
            .first()
            .is_some_and(|it| it.get("parallelism.gathers_copies").is_none())
}

/// Whether a version that gave every NIC two channels resolved this `file` for NCCL's schedule.
fn has_two_channels_per_nic(file: &TomlNode) -> bool {
    is_stored_with_nccl(file) && file.get("nccl.channel_rules").is_none()
}

/// Whether a version without `nccl.tuner_rules` resolved this `file`, for loads that may have collectives.
fn has_simplified_tuner(file: &TomlNode) -> bool {
    is_stored_with_nccl(file)
        && file.get("nccl.tuner_rules").is_none()
        && LOADS_WITH_COLLECTIVES.iter().any(|name| !file.items(name).is_empty())
}

/// Whether `file` is a resolved scenario whose collectives follow NCCL's schedule.
fn is_stored_with_nccl(file: &TomlNode) -> bool {
    let schedule = file.get("nccl.schedule").map(|it| &it.value);
    is_stored(file) && matches!(schedule, Some(Value::String(name)) if name == "nccl")
}

/// Returns those of [`ONCE_FALSE`] that `file` lacks, if it is a resolved scenario.
fn missing_nic_keys(file: &TomlNode) -> Vec<&'static str> {
    let is_resolved = is_stored(file);
    let is_missing = |key: &&str| is_resolved && file.get(&format!("nic.{key}")).is_none();
    ONCE_FALSE.into_iter().filter(is_missing).collect()
}

/// Whether `file` is the resolved scenario of a run, from any version.
pub(crate) fn is_stored(file: &TomlNode) -> bool {
    ALWAYS_WRITTEN.iter().all(|key| file.get(key).is_some())
}

/// Whether `text` has the lines of a scenario that [`is_stored`]. It is for a text that is too long to parse on trial.
pub(crate) fn looks_stored(text: &str) -> bool {
    let keys = ALWAYS_WRITTEN.iter().filter_map(|path| path.split_once('.'));
    keys.map(|(_, key)| format!("\n{key} = ")).all(|line| text.contains(&line))
}

/// Whether an earlier version resolved this scenario `file`.
fn resolved(file: &TomlNode) -> bool {
    is_stored(file) && !ADDED_SINCE.iter().all(|key| file.get(key).is_some())
}

/// Whether a version without NCCL's schedule resolved this scenario `file`.
fn has_textbook_collectives(file: &TomlNode) -> bool {
    is_stored(file) && file.get("nccl.schedule").is_none()
}

/// Whether `text` is the resolved scenario of an earlier version. To compare it with one of this
/// version, load it and resolve it again.
pub fn is_resolved_by_earlier_version(text: &str) -> bool {
    let source = Source::file(Path::new("scenario.toml"), text.to_owned());
    TomlNode::parse(&source).is_ok_and(|file| {
        resolved(&file)
            || has_textbook_collectives(&file)
            || has_two_channels_per_nic(&file)
            || (is_stored(&file) && file.get("nccl.tuner_rules").is_none())
            || lacks_merges_excess(&file)
            || lacks_gathers_copies(&file)
            || !missing_nic_keys(&file).is_empty()
    })
}
