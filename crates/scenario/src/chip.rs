//! What a preset says about its chip that is no setting: which switches have it, and which values it takes.

use std::sync::LazyLock;

use fabric_model::Fabric;
use serde::Deserialize;

use crate::presets::PRESETS;

/// The table `[chip]` of a preset's file, which gives the sources.
#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Chip {
    /// The name of its preset.
    #[serde(skip)]
    pub name: &'static str,
    /// Parts of the names of the switches that have it, in lower case, as SONiC's `hwsku` has them.
    pub models: Vec<String>,
    /// The largest dynamic threshold, if the chip takes less than the formats can write.
    pub max_alpha: Option<f64>,
    /// The probabilities with which it can mark, in rising order. If there are none, any will do.
    pub marking_percentages: Vec<u8>,
    /// The number of cells of which its marking thresholds are multiples, if that is more than one.
    pub marking_cells: Option<u64>,
}

static CHIPS: LazyLock<Vec<Chip>> = LazyLock::new(|| {
    #[derive(Deserialize)]
    struct Preset {
        #[serde(default)]
        chip: Chip,
    }
    let read = |(name, text)| {
        let preset: Preset = toml::from_str(text).expect("the presets are valid");
        Chip { name, ..preset.chip }
    };
    PRESETS.into_iter().map(read).collect()
});

static UNKNOWN: LazyLock<Chip> = LazyLock::new(Chip::default);

impl Chip {
    /// Returns the chip of a `preset`. Without a preset, it is one that has no limits of its own.
    pub fn of(preset: Option<&str>) -> &'static Self {
        CHIPS.iter().find(|chip| Some(chip.name) == preset).unwrap_or(&UNKNOWN)
    }

    /// Returns the chip that limits the Pmax which the tiers of `fabric` share, or else one without limits.
    pub fn limiting_pmax(fabric: &Fabric) -> &'static Self {
        let topology = &fabric.topology;
        let has_own = |switch| fabric.tables_of(switch).any(|it| it.settings.ecn.pmax.is_some());
        topology
            .nodes()
            .filter(|&node| !topology.is_host(node) && !has_own(node))
            .map(|switch| Self::of(fabric.switch_settings(switch).preset.as_deref()))
            .find(|chip| !chip.marking_percentages.is_empty())
            .unwrap_or(&UNKNOWN)
    }

    /// Returns the chip that has this `name`, or that is in the model of switch with this `name`.
    pub fn find(name: &str) -> Option<&'static Self> {
        let name = name.to_lowercase();
        CHIPS
            .iter()
            .find(|chip| chip.name == name || chip.models.iter().any(|it| name.contains(it)))
    }

    /// Returns the probability nearest to `pmax` with which it can mark, if it has only some. That is 0 only
    /// if `pmax` is.
    pub fn nearest_marking(&self, pmax: f64) -> Option<f64> {
        let steps = self.marking_percentages.iter().map(|&percent| f64::from(percent) / 100.0);
        let steps = steps.filter(|&step| step > 0.0 || pmax == 0.0);
        steps.min_by(|a, b| (a - pmax).abs().total_cmp(&(b - pmax).abs()))
    }

    /// Returns the percentage with which it marks if it is configured with this `percent`. Its driver
    /// rounds down.
    pub fn marking_in_force(&self, percent: u8) -> u8 {
        self.marking_percentages.iter().copied().rfind(|&step| step <= percent).unwrap_or(percent)
    }
}
