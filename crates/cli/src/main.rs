//! The `fabric-bench` program. What it does is in `command/`.

fabric_bench::command_allocator!();

fn main() -> std::process::ExitCode {
    fabric_bench::command::execute().into()
}
