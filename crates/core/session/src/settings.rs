//! Changes the cluster's settings, at a core cell.
//!
//! A change is worked out on the table that this cell has. The voters take it only if theirs has nothing else, so two at
//! once cannot undo each other, nor together leave no administrator.

use std::future::poll_fn;
use std::sync::Arc;

use cellmesh_crdt::{Blob, CellId, Now, protocol};
use cellmesh_map::{Change, Map, Refusal, Revision, Setting, Settings};
use cellmesh_mesh::ProposalError;
use cellmesh_resp::Reply;
use itertools::Itertools;

use crate::access::{Account, Accounts, DEFAULT_USER, USER_PREFIX, put_account, revision_of};
use crate::commands::voters::hear_voters;
use crate::commands::{limit, refusal_of};
use crate::work::Executor;
use crate::{Pending, Service};

/// Each try that is overtaken lets another change through.
const TRIES_MAX: usize = 64;

const RESET_PREFIX: &str = "reset/";
const INDEX_PREFIX: &str = "index/";

/// Libraries look for just these words.
pub(crate) const UNKNOWN_INDEX: &str = "Unknown index name";
const INDEX_EXISTS: &str = "Index already exists";
const INDEX_REPLACED: &str = "ERR another index has just been given this name, so nothing was dropped";
/// Each write-back compares every changed key with the prefixes of each.
const INDEXES_MAX: usize = 256;
/// Half of what the settings may take. Making an index needs no admin right, so it must leave room for those who have that.
const INDEX_BYTES_MAX: usize = 256 << 10;

/// The name and the definition of each index.
pub(crate) fn index_definitions(settings: &Settings) -> impl Iterator<Item = (&str, &Blob)> {
    settings.under(INDEX_PREFIX).filter_map(|(name, setting)| Some((name, setting.value.as_ref()?)))
}

fn check_indexes(table: &Settings) -> Result<(), String> {
    let refusal = || format!("ERR all indexes' definitions together may take {INDEX_BYTES_MAX} bytes at most");
    (table.bytes_of_kind(INDEX_PREFIX) <= INDEX_BYTES_MAX).then_some(()).ok_or_else(refusal)
}

fn check_reserve(table: &Settings) -> Result<(), String> {
    table.check_reserve().map_err(|refusal| format!("ERR {refusal}"))
}

/// The error is a reply's text.
pub(crate) fn check_field_cell(name: &CellId, map: &Map) -> Result<(), String> {
    match map.cell(name) {
        None => Err(format!("ERR {}", Refusal::NoSuchCell(name.clone()))),
        Some(cell) if cell.is_core() => Err(format!("ERR {name} is a core cell, and only field cells have limits")),
        Some(_) => Ok(()),
    }
}

/// Refuses a command that stores or sends what this protocol has brought, until the upgrade to it is finished.
pub(crate) fn require_protocol(protocol: u8, executor: &Executor) -> Result<(), Reply> {
    let refusal = || Reply::error("ERR this command works only after MESH UPGRADE FINISH");
    executor.replica.allows(protocol).then_some(()).ok_or_else(refusal)
}

/// An operator's change.
pub(crate) enum Edit {
    /// The user, and the words of `ACL SETUSER`.
    SetUser(String, Vec<Blob>),
    DeleteUsers(Vec<String>),
    /// Makes the users of this cell's file the cluster's, if that has none.
    ShareUsers,
    /// Gives a user all rights and the password with this hash, unless that was ever done. The order has this Unix time.
    ResetPassword(String, Blob, u64),
    /// Its name and its definition.
    CreateIndex(String, Blob),
    /// Its name, and the definition by which the drop was allowed and its keys were chosen.
    DropIndex(String, Option<Blob>),
    Revoke(CellId),
    /// The cell, and the words of `MESH LIMIT`.
    Limit(CellId, Vec<Blob>),
    /// Allows or forbids the commands that delete every key.
    Flush(bool),
    FinishUpgrade {
        is_forced: bool,
    },
}

/// One try at an edit.
struct Draft<'a> {
    executor: &'a Executor,
    seen: &'a Settings,
    revision: Revision,
    edits: Settings,
}

