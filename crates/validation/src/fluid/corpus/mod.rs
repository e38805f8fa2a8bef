//! Halls whose packet runs are too costly to repeat, and are therefore stored.
//!
//! A corpus is a folder of scenario files with a table, `exact-runs.csv`. Each scheme of each hall has three packet
//! runs there, whose switches differ by 1 ns. The table is written after every run, so a kill loses only the runs
//! that are under way.

mod halls;
mod table;

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use fabric_measure::{Figure, Metric, MetricKey, Unit};
use fabric_model::random::Random;
use fabric_scenario::{Better, Request, Scenario};
use rayon::prelude::*;

pub use halls::draw;

use super::widths::Observation;
use super::{Case, Comparison, Drawn, Measured, Theme, Variant, limits_around};
use crate::Error;
use crate::scratch::on_threads;
use table::{Row, RunName, Table};

const EXACT_RUNS: &str = "exact-runs.csv";

/// The halls of one folder.
pub struct Corpus {
    table: PathBuf,
    entries: Vec<Entry>,
}

/// How to make runs.
pub struct Work<'a> {
    /// The commit of this program, which is noted beside each run.
    pub commit: &'a str,
    /// The most threads to use. With 0, each core has one.
    pub threads: usize,
    /// Gets the share of the runs that are done.
    pub on_progress: &'a (dyn Fn(f64) + Sync),
}

/// One hall under one scheme.
struct Entry {
    hall: String,
    drawn: Drawn,
    latency_ns: u64,
    /// The figures that its requirements name.
    keys: Vec<MetricKey>,
    /// If the fluid engine cannot simulate it, why.
    refusal: Option<String>,
}

/// One run of an entry.
struct Job<'a> {
    drawn: &'a Drawn,
    variant: Variant,
    name: RunName,
    inputs: String,
}

/// A figure that is compared, with its sorted values in the packet runs and the limit that is tried, if it has one.
struct Mark {
    key: MetricKey,
    packets: Vec<Figure>,
    limit: Option<f64>,
}

