//! Tests of a single node, frame by frame, against docs/model.md and docs/faults.md.
//!
//! Simulating a whole fabric hides many mistakes, because another mechanism makes up for them or no
//! scenario reaches them. In these tests, the test itself acts as all of the node's neighbours.
//!
//! The tests are compiled twice: here for ideal switches and NICs, and in [`default_hardware`].

mod buffer;
mod cycles;
pub(crate) mod harness;
mod laziness;
mod link_credits;
mod links;
mod path_selection;
mod pauses;
mod receiving;
mod resending;
mod slices;
mod trimming;
mod validation;
mod work_requests;

use crate::settings::Settings;

/// The settings that the harness starts from.
fn hardware() -> Settings {
    Settings::ideal()
}

/// The same tests, with the default latencies and ACK coalescing.
#[path = "."]
#[expect(clippy::duplicate_mod)]
mod default_hardware {
    mod buffer;
    mod cycles;
    #[allow(dead_code)]
    mod harness;
    mod laziness;
    mod link_credits;
    mod links;
    mod path_selection;
    mod pauses;
    mod receiving;
    mod resending;
    mod slices;
    mod trimming;
    mod validation;
    mod work_requests;

    fn hardware() -> super::Settings {
        super::Settings::default()
    }
}
