//! `cellmesh import` and `cellmesh export`.

mod readings;
mod undelete;

use std::fs;
use std::path::Path;
use std::process::Output;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Command, Cut, Shape, command};
use itertools::Itertools;
use rand::distr::{Alphanumeric, SampleString};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::data::{Crates, run_all};
use crate::{cellmesh, plan, start};

const CELL: &str = "core-1";

async fn run(cluster: &Cluster, cell: &str, verb: &str, file: &Path, options: &[&str]) -> Result<Output> {
    let address = cluster.address(cell)?;
    let mut command = cellmesh();
    command.arg(verb).arg(file).args(options);
    Ok(command.args(["--host", &address.ip().to_string(), "--port", &address.port().to_string()]).output().await?)
}

/// What the program prints. If it fails, its message is the error.
async fn transfer(cluster: &Cluster, verb: &str, file: &Path, options: &[&str]) -> Result<String> {
    let output = run(cluster, CELL, verb, file, options).await?;
    ensure!(output.status.success(), "{}", String::from_utf8(output.stderr)?);
    Ok(String::from_utf8(output.stdout)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_imports_to_the_same_values_however_often() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let many = format!("SADD old:many {}", (0..2_500).join(" "));
    let writes = [
        "INCRBY old:count -7",
        "STOCK.ADD old:stock 12",
        "SET old:formula =1+1 PXAT 4000000000000",
        r#"JSON.SET old:document $ {"b":[1,null],"a":"é"}"#,
        "HSET old:hash 007 'quoted",
        "ZADD old:ranked -inf low 1.5e-7 high",
        r#"EDGE.ADD old:graph a b 2.5 {"km":4}"#,
        "EDGE.ADD old:graph b c 0",
        &many,
    ];
    for write in writes {
        cluster.run(CELL, write).await?;
    }
    cluster.run(CELL, Command::default().with("HSET").with("old:hash").with("lines").with("a,\"b\"\r\nc")).await?;
    cluster.run(CELL, Command::default().with("HSET").with("old:hash").with("").with([0xFF, 0])).await?;

    let mut client = cluster.connect(CELL).await?;
    for format in ["csv", "jsonl"] {
        let file = folder.path().join(format!("all.{format}"));
        assert_eq!(transfer(&cluster, "export", &file, &["--match", "old:*"]).await?, "exported 2511 rows\n");
        for _ in 0..2 {
            assert_eq!(transfer(&cluster, "import", &file, &["--prefix", format]).await?, "imported 2511 rows\n");
        }
        let reads = ["GET old:count", "GET old:formula", "PEXPIRETIME old:formula", "JSON.GET old:document"];
        let more = [
            "HGETALL old:hash",
            "ZSCAN old:ranked 0",
            "EDGE.SCAN old:graph 0",
            "STOCK.GET old:stock",
            "SMEMBERS old:many",
        ];
        for read in reads.into_iter().chain(more) {
            let copy = read.replace("old:", &format!("{format}old:"));
            assert_eq!(client.run(copy.as_str()).await?, client.run(read).await?, "{copy}");
        }
    }
    let table = fs::read_to_string(folder.path().join("all.csv"))?;
    assert!(table.contains(r#""'=1+1""#) && table.contains(r#""'007""#), "cells stay text in a spreadsheet");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_imports_the_same_however_a_spreadsheet_saved_it() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let utf16 =
        "\u{feff}id\tplace\tkg\r\n007\tCôte\t1234.5\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect_vec();
    let files: [(&[u8], &[&str]); 6] = [
        ("id, place, kg\n007, Côte , 1234.5".as_bytes(), &[]),
        ("\u{feff}Stock, March,,\r\n,,,\r\nid,place,kg,\r\n\"007\",Côte,1234.5,\r\n,,,\r\n".as_bytes(), &[]),
        ("sep=;\nid;place;kg\n007;Côte;1.234,5\n".as_bytes(), &["--decimal-mark", "comma"]),
        (b"id,place,kg\r007,C\xF4te,1234.5\r", &["--encoding", "windows-1252"]),
        (&utf16, &[]),
        (r#"{"id": "007", "place": "Côte", "kg": 1234.5}"#.as_bytes(), &["--format", "jsonl"]),
    ];
    let file = folder.path().join("stock.csv");
    for (contents, options) in files {
        fs::write(&file, contents)?;
        let options = [&["--key-column", "id", "--prefix", "stock:", "--numbers", "kg"], options].concat();
        assert_eq!(transfer(&cluster, "import", &file, &options).await?, "imported 1 rows\n");
        assert_eq!(cluster.run(CELL, "JSON.GET stock:007").await?, r#"{"id":"007","place":"Côte","kg":1234.5}"#);
        cluster.run(CELL, "DEL stock:007").await?;
    }
    fs::write(&file, "id,kg\na,5\n")?;
    transfer(&cluster, "import", &file, &["--key-column", "id", "--as", "hash"]).await?;
    assert_eq!(cluster.run(CELL, "HGETALL a").await?, "[id, a, kg, 5]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_file_is_refused_with_its_cause_before_anything_is_written() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let file = folder.path().join("stock.csv");
    let cases: [(&[u8], &str); 13] = [
        (b"id,kg\na,1\nb,2\n a,3\n", r#"line 4: line 2 has the same key "a""#),
        (b"id,kg\na,1\na,1\n", r#"line 3: line 2 has the same key "a""#),
        (b"id,kg\na,1\n8.71235E+12,2\n", "a long number that a spreadsheet has rounded"),
        (b"id;kg\na;1\nb;1.234\n", r#"line 3: the number "1.234" can be read in two ways"#),
        (b"id,kg\na,1\nC\xF4te,2\n", "line 3: the text is not UTF-8"),
        (b"id,kg\na,1\nb,2,5\n", r#"line 3: "5" is in column 3, which has no name"#),
        (b"id,kg\na,1\n,3\n", r#"line 3: it has nothing in the column "id""#),
        (b"id,kg\na,1\n\"b,2\nc,3\n", "line 3: a quote is opened and never closed"),
        (b"id,kg,kg\na,1,2\n", r#"two columns named "kg""#),
        (b"name,kg\na,1\n", r#"no header row has a column "id""#),
        (b"id,kg\na,1\nTotal,1\n", "line 3: it looks like a row of totals"),
        (b"id,kg\na,1\nPrinted on Monday\n", r#"line 3: "Printed on Monday" is not a row"#),
        (b"", "the file is empty"),
    ];
    for (contents, cause) in cases {
        fs::write(&file, contents)?;
        let refusal =
            transfer(&cluster, "import", &file, &["--key-column", "id", "--numbers", "kg"]).await.unwrap_err();
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
    for (rows, cause) in [
        ("a,hash,f,1\na,hash,g,1\na,hash,f,2", r#"line 4: line 2 has the same member of the key "a""#),
        ("a,hash,f,1\na,string,,2", r#"line 3: line 2 gives the key "a" another type"#),
    ] {
        fs::write(&file, format!("key,type,member,value\n{rows}"))?;
        let refusal = transfer(&cluster, "import", &file, &[]).await.unwrap_err();
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
    assert_eq!(cluster.run(CELL, "EXISTS a").await?, "0");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_is_cut_within_a_row_changes_no_key() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let file = folder.path().join("all.csv");
    let set = Command::default().with("SET").with("rice").with("48\n\"0\n").with("PXAT").with("4000000000000");
    cluster.run(CELL, set).await?;
    let value = cluster.run(CELL, "GET rice").await?;
    transfer(&cluster, "export", &file, &[]).await?;
    let whole = fs::read_to_string(&file)?.trim_end().to_owned();
    for end in whole.find("rice").unwrap() + 1..=whole.len() {
        fs::write(&file, &whole[..end])?;
        let said = transfer(&cluster, "import", &file, &[]).await;
        assert_eq!(said.is_ok(), end == whole.len(), "{:?} gave {said:?}", &whole[..end]);
        assert_eq!(cluster.run(CELL, "GET rice").await?, value);
        assert_eq!(cluster.run(CELL, "PEXPIRETIME rice").await?, "4000000000000");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_untidy_table_reads_like_a_clean_one_or_is_refused() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let file = folder.path().join("stock.csv");
    let joined = "\u{feff}id,kg\r\na,5\r\n\u{feff}id,kg\r\n\u{feff}\"id\",\"kg\"\r\n";
    let cases: [(&[u8], &[&str], &str); 8] = [
        (b"id,kg,note\na,4,wet\na,5,\n", &["--keep-last"], "[a] [id, a, kg, 5]"),
        (joined.as_bytes(), &[], "[a] [id, a, kg, 5]"),
        (b"id\nid;kg\na;5\n", &[], "rows 1 and 2 could each be the header"),
        (b"id\na\nprice;id\n", &[], "rows 1 and 3 could each be the header"),
        (b"id\n\"price;id\"\n", &[], "[price;id] [id, price;id]"),
        (b"id,kg\n'Total,'t\n", &[], "[Total] [id, Total, kg, 't]"),
        (b"id,kg\nC\xF4te,5\n", &["--encoding", "utf-8"], "line 2: the text is not UTF-8"),
        (b"id,kg\na\x81,5\n", &["--encoding", "shift_jis"], "line 2: the text is not Shift_JIS"),
    ];
    let mut wrong = Vec::new();
    for (contents, options, due) in cases {
        fs::write(&file, contents)?;
        cluster.run(CELL, "FLUSHALL").await?;
        let options = [&["--key-column", "id", "--as", "hash"], options].concat();
        let found = match transfer(&cluster, "import", &file, &options).await {
            Ok(_) => {
                let keys = cluster.run(CELL, "KEYS *").await?;
                let read = Command::default().with("HGETALL").with(keys.trim_matches(['[', ']']));
                format!("{keys} {}", cluster.run(CELL, read).await?)
            }
            Err(refusal) => refusal.to_string(),
        };
        wrong.extend((!found.contains(due)).then_some((due, found)));
    }
    assert_eq!(wrong, []);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_of_counts_becomes_counters() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let file = folder.path().join("stock.csv");
    fs::write(&file, "item;note;count\nrice;old;7\nrice;new;1.200,00\noil;;2,50\n")?;
    let options = "--key-column item --as counter --numbers count --decimal-mark comma --keep-last";
    let said = transfer(&cluster, "import", &file, &options.split(' ').collect_vec()).await?;
    assert_eq!(said, "imported 2 rows; 1 more were replaced by a later row\n");
    fs::write(&file, "key,type,value\ntents,counter,40.0\n")?;
    transfer(&cluster, "import", &file, &[]).await?;
    for (write, sum) in [("DECRBY rice 200", "1000"), ("INCRBYFLOAT oil 1", "3.5"), ("INCR tents", "41")] {
        assert_eq!(cluster.run(CELL, write).await?, sum);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_behind_a_backlog_has_every_key() -> Result<()> {
    export_behind_a_backlog(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_of_what_changed_behind_a_backlog_has_every_key() -> Result<()> {
    export_behind_a_backlog(true).await
}

async fn export_behind_a_backlog(has_cursor: bool) -> Result<()> {
    const KEYS: usize = 400;
    let (cluster, folder) = (start(1, 1).await?, tempfile::tempdir()?);
    cluster.relay.isolate("field-1", Cut::Reset);
    let noise = || Alphanumeric.sample_string(&mut rand::rng(), 5_000);
    let writes = (0..KEYS).map(|key| Command::from("SET").with(key.to_string()).with(noise())).collect_vec();
    cluster.connect("field-1").await?.pipeline(&writes).await?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(250_000.0), ..Shape::default() });
    cluster.relay.heal();
    let has_begun = || async {
        ensure!(cluster.connect_local(CELL).await?.show("DBSIZE").await? != "0");
        Ok(())
    };
    cluster.wait_for("the first keys", has_begun).await?;
    let cursor = format!("@{}", folder.path().join("cursor").display());
    let (options, rows) = if has_cursor { (&["--since", &cursor][..], 2 * KEYS) } else { (&[][..], KEYS) };
    let said = transfer(&cluster, "export", &folder.path().join("all.jsonl"), options).await?;
    assert_eq!(said, format!("exported {rows} rows\n"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_has_the_backlog_of_a_ship_whose_link_drops_meanwhile_or_names_it() -> Result<()> {
    tokio::try_join!(export_across_a_gap(Cut::Reset), export_across_a_gap(Cut::Stall)).map(drop)
}

async fn export_across_a_gap(cut: Cut) -> Result<()> {
    const KEYS: usize = 400;
    let (cluster, folder) = (start(1, 1).await?, tempfile::tempdir()?);
    cluster.relay.isolate("field-1", Cut::Reset);
    let noise = || Alphanumeric.sample_string(&mut rand::rng(), 5_000);
    run_all(&cluster, "field-1", (0..KEYS).map(|key| command!["SET", key, noise()]).collect_vec()).await?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(30_000.0), ..Shape::default() });
    cluster.relay.heal();
    let is_fleet = async |state: &str, is_listed: bool| {
        ensure!(cluster.run(CELL, "MESH FLEET").await?.contains(state) == is_listed);
        Ok(())
    };
    cluster.wait_for("the backlog", || is_fleet("merging", true)).await?;
    let (line, file) = (TcpListener::bind("127.0.0.1:0").await?, folder.path().join("all.jsonl"));
    let (mut export, port) = (cellmesh(), line.local_addr()?.port().to_string());
    let export = export.arg("export").arg(&file).args(["--host", "127.0.0.1", "--port", &port]).output();
    // The link drops at the export's first listing. It is back for the first question about the fleet after its walk.
    let carry = async {
        let (mut tool, mut cell) = (line.accept().await?.0, TcpStream::connect(cluster.address(CELL)?).await?);
        let ((from_tool, mut to_tool), (mut from_cell, mut to_cell)) = (tool.split(), cell.split());
        let requests = async {
            let (mut from_tool, mut has_dropped, mut has_walked) =
                (BufReader::new(from_tool).split(b'\n'), false, false);
            while let Some(text) = from_tool.next_segment().await? {
                has_walked |= text == b"SCAN\r";
                if (has_walked || text == b"CHANGES\r") && !std::mem::replace(&mut has_dropped, true) {
                    cluster.relay.isolate("field-1", cut);
                } else if has_walked && text == b"FLEET\r" {
                    cluster.relay.heal();
                    cluster.wait_for("the link", || is_fleet("dark", false)).await?;
                }
                to_cell.write_all(&[&text, &b"\n"[..]].concat()).await?;
            }
            anyhow::Ok(to_cell.shutdown().await?)
        };
        tokio::join!(requests, tokio::io::copy(&mut from_cell, &mut to_tool)).0
    };
    let (output, carried) = tokio::join!(export, carry);
    let output = carried.and(Ok(output?))?;
    let (said, warnings) = (String::from_utf8(output.stdout)?, String::from_utf8(output.stderr)?);
    ensure!(output.status.success(), "{cut:?}: {said}{warnings}");
    let is_whole = said == format!("exported {KEYS} rows\n") && fs::read_to_string(&file)?.lines().count() == KEYS;
    ensure!(is_whole || warnings.contains("field-1"), "{cut:?}: {said}{warnings}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_has_what_a_linked_ship_saved_just_before() -> Result<()> {
    let (cluster, folder, crates) =
        (start(1, 1).await?, tempfile::tempdir()?, Crates { count: 100, size_bytes: 5_000 });
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(100e3), ..Shape::default() });
    crates.write(&cluster, "field-1").await?;
    assert_eq!(transfer(&cluster, "export", &folder.path().join("all.jsonl"), &[]).await?, "exported 100 rows\n");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_names_the_dark_cells() -> Result<()> {
    let (cluster, folder) = (start(1, 2).await?, tempfile::tempdir()?);
    cluster.relay.isolate("field-1", Cut::Reset);
    let cases =
        [("field-1", "cells: core-1, field-2\n"), ("core-1", "cells: field-1\n"), ("field-2", "cells: field-1\n")];
    for (cell, warning) in cases {
        let named = || async {
            let output = run(&cluster, cell, "export", &folder.path().join("all.csv"), &[]).await?;
            let warnings = String::from_utf8(output.stderr)?;
            ensure!(output.status.success() && warnings.contains(warning), "{warnings}");
            Ok(())
        };
        cluster.wait_for("the dark cell's name", named).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn stock_that_two_cells_import_apart_is_there_once() -> Result<()> {
    let (cluster, folder) = (start(2, 1).await?, tempfile::tempdir()?);
    let file = folder.path().join("stock.csv");
    fs::write(&file, "key,type,value\nblankets,stock,100\n")?;
    for cell in cluster.names() {
        cluster.relay.isolate(&cell, Cut::Reset);
    }
    for cell in cluster.names() {
        let imported = run(&cluster, &cell, "import", &file, &[]).await?;
        ensure!(imported.status.success(), "{imported:?}");
    }
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("STOCK.SHARES blankets", "[*, 0, field-1, 100]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_export_shortens_the_life_of_no_live_key() -> Result<()> {
    const SOON: &str = "4000000000000";
    const LATE: &str = "5000000000000";
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    for key in ["renewed", "endless", "longer", "shorter", "freed"] {
        cluster.run(CELL, command!["SADD", key, "live"]).await?;
    }
    cluster.run(CELL, "SADD kept old").await?;
    cluster.run(CELL, "SET note live").await?;
    cluster.run(CELL, "JSON.SET form $ 1").await?;
    for (key, deadline) in [("renewed", LATE), ("longer", LATE), ("shorter", SOON), ("freed", SOON), ("form", SOON)] {
        cluster.run(CELL, command!["PEXPIREAT", key, deadline]).await?;
    }
    let file = folder.path().join("monday.csv");
    let rows = format!(
        "key,type,member,value,expires_at_ms\nrenewed,set,old,,1000\nnote,string,,old,1000\nendless,set,old,,{SOON}\n\
         longer,set,old,,{SOON}\nshorter,set,old,,{LATE}\nfreed,set,old,,\nform,json,,2,\ngone,set,a,,{SOON}\ngone,set,b,,{SOON}\nkept,set,old,,{SOON}\n"
    );
    fs::write(&file, rows)?;
    assert_eq!(transfer(&cluster, "import", &file, &[]).await?, "imported 8 rows; 2 more had expired\n");
    let lives = ["renewed", "longer", "shorter"].map(|key| (key, LATE)).into_iter();
    for (key, deadline) in
        lives.chain(["note", "endless", "freed", "form", "kept"].map(|key| (key, "-1"))).chain([("gone", SOON)])
    {
        assert_eq!(cluster.run(CELL, command!["PEXPIRETIME", key]).await?, deadline, "{key}");
    }
    assert_eq!(cluster.run(CELL, "SMEMBERS renewed").await?, "[live]");
    assert_eq!(cluster.run(CELL, "GET note").await?, "live");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_leaves_the_deadline_of_a_key_whose_row_is_of_another_type() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let file = folder.path().join("row.csv");
    let cases =
        [("json,,1,4000000000000", "-1"), ("json,,1,", "3000000000000"), ("set,a,,4000000000000", "3000000000000")];
    for (row, deadline) in cases {
        run_all(&cluster, CELL, ["DEL k", "HSET k crates 40"].map(Command::from)).await?;
        if deadline != "-1" {
            cluster.run(CELL, command!["PEXPIREAT", "k", deadline]).await?;
        }
        fs::write(&file, format!("key,type,member,value,expires_at_ms\nk,{row}\n"))?;
        let complaint = transfer(&cluster, "import", &file, &[]).await.expect_err("it is refused").to_string();
        assert!(complaint.contains("line 2: WRONGTYPE"), "{complaint}");
        assert_eq!(cluster.run(CELL, "PEXPIRETIME k").await?, deadline, "{row}");
    }
    fs::write(&file, "key,type,value,expires_at_ms\nk,replaced,,\nk,json,1,4000000000000\n")?;
    transfer(&cluster, "import", &file, &[]).await?;
    assert_eq!(cluster.run(CELL, "PEXPIRETIME k").await?, "4000000000000");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_that_is_cut_off_at_any_line_leaves_no_collection_without_its_deadline() -> Result<()> {
    cut_off_at_each_line("hash,name,ana").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_that_is_cut_off_leaves_no_string_or_document_without_its_deadline() -> Result<()> {
    tokio::try_join!(cut_off_at_each_line("string,,ana"), cut_off_at_each_line("json,,7")).map(drop)
}

async fn cut_off_at_each_line(cells: &str) -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let file = folder.path().join("passes.csv");
    fs::write(&file, format!("key,type,member,value,expires_at_ms\npass,{cells},4000000000000\n"))?;
    for lines_max in 0..200 {
        let line = TcpListener::bind("127.0.0.1:0").await?;
        let (mut import, port) = (cellmesh(), line.local_addr()?.port().to_string());
        let import = import.arg("import").arg(&file).args(["--host", "127.0.0.1", "--port", &port]).output();
        let carry = async {
            let (mut tool, mut cell) = (line.accept().await?.0, TcpStream::connect(cluster.address(CELL)?).await?);
            let ((from_tool, mut to_tool), (mut from_cell, mut to_cell)) = (tool.split(), cell.split());
            let requests = async {
                let mut from_tool = BufReader::new(from_tool).split(b'\n');
                for _ in 0..lines_max {
                    let Some(text) = from_tool.next_segment().await? else { break };
                    to_cell.write_all(&[&text, &b"\n"[..]].concat()).await?;
                }
                to_cell.shutdown().await
            };
            _ = tokio::join!(requests, tokio::io::copy(&mut from_cell, &mut to_tool));
            anyhow::Ok(())
        };
        let (output, carried) = tokio::join!(import, carry);
        let (is_done, deadline) = (output?.status.success(), cluster.run(CELL, "PEXPIRETIME pass").await?);
        carried?;
        assert!(deadline == "4000000000000" || (deadline == "-2" && !is_done), "{deadline} after {lines_max} lines");
        if is_done {
            return Ok(());
        }
        cluster.run(CELL, "DEL pass").await?;
    }
    anyhow::bail!("the import never got through")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_collection_that_ends_during_an_import_does_not_stay_for_ever() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let file = folder.path().join("passes.csv");
    let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis();
    let row = |(member, (key, life_ms))| format!("{key},hash,{member},x,{}\n", now_ms + life_ms);
    let rows = ["first", "second"].into_iter().cartesian_product([("soon", 4000), ("later", 14_000)]).map(row).join("");
    fs::write(&file, format!("key,type,member,value,expires_at_ms\n{rows}"))?;
    let line = TcpListener::bind("127.0.0.1:0").await?;
    let (mut import, port) = (cellmesh(), line.local_addr()?.port().to_string());
    let import = import.arg("import").arg(&file).args(["--host", "127.0.0.1", "--port", &port]).output();
    let carry = async {
        let (mut tool, mut cell) = (line.accept().await?.0, TcpStream::connect(cluster.address(CELL)?).await?);
        let ((from_tool, mut to_tool), (mut from_cell, mut to_cell)) = (tool.split(), cell.split());
        let requests = async {
            let mut from_tool = BufReader::new(from_tool).split(b'\n');
            while let Some(text) = from_tool.next_segment().await? {
                if text == b"second\r" {
                    let left_ms = (now_ms + 14_100).saturating_sub(std::time::UNIX_EPOCH.elapsed()?.as_millis());
                    tokio::time::sleep(std::time::Duration::from_millis(left_ms as u64)).await;
                }
                to_cell.write_all(&[&text, &b"\n"[..]].concat()).await?;
            }
            anyhow::Ok(to_cell.shutdown().await?)
        };
        tokio::join!(requests, tokio::io::copy(&mut from_cell, &mut to_tool)).0
    };
    let (output, carried) = tokio::join!(import, carry);
    let output = carried.and(Ok(output?))?;
    ensure!(output.status.success(), "{output:?}");
    assert_eq!([cluster.run(CELL, "TTL soon").await?, cluster.run(CELL, "TTL later").await?], ["-2"; 2]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_at_a_cluster_port_is_refused() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let port = cluster.wait_for("a leader", || async {
        let slots = cluster.connect(CELL).await?.run("CLUSTER SLOTS").await?;
        let port = || slots.as_list()?.first()?.as_list()?.get(2)?.as_list()?.get(1)?.as_integer();
        let ordinary = i64::from(cluster.address(CELL)?.port());
        port().filter(|port| *port != ordinary).ok_or_else(|| anyhow::anyhow!("{slots:?}"))
    });
    let (port, host) = (port.await?.to_string(), cluster.address(CELL)?.ip().to_string());
    let file = folder.path().join("all.jsonl").display().to_string();
    let complaint = crate::complaint_of(&["export", &file, "--host", &host, "--port", &port]).await?;
    assert!(complaint.contains("ordinary port"), "{complaint}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_gives_each_value_its_own_deadline() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let file = folder.path().join("all.jsonl");
    let writes = ["held EX 600", "confirmed"].iter().cartesian_product(0..200);
    let writes = writes.map(|(value, key)| Command::from(format!("SET order:{key} {value}").as_str())).collect_vec();
    let mut writer = cluster.connect(CELL).await?;
    let write = async {
        loop {
            writer.pipeline(&writes).await?;
        }
    };
    let export = async {
        for _ in 0..30 {
            transfer(&cluster, "export", &file, &[]).await?;
            for row in fs::read_to_string(&file)?.lines() {
                ensure!(row.contains("held") == row.contains("expires_at_ms"), "{row}");
            }
        }
        Ok(())
    };
    tokio::select! { failure = write => failure, outcome = export => outcome }
}

/// `field-1` adds to a set and a counter while the core gives them this deadline, and then all merge.
async fn cluster_with_keys_that_end_in_parts(deadline_ms: u128) -> Result<Cluster> {
    let cluster = start(1, 2).await?;
    run_all(&cluster, CELL, ["SADD k:set old", "INCRBY k:count 5"].map(Command::from)).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    run_all(&cluster, "field-1", ["SADD k:set new", "INCRBY k:count 100"].map(Command::from)).await?;
    run_all(&cluster, CELL, ["k:set", "k:count"].map(|key| command!["PEXPIREAT", key, deadline_ms.to_string()]))
        .await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_gives_no_deadline_to_a_write_that_outlives_it() -> Result<()> {
    let (cluster, folder) = (cluster_with_keys_that_end_in_parts(4_000_000_000_000).await?, tempfile::tempdir()?);
    let file = folder.path().join("all.jsonl");
    let warnings = String::from_utf8(run(&cluster, CELL, "export", &file, &["--keep-expiring-parts"]).await?.stderr)?;
    let rows = [
        r#"{"key":"k:count","type":"string","value":"105"}"#,
        r#"{"key":"k:set","type":"set","member":"new"}"#,
        r#"{"key":"k:set","type":"set","member":"old","expires_at_ms":4000000000000}"#,
    ];
    let unmarked = fs::read_to_string(&file)?.replace(r#","row":"first""#, "").replace(r#","row":"last""#, "");
    assert_eq!(unmarked.lines().sorted().collect_vec(), rows);
    assert!(warnings.contains(r#"1 keys, such as "k:count", have a value that ends in parts"#), "{warnings}");
    for (prefix, order) in [("forwards:", [0, 1, 2]), ("backwards:", [2, 1, 0]), ("", [0, 1, 2])] {
        fs::write(&file, order.map(|index| rows[index]).join("\n"))?;
        transfer(&cluster, "import", &file, &["--prefix", prefix]).await?;
        for (read, reply) in [
            ("TTL #count", "-1"),
            ("KEY.READ #set 0 WITHENDS", "[set, 4000000000000, [0, [new, old]], [-1, 4000000000000]]"),
            ("GET #count", "105"),
            ("SCARD #set", "2"),
        ] {
            let read = read.replace('#', &format!("{prefix}k:"));
            assert_eq!(cluster.run(CELL, read.as_str()).await?, reply, "{read}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_names_the_values_that_end_in_parts_and_saves_all_else_to_be_imported_exactly() -> Result<()> {
    let (cluster, folder) = (cluster_with_keys_that_end_in_parts(4_000_000_000_000).await?, tempfile::tempdir()?);
    let file = folder.path().join("all.jsonl");
    let refusal = transfer(&cluster, "export", &file, &[]).await.expect_err("a value is missing").to_string();
    assert!(refusal.contains(r#"in these keys: "k:count". Give each key one deadline"#), "{refusal}");
    assert_eq!(transfer(&cluster, "import", &file, &["--prefix", "copy:"]).await?, "imported 2 rows\n");
    let read = async |key: &str| cluster.run(CELL, command!["KEY.READ", key, "0", "WITHENDS"]).await;
    assert_eq!([read("copy:k:set").await?, read("copy:k:count").await?], [read("k:set").await?, "nil".into()]);
    cluster.run(CELL, "PERSIST k:count").await?;
    assert_eq!(transfer(&cluster, "export", &file, &["--match", "k:*"]).await?, "exported 3 rows\n");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_members_end_each_at_its_own_time_at_every_cell_however_often_they_are_imported() -> Result<()> {
    const COUNT: usize = 1500;
    let (cluster, folder) = (start(1, 1).await?, tempfile::tempdir()?);
    let soon = (std::time::UNIX_EPOCH.elapsed()?.as_millis() + 8000).to_string();
    let kinds = ["set,#,,,", "hash,#,,,v", "zset,#,,2,", "graph,#,x,2,"];
    let rows = (0..COUNT).cartesian_product(kinds).map(|(index, cells)| {
        let (key, end) = (&cells[..3], ["", &soon, "4000000000000"][index % 3]);
        format!("{key},{},{end}\n", cells.replace('#', &format!("m{index}")))
    });
    let file = folder.path().join("all.csv");
    fs::write(&file, format!("key,type,member,to,score,value,expires_at_ms\n{}", rows.format("")))?;
    for _ in 0..2 {
        transfer(&cluster, "import", &file, &[]).await?;
    }
    for (count, key) in [("SCARD", "set"), ("HLEN", "has"), ("ZCARD", "zse"), ("EDGE.COUNT", "gra")] {
        cluster.wait_for_reply_everywhere(command![count, key], &(COUNT / 3 * 2).to_string()).await?;
        cluster.wait_for_reply_everywhere(command!["PEXPIRETIME", key], "4000000000000").await?;
    }
    cluster.wait_for_reply_everywhere("ZMSCORE zse m0 m1 m2", "[2, nil, 2]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn exports_of_what_changed_follow_a_key_that_ends_in_parts_while_a_holder_is_dark() -> Result<()> {
    let deadline_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() + 25_000;
    let (cluster, folder) = (cluster_with_keys_that_end_in_parts(deadline_ms).await?, tempfile::tempdir()?);
    cluster.relay.isolate("field-2", Cut::Reset);
    let [file, cursor] = ["rows.csv", "cursor"].map(|name| folder.path().join(name));
    let carry = async || {
        transfer(&cluster, "export", &file, &["--since", &format!("@{}", cursor.display()), "--match", "k:*"]).await?;
        transfer(&cluster, "import", &file, &["--prefix", "copy:"]).await
    };
    carry().await?;
    cluster.wait_for_reply_everywhere("GET k:count", "100").await?;
    carry().await?;
    assert_eq!(cluster.run(CELL, "GET copy:k:count").await?, "100");
    assert_eq!(cluster.run(CELL, "SMEMBERS copy:k:set").await?, "[new]");
    assert!(!fs::read_to_string(&cursor)?.contains(','), "the cursor still names a key");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_is_too_large_or_too_odd_to_export() -> Result<()> {
    const ODD: &str = r#"{"$serde_json::private::RawValue":"1"}"#;
    let mut plan = plan(1, 0);
    plan.serve_arguments.extend(["--memory", "128MiB"].map(String::from));
    let (cluster, folder) = (Cluster::start(plan).await?, tempfile::tempdir()?);
    cluster.run(CELL, command!["JSON.SET", "odd", "$", ODD]).await?;
    // Together they pass the largest reply of a cell with this much memory.
    for photo in 0..70 {
        run_all(&cluster, CELL, [command!["HSET", "photos", photo.to_string(), "x".repeat(1 << 20)]]).await?;
    }
    for format in ["csv", "jsonl"] {
        let file = folder.path().join(format!("odd.{format}"));
        transfer(&cluster, "export", &file, &["--match", "odd"]).await?;
        transfer(&cluster, "import", &file, &["--prefix", format]).await?;
        assert_eq!(cluster.run(CELL, command!["JSON.GET", format!("{format}odd")]).await?, ODD);
    }
    assert_eq!(transfer(&cluster, "export", &folder.path().join("all.jsonl"), &[]).await?, "exported 73 rows\n");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_number_of_json_has_one_reading_and_a_line_that_a_cell_would_refuse_stops_all() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let (file, comma) = (folder.path().join("in.jsonl"), ["--decimal-mark", "comma"]);
    fs::write(&file, "{\"id\":\"a\",\"kg\":1.125}\n{\"id\":\"b\",\"kg\":\"1.125\"}\n")?;
    transfer(&cluster, "import", &file, &[&["--key-column", "id", "--numbers", "kg"][..], &comma].concat()).await?;
    assert_eq!(cluster.run(CELL, "JSON.MGET a b .kg").await?, "[1.125, 1125]");
    let rows = [r#""key":"c","type":"counter","value":1.125"#, r#""key":"z","type":"zset","member":"m","score":1.125"#];
    fs::write(&file, rows.map(|row| format!("{{{row}}}\n")).concat())?;
    transfer(&cluster, "import", &file, &comma).await?;
    for read in ["GET c", "ZSCORE z m"] {
        assert_eq!(cluster.run(CELL, read).await?, "1.125");
    }
    let deep =
        format!(r#""key":"k","type":"json","value":"{}{}","encoding":"base64""#, "W1tb".repeat(50), "XV1d".repeat(50));
    let long = format!(r#""key":"{}","type":"set","member":"m""#, "k".repeat(70_000));
    let late = r#""key":"k","type":"set","member":"m","expires_at_ms":9999999999999999999"#;
    for row in
        [r#""key":"k","type":"json","value":1e999"#, r#""key":"k","type":"json","value":"\ud800""#, &deep, &long, late]
    {
        fs::write(&file, format!("{{\"key\":\"first\",\"type\":\"string\",\"value\":\"1\"}}\n{{{row}}}\n"))?;
        let refusal = transfer(&cluster, "import", &file, &[]).await.unwrap_err().to_string();
        assert!(refusal.contains("nothing of") && refusal.contains("line 2"), "{refusal}");
    }
    assert_eq!(cluster.run(CELL, "EXISTS first").await?, "0");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn exports_of_what_changed_keep_a_copy_of_stock_equal_whatever_its_size() -> Result<()> {
    let (cluster, folder) = (start(1, 1).await?, tempfile::tempdir()?);
    let (file, cursor) = (folder.path().join("day.jsonl"), format!("@{}", folder.path().join("cursor").display()));
    let carry = async || {
        transfer(&cluster, "export", &file, &["--match", "old:*", "--since", &cursor]).await?;
        transfer(&cluster, "import", &file, &["--prefix", "copy:"]).await
    };
    run_all(&cluster, CELL, ["STOCK.ADD old:rice 100", "SET old:oil 7"].map(Command::from)).await?;
    carry().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    run_all(&cluster, CELL, ["STOCK.TAKE old:rice 60", "DEL old:oil", "STOCK.ADD old:oil 7"].map(Command::from))
        .await?;
    let (most, twice) = (i64::MAX.to_string(), (2 * i128::from(i64::MAX)).to_string());
    for cell in [CELL, "field-1"] {
        cluster.run(cell, command!["STOCK.ADD", "old:sand", &most]).await?;
    }
    cluster.run("field-1", command!["STOCK.GIVE", "old:sand", CELL, &most]).await?;
    cluster.relay.heal();
    cluster.wait_for_reply(CELL, "STOCK.SHARES old:sand", &format!("[*, {twice}]")).await?;
    carry().await?;
    for (key, total) in [("rice", "40"), ("oil", "7"), ("sand", &twice)] {
        let shares = cluster.run(CELL, command!["STOCK.SHARES", format!("copy:old:{key}")]).await?;
        assert_eq!(shares, format!("[*, {total}]"));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_with_one_more_column_imports_unless_that_may_be_a_misspelt_one() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let header = "key,type,member,to,score,value,expires_at_ms,encoding";
    let left_out = "imported 1 rows; the column \"note\" was left out";
    let files = [
        ("a.csv", format!("note,{header}\nchecked,rice,counter,,,,\"1,250.5\",,\n"), left_out),
        ("b.jsonl", r#"{"key":"oil","type":"counter","value":"1250,5","note":"checked"}"#.to_owned(), left_out),
        ("c.csv", "key,type,vlaue\nrice,string,1\n".to_owned(), r#"column "vlaue", and no column "value""#),
        ("d.csv", "key,type,value,TTL\nrice,string,1,60\n".to_owned(), r#"no column "expires_at_ms""#),
        ("e.csv", format!("{header}\nrice,string,m,,,1,,\n"), r#"no use for a value in the column "member""#),
    ];
    for (name, text, expected) in files {
        fs::write(folder.path().join(name), text)?;
        let said =
            transfer(&cluster, "import", &folder.path().join(name), &[]).await.unwrap_or_else(|it| it.to_string());
        assert!(said.contains(expected), "{name}: {said}");
    }
    assert_eq!(cluster.run(CELL, "MGET rice oil").await?, "[1250.5, 1250.5]");
    Ok(())
}
