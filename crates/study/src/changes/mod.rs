//! What a search for advice may change in a scenario, and what it should try next. `docs/advise.md`
//! describes this for users.
//!
//! - A [`Change`] is one thing that an operator would do. A set of them has a [`Cost`].
//! - A [`Catalogue`] lists the changes and the numeric axes that are open to one scheme. It takes
//!   them from `offers`, from the user's [`Choices`] and from the scenario's `[advise]` table, and
//!   leaves out what is pinned.
//! - [`Catalogue::suggest`] orders the changes by the causes of the requirements that a run missed.
//! - [`impossible()`] finds, without a run, the requirements that no allowed change can meet.
//! - [`KeyClass`] says of every key whether a search may change it at all.

mod baseline;
mod catalogue;
mod change;
mod classes;
mod cures;
mod differences;
mod ecn_limits;
mod impossible;
mod key_path;
mod known_costs;
mod listed;
mod offers;
mod pins;
mod prices;
pub(crate) mod same_load;
mod space;
mod special_hardware;
mod suggest;

pub use catalogue::{Catalogue, Choices};
pub use change::{Change, Cost};
pub use classes::Class;
pub use classes::KeyClass;
pub use fabric_scenario::Difference;
pub use impossible::{impossible, is_ruled_out};
pub(crate) use key_path::KeyPath;
pub(crate) use key_path::LOAD_LISTS;
pub use space::{Space, for_label};

/// Returns a number by which to sort the keys of one point, so that none replaces another when they are set
/// in turn. A preset, for example, comes before the buffer that is varied beside it.
pub fn layer_of(key: &str) -> u8 {
    KeyPath::new(key).layer()
}
