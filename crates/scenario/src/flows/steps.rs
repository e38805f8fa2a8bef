//! The steps that imports make, and the check that each of them can be done.

use fabric_model::ids::NodeId;
use fabric_model::units::Duration;
use fabric_model::workload::{Action, Dependency, Flow, MatchKey, Step, StepId};
use rustc_hash::FxHashMap;

use super::matching::first_without_a_token;
use crate::error::Error;
use crate::source::Location;
use crate::token::Token;

#[derive(Default)]
pub(super) struct Steps {
    steps: Vec<Step>,
    locations: Vec<Location>,
    names: u32,
}

impl Steps {
    /// A number for a mailbox or a processor, which no other has.
    pub fn new_name(&mut self) -> u32 {
        self.names += 1;
        self.names
    }

    /// Adds a step for what is written at `origin`, and returns the dependency that it is done.
    pub fn add(
        &mut self,
        origin: Token,
        host: NodeId,
        after: impl IntoIterator<Item = Dependency>,
        action: Action,
    ) -> Dependency {
        let after = after.into_iter().collect();
        self.steps.push(Step { host, after, delay: Duration::ZERO, action });
        self.locations.push(origin.location());
        Dependency::Done(StepId(self.steps.len() as u32 - 1))
    }

    /// The step for which [`Self::add`] returned `done`.
    pub fn edit(&mut self, done: Dependency) -> &mut Step {
        let Dependency::Done(id) = done else {
            unreachable!("{done:?} is not a step's dependency")
        };
        &mut self.steps[id.0 as usize]
    }

    /// Refuses steps that could not be done however the `flows` were timed. Those of a stored run may lack a send.
    pub fn finish(mut self, flows: &[Flow], is_stored: bool) -> Result<Vec<Step>, Error> {
        let mut total = Duration::ZERO;
        for (step, location) in self.steps.iter_mut().zip(&self.locations) {
            step.after.sort_unstable();
            step.after.dedup();
            total += step.delay;
            if total > Duration::MAX_INPUT {
                let problem = "by here, the computing of all ranks adds up to over 11 days";
                return Err(Error::new(problem, "`calc` is in nanoseconds").at(location));
            }
        }
        if !is_stored && let Some(position) = first_without_a_token(&self.steps) {
            let remedy = "add a send with its source and tag, or remove it";
            let error = Error::new("no send is left to match this receive", remedy);
            return Err(error.at(&self.locations[position]));
        }
        if let Some(position) = first_stuck(&self.steps, flows) {
            let problem = "this can never happen, because of a cycle in what it waits for";
            return Err(Error::new(problem, "break the cycle").at(&self.locations[position]));
        }
        Ok(self.steps)
    }
}

/// What steps and flows wait for, if a token could be taken any number of times.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Event {
    Dependency(Dependency),
    Letter(NodeId, MatchKey),
}

/// The wishes that `step` can grant.
fn tokens(step: &Step) -> Vec<Event> {
    let Action::Put(token) = step.action else { return Vec::new() };
    let mut patterns = token.patterns().to_vec();
    patterns.dedup();
    patterns.into_iter().map(|pattern| Event::Letter(step.host, pattern)).collect()
}

/// The first step that is never done in a rehearsal. Letters are not used up in it, since which
/// taker gets one can depend on timing.
fn first_stuck(steps: &[Step], flows: &[Flow]) -> Option<usize> {
    if steps.is_empty() {
        return None;
    }
    // Positions run through the steps and then the flows.
    let dependencies =
        steps.iter().map(|step| &step.after).chain(flows.iter().map(|flow| &flow.after));
    let (mut waiting, mut missing) = (FxHashMap::<_, Vec<_>>::default(), Vec::new());
    for (position, dependencies) in dependencies.enumerate() {
        let token = steps.get(position).and_then(|step| match step.action {
            Action::Take(wish) => Some(Event::Letter(step.host, wish)),
            _ => None,
        });
        for event in dependencies.iter().copied().map(Event::Dependency).chain(token) {
            waiting.entry(event).or_default().push(position);
        }
        missing.push(dependencies.len() + usize::from(token.is_some()));
    }

    let mut ready: Vec<_> = (0..missing.len()).filter(|&position| missing[position] == 0).collect();
    while let Some(position) = ready.pop() {
        let events = if let Some(step) = steps.get(position) {
            [tokens(step), vec![Event::Dependency(Dependency::Done(StepId(position as u32)))]]
                .concat()
        } else {
            let id = flows[position - steps.len()].message.id;
            vec![
                Event::Dependency(Dependency::Delivered(id)),
                Event::Dependency(Dependency::Acked(id)),
            ]
        };
        for waiter in events.iter().filter_map(|event| waiting.remove(event)).flatten() {
            missing[waiter] -= 1;
            ready.extend((missing[waiter] == 0).then_some(waiter));
        }
    }
    missing[..steps.len()].iter().position(|&count| count > 0)
}
