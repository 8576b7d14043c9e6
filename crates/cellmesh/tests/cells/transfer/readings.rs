//! Files that an import could misread, or take for whole.

use std::fs;

use anyhow::Result;
use cellmesh_harness::command;

use super::{CELL, run, transfer};
use crate::data::run_all;
use crate::start;

#[tokio::test(flavor = "multi_thread")]
async fn a_table_with_two_readings_is_refused_with_its_line_and_the_cause() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let file = folder.path().join("table.csv");
    for (table, due) in [
        ("id,kg,crates\ns1,1250,3\nid,crates,kg\ns2,4,800\n", "line 3: it looks like a header with other columns"),
        (
            "id\tname\tport\ns1\tRice\tLamu\ns2\tOil\t\"\ns3\tSalt\t\"\n",
            "line 3: a quote joins lines that look like rows",
        ),
        (
            "id,note\r\ns1,\"keep dry\r\ns2,fragile\r\ns3,\"urgent\"\r\n",
            "line 2: \"urgent\\\"\" follows a closing quote",
        ),
        ("id,item,site\n1,rice,a\n2,\",b\n3,oil,\"\n4,oil,d\n", "line 3: a quote joins lines"),
        ("id,item,note\n1,rice,a\n2,\",b\n3,\"\n4,oil,d\n", "line 3: a quote joins lines"),
        ("id, name, port, note\ns1, \"Rice, long\", Lamu,\n", "line 2: a quote follows a space"),
        ("id,name,kg,note\ns1,Rice,1,250,\n", "line 2: it has 5 cells, and the header has 4"),
        ("\"Stock\" of May\nid,kg\ns1,1\nID,KG\ns2,2\n", "imported 2 rows"),
        ("id,note,size\ns1,\"two\nlines, \"\"quoted\"\"\" ,12\" pipe\n", "imported 1 rows"),
    ] {
        fs::write(&file, table)?;
        let said =
            transfer(&cluster, "import", &file, &["--key-column", "id"]).await.unwrap_or_else(|it| it.to_string());
        assert!(said.contains(due), "{table:?}: {said}");
    }
    fs::write(&file, r#"{"id":"h","kg":null}"#)?;
    transfer(&cluster, "import", &file, &["--key-column", "id", "--as", "hash", "--format", "jsonl"]).await?;
    assert_eq!(cluster.run(CELL, "HGETALL h").await?, "[id, h]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_is_cut_in_its_header_or_at_the_end_of_a_row_is_refused() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    run_all(&cluster, CELL, (0..3).map(|key| command!["SET", key, "v"])).await?;
    for (name, header_lines) in [("all.csv", 1), ("all.jsonl", 0)] {
        let file = folder.path().join(name);
        transfer(&cluster, "export", &file, &["--match", "none"]).await?;
        assert!(transfer(&cluster, "import", &file, &[]).await?.contains("imported 0 rows"));
        transfer(&cluster, "export", &file, &[]).await?;
        let whole = fs::read_to_string(&file)?;
        for length in (1..=whole.find('\n').unwrap_or(0)).filter(|length| whole.as_bytes()[length - 1] < b'a') {
            fs::write(&file, &whole[..length])?;
            assert!(transfer(&cluster, "import", &file, &[]).await.is_err(), "{}", &whole[..length]);
        }
        for header in whole.split_inclusive('\n').take(header_lines) {
            fs::write(&file, header)?;
            assert!(transfer(&cluster, "import", &file, &[]).await.is_err(), "{header}");
        }
        for rows in 1..=3 {
            let cut = String::from_iter(whole.split_inclusive('\n').take(header_lines + rows));
            for text in [format!("{cut}{whole}"), cut] {
                fs::write(&file, &text)?;
                let said = transfer(&cluster, "import", &file, &[]).await.unwrap_or_else(|it| it.to_string());
                assert!(said.contains(if rows == 3 { "imported 3 rows" } else { "cut short" }), "{text}: {said}");
            }
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn numbers_that_would_stay_text_are_named_and_refused_if_an_index_needs_them() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let (file, options) =
        (folder.path().join("table.csv"), ["--key-column", "id", "--prefix", "lot:", "--numbers", "kg"]);
    fs::write(&file, "id,kg,name\n1,12.5,rice\n")?;
    cluster.run(CELL, "FT.CREATE lots ON JSON PREFIX 1 lot: SCHEMA $.kg AS kg NUMERIC").await?;
    let warning = String::from_utf8(run(&cluster, CELL, "import", &file, &options[..2]).await?.stderr)?;
    assert!(warning.starts_with("the numbers in these columns stay text: \"kg\"."), "{warning}");
    let refusal = transfer(&cluster, "import", &file, &options[..4]).await.unwrap_err().to_string();
    assert!(refusal.contains("line 2: the index \"lots\" needs numbers in the column \"kg\""), "{refusal}");
    assert!(run(&cluster, CELL, "import", &file, &options).await?.stderr.is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn json_lines_that_are_cut_to_nothing_are_refused_and_an_export_of_no_keys_is_not() -> Result<()> {
    let (cluster, folder) = (start(1, 0).await?, tempfile::tempdir()?);
    let file = folder.path().join("all.jsonl");
    transfer(&cluster, "export", &file, &[]).await?;
    assert_eq!(fs::read(&file)?, b"");
    transfer(&cluster, "import", &file, &[]).await?;
    cluster.run(CELL, "SET crate 1").await?;
    transfer(&cluster, "export", &file, &[]).await?;
    fs::write(&file, "")?;
    assert!(transfer(&cluster, "import", &file, &[]).await.is_err(), "it passes for an export of no keys");
    transfer(&cluster, "import", &file, &["--allow-empty"]).await.map(drop)
}
