//! The costs of fabrics that a search has worked out.

use crate::Overrides;
use fabric_scenario::PriceKey;
use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

/// The cost of the parts under each list of overrides that has been asked about, since loading a scenario is slow.
pub(super) type KnownCosts = Arc<Mutex<HashMap<Overrides, Option<CostOfParts>>>>;

/// What a fabric costs, and what that leaves out.
#[derive(Debug, Clone)]
pub(super) struct CostOfParts {
    pub amount: f64,
    pub omissions: BTreeSet<PriceKey>,
}
