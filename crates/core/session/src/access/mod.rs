//! Who may connect, and what they may do.
//!
//! Users are among the cluster's settings. A cell goes by its own file only until it has heard of any.

mod account;
mod rules;
mod user;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker, ready};

use arc_swap::ArcSwap;
use cellmesh_crdt::{Blob, CellId};
use cellmesh_map::{Revision, Settings};
use itertools::Itertools;
use parking_lot::Mutex;

pub(crate) use self::account::{Account, Accounts, PREFIX as USER_PREFIX, put_account, revision_of};
pub use self::account::{FirstUser, check_rules};
pub(crate) use self::rules::Action;
pub(crate) use self::user::{Credentials, User};
use crate::Pending;

/// The user that `AUTH` with only a password means, and that everyone is while it needs none.
pub(crate) const DEFAULT_USER: &str = "default";

/// A password, as an administrator gives it.
#[derive(Clone)]
pub enum Secret {
    /// The password itself.
    Password(Blob),
    /// The hex digits of its SHA-256.
    Digest(Blob),
}

/// Hashes and checks passwords. That takes long, by design, so it must not be done on the caller's thread.
pub trait Passwords: Send + Sync {
    /// The hash that a stranger's password fits, if any. `user` is `None` for a name that may not sign in, and `source` is a
    /// client's address or the name of a cell that forwards the password.
    fn check(&self, source: &str, user: Option<&str>, hashes: Vec<Blob>, password: &[u8]) -> Pending<Option<Blob>>;

    /// A new hash.
    fn hash(&self, secret: &Secret) -> Pending<Blob>;

    /// For a hash that the secret fits: one with the same id, which the secret's digest fits too. No digest fits a file's hash.
    fn rehash(&self, hash: &Blob, _secret: &Secret) -> Pending<Blob> {
        Box::pin(std::future::ready(hash.clone()))
    }

    /// Whether the hash is of this secret. The work begins at once, and goes on while nobody polls.
    fn fits(&self, hash: &Blob, secret: &Secret) -> Pending<bool>;

    /// 64 hex digits that name the hash, and are of no help in guessing its password.
    fn id(&self, hash: &Blob) -> String;
}

/// A word in a user's rules that means nothing here.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("user '{user}': '{word}' is not a rule, or names no command or category")]
pub struct RulesError {
    user: String,
    word: String,
}

/// What a cell's users depend on, besides the cluster's settings.
pub struct UsersSetup {
    /// Those in its file. If it has none, anyone may do anything.
    pub first: Vec<FirstUser>,
    /// What reads their hashes.
    pub passwords: Arc<dyn Passwords>,
    /// Only the cells of this host have it. A field cell shows it for the user `default`, if that needs no password.
    pub host_secret: Blob,
    /// Whether clients can come from other hosts. Nobody is then `default` without a password, whatever the settings say.
    pub is_exposed: bool,
}

/// The users under one table of settings.
#[derive(Default)]
struct List {
    settings: Settings,
    users: BTreeMap<String, Arc<User>>,
    /// The user of a client that has not authenticated, if that is allowed.
    anonymous: Option<Arc<User>>,
    differing: Vec<String>,
    /// Indexes go round, so that a removed user's is not used again soon.
    last_index: u16,
}

/// All users of a cell.
pub struct Users {
    first: Accounts,
    pub(crate) passwords: Arc<dyn Passwords>,
    host_secret: Blob,
    is_exposed: bool,
    list: ArcSwap<List>,
    /// Counts the lists.
    edition: AtomicU64,
    /// Those that wait for the next list. It is locked while that is made.
    waiting: Mutex<Vec<Waker>>,
}

impl Users {
    /// Those of the cell's file.
    pub fn new(UsersSetup { first, passwords, host_secret, is_exposed }: UsersSetup) -> Result<Self, RulesError> {
        let (first, (list, edition, waiting)) = (account::first_accounts(first)?, Default::default());
        let users = Self { first, passwords, host_secret, is_exposed, list, edition, waiting };
        users.follow(&Settings::default());
        Ok(users)
    }

