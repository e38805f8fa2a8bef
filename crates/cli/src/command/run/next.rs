//! The command to try after a `run`, which depends on how the run came out.

use std::collections::BTreeSet;
use std::path::Path;

use fabric_bench::verdict::{Certainty, Grade, RequirementStatus, SchemeResult};
use fabric_bench::{Results, Scenario, SeedCount, Verdict};
use fabric_model::schemes::AnyScheme;
use fabric_records::{Engine, Run};
use serde::{Serialize, Serializer};
use serde_json::json;

use super::{Args, long_run};
use crate::describe::estimate::rough_time;

const PROGRAM: &str = "fabric-bench";
/// `docs/verdict.md` asks for at least this many seeds before a decision.
const MIN_SEEDS: u64 = 5;
/// Schemes that are too close to call on this many seeds differ too little to matter.
const MAX_SEEDS: u64 = 20;
/// The scheme that standard NICs run.
const USUAL_SCHEME: &str = "dcqcn";
const REAL_WATCHDOG: [&str; 2] = ["watchdog.action=drop", "watchdog.detection_time=200ms"];
const MAX_SCHEMES_PER_FLAG: usize = 7;

/// A command, and what it is for.
pub struct NextStep {
    /// Words that follow "Next, ", as in "to write the configuration of switches and NICs".
    pub purpose: String,
    /// The arguments of `fabric-bench`. Each flag is joined to its value, and quoted for a shell.
    arguments: Vec<String>,
}

impl NextStep {
    /// Chooses the step after the command with these `args`, which asked for its `own` runs of a `scenario`. It
    /// `can_resume` if it was stopped on this machine before all its runs had ended.
    pub fn after(
        args: &Args,
        scenario: Option<&Scenario>,
        own: &[Run],
        results: &Results,
        can_resume: bool,
    ) -> Self {
        let (verdict, dir) = (results.verdict(), quoted_path(results.dir()));
        let is_folder = matches!(super::resume::lone_folder(args), Ok(Some(_)));
        if can_resume {
            return Self::resume(same_command(args, is_folder), args, results.dir());
        }
        let Some(chosen) = verdict.leader_on_sale().or(verdict.leader()) else {
            return Self::new("to see where the pauses began", [format!("explain {dir}")]);
        };
        if !chosen.broken_promises.is_empty() {
            return Self::new("to see what failed the check", [format!("check {dir}")]);
        }
        Self::after_choice(args, scenario, own, results, (chosen, is_folder))
    }

