//! A bad input: where it is, what is wrong, and what to do.

use std::fmt;

use fabric_model::invalid::Invalid;
use fabric_model::units::ParseError;
use miette::{Diagnostic, LabeledSpan, SourceCode};

use crate::source::Location;

/// A bad input. It prints as `path:LINE: problem`, and its diagnostic's help is the remedy.
#[derive(Debug, Clone)]
pub struct Error {
    location: Option<Location>,
    problem: String,
    remedy: String,
    is_failed_read: bool,
}

impl Error {
    pub(crate) fn new(problem: impl Into<String>, remedy: impl Into<String>) -> Self {
        Self {
            location: None,
            problem: problem.into(),
            remedy: remedy.into(),
            is_failed_read: false,
        }
    }

    /// Says whether the system failed to read a file that is there.
    pub(crate) fn of_failed_read(self, is_failed_read: bool) -> Self {
        Self { is_failed_read, ..self }
    }

    /// Whether the system failed to read a file that is there, so that the input may well be sound.
    pub fn is_failed_read(&self) -> bool {
        self.is_failed_read
    }

    /// Refuses `text` in the place of `what`, such as "a priority".
    pub(crate) fn not_a(text: &str, what: &str, remedy: impl Into<String>) -> Self {
        Self::new(format!("`{:.40}` is not {what}", text.escape_debug().to_string()), remedy)
    }

    /// Refuses `name` as a `kind` of thing, and offers the `known` ones.
    pub(crate) fn unknown(kind: &str, name: &str, known: &[impl AsRef<str>]) -> Self {
        let known: Vec<_> = known.iter().map(AsRef::as_ref).collect();
        Self::new(
            format!("unknown {kind} `{name}`"),
            crate::suggestions::on_unknown(kind, name, &known),
        )
    }

    /// Points at `location`, unless it already points somewhere more exact.
    pub(crate) fn at(mut self, location: &Location) -> Self {
        if self.location.is_some() {
            return self;
        }
        // Messages use a key's current name, which someone who wrote an alias may not know.
        if let Some((name, key)) = location.alias()
            && self.problem.contains(&format!("{key}`"))
        {
            self.problem += &format!(" (`{name}` sets `{key}`)");
        }
        self.location = Some(location.clone());
        self
    }

    /// Says `when` the problem arises, as in "on seed 2".
    pub(crate) fn only(self, when: &str) -> Self {
        Self { problem: format!("{when}, {}", self.problem), ..self }
    }

    /// Offers another `remedy` before its own.
    pub(crate) fn offering(self, remedy: &str) -> Self {
        Self { remedy: format!("{remedy}, or {}", self.remedy), ..self }
    }

    /// What is wrong, without the location.
    pub fn problem(&self) -> &str {
        &self.problem
    }

    /// What to do about it.
    pub fn remedy(&self) -> &str {
        &self.remedy
    }
}

impl From<Invalid> for Error {
    fn from(invalid: Invalid) -> Self {
        Self::new(invalid.problem, invalid.remedy)
    }
}

impl From<ParseError> for Error {
    fn from(error: ParseError) -> Self {
        serde::de::Error::custom(error)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(location) = &self.location {
            write!(f, "{location}: ")?;
        }
        f.write_str(&self.problem)
    }
}

impl std::error::Error for Error {}

impl Diagnostic for Error {
    fn help(&self) -> Option<Box<dyn fmt::Display + '_>> {
        Some(Box::new(&self.remedy))
    }

    fn source_code(&self) -> Option<&dyn SourceCode> {
        Some(self.location.as_ref()?.quotation()?.0)
    }

    fn labels(&self) -> Option<Box<dyn Iterator<Item = LabeledSpan> + '_>> {
        let (_, span) = self.location.as_ref()?.quotation()?;
        Some(Box::new(std::iter::once(LabeledSpan::underline(span))))
    }
}

impl serde::de::Error for Error {
    /// The model's messages give the problem, a semicolon and the remedy.
    fn custom<T: fmt::Display>(message: T) -> Self {
        let message = message.to_string();
        let parts = message.rsplit_once("; ");
        let (problem, remedy) = parts.unwrap_or((&message, "see docs/scenarios.md"));
        Self::new(problem, remedy)
    }

    fn invalid_type(found: serde::de::Unexpected, expected: &dyn serde::de::Expected) -> Self {
        Self::invalid_value(found, expected)
    }

    fn invalid_value(found: serde::de::Unexpected, expected: &dyn serde::de::Expected) -> Self {
        let expected = expected.to_string();
        let expected = match expected.as_str() {
            "i8" => "a whole number from -128 to 127",
            "u8" => "a whole number from 0 to 255",
            "u16" => "a whole number from 0 to 65535",
            "u32" => "a whole number from 0 to 4294967295",
            "u64" => "a whole number of 0 or more",
            "f64" => "a number without a unit or quotes",
            "a boolean" => "true or false",
            "a sequence" => "a list: [a, b] for values, or [[name]] for tables",
            other => other,
        };
        let found = match found {
            serde::de::Unexpected::Map => "a table".to_owned(),
            serde::de::Unexpected::Seq => "a list".to_owned(),
            other => format!("the {other}"),
        };
        Self::new(format!("{found} does not fit here"), format!("write {expected}"))
    }

    fn invalid_length(length: usize, expected: &dyn serde::de::Expected) -> Self {
        Self::new(format!("a list of {length} does not fit here"), format!("write {expected}"))
    }

    fn unknown_variant(name: &str, known: &'static [&'static str]) -> Self {
        Self::unknown("choice", name, known)
    }

    fn unknown_field(name: &str, known: &'static [&'static str]) -> Self {
        Self::unknown("key", name, known)
    }

    fn missing_field(name: &'static str) -> Self {
        Self::new(format!("`{name}` is missing"), format!("add `{name} = ...` to this table"))
    }
}
