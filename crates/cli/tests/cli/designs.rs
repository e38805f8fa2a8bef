//! `run a.toml b.toml`, and the counts and prices of parts. All prices here are made up.

use serde_json::{Value, json};

use crate::harness::TestDir;

const PRICES: &str = "[prices]\ncurrency = 'USD'\nswitch = { leaf = 1000, spine = 2000 }\noptic = { 100Gbps = 50 }\n\
    fibre = 5\ncopper = 10\nnic = 100\nkwh = 0.5\nyears = 2\nwatts = { switch = 200, optic = 10 }\n";

/// Four hosts send 1 MB each to another leaf. That takes 330 µs on one uplink, and 165 µs on two.
fn design(spines: u32) -> String {
    format!(
        "schemes = ['pfc-only']\nflows = [{{ file = 'f.csv' }}]\nrouting.balance = 'spray'\n\
         nic.recovery = 'selective-repeat'\nrequirements.last_delivery = 'under 260us'\n\
         [topology]\nkind = 'clos'\nleaves = 2\nhosts_per_leaf = 4\nspines = {spines}\nleaf_uplinks = {spines}\n\
         host_leaf.length = '2m'\nleaf_spine.length = '30m'\n"
    )
}

fn three_designs(prices: &str) -> TestDir {
    let test_dir = TestDir::new();
    test_dir.write("f.csv", "src,dst,bytes,start_ns\n0,4,1e6,0\n1,5,1e6,0\n2,6,1e6,0\n3,7,1e6,0\n");
    test_dir.write("one.toml", design(1) + prices);
    test_dir.write("two.toml", design(2));
    test_dir.write("four.toml", design(4));
    test_dir
}

fn verdict(test_dir: &TestDir, args: &str) -> Value {
    serde_json::from_str(&test_dir.call(&format!("run {args} --json")).exits(0).stdout).unwrap()
}

fn counts(design: &Value) -> [u64; 4] {
    ["switches", "optics", "cables", "nics"].map(|part| design["bill"][part].as_u64().unwrap())
}

#[test]
fn the_cheapest_design_that_passes_is_named_and_can_be_priced_again_without_a_run() {
    let test_dir = three_designs(PRICES);
    let ended = test_dir.call("run four.toml one.toml two.toml --out o --require").exits(0);
    // Two leaves, two spines, 8 optics, 4 fibres, 8 copper cables and 8 NICs cost 7,300. They draw 880 W,
    // which costs 7,708.80 in two years.
    ended.prints("two is the cheapest design that meets every requirement").prints("15,009 USD");
    let page = std::fs::read_to_string(test_dir.path("o/report.html")).unwrap();
    assert!(
        page.contains("href=\"two/report.html\"") && test_dir.path("o/two/report.html").exists()
    );
    test_dir.call("check o").exits(0);
    test_dir.call("report o").exits(2).complains("compares designs");
    test_dir.call("run two.toml --out o").exits(2).complains("compares designs");

    let before = test_dir.run_folder("o/two", "pfc-only", 1).summary();
    test_dir.write("four.toml", design(4) + &PRICES.replace("2000", "1").replace("0.5", "0"));
    let again = verdict(&test_dir, "one.toml four.toml two.toml --out o --resume");
    let designs = again["designs"].as_array().unwrap();
    let order = Value::from_iter(designs.iter().map(|it| json!([it["name"], it["passes"]])));
    assert_eq!(order, json!([["four", true], ["two", true], ["one", false]]));
    assert_eq!((&again["cheapest"], counts(&designs[1])), (&json!("four"), [4, 8, 12, 8]));
    assert_eq!(test_dir.run_folder("o/two", "pfc-only", 1).summary(), before);
    test_dir.call("run two.toml --out alone").exits(0);
    assert_eq!(test_dir.run_folder("alone", "pfc-only", 1).digest(), before["digest"]);
}

#[test]
fn without_prices_no_design_is_called_the_cheapest_and_the_gate_needs_one_that_passes() {
    let test_dir = three_designs("");
    assert_eq!(verdict(&test_dir, "two.toml four.toml")["cheapest"], Value::Null);
    test_dir.call("run one.toml two.toml").exits(0).prints("Only two meets every requirement");
    let strict = "run one.toml two.toml --require --set requirements.last_delivery=10us";
    test_dir.call(strict).exits(1).prints("No design");
}

