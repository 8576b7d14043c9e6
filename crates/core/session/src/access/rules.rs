//! What a user may do, in the words of Redis' `ACL SETUSER`.

use std::fmt;

use cellmesh_types::{Command, glob_matches};
use itertools::Itertools;

use crate::commands::Builtin;

const ALL_COMMANDS: &str = "@all";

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

    /// Redis has these in `@keyspace` too. Here that takes them away, but gives nobody the right to flush.
    fn is_forbidden_by(&self, word: &str) -> bool {
        self.is_named_by(word) || (word == "@keyspace" && ["keys", "flushall", "flushdb"].contains(&self.name))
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

/// Why a word is no rule. The texts are Valkey's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum BadRule {
    #[error("Syntax error")]
    Syntax,
    #[error("Unknown command or category name in ACL")]
    UnknownCommand,
    /// A known name with a subcommand that nothing can have. Releases up to 0.6.0 took such a word, to no effect.
    #[error("Unknown command or category name in ACL")]
    FitsNothing,
    #[error(
        "Adding a pattern after the * pattern (or the 'allkeys' flag) is not valid and does not have any effect. \
         Try 'resetkeys' to start with an empty list of patterns"
    )]
    AfterAllKeys,
    #[error(
        "Adding a pattern after the * pattern (or the 'allchannels' flag) is not valid and does not have any effect. \
         Try 'resetchannels' to start with an empty list of channels"
    )]
    AfterAllChannels,
}

#[derive(Clone, Debug)]
struct KeyRule {
    pattern: String,
    reads: bool,
    writes: bool,
}

impl KeyRule {
    fn allows_all(&self) -> bool {
        self.pattern == "*" && self.reads && self.writes
    }
}

impl fmt::Display for KeyRule {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let access = if self.reads == self.writes { "" } else { ["%W", "%R"][usize::from(self.reads)] };
        write!(out, "{access}~{}", self.pattern)
    }
}

/// At first they allow nothing. Their text gives them again.
#[derive(Clone, Debug, Default)]
pub(crate) struct Rules {
    pub is_enabled: bool,
    pub needs_no_password: bool,
    /// Whether each word allows or forbids. The last one that names a command decides.
    commands: Vec<(bool, String)>,
    keys: Vec<KeyRule>,
    channels: Vec<String>,
}

impl Rules {
    /// Reads saved rules. They may name the commands of a later release.
    pub fn read(text: &str) -> Self {
        let mut rules = Self::default();
        text.split_whitespace().for_each(|word| _ = rules.add(word));
        rules
    }

    pub fn add(&mut self, word: &str) -> Result<(), BadRule> {
        let lower = word.to_ascii_lowercase();
        let parts = word.split_at_checked(1).filter(|_| !word.contains(|it: char| it.is_whitespace() || it == '\0'));
        match (lower.as_str(), parts.ok_or(BadRule::Syntax)?) {
            ("on" | "off", _) => self.is_enabled = lower == "on",
            ("nopass", _) => self.needs_no_password = true,
            ("allkeys", _) => self.add("~*")?,
            ("allchannels", _) => self.add("&*")?,
            ("allcommands", _) => self.add("+@all")?,
            ("nocommands", _) => self.add("-@all")?,
            ("resetkeys", _) => self.keys.clear(),
            ("resetchannels", _) => self.channels.clear(),
            // Valkey lists these, and they change nothing here.
            ("sanitize-payload" | "skip-sanitize-payload" | "alldbs" | "clearselectors", _) => {}
            (_, ("&", "*")) => self.channels = vec!["*".into()],
            (_, ("&", _)) if self.has_all_channels() => return Err(BadRule::AfterAllChannels),
            (_, ("&", pattern)) if self.channels.iter().any(|known| known == pattern) => {}
            (_, ("&", pattern)) => self.channels.push(pattern.into()),
            (_, ("~", pattern)) => self.add_keys(pattern, "RW")?,
            (_, ("%", rest)) => {
                let (access, pattern) = rest.split_once('~').ok_or(BadRule::Syntax)?;
                let access = ["R", "W", "RW", "WR"].into_iter().find(|known| known.eq_ignore_ascii_case(access));
                self.add_keys(pattern, access.ok_or(BadRule::Syntax)?)?;
            }
            (_, (sign @ ("+" | "-"), _)) => self.add_commands(sign == "+", &lower[1..])?,
            _ => return Err(BadRule::Syntax),
        }
        Ok(())
    }

    fn add_keys(&mut self, pattern: &str, access: &str) -> Result<(), BadRule> {
        let rule = KeyRule { pattern: pattern.into(), reads: access.contains('R'), writes: access.contains('W') };
        if rule.allows_all() {
            self.keys.clear();
        } else if self.keys.iter().any(KeyRule::allows_all) {
            return Err(BadRule::AfterAllKeys);
        }
        match self.keys.iter_mut().find(|known| known.pattern == pattern) {
            Some(known) => (known.reads, known.writes) = (known.reads || rule.reads, known.writes || rule.writes),
            None => self.keys.push(rule),
        }
        Ok(())
    }

