//! The bound on every queue. docs/client-protocol.md lists those that a client can meet.

use std::time::Duration;

const MIB: usize = 1 << 20;

/// The largest payload.
pub const MESSAGE_BYTES: usize = 8 * MIB;
/// The largest datagram: a payload, a key and a few numbers.
pub const DATAGRAM_BYTES: usize = MESSAGE_BYTES + OVERHEAD_BYTES;
/// The longest key.
pub const KEY_BYTES: usize = 64;
/// The longest line of the protocol, with its end.
pub const LINE_BYTES: usize = 1024;
/// The longest token. The rest of a line is for `hello 1@`, a fabric's id, a space and the line's end.
pub const TOKEN_BYTES: usize = LINE_BYTES - 42;
/// How many clients a NIC serves at once.
pub const CLIENTS: usize = 128;

/// What a message weighs beyond its payload, so that a bound in bytes bounds empty ones too.
pub(crate) const OVERHEAD_BYTES: usize = 256;
/// What a stream sends ahead of its receipts. The message that crosses this line still goes.
pub(crate) const WINDOW_BYTES: usize = MIB;
/// What a stream holds unconfirmed. It is less than the outbox, so one dead peer stops no other.
pub(crate) const STREAM_BYTES: usize = 16 * MIB;
/// What all of a host's streams hold unconfirmed.
pub(crate) const OUTBOX_BYTES: usize = 128 * MIB;
/// What a host holds that its clients have not acknowledged.
pub(crate) const INBOX_BYTES: usize = 128 * MIB;
/// What is queued for a backup that is slow. Beyond this it is sent a snapshot instead.
pub(crate) const BACKLOG_BYTES: usize = 128 * MIB;
/// How long data for a backup may go unacknowledged by TCP before the connection is given up.
#[cfg(target_os = "linux")]
pub(crate) const TCP_USER_TIMEOUT: Duration = Duration::from_secs(5);
/// What is read from a client, or fetched for it, ahead of need.
pub(crate) const CLIENT_BUFFER_BYTES: usize = MIB;
/// How many replies a client may leave unread before its requests wait.
pub(crate) const UNREAD_REPLIES: usize = 8192;
/// How long either end waits for the other's greeting.
pub(crate) const HELLO_TIMEOUT: Duration = Duration::from_secs(5);

/// What a message counts for against these bounds.
pub(crate) fn weight(payload: &[u8]) -> usize {
    payload.len() + OVERHEAD_BYTES
}
