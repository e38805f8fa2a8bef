//! Selective acknowledgements: how an ACK reports the packets that wait beyond a gap.
//!
//! An ACK names the packet that caused it, if that has to wait. If ACKs are coalesced, it also names the
//! others that have arrived out of order since the last one. Sprayed packets are often out of order, so the
//! usual report needs no extension: a few packets, each a whole number of full packets beyond the gap.

use crate::packet::Packet;
use crate::units::Bytes;

impl Packet {
    /// Makes this ACK report the packet at the offset `own`, which caused it, and the `others`. A full packet
    /// takes `span` bytes of the stream.
    #[inline(always)]
    pub(crate) fn report_early(&mut self, own: Option<Bytes>, others: &[Bytes], span: Bytes) {
        let offset = self.offset;
        let distance_of = |at: Bytes| {
            let (bytes, span) = (u32::try_from(at.0 - offset.0).ok()?, span.0 as u32);
            u16::try_from(bytes / span).ok().filter(|_| bytes % span == 0)
        };
        let mut fill = || {
            let (first, rest) = self.early.split_first_mut()?;
            *first = own.map_or(Some(0), distance_of)?;
            for (place, &at) in rest.get_mut(..others.len())?.iter_mut().zip(others) {
                *place = distance_of(at)?;
            }
            Some(())
        };
        if fill().is_none() {
            self.report_early_in_extension(own, others);
        }
    }

    #[cold]
    fn report_early_in_extension(&mut self, own: Option<Bytes>, others: &[Bytes]) {
        self.early.fill(0);
        let ext = self.ext.get_or_insert_default();
        ext.early = own;
        ext.also_early = others.to_vec();
    }

    /// Returns the offset of the packet that caused this ACK, if that waits beyond a gap.
    pub(crate) fn own_early(&self, span: Bytes) -> Option<Bytes> {
        self.offset_at(self.early[0], span).or(self.ext.as_ref().and_then(|ext| ext.early))
    }

    /// Calls `visit` with the offset of each packet that this ACK reports selectively.
    #[inline(always)]
    pub(crate) fn for_each_early(&self, span: Bytes, mut visit: impl FnMut(Bytes)) {
        if self.early != [0; 4] {
            self.early.iter().filter_map(|&it| self.offset_at(it, span)).for_each(&mut visit);
        }
        if let Some(ext) = &self.ext {
            std::hint::cold_path();
            ext.early.iter().chain(&ext.also_early).copied().for_each(visit);
        }
    }

    #[inline(always)]
    fn offset_at(&self, distance: u16, span: Bytes) -> Option<Bytes> {
        (distance > 0).then(|| Bytes(self.offset.0.wrapping_add(u64::from(distance) * span.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node_tests::harness::{SPAN, packet};
    use crate::packet::Kind;

    #[test]
    fn any_report_is_read_as_it_was_written_and_a_usual_one_needs_no_extension() {
        let at = |packets: u64| SPAN * (packets + 7);
        for (own, others, is_usual) in [
            (None, vec![], true),
            (Some(at(1)), vec![], true),
            (None, vec![at(2)], true),
            (Some(at(65_535)), vec![at(3), at(1), at(2)], true),
            (Some(at(65_536)), vec![], false),
            (Some(at(1)), vec![at(2), at(1 << 40)], false),
            (Some(at(1)), vec![at(2) + Bytes(1)], false),
            (None, vec![at(1), at(2), at(3), at(4)], false),
        ] {
            let mut ack = packet(Kind::Ack, (1, 0), 7);
            ack.report_early(own, &others, SPAN);
            let mut read = Vec::new();
            ack.for_each_early(SPAN, |offset| read.push(offset));
            assert_eq!(read, Vec::from_iter(own.into_iter().chain(others)));
            assert_eq!((ack.own_early(SPAN), ack.ext.is_none()), (own, is_usual));
        }
    }
}
