//! Compares the runs from before a change with those from after it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::path::{Path, PathBuf};

use fabric_durable::Outputs;
use fabric_measure::stated_requirements;
use fabric_records::Summary;
use fabric_study::stored::StudyKind;
use fabric_study::{compared_runs, reports};
use fabric_verdict::before_after::{ComparedRun, Differences, Incomparable, Side};

use crate::comparison::RunsOfSide;
use crate::{ComparisonPlan, Error, Options, Result, Results, Scenario, SeedCount};

/// Unless the options or a scenario ask for several seeds, scenarios run on this many. Three are the fewest that
/// can rule out luck, and only for a large change.
const DEFAULT_SEEDS: u64 = 5;

/// The folders for the runs of each side, if it is a scenario.
const SIDES: [&str; 2] = ["before", "after"];

const PAGE: &str = "compare.html";
const JSON: &str = "compare.json";

/// One side of [`compare`].
#[derive(Clone, Copy)]
pub enum Operand<'a> {
    /// A folder that `run` wrote, or the folder of one scheme or one run. Of runs that cannot share a verdict,
    /// the latest are taken, as by [`Results::open`].
    Folder(&'a Path),
    /// Results that are at hand.
    Results(&'a Results),
    /// The [same](Results::side), which may have come from another process.
    Side(&'a Side),
    /// A scenario, which is run first.
    Scenario(&'a Scenario),
}

impl<'a> From<&'a Path> for Operand<'a> {
    fn from(dir: &'a Path) -> Self {
        Self::Folder(dir)
    }
}

impl<'a> From<&'a Results> for Operand<'a> {
    fn from(results: &'a Results) -> Self {
        Self::Results(results)
    }
}

impl<'a> From<&'a Scenario> for Operand<'a> {
    fn from(scenario: &'a Scenario) -> Self {
        Self::Scenario(scenario)
    }
}

/// What has changed between two sides. It displays as `fabric-bench compare` prints it.
#[derive(Debug, Clone)]
pub struct Compared {
    differences: Differences,
    page: Option<PathBuf>,
}

/// Lists the settings that differ between two sides, and then each metric with whether its change exceeds the
/// noise between seeds. `docs/compare.md` gives the rules.
///
/// A scenario runs on the seeds of the `options`. By default it takes those of the other side, or else five. If the
/// options have a folder, that gets `compare.html`, `compare.json`, and the runs of scenarios in `before` and `after`.
///
/// ```
/// use fabric_bench::{Options, Scenario, compare};
/// let before: Scenario = r#"schemes = ["hpcc"]
///     topology = { kind = "star", hosts = 5 }
///     reads = [{ servers = 4, clients = 1, bytes = "256KiB" }]"#.parse()?;
/// let after = before.to_builder().set("topology.rate", "400Gbps").load()?;
/// let compared = compare(&before, &after, &Options::new())?;
/// assert!(compared.differences().settings.iter().any(|it| it.key == "topology.rate"));
/// # Ok::<(), fabric_bench::Error>(())
/// ```
pub fn compare<'a, 'b>(
    before: impl Into<Operand<'a>>,
    after: impl Into<Operand<'b>>,
    options: &Options,
) -> Result<Compared> {
    let operands = [before.into(), after.into()];
    let outputs = options
        .out
        .as_deref()
        .map(|dir| Outputs::new(dir, "compare").by_build(fabric_study::BUILD));
    outputs.as_ref().map(|it| it.check(&[PAGE, JSON])).transpose()?;
    let mut notes = Vec::new();
    let is_run = |side: usize| matches!(operands[side], Operand::Scenario(_));
    let made_here =
        (0..2).filter(|&it| is_run(it)).map(|it| Some(options.out.as_ref()?.join(SIDES[it])));
    let made_here = Vec::from_iter(made_here.flatten());
    let known =
        [read(operands[0], &made_here, &mut notes)?, read(operands[1], &made_here, &mut notes)?];
    let [before, after] = simulate_the_rest(operands, known, options)?;
    for (operand, side) in operands.into_iter().zip([&before, &after]) {
        let Operand::Scenario(scenario) = operand else { continue };
        notes.extend(note_on_schemes_not_run(scenario, side));
    }
    let mut differences = Differences::of(&before, &after).map_err(refusal)?;
    differences.notes.splice(..0, notes);
    let compared = Compared { differences, page: options.out.as_ref().map(|dir| dir.join(PAGE)) };
    if let Some(outputs) = outputs {
        outputs.write(&[(PAGE, compared.html()), (JSON, compared.differences.json())])?;
    }
    Ok(compared)
}