    /// Does as [`Self::after`], once the verdict has `chosen` a scheme that kept the promises.
    fn after_choice(
        args: &Args,
        scenario: Option<&Scenario>,
        own: &[Run],
        results: &Results,
        (chosen, is_folder): (&SchemeResult, bool),
    ) -> Self {
        let (verdict, dir) = (results.verdict(), quoted_path(results.dir()));
        let run = results.runs().iter().find(|run| run.scheme() == chosen.scheme);
        let file = run.expect("a ranked scheme has runs").dir().join("scenario.toml");
        // A folder that was resumed alone has no flags, but each of its runs has a whole scenario.
        let inputs = if is_folder { vec![quoted_path(&file)] } else { inputs(args) };
        let again = |verb: &str, schemes: &[String], more: Vec<String>| -> Vec<String> {
            let words = [verb.to_owned()].into_iter().chain(inputs.clone());
            words.chain(scheme_flags(schemes, args)).chain(more).chain(resources(args)).collect()
        };
        let rerun = |schemes: &[String]| again("run", schemes, seeds(args.seeds));
        let schemes = &args.what.schemes;
        // The verdict also covers the runs that earlier commands left in the folder, on their own settings.
        let is_own = |scheme: &String| own.iter().any(|run| run.summary.scheme == *scheme);
        let known = known_schemes(verdict, scenario, is_own);
        let can_run_chosen = !is_folder && known.contains(&chosen.scheme);

        let lifted = unmeasurable(verdict);
        if !lifted.is_empty() {
            let purpose = "to judge without the requirements that this load has no figure for";
            return Self::new(purpose, again("run", schemes, [lifted, seeds(args.seeds)].concat()));
        }
        if is_folder && (!chosen.unfinished_seeds.is_empty() || verdict.needs_more_seeds()) {
            let words = on_all_seeds(again("run", &[], Vec::new()), verdict);
            return Self::resume(words, args, results.dir());
        }
        if chosen.grade == Grade::Unconfirmed && can_run_chosen {
            let words = on_all_seeds(again("run", &known, Vec::new()), verdict);
            return Self::new("to run every scheme on the same seeds", words);
        }
        if lacks_real_watchdog(verdict, chosen) {
            let sets = REAL_WATCHDOG.iter().map(|set| flag("set", set));
            let words = again("run", schemes, sets.chain(seeds(args.seeds)).collect());
            return Self::new("to see it with a real switch's watchdog", words);
        }
        if let Some(unsure) = undecided(verdict, chosen) {
            let few = contenders(verdict, chosen).filter(|it| !is_folder && it.iter().all(is_own));
            let seconds = seconds_to_decide(args, scenario, few.as_deref(), own);
            let both = [schemes, few.as_ref().unwrap_or(schemes)];
            return Self::to_decide(both.map(|it| rerun(it)), seconds, own, unsure);
        }
        if chosen.grade == Grade::Unconfirmed || chosen.shortfalls().next().is_some() {
            let on_sale = only_those_on_sale(verdict, &known).filter(|_| !is_folder);
            let words = again("advise", on_sale.as_ref().unwrap_or(schemes), Vec::new());
            return Self::advise(
                on_worst_seeds(words, verdict, on_sale.as_deref()),
                on_sale.is_some(),
            );
        }
        if chosen.undelivered > 0 {
            return Self::new("to see what held the messages up", [format!("explain {dir}")]);
        }
        if let Some(count) = more_seeds(verdict).filter(|_| can_run_chosen) {
            let purpose = "to see whether that holds on more seeds";
            let are_all_own = known.iter().all(is_own);
            let schemes = if are_all_own { schemes } else { &known };
            let words = again("run", schemes, seeds(Some(SeedCount::Fixed(count))));
            // A cluster reuses what it has by itself, and another command's runs may have other inputs.
            if args.cluster.is_some() || !are_all_own {
                return Self::new(purpose, words);
            }
            return Self {
                purpose: purpose.to_owned(),
                ..Self::resume(words, args, results.dir())
            };
        }
        let has_usual = verdict.schemes.iter().any(|it| it.scheme == USUAL_SCHEME);
        if can_run_chosen && !(is_on_sale(chosen) || has_usual) {
            let both = [chosen.scheme.clone(), USUAL_SCHEME.to_owned()];
            return Self::new("to compare it with a scheme that is on sale", rerun(&both));
        }
        // The run's own scenario has all the user's flags applied.
        let is_unchanged =
            inputs.len() == 1 && args.what.scenario.is_some() && is_own(&chosen.scheme);
        Self::export(inputs.first().filter(|_| is_unchanged), &file, chosen, results.dir())
    }

    fn advise(words: Vec<String>, has_only_those_on_sale: bool) -> Self {
        let limit = if has_only_those_on_sale { " with a scheme that is on sale" } else { "" };
        Self::new(&format!("to find the cheapest change that meets the requirements{limit}"), words)
    }

