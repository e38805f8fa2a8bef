//! A limit on the connections to one port that have not yet authenticated. Each of them holds a
//! file descriptor and some memory, so without a limit anyone could exhaust both.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::process::{Resource, getrlimit};

#[derive(Clone)]
pub(crate) struct UnauthenticatedConnections(Arc<Mutex<Table>>);

struct Table {
    capacity: usize,
    /// The means to close each connection, by its source address and oldest first.
    connections: BTreeMap<IpAddr, BTreeMap<u64, Close>>,
    count: usize,
    last_id: u64,
}

type Close = Box<dyn FnOnce() + Send>;

/// One connection's entry in the table. Drop it when the connection closes or authenticates.
pub(crate) struct ConnectionSlot(UnauthenticatedConnections, IpAddr, u64);

impl UnauthenticatedConnections {
    /// Allows `limit` connections, or a quarter of the process's limit on open files if that is
    /// less.
    pub fn with_limit(limit: usize) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let table = Table {
            capacity: limit.min(files / 4),
            connections: BTreeMap::new(),
            count: 0,
            last_id: 0,
        };
        Self(Arc::new(Mutex::new(table)))
    }

    /// Registers a new connection. It is always admitted, because it may have the token. If that
    /// exceeds the limit, the oldest connection from the address that has the most is closed, so a
    /// flood evicts only its own connections.
    pub fn admit(&self, from: IpAddr, close: impl FnOnce() + Send + 'static) -> ConnectionSlot {
        let table = &mut *self.table();
        table.last_id += 1;
        table.count += 1;
        table.connections.entry(from).or_default().insert(table.last_id, Box::new(close));
        if table.count > table.capacity {
            let oldest = table.connections.iter().filter_map(|(&address, connections)| {
                Some((Reverse(connections.len()), *connections.first_key_value()?.0, address))
            });
            let (_, id, address) = oldest.min().expect("the newcomer is there");
            table.remove(address, id).into_iter().for_each(|close| close());
        }
        ConnectionSlot(self.clone(), from, table.last_id)
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl Table {
    fn remove(&mut self, from: IpAddr, id: u64) -> Option<Close> {
        let connections = self.connections.get_mut(&from)?;
        let close = connections.remove(&id)?;
        if connections.is_empty() {
            self.connections.remove(&from);
        }
        self.count -= 1;
        Some(close)
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.0.table().remove(self.1, self.2);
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
