//! Which plan `live up` starts: a new one, or the one that the folder holds already.

use anyhow::{Result, ensure};
use fabric_messaging::protocol::token_as_carried;
use fabric_model::Experiment;
use fabric_model::schemes::AnyScheme;
use fabric_scenario::Shipped;

use crate::folder::{Folder, PLAN};
use crate::plan::{Options, Origin, Plan};
use crate::upgrade::upgrade;
use crate::{corrected_law, token};

impl Plan {
    /// Makes the plan and keeps it in `folder`. One that is there already stands, and what is
    /// `asked` must either name no scenario or describe the same fabric.
    pub fn make(folder: &Folder, asked: &Options) -> Result<Self> {
        let token = asked.token.as_deref().map(token_as_carried).transpose()?.map(str::to_owned);
        let asked = &Options { token, ..asked.clone() };
        let mut options = asked.clone();
        let saved =
            folder.path(PLAN).exists().then(|| Self::read_to_start(folder, asked)).transpose()?;
        if let Some((saved, given)) = saved.as_ref().and_then(Self::token).zip(asked.token.as_ref())
        {
            let dir = folder.root().display();
            ensure!(saved == given, "the fabric in {dir} has another token; leave out --token");
        }
        let (request, spread) = (&options.request, &options.spread);
        let is_bare = request.scenario.is_none()
            && request.profile.is_none()
            && [&request.schemes, &request.sets, &spread.machines].iter().all(|it| it.is_empty())
            && (options.scale, options.pace) == (None, None);
        let saved = match saved {
            Some(saved)
                if is_bare && options.silence.is_none_or(|it| it == saved.timing.silence) =>
            {
                return Ok(saved);
            }
            saved => saved,
        };
        if options.request.scenario.is_none() {
            options.request.scenario = Some(Shipped::named("live")?.path());
        }
        if let Some(saved) = &saved {
            options.token = options.token.or_else(|| saved.token.clone());
            options.pace.get_or_insert(saved.timing.pace);
            options.silence.get_or_insert(saved.timing.silence);
            options.spread.base_port.get_or_insert(saved.layout.base_port);
        }
        let (plan, experiment, origin) = match &saved {
            Some(saved) if folder.was_upgraded() => {
                saved.work_out_with_own_defaults(folder, &options)?
            }
            _ => Self::work_out(&options)?,
        };
        let Some(saved) = saved else {
            let lock = folder.lock_for_starting()?;
            if folder.path(PLAN).exists() {
                // Another command has saved its plan meanwhile.
                drop(lock);
                return Self::make(folder, asked);
            }
            folder.ensure_unused(plan.local_nodes())?;
            plan.save(folder, &experiment, &origin, asked.build)?;
            return Ok(plan);
        };
        let is_same_place = saved.layout.this_machine == plan.layout.this_machine
            && (options.spread.machines.is_empty()
                || saved.layout.machines == plan.layout.machines);
        if is_same_place && corrected_law::is_correction(folder, &saved, &plan, experiment)? {
            return corrected_law::adopt(folder, saved, plan, origin, asked.build);
        }
        ensure!(
            is_same_place && saved.fingerprint == plan.fingerprint,
            "{} holds a different fabric; give the same options as before or only --dir, or else \
             another --dir",
            folder.root().display()
        );
        Ok(saved)
    }

    /// Works out what the `options` ask of this fabric, which has the defaults of the build that made it. So
    /// what they leave out is as the fabric has it. Options that do not fit those settings are taken alone.
    fn work_out_with_own_defaults(
        &self,
        folder: &Folder,
        options: &Options,
    ) -> Result<(Self, Experiment, Origin)> {
        let has_plugin = matches!(self.fabric.scheme, AnyScheme::Plugin(_));
        let mut completed = options.clone();
        completed.request.defaults = Origin::read(folder)?.settings(has_plugin)?;
        Self::work_out(&completed).or_else(|_| Self::work_out(options))
    }

    /// Returns the plan that is kept in `folder`, after upgrading the folder. A fabric that has no token
    /// gets one as a new fabric does.
    fn read_to_start(folder: &Folder, asked: &Options) -> Result<Self> {
        upgrade(folder, asked.build)?;
        let _lock = folder.lock_for_starting()?;
        let mut plan = Self::read(folder, asked.build)?;
        if plan.token.is_none() {
            plan.token = Some(token::choose(&plan.layout, asked.token.as_deref())?);
            plan.write(folder, asked.build)?;
        }
        Ok(plan)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Spread;

    #[test]
    fn another_address_or_silence_for_an_existing_fabric_is_refused_and_not_ignored() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        let with_second_at = |address: &str| Options {
            token: Some("shared".into()),
            spread: Spread {
                machines: vec!["127.0.0.1".into(), address.into()],
                ..Spread::default()
            },
            ..Options::default()
        };
        let silence = Plan::make(&folder, &with_second_at("127.0.0.2")).unwrap().timing.silence;
        let with_silence = |silence| Options { silence: Some(silence), ..Options::default() };
        for (same, other) in [
            (with_second_at("127.0.0.2"), with_second_at("127.0.0.3")),
            (with_silence(silence), with_silence(silence * 2)),
        ] {
            Plan::make(&folder, &same).unwrap();
            let error = Plan::make(&folder, &other).unwrap_err().to_string();
            assert!(error.contains("a different fabric"), "{error}");
        }
    }
}
