//! Flow files.

use fabric_model::Experiment;
use fabric_scenario::{Error, Request, Scenario};

use crate::{Folder, SMALL, assert_refused, first_run, gzip, request};

const HEADER: &str = "id,src,dst,bytes,start_ns,priority,after,tag\n";

/// Runs the flow file `f` on eight hosts, whose switch is node 8.
fn import(flows: impl AsRef<[u8]>) -> Result<Scenario, Error> {
    let folder = Folder::new();
    let flows = Some(folder.write("f", flows));
    Scenario::load(&Request { flows, ..request(folder.write("s.toml", SMALL), &[]) })
}

#[test]
fn a_doubtful_file_is_read_as_its_run_read_it_only_in_the_folder_of_that_run() {
    let folder = Folder::new();
    let path = folder.write("input-1.txt", "src\tdst\tbytes\tstart_ns\n0\t1\t64\t12.345\n");
    let load = || folder.load(SMALL, &[&format!("flows=[{{file='{}'}}]", path.display())]);
    assert!(load().is_err());
    folder.write("summary.json", "{}");
    assert_eq!(first_run(load()).flows.iter().next().unwrap().delay.as_picos(), 12_345);
}

fn describe(run: &Experiment) -> Vec<String> {
    let line = |flow: &fabric_model::workload::Flow| {
        let (message, after) = (flow.message, &flow.after);
        let (src, delay, tag) = (flow.src, flow.delay, &run.tags[message.tag.0 as usize]);
        let fabric_model::workload::Message { id, dst, bytes, priority, .. } = message;
        format!("{id}: {src}->{dst} {bytes} p{priority} {tag} {delay} after {after:?}")
    };
    run.flows.iter().map(line).collect()
}

/// Each of `count` flows waits for the next, and the last for `last_after`.
fn chain(count: usize, last_after: &str) -> String {
    let rows: String = (1..count).map(|next| format!("{},0,1,1,0,,{next},\n", next - 1)).collect();
    format!("{HEADER}{rows}{},0,1,1,0,,{last_after},\n", count - 1)
}

#[test]
fn hpcc_and_conweave_flows_keep_their_times_and_replace_other_loads() {
    let hpcc = "2\n0 1 3 100 2000000 2.000001500\n2 3 1 100 0 1e-06\n9 9 a spare record";
    let conweave = "2 \r\n0 1 3 2000000 2.000001500\r\n\r\n2 3 1 0 0.000001\r\n";
    for contents in [hpcc.into(), conweave.into(), gzip(hpcc)] {
        let run = first_run(import(contents));
        let expected =
            ["0: 0->1 2MB p3 flow 2000001.5us after []", "1: 2->3 0B p1 flow 1us after []"];
        assert_eq!(describe(&run), expected);
        assert_eq!(run.fabric.loads, []);
    }
}

#[test]
fn csv_columns_are_found_by_name_and_some_may_be_empty_or_absent() {
    let run = first_run(import(format!("{HEADER}7,0,1,10,5,1,9 9,\"a,b\"\n9,1,2,20,0.5,,,\n")));
    assert_eq!(
        describe(&run),
        [
            "7: 0->1 10B p1 a,b 5ns after [Delivered(MessageId(9))]",
            "9: 1->2 20B p3 flow 500ps after []"
        ]
    );

    let scenario = import("\u{feff}bytes, dst, src, start_ns, afer\n10, 1, 0, 5, 3");
    assert!(
        scenario.as_ref().unwrap().warnings()[0].ends_with("f:1: ignoring unknown columns: afer")
    );
    assert_eq!(describe(&first_run(scenario)), ["0: 0->1 10B p3 flow 5ns after []"]);
}

