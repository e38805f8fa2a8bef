//! A tuning's result, for people and for programs.

use std::path::Path;

use fabric_verdict::{RelativeRank, RequirementStatus};

use super::{Gain, Tuned, TunedScheme, scenario};
use crate::error::At;
use crate::text::describe_ecn;
use crate::{Error, JobFactory, SearchKind, name_seeds};

impl Tuned {
    /// A scenario with every scheme as tuned. The files that it names belong beside it.
    ///
    /// The fresh seeds decided which winners to keep, so a run on them would flatter the result. Its
    /// seed is therefore the first after those.
    pub fn scenario(&self) -> String {
        let job = |(tuned, scenario): (&TunedScheme, _)| {
            JobFactory::default().job(scenario, &tuned.scheme, self.fresh_seeds.end)
        };
        scenario::combine(&Vec::from_iter(self.schemes.iter().zip(&self.scenarios).map(job)))
    }

    /// Writes `tuned.toml` with its files, and `tuning.json`. It replaces only what an earlier
    /// tuning wrote and nobody has changed since.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let each = self.schemes.iter().zip(&self.scenarios);
        let inputs = each.flat_map(|(tuned, scenario)| scenario.resolved(&tuned.scheme, 1).files);
        let mut files = Vec::from_iter(std::collections::BTreeMap::from_iter(inputs));
        files.push(("tuned.toml".into(), self.scenario().into()));
        files.push(("tuning.json".into(), serde_json::to_vec(self).at(dir)?.into()));
        Ok(SearchKind::Tune.outputs(dir).write(&files)?)
    }

    /// For a terminal: the verdict, then each scheme's gain and changes, and last NVIDIA's names.
    pub fn text(&self) -> String {
        let mut parts = vec![format!("Tuned against tuned: {}", self.verdict.sentences.join("\n"))];
        parts.extend(self.note_on_domains.clone());
        parts.push(format!(
            "Searched on {}. Each winner against the defaults, on {}, as geometric means with 95% intervals:",
            name_seeds(&self.seeds),
            name_seeds(&self.fresh_seeds)
        ));
        parts.extend(self.schemes.iter().map(TunedScheme::text));
        for TunedScheme { scheme, nvidia, .. } in &self.schemes {
            parts.extend(nvidia.as_ref().map(|it| format!("{scheme} under NVIDIA's names:\n{it}")));
        }
        parts.join("\n\n")
    }
}

impl TunedScheme {
    fn text(&self) -> String {
        let Self { scheme, candidates, confirmation, .. } = self;
        let gain = match confirmation.gain {
            Gain::Holds => "the gain holds",
            Gain::Unsure => {
                "the gain is not confirmed: the winner scores better, but that may be luck"
            }
            Gain::Lost => "the gain does not hold, so the defaults are kept",
            Gain::None if *candidates == 1 => "there is nothing to tune",
            Gain::None => "nothing beat the defaults",
        };
        let mut lines = vec![format!("{scheme} ({candidates} tried): {gain}.")];
        if !self.changes.is_empty() {
            let changes = self.changes.iter().map(|(key, value)| format!("{key}={value}"));
            lines.push(format!(
                "  Changes to [scheme.{scheme}]: {}",
                Vec::from_iter(changes).join(", ")
            ));
        }
        lines.extend(describe_ecn(&self.ecn).map(|ecn| format!("  It ran with ECN at {ecn}.")));
        lines.extend(confirmation.gaps.iter().map(|gap| {
            let side = match (gap.lead, gap.is_sure) {
                _ if gap.is_within_error => "too close for the estimates to call",
                (RelativeRank::Tied, _) => "tied",
                (_, false) => "too close to call",
                (RelativeRank::Ahead, true) => "better",
                (RelativeRank::Behind, true) => "worse",
            };
            format!("  {}: {}, {side}", gap.title(), gap.finding())
        }));
        let missed =
            confirmation.requirements.iter().filter(|it| it.status != RequirementStatus::Pass);
        lines.extend(
            missed.map(|it| format!("  It {} \"{}\": {}.", it.verb(), it.title(), it.finding())),
        );
        lines.extend(confirmation.has_deadlocked.then(|| "  It deadlocks.".to_owned()));
        lines.extend(confirmation.broken_promises.iter().map(|it| format!("  It breaks {it}.")));
        lines.join("\n")
    }
}
