//! A user at a running cell. It follows its account, so all that acts for the user has the present rights.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use arc_swap::ArcSwap;
use cellmesh_crdt::Blob;
use cellmesh_forward::Login;
use cellmesh_map::Revision;
use cellmesh_types::{Command, KeyUse};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::account::Account;
use super::rules::{Action, Rules};
use super::{Passwords, Secret};
use crate::Pending;
pub(crate) use crate::wire::Credentials;

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "credentials of {}", self.name.escape_ascii())
    }
}

/// What a field cell shows to the core when it acts for the user.
#[derive(Default)]
struct Proof {
    revision: Revision,
    /// The account's hashes, each with its password once a client has given that.
    passwords: Vec<(Blob, Option<Blob>)>,
    /// They stay as they were once no known password is right, since links that took them still do.
    credentials: Credentials,
    trials: Vec<Trial>,
}

/// Finds out whether a password whose hash is gone was only set again, under a new salt.
struct Trial {
    hash: Blob,
    password: Blob,
    fits: Pending<bool>,
}

impl Proof {
    fn known_passwords(&self) -> impl DoubleEndedIterator<Item = Blob> {
        self.passwords.iter().filter_map(|(_, password)| password.clone())
    }

    fn set_passwords(&mut self, passwords: Vec<(Blob, Option<Blob>)>, hasher: &dyn Passwords) {
        let shown = (!self.credentials.name.is_empty()).then(|| self.credentials.password.clone());
        let mut lost = BTreeSet::from_iter(self.known_passwords().chain(shown));
        let earlier = std::mem::replace(&mut self.passwords, passwords);
        self.known_passwords().for_each(|kept| _ = lost.remove(&kept));
        let is_new = |hash: &Blob| earlier.iter().all(|(known, _)| known != hash);
        for (hash, _) in self.passwords.iter().filter(|(hash, password)| password.is_none() && is_new(hash)) {
            for password in lost.iter().cloned() {
                let fits = hasher.fits(hash, &Secret::Password(password.clone()));
                self.trials.push(Trial { hash: hash.clone(), password, fits });
            }
        }
    }
}

/// What a core cell shows to another when it acts for the user: the account that it has checked the rights by.
pub(crate) struct Vouched {
    index: u16,
    name: Blob,
    revision: AtomicU64,
}

impl Login for Vouched {
    fn index(&self) -> u16 {
        self.index
    }

    fn edition(&self) -> u64 {
        self.revision.load(Ordering::Acquire)
    }

    fn credentials(&self) -> Blob {
        let named = Credentials { name: self.name.clone(), password: Blob::default(), revision: self.edition() };
        postcard::to_stdvec(&named).expect("credentials are plain data").into()
    }
}

pub(crate) struct User {
    /// Tells it from the cell's other users.
    pub index: u16,
    pub name: String,
    pub(super) made: Revision,
    rules: ArcSwap<Rules>,
    is_unlimited: AtomicBool,
    is_removed: AtomicBool,
    proof: Mutex<Proof>,
    has_trials: AtomicBool,
    /// A digest of the credentials.
    edition: AtomicU64,
    pub vouched: Vouched,
}

impl fmt::Debug for User {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "user {}", self.name)
    }
}

impl User {
    /// It may do nothing until it follows an account.
    pub(super) fn new(index: u16, name: String, made: Revision) -> Self {
        let (rules, is_unlimited, is_removed, proof, has_trials, edition) = Default::default();
        let vouched = Vouched { index, name: name.as_bytes().into(), revision: AtomicU64::new(made) };
        Self { index, name, made, rules, is_unlimited, is_removed, proof, has_trials, edition, vouched }
    }

    /// Stands for a user of another cell, whose [`Self::limits`] these are.
    pub fn with_rules(name: String, rules: &str) -> Self {
        let user = Self::new(0, name, Revision::default());
        user.set_rules(Rules::read(rules));
        user
    }

    /// Its rules as text, unless it may do everything.
    pub fn limits(&self) -> Option<String> {
        let is_unlimited = self.is_unlimited.load(Ordering::Acquire) && self.may_subscribe(b"*", true);
        (!is_unlimited).then(|| self.rules.load().to_string())
    }

    /// `stand_in` is shown in place of a password, if the account needs none.
    pub(super) fn follow(&self, revision: Revision, account: &Account, stand_in: &Blob, hasher: &dyn Passwords) {
        self.set_rules(account.rules());
        self.vouched.revision.store(revision, Ordering::Release);
        let mut proof = self.proof.lock();
        let is_same = |known: &Blob, hash: &Blob| known == hash || hasher.id(known) == hasher.id(hash);
        let given = |hash: &Blob| proof.passwords.iter().find(|(known, _)| is_same(known, hash))?.1.clone();
        let mut passwords = Vec::from_iter(account.passwords.iter().map(|hash| (hash.clone(), given(hash))));
        passwords.extend(self.rules.load().needs_no_password.then(|| (Blob::default(), Some(stand_in.clone()))));
        proof.revision = revision;
        proof.set_passwords(passwords, hasher);
        self.renew_credentials(&mut proof);
        self.end_trials(&mut proof);
    }

