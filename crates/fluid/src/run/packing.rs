//! A [`State`] as compressed bytes. It is cut into pieces, so that all of a run's threads share the work.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use fabric_forkjoin::Pool;
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::State;
use crate::domain::Domain;

/// The hosts of a job are much alike, so a piece compresses well only if it has many. It should also fit in a core's cache.
/// One more piece has the rest of the state.
const DOMAINS_PER_PIECE: usize = 8;

impl State {
    /// Returns the state as bytes, which do not depend on the number of `threads`.
    pub fn pack(&self, threads: usize) -> Vec<u8> {
        let domains = Vec::from_iter(self.domains.chunks(DOMAINS_PER_PIECE));
        let encode = |encoder: &mut Encoder, piece: usize| match piece.checked_sub(1) {
            None => encoder.encode(self),
            Some(index) => encoder.encode(&domains[index]),
        };
        let pieces = in_parallel(1 + domains.len(), threads, encode);
        let append = |bytes, piece: &Vec<u8>| {
            postcard::to_extend(serde_bytes::Bytes::new(piece), bytes).expect("they are bytes")
        };
        let room = pieces.iter().map(|it| it.len() + 2 * size_of::<usize>()).sum();
        pieces.iter().fold(Vec::with_capacity(room), append)
    }

    /// Reverses [`Self::pack`]. Returns `None` if the `bytes` are damaged.
    pub fn unpack(mut bytes: &[u8], threads: usize) -> Option<Self> {
        let mut pieces = Vec::new();
        while !bytes.is_empty() {
            let (piece, rest) = postcard::take_from_bytes::<&[u8]>(bytes).ok()?;
            pieces.push(piece);
            bytes = rest;
        }
        let (rest, domains) = pieces.split_first()?;
        let mut state: Self = Decoder::default().decode(rest)?;
        let decode = |decoder: &mut Decoder, it: usize| decoder.decode::<Vec<Domain>>(domains[it]);
        for piece in in_parallel(domains.len(), threads, decode) {
            state.domains.extend(piece?);
        }
        Some(state)
    }
}

/// What one thread keeps from piece to piece. Fresh memory for each would cost as much as filling it.
#[derive(Default)]
struct Encoder {
    plain: Vec<u8>,
    compressed: Vec<u8>,
    context: zstd::zstd_safe::CCtx<'static>,
}

impl Encoder {
    fn encode(&mut self, value: &impl Serialize) -> Vec<u8> {
        let Self { plain, compressed, context } = self;
        plain.clear();
        postcard::serialize_with_flavor(value, Appending(plain)).expect("a state is plain data");
        compressed.clear();
        compressed.reserve(zstd::zstd_safe::compress_bound(plain.len()));
        context.compress(compressed, plain, 1).expect("it has room for the worst case");
        compressed.clone()
    }
}

/// Appends to a list. Most fields are one byte long, and `postcard`'s own lists call `memcpy` for each.
struct Appending<'a>(&'a mut Vec<u8>);

impl Flavor for Appending<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// The counterpart of an [`Encoder`].
#[derive(Default)]
struct Decoder {
    plain: Vec<u8>,
    context: zstd::zstd_safe::DCtx<'static>,
}

impl Decoder {
    fn decode<T: DeserializeOwned>(&mut self, bytes: &[u8]) -> Option<T> {
        let size = zstd::zstd_safe::get_frame_content_size(bytes).ok()??;
        self.plain.clear();
        self.plain.try_reserve(size.try_into().ok()?).ok()?;
        self.context.decompress(&mut self.plain, bytes).ok()?;
        postcard::from_bytes(&self.plain).ok()
    }
}

/// Does the `work` for each number below `count`. Each of the `threads` has an `S` of its own for that.
fn in_parallel<S: Default, T: Send>(
    count: usize,
    threads: usize,
    work: impl Fn(&mut S, usize) -> T + Sync,
) -> Vec<T> {
    let (results, next) =
        (Vec::from_iter((0..count).map(|_| Mutex::new(None))), AtomicUsize::new(0));
    let job = |_| {
        let mut own = S::default();
        let indices = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for index in indices.take_while(|&it| it < count) {
            *results[index].lock().expect("one thread uses it") = Some(work(&mut own, index));
        }
    };
    Pool::new(threads).run_each(threads, 0..threads.min(count), &job);
    results.into_iter().filter_map(|it| it.into_inner().expect("no task has panicked")).collect()
}
