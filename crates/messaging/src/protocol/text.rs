//! Requests and replies as lines of words. Anything else is an error of kind `InvalidData`.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::str::FromStr;

use bytes::Bytes;

use super::{Incoming, Outcome, Outgoing, Reply, Request, State};
use crate::limits::{KEY_BYTES, LINE_BYTES, MESSAGE_BYTES, TOKEN_BYTES};

const STATES: [(&str, State); 4] = [
    ("unknown", State::Unknown),
    ("pending", State::Pending),
    ("delivered", State::Ended(Outcome::Delivered)),
    ("failed", State::Ended(Outcome::Failed)),
];

/// Says what is wrong with a key, if anything.
pub fn check_key(key: &str) -> io::Result<()> {
    if (1..=KEY_BYTES).contains(&key.len()) && key.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Ok(());
    }
    Err(garbage(format!("a key is 1 to {KEY_BYTES} printable ASCII characters, without spaces")))
}

/// Returns `token` as a `hello` carries it, which is without the white space at its end, or says why no
/// `hello` can carry it.
pub fn token_as_carried(token: &str) -> io::Result<&str> {
    let token = token.trim_ascii_end();
    if (1..=TOKEN_BYTES).contains(&token.len()) && !token.contains('\n') {
        return Ok(token);
    }
    Err(garbage(format!(
        "a token must not be empty, and must be one line of at most {TOKEN_BYTES} bytes"
    )))
}

impl Request {
    pub(crate) fn read(from: &mut impl BufRead) -> io::Result<Self> {
        let line = read_line(from)?;
        let mut words = Words(&line);
        let request = match words.next() {
            "send" => Self::Send(Outgoing {
                key: words.key()?,
                dst: words.number()?,
                priority: words.number()?,
                payload: words.payload(from)?,
            }),
            "status" => Self::Status { key: words.key()? },
            "recv" if words.0.is_empty() => Self::Receive { after: None },
            "recv" => Self::Receive { after: Some(words.number()?) },
            "ack" => Self::Acknowledge { position: words.number()? },
            _ => return Err(garbage("expected send, status, recv or ack")),
        };
        words.end().map(|()| request)
    }

    pub(crate) fn write(&self, to: &mut impl Write) -> io::Result<()> {
        match self {
            Self::Send(Outgoing { key, dst, priority, payload }) => {
                check_key(key)?;
                check_length(payload.len())?;
                writeln!(to, "send {key} {dst} {priority} {}", payload.len())
            }
            Self::Status { key } => check_key(key).and_then(|()| writeln!(to, "status {key}")),
            Self::Receive { after: None } => writeln!(to, "recv"),
            Self::Receive { after: Some(after) } => writeln!(to, "recv {after}"),
            Self::Acknowledge { position } => writeln!(to, "ack {position}"),
        }?;
        to.write_all(self.payload())
    }
}

impl Reply {
    pub(crate) fn read(from: &mut impl BufRead) -> io::Result<Self> {
        // A NIC may write any number of blank lines, to learn whether its client is still there.
        while from.fill_buf()?.starts_with(b"\n") {
            from.consume(1);
        }
        let line = read_line(from)?;
        let mut words = Words(&line);
        let reply = match words.next() {
            "accepted" => Self::Accepted { key: words.key()?, sequence: words.number()? },
            "refused" => Self::Refused { key: words.key()?, reason: words.rest() },
            "status" => Self::Status { key: words.key()?, state: state_named(words.next())? },
            "receiving" => Self::Receiving { after: words.number()? },
            "message" => Self::Message(Incoming {
                position: words.number()?,
                src: words.number()?,
                priority: words.number()?,
                sequence: words.number()?,
                key: words.key()?,
                checksum: u32::from_str_radix(words.next(), 16).map_err(garbage)?,
                payload: words.payload(from)?,
            }),
            "acked" => Self::Acknowledged { position: words.number()? },
            "error" => Self::Error(words.rest()),
            other => {
                let Ok(State::Ended(outcome)) = state_named(other) else {
                    return Err(garbage("that is not a NIC's port for clients"));
                };
                Self::Ended { key: words.key()?, sequence: words.number()?, outcome }
            }
        };
        words.end().map(|()| reply)
    }

