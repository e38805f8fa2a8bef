//! How a connection opens. The client either sends the token, or both ends prove that they know it.
//!
//! Any user of a machine can listen on the port of a NIC that is down. A client that asks for a proof gives
//! that user neither the token nor a payload, and believes none of their replies.

use std::io::{self, BufRead, Write};

use constant_time_eq::constant_time_eq;
use ring::{hmac, rand};

use super::Reply;
use super::text::{VERSION, Words, garbage, read_line};

const VERSION_WITH_PROOFS: &str = "2";

/// A connection's first line.
pub(crate) struct Hello {
    fabric_id: Option<u128>,
    asks_for_proof: bool,
    /// The client's nonce if it asks for a proof, and otherwise the token.
    pub rest: String,
}

impl Hello {
    /// No payload is read before it.
    pub fn read(from: &mut impl BufRead) -> io::Result<Self> {
        let line = read_line(from)?;
        let mut words = Words(&line);
        let (verb, word) = (words.next(), words.next());
        let (version, id) = word.split_once('@').map_or((word, None), |it| (it.0, Some(it.1)));
        if verb != "hello" || ![VERSION, VERSION_WITH_PROOFS].contains(&version) {
            return Err(garbage(format!("begin with `hello {VERSION}`, and the token if any")));
        }
        let fabric_id = id.map(|id| u128::from_str_radix(id, 16)).transpose();
        Ok(Self {
            fabric_id: fabric_id.map_err(|_| garbage("a fabric's id is a hex number"))?,
            asks_for_proof: version == VERSION_WITH_PROOFS,
            rest: words.rest(),
        })
    }

    /// Checks that the client may use this `host`, and returns the line that welcomes it.
    pub fn admit(
        self,
        (from, mut to): (&mut impl BufRead, impl Write),
        (fabric_id, host): (u128, u32),
        token: Option<&str>,
    ) -> io::Result<Vec<u8>> {
        // The folder of another fabric has another token too, but that would not tell its user what is wrong.
        if self.fabric_id.is_some_and(|id| id != fabric_id) {
            return Err(garbage("it belongs to another fabric"));
        }
        let check = |given: &str, wanted: &str| {
            let is_right = token.is_none() || constant_time_eq(given.as_bytes(), wanted.as_bytes());
            if is_right { Ok(()) } else { Err(garbage("the token is missing or wrong")) }
        };
        let token = token.unwrap_or_default();
        if !self.asks_for_proof {
            check(&self.rest, token)?;
            let mut welcome = Vec::new();
            return Reply::Welcome { host }.write(&mut welcome).map(|()| welcome);
        }
        let nonce = draw_nonce();
        to.write_all(format!("challenge {host} {nonce}\n").as_bytes())?;
        let [proof, welcome] = lines_with_proofs(token, host, [&self.rest, &nonce]);
        check(&read_line(from)?, &proof)?;
        Ok(format!("{welcome}\n").into_bytes())
    }
}

/// Opens a connection to this `host` as its client, without sending the `token`.
pub(crate) fn greet_with_proofs(
    (from, mut to): (&mut impl BufRead, impl Write),
    (fabric_id, host): (u128, u32),
    token: &str,
) -> io::Result<()> {
    let mut ask = |line: String| {
        to.write_all(format!("{line}\n").as_bytes())?;
        let answer = read_line(from)?;
        answer.strip_prefix("error ").map(garbage).map_or(Ok(answer), Err)
    };
    let nonce = draw_nonce();
    let challenge = ask(format!("hello {VERSION_WITH_PROOFS}@{fabric_id:032x} {nonce}"))?;
    let (mut words, impostor) =
        (Words(&challenge), garbage("it cannot prove that it knows the token"));
    if words.next() != "challenge" {
        return Err(impostor);
    }
    check_host(words.number()?, host)?;
    let [proof, welcome] = lines_with_proofs(token.trim_ascii_end(), host, [&nonce, words.next()]);
    if constant_time_eq(ask(proof)?.as_bytes(), welcome.as_bytes()) {
        Ok(())
    } else {
        Err(impostor)
    }
}

/// Refuses a NIC that serves another `host` than the one that is `wanted`.
pub(crate) fn check_host(host: u32, wanted: u32) -> io::Result<()> {
    if host != wanted {
        return Err(garbage(format!("it serves host {host}, and not host {wanted}")));
    }
    Ok(())
}

/// What the client and then the NIC say on the connection that has these nonces.
fn lines_with_proofs(token: &str, host: u32, [of_client, of_nic]: [&str; 2]) -> [String; 2] {
    let key = hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes());
    let proof = |role: &str| {
        hex::encode(hmac::sign(&key, format!("{role} {host} {of_client} {of_nic}").as_bytes()))
    };
    [format!("proof {}", proof("client")), format!("welcome {host} {}", proof("nic"))]
}

fn draw_nonce() -> String {
    let drawn = rand::generate::<[u8; 16]>(&rand::SystemRandom::new());
    hex::encode(drawn.expect("the system has a source of randomness").expose())
}
