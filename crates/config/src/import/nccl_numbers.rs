//! The numbers that NCCL 2.32.7 runs with, given the text of its variables.

use std::ops::RangeInclusive;

use fabric_model::settings::NcclSettings;

/// The variables, after `NCCL_`, whose settings have their names in lower case.
pub(super) const COUNTS: [&str; 3] =
    ["IB_QPS_PER_CONNECTION", "IB_RETRY_CNT", "NCHANNELS_PER_NET_PEER"];
pub(super) const SIZES: [&str; 4] =
    ["BUFFSIZE", "LL_BUFFSIZE", "LL128_BUFFSIZE", "P2P_NET_CHUNKSIZE"];
pub(super) const FLAGS: [&str; 3] = ["IB_SPLIT_DATA_ON_QPS", "NVLS_ENABLE", "PXN_DISABLE"];

/// The variables that limit a communicator's channels. NCCL has three generations of names for them.
pub(super) const CHANNEL_LIMITS: [&str; 6] =
    ["MIN_NRINGS", "MAX_NRINGS", "MIN_NCHANNELS", "MAX_NCHANNELS", "MIN_CTAS", "MAX_CTAS"];

/// NCCL keeps its default for these unless the whole value is a decimal number in range.
const STRICT: [&str; 5] =
    ["IB_TC", "IB_FIFO_TC", "IB_TIMEOUT", "IB_RETRY_CNT", "IB_QPS_PER_CONNECTION"];

/// NCCL takes this limit of channels to mean that there is none.
const UNSET_LIMIT: i64 = -2;

/// Returns the numbers that can be simulated for the variable `name`, if it is a number that is modelled.
pub(super) fn range_of(name: &str) -> Option<RangeInclusive<u64>> {
    Some(match name {
        "IB_TC" | "IB_FIFO_TC" | "IB_TIMEOUT" => 0..=255,
        "IB_RETRY_CNT" => 0..=NcclSettings::MAX_RETRIES.into(),
        "IB_QPS_PER_CONNECTION" => 1..=NcclSettings::MAX_QPS.into(),
        _ if COUNTS.contains(&name) || CHANNEL_LIMITS.contains(&name) => {
            1..=NcclSettings::default().max_nchannels.into()
        }
        _ if SIZES.contains(&name) => NcclSettings::SIZES,
        _ if FLAGS.contains(&name) => 0..=2,
        _ => return None,
    })
}

/// The number that is in force for a variable.
#[derive(Clone, Copy)]
pub(super) struct Number {
    pub value: u64,
    /// Why that is not what was written, as a clause.
    pub change: Option<&'static str>,
}

impl Number {
    /// Returns what the variable `name` means by `text`. There is none if NCCL would keep its default, or
    /// if the number cannot be simulated.
    pub fn of(name: &str, text: &str) -> Option<Self> {
        if !STRICT.contains(&name) {
            return Self::leniently(name, text);
        }
        let value = text.trim_start().parse().ok()?;
        range_of(name)?.contains(&value).then_some(Self { value, change: None })
    }

    /// Does as [`Self::of`], in the way that NCCL read all its numbers before version 2.32.6.
    pub fn leniently(name: &str, text: &str) -> Option<Self> {
        let (range, (written, rest)) = range_of(name).zip(leading_integer(text))?;
        let (least, most) = (*range.start() as i64, *range.end() as i64);
        let (value, change) = match name {
            // This is a pattern of a shell's `case`, and no value.
            _ if rest.ends_with(')') => return None,
            _ if (least..=most).contains(&written) => {
                (written, (!rest.is_empty()).then_some("NCCL ignores what follows a number"))
            }
            "MIN_CTAS" | "MAX_CTAS" if written < least => return None,
            _ if CHANNEL_LIMITS.contains(&name) && written != UNSET_LIMIT => {
                (written.clamp(least, most), Some("that is NCCL's limit"))
            }
            _ if written < least => return None,
            "NCHANNELS_PER_NET_PEER" => (most, Some("that is NCCL's limit")),
            "IB_TIMEOUT" => (0, Some("NCCL documents that as the meaning of any value above 31")),
            "IB_TC" | "IB_FIFO_TC" | "IB_RETRY_CNT" => {
                (written & most, Some("a QP has room for only the lowest bits"))
            }
            _ => return None,
        };
        Some(Self { value: value as u64, change })
    }
}

/// Reads the start of `text` as C's `strtoll` does, for which `0x10` and `020` both mean 16. Returns the
/// rest too.
fn leading_integer(text: &str) -> Option<(i64, &str)> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (digits, radix) = match unsigned.as_bytes() {
        [b'0', b'x' | b'X', digit, ..] if digit.is_ascii_hexdigit() => (&unsigned[2..], 16),
        [b'0', ..] => (unsigned, 8),
        _ => (unsigned, 10),
    };
    let rest = digits.trim_start_matches(|it: char| it.is_digit(radix));
    let size = i64::from_str_radix(&digits[..digits.len() - rest.len()], radix).ok()?;
    Some((if text.starts_with('-') { -size } else { size }, rest))
}
