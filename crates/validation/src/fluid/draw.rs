//! Draws the scenarios on which the engines are compared.
//!
//! Their fabrics are small, so that a packet run takes seconds. They last about a hundred windows, so that a
//! sampled run leaves most of the time to the fluid model, as it does on a large fabric.

use fabric_engine::Placement;
use fabric_model::random::Random;
use fabric_records::ScratchFolder;
use fabric_scenario::{Request, Scenario};
use serde::Serialize;

/// What a scenario is about.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Theme {
    /// Rings on random hosts, whose paths collide.
    Collisions,
    /// Incasts, whose pauses spread to other traffic.
    Victims,
    /// A mixture of experts, with its all-to-alls.
    Experts,
    /// Rings and reads while a link fails and is repaired.
    Faults,
    /// Rings, reads and background traffic together.
    Tenants,
    /// A hall of GPU servers, cut down: a dense model, experts, rings, hot readers and a failed link. As in a large
    /// run, its reads are so small a share of the traffic that they get a solo.
    Hall,
    /// A collective and reads on 32 hosts, under any scheme, with drawn settings and faults.
    Varied,
    /// One or two loads of any kind on 32 hosts of any fabric, under any scheme.
    Mixed,
    /// A mixed scenario with a further load, setting or scheme that only this theme has.
    Wider,
}

impl Theme {
    /// Returns the theme of the scenario with this `number`, among those on which the widths of intervals are measured.
    pub(super) fn of_intervals(number: u64) -> Self {
        if number.is_multiple_of(3) { Self::Wider } else { Self::Mixed }
    }
}

const THEMES: [Theme; 5] =
    [Theme::Collisions, Theme::Victims, Theme::Experts, Theme::Faults, Theme::Tenants];

const SCHEMES: [&str; 4] = ["dcqcn", "hpcc", "sprayed", "trimmed"];

pub(super) const VARIANTS: &str = r#"
[scheme.sprayed]
base = "dcqcn"
set = { routing.balance = "adaptive-packet", nic.recovery = "selective-repeat" }

[scheme.trimmed]
base = "nscc"
set = { priorities.lossless = [], switch.trimming.enabled = true, nic.recovery = "selective-repeat", nic.path_selection = "reps" }
"#;

/// One drawn scenario. Its requirements name the figures to compare, and their limits mean nothing.
#[derive(Debug, Clone, Serialize)]
pub struct Drawn {
    /// The number that it was drawn from, which is also its seed.
    pub number: u64,
    /// What it is about.
    pub theme: Theme,
    /// The label of its one scheme.
    pub scheme: String,
    /// The scenario file.
    pub toml: String,
}

pub(super) struct Dice(pub Random);

impl Dice {
    pub fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.0.below(N)]
    }
}

impl Drawn {
    /// Any 20 consecutive numbers have each theme but the last four under each scheme.
    pub fn new(number: u64) -> Self {
        Self::of_theme(number, THEMES[(number % THEMES.len() as u64) as usize])
    }

    /// Any 4 consecutive numbers have each scheme.
    pub fn of_theme(number: u64, theme: Theme) -> Self {
        let dice = &mut Dice(Random::new(number, "validation", 0));
        let scheme = SCHEMES[(number % SCHEMES.len() as u64) as usize];
        let gbps = dice.one_of([100, 200, 400]);
        let sizes = Sizes { gbps, leaves: dice.one_of([6, 8]), duration_us: 16_000_000 / gbps };
        let (requirements, tables) = match theme {
            Theme::Collisions => (vec![OF_RINGS], clos(sizes, dice) + &rings(sizes, 3, dice)),
            Theme::Victims => {
                let loads = reads(sizes, dice) + &background(sizes, dice);
                (vec![OF_READS, OF_BACKGROUND], clos(sizes, dice) + &loads)
            }
            Theme::Varied => {
                return Self::accepted(number, theme, || super::varied::draw(&mut dice.0));
            }
            Theme::Mixed => return Self::accepted(number, theme, || super::mixed::draw(dice)),
            Theme::Wider => return Self::accepted(number, theme, || super::wider::draw(dice)),
            Theme::Experts => (vec![OF_EXPERTS], experts(sizes, dice)),
            Theme::Hall => {
                (vec![OF_HALL], hall_fabric(dice) + &hall_jobs(dice) + &hall_storage(dice))
            }
            Theme::Faults => {
                let loads = rings(sizes, 1, dice) + &reads(sizes, dice) + &fault(sizes, dice);
                (vec![OF_RINGS, OF_READS], clos(sizes, dice) + &loads)
            }
            Theme::Tenants => {
                let loads = rings(sizes, 1, dice) + &reads(sizes, dice) + &background(sizes, dice);
                (vec![OF_RINGS, OF_READS, OF_BACKGROUND], clos(sizes, dice) + &loads)
            }
        };
        let switch = match theme {
            Theme::Hall => "switch.preset = \"tomahawk-5\"".to_owned(),
            _ => format!(
                "switch.queue_limit = \"none\"\nswitch.buffer = \"{}MB\"",
                dice.one_of([12, 16, 32])
            ),
        };
        let toml = format!(
            "name = \"drawn-{number}\"\nschemes = [\"{scheme}\"]\nseed = {number}\n\
             nic.rto = \"4ms\"\nwatchdog.bound = \"100ms\"\n{switch}\n\
             packet.payload = \"4096B\"\n\n\
             [requirements]\noverflow = \"none\"\n{}\n{VARIANTS}{tables}",
            requirements.join("\n"),
        );
        Self { number, theme, scheme: scheme.to_owned(), toml }
    }

