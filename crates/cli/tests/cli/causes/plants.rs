//! Draws a scenario, and a copy of it in which one cause has been planted.

use std::fmt::Write;

use fabric_explain::Cause;
use fabric_measure::Metric;
use fastrand::Rng;

use super::plan::{FIRST_AGGREGATION, FIRST_LEAF, Plan, RECEIVER, Shape, Work, pick};

/// Two scenarios that differ by one cause, and a metric that it should harm.
pub struct Pair {
    pub without: Plan,
    pub with: Plan,
    pub metric: Metric,
}

impl Pair {
    pub fn draw(cause: Cause, rng: &mut Rng) -> Self {
        let mut without = Plan::draw(cause, rng);
        without.add_distractors(cause, rng);
        let mut pair = Self { metric: without.metric(rng), with: without.clone(), without };
        match cause {
            Cause::LineRate => pair.plant_line_rate(rng),
            Cause::Latency => pair.plant_latency(rng),
            Cause::Straggler => pair.with.late_ns = pair.with.duration_ns() * rng.u64(4..40),
            Cause::SlowReceiver => pair.plant_slow_receiver(rng),
            Cause::PathCollisions => pair.without.balance = "spray",
            Cause::OtherTraffic => pair.plant_other_traffic(rng),
            Cause::Pauses => pair.plant_pauses(rng),
            Cause::CongestionControl => pair.plant_poor_scheme(rng),
            Cause::Fault => pair.plant_fault(rng),
            Cause::EarlyTimeouts => pair.plant_early_timeouts(rng),
            Cause::Unknown
            | Cause::Compute
            | Cause::LateStart
            | Cause::Headroom
            | Cause::OddSwitch
            | Cause::Reordering => {
                unreachable!("the campaign does not plant {cause}")
            }
        }
        if pair.with.work == Work::Permutation && cause == Cause::Straggler {
            pair.metric = Metric::LastDelivery;
        }
        pair
    }

    fn plant_line_rate(&mut self, rng: &mut Rng) {
        let factor = rng.u32(6..16) as f64;
        if self.with.shape == Shape::TwoTiers && rng.bool() {
            let gbps = self.with.gbps / factor / 2.0;
            _ = writeln!(self.with.tables, "[topology.leaf_spine]\nrate = '{gbps}Gbps'");
        } else {
            self.without.gbps *= factor;
            self.without.delay_ns = 100;
            self.with.delay_ns = 100;
        }
    }

    fn plant_latency(&mut self, rng: &mut Rng) {
        let bytes = rng.u64(4_000..60_000);
        for plan in [&mut self.with, &mut self.without] {
            plan.bytes = bytes;
            plan.delay_ns = 100;
        }
        self.with.delay_ns = rng.u64(5_000..40_000);
    }

    /// Cables so long that a round trip takes several timeouts.
    fn plant_early_timeouts(&mut self, rng: &mut Rng) {
        let delay_ns = rng.u64(5_000..20_000);
        (self.with.delay_ns, self.without.delay_ns) = (delay_ns, delay_ns);
        self.with.rto_ns = delay_ns * rng.u64(1..3);
    }

    fn plant_slow_receiver(&mut self, rng: &mut Rng) {
        let gbps = self.with.gbps / rng.u32(4..16) as f64;
        _ = writeln!(
            self.with.tables,
            "[[nic.slow_receivers]]\nhosts = '{RECEIVER}'\nrate = '{gbps}Gbps'"
        );
        if rng.u32(..4) == 0 {
            self.metric =
                pick(rng, &[Metric::PausedShare, Metric::LongestPause, Metric::PauseFrames]);
        }
    }

