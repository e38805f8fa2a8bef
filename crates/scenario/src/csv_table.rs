//! Tables in CSV as people save them, whose columns are found by name. Flows and faults are such tables.

use std::borrow::Cow;
use std::ops::Range;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use csv::StringRecord;

use crate::error::Error;
use crate::source::{Location, Source};
use crate::token::whole_in_any_form;

const SEPARATORS: [u8; 4] = *b",;\t|";

/// The header is sought in this many lines, since a title or comments may come before it.
const MAX_HEADER_LINE: usize = 20;

/// How a header must name a column.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Naming {
    Exact,
    /// With any capitals, spaces or punctuation.
    AnySpelling,
}

/// A file whose header has been read. `N` columns are known, of which it may lack some.
pub(crate) struct CsvTable<'a, const N: usize> {
    source: &'a Arc<Source>,
    separator: u8,
    /// Where each known column is in a row.
    positions: [Option<usize>; N],
    /// How many fields a row must have. Only empty ones may follow the header's last.
    widths: Range<usize>,
    /// The part of the file that holds the rows.
    pub body: Range<usize>,
    /// Whether a known column is left unread because of how the header spells it.
    pub ignores_other_spellings: bool,
    /// Whether a stored run was simulated with the file. It must still open, so what is doubtful is not refused.
    is_stored: bool,
    /// Whether the point in a number such as `250.000` is known to mark decimals.
    has_decimal_points: OnceLock<bool>,
    /// The positions of the columns of sizes and times.
    quantities: Vec<usize>,
}

/// The rows in part of a file, but for the empty ones.
struct Rows<'a> {
    source: &'a Arc<Source>,
    span: Range<usize>,
    reader: csv::Reader<&'a [u8]>,
}

/// Returns the offset and the separator of the first line that names at least so many of the `columns`.
pub(crate) fn find_header(
    source: &Arc<Source>,
    columns: &[&str],
    at_least: usize,
) -> Option<(usize, u8)> {
    source.lines().take(MAX_HEADER_LINE).find_map(|line| {
        let separator = SEPARATORS.into_iter().find(|&separator| {
            let names =
                line.text.split(char::from(separator)).map(|it| it.trim().trim_matches('"'));
            names.filter(|name| columns.iter().any(|it| is_named(name, it))).count() >= at_least
        })?;
        // The line may begin with a tab, if its first column has no name.
        let start = source.text()[..line.offset()].rfind(['\r', '\n']).map_or(0, |end| end + 1);
        Some((start, separator))
    })
}

/// Returns whether a header's `name`, such as `Start ns`, is that of a `column`, such as `start_ns`.
fn is_named(name: &str, column: &str) -> bool {
    let letters = name.chars().filter(|it| it.is_alphanumeric());
    letters.map(|it| it.to_ascii_lowercase()).eq(column.chars().filter(|&it| it != '_'))
}

