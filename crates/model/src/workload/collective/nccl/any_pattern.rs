//! The pattern of any schedule. It chooses the algorithm in each call, so making one costs nothing.

use super::Schedule;
use super::direct::Direct;
use super::pattern::{Connection, ConnectionId, Pattern, Stage};
use super::ring::Ring;
use super::tree::Tree;
use crate::workload::collective::{Algorithm, Call, Communicator};

#[derive(Clone, Copy)]
pub(super) struct AnyPattern<'a> {
    pub communicator: &'a Communicator,
    pub call: &'a Call,
    pub schedule: &'a Schedule,
}

/// Implements each of these methods by calling that of the schedule's algorithm.
macro_rules! delegate {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        #[inline(always)]
        fn $name(&self, $($argument: $type),*) -> $result {
            let Self { communicator, call, schedule } = *self;
            match schedule.algorithm {
                Algorithm::Direct => Direct { communicator, call, schedule }.$name($($argument),*),
                Algorithm::Tree => Tree { communicator, call, schedule }.$name($($argument),*),
                _ => Ring { communicator, call, schedule }.$name($($argument),*),
            }
        }
    )*};
}

impl Pattern for AnyPattern<'_> {
    delegate! {
        fn connections_per_rank() -> u32;
        fn max_slices() -> u64;
        fn connection(id: ConnectionId) -> Option<Connection>;
        fn thread_groups_of(id: ConnectionId, is_inbound: bool) -> [u32; 2];
        fn thread_groups() -> u32;
        fn stage(rank: usize, thread_group: u32, index: u32) -> Option<Stage>;
        fn chain() -> Vec<(ConnectionId, u32)>;
    }
}
