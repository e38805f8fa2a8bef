//! A real server with a real etcd, and the web pages of it and of a folder.
//!
//! Each input plays one session, which visits every route in an order that makes sense, and sends
//! distorted copies ahead of its requests. The server runs in this process, so its coverage guides the fuzzer.

mod distortion;
mod rig;

use fabric_cluster::Hash;
use fabric_study::BUILD;
use serde_json::{Value, json};

use crate::Target;
use distortion::Distortions;
use rig::{RIG, TestServer};

pub const TARGET: Target =
    Target { name: "api", run, seeds: || [0, 16, 128, 255].map(noise).into(), words: Vec::new };

/// So many changes, at random.
fn noise(changes: u8) -> Vec<u8> {
    (0..changes).flat_map(|it| blake3::hash(&[changes, it]).as_bytes()[..8].to_vec()).collect()
}

struct Session<'a> {
    rig: &'a TestServer,
    distortions: Distortions<'a>,
}

fn run(input: &[u8]) {
    let rig = &*RIG.lock().unwrap();
    let mut session = Session { rig, distortions: Distortions::new(input) };
    let (sweep, run) = session.submit();
    let worker = session.work(&run);
    session.browse(&sweep, &run);
    session.clean_up(&sweep, &run, &worker);
    rig.wipe();
}

