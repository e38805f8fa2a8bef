//! The files of `scenarios/`, compiled in so that an installed program has them too.

use std::path::{Path, PathBuf};

use include_dir::{Dir, File, include_dir};

use crate::error::Error;

static FILES: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../scenarios");

/// Stands for their folder in paths, so that they can name each other as files on disk do.
const FOLDER: &str = "<shipped>";

/// A scenario that comes with the program.
#[derive(Debug, Clone, Copy)]
pub struct Shipped {
    /// Its file's name, without `.toml`.
    pub name: &'static str,
    /// Its TOML, with the comments.
    pub text: &'static str,
}

impl Shipped {
    /// All of them, in order of name.
    pub fn all() -> Vec<Self> {
        let scenario = |file: &'static File<'_>| {
            let name = file.path().to_str()?.strip_suffix(".toml")?;
            Some(Self { name, text: file.contents_utf8()? })
        };
        let mut all: Vec<_> = FILES.files().filter_map(scenario).collect();
        all.sort_by_key(|scenario| scenario.name);
        all
    }

    /// The one called `name`.
    pub fn named(name: &str) -> Result<Self, Error> {
        let all = Self::all();
        let names: Vec<_> = all.iter().map(|scenario| scenario.name).collect();
        let found = all.into_iter().find(|scenario| scenario.name == name);
        found.ok_or_else(|| Error::unknown("scenario", name, &names))
    }

    /// A path by which a request names it, whatever files the user has.
    pub fn path(self) -> PathBuf {
        format!("{FOLDER}/{}.toml", self.name).into()
    }

    /// The first sentence of its opening comment.
    pub fn summary(self) -> String {
        let comment: Vec<_> = self.text.lines().map_while(|line| line.strip_prefix("# ")).collect();
        let comment = comment.join(" ");
        comment.split_inclusive(". ").next().unwrap_or_default().trim_end().to_owned()
    }

    /// The other files that it reads, by name. They belong in the same folder.
    pub fn inputs(self) -> impl Iterator<Item = (&'static Path, &'static [u8])> {
        let files = FILES.files().map(|file| (file.path(), file.contents()));
        files.filter(move |(name, _)| self.text.contains(&format!("\"{}\"", name.display())))
    }
}

/// Where the scenario is that a user calls `name`. A file of theirs wins over a shipped one, but a
/// folder does not, since results are often named after their scenario.
pub(crate) fn locate(name: &Path) -> PathBuf {
    match name.to_str().map(Shipped::named) {
        Some(Ok(shipped)) if !name.is_file() => shipped.path(),
        _ => name.to_owned(),
    }
}

/// Refuses a `name` that is neither a file nor a shipped scenario, if it is nearly one of those.
pub(crate) fn ensure_not_misspelt(name: &Path) -> Result<(), Error> {
    let names = Vec::from_iter(Shipped::all().iter().map(|scenario| scenario.name));
    let bare_name = name.to_str().filter(|it| !it.contains('/') && !names.contains(it));
    let stem = bare_name.map(|it| it.trim_end_matches(".toml")).filter(|_| !name.exists());
    match stem.and_then(|stem| crate::suggestions::for_scenario(stem, &names)) {
        Some(suggestion) => Err(Error::new(
            format!("cannot read {}: there is no such file or shipped scenario", name.display()),
            format!("{suggestion} The shipped scenarios are: {}", names.join(", ")),
        )),
        None => Ok(()),
    }
}

/// What is at `path`, if that is a shipped file.
pub(crate) fn contents(path: &Path) -> Option<&'static [u8]> {
    Some(FILES.get_file(path.strip_prefix(FOLDER).ok()?)?.contents())
}
