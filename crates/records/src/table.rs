//! Streams rows to and from a Parquet file, one row group at a time.

use std::fs::File;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use parquet::basic::{Compression, Encoding, Type as Physical};
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{
    ChunkReader, FileReader, Length, RowGroupReader, SerializedFileReader,
};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::Type as Schema;
use serde::Serialize;

use crate::claims::Limits;
use crate::column::position;
use crate::error::{Error, WithPath};
use crate::folder::{open_plain, table_path};
use crate::format::columns::value_if_absent;
use crate::hashes::HashedFile;
use crate::parallel;
use crate::tables::open::Tables;

/// The most rows of a table that a writer or a streaming reader holds in memory.
pub const ROWS_PER_GROUP: usize = 1 << 16;

/// Columns are turned into rows this many at a time, which stay in the cache meanwhile.
pub const ROWS_PER_BATCH: usize = 1 << 10;

pub const UNPOISONED: &str = "writing a row does not panic";

/// A row of one of the tables.
pub trait Row: Columnar + Clone + Serialize + Send + Sync {
    /// The table's name.
    const TABLE: &'static str;
    /// The names of its columns, in order.
    const COLUMNS: &'static [&'static str];
}

pub type WriteColumn<R> = fn(&[Vec<R>], &mut ColumnWriter<'_>) -> ParquetResult<()>;

/// The part of [`Row`] that is private to this crate.
pub trait Columnar: Sized + 'static {
    fn declare_columns() -> String;
    /// For each column, what writes it.
    const WRITERS: &'static [WriteColumn<Self>];
    fn read_group(group: &dyn RowGroupReader) -> ParquetResult<Vec<Self>>;
    fn writer(tables: &Tables) -> &Mutex<TableWriter<Self>>;
}