impl Edit {
    /// Ends once this cell goes by the change. Returns its revision and the reply. The error is a reply's text.
    pub async fn make(self, executor: Arc<Executor>, now: Now) -> Result<(Revision, Reply), String> {
        let (mut seen, mut has_heard_voters) = (executor.users.settings(), false);
        for tries in 0..TRIES_MAX {
            let revision = seen.next_revision(now.unix_ms);
            let draft = Draft { executor: &executor, seen: &seen, revision, edits: Settings::default() };
            let (edits, reply) = match draft.work_out(&self).await {
                Err(_) if !std::mem::replace(&mut has_heard_voters, true) => {
                    hear_voters(&executor).await;
                    seen.join(&executor.users.settings());
                    continue;
                }
                drafted => drafted?,
            };
            // Even a change of nothing is proposed, since this cell's table may be an old one.
            let map = executor.view.load().map.clone().filter(|_| tries == 0);
            let short = map.and_then(|map| map.change_of_settings(&seen, &edits));
            let change = short.unwrap_or_else(|| Change::EditSettings { seen: seen.clone(), edits: edits.clone() });
            match executor.host.propose(change).await {
                Ok(()) => seen.join(&edits),
                Err(ProposalError::Refused(Refusal::Overtaken(theirs))) => {
                    seen.join(&theirs);
                    continue;
                }
                Err(error) => return Err(refusal_of(&error)),
            }
            poll_fn(|context| executor.users.poll_settings(|own| own.covers(&seen), context.waker())).await;
            return Ok((seen.revision(), reply));
        }
        Err("ERR other changes to the settings kept overtaking this one; send it again".into())
    }
}

