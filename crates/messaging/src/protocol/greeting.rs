//! How a connection opens: both ends prove that they know the token, and then start TLS.
//!
//! Anyone may be on the path, and any user of a machine can listen on the port of a NIC that is down. A
//! client gives them neither the token nor a payload, and believes none of their replies. The NIC's proof
//! covers its certificate, and the client says hello again under TLS, so that whoever passes the proofs
//! on can stand in for neither end. Only a client on the NIC's own machine may do without TLS.

use std::io::{self, BufRead, BufReader, Write};
use std::net::IpAddr;

use constant_time_eq::constant_time_eq;
use fabric_tls::{ServerKey, Stream};
use ring::{hmac, rand};

use super::text::{Words, garbage, read_line};

/// The word after `hello`.
#[derive(Clone, Copy, PartialEq)]
enum Version {
    /// The client sends the token.
    Token = 1,
    /// Both ends prove that they know it.
    Proofs = 2,
    /// They do that, and then start TLS.
    Tls = 3,
}

/// A connection's first line.
pub(crate) struct Hello {
    version: Version,
    fabric_id: Option<u128>,
    /// The token, or else the client's nonce.
    pub rest: String,
}

impl Hello {
    /// No payload is read before it.
    pub fn read(from: &mut impl BufRead) -> io::Result<Self> {
        let line = read_line(from)?;
        let mut words = Words(&line);
        let (verb, word) = (words.next(), words.next());
        let (version, id) = word.split_once('@').map_or((word, None), |it| (it.0, Some(it.1)));
        let version = match (verb, version) {
            ("hello", "1") => Version::Token,
            ("hello", "2") => Version::Proofs,
            ("hello", "3") => Version::Tls,
            _ => return Err(garbage("begin with `hello 3`, or on this machine with `hello 1`")),
        };
        let fabric_id = id.map(|id| u128::from_str_radix(id, 16)).transpose();
        let fabric_id = fabric_id.map_err(|_| garbage("a fabric's id is a hex number"))?;
        Ok(Self { version, fabric_id, rest: words.rest() })
    }

    fn line(&self) -> String {
        let id = self.fabric_id.map(|id| format!("@{id:032x}")).unwrap_or_default();
        format!("hello {}{id} {}", self.version as u8, self.rest)
    }
}

/// A NIC's end of the greeting.
pub struct Greeter {
    fabric_id: u128,
    host: u32,
    token: String,
    key: ServerKey,
}

impl Greeter {
    /// For this `host`, whose clients must know the `token`.
    pub fn new(fabric_id: u128, host: u32, token: &str) -> io::Result<Self> {
        Ok(Self { fabric_id, host, token: token.to_owned(), key: ServerKey::draw()? })
    }

    /// Checks that the client may use this host, and returns the line that welcomes it.
    pub fn admit(&self, from: &mut BufReader<&Stream>) -> io::Result<String> {
        let (stream, host) = (*from.get_ref(), self.host);
        let mut hello = self.read_hello(from)?;
        let socket = stream.socket();
        if hello.version == Version::Tls {
            let proofs = self.challenge(&hello, from)?;
            let certificate = hex::encode(self.key.certificate());
            say(stream, &format!("certificate {certificate} {}", proofs.of_key(&certificate)))?;
            from.consume(from.buffer().len());
            stream.accept_tls(&self.key)?;
            hello = self.read_hello(from)?;
        } else if !is_one_machine(socket.peer_addr()?.ip(), socket.local_addr()?.ip()) {
            return Err(garbage("a client on another machine needs TLS, so begin with `hello 3`"));
        }
        match hello.version {
            Version::Token => check(&hello.rest, &self.token).map(|()| format!("welcome {host}\n")),
            Version::Proofs => {
                Ok(format!("welcome {host} {}\n", self.challenge(&hello, from)?.of("nic")))
            }
            Version::Tls => Err(garbage("TLS has begun already, so go on with `hello 1`")),
        }
    }

    fn read_hello(&self, from: &mut impl BufRead) -> io::Result<Hello> {
        let hello = Hello::read(from)?;
        // The folder of another fabric has another token too, but that would not tell its user what is wrong.
        if hello.fabric_id.is_some_and(|id| id != self.fabric_id) {
            return Err(garbage("it belongs to another fabric"));
        }
        Ok(hello)
    }

    /// The client gives its proof first, since guesses at the token could be tried on the NIC's.
    fn challenge(&self, hello: &Hello, from: &mut BufReader<&Stream>) -> io::Result<Proofs> {
        let nonce = draw_nonce();
        say(from.get_ref(), &format!("challenge {} {nonce}", self.host))?;
        let proofs = Proofs::new(&self.token, self.host, [&hello.rest, &nonce]);
        check(&read_line(from)?, &proofs.line_of_client(hello.version)).map(|()| proofs)
    }
}

