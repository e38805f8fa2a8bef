//! Only the keys of the servers on the list count.

use std::fs;
use std::process::Command;

use super::Cluster;
use super::old_lists::end_of;
use crate::harness::wait_for;

const GET_VERSION: &str = "
import http.client, ssl, sys
tls = ssl.create_default_context(cafile='authority.pem')
tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
tls.load_cert_chain('pair.pem')
link = http.client.HTTPSConnection(sys.argv[1].removeprefix('https://'), context=tls)
link.request('GET', '/version')
assert link.getresponse().status == 200";

impl Cluster {
    /// Whether the second server's etcd answers the owner of this `file`, on its ports for clients and for peers.
    fn etcd_answers(&self, file: &str) -> [bool; 2] {
        let [etcd, second] = [file, "c/server-2.toml"].map(|file| {
            let file = fs::read_to_string(self.test_dir.path(file)).unwrap();
            file.parse::<toml::Table>().unwrap()["etcd"].clone()
        });
        let pair = ["key", "certificate"].map(|it| etcd["client"][it].as_str().unwrap());
        self.test_dir.write("pair.pem", pair.concat());
        self.test_dir.write("authority.pem", etcd["authority"].as_str().unwrap());
        ["endpoints", "peers"].map(|port| {
            let mut get = Command::new("python3");
            get.args(["-c", GET_VERSION, second[port][1].as_str().unwrap()]);
            get.current_dir(self.test_dir.path("")).output().unwrap().status.success()
        })
    }
}

#[test]
fn a_removed_servers_certificate_does_not_open_etcd() {
    let cluster = Cluster::new("--servers 4 --workers 0 --as-separate-machines");
    cluster.remove_server_in_the_end(1);
    let wait_for_refusal = || {
        wait_for("etcd to let in only the servers that stay", || {
            let files = ["c/server-3.toml", "c/server-1.removed"];
            (files.map(|it| cluster.etcd_answers(it)) == [[true; 2], [false; 2]]).then_some(())
        })
    };
    wait_for_refusal();
    cluster.lose(2);
    let _second = cluster.start_server("server-2");
    wait_for_refusal();
}

#[test]
fn a_server_that_is_removed_after_a_restore_is_revoked() {
    let cluster = Cluster::new("--servers 3 --workers 0 --as-separate-machines");
    cluster.test_dir.call("cluster down --dir c").exits(0);
    cluster.copy("c", "image");
    let servers = cluster.replace_first_two();
    cluster.stored_list_with(4, "removed", 2);
    drop(servers);
    cluster.restore_all();
    let _restored = cluster.start_servers(1..=3);
    (0..3).for_each(|index| _ = wait_for("its answer", || cluster.runs_at(index)));
    end_of(cluster.start_later(4)).exits(3);

    cluster.copy("later/server-4.toml", "c/server-4.toml");
    let answers = |number| cluster.etcd_answers(&format!("later/server-{number}.toml"));
    wait_for("etcd to trust its authority", || (answers(4) == [true; 2]).then_some(()));
    cluster.remove_server_in_the_end(4);
    wait_for("its refusal", || ([4, 3].map(answers) == [[false; 2], [true; 2]]).then_some(()));
}

#[test]
fn a_new_server_joins_only_while_a_server_that_has_signed_for_it_is_left() {
    let cluster = Cluster::new("--servers 4 --workers 0 --as-separate-machines");
    fs::create_dir(cluster.test_dir.path("kept")).unwrap();
    ["c/cluster.toml", "c/server-1.toml"].iter().for_each(|it| cluster.copy(it, "kept"));
    let add = |host| cluster.test_dir.call(&format!("cluster add-server {host} --dir kept"));
    let [early, late, _] = super::own_addresses();
    add(early).exits(0);
    cluster.add_server();
    cluster.remove_server_in_the_end(1);

    let refused = cluster.test_dir.start("cluster server kept/server-5.toml --dir kept/server-5");
    end_of(refused).exits(2).complains("no server's key has signed");
    add(late).exits(2).complains("the file of no server that the cluster has");
    let fifth = cluster.start_server("server-5");
    cluster.wait_until_up_to_date(4);

    cluster.remove_server_in_the_end(5);
    end_of(fifth).exits(2);
    cluster.copy("c/server-5.removed", "c/server-6.toml");
    cluster.edit_file_of(6, |text| text.replace("number = 5", "number = 6"));
    end_of(cluster.start_server("server-6")).exits(2).complains("a removed server's certificate");
}

#[test]
fn the_file_of_a_server_that_has_never_joined_keeps_no_other_from_being_added() {
    let cluster = Cluster::new("--servers 1 --workers 0 --as-separate-machines");
    cluster.add_server();
    cluster.add_server();
    let _third = cluster.start_server("server-3");
    cluster.wait_until_up_to_date(2);
    let [from, to] = ["c/server-1.toml", "first.toml"].map(|it| cluster.test_dir.path(it));
    fs::rename(&from, &to).unwrap();
    cluster.add_server();
    fs::rename(to, from).unwrap();
    let _fourth = cluster.start_server("server-4");
    cluster.wait_until_up_to_date(3);
}
