//! How each type of field is stored in a Parquet column.

use std::sync::Arc;

use parquet::column::writer::{ColumnWriter, get_typed_column_writer_mut};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int32Type, Int64Type};
use parquet::errors::Result;

use crate::value::Value;

/// Few enough to stay in the cache.
const CELLS_AT_ONCE: usize = 1024;

type Stored<C> = <<C as Cell>::Physical as DataType>::T;

/// A type that a row's field may have.
pub trait Cell: Clone {
    type Physical: DataType;
    /// What the stored value means, in Parquet's schema language. Empty if it means only itself.
    const LOGICAL: &'static str;
    const NULLABLE: bool = false;

    /// The value to store, or `None` for a null.
    fn store(&self) -> Option<Stored<Self>>;
    /// Whether it is quicker to store `earlier` again. Text costs an allocation.
    fn repeats(&self, _earlier: &Self) -> bool {
        false
    }
    /// The field for a stored value or null, or `None` if this type has no such value.
    fn load(value: Value<'_>) -> Option<Self>;
}

/// Parquet keeps an unsigned integer as the signed one with the same bits.
macro_rules! unsigned_cell {
    ($unsigned:ty, $physical:ty, $bits:ty, $logical:literal) => {
        impl Cell for $unsigned {
            type Physical = $physical;
            const LOGICAL: &'static str = $logical;

            #[inline]
            fn store(&self) -> Option<Stored<Self>> {
                Some(<$bits>::from(*self).cast_signed())
            }

            #[inline]
            fn load(value: Value<'_>) -> Option<Self> {
                let Value::Number(number) = value else { return None };
                number.try_into().ok()
            }
        }
    };
}

unsigned_cell!(u8, Int32Type, u32, "INTEGER(8,false)");
unsigned_cell!(u16, Int32Type, u32, "INTEGER(16,false)");
unsigned_cell!(u32, Int32Type, u32, "INTEGER(32,false)");
unsigned_cell!(u64, Int64Type, u64, "INTEGER(64,false)");

/// A finite number, which may be negative or have a fraction.
#[derive(
    Clone, Copy, Debug, PartialEq, serde::Serialize, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct Real(pub f64);

/// No finite number differs from itself.
impl Eq for Real {}

impl Cell for Real {
    type Physical = DoubleType;
    const LOGICAL: &'static str = "";

    fn store(&self) -> Option<f64> {
        Some(self.0)
    }

    fn load(value: Value<'_>) -> Option<Self> {
        match value {
            Value::Number(number) => Some(Self(number as f64)),
            Value::Real(real) => Some(Self(real)),
            _ => None,
        }
    }
}

impl Cell for Arc<str> {
    type Physical = ByteArrayType;
    const LOGICAL: &'static str = "STRING";

    fn store(&self) -> Option<ByteArray> {
        Some(ByteArray::from(&**self))
    }

    fn repeats(&self, earlier: &Self) -> bool {
        Arc::ptr_eq(self, earlier)
    }

    fn load(value: Value<'_>) -> Option<Self> {
        let Value::Text(text) = value else { return None };
        str::from_utf8(text).ok().map(Arc::from)
    }
}

impl<C: Cell> Cell for Option<C> {
    type Physical = C::Physical;
    const LOGICAL: &'static str = C::LOGICAL;
    const NULLABLE: bool = true;

    fn store(&self) -> Option<Stored<C>> {
        self.as_ref()?.store()
    }

    fn load(value: Value<'_>) -> Option<Self> {
        match value {
            Value::Null => Some(None),
            _ => C::load(value).map(Some),
        }
    }
}

/// Declares an enum that is stored, exported and displayed as a word.
macro_rules! words {
    ($(#[$doc:meta])* $name:ident {
        $($(#[$variant_doc:meta])* $variant:ident = $word:literal $(shown as $title:literal)?,)+
    }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub enum $name {
            $($(#[$variant_doc])* #[serde(rename = $word)] $variant,)+
        }

        impl $name {
            /// Every variant, in order.
            pub const ALL: &[Self] = &[$(Self::$variant),+];

            /// The word that stands for it in a table.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $word,)+
                }
            }

            /// What output for people calls it. The word in a table can never change, so the two
            /// may differ.
            pub fn title(self) -> &'static str {
                match self {
                    $(Self::$variant => [$($title,)? $word][0],)+
                }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(self.title())
            }
        }

        impl $crate::cell::Cell for $name {
            type Physical = parquet::data_type::ByteArrayType;
            const LOGICAL: &'static str = "STRING";

            fn store(&self) -> Option<parquet::data_type::ByteArray> {
                Some(bytes::Bytes::from_static(self.name().as_bytes()).into())
            }

            fn load(value: $crate::value::Value<'_>) -> Option<Self> {
                let $crate::value::Value::Text(word) = value else { return None };
                Self::ALL.iter().copied().find(|variant| variant.name().as_bytes() == word)
            }
        }
    };
}
pub(crate) use words;

/// A column's line in Parquet's schema language.
pub fn declare_column<C: Cell>(name: &str) -> String {
    let repetition = if C::NULLABLE { "OPTIONAL" } else { "REQUIRED" };
    let logical = if C::LOGICAL.is_empty() { String::new() } else { format!(" ({})", C::LOGICAL) };
    format!("{repetition} {} {name}{logical};", C::Physical::get_physical_type())
}

/// Writes one column of a row group.
pub fn write_column<R, C: Cell>(
    column: &mut ColumnWriter<'_>,
    rows: &[Vec<R>],
    cell_of: impl Fn(&R) -> &C,
) -> Result<()> {
    let column = get_typed_column_writer_mut::<C::Physical>(column);
    let (mut values, mut present) = (Vec::new(), Vec::new());
    // Pages end between batches, so the batches must not depend on how the rows came in pieces.
    let mut rows = rows.iter().flatten().peekable();
    while rows.peek().is_some() {
        values.clear();
        present.clear();
        let mut earlier = None;
        for cell in rows.by_ref().take(CELLS_AT_ONCE).map(&cell_of) {
            let is_repeat = earlier.replace(cell).is_some_and(|earlier| cell.repeats(earlier));
            let stored = if is_repeat { values.last().cloned() } else { cell.store() };
            if C::NULLABLE {
                present.push(i16::from(stored.is_some()));
            }
            values.extend(stored);
        }
        column.write_batch(&values, C::NULLABLE.then_some(&present), None)?;
    }
    Ok(())
}
