//! Quantities that carry their units, in code and in scenario files.

mod bytes;
mod checked;
mod length;
mod quantity;
mod rate;
pub(crate) mod text;
mod time;

pub use bytes::Bytes;
pub use length::Length;
pub use quantity::Quantity;
pub use rate::{ByteTime, Rate};
pub use text::ParseError;
pub use time::{Duration, Time};
