//! The names of runs, sweeps and stored files.

use std::cmp::Ordering;
use std::fs::File;
use std::path::Path;
use std::str::FromStr;
use std::{fmt, io};

use serde_with::{DeserializeFromStr, SerializeDisplay};

/// A BLAKE3 hash, written in hex. Whatever parses as one is safe in a path and in a ledger key.
#[derive(Clone, Copy, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Hash([u8; blake3::OUT_LEN]);

impl Hash {
    pub(crate) const MIN: Self = Self([0; blake3::OUT_LEN]);

    /// The hash of some bytes.
    pub fn of(bytes: &[u8]) -> Self {
        blake3::hash(bytes).into()
    }

    pub(crate) fn of_file(path: &Path) -> io::Result<Self> {
        Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into())
    }

    /// The least hash whose hex begins so.
    pub(crate) fn first_starting_with(start: &str) -> Option<Self> {
        format!("{start:0<64}").parse().ok()
    }

    pub(crate) fn starts_with(&self, start: &str) -> bool {
        self.to_string().starts_with(start)
    }

    /// Its first bytes, which nearly always tell two hashes apart.
    fn head(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a hash is longer"))
    }

    /// Enough of it to name one thing among millions. Commands accept any unambiguous start.
    pub fn short(&self) -> String {
        self.to_string()[..12].to_owned()
    }
}

/// The order of the bytes. A server compares hashes millions of times to index a large sweep.
impl Ord for Hash {
    fn cmp(&self, other: &Self) -> Ordering {
        self.head().cmp(&other.head()).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for Hash {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl std::hash::Hash for Hash {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.head());
    }
}

impl From<blake3::Hash> for Hash {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

impl From<Hash> for blake3::Hash {
    fn from(hash: Hash) -> Self {
        hash.0.into()
    }
}

impl FromStr for Hash {
    type Err = blake3::HexError;

    fn from_str(hex: &str) -> Result<Self, Self::Err> {
        blake3::Hash::from_hex(hex).map(Self::from)
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from(*self).fmt(out)
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.short())
    }
}
