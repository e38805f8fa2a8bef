//! Lets other crates read tables in CSV by the rules for flows and faults.

use std::borrow::Cow;
use std::path::Path;
use std::str::FromStr;

use crate::csv_table::{CsvTable, Naming, find_header};
use crate::error::Error;
use crate::source::Source;

/// One row of a table that has `N` known columns.
pub struct TableRow<'a, const N: usize> {
    table: &'a CsvTable<'a, N>,
    /// The field in each known column, unless it is empty or the table lacks that column.
    pub fields: [Option<&'a str>; N],
}

impl<const N: usize> TableRow<'_, N> {
    /// Returns a `field` that begins with a number, with a decimal point and without marks between thousands.
    pub fn number<'t>(&self, field: &'t str) -> Result<Cow<'t, str>, Error> {
        self.table.number(field)
    }

    /// Reads a `field` that holds a whole number, which stands for `what`.
    pub fn whole<T: FromStr>(&self, field: &str, what: &str) -> Result<T, Error> {
        self.table.whole(field, what)
    }

    /// Refuses it.
    pub fn error(&self, problem: impl Into<String>, remedy: &str) -> Error {
        Error::new(problem, remedy)
    }
}

/// Returns whether `text` has a header that names at least so many of the `columns`.
pub fn has_columns(text: &str, columns: &[&str], at_least: usize) -> bool {
    const MAX_BYTES_TO_HEADER: usize = 64 << 10;
    let start = &text[..text.floor_char_boundary(MAX_BYTES_TO_HEADER)];
    find_header(&Source::file(Path::new(""), start.to_owned()), columns, at_least).is_some()
}

/// Calls `read` with each row of the `text` of the file at `path`, and returns the warnings. The header must have
/// the `required` ones of the `columns`. An error of `read` is made to point at its row.
pub fn read_table<const N: usize>(
    path: &Path,
    text: &str,
    columns: [&str; N],
    required: &[&str],
    mut read: impl FnMut(TableRow<N>) -> Result<(), Error>,
) -> Result<Vec<String>, Error> {
    let (source, mut warnings) = (Source::file(path, text.to_owned()), Vec::new());
    let table =
        CsvTable::open(&source, columns, required, Naming::AnySpelling, false, &mut warnings)?;
    table.for_each_row(table.body.clone(), |fields, _| {
        let fields = fields.map(|field| field.filter(|it| !it.is_empty()));
        read(TableRow { table: &table, fields })
    })?;
    warnings.extend(source.warning_if_cut());
    Ok(warnings)
}
