//! Decides at which of a rank's NICs each of its `cpu`s and its receives are simulated.
//!
//! Each NIC is a host of its own, and a dependency between two hosts takes the out-of-band delay. So
//! whatever works with one NIC is kept at that NIC's host.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::syntax::{Block, Kind};

/// The NICs of one rank's `cpu`s and receives. Whatever is not listed is at NIC 0.
#[derive(Default)]
pub(super) struct Nics {
    by_cpu: FxHashMap<u32, u32>,
    /// By the sender's rank and the tag.
    by_message: FxHashMap<(u32, u64), u32>,
}

impl Nics {
    pub fn of(block: &Block) -> Self {
        if block.operations.iter().all(|operation| operation.nic == 0) {
            return Self::default();
        }
        Self { by_cpu: by_cpu(block), by_message: by_message(block).unwrap_or_default() }
    }

    pub fn of_cpu(&self, cpu: u32) -> u32 {
        self.by_cpu.get(&cpu).copied().unwrap_or(0)
    }

    /// Returns where messages from this `sender` with this `tag` are matched with receives.
    pub fn of_message(&self, sender: Option<u32>, tag: Option<u64>) -> u32 {
        sender.zip(tag).and_then(|key| self.by_message.get(&key)).copied().unwrap_or(0)
    }
}

/// A `cpu` is at the NIC of its first send or receive. One that only computes is at the NIC of the
/// nearest `cpu` that requirements link it to.
fn by_cpu(block: &Block) -> FxHashMap<u32, u32> {
    let (mut nics, mut waiting) = (FxHashMap::default(), VecDeque::new());
    for operation in block.operations.iter().filter(|it| !matches!(it.kind, Kind::Calc(_))) {
        nics.entry(operation.cpu).or_insert_with(|| {
            waiting.push_back(operation.cpu);
            operation.nic
        });
    }
    let labelled = block.operations.iter().filter_map(|it| Some((it.label?.text, it.cpu)));
    let cpus = FxHashMap::from_iter(labelled);
    let mut linked = FxHashMap::<u32, Vec<u32>>::default();
    for requirement in &block.requirements {
        let ends = [requirement.waiter, requirement.awaited].map(|label| cpus.get(label.text));
        if let [Some(&waiter), Some(&awaited)] = ends {
            linked.entry(waiter).or_default().push(awaited);
            linked.entry(awaited).or_default().push(waiter);
        }
    }
    while let Some(cpu) = waiting.pop_front() {
        let nic = nics[&cpu];
        for other in linked.remove(&cpu).unwrap_or_default() {
            nics.entry(other).or_insert_with(|| {
                waiting.push_back(other);
                nic
            });
        }
    }
    nics
}

/// Messages are matched at the NIC of the first receive that fits them. Returns `None` if a receive
/// fits any sender or any tag, because all of the rank's messages must then be matched in one place.
fn by_message(block: &Block) -> Option<FxHashMap<(u32, u64), u32>> {
    let mut nics = FxHashMap::default();
    for operation in &block.operations {
        if let Kind::Recv { from, tag } = operation.kind {
            let sender = from.text.parse().ok()?;
            nics.entry((sender, tag?)).or_insert(operation.nic);
        }
    }
    Some(nics)
}
