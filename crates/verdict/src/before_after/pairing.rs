//! Chooses which seeds of two sides are compared.

use serde::Serialize;

use super::ComparedRun;
use crate::advice::name_seeds;
use crate::gap::MIN_SEEDS_IF_SURE;

/// The seeds that are compared. Both sides have equally many.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Seeds {
    /// Whether both sides have the same ones, so that the luck of a seed cancels.
    #[serde(rename = "paired")]
    pub are_paired: bool,
    /// Those before.
    pub before: Vec<u64>,
    /// Those after.
    pub after: Vec<u64>,
    /// How many other results the two sides have.
    pub unused: usize,
}

impl Seeds {
    /// Returns the runs to compare, from those of two `sides` in order of seed.
    ///
    /// The seeds that both have are taken, unless they are too few to be sure of anything and the sides have more.
    /// The differences between the runs of two sides in their order are independent too, so Student's t
    /// holds for them as well, with all the noise of both sides.
    pub(super) fn choose(mut sides: [Vec<&ComparedRun>; 2]) -> (Self, [Vec<&ComparedRun>; 2]) {
        let seeds =
            |runs: &Vec<&ComparedRun>| Vec::from_iter(runs.iter().map(|it| it.summary.seed));
        let [mut shared, others] = sides.each_ref().map(seeds);
        let (all, most) = (shared.len() + others.len(), shared.len().min(others.len()));
        shared.retain(|seed| others.binary_search(seed).is_ok());
        let are_paired =
            shared.len() >= MIN_SEEDS_IF_SURE || !shared.is_empty() && most < MIN_SEEDS_IF_SURE;
        for runs in &mut sides {
            runs.retain(|it| !are_paired || shared.binary_search(&it.summary.seed).is_ok());
            runs.truncate(most);
        }
        let [before, after] = sides.each_ref().map(seeds);
        (Self { are_paired, unused: all - 2 * before.len(), before, after }, sides)
    }

    /// Says which seeds are compared, and how.
    pub fn sentence(&self) -> String {
        let [before, after] = [&self.before, &self.after].map(|it| name_seeds(it));
        let mut text = match self.are_paired {
            true if self.before.len() == 1 => format!("Both sides have {before}."),
            true => format!("The runs are paired on {before}."),
            false => format!(
                "The runs cannot be paired: {before} before, and {after} after. So their figures \
                 differ by luck as well."
            ),
        };
        match self.unused {
            0 => {}
            1 => text += " One more run has no match, and counts only for the marks.",
            unused => {
                text +=
                    &format!(" Another {unused} runs have no match, and count only for the marks.")
            }
        }
        text
    }
}
