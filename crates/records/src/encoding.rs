//! Helps the types that hold a run's analysis to be encoded whole, so that one machine can measure a run for another.
//!
//! Their JSON is for users and leaves fields out, so they derive [Borsh](borsh)'s traits as well. That encoding is
//! never stored in a run folder, and is read only by the code that wrote it.

use std::collections::BTreeSet;
use std::io::{Read, Result, Write};
use std::sync::Mutex;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Encodes a field whose JSON holds all of it.
pub fn write_json<T: Serialize, W: Write>(value: &T, writer: &mut W) -> Result<()> {
    BorshSerialize::serialize(&serde_json::to_vec(value)?, writer)
}

/// Decodes what [`write_json`] has written.
pub fn read_json<T: DeserializeOwned, R: Read>(reader: &mut R) -> Result<T> {
    Ok(serde_json::from_slice(&Vec::deserialize_reader(reader)?)?)
}

/// Decodes one of the program's own words. Each different one is kept once, for good.
pub fn read_word<R: Read>(reader: &mut R) -> Result<&'static str> {
    String::deserialize_reader(reader).map(intern)
}

/// Decodes a list of the program's own words.
pub fn read_words<R: Read>(reader: &mut R) -> Result<Vec<&'static str>> {
    Ok(Vec::deserialize_reader(reader)?.into_iter().map(intern).collect())
}

/// Decodes a list of pairs, or a map, whose keys are the program's own words.
pub fn read_by_word<T, V, R>(reader: &mut R) -> Result<T>
where
    T: FromIterator<(&'static str, V)>,
    V: BorshDeserialize,
    R: Read,
{
    let pairs = Vec::<(String, V)>::deserialize_reader(reader)?;
    Ok(pairs.into_iter().map(|(word, value)| (intern(word), value)).collect())
}

fn intern(word: String) -> &'static str {
    static WORDS: Mutex<BTreeSet<&'static str>> = Mutex::new(BTreeSet::new());
    let mut words = WORDS.lock().expect("nothing panics while it is locked");
    let word = words.get(&*word).copied().unwrap_or_else(|| word.leak());
    words.insert(word);
    word
}
