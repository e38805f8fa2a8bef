//! A table whose columns are known only at run time, as Parquet.

use std::sync::Arc;

use parquet::basic::{LogicalType, Repetition, Type as Physical};
use parquet::data_type::{ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::errors::Result;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::record::RowAccessor;
use parquet::schema::types::Type;

pub(crate) fn encode(columns: &[(String, Cells)]) -> Result<Vec<u8>> {
    let fields = columns.iter().map(|(name, cells)| field(name, cells).map(Arc::new));
    let schema = Type::group_type_builder("sweep").with_fields(fields.collect::<Result<_>>()?);
    let mut file = SerializedFileWriter::new(Vec::new(), schema.build()?.into(), Arc::default())?;
    let mut group = file.next_row_group()?;
    for (_, cells) in columns {
        let column = group.next_column()?.expect("the schema has a field for each column");
        match cells {
            Cells::Text(cells) => {
                write::<ByteArrayType>(column, cells.iter().map(|it| it.as_deref().map(Into::into)))
            }
            Cells::Whole(cells) => write::<Int64Type>(column, cells.iter().copied().map(Some)),
            Cells::Real(cells) => write::<DoubleType>(column, cells.iter().copied()),
        }?;
    }
    group.close()?;
    file.into_inner()
}

/// Reads what [`encode`] wrote.
pub(crate) fn decode(contents: &[u8]) -> Result<Vec<(String, Cells)>> {
    let file = SerializedFileReader::new(bytes::Bytes::copy_from_slice(contents))?;
    let rows = file.get_row_iter(None)?.collect::<Result<Vec<_>>>()?;
    let fields = file.metadata().file_metadata().schema_descr().columns().iter().enumerate();
    let columns = fields.map(|(at, field)| {
        let cells = match field.physical_type() {
            Physical::INT64 => {
                Cells::Whole(rows.iter().map(|it| it.get_long(at)).collect::<Result<_>>()?)
            }
            Physical::DOUBLE => Cells::Real(rows.iter().map(|it| it.get_double(at).ok()).collect()),
            _ => Cells::Text(rows.iter().map(|it| it.get_string(at).ok().cloned()).collect()),
        };
        Ok((field.name().to_owned(), cells))
    });
    columns.collect()
}

fn field(name: &str, cells: &Cells) -> Result<Type> {
    let (physical, logical) = match cells {
        Cells::Text(_) => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
        Cells::Whole(_) => (Physical::INT64, None),
        Cells::Real(_) => (Physical::DOUBLE, None),
    };
    let field = Type::primitive_type_builder(name, physical);
    field.with_logical_type(logical).with_repetition(Repetition::OPTIONAL).build()
}

fn write<Kind: DataType>(
    mut column: SerializedColumnWriter<'_>,
    cells: impl Iterator<Item = Option<Kind::T>> + Clone,
) -> Result<()> {
    let are_present: Vec<i16> = cells.clone().map(|cell| cell.is_some().into()).collect();
    let values: Vec<_> = cells.flatten().collect();
    column.typed::<Kind>().write_batch(&values, Some(&are_present), None)?;
    column.close()
}

/// A column's cells, of which some may be empty.
pub(crate) enum Cells {
    Text(Vec<Option<String>>),
    Whole(Vec<i64>),
    Real(Vec<Option<f64>>),
}