#[test]
fn a_bad_row_gets_its_line_with_either_line_ending() {
    for (row, words) in [
        ("2,0,0,1,0,,,", "to itself"),
        ("2,0,8,1,0,,,", "is a switch"),
        ("2,9,0,1,0,,,", "no host 9"),
        ("1,0,1,1,0,,,", "duplicate id 1"),
        ("2,0,1,1,0,,5,", "unknown id 5"),
        ("2,0,1,1,0,,2,", "2 -> 2"),
        ("2,0,1,1,0,8,,", "use 0 to 7"),
        ("2,0,1,-1,0,,,", "number of bytes"),
        ("2,0,1,9999999999999999,0,,,", "too large"),
        ("2,0,1,1,NaN,,,", "start time"),
        ("2,0,1,1,1e300,,,", "start time"),
        ("2,0,1,1,1e15,,1,", "11 days"),
        ("9223372036854775808,0,1,1,0,,,", "2^63"),
        ("2,0,1,1", "truncated"),
    ] {
        let text = format!("{HEADER}1,0,1,1,1,,,\n\n{row}\n");
        assert_refused(import(text.replace('\n', "\r\n")), "f:4", words);
        assert_refused(import(text), "f:4", words);
    }
    assert_refused(import("1,0,1,1,0,,,\n"), "f:1", "header");
}

#[test]
fn a_cycle_is_shown_without_what_merely_waits_for_it() {
    assert_refused(import(chain(4, "1")), "f:5", ": 1 -> 2 -> 3 -> 1");
}

#[test]
fn a_long_file_keeps_its_order_and_its_first_mistake_is_the_one_shown() {
    let row = |number: u64| format!("0,1,{number},0,t{}\n", number % 7 + number / 10_000);
    let text = format!("src,dst,bytes,start_ns,tag\n{}", String::from_iter((0..50_000).map(row)));
    let with_blanks = text.replace(",t3\n", ",t3\r\n\n  \r");
    for text in [text.clone(), with_blanks, text.replace(",t3\n", ",\"t3\n\"\n")] {
        let run = first_run(import(text));
        assert_eq!(run.flows.len(), 50_000);
        for (number, flow) in (0..).zip(run.flows.iter()) {
            assert_eq!((flow.message.id.0, flow.message.bytes.0), (number, number));
            assert_eq!(u64::from(flow.message.tag.0), number % 7 + number / 10_000);
        }
    }
    let spoilt = text.replace("0,1,30000,", "1,1,30000,").replace(",40000,", ",many,");
    assert_refused(import(spoilt), "f:30002", "itself");
    let after_blanks =
        text.replace(",t0\n", ",t0\n \n").replace(",30000,", ",9999999999999999999,");
    assert_refused(import(after_blanks), "f:31431", "too large");
}

#[test]
fn a_chain_of_half_a_million_is_fine_until_it_closes() {
    assert_eq!(first_run(import(chain(500_000, ""))).flows.len(), 500_000);
    assert_refused(import(chain(500_000, "0")), "f:500001", "4 -> (499991 more) -> 499996");
}

#[test]
fn a_short_file_is_truncated_unless_its_count_has_one_stray_digit() {
    let records = "0 1 3 100 1000 2\n0 2 3 100 1000 2\n";
    assert!(import(format!("27\n{records}")).unwrap().warnings()[0].contains("2 of its 27"));
    assert_refused(import(format!("27\n{}", records.trim_end())), "f:3", "truncated");
    assert_refused(import(format!("3\n{records}")), "f:3", "2 of its 3");
    assert_refused(import(format!("3\n{records}0 3 3 100 10")), "f:4", "5 fields, not 6");
    assert_refused(import(""), "f:1", "empty");
}

#[test]
fn a_file_that_may_be_cut_in_its_last_field_gets_a_warning() {
    let workload = "MICRO\n1\nlayer -1 0 NONE 0 0 NONE 0 0 ALLREDUCE 1000 100\n";
    for (set, whole) in [
        ("flows=[{file='f'}]", "src,dst,bytes,start_ns\n1,0,1000,300000\n"),
        ("flows=[{file='f'}]", "1\n1 0 3 100 1000 0.0009\n"),
        ("flows=[{file='f',ranks=2}]", workload),
        ("fault_file='f'", "at_ns,kind,a,b,for_ns\n0,crash,1,,5000\n"),
        ("topology={kind='file',file='f'}", "3 1 2\n2\n0 2 1Gbps 1us 0\n1 2 1Gbps 1us 0.001\n"),
    ] {
        for (text, is_cut) in [(whole, false), (&whole[..whole.len() - 2], true)] {
            let folder = Folder::new();
            folder.write("f", text);
            let mut scenario = vec![set, "reads=[{clients='0',servers='1',bytes='1kB'}]"];
            if !set.starts_with("topology") {
                scenario.push("topology={kind='star',hosts=2}");
            }
            let path = folder.write("s.toml", scenario.join("\n"));
            let warnings = Scenario::load(&request(path, &[])).unwrap().warnings().join("\n");
            let warning = format!("/f:{}: the last line has no line break", text.lines().count());
            assert_eq!(warnings.contains(&warning), is_cut, "{text}: {warnings}");
        }
    }
}