    /// The cheapest command that decides what its `own` runs leave open about the `unsure` scheme. It has the `words` for all
    /// schemes, or those for the [`contenders`], whose packet runs take so many `seconds`.
    ///
    /// A sampled run has already spent more windows on what is unsure, so only the packet engine is left. A packet run
    /// is unsure only of a cycle that its watchdog broke, so it is repeated without one.
    fn to_decide(
        [mut words, of_contenders]: [Vec<String>; 2],
        seconds: Option<f64>,
        own: &[Run],
        unsure: &SchemeResult,
    ) -> Self {
        if unsure.watchdog.untested_cycles > 0
            && own.iter().all(|it| it.summary.basis().is_packet())
        {
            words.push(flag("set", "watchdog.action=off"));
            return Self::new("to see whether it deadlocks", words);
        }
        let mut purpose = "to decide what is unsure, with more packets".to_owned();
        let is_fluid = own.iter().all(|it| it.summary.basis() == Engine::Fluid);
        if !is_fluid {
            words = of_contenders;
            purpose.extend(seconds.map(|it| format!(", which takes {}", rough_time(it))));
        }
        let chooses_engine = |word: &str| {
            let key = word.strip_prefix("--set ")?.trim_start_matches('\'').split('=').next()?;
            Some(matches!(key.trim().rsplit('.').next()?, "engine" | "coverage"))
        };
        words.retain(|word| chooses_engine(word) != Some(true));
        words.push(flag("engine", if is_fluid { "sampled" } else { "packet" }));
        Self::new(&purpose, words)
    }

    /// The export of the scenario that was `given`, or else of the run's own `file`.
    fn export(given: Option<&String>, file: &Path, chosen: &SchemeResult, dir: &Path) -> Self {
        let scenario = given.cloned().unwrap_or_else(|| quoted_path(file));
        let words = [
            format!("config export {scenario}"),
            flag("scheme", &chosen.scheme),
            "--format sonic".to_owned(),
            format!("--out {}", quoted_path(&dir.join("config"))),
        ];
        Self::new("to write the configuration (other formats are nvue, mlxconfig and nccl)", words)
    }

    /// The command with these `words`, made to go on in `dir`.
    fn resume(mut words: Vec<String>, args: &Args, dir: &Path) -> Self {
        words.retain(|word| !word.starts_with("--threads "));
        words.push(format!("--out {}", quoted_path(dir)));
        words.extend(args.threads.map(|threads| format!("--threads {threads}")));
        words.extend(args.require.then(|| "--require".to_owned()));
        words.push("--resume".to_owned());
        Self::new("to go on from where this stopped", words)
    }

    fn new(purpose: &str, arguments: impl IntoIterator<Item = String>) -> Self {
        Self { purpose: purpose.to_owned(), arguments: arguments.into_iter().collect() }
    }

    /// The command on lines of at most `width` characters, which a shell joins again.
    pub fn command_lines(&self, width: usize) -> Vec<String> {
        let mut lines = vec![format!("  {PROGRAM}")];
        for argument in &self.arguments {
            let last = lines.last_mut().expect("there is a first line");
            if last.chars().count() + argument.chars().count() + "  \\".len() <= width {
                *last += &format!(" {argument}");
            } else {
                *last += " \\";
                lines.push(format!("    {argument}"));
            }
        }
        lines
    }

    /// The command on one line, however long that is.
    pub fn command(&self) -> String {
        format!("{PROGRAM} {}", self.arguments.join(" "))
    }
}

impl Serialize for NextStep {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        json!({"purpose": self.purpose, "command": self.command()}).serialize(to)
    }
}

/// The schemes of the `verdict` that this command's inputs can run. They may no longer define the
/// variants of an earlier command.
fn known_schemes(
    verdict: &Verdict,
    scenario: Option<&Scenario>,
    is_own: impl Fn(&String) -> bool,
) -> Vec<String> {
    let is_defined = |scheme: &String| {
        scenario.is_some_and(|it| it.with_schemes(it.schemes().iter().chain([scheme])).is_ok())
    };
    let all = verdict.schemes.iter().map(|it| it.scheme.clone());
    all.filter(|it| is_own(it) || is_built_in(it) || is_defined(it)).collect()
}

/// The same command again. Only its own flags say which runs have not been started yet.
fn same_command(args: &Args, is_folder: bool) -> Vec<String> {
    let mut words = vec!["run".to_owned()];
    if !is_folder {
        words.extend(inputs(args));
        words.extend(scheme_flags(&args.what.schemes, args));
        words.extend(seeds(args.seeds));
    }
    words
}

