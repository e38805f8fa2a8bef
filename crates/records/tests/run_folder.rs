//! Run folders, written and read back through the public API.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use fabric_records::*;
use parquet::basic::{Compression, Encoding};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::Int64Type;
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder, WriterVersion};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use tempfile::tempdir;

fn finished(seed: u64) -> Summary {
    Summary { status: Status::Finished, seed, digest: Some("abc".into()), ..Summary::default() }
}

fn start(dir: &Path) -> RunWriter {
    RunWriter::create(dir, &finished(1), "name = 'test'\n").unwrap()
}

fn finish(writer: RunWriter, dir: &Path) -> Run {
    writer.finish(&finished(1)).unwrap();
    Run::open(dir).unwrap()
}

/// The run in `dir`, with hashes that vouch for what a test has done to it.
fn doctored(dir: &Path) -> Run {
    renew_hashes(dir).unwrap();
    Run::open(dir).unwrap()
}

fn all<R: Row>(run: &Run) -> Vec<R> {
    run.rows().unwrap().collect::<Result<_, _>>().unwrap()
}

fn csv(run: &Run, table: &str) -> Result<String, String> {
    let mut out = Vec::new();
    run.export_csv(table, &mut out).map_err(|error| error.to_string())?;
    Ok(String::from_utf8(out).unwrap())
}

/// Every third message never started.
fn message(id: u64) -> MessageRow {
    let started = |value| (!id.is_multiple_of(3)).then_some(value);
    MessageRow {
        id,
        src: u32::MAX,
        dst: 7,
        bytes: (1 << 55) - id,
        priority: 3,
        tag: "a,\"é\"".into(),
        connection: started(5),
        sequence: started(id),
        start_ns: started(10),
        delivered_ns: started(20),
        acked_ns: started(30),
        ideal_ns: 15,
        outcome: started(0).map_or(Outcome::Unfinished, |_| Outcome::Delivered),
        via: started(0).map_or(fabric_records::Via::Network, |_| fabric_records::Via::ScaleUp),
        ready_ns: started(0),
        cleared_ns: None,
        failed_ns: None,
    }
}

fn write_messages(writer: &mut RunWriter, count: u64) {
    (0..count).for_each(|id| writer.push(message(id)).unwrap());
}

#[test]
fn rows_come_back_unchanged_across_row_groups() {
    let out = tempdir().unwrap();
    let dir = run_dir(out.path(), "hpcc", 1);
    let mut writer = start(&dir);
    write_messages(&mut writer, 140_000);
    let run = finish(writer, &dir);

    assert!(dir.ends_with("hpcc/seed-1"));
    assert_eq!(run.summary, finished(1));
    assert!(all::<MessageRow>(&run).into_iter().eq((0..140_000).map(message)));
    assert_eq!(all::<PauseRow>(&run), []);
}

#[test]
fn csv_has_the_fixed_headers_and_empty_cells_for_nulls() {
    let out = tempdir().unwrap();
    let dir = out.path().join("run");
    let mut writer = start(&dir);
    write_messages(&mut writer, 2);
    let cause = DropCause::CrashedOrCut;
    writer
        .push(DropRow { at_ns: 9, node: 8, port: 1, priority: 3, src: 0, dst: 2, cause })
        .unwrap();
    let run = finish(writer, &dir);

    assert_eq!(
        csv(&run, "messages").unwrap(),
        r#"id,src,dst,bytes,priority,tag,connection,sequence,start_ns,delivered_ns,acked_ns,ideal_ns,outcome,via,ready_ns,cleared_ns,failed_ns
0,4294967295,7,36028797018963968,3,"a,""é""",,,,,,15,unfinished,network,,,
1,4294967295,7,36028797018963967,3,"a,""é""",5,1,10,20,30,15,delivered,scale_up,0,,
"#
    );
    assert_eq!(
        csv(&run, "drops").unwrap(),
        "at_ns,node,port,priority,src,dst,cause\n9,8,1,3,0,2,crashed_or_cut\n"
    );
    assert_eq!(csv(&run, "pauses").unwrap(), "node,port,priority,from_ns,until_ns\n");
    assert_eq!(csv(&run, "deliveries").unwrap(), "at_ns,host,id,connection,sequence\n");
    assert!(csv(&run, "pause").unwrap_err().contains("the tables are messages, deliveries"));
}