impl Draft<'_> {
    /// Returns the new entries and the reply.
    async fn work_out(mut self, edit: &Edit) -> Result<(Settings, Reply), String> {
        let (seen, revision) = (self.seen, self.revision);
        let reply = self.apply(edit).await?;
        // A reset has a revision of its own, which may be an old one.
        self.revision = revision;
        self.make_room(USER_PREFIX, |edited| edited.check_growth(seen).map_err(|it| format!("ERR {it}")))?;
        Ok((self.edits, reply))
    }

    async fn apply(&mut self, edit: &Edit) -> Result<Reply, String> {
        let users = &self.executor.users;
        let mut accounts = users.accounts_in(self.seen);
        let account_of = |name: &String, accounts: &Accounts| {
            accounts.get(name).map_or_else(|| Account::new(self.revision), |(_, account)| account.clone())
        };
        let (changed, reply) = match edit {
            Edit::CreateIndex(name, definition) => return self.set_index(name, Some(definition.clone())),
            Edit::DropIndex(name, judged) => return self.drop_index(name, judged.as_ref()),
            Edit::Revoke(cell) => return self.revoke(cell),
            Edit::Limit(cell, words) => return self.limit(cell, words),
            Edit::Flush(is_on) => {
                self.edits.set_flush_switch(*is_on, self.revision);
                self.edits.set_flush_bans(*is_on, self.revision, self.seen);
                return Ok(Reply::OK);
            }
            Edit::FinishUpgrade { is_forced } => return self.finish_upgrade(*is_forced),
            Edit::ShareUsers => (Vec::new(), Reply::OK),
            Edit::SetUser(name, words) => {
                let before = account_of(name, &accounts);
                let was_open = before.rules().needs_no_password;
                let account = before.edited(words, &*users.passwords).await?;
                let opens = name == DEFAULT_USER && account.rules().needs_no_password && !was_open;
                if opens && !self.executor.host.is_on_loopback() {
                    return Err(
                        "ERR the user 'default' needs a password, since the cluster is not all on loopback".into()
                    );
                }
                (vec![(name, Some(account))], Reply::OK)
            }
            Edit::DeleteUsers(names) => {
                let removed = Vec::from_iter(names.iter().filter(|name| accounts.remove(*name).is_some()));
                let reply = Reply::count(removed.len());
                (removed.into_iter().map(|name| (name, None)).collect(), reply)
            }
            Edit::ResetPassword(name, hash, ordered_ms) => {
                let mark = format!("{RESET_PREFIX}{}", users.passwords.id(hash));
                if self.seen.value(&mark).is_some() {
                    return Ok(Reply::count(0));
                }
                self.put(mark, Blob::default());
                // A restore can lose the mark. So the change is dated by its order, and loses to all that followed its first use.
                self.revision = (revision_of(name, self.seen).max(Settings::FIRST_REVISION) + 1).max(*ordered_ms);
                let made = accounts.get(name).map_or(self.revision, |(_, account)| account.made);
                (vec![(name, Some(Account::new(made).with_all_rights(hash.clone())))], Reply::count(1))
            }
        };
        self.edits.join(&users.first_settings(self.seen));
        for (name, account) in &changed {
            put_account(name, self.revision, account.as_ref(), &mut self.edits);
            accounts.extend(account.clone().map(|account| ((*name).clone(), (self.revision, account))));
        }
        if !changed.is_empty() && !accounts.values().any(|(_, account)| account.is_administrator()) {
            return Err("ERR this would leave no user who can sign in and run ACL SETUSER".into());
        }
        if matches!(edit, Edit::SetUser(name, _) if self.seen.value(&format!("{USER_PREFIX}{name}")).is_none()) {
            self.make_room(USER_PREFIX, check_reserve)?;
        }
        Ok(reply)
    }

    /// Forgets the names of removed entries of this kind, oldest first, until the edited table passes the check.
    fn make_room(&mut self, kind: &str, check: impl Fn(&Settings) -> Result<(), String>) -> Result<(), String> {
        while let Err(refusal) = check(&self.seen.joined(&self.edits)) {
            if !self.edits.forget_removed(kind, self.revision, self.seen) {
                return Err(refusal);
            }
            let unheard = self.cells_with_a_lost_history();
            if !unheard.is_empty() {
                return Err(format!(
                    "{refusal}; removed names cannot make room yet, since the voters were restored, and these cells may have \
                     later users or indexes: {}. Let them link, or retire them",
                    unheard.iter().join(" ")
                ));
            }
        }
        Ok(())
    }

    /// The cells that may have entries which the voters have lost. A sweep would take those for removed ones.
    fn cells_with_a_lost_history(&self) -> Vec<CellId> {
        let (view, fleet) = (self.executor.view.load(), self.executor.host.fleet());
        let Some(map) = &view.map else { return Vec::new() };
        let of_voters = view.lost_disks.iter().filter(|(disk, _)| map.voters().contains(&disk.cell));
        let lost_ms = of_voters.map(|(_, finding)| finding.found_ms).max();
        // The map awaits no core cell.
        let is_dark_since = |cell: &&CellId| {
            fleet.cells.get(*cell).is_some_and(|it| !it.is_linked && it.heard_ms.is_some() && it.heard_ms < lost_ms)
        };
        let cores = map.cells().filter(|cell| cell.is_core() && !cell.is_retired()).map(|cell| cell.name());
        map.awaited_in_service().chain(cores.filter(is_dark_since)).cloned().collect()
    }

    fn drop_index(&mut self, name: &str, judged: Option<&Blob>) -> Result<Reply, String> {
        match self.seen.value(&format!("{INDEX_PREFIX}{name}")).zip(judged) {
            Some((present, judged)) if present != judged => Err(INDEX_REPLACED.into()),
            _ => self.set_index(name, None),
        }
    }

    fn set_index(&mut self, name: &str, definition: Option<Blob>) -> Result<Reply, String> {
        let name = format!("{INDEX_PREFIX}{name}");
        let setting = Setting { revision: self.revision, value: definition };
        match (self.seen.value(&name), &setting.value) {
            (Some(_), Some(_)) => return Err(INDEX_EXISTS.into()),
            (None, None) => return Err(UNKNOWN_INDEX.into()),
            (None, Some(_)) if index_definitions(self.seen).count() >= INDEXES_MAX => {
                return Err(format!("ERR a cluster has at most {INDEXES_MAX} indexes"));
            }
            (None, Some(_)) => {
                self.edits.put(name, setting);
                self.make_room(INDEX_PREFIX, |edited| check_indexes(edited).and_then(|()| check_reserve(edited)))?;
            }
            (Some(_), None) => self.edits.put(name, setting),
        }
        Ok(Reply::OK)
    }

    fn revoke(&mut self, cell: &CellId) -> Result<Reply, String> {
        let fleet = self.executor.host.fleet();
        let contact = fleet.cells.get(cell).ok_or_else(|| format!("ERR {}", Refusal::NoSuchCell(cell.clone())))?;
        if contact.versions.key <= self.seen.oldest_key(cell) {
            return Err(format!(
                "ERR no certificate of {cell} is older than the newest that has linked; \
                 give it a new one with cellmesh renew, and restart it"
            ));
        }
        self.edits.set_oldest_key(cell, contact.versions.key, self.revision);
        Ok(Reply::OK)
    }

    fn limit(&mut self, cell: &CellId, words: &[Blob]) -> Result<Reply, String> {
        let limits = limit::parse(&words.iter().map(Blob::as_ref).collect_vec())?;
        self.executor.view.load().map.iter().try_for_each(|map| check_field_cell(cell, map))?;
        limits.into_iter().rev().unique_by(|(limit, _)| limit.word()).for_each(|(limit, value)| {
            self.edits.set_limit(cell, limit, value, self.revision);
        });
        Ok(Reply::OK)
    }

    fn finish_upgrade(&mut self, is_forced: bool) -> Result<Reply, String> {
        let (fleet, view) = (self.executor.host.fleet(), self.executor.view.load());
        let has_fleet = |_: &&Arc<Map>| fleet.cells.contains_key(&self.executor.cell);
        let map = view.map.as_ref().filter(has_fleet).ok_or("NOTREADY this cell does not know the fleet yet")?;
        // A stolen field cell could claim any release.
        let cores = map.cells().filter(|cell| cell.is_core() && !cell.is_retired());
        let releases = cores.filter_map(|cell| fleet.cells.get(cell.name())?.versions.program.release());
        let latest = releases.map(|release| release.protocol).fold(protocol::latest(), u8::max);
        if self.seen.finished_protocol() >= Some(latest) {
            return Ok(Reply::OK);
        }
        let old_cells = fleet.cells_before(latest, map);
        let old = old_cells.iter().join(" ");
        let has_old_core_cell = old_cells.iter().any(|name| map.cell(name).is_some_and(|cell| cell.is_core()));
        let advice = match is_forced {
            _ if latest > protocol::latest() => "send this to a core cell that is upgraded",
            // An old voter would get the finish through Raft, and keep it if the others went back.
            _ if has_old_core_cell => "retire each core cell among them that is lost",
            false if !old.is_empty() => "add FORCE to leave them dark until they are",
            _ => {
                self.edits.set_finished_protocol(latest, self.revision);
                return Ok(Reply::OK);
            }
        };
        Err(format!("ERR these cells are not known to be upgraded: {old}; upgrade them first, or {advice}"))
    }

    fn put(&mut self, name: String, value: Blob) {
        self.edits.put(name, Setting { revision: self.revision, value: Some(value) });
    }
}

