//! The first page of help, which lists the commands by task. Clap can only list them in one row.

use clap::CommandFactory;

use super::args::Args;

const TASKS: [(&str, &[&str]); 8] = [
    ("Get a verdict", &["run", "init", "describe"]),
    ("Find what meets the requirements", &["advise", "sweep", "tune", "buffer"]),
    ("Understand a result", &["explain", "compare", "report", "export", "serve"]),
    ("Match real hardware", &["config", "calibrate"]),
    ("Check the simulator", &["check", "validate", "conformance"]),
    ("Share a team's machines", &["cluster", "runs", "sweeps", "save"]),
    ("Carry real messages", &["live", "send", "recv"]),
    ("Look things up", &["schemes", "scenarios", "settings", "schema", "completions"]),
];

/// Returns the command line's parser, with that page.
pub fn parser() -> clap::Command {
    let parser = Args::command();
    let (header, literal) = (parser.get_styles().get_header(), parser.get_styles().get_literal());
    let mut page = String::from("{about}\n\n{usage-heading} {usage}\n");
    for (task, names) in TASKS {
        page += &format!("\n{header}{task}:{header:#}\n");
        for name in names {
            let about = parser.find_subcommand(name).and_then(|it| it.get_about());
            page +=
                &format!("  {literal}{name:13}{literal:#}{}\n", about.expect("it is a command"));
        }
    }
    page += &format!("\n{header}Options:{header:#}\n{{options}}{{after-help}}");
    parser.help_template(page)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_page_lists_every_command_once_and_the_main_job_first() {
        let page = parser().render_help().to_string();
        let listed = page.lines().filter_map(|line| line.strip_prefix("  ")?.split(' ').next());
        let listed = Vec::from_iter(listed);
        assert_eq!(listed[0], "run");
        for command in Args::command().get_subcommands().filter(|it| !it.is_hide_set()) {
            let name = command.get_name();
            assert_eq!(listed.iter().filter(|it| **it == name).count(), 1, "{name}");
        }
    }
}
