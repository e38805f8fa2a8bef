//! Copies are made again whatever has become of their server.

use fabric_study::BUILD;

use super::{Cluster, NO_ROOM};
use crate::cluster::workers::make_a_program_without;
use crate::harness::{names_in, wait_for};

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
fn copies_that_were_made_up_for_an_absent_server_go_although_the_servers_have_new_disks() {
    let cluster = Cluster::new("--servers 3 --workers 0 --copies 2 --as-separate-machines");
    let runs = cluster.save_runs(1, 24);
    let shares = cluster.wait_for_copies(2, &runs, &[1, 2, 3]);
    let mut servers = Vec::new();
    for number in [2, 1] {
        cluster.lose(number);
        servers.push(cluster.start_server(&format!("server-{number}")));
        cluster.wait_for_copies(2, &runs, &[1, 2, 3]);
        cluster.status_where("every file", |status| {
            status.servers.iter().filter(|it| it.lacking == Some(0)).count() == 3
        });
    }

    drop(servers.pop());
    cluster.wait_for_copies(2, &runs, &[2, 3]);
    let _first = cluster.start_server("server-1");
    assert_eq!(cluster.wait_for_copies(2, &runs, &[1, 2, 3]), shares);
}

#[test]
fn a_result_that_moves_to_new_servers_stays_on_an_old_one_for_as_long_as_a_backup_may_take() {
    let cluster = Cluster::new("--servers 3 --workers 0 --copies 2 --as-separate-machines");
    let (runs, old, new) = (cluster.save_runs(1, 40), [1, 2, 3], [4, 5, 6]);
    cluster.wait_for_copies(2, &runs, &old);
    for host in super::own_addresses() {
        cluster.test_dir.call(&format!("cluster add-server {host} --dir c")).exits(0);
    }
    cluster.up(0);
    cluster.wait_until_settled_with(6);
    let count = |run, servers: [usize; 3]| cluster.holders(run, &servers).len();
    assert!(runs.iter().any(|run| count(run, new) == 2));

    // A copy goes at once if another old server keeps its own.
    wait_for("surplus copies to go", || {
        let moved_once = runs.iter().filter(|run| count(run, new) == 1);
        let (gone, kept): (Vec<_>, Vec<_>) = moved_once.partition(|run| count(run, old) == 1);
        (gone.len() > 3 * kept.len()).then_some(())
    });
    std::thread::sleep(std::time::Duration::from_secs(12));
    assert!(runs.iter().all(|run| count(run, old) > 0));

    cluster.wait_a_day_for_copies(2, &runs, &[1, 2, 3, 4, 5, 6]);
    assert!(runs.iter().any(|run| count(run, old) == 0));
}

#[test]
fn servers_that_are_replaced_by_empty_ones_of_another_build_get_their_files_and_say_so_until_then()
{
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
    wait_for("both warnings", || {
        (says("server-1 is build") && says("server-1 is still comparing")).then_some(())
    });
    drop(full);
    cluster.edit_file_of(1, |text| text.replace(NO_ROOM, ""));

    let mut servers = vec![start(1)];
    for number in 1..=3 {
        if number > 1 {
            cluster.lose(number);
            servers.push(start(number));
        }
        assert_eq!(cluster.wait_for_copies(2, &runs, &[1, 2, 3]), shares);
        wait_for("no warning of it", || {
            (!says(&format!("server-{number} is still comparing"))).then_some(())
        });
    }
    cluster.wait_for_servers(3);
    cluster.assert_fetches(&runs);
}

#[test]
fn a_file_that_names_only_full_servers_still_saves_and_fetches() {
    let cluster = Cluster::with_workers(0);
    cluster.copy("c/cluster.toml", "first.toml");
    (0..2).for_each(|_| _ = cluster.add_server());
    cluster.kill_all_servers();
    (1..=3).for_each(|it| cluster.edit_file_of(it, |text| format!("{NO_ROOM}{text}")));
    let _servers = cluster.start_servers(1..=5);
    cluster.wait_until_up_to_date(5);

    cluster.test_dir.call("run scenario.toml --scheme hpcc --out local").exits(0);
    cluster.test_dir.call("save local --cluster first.toml").exits(0);
    let fetch = format!("runs fetch {} --out back --cluster first.toml", cluster.runs()[0].key);
    cluster.test_dir.call(&fetch).exits(0);
}

#[test]
fn a_result_that_no_second_disk_took_does_not_stay_for_ever() {
    let cluster = Cluster::with_workers(0);
    cluster.kill_all_servers();
    (2..=3).for_each(|it| cluster.edit_file_of(it, |text| format!("{NO_ROOM}{text}")));
    let mut servers = cluster.start_servers(1..=3);
    cluster.wait_until_up_to_date(3);
    cluster.try_to_save(1, 1).exits(3).complains("full");
    // A running server also remembers for ten minutes that it was asked to hold them.
    servers.remove(&1);
    servers.extend(cluster.start_servers([1]));

    let store = cluster.test_dir.path("c/server-1/store");
    let files = || {
        let folders = names_in(&store).into_iter().filter(|it| it.len() == 2);
        Vec::from_iter(folders.flat_map(|it| names_in(&store.join(it))))
    };
    assert!(!files().is_empty());
    files().iter().for_each(|it| cluster.age("server-1", it.parse().unwrap()));
    wait_for("their removal", || files().is_empty().then_some(()));
}
