//! Reruns, each of which repeats a run with something taken away, and the file that keeps their figures.
//!
//! A rerun leaves no run folder, so nothing can take it for one of the user's runs. Its figures are kept
//! in the folder of the run that it repeats, under that run's digest.

use std::io::{self, ErrorKind};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_measure::{Metrics, Provenances, Requirement};
use fabric_records::{Error, Run, add_checksum, has_valid_checksum, read_plain};
use serde::{Deserialize, Serialize};

/// How a rerun differs from its run. The default is the run itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rerun {
    /// What is taken away.
    pub without: Vec<Removal>,
    /// The scheme that replaces the run's own, with its default parameters.
    pub scheme: Option<String>,
}

/// Something that a rerun takes away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum Removal {
    /// No node or link fails, and no link corrupts packets. Hosts that take data in slowly for a while still do.
    Faults,
    /// Every port has all the headroom that it needs.
    HeadroomLimits,
    /// These entries of `nic.slow_receivers` are left out.
    SlowReceivers(Vec<usize>),
    /// No fault makes a host take data in slowly.
    SlowReceiverFaults,
    /// These tables of `[switch.named]` are left out.
    NamedSwitches(Vec<String>),
    /// No rank of a job starts late.
    Stragglers,
    /// No host of a flow file starts later than the median host.
    LateSenders,
    /// Receivers accept packets out of order.
    Reordering,
    /// A sender that times out asks its receiver what is missing before it resends, and no timeout is shorter than
    /// two round trips. A timeout that is long enough for every queue would instead make real losses dearer.
    EarlyTimeouts,
    /// Switches have so much buffer that they never pause.
    Pauses,
    /// Packets are spread over all paths, and the uplinks of each switch share their capacity equally.
    Collisions {
        /// Whether NICs spray, because a sender has several ports. If not, switches route adaptively.
        by_nics: bool,
    },
    /// Only the load that is judged runs.
    OtherLoads {
        /// The tag of that load.
        judged: String,
        /// The positions of the generated loads that are left out.
        loads: Vec<usize>,
        /// The tags of the messages of flow files that stay.
        kept_flows: Vec<String>,
    },
    /// Links between switches are [`Self::SPEED_UP`] times as fast, so only hosts' links are bottlenecks.
    FabricBottlenecks,
    /// Every link is [`Self::SPEED_UP`] times as fast.
    LineRate,
}

impl Removal {
    /// The factor by which [`Self::LineRate`] and [`Self::FabricBottlenecks`] speed links up.
    pub const SPEED_UP: f64 = 16.0;
}

/// A rerun's figures, what they were taken from, and [those of its single jobs](fabric_measure::metrics::Measures::of_jobs).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RerunFigures(pub Metrics, pub Provenances, #[serde(default)] pub Metrics);

/// For each job of a run, the time in nanoseconds at which each of its iterations ended.
pub type IterationEnds = Vec<Vec<u64>>;

/// The reruns of one run that have been done.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reruns {
    /// The digest of the run.
    reruns_of: Option<String>,
    /// The identity of the code that made and measured those that are `done`. Earlier versions recorded none.
    #[serde(default)]
    measuring: String,
    done: Vec<DoneRerun>,
    /// The iterations of the control, which is the run without the failure that `[failures]` drew for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    control: Option<IterationEnds>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct DoneRerun {
    rerun: Rerun,
    /// The loads that requirements named. If a run has many loads, only those get figures of their own.
    loads: Vec<String>,
    /// A rerun has none if its changes cannot be made together, as when a scheme cannot spray.
    figures: Option<RerunFigures>,
}

/// How the file begins. One that begins otherwise is the user's own.
const FILE_START: &[u8] = b"{\"reruns_of\":";

impl Reruns {
    /// The name of the file in a run's folder.
    pub const FILE: &str = "reruns.json";