#[test]
fn the_shipped_designs_are_compared_in_every_engine() {
    for engine in ["packet", "fluid", "sampled"] {
        let flags = format!(
            "--engine {engine} --set prices.switch=1 --set requirements.bus_bandwidth=1GB/s"
        );
        let flags = flags + " --set requirements.overflow=any";
        let found = verdict(&TestDir::new(), &format!("design-full design-lean {flags}"));
        assert_eq!(found["cheapest"], "design-lean", "{engine}: {}", found["notes"]);
        assert!(found["notes"].to_string().contains("`optic`, `fibre`, `copper` and `nic`"));
    }
}

/// A fat tree of k-port switches has 5k²/4 switches and k³/4 hosts, and as many links in each of its three
/// tiers (Al-Fares and others, SIGCOMM 2008).
#[test]
fn the_parts_of_a_fat_tree_follow_its_closed_form() {
    let test_dir = TestDir::with_scenario(
        "reads = [{ servers = 2, clients = 1, bytes = '1kB' }]\n[topology]\nkind = 'clos'\npods = 8\nleaves = 32\n\
         spines = 32\ncore = 16\nhosts_per_leaf = 4\n",
    );
    let describe = |flags: &str| test_dir.call(&format!("describe scenario.toml {flags}")).exits(0);
    describe("").prints("switches 80, optics 768, cables 384, NICs 128.");
    describe("--set topology.host_leaf.length=3m").prints("optics 512, cables 384");
    describe("--set topology.host_leaf.delay=10ns").prints("optics 512, cables 384");
    describe("--set topology.length=3m --set topology.medium=fibre")
        .prints("optics 768, cables 384");
}

#[test]
fn designs_that_cannot_be_compared_are_refused_before_any_run() {
    let test_dir = three_designs(PRICES);
    for (other, words) in [
        (format!("load_scale = 0.5\n{}", design(2)), "one sends 4 MB and the other 2 MB"),
        (design(2).replace("260us", "1ms"), "only one requires"),
        (design(2) + &PRICES.replace("USD", "EUR"), "`prices.currency`"),
        (design(2) + &PRICES.replace("nic = 100\n", ""), "`prices.nic`"),
        (design(2) + &PRICES.replace("switch = 200, ", ""), "`prices.watts.switch`"),
        (design(2) + &PRICES.replace("optic = 10", "optic = 10, nic = 9"), "`prices.watts.nic`"),
        (design(2) + "rate = '400Gbps'\n", "`prices.optic` has no figure for `400Gbps`"),
        (design(2) + "[prices]\nswitch = { laef = 1 }\n", "did you mean `leaf`"),
        (design(2) + "[prices]\nnic = -1\n", "out of range"),
        (design(2) + "[prices]\nnic = '$5'\n", "not a number"),
        (design(2) + "[prices]\nkwh = 1\n", "`prices.years`"),
    ] {
        test_dir.write("other.toml", other);
        test_dir.call("run one.toml other.toml --out o").exits(2).complains(words);
    }
    test_dir
        .call("run one.toml ./one.toml --out o")
        .exits(2)
        .complains("two designs are called one");
    assert!(!test_dir.path("o").exists());
    test_dir.write("other.toml", format!("pfc.reaction = '1ns'\n{}", design(2)));
    assert!(
        verdict(&test_dir, "one.toml other.toml")["notes"].to_string().contains("`pfc.reaction`")
    );
}

#[test]
fn advice_and_sweeps_price_hardware_by_the_same_count() {
    let test_dir = three_designs("[prices]\ncurrency = 'USD'\noptic = 50\nfibre = 5\n");
    let advise = "advise one.toml --vary topology.leaf_uplinks=4,2 --budget 30 --seeds 1 --fresh-seeds 2 --out a";
    // Each leaf gets one more fibre, with two optics.
    test_dir.call(advise).exits(0).prints("2 uplinks on each leaf (hardware, 210 USD)");
    test_dir.call("sweep one.toml --vary topology.leaf_uplinks=1,2 --out s").exits(0).prints("420");
    let table = std::fs::read_to_string(test_dir.path("s/sweep.csv")).unwrap();
    let ends = [",switches,optics,cables,nics,watts,cost", ",3,4,10,8,,210", ",3,8,12,8,,420"];
    assert!(table.lines().zip(ends).all(|(line, end)| line.ends_with(end)), "{table}");
}

