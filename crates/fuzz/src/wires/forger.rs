//! Reads an input as a list of changes to a real conversation.
//!
//! Random bytes would be refused at once. But postcard writes nearly everything as a variable-length
//! number, so changing one number gives a sound message with a wild node, port, length or time.

/// A change takes so many bytes of the input.
const EDIT_BYTES: usize = 12;
const MAX_EDITS: usize = 16;

/// Changes the messages that go one way on one link, or the pieces of one file.
#[derive(Clone, Default)]
pub struct Forger {
    edits: Vec<Edit>,
    seen: usize,
}

#[derive(Clone, Copy)]
struct Edit {
    stream: usize,
    /// The first message that it changes, and how many more.
    first: usize,
    repeats: usize,
    word: usize,
    kind: u8,
    value: u32,
}

/// Returns the input's first byte, which picks a scenario, and one forger for each stream.
pub fn forgers(input: &[u8], streams: usize) -> (usize, Vec<Forger>) {
    let (&choice, edits) = input.split_first().unwrap_or((&0, &[]));
    let mut forgers = vec![Forger::default(); streams];
    for edit in edits.as_chunks().0.iter().take(MAX_EDITS).map(Edit::read) {
        forgers[edit.stream % streams].edits.push(edit);
    }
    (choice.into(), forgers)
}

/// For each of so many scenarios: no change, and a small one to begin from.
pub fn seeds(scenarios: usize) -> Vec<Vec<u8>> {
    let both = |it: u8| [vec![it], vec![it, it, it, 0, 0, it, 0, 1, 0, 1, 0, 0, 0]];
    (0..scenarios as u8).flat_map(both).collect()
}

impl Forger {
    pub fn is_honest(&self) -> bool {
        self.edits.is_empty()
    }

    /// The next message, as it is to arrive.
    pub fn forge(&mut self, message: &[u8]) -> Vec<u8> {
        let number = self.seen;
        self.seen += 1;
        let due =
            self.edits.iter().filter(|it| (it.first..=it.first + it.repeats).contains(&number));
        due.fold(message.to_vec(), |message, edit| edit.apply(&message))
    }

    /// The same for a message that has a 32-bit length before it. The new one has that too.
    pub fn forge_framed(&mut self, body: &[u8]) -> Vec<u8> {
        let body = self.forge(body);
        [&(body.len() as u32).to_le_bytes()[..], &body].concat()
    }
}

impl Edit {
    fn read(
        &[stream, first, shift, repeats, low, high, kind, _, value @ ..]: &[u8; EDIT_BYTES],
    ) -> Self {
        Self {
            stream: stream.into(),
            first: usize::from(first) >> (shift % 8) << (shift / 128 * 2),
            repeats: [0, 0, 0, 0, 1, 4, 32, 1000][usize::from(repeats % 8)],
            word: u16::from_le_bytes([low, high]).into(),
            kind,
            value: u32::from_le_bytes(value),
        }
    }

    fn apply(self, message: &[u8]) -> Vec<u8> {
        let mut words: Vec<_> = message.split_inclusive(|&it| it < 0x80).map(Vec::from).collect();
        let Some(place) = self.word.checked_rem(words.len()) else { return Vec::new() };
        let old = postcard::from_bytes::<u64>(&words[place]).unwrap_or(0);
        let (value, small) = (u64::from(self.value), i64::from(self.value as i8));
        let word = |number: u64| postcard::to_stdvec(&number).unwrap();
        match self.kind % 12 {
            0 => words[place] = word(value % 16),
            1 => words[place] = word(old.wrapping_add_signed(small)),
            2 => words[place] = word(value),
            3 => words[place] = word(u64::MAX >> (value % 64)),
            4 => words[place] = word((u64::MAX >> (value % 4 * 16)) - value / 4 % 4),
            5 => words[place] = word(old ^ 1 << (value % 64)),
            6 => words[place] = word(old.wrapping_add_signed((self.value as i32).into())),
            7 => words[place] = words[value as usize % words.len()].clone(),
            8 => _ = words.remove(place),
            9 => words.insert(place, word(value >> (value % 32))),
            10 => words.truncate(place),
            _ => words[place] = self.value.to_le_bytes().into(),
        }
        words.concat()
    }
}
