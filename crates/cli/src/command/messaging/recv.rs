//! `recv`: prints a host's messages as they come, and acknowledges each once it is printed.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use fabric_messaging::client::Receiver;
use fabric_messaging::protocol::Incoming;

use super::{NicArgs, nic_failure};
use crate::exit::{Exit, Failure, Outcome};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    nic: NicArgs,
    /// End after this many messages (default: never)
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// The last position that an earlier `recv` printed. All up to it are freed (default: the last
    /// that was acknowledged)
    #[arg(long, value_name = "POSITION")]
    after: Option<u64>,
    /// Save each payload in this folder, named by its position. No other file is replaced
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Write the payloads to standard output, and the lines to standard error
    #[arg(long)]
    stdout: bool,
}

pub fn recv(args: &Args) -> Outcome {
    if args.out.is_none() && super::closed_output::was_closed() {
        return Err(Failure::bad_input(
            "standard output is closed, so messages would be lost; give --out",
        ));
    }
    let nic = args.nic.find()?;
    if let Some(dir) = &args.out {
        fabric_durable::create_dir_all(dir).map_err(|error| Failure::cannot_write(dir, &error))?;
    }
    let if_lost = "Carry on later with --after and the last position that was printed";
    let failure = |error| nic_failure(&nic, &error, if_lost);
    let mut receiver = Receiver::new(nic.clone(), args.after);
    for _ in 0..args.count.unwrap_or(u64::MAX) {
        let message = receiver.receive().map_err(failure)?;
        // Even a closed pipe is an error here, or messages would be freed that nobody saw.
        hand_over(&message, args).map_err(|error| {
            let problem = format!("position {} stays in the inbox: {error}", message.position);
            match error.kind() {
                ErrorKind::AlreadyExists => Failure::bad_input(problem),
                _ => Failure::incomplete(problem),
            }
        })?;
    }
    receiver.finish().map_err(failure)?;
    Ok(Exit::Done)
}

fn hand_over(message: &Incoming, args: &Args) -> io::Result<()> {
    let Incoming { position, src, priority, sequence, key, checksum, payload } = message;
    if let Some(dir) = &args.out {
        // The NIC's copy is about to be freed, so this one must be as durable.
        save(&dir.join(position.to_string()), payload)?;
    }
    let line = format!(
        "received position={position} src={src} priority={priority} sequence={sequence} key={key} \
         bytes={} crc32={checksum:08x}\n",
        payload.len()
    );
    // `Stdout` itself calls a write a success if its descriptor is not open for writing.
    let mut stdout = fs::File::from(io::stdout().as_fd().try_clone_to_owned()?);
    stdout.write_all(if args.stdout { payload } else { line.as_bytes() })?;
    if args.stdout { io::stderr().write_all(line.as_bytes()) } else { Ok(()) }
}

/// Saves a payload durably. Every inbox counts from 1, so a file at `path` may be the only copy of
/// another host's message. It is never replaced, and is accepted only if it holds this payload.
fn save(path: &Path, payload: &[u8]) -> io::Result<()> {
    match fabric_durable::write_new(path, payload) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        written => return written,
    }
    let present = path.symlink_metadata()?;
    if present.is_file() && present.len() == payload.len() as u64 && fs::read(path)? == payload {
        return fabric_durable::sync(path).and_then(|()| fabric_durable::sync_name(path));
    }
    let problem =
        format!("{} holds something else; move it, or give another --out", path.display());
    Err(io::Error::new(ErrorKind::AlreadyExists, problem))
}
