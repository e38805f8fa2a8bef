//! `run a.toml b.toml`: a comparison for each design in a folder of its own, and then one verdict on all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};

use fabric_bench::verdict::{Design, DesignVerdict};
use fabric_bench::{ComparisonPlan, Options, Scenario, SeedCount};
use fabric_records::{Run, read_plain};
use fabric_study::stored::StudyKind;
use fabric_study::{DesignPlan, reports};

use super::Args;
use super::gate::Ending;
use super::output::{Output, name_failed_plugins};
use crate::command::cluster::choice;
use crate::exit::{Exit, Failure, Outcome, eprint_line, print_line};
use crate::folders::folder_name;
use crate::progress::ProgressDisplay;
use crate::signals::Interrupts;
use crate::study::ScenarioArgs;

pub fn run(args: &Args, cluster: Option<&Path>) -> Outcome {
    let (output, mut warnings) = (args.output(), Vec::new());
    let scenarios = load(args, &mut warnings)?;
    let named = Vec::from_iter(scenarios.iter().map(|(name, it)| (name.as_str(), it.as_ref())));
    let DesignPlan { bills, notes } = DesignPlan::of(&named)?;
    let out = super::folder(args, &format!("{}-designs", scenarios[0].0))?;
    let outputs = reports::in_folder(&out);
    if [reports::VERDICT, "sweep.csv"].iter().any(|name| out.join(name).exists()) {
        let problem = format!("{} has the report of other runs; give another --out", out.display());
        return Err(Failure::bad_input(problem));
    }

    let (display, interrupts) = (ProgressDisplay::one_bar(), Interrupts::default());
    let options = super::options(args, cluster)?;
    let options = options.on_progress(display.callback()).cancellation(interrupts.token());
    let options = if args.seeds.is_some() { options } else { on_most_seeds(options, &scenarios) };
    prepare_folders(&out, &scenarios, args)?;
    let mut plans = Vec::new();
    for (name, scenario) in &scenarios {
        let plan =
            plans.push_mut(ComparisonPlan::new(scenario, &options.clone().out(out.join(name)))?);
        warnings.extend_from_slice(plan.warnings());
    }
    output.warn(&warnings);
    outputs.check(reports::OF_DESIGNS)?;
    interrupts.install()?;
    let earlier = EarlierDesigns::withdraw(&out, &Vec::from_iter(named.iter().map(|it| it.0)))?;
    if !args.recovery.resume {
        choice::announce(args.cluster.as_deref());
    }

    let (mut designs, mut details, mut endings) =
        (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let mut plans = VecDeque::from_iter(plans.into_iter().enumerate());
    let mut topped_up = BTreeSet::new();
    while let Some((position, plan)) = plans.pop_front() {
        let (name, bills) = (&scenarios[position].0, &bills[position]);
        let simulated = plan.simulate().inspect_err(|_| earlier.restore_if_true())?;
        crate::memory::release_freed();
        output.warn(simulated.warnings());
        if !simulated.is_complete() {
            drop(display);
            output.name_missing(simulated.missing());
            eprint_line("Not every design was run. To go on, repeat the command with --resume.");
            return Ok(Exit::Incomplete);
        }
        let results = simulated.judge()?;
        name_failed_plugins(&results);
        endings.insert(position, Ending::of(&simulated, Some(&results), false));
        designs.extend(Design::new(name, results.verdict(), bills).map(|it| (position, it)));
        if output == Output::Verbose {
            details.insert(position, format!("Design {name}\n\n{results}\n\n"));
        }
        if plans.is_empty() {
            // A design must not pass only because it lacks a seed on which another has failed.
            let most = designs.values().map(Design::seed_count).max().unwrap_or(0);
            for (&position, _) in
                designs.iter().filter(|(_, it)| it.passes && it.seed_count() < most)
            {
                if topped_up.insert((position, most)) {
                    let (name, scenario) = &scenarios[position];
                    let more = options.clone().seeds(most as u64).resume(true).out(out.join(name));
                    plans.push_back((position, ComparisonPlan::new(scenario, &more)?));
                }
            }
        }
    }
    drop(display);

    let verdict = DesignVerdict::of(designs.into_values().collect(), notes);
    publish(&verdict, &out, output, &String::from_iter(details.into_values()))?;
    Ok(of_all(&Vec::from_iter(endings.into_values())).exit(args.require))
}

fn of_all(endings: &[Ending]) -> Ending {
    Ending {
        is_complete: endings.iter().all(|ending| ending.is_complete),
        went_as_asked: endings.iter().all(|ending| ending.went_as_asked),
        passes: endings.iter().any(|ending| ending.passes),
        may_pass_later: endings.iter().any(|ending| ending.may_pass_later),
    }
}

/// Gives every design as many seeds as any asks for, since each is judged by its worst.
fn on_most_seeds(options: Options, designs: &[(String, Scenario)]) -> Options {
    let counts = designs.iter().map(|(_, it)| match it.as_ref().seed_count() {
        SeedCount::Fixed(count) => Some(count),
        SeedCount::Auto => None,
    });
    match counts.collect::<Option<Vec<_>>>() {
        Some(counts) => options.seeds(counts.into_iter().max().unwrap_or(1)),
        // Each then has its own count, and those that pass get the rest afterwards.
        None => options,
    }
}

/// Refuses a link in place of a design's folder. A command that is resumed then takes over another build's runs, since no
/// other makes the verdict on designs, and one verdict never mixes builds.
fn prepare_folders(out: &Path, designs: &[(String, Scenario)], args: &Args) -> Result<(), Failure> {
    let outputs = reports::in_folder(out);
    designs.iter().try_for_each(|(name, _)| outputs.check_no_link(Path::new(name)))?;
    if args.recovery.resume {
        outputs.check(reports::OF_DESIGNS)?;
        let folders = Vec::from_iter(designs.iter().map(|(name, it)| (out.join(name), it)));
        args.output().warn(&ComparisonPlan::carry_over(&folders)?);
    }
    Ok(())
}

/// The verdict and the list of designs that a folder had before this command.
struct EarlierDesigns<'a> {
    out: &'a Path,
    names: Vec<String>,
    files: Vec<(&'static str, Vec<u8>)>,
    runs: Vec<(PathBuf, Option<String>)>,
}

impl<'a> EarlierDesigns<'a> {
    /// Removes the verdict in `out`, and gives that folder to the designs with these `names`.
    fn withdraw(out: &'a Path, names: &[&str]) -> Result<Self, Failure> {
        let read = |&name: &&'static str| Some((name, read_plain(&out.join(name)).ok()?));
        let files = reports::OF_DESIGNS.iter().filter_map(read).collect();
        let earlier = Self { out, names: reports::planned_designs(out), files, runs: digests(out) };
        reports::plan_designs(out, names)?;
        reports::in_folder(out).remove(reports::OF_DESIGNS)?;
        Ok(earlier)
    }

    /// Puts both back, unless a run has begun or ended since. The caller has a failure of its own to
    /// tell, so one here is ignored.
    fn restore_if_true(&self) {
        if digests(self.out) == self.runs {
            let names = Vec::from_iter(self.names.iter().map(String::as_str));
            _ = reports::plan_designs(self.out, &names);
            _ = reports::in_folder(self.out).write(&self.files);
        }
    }
}

/// The folder of each run below `out`, with its digest if it has ended.
fn digests(out: &Path) -> Vec<(PathBuf, Option<String>)> {
    let runs = Run::find(out).unwrap_or_default();
    runs.into_iter().map(|run| (run.dir, run.summary.digest)).collect()
}

/// Loads each design with the same flags, and names it.
fn load(args: &Args, warnings: &mut Vec<String>) -> Result<Vec<(String, Scenario)>, Failure> {
    let paths = Vec::from_iter(args.what.scenario.iter().chain(&args.designs));
    let stem = |path: &Path| folder_name(&path.file_stem().unwrap_or_default().to_string_lossy());
    let mut designs = Vec::<(String, Scenario)>::new();
    for &path in &paths {
        // Files of one name are told apart by their folders. Some file systems ignore case.
        let name =
            match paths.iter().filter(|it| stem(it).eq_ignore_ascii_case(&stem(path))).count() {
                1 => stem(path),
                _ => folder_name(&path.with_extension("").to_string_lossy())
                    .trim_matches('-')
                    .to_owned(),
            };
        if designs.iter().any(|(other, _)| other.eq_ignore_ascii_case(&name)) {
            let problem = format!("two designs are called {name}; list each once, or rename one");
            return Err(Failure::bad_input(problem));
        }
        let scenario =
            ScenarioArgs { scenario: Some(path.clone()), ..args.what.clone() }.builder().load()?;
        super::check(args, &scenario, warnings)?;
        designs.push((name, scenario));
    }
    Ok(designs)
}

/// Writes the `verdict` into `out`, and prints it after the `details`.
fn publish(verdict: &DesignVerdict, out: &Path, output: Output, details: &str) -> Outcome {
    let json = serde_json::to_string_pretty(verdict).expect("a verdict is plain data");
    let page = fabric_report::designs_html(verdict);
    reports::in_folder(out)
        .write(&[(reports::DESIGNS, format!("{json}\n")), (reports::PAGE, page)])?;
    let (text, page) = (verdict.text(), out.join(reports::PAGE));
    StudyKind::Designs.keep_printed(out, &text, None)?;
    if output == Output::Json {
        return print_line(json);
    }
    print_line(format_args!(
        "{details}{text}\n\nReport, with a link to each design's own: {}",
        page.display()
    ))
}
