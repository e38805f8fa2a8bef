//! Copies are made again whatever has become of their server.

use fabric_study::BUILD;

use super::{Cluster, NO_ROOM};
use crate::cluster::workers::make_a_program_without;
use crate::harness::wait_for;

#[test]
fn the_others_make_up_the_copies_of_a_dead_server_and_give_them_up_when_it_is_back() {
    let cluster = Cluster::new("--servers 5 --workers 0 --copies 2 --as-separate-machines");
    let runs = cluster.save_runs(1, 24);
    let shares = cluster.wait_for_copies(2, &runs, &[1, 2, 3, 4, 5]);
    assert!(shares[3] > 0);

    cluster.kill_server("server-3");
    cluster.edit_file_of(3, |text| format!("{NO_ROOM}{text}"));
    let _full = cluster.start_server("server-3");
    cluster.kill_server("server-4");
    assert_eq!(cluster.wait_for_copies(2, &runs, &[1, 2, 3, 5])[2], shares[2]);

    let _fourth = cluster.start_server("server-4");
    assert_eq!(cluster.wait_for_copies(2, &runs, &[1, 2, 3, 4, 5]), shares);
}

#[test]
fn servers_that_are_replaced_by_empty_ones_of_another_build_get_their_files_and_say_so_until_then() {
    let cluster = Cluster::new("--servers 3 --workers 0 --copies 2 --as-separate-machines");
    let runs = cluster.save_runs(1, 12);
    let shares = cluster.wait_for_copies(2, &runs, &[1, 2, 3]);
    make_a_program_without(&cluster, BUILD);
    let start = |number| {
        let server = format!("cluster server c/server-{number}.toml --dir c/server-{number}");
        cluster.test_dir.start_under("sh other.sh", &server)
    };
    let says = |text: &str| cluster.status().warnings.iter().any(|it| it.contains(text));

    cluster.lose(1);
    cluster.edit_file_of(1, |text| format!("{NO_ROOM}{text}"));
    let full = start(1);
    wait_for("both warnings", || (says("server-1 is build") && says("server-1 is still comparing")).then_some(()));
    drop(full);
    cluster.edit_file_of(1, |text| text.replace(NO_ROOM, ""));

    let mut servers = vec![start(1)];
    for number in 1..=3 {
        if number > 1 {
            cluster.lose(number);
            servers.push(start(number));
        }
        assert_eq!(cluster.wait_for_copies(2, &runs, &[1, 2, 3]), shares);
        wait_for("no warning of it", || (!says(&format!("server-{number} is still comparing"))).then_some(()));
    }
    cluster.wait_for_servers(3);
    cluster.assert_fetches(&runs);
}