impl Corpus {
    /// Loads every scenario in the `folder`.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let mut entries = Vec::new();
        for path in crate::case::entries(folder)? {
            if path.extension().is_some_and(|it| it == "toml") {
                entries.extend(Entry::all_of(&path)?);
            }
        }
        if entries.is_empty() {
            let problem = "there is no scenario here; name a folder of .toml files, or add --draw";
            return Err(Error::about(folder, problem));
        }
        Ok(Self { table: folder.join(EXACT_RUNS), entries })
    }

    /// Names the packet runs that the table lacks, or that were made from a file which has changed since.
    pub fn missing(&self) -> Result<Vec<String>, Error> {
        let table = Table::read(&self.table)?;
        let jobs = self.entries.iter().flat_map(Entry::exact_jobs);
        Ok(jobs.filter(|job| job.result(&table).is_none()).map(|job| job.title()).collect())
    }

    /// Names each hall and scheme that has no estimates because the fluid engine refuses it, with the reason.
    pub fn refused(&self) -> Vec<String> {
        let line = |it: &Entry| {
            Some(format!("{} under {}: {}", it.hall, it.drawn.scheme, it.refusal.as_ref()?))
        };
        self.entries.iter().filter_map(line).collect()
    }

    /// Iterates over each hall under each of its schemes.
    pub(super) fn halls(&self) -> impl Iterator<Item = &Drawn> {
        self.entries.iter().map(|it| &it.drawn)
    }

    /// Makes the [missing](Self::missing) packet runs.
    pub fn complete(&self, work: &Work<'_>) -> Result<(), Error> {
        let jobs = Vec::from_iter(self.entries.iter().flat_map(Entry::exact_jobs));
        run_missing(&jobs, Some(&self.table), work).map(drop)
    }

    /// Estimates every hall that is not [refused](Self::refused), and compares that with the stored packet runs,
    /// which must be complete. The estimates are kept in the table `kept`, and those that this build left there are
    /// not made again.
    pub fn compare(
        &self,
        coverage: &str,
        kept: Option<&Path>,
        work: &Work<'_>,
    ) -> Result<Vec<Case>, Error> {
        let exact = Table::read(&self.table)?;
        let (mut marks, mut jobs) = (Vec::new(), Vec::new());
        let entries = self.entries.iter().filter(|it| it.refusal.is_none());
        for entry in entries.clone() {
            let packets = self.results(&entry.exact_jobs(), &exact)?;
            let of_entry = entry.marks(&packets);
            jobs.extend(entry.estimate_jobs(coverage, &of_entry));
            marks.push((of_entry, packets));
        }
        let table = run_missing(&jobs, kept, work)?;
        let cases = entries.zip(marks).zip(jobs.as_chunks().0);
        let cases = cases.map(|((entry, (marks, runs)), jobs)| {
            let estimates = self.results(jobs, &table)?;
            let figures = marks.into_iter().filter_map(|Mark { key, packets, limit }| {
                Comparison::new(key, packets, Vec::from_iter(limit), &estimates)
            });
            Ok(Case::new(entry.drawn.clone(), figures.collect(), &runs, &estimates))
        });
        cases.collect()
    }

    /// Runs every hall that is not [refused](Self::refused) with full coverage, and returns its figures beside the stored ones.
    pub fn observe_full_coverage(&self, work: &Work<'_>) -> Result<Vec<Observation>, Error> {
        let (exact, done) = (Table::read(&self.table)?, AtomicUsize::new(0));
        let observe = |entry: &Entry| {
            let packets = self.results(&entry.exact_jobs(), &exact)?;
            let run = Measured::of(&entry.drawn, &Variant::full_coverage(None))?;
            let done = done.fetch_add(1, Ordering::Relaxed) + 1;
            (work.on_progress)(done as f64 / self.entries.len() as f64);
            Ok(super::full_coverage::observations(entry.drawn.number, &packets, run))
        };
        let entries = self.entries.par_iter().with_max_len(1).filter(|it| it.refusal.is_none());
        let all =
            on_threads(work.threads, || entries.map(observe).collect::<Result<Vec<_>, Error>>());
        Ok(all?.concat())
    }

    fn results(&self, jobs: &[Job<'_>; 3], table: &Table) -> Result<[Measured; 3], Error> {
        let [a, b, c] = jobs.each_ref().map(|job| {
            let missing = || Error::about(&self.table, format!("{} is missing", job.title()));
            job.result(table).cloned().ok_or_else(missing)
        });
        Ok([a?, b?, c?])
    }
}

impl Entry {
    fn all_of(path: &Path) -> Result<Vec<Self>, Error> {
        let scenario =
            Scenario::load(&Request { scenario: Some(path.to_owned()), ..Request::default() })?;
        let toml = std::fs::read_to_string(path).map_err(|error| Error::about(path, error))?;
        let number = scenario.seed();
        let entries = scenario.labels().iter().map(|label| {
            let drawn =
                Drawn { number, theme: Theme::Hall, scheme: label.clone(), toml: toml.clone() };
            Ok(Self {
                refusal: drawn.refusal()?,
                hall: path.file_stem().unwrap_or_default().to_string_lossy().into_owned(),
                drawn,
                latency_ns: scenario
                    .build(label, number)?
                    .fabric
                    .settings
                    .switch
                    .latency
                    .as_nanos(),
                keys: scenario.requirements().iter().map(|it| it.key()).collect(),
            })
        });
        entries.collect()
    }

    /// A stored packet run stays valid in later builds, since making it again would take hours.
    fn exact_jobs(&self) -> [Job<'_>; 3] {
        let least_ns = self.latency_ns.saturating_sub(1);
        [0, 1, 2].map(|more| self.job(Variant::exact(least_ns + more), &[]))
    }

    /// The requirements choose a sampled run's windows, so the estimates are given the limits that judge them.
    fn estimate_jobs(&self, coverage: &str, marks: &[Mark]) -> [Job<'_>; 3] {
        Variant::estimates(coverage).map(|mut variant| {
            variant.sets.extend(marks.iter().filter_map(Mark::as_setting));
            self.job(variant, &[fabric_study::BUILD, fabric_study::MEASURING])
        })
    }

