//! PFC headroom: the buffer that a priority group needs for the packets that still arrive after it
//! has decided to send XOFF.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::Settings;
use crate::topology::{DirectedLink, LinkProperties};
use crate::units::text::written_as_text;
use crate::units::{Bytes, Duration, ParseError};

/// The rule that sizes each port's headroom.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Headroom {
    /// Enough for the worst case on the port's link, so that no lossless packet is dropped.
    Auto,
    /// This percentage of what [`Self::Auto`] gives.
    Percent(f64),
    /// This size, whatever the link.
    Fixed(Bytes),
    /// This many times the link's rate times its delay.
    LinkDelays(f64),
    /// The size that the topology gives for the link's cable, or else what [`Self::Auto`] gives.
    ByCable,
}

impl Headroom {
    /// Returns the headroom for the port that receives from `link`, in a fabric whose frames are at
    /// most `largest_frame`.
    pub fn on(self, link: DirectedLink, settings: &Settings, largest_frame: Bytes) -> Bytes {
        let cable = link.cable;
        let headroom = match self {
            Self::Auto => worst_case(link, settings, largest_frame),
            Self::Percent(share) => worst_case(link, settings, largest_frame).scaled(share / 100.0),
            Self::Fixed(size) => size,
            Self::LinkDelays(count) => Bytes((cable.rate.bytes_in(cable.delay) * count) as u64),
            Self::ByCable => {
                cable.headroom.unwrap_or_else(|| worst_case(link, settings, largest_frame))
            }
        };
        headroom.min(Bytes::MAX_INPUT)
    }
}

/// Returns the headroom that the worst case needs. The calculation follows IEEE 802.1Qbb Annex O,
/// with only those delays that the model has.
fn worst_case(link: DirectedLink, settings: &Settings, largest_frame: Bytes) -> Bytes {
    let exposed = round_trip_of_pause(link, settings, largest_frame);
    // The packet that crossed the XOFF threshold is stored in the headroom too.
    arrivals_within(exposed, link.cable, settings, largest_frame)
        + settings.switch.in_cells(largest_frame)
}

/// The shares of a link's rate at which the two ends of one direction send.
#[derive(Debug, Clone, Copy)]
pub(crate) struct SharesOfRate {
    pub sender: f64,
    pub receiver: f64,
}

/// Returns how long packets can go on arriving at line rate from `link` after the port that receives
/// them has decided to send XOFF. This sizes buffers, since a slower sender gets fewer bytes through.
/// It is no deadline, for which there is [`crate::SlowestLink`].
pub(crate) fn round_trip_of_pause(
    link: DirectedLink,
    settings: &Settings,
    largest_frame: Bytes,
) -> Duration {
    let receiver = if link.to_host { settings.nic.efficiency } else { 1.0 };
    round_trip_of_pause_at(SharesOfRate { sender: 1.0, receiver }, link, settings, largest_frame)
}

/// Returns how long packets can go on arriving from `link` after the port that receives them has
/// decided to send XOFF, if its ends send at these `shares` of its rate.
pub(crate) fn round_trip_of_pause_at(
    shares: SharesOfRate,
    link: DirectedLink,
    settings: &Settings,
    largest_frame: Bytes,
) -> Duration {
    let time = |frame| settings.packet.time_on_link(frame, link.cable.rate.byte_time());
    let slowed = |time: Duration, share: f64| time + time.scaled(1.0 / share - 1.0);
    // In the worst case the XOFF waits behind a full frame, crosses the link, and takes effect just
    // after the peer has started another full frame. That frame must then cross the link as well,
    // and the pipelines at its ends, which the XOFF has bypassed.
    let xoff = slowed(time(largest_frame) + time(settings.packet.pause), shares.receiver)
        + link.cable.delay
        + settings.pfc.reaction;
    xoff + slowed(time(largest_frame), shares.sender) + link.cable.delay + settings.pipelines(link)
}

/// Returns how much longer than an XOFF a control frame can take to act on the sender of `link`,
/// because it crosses the pipelines.
pub(crate) fn beyond_an_xoff(link: DirectedLink, settings: &Settings) -> Duration {
    settings.pipelines(link.reversed()).saturating_sub(settings.pfc.reaction)
}

/// Returns the most buffer that can be taken by frames that arrive at line rate for the time
/// `exposed`.
pub(crate) fn arrivals_within(
    exposed: Duration,
    cable: LinkProperties,
    settings: &Settings,
    largest_frame: Bytes,
) -> Bytes {
    let byte_time = cable.rate.byte_time();
    let time = |frame| settings.packet.time_on_link(frame, byte_time);
    // A frame takes whole cells, and its time may be rounded down to whole ticks, so small frames can
    // fill the buffer faster than large ones. A frame gains less than a cell and a tick, which counts
    // for less as frames grow, so the search ends at a size that could not be the worst even then.
    let tick = settings.packet.clock_tick.unwrap_or_default();
    let mut most = cable.rate.bytes_in(exposed);
    // Of the frames that take equally many cells, the smallest is the worst.
    let next = |&frame: &Bytes| Some(settings.switch.in_cells(frame) + Bytes(1));
    let frames = std::iter::successors(Some(settings.packet.smallest_frame()), next);
    for frame in frames.take_while(|&it| it <= largest_frame) {
        let least_time = byte_time.times(settings.packet.on_wire(frame)).saturating_sub(tick);
        let most_room = (frame + settings.switch.cell).as_f64();
        if least_time > Duration::ZERO && most_room * exposed.ratio(least_time) <= most {
            break;
        }
        most = most.max(settings.switch.in_cells(frame).as_f64() * exposed.ratio(time(frame)));
    }
    Bytes(most as u64).min(Bytes::MAX_INPUT)
}