/// Whether a connection between these addresses crosses no network.
fn is_one_machine(peer: IpAddr, own: IpAddr) -> bool {
    peer == own || peer.to_canonical().is_loopback()
}

fn check(given: &str, wanted: &str) -> io::Result<()> {
    let is_right = constant_time_eq(given.as_bytes(), wanted.as_bytes());
    if is_right { Ok(()) } else { Err(garbage("the token is missing or wrong")) }
}

/// Opens a connection as a client, and starts TLS on it. It refuses another fabric or host than is given.
pub(crate) fn greet(
    stream: &Stream,
    (fabric_id, wanted_host): (Option<u128>, Option<u32>),
    token: &str,
) -> io::Result<()> {
    let impostor = || garbage("it cannot prove that it knows the token");
    let mut from = BufReader::new(stream);
    let ask = |from: &mut BufReader<&Stream>, line: String, verb: &str| {
        say(stream, &line)?;
        let answer = read_line(from)?;
        let mut words = Words(&answer);
        match words.next() {
            "error" if words.0.starts_with("begin with `hello 1`") => Err(garbage(
                "it runs an earlier release, which has no TLS. Run `live down` on every machine, and \
                 then `live up`, which keeps the fabric's messages",
            )),
            "error" => Err(garbage(words.rest())),
            word if word == verb => Ok(words.rest()),
            _ => Err(impostor()),
        }
    };
    let (token, hello) =
        (token.trim_ascii_end(), Hello { version: Version::Tls, fabric_id, rest: draw_nonce() });
    let challenge = ask(&mut from, hello.line(), "challenge")?;
    let mut words = Words(&challenge);
    let host = words.number()?;
    if let Some(wanted) = wanted_host.filter(|&wanted| wanted != host) {
        return Err(garbage(format!("it serves host {host}, and not host {wanted}")));
    }
    let proofs = Proofs::new(token, host, [&hello.rest, words.next()]);
    let answer = ask(&mut from, proofs.line_of_client(Version::Tls), "certificate")?;
    let (certificate, proof) = answer.split_once(' ').ok_or_else(impostor)?;
    check(proof, &proofs.of_key(certificate)).map_err(|_| impostor())?;
    // The clear text that was read ahead is discarded, and nothing beyond the welcome is read.
    from = BufReader::with_capacity(1, stream);
    stream.connect_tls(&hex::decode(certificate).map_err(garbage)?)?;
    let hello = Hello { version: Version::Token, fabric_id, rest: token.to_owned() };
    ask(&mut from, hello.line(), "welcome").map(drop)
}

fn say(mut stream: &Stream, line: &str) -> io::Result<()> {
    stream.write_all(format!("{line}\n").as_bytes()).and_then(|()| stream.flush())
}

/// What shows on one connection, and on no other, that an end knows the token.
struct Proofs {
    key: hmac::Key,
    /// The host, and the nonces of the client and of the NIC.
    connection: String,
}

impl Proofs {
    fn new(token: &str, host: u32, [of_client, of_nic]: [&str; 2]) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes());
        Self { key, connection: format!("{host} {of_client} {of_nic}") }
    }

    fn of(&self, role: &str) -> String {
        hex::encode(hmac::sign(&self.key, format!("{role} {}", self.connection).as_bytes()))
    }

    /// Each version has its own role, so that a relay cannot use the proof for a connection without TLS.
    fn line_of_client(&self, version: Version) -> String {
        format!("proof {}", self.of(if version == Version::Tls { "tls-client" } else { "client" }))
    }

    /// The proof of a NIC that has this `certificate`, which is in hex.
    fn of_key(&self, certificate: &str) -> String {
        self.of(&format!("tls-nic {certificate}"))
    }
}

fn draw_nonce() -> String {
    let drawn = rand::generate::<[u8; 16]>(&rand::SystemRandom::new());
    hex::encode(drawn.expect("the system has a source of randomness").expose())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_and_the_nics_own_address_count_as_its_machine() {
        let is_near = |peer: &str| is_one_machine(peer.parse().unwrap(), [192, 0, 2, 1].into());
        assert!(["127.0.0.9", "::1", "::ffff:127.0.0.1", "192.0.2.1"].into_iter().all(is_near));
        assert!(!["192.0.2.2", "::ffff:192.0.2.2", "2001:db8::1"].into_iter().any(is_near));
    }
}
