//! Lists the inputs of the scenarios on which the widths are measured. An estimate with any other input is unsure.

use std::ops::Range;

use fabric_sampled::Inputs;

use super::corpus::Corpus;
use super::{Drawn, Theme};
use crate::Error;

/// The fluid model ignores these settings. They are drawn only to check that they leave an estimate unsure.
const NOT_MODELLED: [&str; 5] = [
    "nic.ack_every",
    "nic.cnp_priority",
    "nic.entropy_values",
    "nic.repace",
    "routing.flowlet_entries",
];

/// Returns the table of the inputs of a `corpus` and of the small scenarios with these `numbers`, as CSV. One that the fluid
/// engine refuses is left out.
pub fn table(corpus: &Corpus, numbers: Range<u64>) -> Result<String, Error> {
    let (mut inputs, small) =
        (Inputs::default(), numbers.map(|it| Drawn::of_theme(it, Theme::of_intervals(it))));
    for drawn in corpus.halls().cloned().chain(small) {
        if drawn.refusal()?.is_none() {
            let experiment = drawn.load(Vec::new())?.build(&drawn.scheme, drawn.number)?;
            inputs.merge(Inputs::of(&experiment), &NOT_MODELLED);
        }
    }
    Ok(inputs.table())
}
