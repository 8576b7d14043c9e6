//! Tests that each tool takes a queue and its jobs in the order that leaves no id without its job.

use anyhow::Result;
use cellmesh_resp::Reply;
use cellmesh_types::Command;
use cellmesh_types::testing::{Cell, cells};
use clap::{Args, FromArgMatches};

use crate::{Connection, ExportOptions, IS_GONE, ImportOptions, Request, UndeleteOptions, export, import, undelete};

/// How the id `7` gets into each type of queue.
const PUSHES: [&str; 4] = ["RPUSH queue 7", "SADD queue 7", "ZADD queue 1 7", "XADD queue 1-1 id 7"];

/// A lone cell whose scans give these keys. `after` sees it after each command.
struct Watched {
    cell: Cell,
    keys: [&'static str; 2],
    after: Watcher,
}

type Watcher = Box<dyn FnMut(&mut Cell, &Request)>;

impl Watched {
    fn new(keys: [&'static str; 2], after: impl FnMut(&mut Cell, &Request) + 'static) -> Self {
        let [cell] = cells();
        Self { cell, keys, after: Box::new(after) }
    }

    fn with_a_job(push: &str) -> Self {
        let mut full = Self::new(["queue", "job"], |_, _| {});
        full.cell.run("HSET job id 7");
        full.cell.run(push);
        full
    }
}

impl Connection for Watched {
    fn pipeline(&mut self, requests: &[Request]) -> Result<Vec<Reply>> {
        let answer = |request: &Request| {
            let words = Vec::from_iter(request.iter().map(Vec::as_slice));
            let reply = match words[0] {
                b"SCAN" => Reply::Array(vec![Reply::bulk("0"), Reply::Array(self.keys.map(Reply::bulk).into())]),
                b"TIME" => Reply::Array(vec![Reply::bulk("1"), Reply::bulk("0")]),
                b"MESH" => Reply::bulk("[]"),
                IS_GONE => Reply::Integer(0),
                name => Command::find(name).map_or(Reply::OK, |_| self.cell.call(&words)),
            };
            (self.after)(&mut self.cell, request);
            reply
        };
        Ok(requests.iter().map(answer).collect())
    }
}

fn look_as_a_worker(cell: &mut Cell, _: &Request) {
    assert!(cell.run("EXISTS queue") <= cell.run("EXISTS job"), "the id has come before its job");
}

#[test]
fn an_undelete_and_an_import_write_the_job_first() -> Result<()> {
    for push in PUSHES {
        let (mut backup, mut cluster) = (Watched::with_a_job(push), Watched::with_a_job(push));
        cluster.cell.run("DEL queue job");
        cluster.after = Box::new(look_as_a_worker);
        let options = UndeleteOptions { pattern: "*".into(), dry_run: false, force: false };
        undelete(&options, &mut backup, &mut cluster, &mut |_, _, _| Ok(()))?;
        assert_eq!(cluster.cell.run("DEL queue job"), "2");

        let file = tempfile::NamedTempFile::with_suffix(".jsonl")?;
        export(&ExportOptions::everything_to(file.path().into()), &mut backup)?;
        let words = ImportOptions::augment_args(clap::Command::new("import")).get_matches_from([file.path(); 2]);
        import(&ImportOptions::from_arg_matches(&words)?, &mut cluster)?;
        assert_eq!(cluster.cell.run("EXISTS queue job"), "2");
    }
    Ok(())
}

#[test]
fn an_export_has_no_id_whose_job_was_saved_after_the_scan_had_passed_it() -> Result<()> {
    for push in PUSHES {
        let mut cluster = Watched::new(["job", "queue"], move |cell, request| {
            if request[0] == b"KEY.READ" && request[1] == b"job" {
                cell.run("HSET job id 7");
                cell.run(push);
            }
        });
        cluster.cell.run(&push.replace('7', "6").replace("1-1", "0-1"));
        let file = tempfile::NamedTempFile::with_suffix(".jsonl")?;
        assert_eq!(export(&ExportOptions::everything_to(file.path().into()), &mut cluster)?.rows, 1, "{push}");
    }
    Ok(())
}
