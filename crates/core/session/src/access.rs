//! Users and their rights, written in the words of Redis' `ACL SETUSER`.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker, ready};

use cellmesh_crdt::{Blob, CellId};
use cellmesh_types::{Command, KeyUse, glob_matches};
use serde::{Deserialize, Serialize};

use crate::Pending;
use crate::commands::Builtin;

/// The user that `AUTH` with only a password means, and that everyone is on a cell with no accounts.
pub(crate) const DEFAULT_USER: &str = "default";

/// A user as the settings describe it.
pub struct Account {
    /// The name given to `AUTH`.
    pub name: String,
    /// What the user may do, such as `~{stock}* +@read`.
    pub rules: String,
}

/// Checks passwords. That may take long, by design, so it must not be done on the caller's thread.
pub trait Passwords: Send + Sync {
    /// Whether this is the user's password. `user` is `None` for a name that may not sign in, and `source` is a
    /// client's address or the name of a cell that forwards the password.
    fn check(&self, source: &str, user: Option<&str>, password: &[u8]) -> Pending<bool>;
}

struct AnyPassword;

impl Passwords for AnyPassword {
    fn check(&self, _: &str, _: Option<&str>, _: &[u8]) -> Pending<bool> {
        Box::pin(async { true })
    }
}

/// A word in a user's rules that means nothing here.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("user '{user}': '{word}' is not a rule, or names no command or category")]
pub struct RulesError {
    user: String,
    word: String,
}

/// What a client gave to `AUTH`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Credentials {
    pub name: Blob,
    pub password: Blob,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "credentials of {}", self.name.escape_ascii())
    }
}

/// All users of a cell.
pub struct Users {
    all: Vec<Arc<User>>,
    passwords: Arc<dyn Passwords>,
    is_open: bool,
}

impl Users {
    /// Clients must sign in as one of these.
    pub fn new(accounts: Vec<Account>, passwords: Arc<dyn Passwords>) -> Result<Self, RulesError> {
        let all = (0..).zip(accounts).map(|(index, account)| User::new(index, account).map(Arc::new));
        Ok(Self { all: all.collect::<Result<_, _>>()?, passwords, is_open: false })
    }

    /// Anyone may do anything.
    pub fn open() -> Self {
        Self::open_on_host(&[])
    }

    /// The same, with a secret that only the cells of this host have. A field cell shows it in place of a password.
    pub fn open_on_host(secret: &[u8]) -> Self {
        let account = Account { name: DEFAULT_USER.into(), rules: "~* &* +@all".into() };
        let users = Self::new(vec![account], Arc::new(AnyPassword)).expect("these rules are valid");
        users.all[0].password.get_or_init(|| secret.into());
        Self { is_open: true, ..users }
    }

    /// Whether there are no passwords, and these credentials come from another host.
    pub(crate) fn is_other_host(&self, given: &Credentials) -> bool {
        self.anonymous().is_some_and(|user| user.password.get() != Some(&given.password))
    }

    /// The user of a client that has not authenticated, if that is allowed.
    pub(crate) fn anonymous(&self) -> Option<Arc<User>> {
        self.all.first().filter(|_| self.is_open).cloned()
    }

    pub(crate) fn authenticate(&self, source: &str, given: Credentials) -> Pending<Option<Arc<User>>> {
        let user =
            self.all.iter().find(|user| user.is_enabled && *user.account.name.as_bytes() == *given.name).cloned();
        let is_right = self.passwords.check(source, user.as_ref().map(|user| &*user.account.name), &given.password);
        Box::pin(async move {
            let user = if is_right.await { user? } else { return None };
            user.password.get_or_init(|| given.password);
            Some(user)
        })
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &User> {
        self.all.iter().map(Arc::as_ref)
    }
}

/// The passwords that other cells have forwarded and that are being checked, one at a time for each cell.
#[derive(Default)]
pub(crate) struct Checks(BTreeMap<CellId, Pending<Option<Arc<User>>>>);

impl Checks {
    /// The user, if the password is right. Until it is ready, it must be polled for that cell with the same credentials.
    pub fn poll(
        &mut self,
        users: &Users,
        peer: &CellId,
        given: &Credentials,
        waker: &Waker,
    ) -> Poll<Option<Arc<User>>> {
        let check = self.0.entry(peer.clone()).or_insert_with(|| users.authenticate(peer.as_str(), given.clone()));
        let user = ready!(check.as_mut().poll(&mut Context::from_waker(waker)));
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

/// A command as rules name it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Action<'a> {
    pub name: &'static str,
    /// The first argument, for rules such as `+mesh|status`.
    pub subcommand: &'a [u8],
    pub categories: [&'static str; 2],
}

impl Action<'_> {
    pub fn of(command: &Command) -> Self {
        let access = match command.group() {
            "admin" => "dangerous",
            _ if command.is_write => "write",
            _ => "read",
        };
        Self { name: command.name, subcommand: b"", categories: [access, command.group()] }
    }

    fn is_named_by(&self, word: &str) -> bool {
        match (word.strip_prefix('@'), word.split_once('|')) {
            (Some(category), _) => category == "all" || self.categories.contains(&category),
            (None, Some((name, subcommand))) => {
                name == self.name && subcommand.as_bytes().eq_ignore_ascii_case(self.subcommand)
            }
            (None, None) => word == self.name,
        }
    }
}

#[derive(Debug)]
struct KeyRule {
    pattern: String,
    reads: bool,
    writes: bool,
}

pub(crate) struct User {
    pub index: u16,
    pub account: Account,
    is_enabled: bool,
    /// Whether each word allows or forbids. The last one that names a command decides.
    commands: Vec<(bool, String)>,
    keys: Vec<KeyRule>,
    channels: Vec<String>,
    is_unlimited: bool,
    /// Kept in memory once a client has given it, so that a field cell can act for that user at the core.
    password: OnceLock<Blob>,
}

impl fmt::Debug for User {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "user {}", self.account.name)
    }
}

