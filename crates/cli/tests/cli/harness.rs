//! A user's folder, the command run in it, and the run folders that it leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use fabric_model::settings::Settings;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// Only a hang takes this long, however slow the machine.
pub const PATIENCE: Duration = Duration::from_secs(300);

/// Eight servers answer one client, under two schemes, with a queue small enough to pause them.
pub const INCAST: &str = r#"schemes = ["dcqcn", "hpcc"]
[topology]
kind = "star"
hosts = 9
[switch]
queue_limit = "200kB"
[[reads]]
servers = 8
clients = 1
bytes = "256KiB"
"#;

/// Asks until there is an answer.
#[track_caller]
pub fn wait_for<T>(what: &str, mut ask: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(answer) = ask() {
            return answer;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Says that this test has left something out. What `eprintln!` writes is hidden if a test passes.
pub fn say_skipped(why: &str) {
    let test = std::thread::current().name().unwrap_or("a test").to_owned();
    std::io::stderr().write_all(format!("SKIPPED in {test}: {why}\n").as_bytes()).unwrap();
}

#[track_caller]
pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A wrapper under which a command can start so many `threads`, for lack of room for more stacks.
/// The limit on tasks would not hold for root.
#[cfg(target_os = "linux")]
pub fn with_room_for(threads: u64) -> String {
    let (stack, room) = (4_u64 << 30, (4 * threads + 3) << 30);
    format!("env MALLOC_ARENA_MAX=1 RUST_MIN_STACK={stack} prlimit --as={room}")
}

/// Calls `report` on `o`, and returns the verdict that it writes.
pub fn report(test_dir: &TestDir, flags: &str) -> Value {
    test_dir.call(&format!("report o {flags}")).exits(0);
    serde_json::from_slice(&std::fs::read(test_dir.path("o/verdict.json")).unwrap()).unwrap()
}

/// The names in a folder.
pub fn names_in(dir: &Path) -> BTreeSet<String> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.map(|entry| entry.file_name().into_string().unwrap()).collect()
}

/// Flips one bit of the byte after the last `marker` in a file. Doing so again undoes it.
pub fn flip_after(path: &Path, marker: &str) {
    let mut bytes = fs::read(path).unwrap();
    let at = bytes.windows(marker.len()).rposition(|it| it == marker.as_bytes()).unwrap();
    bytes[at + marker.len()] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// The flags that give this test program's profile to a command that reads no scenario of the test's.
pub fn profile_flags() -> String {
    crate::PROFILE.map(|name| format!("--profile {name}")).unwrap_or_default()
}

/// The time that two NICs and this many `switches` add to a packet's trip. It is 0 under `ideal`.
pub fn latency_ns(switches: u64) -> u64 {
    let Settings { switch, nic, .. } =
        if crate::PROFILE.is_some() { Settings::ideal() } else { Settings::default() };
    (nic.send_latency + switch.latency * switches + nic.receive_latency).as_nanos()
}

fn is_scenario_without_profile(contents: &[u8]) -> bool {
    let table = toml::from_slice::<toml::Table>(contents);
    table.is_ok_and(|table| table.contains_key("topology") && !table.contains_key("profile"))
}

/// A temporary folder to run the command in.
pub struct TestDir(TempDir);

impl TestDir {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// A folder that holds `scenario.toml`.
    pub fn with_scenario(scenario: &str) -> Self {
        let test_dir = Self::new();
        test_dir.write("scenario.toml", scenario);
        test_dir
    }

    /// As [`Self::with_scenario`], but without this test program's profile. Under `ideal`, collectives have no
    /// slices, and no estimate is sure.
    pub fn on_default_hardware(scenario: &str) -> Self {
        let test_dir = Self::new();
        fs::write(test_dir.path("scenario.toml"), scenario).unwrap();
        test_dir
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Writes a file. A scenario that names no profile gets that of this test program.
    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        let contents = contents.as_ref();
        let profile = crate::PROFILE.filter(|_| is_scenario_without_profile(contents));
        let first_line = profile.map(|name| format!("profile = \"{name}\"\n")).unwrap_or_default();
        fs::write(self.path(name), [first_line.as_bytes(), contents].concat()).unwrap();
    }

    /// Compiles C `source` to a library for `LD_PRELOAD`, unless one of this `name` is there already.
    pub fn compile_library(&self, name: &str, source: &str) -> PathBuf {
        let [file, library] = ["c", "so"].map(|ending| self.path(&format!("{name}.{ending}")));
        if !library.exists() {
            std::fs::write(&file, source).unwrap();
            let mut compiler = Command::new("cc");
            compiler.args(["-shared", "-fPIC", "-o"]).args([&library, &file]);
            assert!(compiler.status().unwrap().success());
        }
        library
    }

    /// Runs the command while the file or folder whose path has this `ending` gives I/O errors.
    #[cfg(target_os = "linux")]
    pub fn call_with_unreadable(&self, ending: &str, args: &str) -> Ended {
        let library = self.compile_library("fail_reads", include_str!("fail_reads.c"));
        let wrapper = format!("env LD_PRELOAD={} FAILING={ending}", library.display());
        self.start_under(&wrapper, args).wait()
    }

    /// Runs the command once for each read or look-up of the open file whose path has this `ending`, and
    /// has only that one give an I/O error.
    #[cfg(target_os = "linux")]
    pub fn call_with_each_failed_read(
        &self,
        ending: &str,
        args: &str,
        mut judge: impl FnMut(Ended),
    ) {
        let library = self.compile_library("fail_reads", include_str!("fail_reads.c"));
        let wrapper = format!("env LD_PRELOAD={} FAILING={ending}", library.display());
        for only in 1.. {
            let ended = self.start_under(&format!("{wrapper} ONLY={only}"), args).wait();
            if std::fs::remove_file(self.path("failed")).is_err() {
                return assert!(only > 1, "{ending} was never read");
            }
            judge(ended);
        }
    }

    /// Starts the command. `args` are split at spaces.
    pub fn start(&self, args: &str) -> Running {
        self.start_under("", args)
    }

    /// Starts it through a `wrapper` such as `env A=1`, which must become it.
    pub fn start_under(&self, wrapper: &str, args: &str) -> Running {
        let mut words = wrapper.split_whitespace().chain([env!("CARGO_BIN_EXE_fabric-bench")]);
        // Files never fill up as pipes do, and stray children cannot hold them open against us.
        let [stdout, stderr] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let mut command = Command::new(words.next().unwrap());
        // A process that a test has stopped gets SIGHUP if its process group is orphaned, as the
        // tests' own is when the shell that started them ends. A group whose parent is the test
        // program cannot be. But at a terminal, the command must stay within reach of Ctrl-C.
        if File::open("/dev/tty").is_err() {
            command.process_group(0);
        }
        let child = command
            .args(words.chain(args.split_whitespace()))
            .current_dir(self.0.path())
            .env_remove("FABRIC_BENCH_CLUSTER")
            .stdin(Stdio::null())
            .stdout(stdout.try_clone().unwrap())
            .stderr(stderr.try_clone().unwrap())
            .spawn()
            .unwrap();
        Running { args: args.to_owned(), child, stdout, stderr }
    }

    /// Runs the command to its end.
    pub fn call(&self, args: &str) -> Ended {
        self.start(args).wait()
    }

    pub fn run_folder(&self, out: &str, scheme: &str, seed: u64) -> RunFolder<'_> {
        RunFolder { test_dir: self, dir: format!("{out}/{scheme}/seed-{seed}") }
    }

    /// Every scheme that the command offers.
    pub fn schemes(&self) -> Vec<String> {
        let listed = self.call("schemes --json").exits(0).stdout;
        let schemes: Vec<Value> = serde_json::from_str(&listed).unwrap();
        schemes.iter().map(|scheme| scheme["name"].as_str().unwrap().to_owned()).collect()
    }

    /// All that is here: each file with its bytes, and each folder with none.
    pub fn contents(&self) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
        let (mut contents, mut unseen) = (BTreeMap::new(), vec![self.path("")]);
        while let Some(path) = unseen.pop() {
            unseen.extend(names_in(&path).iter().map(|name| path.join(name)));
            contents.insert(path.clone(), fs::read(path).ok());
        }
        contents
    }
}

