//! The priorities that a run uses, and how they share a link.

use fabric_model::Experiment;
use fabric_model::ids::{Priority, PrioritySet};
use fabric_model::workload::Load;

/// One priority that the run uses. Queues are kept only for those, and are indexed by class.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Class {
    pub priority: Priority,
    pub is_lossless: bool,
    pub is_trimmed: bool,
    is_strict: bool,
    weight: f64,
}

/// A figure for each class.
pub(crate) type ByClass = [f64; Priority::COUNT];

/// Returns the classes of a run, by ascending priority.
pub(crate) fn of(experiment: &Experiment) -> Vec<Class> {
    let settings = &experiment.fabric.settings;
    let mut used = PrioritySet::default();
    let of_flows = experiment.flows.iter().map(|flow| flow.message.priority);
    let of_data = experiment.fabric.loads.iter().flat_map(Load::priorities).chain(of_flows);
    for priority in of_data.chain(settings.nccl.ib_fifo_priority) {
        used.insert(priority);
    }
    let class = |priority: Priority| Class {
        priority,
        is_lossless: settings.priorities.lossless.contains(priority),
        is_trimmed: settings.trims(priority),
        is_strict: settings.priorities.strict.contains(priority),
        weight: settings.priorities.weights[priority.index()].into(),
    };
    used.iter().map(class).collect()
}

/// Cuts the `demands` of the `classes` down to what each gets of a link's `capacity`.
pub(crate) fn share(classes: &[Class], mut capacity: f64, demands: &mut ByClass) {
    if classes.len() == 1 {
        demands[0] = demands[0].min(capacity);
        return;
    }
    let mut weights = ByClass::default();
    for (index, class) in classes.iter().enumerate().rev() {
        if class.is_strict {
            demands[index] = demands[index].min(capacity);
            capacity -= demands[index];
        } else if demands[index] > 0.0 {
            weights[index] = class.weight;
        }
    }
    loop {
        let level = capacity / weights.iter().sum::<f64>();
        let mut open = (0..classes.len()).filter(|&it| weights[it] > 0.0);
        let Some(sated) = open.clone().find(|&it| demands[it] <= level * weights[it]) else {
            for index in &mut open {
                demands[index] = level * weights[index];
            }
            return;
        };
        capacity -= demands[sated];
        weights[sated] = 0.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_strict_class_goes_first_and_the_others_share_the_rest_by_weight() {
        let class = |is_strict, weight| Class {
            priority: Priority::ROCE,
            is_lossless: true,
            is_trimmed: false,
            is_strict,
            weight,
        };
        let classes = [class(false, 1.0), class(false, 3.0), class(false, 4.0), class(true, 1.0)];
        let mut demands = [99.0, 99.0, 10.0, 50.0, 0.0, 0.0, 0.0, 0.0];
        share(&classes, 100.0, &mut demands);
        assert_eq!(demands[..4], [10.0, 30.0, 10.0, 50.0]);
    }
}
