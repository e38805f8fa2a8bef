//! What the program says about itself, for people, editors and shells.

use clap::CommandFactory;
use clap_complete::Shell;

use crate::args::Args;
use crate::exit::{Outcome, print_line};

pub fn schema_text() -> String {
    format!("{:#}\n", fabric_scenario::schema().as_value())
}

pub fn schema() -> Outcome {
    print_line(schema_text().trim_end())
}

pub fn settings() -> Outcome {
    print_line(fabric_scenario::settings_reference().trim_end())
}

pub fn completions(shell: Shell) -> Outcome {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Args::command(), crate::args::NAME, &mut script);
    let script = String::from_utf8_lossy(&script);
    if shell != Shell::Bash {
        return print_line(script);
    }
    // For bash, clap_complete 4.6 spells a name with a hyphen in two ways, which then never match.
    print_line(script.replace("fabric__subcmd__bench", "fabric__bench"))
}