    /// Reads the reruns of `run`. They can be done again, so a file that is damaged, or that was
    /// written for another run, counts as empty. So do reruns that other code than this `measuring` made. Its
    /// control still counts, since that has only times, from a simulation that repeats the run bit for bit.
    pub fn of(run: &Run, measuring: &str) -> Result<Self, Error> {
        let path = run.dir.join(Self::FILE);
        let json = match read_plain(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.map_err(|error| Error::Read(path, error.into()))?,
        };
        let none = Self {
            reruns_of: run.summary.digest.clone(),
            measuring: measuring.to_owned(),
            ..Self::default()
        };
        let stored = serde_json::from_slice::<Self>(&json).ok();
        let is_sound = |it: &Self| has_valid_checksum(&json) && it.reruns_of == none.reruns_of;
        Ok(match stored.filter(is_sound) {
            Some(stored) if stored.measuring == measuring => stored,
            stored => Self { control: stored.and_then(|it| it.control), ..none },
        })
    }

    /// Returns a file with all that the `earlier` and the `later` file of one run have. Reruns of different
    /// code do not mix, so those of this `measuring` stay, or else the later ones. A damaged file adds nothing.
    pub fn merge(earlier: Vec<u8>, later: Vec<u8>, measuring: &str) -> Vec<u8> {
        let parse =
            |json| serde_json::from_slice::<Self>(json).ok().filter(|_| has_valid_checksum(json));
        let (mut merged, mut other) = match (parse(&earlier), parse(&later)) {
            (Some(earlier), Some(later)) if earlier.reruns_of == later.reruns_of => {
                (earlier, later)
            }
            (Some(_), _) => return earlier,
            (None, _) => return later,
        };
        if merged.measuring == other.measuring {
            other.done.retain(|it| !merged.done.contains(it));
            merged.done.append(&mut other.done);
        } else if merged.done.is_empty() || merged.measuring != measuring && !other.done.is_empty()
        {
            (merged.measuring, merged.done) = (other.measuring, other.done);
        }
        merged.control = merged.control.or(other.control);
        add_checksum(&serde_json::to_vec(&merged).expect("it is plain data"))
    }

    /// Whether the file at `path` holds reruns, and is not the user's own.
    pub fn are_in(path: &Path) -> bool {
        path.ends_with(Self::FILE) && read_plain(path).is_ok_and(|it| it.starts_with(FILE_START))
    }

    /// Adds a `rerun` that was measured for these `requirements`, and stores all of them in the folder of their `run`.
    /// It is added even if they cannot be stored.
    pub fn add(
        &mut self,
        run: &Run,
        rerun: Rerun,
        requirements: &[Requirement],
        figures: Option<RerunFigures>,
    ) -> io::Result<()> {
        let loads = requirements.iter().filter_map(|it| it.load.clone()).collect();
        self.done.push(DoneRerun { rerun, loads, figures });
        self.store(run)
    }

    /// Adds the iterations of the control, as [`Self::add`] adds a rerun.
    pub fn add_control(&mut self, run: &Run, control: IterationEnds) -> io::Result<()> {
        self.control = Some(control);
        self.store(run)
    }

    /// The iterations of the run without the failure that `[failures]` drew for it, if that has been simulated.
    pub fn control(&self) -> Option<&IterationEnds> {
        self.control.as_ref()
    }

    fn store(&self, run: &Run) -> io::Result<()> {
        let path = run.dir.join(Self::FILE);
        if read_plain(&path).is_ok_and(|it| !it.is_empty() && !it.starts_with(FILE_START)) {
            return Err(io::Error::other("another program wrote it; move it away"));
        }
        // This build may be unable to repeat the reruns that other code has made.
        let stored = read_plain(&path).ok().and_then(|it| serde_json::from_slice::<Self>(&it).ok());
        if stored.is_some_and(|it| it.measuring != self.measuring && !it.done.is_empty()) {
            fabric_durable::set_aside(&path)?;
        }
        fabric_durable::write(&path, &add_checksum(&serde_json::to_vec(self)?))
    }

    /// How many of them were simulated.
    pub fn simulated(&self) -> usize {
        self.done.iter().filter(|it| it.figures.is_some()).count()
    }

    /// The outcome of `rerun`, or `None` if it has not been measured for the load of this `requirement`.
    pub(crate) fn get(
        &self,
        rerun: &Rerun,
        requirement: &Requirement,
    ) -> Option<Option<&RerunFigures>> {
        let has_load = |done: &DoneRerun| requirement.load.iter().all(|it| done.loads.contains(it));
        let done = self.done.iter().find(|it| it.rerun == *rerun && has_load(it))?;
        Some(done.figures.as_ref())
    }
}