    /// An unknown name is kept all the same, for [`Self::read`].
    fn add_commands(&mut self, allows: bool, named: &str) -> Result<(), BadRule> {
        let is_outdated =
            |word: &str| named == ALL_COMMANDS || word == named || word.split_once('|').is_some_and(|it| it.0 == named);
        self.commands.retain(|(_, word)| !is_outdated(word));
        self.commands.extend((allows || named != ALL_COMMANDS).then(|| (allows, named.into())));
        let (command, subcommand) = named.split_once('|').map_or((named, None), |(name, rest)| (name, Some(rest)));
        let mut actions = Command::all().map(Action::of).chain(Builtin::all().map(|builtin| builtin.action(b"")));
        actions.any(|action| action.is_named_by(command)).then_some(()).ok_or(BadRule::UnknownCommand)?;
        let fits_nothing = subcommand.is_some_and(|it| it.is_empty() || it.contains('|') || command.starts_with('@'));
        if fits_nothing { Err(BadRule::FitsNothing) } else { Ok(()) }
    }

    fn has_all_channels(&self) -> bool {
        self.channels == ["*"]
    }

    pub fn are_unlimited(&self) -> bool {
        self.commands == [(true, ALL_COMMANDS.into())] && self.allow_all_keys(true) && self.allow_all_keys(false)
    }

    pub fn allow(&self, action: Action) -> bool {
        let decides = |(allows, word): &&(bool, String)| {
            if *allows { action.is_named_by(word) } else { action.is_forbidden_by(word) }
        };
        self.commands.iter().rfind(decides).is_some_and(|(allows, _)| *allows)
    }

    pub fn allow_key(&self, key: &[u8], reads: bool, writes: bool) -> bool {
        let fits = |rule: &KeyRule| (rule.reads || !reads) && (rule.writes || !writes);
        self.keys.iter().any(|rule| fits(rule) && glob_matches(rule.pattern.as_bytes(), key))
    }

    pub fn allow_all_keys(&self, writes: bool) -> bool {
        self.keys.iter().any(|rule| rule.pattern == "*" && if writes { rule.writes } else { rule.reads })
    }

    /// Whether one pattern plainly lets it write every key with this prefix.
    pub fn allow_writes_under(&self, prefix: &[u8]) -> bool {
        let is_open_ended =
            |rule: &&KeyRule| rule.writes && rule.pattern.ends_with('*') && !rule.pattern.ends_with("\\*");
        self.keys
            .iter()
            .filter(is_open_ended)
            .any(|rule| rule.pattern == "*" || glob_matches(rule.pattern.as_bytes(), prefix))
    }

    pub fn readable_patterns(&self) -> impl Iterator<Item = &str> {
        self.keys.iter().filter(|rule| rule.reads).map(|rule| rule.pattern.as_str())
    }

    /// As in Redis, a pattern is allowed only if a rule spells it, or allows all.
    pub fn allow_channel(&self, name: &[u8], is_pattern: bool) -> bool {
        let allows = |rule: &[u8]| if is_pattern { rule == b"*" || rule == name } else { glob_matches(rule, name) };
        self.channels.iter().any(|rule| allows(rule.as_bytes()))
    }

    /// Those of the channels that it allows, unless those are all.
    pub fn channel_patterns(&self) -> Option<&[String]> {
        (!self.has_all_channels()).then_some(&self.channels)
    }

    pub fn flags(&self) -> impl Iterator<Item = &'static str> {
        [if self.is_enabled { "on" } else { "off" }].into_iter().chain(self.needs_no_password.then_some("nopass"))
    }

    pub fn keys_text(&self) -> String {
        self.keys.iter().join(" ")
    }

    pub fn channels_text(&self) -> String {
        self.channels.iter().map(|pattern| format!("&{pattern}")).join(" ")
    }

    /// The same, as words that hold whatever came before them.
    pub fn channel_words(&self) -> String {
        let reset = if self.has_all_channels() { "" } else { "resetchannels " };
        format!("{reset}{}", self.channels_text()).trim_end().into()
    }

    pub fn commands_text(&self) -> String {
        let begins_with_all = self.commands.first().is_some_and(|(_, word)| word == ALL_COMMANDS);
        let words = self.commands.iter().map(|(allows, word)| format!("{}{word}", if *allows { '+' } else { '-' }));
        (!begins_with_all).then(|| "-@all".to_owned()).into_iter().chain(words).join(" ")
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} {} {} {}", self.flags().join(" "), self.keys_text(), self.channels_text(), self.commands_text())
    }
}
