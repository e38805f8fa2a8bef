//! A visitor to the web pages, with a browser or with a bare socket.

use std::io::{Read, Write};
use std::net::TcpStream;

use fabric_browser::Browser;
use serde_json::json;

use crate::harness::{INCAST, Running, TestDir, wait_for};

pub const HOSTILE: &str = "<img src=x onerror=alert(1)></script>&\"'";

/// One small read soon misses its limit, and a large one keeps the run going.
pub fn with_an_early_miss() -> String {
    format!(
        "{INCAST}[[reads]]\ntag = 'bulk'\nservers = 2\nclients = 1\nbytes = '500GB'\n\
         [requirements]\nread_max = 'under 20us'\ndrops = 'none'\n"
    )
    .replace("hosts = 9", "hosts = 12")
}

pub fn hostile_scenario() -> String {
    format!("name = {}\n{INCAST}", json!(HOSTILE))
}

pub struct Site {
    /// With the token in it.
    address: String,
    _server: Option<Running>,
}

impl Site {
    /// Something that is already serving at `url`.
    pub fn at(url: &str, token: &str) -> Self {
        Self { address: url.replace("//", &format!("//me:{token}@")), _server: None }
    }

    pub fn serve(test_dir: &TestDir, flags: &str) -> Self {
        Self::of(test_dir.start(&format!("serve results --listen 127.0.0.1:0 {flags}")))
    }

    /// A `serve` that has just been started.
    pub fn of(server: Running) -> Self {
        let address = |line: &str| Some(line.strip_prefix("Open ")?.strip_suffix('\n')?.to_owned());
        Self {
            address: wait_for("an address", || address(&server.printed())),
            _server: Some(server),
        }
    }

    pub fn token_and_host(&self) -> (&str, &str) {
        let rest = self.address.split_once("me:").unwrap().1;
        rest.trim_end_matches('/').split_once('@').unwrap()
    }

    pub fn open_in_browser(&self) -> Browser {
        let browser = Browser::start();
        browser.open(&self.address);
        browser.wait_until("!document.URL.includes('@') && document.readyState == 'complete'");
        browser
    }

    /// The whole answer to a request that no client has tidied.
    pub fn ask(&self, request: &str, headers: &str) -> String {
        let mut socket = TcpStream::connect(self.token_and_host().1).unwrap();
        // In one piece, since a server that wants TLS rightly hangs up after the first.
        socket.write_all(format!("{request} HTTP/1.0\r\n{headers}\r\n").as_bytes()).unwrap();
        let mut answer = Vec::new();
        _ = socket.read_to_end(&mut answer);
        String::from_utf8_lossy(&answer).into_owned()
    }

    pub fn authorization_header(&self) -> String {
        format!("Authorization: Bearer {}\r\n", self.token_and_host().0)
    }

    pub fn get(&self, path: &str) -> String {
        self.ask(&format!("GET {path}"), &self.authorization_header())
    }
}

#[track_caller]
pub fn assert_status(answer: &str, status: u16) {
    assert!(answer.starts_with(&format!("HTTP/1.0 {status}")), "{answer}");
}

pub fn wait_for_text(browser: &Browser, selector: &str, text: &str) {
    let all = format!("[...document.querySelectorAll({})]", json!(selector));
    browser.wait_until(&format!("{all}.some(one => one.textContent.includes({}))", json!(text)));
}

/// Clicks from the page's own script, since a part that is live may be replaced at any moment.
pub fn follow(browser: &Browser, selector: &str) {
    browser.eval(&format!("window.isOld = !document.querySelector({}).click()", json!(selector)));
    browser.wait_until("!window.isOld && document.readyState == 'complete'");
}

pub fn search(browser: &Browser, words: &str, state: &str) {
    browser.eval("document.querySelector('[type=search]').value = ''");
    browser.type_into("[type=search]", words);
    browser.choose("select", state);
    follow(browser, "form button");
}

#[track_caller]
pub fn assert_shows_hostile_name_as_text(browser: &Browser, selector: &str) {
    assert!(browser.text(selector).contains(HOSTILE), "{}", browser.text("body"));
    assert_eq!(browser.eval("document.querySelectorAll('img[src=x]').length"), 0);
    assert_eq!(browser.complaints(), [""; 0]);
}

/// The part of an address that ticks every run on the first page of runs.
pub fn all_picks(site: &Site) -> String {
    let page = site.get("/runs");
    let ids = page.split("name=\"run\" value=\"").skip(1).filter_map(|it| it.split('"').next());
    ids.map(|id| format!("run={id}&")).collect()
}