    fn job(&self, variant: Variant, build: &[&str]) -> Job<'_> {
        let inputs = [self.drawn.toml.clone(), variant.sets.join("\n"), build.join("\n")];
        let inputs = blake3::hash(inputs.join("\0").as_bytes()).to_hex()[..16].to_owned();
        let (hall, scheme) = (self.hall.clone(), self.drawn.scheme.clone());
        let name = RunName { hall, scheme, run: variant.name.clone() };
        Job { drawn: &self.drawn, variant, name, inputs }
    }

    /// A run has one limit for each figure, so the side of the median on which it lies is drawn.
    fn marks(&self, packets: &[Measured]) -> Vec<Mark> {
        let mut random = Random::new(self.drawn.number, &self.drawn.scheme, 0);
        let marks = self.keys.iter().filter_map(|key| {
            let packets = Measured::sorted(key, packets)?;
            let mut limits = limits_around(key.metric, &packets, distance_of_limits(key.metric));
            let most = if key.metric.unit() == Unit::Share { 1.0 } else { f64::MAX };
            limits.retain(|&limit| limit <= most);
            random.shuffle(&mut limits);
            Some(Mark { key: key.clone(), packets, limit: limits.pop() })
        });
        marks.collect()
    }
}

/// Returns how far a limit lies from the exact figure, as a share of it. An estimate should decide such a mark.
fn distance_of_limits(metric: Metric) -> f64 {
    match metric.unit() {
        _ if metric == Metric::IterationTime => 0.05,
        Unit::GigabytesPerSecond | Unit::GigabitsPerSecond => 0.25,
        _ => 0.5,
    }
}

impl Mark {
    /// Returns the `--set` that requires the limit.
    fn as_setting(&self) -> Option<String> {
        let (key, limit) = (&self.key, self.limit?);
        let word = match key.metric.better() {
            Better::Lower => "under",
            Better::Higher => "over",
        };
        let written = match key.metric.unit() {
            Unit::Count => "none".to_owned(),
            Unit::Nanoseconds => format!("{word} {limit:.0}ns"),
            Unit::Bytes => format!("{word} {limit:.0}B"),
            Unit::GigabytesPerSecond => format!("{word} {limit:.6}GB/s"),
            Unit::GigabitsPerSecond => format!("{word} {limit:.6}Gbps"),
            Unit::Share => format!("{word} {:.6}%", 100.0 * limit),
            Unit::Times | Unit::Index => format!("{word} {limit:.6}"),
        };
        Some(format!("requirements.{key}=\"{written}\""))
    }
}

impl Job<'_> {
    fn title(&self) -> String {
        let RunName { hall, scheme, run } = &self.name;
        format!("{hall} under {scheme} ({run})")
    }

    fn result<'a>(&self, table: &'a Table) -> Option<&'a Measured> {
        table.0.get(&self.name).filter(|row| row.inputs == self.inputs).map(|row| &row.measured)
    }
}

/// Runs those of the `jobs` that the table at `path` lacks, in their order, and returns the table with them. If one
/// fails, the others are still run and stored.
fn run_missing(jobs: &[Job<'_>], path: Option<&Path>, work: &Work<'_>) -> Result<Table, Error> {
    let table = path.map_or_else(|| Ok(Table::default()), Table::read)?;
    let missing = Vec::from_iter(jobs.iter().filter(|job| job.result(&table).is_none()));
    let table = Mutex::new(table);
    let run = |job: &Job<'_>| {
        let measured = Measured::of(job.drawn, &job.variant)?;
        let row = Row { inputs: job.inputs.clone(), commit: work.commit.to_owned(), measured };
        let mut table = table.lock().expect("no thread panics with the table");
        table.0.insert(job.name.clone(), row);
        let done = missing.iter().filter(|job| job.result(&table).is_some()).count();
        (work.on_progress)(done as f64 / missing.len() as f64);
        path.map_or(Ok(()), |path| table.write(path))
    };
    on_threads(work.threads, || {
        missing.iter().par_bridge().map(|job| run(job)).reduce(|| Ok(()), Result::and)
    })?;
    Ok(table.into_inner().expect("no thread panics with the table"))
}
