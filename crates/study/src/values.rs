//! The values that one key may take: `8MB,16MB`, `4MB..64MB`, `4MB..64MB:5:log`.

use std::ops::RangeInclusive;
use std::str::FromStr;

use fabric_model::units::{Length, Quantity, Rate};

/// A key of a scenario, and the values to try for it.
#[derive(Debug, Clone, PartialEq)]
pub struct Axis {
    /// As `--set` takes it.
    pub key: String,
    /// What it may be.
    pub values: Values,
}

/// Values, each as `--set` takes it.
#[derive(Debug, Clone, PartialEq)]
pub enum Values {
    /// These and no others. There is at least one.
    List(Vec<String>),
    /// Anything between two ends.
    Range(Range),
}

/// Numbers or quantities from a low end to a high one.
#[derive(Debug, Clone, PartialEq)]
pub struct Range {
    /// In the unit of the low end.
    low: f64,
    high: f64,
    unit: String,
    is_whole: bool,
    is_logarithmic: bool,
}

const MAX_STEPS: usize = 100_000;

impl Axis {
    /// An axis with exactly these `values`. A string stays that string, and null unsets an optional key.
    pub fn of_values(key: &str, values: &[serde_json::Value]) -> Result<Self, crate::Error> {
        if values.is_empty() {
            return Err(crate::Error::Refused(format!("`{key}` has no values")));
        }
        let list = values.iter().map(|value| fabric_scenario::Request::point_text(key, value));
        Ok(Self {
            key: key.trim().to_owned(),
            values: Values::List(list.collect::<Result<_, _>>()?),
        })
    }

    /// Whether both axes vary the same key, even if one of them calls it by an alias.
    pub fn has_same_key(&self, other: &Self) -> bool {
        fabric_scenario::canonical_key(&self.key) == fabric_scenario::canonical_key(&other.key)
    }
}

impl FromStr for Axis {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (key, values) = text
            .split_once('=')
            .ok_or("write KEY=VALUES, as in switch.buffer=8MB,16MB or switch.buffer=4MB..64MB:5")?;
        Ok(Self { key: key.trim().to_owned(), values: values.parse()? })
    }
}

impl FromStr for Values {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let items = split_list(text);
        if items.iter().any(String::is_empty) {
            return Err(format!("`{text}` has an empty value; write values such as 8MB,16MB"));
        }
        // A path may have two dots too, but hardly starts with a number.
        let is_range = |item: &String| {
            let unsigned = item.strip_prefix(['-', '+']).unwrap_or(item);
            let digits = unsigned.strip_prefix('.').unwrap_or(unsigned);
            digits.starts_with(|c: char| c.is_ascii_digit()) && item.contains("..")
        };
        match &items[..] {
            [only] if is_range(only) => Self::range(only),
            _ => Ok(Self::List(items)),
        }
    }
}

/// Splits at the commas that are outside brackets and quotes.
fn split_list(text: &str) -> Vec<String> {
    let (mut depth, mut is_quoted) = (0, false);
    let items = text.split(|c| {
        match c {
            '"' => is_quoted = !is_quoted,
            '[' | '{' if !is_quoted => depth += 1,
            ']' | '}' if !is_quoted => depth -= 1,
            _ => {}
        }
        c == ',' && depth == 0 && !is_quoted
    });
    items.map(|item| item.trim().to_owned()).collect()
}

impl Values {
    fn range(text: &str) -> Result<Self, String> {
        let mut parts = text.split(':').map(str::trim);
        let ends = parts.next().and_then(|ends| ends.split_once(".."));
        let (low, high) = ends.ok_or_else(|| format!("`{text}` must start with LOW..HIGH"))?;
        let (mut is_logarithmic, mut steps) = (false, None);
        for part in parts {
            match (part, part.parse()) {
                ("log", _) => is_logarithmic = true,
                (_, Ok(count @ 2..=MAX_STEPS)) => steps = Some(count),
                _ => return Err(format!("`{part}` is neither `log` nor 2 to {MAX_STEPS} steps")),
            }
        }
        let range = Range::new(low.trim(), high.trim(), is_logarithmic)?;
        let Some(steps) = steps else { return Ok(Self::Range(range)) };
        let share = |step| step as f64 / (steps - 1) as f64;
        let mut list: Vec<_> = (0..steps).map(|step| range.at(share(step))).collect();
        list.dedup();
        Ok(Self::List(list))
    }

