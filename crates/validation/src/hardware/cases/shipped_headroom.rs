//! Case 6: automatic headroom beside the range that vendors ship. Ours is measured as what a port
//! keeps between its XOFF and its first drop.

use fabric_measure::vendor_headroom;
use fabric_model::ids::PortId;
use fabric_model::units::Rate;

use super::Case;
use super::sonic_switch::{BufferTest, one_switch};
use crate::Error;
use crate::hardware::testbed::Testbed;
use crate::hardware::{Expected, Figure, Role};

pub(super) const CASE: Case = Case {
    number: 6,
    title: "Automatic headroom, and the range that vendors ship",
    role: Role::Guide,
    source: "sonic-buildimage, pg_profile_lookup.ini of six switches. These are design values with \
             a safety margin",
    assumed: "Cables are copper up to 5 m, and fibre beyond. The range is over all the switches that have the speed",
    simulate,
};

/// Each chip and speed for which a vendor has a table.
const PORTS: [(&str, u32); 11] = [
    ("tomahawk-2", 100),
    ("tomahawk-3", 100),
    ("tomahawk-3", 400),
    ("tomahawk-5", 100),
    ("tomahawk-5", 400),
    ("tomahawk-5", 800),
    ("spectrum-3", 100),
    ("spectrum-3", 400),
    ("spectrum-4", 100),
    ("spectrum-4", 400),
    ("spectrum-4", 800),
];
const METRES: [u32; 3] = [5, 40, 300];

const WORST_CASE: &str = "Ours covers the worst case of the model, which is the smallest frames at \
    line rate while XOFF takes effect. That includes the frames in the peer's send pipeline, which \
    a real NIC may be able to hold back.";

fn simulate(testbed: &Testbed<'_>) -> Result<Vec<Figure>, Error> {
    let all = PORTS.into_iter().flat_map(|port| METRES.map(|metres| (port, metres)));
    all.map(|((chip, gbps), metres)| figure(testbed, chip, gbps, metres)).collect()
}

fn figure(testbed: &Testbed<'_>, chip: &str, gbps: u32, metres: u32) -> Result<Figure, Error> {
    let fabric = one_switch(testbed, 2, gbps, metres, &format!("switch.preset = '{chip}'"))?;
    let mut test = BufferTest::new(&fabric);
    test.packets_to_pause(PortId(0));
    let cells = test.packets_to_drop(PortId(0)) - 1.0;
    let ours = cells * BufferTest::room_per_packet(&fabric).as_f64() / 1e3;
    let shipped = vendor_headroom(Rate::from_gbps(gbps.into()), metres.into())
        .expect("the vendors' tables cover these speeds and lengths");
    let [least, most] = [shipped.start(), shipped.end()].map(|size| size.as_f64() / 1e3);
    let name = format!("{chip}, {gbps}G, {metres} m");
    let figure = Figure::new(name, "kB", ours, Expected::Between { least, most });
    Ok(if ours > most { figure.misses_because(WORST_CASE) } else { figure })
}
