//! Properties that every registered scheme must have, for any sequence of events.
//!
//! The other half of the conformance suite needs a whole fabric, so it is in the engine's tests.

use fabric_model::schemes::{Ack, AnyScheme, AnyState, CcEvent, Path, SendLimits, Trim};
use fabric_model::telemetry::{Hop, Telemetry};
use fabric_model::units::{Bytes, Duration, Rate, Time};
use proptest::prelude::*;

/// Ticks are run when a QP is next used, so a timer that never stops would make an idle
/// hour cost millions of them.
const MAX_TICKS_IN_A_GAP: u32 = 100_000;

#[derive(Debug, Clone)]
enum Step {
    Wait(Duration),
    Send,
    Ack(Echo),
    Cnp,
    Loss,
    /// The NACK of a trimmed packet, with its round trip.
    Trim(Duration),
}

/// What an ACK brings back.
#[derive(Debug, Clone)]
struct Echo {
    packets: u64,
    is_marked: bool,
    rtt: Duration,
    path: u32,
    pint_code: u16,
    /// For each hop: its queue, and what it has sent since the last ACK.
    hops: Vec<(u64, u64)>,
}

/// One QP, which checks its send limits after every event that it gives its scheme.
struct Qp {
    scheme: AnyScheme,
    state: AnyState,
    send_limits: SendLimits,
    path: Path,
    now: Time,
    sent: Bytes,
    acked: Bytes,
    hops_sent: [Bytes; 5],
}

impl Qp {
    fn new(scheme: AnyScheme, path: Path) -> Self {
        let (state, send_limits) = scheme.start(&path);
        let (now, sent, acked, hops_sent) = Default::default();
        let connection = Self { scheme, state, send_limits, path, now, sent, acked, hops_sent };
        connection.check();
        connection
    }

    fn take(&mut self, step: &Step) {
        match step {
            Step::Wait(gap) => self.wait(*gap),
            Step::Send => {
                self.sent += self.path.packet;
                self.signal(CcEvent::Sent(self.path.packet));
            }
            Step::Ack(echo) => self.acknowledge(echo),
            Step::Cnp => self.signal(CcEvent::Cnp),
            &Step::Trim(rtt) => {
                let (bytes, in_flight) = (self.path.packet, self.sent - self.acked);
                let trim =
                    Trim { bytes, in_flight, rtt, is_first_in_round_trip: true, ..Trim::default() };
                self.signal(CcEvent::Trim(&trim));
            }
            Step::Loss => {
                self.sent = self.acked;
                self.signal(CcEvent::Loss);
            }
        }
        self.wait(Duration::ZERO);
    }

    fn wait(&mut self, gap: Duration) {
        let (name, until) = (self.scheme.name(), self.now + gap);
        for _ in 0..MAX_TICKS_IN_A_GAP {
            if self.send_limits.next_tick > until {
                return self.now = until;
            }
            self.now = self.send_limits.next_tick;
            self.signal(CcEvent::Tick);
        }
        panic!("{name} never stops ticking");
    }

    fn acknowledge(&mut self, echo: &Echo) {
        let mut hops = Vec::new();
        for (&(queued, more), sent) in echo.hops.iter().zip(&mut self.hops_sent) {
            *sent += Bytes(more);
            let (queued, rate) = (Bytes(queued), self.path.line_rate);
            hops.push(Hop { at: self.now, sent: *sent, queued, rate });
        }
        let telemetry = Telemetry::new(echo.path, echo.pint_code, &hops);
        let newly_acked = (self.path.packet * echo.packets).min(self.sent - self.acked);
        self.acked += newly_acked;
        self.signal(CcEvent::Ack(&Ack {
            acked: self.acked,
            newly_acked,
            sent: self.sent,
            in_flight: self.sent - self.acked,
            coalesced: 0,
            is_marked: echo.is_marked,
            rtt: echo.rtt,
            hops: echo.hops.len() as u8,
            telemetry: Some(&telemetry),
        }));
    }

    fn signal(&mut self, event: CcEvent<'_>) {
        self.send_limits = self.scheme.on_event(&mut self.state, &self.path, self.now, event);
        self.check();
    }

    fn check(&self) {
        let Self { send_limits, state, .. } = self;
        let is_in_range = send_limits.rate > Rate::default()
            && send_limits.rate <= self.path.line_rate
            && send_limits.window > 0.0
            && send_limits.next_tick >= self.now;
        assert!(is_in_range, "{send_limits:?} at {:?} from {state:?}", self.now);
        // Clamping a rate hides a NaN, which would stay in the state and pin it to its floor.
        assert!(!format!("{state:?}").contains("NaN"), "{state:?}");
    }
}

/// Zero, or a number of any magnitude up to about 2 to the power `bits`.
fn magnitude(bits: u32) -> impl Strategy<Value = u64> {
    prop_oneof![1 => Just(0), 4 => (0..bits).prop_flat_map(|bit| 1u64 << bit..2 << bit)]
}

fn step() -> impl Strategy<Value = Step> {
    let hops = prop::collection::vec((magnitude(26), magnitude(20)), 0..=5);
    let echo = (0..4u64, any::<bool>(), magnitude(27), 0..8u32, magnitude(16), hops).prop_map(
        |(packets, is_marked, rtt, path, code, hops)| {
            let (rtt, path) = (Duration::from_nanos(rtt), u32::from(path == 0));
            Step::Ack(Echo { packets, is_marked, rtt, path, pint_code: code as u16, hops })
        },
    );
    prop_oneof![
        20 => magnitude(28).prop_map(|picos| Step::Wait(Duration::from_picos(picos))),
        1 => Just(Step::Wait(Duration::from_millis(3_600_000))),
        30 => Just(Step::Send),
        30 => echo,
        10 => Just(Step::Cnp),
        2 => Just(Step::Loss),
        5 => magnitude(27).prop_map(|nanos| Step::Trim(Duration::from_nanos(nanos))),
    ]
}

fn path() -> impl Strategy<Value = Path> {
    let figures = (1..=800u32, 100..1_000_000u64, 64..9000u64, any::<bool>());
    figures.prop_map(|(gbps, nanos, packet, is_trimmed)| Path {
        is_trimmed,
        line_rate: Rate::from_gbps(gbps.into()),
        base_rtt: Duration::from_nanos(nanos),
        network_rtt: Duration::from_nanos(nanos.max(5000)),
        packet: Bytes(packet),
    })
}

proptest! {
    #[test]
    fn allowances_stay_in_range_and_ticks_move_on(
        path in path(),
        steps in prop::collection::vec(step(), 0..300),
    ) {
        for scheme in AnyScheme::all() {
            let mut connection = Qp::new(scheme, path);
            steps.iter().for_each(|step| connection.take(step));
        }
    }
}

#[test]
fn defaults_can_work_and_each_name_finds_its_own_scheme() {
    for scheme in AnyScheme::all() {
        assert!(scheme.validate().is_ok(), "{:?}", scheme.validate());
        assert_eq!(AnyScheme::named(scheme.name()), Some(scheme));
    }
}

#[test]
fn every_parameter_is_documented() {
    for scheme in AnyScheme::all() {
        let schema = scheme.schema();
        let parameters = schema.get("properties").and_then(|table| table.as_object());
        for (key, parameter) in parameters.into_iter().flatten() {
            assert!(parameter.get("description").is_some(), "{}.{key}", scheme.name());
        }
    }
}
