//! Lets neighbours that meet go on exchanging outcomes from where they were, whatever their disks have lost.
//!
//! A node lists its outcomes in the order of its event log, so the list outlasts a restart. It is cut into
//! blocks, and a *bookmark* names the end of a block by a hash of all that comes before it. A node sends a
//! neighbour each bookmark behind the outcomes that it covers, and the neighbour logs it behind those. So an
//! old disk at the neighbour has only old bookmarks, and one at the node itself makes later ones match nothing.

use std::iter;

use serde::{Deserialize, Serialize};

/// How many outcomes make a block. So many fit in one message between neighbours, with room to spare.
pub(crate) const BLOCK: usize = 4096;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    /// How many blocks come before it.
    pub blocks: usize,
    pub hash: u64,
}

/// Returns the hash of `more`, following what has the hash `earlier`.
pub(crate) fn hash(earlier: u64, more: &impl Serialize) -> u64 {
    let bytes = postcard::to_stdvec(&(earlier, more)).expect("it is plain data");
    u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("it has 32"))
}

/// The bookmarks that a neighbour has sent, in order.
#[derive(Default)]
pub(crate) struct Bookmarks(Vec<Bookmark>);

impl Bookmarks {
    /// Any that are as far on are from a list that the neighbour has lost.
    pub fn add(&mut self, bookmark: Bookmark) {
        self.0.truncate(self.0.partition_point(|it| it.blocks < bookmark.blocks));
        self.0.push(bookmark);
    }

    /// The latest, and earlier ones at doubling distances. So a neighbour with an old disk sends again at
    /// most about as much as it has lost.
    pub fn to_offer(&self) -> Vec<Bookmark> {
        let distances = iter::successors(Some(1_usize), |distance| distance.checked_mul(2));
        distances.map_while(|distance| Some(self.0[self.0.len().checked_sub(distance)?])).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_bookmarks_are_offered_and_none_from_a_list_that_was_lost() {
        let mut bookmarks = Bookmarks::default();
        (1..=100).for_each(|blocks| bookmarks.add(Bookmark { blocks, hash: 0 }));
        bookmarks.add(Bookmark { blocks: 20, hash: 1 });
        let offered = Vec::from_iter(bookmarks.to_offer().iter().map(|it| (it.blocks, it.hash)));
        assert_eq!(offered, [(20, 1), (19, 0), (17, 0), (13, 0), (5, 0)]);
    }
}
