//! A user as the cluster's settings keep it, and the words of `ACL SETUSER` that change it.

use std::collections::BTreeMap;

use cellmesh_crdt::Blob;
use cellmesh_map::{Revision, Setting, Settings};

use super::rules::{BadRule, Rules};
use super::{DEFAULT_USER, Passwords, RulesError, Secret};
use crate::commands::Builtin;
pub(crate) use crate::wire::Account;

pub(crate) const PREFIX: &str = "user/";

/// A wrong password is tried against each.
const PASSWORDS_MAX: usize = 16;
const DIGEST_DIGITS: usize = 64;

/// A user as a cell's file has it.
pub struct FirstUser {
    /// The name given to `AUTH`.
    pub name: String,
    /// What the user may do, such as `~{stock}* +@read`.
    pub rules: String,
    /// The hash of the password, as [`Passwords`] reads it.
    pub password: Blob,
}

/// Fails for a word that means nothing in a new file.
pub fn check_rules(user: &str, text: &str) -> Result<(), RulesError> {
    check_rules_but_for(None, user, text)
}

fn check_rules_but_for(allowed: Option<BadRule>, user: &str, text: &str) -> Result<(), RulesError> {
    let is_bad = |word: &&str| {
        let mut rules = Rules::default();
        rules.add(word).is_err_and(|fault| Some(fault) != allowed) || rules.needs_no_password
    };
    text.split_whitespace().find(is_bad).map_or(Ok(()), |word| Err(RulesError { user: user.into(), word: word.into() }))
}

/// By name, each with the revision of its last change.
pub(crate) type Accounts = BTreeMap<String, (Revision, Account)>;

/// Those of a cell's file. If it has none, anyone may do anything.
pub(super) fn first_accounts(users: Vec<FirstUser>) -> Result<Accounts, RulesError> {
    let account = |rules: &str, passwords| {
        let (made, rules) = (Settings::FIRST_REVISION, Rules::read(&format!("on {rules}")).to_string());
        (made, Account { made, rules, passwords })
    };
    if users.is_empty() {
        return Ok([(DEFAULT_USER.into(), account("nopass ~* &* +@all", Vec::new()))].into());
    }
    // An earlier release may have written the file.
    users.iter().try_for_each(|user| check_rules_but_for(Some(BadRule::FitsNothing), &user.name, &user.rules))?;
    Ok(users.into_iter().map(|user| (user.name, account(&user.rules, vec![user.password]))).collect())
}

/// The cluster's, unless it has none yet.
pub(super) fn accounts_in(settings: &Settings) -> Option<Accounts> {
    let read = |(name, setting): (&str, &Setting)| {
        Some((name.to_owned(), (setting.revision, postcard::from_bytes(setting.value.as_ref()?).ok()?)))
    };
    settings.under(PREFIX).next().map(|_| settings.under(PREFIX).filter_map(read).collect())
}

/// Whether the user was changed or removed after this revision.
pub(super) fn has_changed_since(name: &str, revision: Revision, settings: &Settings) -> bool {
    revision_of(name, settings) > revision
}

/// When the user was last changed or removed, or 0. For a forgotten name it may be later.
pub(crate) fn revision_of(name: &str, settings: &Settings) -> Revision {
    settings
        .under(&format!("{PREFIX}{name}"))
        .next()
        .filter(|(rest, _)| rest.is_empty())
        .map_or_else(|| settings.forgotten_upto(PREFIX), |(_, it)| it.revision)
}

/// Sets or removes an account.
pub(crate) fn put_account(name: &str, revision: Revision, account: Option<&Account>, settings: &mut Settings) {
    let value = account.map(|account| postcard::to_stdvec(account).expect("an account is plain data").into());
    settings.put(format!("{PREFIX}{name}"), Setting { revision, value });
}

impl Account {
    /// One that is off, and may do nothing.
    pub fn new(made: Revision) -> Self {
        Self { made, rules: Rules::default().to_string(), passwords: Vec::new() }
    }

