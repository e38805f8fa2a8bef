//! Keeps a node's links up while its event loop is busy.
//!
//! The event loop's clocks are its heartbeats. But a turn can outlast the silence after which neighbours
//! hang up, as when it syncs the event log or copies a long history. They would then dial again, and often
//! cause the same work again. So a thread that does nothing else speaks for the event loop meanwhile, and
//! the fabric waits for the node as for any that is slow. A process that is stopped says nothing.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration as WallTime, Instant};

use fabric_messaging::MAX_WRITE_TIME;

use super::wire::{Channel, Message, Socket};

pub(super) struct Heartbeat(Arc<Mutex<State>>);

struct State {
    /// The connections to the neighbours that have joined.
    channels: Vec<Weak<Channel>>,
    /// When the event loop last spoke, and when it or the thread did.
    turned_at: Instant,
    spoke_at: Instant,
    longest_silence: WallTime,
}

impl Heartbeat {
    /// Starts the thread, which ends when this is dropped.
    pub fn start(period: WallTime) -> io::Result<Self> {
        let now = Instant::now();
        let heartbeat = Self(Arc::new(Mutex::new(State {
            channels: Vec::new(),
            turned_at: now,
            spoke_at: now,
            longest_silence: WallTime::ZERO,
        })));
        let shared = Arc::downgrade(&heartbeat.0);
        std::thread::Builder::new().spawn(move || {
            while let Some(state) = shared.upgrade() {
                Self(state).lock().beat(period);
                std::thread::sleep(period);
            }
        })?;
        Ok(heartbeat)
    }

    /// Speaks on this connection too, for as long as it lasts.
    pub fn add(&self, socket: &Socket) {
        let channels = &mut self.lock().channels;
        channels.retain(|channel| channel.strong_count() > 0);
        channels.push(socket.channel());
    }

    /// The event loop has sent its clock.
    pub fn note_turn(&self) {
        let mut state = self.lock();
        state.note_spoken();
        state.turned_at = state.spoke_at;
    }

    /// The longest time for which the node has said nothing, since the last call.
    pub fn take_longest_silence(&self) -> WallTime {
        let mut state = self.lock();
        std::mem::take(&mut state.longest_silence).max(state.spoke_at.elapsed())
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl State {
    /// An event loop that is stuck, as on a disk that has failed, must not stop the fabric for good.
    fn beat(&mut self, period: WallTime) {
        if (period..MAX_WRITE_TIME).contains(&self.turned_at.elapsed()) {
            for channel in self.channels.iter().filter_map(Weak::upgrade) {
                // The event loop finds a broken connection itself.
                _ = channel.send(&Message::Busy.encode());
            }
            self.note_spoken();
        }
    }

    fn note_spoken(&mut self) {
        let earlier = std::mem::replace(&mut self.spoke_at, Instant::now());
        self.longest_silence = self.longest_silence.max(self.spoke_at - earlier);
    }
}