#[test]
fn a_gzip_file_cut_anywhere_is_refused() {
    let packed = gzip(&chain(3, ""));
    for length in 2..packed.len() {
        let error = import(&packed[..length]).unwrap_err().to_string();
        assert!(error.contains("/f:") && error.contains("truncated"), "{error}");
    }
}

#[test]
fn later_files_and_generated_loads_take_ids_after_the_largest() {
    let folder = Folder::new();
    folder.write("a.csv", format!("{HEADER}40,0,1,1,0,,,\n"));
    folder.write("b.txt", "1\n0 1 3 100 1 0");
    let toml = format!(
        "{SMALL}[[flows]]\nfile = 'a.csv'\npriority = 1\n[[flows]]\nfile = 'b.txt'\ntag = 'b'"
    );
    let run = first_run(folder.load(&toml, &[]));
    assert_eq!(
        describe(&run),
        ["40: 0->1 1B p1 flow 0ps after []", "41: 0->1 1B p3 b 0ps after []"]
    );
    assert_eq!(run.fabric.loads[0].first_id.0, 42);

    folder.write("a.csv", format!("{HEADER}{},0,1,1,0,,,\n", i64::MAX - 2));
    assert_refused(folder.load(&toml, &[]), "s.toml:4", "2^63");
}

#[test]
fn flows_beyond_the_count_get_a_warning_and_prose_does_not() {
    let flows = "1\n0 1 3 100 2000 2\n";
    let scenario = import(format!("{flows}2 1 3 100 2000 2\n3 1 3 100 2000 2\nsrc dst\n")).unwrap();
    let [warning] = scenario.warnings() else { panic!("{:?}", scenario.warnings()) };
    assert!(warning.contains("f:3: the count on the first line leaves out 2 flows"), "{warning}");
    assert!(import("1\n0 1 3 100 2000 2 # first\nsrc,dst,bytes,start_ns\n").is_err());
    let joined = import(format!("{flows}src dst\n{flows}")).unwrap();
    assert!(joined.warnings()[0].contains("f:5: the count on the first line leaves out 1 flow"));
    assert!(import(format!("{flows}First line: flow #\n")).unwrap().warnings().is_empty());
}

#[test]
fn the_flows_of_ns3_rdma_are_not_taken_for_tiny_flows_of_hpcc() {
    for certain in ["500000 2 10", "1000 2.0 9.5"] {
        assert_refused(import(format!("1\n1 0 3 {certain}\n")), "f:2", "ns3-rdma");
    }
    let ambiguous = import("1\n1 0 3 1000 2 10\n").unwrap();
    assert!(ambiguous.warnings()[0].contains("may be ns3-rdma's"));
    let of_hpcc = import("2\n1 0 3 70000 1 2\n2 0 3 70001 1000 2\n").unwrap();
    assert!(of_hpcc.warnings().is_empty());
}

#[test]
fn a_stored_run_of_the_flows_of_ns3_rdma_still_opens() {
    let folder = Folder::new();
    folder.write("f", "1\n1 0 3 500000 2 10\n");
    let path = folder.write("s.toml", format!("{SMALL}[[flows]]\nfile = 'f'"));
    let loaded = fabric_scenario::Loader::within(folder.0.path()).load(&request(path, &[]));
    assert!(loaded.unwrap().warnings()[0].contains("ns3-rdma"));
}
