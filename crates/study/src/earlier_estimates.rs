//! Shows the tables and answers in which another build has stored marks of estimates.
//!
//! An estimate's marks are sure only under the code that made it. Its runs may be gone or on a cluster, so the stored
//! marks are made unsure as they are read. The files stay as they are. See journal 1703.

use std::io::Cursor;
use std::path::Path;

use fabric_measure::estimates::OF_OTHER_BUILD;
use fabric_records::read_plain;
use serde_json::{Value, json};

use crate::reports::{self, DESIGNS, TABLE_AS_CSV};
use crate::stored::StudyKind;
use crate::sweep::parquet::{self, Cells};
use crate::text_table;

const UNSURE: &str = "unsure";

impl StudyKind {
    /// Whether another build wrote the results in `dir`, and they rest on estimates.
    pub fn has_earlier_estimates(self, dir: &Path) -> bool {
        let has_estimates = || match self {
            Self::Designs => {
                let json = read_plain(&dir.join(DESIGNS)).unwrap_or_default();
                serde_json::from_slice(&json).is_ok_and(|it| names_an_estimate(&it))
            }
            _ => read_table(dir).is_some_and(|(names, _)| names.iter().any(|it| it == "basis")),
        };
        reports::in_folder(dir).is_of_other_build(self.main_file().as_ref()) && has_estimates()
    }

    /// What to show in place of all that was printed about [such results](Self::has_earlier_estimates).
    pub fn text_of_earlier_estimates(self, dir: &Path) -> String {
        let Some((names, rows)) = read_table(dir).filter(|_| self != Self::Designs) else {
            return notice();
        };
        let column = |name| names.iter().position(|it| it == name);
        let last = column("status").unwrap_or(0);
        let shown = Vec::from_iter((0..=last).chain(column("requirements")).chain(column("basis")));
        let cells = |mut row: Vec<String>| {
            if let Some((mark, basis)) = column("requirements").zip(column("basis"))
                && is_estimate(&row[basis])
                && is_sure(&row[mark])
            {
                row[mark] = UNSURE.into();
            }
            // Values come from the user's files, and must not send commands to the terminal.
            Vec::from_iter(shown.iter().map(|&at| row[at].replace(char::is_control, " ")))
        };
        let table = text_table(cells(names.clone()), rows.into_iter().map(cells));
        format!(
            "{}\n\n{table}\n\nThe figures are in {}.",
            notice(),
            dir.join(TABLE_AS_CSV).display()
        )
    }
}

/// Says why no mark of such results is sure.
pub fn notice() -> String {
    format!(
        "Every mark of an estimate here is unsure, because {OF_OTHER_BUILD}. Give the command again to decide them."
    )
}

/// The file with this `name` and these `contents`, without the sure marks and the bounds of its estimates.
pub fn without_sure_marks(
    name: &str,
    contents: &[u8],
) -> Result<Vec<u8>, Box<dyn std::error::Error>> {
    if name.ends_with(".json") {
        let mut json = serde_json::from_slice(contents)?;
        withdraw(&mut json);
        return Ok(serde_json::to_vec(&json)?);
    }
    let mut columns = parquet::decode(contents)?;
    let Some((_, Cells::Text(bases))) = columns.iter().find(|it| it.0 == "basis") else {
        return Ok(contents.to_vec());
    };
    let estimates = Vec::from_iter(bases.iter().map(|it| it.as_deref().is_some_and(is_estimate)));
    for (name, cells) in &mut columns {
        let end =
            [("_low", 0.0), ("_high", f64::INFINITY)].into_iter().find(|it| name.ends_with(it.0));
        for row in (0..estimates.len()).filter(|&row| estimates[row]) {
            match (&mut *cells, end) {
                (Cells::Text(marks), _)
                    if name == "requirements" && marks[row].as_deref().is_some_and(is_sure) =>
                {
                    marks[row] = Some(UNSURE.into());
                }
                (Cells::Real(ends), Some((_, end))) => ends[row] = ends[row].and(Some(end)),
                _ => {}
            }
        }
    }
    Ok(parquet::encode(&columns)?)
}

fn withdraw(json: &mut Value) {
    match json {
        Value::Array(items) => items.iter_mut().for_each(withdraw),
        Value::Object(fields) => {
            if fields.get("basis").and_then(Value::as_str) == Some("packet") {
                return;
            }
            for (key, value) in fields {
                match (&**key, value.as_str()) {
                    ("mark" | "delivery" | "grade", Some(word)) if is_sure(word) => {
                        *value = UNSURE.into()
                    }
                    ("call", Some("clear" | "unopposed" | "trade_off")) => *value = UNSURE.into(),
                    ("sentences", _) => *value = json!([notice()]),
                    ("answer", Some(_)) => *value = notice().into(),
                    ("interval", _) if value.is_array() => *value = json!([0.0, "inf"]),
                    _ => withdraw(value),
                }
            }
        }
        _ => {}
    }
}

fn names_an_estimate(json: &Value) -> bool {
    match json {
        Value::Array(items) => items.iter().any(names_an_estimate),
        Value::Object(fields) => {
            fields.get("basis").and_then(Value::as_str).is_some_and(is_estimate)
                || fields.values().any(names_an_estimate)
        }
        _ => false,
    }
}

fn is_estimate(basis: &str) -> bool {
    matches!(basis, "fluid" | "sampled")
}

fn is_sure(word: &str) -> bool {
    matches!(word, "pass" | "fail" | "passes" | "fails")
}

/// The header and the rows of the sweep's table in `dir`, which all have the same length.
fn read_table(dir: &Path) -> Option<(Vec<String>, Vec<Vec<String>>)> {
    let mut table =
        csv::Reader::from_reader(Cursor::new(read_plain(&dir.join(TABLE_AS_CSV)).ok()?));
    let cells = |row: &csv::StringRecord| Vec::from_iter(row.iter().map(String::from));
    let names = Some(cells(table.headers().ok()?)).filter(|it| !it.is_empty())?;
    Some((names, table.records().flatten().map(|row| cells(&row)).collect()))
}