const FORMS: &str = "\"auto\", a share of it such as \"50%\", a size such as \"40kB\", link \
                     delays such as \"3bdp\", or \"by-cable\"";

impl FromStr for Headroom {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let number_before = |suffix| {
            let number = text.strip_suffix(suffix)?.trim().parse::<f64>().ok()?;
            (number >= 0.0 && number.is_finite()).then_some(number)
        };
        (text == "auto")
            .then_some(Self::Auto)
            .or((text == "by-cable").then_some(Self::ByCable))
            .or_else(|| number_before("%").map(Self::Percent))
            .or_else(|| number_before("bdp").map(Self::LinkDelays))
            .or_else(|| text.parse().ok().map(Self::Fixed))
            .ok_or_else(|| ParseError(format!("`{text}` is not a headroom; write {FORMS}")))
    }
}

impl fmt::Display for Headroom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto => f.write_str("auto"),
            Self::Percent(share) => write!(f, "{share}%"),
            Self::Fixed(size) => size.fmt(f),
            Self::LinkDelays(count) => write!(f, "{count}bdp"),
            Self::ByCable => f.write_str("by-cable"),
        }
    }
}

written_as_text!(Headroom, schemars::json_schema!({ "type": "string", "description": FORMS }));

#[cfg(test)]
mod tests {
    use super::*;
    use crate::units::Rate;

    const CABLE: LinkProperties =
        LinkProperties::new(Rate::from_gbps(100.0), Duration::from_micros(1));
    const LINK: DirectedLink = DirectedLink { cable: CABLE, from_host: true, to_host: false };

    #[test]
    fn auto_adds_up_frames_cable_and_reaction() {
        let headroom = Headroom::Auto.on(LINK, &Settings::ideal(), Bytes(4158));
        assert_eq!(headroom, Bytes(2 * 4178 + 84 + 25_000 + 7_680 + 4158));
    }

    #[test]
    fn cells_inflate_it_by_the_worst_small_frame() {
        let mut settings = Settings::ideal();
        settings.switch.cell = Bytes(208);
        let in_flight = 41_120.0 * 208.0 / 82.0;
        let headroom = Headroom::Auto.on(LINK, &settings, Bytes(4158));
        assert_eq!(headroom, Bytes(in_flight as u64 + 4160));
    }

    #[test]
    fn no_size_of_frame_fills_cells_faster_than_it_allows_for() {
        let (mut settings, exposed) = (Settings::ideal(), Duration::from_micros(10));
        for cell in [2, 48, 64, 80, 208, 256, 1000, 3000] {
            settings.switch.cell = Bytes(cell);
            let room = arrivals_within(exposed, CABLE, &settings, Bytes(4158));
            for frame in settings.packet.smallest_frame().0..=4158 {
                let taken = 125_000 / (frame + 20) * frame.next_multiple_of(cell);
                assert!(taken <= room.0, "frames of {frame} in cells of {cell}");
            }
        }
    }

    #[test]
    fn no_size_of_frame_gains_more_from_a_coarse_clock_than_it_allows_for() {
        let (mut settings, exposed) = (Settings::ideal(), Duration::from_micros(10));
        for (tick_ns, cell) in [(1, 1), (20, 1), (20, 208), (100, 1), (100, 256), (150, 80)] {
            settings.packet.clock_tick = Some(Duration::from_nanos(tick_ns));
            settings.switch.cell = Bytes(cell);
            let room = arrivals_within(exposed, CABLE, &settings, Bytes(4158));
            for frame in settings.packet.smallest_frame().0..=4158 {
                let time = settings.packet.time_on_link(Bytes(frame), CABLE.rate.byte_time());
                let taken = exposed.as_picos() / time.as_picos() * frame.next_multiple_of(cell);
                assert!(taken <= room.0, "frames of {frame} with a tick of {tick_ns} ns");
            }
        }
    }

    #[test]
    fn each_form_means_what_it_says_and_is_written_as_it_was_read() {
        for (text, bytes) in [("auto", 45_278), ("50%", 22_639), ("40kB", 40_000), ("3bdp", 37_500)]
        {
            let rule: Headroom = text.parse().unwrap();
            assert_eq!(rule.on(LINK, &Settings::ideal(), Bytes(4158)), Bytes(bytes));
            assert_eq!(rule.to_string(), text);
        }
        assert!(["-1%", "inf%", "NaNbdp"].iter().all(|text| text.parse::<Headroom>().is_err()));
    }
}
