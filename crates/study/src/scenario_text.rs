//! The text of a job's scenario. Jobs that differ only in their seeds share it, since a sweep can have a million.

use std::borrow::Cow;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

/// A resolved scenario, as TOML.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct ScenarioText {
    shared: Arc<str>,
    /// If the shared text lacks the seed, the offset at which that belongs, and the seed.
    seed: Option<(usize, u64)>,
    whole: OnceLock<String>,
}

impl ScenarioText {
    /// Returns a function that gives what `resolve` gives for any seed, without resolving it again.
    pub(crate) fn for_any_seed(resolve: impl Fn(u64) -> String) -> Option<impl Fn(u64) -> Self> {
        let (one, other) = (resolve(7), resolve(8));
        let at = std::iter::zip(one.bytes(), other.bytes()).position(|(a, b)| a != b)?;
        let (head, tail) = (one.get(..at)?, one.get(at..)?.strip_prefix('7')?);
        let shared = Arc::<str>::from([head, tail].concat());
        let text = move |seed| Self {
            shared: shared.clone(),
            seed: Some((at, seed)),
            whole: OnceLock::new(),
        };
        (text(8).text() == other).then_some(text)
    }

    /// The text. Unlike dereferencing, this keeps no copy of it.
    pub fn text(&self) -> Cow<'_, str> {
        let Some((at, seed)) = self.seed else { return Cow::Borrowed(&self.shared) };
        let (head, tail) = self.shared.split_at(at);
        Cow::Owned([head, &seed.to_string(), tail].concat())
    }
}

impl Deref for ScenarioText {
    type Target = str;

    fn deref(&self) -> &str {
        if self.seed.is_none() {
            &self.shared
        } else {
            self.whole.get_or_init(|| self.text().into())
        }
    }
}

impl From<String> for ScenarioText {
    fn from(text: String) -> Self {
        Self { shared: text.into(), seed: None, whole: OnceLock::new() }
    }
}

impl From<ScenarioText> for String {
    fn from(text: ScenarioText) -> Self {
        text.text().into()
    }
}
