//! Reads paths in RedisJSON's two dialects: JSONPath, which starts with `$`, and the legacy one, which does not.

use std::cell::OnceCell;

use super::pattern::Pattern;
use std::rc::Rc;

use super::canonical::{Canonical, spell_key};
use super::pattern::SOURCE_BYTES_MAX;

/// Filters and brackets may lie this deep inside one another, which bounds the recursion over them.
const NESTING_MAX: usize = 32;
/// The selectors and conditions that all paths of one command may have. Each takes up to a hundred times its text.
const STEPS_MAX: usize = 1 << 16;
/// The marks that a key may have without quotes, beside letters, digits and all that is not ASCII.
const KEY_MARKS: &[u8] = b"_-+#$%/:^`~";

/// A parsed path.
#[derive(Debug)]
pub struct Path<'a> {
    pub source: &'a str,
    /// Whether replies have one value, not a list of all matches.
    pub is_legacy: bool,
    pub segments: Vec<Segment>,
}

/// One step of a path, such as `.a`, `[1,2]` or `..*`.
#[derive(Debug)]
pub struct Segment {
    /// Whether it applies to all descendants too.
    pub descends: bool,
    pub selectors: Vec<Selector>,
}

#[derive(Debug)]
pub enum Selector {
    /// A member, by the stored spelling of its key.
    Key(Vec<u8>),
    Index(i64),
    Slice {
        start: Option<i64>,
        end: Option<i64>,
        step: usize,
    },
    All,
    Filter(Filter),
}

#[derive(Debug)]
pub enum Filter {
    Any(Vec<Filter>),
    All(Vec<Filter>),
    Not(Box<Filter>),
    Exists(Operand),
    Compare(Operand, Comparison, Operand),
    /// The pattern is compiled at its first use, once for all the keys of a command.
    Matches(Operand, String, OnceCell<Option<Rc<Pattern>>>),
    /// The same, with a pattern that is in the document.
    MatchesFound(Operand, Operand),
}

#[derive(Debug)]
pub enum Operand {
    Literal(Rc<[u8]>),
    FromRoot(Vec<Segment>),
    FromCurrent(Vec<Segment>),
}

#[derive(Clone, Copy, Debug)]
pub enum Comparison {
    Equal,
    Unequal,
    AtMost,
    AtLeast,
    Less,
    Greater,
}

impl<'a> Path<'a> {
    /// The legacy path to the root, which commands use when they are given none.
    pub const DEFAULT: &'static [u8] = b".";

    pub fn parse(source: &'a [u8]) -> Result<Self, String> {
        Self::parse_within(source, &mut { STEPS_MAX })
    }

    /// Paths that one command keeps at once.
    pub fn parse_all(sources: &[&'a [u8]]) -> Result<Vec<Self>, String> {
        let mut steps_left = STEPS_MAX;
        sources.iter().map(|source| Self::parse_within(source, &mut steps_left)).collect()
    }

    fn parse_within(source: &'a [u8], steps_left: &mut usize) -> Result<Self, String> {
        let source = str::from_utf8(source).map_err(|_| "the path is not valid UTF-8")?;
        if source.is_empty() {
            return Err("bad path: it is empty".into());
        }
        let is_legacy = !matches!(source.as_bytes(), [b'$'] | [b'$', b'.' | b'[', ..]);
        let rest = if is_legacy && source != "." { source } else { &source[1..] };
        let mut parser = Parser { rest, nesting: 0, steps_left: *steps_left };
        let segments = parser.path(is_legacy).map_err(|expected| {
            format!("bad path: expected {expected} at byte {}", source.len() - parser.rest.len() + 1)
        })?;
        *steps_left = parser.steps_left;
        Ok(Self { source, is_legacy, segments })
    }
}

/// Whether the path chooses by values. One that is malformed chooses nothing.
#[inline]
pub fn has_filter(source: &[u8]) -> bool {
    source.contains(&b'?') && has_selector(source, |it| matches!(it, Selector::Filter(_)))
}

/// The same, or by places in an array.
pub fn has_filter_or_rank(source: &[u8]) -> bool {
    has_selector(source, |it| !matches!(it, Selector::Key(_) | Selector::All))
}

fn has_selector(source: &[u8], is_wanted: fn(&Selector) -> bool) -> bool {
    Path::parse(source).is_ok_and(|path| path.segments.iter().flat_map(|segment| &segment.selectors).any(is_wanted))
}

impl Segment {
    /// Its selector, if it can match only one child.
    pub fn definite(&self) -> Option<&Selector> {
        match self.selectors.as_slice() {
            [selector @ (Selector::Key(_) | Selector::Index(_))] if !self.descends => Some(selector),
            _ => None,
        }
    }
}

/// What was expected, if not the value.
type Parsed<T> = Result<T, &'static str>;

struct Parser<'a> {
    rest: &'a str,
    nesting: usize,
    steps_left: usize,
}

