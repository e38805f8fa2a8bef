//! Takes over a comparison that another build has left unfinished.
//!
//! One verdict never mixes builds. So that build's runs move to a folder such as `build-1a2b3c4d`, where they stay
//! whole, and each leaves in its place a run of this build that has yet to begin. See journal 1703.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use fabric_measure::comparable_groups_led_by;
use fabric_records::{Run, Summary, read_plain, run_dir};
use fabric_scenario::{Loader, Request};
use fabric_study::{BUILD, JobFactory, PlanFile, PreparedRun};

use crate::{Error, Result};

const PREFIX: &str = "build-";

/// Whether `run` has been moved out of a comparison in or below `dir`.
pub(super) fn is_set_aside(run: &Run, dir: &Path) -> bool {
    home_of(run, dir).is_some()
}

/// Does that for each comparison among the runs that are `found` below `dir`, with `even_if_finished` for every one.
/// Returns a note on each, so none if nothing has changed. If it is cut short, the next call does the rest.
pub(super) fn carry_over(dir: &Path, found: &[Run], even_if_finished: bool) -> Result<Vec<String>> {
    let mut comparisons = BTreeMap::<&Path, Vec<&Run>>::new();
    let mut to_begin = Vec::new();
    for run in found {
        match (home_of(run, dir), comparison_of(run)) {
            (Some(home), _) => to_begin.extend((!home.exists()).then(|| (run.clone(), home))),
            (None, Some(out)) if out.starts_with(dir) => {
                comparisons.entry(out).or_default().push(run)
            }
            _ => {}
        }
    }
    let mut to_move = Vec::new();
    for (out, runs) in comparisons {
        to_move
            .extend(runs_to_move(out, &runs, even_if_finished)?.into_iter().map(|run| (out, run)));
    }
    // Nothing moves unless this build can do every run.
    for run in to_move.iter().map(|it| &it.1).chain(to_begin.iter().map(|it| &it.0)) {
        as_this_build_would(run)?;
    }
    for (out, mut run) in to_move {
        let Summary { scheme, seed, build, .. } = &run.summary;
        let build = build.as_deref().filter(|it| it.bytes().all(|it| it.is_ascii_hexdigit()));
        let name = format!("{PREFIX}{:.8}", build.unwrap_or("unknown"));
        let names =
            std::iter::once(name.clone()).chain((2..).map(|number| format!("{name}-{number}")));
        let mut places = names.map(|name| run_dir(&out.join(name), scheme, *seed));
        let aside = places.find(|it| it.symlink_metadata().is_err()).expect("some name is free");
        fabric_durable::create_dir_all(fabric_durable::folder_of(&aside))
            .and_then(|()| fabric_durable::rename(&run.dir, &aside))
            .map_err(|error| {
                Error::Incomplete(format!("cannot write {}: {error}", aside.display()))
            })?;
        let home = std::mem::replace(&mut run.dir, aside);
        to_begin.push((run, home));
    }
    let mut notes = Vec::new();
    for (run, home) in to_begin {
        if !home.exists() {
            let (scenario, Summary { scheme, seed, .. }) =
                (as_this_build_would(&run)?, &run.summary);
            PreparedRun::new(&scenario, scheme, *seed)?.leave_to_resume(&home, &run.summary)?;
        }
        let aside = comparison_of(&run).unwrap_or(&run.dir).display();
        let note = format!(
            "another build began these runs, so they are all done again; its own are kept in {aside}"
        );
        notes.extend((!notes.contains(&note)).then_some(note));
    }
    Ok(notes)
}

/// Refuses the runs that another build has left in `dir`, among those `found`, unless `scenario` has their inputs.
pub(super) fn ensure_same_inputs(
    dir: &Path,
    found: &[Run],
    scenario: &fabric_scenario::Scenario,
) -> Result<()> {
    let factory = JobFactory::default();
    for run in found.iter().filter(|run| comparison_of(run) == Some(dir)) {
        let Summary { scheme, seed, build, .. } = &run.summary;
        let key = |scenario: &fabric_scenario::Scenario| factory.job(scenario, scheme, *seed).key();
        if build.as_deref() != Some(BUILD)
            && scenario.labels().contains(scheme)
            && key(&as_this_build_would(run)?) != key(scenario)
        {
            let problem = "was begun with other inputs, or with defaults that have changed; give another --out";
            return Err(Error::InvalidInput(format!("{} {problem}", run.dir.display())));
        }
    }
    Ok(())
}

/// Those of the `runs` in `out` that another build made, and that would share a verdict with an unfinished one.
/// Unfinished ones come last, since they show a later call that there is more to do.
fn runs_to_move(out: &Path, runs: &[&Run], even_if_finished: bool) -> Result<Vec<Run>> {
    let present = || runs.iter().map(|run| (&run.summary.scheme, run.summary.seed));
    let plans = PlanFile::read_all(out).into_iter().map(|(plan, _)| plan);
    let plans = Vec::from_iter(plans.filter(|plan| plan.missing(present()) > 0));
    let is_unfinished = |Run { summary, .. }: &Run| {
        even_if_finished
            || summary.can_resume()
            || plans
                .iter()
                .any(|it| it.owns(&summary.scheme, summary.seed, summary.asked_unix_micros))
    };
    let foreign = runs.iter().filter(|run| run.summary.build.as_deref() != Some(BUILD));
    let (leading, others): (Vec<_>, _) = foreign.map(|&run| run.clone()).partition(is_unfinished);
    if leading.is_empty() {
        return Ok(Vec::new());
    }
    let mut runs =
        comparable_groups_led_by(leading, others).map_err(Error::incomplete)?.swap_remove(0);
    // A run that was cut short has no result to keep, so it begins again where it is if it can.
    let can_stay = |run: &Run| {
        let resolved = as_this_build_would(run)
            .map(|it| it.resolved(&run.summary.scheme, run.summary.seed).toml);
        resolved.is_ok_and(|toml| {
            read_plain(&run.scenario()).is_ok_and(|stored| stored == toml.as_bytes())
        })
    };
    runs.retain(|run| !(run.summary.can_resume() && can_stay(run)));
    runs.sort_by_key(|run| run.summary.can_resume());
    Ok(runs)
}

/// The scenario that this build would make of the command which began `run`.
fn as_this_build_would(run: &Run) -> Result<fabric_scenario::Scenario> {
    let (scenario, schemes) = (Some(run.scenario()), vec![run.summary.scheme.clone()]);
    Ok(Loader::within(&run.dir).load(&Request {
        scenario,
        schemes,
        is_carried_over: true,
        ..Request::default()
    })?)
}

/// The folder of the comparison in which `run` has its place, if it is in such a place.
fn comparison_of(run: &Run) -> Option<&Path> {
    run.dir
        .ancestors()
        .nth(2)
        .filter(|out| run_dir(out, &run.summary.scheme, run.summary.seed) == run.dir)
}

/// Where `run` was before it was moved, if that is in or below `dir`.
fn home_of(run: &Run, dir: &Path) -> Option<PathBuf> {
    let aside = comparison_of(run).filter(|_| run.summary.build.as_deref() != Some(BUILD))?;
    let build = run.summary.build.as_deref().unwrap_or("unknown");
    let is_aside = aside.file_name()?.to_str()?.starts_with(&format!("{PREFIX}{build:.8}"));
    let out = aside.parent().filter(|out| is_aside && out.starts_with(dir))?;
    Some(run_dir(out, &run.summary.scheme, run.summary.seed))
}
