//! What one band has heard from other threads.
//!
//! Another core's clock and mail are slow to read, and reading a clock slows its owner too. So a
//! band that waits watches one clock, and reads the rest only when it is about to run.

use std::ops::RangeInclusive;

use fabric_model::packet::Arrival;
use fabric_model::units::{Duration, Time};

use super::channels::Channels;
use crate::lookahead::InputChannel;

pub(super) struct InputClocks {
    remotes: Vec<RemoteInput>,
    /// All mail that is due before this has been collected.
    safe_time: Time,
    min_window: Duration,
    /// The speaker that it last waited for.
    slowest: usize,
}

struct RemoteInput {
    input: InputChannel,
    /// All that it sends to arrive before this is in its ring, or has been collected.
    published: Time,
    collected: Time,
}

impl InputClocks {
    /// For a band that hears from these `sources` on other threads.
    pub fn new(inputs: &[InputChannel]) -> Self {
        let remote = |&input| RemoteInput { input, published: Time::ZERO, collected: Time::ZERO };
        let remotes: Vec<_> = inputs.iter().map(remote).collect();
        let shortest = remotes.iter().map(|it| it.input.lookahead).min();
        Self {
            safe_time: if remotes.is_empty() { Time::NEVER } else { Time::ZERO },
            min_window: shortest.unwrap_or(Duration::from_picos(1)),
            remotes,
            slowest: 0,
        }
    }

    pub fn shortest_lookahead(&self) -> Option<Duration> {
        (!self.remotes.is_empty()).then_some(self.min_window)
    }

    pub fn safe_time(&self) -> Time {
        self.safe_time
    }

    /// A band that ran whenever it could would take ever smaller steps. It can always wait for one
    /// of this length, since whichever band is furthest behind can take one.
    pub fn min_window(&self) -> Duration {
        self.min_window
    }

    /// Returns how far other threads let the band run, and hands `accept` the mail until then. It
    /// looks no further than is `wanted`, and does not bother with less. No clock is before `from`.
    pub fn poll(
        &mut self,
        channels: &mut Channels,
        from: Time,
        wanted: RangeInclusive<Time>,
        mut accept: impl FnMut(Arrival),
    ) -> Time {
        let (earliest, latest) = wanted.into_inner();
        if self.safe_time >= latest
            || self.remotes[self.slowest].read(channels, from, earliest) < earliest
        {
            return self.safe_time;
        }
        let safe_times = self.remotes.iter_mut().map(|remote| remote.read(channels, from, latest));
        let (end, slowest) = safe_times.zip(0..).min().expect("it hears from somebody");
        self.slowest = slowest;
        if end < earliest {
            return self.safe_time;
        }
        // Looking at every ring before emptying any has the loads under way together.
        let is_behind = |remote: &RemoteInput| remote.collected < end;
        self.remotes
            .iter()
            .filter(|it| is_behind(it))
            .for_each(|it| channels.prefetch(it.input.partition));
        for remote in self.remotes.iter_mut().filter(|it| is_behind(it)) {
            remote.collected = remote.published;
            channels.collect(remote.input.partition, &mut accept);
        }
        self.safe_time = end;
        end
    }
}

impl RemoteInput {
    /// How far it has posted. Its clock is read only if that is not known to be `enough`.
    fn read(&mut self, channels: &Channels, from: Time, enough: Time) -> Time {
        if self.published < enough {
            let InputChannel { partition, lp, .. } = self.input;
            self.published = self.input.safe_time(channels.clock(partition, lp).max(from));
        }
        self.published
    }
}

#[cfg(test)]
mod tests {
    use fabric_model::ids::{NodeId, PortId};
    use fabric_scenario::{Request, Scenario};

    use super::*;
    use crate::lookahead::{inputs, lp_of};
    use crate::partitioning::Partitioning;

    const SWITCH: NodeId = NodeId(2);