impl<'a> Parser<'a> {
    fn path(&mut self, is_legacy: bool) -> Parsed<Vec<Segment>> {
        self.count_steps(1)?;
        let mut segments = Vec::new();
        if is_legacy && !self.rest.is_empty() && !self.rest.starts_with(['.', '[']) {
            segments.push(Segment { descends: false, selectors: self.dotted()? });
        }
        segments.extend(self.segments()?);
        if self.rest.is_empty() { Ok(segments) } else { Err("'.' or '['") }
    }

    fn segments(&mut self) -> Parsed<Vec<Segment>> {
        let mut segments = Vec::new();
        loop {
            let descends = self.token("..");
            if !(descends || self.take(".") || self.rest.starts_with('[')) {
                return Ok(segments);
            }
            let selectors = if self.take("[") { self.bracketed()? } else { self.dotted()? };
            segments.push(Segment { descends, selectors });
        }
    }

    fn count_steps(&mut self, count: usize) -> Parsed<()> {
        self.steps_left = self.steps_left.checked_sub(count).ok_or("fewer steps or shorter regular expressions")?;
        Ok(())
    }

    fn dotted(&mut self) -> Parsed<Vec<Selector>> {
        self.count_steps(1)?;
        if self.take("*") {
            return Ok(vec![Selector::All]);
        }
        match self.take_while(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii() || KEY_MARKS.contains(&byte)) {
            "" => Err("a key"),
            key => Ok(vec![Selector::Key(spell_key(key))]),
        }
    }

    fn bracketed(&mut self) -> Parsed<Vec<Selector>> {
        let selectors = self.separated(",", Self::selector)?;
        if self.token("]") { Ok(selectors) } else { Err("']'") }
    }

    fn selector(&mut self) -> Parsed<Selector> {
        if self.token("*") {
            return Ok(Selector::All);
        }
        if self.token("?") {
            return Ok(Selector::Filter(self.filter()?));
        }
        if let Some(key) = self.string()? {
            return Ok(Selector::Key(spell_key(&key)));
        }
        let start = self.integer()?;
        if !self.token(":") {
            return start.map(Selector::Index).ok_or("a quoted key, an index, a slice, '*' or '?'");
        }
        let end = self.integer()?;
        let step = if self.token(":") { self.integer()? } else { None };
        let step = usize::try_from(step.unwrap_or(1)).ok().filter(|&step| step > 0).ok_or("a positive step")?;
        Ok(Selector::Slice { start, end, step })
    }

    fn filter(&mut self) -> Parsed<Filter> {
        if self.nesting == NESTING_MAX {
            return Err("less nesting");
        }
        self.nesting += 1;
        let any = self.separated("||", |parser| parser.separated("&&", Self::condition).map(Filter::All))?;
        self.nesting -= 1;
        Ok(Filter::Any(any))
    }

    fn condition(&mut self) -> Parsed<Filter> {
        let is_negated = self.token("!");
        let filter = if self.token("(") {
            let filter = self.filter()?;
            self.token(")").then_some(filter).ok_or("')'")?
        } else {
            self.comparison()?
        };
        Ok(if is_negated { Filter::Not(Box::new(filter)) } else { filter })
    }

