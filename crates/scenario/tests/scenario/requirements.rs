use fabric_scenario::{Error, Metric, Request, Requirement, Scenario};

const INCAST: &str = "[topology]\nkind = \"star\"\nhosts = 3\n\n\
                      [[reads]]\nservers = 2\nclients = 1\nbytes = \"1kB\"\n\n[requirements]\n";

fn load(text: &str, sets: &[&str]) -> Result<Scenario, Error> {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("asks.toml");
    std::fs::write(&path, text).unwrap();
    let sets = sets.iter().map(|&set| set.to_owned()).collect();
    Scenario::load(&Request { scenario: Some(path), sets, ..Request::default() })
}

#[test]
fn limits_are_read_with_their_units() {
    for (metric, text, limit) in [
        (Metric::ReadP99, "under 8ms", 8e6),
        (Metric::ReadP99, "<= 8 ms", 8e6),
        (Metric::BusBandwidth, "over 10GB/s", 10.0),
        (Metric::BusBandwidth, "80Gb/s", 10.0),
        (Metric::Throughput, "at least 5GB/s", 40.0),
        (Metric::PausedShare, "under 1%", 0.01),
        (Metric::PeakQueue, "at most 2MB", 2e6),
        (Metric::SlowdownP99, "under 20x", 20.0),
        (Metric::Overflow, "none", 0.0),
    ] {
        assert_eq!(Requirement::parse(metric, text).unwrap().limit, limit, "{text}");
    }
}

#[test]
fn under_leaves_out_the_limit_and_at_most_allows_it() {
    let parse = |text| Requirement::parse(Metric::ReadP99, text).unwrap();
    assert!(!parse("under 8ms").is_met_by(8e6));
    assert!(parse("at most 8ms").is_met_by(8e6));
    assert!(!parse("at most 8ms").is_met_by(f64::INFINITY));
    assert_eq!(parse("under 8ms").margin(6e6), 0.25);
}

#[test]
fn a_mistake_is_pointed_at_and_comes_with_a_remedy() {
    for (line, problem, remedy) in [
        ("read_p999 = \"under 8ms\"", "unknown metric `read_p999`", "did you mean `read_p99`?"),
        ("read_p99 = 8", "`8` is not a", "a number and a unit"),
        ("read_p99 = \"over 8ms\"", "less `read_p99` is better", "\"under\""),
        ("bus_bandwidth = \"over 10GB\"", "`10GB` is not a bandwidth", "10GB/s"),
        ("paused_share = 0.01", "not a percentage", "1%"),
        ("overflow = false", "not a limit", "overflow = "),
        ("overflow = \"under 0\"", "nothing is under zero", "none"),
    ] {
        let error = load(&format!("{INCAST}{line}\n"), &[]).unwrap_err();
        assert!(error.to_string().contains("asks.toml:11: "), "{error}");
        assert!(error.to_string().contains(problem), "{error}");
        assert!(error.remedy().contains(remedy), "{}", error.remedy());
    }
}

#[test]
fn requirements_travel_with_the_resolved_scenario_and_change_no_run() {
    let text = format!("{INCAST}overflow = \"none\"\nread_p99 = \"under 8ms\"\nfairness = 0.9\n");
    let asking = load(&text, &["requirements.fairness=any"]).unwrap();
    let asked: Vec<_> = asking.requirements().iter().map(|it| it.metric).collect();
    assert_eq!(asked, [Metric::ReadP99, Metric::Overflow]);

    let repeated = load(&asking.resolved("hpcc", 1).toml, &[]).unwrap();
    assert_eq!(repeated.requirements(), asking.requirements());
    let plain = load(INCAST, &[]).unwrap();
    assert_eq!(asking.build("hpcc", 1).unwrap(), plain.build("hpcc", 1).unwrap());
}

#[test]
fn a_requirement_can_name_one_load_in_a_file_or_a_flag_and_keeps_it_when_resolved() {
    let text = format!("{INCAST}read_p99 = \"9ms\"\n[requirements.storage]\nread_p99 = \"8ms\"\n");
    let asking = load(&text, &["requirements.storage.undelivered=none"]).unwrap();
    let keys = Vec::from_iter(asking.requirements().iter().map(|it| it.key().to_string()));
    assert_eq!(keys, ["read_p99", "storage.read_p99", "storage.undelivered"]);

    let repeated = load(&asking.resolved("hpcc", 1).toml, &[]).unwrap();
    assert_eq!(repeated.requirements(), asking.requirements());
    assert_eq!(
        load(&text, &["requirements.storage.read_p99=any"]).unwrap().requirements().len(),
        1
    );
}

#[test]
fn a_requirement_on_a_load_that_cannot_have_it_is_refused_with_a_remedy() {
    for (line, problem, remedy) in [
        ("storag.read_p99 = \"8ms\"", "no load has the tag `storag`", "did you mean `storage`?"),
        ("storage.bus_bandwidth = \"1GB/s\"", "only [[training]] have", "name another load"),
        ("storage.peak_queue = \"1MB\"", "belongs to the whole fabric", "[requirements]"),
        ("read_p99.storage = \"8ms\"", "`storage` is not a metric", "storage.read_p99"),
    ] {
        let error = load(&format!("{INCAST}{line}\n"), &[]).unwrap_err();
        assert!(error.to_string().contains("asks.toml:11: "), "{error}");
        assert!(error.to_string().contains(problem), "{error}");
        assert!(error.remedy().contains(remedy), "{}", error.remedy());
    }
}

#[test]
fn a_load_of_writes_can_be_held_to_a_fairness() {
    let text = "topology = { kind = 'star', hosts = 4 }
        writes = [{ tag = 'backup', servers = 1, clients = 2, bytes = '1MiB' }]
        requirements.backup.fairness = 0.9";
    assert_eq!(load(text, &[]).unwrap().requirements()[0].key().to_string(), "backup.fairness");
}
