//! The checksum that follows each value, since etcd's database has none of its own.
//!
//! A value is its JSON, a newline, and the CRC-32C of its whole key and that JSON in 8 hex digits.

use serde::de::IgnoredAny;

const CHECKSUM_BYTES: usize = 9;

pub(super) fn with_checksum(key: &[u8], json: &[u8]) -> Vec<u8> {
    [json, checksum(key, json).as_bytes()].concat()
}

/// The JSON in `value`, unless it or its key is damaged. Only a reader that is not strict takes
/// JSON alone.
pub(super) fn verified<'a>(key: &[u8], value: &'a [u8], is_strict: bool) -> Option<&'a [u8]> {
    match split(value) {
        Some((json, found)) => (found == checksum(key, json).as_bytes()).then_some(json),
        None if is_strict => None,
        None => serde_json::from_slice::<IgnoredAny>(value).is_ok().then_some(value),
    }
}

fn split(value: &[u8]) -> Option<(&[u8], &[u8])> {
    let (json, rest) = value.split_at(value.len().checked_sub(CHECKSUM_BYTES)?);
    rest.starts_with(b"\n").then_some((json, rest))
}

fn checksum(key: &[u8], json: &[u8]) -> String {
    format!("\n{:08x}", crc32c::crc32c_append(crc32c::crc32c(key), json))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_bit_of_a_key_or_its_value_is_noticed() {
        for json in [&br#"{"read_p50":25785}"#[..], b"null", b"12"] {
            let sound = [&b"run/7"[..], &with_checksum(b"run/7", json)].concat();
            assert_eq!(verified(&sound[..5], &sound[5..], true), Some(json));
            for bit in 0..8 * sound.len() {
                let mut damaged = sound.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(verified(&damaged[..5], &damaged[5..], false), None, "bit {bit}");
            }
        }
    }

    #[test]
    fn a_value_of_an_earlier_build_is_read_if_it_is_json() {
        assert_eq!(
            verified(b"run/7", br#"{"seed":12345}"#, false),
            Some(&br#"{"seed":12345}"#[..])
        );
        assert_eq!(verified(b"run/7", br#"{"seed":12345}"#, true), None);
        assert_eq!(verified(b"run/7", br#"{"seed";12345}"#, false), None);
    }
}
