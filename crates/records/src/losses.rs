//! A run's dropped and trimmed packets, whether they have rows of their own or only totals.

use crate::loaded::ReadTable;
use crate::{DropCause, DropRow, Error, LongTable, LossTotalRow, Records, Row, Run, TrimRow};

/// A table of which a condensed run keeps only the first rows. Those alone would give wrong counts, so it is read
/// only through [`Records::for_each_drop`] and [`Records::for_each_trim`], which add the totals of the rest.
#[derive(Debug)]
pub struct CappedTable<R> {
    rows: LongTable<R>,
    capped_from_ns: Option<u64>,
}

impl<R: Row> ReadTable for CappedTable<R> {
    fn load(run: &Run, max_bytes: usize) -> Result<Self, Error> {
        let condensed = run.summary.condensed.as_ref();
        let capped_from_ns = condensed.and_then(|it| it.thinned_from_ns.get(R::TABLE)).copied();
        Ok(Self { rows: LongTable::load(run, max_bytes)?, capped_from_ns })
    }

    fn read_through(&self) -> Result<(), Error> {
        self.rows.read_through()
    }
}

/// How much of a run a pass over its losses has seen.
#[derive(Clone, Copy, Debug, Default)]
#[must_use = "a condensed run of an earlier version has no record of its later losses"]
pub struct Coverage {
    missing_from_ns: Option<u64>,
}

impl Coverage {
    /// Whether it has seen every loss.
    pub fn is_whole(self) -> bool {
        self.missing_from_ns.is_none()
    }

    /// Whether it has seen every loss up to and at this time.
    pub fn reaches(self, at_ns: u64) -> bool {
        self.missing_from_ns.is_none_or(|from_ns| at_ns < from_ns)
    }
}

impl Records {
    /// Goes through the dropped packets, in no promised order. One that has its own row comes as a total of one.
    pub fn for_each_drop(
        &self,
        mut visit: impl FnMut(&LossTotalRow, DropCause),
    ) -> Result<Coverage, Error> {
        self.drops.rows.for_each(|row| visit(&row.into(), row.cause))?;
        self.loss_totals.for_each(|total| {
            if let Some(cause) = total.cause {
                visit(total, cause);
            }
        })?;
        Ok(self.coverage(&self.drops))
    }

    /// Goes through the trimmed packets, in no promised order.
    pub fn for_each_trim(&self, mut visit: impl FnMut(&LossTotalRow)) -> Result<Coverage, Error> {
        self.trims.rows.for_each(|row| visit(&row.into()))?;
        self.loss_totals.for_each(|total| {
            if total.cause.is_none() {
                visit(total);
            }
        })?;
        Ok(self.coverage(&self.trims))
    }

    fn coverage<R>(&self, table: &CappedTable<R>) -> Coverage {
        Coverage { missing_from_ns: table.capped_from_ns.filter(|_| self.loss_totals.is_empty()) }
    }
}

impl From<&DropRow> for LossTotalRow {
    fn from(&DropRow { at_ns, node, port, priority, src, dst, cause }: &DropRow) -> Self {
        let cause = Some(cause);
        Self { from_ns: at_ns, until_ns: at_ns, node, port, priority, src, dst, cause, packets: 1 }
    }
}

impl From<&TrimRow> for LossTotalRow {
    fn from(row: &TrimRow) -> Self {
        let TrimRow { from_ns, until_ns, node, port, priority, src, dst, packets } = *row;
        let packets = packets.into();
        Self { from_ns, until_ns, node, port, priority, src, dst, cause: None, packets }
    }
}
