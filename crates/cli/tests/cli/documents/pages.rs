//! Reads the repository's Markdown.

use std::path::{Path, PathBuf};

use pulldown_cmark::{CodeBlockKind, Event, Options, Parser, Tag, TagEnd};
use walkdir::WalkDir;

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

#[derive(Default)]
pub struct Page {
    /// From the root.
    pub path: PathBuf,
    pub blocks: Vec<Block>,
    pub headings: Vec<String>,
    /// Where its links and pictures lead.
    pub links: Vec<String>,
}

pub struct Block {
    /// The words after the fence.
    info: Vec<String>,
    pub text: String,
}

impl Block {
    pub fn is(&self, word: &str) -> bool {
        self.info.iter().any(|it| it == word)
    }

    pub fn file(&self) -> Option<&str> {
        self.info.iter().find_map(|word| word.strip_prefix("file="))
    }
}

impl Page {
    pub fn all() -> Vec<Self> {
        let is_ours = |name: &str| name != "target" && !name.starts_with('.');
        let entries = WalkDir::new(root()).min_depth(1).sort_by_file_name().into_iter();
        let entries = entries.filter_entry(|it| is_ours(&it.file_name().to_string_lossy()));
        let paths = entries.flatten().map(|entry| entry.into_path());
        paths.filter(|path| path.extension() == Some("md".as_ref())).map(Self::read).collect()
    }

    /// All but the journal, which tells of things as they were.
    pub fn manual() -> Vec<Self> {
        Self::all().into_iter().filter(|page| !page.path.starts_with("journal")).collect()
    }

    fn read(path: PathBuf) -> Self {
        let markdown = std::fs::read_to_string(&path).unwrap();
        let mut page = Self { path: path.strip_prefix(root()).unwrap().into(), ..Self::default() };
        let (mut info, mut text) = (Vec::new(), String::new());
        for event in Parser::new_ext(&markdown, Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.into_string());
                }
                Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(words))) => {
                    info = words.split_whitespace().map(str::to_owned).collect();
                    text.clear();
                }
                Event::Start(Tag::Heading { .. }) => text.clear(),
                Event::Text(more) | Event::Code(more) => text += &more,
                Event::End(TagEnd::Heading(_)) => page.headings.push(text.clone()),
                Event::End(TagEnd::CodeBlock) => {
                    page.blocks.push(Block { info: std::mem::take(&mut info), text: text.clone() });
                }
                _ => {}
            }
        }
        page
    }
}

/// Fails with all of them, so that one run finds every mistake.
#[track_caller]
pub fn assert_none(mistakes: Vec<String>) {
    assert!(
        mistakes.is_empty(),
        "see {}\n\n{}",
        file!().replace("pages", "mod"),
        mistakes.join("\n")
    );
}