/// The command with these `words`, on every seed from the first to the last that the `verdict` has or lacks.
fn on_all_seeds(mut words: Vec<String>, verdict: &Verdict) -> Vec<String> {
    let all = || verdict.scope.runs.iter().chain(&verdict.scope.missing).map(|run| run.seed);
    let (first, last) = (all().min().unwrap_or_default(), all().max().unwrap_or_default());
    let count = match verdict.needs_more_seeds() {
        true => SeedCount::Auto,
        false => SeedCount::Fixed((last - first).saturating_add(1)),
    };
    words.retain(|word| !word.starts_with("--seed "));
    words.extend([format!("--seeds {count}"), format!("--seed {first}")]);
    words
}

/// The search with these `words`, on seeds that include the worst one of each miss of the `searched` schemes, or else of all.
/// It would otherwise begin on the first seed, and might never meet a rare failure again.
fn on_worst_seeds(
    mut words: Vec<String>,
    verdict: &Verdict,
    searched: Option<&[String]>,
) -> Vec<String> {
    let failures =
        verdict.failures().filter(|it| searched.is_none_or(|all| all.contains(&it.0.scheme)));
    let worst = BTreeSet::from_iter(failures.filter_map(|(.., diagnosis)| diagnosis.seed));
    let Some((&first, &last)) = worst.first().zip(worst.last()) else { return words };
    if verdict.scope.runs.iter().any(|run| run.seed < first) {
        words.retain(|word| !word.starts_with("--seed "));
        words.push(format!("--seed {first}"));
    }
    words.extend((last > first).then(|| format!("--seeds {}", last - first + 1)));
    words
}

/// The `chosen` scheme if it is unsure, or else a rival whose place the estimates leave open.
fn undecided<'a>(verdict: &'a Verdict, chosen: &'a SchemeResult) -> Option<&'a SchemeResult> {
    if chosen.grade == Grade::Unsure { Some(chosen) } else { verdict.left_open_by_estimates() }
}

/// The `chosen` scheme and the one that is likeliest to take its place, unless there are no others anyway.
fn contenders(verdict: &Verdict, chosen: &SchemeResult) -> Option<Vec<String>> {
    let ranked = verdict.schemes.iter().filter(|it| it.rank.is_some() && it.grade != Grade::Fails);
    let mut others =
        verdict.left_open_by_estimates().into_iter().chain(verdict.leader()).chain(ranked);
    let rival = others.find(|it| it.scheme != chosen.scheme);
    let few = Vec::from_iter([chosen].into_iter().chain(rival).map(|it| it.scheme.clone()));
    (few.len() < verdict.schemes.len()).then_some(few)
}

/// How long packet runs of the `few` schemes, or else of all, take on this machine, on the seeds of the command's `own` runs.
fn seconds_to_decide(
    args: &Args,
    scenario: Option<&Scenario>,
    few: Option<&[String]>,
    own: &[Run],
) -> Option<f64> {
    let scenario = scenario.filter(|_| args.cluster.is_none())?;
    let seeds = BTreeSet::from_iter(own.iter().map(|it| it.summary.seed)).len() as u64;
    let schemes = few.unwrap_or(scenario.schemes());
    Some(long_run::seconds_with_packets(args, scenario, schemes, seeds)?[1])
}

/// Whether no result is on sale, and the lossless watchdog has shaped one. Lost messages come first.
fn lacks_real_watchdog(verdict: &Verdict, chosen: &SchemeResult) -> bool {
    let has_acted = verdict.schemes.iter().any(|it| it.watchdog.lossless_count() > 0);
    has_acted && !is_on_sale(chosen) && chosen.undelivered == 0
}

fn is_built_in(label: &str) -> bool {
    AnyScheme::all().iter().any(|scheme| scheme.name() == label)
}

fn is_on_sale(result: &SchemeResult) -> bool {
    result.hardware.as_ref().is_none_or(|hardware| hardware.is_on_sale())
}

