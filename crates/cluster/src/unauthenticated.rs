//! The callers on one port who have yet to show the token. Each holds a descriptor and some memory,
//! so there is room for only so many.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::process::{Resource, getrlimit};

#[derive(Clone)]
pub(crate) struct UnauthenticatedConnections(Arc<Mutex<Table>>);

struct Table {
    capacity: usize,
    /// In the order in which they came.
    connections: BTreeMap<u64, (IpAddr, Close)>,
    last_id: u64,
}

type Close = Box<dyn FnOnce() + Send>;

/// A caller's place among them. It is dropped when the caller leaves, or turns out to be a friend.
pub(crate) struct ConnectionSlot(UnauthenticatedConnections, u64);

impl UnauthenticatedConnections {
    /// With room for `limit`, or fewer if that would take much of what this process may open.
    pub fn with_limit(limit: usize) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let table =
            Table { capacity: limit.min(files / 4), connections: BTreeMap::new(), last_id: 0 };
        Self(Arc::new(Mutex::new(table)))
    }

    /// A newcomer always gets in, since it may be a friend. If that makes one too many, it is the
    /// oldest from the address that has the most, so a flood pushes out only its own.
    pub fn admit(&self, from: IpAddr, close: impl FnOnce() + Send + 'static) -> ConnectionSlot {
        let table = &mut *self.table();
        table.last_id += 1;
        table.connections.insert(table.last_id, (from, Box::new(close)));
        if table.connections.len() > table.capacity {
            let mut count_by_address = HashMap::<_, usize>::new();
            table
                .connections
                .values()
                .for_each(|(from, _)| *count_by_address.entry(*from).or_default() += 1);
            let first = table
                .connections
                .iter()
                .min_by_key(|(_, (from, _))| Reverse(count_by_address[from]));
            let first = *first.expect("the newcomer is there").0;
            table.connections.remove(&first).into_iter().for_each(|(_, close)| close());
        }
        ConnectionSlot(self.clone(), table.last_id)
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.0.table().connections.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_address_pushes_out_only_its_own_oldest() {
        let (unauthenticated, (closed, told)) =
            (UnauthenticatedConnections::with_limit(3), std::sync::mpsc::channel());
        let call = |host: u8, name: &'static str| {
            let closed = closed.clone();
            unauthenticated.admit([192, 0, 2, host].into(), move || closed.send(name).unwrap())
        };
        let _slow = call(1, "slow");
        drop(call(1, "quick"));

        let _flood = ["first", "second", "third", "fourth"].map(|name| call(9, name));

        assert_eq!(Vec::from_iter(told.try_iter()), ["first", "second"]);
    }
}