/// A command under way. It is killed if its test fails.
pub struct Running {
    args: String,
    pub child: Child,
    stdout: File,
    stderr: File,
}

impl Running {
    /// Its standard output so far.
    pub fn printed(&self) -> String {
        Self::text_of(&self.stdout)
    }

    /// Its standard error so far.
    pub fn complained(&self) -> String {
        Self::text_of(&self.stderr)
    }

    fn text_of(file: &File) -> String {
        let mut text = vec![0; file.metadata().unwrap().len() as usize];
        file.read_exact_at(&mut text, 0).unwrap();
        String::from_utf8_lossy(&text).into_owned()
    }

    pub fn wait(mut self) -> Ended {
        let status = wait_for(&self.args, || self.child.try_wait().unwrap());
        let [stdout, stderr] = [&self.stdout, &self.stderr].map(|mut file| {
            let mut text = String::new();
            file.rewind().and_then(|()| file.read_to_string(&mut text)).unwrap();
            text
        });
        Ended { args: format!("{} ({status})", self.args), code: status.code(), stdout, stderr }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        // A test that has waited in vain for a server says little without that server's log.
        if std::thread::panicking() {
            let (args, status) = (&self.args, self.child.try_wait());
            println!("`{args}` has the exit status {status:?}, and said:\n{}", self.complained());
        }
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

pub struct Ended {
    args: String,
    /// `None` if a signal ended it.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ended {
    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "{}\n{}{}", self.args, self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn prints(self, text: &str) -> Self {
        assert!(self.stdout.contains(text), "{}: no `{text}` in\n{}", self.args, self.stdout);
        self
    }

    #[track_caller]
    pub fn complains(self, text: &str) -> Self {
        // Where a line breaks depends on the length of the temporary folder's path.
        let unwrapped = Vec::from_iter(self.stderr.split_whitespace()).join(" ");
        assert!(
            self.stderr.contains(text) || unwrapped.contains(text),
            "{}: no `{text}` in\n{}",
            self.args,
            self.stderr
        );
        self
    }
}

/// A row of a table, by column.
pub type Row = BTreeMap<String, String>;

pub fn number(row: &Row, column: &str) -> u64 {
    row[column].parse().unwrap()
}

pub struct RunFolder<'a> {
    test_dir: &'a TestDir,
    /// Relative to the test folder.
    pub dir: String,
}

impl RunFolder<'_> {
    pub fn path(&self, name: &str) -> PathBuf {
        self.test_dir.path(&self.dir).join(name)
    }