    /// One that may do anything, with only this password.
    pub fn with_all_rights(self, password: Blob) -> Self {
        Self { rules: Rules::read("on ~* &* +@all").to_string(), passwords: vec![password], ..self }
    }

    pub fn rules(&self) -> Rules {
        Rules::read(&self.rules)
    }

    /// Whether it can sign in and give itself any right.
    pub fn is_administrator(&self) -> bool {
        let rules = self.rules();
        rules.is_enabled
            && (rules.needs_no_password || !self.passwords.is_empty())
            && rules.allow(Builtin::acl_action(b"setuser"))
    }

    /// Applies the words of `ACL SETUSER`. The error is the reply's text.
    pub async fn edited(mut self, words: &[Blob], hasher: &dyn Passwords) -> Result<Self, String> {
        let (mut rules, earlier) = (self.rules(), self.passwords.clone());
        for word in words {
            if let Err(reason) = self.apply(word, &mut rules, &earlier, hasher).await {
                let shown = word.split_inclusive(|byte| b"><".contains(byte)).next().unwrap_or_default();
                let shown = String::from_utf8_lossy(&shown[..shown.len().min(128)]);
                return Err(format!("ERR Error in ACL SETUSER modifier '{shown}': {reason}"));
            }
        }
        Ok(Self { rules: rules.to_string(), ..self })
    }

    async fn apply(
        &mut self,
        word: &[u8],
        rules: &mut Rules,
        earlier: &[Blob],
        hasher: &dyn Passwords,
    ) -> Result<(), String> {
        let (secret, is_added) = match word {
            [sign @ (b'>' | b'<'), password @ ..] => (Secret::Password(password.into()), *sign == b'>'),
            [sign @ (b'#' | b'!'), digits @ ..] => (digest(digits)?, *sign == b'#'),
            _ => return self.apply_rule(word, rules).map_err(|error| error.to_string()),
        };
        let mut others = Vec::new();
        for hash in &self.passwords {
            let is_named = matches!(&secret, Secret::Digest(digits) if hasher.id(hash).as_bytes() == &digits[..]);
            if !is_named && !hasher.fits(hash, &secret).await {
                others.push(hash.clone());
            }
        }
        match (is_added, others.len() < self.passwords.len()) {
            (true, true) => {}
            (true, false) if others.len() >= PASSWORDS_MAX => {
                return Err(format!("A user can have {PASSWORDS_MAX} passwords at most"));
            }
            (true, false) => self.passwords.push(self.hash_of(&secret, earlier, hasher).await),
            (false, true) => self.passwords = others,
            (false, false) => return Err("The password you are trying to remove from the user does not exist".into()),
        }
        rules.needs_no_password &= !is_added;
        Ok(())
    }

    /// A password that one command removes and adds again keeps its hash's id, by which field cells know it.
    async fn hash_of(&self, secret: &Secret, earlier: &[Blob], hasher: &dyn Passwords) -> Blob {
        for hash in earlier {
            if !self.passwords.contains(hash) && hasher.fits(hash, secret).await {
                return hasher.rehash(hash, secret).await;
            }
        }
        hasher.hash(secret).await
    }

    fn apply_rule(&mut self, word: &[u8], rules: &mut Rules) -> Result<(), BadRule> {
        let word = str::from_utf8(word).or(Err(BadRule::Syntax))?;
        match word.to_ascii_lowercase().as_str() {
            "" => return Ok(()),
            "reset" => *rules = Rules::default(),
            "resetpass" => rules.needs_no_password = false,
            "nopass" => rules.needs_no_password = true,
            _ => return rules.add(word),
        }
        self.passwords.clear();
        Ok(())
    }
}

fn digest(digits: &[u8]) -> Result<Secret, &'static str> {
    let is_hex = digits.len() == DIGEST_DIGITS && digits.iter().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
    let complaint = "The password hash must be exactly 64 characters and contain only lowercase hexadecimal characters";
    is_hex.then(|| Secret::Digest(digits.into())).ok_or(complaint)
}
