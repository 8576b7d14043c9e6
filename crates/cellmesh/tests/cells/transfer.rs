//! `cellmesh import` and `cellmesh export`.

use std::fs;
use std::path::Path;
use std::process::Output;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Command, Cut, Shape};
use itertools::Itertools;
use rand::distr::{Alphanumeric, SampleString};

use crate::{cellmesh, start};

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
    let said = transfer(&cluster, "export", &folder.path().join("all.jsonl"), &[]).await?;
    assert_eq!(said, format!("exported {KEYS} rows\n"));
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
