//! Sweeps: a grid or a random sample over settings, for every scheme and seed. `docs/sweeps.md`
//! describes them.

mod file;
mod folder;
pub(crate) mod parquet;
mod parts;
mod table;
mod verdicts;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicBool;

use fabric_measure::Requirement;
use fabric_scenario::{BillTotals, PriceKey};
use fabric_verdict::note_on_domains;

pub use file::SweepFile;
pub use folder::{SweepFolder, SweepLock};
pub use table::Table;
pub use verdicts::{PointVerdict, Verdicts};

use crate::cores::run_on_cores;
use crate::{Axis, Batch, Error, Job, Overrides, Planner, Seeds, Values};

/// More would not fit in memory, and is most likely a slip.
const MAX_RUNS: usize = 1_000_000;

/// What to vary, and how.
#[derive(Debug, Clone)]
pub struct Sweep {
    /// In a grid, the last one changes fastest.
    pub axes: Vec<Axis>,
    /// How many points to draw at random. Unset, the whole grid is run.
    pub samples: Option<usize>,
    /// The seeds that every point and scheme is run on.
    pub seeds: Seeds,
    /// Whether a point that cannot be run is left out, instead of refusing the sweep.
    pub skips_invalid: bool,
}

/// A sweep in which every point has been checked.
#[derive(Debug, Default)]
pub struct Plan {
    /// Its runs, by point, then scheme, then seed.
    pub batch: Batch,
    /// What was odd about the inputs, and which points were left out.
    pub warnings: Vec<String>,
    /// Where each point's jobs are in the batch, what is required there, and the note on its loads that stay in a domain.
    points: Vec<(Range<usize>, Vec<Requirement>, Option<String>)>,
    /// The parts of each job's fabric.
    parts: Vec<BillTotals>,
    /// What any of their sums leave out.
    omissions: BTreeSet<PriceKey>,
}

/// The jobs of one point.
struct Point {
    name: String,
    jobs: Vec<Job>,
    parts: Vec<BillTotals>,
    omissions: BTreeSet<PriceKey>,
    requirements: Vec<Requirement>,
    warnings: Vec<String>,
    note_on_domains: Option<String>,
}

impl Sweep {
    /// Checks every point, on `cores`, and makes its jobs.
    pub fn plan(&self, planner: &Planner, cores: usize) -> Result<Plan, Error> {
        let points = self.points()?;
        // Alone first, or every core would parse the same flow files. Any error comes again below.
        _ = planner.load_point(&points[0]);
        let checked =
            run_on_cores(&points, cores, &AtomicBool::new(false), |changes, _| {
                match self.check(planner, changes, points.len()) {
                    Err(error @ Error::Point(..)) if self.skips_invalid => Ok(Err(error)),
                    checked => checked.map(Ok),
                }
            })?;
        let varied = self.axes.iter().map(|axis| axis.key.clone()).collect();
        let mut plan = Plan { batch: Batch { varied, ..Batch::default() }, ..Plan::default() };
        let mut invalid = Vec::new();
        for (changes, point) in points.iter().zip(checked) {
            match point {
                Ok(point) => plan.add(changes, point),
                Err(error) => invalid.push(error),
            }
        }
        if plan.batch.jobs.is_empty() {
            return Err(invalid.swap_remove(0));
        }
        if let Some(first) = invalid.first() {
            let (count, all) = (invalid.len(), points.len());
            plan.warnings.push(format!("{count} of {all} points are left out, such as {first}"));
        }
        Ok(plan)
    }

    fn check(&self, planner: &Planner, changes: &Overrides, points: usize) -> Result<Point, Error> {
        let scenario = planner.load_point(changes).map_err(|error| Error::at(changes, error))?;
        let (labels, seeds) = (scenario.labels(), self.seeds.of(&scenario)?);
        require_few((points * labels.len()).saturating_mul(self.seeds.count as usize))?;
        let jobs = labels.iter().flat_map(|label| planner.jobs(&scenario, label, seeds.clone()));
        let (mut parts, mut omissions) = (Vec::new(), BTreeSet::new());
        for label in labels {
            let bill =
                scenario.bill(label, &scenario).map_err(|error| Error::at(changes, error))?;
            parts.extend(seeds.clone().map(|_| bill.totals));
            omissions.extend(bill.omissions());
        }
        Ok(Point {
            parts,
            omissions,
            name: scenario.name().to_owned(),
            jobs: jobs.collect(),
            requirements: scenario.requirements().to_vec(),
            note_on_domains: note_on_domains(&scenario.loads_in_domains(seeds.clone())),
            warnings: [scenario.warnings(), &scenario.warnings_of_seeds(seeds)].concat(),
        })
    }

    fn points(&self) -> Result<Vec<Overrides>, Error> {
        for (position, axis @ Axis { key, values }) in self.axes.iter().enumerate() {
            let problem = match key.as_str() {
                "seed" | "seeds" => "is varied by --seed and --seeds",
                "scheme" | "schemes" => "is varied by --scheme",
                _ if matches!(values, Values::List(list) if list.is_empty()) => "has no values",
                _ if self.axes[..position].iter().any(|it| it.has_same_key(axis)) => {
                    "is varied twice"
                }
                _ => continue,
            };
            return Err(Error::Refused(format!("`{key}` {problem}")));
        }
        self.samples.map_or_else(|| self.grid(), |samples| self.sample(samples))
    }

    fn grid(&self) -> Result<Vec<Overrides>, Error> {
        self.axes.iter().try_fold(vec![Overrides::new()], |points, Axis { key, values }| {
            let Values::List(values) = values else {
                return Err(Error::Refused(format!(
                    "the range of `{key}` needs a number of steps, as in 1MB..8MB:4, or --samples"
                )));
            };
            require_few(points.len() * values.len())?;
            let extend = |point: &Overrides, value: &String| {
                point.iter().cloned().chain([(key.clone(), value.clone())]).collect()
            };
            Ok(points.iter().flat_map(|point| values.iter().map(|it| extend(point, it))).collect())
        })
    }

    /// The draws are always the same, so a larger sample starts with the runs of a smaller one.
    fn sample(&self, samples: usize) -> Result<Vec<Overrides>, Error> {
        require_few(samples)?;
        let mut random = fastrand::Rng::with_seed(1);
        let mut draw = |axis: &Axis| (axis.key.clone(), axis.values.at(random.f64()));
        Ok((0..samples.max(1)).map(|_| self.axes.iter().map(&mut draw).collect()).collect())
    }
}

impl Plan {
    fn add(&mut self, changes: &Overrides, point: Point) {
        let values: Vec<_> = changes.iter().map(|(_, value)| value.clone()).collect();
        let first = self.batch.jobs.len();
        self.points.push((
            first..first + point.jobs.len(),
            point.requirements,
            point.note_on_domains,
        ));
        self.batch.name = point.name;
        self.parts.extend(point.parts);
        self.omissions.extend(point.omissions);
        self.batch.jobs.extend(point.jobs.into_iter().map(|job| (job, values.clone())));
        for warning in point.warnings {
            if !self.warnings.contains(&warning) {
                self.warnings.push(warning);
            }
        }
    }
}

fn require_few(runs: usize) -> Result<(), Error> {
    if runs <= MAX_RUNS {
        return Ok(());
    }
    Err(Error::Refused(format!("that is over {MAX_RUNS} runs; use fewer values, or --samples")))
}
