//! The conformance suite: what every scheme must do, whether it is built in or a plug-in.

use fabric_model::schemes::conformance::check_events;

use crate::tables::MessageRow;
use crate::{Options, Result, RunResult, ScenarioBuilder, Status};

/// HPCC leaves 5% of a link free on purpose, which is a slowdown of 1.053.
const MAX_SLOWDOWN: f64 = 1.1;

const ONE_SWITCH: &str = r#"topology = { kind = "star", hosts = 2 }
    reads = [{ servers = 1, clients = 1, bytes = "20MB" }]"#;
const THREE_TIERS: &str = r#"reads = [{ servers = 1, clients = 1, bytes = "20MB" }]
    topology = { kind = "clos", hosts_per_leaf = 1, leaves = 2, spines = 4, core = 4, pods = 2 }"#;
const INCAST: &str = r#"topology = { kind = "star", hosts = 257 }
    reads = [{ servers = 256, clients = 1, bytes = "500kB" }]"#;

/// One check of the conformance suite.
#[derive(Debug, Clone)]
pub struct ConformanceCheck {
    /// What the scheme must do.
    pub title: &'static str,
    /// What it did instead, if it failed.
    pub failure: Option<String>,
}

/// Runs the conformance suite on a `scheme`, which is a name or the path of a plug-in. The
/// `assignments` are as for [`ScenarioBuilder::assignments`]. Each run has a folder of its own in [`Options::out`].
pub fn check_conformance(
    scheme: &str,
    assignments: &[String],
    options: &Options,
) -> Result<Vec<ConformanceCheck>> {
    let load =
        |toml| ScenarioBuilder::from_toml(toml).schemes([scheme]).assignments(assignments).load();
    let on_fabric = |name, toml, judge: fn(&RunResult) -> Result<Option<String>>| {
        let mut options = options.clone();
        options.out = options.out.map(|out| out.join(name));
        let results = load(toml)?.compare(&options)?;
        let run = &results.runs()[0];
        match run.summary().status {
            Status::Finished => judge(run),
            Status::Incomplete => {
                Ok(Some(format!("the run did not finish: {}", run.summary().diagnosis.join(" "))))
            }
        }
    };
    let scenario = load(ONE_SWITCH)?;
    let fabric = scenario.as_ref().build(&scenario.schemes()[0], 1)?.fabric;
    let checks = [
        (
            "random events keep its limits in range, and its timer stops",
            check_events(&fabric.scheme).err(),
        ),
        (
            "a lone flow through one switch fills the link",
            on_fabric("one-switch", ONE_SWITCH, fills_the_link)?,
        ),
        (
            "a lone flow through three tiers fills the link",
            on_fabric("three-tiers", THREE_TIERS, fills_the_link)?,
        ),
        ("a 256-to-1 incast drains without loss", on_fabric("incast", INCAST, delivers_all)?),
    ];
    Ok(checks.map(|(title, failure)| ConformanceCheck { title, failure }).into())
}

fn delivers_all(run: &RunResult) -> Result<Option<String>> {
    let (messages, drops) = (&run.summary().messages, &run.summary().drops);
    if messages.delivered < messages.total {
        return Ok(Some(format!(
            "it delivered {} of {} messages",
            messages.delivered, messages.total
        )));
    }
    Ok((*drops != Default::default()).then(|| "switches dropped lossless packets".to_owned()))
}

fn fills_the_link(run: &RunResult) -> Result<Option<String>> {
    let messages = run.rows::<MessageRow>()?.collect::<Result<Vec<_>>>()?;
    let flow = messages.iter().max_by_key(|message| message.bytes);
    match flow.and_then(|it| Some((it.acked_ns? - it.start_ns?) as f64 / it.ideal_ns as f64)) {
        Some(slowdown) if slowdown >= MAX_SLOWDOWN => Ok(Some(format!(
            "the flow took {slowdown:.2} times its ideal time, and {MAX_SLOWDOWN} is the limit"
        ))),
        _ => delivers_all(run),
    }
}
