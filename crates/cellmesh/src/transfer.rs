//! `cellmesh import`, `export` and `undelete`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use cellmesh_crdt::Blob;
use cellmesh_resp::Reply;
use cellmesh_server::{Archive, Archives};
use cellmesh_transfer::{Connection, ExportOptions, ImportOptions, Request, UndeleteOptions, Verdict};
use itertools::Itertools;

use crate::backup::{self, Choice, Opened};
use crate::client::Target;

#[derive(clap::Args)]
pub struct ImportArguments {
    #[command(flatten)]
    options: ImportOptions,
    #[command(flatten)]
    target: Target,
}

pub fn import(ImportArguments { options, target }: &ImportArguments) -> Result<()> {
    let imported = cellmesh_transfer::import(options, &mut target.connect()?)?;
    println!("{imported}");
    eprint!("{}", imported.warnings());
    Ok(())
}

#[derive(clap::Args)]
pub struct ExportArguments {
    #[command(flatten)]
    options: ExportOptions,
    /// Read this folder that `backup` wrote, instead of a running cell
    #[arg(long)]
    backup: Option<PathBuf>,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    target: Target,
}

pub fn export(ExportArguments { options, backup, choice, target }: &ExportArguments) -> Result<()> {
    if let Some(backup) = backup {
        let (backup, pattern) = (backup::open(backup, choice)?, &options.pattern);
        let wanted = Archive::spans_of(pattern.as_bytes());
        let lacked = backup.archive.lacks(&wanted);
        ensure!(
            lacked != wanted,
            "nothing was exported: {} held none of the ranges of {pattern:?}; use the backup of one of their homes",
            backup.cell
        );
        let mut session = ArchiveSession::of([&backup]);
        let exported = cellmesh_transfer::export_as_it_is(options, &mut session)?;
        println!("exported {} rows, from {backup}", exported.rows);
        if !lacked.is_empty() {
            eprintln!(
                "the file lacks the keys of these ranges, which {} did not hold: {}",
                backup.cell,
                Archive::name_ranges(&lacked)
            );
        }
        eprint!("{}", exported.warnings());
        return session.check_sound().and(exported.check_complete());
    }
    ensure!(choice.before.is_none(), "--before chooses among backups, so it needs --backup");
    let exported = cellmesh_transfer::export(options, &mut target.connect()?)?;
    println!("exported {} rows", exported.rows);
    exported.cursor.iter().for_each(|cursor| println!("next time, give --since {cursor}"));
    eprint!("{}", exported.warnings());
    exported.check_complete()
}

#[derive(clap::Args)]
pub struct UndeleteArguments {
    /// Folders that `backup` wrote. Together they must cover the pattern. Each key is merged from them all
    #[arg(long = "backup", value_name = "DIR", required = true, num_args = 1..)]
    backups: Vec<PathBuf>,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    options: UndeleteOptions,
    #[command(flatten)]
    target: Target,
}

pub fn undelete(UndeleteArguments { backups, choice, options, target }: &UndeleteArguments) -> Result<()> {
    let mut cluster = target.connect()?;
    let backups: Vec<Opened> = backups.iter().map(|path| backup::open(path, choice)).try_collect()?;
    ensure!(
        backups.iter().map(|it| &it.cluster).all_equal(),
        "nothing was written: the backups are of different clusters"
    );
    let wanted = Archive::spans_of(options.pattern.as_bytes());
    let lacked = backups.iter().fold(wanted, |lacked, backup| backup.archive.lacks(&lacked));
    ensure!(
        lacked.is_empty(),
        "nothing was written: no backup covers these ranges of {:?}: {}. Add backups of their homes, which `cellmesh slots` names",
        options.pattern,
        Archive::name_ranges(&lacked)
    );
    let mut saved = ArchiveSession::of(&backups);
    let mut report = |name: &[u8], verdict: Verdict, sealed| {
        let key = quoted(name);
        match verdict {
            Verdict::Restored if options.dry_run => println!("would restore {key}"),
            Verdict::Merged if options.dry_run => println!("would restore {key}, {verdict}"),
            Verdict::Merged => println!("restored {key}, {verdict}"),
            Verdict::Restored | Verdict::Same => {}
            _ => println!("left {key}: {verdict}"),
        }
        if verdict.is_back() {
            if sealed > 0 {
                println!("left out of {key}, since MESH FINAL has removed them: {sealed} members");
            }
            for (path, value) in saved.archives.lost_values(name)? {
                println!("left out of {key}, since it had lost a conflict: {value:?} at {path:?}");
            }
        }
        Ok(())
    };
    let mut session = ArchiveSession::of(&backups);
    let undeleted = cellmesh_transfer::undelete(options, &mut session, &mut cluster, &mut report)?;
    println!("{undeleted}");
    eprint!("{}", undeleted.warnings());
    session.check_sound().and(undeleted.check_complete())
}

fn quoted(name: &[u8]) -> String {
    str::from_utf8(name).map_or_else(|_| format!("\"{}\"", name.escape_ascii()), |key| format!("{key:?}"))
}

/// Answers requests from the ranges that some backups cover. Elsewhere they may have only a part of a key.
struct ArchiveSession<'a> {
    archives: Archives<'a>,
    /// The keys that its scans have left out, since damage had taken a payload of theirs.
    damaged: BTreeSet<Blob>,
}

impl<'a> ArchiveSession<'a> {
    fn of(backups: impl IntoIterator<Item = &'a Opened>) -> Self {
        let archives = Archives::new(backups.into_iter().map(|backup| (&backup.cell, &backup.archive)).collect());
        Self { archives, damaged: BTreeSet::new() }
    }

    /// Lists the keys that were left out, and fails if there are any.
    fn check_sound(&self) -> Result<()> {
        self.damaged.iter().for_each(|key| println!("left {}: damaged before its backup", quoted(key)));
        ensure!(
            self.damaged.is_empty(),
            "{} keys are left out, since damage had taken a value of each; use an earlier backup or another cell's for those",
            self.damaged.len()
        );
        Ok(())
    }

    fn answer(&mut self, request: &[&[u8]]) -> Result<Reply> {
        if let [cellmesh_transfer::IS_GONE, key] = request {
            return Ok(self.archives.is_gone(key)?.into());
        }
        let [b"SCAN", cursor, b"MATCH", pattern, b"COUNT", count] = request else { return self.archives.read(request) };
        let (index, position) = str::from_utf8(cursor)?.split_once(' ').unwrap_or(("0", "0"));
        let (listed, next) =
            self.archives.names((index.parse()?, position.parse()?), pattern, str::from_utf8(count)?.parse()?)?;
        let mut names = Vec::new();
        for name in listed {
            if self.archives.has_lost(&name)? { self.damaged.extend([name]) } else { names.push(name) }
        }
        let next = next.map_or_else(|| "0".to_owned(), |(index, position)| format!("{index} {position}"));
        Ok(Reply::Array(vec![Reply::bulk(next), Reply::Array(names.into_iter().map(Reply::Bulk).collect())]))
    }
}

impl Connection for ArchiveSession<'_> {
    fn pipeline(&mut self, requests: &[Request]) -> Result<Vec<Reply>> {
        requests.iter().map(|request| self.answer(&request.iter().map(Vec::as_slice).collect_vec())).collect()
    }
}