/// Declares every table: its row struct, how it is written and read, and its place in the lists.
macro_rules! tables {
    ($(
        $(#[$doc:meta])*
        $table:ident: $kind:ident<$row:ident> {
            $($(#[$column_doc:meta])* $column:ident: $cell:ty,)+
        }
    )+) => {
        /// The name of every table.
        pub const TABLES: &[&str] = &[$(stringify!($table)),+];

        $(
            $(#[$doc])*
            #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
            #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
            pub struct $row {
                $($(#[$column_doc])* pub $column: $cell,)+
            }
        )+

        /// Every table of a run, so that all who need them share one reading.
        #[derive(Debug)]
        pub struct Records {
            $($(#[$doc])* pub $table: $crate::$kind<$row>,)+
        }

        impl Records {
            /// Reads the tables side by side. A long one stays on disk if it is over `max_bytes`.
            pub(crate) fn read_tables(run: &$crate::Run, max_bytes: usize) -> Result<Self, $crate::Error> {
                use $crate::loaded::ReadTable;
                $(let mut $table = None;)+
                rayon::scope(|scope| {
                    $(scope.spawn(|_| $table = Some(ReadTable::load(run, max_bytes)));)+
                });
                Ok(Self { $($table: $table.expect("the scope has ended")?,)+ })
            }

            /// Reads every row that has stayed on disk, to learn whether it can be read.
            pub fn read_through(&self) -> Result<(), $crate::Error> {
                $($crate::loaded::ReadTable::read_through(&self.$table)?;)+
                Ok(())
            }
        }

        /// What works on all of the tables.
        pub(crate) mod open {
            use std::io::Write;
            use std::path::{Path, PathBuf};
            use std::sync::Mutex;

            use parquet::errors::Result as ParquetResult;
            use parquet::file::reader::RowGroupReader;

            use super::*;
            use $crate::cell::{declare_column, write_column};
            use $crate::column::ColumnCursor;
            use $crate::folder::table_file;
            use $crate::hashes::FileHashes;
            use $crate::table::{WriteColumn, Columnar, ROWS_PER_BATCH, ROWS_PER_GROUP, TableWriter};
            use $crate::table::UNPOISONED;
            use $crate::{Error, Row, Run};

            /// A writer for each table.
            pub struct Tables {
                $($table: Mutex<TableWriter<$row>>,)+
            }

            impl Tables {
                pub fn create(dir: &Path) -> Result<Self, Error> {
                    Ok(Self { $($table: Mutex::new(TableWriter::create(dir)?),)+ })
                }

                /// Closes the tables, and returns the hash of each one's file.
                pub fn close(self) -> Result<FileHashes, Error> {
                    $(let mut $table = Ok(String::new());)+
                    rayon::scope(|scope| {
                        $(scope.spawn(|_| $table = self.$table.into_inner().expect(UNPOISONED).close());)+
                    });
                    Ok([$((table_file(stringify!($table)), $table?)),+].into())
                }
            }

            impl Run {
                /// Checks the named table as [`Run::rows`] does, and returns its file for another reader.
                /// There is none if the run predates that table.
                pub fn checked_table(&self, table: &str) -> Result<Option<PathBuf>, Error> {
                    match table {
                        $(stringify!($table) if self.predates_table::<$row>() => return Ok(None),)+
                        $(stringify!($table) => drop(self.rows::<$row>()?),)+
                        _ => return Err(Error::UnknownTable(table.to_owned())),
                    }
                    Ok(Some($crate::folder::table_path(&self.dir, table)))
                }
            }

            pub fn export_by_name(run: &Run, table: &str, out: impl Write) -> Result<(), Error> {
                match table {
                    $(stringify!($table) => run.export::<$row>(out),)+
                    _ => Err(Error::UnknownTable(table.to_owned())),
                }
            }

            $(
                impl Row for $row {
                    const TABLE: &'static str = stringify!($table);
                    const COLUMNS: &'static [&'static str] = &[$(stringify!($column)),+];
                }

                impl Columnar for $row {
                    fn declare_columns() -> String {
                        [$(declare_column::<$cell>(stringify!($column))),+].concat()
                    }

                    const WRITERS: &[WriteColumn<Self>] =
                        &[$(|rows, column| write_column(column, rows, |row| &row.$column)),+];

                    fn read_group(group: &dyn RowGroupReader) -> ParquetResult<Vec<Self>> {
                        $(let mut $column = ColumnCursor::open(group, Self::TABLE, stringify!($column))?;)+
                        let count = usize::try_from(group.metadata().num_rows())?;
                        // A damaged file may claim any number of rows.
                        let mut rows = Vec::with_capacity(count.min(ROWS_PER_GROUP));
                        while rows.len() < count {
                            let batch = ROWS_PER_BATCH.min(count - rows.len());
                            $(let mut $column = $column.take::<$cell>(batch)?.into_iter();)+
                            let next_row = || Some(Self { $($column: $column.next()?,)+ });
                            rows.extend(std::iter::from_fn(next_row));
                        }
                        Ok(rows)
                    }

                    fn writer(tables: &Tables) -> &Mutex<TableWriter<Self>> {
                        &tables.$table
                    }
                }
            )+
        }
    };
}
pub(crate) use tables;

fn schema<R: Row>() -> Schema {
    parse_message_type(&format!("message {} {{ {} }}", R::TABLE, R::declare_columns()))
        .expect("every cell declares a valid column")
}

/// Integers are mostly times and ids that rise slowly, so they are stored as differences. Words
/// repeat, so they go in a dictionary.
fn properties(schema: &Schema) -> WriterProperties {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_statistics_enabled(EnabledStatistics::None);
    for column in schema.get_fields() {
        if matches!(column.get_physical_type(), Physical::INT32 | Physical::INT64) {
            properties = properties
                .set_column_dictionary_enabled(column.name().into(), false)
                .set_column_encoding(column.name().into(), Encoding::DELTA_BINARY_PACKED);
        }
    }
    properties.build()
}

pub struct TableWriter<R> {
    path: PathBuf,
    file: SerializedFileWriter<HashedFile>,
    /// The rows of the next group, in pieces.
    pending: Vec<Vec<R>>,
    pending_rows: usize,
    /// The columns of the last groups, which go to the file while the next are encoded.
    encoded: Vec<Vec<Encoded>>,
}

type Encoded = (Bytes, ColumnCloseResult);

impl<R: Row> TableWriter<R> {
    pub fn create(dir: &Path) -> Result<Self, Error> {
        let path = table_path(dir, R::TABLE);
        let schema = schema::<R>();
        let properties = Arc::new(properties(&schema));
        let file = HashedFile::create_new(&path).writing(&path)?;
        let file = SerializedFileWriter::new(file, Arc::new(schema), properties).writing(&path)?;
        Ok(Self { path, file, pending: Vec::new(), pending_rows: 0, encoded: Vec::new() })
    }

    pub fn push(&mut self, row: R) -> Result<(), Error> {
        match self.pending.last_mut() {
            Some(piece) if self.pending_rows + 1 < ROWS_PER_GROUP => piece.push(row),
            _ => return self.append(vec![vec![row]]),
        }
        self.pending_rows += 1;
        Ok(())
    }

    pub fn append(&mut self, pieces: Vec<Vec<R>>) -> Result<(), Error> {
        let mut full = Vec::new();
        for mut piece in pieces {
            while self.pending_rows + piece.len() >= ROWS_PER_GROUP {
                let rest = piece.split_off(ROWS_PER_GROUP - self.pending_rows);
                self.pending.push(std::mem::replace(&mut piece, rest));
                self.pending_rows = 0;
                full.push(std::mem::take(&mut self.pending));
            }
            self.pending_rows += piece.len();
            self.pending.extend((!piece.is_empty()).then_some(piece));
        }
        if full.is_empty() { Ok(()) } else { self.write(full).writing(&self.path) }
    }

    /// Closes the table, and returns the hash of its file.
    pub fn close(mut self) -> Result<String, Error> {
        if !self.pending.is_empty() {
            let last = std::mem::take(&mut self.pending);
            self.write(vec![last]).writing(&self.path)?;
        }
        append_groups(&mut self.file, self.encoded).writing(&self.path)?;
        self.file.into_inner().map(|file| file.hash()).writing(&self.path)
    }

    /// Encodes all the columns of some `groups` side by side.
    fn write(&mut self, groups: Vec<Vec<Vec<R>>>) -> ParquetResult<()> {
        let (schema, properties) =
            (self.file.schema_descr().clone(), self.file.properties().clone());
        let encode_group = |rows: Vec<Vec<R>>| {
            let encode = |position| {
                let mut bytes = TrackedWrite::new(Vec::new());
                let pages = Box::new(SerializedPageWriter::new(&mut bytes));
                let mut column =
                    get_column_writer(schema.column(position), properties.clone(), pages);
                R::WRITERS[position](&rows, &mut column)?;
                let closed = column.close()?;
                Ok((Bytes::from(bytes.into_inner()?), closed))
            };
            let columns = parallel::try_map(0..R::WRITERS.len(), encode);
            parallel::map(rows, drop);
            columns
        };
        let encode_all = || parallel::try_map(groups, encode_group);
        let append = || append_groups(&mut self.file, std::mem::take(&mut self.encoded));
        let (encoded, appended): (ParquetResult<_>, _) = parallel::join(encode_all, append);
        self.encoded = appended.and(encoded)?;
        Ok(())
    }
}

fn append_groups(
    file: &mut SerializedFileWriter<HashedFile>,
    groups: Vec<Vec<Encoded>>,
) -> ParquetResult<()> {
    groups.into_iter().try_for_each(|columns| {
        let mut group = file.next_row_group()?;
        columns.into_iter().try_for_each(|(bytes, closed)| group.append_column(&bytes, closed))?;
        group.close().map(drop)
    })
}

/// The rows of a table, in the order they were written.
pub struct Rows<R> {
    path: PathBuf,
    file: SerializedFileReader<MeasuredFile>,
    limits: Limits,
    row_count: usize,
    groups_left: Range<usize>,
    group: std::vec::IntoIter<R>,
}

/// A file whose length is known. The Parquet library would ask again, and take a failure for a length of 0.
struct MeasuredFile {
    file: File,
    length: u64,
}

impl Length for MeasuredFile {
    fn len(&self) -> u64 {
        self.length
    }
}

impl ChunkReader for MeasuredFile {
    type T = <File as ChunkReader>::T;

    fn get_read(&self, start: u64) -> ParquetResult<Self::T> {
        self.file.get_read(start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> ParquetResult<Bytes> {
        self.file.get_bytes(start, length)
    }
}

impl<R: Row> Rows<R> {
    pub(crate) fn open(path: &Path) -> Result<Self, Error> {
        let file = open_plain(path).reading(path)?;
        let length = file.metadata().reading(path)?.len();
        let (limits, file) = (Limits::for_file(length), MeasuredFile { file, length });
        let file = decoding(|| SerializedFileReader::new(file)).reading(path)?;
        let schema = file.metadata().file_metadata().schema_descr();
        let mut required = R::COLUMNS.iter().filter(|name| value_if_absent(name).is_none());
        if let Some(name) = required.find(|name| position(schema, name).is_none()) {
            let cause = format!("its columns are not those of a `{}` table: no `{name}`", R::TABLE);
            return Err(cause).reading(path);
        }
        let row_count = limits.row_count(file.metadata()).reading(path)?;
        let groups_left = 0..file.num_row_groups();
        Ok(Self {
            path: path.to_owned(),
            file,
            limits,
            row_count,
            groups_left,
            group: Vec::new().into_iter(),
        })
    }

    pub(crate) fn group_count(&self) -> usize {
        self.file.num_row_groups()
    }

    pub(crate) fn row_count(&self) -> usize {
        self.row_count
    }

    pub(crate) fn group(&self, index: usize) -> Result<Vec<R>, Error> {
        let read = || {
            let group = self.file.get_row_group(index)?;
            self.limits.check_pages(&open_plain(&self.path)?, &*group)?;
            R::read_group(&*group)
        };
        decoding(read).reading(&self.path)
    }
}

/// The library's decoders panic at some damage.
fn decoding<T>(decode: impl FnOnce() -> ParquetResult<T>) -> ParquetResult<T> {
    let damaged = |_| Err(ParquetError::General("the file is damaged".into()));
    catch_unwind(AssertUnwindSafe(decode)).unwrap_or_else(damaged)
}

impl<R: Row> Iterator for Rows<R> {
    type Item = Result<R, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.group.as_slice().is_empty() {
            let index = self.groups_left.next()?;
            match self.group(index) {
                Ok(rows) => self.group = rows.into_iter(),
                Err(error) => return Some(Err(error)),
            }
        }
        self.group.next().map(Ok)
    }
}
