//! One time for each host of a domain. They are searched in rows of eight without a branch, since which host comes next cannot be predicted.

use std::hint::select_unpredictable;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::clock::{NEVER, Picos};

const ROW: usize = 8;

/// The places that no host has hold [`NEVER`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Times {
    first_row: [Picos; ROW],
    other_rows: Box<[[Picos; ROW]]>,
}

impl Times {
    pub fn new(times: impl ExactSizeIterator<Item = Picos>) -> Self {
        let other_rows = vec![[NEVER; ROW]; times.len().saturating_sub(1) / ROW].into();
        let mut all = Self { first_row: [NEVER; ROW], other_rows };
        times.enumerate().for_each(|(index, time)| all[index] = time);
        all
    }

    /// Returns the least time, and the first index that has it.
    #[inline(always)]
    pub fn least(&self) -> (Picos, usize) {
        let lesser = |a: (Picos, usize), b: (Picos, usize)| {
            (a.0.min(b.0), select_unpredictable(b.0 < a.0, b.1, a.1))
        };
        let of_row = |row: &[Picos; ROW]| {
            let of_two = |first: usize| lesser((row[first], first), (row[first + 1], first + 1));
            lesser(lesser(of_two(0), of_two(2)), lesser(of_two(4), of_two(6)))
        };
        let mut least = of_row(&self.first_row);
        for (number, row) in self.other_rows.iter().enumerate() {
            let (time, index) = of_row(row);
            least = lesser(least, (time, (number + 1) * ROW + index));
        }
        least
    }

    /// Calls `act` with each index whose time is before `until`, in order.
    #[inline(always)]
    pub fn for_each_before(&self, until: Picos, mut act: impl FnMut(usize)) {
        let (mut row, mut others, mut first) = (&self.first_row, self.other_rows.iter(), 0);
        loop {
            let mut set = row.iter().rev().fold(0_u32, |set, &it| set * 2 + u32::from(it < until));
            while set != 0 {
                act(first + set.trailing_zeros() as usize);
                set &= set - 1;
            }
            let Some(next) = others.next() else { return };
            (row, first) = (next, first + ROW);
        }
    }
}

impl Index<usize> for Times {
    type Output = Picos;

    #[inline(always)]
    fn index(&self, index: usize) -> &Picos {
        self.first_row.get(index).unwrap_or_else(|| &self.other_rows.as_flattened()[index - ROW])
    }
}

impl IndexMut<usize> for Times {
    #[inline(always)]
    fn index_mut(&mut self, index: usize) -> &mut Picos {
        let others = &mut self.other_rows;
        self.first_row.get_mut(index).unwrap_or_else(|| &mut others.as_flattened_mut()[index - ROW])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_searches_agree_with_plain_ones_for_any_number_of_hosts() {
        for hosts in 1..=73 {
            let plain = Vec::from_iter((0..hosts).map(|it| (it * 7 + hosts) % 19));
            let (times, mut early) = (Times::new(plain.iter().copied()), Vec::new());
            assert_eq!(Some(times.least()), plain.iter().copied().zip(0..).min());
            times.for_each_before(9, |index| early.push(index));
            assert_eq!(early, Vec::from_iter((0..plain.len()).filter(|&it| plain[it] < 9)));
        }
    }
}