    pub(crate) fn write(&self, to: &mut impl Write) -> io::Result<()> {
        match self {
            Self::Accepted { key, sequence } => writeln!(to, "accepted {key} {sequence}"),
            Self::Ended { key, sequence, outcome } => writeln!(to, "{outcome} {key} {sequence}"),
            Self::Refused { key, reason } => writeln!(to, "refused {key} {reason}"),
            Self::Status { key, state } => {
                let (name, _) =
                    STATES.iter().find(|(_, each)| each == state).expect("all are named");
                writeln!(to, "status {key} {name}")
            }
            Self::Receiving { after } => writeln!(to, "receiving {after}"),
            Self::Message(Incoming {
                position,
                src,
                priority,
                sequence,
                key,
                checksum,
                payload,
            }) => {
                write!(to, "message {position} {src} {priority} {sequence} {key} ")?;
                writeln!(to, "{checksum:08x} {}", payload.len())
            }
            Self::Acknowledged { position } => writeln!(to, "acked {position}"),
            Self::Error(reason) => writeln!(to, "error {reason}"),
        }?;
        to.write_all(self.payload())
    }
}

pub(super) fn garbage(problem: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, problem.to_string())
}

fn state_named(name: &str) -> io::Result<State> {
    let found = STATES.iter().find(|(each, _)| *each == name);
    found.map(|&(_, state)| state).ok_or_else(|| garbage("expected a message's state"))
}

fn check_length(length: usize) -> io::Result<()> {
    if length > MESSAGE_BYTES {
        return Err(garbage(format!("a payload is at most {MESSAGE_BYTES} bytes")));
    }
    Ok(())
}

/// The next line that is not blank, so that someone typing may end a payload with a new line.
pub(super) fn read_line(from: &mut impl BufRead) -> io::Result<String> {
    let (mut from, mut line) = (from.take(LINE_BYTES as u64), Vec::new());
    while line.trim_ascii().is_empty() {
        line.clear();
        from.read_until(b'\n', &mut line)?;
        match (line.last(), from.limit()) {
            (Some(b'\n'), _) => {}
            (_, 0) => return Err(garbage(format!("a line is at most {LINE_BYTES} bytes"))),
            _ => return Err(ErrorKind::UnexpectedEof.into()),
        }
    }
    Ok(str::from_utf8(line.trim_ascii()).map_err(|_| garbage("expected text"))?.to_owned())
}

/// What is left of a line.
pub(super) struct Words<'a>(pub &'a str);

impl<'a> Words<'a> {
    pub(super) fn next(&mut self) -> &'a str {
        let word;
        (word, self.0) = self.0.split_once(' ').unwrap_or((self.0, ""));
        word
    }

    pub(super) fn rest(&mut self) -> String {
        std::mem::take(&mut self.0).to_owned()
    }

    pub(super) fn number<T: FromStr>(&mut self) -> io::Result<T> {
        self.next().parse().map_err(|_| garbage("a number is missing or out of range"))
    }

    fn key(&mut self) -> io::Result<String> {
        let key = self.next();
        check_key(key).map(|()| key.to_owned())
    }

    /// Reads as many bytes as the line's last word says.
    fn payload(&mut self, from: &mut impl Read) -> io::Result<Bytes> {
        let length = self.number()?;
        self.end()?;
        check_length(length)?;
        let mut payload = vec![0; length];
        from.read_exact(&mut payload)?;
        Ok(payload.into())
    }

    fn end(&self) -> io::Result<()> {
        if self.0.is_empty() { Ok(()) } else { Err(garbage("too many words")) }
    }
}