impl<'a, const N: usize> CsvTable<'a, N> {
    /// Reads the header, which must have the `required` ones of the `columns`, and warns of any others.
    pub fn open(
        source: &'a Arc<Source>,
        columns: [&str; N],
        required: &[&str],
        naming: Naming,
        is_stored: bool,
        warnings: &mut Vec<String>,
    ) -> Result<Self, Error> {
        let (start, separator) = find_header(source, required, required.len())
            .or_else(|| find_header(source, &columns, 2))
            .unwrap_or((0, b','));
        let (end, mut header) = (source.text().len(), StringRecord::new());
        let mut rows = Rows::of(source, separator, start..end);
        let location = source.line_at(rows.read(&mut header)?.unwrap_or(0));
        let names = Vec::from_iter(header.iter().map(str::trim));
        let refuse = |problem| {
            let remedy = format!("start the file with the header {}", columns.join(","));
            Err(Error::new(problem, remedy).at(&location))
        };
        let mut positions = [None; N];
        for (position, column) in positions.iter_mut().zip(columns) {
            let is_exact = naming == Naming::Exact || names.contains(&column);
            let fits = |name| if is_exact { name == column } else { is_named(name, column) };
            let mut found = (0..names.len()).filter(|&at| fits(names[at]));
            *position = found.next();
            if found.next().is_some() {
                return refuse(format!("there are two `{column}` columns"));
            }
            if position.is_none() && required.contains(&column) {
                return refuse(format!("there is no `{column}` column"));
            }
        }
        if !source.text()[..start].trim().is_empty() {
            warnings.push(format!("{location}: ignoring what comes before this header"));
        }
        let named = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        warnings.extend(warning_of_unknown(&names[..named], &positions, &location));
        let (widths, body) = (named..names.len(), rows.offset()..end);
        let mut unread = columns.iter().zip(positions).filter(|(_, position)| position.is_none());
        let ignores_other_spellings =
            unread.any(|(column, _)| names.iter().any(|it| is_named(it, column)));
        let is_quantity = |column: &str| column == "bytes" || column.ends_with("_ns");
        let quantities = columns.into_iter().zip(positions).filter(|it| is_quantity(it.0));
        let quantities = quantities.filter_map(|(_, position)| position).collect();
        let has_decimal_points = OnceLock::new();
        let table = Self {
            source,
            separator,
            positions,
            widths,
            body,
            ignores_other_spellings,
            is_stored,
            has_decimal_points,
            quantities,
        };
        table
            .check_quotes(&header, start..table.body.start)
            .map_err(|error| error.at(&location))?;
        Ok(table)
    }

    /// Calls `read` with the known fields and the offset of each row in a `span` of the body. A column
    /// that the file lacks is `None`. An error is made to point at its row.
    pub fn for_each_row(
        &self,
        span: Range<usize>,
        mut read: impl FnMut([Option<&str>; N], usize) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (mut rows, mut row) =
            (Rows::of(self.source, self.separator, span), StringRecord::new());
        let Range { start: least, end: width } = self.widths;
        while let Some(offset) = rows.read(&mut row)? {
            let here = |error: Error| error.at(&self.source.line_at(offset));
            self.check_quotes(&row, offset..rows.offset()).map_err(here)?;
            if row.len() < least || (width..row.len()).any(|at| !row[at].trim().is_empty()) {
                let problem =
                    format!("this row has {} fields, but the header has {width}", row.len());
                let remedy = "if the file was truncated, copy it again; otherwise mend the row";
                return Err(here(Error::new(problem, remedy)));
            }
            read(self.positions.map(|it| it.map(|at| row[at].trim())), offset).map_err(here)?;
        }
        Ok(())
    }

    /// Refuses a `row`, which was read from `span`, if a stray quote has made later rows part of it.
    fn check_quotes(&self, row: &StringRecord, span: Range<usize>) -> Result<(), Error> {
        let text = &self.source.text()[span];
        if self.is_stored || !text.contains('"') {
            return Ok(());
        }
        let mut long_fields = row.iter().filter(|field| field.contains(['\r', '\n']));
        let closed = long_fields.try_fold(text, |rest, field| {
            // The reader adds any spaces after the closing quote to the field.
            let opened = format!("\"{}", field.trim_end_matches(' ').replace('"', "\"\""));
            rest.split_once(&opened)?.1.trim_start_matches(' ').strip_prefix('"')
        });
        closed.map(drop).ok_or_else(|| {
            Error::new("this row opens a quote that is not closed", "close the quote, or remove it")
        })
    }

