//! The headroom that switch vendors ship, for comparison with ours.
//!
//! The figures are the `xoff` column of each switch's `pg_profile_lookup.ini` in SONiC's
//! sonic-buildimage, as of August 2026. They are design values with a safety margin, and not
//! measurements. Each table grows in a straight line with the cable's length, so lengths between
//! its rows are interpolated. Nothing is extrapolated to other speeds or to longer cables.

use std::ops::RangeInclusive;

use fabric_model::units::{Bytes, Rate};

/// One switch's headroom at one port speed.
struct Table {
    gbps: f64,
    /// Cable lengths in metres, shortest first, each with its headroom in bytes.
    rows: [(f64, u64); 3],
}

const fn table(gbps: f64, at_5m: u64, at_40m: u64, at_300m: u64) -> Table {
    Table { gbps, rows: [(5.0, at_5m), (40.0, at_40m), (300.0, at_300m)] }
}

const TABLES: [Table; 12] = [
    // Tomahawk 2, in Arista's 7260CX3.
    table(100.0, 54_080, 59_696, 101_088),
    // Tomahawk 3, in Dell's Z9332F.
    table(100.0, 68_580, 74_422, 117_348),
    table(400.0, 178_562, 201_930, 373_888),
    // Tomahawk 5, in Dell's Z9864F.
    table(100.0, 147_066, 160_274, 258_572),
    table(400.0, 393_192, 446_024, 839_216),
    table(800.0, 729_488, 835_406, 1_621_536),
    // Tomahawk 5, in Arista's 7060X6.
    Table { gbps: 400.0, rows: [(5.0, 445_770), (40.0, 445_770), (150.0, 611_328)] },
    // Spectrum-3, in NVIDIA's SN4700.
    table(100.0, 33_792, 44_032, 117_760),
    table(400.0, 38_912, 77_824, 373_760),
    // Spectrum-4, in NVIDIA's SN5600.
    table(100.0, 113_664, 126_976, 225_280),
    table(400.0, 231_424, 283_648, 677_888),
    table(800.0, 257_024, 362_496, 1_150_976),
];

/// Returns the least and the most headroom that vendors ship for a port of this `rate` on a cable of
/// so many `metres`, if any of their tables covers it.
pub fn vendor_headroom(rate: Rate, metres: f64) -> Option<RangeInclusive<Bytes>> {
    let tables = TABLES.iter().filter(|table| Rate::from_gbps(table.gbps) == rate);
    let sizes = tables.filter_map(|table| table.at(metres));
    Some(sizes.clone().min()?..=sizes.max()?)
}

impl Table {
    /// A cable that is shorter than the first row gets that row's headroom, as it does on a switch.
    fn at(&self, metres: f64) -> Option<Bytes> {
        let metres = metres.max(self.rows[0].0);
        let rows = self.rows.windows(2).find(|rows| metres <= rows[1].0)?;
        let [(shorter, less), (longer, more)] = [rows[0], rows[1]];
        let extra = (more - less) as f64 * (metres - shorter) / (longer - shorter);
        Some(Bytes(less + extra.round() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn range(gbps: f64, metres: f64) -> Option<(u64, u64)> {
        vendor_headroom(Rate::from_gbps(gbps), metres).map(|it| (it.start().0, it.end().0))
    }

    #[test]
    fn the_range_spans_the_tables_that_cover_the_speed_and_the_length() {
        assert_eq!(range(400.0, 1.0), Some((38_912, 445_770)));
        assert_eq!(range(400.0, 300.0), Some((373_760, 839_216)));
        assert_eq!(range(800.0, 170.0), Some((756_736, 1_228_471)));
    }

    #[test]
    fn no_range_is_invented_for_other_speeds_or_longer_cables() {
        assert_eq!([range(200.0, 40.0), range(25.0, 40.0), range(100.0, 301.0)], [None; 3]);
    }
}
