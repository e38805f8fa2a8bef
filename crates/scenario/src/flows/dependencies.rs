//! Checks that every listed flow can start: its id is its own, and what it waits for can finish.

use fabric_model::units::Duration;
use fabric_model::workload::{Dependency, Flow, FlowList};

use crate::error::Error;
use crate::source::Location;

#[derive(Clone, Copy)]
enum Visit {
    NotYet,
    OnPath,
    /// The earliest that it could start, if messages took no time.
    Done(Duration),
}

/// `location_of` finds the line of the flow at a position.
pub(super) fn check(
    flows: &FlowList,
    location_of: impl Fn(usize) -> Location,
) -> Result<(), Error> {
    if let Some(position) = flows.first_duplicate() {
        let id = flows[position].message.id;
        let first = location_of(flows.position(id).expect("a flow has it"));
        let problem = format!("duplicate id {id}, first used at {first}");
        return Err(Error::new(problem, "give each flow its own id").at(&location_of(position)));
    }

    // Depth first, on a stack of our own: a chain can be millions long. Each entry is a flow, how
    // many of its `after` are done, and the latest start among those.
    let mut visits = vec![Visit::NotYet; flows.len()];
    let mut path = Vec::new();
    for root in 0..flows.len() {
        if matches!(visits[root], Visit::NotYet) {
            path.push((root, 0, Duration::ZERO));
        }
        while let Some((position, done, latest)) = path.last_mut() {
            let (position, flow) = (*position, &flows[*position]);
            let refuse =
                |problem, remedy| Err(Error::new(problem, remedy).at(&location_of(position)));
            visits[position] = Visit::OnPath;
            // A flow that waits for a step waits for nothing else, and is checked with the steps.
            let Some(Dependency::Delivered(id)) = flow.after.get(*done) else {
                let start = *latest + flow.delay;
                if start > Duration::MAX_INPUT {
                    let problem =
                        format!("with the delays before it, this flow starts after {start}");
                    return refuse(problem, "keep the run within about 11 days");
                }
                visits[position] = Visit::Done(start);
                path.pop();
                continue;
            };
            let Some(awaited) = flows.position(*id) else {
                return refuse(
                    format!("`after` names unknown id {id}"),
                    "add that flow, or remove the id",
                );
            };
            match visits[awaited] {
                Visit::Done(start) => (*done, *latest) = (*done + 1, start.max(*latest)),
                Visit::NotYet => path.push((awaited, 0, Duration::ZERO)),
                Visit::OnPath => {
                    let cycle = path.iter().map(|entry| entry.0).skip_while(|&at| at != awaited);
                    let problem = describe_cycle(flows, &cycle.collect::<Vec<_>>());
                    return refuse(problem, "remove one of these ids from `after`");
                }
            }
        }
    }
    Ok(())
}

fn describe_cycle(flows: &[Flow], cycle: &[usize]) -> String {
    const SHOWN_AT_EACH_END: usize = 5;
    let ids = cycle.iter().chain(cycle.first()).map(|&position| flows[position].message.id);
    let mut ids: Vec<_> = ids.map(|id| id.to_string()).collect();
    if cycle.len() > 2 * SHOWN_AT_EACH_END {
        let hidden = SHOWN_AT_EACH_END..ids.len() - SHOWN_AT_EACH_END;
        ids.splice(hidden.clone(), [format!("({} more)", hidden.len())]);
    }
    format!("dependency cycle, each waiting for the next: {}", ids.join(" -> "))
}
