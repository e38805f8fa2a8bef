//! Distributions of message sizes, written inline or in the files of HPCC's traffic generator.

use std::fmt;

use fabric_model::units::Bytes;
use fabric_model::workload::Sizes;
use schemars::JsonSchema;
use serde::de::value::SeqAccessDeserializer;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::document::TomlNode;
use crate::error::Error;
use crate::inputs::Inputs;
use crate::source::{Location, MAX_TOKENS};
use crate::token::{Token, whole_in_any_form};

const FORMS: &str = "the path of a file, or points such as [[\"1kB\", 0], [\"1MB\", 100]]";

/// A size, and the percentage of messages up to it.
type Point = (Bytes, f64);

/// Points joined by straight lines.
#[derive(Debug, Clone)]
pub(super) struct Distribution {
    /// Where the points come from, unless they are inline.
    file: Option<String>,
    points: Vec<Point>,
}

impl Distribution {
    /// Reads its file, if it has one, and checks its points. It is the `sizes` of `table`.
    pub fn import(
        &mut self,
        table: &TomlNode,
        inputs: &mut Inputs,
        warnings: &mut Vec<String>,
    ) -> Result<(), Error> {
        let location = table.location_of("sizes");
        let Some(file) = &mut self.file else {
            return check(&self.points, |at| table.items("sizes")[at].location.clone(), location);
        };
        let source = inputs.import(file, location)?;
        self.points = source.lines().map(point).collect::<Result<_, _>>()?;
        // A column that ends at exactly 1 is in fractions. Rounding makes 0.07 the same as 7%.
        if self.points.last().is_some_and(|&(_, last)| last == 1.0) {
            // It could also be one in percent that was cut after a first digit.
            warnings.extend(source.warning_if_cut());
            for (_, share) in &mut self.points {
                *share = (*share * 1e14).round() / 1e12;
            }
        }
        let line = |at| source.lines().nth(at).expect("each point has a line").location();
        check(&self.points, line, &source.last_line())
    }

    pub fn sizes(&self) -> Sizes {
        Sizes(self.points.iter().map(|&(size, percent)| (size, percent / 100.0)).collect())
    }
}

fn point(line: Token) -> Result<Point, Error> {
    let [size, percent] = line.words().take(MAX_TOKENS).collect::<Vec<_>>()[..] else {
        let remedy = "write <bytes> <cumulative percent>";
        return Err(
            Error::not_a(line.text, "a point of a distribution", remedy).at(&line.location())
        );
    };
    let size = Bytes(size.read(|text| whole_in_any_form(text, "a number of bytes"))?);
    let percent = percent.read(|text| {
        text.parse().map_err(|_| Error::not_a(text, "a percentage", "write 0 to 100"))
    })?;
    Ok((size, percent))
}

fn check(
    points: &[Point],
    location_of: impl Fn(usize) -> Location,
    end: &Location,
) -> Result<(), Error> {
    let mut before = (Bytes::ZERO, 0.0);
    for (position, &(size, percent)) in points.iter().enumerate() {
        let refuse = |problem, remedy| Err(Error::new(problem, remedy).at(&location_of(position)));
        if position == 0 && percent != 0.0 {
            return refuse("the first point is not at 0%", "start with the smallest size and 0");
        }
        if !(before.0..=Bytes::MAX_INPUT).contains(&size) || !(before.1..=100.0).contains(&percent)
        {
            let remedy =
                "let sizes rise, to a petabyte at most, and percentages rise from 0 to 100";
            return refuse("this point is out of order or out of range", remedy);
        }
        before = (size, percent);
    }
    if before.1 == 100.0 {
        return Ok(());
    }
    let remedy = "if it was truncated, copy it again; the second column is in percent, or in a file may end at 1";
    Err(Error::new(format!("the distribution ends at {}%, not 100%", before.1), remedy).at(end))
}

impl Serialize for Distribution {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match &self.file {
            Some(file) => file.serialize(to),
            None => self.points.serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Distribution {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(DistributionVisitor)
    }
}

struct DistributionVisitor;

impl<'de> Visitor<'de> for DistributionVisitor {
    type Value = Distribution;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(FORMS)
    }

    fn visit_str<E: de::Error>(self, file: &str) -> Result<Distribution, E> {
        Ok(Distribution { file: Some(file.to_owned()), points: Vec::new() })
    }

    fn visit_seq<A: SeqAccess<'de>>(self, points: A) -> Result<Distribution, A::Error> {
        Ok(Distribution {
            file: None,
            points: Vec::deserialize(SeqAccessDeserializer::new(points))?,
        })
    }
}

impl JsonSchema for Distribution {
    fn schema_name() -> std::borrow::Cow<'static, str> {
        "Distribution".into()
    }

    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        schemars::json_schema!({ "type": ["string", "array"], "description": FORMS })
    }
}