    /// Long messages of another load, to the same receiver or from the same sender.
    fn plant_other_traffic(&mut self, rng: &mut Rng) {
        let plan = &mut self.with;
        let fan_in = if plan.work == Work::Reads { 16 } else { 1 };
        let is_outbound = plan.work != Work::Reads && rng.bool();
        for number in 0..rng.u32(4..8) * fan_in.min(4) {
            let other = 4 + number % 4 + 8 * (number / 4 % 4);
            let (src, dst) = if is_outbound { (RECEIVER, other) } else { (other, RECEIVER) };
            _ = writeln!(plan.flows, ",{src},{dst},{},0,,other", plan.bytes);
        }
    }

    /// An incast between hosts that the load does not use, whose pauses reach the links that it does.
    fn plant_pauses(&mut self, rng: &mut Rng) {
        let plan = &mut self.with;
        if rng.bool() {
            for sender in (8..32).filter(|host| host % 8 >= 4) {
                _ = writeln!(plan.flows, ",{sender},4,{},0,,other", plan.bytes * 2);
            }
        } else {
            for sender in [12, 20, 28, 29] {
                _ = writeln!(plan.flows, ",{sender},4,{},0,,other", plan.bytes);
            }
            _ = writeln!(
                plan.tables,
                "[[nic.slow_receivers]]\nhosts = '4'\nrate = '{}Gbps'",
                plan.gbps / 8.0
            );
        }
    }

    fn plant_poor_scheme(&mut self, rng: &mut Rng) {
        let share = rng.u32(10..30) as f64 / 100.0;
        let (scheme, setting) = match rng.u32(..4) {
            0 => ("hpcc", format!("[scheme.hpcc]\ntarget_utilisation = {share}\n")),
            1 => ("credit", format!("[scheme.credit]\nlink_share = {share}\n")),
            2 if self.with.work == Work::Reads => {
                self.without.scheme = "credit";
                self.with.scheme = pick(rng, &["pfc-only", "dcqcn", "timely"]);
                self.metric =
                    pick(rng, &[Metric::PeakQueue, Metric::PeakBuffer, Metric::PausedShare]);
                return;
            }
            _ => ("powertcp", format!("[scheme.powertcp]\ntarget_power = {share}\n")),
        };
        self.without.scheme = scheme;
        self.with.scheme = scheme;
        self.with.tables += &setting;
    }

    fn plant_fault(&mut self, rng: &mut Rng) {
        let plan = &mut self.with;
        let (at_ns, for_ns) =
            (rng.u64(1..plan.duration_ns() / 2), plan.duration_ns() * rng.u64(4..20));
        if rng.u32(..8) == 0 {
            plan.tables += "[topology.host_leaf]\nloss = 0.01\n";
            plan.shape = Shape::TwoTiers;
            self.without.shape = Shape::TwoTiers;
            return;
        }
        let mut add = |kind: &str, place: String, ends: bool| {
            let lasts = if ends { format!("for = '{for_ns}ns'") } else { String::new() };
            _ = writeln!(
                plan.tables,
                "[[faults]]\nkind = '{kind}'\n{place}\nat = '{at_ns}ns'\n{lasts}"
            );
        };
        match rng.u32(..6) {
            0 if plan.shape == Shape::TwoTiers => {
                for uplink in 1..plan.uplinks {
                    add(
                        "link_down",
                        format!("a = {FIRST_LEAF}\nb = {}", FIRST_AGGREGATION + uplink),
                        false,
                    );
                }
            }
            0 | 1 => add("link_down", format!("a = {RECEIVER}\nb = {FIRST_LEAF}"), true),
            2 => add("crash", format!("a = {RECEIVER}"), false),
            3 => add(pick(rng, &["freeze", "crash"]), format!("a = {FIRST_LEAF}"), true),
            _ => add(
                pick(rng, &["freeze", "pause_storm", "isolate", "crash"]),
                format!("a = {RECEIVER}"),
                true,
            ),
        }
        if rng.u32(..5) == 0 {
            self.metric = pick(rng, &[Metric::Drops, Metric::Undelivered, Metric::LongestPause]);
        }
    }
}