    pub(crate) fn follow(&self, settings: &Settings) {
        let (mut waiting, old) = (self.waiting.lock(), self.list.load_full());
        let mut new = List { settings: settings.clone(), last_index: old.last_index, ..List::default() };
        let taken = BTreeSet::from_iter(old.users.values().map(|user| user.index));
        let accounts = self.accounts_in(settings);
        let is_changed = |name: &str| account::has_changed_since(name, Settings::FIRST_REVISION, settings);
        let differs = |name: &&String| self.first.get(*name) != accounts.get(*name) && !is_changed(name);
        new.differing = self.first.keys().merge(accounts.keys()).dedup().filter(differs).cloned().collect();
        for (name, (revision, account)) in accounts {
            let user = old.users.get(&name).filter(|user| user.made == account.made).cloned().unwrap_or_else(|| {
                let mut later = (1..=u16::MAX).map(|step| new.last_index.wrapping_add(step));
                new.last_index = later.find(|index| !taken.contains(index)).expect("the settings have room for fewer");
                Arc::new(User::new(new.last_index, name.clone(), account.made))
            });
            let stand_in = if name == DEFAULT_USER { self.host_secret.clone() } else { Blob::default() };
            user.follow(revision, &account, &stand_in, &*self.passwords);
            new.users.insert(name, user);
        }
        let is_open = |user: &&Arc<User>| user.rules().is_enabled && user.rules().needs_no_password && !self.is_exposed;
        new.anonymous = new.users.get(DEFAULT_USER).filter(is_open).cloned();
        let is_kept = |user: &&Arc<User>| new.users.get(&user.name).is_some_and(|kept| Arc::ptr_eq(kept, user));
        old.users.values().filter(|user| !is_kept(user)).for_each(|user| user.remove());
        self.list.store(Arc::new(new));
        self.edition.fetch_add(1, Ordering::AcqRel);
        let woken = std::mem::take(&mut *waiting);
        drop(waiting);
        woken.into_iter().for_each(Waker::wake);
    }

    /// It rises with each change of the settings.
    #[inline]
    pub(crate) fn edition(&self) -> u64 {
        self.edition.load(Ordering::Acquire)
    }

    /// Those that the users go by.
    pub(crate) fn settings(&self) -> Settings {
        self.list.load().settings.clone()
    }

    /// Whether those pass the test. If not, the waker is woken when they change.
    pub(crate) fn poll_settings(&self, test: impl Fn(&Settings) -> bool, waker: &Waker) -> Poll<()> {
        let mut waiting = self.waiting.lock();
        if test(&self.list.load().settings) {
            return Poll::Ready(());
        }
        if !waiting.iter().any(|other| other.will_wake(waker)) {
            waiting.push(waker.clone());
        }
        Poll::Pending
    }

    /// The cluster's accounts, or else those of this cell's file.
    pub(crate) fn accounts_in(&self, settings: &Settings) -> Accounts {
        account::accounts_in(settings).unwrap_or_else(|| self.first.clone())
    }

    /// The entries that make this cell's users the cluster's, if that has none yet.
    pub(crate) fn first_settings(&self, seen: &Settings) -> Settings {
        let mut settings = Settings::default();
        if account::accounts_in(seen).is_none() {
            let put = |(name, (revision, it)): (&String, &(Revision, _))| {
                put_account(name, *revision, Some(it), &mut settings)
            };
            self.first.iter().for_each(put);
        }
        settings
    }

    /// Whether this cell's file names users, and the cluster has none.
    pub(crate) fn are_unshared(&self) -> bool {
        self.first.values().all(|(_, account)| !account.passwords.is_empty())
            && account::accounts_in(&self.settings()).is_none()
    }

    /// The users that this cell's file has otherwise than the file that the cluster's came from, and that nobody has set since.
    pub(crate) fn differing(&self) -> Vec<String> {
        self.list.load().differing.clone()
    }

