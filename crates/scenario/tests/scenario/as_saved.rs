//! Files as spreadsheets, pandas and other simulators save them.

use fabric_model::Experiment;
use fabric_scenario::{Error, Request, Scenario};

use crate::{Folder, SMALL, assert_refused, first_run, load, request};

/// Loads [`SMALL`] with the file `f` as its flows, its faults or its topology.
fn with(role: &str, contents: impl AsRef<[u8]>) -> Result<Scenario, Error> {
    let folder = Folder::new();
    let file = |wanted| (role == wanted).then(|| folder.write("f", &contents));
    let [flows, faults, topology] = ["flows", "faults", "topology"].map(file);
    let sets: &[&str] = if role == "topology" { &["reads.servers=1"] } else { &[] };
    Scenario::load(&Request {
        flows,
        faults,
        topology,
        ..request(folder.write("s.toml", SMALL), sets)
    })
}

fn flows_of(contents: impl AsRef<[u8]>) -> Vec<String> {
    first_run(with("flows", contents)).flows.iter().map(|flow| format!("{flow:?}")).collect()
}

#[test]
fn flows_are_the_same_however_they_were_saved() {
    let plain = "id,src,dst,bytes,start_ns,after\n1,0,1,1000000,2.5,\n2,1,2,4096,0,1\n";
    let clean = flows_of(plain);
    assert_eq!(clean.len(), 2);
    for saved in [
        "sep=;\r\nID;Src;Dst;Bytes;Start ns;After;\r\n1;0;1;1.000.000;2,5;;\r\n;;;;;;\r\n2;1;2;4096;0;1;\r\n",
        "\tid\tsrc\tdst\tbytes\tstart_ns\tafter\n0\t1\t0\t1\t1E+06\t2.5\t\n1\t2\t1\t2\t4096\t0\t1\n",
        "id,src,dst,bytes,start_ns,priority,after\n1.0,0.0,1.0,1000000.0,2.5,3.0,\n2,1,2,4096,0,,1.0\n",
        "2027\nid,src,dst,bytes,start_ns,after\n1,0,1,1000000,2.5,\n2,1,2,4096,0,1\n",
        "id,src,dst,bytes,start_ns,after,note\n1,0,1,1000000,2.5,,\"a\nb \" \n2,1,2,4096,0,1,\n",
        "Flows of May\n\nafter,id,src,dst,bytes,start_ns\n,1,0,1,\"1,000,000\",2.5\n1,2,1,2,\"4,096\",0\n,,,,,\n",
    ] {
        assert_eq!(flows_of(saved), clean, "{saved}");
    }
    let marked = format!("\u{feff}{plain}");
    assert_eq!(flows_of(Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes))), clean);
}

#[test]
fn a_number_with_two_meanings_is_refused() {
    for (separator, row, words) in [
        (";", "0;1;1.000;0;", "thousands or decimals"),
        (";", "0;1;64;1,500;", "thousands or decimals"),
        (";", "0;1;64;0;1,0", "is not a message's id"),
        (",", "0,1,64.000,0,", "may mark thousands"),
        (",", "0,1,1.5,0,", "write a whole number"),
        (",", "0,1,9007199254740993.0,0,", "write a whole number"),
    ] {
        let header = ["src", "dst", "bytes", "start_ns", "after"].join(separator);
        assert_refused(with("flows", format!("{header}\n{row}\n")), "f:2", words);
    }
}

#[test]
fn the_columns_of_faults_are_found_by_name() {
    let clean = first_run(with("faults", "at_ns,kind,a,b,for_ns\n2000,link_down,0,8,9000\n"));
    let saved =
        with("faults", "Kind;A;B;At_ns;For_ns;Remark\nLINK_DOWN;0;8.0;2000;9000;\"a; b\"\n;;;;;\n");
    let warnings = saved.as_ref().unwrap().warnings().join("\n");
    assert!(warnings.contains("ignoring unknown columns: Remark"), "{warnings}");
    assert!(!clean.fabric.faults.is_empty());
    assert_eq!(first_run(saved).fabric.faults, clean.fabric.faults);
    assert_refused(with("faults", "at_ns,kind,a,b,for_us\n"), "f:1", "no `for_ns` column");
}

#[test]
fn topologies_of_ns3_datacenter_are_read_and_hpccs_may_still_break_lines_anywhere() {
    let read = |start: &str, rate: &str| {
        let text = format!("{start}\n0 2 {rate} 1us 0\n1 2 {rate} 1us 0\n");
        format!("{:?}", first_run(with("topology", text)).fabric.topology)
    };
    for start in ["3 1 1 2\n2", "3 1 1 2 25000000000 100000000000\n2", "3 1 2 2"] {
        assert_eq!(read(start, "25000000000.0"), read("3 1 2\n2", "25Gbps"), "{start}");
    }
}