impl Service {
    /// Follows the cluster's settings. Poll every connection afterwards, so that those of a removed user end.
    pub fn handle_settings(&self, settings: &Settings) {
        self.executor.users.follow(settings);
        // A dropped index leaves a trace. So a cell that has yet to hear the settings keeps what its store has.
        if settings.under(INDEX_PREFIX).next().is_some() || settings.forgotten_upto(INDEX_PREFIX) > 0 {
            self.executor.replica.set_indexes(index_definitions(settings).map(|(_, it)| it.clone()).collect());
        }
    }

    /// Whether a client may do anything without `AUTH`.
    pub fn needs_no_password(&self) -> bool {
        self.executor.users.anonymous().is_some()
    }

    /// The users that this cell's file has otherwise than the cluster took them, and that nobody has set since.
    pub fn differing_users(&self) -> Vec<String> {
        self.executor.users.differing()
    }

    /// Makes the users in this core cell's file the cluster's, unless that has some or the file has none.
    pub fn share_users(&self, now: Now) -> Option<Pending<Result<(), String>>> {
        let sharing = self.executor.users.are_unshared().then(|| Edit::ShareUsers.make(self.executor.clone(), now))?;
        Some(Box::pin(async { sharing.await.map(drop) }))
    }

    /// At a core cell, gives the user all rights and only the password with this hash. Returns false if that was done before.
    pub fn reset_password(&self, user: String, hash: Blob, ordered_ms: u64, now: Now) -> Pending<Result<bool, String>> {
        let reset = Edit::ResetPassword(user, hash, ordered_ms).make(self.executor.clone(), now);
        Box::pin(async { Ok(reset.await?.1 == Reply::count(1)) })
    }
}