impl User {
    fn new(index: u16, account: Account) -> Result<Self, RulesError> {
        let rules = account.rules.clone();
        let (commands, keys, channels, password) = Default::default();
        let mut user =
            Self { index, account, is_enabled: true, commands, keys, channels, is_unlimited: false, password };
        if let Some(word) = rules.split_whitespace().find(|word| user.add_rule(word).is_none()) {
            return Err(RulesError { user: user.account.name, word: word.into() });
        }
        let has_all_commands = user.commands.last().is_some_and(|(allows, word)| *allows && word == "@all");
        user.is_unlimited = has_all_commands && user.may_use_all_keys(true) && user.may_use_all_keys(false);
        Ok(user)
    }

    fn add_rule(&mut self, word: &str) -> Option<()> {
        let lower = word.to_ascii_lowercase();
        match (lower.as_str(), word.split_at_checked(1)?) {
            ("on" | "off", _) => self.is_enabled = lower == "on",
            ("allkeys", _) => self.add_rule("~*")?,
            ("allchannels", _) => self.add_rule("&*")?,
            ("allcommands", _) => self.add_rule("+@all")?,
            ("nocommands", _) => self.add_rule("-@all")?,
            ("resetkeys", _) => self.keys.clear(),
            ("resetchannels", _) => self.channels.clear(),
            (_, ("&", pattern)) => self.channels.push(pattern.into()),
            (_, ("~", pattern)) => self.keys.push(KeyRule { pattern: pattern.into(), reads: true, writes: true }),
            (_, ("%", rest)) => {
                let (access, pattern) = rest.split_once('~')?;
                let access = ["R", "W", "RW"].into_iter().find(|known| known.eq_ignore_ascii_case(access))?;
                let (reads, writes) = (access.contains('R'), access.contains('W'));
                self.keys.push(KeyRule { pattern: pattern.into(), reads, writes });
            }
            (_, (sign @ ("+" | "-"), _)) => {
                let named = &lower[1..];
                let command = named.split_once('|').map_or(named, |(command, _)| command);
                let mut actions =
                    Command::all().map(Action::of).chain(Builtin::all().map(|builtin| builtin.action(b"")));
                actions.find(|action| action.is_named_by(command))?;
                self.commands.push((sign == "+", named.into()));
            }
            _ => return None,
        }
        Some(())
    }

    pub fn credentials(&self) -> Credentials {
        Credentials {
            name: self.account.name.as_bytes().into(),
            password: self.password.get().cloned().unwrap_or_default(),
        }
    }

    /// Checks a data command and its keys. The error is the reply's text.
    #[inline]
    pub fn check_command(&self, command: &Command, args: &[&[u8]]) -> Result<(), String> {
        if self.is_unlimited {
            return Ok(());
        }
        self.check(Action::of(command))?;
        command.key_uses(args).try_for_each(|(key, KeyUse { reads, writes })| self.check_key(key, reads, writes))
    }

    pub fn check(&self, action: Action) -> Result<(), String> {
        match self.commands.iter().rfind(|(_, word)| action.is_named_by(word)) {
            Some((true, _)) => Ok(()),
            _ => Err(format!(
                "NOPERM User {} has no permissions to run the '{}' command",
                self.account.name, action.name
            )),
        }
    }

    pub fn check_key(&self, key: &[u8], reads: bool, writes: bool) -> Result<(), String> {
        let fits = |rule: &KeyRule| (rule.reads || !reads) && (rule.writes || !writes);
        let is_allowed = self.keys.iter().any(|rule| fits(rule) && glob_matches(rule.pattern.as_bytes(), key));
        if is_allowed { Ok(()) } else { Err("NOPERM No permissions to access a key".into()) }
    }

    pub fn may_read(&self, key: &[u8]) -> bool {
        self.check_key(key, true, false).is_ok()
    }

    /// As in Redis, a pattern is allowed only if a rule spells it, or allows all.
    pub fn may_subscribe(&self, name: &[u8], is_pattern: bool) -> bool {
        let allows = |rule: &[u8]| if is_pattern { rule == b"*" || rule == name } else { glob_matches(rule, name) };
        self.channels.iter().any(|rule| allows(rule.as_bytes()))
    }

    pub fn may_use_all_keys(&self, writes: bool) -> bool {
        self.keys.iter().any(|rule| rule.pattern == "*" && if writes { rule.writes } else { rule.reads })
    }
}