    /// The same values times `factor` if they are rates, and otherwise unchanged. NICs take whole
    /// Mb/s, so the items of a list are rounded up to those. None leaves the `allowed` bits a second.
    pub(crate) fn with_rates_scaled(
        self,
        factor: f64,
        allowed: Option<RangeInclusive<f64>>,
    ) -> Self {
        let within = |bps: f64| {
            allowed.as_ref().map_or(bps, |it| bps.max(it.start().ceil()).min(it.end().floor()))
        };
        let scaled = |item: String| match Quantity::Rate.parse(&item) {
            Ok(bps) if bps != 0.0 => Quantity::Rate.text(within((bps * factor / 1e6).ceil() * 1e6)),
            _ => item,
        };
        match self {
            Self::List(list) => {
                let mut list: Vec<_> = list.into_iter().map(scaled).collect();
                list.dedup();
                Self::List(list)
            }
            Self::Range(range) => {
                let Ok(unit) = format!("1{}", range.unit).parse().map(Rate::as_bps) else {
                    return Self::Range(range);
                };
                let [low, high] = [range.low, range.high].map(|end| {
                    let bps = end * factor * unit;
                    if within(bps) == bps { end * factor } else { within(bps) / unit }
                });
                let range = Range { low, high, ..range };
                if low < high { Self::Range(range) } else { Self::List(vec![range.at(1.0)]) }
            }
        }
    }

    /// The value at a `share` of the way from the first to the last.
    pub fn at(&self, share: f64) -> String {
        match self {
            Self::List(list) => {
                list[((share * list.len() as f64) as usize).min(list.len() - 1)].clone()
            }
            Self::Range(range) => range.at(share),
        }
    }
}

impl Range {
    fn new(low: &str, high: &str, is_logarithmic: bool) -> Result<Self, String> {
        let unit_of = |end: &str| end.trim_start_matches(|c: char| !c.is_alphabetic()).to_owned();
        let is_bare = low.parse::<f64>().is_ok() && high.parse::<f64>().is_ok();
        let unit =
            if is_bare { String::new() } else { unit_of(if low == "0" { high } else { low }) };
        let one = format!("1{unit}");
        let number = |end: &str| match is_bare {
            true => end.parse::<f64>().ok().filter(|number| number.is_finite()),
            false => KINDS.iter().find_map(|read| Some(read(end)?.0 / read(&one)?.0)),
        };
        let (Some(from), Some(to)) = (number(low), number(high)) else {
            return Err(format!(
                "{low} and {high} must be two numbers, sizes, times, rates or lengths"
            ));
        };
        if from >= to || (is_logarithmic && from <= 0.0) {
            return Err(format!("{low}..{high} must rise, and with `log` must start above 0"));
        }
        let is_whole = low.parse::<i128>().is_ok() && high.parse::<i128>().is_ok();
        Ok(Self { low: from, high: to, unit, is_whole, is_logarithmic })
    }

    fn at(&self, share: f64) -> String {
        let Self { low, high, unit, .. } = self;
        let exact = match self.is_logarithmic {
            _ if share >= 1.0 => *high,
            true => low * libm::pow(high / low, share),
            false => low + (high - low) * share,
        };
        if self.is_whole {
            // The sum turns -0 into 0.
            return (exact.round() + 0.0).to_string();
        }
        let number = if exact == *low || exact == *high { exact } else { self.rounded(exact) };
        if unit.is_empty() {
            return format!("{number:?}");
        }
        let written = format!("{number}{unit}");
        KINDS.iter().find_map(|read| read(&written)).map_or(written, |(_, natural)| natural)
    }

    /// To three digits, or more in a narrow range. A whole number, such as 1024, is left alone.
    fn rounded(&self, exact: f64) -> f64 {
        // Only a range that begins below zero can miss zero by a rounding error.
        if exact.abs() < -1e-9 * self.low && self.high > 0.0 {
            return 0.0;
        }
        if (exact - exact.round()).abs() < 1e-9 * exact.abs() {
            return exact.round();
        }
        let digits = 3 + libm::log10(self.high.max(-self.low) / (self.high - self.low)) as usize;
        rounded(exact, digits).clamp(self.low, self.high)
    }
}