#[test]
fn a_run_that_never_finishes_is_incomplete_and_says_why_its_tables_cannot_be_read() {
    let out = tempdir().unwrap();
    let dir = out.path().join("run");
    write_messages(&mut start(&dir), 10);

    let json = fs::read_to_string(dir.join("summary.json")).unwrap();
    assert!(json.contains(r#""status": "incomplete""#));
    let run = Run::open(&dir).unwrap();
    assert_eq!(run.summary.reason.as_deref(), Some("interrupted"));
    assert_eq!(run.summary.digest, None);
    assert!(
        csv(&run, "messages").unwrap_err().contains("messages.parquet: its run was interrupted")
    );
    assert_eq!(fs::read_to_string(dir.join("scenario.toml")).unwrap(), "name = 'test'\n");
}

#[test]
fn of_writers_that_race_for_a_folder_exactly_one_wins() {
    let out = tempdir().unwrap();
    let dir = out.path().join("run");
    let create = || RunWriter::create(&dir, &finished(1), "");
    let results: Vec<_> = std::thread::scope(|scope| {
        let racers: Vec<_> = (0..8).map(|_| scope.spawn(create)).collect();
        racers.into_iter().map(|racer| racer.join().unwrap()).collect()
    });

    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1);
    assert_eq!(results.iter().filter(|result| matches!(result, Err(Error::Exists(_)))).count(), 7);
    assert!(matches!(create(), Err(Error::Exists(path)) if path == dir));
    assert_eq!(fs::read_dir(out.path()).unwrap().count(), 1, "the losers leave nothing behind");
}

#[test]
fn a_restart_forgets_the_rows_of_the_attempt_before() {
    let out = tempdir().unwrap();
    let dir = out.path().join("run");
    let mut writer = start(&dir);
    write_messages(&mut writer, 70_000);
    writer.restart().unwrap();
    writer.push(message(4)).unwrap();

    assert_eq!(all::<MessageRow>(&finish(writer, &dir)), [message(4)]);
}

#[test]
fn an_input_cannot_replace_a_record_or_leave_the_folder() {
    let out = tempdir().unwrap();
    let dir = out.path().join("run");
    let create = |name| RunWriter::create_with_inputs(&dir, &finished(1), "", &[(name, b"id\n")]);
    for name in ["summary.json", "drops.parquet", "../flows.csv"] {
        assert!(create(name).is_err(), "{name}");
    }
    drop(create("flows.csv").unwrap());

    assert_eq!(fs::read(dir.join("flows.csv")).unwrap(), b"id\n");
}

#[test]
fn every_bit_of_a_summary_is_guarded_by_its_checksum() {
    let out = tempdir().unwrap();
    let dir = out.path().join("run");
    finish(start(&dir), &dir);
    let path = dir.join("summary.json");
    let sound = fs::read(&path).unwrap();
    let file = fs::File::options().write(true).open(&path).unwrap();
    for (at, byte) in (0..).zip(sound) {
        for bit in 0..8 {
            file.write_all_at(&[byte ^ 1 << bit], at).unwrap();
            assert!(Run::open(&dir).is_err(), "bit {bit} of byte {at}");
        }
        file.write_all_at(&[byte], at).unwrap();
    }
    Run::open(&dir).unwrap();
}

#[test]
fn runs_are_found_in_order_of_scheme_and_seed_but_not_inside_other_runs() {
    let out = tempdir().unwrap();
    let dirs = [("a", 2), ("a", 10), ("b", 1)].map(|(scheme, seed)| {
        let dir = run_dir(out.path(), scheme, seed);
        start(&dir).finish(&finished(seed)).unwrap();
        dir
    });
    start(&dirs[0].join("nested"));
    let found = |dir| Run::find(dir).unwrap().into_iter().map(|run| run.dir).collect::<Vec<_>>();

    assert_eq!(found(out.path()), dirs);
    assert_eq!(found(&dirs[0]), dirs[..1]);
    assert!(matches!(Run::open(out.path()), Err(Error::NotARun(_))));
}

#[test]
fn a_truncated_or_swapped_table_is_an_error_that_names_it() {
    let out = tempdir().unwrap();
    let dir = out.path().join("run");
    finish(start(&dir), &dir);
    let nodes = fs::read(dir.join("nodes.parquet")).unwrap();
    fs::write(dir.join("nodes.parquet"), &nodes[..nodes.len() / 2]).unwrap();
    fs::write(dir.join("drops.parquet"), nodes).unwrap();

    let run = doctored(&dir);
    assert!(csv(&run, "nodes").unwrap_err().contains("nodes.parquet"));
    assert!(csv(&run, "drops").unwrap_err().contains("drops.parquet: its columns are not"));
}

#[test]
fn a_device_in_the_place_of_a_file_is_refused_and_not_read_for_ever() {
    let out = tempdir().unwrap();
    let dir = out.path().join("run");
    let run = finish(start(&dir), &dir);
    for name in ["summary.json", "nodes.parquet"] {
        fs::remove_file(dir.join(name)).unwrap();
        std::os::unix::fs::symlink("/dev/zero", dir.join(name)).unwrap();
    }

    assert!(Run::open(&dir).unwrap_err().to_string().contains("not a plain file"));
    assert!(csv(&run, "nodes").unwrap_err().contains("not a plain file"));
}

#[test]
fn a_figure_that_no_run_can_have_is_refused_but_any_id_or_seed_is_taken() {
    let out = tempdir().unwrap();
    let folder = |name: &str, row: MessageRow, summary: Summary| {
        let writer = start(&out.path().join(name));
        writer.push(row).unwrap();
        writer.finish(&summary).unwrap();
        Run::open(&out.path().join(name)).map_err(|error| error.to_string())
    };

    let large_id = folder("a", MessageRow { id: u64::MAX, ..message(1) }, finished(u64::MAX));
    assert_eq!(all::<MessageRow>(&large_id.unwrap())[0].id, u64::MAX);
    let late = folder("b", MessageRow { acked_ns: Some(u64::MAX), ..message(1) }, finished(1));
    assert!(csv(&late.unwrap(), "messages").unwrap_err().contains("acked_ns"));
    let long = folder("c", message(1), Summary { simulated_time_ns: u64::MAX, ..finished(1) });
    assert!(long.unwrap_err().contains("`fabric_time_ns` cannot be"));
}

#[test]
fn totals_are_read_up_to_the_most_that_their_type_holds() {
    let out = tempdir().unwrap();
    let (dir, mut summary) = (out.path().join("run"), finished(1));
    summary.link_transmissions = u64::MAX;
    summary.messages.delivered_bytes = u64::MAX;
    summary.pause.total_ns = u64::MAX;
    let row =
        fabric_records::IncastRow { from_ns: 0, until_ns: 1, host: 0, src: 1, bytes: u64::MAX };
    let writer = start(&dir);
    writer.push(row.clone()).unwrap();
    writer.push(MessageRow { bytes: u64::MAX, ..message(1) }).unwrap();
    writer.finish(&summary).unwrap();

    let run = Run::open(&dir).unwrap();
    assert_eq!(run.summary, summary);
    assert_eq!(all::<fabric_records::IncastRow>(&run), [row]);
    assert!(csv(&run, "messages").unwrap_err().contains("bytes"));
}

#[test]
fn a_page_that_claims_no_values_is_an_error_and_not_a_panic() {
    let out = tempdir().unwrap();
    let dir = out.path().join("run");
    let writer = start(&dir);
    writer.extend((0..3).map(message)).unwrap();
    let path = finish(writer, &dir).dir.join("messages.parquet");
    let mut bytes = fs::read(&path).unwrap();
    // The header of a column of differences: the size of a block, its parts, and the values.
    let header = bytes.windows(4).position(|it| it == [0x80, 0x02, 4, 3]).unwrap();
    bytes[header + 3] = 0;
    fs::write(&path, bytes).unwrap();

    assert!(csv(&doctored(&dir), "messages").unwrap_err().contains("messages.parquet"));
}

#[test]
fn a_table_that_an_earlier_version_did_not_write_is_exported_as_empty() {
    let out = tempdir().unwrap();
    let dir = out.path().join("run");
    let run = finish(start(&dir), &dir);
    let header = csv(&run, "trims").unwrap();
    std::fs::remove_file(dir.join("trims.parquet")).unwrap();
    assert_eq!(csv(&doctored(&dir), "trims").unwrap(), header);

    std::fs::remove_file(dir.join("drops.parquet")).unwrap();
    assert!(csv(&doctored(&dir), "drops").is_err());
}

/// Begins a table with these `columns`, as another program would.
fn table_writer(
    path: &Path,
    columns: &str,
    properties: WriterPropertiesBuilder,
) -> SerializedFileWriter<fs::File> {
    let schema = parse_message_type(&format!("message table {{ {columns} }}")).unwrap();
    let file = fs::File::create(path).unwrap();
    SerializedFileWriter::new(file, schema.into(), properties.build().into()).unwrap()
}

/// A run whose `backoffs` table another program has written, with one group that has these `values` in
/// each column.
fn with_backoffs(dir: &Path, values: &[i64]) -> Run {
    finish(start(dir), dir);
    let columns = BackoffRow::COLUMNS.iter().map(|name| format!("required int64 {name};"));
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(false)
        .set_encoding(Encoding::PLAIN)
        .set_data_page_row_count_limit(usize::MAX)
        .set_data_page_size_limit(usize::MAX);
    let mut file =
        table_writer(&dir.join("backoffs.parquet"), &String::from_iter(columns), properties);
    let mut group = file.next_row_group().unwrap();
    while let Some(mut column) = group.next_column().unwrap() {
        column.typed::<Int64Type>().write_batch(values, None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    file.close().unwrap();
    doctored(dir)
}

#[test]
fn a_small_table_that_unpacks_to_millions_of_rows_is_refused() {
    let folder = tempdir().unwrap();
    let rows = |name, rows| {
        let run = with_backoffs(&folder.path().join(name), &vec![0; rows]);
        run.table::<BackoffRow>().map(|table| table.len()).map_err(|error| error.to_string())
    };
    assert_eq!(rows("as pyarrow writes", 1 << 20), Ok(1 << 20));
    assert!(rows("forged", 3 << 20).unwrap_err().contains("claims 3145728 rows"));
}

#[test]
fn a_page_that_claims_to_unpack_to_a_hundred_megabytes_is_refused_unread() {
    let folder = tempdir().unwrap();
    let dir = folder.path().join("run");
    with_backoffs(&dir, &vec![0; 1 << 20]);
    // The first page follows four magic bytes. Its size takes four more, after its type and a field's header.
    let table = fs::File::options().write(true).open(dir.join("backoffs.parquet")).unwrap();
    table.write_all_at(&[0x80, 0x80, 0x80, 0x7f], 7).unwrap();
    let error = doctored(&dir).table::<BackoffRow>().unwrap_err().to_string();
    assert!(error.contains("a page claims 133169152 bytes"), "{error}");
}

#[test]
fn a_large_group_is_read_if_its_file_is_large_too() {
    let folder = tempdir().unwrap();
    let (dir, rows) = (folder.path().join("run"), (1 << 20) + 1);
    let run = with_backoffs(&dir, &Vec::from_iter((0..rows).map(|it| it * 7919 % 1_000_003)));
    assert_eq!(run.table::<BackoffRow>().unwrap().len() as i64, rows);
}

/// A run whose `qp_trace` table another program has written, with these `words` in its column of text.
fn with_variables(dir: &Path, words: &[String], properties: WriterPropertiesBuilder) -> Run {
    finish(start(dir), dir);
    let declare = |&name: &&str| match name {
        "variable" => "optional binary variable (string);".to_owned(),
        _ => format!("required int64 {name};"),
    };
    let columns = String::from_iter(QpTraceRow::COLUMNS.iter().map(declare));
    let mut file = table_writer(&dir.join("qp_trace.parquet"), &columns, properties);
    let mut group = file.next_row_group().unwrap();
    while let Some(mut column) = group.next_column().unwrap() {
        match column.untyped() {
            ColumnWriter::ByteArrayColumnWriter(column) => {
                let values = Vec::from_iter(words.iter().map(|word| word.as_str().into()));
                column.write_batch(&values, Some(&vec![1; words.len()]), None).unwrap()
            }
            _ => {
                column.typed::<Int64Type>().write_batch(&vec![0; words.len()], None, None).unwrap()
            }
        };
        column.close().unwrap();
    }
    group.close().unwrap();
    file.close().unwrap();
    doctored(dir)
}

fn with_text_in(encoding: Encoding) -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_column_encoding("variable".into(), encoding)
}

#[test]
fn text_in_a_delta_encoding_is_read() {
    let all = [Encoding::DELTA_LENGTH_BYTE_ARRAY, Encoding::DELTA_BYTE_ARRAY];
    for encoding in all {
        for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
            for count in [1, 2, 33, 129, 130, 1000] {
                let words = Vec::from_iter((0..count).map(|it| format!("rate-{}", it * it % 977)));
                let folder = tempdir().unwrap();
                let properties = with_text_in(encoding).set_writer_version(version);
                let run = with_variables(&folder.path().join("run"), &words, properties);
                let rows = run.table::<QpTraceRow>().unwrap();
                assert_eq!(Vec::from_iter(rows.iter().map(|it| it.variable.to_string())), words);
            }
        }
    }
}

#[test]
fn text_in_a_delta_encoding_is_refused_if_it_claims_too_much() {
    let folder = tempdir().unwrap();
    // Each run of lengths begins with the size of its blocks, their parts, and the number of lengths.
    let header = [0x80, 0x01, 4, 100];
    let words = Vec::from_iter((0..100).map(|it| format!("rate-{it}")));
    let (lengths, prefixes) = (Encoding::DELTA_LENGTH_BYTE_ARRAY, Encoding::DELTA_BYTE_ARRAY);
    for (encoding, nth) in [(lengths, 0), (prefixes, 0), (prefixes, 1)] {
        let dir = folder.path().join(format!("{encoding}-{nth}"));
        with_variables(&dir, &words, with_text_in(encoding));
        let path = dir.join("qp_trace.parquet");
        let mut bytes = fs::read(&path).unwrap();
        let at = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(&header)).nth(nth).unwrap();
        bytes[at + 3..][..4].copy_from_slice(&[0x80, 0x80, 0x80, 0x40]);
        fs::write(path, bytes).unwrap();
        let error = doctored(&dir).table::<QpTraceRow>().unwrap_err().to_string();
        assert!(error.contains("a page claims 134217728 values"), "{error}");
    }

    // Words that repeat a long prefix take next to no room in the file.
    let words = vec!["x".repeat(1 << 20); 70];
    let properties = with_text_in(prefixes).set_data_page_size_limit(usize::MAX);
    let run = with_variables(&folder.path().join("long"), &words, properties);
    let error = run.table::<QpTraceRow>().map(drop).unwrap_err().to_string();
    assert!(error.contains("bytes of text"), "{error}");
}

/// A cluster names a saved run by the hash of its files, with the summary as this build writes it.
#[test]
fn the_summary_of_an_earlier_build_is_written_again_as_it_was() {
    let (dir, earlier) = (tempfile::tempdir().unwrap(), include_str!("summary-by-95afe40e.json"));
    std::fs::write(dir.path().join("summary.json"), earlier).unwrap();
    let written = Run::open(dir.path()).unwrap().summary_json();
    assert_eq!(String::from_utf8(written).unwrap(), earlier.trim_end());
}
