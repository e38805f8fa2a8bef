//! The further cores that a worker gives its helpers' spans and other windows, which may take many minutes.

use super::{Attempt, Order, Part, WorkerState};

impl WorkerState {
    /// Gives free cores to the spans that began with fewer than they deserve, oldest helper first. The servers would send a
    /// run's cores to any worker, where they are of no use to those spans.
    pub(super) fn top_up_spans(&mut self) {
        let mut free = if self.is_stopping { 0 } else { self.free_cores() };
        let mut helpers = Vec::from_iter(self.attempts.values_mut().filter(|it| it.has_spans()));
        helpers.sort_by_key(|it| it.began);
        for helper in helpers.into_iter().filter(|it| !it.is_lending()) {
            if let cores @ 1.. = helper.spans_lack.unwrap_or(0).min(free) {
                helper.give(cores);
                free -= cores;
            }
        }
    }

    /// Divides so many idle `cores` among the helpers that have windows of any kind. They stay free for any other work.
    pub(super) fn let_spans_use(&mut self, cores: usize) {
        // The parts of a split run count as having no core.
        let is_split = self.live().any(|(_, it)| matches!(it.part, Part::Leader | Part::Follower));
        let mut cores = if is_split { 0 } else { cores };
        let mut takers = self.attempts.values().filter(|it| it.has_spans()).count();
        for attempt in self.attempts.values_mut() {
            let own = if attempt.has_spans() { cores.div_ceil(takers) } else { 0 };
            takers -= usize::from(attempt.has_spans());
            cores -= own;
            attempt.set_idle_cores(own);
        }
    }

    /// Takes back the idle cores that have got other work.
    pub(super) fn settle_idle_cores(&mut self) {
        let in_use: usize = self.attempts.values().map(|it| it.idle_cores).sum();
        self.let_spans_use(in_use.min(self.free_cores()));
    }
}

impl Attempt {
    fn has_spans(&self) -> bool {
        self.spans_lack.is_some() && self.order() == Some(Order::GoOn)
    }
}
