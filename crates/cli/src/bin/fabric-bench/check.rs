//! `fabric-bench check`.

use std::path::Path;

use fabric_bench::find_run_folders;
use fabric_check::CheckStatus;
use fabric_records::Run;

use crate::exit::{Exit, Failure, Outcome, print_line};

pub fn check(dir: &Path) -> Outcome {
    let folders = find_run_folders(dir)?;
    let (mut statuses, mut unreadable) = (Vec::new(), 0);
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
    print_line(format_args!(
        "Runs: {kept} kept every promise, {broken} did not, {incomplete} incomplete, \
         {unreadable} unreadable."
    ))?;
    Ok(match (broken, unreadable, incomplete) {
        (1.., _, _) => Exit::Failed,
        (_, 1.., _) => Exit::BadInput,
        (_, _, 1..) => Exit::Incomplete,
        _ => Exit::Done,
    })
}
