//! Turns what a user wrote into [`fabric_model::Experiment`]s, or into an [`Error`] that says where
//! the mistake is and how to mend it. `docs/scenarios.md` describes the inputs.
//!
//! [`Scenario::load`] works in steps:
//!
//! 1. `layers` lists the file and flags of a [`Request`] as `document` trees, which are merged
//!    once `aliases` has given every key its current name. Every value remembers where it was written.
//! 2. `file` reads the merged tree into structs, and `variant` does so for each scheme.
//! 3. `topology` and `flows` build what no seed changes, from files that `inputs` reads. A
//!    [`Loader`] shares both between scenarios that differ only in other keys.
//! 4. `loads` and `faults` draw the rest, again for each seed.

mod advise;
mod aliases;
mod bill;
mod chip;
mod csv_table;
mod differences;
mod document;
mod earlier_versions;
mod ecn;
mod error;
mod faults;
mod file;
mod fingerprint;
mod flows;
mod inputs;
mod keys;
mod layers;
mod loader;
mod loads;
mod node_names;
mod plugins;
mod presets;
mod profiles;
mod request;
mod requirements;
mod scale_down;
mod scenario;
mod schema;
mod seed_count;
mod shipped;
mod source;
mod suggestions;
mod token;
mod topology;
mod user_table;
mod variant;
mod warnings;

pub use advise::{AdviseTable, NamedOption, VariedKey};
pub use aliases::{FIXED_PARAMETERS, FixedParameter, canonical_key, canonical_table};
pub use bill::{Bill, BillItem, BillTotals, Part, PriceKey};
pub use chip::Chip;
pub use differences::{Difference, RunSettings};
pub use document::nesting::{TOO_DEEP, too_deep_at};
pub use earlier_versions::is_resolved_by_earlier_version;
pub use error::Error;
pub use fingerprint::Fingerprint;
pub use loader::Loader;
pub use plugins::plugin_label;
pub use request::Request;
pub use requirements::{Better, Metric, MetricKey, Requirement, Unit, requirements_in};
pub use scenario::{Resolved, Scenario};
pub use schema::{all_keys, schema, settings_reference};
pub use seed_count::SeedCount;
pub use shipped::Shipped;
pub use topology::Gpu;
pub use user_table::{TableRow, has_columns, read_table};