#[test]
fn a_distribution_in_fractions_equals_its_twin_in_percent() {
    let loads = |points: &str| {
        let folder = Folder::new();
        folder.write("sizes", points);
        let table = "[[background]]\nhosts = 2\nload = 0.1\nduration = '1ms'\nsizes = 'sizes'\n";
        let Experiment { fabric, .. } = first_run(folder.load(&format!("{SMALL}{table}"), &[]));
        format!("{:?}", fabric.loads)
    };
    assert_eq!(loads("0 0\n4000 0.07\n1e+06 1\n"), loads("0 0\n4000 7\n1000000 100\n"));
}

#[test]
fn each_msg_of_a_connection_is_a_message() {
    let matrix = |marks: [&str; 2]| {
        let lines = marks.map(|mark| format!("0->2 {mark} start 0 size 10000\n"));
        flows_of(format!("Nodes 4\nConnections 2\n{}", lines.concat()))
    };
    assert_eq!(matrix(["id 1 msg", "id 1 msg 7"]), matrix(["id 2", "id 3"]));
}

#[test]
fn an_inference_workload_runs_as_it_would_without_its_mode() {
    let programs = |mode: &str| {
        let text = format!(
            "HYBRID_TRANSFORMER ep: 4 all_gpus: 4 {mode} ga: 1\n1\n\
             experts -1 9000 ALLTOALL_EP 262144 0 NONE 0 0 NONE 0 100\n"
        );
        format!("{:?}", crate::programs_of(&first_run(with("flows", text))))
    };
    assert_eq!(programs("mode: 1"), programs(""));
}

#[test]
fn a_misplaced_key_is_not_offered_as_its_own_correction() {
    let variant = format!("{SMALL}[scheme.dcqcn]\nset.topology.hosts = 4\n");
    assert_refused(load(&variant, &[]), "s.toml:9", "a variant cannot change `topology`");
    let misplaced = format!("{SMALL}[pfc]\ntopology = 4\n");
    assert_refused(load(&misplaced, &[]), "s.toml:9", "at the top of the scenario");
}

#[test]
fn a_point_before_three_digits_marks_decimals_only_if_the_file_shows_so() {
    let file = |separator: &str, first_row: &str| {
        format!("src dst bytes start_ns\n{first_row}\n1 2 64 250.000\n").replace(' ', separator)
    };
    let clean = flows_of("src,dst,bytes,start_ns\n0,1,1000000,0\n1,2,64,250\n");
    for separator in [",", ";", "\t", "|"] {
        assert_eq!(flows_of(file(separator, "0 1 1000000 0.000")), clean);
        for row in ["0 1 1.000.000 0", "0 1 64 1.250.000", "0 1 1.000.000 0.5"] {
            assert_refused(with("flows", file(separator, row)), "f:3", "thousands or decimals");
        }
    }
    assert_eq!(flows_of(file(",", "0 1 1000000 0")), clean);
    assert_eq!(flows_of("src;dst;bytes;start_ns\n0;1;1 000 000,0;0\n1;2;64;250\n"), clean);
    assert_refused(with("flows", file("\t", "0 1 1000000 0")), "f:3", "thousands or decimals");
    let faults = "at_ns\tkind\ta\tfor_ns\n250.000\tfreeze\t0\t1.000.000\n";
    assert_refused(with("faults", faults), "f:2", "thousands or decimals");
}

#[test]
fn a_stray_quote_is_refused_and_swallows_no_row() {
    let file = |[title, first, second]: [&str; 3]| {
        format!("src,dst,bytes,start_ns,{title}\r\n0,1,64,0,{first}\r\n1,2,64,0,{second}\r\n")
    };
    for second in ["", "\"cool-down", "\"closed\""] {
        assert_refused(with("flows", file(["note", "\"warm-up", second])), "f:2", "not closed");
    }
    assert_refused(with("flows", file(["\"note", "", ""])), "f:1", "not closed");
    let faults = "at_ns,kind,a,for_ns,note\n0,freeze,0,9,\"one\n0,freeze,1,9,\n";
    assert_refused(with("faults", faults), "f:2", "not closed");
    assert_eq!(flows_of(file(["note", "\"two\r\n\"\"lines\"\"\"", "19\" rack"])).len(), 2);
}

#[test]
fn no_title_makes_a_csv_another_tools_file() {
    let table = "src,dst,bytes,start_ns\n0,1,64,0\n";
    for title in [
        "Connections of job 7",
        "DATACENTER A",
        "[draft] flows",
        "# columns: src, dst, bytes, start_ns",
    ] {
        assert_eq!(flows_of(format!("{title}\n{table}")), flows_of(table), "{title}");
    }
    assert_eq!(flows_of("MODEL;SRC;DST;BYTES;START_NS\nllama;0;1;64;0\n"), flows_of(table));
}

#[test]
fn a_distribution_that_may_be_cut_after_a_first_digit_gets_a_warning() {
    for (points, is_doubted) in [("0 0\n10000 1", true), ("0 0\n10000 1\n", false)] {
        let folder = Folder::new();
        folder.write("sizes", points);
        let table = "[[background]]\nhosts = 2\nload = 0.1\nduration = '1ms'\nsizes = 'sizes'\n";
        let warnings = folder.load(&format!("{SMALL}{table}"), &[]).unwrap().warnings().concat();
        assert_eq!(warnings.contains("cut short"), is_doubted);
    }
}
