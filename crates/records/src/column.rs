//! Reads a column however it is stored. Tools such as pandas rewrite a table with other widths,
//! make every column nullable, and turn integers into floats where some are null.

use parquet::basic::SortOrder;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::SchemaDescriptor;

use rustc_hash::FxHashMap;

use crate::cell::Cell;
use crate::format::columns::value_if_absent;
use crate::value::Value;

impl Value<'_> {
    fn of_integer(stored: i64, bits: u64, is_unsigned: bool) -> Self {
        if is_unsigned || stored >= 0 { Self::Number(bits) } else { Self::Impossible }
    }

    fn up_to(self, largest: u64) -> Self {
        if matches!(self, Self::Number(number) if number > largest) {
            Self::Impossible
        } else {
            self
        }
    }

    fn of_float(stored: f64) -> Self {
        match stored as u64 {
            _ if stored.is_nan() => Self::Null,
            whole if whole as f64 == stored => Self::Number(whole),
            _ if stored.is_finite() => Self::Real(stored),
            _ => Self::Impossible,
        }
    }
}

/// Where the plain column of this name is, if there is one.
pub fn position(schema: &SchemaDescriptor, name: &str) -> Option<usize> {
    let mut columns = schema.columns().iter();
    columns.position(|column| column.path().parts() == [name] && column.max_rep_level() == 0)
}

/// A column of a row group, which is read a few rows at a time.
pub struct ColumnCursor {
    name: &'static str,
    /// `None` if the table lacks this column, which [`value_if_absent`] then fills.
    reader: Option<ColumnReader>,
    is_unsigned: bool,
    /// Any greater number shows that the table is damaged.
    largest: u64,
}

impl ColumnCursor {
    pub fn open(group: &dyn RowGroupReader, table: &str, name: &'static str) -> Result<Self> {
        let largest = crate::plausible::largest_in(table, name);
        let schema = group.metadata().schema_descr();
        let index = match position(schema, name) {
            Some(index) => index,
            None if value_if_absent(name).is_some() => {
                return Ok(Self { name, reader: None, is_unsigned: true, largest });
            }
            None => return Err(damaged(name)),
        };
        let is_unsigned = schema.column(index).sort_order() == SortOrder::UNSIGNED;
        Ok(Self { name, reader: Some(group.get_column_reader(index)?), is_unsigned, largest })
    }

    /// The cells of the next `rows` rows.
    pub fn take<C: Cell>(&mut self, rows: usize) -> Result<Vec<C>> {
        let (is_unsigned, largest) = (self.is_unsigned, self.largest);
        let Some(reader) = &mut self.reader else {
            let cell = value_if_absent(self.name).and_then(C::load);
            return Ok(vec![cell.ok_or_else(|| damaged(self.name))?; rows]);
        };
        let cells = match reader {
            ColumnReader::Int32ColumnReader(reader) => read(reader, rows, |&stored| {
                Value::of_integer(stored.into(), stored.cast_unsigned().into(), is_unsigned)
            }),
            ColumnReader::Int64ColumnReader(reader) => read(reader, rows, |&stored| {
                Value::of_integer(stored, stored.cast_unsigned(), is_unsigned).up_to(largest)
            }),
            ColumnReader::DoubleColumnReader(reader) => {
                read(reader, rows, |&stored| Value::of_float(stored).up_to(largest))
            }
            ColumnReader::ByteArrayColumnReader(reader) => {
                read(reader, rows, |stored| Value::Text(stored.data()))
            }
            _ => Ok(None),
        };
        cells?.ok_or_else(|| damaged(self.name))
    }
}

fn damaged(name: &str) -> ParquetError {
    ParquetError::General(format!("column \"{name}\" has a missing or impossible value"))
}

/// The cells, or `None` if one is missing or impossible.
fn read<C: Cell, P: DataType>(
    reader: &mut ColumnReaderImpl<P>,
    rows: usize,
    value_of: impl Fn(&P::T) -> Value<'_>,
) -> Result<Option<Vec<C>>> {
    // `present` stays empty for a column that cannot hold nulls.
    let (mut values, mut present) = (Vec::new(), Vec::new());
    reader.read_records(rows, Some(&mut present), None, &mut values)?;
    let mut cells = Vec::with_capacity(rows);
    let mut values = values.iter();
    // Words repeat, so rows share one copy of each.
    let mut words = FxHashMap::default();
    let cell = |row| match present.get(row) {
        Some(0) => C::load(Value::Null),
        _ => match value_of(values.next()?) {
            word @ Value::Text(text) => words.entry(text).or_insert_with(|| C::load(word)).clone(),
            value => C::load(value),
        },
    };
    cells.extend((0..rows).map_while(cell));
    Ok((cells.len() == rows).then_some(cells))
}