    /// Returns a field that holds a number with a decimal point, and without marks between thousands.
    ///
    /// `1,000` has two meanings unless commas separate the fields, and `1.000` has two unless the file
    /// shows that it has decimal points. Such a number is refused.
    pub fn number<'t>(&self, text: &'t str) -> Result<Cow<'t, str>, Error> {
        let has_decimal_points =
            || *self.has_decimal_points.get_or_init(|| self.shows_decimal_points());
        match (Mark::first_in(text), self.separator) {
            (Some(Mark::Either('.')), _) if self.is_stored || has_decimal_points() => {
                Ok(text.into())
            }
            (Some(Mark::Thousands(mark)), _) | (Some(Mark::Either(mark @ ',')), b',') => {
                Ok(text.replace(mark, "").replace(',', ".").into())
            }
            (Some(Mark::Either(mark)), _) => Err(Error::new(
                format!("the `{mark}` in `{text}` may mark thousands or decimals"),
                "save the numbers without marks between thousands, and not with three decimals",
            )),
            (Some(Mark::Decimals(',')), b';' | b'\t' | b'|') => Ok(text.replace(',', ".").into()),
            _ => Ok(text.into()),
        }
    }

    /// Whether the separator or some size or time speaks for decimal points, and none speaks against them.
    fn shows_decimal_points(&self) -> bool {
        let mut rows = Rows::of(self.source, self.separator, self.body.clone());
        let (mut row, mut is_shown) = (StringRecord::new(), self.separator == b',');
        while let Ok(Some(_)) = rows.read(&mut row) {
            for field in self.quantities.iter().filter_map(|&at| row.get(at)) {
                match Mark::first_in(field.trim()) {
                    Some(Mark::Thousands('.') | Mark::Decimals(',')) => return false,
                    Some(Mark::Thousands(',') | Mark::Decimals('.')) => is_shown = true,
                    _ => {}
                }
            }
        }
        is_shown
    }

    /// Reads a field that holds a whole number, which stands for `what`.
    pub fn whole<T: FromStr>(&self, text: &str, what: &str) -> Result<T, Error> {
        text.parse().or_else(|_| whole_in_any_form(&self.number(text)?, what))
    }
}

/// What a character between a number's digits marks, as far as that number alone shows.
enum Mark {
    Thousands(char),
    Decimals(char),
    Either(char),
}

impl Mark {
    fn first_in(text: &str) -> Option<Self> {
        let mark = text.chars().find(|it| !it.is_ascii_digit())?;
        let (first, rest) = text.split_once(mark)?;
        let groups = rest.split(|it| it != mark && ",.".contains(it)).next().unwrap_or(rest);
        let is_group = |it: &str| it.len() == 3 && it.bytes().all(|byte| byte.is_ascii_digit());
        let is_grouped = (",.'’".contains(mark) || mark.is_whitespace())
            && (1..=3).contains(&first.len())
            && !first.starts_with('0')
            && groups.split(mark).all(is_group);
        match is_grouped {
            true if ",.".contains(mark) && is_group(rest) => Some(Self::Either(mark)),
            true => Some(Self::Thousands(mark)),
            false => (!rest.contains(mark)).then_some(Self::Decimals(mark)),
        }
    }
}

fn warning_of_unknown(names: &[&str], known: &[Option<usize>], at: &Location) -> Option<String> {
    let describe = |position: usize| match (position + 1, names[position]) {
        (1, "") => "column 1, which has no name (pandas writes its index there)".to_owned(),
        (number, "") => format!("column {number}, which has no name"),
        (_, name) => name.to_owned(),
    };
    let others = (0..names.len()).filter(|&position| !known.contains(&Some(position)));
    let others = Vec::from_iter(others.map(describe));
    (!others.is_empty()).then(|| format!("{at}: ignoring unknown columns: {}", others.join(", ")))
}

impl<'a> Rows<'a> {
    fn of(source: &'a Arc<Source>, separator: u8, span: Range<usize>) -> Self {
        let mut builder = csv::ReaderBuilder::new();
        builder.has_headers(false).flexible(true).delimiter(separator);
        let reader = builder.from_reader(&source.text().as_bytes()[span.clone()]);
        Self { source, span, reader }
    }

    /// Where the next row starts in the file.
    fn offset(&self) -> usize {
        // The reader stands before any blank lines, and in the middle of a CR LF.
        let position = self.span.start + self.reader.position().byte() as usize;
        let rest = &self.source.text()[position..self.span.end];
        self.span.end - rest.trim_start_matches(['\r', '\n']).len()
    }

    /// Reads the next row, if there is one, and returns its offset.
    fn read(&mut self, row: &mut StringRecord) -> Result<Option<usize>, Error> {
        loop {
            let offset = self.offset();
            let has_row = self.reader.read_record(row).map_err(|error| {
                Error::new(error.to_string(), "mend the CSV").at(&self.source.line_at(offset))
            })?;
            if !has_row || row.iter().any(|field| !field.trim().is_empty()) {
                return Ok(has_row.then_some(offset));
            }
        }
    }
}
