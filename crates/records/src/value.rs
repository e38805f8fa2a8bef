//! One cell, as Parquet stores it.

/// What a cell holds.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    Null,
    Number(u64),
    Text(&'a [u8]),
    /// A finite number that is negative or has a fraction.
    Real(f64),
    /// Such as a negative integer or an infinity.
    Impossible,
}
