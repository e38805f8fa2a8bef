//! What every scheme must do for any sequence of events: keep its limits in range, and let its timer stop.
//!
//! The other half of the conformance suite needs a whole fabric. `fabric-bench conformance` runs both.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use super::{Ack, AnyScheme, AnyState, CcEvent, Path, SendLimits, Trim};
use crate::random::Random;
use crate::telemetry::{Hop, Telemetry};
use crate::units::{Bytes, Duration, Rate, Time};

const SEQUENCES: u64 = 1000;
const MAX_STEPS: usize = 300;
/// Ticks are run when a QP is next used, so a timer that never stops would make an idle
/// hour cost millions of them.
const MAX_TICKS_IN_A_GAP: u32 = 100_000;
/// No timer may be set any more when a QP has been idle for this long.
const IDLE_HOUR: Duration = Duration::from_millis(3_600_000);

/// Gives `scheme` random sequences of events on random paths, which are the same every time.
///
/// # Errors
/// Says what the scheme did wrong first, and on which path and event.
pub fn check_events(scheme: &AnyScheme) -> Result<(), String> {
    // No fabric has a round trip of zero, so a plug-in may divide by it. Built-in schemes get it all the same.
    let least_rtt = Duration::from_nanos(matches!(scheme, AnyScheme::Plugin(_)).into());
    (0..SEQUENCES).try_for_each(|sequence| {
        let random = &mut Random::new(0, "conformance", sequence);
        let (path, mut last) = (draw_path(random), None);
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            let mut qp = Qp::new(scheme.clone(), path);
            for _ in 0..random.below(MAX_STEPS) {
                qp.take(last.insert(draw_step(random, least_rtt)));
            }
        }));
        outcome.map_err(|failure| {
            let problem = failure.downcast_ref::<String>().map_or("it panicked", String::as_str);
            let step = last.map_or("the start".to_owned(), |step| format!("{step:?}"));
            let Path { line_rate, base_rtt, .. } = path;
            format!("{problem}. The QP had {line_rate} and a base RTT of {base_rtt}, and the event was {step}")
        })
    })
}

/// Ends a sequence in the way that a plug-in's own failure does.
fn fail(problem: String) -> ! {
    resume_unwind(Box::new(problem))
}

#[derive(Debug, Clone)]
enum Step {
    Wait(Duration),
    Send,
    Ack(Echo),
    Cnp,
    Loss,
    /// The NACK of a trimmed packet, with its round trip.
    Trim(Duration),
    /// The answer to an RTT probe, if one is under way.
    Rtt(Duration),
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
    unanswered_probes: u32,
}

impl Qp {
    fn new(scheme: AnyScheme, path: Path) -> Self {
        let (state, send_limits) = scheme.start(&path);
        let (now, sent, acked, hops_sent, unanswered_probes) = Default::default();
        let connection = Self {
            scheme,
            state,
            send_limits,
            path,
            now,
            sent,
            acked,
            hops_sent,
            unanswered_probes,
        };
        connection.check();
        connection
    }

    fn take(&mut self, step: &Step) {
        match step {
            Step::Wait(gap) => self.wait(*gap),
            Step::Send => {
                self.sent += self.path.packet;
                self.signal(CcEvent::Sent(self.path.packet));
                self.unanswered_probes += u32::from(self.state.take_rtt_request());
            }
            &Step::Rtt(rtt) if self.unanswered_probes > 0 => {
                self.unanswered_probes -= 1;
                self.signal(CcEvent::Rtt(rtt));
            }
            Step::Rtt(_) => {}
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
        let until = self.now + gap;
        for _ in 0..MAX_TICKS_IN_A_GAP {
            if self.send_limits.next_tick > until {
                if gap >= IDLE_HOUR && self.send_limits.next_tick != Time::NEVER {
                    break;
                }
                return self.now = until;
            }
            self.now = self.send_limits.next_tick;
            self.signal(CcEvent::Tick);
        }
        fail("its timer never stops on an idle QP".to_owned());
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
            host_time: Duration::ZERO,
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
        if !is_in_range {
            fail(format!("it set {send_limits:?} at {:?} from {state:?}", self.now));
        }
        // Clamping a rate hides a NaN, which would stay in the state and pin it to its floor.
        if format!("{state:?}").contains("NaN") {
            fail(format!("its state became {state:?}"));
        }
    }
}

/// Zero, or a number of any magnitude up to about 2 to the power `bits`.
fn magnitude(random: &mut Random, bits: usize) -> u64 {
    let least = 1 << random.below(bits);
    if random.below(5) == 0 { 0 } else { (least + random.below(least)) as u64 }
}

fn draw_step(random: &mut Random, least_rtt: Duration) -> Step {
    let rtt = Duration::from_nanos(magnitude(random, 27)).max(least_rtt);
    match random.below(108) {
        0..20 => Step::Wait(Duration::from_picos(magnitude(random, 28))),
        20 => Step::Wait(IDLE_HOUR),
        21..51 => Step::Send,
        51..81 => Step::Ack(Echo {
            packets: random.below(4) as u64,
            is_marked: random.below(2) == 0,
            rtt,
            path: u32::from(random.below(8) == 0),
            pint_code: magnitude(random, 16) as u16,
            hops: (0..random.below(6))
                .map(|_| (magnitude(random, 26), magnitude(random, 20)))
                .collect(),
        }),
        81..91 => Step::Cnp,
        91..93 => Step::Loss,
        93..98 => Step::Trim(rtt),
        _ => Step::Rtt(rtt),
    }
}

fn draw_path(random: &mut Random) -> Path {
    let nanos = 100 + random.below(1_000_000) as u64;
    Path {
        is_trimmed: random.below(2) == 0,
        line_rate: Rate::from_gbps((1 + random.below(800)) as f64),
        base_rtt: Duration::from_nanos(nanos),
        network_rtt: Duration::from_nanos(nanos.max(5000)),
        packet: Bytes(64 + random.below(9000) as u64),
        receiver_rate: Rate::from_gbps((1 + random.below(800)) as f64),
    }
}
