//! The callers on one port who have yet to show the token. Each holds a descriptor and some memory,
//! so there is room for only so many.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::process::{Resource, getrlimit};

#[derive(Clone)]
pub(crate) struct Strangers(Arc<Mutex<Room>>);

struct Room {
    size: usize,
    /// In the order in which they came.
    present: BTreeMap<u64, (IpAddr, HangUp)>,
    arrivals: u64,
}

type HangUp = Box<dyn FnOnce() + Send>;

/// A caller's place among them. It is dropped when the caller leaves, or turns out to be a friend.
pub(crate) struct Place(Strangers, u64);

impl Strangers {
    /// With room for `most`, or fewer if that would take much of what this process may open.
    pub fn up_to(most: usize) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let room = Room { size: most.min(files / 4), present: BTreeMap::new(), arrivals: 0 };
        Self(Arc::new(Mutex::new(room)))
    }

    /// A newcomer always gets in, since it may be a friend. If that makes one too many, it is the
    /// oldest from the address that has the most, so a flood pushes out only its own.
    pub fn admit(&self, from: IpAddr, hang_up: impl FnOnce() + Send + 'static) -> Place {
        let room = &mut *self.room();
        room.arrivals += 1;
        room.present.insert(room.arrivals, (from, Box::new(hang_up)));
        if room.present.len() > room.size {
            let mut crowds = HashMap::<_, usize>::new();
            room.present.values().for_each(|(from, _)| *crowds.entry(*from).or_default() += 1);
            let first = room.present.iter().min_by_key(|(_, (from, _))| Reverse(crowds[from]));
            let first = *first.expect("the newcomer is there").0;
            room.present.remove(&first).into_iter().for_each(|(_, hang_up)| hang_up());
        }
        Place(self.clone(), room.arrivals)
    }

    fn room(&self) -> MutexGuard<'_, Room> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.room().present.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_address_pushes_out_only_its_own_oldest() {
        let (strangers, (hung_up, told)) = (Strangers::up_to(3), std::sync::mpsc::channel());
        let call = |host: u8, name: &'static str| {
            let hung_up = hung_up.clone();
            strangers.admit([192, 0, 2, host].into(), move || hung_up.send(name).unwrap())
        };
        let _slow = call(1, "slow");
        drop(call(1, "quick"));

        let _flood = ["first", "second", "third", "fourth"].map(|name| call(9, name));

        assert_eq!(Vec::from_iter(told.try_iter()), ["first", "second"]);
    }
}
