//! What nodes have sent, sorted by where it is going as they send it.

use crate::packet::Arrival;
use crate::units::Time;

/// Numbered piles of arrivals. An engine has one for each node that it runs, and one for each
/// other place that it sends to. By default there is one for everything.
#[derive(Debug)]
pub struct Trays {
    /// By node. Any beyond its end has the first.
    tray_of: Vec<u32>,
    trays: Vec<Tray>,
    /// A bit for each tray that has news.
    has_news: Vec<u64>,
}

#[derive(Debug, Clone)]
#[repr(align(32))]
struct Tray {
    arrivals: Vec<Arrival>,
    /// When the first of its news is due.
    first_due: Time,
}

impl Default for Trays {
    fn default() -> Self {
        Self::new(1, Vec::new())
    }
}

impl Trays {
    /// So many trays, given the number of each node's.
    pub fn new(count: usize, tray_of: Vec<u32>) -> Self {
        let empty = Tray { arrivals: Vec::new(), first_due: Time::NEVER };
        Self { tray_of, trays: vec![empty; count], has_news: vec![0; count.div_ceil(64)] }
    }

    /// Adds `arrival` to its node's tray.
    #[inline(always)]
    pub fn put(&mut self, arrival: Arrival) {
        let number = self.tray_of.get(arrival.node.index()).map_or(0, |&it| it as usize);
        self.has_news[number / 64] |= 1 << (number % 64);
        let tray = &mut self.trays[number];
        tray.first_due = tray.first_due.min(arrival.at);
        tray.arrivals.push(arrival);
    }

    /// Shows `read` each tray that something has been put in since it was last shown: its number,
    /// all that it holds, and when the first of the news is due.
    #[inline]
    pub fn read_news(&mut self, mut read: impl FnMut(usize, &mut Vec<Arrival>, Time)) {
        for (word, bits) in self.has_news.iter_mut().enumerate() {
            while *bits != 0 {
                let number = word * 64 + bits.trailing_zeros() as usize;
                *bits &= *bits - 1;
                let Tray { arrivals, first_due } = &mut self.trays[number];
                read(number, arrivals, std::mem::replace(first_due, Time::NEVER));
            }
        }
    }
}

impl std::ops::Index<usize> for Trays {
    type Output = Vec<Arrival>;

    #[inline]
    fn index(&self, number: usize) -> &Vec<Arrival> {
        &self.trays[number].arrivals
    }
}

impl std::ops::IndexMut<usize> for Trays {
    #[inline]
    fn index_mut(&mut self, number: usize) -> &mut Vec<Arrival> {
        &mut self.trays[number].arrivals
    }
}
