//! What can go wrong, in a form that crosses the wire.

use std::fmt::Display;
use std::io;
use std::path::Path;

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure, with a sentence for the user.
#[derive(Debug, Clone, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// What a caller should do about it.
    pub kind: Kind,
    /// What happened.
    pub message: String,
    /// How long a server that cannot keep up asks the caller to stay away.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
}

/// The kinds of failure.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The request or a file of settings is wrong, and will stay so.
    Invalid,
    /// The token is missing or wrong.
    Unauthorized,
    /// There is no such run or sweep.
    NotFound,
    /// The request is over a limit.
    TooLarge,
    /// The caller simulates or measures otherwise, or has another protocol.
    OtherBuild,
    /// The lease has run out, the attempt has ended, the sweep was cancelled, or the run has no result now.
    #[serde(rename = "over")]
    Gone,
    /// No server that answers has a good copy of a file.
    MissingFile,
    /// Another server, or a later try, may do better.
    Unavailable,
    /// There is no room for a file.
    DiskFull,
    /// This machine's own files or processes failed.
    Local,
}

impl Kind {
    pub(crate) fn because(self, message: impl Display) -> Error {
        Error { kind: self, message: message.to_string(), retry_after_ms: None }
    }

    /// Whether the caller must change something before asking again.
    pub fn is_client_error(self) -> bool {
        use Kind::{Invalid, NotFound, OtherBuild, TooLarge, Unauthorized};
        matches!(self, Invalid | Unauthorized | NotFound | TooLarge | OtherBuild)
    }

    pub(crate) fn is_transient(self) -> bool {
        matches!(self, Self::Unavailable | Self::DiskFull)
    }

    pub(crate) fn status(self) -> StatusCode {
        match self {
            Self::Invalid => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::OtherBuild => StatusCode::CONFLICT,
            Self::Gone => StatusCode::GONE,
            Self::MissingFile => StatusCode::FAILED_DEPENDENCY,
            Self::Unavailable | Self::Local => StatusCode::SERVICE_UNAVAILABLE,
            Self::DiskFull => StatusCode::INSUFFICIENT_STORAGE,
        }
    }
}

impl Error {
    /// Returns the error in an answer that has this `status`, whether its `body` is JSON or plain text.
    pub(crate) fn of_answer(status: StatusCode, body: &str) -> Self {
        serde_json::from_str(body).unwrap_or_else(|_| {
            let kind = match status {
                StatusCode::PAYLOAD_TOO_LARGE => Kind::TooLarge,
                _ if status.is_client_error() => Kind::Invalid,
                _ => Kind::Unavailable,
            };
            kind.because(format!("{status}: {body}").trim_end_matches([':', ' ']))
        })
    }
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        let place = error.url().map(|url| format!("{}: ", url.authority())).unwrap_or_default();
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |e| e.source());
        let root = causes.last().expect("the error itself comes first");
        Kind::Unavailable.because(format!("{place}{root}"))
    }
}

impl From<fabric_records::Error> for Error {
    fn from(error: fabric_records::Error) -> Self {
        Kind::Local.because(error)
    }
}

/// Names the file that an I/O error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(Into::into).map_err(|error| {
            let kind = match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Kind::DiskFull,
                _ => Kind::Local,
            };
            kind.because(format!("{}: {error}", path.display()))
        })
    }
}