#[test]
fn a_design_is_on_sale_if_any_of_its_passing_schemes_is() {
    let test_dir = TestDir::new();
    for (name, prices) in [("small", [30, 36]), ("large", [100, 120])] {
        let [cheap, dear] = prices;
        let scenario = format!(
            "topology = {{ kind = 'star', hosts = 3 }}\nreads = [{{ servers = 2, clients = 1, bytes = '1kB' }}]\n\
             switch.buffer = '8MB'\nscheme.dcqcn.set.switch.buffer = '9MB'\nprices.switch = {{ 8MB = {cheap}, 9MB = {dear} }}\n"
        );
        test_dir.write(&format!("{name}.toml"), scenario);
    }
    let verdict = verdict(&test_dir, "large.toml small.toml");
    assert_eq!(verdict["cheapest_on_sale"], "small");
    assert!(verdict["answer"].as_str().unwrap().ends_with("is small, under dcqcn, for 36."));
}

#[test]
fn more_seeds_for_one_design_do_not_leave_the_old_answer_standing() {
    let test_dir = three_designs(PRICES);
    test_dir.call("run one.toml two.toml --out results/o").exits(0);
    let site = crate::site::Site::serve(&test_dir, "");
    assert!(site.get("/").contains("Only two meets") && !site.get("/").contains("0 runs"));
    assert!(site.get("/report?sweep=o").contains("href=\"/report?sweep=o%2Ftwo\""));

    let files = ["designs.json", "report.html"].map(|name| test_dir.path("results/o").join(name));
    let contents = files.each_ref().map(|file| std::fs::read(file).unwrap());
    test_dir
        .call("run two.toml --seeds 2 --out results/o/two --resume")
        .exits(0)
        .complains("was removed");
    for (file, contents) in files.iter().zip(contents) {
        assert!(!file.exists());
        std::fs::write(file, contents).unwrap();
    }
    let list = crate::site::Site::serve(&test_dir, "").get("/");
    assert!(list.contains("out of date") && !list.contains("Only two meets"));
}

#[test]
fn an_edited_report_of_one_design_is_refused_before_anything_changes() {
    let test_dir = three_designs(PRICES);
    test_dir.call("run one.toml two.toml --out o").exits(0);
    test_dir.write("o/two/report.html", "Quoted in March.");
    let before = test_dir.contents();
    test_dir.call("run one.toml two.toml --out o --resume --seeds 2").exits(2);
    assert!(test_dir.contents() == before);
}

/// Returns the verdict on two designs for one all-reduce, each with these keys of its topology and these others.
fn on_rails(designs: [[&str; 2]; 2]) -> Value {
    let test_dir = TestDir::new();
    for (name, [topology, others]) in ["a.toml", "b.toml"].into_iter().zip(designs) {
        let scenario = format!(
            "schemes = ['dcqcn']\nservers = {{ count = 8, gpus = 4 }}\ntraining = [{{ ranks = 'gpus', bytes = '1MiB' }}]\n\
             topology = {{ kind = 'rail-optimised', {topology} }}\n{others}"
        );
        test_dir.write(name, scenario);
    }
    verdict(&test_dir, "a.toml b.toml")
}

#[test]
fn designs_that_differ_only_in_their_fabrics_are_compared_without_a_note() {
    let fault = "faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '1s' }]";
    let is_noted = |pair: [[&str; 2]; 2]| on_rails(pair)["notes"].to_string().contains("differ in");
    for pair in [
        [["length = '30m'", ""], ["host_leaf.length = '3m', leaf_spine.length = '30m'", ""]],
        [["servers_per_leaf = 4", fault], ["servers_per_leaf = 2", fault]],
        [
            ["rails = 4", "switch.preset = 'tomahawk-5'"],
            ["rails = 4", "switch.preset = 'spectrum-4'"],
        ],
        [["rails = 4", "nccl.proto = 'll'"], ["rails = 4", "nccl.proto = 'simple'"]],
    ] {
        assert!(!is_noted(pair), "{pair:?}");
    }
    assert!(is_noted([["rails = 4", fault], ["rails = 4", &fault.replace("leaf-0", "leaf-1")]]));
}

