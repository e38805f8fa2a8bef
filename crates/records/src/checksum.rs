//! JSON files that show their own damage. The last field of such a file is `checksum`, which is the
//! BLAKE3 hash of all the bytes before the comma that leads to that field.

/// What a file that fails its hash is said to be.
pub(crate) const ALTERED: &str = "it has changed since it was written, as its hash shows";

/// Adds the field `checksum` to `json`, which is the text of an object with at least one field.
pub fn add_checksum(json: &[u8]) -> Vec<u8> {
    let fields = json.trim_ascii_end().strip_suffix(b"}").expect("it is an object");
    let fields = fields.trim_ascii_end();
    [fields, ending(fields).as_bytes()].concat()
}

/// Whether `json` is, byte for byte, what [`add_checksum`] returned.
pub fn has_valid_checksum(json: &[u8]) -> bool {
    let (fields, found) = json.split_at(json.len().saturating_sub(ending(b"").len()));
    found == ending(fields).as_bytes()
}

fn ending(fields: &[u8]) -> String {
    format!(",\n  \"checksum\": \"{}\"\n}}\n", blake3::hash(fields))
}
