//! A stream's group is made after the entries, and shows only with all its consumers and pending entries.
//!
//! So no reader finds a part of it, and an import that is run again can leave all of it alone. A small one is one
//! command. The rows of a large one go ahead in *pieces*, which show nothing until the group's own row follows.

use indexmap::IndexMap;
use itertools::Itertools;
use serde_json::Value;

use crate::batch::ROWS_MAX;
use crate::write::Write;

/// How the first member of each piece starts. Its value is the number of rows that have gone ahead.
const PIECE: &str = r#"["piece","#;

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
        let groups = self.0.into_values().flatten();
        groups.flat_map(|(name, (line, group))| in_pieces(&name, group).into_iter().map(move |piece| (line, piece)))
    }
}

fn in_pieces(name: &str, group: Write) -> Vec<Write> {
    if group.row_count() <= ROWS_MAX {
        return vec![group];
    }
    let (command, rows) = group.request.split_at(3);
    let write = |words: Vec<Vec<u8>>| Write { request: [command, &words].concat(), life: group.life };
    let (own, others): (Vec<_>, Vec<_>) = rows.chunks(2).partition(|row| role_and_name(&row[0]).is_some_and(|it| it.0));
    // The cell counts a repeated row once.
    let others = others.into_iter().rev().unique_by(|row| &row[0]).collect_vec();
    let Some(own) = own.first() else { return others.chunks(ROWS_MAX).map(|rows| write(rows.concat())).collect() };
    let pieces = others.rchunks(ROWS_MAX).chain([std::slice::from_ref(own)]).scan(0, |ahead, rows| {
        let mark = [format!("{PIECE}{name}]"), ahead.to_string()].map(String::into_bytes);
        *ahead += rows.len();
        Some(write([&mark[..], &rows.concat()].concat()))
    });
    pieces.collect()
}

/// How many of the file's rows a write has.
pub(crate) fn rows_of_file(write: &Write) -> usize {
    write.row_count() - usize::from(write.row_count() > 1 && write.request[3].starts_with(PIECE.as_bytes()))
}

/// Whether the row makes a group, and the name of the group that it is about.
fn record_of(write: &Write) -> Option<(bool, String)> {
    let [command, _, kind, member, _] = &write.request[..] else { return None };
    (command == b"KEY.PUT" && kind == b"stream").then_some(())?;
    role_and_name(member)
}

fn role_and_name(member: &[u8]) -> Option<(bool, String)> {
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

    use super::Groups;
    use crate::connection::request;
    use crate::write::{Life, Write};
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

    #[test]
    fn a_large_group_goes_in_pieces_and_shows_only_whole() {
        let put = |member: String, value: &str| Write {
            request: request(&[b"KEY.PUT", b"k", b"stream", member.as_bytes(), value.as_bytes()]),
            life: Life::Endless,
        };
        let (mut groups, [mut cell]) = (Groups::default(), cells());
        groups.keep(1, put(r#"["group","g"]"#.into(), r#"["5000-1",5000]"#));
        for id in (1..=5000).chain([1]) {
            groups.keep(2, put(format!(r#"["pending","g","{id}-1"]"#), r#"["c",5,1]"#));
        }
        let pieces = Vec::from_iter(groups.into_writes().map(|(_, write)| write.request));
        let send = |cell: &mut Cell, piece: usize| cell.call(&Vec::from_iter(pieces[piece].iter().map(Vec::as_slice)));
        cell.run("XADD k 5000-1 n 1");
        // Another import of the file begins, and takes the rows of this one away.
        for piece in [0, 1, 2, 0] {
            assert_eq!(send(&mut cell, piece), Reply::OK);
        }
        assert!(matches!(send(&mut cell, 3), Reply::Error(_)));
        assert!(cell.run("XREADGROUP GROUP g c STREAMS k 0").starts_with("NOGROUP"));
        for (first, count) in [(1, "[5000, "), (0, "[4999, ")] {
            (first..pieces.len()).for_each(|piece| assert_eq!(send(&mut cell, piece), Reply::OK));
            assert!(cell.run("XPENDING k g").starts_with(count));
            cell.run("XACK k g 1-1");
        }
    }
}
