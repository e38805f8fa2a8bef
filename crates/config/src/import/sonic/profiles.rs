//! The values of SONiC's buffer profiles.

use std::fmt;

use fabric_model::units::Bytes;

use super::config_db::{ConfigDb, Value};
use crate::import::input::Error;

/// How much of a pool one queue or priority group may take.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Threshold {
    /// Two to this power, times the pool's free bytes.
    Dynamic(i32),
    Static(Bytes),
}

impl Threshold {
    pub fn of(db: &ConfigDb, profile: &str) -> Result<Option<Self>, Error> {
        let field = |name| db.get("BUFFER_PROFILE", profile, name);
        match field("dynamic_th") {
            Some(exponent) => Ok(Some(Self::Dynamic(exponent.number(-8..=7)?))),
            None => Ok(field("static_th").map(Value::bytes).transpose()?.map(Self::Static)),
        }
    }
}

impl fmt::Display for Threshold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Dynamic(exponent) => write!(f, "dynamic_th {exponent}"),
            Self::Static(bytes) => write!(f, "static_th {}", bytes.0),
        }
    }
}

/// The buffer profile of a lossless priority group. Under the dynamic buffer model, the switch works out
/// the sizes itself, and the files have none.
#[derive(Debug, Clone, Default)]
pub(super) struct LosslessProfile {
    pub size: Option<Bytes>,
    pub xon: Option<Bytes>,
    /// The size of the headroom.
    pub xoff: Option<Bytes>,
    pub xon_offset: Option<Bytes>,
    pub threshold: Option<Threshold>,
    pub pool: Option<String>,
}

pub(super) fn has_headroom(db: &ConfigDb, profile: &str) -> bool {
    db.fields("BUFFER_PROFILE", profile).any(|it| ["xoff", "headroom_type"].contains(&it))
}
