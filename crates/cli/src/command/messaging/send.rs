//! `send`: hands messages to a NIC, and prints what became of each.

use std::cell::RefCell;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use fabric_messaging::client::{Ending, Sender};
use fabric_messaging::limits::MESSAGE_BYTES;
use fabric_messaging::protocol::{self, Outgoing, check_key};
use fabric_model::units::Bytes;

use super::{NicArgs, bad_file, nic_failure};
use crate::exit::{Exit, Failure, Outcome, print_line};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    nic: NicArgs,
    /// The host to send to, by its id or its name
    #[arg(long, value_name = "HOST")]
    to: String,
    /// The payload (default: all of standard input)
    #[arg(group = "payload")]
    text: Option<OsString>,
    /// Send this file
    #[arg(long, group = "payload")]
    file: Option<PathBuf>,
    /// Send generated payloads of this size, such as 64KiB, each unlike the others
    #[arg(long, value_name = "SIZE", group = "payload")]
    bytes: Option<Bytes>,
    /// Send this many messages, with the keys KEY-0, KEY-1 and so on
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// The priority to travel at
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(..8))]
    priority: u8,
    /// Names the message, so that repeating the command does not send it twice (default: random)
    #[arg(long)]
    key: Option<String>,
}

pub fn send(args: &Args) -> Outcome {
    let nic = args.nic.find()?;
    let dst = args.nic.id_of(&args.to)?;
    let name = args.key.clone().unwrap_or_else(|| uuid::Uuid::new_v4().simple().to_string());
    let key = |index| args.count.map_or_else(|| name.clone(), |_| format!("{name}-{index}"));
    let count = args.count.unwrap_or(1);
    check_key(&key(count.saturating_sub(1))).map_err(Failure::bad_input)?;
    let source = Source::of(args)?;
    // A refusal keeps back further messages. Those that are already under way are still reported.
    let refusals = RefCell::new(Vec::new());
    let messages = (0..count).take_while(|_| refusals.borrow().is_empty()).map(key).map(|key| {
        let payload = source.payload(&key).into();
        Outgoing { key, dst, priority: args.priority, payload }
    });
    let if_lost = format!("Repeat this with --key {name}, and nothing will be sent twice");
    let mut exit = Exit::Done;
    let mut offered = 0;
    for ended in Sender::new(nic.clone(), messages) {
        let (message, ending) = ended.map_err(|error| nic_failure(&nic, &error, &if_lost))?;
        offered += 1;
        let Outgoing { key, dst, priority, payload } = &message;
        let (outcome, sequence) = match ending {
            Ending::Ended(outcome, sequence) => (outcome, sequence),
            Ending::Refused(reason) => {
                refusals.borrow_mut().push(format!("{key} was refused: {reason}"));
                continue;
            }
        };
        let (bytes, checksum) = (payload.len(), message.checksum());
        print_line(format_args!(
            "{outcome} dst={dst} priority={priority} sequence={sequence} key={key} bytes={bytes} \
             crc32={checksum:08x}"
        ))?;
        if outcome == protocol::Outcome::Failed {
            exit = Exit::Incomplete;
        }
    }
    let mut problems = refusals.into_inner();
    if offered < count {
        problems.push(format!("{} and those after it were not sent", key(offered)));
    }
    if problems.is_empty() { Ok(exit) } else { Err(Failure::bad_input(problems.join("\n"))) }
}

enum Source {
    Given(Vec<u8>),
    Generated { length: usize },
}

impl Source {
    fn of(args: &Args) -> Result<Self, Failure> {
        let source = match (args.bytes, &args.text, &args.file) {
            (Some(bytes), ..) => Self::Generated { length: bytes.0 as usize },
            (_, Some(text), _) => Self::Given(text.as_encoded_bytes().to_vec()),
            (.., Some(path)) => {
                File::open(path).and_then(Self::read).map_err(|error| bad_file(path, &error))?
            }
            _ => Self::read(io::stdin()).map_err(|error| bad_file(Path::new("stdin"), &error))?,
        };
        let length = match &source {
            Self::Given(payload) => payload.len(),
            Self::Generated { length } => *length,
        };
        if length > MESSAGE_BYTES {
            return Err(Failure::bad_input(format!("a payload is at most {MESSAGE_BYTES} bytes")));
        }
        Ok(source)
    }

    /// Reads no more than shows a payload to be too large.
    fn read(from: impl Read) -> io::Result<Self> {
        let mut payload = Vec::new();
        from.take(MESSAGE_BYTES as u64 + 1).read_to_end(&mut payload)?;
        Ok(Self::Given(payload))
    }

    /// The same key always gets the same payload, or a repeated command would be refused.
    fn payload(&self, key: &str) -> Vec<u8> {
        match self {
            Self::Given(payload) => payload.clone(),
            Self::Generated { length } => {
                let mut payload = vec![0; *length];
                fastrand::Rng::with_seed(crc32fast::hash(key.as_bytes()).into()).fill(&mut payload);
                payload
            }
        }
    }
}