    /// A switch that hears from two hosts, each in a part of its own.
    struct Star {
        input_clocks: InputClocks,
        all_channels: Vec<Channels>,
        host_lp: usize,
        /// A little over the microsecond of a cable.
        lookahead: Duration,
    }

    impl Star {
        fn new() -> Self {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, "topology = { kind = 'star', hosts = 2 }").unwrap();
            let (scenario, schemes) = (Some(file.path().into()), vec!["pfc-only".into()]);
            let request = Request { scenario, schemes, allows_no_load: true, ..Request::default() };
            let fabric = Scenario::load(&request).unwrap().build("pfc-only", 1).unwrap().fabric;
            let partitioning = Partitioning::exactly(&fabric.topology, 3);
            let inputs = inputs(&fabric, &partitioning, [SWITCH].into_iter());
            Self {
                input_clocks: InputClocks::new(&inputs[lp_of(SWITCH, &fabric)]),
                all_channels: Channels::between(&fabric.topology, &partitioning),
                host_lp: lp_of(NodeId(0), &fabric),
                lookahead: fabric.lookahead(fabric.topology.ports(SWITCH)[0].cable),
            }
        }

        fn send(&mut self, host: usize, at: Time) {
            let arrival = Arrival::blank(at, SWITCH, PortId(host as u16));
            self.all_channels[host].send(SWITCH.index(), &mut vec![arrival]);
        }

        fn publish_clock(&self, clocks: [Time; 2]) {
            self.all_channels
                .iter()
                .zip(clocks)
                .for_each(|(it, at)| it.publish_clock(self.host_lp, at));
        }

        /// How far the switch may run, and when the mail that it was handed is due.
        fn poll(&mut self, from: Time, wanted: RangeInclusive<Time>) -> (Time, Vec<Time>) {
            let (channels, mut arrivals) = (&mut self.all_channels[SWITCH.index()], Vec::new());
            (
                self.input_clocks.poll(channels, from, wanted, |arrival| arrivals.push(arrival.at)),
                arrivals,
            )
        }
    }

    fn us(micros: u64) -> Time {
        Time::ZERO + Duration::from_micros(micros)
    }

    #[test]
    fn an_lp_runs_one_lookahead_past_its_slowest_neighbour_and_has_the_arrivals_of_all() {
        let mut star = Star::new();
        star.send(0, us(3));
        star.send(1, us(4));
        star.publish_clock([us(9), us(5)]);

        let polled = star.poll(us(0), us(1)..=us(100));
        assert_eq!(polled, (us(5) + star.lookahead, vec![us(3), us(4)]));
    }

    #[test]
    fn an_lp_waits_rather_than_run_a_short_window_and_its_arrivals_wait_too() {
        let mut star = Star::new();
        star.send(0, us(3));
        star.publish_clock([us(9), us(5)]);
        assert_eq!(star.poll(us(0), us(8)..=us(100)), (us(0), vec![]));

        star.publish_clock([us(9), us(7)]);
        assert_eq!(star.poll(us(0), us(8)..=us(100)), (us(7) + star.lookahead, vec![us(3)]));
    }

    #[test]
    fn an_arrival_that_a_fast_neighbour_sends_later_is_fetched_before_it_is_due() {
        let mut star = Star::new();
        star.publish_clock([us(9), us(5)]);
        star.poll(us(0), us(1)..=us(100));

        star.send(0, us(11));
        star.publish_clock([us(12), us(20)]);
        assert_eq!(star.poll(us(0), us(7)..=us(100)), (us(12) + star.lookahead, vec![us(11)]));
    }

    #[test]
    fn after_idle_time_an_lp_need_not_wait_for_the_others_to_say_that_they_have_skipped_it() {
        let mut star = Star::new();
        let earliest = us(500) + star.input_clocks.min_window();
        assert_eq!(star.poll(us(500), earliest..=us(600)), (us(500) + star.lookahead, vec![]));
    }
}