    fn comparison(&mut self) -> Parsed<Filter> {
        use Comparison::{AtLeast, AtMost, Equal, Greater, Less, Unequal};
        let left = self.operand()?;
        if self.token("=~") {
            return match self.operand()? {
                Operand::Literal(text) => {
                    self.count_steps(text.len().saturating_mul(STEPS_MAX / SOURCE_BYTES_MAX))?;
                    let pattern = serde_json::from_slice::<String>(&text).ok();
                    let pattern = pattern.filter(|source| regex_syntax::parse(source).is_ok());
                    Ok(Filter::Matches(left, pattern.ok_or("a regular expression in quotes")?, OnceCell::new()))
                }
                path => Ok(Filter::MatchesFound(left, path)),
            };
        }
        let signs = [("==", Equal), ("!=", Unequal), ("<=", AtMost), (">=", AtLeast), ("<", Less), (">", Greater)];
        match signs.into_iter().find(|(sign, _)| self.token(sign)) {
            Some((_, comparison)) => Ok(Filter::Compare(left, comparison, self.operand()?)),
            None => Ok(Filter::Exists(left)),
        }
    }

    fn operand(&mut self) -> Parsed<Operand> {
        if self.token("@") {
            return self.segments().map(Operand::FromCurrent);
        }
        if self.token("$") {
            return self.segments().map(Operand::FromRoot);
        }
        if let Some(string) = self.string()? {
            return Ok(Operand::Literal(super::canonical::spell(&string).into()));
        }
        let word = self.take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte));
        Canonical::parse(word.as_bytes())
            .map(|value| Operand::Literal(value.text.into()))
            .map_err(|_| "'@', '$' or a value")
    }

    /// A string in either kind of quotes, if one comes next. A backslash that starts no escape stands for itself.
    fn string(&mut self) -> Parsed<Option<String>> {
        let Some(quote) = ["\"", "'"].into_iter().find(|quote| self.token(quote)) else { return Ok(None) };
        let mut json = String::from('"');
        while !self.take(quote) {
            let mut characters = self.rest.chars();
            match (characters.next().ok_or("a closing quote")?, characters.clone().next()) {
                ('\\', Some('\'')) => json.extend(characters.next()),
                ('\\', Some(escape)) if "\"\\/bfnrtu".contains(escape) => {
                    json.push('\\');
                    json.extend(characters.next());
                }
                (special @ ('\\' | '"' | ..' '), _) => json.push_str(&format!("\\u{:04x}", u32::from(special))),
                (plain, _) => json.push(plain),
            }
            self.rest = characters.as_str();
        }
        json.push('"');
        serde_json::from_str(&json).map(Some).map_err(|_| "a string with valid escapes")
    }

    fn integer(&mut self) -> Parsed<Option<i64>> {
        self.rest = self.rest.trim_ascii_start();
        match self.take_while(|byte| byte.is_ascii_digit() || byte == b'-') {
            "" => Ok(None),
            digits if matches!(digits.as_bytes(), [b'0', _, ..] | [b'-', b'0', _, ..]) => Err("no leading zero"),
            digits => digits.parse().map(Some).map_err(|_| "an integer"),
        }
    }

    fn separated<T>(&mut self, separator: &str, item: impl Fn(&mut Self) -> Parsed<T>) -> Parsed<Vec<T>> {
        self.count_steps(1)?;
        let mut items = vec![item(self)?];
        while self.token(separator) {
            self.count_steps(1)?;
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Takes any spaces, and then the text if it comes next.
    fn token(&mut self, text: &str) -> bool {
        self.rest = self.rest.trim_ascii_start();
        self.take(text)
    }

    fn take(&mut self, text: &str) -> bool {
        self.rest.strip_prefix(text).map(|rest| self.rest = rest).is_some()
    }

    /// `accepts` must treat all bytes outside ASCII alike.
    fn take_while(&mut self, accepts: impl Fn(u8) -> bool) -> &'a str {
        let taken;
        (taken, self.rest) = self.rest.split_at(self.rest.bytes().take_while(|&byte| accepts(byte)).count());
        taken
    }
}
