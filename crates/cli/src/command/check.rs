//! `fabric-bench check`.

use std::collections::BTreeSet;
use std::path::Path;

use fabric_bench::find_run_folders;
use fabric_check::CheckStatus;
use fabric_records::Run;

use crate::exit::{Exit, Failure, Outcome, print_line, print_warnings};

pub fn check(dir: &Path) -> Outcome {
    let folders = find_run_folders(dir)?;
    let (mut statuses, mut unreadable) = (Vec::new(), 0);
    // Runs lie in COMPARISON/SCHEME/SEED, so a link in a comparison's folder may stand for a scheme's.
    let comparisons = BTreeSet::from_iter(folders.iter().filter_map(|it| it.ancestors().nth(2)));
    for link in Run::search(dir).map_err(Failure::bad_input)?.broken_links {
        let problem = format!("{} is a link that leads nowhere, and may hide runs", link.display());
        if link.parent().is_some_and(|parent| comparisons.contains(parent)) {
            Failure::bad_input(problem + "; restore what it names, or remove it").print();
            unreadable += 1;
        } else {
            print_warnings(&[problem]);
        }
    }
    for folder in &folders {
        match Run::open_unverified(folder).and_then(|run| fabric_check::check(&run)) {
            Ok(report) => {
                print_line(format_args!("{report}\n"))?;
                statuses.push(report.status());
            }
            Err(error) => {
                Failure::bad_input(error).print();
                unreadable += 1;
            }
        }
    }
    let [kept, broken, incomplete] =
        [CheckStatus::Kept, CheckStatus::Broken, CheckStatus::Incomplete]
            .map(|wanted| statuses.iter().filter(|&&status| status == wanted).count());
    let estimated = match statuses.iter().filter(|&&it| it == CheckStatus::Estimated).count() {
        0 => String::new(),
        count => format!(" {count} broke none as far as an estimate shows,"),
    };
    print_line(format_args!(
        "Runs: {kept} kept every promise, {broken} did not,{estimated} {incomplete} incomplete, \
         {unreadable} unreadable."
    ))?;
    Ok(match (broken, unreadable, incomplete) {
        (1.., _, _) => Exit::Failed,
        (_, 1.., _) => Exit::BadInput,
        (_, _, 1..) => Exit::Incomplete,
        _ => Exit::Done,
    })
}