    /// Whether these credentials need no password, and come from another host.
    pub(crate) fn is_other_host(&self, given: &Credentials) -> bool {
        self.anonymous().is_some_and(|user| *user.name.as_bytes() == *given.name) && given.password != self.host_secret
    }

    /// The user of a client that has not authenticated, if that is allowed.
    pub(crate) fn anonymous(&self) -> Option<Arc<User>> {
        self.list.load().anonymous.clone()
    }

    pub(crate) fn named(&self, name: &str) -> Option<Arc<User>> {
        self.list.load().users.get(name).cloned()
    }

    /// The user as this cell has it, if that is later than this revision of its account. A removed one may do nothing.
    pub(crate) fn later_than(&self, name: &str, revision: Revision) -> Option<Arc<User>> {
        let list = self.list.load();
        account::has_changed_since(name, revision, &list.settings).then(|| {
            let present = list.users.get(name).filter(|user| user.made <= revision).cloned();
            present.unwrap_or_else(|| Arc::new(User::new(0, name.into(), revision)))
        })
    }

    pub(crate) fn authenticate(&self, source: &str, given: Credentials) -> Pending<Option<Arc<User>>> {
        let list = self.list.load();
        let named = str::from_utf8(&given.name).ok().and_then(|name| list.users.get(name));
        let user = named.filter(|user| user.rules().is_enabled).cloned();
        if let Some(user) = user.as_ref().filter(|user| user.rules().needs_no_password) {
            let user = (user.name != DEFAULT_USER || !self.is_exposed).then(|| user.clone());
            return Box::pin(async { user });
        }
        let hashes = user.as_ref().map(|user| user.hashes()).unwrap_or_default();
        let fitting = self.passwords.check(source, user.as_ref().map(|user| &*user.name), hashes, &given.password);
        Box::pin(async move {
            let hash = fitting.await?;
            user.filter(|user| user.note_password(&hash, given.password) && !user.is_removed())
        })
    }
}

/// The users that a field cell has proved on one link, by its numbers for them. Clones share them.
#[derive(Clone, Default)]
pub struct LinkUsers(Arc<Mutex<BTreeMap<u16, Arc<User>>>>);

impl LinkUsers {
    pub(crate) fn note(&self, login: u16, user: &Arc<User>) {
        self.0.lock().insert(login, user.clone());
    }

    /// As a connection does, a user outlives the password that it was proved by.
    pub(crate) fn proved(&self, login: u16, name: &[u8]) -> Option<Arc<User>> {
        self.0
            .lock()
            .get(&login)
            .filter(|user| user.name.as_bytes() == name && !user.rules().needs_no_password)
            .cloned()
    }
}

/// The passwords that other cells have forwarded and that are being checked, one at a time for each cell.
#[derive(Default)]
pub(crate) struct Checks(BTreeMap<CellId, Check>);

enum Check {
    /// The peer has later users than this cell, and is about to pass them on.
    AwaitsSettings,
    Running(Pending<Option<Arc<User>>>),
}

impl Checks {
    /// The user, if the password is right. Until it is ready, it must be polled for that cell with the same credentials.
    pub fn poll(
        &mut self,
        users: &Users,
        peer: &CellId,
        given: &Credentials,
        waker: &Waker,
    ) -> Poll<Option<Arc<User>>> {
        let check = self.0.entry(peer.clone()).or_insert(Check::AwaitsSettings);
        if matches!(check, Check::AwaitsSettings) {
            let has_them = |own: &Settings| own.revision().max(Settings::FIRST_REVISION) >= given.revision;
            ready!(users.poll_settings(has_them, waker));
            *check = Check::Running(users.authenticate(peer.as_str(), given.clone()));
        }
        let Check::Running(running) = check else { unreachable!("it has just begun") };
        let user = ready!(running.as_mut().poll(&mut Context::from_waker(waker)));
        self.forget(peer);
        Poll::Ready(user)
    }

    pub fn is_waiting(&self, peer: &CellId) -> bool {
        self.0.contains_key(peer)
    }

    pub fn forget(&mut self, peer: &CellId) {
        self.0.remove(peer);
    }
}
