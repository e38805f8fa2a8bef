//! What the leaders of sampled runs have said of their windows. It does no I/O.

use std::time::{Duration, Instant};

use crate::api::OfferWindows;
use crate::clock;

/// A leader repeats its offer every 2 s, so one that is older shows that it has stopped.
const LIFETIME: Duration = Duration::from_secs(8);

/// A sampled run's latest offer, less the cores that this server has sent it since.
pub(super) struct Offer {
    pub left: OfferWindows,
    /// Since when its windows have always wanted cores.
    pub since: Instant,
    /// When this server last sent it some. Runs take turns by this.
    pub served: Option<Instant>,
    heard: Instant,
    was_empty: bool,
}

impl Offer {
    pub fn after(earlier: Option<Self>, offer: OfferWindows) -> Self {
        let (heard, served) = (clock::now(), earlier.as_ref().and_then(|it| it.served));
        let since = earlier.filter(|it| !it.was_empty).map_or(heard, |it| it.since);
        Self { was_empty: offer.cores == 0, left: offer, since, served, heard }
    }

    #[cfg(test)]
    pub fn of(attempt: crate::AttemptId, cores: usize) -> Self {
        let keys = crate::config::KeyPair { certificate: String::new(), key: String::new() };
        let invitation = crate::api::Invitation { address: ([127, 0, 0, 1], 1).into(), keys };
        Self::after(
            None,
            OfferWindows { attempt, invitation, cores, helping: 0, is_awaited: false },
        )
    }

    pub fn is_fresh(&self) -> bool {
        clock::since(self.heard) < LIFETIME
    }

    /// Sends it a worker of so many `threads`, and returns how many of them it could use.
    pub fn serve(&mut self, threads: usize) -> usize {
        let threads = self.left.cores.min(threads.max(1));
        self.left.cores -= threads;
        self.left.helping = self.left.helping.saturating_add(threads);
        self.served = Some(clock::now());
        threads
    }
}