#[test]
fn a_switch_beyond_the_capacity_of_its_chip_is_not_on_sale() {
    let verdict = on_rails([
        ["rails = 1", "switch.preset = 'tomahawk-2'\nprices.switch = 1"],
        ["rails = 1", "switch.preset = 'tomahawk-5'\nprices.switch = 5"],
    ]);
    assert_eq!([&verdict["cheapest"], &verdict["cheapest_on_sale"]], ["a", "b"]);
    assert!(verdict["notes"].to_string().contains("could not be built"));
}

#[test]
fn advice_prices_two_purchases_by_the_parts_that_they_need_together() {
    let test_dir =
        three_designs("[prices]\noptic = { 100Gbps = 100, 200Gbps = 1000, 400Gbps = 1500 }\n");
    for (rates, price) in [("100Gbps,200Gbps", 7600.0), ("200Gbps,400Gbps", 5600.0)] {
        let flags =
            format!("--vary topology.leaf_spine.rate={rates} --vary topology.leaf_uplinks=1,2");
        let advise = format!(
            "advise one.toml --set requirements.last_delivery=120us --fresh-seeds 2 --json {flags}"
        );
        let advice: Value = serde_json::from_str(&test_dir.call(&advise).exits(0).stdout).unwrap();
        assert_eq!(advice["best"]["price"], price);
    }
}

#[test]
fn different_prices_of_energy_get_a_note() {
    let test_dir = three_designs(PRICES);
    let notes = || verdict(&test_dir, "one.toml two.toml --out o --resume")["notes"].to_string();
    assert!(!notes().contains("`prices.kwh`"));
    test_dir.write("two.toml", design(2) + &PRICES.replace("0.5", "0.1"));
    assert!(notes().contains("`prices.kwh`"));
}

#[test]
fn designs_whose_checkpoints_go_to_other_numbers_of_hosts_get_a_note() {
    let test_dir = TestDir::new();
    for (name, hosts) in [("one.toml", 1), ("four.toml", 4), ("also-four.toml", 4)] {
        let design = format!(
            "schemes = ['dcqcn']\nservers = {{ count = 4, gpus = 1 }}\nstorage.hosts = {hosts}\n\
             topology.kind = 'rail-optimised'\n[[jobs]]\nranks = 4\niterations = 1\ncheckpoint.every = 1\n\
             model = {{ parameters = 1e5, layers = 2, hidden = 64, sequence = 64 }}"
        );
        test_dir.write(name, design);
    }
    let notes = |designs| verdict(&test_dir, designs)["notes"].to_string();
    assert!(notes("one.toml four.toml").contains("1 storage host in one, and to 4 in four"));
    assert!(!notes("four.toml also-four.toml").contains("storage"));
}

#[test]
fn no_other_command_writes_a_report_among_designs_that_have_no_verdict_yet() {
    let test_dir = three_designs(PRICES);
    test_dir.call("run one.toml two.toml --out o").exits(0);
    let assert_refusals = || {
        let before = test_dir.contents();
        for command in [
            "run o --resume --require",
            "report o",
            "run two.toml --out o",
            "sweep two.toml --vary nic.qps=1,2 --out o",
            "advise two.toml --out o",
        ] {
            test_dir.call(command).exits(2).complains("compares designs");
        }
        assert!(test_dir.contents() == before);
    };
    assert_refusals();
    // A kill before the second design leaves this.
    std::fs::remove_dir_all(test_dir.path("o/two")).unwrap();
    for name in ["o/designs.json", "o/report.html"] {
        std::fs::remove_file(test_dir.path(name)).unwrap();
    }
    assert_refusals();
    test_dir.call("run one.toml two.toml --out o --resume").exits(0).prints("Only two meets");
}

#[test]
fn a_part_that_only_one_design_has_needs_its_figures() {
    let test_dir = three_designs("");
    for (prices, lacking) in [
        ("copper = 10", "`prices.optic`"),
        ("copper = 10\noptic = 50", "`prices.fibre`"),
        ("copper = 10\noptic = 50\nfibre = 0\nwatts.nic = 9", "`prices.watts.optic`"),
    ] {
        test_dir.write("near.toml", design(2).replace("30m", "2m") + "[prices]\n" + prices);
        for designs in ["near.toml two.toml", "two.toml near.toml"] {
            test_dir
                .call(&format!("run {designs}"))
                .exits(2)
                .complains(lacking)
                .complains("only two has");
        }
    }
    test_dir.write("near.toml", design(2).replace("30m", "2m") + PRICES);
    assert_eq!(verdict(&test_dir, "two.toml near.toml")["cheapest"], "near");
}

