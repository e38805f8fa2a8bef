//! The identities of the code that made a stored result, by which to tell whether that is current.
//!
//! `build.rs` works them out from Cargo's dependencies. Each covers the one before it.

/// The identity of the simulation, which decides what a run records. That includes the measuring of a
/// sampled run's windows.
pub const BUILD: &str = env!("FABRIC_BUILD");

/// The identity of the code that takes figures from a run's records, and that does its reruns.
pub const MEASURING: &str = env!("FABRIC_MEASURING");

/// The identity of the code that makes a verdict of those figures.
pub const JUDGING: &str = env!("FABRIC_JUDGING");

#[cfg(test)]
mod tests {
    #[test]
    fn estimates_are_judged_by_the_identity_that_runs_are_given() {
        assert_eq!(super::BUILD, fabric_measure::BUILD);
    }
}
