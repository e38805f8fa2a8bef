//! Appends operations to one rank's program, each after the one before.

use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::Operation;
use fabric_model::workload::job::{OpKind, Program, Programs, Slot};

use super::slots::{CONTEXT, EXPERT, EXPERT_LOCAL, PIPELINE, TENSOR};

/// A program, as far as it has been built.
pub(super) struct ProgramBuilder<'a> {
    programs: &'a mut Programs,
    program: Program,
    /// What the next computation, or the next collective that blocks computation, waits for.
    pub frontier: Vec<u32>,
}

impl<'a> ProgramBuilder<'a> {
    pub fn new(programs: &'a mut Programs) -> Self {
        Self { programs, program: Program::default(), frontier: Vec::new() }
    }

    /// Adds the program to the job's.
    pub fn finish(self) {
        self.programs.programs.push(self.program);
    }

    pub fn compute(&mut self, name: &str, duration: Duration) {
        let kind = OpKind::Compute { duration, stream: 0 };
        let index = self.program.push(name, kind, self.frontier.drain(..), 0);
        self.frontier.push(index);
    }

    /// Adds a collective that everything after it waits for.
    pub fn blocking(&mut self, name: &str, communicator: Slot, operation: Operation, bytes: f64) {
        let after = std::mem::take(&mut self.frontier);
        self.frontier = vec![self.call(name, communicator, operation, bytes, &after)];
    }

    /// Adds a collective that begins `after` these operations, and returns its index.
    pub fn call(
        &mut self,
        name: &str,
        on: Slot,
        operation: Operation,
        bytes: f64,
        after: &[u32],
    ) -> u32 {
        let kind = OpKind::Collective { communicator: on, operation, bytes: whole(bytes) };
        self.communicate(name, on, kind, after)
    }

    /// Adds an operation `on` a communicator that begins `after` these operations, and returns its index.
    pub fn communicate(&mut self, name: &str, on: Slot, kind: OpKind, after: &[u32]) -> u32 {
        let traffic = self.programs.traffic_named(match on {
            TENSOR => "tensor",
            CONTEXT => "context",
            PIPELINE => "pipeline",
            EXPERT | EXPERT_LOCAL => "expert",
            _ => "data",
        });
        self.program.push(name, kind, after.iter().copied(), traffic)
    }
}

pub(super) fn whole(bytes: f64) -> Bytes {
    Bytes(bytes.round().max(1.0) as u64)
}