    /// Takes the results that are there.
    fn end_trials(&self, proof: &mut Proof) {
        for mut trial in std::mem::take(&mut proof.trials) {
            match trial.fits.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(true) => _ = self.keep_password(proof, &trial.hash, trial.password),
                Poll::Ready(false) => {}
                Poll::Pending => proof.trials.push(trial),
            }
        }
        self.has_trials.store(!proof.trials.is_empty(), Ordering::Release);
    }

    #[inline]
    fn look_at_trials(&self) {
        if self.has_trials.load(Ordering::Acquire) {
            self.end_trials(&mut self.proof.lock());
        }
    }

    pub(super) fn remove(&self) {
        self.is_removed.store(true, Ordering::Release);
        self.set_rules(Rules::default());
    }

    fn set_rules(&self, rules: Rules) {
        self.is_unlimited.store(rules.are_unlimited(), Ordering::Release);
        self.rules.store(Arc::new(rules));
    }

    pub fn is_removed(&self) -> bool {
        self.is_removed.load(Ordering::Acquire)
    }

    pub fn rules(&self) -> Arc<Rules> {
        self.rules.load_full()
    }

    pub(super) fn hashes(&self) -> Vec<Blob> {
        self.proof.lock().passwords.iter().map(|(hash, _)| hash.clone()).collect()
    }

    /// Keeps a password in memory, so that a field cell can act for the user at the core. Returns whether it is still one.
    pub(super) fn note_password(&self, hash: &Blob, password: Blob) -> bool {
        self.keep_password(&mut self.proof.lock(), hash, password)
    }

    fn keep_password(&self, proof: &mut Proof, hash: &Blob, password: Blob) -> bool {
        let Some((_, known)) = proof.passwords.iter_mut().find(|(known, _)| known == hash) else { return false };
        if known.replace(password).is_none() {
            self.renew_credentials(proof);
        }
        true
    }

    fn renew_credentials(&self, proof: &mut Proof) {
        let latest = proof.known_passwords().next_back();
        if let Some(password) = latest.filter(|_| self.rules.load().is_enabled) {
            proof.credentials = Credentials { name: self.name.as_bytes().into(), password, revision: proof.revision };
            let encoded = postcard::to_stdvec(&proof.credentials).expect("credentials are plain data");
            self.edition.store(xxh3_64(&encoded), Ordering::Release);
        }
    }

    /// Whether the core would no longer take the credentials.
    pub fn has_lapsed(&self) -> bool {
        self.look_at_trials();
        let proof = self.proof.lock();
        let is_right = self.rules.load().is_enabled && proof.passwords.iter().any(|(_, password)| password.is_some());
        !is_right && !proof.credentials.name.is_empty()
    }

    pub fn credentials(&self) -> Credentials {
        self.look_at_trials();
        self.proof.lock().credentials.clone()
    }

    /// It changes with the credentials.
    #[inline]
    pub fn edition(&self) -> u64 {
        self.look_at_trials();
        self.edition.load(Ordering::Acquire)
    }

    /// Checks a data command and its keys. The error is the reply's text.
    #[inline]
    pub fn check_command(&self, command: &Command, args: &[&[u8]]) -> Result<(), String> {
        if self.is_unlimited.load(Ordering::Acquire) {
            return Ok(());
        }
        self.check(Action { subcommand: command.first_argument(args), ..Action::of(command) })?;
        command.key_uses(args).try_for_each(|(key, KeyUse { reads, writes })| self.check_key(key, reads, writes))
    }

    pub fn check(&self, action: Action) -> Result<(), String> {
        let refusal = || format!("NOPERM User {} has no permissions to run the '{}' command", self.name, action.name);
        self.rules.load().allow(action).then_some(()).ok_or_else(refusal)
    }

    pub fn check_key(&self, key: &[u8], reads: bool, writes: bool) -> Result<(), String> {
        let is_allowed = self.rules.load().allow_key(key, reads, writes);
        if is_allowed { Ok(()) } else { Err("NOPERM No permissions to access a key".into()) }
    }

    pub fn may_read(&self, key: &[u8]) -> bool {
        self.check_key(key, true, false).is_ok()
    }

    pub fn may_subscribe(&self, name: &[u8], is_pattern: bool) -> bool {
        self.rules.load().allow_channel(name, is_pattern)
    }

    /// Those of the channels that it may use, unless those are all.
    pub fn channel_patterns(&self) -> Option<Vec<Blob>> {
        Some(self.rules.load().channel_patterns()?.iter().map(|pattern| pattern.as_str().into()).collect())
    }

    pub fn may_use_all_keys(&self, writes: bool) -> bool {
        self.rules.load().allow_all_keys(writes)
    }
}