/// The `known` schemes that are on sale, if some are and some are not.
fn only_those_on_sale(verdict: &Verdict, known: &[String]) -> Option<Vec<String>> {
    let on_sale = verdict.schemes.iter().filter(|it| is_on_sale(it)).map(|it| it.scheme.clone());
    let on_sale = on_sale.filter(|it| known.contains(it));
    Some(Vec::from_iter(on_sale)).filter(|it| (1..known.len()).contains(&it.len()))
}

/// The flags that lift each requirement for which no scheme has a figure.
fn unmeasurable(verdict: &Verdict) -> Vec<String> {
    let count = verdict.schemes.first().map_or(0, |result| result.requirements.len());
    let lift = |index: usize| {
        let mut assessments = verdict.schemes.iter().map(|result| &result.requirements[index]);
        let key = verdict.schemes[0].requirements[index].requirement.key();
        assessments
            .all(|it| it.status == RequirementStatus::Unmeasured && it.worst.is_none())
            .then(|| flag("set", &format!("requirements.{key}=any")))
    };
    (0..count).filter_map(lift).collect()
}

/// How many seeds to try, if those that were run are too few to decide on.
fn more_seeds(verdict: &Verdict) -> Option<u64> {
    if let Some(auto_seeds) = &verdict.auto_seeds {
        return (!auto_seeds.open.is_empty()).then_some(2 * auto_seeds.limit);
    }
    let count = verdict.seeds.len() as u64;
    let is_unsure =
        count == 1 || matches!(verdict.certainty, Certainty::TooClose | Certainty::Unsure);
    (is_unsure && count < MAX_SEEDS).then(|| (2 * count).clamp(MIN_SEEDS, MAX_SEEDS))
}

/// The user's arguments that say what is simulated, apart from the schemes.
fn inputs(args: &Args) -> Vec<String> {
    let what = &args.what;
    let files = [("topology", &what.topology), ("flows", &what.flows), ("faults", &what.faults)];
    let files = files
        .into_iter()
        .filter_map(|(name, path)| Some(format!("--{name} {}", quoted_path(path.as_ref()?))));
    let mut words =
        Vec::from_iter(what.scenario.as_deref().map(quoted_path).into_iter().chain(files));
    words.extend(what.profile.iter().map(|profile| flag("profile", profile)));
    words.extend(what.assignments().iter().map(|set| flag("set", set)));
    words.extend(what.seed.map(|seed| format!("--seed {seed}")));
    words
}

/// The user's arguments that say where to simulate.
fn resources(args: &Args) -> impl Iterator<Item = String> {
    let threads = args.threads.map(|threads| format!("--threads {threads}"));
    let cluster = args.cluster.as_deref().map(|file| format!("--cluster {}", quoted_path(file)));
    threads.into_iter().chain(cluster)
}

/// Returns the path of the plug-in that has this `label`, if `--scheme` gave one, and otherwise the label.
fn as_given(label: &String, args: &Args) -> String {
    let has_label = |path: &&String| fabric_scenario::plugin_label(path).as_ref() == Some(label);
    args.what.schemes.iter().find(has_label).unwrap_or(label).clone()
}

/// The flag may be repeated, which lets a long list of schemes be broken over lines.
fn scheme_flags(labels: &[String], args: &Args) -> Vec<String> {
    let schemes = Vec::from_iter(labels.iter().map(|label| as_given(label, args)));
    schemes.chunks(MAX_SCHEMES_PER_FLAG).map(|some| flag("scheme", &some.join(","))).collect()
}

fn seeds(count: Option<SeedCount>) -> Vec<String> {
    Vec::from_iter(count.map(|count| format!("--seeds {count}")))
}

fn flag(name: &str, value: &str) -> String {
    format!("--{name} {}", quoted(value))
}

fn quoted_path(path: &Path) -> String {
    quoted(&path.to_string_lossy())
}

/// Quotes a `word` for a shell, unless it is safe as it is.
pub fn quoted(word: &str) -> String {
    let is_plain = |letter: char| letter.is_alphanumeric() || "_-+=.,/:@%".contains(letter);
    if !word.is_empty() && word.chars().all(is_plain) {
        return word.to_owned();
    }
    format!("'{}'", word.replace('\'', r"'\''"))
}
