//! What one band has heard from other threads.
//!
//! Another core's clock and mail are slow to read, and reading a clock slows its owner too. So a
//! band that waits watches one clock, and reads the rest only when it is about to run.

use std::ops::RangeInclusive;

use fabric_model::packet::Arrival;
use fabric_model::units::{Duration, Time};

use super::post::Post;
use crate::lookahead::Source;

pub(super) struct Hearing {
    speakers: Vec<Speaker>,
    /// All mail that is due before this has been collected.
    limit: Time,
    least_window: Duration,
    /// The speaker that it last waited for.
    slowest: usize,
}

struct Speaker {
    source: Source,
    /// All that it sends to arrive before this is in its ring, or has been collected.
    posted: Time,
    collected: Time,
}

impl Hearing {
    /// For a band that hears from these `sources` on other threads.
    pub fn new(sources: &[Source]) -> Self {
        let speaker = |&source| Speaker { source, posted: Time::ZERO, collected: Time::ZERO };
        let speakers: Vec<_> = sources.iter().map(speaker).collect();
        let shortest = speakers.iter().map(|it| it.source.lookahead).min();
        Self {
            limit: if speakers.is_empty() { Time::NEVER } else { Time::ZERO },
            least_window: shortest.unwrap_or(Duration::from_picos(1)),
            speakers,
            slowest: 0,
        }
    }

    pub fn shortest_lookahead(&self) -> Option<Duration> {
        (!self.speakers.is_empty()).then_some(self.least_window)
    }

    pub fn limit(&self) -> Time {
        self.limit
    }

    /// A band that ran whenever it could would take ever smaller steps. It can always wait for one
    /// of this length, since whichever band is furthest behind can take one.
    pub fn least_window(&self) -> Duration {
        self.least_window
    }

    /// Returns how far other threads let the band run, and hands `accept` the mail until then. It
    /// looks no further than is `wanted`, and does not bother with less. No clock is before `from`.
    pub fn listen(
        &mut self,
        post: &mut Post,
        from: Time,
        wanted: RangeInclusive<Time>,
        mut accept: impl FnMut(Arrival),
    ) -> Time {
        let (least, most) = wanted.into_inner();
        if self.limit >= most || self.speakers[self.slowest].read(post, from, least) < least {
            return self.limit;
        }
        let horizons = self.speakers.iter_mut().map(|speaker| speaker.read(post, from, most));
        let (end, slowest) = horizons.zip(0..).min().expect("it hears from somebody");
        self.slowest = slowest;
        if end < least {
            return self.limit;
        }
        // Looking at every ring before emptying any has the loads under way together.
        let is_owed = |speaker: &Speaker| speaker.collected < end;
        self.speakers.iter().filter(|it| is_owed(it)).for_each(|it| post.warm(it.source.part));
        for speaker in self.speakers.iter_mut().filter(|it| is_owed(it)) {
            speaker.collected = speaker.posted;
            post.collect(speaker.source.part, &mut accept);
        }
        self.limit = end;
        end
    }
}

impl Speaker {
    /// How far it has posted. Its clock is read only if that is not known to be `enough`.
    fn read(&mut self, post: &Post, from: Time, enough: Time) -> Time {
        if self.posted < enough {
            let Source { part, band, .. } = self.source;
            self.posted = self.source.horizon(post.clock(part, band).max(from));
        }
        self.posted
    }
}

#[cfg(test)]
mod tests {
    use fabric_model::ids::{NodeId, PortId};
    use fabric_scenario::{Request, Scenario};

    use super::*;
    use crate::lookahead::{band_of, sources};
    use crate::partition::Partition;

    const SWITCH: NodeId = NodeId(2);

    /// A switch that hears from two hosts, each in a part of its own.
    struct Star {
        hearing: Hearing,
        posts: Vec<Post>,
        host_band: usize,
        /// A little over the microsecond of a cable.
        crossing: Duration,
    }

    impl Star {
        fn new() -> Self {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, "topology = { kind = 'star', hosts = 2 }").unwrap();
            let (scenario, schemes) = (Some(file.path().into()), vec!["pfc-only".into()]);
            let request = Request { scenario, schemes, allows_no_load: true, ..Request::default() };
            let fabric = Scenario::load(&request).unwrap().build("pfc-only", 1).unwrap().fabric;
            let partition = Partition::exactly(&fabric.topology, 3);
            let sources = sources(&fabric, &partition, [SWITCH].into_iter());
            Self {
                hearing: Hearing::new(&sources[band_of(SWITCH, &fabric)]),
                posts: Post::between(&fabric.topology, &partition),
                host_band: band_of(NodeId(0), &fabric),
                crossing: fabric.lookahead(fabric.topology.ports(SWITCH)[0].cable),
            }
        }

        fn send(&mut self, host: usize, at: Time) {
            let arrival = Arrival::blank(at, SWITCH, PortId(host as u16));
            self.posts[host].send(SWITCH.index(), &mut vec![arrival]);
        }

        fn announce(&self, clocks: [Time; 2]) {
            self.posts.iter().zip(clocks).for_each(|(it, at)| it.announce(self.host_band, at));
        }

        /// How far the switch may run, and when the mail that it was handed is due.
        fn listen(&mut self, from: Time, wanted: RangeInclusive<Time>) -> (Time, Vec<Time>) {
            let (post, mut mail) = (&mut self.posts[SWITCH.index()], Vec::new());
            (self.hearing.listen(post, from, wanted, |arrival| mail.push(arrival.at)), mail)
        }
    }

    fn us(micros: u64) -> Time {
        Time::ZERO + Duration::from_micros(micros)
    }

    #[test]
    fn a_band_runs_one_crossing_past_its_slowest_neighbour_and_has_the_mail_of_all() {
        let mut star = Star::new();
        star.send(0, us(3));
        star.send(1, us(4));
        star.announce([us(9), us(5)]);

        let heard = star.listen(us(0), us(1)..=us(100));
        assert_eq!(heard, (us(5) + star.crossing, vec![us(3), us(4)]));
    }

    #[test]
    fn it_waits_rather_than_take_a_short_step_and_its_mail_waits_too() {
        let mut star = Star::new();
        star.send(0, us(3));
        star.announce([us(9), us(5)]);
        assert_eq!(star.listen(us(0), us(8)..=us(100)), (us(0), vec![]));

        star.announce([us(9), us(7)]);
        assert_eq!(star.listen(us(0), us(8)..=us(100)), (us(7) + star.crossing, vec![us(3)]));
    }

    #[test]
    fn mail_that_a_fast_neighbour_sends_later_is_fetched_before_it_is_due() {
        let mut star = Star::new();
        star.announce([us(9), us(5)]);
        star.listen(us(0), us(1)..=us(100));

        star.send(0, us(11));
        star.announce([us(12), us(20)]);
        assert_eq!(star.listen(us(0), us(7)..=us(100)), (us(12) + star.crossing, vec![us(11)]));
    }

    #[test]
    fn after_idle_time_it_need_not_wait_for_the_others_to_say_that_they_have_skipped_it() {
        let mut star = Star::new();
        let least = us(500) + star.hearing.least_window();
        assert_eq!(star.listen(us(500), least..=us(600)), (us(500) + star.crossing, vec![]));
    }
}
