//! A CSV file with a row for each run of a corpus.
//!
//! After the [`COLUMNS`] comes one for each metric that any run has. An estimate also has the ends of its
//! interval, under the metric's name followed by `:low` and `:high`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::str::FromStr;

use fabric_measure::Figure;

use crate::Error;
use crate::fluid::{Estimate, Measured};

const COLUMNS: [&str; 11] = [
    "hall",
    "scheme",
    "run",
    "inputs",
    "commit",
    "finished",
    "digest",
    "link_transmissions",
    "seconds",
    "coverage",
    "solo",
];

/// Which run a row is of.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RunName {
    pub hall: String,
    pub scheme: String,
    pub run: String,
}

pub(super) struct Row {
    /// A hash of what the run was made from. A row whose inputs have changed is made again.
    pub inputs: String,
    /// The commit of the program that made it.
    pub commit: String,
    pub measured: Measured,
}

#[derive(Default)]
pub(super) struct Table(pub BTreeMap<RunName, Row>);

/// The cells of a row, by their columns.
type Cells = BTreeMap<String, String>;

impl Table {
    /// A file that does not exist is an empty table.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            bytes => bytes.map_err(|error| Error::about(path, error))?,
        };
        let mut reader = csv::Reader::from_reader(&bytes[..]);
        let columns = reader.headers().map_err(|error| Error::about(path, error))?;
        if !columns.iter().take(COLUMNS.len()).eq(COLUMNS) {
            let problem = format!("a table of runs begins with {}", COLUMNS.join(","));
            return Err(Error::at_line(path, 1, problem));
        }
        let rows = reader.deserialize().zip(2..).map(|(cells, line)| {
            let cells = cells.map_err(|error| Error::about(path, error))?;
            row_of(&cells).map_err(|problem| Error::at_line(path, line, problem))
        });
        rows.collect::<Result<_, _>>().map(Self)
    }

    /// Replaces the file in one step, so that a kill leaves the old table or the new one.
    pub fn write(&self, path: &Path) -> Result<(), Error> {
        let rows = Vec::from_iter(self.0.iter().map(|(name, row)| cells_of(name, row)));
        let metrics = rows.iter().flat_map(Cells::keys).map(String::as_str);
        let metrics = BTreeSet::from_iter(metrics.filter(|it| !COLUMNS.contains(it)));
        let columns = Vec::from_iter(COLUMNS.into_iter().chain(metrics));
        let write = || -> io::Result<()> {
            let mut writer = csv::Writer::from_writer(Vec::new());
            writer.write_record(&columns)?;
            for row in &rows {
                writer.write_record(columns.iter().map(|&it| row.get(it).map_or("", |it| it)))?;
            }
            fabric_durable::write(path, &writer.into_inner().map_err(|it| it.into_error())?)
        };
        write().map_err(|error| Error::Write(path.to_owned(), error))
    }
}

fn cells_of(name: &RunName, Row { inputs, commit, measured }: &Row) -> Cells {
    let values = [
        name.hall.clone(),
        name.scheme.clone(),
        name.run.clone(),
        inputs.clone(),
        commit.clone(),
        measured.is_finished.to_string(),
        measured.digest.clone(),
        measured.link_transmissions.to_string(),
        format!("{:.1}", measured.seconds),
        measured.coverage.to_string(),
        measured.has_solo.to_string(),
    ];
    let mut cells = Cells::from_iter(COLUMNS.map(str::to_owned).into_iter().zip(values));
    for (key, &Estimate { figure, interval }) in &measured.figures {
        cells.insert(key.to_string(), figure.0.to_string());
        if interval != [figure; 2] {
            cells.insert(format!("{key}:low"), interval[0].0.to_string());
            cells.insert(format!("{key}:high"), interval[1].0.to_string());
        }
    }
    cells
}

fn row_of(cells: &Cells) -> Result<(RunName, Row), String> {
    let is_filled = |column: &str| cells.get(column).is_some_and(|it| !it.is_empty());
    let is_end = |column: &str| column.ends_with(":low") || column.ends_with(":high");
    let mut figures = BTreeMap::new();
    for column in cells.keys().map(String::as_str) {
        if COLUMNS.contains(&column) || is_end(column) || !is_filled(column) {
            continue;
        }
        let key = column.parse().map_err(|remedy| format!("`{column}` is no metric; {remedy}"))?;
        let figure = Figure(parse(cells, column)?);
        let [low, high] = ["low", "high"].map(|end| format!("{column}:{end}"));
        let interval = match is_filled(&low) || is_filled(&high) {
            true => [Figure(parse(cells, &low)?), Figure(parse(cells, &high)?)],
            false => [figure; 2],
        };
        figures.insert(key, Estimate { figure, interval });
    }
    let measured = Measured {
        figures,
        is_finished: parse(cells, "finished")?,
        digest: parse(cells, "digest")?,
        link_transmissions: parse(cells, "link_transmissions")?,
        seconds: parse(cells, "seconds")?,
        coverage: parse(cells, "coverage")?,
        has_solo: parse(cells, "solo")?,
        sources: Default::default(),
        estimation: None,
        breach: None,
    };
    let name = RunName {
        hall: parse(cells, "hall")?,
        scheme: parse(cells, "scheme")?,
        run: parse(cells, "run")?,
    };
    Ok((name, Row { inputs: parse(cells, "inputs")?, commit: parse(cells, "commit")?, measured }))
}

fn parse<T: FromStr>(cells: &Cells, column: &str) -> Result<T, String> {
    let cell = cells.get(column).map_or("", String::as_str);
    cell.parse().map_err(|_| format!("the column `{column}` cannot hold {cell:?}"))
}