impl Session<'_> {
    /// Gives the sweep's id, and the key of its run.
    fn submit(&mut self) -> (Value, Value) {
        let id = json!(Hash::of(b"sweep"));
        let job = self.distortions.next_value(&self.rig.job);
        let run = serde_json::from_value(job.clone())
            .map_or(id.clone(), |it: fabric_cluster::api::JobSpec| json!(it.key()));
        let key = blake3::Hash::from_hex(run.as_str().unwrap()).unwrap();
        let entry = json!({"key": key, "label": "hpcc", "seed": 1, "values": ["1"]});
        let varied = if self.distortions.is_heads() { json!(["a.b"]) } else { json!([]) };
        let outline = json!({"name": "fuzz", "varied": varied, "jobs": [entry]});
        let outline = self.distortions.next_value(&outline).to_string();
        let outline = self.upload(outline.as_bytes());
        self.upload(b"input");
        let sweep = json!({"id": id, "name": "fuzz", "owner": "me", "runs": 1, "outline": outline,
            "submitted": "2020-01-01T00:00:00Z", "is_cancelled": false});
        let part = self.call("sweeps/submit", json!({"build": BUILD, "jobs": [job]}));
        self.call("sweeps/open", json!({"build": BUILD, "sweep": sweep, "parts": [part]}));
        (id, run)
    }

    /// Two attempts at the run, of which the second commits.
    fn work(&mut self, run: &Value) -> Value {
        let status = json!({"name": "w", "machine": "m", "pid": 1, "threads": 2, "progress": [], "trouble": null});
        self.call("workers/join", json!({"build": BUILD, "status": status}));
        let worker = self.call("workers/join", json!({"build": BUILD, "status": status}));
        let attempt = |claim| json!({"worker": worker, "claim": claim, "run": run});
        self.call("workers/claim", json!({"build": BUILD, "worker": worker, "claim": 0}));
        let attempts = json!([[attempt(0), 3]]);
        self.call(
            "workers/heartbeat",
            json!({"worker": worker, "attempts": attempts, "next_claim": 1, "trouble": "none"}),
        );
        let invitation = json!({"address": "127.0.0.1:1", "keys": {"certificate": "", "key": ""}});
        self.call(
            "musters/invite",
            json!({"attempt": attempt(0), "followers": 1, "invitation": invitation}),
        );
        self.call("musters/close", json!({"attempt": attempt(0)}));
        let piece = Hash::of(b"piece");
        self.call("checkpoints/put", json!({"run": run, "blob": "cGllY2U="}));
        self.call(
            "checkpoints/publish",
            json!({"attempt": attempt(0), "checkpoints": [piece], "needed": [piece]}),
        );
        self.call("checkpoints/list", json!({"run": run}));
        self.call("checkpoints/get", json!({"run": run, "blob": piece}));
        self.page("/machines", json!({}));
        self.page("/runs", json!({"state": "running"}));
        self.call(
            "workers/interrupt",
            json!({"attempt": attempt(0), "cause": "crashed", "reason": "why"}),
        );
        self.call("workers/claim", json!({"build": BUILD, "worker": worker, "claim": 1}));
        self.upload(&self.rig.bundle);
        self.call("workers/commit", json!({"attempt": attempt(1), "result": self.rig.result}));
        self.call("runs/save", json!({"owner": "me", "result": self.rig.result}));
        worker
    }

    fn browse(&mut self, sweep: &Value, run: &Value) {
        let bundle = &self.rig.result["bundle"];
        self.call("status", json!({}));
        self.call("revision", json!({}));
        self.call("sweeps/follow", json!({"sweep": sweep, "since": 0}));
        self.call("sweeps/list", json!({"limit": 5}));
        self.call("sweeps/find", json!({"id": sweep}));
        self.call(
            "runs/list",
            json!({"limit": 1, "after": "0", "sweep": null, "state": "finished", "search": "me"}),
        );
        self.call("runs/list", json!({"limit": 5, "after": "", "sweep": sweep}));
        self.call("runs/find", json!({"key": run}));
        self.call("runs/read", json!({"runs": [run, bundle]}));
        self.call("runs/verify", json!({"run": run}));
        self.call("peer/hold", json!({"files": [bundle], "source": 0}));
        self.call("peer/collect", json!({"files": [bundle]}));
        let memory = json!({"high_water_marks": {"0": 1}, "machines": {}});
        let standing = json!({"boot": 1, "build": BUILD, "machine": "m", "disk": "unverified",
            "is_caught_up": true, "has_unrecorded_results": false, "high_water_mark": 1,
            "memory": memory, "boots": [[0, 1]]});
        let question = json!({"from": 0, "standing": standing, "round": 1, "known_boots": 0,
            "since": {"boot": 1, "position": 0}});
        let record = json!({"subject": bundle, "id": 1, "time": 1, "body": {"deletion": true}});
        let offer = format!("{}\n", self.distortions.next_value(&record));
        self.call("peer/exchange", json!({"question": question, "offers": [offer]}));
        self.call("peer/records", json!({"names": [[bundle, 1, bundle]]}));
        self.call("peer/find", json!({"files": [bundle]}));
        self.call("peer/status", json!({}));
        for files in ["files", "peer/files"] {
            self.page(&format!("/api/{files}/{}", bundle.as_str().unwrap()), json!({}));
        }
        for (site, run, sweep) in [("", run, sweep), ("/folder", &json!("run"), &json!(""))] {
            let home = if site.is_empty() { "/" } else { site };
            self.page(home, json!({"search": "fuzz", "after": "0"}));
            self.page(&format!("{site}/sweep"), json!({"sweep": sweep, "after": "", "state": ""}));
            self.page(
                &format!("{site}/runs"),
                json!({"search": "hpcc", "after": "2020-01-01T00:00:00Z a"}),
            );
            self.page(&format!("{site}/run"), json!({"run": run}));
            // A report costs more than all the rest.
            if self.distortions.wants_reports() {
                self.page(&format!("{site}/report"), json!({"run": run}));
                self.page(&format!("{site}/report"), json!({"sweep": sweep}));
            }
        }
    }

    fn clean_up(&mut self, sweep: &Value, run: &Value, worker: &Value) {
        self.call("workers/leave", json!({"worker": worker}));
        self.call("sweeps/cancel", json!({"sweep": sweep}));
        self.call("sweeps/forget", json!({"sweep": sweep}));
        self.call("runs/delete", json!({"runs": [run]}));
    }

    /// Gives the answer to the genuine request, which goes last.
    fn call(&mut self, path: &str, body: Value) -> Value {
        let mut answer = Vec::new();
        for (path, body) in
            self.distortions.next_requests(&format!("/api/{path}"), &body, Value::to_string)
        {
            answer = self.rig.ask("POST", &path, body);
        }
        serde_json::from_slice(&answer).unwrap_or_default()
    }

    fn page(&mut self, path: &str, query: Value) {
        for (path, query) in self.distortions.next_requests(path, &query, distortion::as_query) {
            self.rig.ask("GET", &format!("{path}?{}", String::from_utf8_lossy(&query)), Vec::new());
        }
    }

    fn upload(&mut self, file: &[u8]) -> Hash {
        self.rig.ask("PUT", &format!("/api/files/{}", Hash::of(file)), file.to_vec());
        Hash::of(file)
    }
}