    /// Draws again for as long as the scenario is refused.
    fn accepted(
        number: u64,
        theme: Theme,
        mut draw: impl FnMut() -> (&'static str, String),
    ) -> Self {
        loop {
            let (scheme, text) = draw();
            let toml = format!(
                "name = 'varied-{number}'\nschemes = ['{scheme}']\nseed = {number}\n{text}"
            );
            if is_accepted(&toml) {
                return Self { number, theme, scheme: scheme.to_owned(), toml };
            }
        }
    }

    /// Returns why the fluid engine cannot simulate it, if it cannot.
    pub(super) fn refusal(&self) -> Result<Option<String>, crate::Error> {
        let experiment = match self.load(vec!["engine=fluid".to_owned()]) {
            // Its flows may be between hosts that no switch joins.
            Err(error) if self.theme == Theme::Wider => return Ok(Some(error.to_string())),
            loaded => loaded?.build(&self.scheme, self.number)?,
        };
        Ok(fabric_sampled::check_engine(&experiment, &Placement::Threads(1))
            .err()
            .map(|it| it.to_string()))
    }

    /// Loads the scenario, with `sets` laid over it.
    pub(super) fn load(&self, sets: Vec<String>) -> Result<Scenario, crate::Error> {
        let mut request = Request { text: Some(self.toml.clone()), sets, ..Request::default() };
        if self.theme != Theme::Wider || !self.toml.contains(super::wider::FLOWS) {
            return Ok(Scenario::load(&request)?);
        }
        let folder = ScratchFolder::new()?;
        let file = folder.path().join("flows.csv");
        let flows = super::wider::flows(&mut Dice(Random::new(self.number, "flows", 0)));
        std::fs::write(&file, flows).map_err(|it| crate::Error::Write(file.clone(), it))?;
        request.sets.push(format!("flows=[{{ file = {:?} }}]", file.to_string_lossy()));
        Ok(Scenario::load(&request)?)
    }
}

/// Returns whether a scenario file could be run under all its schemes.
pub(super) fn is_accepted(toml: &str) -> bool {
    let request = Request { text: Some(toml.to_owned()), ..Request::default() };
    Scenario::load(&request)
        .is_ok_and(|it| it.labels().iter().all(|label| it.build(label, it.seed()).is_ok()))
}

const OF_RINGS: &str = "bus_bandwidth = \"over 1MB/s\"\niteration_time = \"under 100s\"";
const OF_READS: &str = "read_p99 = \"under 100s\"";
const OF_BACKGROUND: &str = "bystander.paused_share = \"at most 100%\"";
const OF_EXPERTS: &str = "iteration_time = \"under 100s\"";
const OF_HALL: &str = "dense.iteration_time = \"under 100s\"\nexperts.iteration_time = \"under 100s\"\n\
    training.bus_bandwidth = \"over 1MB/s\"\nread_p99 = \"under 100s\"\nbystander.paused_share = \"at most 100%\"";

#[derive(Clone, Copy)]
struct Sizes {
    gbps: u64,
    leaves: u64,
    /// About how long the load lasts. A link carries 2 GB in that time.
    duration_us: u64,
}

fn clos(Sizes { gbps, leaves, .. }: Sizes, dice: &mut Dice) -> String {
    format!(
        "\n[topology]\nkind = \"clos\"\nhosts_per_leaf = 12\nleaves = {leaves}\nspines = {}\n\
         rate = \"{gbps}Gbps\"\nlength = \"{}m\"\n",
        dice.one_of([3, 4, 6]),
        dice.one_of([10, 30, 60]),
    )
}

fn rings(sizes: Sizes, jobs: u64, dice: &mut Dice) -> String {
    let (mebibytes, iterations) = dice.one_of([(16, 12), (32, 6), (64, 3)]);
    format!(
        "\n[[training]]\njobs = {jobs}\nranks = {}\nplacement = \"random\"\nbytes = \"{mebibytes}MiB\"\n\
         iterations = {iterations}\ncompute = \"{}us\"\n",
        dice.one_of([16, 24]),
        sizes.duration_us / iterations / 2,
    )
}

fn reads(sizes: Sizes, dice: &mut Dice) -> String {
    let (kibibytes, count) = dice.one_of([(128, 600), (256, 300), (1024, 80)]);
    format!(
        "\n[[reads]]\nservers = 24\nclients = {}\nplacement = \"spread\"\nfan_in = {}\n\
         bytes = \"{kibibytes}KiB\"\ncount = {count}\nwithin = \"{}us\"\n",
        dice.one_of([4, 8]),
        dice.one_of([12, 24]),
        sizes.duration_us,
    )
}

fn background(sizes: Sizes, dice: &mut Dice) -> String {
    format!(
        "\n[[background]]\ntag = \"bystander\"\nhosts = 16\nplacement = \"spread\"\nbytes = \"{}MiB\"\n\
         load = {}\nduration = \"{}us\"\n",
        dice.one_of([1, 4]),
        dice.one_of([0.1, 0.2]),
        sizes.duration_us,
    )
}

fn fault(sizes: Sizes, dice: &mut Dice) -> String {
    format!(
        "\n[[faults]]\nkind = \"link_down\"\na = \"leaf-{}\"\nb = \"spine-{}\"\nat = \"{}us\"\nfor = \"{}us\"\n",
        dice.one_of([0, 1, 2, 3]),
        dice.one_of([0, 1, 2]),
        sizes.duration_us / dice.one_of([3, 5, 40]),
        sizes.duration_us / dice.one_of([2, 4]),
    )
}

fn experts(Sizes { gbps, .. }: Sizes, dice: &mut Dice) -> String {
    format!(
        "\n[servers]\ncount = 4\ngpus = 8\ngpu = \"h800\"\n\n\
         [topology]\nkind = \"rail-optimised\"\nrate = \"{gbps}Gbps\"\nservers_per_leaf = 2\n\
         length = \"30m\"\n\n\
         [[jobs]]\ntag = \"moe\"\nranks = 32\n\
         model = {{ parameters = 2.02e9, layers = 2, hidden = {}, sequence = {}, experts = 64, \
         experts_per_token = {}, expert_parameters = 2e9 }}\n\
         parallelism = {{ expert = 32, micro_batches = 2, sharding = \"optimiser\" }}\n",
        dice.one_of([2048, 3072]),
        dice.one_of([1024, 1536]),
        dice.one_of([2, 4]),
    )
}

fn hall_fabric(dice: &mut Dice) -> String {
    format!(
        "\n[servers]\ncount = 20\ngpus = 8\ngpu = \"b200\"\n\n[storage]\nhosts = 32\nattach = \"own-leaves\"\n\n\
         [topology]\nrate = \"400Gbps\"\nhost_leaf.length = \"10m\"\nleaf_spine.length = \"30m-80m\"\n\
         servers_per_leaf = 10\n{}\n",
        dice.one_of([
            "kind = \"multi-plane\"\nplanes = 2",
            "kind = \"rail-optimised\"\noversubscription = 2",
            "kind = \"rail-optimised\"\npods = 2\nspine_oversubscription = 2\nspine_core.length = \"150m-300m\"",
        ]),
    )
}

fn hall_jobs(dice: &mut Dice) -> String {
    format!(
        "\n[[jobs]]\ntag = \"dense\"\nranks = 48\nplacement = \"scheduler\"\nfragmentation = 0.3\n\
         model = {{ parameters = {}e9, layers = 8, hidden = 4096, sequence = 4096 }}\n\
         parallelism = {{ tensor = {}, pipeline = 2, micro_batches = 2, sharding = \"optimiser\" }}\n\n\
         [[jobs]]\ntag = \"experts\"\nranks = 32\nplacement = \"scheduler\"\nfragmentation = 0.3\n\
         model = {{ parameters = 2.2e9, layers = 2, hidden = 3072, sequence = 2048, experts = 64, \
         experts_per_token = {}, expert_parameters = 2e9 }}\n\
         parallelism = {{ expert = 32, micro_batches = 3, sharding = \"optimiser\" }}\n\n\
         [[training]]\njobs = 2\nranks = 24\nplacement = \"scheduler\"\nfragmentation = 0.5\n\
         bytes = \"{}MiB\"\niterations = 6\ncompute = \"10ms\"\n",
        dice.one_of([3, 4]),
        dice.one_of([4, 8]),
        dice.one_of([4, 6]),
        dice.one_of([256, 384]),
    )
}

fn hall_storage(dice: &mut Dice) -> String {
    let (kibibytes, count) = dice.one_of([(128, 400), (256, 200)]);
    format!(
        "\n[[background]]\ntag = \"bystander\"\nhosts = 16\nplacement = \"scheduler\"\n\
         sizes = [[\"1MB\", 0], [\"16MB\", 70], [\"64MB\", 100]]\nload = 0.1\nduration = \"70ms\"\n\n\
         [[reads]]\nservers = \"storage\"\nclients = 16\nzipf = 1.2\nfan_in = 32\n\
         bytes = \"{kibibytes}KiB\"\ncount = {count}\nwithin = \"70ms\"\n{}",
        fault(Sizes { gbps: 400, leaves: 0, duration_us: 70_000 }, dice),
    )
}
