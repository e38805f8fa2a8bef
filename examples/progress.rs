//! Follows a comparison from another thread, cancels it half-way, and resumes it.
//!
//! Run it with `cargo run --release --example progress`.

use std::sync::mpsc::channel;

use fabric_bench::{CancellationToken, Error, Options, Scenario};

const INCAST: &str = r#"
schemes = ["dcqcn", "hpcc"]
topology = { kind = "star", hosts = 17 }
reads = [{ servers = 16, clients = 1, bytes = "1MiB", count = 2, within = "1ms" }]
"#;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let scenario: Scenario = INCAST.parse()?;
    // Resuming needs a folder that outlives the first call.
    let folder = tempfile::tempdir()?;
    let options = Options::new().seeds(4).threads(1).out(folder.path());

    // The callback runs on the threads that simulate, so it only passes the news on.
    let token = CancellationToken::new();
    let (sender, receiver) = channel();
    let followed = options
        .clone()
        .cancellation(&token)
        .on_progress(move |progress| _ = sender.send((progress.counts, progress.fraction)));
    let first_try = std::thread::spawn({
        let scenario = scenario.clone();
        move || scenario.compare(&followed)
    });

    // The channel closes when the other thread drops its options.
    for (counts, fraction) in receiver {
        if fraction >= 0.5 && !token.is_cancelled() {
            println!("Cancelling at {:.0}%: {counts}.", 100.0 * fraction);
            token.cancel();
        }
    }

    let results = match first_try.join().expect("the comparison does not panic") {
        Err(Error::Cancelled(why)) => {
            println!("Stopped: {why}. Resuming.");
            scenario.compare(&options.resume(true))?
        }
        ended => ended?,
    };
    println!("\n{results}");
    Ok(())
}
