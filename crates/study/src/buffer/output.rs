//! A sizing's result, for people and for programs.

use std::path::Path;

use fabric_measure::phrases::{counted, listed};
use fabric_measure::{Unit, show};
use fabric_model::units::Bytes;
use serde_json::{Value, json};

use super::{BufferSizes, SizedScheme};
use crate::{Error, SearchKind, name_seeds};

impl BufferSizes {
    /// A paragraph for each scheme, with no final newline.
    pub fn text(&self) -> String {
        let asked = self.requirements.iter().map(|it| format!("{} = {}", it.key(), it.written));
        let (asked, seeds) = (asked.collect::<Vec<_>>().join(", "), name_seeds(&self.seeds));
        let fixed = listed(&self.fixed_tiers).map(|it| format!(", other than the {it} switches,"));
        let fixed = fixed.unwrap_or_default();
        let heading =
            format!("The smallest buffer for each switch{fixed} that gives {asked}, on {seeds}:");
        let fresh_seeds = name_seeds(&self.fresh_seeds);
        let parts =
            [heading].into_iter().chain(self.schemes.iter().map(|it| it.text(&fresh_seeds)));
        parts.chain(self.note_on_domains.clone()).collect::<Vec<_>>().join("\n\n")
    }

    /// Writes `buffer.json`.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let scheme = |sized: &SizedScheme| {
            let SizedScheme { scheme, search, fresh_seed_failure, .. } = sized;
            let tried =
                search.0.iter().map(|(size, failure)| {
json!({ "bytes": size.0, "fault": failure, "unsure": sized.unsure.contains(size) })
});
            let mut entry = json!({
                "scheme": scheme,
                "bytes": sized.smallest().map(|size| size.0),
                "confirmed": sized.is_confirmed(),
                "fault_on_fresh_seeds": fresh_seed_failure,
                "undelivered": sized.undelivered,
                "reached_queue_limit": sized.has_reached_queue_limit,
                "beyond_chip": sized.beyond_chip,
                "tried": Value::from_iter(tried),
            });
            if let Some(note) = &self.note_on_domains {
                entry["note"] = json!(note);
            }
            entry
        };
        let json = Value::from_iter(self.schemes.iter().map(scheme)).to_string();
        Ok(SearchKind::Buffer.outputs(dir).write(&[("buffer.json", json)])?)
    }
}

impl SizedScheme {
    fn differences_from_real_switches(&self) -> String {
        let mut text = String::new();
        if !self.beyond_chip.is_empty() {
            text += &format!(
                "\n  That needs other switches than the scenario's: {}.",
                self.beyond_chip.join("; ")
            );
        }
        if self.has_watchdog_acted {
            text +=
                "\n  With that size the lossless watchdog acted, which no switch on sale would do.";
        }
        if self.has_reached_queue_limit {
            text += "\n  With that size a real switch with this queue limit would have dropped \
                     packets, where the model pauses the senders. `--set switch.queue_limit=none` \
                     shows a real switch.";
        }
        text
    }

    fn text(&self, fresh_seeds: &str) -> String {
        let Self { scheme, search, .. } = self;
        let size = |bytes: Bytes| show(Unit::Bytes, bytes.as_f64());
        let because =
            |(bytes, failure): (Bytes, &str)| format!("\n  With {} it {failure}.", size(bytes));
        let mut failures =
            search.0.iter().filter_map(|(&bytes, failure)| Some((bytes, failure.as_deref()?)));
        let doubt = match self
            .unsure
            .first()
            .filter(|&&it| self.smallest().is_none_or(|sure| it < sure))
        {
            Some(&least) => format!(
                "\n  The estimates are unsure of sizes from {}. `--engine packet` can decide those.",
                size(least)
            ),
            None => String::new(),
        };
        let Some((smallest, largest)) = search.passing() else {
            let largest = failures.next_back().map(because).unwrap_or_default();
            let is_sure = self.unsure.is_empty() && !self.has_stopped_runs;
            let outcome = if is_sure { "will do" } else { "is sure to pass" };
            let limit = size(self.largest);
            return format!("{scheme}: no size up to {limit} {outcome}.{largest}{doubt}");
        };
        let mut text = match search.just_under() {
            Some(under) => format!("{scheme}: {}.{}", size(smallest), because(under)),
            None => format!("{scheme}: {} or less; nothing smaller was tried.", size(smallest)),
        };
        text += &doubt;
        text += &match &self.fresh_seed_failure {
            None if self.undelivered > 0 => format!(
                "\n  But that is not confirmed: it leaves up to {} undelivered on a seed, which \
                 might have needed more. To allow for that, give the scenario a limit on \
                 `undelivered`.",
                counted(self.undelivered, "message")
            ),
            None => format!("\n  It also passes on {fresh_seeds}, which the search did not use."),
            Some(failure) if self.is_unsure_on_fresh_seeds => {
                format!("\n  But on {fresh_seeds}, which the search did not use, it {failure}.")
            }
            Some(failure) => format!(
                "\n  But {} is not enough on {fresh_seeds}, which the search did not use: it \
                 {failure}. Allow more, or search on more --seeds.",
                size(smallest)
            ),
        };
        text += &self.differences_from_real_switches();
        let lucky = search.0.range(..smallest).filter(|(_, failure)| failure.is_none());
        let lucky: Vec<_> = lucky.map(|(&bytes, _)| size(bytes)).collect();
        if !lucky.is_empty() {
            text +=
                &format!("\n  It also passes with {}, but not with all above.", lucky.join(", "));
        }
        if let Some(above) = failures.find(|&(bytes, _)| bytes > largest) {
            text += &format!(
                "\n  More is not better: it passes up to {}.{}",
                size(largest),
                because(above)
            );
        }
        text
    }
}
