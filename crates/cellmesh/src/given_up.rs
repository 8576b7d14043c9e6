//! Writes the sound writes that a repair of damage has given up to a file for `cellmesh import`.

use std::thread;

use anyhow::{Context, Result};
use cellmesh_durable::named;
use cellmesh_resp::Reply;
use cellmesh_server::GivenUp;
use cellmesh_transfer::{Connection, ExportOptions, Request, export_as_it_is};
use itertools::Itertools;

/// It goes on beside the cell. A file that a stop cuts off is made at the next start.
pub fn export(all: Vec<GivenUp>) -> Result<()> {
    if !all.is_empty() {
        let export_all = move || all.into_iter().for_each(export_one);
        thread::Builder::new().name("given-up".into()).spawn(export_all).context("cannot start a thread")?;
    }
    Ok(())
}

fn export_one(writes: GivenUp) {
    let (file, options) = (named(writes.path().display()), ExportOptions::everything_to(writes.path()));
    match export_as_it_is(&options, &mut Session(writes)) {
        Ok(exported) if exported.rows == 0 => {}
        Ok(exported) => tracing::error!(
            file,
            rows = exported.rows,
            "damage has cost sound writes that no other cell had; read this file, and bring them back with cellmesh import"
        ),
        Err(error) => {
            tracing::warn!(file, cause = named(format!("{error:#}")), "cannot list the writes that damage has cost")
        }
    }
}

struct Session(GivenUp);

impl Session {
    fn answer(&mut self, request: &[&[u8]]) -> Result<Reply> {
        let [b"SCAN", cursor, ..] = request else { return self.0.read(request) };
        let (keys, next) = self.0.turn_to(str::from_utf8(cursor)?.parse()?)?;
        let keys = Reply::Array(keys.into_iter().map(Reply::Bulk).collect());
        Ok(Reply::Array(vec![Reply::bulk(next.unwrap_or(0).to_string()), keys]))
    }
}

impl Connection for Session {
    fn pipeline(&mut self, requests: &[Request]) -> Result<Vec<Reply>> {
        requests.iter().map(|request| self.answer(&request.iter().map(Vec::as_slice).collect_vec())).collect()
    }
}
