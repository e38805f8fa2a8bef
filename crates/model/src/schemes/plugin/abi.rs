//! The structures of `examples/plugins/fabric_bench.h`, as they lie in a law's memory. Every field
//! is a little-endian word of 8 bytes.

use crate::schemes::{CcEvent, EcnDefaults, Needs, Path, SendLimits};
use crate::settings::AckEvery;
use crate::units::{Bytes, Duration, Rate, Time};

const WORD: usize = 8;
const MAX_HOPS: usize = 16;
/// The size of `fb_qp`.
pub(super) const QP_BYTES: usize = 10 * WORD;
/// The offset of the hops in `fb_ack`.
const HOPS_AT: usize = 10 * WORD;
const HOP_BYTES: usize = 4 * WORD;
/// The size of `fb_ack`, which is the largest argument.
pub(super) const ARGUMENT_BYTES: usize = HOPS_AT + MAX_HOPS * HOP_BYTES;

const MIN_RATE: Rate = Rate::from_bps(1000.0);
/// A timer that sets itself again for much less would keep a run from ending.
const MIN_TIMER_PERIOD: Duration = Duration::from_nanos(100);

/// The fields of `fb_qp` that a law sets.
#[derive(Debug, Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Decision {
    pub limits: SendLimits,
    pub wants_rtt: bool,
}

#[inline(always)]
fn write<const N: usize>(memory: &mut [u8], words: [u64; N]) {
    memory[..N * WORD].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
}

#[inline(always)]
fn read<const N: usize>(memory: &[u8]) -> [u64; N] {
    let (words, _) = memory[..N * WORD].as_chunks();
    std::array::from_fn(|index| u64::from_le_bytes(words[index]))
}

impl Decision {
    /// Writes an `fb_qp`.
    #[inline]
    pub fn write(&self, memory: &mut [u8], path: &Path, now: Time) {
        let words = [
            self.limits.rate.as_bps().to_bits(),
            self.limits.window.to_bits(),
            self.limits.next_tick.elapsed().as_picos(),
            self.wants_rtt.into(),
            now.elapsed().as_picos(),
            path.line_rate.as_bps().to_bits(),
            path.base_rtt.as_picos(),
            path.network_rtt.as_picos(),
            path.packet.0,
            path.is_trimmed.into(),
        ];
        write(memory, words);
    }

    /// Reads an `fb_qp`.
    #[inline]
    pub fn read(memory: &[u8]) -> Self {
        let [rate, window, timer, wants_rtt] = read(memory);
        let limits = SendLimits {
            window: f64::from_bits(window),
            next_tick: Time::ZERO + Duration::from_picos(timer),
            ..SendLimits::paced(Rate::from_bps(f64::from_bits(rate)))
        };
        Self { limits, wants_rtt: wants_rtt != 0 }
    }

    /// Says what is wrong with a law's answer to `event`, or to the start of a QP if that is `None`.
    #[inline]
    pub fn check(&self, path: &Path, now: Time, event: Option<CcEvent<'_>>) -> Result<(), String> {
        let SendLimits { rate, window, next_tick, .. } = self.limits;
        if !(MIN_RATE..=path.line_rate).contains(&rate) && rate != path.line_rate {
            let (rate, line_rate) = (rate.as_bps(), path.line_rate);
            return Err(format!(
                "set the rate to {rate:?} bit/s, which is not between {MIN_RATE} and the line rate of {line_rate}"
            ));
        }
        if window.is_nan() || window <= 0.0 {
            return Err(format!("set the window to {window:?} bytes, which is not above 0"));
        }
        match event {
            None if next_tick != Time::NEVER => {
                Err("set the timer, which only the handler of an event can do".to_owned())
            }
            Some(CcEvent::Tick) if next_tick < now + MIN_TIMER_PERIOD => {
                Err(format!("set the timer to less than {MIN_TIMER_PERIOD} after `qp->now`"))
            }
            _ if next_tick < now => Err("set the timer to a time before `qp->now`".to_owned()),
            _ => Ok(()),
        }
    }
}

/// Writes the `fb_ack` or the `fb_trim` of an event that has one.
#[inline]
pub(super) fn write_argument(memory: &mut [u8], event: CcEvent<'_>) {
    match event {
        CcEvent::Ack(ack) => {
            let hops = ack.telemetry.map_or(&[][..], |it| it.hops());
            let hops = &hops[..hops.len().min(MAX_HOPS)];
            let words = [
                ack.acked.0,
                ack.newly_acked.0,
                ack.sent.0,
                ack.in_flight.0,
                ack.rtt.as_picos(),
                ack.coalesced.into(),
                ack.is_marked.into(),
                ack.hops.into(),
                ack.telemetry.map_or(0, |it| it.path.into()),
                hops.len() as u64,
            ];
            write(memory, words);
            for (hop, slot) in hops.iter().zip(memory[HOPS_AT..].chunks_mut(HOP_BYTES)) {
                let at = hop.at.elapsed().as_picos();
                write(slot, [at, hop.sent.0, hop.queued.0, hop.rate.as_bps().to_bits()]);
            }
        }
        CcEvent::Trim(trim) => {
            let words = [
                trim.bytes.0,
                trim.in_flight.0,
                trim.rtt.as_picos(),
                trim.is_last_hop.into(),
                trim.is_marked.into(),
                trim.is_first_in_round_trip.into(),
            ];
            write(memory, words);
        }
        _ => {}
    }
}

/// Reads an `fb_needs`, or says what is wrong with it.
pub(super) fn read_needs(memory: &[u8]) -> Result<Needs, String> {
    const MAX_THRESHOLD: u64 = 1 << 40;
    let [min, max, probability, cnps, cnp_interval, ack_every, telemetry] = read(memory);
    let (probability, cnp_interval) =
        (f64::from_bits(probability), Duration::from_picos(cnp_interval));
    let checks = [
        ((0.0..=1.0).contains(&probability), "an `ecn_pmax` that is not between 0 and 1"),
        (min <= max, "an `ecn_kmin` above its `ecn_kmax`"),
        (max <= MAX_THRESHOLD, "an `ecn_kmax` above 1 TiB"),
        (cnps == 0 || probability > 0.0, "CNPs without ECN marks"),
        (cnp_interval <= Duration::from_millis(1000), "a `cnp_interval` above a second"),
        (ack_every <= 256, "an `ack_every` above 256"),
    ];
    if let Some((_, wish)) = checks.iter().find(|(holds, _)| !holds) {
        return Err(format!("asked for {wish}"));
    }
    let marking = EcnDefaults { min: Bytes(min), max: Bytes(max), probability };
    Ok(Needs {
        marking: (probability > 0.0).then_some(marking),
        cnp_interval: (cnps != 0).then_some(cnp_interval),
        ack_every: (ack_every > 1).then_some(AckEvery::Packets(ack_every as u16)),
        telemetry: telemetry != 0,
        ..Needs::default()
    })
}