fn refusal(why: Incomparable) -> Error {
    match why {
        Incomparable::NoResult(problem) => Error::Incomplete(problem),
        Incomparable::NoSchemeInCommon(problem) => Error::InvalidInput(format!(
            "{problem}; to compare two schemes, name the folder of one on either side"
        )),
    }
}

/// A side that needs no simulation.
struct Known {
    side: Side,
    /// The folder of some run of each scheme, where that is at hand.
    folders: HashMap<String, PathBuf>,
}

/// Reads an `operand` that needs no simulation, and adds to the `notes`. The command's own runs go in the folders `made_here`.
fn read(
    operand: Operand<'_>,
    made_here: &[PathBuf],
    notes: &mut Vec<String>,
) -> Result<Option<Known>> {
    let dir = match operand {
        Operand::Folder(dir) => dir,
        Operand::Results(results) => {
            let folders = results.runs().iter().map(|it| (it.scheme().into(), it.dir().into()));
            return Ok(Some(Known { side: results.side(), folders: folders.collect() }));
        }
        Operand::Side(side) => {
            let folder = |run: &ComparedRun| {
                let Summary { scheme, seed, .. } = &run.summary;
                (scheme.clone(), Path::new(&side.name).join(scheme).join(format!("seed-{seed}")))
            };
            let folders = side.runs.iter().map(folder).collect();
            return Ok(Some(Known { side: side.clone(), folders }));
        }
        Operand::Scenario(_) => return Ok(None),
    };
    let name = dir.display().to_string();
    if StudyKind::latest_in(dir).is_some() || reports::compares_designs(dir) {
        return Err(Error::InvalidInput(format!(
            "{name} has a sweep, a search or several designs, and so no one set of settings; name \
             the folder of one run or one design below it"
        )));
    }
    let RunsOfSide { runs, judged_by, left_out } = RunsOfSide::of(dir, made_here)?;
    if left_out > 0 {
        notes.push(format!(
            "Only the latest runs in {name} are compared. Those with other inputs, another build or \
             a repeated seed are left out: {left_out}."
        ));
    }
    let folders = runs.iter().map(|it| (it.summary.scheme.clone(), it.dir.clone())).collect();
    let mut runs = compared_runs(&runs).map_err(Error::of_records)?;
    if let Some(requirements) = stated_requirements(&judged_by).map_err(Error::of_records)? {
        runs.iter_mut().for_each(|run| run.requirements.clone_from(&requirements));
    }
    Ok(Some(Known { side: Side { name, runs }, folders }))
}

/// Returns the `scenario` under the schemes of a `known` side, unless its schemes were asked for by name.
///
/// A label that means nothing to the scenario, such as a plug-in's, keeps the module and parameters that its runs had.
fn under_schemes_of(scenario: &Scenario, known: &Known) -> Scenario {
    if scenario.has_chosen_schemes() {
        return scenario.clone();
    }
    let (mut builder, mut labels) = (scenario.to_builder(), Vec::new());
    for (label, run) in
        BTreeMap::from_iter(known.side.runs.iter().map(|it| (&it.summary.scheme, it)))
    {
        let as_it_was = || {
            let mut table = run.settings.as_ref()?.scheme()?.clone();
            let base = table.get("base")?.as_str()?.split(' ').next()?;
            let module = std::path::absolute(known.folders.get(label)?.join(base)).ok()?;
            if module.is_file() {
                table.insert("base".into(), module.to_str()?.into());
            }
            builder.clone().set_value(&format!("scheme.{label}"), &serde_json::json!(table)).ok()
        };
        let mut choices = [Some(builder.clone()), as_it_was()].into_iter().flatten();
        if let Some(found) = choices.find(|it| it.clone().schemes([label]).load().is_ok()) {
            builder = found;
            labels.push(label.clone());
        }
    }
    builder.schemes(labels).load().unwrap_or_else(|_| scenario.clone())
}

/// A scenario's change may be all in its schemes, so a `side` that has none of them must say so.
fn note_on_schemes_not_run(scenario: &Scenario, side: &Side) -> Option<String> {
    let own = scenario.schemes();
    side.runs.iter().all(|it| !own.contains(&it.summary.scheme)).then(|| {
        format!(
            "{} was run under the other side's schemes, and not under its own. To compare those, \
             add `--scheme {}`.",
            scenario.name(),
            own.join(",")
        )
    })
}

