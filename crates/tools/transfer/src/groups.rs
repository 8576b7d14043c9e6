//! A stream's group is written in one command with its consumers and pending entries, after the entries.
//!
//! So no reader finds a part of it, and an import that is run again can leave all of it alone.

use indexmap::IndexMap;
use serde_json::Value;

use crate::write::Write;

/// The groups so far, by key and name, each with the line of its first row.
#[derive(Default)]
pub(crate) struct Groups(IndexMap<Vec<u8>, IndexMap<String, (u64, Write)>>);

impl Groups {
    /// Keeps a row of a group, and gives any other back.
    pub fn keep(&mut self, line: u64, write: Write) -> Option<Write> {
        let Some((is_first, name)) = record_of(&write) else {
            if write.request[0] == b"DEL" {
                self.0.swap_remove(write.key());
            }
            return Some(write);
        };
        let head = || (line, Write { request: write.request[..3].to_vec(), life: write.life });
        let (_, group) = self.0.entry(write.key().to_vec()).or_default().entry(name).or_insert_with(head);
        let at = if is_first { 3 } else { group.request.len() };
        group.life = if is_first { write.life } else { group.life };
        group.request.splice(at..at, write.request.into_iter().skip(3));
        None
    }

    pub fn into_writes(self) -> impl Iterator<Item = (u64, Write)> {
        self.0.into_values().flat_map(IndexMap::into_values)
    }
}

/// Whether the row makes a group, and the name of the group that it is about.
fn record_of(write: &Write) -> Option<(bool, String)> {
    let [command, _, kind, member, _] = &write.request[..] else { return None };
    (command == b"KEY.PUT" && kind == b"stream").then_some(())?;
    let [role, name, ..] = &serde_json::from_slice::<Vec<Value>>(member).ok()?[..] else { return None };
    Some((role == "group", name.to_string()))
}

#[cfg(test)]
mod tests {
    use anyhow::Result;
    use cellmesh_resp::Reply;
    use cellmesh_types::Command;
    use cellmesh_types::testing::{Cell, cells};
    use clap::{Args, FromArgMatches};

    use crate::{Connection, ImportOptions, Request, import};

    /// A cell at which a worker reads its group after each command.
    struct Watched(Cell);

    impl Connection for Watched {
        fn pipeline(&mut self, requests: &[Request]) -> Result<Vec<Reply>> {
            let answer = |request: &Request| {
                let words = Vec::from_iter(request.iter().map(Vec::as_slice));
                let reply = Command::find(words[0]).map_or(Reply::OK, |_| self.0.call(&words));
                self.0.run("XREADGROUP GROUP g worker STREAMS k >");
                reply
            };
            Ok(requests.iter().map(answer).collect())
        }
    }

    #[test]
    fn a_worker_beside_an_import_misses_no_pending_entry() -> Result<()> {
        let file = tempfile::NamedTempFile::with_suffix(".csv")?;
        let rows = [
            r#"1-1;["n","1"]"#,
            r#"2-1;["n","2"]"#,
            r#"["group","g"];["1-1",1]"#,
            r#"["pending","g","1-1"];["c",5,1]"#,
        ];
        std::fs::write(&file, format!("key;type;member;value\nk;stream;{}\n", rows.join("\nk;stream;")))?;
        let words = ImportOptions::augment_args(clap::Command::new("import")).get_matches_from([file.path(); 2]);
        let [mut cell] = cells().map(Watched);
        for acknowledged in ["2", "0"] {
            import(&ImportOptions::from_arg_matches(&words)?, &mut cell)?;
            assert_eq!(cell.0.run("XACK k g 1-1 2-1"), acknowledged);
        }
        Ok(())
    }
}