#[test]
fn every_command_says_what_its_totals_leave_out() {
    let test_dir = three_designs(&PRICES.replace("fibre = 5\n", ""));
    for command in ["run two.toml", "describe", "sweep --vary topology.leaf_uplinks=1,2"] {
        test_dir.call(&format!("{command} one.toml")).exits(0).prints("`fibre` and `watts.nic`");
    }
}

#[test]
fn advice_does_not_call_a_purchase_free_because_its_parts_have_no_price() {
    let test_dir = three_designs("");
    let hardware = "[prices]\ncopper = 10\n[[advise.options]]\nname = 'optical uplinks'\n\
        set = ['topology.leaf_spine.rate=400Gbps', 'topology.leaf_spine.medium=fibre']\n";
    test_dir.write("near.toml", design(1).replace("30m", "2m") + hardware);
    let advise = |flags: &str| {
        test_dir
            .call(&format!("advise near.toml --budget 30 --seeds 1 --fresh-seeds 2 {flags}"))
            .exits(0)
    };
    advise("").prints("Optical uplinks (hardware)");
    advise("--set prices.optic=50 --set prices.fibre=5").prints("(hardware, price 190)");
}

#[test]
fn a_comparison_that_begins_no_run_leaves_the_earlier_verdict() {
    let test_dir = three_designs("");
    test_dir.write("eight.toml", design(8));
    test_dir.call("run one.toml two.toml --out o").exits(0);
    let before = test_dir.contents();
    test_dir.call("run four.toml eight.toml --out o --cluster mistyped.toml").exits(2);
    assert!(test_dir.contents() == before);
}

#[test]
fn a_design_with_more_of_an_unpriced_part_is_not_called_the_cheapest() {
    let test_dir = three_designs("");
    let wide = design(1).replace("leaf_uplinks = 1", "leaf_uplinks = 8");
    for (optic, cheapest) in
        [("", json!(null)), ("optic = 0", json!("wide")), ("optic = 600", json!("two"))]
    {
        let prices = format!("[prices]\nswitch = 1000\nfibre = 5\ncopper = 10\nnic = 100\n{optic}");
        test_dir.write("wide.toml", wide.clone() + &prices);
        let said = verdict(&test_dir, "wide.toml two.toml");
        assert_eq!([&said["cheapest"], &said["cheapest_on_sale"]], [&cheapest; 2], "{said:#}");
        assert_eq!(said["answer"].as_str().unwrap().contains("has 24 more"), optic.is_empty());
    }
}

#[test]
fn designs_that_pass_have_as_many_seeds_as_any_other() {
    let test_dir = three_designs("");
    let seeds = |design: &Value| design["verdict"]["standings"][0]["seeds"].clone();
    test_dir.write("two.toml", format!("seeds = 3\n{}", design(2)));
    let said = verdict(&test_dir, "two.toml four.toml --out o");
    assert_eq!(
        said["designs"].as_array().unwrap().iter().map(seeds).collect::<Value>(),
        json!([[1, 2, 3], [1, 2, 3]])
    );
    test_dir.call("run two.toml --seed 4 --seeds 1 --out o/two").exits(0);
    let said = verdict(&test_dir, "two.toml four.toml --out o --resume");
    assert!(
        said["designs"].as_array().unwrap().iter().all(|it| seeds(it) == json!([1, 2, 3, 4])),
        "{said:#}"
    );
}

#[test]
fn a_design_keeps_its_count_of_seeds_beside_one_with_automatic_seeds() {
    let test_dir = three_designs("");
    test_dir.write("two.toml", format!("seeds = 12\n{}", design(2)));
    test_dir.write("four.toml", format!("seeds = 'auto'\n{}", design(4)));
    let said = verdict(&test_dir, "two.toml four.toml --out o");
    for design in said["designs"].as_array().unwrap() {
        let seeds = design["verdict"]["standings"][0]["seeds"].as_array().unwrap();
        assert_eq!(seeds.len(), 12, "{said:#}");
    }
}
