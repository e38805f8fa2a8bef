//! Reads an input as changes to the requests of a session: to a value, a path, or the bytes of a body.

use serde_json::{Value, json};

/// Its step, two bytes for its place, its kind, and a seed.
type Edit = [u8; 8];

const MAX_EDITS: usize = 256;
const KINDS: u8 = 16;
const STEPS: u8 = 64;

const TEXTS: [&str; 14] = [
    "",
    "\0",
    "../..",
    "a/b",
    "<script>",
    "İ\u{202e}😀",
    "%ff%00",
    "-1",
    "18446744073709551615",
    "9999-12-30T22:00:00Z",
    "-009999-01-02T02:00:00Z",
    "committed",
    "incomplete",
    "cancelled",
];

pub struct Distortions<'a> {
    edits: &'a [Edit],
    step: u8,
}

impl<'a> Distortions<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        let edits = input.as_chunks().0;
        Self { edits: &edits[..edits.len().min(MAX_EDITS)], step: 0 }
    }

    pub fn is_heads(&self) -> bool {
        self.edits.first().is_some_and(|edit| edit[0] & 0x80 != 0)
    }

    pub fn wants_reports(&self) -> bool {
        self.edits.first().is_none_or(|edit| edit[0] & 0x40 != 0)
    }

    /// For a file or a job, of which the session has only one.
    pub fn next_value(&mut self, value: &Value) -> Value {
        self.next_edits().iter().take(1).fold(value.clone(), distort)
    }

    /// A distorted copy for each change, and then the genuine request: a path, and `value` as `write`
    /// puts it. Some changes build on the one before.
    pub fn next_requests(
        &mut self,
        path: &str,
        value: &Value,
        write: fn(&Value) -> String,
    ) -> Vec<(String, Vec<u8>)> {
        let (mut requests, mut last) = (Vec::new(), value.clone());
        for edit @ [_, low, high, kind, seed @ ..] in self.next_edits() {
            last = distort(if kind < 0xc0 { value.clone() } else { last }, &edit);
            let (mut path, mut body) = (path.to_owned(), write(&last).into_bytes());
            let place = usize::from(u16::from_le_bytes([low, high]));
            match kind % KINDS {
                14 => path.insert_str(place % path.len() + 1, &escaped(&seed)),
                15 => {
                    let start = place % (body.len() + 1);
                    let end = body.len().min(start + usize::from(seed[0] % 4));
                    body.splice(start..end, seed[1..].to_vec());
                }
                _ => {}
            }
            requests.push((path, body));
        }
        requests.push((path.to_owned(), write(value).into_bytes()));
        requests
    }

    fn next_edits(&mut self) -> Vec<Edit> {
        self.step += 1;
        self.edits.iter().copied().filter(|edit| edit[0] % STEPS + 1 == self.step).collect()
    }
}

fn distort(mut value: Value, &[_, low, high, kind, seed @ ..]: &Edit) -> Value {
    let mut pointers = Vec::new();
    list(&value, String::new(), &mut pointers);
    let pointer = &pointers[usize::from(u16::from_le_bytes([low, high])) % pointers.len()];
    change(value.pointer_mut(pointer).unwrap(), kind, seed);
    value
}

fn change(value: &mut Value, kind: u8, seed: [u8; 4]) {
    let number = u32::from_le_bytes(seed) as usize;
    // The last is more than etcd takes.
    let room = [90, 190, 300, 900, 5000, 20_000, 300_000, 1_700_000][number % 8]
        / (value.to_string().len() + 1);
    match (kind % KINDS, &mut *value) {
        (0, _) => *value = json!(number % 12),
        (1 | 2, _) => *value = json!(u64::MAX >> [0, 1, 32, 33, 56, number % 64][number / 64 % 6]),
        (3, _) => *value = json!([-1, i64::MIN][number % 2]),
        (4, _) => *value = json!([0.0, -0.5, 1e-300, 1e308, -1e308][number % 5]),
        (5 | 6, _) => *value = json!(TEXTS[number % TEXTS.len()]),
        (7, _) => *value = json!(String::from_utf8_lossy(&seed)),
        (8, _) => *value = [json!(null), json!(true), json!([]), json!({})][number % 4].clone(),
        (9 | 10, Value::Array(items)) => {
            *items = items.iter().cycle().take(items.len() * room).cloned().collect()
        }
        (9 | 10, Value::String(text)) => *text = text.repeat(room),
        (9 | 10, _) => *value = json!("é".repeat(room)),
        (11, Value::Object(fields)) => {
            _ = fields.insert(
                TEXTS[number % TEXTS.len()].into(),
                fields.values().next().cloned().unwrap_or_default(),
            )
        }
        (11, Value::String(text)) => text.truncate(text.floor_char_boundary(number % 64)),
        (12, _) => {
            *value =
                json!(fabric_cluster::Hash::of([&b"input"[..], b"sweep", b"piece"][number % 3]))
        }
        (13, _) => *value = json!({"secs": u64::MAX >> (number % 64), "nanos": number}),
        _ => {}
    }
}

/// The JSON pointers to `value` and what is in it. Of a long list, only the start.
fn list(value: &Value, pointer: String, pointers: &mut Vec<String>) {
    let names: Vec<_> = match value {
        Value::Array(items) => {
            items.iter().take(4).enumerate().map(|(at, it)| (at.to_string(), it)).collect()
        }
        Value::Object(fields) => {
            fields.iter().map(|(name, it)| (name.replace('/', "~1"), it)).collect()
        }
        _ => Vec::new(),
    };
    names.into_iter().for_each(|(name, inner)| list(inner, format!("{pointer}/{name}"), pointers));
    pointers.push(pointer);
}

pub fn as_query(value: &Value) -> String {
    let pair = |(name, value): (&String, &Value)| {
        let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        format!("{name}={}", escaped(text.as_bytes()))
    };
    Vec::from_iter(value.as_object().into_iter().flatten().map(pair)).join("&")
}

fn escaped(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("%{byte:02x}")).collect()
}
