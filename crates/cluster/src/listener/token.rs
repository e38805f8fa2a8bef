//! The token that a request shows.
//!
//! A browser gives the token as the password of HTTP's basic authentication, and then repeats it
//! only to the same origin. So a name that is rebound to this address gets nothing. Another site
//! can make the browser send a form, but not JSON or a `PUT`, and only those change anything.

use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};

use crate::error::Kind;

/// All that an unauthenticated caller is ever told.
pub(super) fn unauthorized() -> Response {
    let error = Kind::Unauthorized.because("the token is not this cluster's");
    ([(header::WWW_AUTHENTICATE, "Basic realm=\"fabric-bench\"")], error).into_response()
}

/// A bearer token or, for browsers, the password of any user.
pub(super) fn presented_token(headers: &HeaderMap) -> Option<Vec<u8>> {
    match headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')? {
        ("Bearer", token) => Some(token.into()),
        ("Basic", encoded) => {
            let both = BASE64_STANDARD.decode(encoded).ok()?;
            both.splitn(2, |&byte| byte == b':').nth(1).map(Vec::from)
        }
        _ => None,
    }
}
