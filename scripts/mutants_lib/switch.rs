
// Appended to each mutated crate by weave.py.

/// The mutant that is on. With 0 none is, and each function says when it is first entered.
static MUTANT: std::sync::LazyLock<u32> =
    std::sync::LazyLock::new(|| std::env::var("MUTANT").map_or(u32::MAX, |n| n.parse().unwrap()));

#[cold]
fn note_entry(site: &str) {
    let path = std::env::var("MUTANT_SITES").unwrap();
    let mut sites = std::fs::File::options().append(true).open(path).unwrap();
    std::io::Write::write_all(&mut sites, format!("{site}\n").as_bytes()).unwrap();
}

/// The mutant that is on, if it is one of a function's. After its first call, this is one load.
#[doc(hidden)]
#[macro_export]
macro_rules! switch_on_mutant {
    ($site:literal, $numbers:expr) => {{
        use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
        static IS_PLAIN: AtomicBool = AtomicBool::new(false);
        if IS_PLAIN.load(Relaxed) {
            None
        } else if ($numbers).contains(&*crate::MUTANT) {
            Some(*crate::MUTANT)
        } else {
            IS_PLAIN.store(true, Relaxed);
            (*crate::MUTANT == 0).then(|| crate::note_entry($site));
            None
        }
    }};
}
