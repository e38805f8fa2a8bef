//! A switch's ports catch up lazily, which must not show in anything that it sends or records.

use super::buffer::LOSSY;
use super::harness::{FRAME, NodeHarness, packet, pause, resume, time};
use crate::ids::{PortId, Priority};
use crate::packet::{Arrival, Frame, Kind, Packet};
use crate::random::Random;
use crate::record::Event;
use crate::settings::Headroom;
use crate::units::{Duration, Time};
use crate::{CheckDepth, Node, Outbox};

const END: u64 = 3_000;

/// A small switch, which pauses often if the `seed` is odd.
fn switch(seed: u64) -> NodeHarness {
    NodeHarness::switch(|settings| {
        (settings.records.queue_floor, settings.records.queue_interval) =
            (FRAME * 3, Duration::from_micros(40));
        let it = &mut settings.switch;
        (it.reserve, it.headroom, it.xon_offset) = (FRAME, Headroom::Fixed(FRAME * 20), FRAME * 2);
        (it.buffer, it.alpha) = (FRAME * [1_000, 130][seed as usize % 2], 0.5);
        it.queue_limit = (seed % 4 == 3).then_some(FRAME * 12);
    })
    .with_scheme("dctcp")
}

/// Draws packets of many sizes for all ports, among pauses. Many events share an instant.
fn arrivals(node: &Node, seed: u64) -> Vec<Arrival> {
    let (mut random, mut at) = (Random::new(seed, "test", 0), Time::ZERO);
    let draw = |number| {
        at = at + Duration::from_nanos(50) * random.below(8) as u64;
        let (port, dst) = (random.below(4) as u32, random.below(4) as u32);
        let priority = if random.below(8) == 0 { LOSSY } else { Priority::ROCE };
        let frame_bytes = [80, 480, 980][random.below(3)];
        let packet = Packet { priority, frame_bytes, ..packet(Kind::Data, (port, dst), number) };
        let frame = match random.below(100) {
            0 => pause(),
            1..8 => resume(),
            _ => Frame::Packet(Box::new(packet)),
        };
        Arrival { at, node: node.id(), port: PortId(port as u16), frame }
    };
    (0..2_000).map(draw).collect()
}

/// Returns all that the switch sends and records, if its windows end after each `per_window` arrivals.
fn output(seed: u64, per_window: usize) -> Outbox {
    let NodeHarness { fabric, mut node, mut out, .. } = switch(seed);
    for window in arrivals(&node, seed).chunks(per_window) {
        node.advance(&fabric, window.iter().cloned(), window[window.len() - 1].at, &mut out);
        assert_eq!(node.check_invariants(&fabric, CheckDepth::Full), Ok(()));
    }
    node.advance(&fabric, std::iter::empty(), time(END), &mut out);
    node.finish(&fabric, time(END), &mut out);
    out.arrivals.sort_by_key(|it| (it.node, it.at));
    out
}

/// All ports catch up at the end of a window, so with a window for each arrival none is ever behind.
#[test]
fn frames_samples_and_peaks_are_the_same_however_far_the_ports_fall_behind() {
    let mut xoffs = 0;
    for seed in 0..24 {
        let [prompt, lazy] = [1, 500].map(|per_window| output(seed, per_window));
        let [expected, found] =
            [&prompt, &lazy].map(|it| format!("{:?}{:?}", it.arrivals, it.records));
        assert!(expected == found, "seed {seed}");
        xoffs +=
            lazy.records.iter().filter(|it| matches!(it.event, Event::XoffSent { .. })).count();
    }
    assert!(xoffs > 100, "{xoffs}");
}
