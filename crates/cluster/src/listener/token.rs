//! Whether a request shows the token.
//!
//! A browser gives the token as the password of HTTP's basic authentication, and then repeats it
//! only to the same origin. So a name that is rebound to this address gets nothing. Another site
//! can make the browser send a form, but not JSON or a `PUT`, and only those change anything.

use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};

use crate::error::Kind;

/// Its hash, since BLAKE3's are compared in constant time.
#[derive(Clone, Copy)]
pub(super) struct Token(blake3::Hash);

impl Token {
    pub fn new(token: &str) -> Self {
        Self(blake3::hash(token.as_bytes()))
    }

    pub fn is_in(self, headers: &HeaderMap) -> bool {
        presented_token(headers).is_some_and(|token| blake3::hash(&token) == self.0)
    }
}

/// All that an unauthenticated caller is ever told.
pub(super) fn unauthorized() -> Response {
    let error = Kind::Unauthorized.because("the token is not this cluster's");
    ([(header::WWW_AUTHENTICATE, "Basic realm=\"fabric-bench\"")], error).into_response()
}

/// A bearer token or, for browsers, the password of any user.
fn presented_token(headers: &HeaderMap) -> Option<Vec<u8>> {
    match headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')? {
        ("Bearer", token) => Some(token.into()),
        ("Basic", encoded) => {
            let both = BASE64_STANDARD.decode(encoded).ok()?;
            both.splitn(2, |&byte| byte == b':').nth(1).map(Vec::from)
        }
        _ => None,
    }
}
