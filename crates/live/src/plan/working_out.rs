//! How a plan follows from a scenario and from what the user asks for.

use std::time::Duration as WallTime;

use anyhow::{Context, Result, bail, ensure};
use fabric_messaging::protocol::token_as_carried;
use fabric_model::Experiment;
use fabric_model::ids::TagId;
use fabric_model::units::Duration;
use fabric_scenario::{Request, Scenario};

use super::Plan;
use super::file::{self, Essentials};
use super::origin::Origin;
use crate::folder::Folder;
use crate::layout::{Layout, Spread};
use crate::token;
use crate::tuning::{Timing, check_pause_bound};

/// Every machine must choose the same pace, and none knows what the others have.
const CORES_ASSUMED: usize = 2;

/// What the user asks of `live up`.
#[derive(Debug, Clone, Default)]
pub struct Options {
    /// The scenario, of whose schemes the first is used.
    pub request: Request,
    /// What to divide rates and buffers by.
    pub scale: Option<u32>,
    /// The simulated time in a second.
    pub pace: Option<Duration>,
    /// How long a neighbour may say nothing.
    pub silence: Option<WallTime>,
    /// What neighbours and clients must know. A fabric on loopback can provide its own.
    pub token: Option<String>,
    /// The build of the program.
    pub build: &'static str,
    /// Where the nodes go.
    pub spread: Spread,
}

impl Plan {
    pub(crate) fn work_out(options: &Options) -> Result<(Self, Experiment, Origin)> {
        let Options { request, scale, pace, silence, token, spread, .. } = options;
        ensure!(*pace != Some(Duration::ZERO), "--pace must be above 0");
        let build = |timeouts| {
            let defaults = [request.defaults.clone(), timeouts].concat();
            let scenario =
                Scenario::load(&Request { defaults, allows_no_load: true, ..request.clone() })?
                    .run_live_at(scale.unwrap_or(1));
            let experiment = scenario.build(&scenario.labels()[0], scenario.seed())?;
            anyhow::ensure!(
                experiment.fabric.settings.engine == fabric_model::settings::Engine::Packet,
                "a live fabric carries real packets, so `engine` must be \"packet\""
            );
            if let Some(table) = experiment.fabric.settings.switch.own_tables().next() {
                bail!("the live fabric has one kind of switch, so remove `{}`", table.key());
            }
            Ok((experiment, scenario))
        };
        let draft = build(Vec::new())?.0.fabric;
        ensure!(
            draft.topology.scale_up().is_none(),
            "the topology has scale-up domains, and a live fabric carries only frames over cables; \
             simulate it with `run`, or use a topology without them"
        );
        ensure!(
            !draft.receivers_learn_at_ack(),
            "a live fabric has no way round itself to tell a receiver of an ACK; set \
             dependencies.receiver_learns to \"at-delivery\""
        );
        let cores = match spread.machines.len() {
            0 | 1 => std::thread::available_parallelism().map_or(1, usize::from),
            machines => machines * CORES_ASSUMED,
        };
        let timing = Timing::new(&draft, cores, *pace, *silence);
        let (mut experiment, scenario) = build(timing.timeouts(&draft))?;
        check_pause_bound(&experiment.fabric)?;
        experiment.fabric.nics_can_restart = true;
        let layout = Layout::new(&experiment.fabric.topology, spread)?;
        let token = Some(token::choose(&layout, token.as_deref())?);

        let label = scenario.labels()[0].clone();
        let resolved = scenario.resolved(&label, scenario.seed());
        let origin = Origin {
            name: scenario.name().to_owned(),
            label,
            toml: resolved.toml,
            files: resolved.files.into_iter().map(|(name, bytes)| (name, bytes.to_vec())).collect(),
            tags: experiment.tags.iter().cloned().chain(["client".to_owned()]).collect(),
        };
        let mut plan = Self::new(&experiment, &origin, timing, layout, token)?;
        if plan.layout.machines.len() == 1 {
            (plan.id, plan.is_id_agreed) = (u128::from_le_bytes(crate::random()), true);
        }
        Ok((plan, experiment, origin))
    }

    /// Works out the plan of the fabric in `folder` from its scenario, and from the `body` of a plan that
    /// another build wrote.
    pub(super) fn work_out_again(folder: &Folder, body: &[u8]) -> Result<Self> {
        let origin = Origin::read(folder)?;
        let experiment = origin.experiment().context("its scenario does not load")?;
        let (Essentials { id, is_id_agreed, pace, silence, layout, token }, format) =
            file::essentials(body, folder)?;
        ensure!(
            layout.homes.len() == experiment.fabric.topology.node_count(),
            "its scenario now has other nodes"
        );
        // Earlier builds accepted tokens that no client could give.
        let token = token.and_then(|it| token_as_carried(&it).ok().map(str::to_owned));
        let timing = Timing::new(&experiment.fabric, 1, Some(pace), Some(silence));
        let mut plan = Self::new(&experiment, &origin, timing, layout, token)?;
        if is_id_agreed {
            (plan.id, plan.is_id_agreed) = (id, true);
        }
        plan.outdated = Some((format, experiment.into()));
        Ok(plan)
    }

    /// Returns the plan of a fabric whose id has yet to be agreed.
    fn new(
        experiment @ Experiment { fabric, flows, .. }: &Experiment,
        origin: &Origin,
        timing: Timing,
        layout: Layout,
        token: Option<String>,
    ) -> Result<Self> {
        let fingerprint = fingerprint(experiment, timing, &layout)?;
        Ok(Self {
            id: fingerprint,
            is_id_agreed: false,
            fingerprint,
            fabric: fabric.clone(),
            timing,
            layout,
            token,
            client_tag: TagId(origin.tags.len().saturating_sub(1) as u32),
            has_load: !(flows.is_empty() && fabric.loads.is_empty()),
            outdated: None,
        })
    }
}

/// Returns a hash of all that the machines of one fabric must have been asked alike.
pub(crate) fn fingerprint(
    experiment: &Experiment,
    timing: Timing,
    layout: &Layout,
) -> Result<u128> {
    let Experiment { fabric, flows, steps, .. } = experiment;
    let asked = (fabric, flows, steps, timing, &layout.homes, layout.base_port);
    let hash = blake3::hash(&postcard::to_stdvec(&asked)?);
    Ok(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trimming_is_accepted_for_the_sake_of_clients_although_every_load_is_lossless() {
        for load in ["", "reads = [{ servers = 2, clients = 1, bytes = '1kB' }]"] {
            let mut options = Options::default();
            options.request.text = Some(format!(
                "topology = {{ kind = 'star', hosts = 4 }}
                 switch.trimming.enabled = true
                 nic.recovery = 'selective-repeat'
                 {load}"
            ));
            let (_, experiment, _) = Plan::work_out(&options).unwrap();
            assert!(experiment.fabric.settings.switch.trimming.enabled);
        }
    }
}
