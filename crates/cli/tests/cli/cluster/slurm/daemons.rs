//! A real Slurm of two nodes, in a temporary folder and on a loopback address of its own.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command};

use tempfile::TempDir;

use crate::harness::wait_for;

const MISSING: &str = "this test needs `apt-get install slurmctld slurmd slurm-client munge`";
pub const NODES: [&str; 2] = ["n1", "n2"];

pub struct Slurm {
    dir: TempDir,
    /// Slurm listens wherever its host's name leads. An address in decimal leads to itself.
    host: u32,
    /// In the order in which they started, with the nodes last.
    daemons: Vec<Child>,
}

impl Slurm {
    pub fn start() -> Self {
        let address = fabric_cluster::local::own_loopback();
        let mut slurm =
            Self { dir: TempDir::new().unwrap(), host: address.into(), daemons: Vec::new() };
        let (dir, host) = (slurm.dir.path().display().to_string(), slurm.host);
        let nodes = NODES.iter().zip(7818..).map(|(name, port)| {
            format!("NodeName={name} NodeHostname={host} NodeAddr={address} Port={port} CPUs=4\n")
        });
        let own = format!("SlurmctldHost={host}({address})\n{}", nodes.collect::<String>());
        fs::write(slurm.conf(), own + &include_str!("slurm.conf").replace("DIR", &dir)).unwrap();
        let key = slurm.dir.path().join("key");
        fs::write(&key, uuid::Uuid::new_v4().to_string()).unwrap();
        fs::set_permissions(&key, fs::Permissions::from_mode(0o600)).unwrap();

        let files =
            format!("--key-file key --pid-file munge.pid --seed-file seed --socket {dir}/munge");
        slurm.launch("munged", &format!("--foreground --force {files}"));
        wait_for("munged", || slurm.dir.path().join("munge").exists().then_some(()));
        slurm.launch("slurmctld", "-D");
        NODES.iter().for_each(|node| slurm.launch("slurmd", &format!("-D -N {node}")));
        wait_for("idle nodes", || (slurm.ask("sinfo -h -N -o %T") == "idle\nidle\n").then_some(()));
        slurm
    }

    /// For `SLURM_CONF`.
    pub fn conf(&self) -> PathBuf {
        self.dir.path().join("slurm.conf")
    }

    /// What a command prints, which is nothing if it fails.
    pub fn ask(&self, command: &str) -> String {
        let mut words = command.split(' ');
        let mut command = Command::new(words.next().unwrap());
        let output = command.args(words).env("SLURM_CONF", self.conf()).output().expect(MISSING);
        String::from_utf8(output.stdout).unwrap()
    }

    fn launch(&mut self, daemon: &str, args: &str) {
        let program = format!("/usr/sbin/{daemon}");
        assert!(fs::exists(&program).unwrap(), "{MISSING}");
        let log =
            File::options().append(true).create(true).open(self.dir.path().join("log")).unwrap();
        let script = format!("hostname {} && exec {program} {args}", self.host);
        let mut command = Command::new("unshare");
        command.args(["--uts", "sh", "-c", &script]).env("SLURM_CONF", self.conf());
        command.current_dir(self.dir.path()).stdout(log.try_clone().unwrap()).stderr(log);
        self.daemons.push(command.spawn().expect(MISSING));
    }
}

impl Drop for Slurm {
    fn drop(&mut self) {
        for daemon in self.daemons.iter_mut().rev() {
            _ = daemon.kill();
            _ = daemon.wait();
        }
        if std::thread::panicking() {
            println!("{}", fs::read_to_string(self.dir.path().join("log")).unwrap_or_default());
        }
    }
}