/// To this many significant `digits`.
pub(crate) fn rounded(number: f64, digits: usize) -> f64 {
    format!("{number:.*e}", digits - 1).parse().unwrap_or(number)
}

/// Reads one kind of quantity as a number of its smallest unit, and as text in its natural one.
type Reader = fn(&str) -> Option<(f64, String)>;

fn read_as(quantity: Quantity, text: &str) -> Option<(f64, String)> {
    let value = quantity.parse(text).ok().filter(|value| value.is_finite())?;
    Some((value, quantity.text(value)))
}

const KINDS: [Reader; 4] = [
    |text| read_as(Quantity::Size, text),
    |text| read_as(Quantity::Time, text),
    |text| read_as(Quantity::Rate, text),
    |text| text.parse().ok().map(|length: Length| (length.as_metres(), length.to_string())),
];

#[cfg(test)]
mod tests {
    use super::*;

    fn listed(text: &str) -> String {
        match text.parse().unwrap() {
            Values::List(list) => list.join(" "),
            Values::Range(range) => panic!("{range:?} has no steps"),
        }
    }

    #[test]
    fn steps_are_even_or_in_equal_ratios_and_keep_their_units() {
        assert_eq!(listed("0..1ms:5"), "0ps 250us 500us 750us 1ms");
        assert_eq!(listed("512KiB..4MiB:4:log"), "512KiB 1MiB 2MiB 4MiB");
        assert_eq!(listed("10Mbps..1Gbps:log:4"), "10Mbps 46.4Mbps 215Mbps 1Gbps");
        assert_eq!(listed("200G..1.6T:log:4"), "200Gbps 400Gbps 800Gbps 1.6Tbps");
        assert_eq!(listed("1m..1km:log:4"), "1m 10m 100m 1km");
        assert_eq!(listed("0.95..0.951:3"), "0.95 0.9505 0.951");
    }

    #[test]
    fn a_range_may_lie_below_zero() {
        assert_eq!(listed("-1..1:9"), "-1 0 1");
        assert_eq!(listed("-0.1..0.2:4"), "-0.1 0.0 0.1 0.2");
        assert_eq!(listed("-0.951..-0.95:3"), "-0.951 -0.9505 -0.95");
        assert_eq!(listed("-1ms..500us:4"), "-1ms -500us 0ps 500us");
        assert_eq!(listed("-2Gbps..0:3"), "-2Gbps -1Gbps 0bps");
    }

    #[test]
    fn scaled_rates_stay_within_what_is_allowed() {
        let ends = |text: &str| {
            let values = text.parse::<Values>().unwrap().with_rates_scaled(16.0, Some(0.0..=1e11));
            [values.at(0.0), values.at(1.0)]
        };
        assert_eq!(ends("1Gbps..50Gbps:log"), ["16Gbps", "100Gbps"]);
        assert_eq!(ends("10Gbps..50Gbps"), ["100Gbps", "100Gbps"]);
        assert_eq!(ends("1Gbps,50Gbps"), ["16Gbps", "100Gbps"]);
        assert_eq!(ends("0,1"), ["0", "1"]);
    }

    #[test]
    fn whole_ends_give_whole_values_once_each() {
        assert_eq!(listed("1..3:9"), "1 2 3");
    }

    #[test]
    fn a_list_may_hold_lists_tables_and_paths() {
        assert_eq!(listed(r#"[], [{ a = 1, b = 2 }], "0,3""#), r#"[] [{ a = 1, b = 2 }] "0,3""#);
        assert_eq!(listed("../flows.csv"), "../flows.csv");
    }

    #[test]
    fn senseless_ranges_are_refused() {
        for text in ["1MB..2ms", "2..1", "0..9:log", "1..9:1", "1..9:lg", "1..", "1..2MB", "a,,b"] {
            assert!(text.parse::<Values>().is_err(), "{text}");
        }
    }
}