    pub fn summary(&self) -> Value {
        serde_json::from_slice(&fs::read(self.path("summary.json")).unwrap()).unwrap()
    }

    /// Replaces one of the run's files, as a forger would who also renews the hashes.
    pub fn doctor(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
        self.renew_hashes();
    }

    /// Makes the summary vouch for the files that the folder now has.
    pub fn renew_hashes(&self) {
        fabric_records::renew_hashes(&self.path("")).unwrap();
    }

    /// Leaves the summary as that of a run which was cut short.
    pub fn make_interrupted(&self) {
        let mut summary = self.summary();
        (summary["status"], summary["reason"]) = ("incomplete".into(), "interrupted".into());
        summary["digest"].take();
        self.doctor("summary.json", summary.to_string());
    }

    /// Leaves the summary as versions wrote it that recorded neither hashes nor their build.
    pub fn make_as_before_hashes(&self) {
        let mut summary = self.summary();
        let fields = summary.as_object_mut().unwrap();
        fields.retain(|name, _| !["build", "files", "checksum"].contains(&name.as_str()));
        fs::write(self.path("summary.json"), summary.to_string()).unwrap();
    }

    pub fn digest(&self) -> String {
        self.summary()["digest"].as_str().expect("the run has a digest").to_owned()
    }

    pub fn tables(&self) -> Vec<String> {
        let names = names_in(&self.path(""));
        names.iter().filter_map(|name| Some(name.strip_suffix(".parquet")?.to_owned())).collect()
    }

    pub fn export(&self, table: &str) -> String {
        self.test_dir.call(&format!("export {} {table}", self.dir)).exits(0).stdout
    }

    pub fn rows(&self, table: &str) -> Vec<Row> {
        let text = self.export(table);
        csv::Reader::from_reader(text.as_bytes()).deserialize().map(Result::unwrap).collect()
    }

    /// A column of numbers.
    pub fn column(&self, table: &str, column: &str) -> Vec<u64> {
        self.rows(table).iter().map(|row| row[column].parse().unwrap()).collect()
    }

    /// Checks that nothing differs but where the two ran and how long that took.
    #[track_caller]
    pub fn assert_same_result_as(&self, other: &Self) {
        let names = format!("{} and {}", self.dir, other.dir);
        let [ours, theirs] = [self, other].map(|run| {
            let mut summary = run.summary();
            for field in [
                "placement",
                "wall_seconds",
                "began_unix_seconds",
                "asked_unix_micros",
                "attempts",
                "resumed_from_ns",
            ] {
                summary[field].take();
            }
            // These are hashes of bytes, and what the bytes say is compared here.
            for field in ["checksum", "files"] {
                summary[field].take();
            }
            (summary, run.tables())
        });
        assert_eq!(ours, theirs, "{names}");
        for table in self.tables() {
            let [ours, theirs] = [self, other].map(|run| {
                let mut csv = Vec::new();
                let run = fabric_records::Run::open(&run.path("")).unwrap();
                run.export_csv(&table, &mut csv).unwrap();
                String::from_utf8(csv).unwrap()
            });
            let first = ours.lines().zip(theirs.lines()).find(|(a, b)| a != b);
            assert!(ours == theirs, "{names} differ in `{table}`, first at {first:?}");
        }
    }
}