/// Runs the `operands` that are not `known`. Both are checked before either is begun.
fn simulate_the_rest(
    operands: [Operand<'_>; 2],
    known: [Option<Known>; 2],
    options: &Options,
) -> Result<[Side; 2]> {
    let scenarios = operands.map(|it| if let Operand::Scenario(it) = it { Some(it) } else { None });
    let other = known.iter().flatten().next();
    let scenarios = scenarios.map(|it| {
        it.map(|scenario| {
            other.map_or_else(|| scenario.clone(), |it| under_schemes_of(scenario, it))
        })
    });
    let (scenarios, known) =
        (scenarios.each_ref().map(Option::as_ref), known.map(|it| Some(it?.side)));
    let seeds = with_seeds(options, scenarios, known.iter().flatten().next())?;
    let labels = |side: usize| match (scenarios[side], &known[side]) {
        (Some(scenario), _) => BTreeSet::from_iter(scenario.schemes().iter().cloned()),
        (_, runs) => {
            runs.iter().flat_map(|it| &it.runs).map(|it| it.summary.scheme.clone()).collect()
        }
    };
    let shared = &labels(0) & &labels(1);
    let plan = |side: usize, name: &str| {
        let Some(scenario) = scenarios[side] else { return Ok(None) };
        if shared.is_empty() && labels(0).len() > 1 && labels(1).len() > 1 {
            return Err(Error::invalid_input(
                "no scheme is on both sides; name the schemes to compare",
            ));
        }
        // A scheme that the other side lacks would not be compared.
        let is_whole = shared.is_empty() || shared == labels(side);
        let scenario =
            if is_whole { scenario.clone() } else { scenario.with_schemes(shared.clone())? };
        let plans = seeds.iter().cloned().map(|mut options| {
            options.out = options.out.map(|dir| dir.join(name));
            ComparisonPlan::new(&scenario, &options)
        });
        Ok(Some((plans.collect::<Result<Vec<_>>>()?, format!("{} ({name})", scenario.name()))))
    };
    let plans = [plan(0, SIDES[0])?, plan(1, SIDES[1])?];
    let mut sides = known.into_iter().zip(plans).map(|(known, plans)| -> Result<Side> {
        let Some((plans, name)) = plans else {
            return Ok(known.expect("only a scenario is not read"));
        };
        let mut side = Side { name, runs: Vec::new() };
        for plan in plans {
            let simulated = plan.simulate()?;
            simulated.ensure_complete()?;
            let results = simulated.judge_unless(options.cancellation.stop_flag())?;
            // The results of a kept folder include its earlier runs.
            if options.out.is_some() {
                side = results.side();
            } else {
                side.runs.extend(results.side().runs);
            }
        }
        Ok(side)
    });
    let mut next = || sides.next().expect("there are two");
    Ok([next()?, next()?])
}

/// Gives both `scenarios` the same seeds, which by default are those of a side that is `known`. Options hold only
/// consecutive seeds, so this returns them for each unbroken range.
fn with_seeds(
    options: &Options,
    scenarios: [Option<&Scenario>; 2],
    known: Option<&Side>,
) -> Result<Vec<Options>> {
    let Some(first) = scenarios.into_iter().flatten().next() else { return Ok(Vec::new()) };
    let seeds = BTreeSet::from_iter(known.iter().flat_map(|it| &it.runs).map(|it| it.summary.seed));
    if known.is_some() && options.first_seed.is_none() && options.seed_count.is_none() {
        let of_range = |it: &[u64]| options.clone().seed(it[0]).seeds(it.len() as u64);
        return Ok(Vec::from_iter(seeds).chunk_by(|a, b| b - a == 1).map(of_range).collect());
    }
    let asked = scenarios.iter().flatten().filter_map(|it| match it.loaded.seed_count() {
        SeedCount::Fixed(count @ 2..) => Some(count),
        _ => None,
    });
    let count = match options.seed_count {
        Some(SeedCount::Auto) => {
            return Err(Error::invalid_input(
                "a comparison of two sides needs a fixed number of seeds",
            ));
        }
        Some(SeedCount::Fixed(count)) => count,
        None if known.is_some() => seeds.len() as u64,
        None => asked.max().unwrap_or(DEFAULT_SEEDS),
    };
    let seed = options.first_seed.or(seeds.first().copied()).unwrap_or(first.loaded.seed());
    Ok(vec![options.clone().seed(seed).seeds(count)])
}

impl Compared {
    /// The settings and the metrics that differ.
    pub fn differences(&self) -> &Differences {
        &self.differences
    }

    /// The same as a web page that needs no other file.
    pub fn html(&self) -> String {
        fabric_report::differences_html(&self.differences)
    }

    /// The file that has that page, if the options had a folder.
    pub fn page(&self) -> Option<&Path> {
        self.page.as_deref()
    }
}

impl fmt::Display for Compared {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&fabric_report::differences_text(&self.differences))
    }
}
